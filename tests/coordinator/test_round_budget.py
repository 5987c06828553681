"""A round answers only as many segments after a change as it has time for, and the next rounds answer the others."""

from collections import Counter
from types import SimpleNamespace

import pytest

from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.serving import round_budget, store_api
from fedbandit.coordinator.serving.block_link import build_block, encode_replies
from fedbandit.coordinator.serving.block_messages import ReplyBlock
from fedbandit.coordinator.serving.block_server import BlockServer
from fedbandit.coordinator.state.contacts import ContactRecorder
from fedbandit.protocol.catalogue_formats import CATALOGUE_FORMAT
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.view import KnownSections
from fedbandit.server.config import load_replica_config
from fedbandit.server.http import hash_token
from tests.client.harness import TOKEN
from tests.coordinator.live import create_test_deployment
from tests.coordinator.test_hold_reports import RECALL, SEGMENTS, coordinator  # noqa: F401


class FakeGroupCommit:
    has_state = True

    def __init__(self, machine):
        self.replicated, self.round_count, self.callbacks = SimpleNamespace(machine=machine), 0, []

    def enqueue(self, command, callback):
        self.callbacks.append(callback)

    def finish_round(self):
        callbacks, self.callbacks, self.round_count = self.callbacks, [], self.round_count + 1
        for callback in callbacks:
            callback(True)


class ReadyCoordinator(Coordinator):
    is_ready = True


@pytest.fixture
def requests(coordinator, monkeypatch):  # noqa: F811
    """Two of each segment, with the catalogue from before a recall."""
    monkeypatch.setattr(round_budget, "MAX_BUILD_S", 0.0)
    state = coordinator.machine.state
    tags = {each: store_api.get_catalogue(state, state.accounts[each]).tag for each in SEGMENTS}
    coordinator.apply_change(RECALL)
    known = {each: KnownSections(tags[each], catalogue_format=CATALOGUE_FORMAT) for each in SEGMENTS}
    return [store_api.StoreRequest(each, hash_token(TOKEN), None, known[each]) for each in SEGMENTS * 2]


def test_each_round_builds_one_patch_and_answers_all_who_need_it(coordinator, requests, tmp_path):  # noqa: F811
    config = load_replica_config(create_test_deployment(tmp_path / "chain").replica_config_paths[0])
    group_commit, responses = FakeGroupCommit(coordinator.machine), []
    service = ReadyCoordinator(config, group_commit, Clock(), {})
    for request in requests:
        service.handle_request(request, responses.append)
    for index in range(len(SEGMENTS)):
        group_commit.finish_round()
        assert [each.status for each in responses] == [200] * 2 * (index + 1)


def test_block_declines_the_requests_for_which_its_round_has_no_time(coordinator, requests):  # noqa: F811
    group_commit, preparations, responses = FakeGroupCommit(coordinator.machine), [], []
    group_commit.prepare_round, contacts = preparations.append, ContactRecorder()
    budget = round_budget.RoundBudget(lambda: group_commit.round_count)
    BlockServer(group_commit, b"key", contacts, Counter(), None, budget).add_block(
        build_block(requests, {}), responses.append
    )
    preparations.pop()()
    group_commit.finish_round()
    block = decode_message(responses[0].body, ReplyBlock)
    replies = list(encode_replies(requests, block, block.new_models))
    assert len({request.store_id for request, reply in zip(requests, replies, strict=True) if reply}) == 1
    assert replies.count(None) == len(requests) - 2 and len(contacts.take_report().block.updates) == 1
