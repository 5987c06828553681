"""Commands that name more stores than one change may, on a real replica."""

import contextlib
from unittest import mock

import pytest

from fedbandit.admin import operator_records
from fedbandit.admin.client import AdminClient, UnavailableError
from fedbandit.coordinator.operator_changes.changes import SetExcluded, SetStoreToken
from fedbandit.coordinator.restore.settings import SETTINGS_PATH
from fedbandit.protocol import limits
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
