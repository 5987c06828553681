"""After a notice, a worker issues a store's next ticket itself. The core's functions answer on a fake link."""

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes.changes import SetStoreToken, UpdateOffers
from fedbandit.coordinator.serving import held_downloads, store_api
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.catalogue_formats import CATALOGUE_FORMAT
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import Hold, ViewReply
from fedbandit.protocol.view import KnownSections
from fedbandit.server import held_downloads as worker_module
from fedbandit.server.core_link import Window
from fedbandit.server.hold_messages import TICKET_STATUS, HoldQuery
from fedbandit.server.http import Response, hash_token
from tests.client.harness import TOKEN, Coordinator, ManualClock

STORE_IDS = [f"store-{index}" for index in range(6)]


class Worker:
    window = Window(100, 1)

    def __init__(self):
        offers = tuple(Offer(f"offer-{index}") for index in range(3))
        self.coordinator = Coordinator(
            ManualClock(), catalogue=Catalogue(offers), segments=dict.fromkeys(STORE_IDS, "all")
        )
        self.state, self.requests, self.queries = self.coordinator.machine.state, [], []
        self.core_store_ids, self.confirmations, self.responses = [], {}, {}
        self.core_id = b""
        self.downloads = worker_module.HeldDownloads(self, max_count=100)

    def forward(self, request, respond):
        (self.queries if type(request) is HoldQuery else self.requests).append((request, respond))

    def hold_downloads(self, store_ids, profile_tag=None, **fields):
        for store_id in store_ids:
            known = KnownSections(catalogue_format=CATALOGUE_FORMAT, served_epoch=1, profile_tag=profile_tag)
            known = replace(known, catalogue_tag=store_api.get_catalogue(self.state, self.state.accounts[store_id]).tag)
            request = store_api.StoreRequest(store_id, hash_token(TOKEN), None, known, hold=Hold(60, 60), is_held=True)
            self.downloads.add_download(replace(request, **fields), Stream(self.responses, store_id))
        self.answer_requests()

    def answer_requests(self):
        while self.requests:
            request, respond = self.requests.pop(0)
            self.core_store_ids.append(request.store_id)
            respond(held_downloads.issue_ticket(self.state, request) or store_api.answer_request(self.state, request))

    def answer_query(self):
        ((query, respond),), self.queries = self.queries, []
        self.confirmations |= held_downloads.list_confirmations(self.state, query)
        (report,) = held_downloads.GroupChecker(b"", self.core_id).build_reports(self.state, [query], [0.0])
        respond(Response(TICKET_STATUS, encode_message(report)))
        self.answer_requests()
        self.downloads.batches.process_batch()
        self.answer_requests()

    def recall_offer(self, offer_id):
        self.responses.clear()
        self.coordinator.apply_change(UpdateOffers((offer_id,), is_paused=True))
        self.answer_query()
        self.answer_query()


class Stream:
    is_disconnected = False

    def __init__(self, responses, store_id):
        self.write_response = lambda response: responses.update({store_id: response})

    def watch_connection(self):
        pass


@pytest.fixture
def worker():
    worker = Worker()
    worker.hold_downloads(STORE_IDS)
    worker.recall_offer("offer-0")
    assert list(worker.responses) == STORE_IDS
    worker.core_store_ids.clear()
    return worker


def test_core_sees_one_hold_of_the_wave_and_a_batch_of_confirmations(worker):
    worker.hold_downloads(STORE_IDS)
    worker.answer_query()
    worker.answer_query()
    tag = worker.state.get_segment_catalogue("all", False).tag
    assert worker.core_store_ids == STORE_IDS[:1] and worker.confirmations == dict.fromkeys(STORE_IDS[1:], tag)
    worker.recall_offer("offer-1")
    assert all(decode_message(worker.responses[each].body, ViewReply).view.patch_part for each in STORE_IDS)


def test_another_core_gets_the_confirmations_of_recent_holds(worker):
    worker.hold_downloads(STORE_IDS)
    worker.answer_query()
    worker.answer_query()
    worker.confirmations.clear()
    worker.core_id = b"other"
    worker.answer_query()
    worker.answer_query()
    assert sorted(worker.confirmations) == sorted(STORE_IDS)


def test_renewed_hold_gets_no_notice_of_a_query_that_was_sent_before_it(worker):
    worker.hold_downloads(STORE_IDS[:1])
    worker.answer_query()
    worker.hold_downloads(STORE_IDS[1:])
    worker.responses.clear()
    worker.coordinator.apply_change(UpdateOffers(("offer-1",), is_paused=True))
    worker.answer_query()
    assert list(worker.responses) == STORE_IDS[:1] and not worker.queries[0][0].may_wait
    worker.answer_query()
    assert list(worker.responses) == STORE_IDS and not worker.confirmations


@pytest.mark.parametrize("is_reported_first", [False, True])
def test_revoked_store_gets_a_refusal_and_no_notice(worker, is_reported_first):
    worker.coordinator.apply_change(SetStoreToken("store-5", None))
    if is_reported_first:
        worker.answer_query()
    worker.responses.clear()
    worker.hold_downloads(STORE_IDS)
    worker.answer_query()
    assert [(key, each.status) for key, each in worker.responses.items()] == [("store-5", 401)]


@pytest.mark.parametrize("fields", [{"token_hash": bytes(32)}, {"is_budget_exhausted": True}, {"client_version": "9"}])
def test_request_with_another_token_or_report_goes_to_the_core(worker, fields):
    worker.hold_downloads(STORE_IDS[:1])
    worker.hold_downloads(STORE_IDS[1:2], **fields)
    assert worker.core_store_ids == STORE_IDS[:2]


def test_store_that_has_lost_its_profile_gets_it_from_the_core(worker):
    worker.hold_downloads(STORE_IDS[:1])
    worker.hold_downloads(STORE_IDS[1:2], profile_tag=b"outdated")
    assert decode_message(worker.responses[STORE_IDS[1]].body, ViewReply).view.profile is not None


def test_holds_that_outlast_a_rollback_of_the_log_return_to_the_core_with_their_witnesses(worker):
    """A gateway keeps its holds while a single replica restarts, possibly with an old disk."""
    worker.hold_downloads(STORE_IDS)
    worker.answer_query()
    worker.core_store_ids.clear()
    worker.state.settings_revision -= 1
    worker.answer_query()
    assert sorted(worker.core_store_ids) == STORE_IDS


def test_hold_that_is_abandoned_in_the_queue_does_not_reach_the_core(monkeypatch):
    monkeypatch.setattr(Worker, "window", Window(100, 0))
    monkeypatch.setattr(Stream, "watch_connection", lambda self: setattr(self, "is_disconnected", True))
    (worker := Worker()).hold_downloads(STORE_IDS[:2])
    for now_s in (0, worker_module.WATCH_INTERVAL_S):
        worker.downloads._queue.watch_connections(now_s)
    worker.window = Window(100, 1)
    worker.hold_downloads(STORE_IDS[2:3])
    assert worker.core_store_ids == STORE_IDS[2:3] and worker.downloads.count == 1
    assert [worker.responses[store_id].status for store_id in STORE_IDS[:2]] == [503, 503]
