"""The operator's recorded changes across an upgrade from format 2, which recorded no outcome."""

import contextlib
import sqlite3

import msgspec
import pytest

from fedbandit.admin.operator_records import ChangeRecords, TokenRecords
from fedbandit.coordinator.operator_changes.changes import (
    SetBudgets,
    SetExcluded,
    SetStoreToken,
)
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.restoration import RestoreSources, restore_state
from fedbandit.coordinator.restore.settings_file import encode_settings
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.protocol.errors import InputError
from tests.coordinator.harness import InMemoryCoordinator

REVOCATION = SetStoreToken("a", None)
NEW_TOKEN = SetStoreToken("a", b"1" * 32)
LOWER_BUDGET = SetBudgets(("a",), 500)


def create_format_2_records(directory, coordinator, applied_changes, cancelled_changes=()):
    path = directory / "changes.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        connection.executescript(f"CREATE TABLE {ChangeRecords.schema.first_table}; PRAGMA user_version = 2")
        for index, change in enumerate([*applied_changes, *cancelled_changes]):
            row = (coordinator.state.version.epoch, coordinator.state.change_count, msgspec.json.encode(change))
            connection.execute("INSERT INTO changes VALUES (?, ?, ?)", row)
            if index < len(applied_changes):
                coordinator.apply_change(change, str(index))
    return ChangeRecords(path)


def save_settings(records, state):
    records.save_settings(encode_settings(capture_settings(state), "chain"))


def restore_backup(backup, records, applied_numbers=None):
    state, settings = decode_state(backup), records.list_settings("chain")
    sources = RestoreSources(settings=settings, records=records.list_changes(), applied_numbers=applied_numbers)
    return state, restore_state(state, sources, state.time_ms / 1000)


@pytest.mark.parametrize("has_copy", [False, True])
@pytest.mark.parametrize("change", [REVOCATION, NEW_TOKEN])
def test_restore_skips_every_cancelled_format_2_command(tmp_path, change, has_copy):
    coordinator = InMemoryCoordinator()
    records = create_format_2_records(tmp_path, coordinator, [LOWER_BUDGET], [change])
    if has_copy:
        save_settings(records, coordinator.state)
    with pytest.raises(InputError, match=r"(?s)cancelled:\n  2: .*--applied-changes 2,"):
        restore_backup(coordinator.create_backup(), records)
    state, report = restore_backup(coordinator.create_backup(), records, applied_numbers=())
    assert state.accounts["a"].token_hash == coordinator.state.accounts["a"].token_hash
    assert [record.change for record, _ in report.skipped] == [change]


def test_restore_asks_nothing_about_records_that_a_copy_includes(tmp_path):
    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    records = create_format_2_records(tmp_path, coordinator, [REVOCATION, SetExcluded("b", True)])
    save_settings(records, coordinator.state)
    state, report = restore_backup(backup, records)
    assert (state.accounts["a"].token_hash, state.accounts["b"].is_excluded, report.skipped) == (None, True, [])


@pytest.mark.parametrize("copy_source", ["none", "restore_without_records", "rolled_back_replica"])
@pytest.mark.parametrize("changes", [[REVOCATION], [LOWER_BUDGET], [LOWER_BUDGET, REVOCATION]])
def test_format_2_changes_are_repeated_after_the_cluster_has_lost_them(tmp_path, copy_source, changes):
    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    records = create_format_2_records(tmp_path, coordinator, changes, [NEW_TOKEN])
    if copy_source == "restore_without_records":
        save_settings(records, restore_backup(backup, ChangeRecords(tmp_path / "empty.sqlite"))[0])
    elif copy_source == "rolled_back_replica":
        save_settings(records, decode_state(backup))
    state, _ = restore_backup(backup, records, applied_numbers=range(1, len(changes) + 1))
    account, expected = state.accounts["a"], coordinator.state.accounts["a"]
    assert (account.token_hash, account.period_limit) == (expected.token_hash, expected.period_limit)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first use converts the file, and keeps no copy")
def test_tokens_of_release_0_3_stay_readable_by_it(tmp_path):
    path = tmp_path / "tokens.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript(f"CREATE TABLE {TokenRecords.schema.first_table}; PRAGMA user_version = 2")
        TokenRecords(path).find_tokens(["a"])
        assert connection.execute("PRAGMA user_version").fetchone() == (2,)
