"""A step whose padding covers the time of a snapshot neither delays outcomes beyond a second nor shows them."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedbandit import StoreClient
from fedbandit.client.background.engine import PERSIST_INTERVAL_REAL_S
from fedbandit.client.http.transport import TransportError
from fedbandit.client.storage.database import Database
from fedbandit.coordinator.operator_changes.changes import UpdateOffers
from fedbandit.privacy.padding import find_next_slot_s
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import HeldViewReply
from tests.client.harness import START_S, Coordinator, ManualClock, Store
from tests.client.holding_link import HoldingLink
from tests.client.test_held_downloads import RarePlanner


def create_store(directory, offer_count, commit_duration_s):
    """Return a store that holds a download and makes a decision after each commit, and the commits' end times."""
    clock, commit_times_s, stores = ManualClock(), [], []

    class SlowDatabase(Database):
        def commit_records(self, records, *, is_durable):
            super().commit_records(records, is_durable=False)
            clock.advance_time(commit_duration_s)
            commit_times_s.append(clock.true_s)
            for store in stores:
                store.serve_customers(1, is_private=True)

    class SlowClient(StoreClient):
        database_class = SlowDatabase

    catalogue = Catalogue(tuple(Offer(str(number), number) for number in range(offer_count)))
    options = {"create_planner": RarePlanner, "link_class": HoldingLink, "client_class": SlowClient}
    stores.append(store := Store(Coordinator(clock, catalogue=catalogue), directory, **options))
    store.serve_customers(1, is_private=True)
    store.run_for(5)
    return store, commit_times_s


def run_until_before_snapshot(store, lead_s):
    snapshot_s = find_next_slot_s(START_S, PERSIST_INTERVAL_REAL_S, store.clock.true_s + lead_s)
    store.run_for(snapshot_s - lead_s - store.clock.true_s)


@pytest.mark.parametrize(
    ("offer_count", "is_down"),
    [(60, False), (1_000, False), (5_000, False), (5_000, True)],
)
def test_outcomes_are_saved_every_second_whenever_a_request_ends(tmp_path, offer_count, is_down):
    """Without the journal's thread. test_event_journal.py covers the longer padding of more offers."""
    store, commit_times_s = create_store(tmp_path, offer_count, 0.0)
    commit_times_s.clear()
    for index, lead_s in enumerate([0.001, 0.03, 0.103, 0.16, 0.3, 0.5]):
        run_until_before_snapshot(store, lead_s)
        store.coordinator.apply_change(UpdateOffers(("0",), is_paused=index % 2 == 0))
        if is_down:
            store.link.is_down = True
            store.client.request_sync()
        store.run_for(3)
    assert np.diff(commit_times_s).max() < 1


def test_request_after_a_hold_that_ends_before_a_snapshot_does_not_show_its_running_time(tmp_path, monkeypatch):
    def get_request_time_s(commit_duration_s):
        def reset_connection(*arguments):
            monkeypatch.undo()
            raise TransportError("the connection was reset")

        store, _ = create_store(tmp_path / str(commit_duration_s), 3, commit_duration_s)
        run_until_before_snapshot(store, 0.02)
        monkeypatch.setattr(store.link, "poll_reply", reset_connection)
        request_count = len(store.link.exchanges)
        store.run_for(10)
        return store.link.exchanges[request_count].time_s

    assert get_request_time_s(0.001) == pytest.approx(get_request_time_s(0.006), rel=0, abs=1e-4)


@pytest.mark.parametrize(("pause_s", "skipped_count"), [(0.0, 0), (0.4, 0), (0.6, 1), (1.2, 1), (1e6, 1)])
def test_notice_applies_at_once_and_delays_the_next_hold_by_at_most_one_snapshot(tmp_path, pause_s, skipped_count):
    def add_pause(path, status, body):
        store.link.rewrite_reply = None
        return status, encode_message(replace(decode_message(body, HeldViewReply), next_request_s=next_request_s))

    store, _ = create_store(tmp_path, 3, 0.0)
    run_until_before_snapshot(store, 0.5)
    start_s, request_count = store.clock.true_s, len(store.link.exchanges)
    next_request_s = start_s + pause_s - store.link.exchanges[-1].time_s
    store.link.sends_notices, store.link.rewrite_reply = True, add_pause
    store.coordinator.apply_change(UpdateOffers(("0",), is_paused=True))
    store.run_for(0.1)
    assert "0" not in [offer.offer_id for offer in store.client.get_ranking()]
    store.run_for(5)
    expected_s = start_s + 0.5 + skipped_count * PERSIST_INTERVAL_REAL_S
    assert store.link.exchanges[request_count].time_s == pytest.approx(expected_s, rel=0, abs=1e-3)
