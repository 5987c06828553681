"""Overlapping, delayed and repeated changes have the effect of a serial order."""

import contextlib
import json

import pytest

from fedbandit.admin.client import AdminClient, UnavailableError
from fedbandit.coordinator.admin.schema import CHANGES_PATH
from fedbandit.coordinator.changes import SetHoldout
from fedbandit.protocol.refusals import RefusedError
from tests.admin.harness import run_chain

SEND_REQUEST = AdminClient.send_request


@pytest.fixture
def chain(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        yield chain


@pytest.mark.xfail(raises=AssertionError, reason="an import sends whole offers without a precondition")
def test_offer_import_keeps_a_concurrent_pause(chain, monkeypatch):
    def send_request(client, path, body=None):
        if body is not None:
            monkeypatch.undo()
            chain.run_command("offers", "pause", "apple")
        return SEND_REQUEST(client, path, body)

    monkeypatch.setattr(AdminClient, "send_request", send_request)
    chain.run_command("offers", "import", chain.write_file("prices.csv", "id,value\napple,2\n"))
    assert chain.admin.get_catalogue().offers[0].is_paused


@pytest.mark.xfail(raises=AssertionError, reason="a change has no precondition")
def test_delayed_request_does_not_revert_a_pause(chain, monkeypatch):
    def send_request(client, path, body=None):
        if body is not None:
            delayed_bodies.append(body)
            raise UnavailableError("timed out")
        return SEND_REQUEST(client, path)

    delayed_bodies = []
    monkeypatch.setattr(AdminClient, "send_request", send_request)
    chain.run_command("offers", "resume", "apple", exit_code=1)
    monkeypatch.undo()
    chain.run_command("offers", "pause", "apple")
    with contextlib.suppress(RefusedError):
        chain.admin.send_request(CHANGES_PATH, delayed_bodies[0])
    assert chain.admin.get_catalogue().offers[0].is_paused


@pytest.mark.xfail(raises=AssertionError, reason="an outcome is stored by command_id alone")
def test_reused_command_id_confirms_only_an_applied_change(chain):
    for index, offer_id in enumerate(("apple", "bread")):
        change = {"type": "update_offers", "offer_ids": [offer_id], "is_paused": True}
        with contextlib.suppress(*([RefusedError] if index else [])):
            chain.admin.send_request(CHANGES_PATH, json.dumps({"command_id": "recall", "change": change}).encode())
            assert chain.admin.get_catalogue().offers[index].is_paused


@pytest.mark.xfail(raises=AssertionError, reason="a holdout's offer only has to be listed")
def test_holdout_with_a_paused_offer_is_refused(chain):
    chain.run_command("offers", "pause", "apple")
    with contextlib.suppress(RefusedError):
        chain.admin.submit_change(SetHoldout(("001",), ("apple",)))
    assert not chain.admin.get_store("001").is_holdout
