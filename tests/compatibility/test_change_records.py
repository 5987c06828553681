"""The operator's recorded changes across an upgrade from format 2, and across the conversion back to it."""

import contextlib
import runpy
import sqlite3

import msgspec
import pytest

from fedbandit.admin.operator_records import ChangeRecords
from fedbandit.coordinator.operator_changes.changes import (
    ChangePosition,
    Enrolment,
    RotateStoreTokens,
    SetBudgets,
    SetExcluded,
    SetStoreToken,
    UpsertStores,
)
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.restoration import RestoreSources, restore_state
from fedbandit.coordinator.restore.settings import encode_settings
from fedbandit.coordinator.state.genesis import decode_state
from tests.compatibility.test_upgrade import CONVERTER_PATH, record_changes
from tests.coordinator.harness import InMemoryCoordinator

REVOCATION = SetStoreToken("a", None)
NEW_TOKEN = SetStoreToken("a", b"1" * 32)
LOWER_BUDGET = SetBudgets(("a",), 500)
UNKNOWN_OUTCOME = pytest.mark.xfail(strict=True, raises=AssertionError, reason="format 2 records no outcome")


def create_format_2_records(directory, coordinator, applied_changes, cancelled_changes=()):
    path = directory / "changes.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        connection.executescript(f"CREATE TABLE {ChangeRecords.table_definition}; PRAGMA user_version = 2")
        for index, change in enumerate([*applied_changes, *cancelled_changes]):
            row = (coordinator.state.version.epoch, coordinator.state.change_count, msgspec.json.encode(change))
            connection.execute("INSERT INTO changes VALUES (?, ?, ?)", row)
            if index < len(applied_changes):
                coordinator.apply_change(change, str(index))
    return ChangeRecords(path)


def save_settings(records, state):
    records.save_settings(encode_settings(capture_settings(state), "chain"))


def restore_backup(backup, records):
    state = decode_state(backup)
    sources = RestoreSources(settings=records.list_settings("chain"), records=records.list_changes())
    return state, restore_state(state, sources, state.time_ms / 1000)


def convert_changes(records):
    rows = runpy.run_path(str(CONVERTER_PATH))["list_repeatable_rows"](records.path)
    return [encoded for _, _, encoded in rows]


def test_restore_skips_a_command_that_was_cancelled_before_the_upgrade(tmp_path):
    coordinator = InMemoryCoordinator()
    records = create_format_2_records(tmp_path, coordinator, [REVOCATION], [NEW_TOKEN])
    save_settings(records, coordinator.state)
    state, report = restore_backup(coordinator.create_backup(), records)
    assert state.accounts["a"].token_hash is None
    assert [record.change for record, _ in report.skipped] == [NEW_TOKEN]
    save_settings(records, state)
    assert convert_changes(records) == [msgspec.json.encode(REVOCATION)]


def test_conversion_omits_a_cancelled_command_whose_position_a_later_change_has(tmp_path):
    coordinator, change = InMemoryCoordinator(), SetExcluded("b", True)
    records = create_format_2_records(tmp_path, coordinator, [REVOCATION], [NEW_TOKEN])
    state = coordinator.state
    records.add_change("later", ChangePosition(state.version.epoch, state.change_count + 1), change)
    coordinator.apply_change(change, "later")
    save_settings(records, coordinator.state)
    assert convert_changes(records) == [msgspec.json.encode(each) for each in (REVOCATION, change)]


@pytest.mark.parametrize("copy_source", ["none", "restore_without_records", "rolled_back_replica"])
def test_format_2_records_are_repeated_unless_a_copy_disproves_them(tmp_path, copy_source):
    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    records = create_format_2_records(tmp_path, coordinator, [REVOCATION, SetExcluded("b", True)])
    if copy_source == "restore_without_records":
        save_settings(records, restore_backup(backup, ChangeRecords(tmp_path / "empty.sqlite"))[0])
    elif copy_source == "rolled_back_replica":
        save_settings(records, decode_state(backup))
    state, report = restore_backup(backup, records)
    assert (state.accounts["a"].token_hash, state.accounts["b"].is_excluded, report.skipped) == (None, True, [])


@pytest.mark.parametrize(
    "later_change, is_revoked",
    [
        (SetStoreToken("b", bytes(32)), True),
        (RotateStoreTokens({"a": bytes(32)}), True),
        (UpsertStores((Enrolment("a", "rural", None, None),)), True),
        (UpsertStores((Enrolment("a", "rural", bytes(32), None),)), False),
        (NEW_TOKEN, False),
    ],
)
def test_conversion_names_the_revoked_stores_that_cannot_resend(tmp_path, capsys, later_change, is_revoked):
    coordinator, records = InMemoryCoordinator(), ChangeRecords(tmp_path / "changes.sqlite")
    record_changes(coordinator, records, [REVOCATION, later_change])
    assert (coordinator.state.accounts["a"].token_hash is None) == is_revoked
    assert convert_changes(records)[0] == msgspec.json.encode(REVOCATION)
    warnings = [line for line in capsys.readouterr().out.splitlines() if "`stores rotate-token`" in line]
    assert [line.rpartition(": ")[2] for line in warnings] == ["a"] * is_revoked


@pytest.mark.parametrize(
    "copy_source, change",
    [
        ("restore_without_records", REVOCATION),
        ("restore_without_records", LOWER_BUDGET),
        ("rolled_back_after_a_copy", LOWER_BUDGET),
        ("rolled_back_replica", REVOCATION),
        pytest.param("rolled_back_replica", LOWER_BUDGET, marks=UNKNOWN_OUTCOME),
    ],
)
def test_last_format_2_change_stays_confirmed_after_the_cluster_has_lost_it(tmp_path, copy_source, change):
    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    records = create_format_2_records(tmp_path, coordinator, [change])
    if copy_source == "rolled_back_after_a_copy":
        save_settings(records, coordinator.state)
    if copy_source == "restore_without_records":
        save_settings(records, restore_backup(backup, ChangeRecords(tmp_path / "empty.sqlite"))[0])
    else:
        save_settings(records, decode_state(backup))
    account, expected = restore_backup(backup, records)[0].accounts["a"], coordinator.state.accounts["a"]
    assert (account.token_hash, account.period_limit) == (expected.token_hash, expected.period_limit)
    assert convert_changes(records) == [msgspec.json.encode(change)]


@UNKNOWN_OUTCOME
@pytest.mark.parametrize("change, has_copy", [(REVOCATION, True), (NEW_TOKEN, False)])
def test_restore_skips_every_cancelled_format_2_command(tmp_path, change, has_copy):
    coordinator = InMemoryCoordinator()
    records = create_format_2_records(tmp_path, coordinator, [], [change])
    if has_copy:
        save_settings(records, coordinator.state)
    state, _ = restore_backup(coordinator.create_backup(), records)
    assert state.accounts["a"].token_hash == coordinator.state.accounts["a"].token_hash
