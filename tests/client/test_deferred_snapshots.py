"""While the event journal works, most slots have no commit, and a crash still loses no event."""

from unittest.mock import Mock

import numpy as np
import pytest
from hypothesis import Phase, given, settings

from fedbandit import OutcomeResult, StoreClient
from fedbandit.client.background.commits import (
    CHECKPOINT_INTERVAL_REAL_S,
    MAX_CHECKPOINT_INTERVAL_REAL_S,
    SNAPSHOT_INTERVAL_REAL_S,
)
from fedbandit.client.decisions.open_decisions import BLOCK_ENTRY_COUNT
from fedbandit.client.storage import event_journal
from fedbandit.client.storage.database import Database
from fedbandit.client.storage.records import Section, Table
from fedbandit.protocol.catalogue import Catalogue, Offer
from tests.client.harness import Coordinator, ManualClock, Store, create_config
from tests.client.test_non_interference import cycle_secrets, observe_history, scripts, secret_cycles


class JournalingClient(StoreClient):
    has_file_workers = False


def create_store(directory, offer_count=3, **options):
    """Return a store, and the times of its commits, its durable commits, its checkpoints and its learner's saves."""
    clock, times_s = ManualClock(), {"commit": [], "sync": [], "checkpoint": [], "learner": []}

    class RecordingDatabase(Database):
        def commit_records(self, records, *, is_durable):
            times_s["commit"].append(clock.true_s)
            times_s["sync"] += [clock.true_s] * is_durable
            times_s["learner"] += [clock.true_s] * (Section.LEARNER in records.tables[Table.SECTIONS])
            super().commit_records(records, is_durable=False)

        def checkpoint_log(self):
            times_s["checkpoint"].append(clock.true_s)
            return super().checkpoint_log()

    catalogue = Catalogue(tuple(Offer(str(number), number) for number in range(offer_count)))
    client_class = type("RecordingClient", (JournalingClient,), {"database_class": RecordingDatabase})
    config = create_config(catalogue=catalogue)
    store = Store(
        Coordinator(clock, catalogue=catalogue), directory, config=config, client_class=client_class, **options
    )
    return store, times_s


def serve_steadily(store, duration_s, checkouts_per_s=2):
    decisions = []
    for _ in range(duration_s):
        decisions += store.serve_customers(checkouts_per_s, is_private=True)
        store.run_for(1)
    return decisions


def test_commits_are_rare_and_a_crash_loses_no_outcome(tmp_path):
    store, times_s = create_store(tmp_path)
    decisions = serve_steadily(store, 48)
    assert len(times_s["commit"]) <= 8
    assert np.diff(times_s["commit"]).max() < SNAPSHOT_INTERVAL_REAL_S + 1
    assert times_s["commit"][-1] < store.clock.true_s - 3
    store.restart_after_crash()
    assert {store.client.record_outcome(each.decision_id, True) for each in decisions} == {OutcomeResult.DUPLICATE}


def test_events_are_synced_every_half_minute_with_rare_checkpoints(tmp_path):
    store, times_s = create_store(tmp_path)
    serve_steadily(store, int(2.1 * MAX_CHECKPOINT_INTERVAL_REAL_S))
    assert len(times_s["checkpoint"]) == 3
    assert np.diff([*times_s["sync"], store.clock.true_s]).max() < CHECKPOINT_INTERVAL_REAL_S + 1


def test_checkpoints_are_frequent_again_once_every_slot_has_a_commit(tmp_path, monkeypatch):
    store, times_s = create_store(tmp_path)
    serve_steadily(store, 5)
    monkeypatch.setattr(event_journal.EventJournal, "write_events", Mock())
    serve_steadily(store, int(2.2 * CHECKPOINT_INTERVAL_REAL_S))
    assert len(times_s["checkpoint"]) == 3


@pytest.mark.parametrize("cause", ["failed journal", "blocked journal", "decision log", "many checkouts"])
def test_every_second_has_a_commit_if_the_journal_cannot_replace_it(tmp_path, monkeypatch, cause):
    options = {"decision_log_path": tmp_path / "log"} if cause == "decision log" else {}
    store, times_s = create_store(tmp_path / "state", **options)
    serve_steadily(store, 2)
    if cause == "failed journal":
        monkeypatch.setattr(event_journal.EventJournal, "_append_batch", Mock(side_effect=OSError("the disk failed")))
    elif cause == "blocked journal":
        monkeypatch.setattr(event_journal.EventJournal, "write_events", Mock())
        serve_steadily(store, 1)
    times_s["commit"].clear()
    serve_steadily(store, 5, BLOCK_ENTRY_COUNT if cause == "many checkouts" else 2)
    assert len(times_s["commit"]) >= 5


def test_outcome_counts_as_written_once_the_journal_has_it(tmp_path, monkeypatch):
    store, times_s = create_store(tmp_path)
    serve_steadily(store, 3)
    journal, commit_count = store.client._dependencies.journal, len(times_s["commit"])
    store.serve_customers(1, is_private=True)
    earlier = store.client.get_save_progress()
    with monkeypatch.context() as patch:
        patch.setattr(journal, "write_events", Mock())
        store.run_for(0.9)
    assert not store.client.get_save_progress().has_written(earlier)
    journal.write_events()
    assert store.client.get_save_progress().has_written(earlier)
    assert not store.client.get_save_progress().has_synced(earlier)
    assert len(times_s["commit"]) == commit_count


@pytest.mark.parametrize(("offer_count", "expected_count"), [(3, 5), (70, 2)])
def test_larger_learner_is_saved_less_often(tmp_path, offer_count, expected_count):
    store, times_s = create_store(tmp_path, offer_count)
    serve_steadily(store, 290)
    assert len(times_s["learner"]) == expected_count


@settings(max_examples=10, phases=[Phase.generate])
@given(script=scripts, first=secret_cycles, second=secret_cycles)
def test_requests_and_status_do_not_depend_on_secrets(tmp_path_factory, script, first, second):
    one, other = (
        observe_history(tmp_path_factory.mktemp("state"), script, cycle_secrets(cycle), JournalingClient)
        for cycle in (first, second)
    )
    assert one.exchanges
    assert (one.exchanges, one.statuses) == (other.exchanges, other.statuses)
