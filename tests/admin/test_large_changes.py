"""Commands that name more stores than one change may, on a real replica."""

import contextlib
from unittest import mock

import pytest

from fedbandit.admin import operator_records
from fedbandit.admin.change_parts import split_store_list
from fedbandit.admin.client import AdminClient, UnavailableError
from fedbandit.coordinator.operator_changes.changes import (
    Enrolment,
    RevokePreviousTokens,
    SetExcluded,
    SetStoreToken,
    UpsertStores,
)
from fedbandit.coordinator.restore.settings import SETTINGS_PATH
from fedbandit.protocol import limits
from fedbandit.protocol.store_config import read_store_config
from fedbandit.server.http import hash_token
from tests.admin.harness import run_chain
from tests.admin.test_recovery import restore_after_loss

NEW_STORES = "id,segment\n" + "".join(f"new-{index},city\n" for index in range(5))


@pytest.fixture
def chain(tmp_path, monkeypatch):
    monkeypatch.setattr(limits, "MAX_STORES_PER_CHANGE", 2)
    with run_chain(tmp_path / "chain") as chain:
        yield chain


@contextlib.contextmanager
def intercept_command(index, action):
    """Call `action` before the command with this index is sent."""

    def submit_command(*arguments, submit_original=AdminClient.submit_command):
        if patched.call_count == index + 1:
            action()
        return submit_original(*arguments)

    with mock.patch.object(AdminClient, "submit_command", autospec=True, side_effect=submit_command) as patched:
        yield


@pytest.mark.parametrize(("item_count", "expected_sizes"), [(25_000, [25_000]), (25_001, [10_000, 10_000, 5_001])])
def test_change_is_atomic_up_to_the_limit_and_has_small_parts_beyond_it(item_count, expected_sizes):
    assert list(map(len, split_store_list(tuple(range(item_count))))) == expected_sizes


def interrupt_command():
    raise UnavailableError("no replica answered")


def test_interrupted_import_and_rotation_are_completed_by_repeating_them(chain, caplog):
    csv_path = chain.write_file("new.csv", NEW_STORES)
    assert "5 added" in chain.run_command("stores", "import", csv_path, "--dry-run")
    with intercept_command(1, interrupt_command):
        assert "only a part" in chain.run_command("stores", "import", csv_path, exit_code=1) + caplog.text
    assert "3 added, 0 moved, 2 unchanged" in chain.run_command("stores", "import", csv_path)
    assert all(chain.get_store_path(f"new-{index}").exists() for index in range(5))

    with intercept_command(2, interrupt_command):
        chain.run_command("stores", "rotate-tokens", exit_code=1)
    first_hashes = [record.token_hash for record in chain.admin.get_stores(condition="previous-token")]
    assert len(first_hashes) == 2
    assert "no token was issued" not in chain.run_command("stores", "rotate-tokens")
    records = chain.admin.get_stores(condition="previous-token")
    assert (len(records), [record.token_hash for record in records[:2]]) == (8, first_hashes)
    assert "no token was issued" in chain.run_command("stores", "rotate-tokens")


def test_forced_end_of_a_rotation_revokes_in_parts_and_survives_a_restore(chain, tmp_path):
    chain.run_command("stores", "import", chain.write_file("new.csv", NEW_STORES))
    chain.run_command("stores", "rotate-tokens")
    chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
    with intercept_command(1, interrupt_command):
        chain.run_command("stores", "finish-rotation", "--force", exit_code=1)
    assert len(chain.admin.get_stores(condition="previous-token")) == 6
    assert "cut off: 6." in chain.run_command("stores", "finish-rotation", "--force")
    restore_after_loss(chain, backup_path, ["data", "settings.*"])
    assert not chain.admin.get_stores(condition="previous-token")


def test_interrupted_rotation_is_completed_without_a_record_of_the_old_tokens(chain):
    (chain.directory / "tokens.sqlite").unlink()
    with intercept_command(2, interrupt_command):
        chain.run_command("stores", "rotate-tokens", exit_code=1)
    assert "Wrote 3 store.toml" in chain.run_command("stores", "rotate-tokens")
    assert len(chain.admin.get_stores(condition="previous-token")) == 3


@pytest.mark.parametrize("command_index", [0, 1, 3], ids=["first-part", "second-part", "confirmation"])
def test_interrupted_import_after_a_restore_confirms_only_the_stores_that_never_had_a_file(
    chain, tmp_path, command_index
):
    chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
    chain.run_command("stores", "import", chain.write_file("lost.csv", "id,segment\nnew-0,city\n"))
    chain.write_file("changes.sqlite", "")
    restore_after_loss(chain, backup_path, ["data", "settings.*"])
    csv_path = chain.write_file("new.csv", NEW_STORES)
    with intercept_command(command_index, interrupt_command):
        chain.run_command("stores", "import", csv_path, exit_code=1)
    assert "1 stores may have lost" in chain.run_command("stores", "import", csv_path)
    unconfirmed_ids = [record.store_id for record in chain.admin.get_stores(condition="unconfirmed")]
    assert unconfirmed_ids == ["001", "002", "003", "new-0"]
    for record in chain.admin.get_stores():
        assert hash_token(read_store_config(chain.get_store_path(record.store_id)).token).hex() == record.token_hash


def test_store_that_was_enrolled_elsewhere_after_an_interrupted_import_is_not_confirmed(chain, tmp_path):
    chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
    restore_after_loss(chain, backup_path, ["data"])
    with intercept_command(0, interrupt_command):
        chain.run_command("stores", "import", chain.write_file("new.csv", NEW_STORES), exit_code=1)
    chain.admin.submit_change(UpsertStores((Enrolment("new-0", "city", bytes(32), 10**9),)))
    chain.run_command("stores", "write-configs", exit_code=1)
    chain.run_command("stores", "rotate-token", "new-0")
    assert chain.admin.get_store("new-0").is_unconfirmed


def test_import_reports_the_parts_before_a_conflict(chain):
    with intercept_command(1, lambda: chain.admin.submit_change(RevokePreviousTokens())):
        assert "5 added" in chain.run_command("stores", "import", chain.write_file("new.csv", NEW_STORES))


def test_chain_above_the_store_limit_may_move_stores(chain, monkeypatch):
    monkeypatch.setattr(limits, "MAX_ENROLLED_STORE_COUNT", 2)
    assert "1 moved" in chain.run_command("stores", "import", chain.write_file("new.csv", "id,segment\n001,rural\n"))


def test_import_renames_all_segments_of_a_chain_at_the_segment_limit(tmp_path, monkeypatch):
    def import_stores(get_segment, exit_code):
        rows = "".join(f"{store_id},{get_segment(int(store_id))}\n" for store_id in segments)
        output = chain.run_command(
            "stores", "import", chain.write_file("new.csv", f"id,segment\n{rows}"), exit_code=exit_code
        )
        return output, {record.segment[:3] for record in chain.admin.get_stores()}

    segments = {str(index): f"old-{index % limits.MAX_SEGMENT_COUNT}" for index in range(2 * limits.MAX_SEGMENT_COUNT)}
    monkeypatch.setattr(limits, "MAX_STORES_PER_CHANGE", 128)
    with run_chain(tmp_path / "chain", stores=segments) as chain:
        output, prefixes = import_stores(lambda index: f"new-{index // 2}", exit_code=1)
        assert ("first move these stores to one segment" in output, prefixes) == (True, {"old"})
        assert import_stores(lambda index: f"new-{index % limits.MAX_SEGMENT_COUNT}", exit_code=0)[1] == {"new"}


def test_change_between_the_parts_is_kept(chain):
    with intercept_command(2, lambda: chain.admin.submit_change(SetStoreToken("003", None))):
        chain.run_command("stores", "rotate-tokens")
    records = chain.admin.get_stores()
    assert [(each.token_hash is None, each.has_previous_token) for each in records] == [(False, True)] * 2 + [
        (True, False)
    ]


def test_import_beyond_a_limit_applies_no_part(chain, monkeypatch):
    monkeypatch.setattr(limits, "MAX_ENROLLED_STORE_COUNT", 7)
    output = chain.run_command("stores", "import", chain.write_file("new.csv", NEW_STORES), exit_code=1)
    assert "would make 8 stores" in output
    assert len(chain.admin.get_stores()) == 3


def test_large_copy_of_the_settings_is_downloaded_again_only_for_changes_from_elsewhere(chain, tmp_path, monkeypatch):
    def count_downloads(*arguments):
        with mock.patch.object(AdminClient, "send_request", autospec=True, side_effect=AdminClient.send_request) as spy:
            chain.run_command(*arguments)
        return [call.args[1] for call in spy.call_args_list].count(SETTINGS_PATH)

    monkeypatch.setattr(operator_records, "MAX_RENEWED_COPY_BYTES", 0)
    chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
    chain.admin.submit_change(SetExcluded("001", True))
    assert [count_downloads("stores", "exclude", store_id) for store_id in ("002", "003")] == [1, 0]
    assert count_downloads("status") == 0
    restore_after_loss(chain, backup_path, ["data", "settings.*"])
    assert [record.is_excluded for record in chain.admin.get_stores()] == [True] * 3
