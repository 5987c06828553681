"""A store whose database was moved away still knows whom it has charged."""

import errno
import os
from pathlib import Path

import pytest

from fedbandit.client.storage import charge_backup
from fedbandit.client.storage.database import FILE_NAME
from fedbandit.protocol.clock import DAY_S
from tests.client.harness import Coordinator, ManualClock, create_config
from tests.client.test_customer_filter import RENEWAL_MS, RENEWING_CONFIG, list_sums, open_store, upload_round


def lose_database(store):
    store.crash_client()
    for path in store.directory.glob(f"{FILE_NAME}*"):
        path.unlink()
    store.start_client()


@pytest.mark.parametrize("first_key", ["regular", None])
def test_only_customers_without_charges_are_shared_after_the_database_is_lost(tmp_path, first_key):
    store = open_store(tmp_path)
    for _ in range(3):
        upload_round(store, first_key)
        lose_database(store)
        store.restart_after_crash()
    assert list_sums(store) == [1, 0, 0]
    assert (store.status.epsilon_spent, store.coordinator.account.merged_count) == (1, 3)


@pytest.mark.parametrize("fault", ["outdated", "damaged", "empty", "restored coordinator"])
def test_grants_that_the_backup_may_lack_are_charged_to_every_customer(tmp_path, fault):
    store, path = open_store(tmp_path), tmp_path / charge_backup.FILE_NAME
    upload_round(store, "other")
    content, backup = path.read_bytes(), store.coordinator.create_backup()
    upload_round(store)
    path.write_bytes({"damaged": path.read_bytes()[:-1] + b"?", "empty": b""}.get(fault, content))
    if fault == "restored coordinator":
        store.coordinator.restore_backup(backup)
    lose_database(store)
    upload_round(store)
    assert (list_sums(store), store.status.reached_limit) == ([1, 1], "all_customers")


def test_backup_is_current_after_a_restore_of_the_coordinator(tmp_path):
    store = open_store(tmp_path)
    backup = store.coordinator.create_backup()
    upload_round(store)
    store.coordinator.restore_backup(backup)
    store.run_for(130)
    lose_database(store)
    upload_round(store)
    assert list_sums(store) == [1, 0]


def test_backup_of_another_store_is_ignored(tmp_path):
    store = open_store(tmp_path)
    upload_round(store)
    store.client.close()
    (tmp_path / FILE_NAME).unlink()
    coordinator = Coordinator(ManualClock(), segments={"store-2": "all"})
    assert open_store(tmp_path, coordinator, config=create_config(store_id="store-2")).status.epsilon_spent == 0


@pytest.mark.parametrize(("day_count", "expected_sum"), [(27, 0), (29, 1)])
def test_period_restarts_when_the_database_is_lost(tmp_path, day_count, expected_sum):
    store = open_store(tmp_path, Coordinator(ManualClock(), renewal_ms=RENEWAL_MS), config=RENEWING_CONFIG)
    store.skip_time(100 * DAY_S)
    upload_round(store)
    lose_database(store)
    store.skip_time(day_count * DAY_S)
    store.run_for(130)
    upload_round(store)
    assert list_sums(store) == [1, expected_sum]


def test_one_read_error_does_not_discard_the_backup(tmp_path, monkeypatch):
    def fail_once(path):
        if path.name != charge_backup.FILE_NAME:
            return read_bytes(path)
        monkeypatch.undo()
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    store, read_bytes = open_store(tmp_path), Path.read_bytes
    upload_round(store, "other")
    monkeypatch.setattr(Path, "read_bytes", fail_once)
    lose_database(store)
    upload_round(store)
    assert (Path.read_bytes, list_sums(store)) == (read_bytes, [1, 1])


def test_backup_without_accounts_does_not_hide_the_copy_with_accounts(tmp_path):
    store = open_store(tmp_path / "state", config_path=tmp_path / "store.toml")
    content = (path := store.directory / charge_backup.FILE_NAME).read_bytes()
    upload_round(store, "other")
    path.write_bytes(content)
    lose_database(store)
    upload_round(store)
    assert list_sums(store) == [1, 1] and store.status.reached_limit is None
