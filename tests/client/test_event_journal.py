"""Decisions and outcomes survive a crash without a snapshot, and their writes delay no request."""

import functools
import json
import os
import random
import shutil
import threading

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit import OutcomeResult, StoreClient
from fedbandit.client.coupons.coupon_codes import Coupon, compute_store_tag
from fedbandit.client.coupons.kept_outcomes import read_kept_outcomes
from fedbandit.client.decisions.offline_decisions import OfflineDecision
from fedbandit.client.storage import event_journal
from fedbandit.client.storage.database import FILE_NAME
from fedbandit.client.storage.event_journal import EventJournal, OutcomeEvent
from fedbandit.client.storage.records import Records
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.errors import StorageError
from tests.client.harness import (
    STORE_ID,
    Coordinator,
    FakeLink,
    ManualClock,
    Store,
    create_config,
    fail_writes,
)
from tests.client.test_blocking_files import wait_until_outcome_survives_a_crash
from tests.client.test_running_time import record_calls
from tests.waiting import wait_until

CHECKOUT_ID = f"c{0:024x}-1"


def write_journal(store):
    store.client._dependencies.journal.write_events()


def list_journal_paths(directory):
    return sorted(directory.glob(f"{FILE_NAME}-events-*"))


def crash_after_write(store):
    write_journal(store)
    store.restart_after_crash()


def test_outcome_is_saved_during_the_padding_of_a_large_view(tmp_path):
    """The client's clock stands still, so that padding never ends."""
    clock, catalogue = ManualClock(), Catalogue(tuple(Offer(str(each), each) for each in range(10_000)))
    link = FakeLink(Coordinator(clock, catalogue=catalogue))
    with StoreClient(create_config(catalogue=catalogue), tmp_path / "state", clock=clock, transport=link) as client:
        wait_until(lambda: client._engine.padding_end_s > 0)
        progress = client.get_save_progress()
        wait_until_outcome_survives_a_crash(client)
        assert client.get_save_progress() == progress


def test_outcome_is_saved_while_a_step_holds_the_lock_of_decisions(coordinator, tmp_path):
    with StoreClient(create_config(), tmp_path / "state", transport=FakeLink(coordinator)) as client:
        wait_until(lambda: client.get_status().view_version)
        with client._decider._lock:
            wait_until_outcome_survives_a_crash(client)
    assert [path.stat().st_size for path in list_journal_paths(tmp_path / "state")] == [0, 0]


def test_blocked_write_delays_no_decision_commit_or_request(coordinator, tmp_path, monkeypatch):
    def block_write(*arguments):
        is_blocked.set()
        may_continue.wait()
        return write_bytes(*arguments)

    write_bytes, is_blocked, may_continue, link = os.pwrite, threading.Event(), threading.Event(), FakeLink(coordinator)
    with StoreClient(create_config(), tmp_path / "state", transport=link) as client:
        wait_until(lambda: client.get_status().view_version)
        monkeypatch.setattr(event_journal, "os", type("Os", (), vars(os) | {"pwrite": block_write}))
        try:
            wait_until(is_blocked.is_set)
            wait_until_outcome_survives_a_crash(client)
            request_count = len(link.exchanges)
            client.request_sync()
            wait_until(lambda: len(link.exchanges) > request_count)
        finally:
            may_continue.set()


def test_write_makes_the_same_calls_for_all_events(store):
    decisions, traces = [store.client.select_offer() for _ in range(300)], []
    write_journal(store)
    for reported in (decisions[:0], decisions[:1], decisions[1:]):
        store.run_for(1)
        for decision in reported:
            store.client.record_outcome(decision.decision_id, True)
        traces.append(record_calls(functools.partial(write_journal, store)))
    assert ("event_journal", "pwrite") in traces[0]
    assert traces[1:] == traces[:1] * 2


def test_replayed_outcomes_of_shared_decisions_are_uploaded(store):
    decisions = [store.client.select_offer() for _ in range(4)]
    store.run_for(1)
    for decision in decisions[:3]:
        store.client.record_outcome(np.str_(decision.decision_id), np.True_)
    crash_after_write(store)
    store.skip_time(601)
    assert [list(each.unpack_values()) for each in store.link.list_increments()] == [[(4, 3)]]


def test_replayed_decision_is_private(store):
    store.serve_customers(3)
    assert store.status.unreleased_decision_count == 3
    crash_after_write(store)
    assert store.status.unreleased_decision_count == 0


def test_replayed_redemption_keeps_its_time(store):
    store.serve_customers(1)
    write_journal(store)
    store.clock.advance_time(10 * 86_400)
    store.restart_after_crash()
    assert store.status.late_redemption_count == 0


@pytest.mark.parametrize("is_withdrawn_first", [False, True])
def test_replayed_receipt_is_withdrawn(store, is_withdrawn_first):
    decisions = store.client.select_offers(3, checkout_id=CHECKOUT_ID)
    if is_withdrawn_first:
        store.client.withdraw_checkout(CHECKOUT_ID)
    crash_after_write(store)
    if not is_withdrawn_first:
        assert store.client.record_outcome(decisions.pop().decision_id, True) is OutcomeResult.RECORDED
        store.client.withdraw_checkout(CHECKOUT_ID)
    assert {store.client.record_outcome(each.decision_id, True) for each in decisions} == {OutcomeResult.UNKNOWN}


def test_kept_outcomes_and_offline_decisions_are_replayed(store):
    prefix = f"t{compute_store_tag(STORE_ID)}{0:010x}"
    foreign = Coupon.parse_reference(f"{compute_store_tag('other')}{0:010x}-0")
    store.client.record_outcome(foreign.code, True)
    store.client.record_outcome(Coupon.parse_reference(f"{prefix}-0").code, True)
    decision_ids = [store.client.import_decision(OfflineDecision(prefix, index, "apple")) for index in range(2)]
    crash_after_write(store)
    assert [store.client.record_outcome(each, True) for each in decision_ids] == ["duplicate", "recorded"]
    assert [each.coupon_code for each in read_kept_outcomes(store.directory)] == [foreign.code]


def test_replayed_events_reach_the_decision_log_once(coordinator, tmp_path):
    store = Store(coordinator, tmp_path / "state", decision_log_path=tmp_path / "log")
    store.serve_customers(1)
    for _ in range(2):
        crash_after_write(store)
    store.client.close()
    assert [json.loads(line)["event"] for line in (tmp_path / "log").read_text().splitlines()] == [
        "decision",
        "outcome",
    ]


@pytest.mark.parametrize("logged_count", [1, 3_000])
def test_replay_skips_the_events_that_the_decision_log_got_before_their_commit(coordinator, tmp_path, logged_count):
    store = Store(coordinator, tmp_path / "state", decision_log_path=tmp_path / "log")
    decisions = store.serve_customers(logged_count)
    store.client._dependencies.decision_log.write_events()
    decisions += store.serve_customers(2)
    crash_after_write(store)
    store.client.close()
    events = map(json.loads, (tmp_path / "log").read_text().splitlines())
    expected = [(name, each.decision_id) for each in decisions for name in ("decision", "outcome")]
    assert sorted((each["event"], each["decision_id"]) for each in events) == sorted(expected)


def test_restarts_on_a_full_disk_repeat_no_line_of_the_decision_log(coordinator, tmp_path):
    """The log is on another disk, and gets many events that the state never has."""
    store = Store(coordinator, tmp_path / "state", decision_log_path=tmp_path / "log")
    (decision,) = store.serve_customers(1)
    write_journal(store)
    store.serve_customers(3_000)
    store.client._dependencies.decision_log.write_events()
    store.restart_after_crash()
    store.client.close()
    assert (tmp_path / "log").read_text().count(f'"{decision.decision_id}"') == 2


@pytest.mark.parametrize("index", [0, 1])
def test_unreadable_journal_loses_only_its_own_events(store, index):
    [decision] = store.serve_customers(1)
    write_journal(store)
    store.client.close()
    path = list_journal_paths(store.directory)[index]
    path.unlink()
    path.symlink_to(path)
    store.start_client()
    assert store.client.record_outcome(decision.decision_id, True) is OutcomeResult.DUPLICATE
    [decision] = store.serve_customers(1)
    crash_after_write(store)
    assert store.client.record_outcome(decision.decision_id, True) is OutcomeResult.DUPLICATE
    assert store.status.storage_error is None


def test_events_are_not_replayed_on_a_state_that_lacks_earlier_ones(store, tmp_path):
    store.client.close()
    shutil.copy(store.directory / FILE_NAME, tmp_path / "backup")
    store.start_client()
    store.serve_customers(1)
    store.run_for(1)
    (decision,) = store.serve_customers(1)
    write_journal(store)
    store.crash_client()
    shutil.copy(tmp_path / "backup", store.directory / FILE_NAME)
    store.start_client()
    store.serve_customers(1)
    store.run_for(1)
    store.restart_after_crash()
    assert store.client.record_outcome(decision.decision_id, True) is OutcomeResult.UNKNOWN


def test_sync_to_disk_raises_until_the_events_are_written(store):
    store.serve_customers(1)
    with pytest.raises(StorageError, match="timeout_s=0"):
        store.client.sync_to_disk(0)
    write_journal(store)
    store.client.sync_to_disk(0)


def test_failed_write_is_reported_and_repeated(store):
    write_journal(store)
    (decision,) = store.serve_customers(1)
    with fail_writes(10):
        write_journal(store)
    assert "cannot write" in store.status.last_error
    write_journal(store)
    assert store.status.last_error is None
    store.restart_after_crash()
    assert store.client.record_outcome(decision.decision_id, True) is OutcomeResult.DUPLICATE


ACTIONS = ["append", "append", "write", "write", "snapshot", "commit", "sync", "crash"]


@settings(derandomize=True, deadline=None, max_examples=150)
@given(st.lists(st.sampled_from(ACTIONS), min_size=10, max_size=60))
def test_start_loads_exactly_the_written_events_that_no_commit_holds(tmp_path_factory, actions):
    directory, saved, unsaved = tmp_path_factory.mktemp("state"), Records(), Records()
    journal, history, committed_count, written_count = EventJournal(directory, lambda: True), [], 0, 0
    for index, action in enumerate([*actions, "crash"]):
        if action == "append":
            history.append(OutcomeEvent(0.0, "x" * (index % 3), index % 2 == 0))
            journal.events.append(history[-1])
        elif action == "write":
            journal.write_events()
            written_count = len(history)
        elif action == "snapshot":
            journal.save_position(unsaved)
        elif action == "commit":
            saved.apply_changes(unsaved)
            journal.confirm_commit(committed_count := journal.snapshot_position)
        elif action == "sync":
            journal.confirm_sync()
        else:
            for file in journal._files:
                os.close(file.descriptor)
            journal, unsaved = EventJournal(directory, lambda: True), Records()
            journal.load_events(saved)
            del history[max(committed_count, written_count) :]
            written_count = len(history)
            assert journal.events == history[committed_count:]


def test_files_stay_small_although_no_commit_ends_between_two_writes(tmp_path):
    journal = EventJournal(tmp_path, lambda: True)
    for _ in range(500):
        journal.events.append(OutcomeEvent(0.0, "decision", True))
        position = journal.snapshot_position
        journal.save_position(Records())
        journal.write_events()
        journal.confirm_commit(position)
        journal.confirm_sync()
    assert 0 < sum(path.stat().st_size for path in list_journal_paths(tmp_path)) < 300


def test_damaged_file_yields_only_a_prefix_of_its_events(tmp_path):
    journal, generator = EventJournal(tmp_path, lambda: True), random.Random(0)
    events = [OutcomeEvent(0.0, str(index), True) for index in range(6)]
    for event in events:
        journal.events.append(event)
        journal.write_events()
    contents, loaded_counts = {path: path.read_bytes() for path in list_journal_paths(tmp_path)}, set()
    for _ in range(300):
        for path, content in contents.items():
            start = generator.randrange(2 * len(content))
            damaged = (
                content[:start]
                + generator.randbytes(generator.randrange(9))
                + content[start + generator.randrange(200) :]
            )
            path.write_bytes(damaged)
        (restarted := EventJournal(tmp_path, lambda: True)).load_events(Records())
        assert restarted.events == events[: len(restarted.events)]
        loaded_counts.add(len(restarted.events))
    assert loaded_counts == set(range(7))


def test_event_stays_in_the_files_until_a_synced_commit_holds_it(tmp_path):
    """An export may have synced it there."""
    journal = EventJournal(tmp_path, lambda: True)
    for index in range(6):
        journal.events.append(OutcomeEvent(0.0, str(index), True))
        journal.write_events()
        journal.save_position(Records())
        journal.confirm_commit(journal.snapshot_position)
    (restarted := EventJournal(tmp_path, lambda: True)).load_events(Records())
    assert [each.reference for each in restarted.events] == list("012345")
