"""A notice overtakes the holds that wait in a worker for the core."""

import random

import pytest

from fedbandit.coordinator.operator_changes.changes import SetStoreToken, UpdateOffers, UpsertOffers
from fedbandit.coordinator.serving import held_downloads
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.messages import HeldViewReply, ViewReply
from fedbandit.server import held_downloads as worker_module
from fedbandit.server.core_link import Window
from tests.gateway.test_renewals import STORE_IDS, Worker

ADDITION = UpsertOffers((Offer("added"),))
RECALL = UpdateOffers(("offer-0",), is_paused=True)


@pytest.fixture
def worker():
    """Its stores hold, and the core takes no further hold until `open_window`."""
    worker = Worker()
    worker.hold_downloads(STORE_IDS)
    worker.answer_query()
    worker.window = Window(100, 0)
    worker.core_store_ids.clear()
    return worker


def open_window(worker):
    worker.window = Window(100, 1)
    worker.downloads.batches.process_batch()
    worker.answer_requests()


def end_timers(worker):
    worker.downloads._check_timers(worker_module.time.monotonic() + 100)


def apply_change(worker, change):
    worker.coordinator.apply_change(change)
    worker.answer_query()


def list_notified_ids(worker):
    replies = {
        key: decode_message(each.body, ViewReply) for key, each in worker.responses.items() if each.status == 200
    }
    return sorted(key for key, reply in replies.items() if reply.ledger is None)


def test_hold_whose_time_has_ended_gets_a_notice_in_the_queue(worker):
    end_timers(worker)
    apply_change(worker, RECALL)
    assert list_notified_ids(worker) == STORE_IDS
    open_window(worker)
    assert not worker.core_store_ids and not worker.downloads.count


def test_hold_that_waits_for_new_offers_gets_a_notice_in_the_queue(worker):
    apply_change(worker, ADDITION)
    query = worker.queries[0][0]
    assert not worker.responses and not query.groups and query.may_wait
    apply_change(worker, RECALL)
    assert not worker.queries[0][0].may_wait
    worker.answer_query()
    assert list_notified_ids(worker) == STORE_IDS


def test_ended_group_that_the_core_defers_is_queried_again(worker, monkeypatch):
    apply_change(worker, ADDITION)
    apply_change(worker, RECALL)
    with monkeypatch.context() as patch:
        patch.setattr(held_downloads, "MAX_CHECK_S", -1.0)
        worker.answer_query()
    assert not worker.responses and not worker.queries[0][0].may_wait
    worker.answer_query()
    assert list_notified_ids(worker) == STORE_IDS


def test_new_holds_alternate_with_those_that_have_ended():
    (worker := Worker()).hold_downloads(STORE_IDS[:4])
    worker.window, worker.core_store_ids = Window(100, 0), []
    end_timers(worker)
    worker.hold_downloads(STORE_IDS[4:])
    open_window(worker)
    assert worker.core_store_ids == [STORE_IDS[index] for index in (0, 4, 1, 5, 2, 3)]


def test_store_that_is_revoked_in_the_queue_gets_no_notice(worker):
    end_timers(worker)
    worker.coordinator.apply_change(SetStoreToken(STORE_IDS[0], None))
    apply_change(worker, RECALL)
    assert list_notified_ids(worker) == STORE_IDS[1:]
    open_window(worker)
    assert worker.responses[STORE_IDS[0]].status == 401


@pytest.mark.parametrize(("notice_s", "expected_s"), [(1e-6, 0.0), (100.0, 100.0 * len(STORE_IDS))])
def test_only_many_notices_ask_their_stores_to_wait_for_the_last(worker, monkeypatch, notice_s, expected_s):
    monkeypatch.setattr(worker_module, "NOTICE_S", notice_s)
    apply_change(worker, RECALL)
    assert list_notified_ids(worker) == STORE_IDS  # As a store of 0.4.0 decodes them.
    for response in worker.responses.values():
        assert decode_message(response.body, HeldViewReply).next_request_s == pytest.approx(expected_s, rel=0.1)


def test_store_counts_as_returning_from_its_reply_until_its_next_hold(worker, monkeypatch):
    monkeypatch.setattr(worker_module.time, "monotonic", lambda: now_s)
    now_s = 1e9
    assert worker.downloads.get_returning_count() == 0
    apply_change(worker, RECALL)
    worker.hold_downloads(STORE_IDS[:2])
    now_s += worker_module.RETURN_INTERVAL_S
    assert worker.downloads.get_returning_count() == len(STORE_IDS) - 2
    now_s += worker_module.RETURN_INTERVAL_S
    assert worker.downloads.get_returning_count() == 0


@pytest.mark.parametrize("seed", range(40))
def test_each_hold_gets_one_reply_and_none_outlasts_a_recall(seed):
    source, worker, offer_ids = random.Random(seed), Worker(), ["offer-0", "offer-1"]
    worker.hold_downloads(STORE_IDS)
    for index in range(30):
        worker.window = Window(100, source.choice([0, 0, 1]))
        action = source.choice(["hold", "hold", "report", "report", "timers", "add", "recall", "batch"])
        if action == "hold":
            store_ids = [each for each in list(worker.responses) if source.random() < 0.5]
            for store_id in store_ids:
                del worker.responses[store_id]
            worker.hold_downloads(store_ids)
        elif action == "report" and worker.queries:
            worker.answer_query()
        elif action == "timers":
            end_timers(worker)
        elif action == "add":
            offer_ids.append(f"added-{index}")
            worker.coordinator.apply_change(UpsertOffers((Offer(offer_ids[-1]),)))
        elif action == "recall" and offer_ids:
            worker.coordinator.apply_change(UpdateOffers((offer_ids.pop(),), is_paused=True))
        elif action == "batch":
            worker.downloads.batches.process_batch()
            worker.answer_requests()
        assert worker.downloads.count == len(STORE_IDS) - len(worker.responses)
    open_window(worker)
    worker.coordinator.apply_change(UpdateOffers(("offer-2",), is_paused=True))
    for _ in range(3):
        if worker.queries:
            worker.answer_query()
    assert sorted(worker.responses) == STORE_IDS and not worker.downloads.count
