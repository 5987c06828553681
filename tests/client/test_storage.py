import json
import random
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing, suppress

import pytest

from fedbandit import OutcomeResult
from fedbandit.client.decisions.decision_log import DecisionLog
from fedbandit.client.storage.database import FILE_NAME, Database
from fedbandit.protocol.errors import ConfigurationError, StorageError
from fedbandit.protocol.messages import UPLOAD_PATH, VIEW_PATH
from tests.client.harness import INCREMENT_COST, SYNC_DURATION_S, Store, create_config, fail_writes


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
def test_deleted_state_is_reported_and_stops_uploads(store, tmp_path_factory, is_replaced):
    backup_directory = shutil.copytree(store.directory, tmp_path_factory.mktemp("backup"), dirs_exist_ok=True)
    shutil.rmtree(store.directory)
    if is_replaced:
        shutil.copytree(backup_directory, store.directory)
    contents = {path: path.read_bytes() for path in store.directory.glob("*")}
    assert all(decision.offer_id for decision in store.serve_customers(4))
    store.run_for(60)
    assert "deleted or replaced" in store.status.storage_error
    assert store.link.list_sent_bytes() == []
    with pytest.raises(StorageError, match="are lost"):
        store.client.close()
    assert {path: path.read_bytes() for path in store.directory.glob("*")} == contents


def test_view_is_not_used_before_it_is_committed(store):
    version = store.status.view_version
    with fail_writes():
        store.skip_time(61)
    assert store.status.view_version == version


def test_acknowledgement_is_not_reported_before_its_view_is_committed(store):
    store.link.lost_reply_paths = {UPLOAD_PATH}
    store.upload_increment()
    store.link.lost_reply_paths = set()
    store.client.request_sync()
    with fail_writes():
        store.run_for(SYNC_DURATION_S)
    assert (store.status.pending_sequence, store.status.acknowledged_sequence) == (1, 0)
    store.run_for(1)
    assert (store.status.pending_sequence, store.status.acknowledged_sequence) == (None, 1)


@pytest.mark.parametrize("has_state", [False, True])
def test_store_starts_on_a_full_disk_and_recovers(store, has_state):
    store.upload_increment()
    store.client.close()
    if not has_state:
        (store.directory / FILE_NAME).unlink()
    with fail_writes():
        store.start_client()
        assert store.client.select_offer().offer_id is not None
    assert store.status.lifetime_cost == INCREMENT_COST
    store.run_for(2)
    store.upload_increment()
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
def test_damaged_state_is_kept_and_nothing_is_uploaded(store, damage_file, expected_error):
    store.upload_increment()
    store.client.close()
    path = store.directory / FILE_NAME
    damage_file(path)
    content = path.read_bytes()
    store.start_client()
    store.upload_increment()
    assert store.client.select_offer().view_version is not None
    assert expected_error in store.status.storage_error
    assert len(store.link.list_increments()) == 1
    with pytest.raises(StorageError, match="are lost"):
        store.client.close()
    assert path.read_bytes() == content


def test_failing_disk_sends_no_increment_but_still_downloads(store):
    store.serve_customers(4)
    store.run_for(29)
    request_count = len(store.link.exchanges)
    with fail_writes():
        store.run_for(200)
    assert [exchange.path for exchange in store.link.exchanges[request_count:]] == [VIEW_PATH] * 3


def test_close_raises_if_the_last_write_fails_and_unlocks_the_directory(store):
    store.serve_customers(1)
    with fail_writes(), pytest.raises(StorageError, match="are lost"):
        store.client.close()
    store.start_client()


@pytest.mark.parametrize("has_crashed", [False, True])
def test_state_opens_beside_an_idle_reader(store, has_crashed):
    decision_id = store.client.select_offer().decision_id
    store.run_for(1)
    if not has_crashed:
        store.client.close()
    with closing(sqlite3.connect(store.directory / FILE_NAME)) as reader:
        reader.execute("SELECT count(*) FROM sections").fetchall()
        store.restart_after_crash()
        assert store.client.record_outcome(decision_id, True) is OutcomeResult.RECORDED
        store.run_for(1)
    store.restart_after_crash()
    assert store.client.record_outcome(decision_id, True) is OutcomeResult.DUPLICATE


@pytest.mark.parametrize("has_log", [False, True])
def test_state_opens_on_a_read_only_file_system(store, tmp_path, has_log):
    if subprocess.run("unshare -rm true", shell=True, capture_output=True).returncode:
        pytest.skip("mount namespaces are unavailable")
    (decision,) = store.serve_customers(1)
    store.run_for(1)
    if not has_log:
        store.client.close()
    directory = shutil.copytree(store.directory, tmp_path / "copy")
    script = """
import pathlib, subprocess, sys
from tests.client.harness import Coordinator, ManualClock, Store
subprocess.run(["mount", "--bind", "-o", "ro", sys.argv[1], sys.argv[1]], check=True)
store = Store(Coordinator(ManualClock()), pathlib.Path(sys.argv[1]))
assert store.client.record_outcome(sys.argv[2], True) == "duplicate"
assert "cannot write" in store.status.storage_error
subprocess.run(["mount", "-o", "remount,bind,rw", sys.argv[1]], check=True)
store.run_for(2)
assert store.status.storage_error is None
"""
    subprocess.run(["unshare", "-rm", sys.executable, "-c", script, directory, decision.decision_id], check=True)


def test_flipped_bit_gives_the_same_records_or_a_storage_error(store):
    def load_tables():
        with closing(Database(store.directory)) as database:
            return database.load_records().tables

    store.upload_increment()
    store.client.close()
    path, random_source = store.directory / FILE_NAME, random.Random(0)
    content, expected = path.read_bytes(), load_tables()
    for index in [*range(1024), *random_source.sample(range(len(content)), 1000)]:
        damaged = bytearray(content)
        damaged[index] ^= 1 << random_source.randrange(8)
        path.write_bytes(damaged)
        with suppress(StorageError):
            assert load_tables() == expected, index


def test_decision_log_has_every_event_in_whole_lines_after_a_full_disk(tmp_path):
    path = tmp_path / "log.jsonl"
    log = DecisionLog(path)
    for index in range(100):
        log.add_decision(1.0, str(index), "tea", False)
    with fail_writes(1000):
        log.write_events()
    assert "cannot write" in log.error and path.read_bytes().endswith(b"}\n")
    log.write_events()
    assert [int(json.loads(line)["decision_id"]) for line in path.read_text().splitlines()] == list(range(100))
    assert log.error is None


def test_decision_log_continues_after_a_partial_line(tmp_path):
    path = tmp_path / "log.jsonl"
    path.write_text('{"event":"dec')
    log = DecisionLog(path)
    log.add_outcome(1.0, "id", True)
    log.write_events()
    assert json.loads(path.read_text().splitlines()[1])["decision_id"] == "id"


def test_log_of_a_symlinked_file_is_read(store, tmp_path):
    (decision,) = store.serve_customers(1)
    store.run_for(1)
    target = shutil.copytree(store.directory, tmp_path / "target")
    store.client.close()
    (store.directory / FILE_NAME).unlink()
    (store.directory / FILE_NAME).symlink_to(target / FILE_NAME)
    store.start_client()
    assert store.client.record_outcome(decision.decision_id, True) is OutcomeResult.DUPLICATE
