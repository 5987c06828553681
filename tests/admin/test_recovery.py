"""Backup, restore and the forced start, on real replicas with real store clients."""

import contextlib
import ctypes
import re
import shutil
import sqlite3
from types import SimpleNamespace
from unittest import mock

import pytest

from fedbandit.admin import log_replay, recovery
from fedbandit.coordinator.operator_changes import operator_commands
from fedbandit.coordinator.operator_changes.changes import SetStoreToken, UpsertOffers
from fedbandit.coordinator.restore.settings_mirror import read_settings_file
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import ProtocolError
from tests.admin.harness import (
    Chain,
    list_ledgers,
    run_chain,
    run_load,
    upload_increments,
    wait_for_progress,
    wait_for_sync,
)
from tests.coordinator.test_settings_mirror import fail_reads
from tests.waiting import wait_until


def restore_backup(chain, backup_path, exit_code=0):
    arguments = (backup_path, chain.cluster.config_paths[0], "--changes", chain.directory / "changes.sqlite")
    return chain.run_command("backup", "restore", *arguments, exit_code=exit_code)


def get_totals(chain):
    return sorted(chain.admin.get_totals().totals, key=lambda row: row.segment)


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.slow
def test_restore_from_an_old_backup(tmp_path, replica_count):
    backup_path = tmp_path / "old.backup"
    with run_chain(tmp_path / "chain", replica_count) as chain, contextlib.ExitStack() as stack:
        stores = {store_id: stack.enter_context(chain.open_store(store_id)) for store_id in ("001", "002")}
        wait_for_progress(stores)
        chain.run_command("backup", "create", backup_path)

        chain.run_command("stores", "import", chain.write_file("stores.csv", "id,segment\n004,airport\n"))
        chain.run_command("stores", "revoke-token", "003")
        chain.run_command("offers", "pause", "bread")
        chain.run_command("token", "rotate")
        stores["004"] = stack.enter_context(chain.open_store("004"))
        for store in stores.values():
            upload_increments(store, 5)
        for store_id, store in stores.items():
            store.close()
            with chain.open_store(store_id, is_sealing=False) as store:
                wait_for_sync(store, lambda status: status.pending_sequence is None)
        ledgers, totals = list_ledgers(chain), get_totals(chain)
        epoch = chain.admin.get_status().epoch
        restore_backup(chain, backup_path, exit_code=1)  # The replicas are running.

        for _ in range(2):  # The same backup twice: each restore gets its own epoch.
            for index in range(replica_count):
                chain.cluster.stop_replica(index)
            assert "4 repeated operator changes" in restore_backup(chain, backup_path)
            for index in range(replica_count):
                chain.cluster.start_replica(index)
            chain.run_command("status", "--wait", 120)
            previous_epoch, epoch = epoch, chain.admin.get_status().epoch
            assert epoch > previous_epoch
            assert list_ledgers(chain) != ledgers
            assert chain.admin.get_store("003").token_hash is None
            assert [offer.is_paused for offer in chain.admin.get_catalogue().offers] == [False, True]
            for store_id in stores:
                with chain.open_store(store_id, is_sealing=False) as store:
                    wait_for_sync(store, lambda _, key=store_id: list_ledgers(chain)[key][0] >= ledgers[key][0])
                    wait_for_sync(store, lambda status, expected=epoch: status.view_version.epoch == expected)
            assert list_ledgers(chain) == ledgers
            assert get_totals(chain) == totals


def test_forced_start_replaces_a_lost_admin_token(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        chain.run_command("offers", "pause", "bread")
        chain.cluster.stop_replica(0)
        arguments = (chain.cluster.config_paths[0], "--changes", chain.write_file("empty.sqlite", ""))
        token_line = chain.run_command("replicas", "force-start", *arguments, "--new-admin-token").splitlines()[-1]
        chain.cluster.start_replica(0)
        assert "does not accept the token" in chain.run_command("status", "--wait", 120, exit_code=1)
        text = chain.deployment.admin_config_path.read_text()
        chain.write_file("admin.toml", text.replace(f'token = "{chain.admin.config.token}"', token_line))
        assert chain.admin.get_catalogue().offers[1].is_paused


def test_invalid_backup_changes_nothing(tmp_path):
    backup_path = tmp_path / "chain.backup"
    with run_chain(tmp_path / "chain") as chain:
        chain.run_command("backup", "create", backup_path)
        assert "exists" in chain.run_command("backup", "create", backup_path, exit_code=1)
    assert "is of cluster" in restore_backup(Chain(tmp_path / "other", 1), backup_path, exit_code=1)
    content = backup_path.read_bytes()
    for damaged, message in [(content[:-1], "truncated or damaged"), (b"\xff\n", "is not a file from")]:
        backup_path.write_bytes(damaged)
        assert message in restore_backup(chain, backup_path, exit_code=1)
    assert not list(tmp_path.glob("*/*/data/superseded-*"))


def test_forced_start_from_a_lagging_replica(tmp_path):
    with run_chain(tmp_path / "chain", 3) as chain, run_load(chain) as stores:
        cluster = chain.cluster
        cluster.kill_replica(0)
        wait_for_progress(stores)
        chain.run_command("offers", "pause", "bread")
        for index in (1, 2):
            cluster.kill_replica(index)
            shutil.rmtree(cluster.configs[index].replication.data_directory)
        cluster.start_replica(0)
        wait_until(lambda: "force-start" in chain.run_command("status", exit_code=1))
        cluster.stop_replica(0)

        changes_path = chain.directory / "changes.sqlite"
        chain.run_command("replicas", "force-start", cluster.config_paths[0], "--changes", changes_path)
        cluster.start_replica(0)
        for index in (1, 2):
            cluster.start_replica(index)
        chain.run_command("status", "--wait", 120)
        assert chain.admin.get_catalogue().offers[1].is_paused


def restore_after_loss(chain, backup_path, lost_patterns, *options):
    """Delete what matches `lost_patterns` on the only replica's host, and restore with a copy of changes.sqlite."""
    chain.cluster.stop_replica(0)
    replica_path = chain.cluster.config_paths[0]
    for path in [path for pattern in lost_patterns for path in replica_path.parent.glob(pattern)]:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    changes_path = shutil.copy(chain.directory / "changes.sqlite", replica_path.parent)
    output = chain.run_command("backup", "restore", backup_path, replica_path, "--changes", changes_path, *options)
    chain.cluster.start_replica(0)
    chain.cluster.wait_until_ready([0])
    return output


@pytest.mark.parametrize("lost_patterns", [["settings.*"], ["data", "settings.*"]], ids=["log", "operator"])
def test_restore_keeps_api_changes_and_exceeds_the_epoch_of_a_wrong_clock(tmp_path, lost_patterns):
    with run_chain(tmp_path / "chain") as chain:
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        with mock.patch.object(recovery, "time", SimpleNamespace(time=lambda: 4e9)):
            restore_after_loss(chain, backup_path, lost_patterns)
        chain.admin.submit_change(SetStoreToken("003", None))
        if "data" in lost_patterns:
            chain.run_command("offers", "pause", "bread")
        restore_after_loss(chain, backup_path, lost_patterns)
        assert chain.admin.get_status().epoch > 4e9
        assert chain.admin.get_store("003").token_hash is None


def test_increments_of_a_revoked_store_are_reported_until_it_resends_them_with_a_new_token(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        with chain.open_store("001") as store:
            upload_increments(store, 2)
        with chain.open_store("001", is_sealing=False) as store:
            wait_for_sync(store, lambda status: status.pending_sequence is None)
        chain.run_command("stores", "revoke-token", "001")
        ledgers, totals, count = list_ledgers(chain), get_totals(chain), chain.admin.get_store("001").merged_count
        output = restore_after_loss(chain, backup_path, ["data", "settings.*"])
        assert re.search(f"1 revoked stores .* at least {count} are missing.*: 001", output)
        assert f"1 stores have not resent at least {count} increments" in chain.run_command("status")
        (record,) = chain.admin.get_stores(condition="missing-increments")
        assert (record.store_id, record.missing_count, record.token_hash) == ("001", count, None)

        chain.run_command("stores", "rotate-token", "001")
        with chain.open_store("001", is_sealing=False) as store:
            wait_for_sync(store, lambda _: list_ledgers(chain) == ledgers)
        assert get_totals(chain) == totals
        assert "not resent" not in chain.run_command("status")


def test_stores_that_never_ran_are_reported_and_share_once_they_are_confirmed(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        with chain.open_store("001") as store:
            upload_increments(store, 1)
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        assert "2 stores may have lost" in restore_after_loss(chain, backup_path, ["data", "settings.*"])
        assert "stores confirm-new" in chain.run_command("status")
        assert [record.store_id for record in chain.admin.get_stores(condition="unconfirmed")] == ["002", "003"]
        assert "either" in chain.run_command("stores", "confirm-new", exit_code=1)
        assert "Confirmed 2 stores" in chain.run_command("stores", "confirm-new", "--all")
        assert "stores confirm-new" not in chain.run_command("status")
        with chain.open_store("002") as store:
            upload_increments(store, 1)


def test_import_after_a_restore_confirms_only_the_stores_that_never_had_a_token(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        old_records = (chain.directory / "changes.sqlite").read_bytes()
        chain.run_command("stores", "import", chain.write_file("new.csv", "id,segment\n004,city\n"))
        (chain.directory / "changes.sqlite").write_bytes(old_records)
        restore_after_loss(chain, backup_path, ["data", "settings.*"])
        csv_path = chain.write_file("new.csv", "id,segment\n003,rural\n004,city\n005,city\n")
        assert "1 stores may have lost their grants" in chain.run_command("stores", "import", csv_path)
        unconfirmed_ids = [record.store_id for record in chain.admin.get_stores(condition="unconfirmed")]
        assert unconfirmed_ids == ["001", "002", "003", "004"]
        with chain.open_store("005") as store:
            upload_increments(store, 1)


def test_status_copies_changes_of_the_api_for_a_restore(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        chain.admin.submit_change(SetStoreToken("003", None))
        chain.run_command("status")
        restore_after_loss(chain, backup_path, ["data", "settings.*"])
        assert chain.admin.get_store("003").token_hash is None


def test_change_of_the_api_survives_a_restore_while_a_mirrored_copy_does(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        for store_id in ("002", "003"):
            assert chain.admin.submit_command(store_id, SetStoreToken(store_id, None), None).is_mirrored
        restore_after_loss(chain, backup_path, ["data"])
        assert chain.admin.get_store("003").token_hash is None
        output = restore_after_loss(chain, backup_path, ["data", "settings.*"])
        assert "through the API or from another directory is lost" in output
        assert chain.admin.get_store("003").token_hash is not None


def test_reply_says_whether_a_majority_has_mirrored_the_change(tmp_path, caplog):
    chain = Chain(tmp_path / "chain", 3)
    paths = [path.with_name("settings.backup") for path in chain.cluster.config_paths]
    paths[0].mkdir()
    with chain.cluster:
        assert chain.admin.submit_command("first", SetStoreToken("003", None), None).is_mirrored
        for config in chain.cluster.configs[1:]:
            assert read_settings_file(config).accounts[2].token_hash is None
        paths[1].unlink()
        paths[1].mkdir()
        assert not chain.admin.submit_command("second", SetStoreToken("002", None), None).is_mirrored
        assert chain.admin.get_store("002").token_hash is None
        assert "settings.backup lack it" in chain.run_command("stores", "exclude", "001") + caplog.text


def test_restore_repeats_the_recorded_commands_if_the_operators_copy_is_damaged(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        chain.run_command("stores", "revoke-token", "003")
        with contextlib.closing(sqlite3.connect(chain.directory / "changes.sqlite")) as connection, connection:
            connection.execute("UPDATE settings SET content = substr(content, 1, 50)")
        assert "fails its checksum" in restore_after_loss(chain, backup_path, ["data", "settings.*"])
        assert chain.admin.get_store("003").token_hash is None


def test_second_restore_keeps_the_admin_token_of_the_first(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        restore_after_loss(chain, backup_path, ["data"], "--new-admin-token")
        restore_after_loss(chain, backup_path, ["data"])
        assert "does not accept the token" in chain.run_command("offers", "list", exit_code=1)


def test_forced_start_does_not_take_an_unreachable_replica_as_stopped(tmp_path):
    chain = Chain(tmp_path / "chain", 3)
    arguments = ("replicas", "force-start", chain.cluster.config_paths[0], "--changes", chain.write_file("empty", ""))
    with mock.patch("socket.create_connection", side_effect=TimeoutError("timed out")):
        assert "--assume-stopped replica-2" in chain.run_command(*arguments, exit_code=1)
        chain.run_command(*arguments, "--assume-stopped", "replica-2", "--assume-stopped", "replica-3")


def test_forced_start_is_refused_on_another_host(tmp_path):
    chain = Chain(tmp_path / "chain", 1)
    path = chain.cluster.config_paths[0]
    path.write_text(re.sub(r'\bhost = "[^"]+"', 'host = "192.0.2.1"', path.read_text()))  # It is only bound.
    arguments = ("replicas", "force-start", path, "--changes", chain.write_file("empty", ""))
    assert "not an address of this machine" in chain.run_command(*arguments, exit_code=1)
    chain.run_command(*arguments, "--assume-local")


def test_copy_from_two_epochs_back_adds_its_changes_to_a_later_import(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        settings_path = chain.cluster.config_paths[0].with_name("settings.backup")
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        chain.admin.submit_change(SetStoreToken("003", None))
        chain.admin.submit_change(UpsertOffers((Offer("apple", name="Last apples", end_s=9),)))
        wait_until(lambda: settings_path.exists() and b"Last apples" in settings_path.read_bytes())
        late_copy = settings_path.read_bytes()
        for value in (2, 3):
            restore_after_loss(chain, backup_path, ["data", "settings.*"])
            chain.run_command("offers", "import", chain.write_file("prices.csv", f"id,value\napple,{value}\n"))
        chain.cluster.stop_replica(0)
        settings_path.write_bytes(late_copy)
        chain.cluster.start_replica(0)
        chain.cluster.wait_until_ready([0])
        offer = chain.admin.get_catalogue().offers[0]
        assert (offer.value, offer.end_s, chain.admin.get_store("003").token_hash) == (3, 9, None)


def test_status_warns_while_a_replica_cannot_write_its_copy_of_the_settings(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        settings_path = chain.cluster.config_paths[0].with_name("settings.backup")
        wait_until(settings_path.exists)
        assert "settings_path" not in chain.run_command("status")
        chain.cluster.stop_replica(0)
        settings_path.unlink()
        settings_path.mkdir()
        chain.cluster.start_replica(0)
        wait_until(lambda: "replica-1 cannot write settings_path" in chain.run_command("status", "--wait", 120))


def test_restore_does_not_replace_a_copy_of_the_settings_that_it_cannot_read(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        settings_path = chain.cluster.config_paths[0].with_name("settings.backup")
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        chain.admin.submit_change(UpsertOffers((Offer("apple", name="Recalled apples", is_paused=True),)))
        wait_until(lambda: settings_path.exists() and b"Recalled apples" in settings_path.read_bytes())
        with fail_reads(settings_path):
            assert "Permission denied" in restore_after_loss(chain, backup_path, ["data"])
        assert chain.admin.get_catalogue().offers[0].is_paused


def raise_error(error):
    raise error


@pytest.mark.parametrize(
    ("fail", "cause", "is_forced_start_refused"),
    [
        (lambda: ctypes.string_at(0), "crashed (Segmentation fault)", False),
        (lambda: re.match("(a+)+b", "a" * 100), "made no progress for 2 s", False),
        (lambda: raise_error(MemoryError()), "raised MemoryError", False),
        (lambda: raise_error(ProtocolError("unknown format")), "unknown format", True),
    ],
    ids=["crash", "hang", "exception", "refusal"],
)
def test_recovery_uses_the_log_up_to_an_entry_that_cannot_be_replayed(
    tmp_path, monkeypatch, fail, cause, is_forced_start_refused
):
    def apply_change(state, change, *arguments, apply_original=operator_commands.apply_change):
        return fail() if change == SetStoreToken("002", None) else apply_original(state, change, *arguments)

    with run_chain(tmp_path / "chain") as chain:
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        for store_id in ("003", "002"):
            chain.admin.submit_change(SetStoreToken(store_id, None))
        chain.cluster.stop_replica(0)
        monkeypatch.setattr(log_replay, "STEP_TIMEOUT_S", 2.0)
        monkeypatch.setattr(operator_commands, "apply_change", apply_change)
        replica_path = shutil.copytree(chain.cluster.config_paths[0].parent, tmp_path / "copy") / "replica.toml"
        arguments = ("replicas", "force-start", replica_path, "--changes", chain.write_file("empty", ""))
        assert cause in chain.run_command(*arguments, exit_code=int(is_forced_start_refused))

        chain.cluster.start_replica(0)
        output = restore_after_loss(chain, backup_path, ["settings.*"])
        assert re.search(rf"positions \d+ to \d+ of this replica's log are not used: .*{re.escape(cause)}", output)
        assert [record.token_hash is None for record in chain.admin.get_stores()] == [False, False, True]


@pytest.mark.parametrize("role", ["editor", "admin"])
def test_restore_repeats_what_a_user_has_changed_in_the_deployment_directory(tmp_path, monkeypatch, role):
    with run_chain(tmp_path / "chain") as chain:
        chain.run_command("users", "add", "maria", "--role", role, "--output", user_path := tmp_path / "maria.toml")
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        monkeypatch.chdir(chain.directory)
        chain.run_command("offers", "pause", "bread", "--config", user_path)
        chain.cluster.kill_replica(0)
        shutil.rmtree(chain.directory / "replica-1/data")
        (chain.directory / "replica-1/settings.backup").unlink()
        assert "1 repeated operator changes" in restore_backup(chain, backup_path)
        chain.cluster.start_replica(0)
        chain.cluster.wait_until_ready()
        assert chain.admin.get_catalogue().offers[1].is_paused
        assert [entry.action for entry in chain.admin.get_changes(user="maria")] == ["update_offers"]


def test_status_names_a_rollback_and_the_changes_that_it_has_lost(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        cluster, directory = chain.cluster, chain.directory / "replica-1"
        cluster.stop_replica(0)
        shutil.copytree(directory, tmp_path / "image")
        cluster.start_replica(0)
        cluster.wait_until_ready()
        chain.run_command("offers", "pause", "bread")
        assert "force-start" not in chain.run_command("status", "--wait", 120)
        cluster.stop_replica(0)
        shutil.rmtree(directory)
        shutil.move(tmp_path / "image", directory)
        cluster.start_replica(0)
        output = chain.run_command("status", "--wait", 120)
        assert "the log was rolled back" in output and "It lacks 1 confirmed changes, such as update_offers" in output
        for value in (2, 3):
            chain.run_command("offers", "revalue", "apple", value)
        assert "lacks 1 confirmed changes, such as update_offers" in chain.run_command("status")
        cluster.stop_replica(0)
        arguments = (cluster.config_paths[0], "--changes", chain.directory / "changes.sqlite")
        assert "had two histories" in chain.run_command("replicas", "force-start", *arguments)
        cluster.start_replica(0)
        assert "force-start" not in chain.run_command("status", "--wait", 120)
        assert [(each.value, each.is_paused) for each in chain.admin.get_catalogue().offers] == [(3, False), (1, True)]
