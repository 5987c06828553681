"""A block is answered only after a confirmed round, and only from the history in which it was proposed."""

from collections import Counter
from types import SimpleNamespace

import pytest

from fedbandit.coordinator.serving.block_link import build_block
from fedbandit.coordinator.serving.block_server import BlockServer
from fedbandit.coordinator.serving.store_api import UNAVAILABLE_RESPONSE, StoreRequest
from fedbandit.coordinator.state.commands import ReportRollback
from fedbandit.coordinator.state.contacts import ContactRecorder
from fedbandit.protocol.view import KnownSections, ViewVersion
from fedbandit.server.hold_messages import TICKET_STATUS
from fedbandit.server.http import hash_token
from tests.coordinator.harness import InMemoryCoordinator


@pytest.mark.parametrize("fault", [None, "no-quorum", "rollback", "new-epoch"])
def test_block_of_downloads_is_refused_after_a_fault_in_its_round(fault):
    coordinator, preparations, callbacks, responses = InMemoryCoordinator(), [], [], []
    group_commit = SimpleNamespace(
        replicated=SimpleNamespace(machine=coordinator.machine),
        prepare_round=preparations.append,
        enqueue=lambda command, callback: callbacks.append(callback),
    )
    server = BlockServer(group_commit, b"key", ContactRecorder(), Counter(), lambda: UNAVAILABLE_RESPONSE)
    requests = [StoreRequest(store_id, hash_token(store_id), None, KnownSections()) for store_id in "abc"]
    server.add_block(build_block(requests, {}), responses.append)
    preparations.pop()()
    assert not responses

    if fault == "rollback":
        coordinator.apply(ReportRollback(coordinator.state.version.epoch, "a store has seen more"))
    elif fault == "new-epoch":
        coordinator.state.version = ViewVersion(coordinator.state.version.epoch + 1, 0)
    callbacks.pop()(fault != "no-quorum")
    assert [each.status for each in responses] == [TICKET_STATUS if fault is None else UNAVAILABLE_RESPONSE.status]
