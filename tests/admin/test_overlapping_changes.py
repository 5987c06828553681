"""Overlapping, delayed and repeated changes have the effect of a serial order."""

import contextlib
import json

import pytest

from fedbandit.admin.client import AdminClient, UnavailableError
from fedbandit.admin.operator_records import CHANGES_FILE_NAME, ChangeRecords
from fedbandit.coordinator.admin.schema import CHANGES_PATH
from fedbandit.coordinator.operator_changes.changes import SetBudgets, SetHoldout, UpdateOffers
from fedbandit.coordinator.restore.settings import SETTINGS_PATH
from fedbandit.coordinator.restore.settings_file import decode_settings
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from tests.admin.harness import run_chain

SEND_REQUEST = AdminClient.send_request


@pytest.fixture
def chain(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        yield chain


def test_offer_import_keeps_a_concurrent_pause(chain, monkeypatch):
    def send_request(client, path, body=None):
        if body is not None:
            monkeypatch.undo()
            chain.run_command("offers", "pause", "apple")
        return SEND_REQUEST(client, path, body)

    monkeypatch.setattr(AdminClient, "send_request", send_request)
    chain.run_command("offers", "import", chain.write_file("prices.csv", "id,value\napple,2\n"))
    assert chain.admin.get_catalogue().offers[0].is_paused


def test_store_import_that_is_planned_again_prints_one_json_document(chain, monkeypatch):
    def send_request(client, path, body=None):
        if body is not None:
            monkeypatch.undo()
            chain.admin.submit_change(SetBudgets(("001",), max_increment_count=7))
        return SEND_REQUEST(client, path, body)

    monkeypatch.setattr(AdminClient, "send_request", send_request)
    output = chain.run_command("stores", "import", chain.write_file("new.csv", "id,segment\n001,port\n"), "--json", "-")
    assert output.count('"unchanged_count"') == 1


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


def test_reused_command_id_confirms_only_an_applied_change(chain):
    for index, offer_id in enumerate(("apple", "bread")):
        change = {"type": "update_offers", "offer_ids": [offer_id], "is_paused": True}
        with contextlib.suppress(*([RefusedError] if index else [])):
            chain.admin.send_request(CHANGES_PATH, json.dumps({"command_id": "recall", "change": change}).encode())
            assert chain.admin.get_catalogue().offers[index].is_paused


def test_holdout_with_a_paused_offer_is_refused(chain):
    chain.run_command("offers", "pause", "apple")
    with contextlib.suppress(RefusedError):
        chain.admin.submit_change(SetHoldout(("001",), ("apple",)))
    assert not chain.admin.get_store("001").is_holdout


def run_before_first_change(monkeypatch, run_other_command):
    def send_request(client, path, body=None):
        if body is not None:
            monkeypatch.undo()
            run_other_command()
        return SEND_REQUEST(client, path, body)

    monkeypatch.setattr(AdminClient, "send_request", send_request)


def test_offer_import_keeps_a_concurrent_retirement(chain, monkeypatch):
    run_before_first_change(monkeypatch, lambda: chain.run_command("offers", "retire", "apple"))
    chain.run_command("offers", "import", chain.write_file("prices.csv", "id,value\napple,2\n"), exit_code=1)
    assert [offer.offer_id for offer in chain.admin.get_catalogue().offers] == ["bread"]


@pytest.mark.parametrize("command, exit_code", [("finish-rotation", 1), ("rotate-tokens", 0)])
def test_concurrent_rotation_cuts_off_no_store(chain, monkeypatch, command, exit_code):
    old_hashes = [bytes.fromhex(store.token_hash) for store in chain.admin.get_stores()]
    run_before_first_change(monkeypatch, lambda: chain.run_command("stores", "rotate-tokens"))
    chain.run_command("stores", command, exit_code=exit_code)
    settings = decode_settings(chain.admin.send_request(SETTINGS_PATH), None, "the settings")
    assert [account.previous_token_hash for account in settings.accounts] == old_hashes


def test_concurrent_store_imports_issue_one_token(chain, monkeypatch):
    arguments, contents = ("stores", "import", chain.write_file("new.csv", "id,segment\nnew,city\n")), []

    def import_store():
        chain.run_command(*arguments)
        contents.append(chain.get_store_path("new").read_text())

    run_before_first_change(monkeypatch, import_store)
    chain.run_command(*arguments)
    assert contents == [chain.get_store_path("new").read_text()]


def test_repeated_command_is_confirmed_although_it_is_no_longer_valid(chain):
    change = {"type": "upsert_offers", "offers": [{"offer_id": "apple", "segments": ["rural"]}]}
    body = json.dumps({"command_id": "limit", "change": change}).encode()
    reply = chain.admin.send_request(CHANGES_PATH, body)
    chain.run_command("offers", "retire", "apple")
    chain.run_command("stores", "import", chain.write_file("moved.csv", "id,segment\n003,city\n"))
    assert chain.admin.send_request(CHANGES_PATH, body) == reply


def test_holdout_with_an_offer_of_another_segment_is_refused(chain):
    chain.run_command("offers", "import", chain.write_file("limits.csv", "id,segments\napple,rural\n"))
    with pytest.raises(RefusedError, match="segment 'city'"):
        chain.admin.submit_change(SetHoldout(("001", "003"), ("apple",)))
    chain.admin.submit_change(SetHoldout(("003",), ("apple",)))
    assert "Warning: the holdout's offers ['apple']" in chain.run_command("offers", "retire", "apple")


@pytest.mark.parametrize(
    "command", ["offers pause apple", "offers retire apple", "stores revoke-token 001", "stores exclude 001"]
)
def test_recall_succeeds_although_every_attempt_follows_a_concurrent_change(chain, monkeypatch, command):
    def submit_after_other_changes(client, *arguments):
        chain.admin.submit_change(UpdateOffers(("apple",), value=2))
        chain.admin.submit_change(SetBudgets(("001",), max_increment_count=7))
        return submit_command(client, *arguments)

    submit_command = AdminClient.submit_command
    monkeypatch.setattr(AdminClient, "submit_command", submit_after_other_changes)
    chain.run_command(*command.split())
    offer, store = chain.admin.get_catalogue().offers[0], chain.admin.get_store("001")
    effects = [offer.is_paused, offer.offer_id != "apple", store.token_hash is None, store.is_excluded]
    assert effects == [verb in command for verb in ("pause", "retire", "revoke", "exclude")]


@pytest.mark.parametrize(
    "recall, reinstatement",
    [
        ("offers pause apple", "offers resume apple"),
        ("offers retire apple", "offers add apple --name Apple --value 1"),
        ("stores revoke-token 001", "stores rotate-token 001"),
        ("stores exclude 001", "stores include 001"),
    ],
)
def test_delayed_retry_of_a_recall_does_not_follow_a_reinstatement(chain, monkeypatch, recall, reinstatement):
    def send_request(client, path, body=None):
        if body is None:
            return SEND_REQUEST(client, path)
        bodies.append(body)
        raise UnavailableError("timed out") if bodies[1:] else RefusedError(Refusal(RefusalCode.CONFLICT, "conflict"))

    bodies = []
    monkeypatch.setattr(AdminClient, "send_request", send_request)
    chain.run_command(*recall.split(), exit_code=1)
    monkeypatch.undo()
    for command in (recall, reinstatement):
        chain.run_command(*command.split())
    with pytest.raises(RefusedError, match="conflicts"):
        chain.admin.send_request(CHANGES_PATH, bodies[1])


def test_repeated_command_confirms_the_record_of_its_interrupted_run(chain, monkeypatch):
    def interrupt_command(*_):
        raise KeyboardInterrupt

    arguments = ("stores", "import", chain.write_file("new.csv", "store_id,segment\n004,city\n"))
    with monkeypatch.context() as patches:
        patches.setattr(ChangeRecords, "confirm_change", interrupt_command)
        chain.run_command(*arguments, exit_code=1)
    records = ChangeRecords(chain.directory / CHANGES_FILE_NAME)
    assert [record.is_confirmed for record in records.list_changes()] == [False]
    chain.run_command(*arguments)
    (record,) = records.list_changes()
    assert (record.is_confirmed, record.position) == (True, (1, chain.admin.get_status().change_count))
