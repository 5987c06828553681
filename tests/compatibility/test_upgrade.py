"""A chain that release 0.1.0 created, and its stores that still run that release."""

import contextlib
import http.client
import runpy
import sqlite3
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import pytest

from fedbandit.admin.operator_records import ChangeRecords
from fedbandit.client.http.transport import create_tls_context
from fedbandit.coordinator.admin.backup_file import decode_backup, encode_backup
from fedbandit.coordinator.operator_changes.changes import (
    ChangePosition,
    ChangeReceipt,
    Enrolment,
    RetireOffers,
    RevokePreviousTokens,
    RotateStoreTokens,
    SetAdminToken,
    SetBudgets,
    SetStoreToken,
    UpdateOffers,
    UpsertOffers,
    UpsertStores,
)
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.settings import encode_settings
from fedbandit.coordinator.serving.store_api import UPGRADE_REQUIRED
from fedbandit.coordinator.state.commands import ApplyChange
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message, encode_message, load_toml
from fedbandit.protocol.messages import ViewRequest
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import KnownSections, compute_tag
from fedbandit.replication import certificates
from fedbandit.replication.log import Entry, Snapshot
from fedbandit.replication.state_machine import Record, ReplicatedState, encode_record
from fedbandit.server.http import hash_token
from tests.admin.harness import run_chain
from tests.coordinator.harness import ADMIN_HASH, InMemoryCoordinator, seal_increment
from tests.waiting import wait_until

CONVERTER_PATH = Path(__file__).parents[2] / "tools" / "convert_changes.py"

RELEASED_VIEW_PATH = "/v2/view"


def download_view(post_request, store_id, catalogue=None):
    """Return the status, and the view's version and catalogue, for a store that holds `catalogue`."""
    known = KnownSections(compute_tag(catalogue), b"model") if catalogue else KnownSections()
    status, body = post_request(RELEASED_VIEW_PATH, store_id, encode_message(ViewRequest(store_id, known)))
    version, _, catalogue, *_ = decode_message(body, list)[0] if status == 200 else [None] * 3
    return status, version, catalogue


def test_store_gets_a_view_of_each_new_epoch_with_the_same_offers():
    coordinator = InMemoryCoordinator()
    backup, (_, _, catalogue) = coordinator.create_backup(), download_view(coordinator.post, "a")
    for _ in range(2):
        assert download_view(coordinator.post, "a", catalogue)[0] == 404
        coordinator.advance_time()
        coordinator.restore_backup(backup)
        status, version, catalogue = download_view(coordinator.post, "a", catalogue)
        assert (status, version) == (200, list(coordinator.state.version))
        assert decode_message(catalogue, Catalogue) == coordinator.state.catalogue


def test_store_with_the_current_offers_ends_its_token_rotation(tmp_path):
    def post_request(path, store_id, body):
        config = load_toml(chain.get_store_path(store_id), StoreConfig)
        context = create_tls_context(config.ca_certificate)
        connection = http.client.HTTPSConnection(urlsplit(config.replica_urls[0]).netloc, context=context)
        with contextlib.closing(connection):
            connection.request("POST", path, body, {"authorization": f"Bearer {config.token}"})
            response = connection.getresponse()
            return response.status, response.read()

    with run_chain(tmp_path) as chain:
        _, _, catalogue = download_view(post_request, "001")
        chain.run_command("stores", "rotate-tokens")
        assert download_view(post_request, "001", catalogue)[0] == 404
        wait_until(lambda: not chain.admin.get_store("001").has_previous_token)


@pytest.mark.parametrize("format_version, expected_segment", [(2, "first0"), (3, "second0"), (4, "second0")])
def test_import_replays_under_the_segment_limit_of_its_log_format(format_version, expected_segment):
    coordinator, commands = InMemoryCoordinator(), []
    for name in ("first", "second"):
        enrolments = tuple(Enrolment(str(index), f"{name}{index}", bytes(32), 1) for index in range(150))
        commands.append(ApplyChange(name, ADMIN_HASH, UpsertStores(enrolments)))
    replicated = ReplicatedState(coordinator.machine)
    replicated.restore_snapshot(Snapshot(0, coordinator.create_backup()))
    record = Record(format_version, "replica-1", b"nonce", 0, 0, 1, encode_message(commands))
    replicated.apply_entry(Entry(1, encode_record(record)))
    assert coordinator.state.accounts["0"].segment == expected_segment


@pytest.mark.parametrize("release_version, released_files", [("0.1.0", "etcd")], indirect=["released_files"])
def test_renewal_makes_the_authority_valid_for_a_slow_clock(released_files):
    directory = released_files.directory
    (previous,) = certificates.read_bundle(directory / "ca.crt")
    assert "stores write-configs" in released_files.run_command("certificates", "renew")
    (authority,) = certificates.read_bundle(directory / "ca.crt")
    assert authority.not_valid_before_utc == certificates.VALIDITY_START < previous.not_valid_before_utc
    assert released_files.admin.config.ca_certificate == (directory / "ca.crt").read_text()
    for trusted in (previous, authority):
        certificates.read_bundle(directory / "replica-1" / "server.crt")[0].verify_directly_issued_by(trusted)


def test_converted_changes_have_format_2_and_their_confirmed_order(tmp_path):
    records, output_path = ChangeRecords(tmp_path / "changes.sqlite"), tmp_path / "converted.sqlite"
    for offer_id in ("second", "interrupted", "first", "unsupported"):
        records.add_change(offer_id, ChangePosition(1, 4), RetireOffers((offer_id,)))
    for number, offer_id in enumerate(("first", "second", "unsupported"), 4):
        records.confirm_change(offer_id, ChangeReceipt(1, number, 0))
    with contextlib.closing(sqlite3.connect(records.path)) as connection, connection:
        connection.execute("UPDATE changes SET change = ? WHERE command_id = 'unsupported'", [b'{"type": "other"}'])
    assert subprocess.check_output([sys.executable, CONVERTER_PATH, records.path, output_path]).count(b"Omitted") == 2
    with contextlib.closing(sqlite3.connect(output_path)) as connection:
        assert connection.execute("PRAGMA user_version").fetchone() == (2,)
    converted = [(record.position, record.change.offer_ids) for record in ChangeRecords(output_path).list_changes()]
    assert converted == [((1, 4), ("first",)), ((1, 5), ("second",))]


def test_converted_recall_does_not_depend_on_the_other_ids_of_its_change(tmp_path):
    records, output_path = ChangeRecords(tmp_path / "changes.sqlite"), tmp_path / "converted.sqlite"
    upsert = UpsertOffers(
        (Offer("tea"), Offer("promo", is_paused=True, prior_rate=0.1)), retires_others=True, copied_fields=("name",)
    )
    for number, change in enumerate((upsert, RetireOffers(("tea", "promo"))), 1):
        records.add_change(str(number), ChangePosition(1, number), change)
        records.confirm_change(str(number), ChangeReceipt(1, number, 0))
    with contextlib.closing(sqlite3.connect(records.path)) as connection, connection:
        connection.execute("UPDATE changes SET change = CAST(replace(change, 'prior_rate', 'unsupported') AS BLOB)")
    subprocess.check_call([sys.executable, CONVERTER_PATH, records.path, output_path])
    assert [record.change for record in ChangeRecords(output_path).list_changes()] == [
        UpsertOffers((Offer("tea"), Offer("promo", is_paused=True)), retires_others=True),
        RetireOffers(("tea",)),
        RetireOffers(("promo",)),
    ]


@pytest.mark.parametrize("release_version, released_files", [("0.1.0", "sqlite")], indirect=["released_files"])
def test_store_on_release_0_1_can_read_a_new_file_before_its_first_contact(released_files):
    with released_files.cluster:
        released_files.admin.submit_change(UpsertOffers((Offer("promo", prior_rate=0.1, max_view_age_s=60),)))
        released_files.run_command("stores", "write-configs")
    assert "prior_rate" not in released_files.get_store_path("005").read_text()
    offer = load_toml(released_files.get_store_path("005"), StoreConfig).catalogue.offers[-1]
    assert (offer.max_view_age_s, offer.is_paused) == (None, True)


def test_finished_rotation_is_converted_for_a_release_without_rotations(tmp_path, monkeypatch):
    records, token_hashes = ChangeRecords(tmp_path / "changes.sqlite"), {"001": bytes(32), "002": bytes(32)}
    recorded = [RotateStoreTokens(token_hashes), SetStoreToken("002", None), RevokePreviousTokens()]
    for number, change in enumerate([*recorded, RotateStoreTokens({"001": b"1" * 32})], 1):
        records.add_change(str(number), ChangePosition(1, number), change)
        records.confirm_change(str(number), ChangeReceipt(1, number, 0))
    monkeypatch.setattr("fedbandit.coordinator.operator_changes.changes.Change", SetStoreToken)
    rows = runpy.run_path(str(CONVERTER_PATH))["list_repeatable_rows"](records.path)
    converted = [msgspec.json.decode(encoded, type=SetStoreToken) for _, _, encoded in rows]
    assert {change.store_id: change.token_hash for change in converted} == {"001": bytes(32), "002": None}


def test_store_on_release_0_1_polls_for_recalls_at_least_every_13_minutes():
    """After many refusals, that release waits up to 600 s plus 1.5 times `retry_after_s`."""
    assert 600 + 1.5 * UPGRADE_REQUIRED.retry_after_s <= 13 * 60


def test_offer_is_paused_for_a_release_that_cannot_limit_it(monkeypatch):
    monkeypatch.setattr("fedbandit.protocol.catalogue.Offer", msgspec.defstruct("Offer", ["offer_id", "is_paused"]))
    convert_offer = runpy.run_path(str(CONVERTER_PATH))["convert_offer"]
    assert convert_offer({"offer_id": "tea", "prior_rate": 0.1}) == {"offer_id": "tea"}
    assert convert_offer({"offer_id": "tea", "segments": ["city"]}) == {"offer_id": "tea", "is_paused": True}


@pytest.mark.parametrize("renewals_ms", [(None, 7_000), (7_000, 90_000), (7_000, 0), (13_000, 7_000, 11_000)])
def test_converted_backup_keeps_the_period_index_after_changes_of_the_renewal_period(tmp_path, renewals_ms):
    coordinator, converted_path = InMemoryCoordinator(renewals_ms[0]), tmp_path / "converted.sqlite"
    state, records = decode_state(coordinator.create_backup()), ChangeRecords(tmp_path / "changes.sqlite")
    enrolment = UpsertStores((Enrolment("new", "city", bytes(32), 1, renewals_ms[0]),))
    for index, change in enumerate([enrolment, *(SetBudgets(("a", "new"), None, each) for each in renewals_ms[1:])]):
        coordinator.advance_time(30)
        records.add_change(str(index), ChangePosition(1, 1), change)
        coordinator.apply_change(change, str(index))
        records.confirm_change(str(index), coordinator.state.change_receipts[str(index)])
    records.save_settings(encode_settings(capture_settings(coordinator.state), "chain"))
    coordinator.advance_time(20)
    subprocess.check_call([sys.executable, CONVERTER_PATH, records.path, converted_path])
    converter = runpy.run_path(str(CONVERTER_PATH.with_name("convert_backup.py")))
    converter["apply_converted_changes"](state, converted_path)
    converter["copy_period_indexes"](state, records.path, coordinator.state.time_ms)
    assert state.change_count == coordinator.state.change_count
    for store_id, expected in coordinator.state.accounts.items():
        account = state.accounts[store_id]
        released_index = account.period_offset + coordinator.state.count_renewals(account.renewal_ms)
        assert released_index == coordinator.state.get_period_index(expected)


def test_offer_that_was_paused_for_its_limit_is_not_resumed(tmp_path, monkeypatch):
    records = ChangeRecords(tmp_path / "changes.sqlite")
    limited = UpsertOffers((Offer("tea", segments=("city",)), Offer("wine", segments=("city",))))
    for number, change in enumerate([limited, UpsertOffers((Offer("tea"),)), UpdateOffers(("tea", "wine"), False)], 1):
        records.add_change(str(number), ChangePosition(1, number), change)
        records.confirm_change(str(number), ChangeReceipt(1, number, 0))
    monkeypatch.setattr("fedbandit.protocol.catalogue.Offer", msgspec.defstruct("Offer", ["offer_id", "is_paused"]))
    rows = runpy.run_path(str(CONVERTER_PATH))["list_repeatable_rows"](records.path)
    assert [msgspec.json.decode(encoded)["offer_ids"] for _, _, encoded in rows[2:]] == [["tea"]]


def record_changes(coordinator, records, changes, first_index=0):
    for index, change in enumerate(changes, first_index):
        records.add_change(str(index), ChangePosition(1, 1), change)
        coordinator.apply_change(change, str(index))
        records.confirm_change(str(index), coordinator.state.change_receipts[str(index)])


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("changes", [[], [SetAdminToken(hash_token("lost"))]])
def test_last_converted_change_sets_the_current_admin_token(tmp_path, changes, is_restored):
    coordinator, records = InMemoryCoordinator(), ChangeRecords(tmp_path / "changes.sqlite")
    records.create_file()
    record_changes(coordinator, records, changes)
    (tmp_path / "admin.toml").write_text('token = "new"')
    command = [sys.executable, CONVERTER_PATH, records.path]
    assert b"add --new-admin-token" in subprocess.check_output([*command, tmp_path / "without-settings.sqlite"])
    if is_restored:
        coordinator.restore_backup(coordinator.create_backup())
    records.save_settings(encode_settings(capture_settings(coordinator.state), "chain"))
    subprocess.check_call([*command, tmp_path / "converted.sqlite"])
    backup_position = (coordinator.state.version.epoch, coordinator.state.change_count)
    converted = ChangeRecords(tmp_path / "converted.sqlite").list_changes()
    assert [each.change for each in converted if each.position > backup_position] == [SetAdminToken(hash_token("new"))]
    assert [each.change for each in converted[:-1]] == changes


@pytest.mark.parametrize("choice, expected_limits", [("keep", (500, 1)), ("revert", (3_000, 2_000))])
def test_conversion_of_a_lowered_budget_needs_a_choice(tmp_path, choice, expected_limits):
    coordinator, records = InMemoryCoordinator(), ChangeRecords(tmp_path / "changes.sqlite")
    backup_path, converted_path, output_path = (tmp_path / name for name in ("backup", "converted.sqlite", "output"))
    backup_path.write_bytes(encode_backup("chain", coordinator.create_backup()))
    record_changes(coordinator, records, [SetBudgets(("a", "b"), 3_000), SetBudgets(("a",), 500, None, 1)])
    records.save_settings(encode_settings(capture_settings(coordinator.state), "chain"))
    output = subprocess.check_output([sys.executable, CONVERTER_PATH, records.path, converted_path])
    assert b"run convert_backup.py" in output
    paths = [CONVERTER_PATH.with_name("convert_backup.py"), backup_path, records.path, converted_path, output_path]
    result = subprocess.run([sys.executable, *paths], capture_output=True, check=False)
    assert (result.returncode, b"1 stores (a) were lowered" in result.stderr, output_path.exists()) == (2, True, False)
    subprocess.check_call([sys.executable, *paths, "--lowered-budgets", choice])
    accounts = decode_state(decode_backup(output_path.read_bytes(), output_path)[1]).accounts.values()
    limits = [(account.period_limit, account.max_increment_count) for account in accounts]
    assert limits == [expected_limits, (3_000, 2_000), (1_000, 2_000)]


@pytest.mark.parametrize("later_changes", [[], [SetBudgets(("a",), 500, None, 1)]])
def test_converted_backup_has_a_budget_that_was_raised_through_the_api(tmp_path, later_changes):
    coordinator, records = InMemoryCoordinator(), ChangeRecords(tmp_path / "changes.sqlite")
    backup_path, converted_path, output_path = (tmp_path / name for name in ("backup", "converted.sqlite", "output"))
    backup_path.write_bytes(encode_backup("chain", coordinator.create_backup()))
    record_changes(coordinator, records, [SetBudgets(("b",), 1_500)])
    coordinator.apply_change(SetBudgets(("a",), 3_000, None, 4_000))
    records.save_settings(encode_settings(capture_settings(coordinator.state), "chain"))
    record_changes(coordinator, records, later_changes, first_index=1)
    subprocess.check_call([sys.executable, CONVERTER_PATH, records.path, converted_path])
    paths = [CONVERTER_PATH.with_name("convert_backup.py"), backup_path, records.path, converted_path, output_path]
    subprocess.check_call([sys.executable, *paths, "--lowered-budgets", "keep" if later_changes else "revert"])
    accounts = decode_state(decode_backup(output_path.read_bytes(), output_path)[1]).accounts.values()
    limits = [(account.period_limit, account.max_increment_count) for account in accounts]
    assert limits == [(500, 1) if later_changes else (3_000, 4_000), (1_500, 2_000), (1_000, 2_000)]


def convert_backup(directory, backup, settings_content, *options):
    """Return the limits of store `a`, or None if the conversion was refused, and the converter's output."""
    paths = [directory / name for name in ("backup", "changes.sqlite", "converted.sqlite", "output")]
    paths[0].write_bytes(encode_backup("chain", backup))
    ChangeRecords(paths[1]).save_settings(settings_content)
    subprocess.check_call([sys.executable, CONVERTER_PATH, *paths[1:3]])
    command = [sys.executable, CONVERTER_PATH.with_name("convert_backup.py"), *paths, *options]
    result = subprocess.run(command, capture_output=True, check=False, text=True)
    if not paths[3].exists():
        return None, result.stderr
    account = decode_state(decode_backup(paths[3].read_bytes(), paths[3])[1]).accounts["a"]
    return (account.period_limit, account.max_increment_count), result.stdout


@pytest.mark.parametrize(
    "options, expected_limits, expected_text",
    [
        ([], None, "1 stores (a) were lowered"),
        (["--lowered-budgets", "keep"], (1_000, 2_000), "Warning: kept the lower budgets of 1 stores (a)"),
        (["--lowered-budgets", "revert"], (3 * 10**9, 2_000), "Raised the epsilon of 'a' from 1e-06 to 3\n"),
    ],
)
def test_stale_copy_raises_a_limit_only_on_request(tmp_path, options, expected_limits, expected_text):
    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    coordinator.apply_change(SetBudgets(("a",), 3 * 10**9))
    settings_content = encode_settings(capture_settings(coordinator.state), "chain")
    limits, output = convert_backup(tmp_path, backup, settings_content, *options)
    assert limits == expected_limits
    assert expected_text in output


UNKNOWN_LIMIT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no copy shows the higher limit")


@pytest.mark.parametrize(
    "copy_time, is_keyed",
    [
        ("after_lowering", False),
        ("after_lowering", True),
        pytest.param("before_raising", False, marks=UNKNOWN_LIMIT),
        pytest.param("next_period", False, marks=UNKNOWN_LIMIT),
    ],
)
def test_reverted_limits_cover_what_a_store_spent_under_an_unrecorded_budget(tmp_path, copy_time, is_keyed):
    coordinator = InMemoryCoordinator(renewal_ms=10**9)
    backup = coordinator.create_backup()
    copies = {"before_raising": encode_settings(capture_settings(coordinator.state), "chain")}
    coordinator.apply_change(SetBudgets(("a",), 3_000))
    for sequence, cost in enumerate([2_000, 100] if is_keyed else [1_000, 1_000], 1):
        coordinator.exchange(seal_increment("a", sequence, cost=cost, is_keyed=is_keyed), has_keyless=not is_keyed)
        coordinator.advance_time()
    coordinator.apply_change(SetBudgets(("a",), 1_000))
    copies["after_lowering"] = encode_settings(capture_settings(coordinator.state), "chain")
    coordinator.advance_time(10**6)
    coordinator.exchange(seal_increment("a", 3), period_index=1)
    copies["next_period"] = encode_settings(capture_settings(coordinator.state), "chain")
    limits, _ = convert_backup(tmp_path, backup, copies[copy_time], "--lowered-budgets", "revert")
    assert 2_000 <= limits[0] <= 3_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the conversion lowers only the recorded budgets")
def test_converted_backup_has_a_budget_that_was_lowered_through_the_api(tmp_path):
    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    coordinator.apply_change(SetBudgets(("a",), 500))
    settings_content = encode_settings(capture_settings(coordinator.state), "chain")
    assert convert_backup(tmp_path, backup, settings_content, "--lowered-budgets", "keep")[0] == (500, 2_000)
