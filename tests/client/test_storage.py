import resource
import shutil
import signal
import sqlite3
from contextlib import closing, contextmanager

import pytest

from fedbandit import OutcomeResult
from fedbandit.client.database import FILE_NAME
from fedbandit.protocol.errors import ConfigurationError
from fedbandit.protocol.messages import UPLOAD_PATH
from tests.client.harness import INCREMENT_COST, SYNC_DURATION_S, Store, create_config


@contextmanager
def fail_writes():
    """The kernel refuses every write to a regular file, as it does on a full disk."""
    handler, limits = signal.signal(signal.SIGXFSZ, signal.SIG_IGN), resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)


def run_sql(path, statement):
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute(statement)


def test_state_directory_has_one_owner(store, coordinator):
    with pytest.raises(ConfigurationError, match="in use"):
        Store(coordinator, store.directory)


def test_state_of_another_store_is_refused(store, coordinator):
    store.client.close()
    with pytest.raises(ConfigurationError, match="belongs to store 'store-1'"):
        Store(coordinator, store.directory, config=create_config(store_id="store-2"))
    store.start_client()


def test_seal_that_cannot_be_committed_is_not_sent_until_it_is(store):
    store.serve_customers(4)
    store.run_for(29)
    request_count = len(store.link.exchanges)
    with fail_writes():
        store.skip_time(2)
        (decision,) = store.serve_customers(1)
    assert store.status.pending_sequence == 1
    assert "cannot write" in store.status.storage_error
    assert len(store.link.exchanges) == request_count
    store.run_for(2)
    assert (store.status.acknowledged_sequence, store.status.last_error) == (1, None)
    store.restart_after_crash()
    assert store.client.record_outcome(decision.decision_id, True) is OutcomeResult.DUPLICATE


@pytest.mark.parametrize("is_replaced", [False, True])
def test_deleted_state_is_reported_and_stops_releases(store, tmp_path_factory, is_replaced):
    backup_directory = shutil.copytree(store.directory, tmp_path_factory.mktemp("backup"), dirs_exist_ok=True)
    shutil.rmtree(store.directory)
    if is_replaced:
        shutil.copytree(backup_directory, store.directory)
    contents = {path: path.read_bytes() for path in store.directory.glob("*")}
    assert all(decision.offer_id for decision in store.serve_customers(4))
    store.run_for(60)
    assert "deleted or replaced" in store.status.storage_error
    assert store.link.list_sent_bytes() == []
    store.client.close()
    assert {path: path.read_bytes() for path in store.directory.glob("*")} == contents


def test_view_is_not_used_before_it_is_committed(store):
    version = store.status.view_version
    with fail_writes():
        store.skip_time(61)
    assert store.status.view_version == version


def test_acknowledgement_is_not_reported_before_its_view_is_committed(store):
    store.link.lost_reply_paths = {UPLOAD_PATH}
    store.release_increment()
    store.link.lost_reply_paths = set()
    store.client.request_sync()
    with fail_writes():
        store.run_for(SYNC_DURATION_S)
    assert (store.status.pending_sequence, store.status.acknowledged_sequence) == (1, 0)
    store.run_for(1)
    assert (store.status.pending_sequence, store.status.acknowledged_sequence) == (None, 1)


@pytest.mark.parametrize("has_state", [False, True])
def test_store_starts_on_a_full_disk_and_recovers(store, has_state):
    store.release_increment()
    store.client.close()
    if not has_state:
        (store.directory / FILE_NAME).unlink()
    with fail_writes():
        store.start_client()
        assert store.client.select_offer().offer_id is not None
    assert store.status.lifetime_cost == INCREMENT_COST
    store.run_for(2)
    store.release_increment()
    assert (store.status.acknowledged_sequence, store.status.last_error) == (2, None)


@pytest.mark.parametrize(
    ("damage_file", "expected_error"),
    [
        (lambda path: path.write_bytes(b"not a database" * 100), "not a database"),
        (lambda path: path.write_bytes(path.read_bytes()[:3000]), "malformed"),
        (lambda path: run_sql(path, "UPDATE releases SET body = x'00'"), "wrong checksum"),
        (lambda path: run_sql(path, "PRAGMA user_version = 1"), "format version 1"),
    ],
)
def test_damaged_state_is_kept_and_nothing_is_released(store, damage_file, expected_error):
    store.release_increment()
    store.client.close()
    path = store.directory / FILE_NAME
    damage_file(path)
    content = path.read_bytes()
    store.start_client()
    store.release_increment()
    assert store.client.select_offer().view_version is not None
    assert expected_error in store.status.storage_error
    assert len(store.link.list_increments()) == 1
    store.client.close()
    assert path.read_bytes() == content
