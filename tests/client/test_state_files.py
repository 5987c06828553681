"""Other programs read, copy, delete and overwrite the files of a running store. No commit is lost unnoticed."""

import errno
import itertools
import os
import resource
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing, suppress
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit import OutcomeResult
from fedbandit.client.background.commits import CHECKPOINT_INTERVAL_REAL_S
from fedbandit.client.budget.audit import read_increments
from fedbandit.client.storage import database_reader
from fedbandit.client.storage.database import FILE_NAME, Database
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.protocol.errors import StorageError
from tests.client.harness import Coordinator, ManualClock, Store, fail_writes

LOG_NAME, INDEX_NAME = f"{FILE_NAME}-wal", f"{FILE_NAME}-shm"
LINK_NAME = f"{FILE_NAME}.link"
CRASH_SCRIPT = """
import os, pathlib, sys
from fedbandit.client.storage.database import Database
from fedbandit.client.storage.records import Records, Section, Table
database, number = Database(pathlib.Path(sys.argv[1])), 0
for step in sys.argv[2]:
    if step == "k":
        database.checkpoint_log()
        continue
    records, number = Records(), number + 1
    records.tables[Table.DECISION_BLOCKS][number] = bytes(50_000)
    records.put_section(Section.SNAPSHOT_NUMBER, number)
    database.commit_records(records, is_durable=False)
os._exit(0)
"""
AUDIT_SCRIPT = """
import pathlib, sys
from fedbandit.client.budget.audit import read_increments
print(len(read_increments(pathlib.Path(sys.argv[1]))))
"""
SQLITE_SCRIPT = "import sqlite3, sys; c = sqlite3.connect(sys.argv[1]); c.execute('PRAGMA quick_check'); c.close()"


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def save_outcome(store, duration_s=1):
    (decision,) = store.serve_customers(1, is_private=True)
    store.run_for(duration_s)
    return decision.decision_id


def count_lost_outcomes(store, decision_ids):
    """Start a store from a copy of the files, as after SIGKILL, which runs no checkpoint."""
    directory = shutil.copytree(store.directory, store.directory.with_name("after-crash"))
    with Store(store.coordinator, directory).client as client:
        return sum(client.record_outcome(each, True) is not OutcomeResult.DUPLICATE for each in decision_ids)


def test_audit_changes_no_file_after_the_stores_process_has_read_them(store):
    store.upload_increment()
    expected = read_files(store.directory)  # It releases this process's POSIX locks.
    assert subprocess.check_output([sys.executable, "-c", AUDIT_SCRIPT, store.directory]) == b"1\n"
    assert read_files(store.directory) == expected


def test_commits_survive_a_sqlite_client_that_deletes_the_log(store):
    decision_ids = [save_outcome(store)]
    read_files(store.directory)
    subprocess.run([sys.executable, "-c", SQLITE_SCRIPT, store.directory / FILE_NAME], check=True)
    decision_ids.append(save_outcome(store))
    assert (store.status.storage_error, count_lost_outcomes(store, decision_ids)) == (None, 0)


@pytest.mark.parametrize("deleted_names", [(), (INDEX_NAME,), (INDEX_NAME, LOG_NAME)])
def test_audit_needs_no_disk_space(store, tmp_path, deleted_names):
    store.upload_increment()
    if LOG_NAME in deleted_names:
        store.client.close()
    directory = shutil.copytree(store.directory, tmp_path / "copy", ignore=shutil.ignore_patterns(*deleted_names))
    expected = read_files(directory)
    with fail_writes():
        assert len(read_increments(directory)) == 1
    assert read_files(directory) == expected


def test_read_is_repeated_if_the_store_has_rewritten_the_file(store, monkeypatch):
    def read_and_run_store(*arguments):
        monkeypatch.undo()
        records = database_reader.read_tables(*arguments)
        store.start_client()
        store.upload_increment()
        store.client.close()
        return records

    store.client.close()
    monkeypatch.setattr(database_reader, "read_tables", read_and_run_store)
    assert len(read_increments(store.directory)) == 1


def replace_file(path, old_path):
    shutil.copy(old_path, path.with_name("temporary")).replace(path)


FILE_FAULTS = {
    "touch": lambda path, old_path: os.utime(path, (0, 0)),
    "delete": lambda path, old_path: path.unlink(),
    "replace": replace_file,
    "overwrite": lambda path, old_path: path.write_bytes(old_path.read_bytes()),
    "truncate": lambda path, old_path: path.write_bytes(b""),
}
RECOVERABLE_FAULTS = [
    *((name, "touch") for name in (FILE_NAME, LOG_NAME, INDEX_NAME)),
    *((name, fault) for name in (LOG_NAME, INDEX_NAME) for fault in ("delete", "replace")),
]
LOSSY_FAULTS = [
    *((FILE_NAME, fault) for fault in ("delete", "replace", "overwrite", "truncate")),
    *((LOG_NAME, fault) for fault in ("overwrite", "truncate")),
]


def run_with_faults(store, faults, durations_s):
    """Return the IDs of outcomes from before and after each of `faults`."""
    backup_directory = shutil.copytree(store.directory, store.directory.with_name("backup"))
    decision_ids = [save_outcome(store, 2 * CHECKPOINT_INTERVAL_REAL_S + 2), save_outcome(store)]
    for (name, fault), duration_s in zip(faults, durations_s, strict=False):
        FILE_FAULTS[fault](store.directory / name, backup_directory / name)
        decision_ids.append(save_outcome(store, duration_s))
    return decision_ids


@settings(derandomize=True, deadline=None, max_examples=25)
@given(
    faults=st.lists(st.sampled_from(RECOVERABLE_FAULTS), min_size=1, max_size=4),
    durations_s=st.lists(st.integers(1, 40), min_size=4, max_size=4),
)
def test_store_recovers_while_it_has_every_commit_open(tmp_path_factory, faults, durations_s):
    store = Store(Coordinator(ManualClock()), tmp_path_factory.mktemp("store") / "state")
    with store.client:
        decision_ids = run_with_faults(store, faults, durations_s)
        assert (store.status.storage_error, count_lost_outcomes(store, decision_ids)) == (None, 0)


@pytest.mark.parametrize(("name", "fault"), LOSSY_FAULTS)
def test_lost_commits_are_reported_and_a_restart_gets_a_consistent_state(store, name, fault):
    run_with_faults(store, [(name, fault)], [1])
    assert "deleted or replaced" in store.status.storage_error
    with pytest.raises(StorageError, match="are lost"):
        store.client.close()
    store.link.is_down = True
    store.start_client()
    assert (store.status.storage_error, store.status.decision_count) == (None, int(name == LOG_NAME))


def test_file_that_was_overwritten_during_a_disk_fault_is_reported(store):
    content = (store.directory / FILE_NAME).read_bytes()
    save_outcome(store, 2 * CHECKPOINT_INTERVAL_REAL_S + 2)
    with fail_writes():
        save_outcome(store)
    (store.directory / FILE_NAME).write_bytes(content)
    (store.directory / LOG_NAME).unlink()
    with pytest.raises(StorageError, match="deleted or replaced"):
        store.client.close()


def test_failing_checkpoint_is_reported_while_commits_succeed(store):
    for _ in range(10):
        store.serve_customers(2_000, is_private=True)
        store.run_for(CHECKPOINT_INTERVAL_REAL_S)
    store.run_for(2 * CHECKPOINT_INTERVAL_REAL_S)  # The learner's save, which can extend the file, follows the fault.
    size = (store.directory / FILE_NAME).stat().st_size
    store.serve_customers(2_000, is_private=True)
    store.run_for(1)
    with fail_writes(size):
        store.run_for(CHECKPOINT_INTERVAL_REAL_S + 2)
        assert "may not survive a power cut" in store.status.storage_error
    store.run_for(CHECKPOINT_INTERVAL_REAL_S + 2)
    assert store.status.storage_error is None


@pytest.mark.parametrize(
    ("module", "function_name", "name"),
    [(os, "stat", FILE_NAME), (Path, "open", LOG_NAME), (sqlite3, "connect", FILE_NAME), (os, "open", "copy")],
)
def test_transient_read_error_at_the_start_keeps_the_state(store, tmp_path, monkeypatch, module, function_name, name):
    def fail_once(path, *arguments, **options):
        if not str(path).partition("?")[0].endswith(name):
            return function(path, *arguments, **options)
        monkeypatch.undo()
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    decision_id, function = save_outcome(store), getattr(module, function_name)
    directory = shutil.copytree(store.directory, tmp_path / "copy")
    monkeypatch.setattr(module, function_name, fail_once)
    with store.create_client.func(store.create_client.args[0], directory, **store.create_client.keywords) as client:
        assert getattr(module, function_name) is function
        assert client.select_offer().view_version == store.status.view_version
        assert client.record_outcome(decision_id, True) is OutcomeResult.DUPLICATE


def fail_read(monkeypatch, failing_index):
    """Fail one of the next connections to a database. Return a list with an entry for each."""

    def connect_database(path, **options):
        paths.append(path)
        if len(paths) - 1 == failing_index:
            raise sqlite3.OperationalError("disk I/O error")
        return connect(path, **options)

    paths, connect = [], sqlite3.connect
    monkeypatch.setattr(sqlite3, "connect", connect_database)
    return paths


def test_error_in_any_one_read_at_the_start_keeps_the_state(store, monkeypatch):
    store.upload_increment()
    expected = (store.status.view_version, 1)
    for failing_index in itertools.count():
        store.crash_client()
        with monkeypatch.context() as patch:
            paths = fail_read(patch, failing_index)
            store.client = store.create_client()
        assert (store.status.view_version, store.status.acknowledged_sequence) == expected
        if len(paths) <= failing_index:
            break
    assert failing_index > 1


def test_read_error_after_a_touch_keeps_the_log(store, monkeypatch):
    decision_ids = [save_outcome(store)]
    os.utime(store.directory / FILE_NAME, (0, 0))
    fail_read(monkeypatch, 0)
    decision_ids.append(save_outcome(store))
    assert (store.status.storage_error, count_lost_outcomes(store, decision_ids)) == (None, 0)


def inject_fault_into_write(store, statement, name, fault):
    """Apply `fault` when the store next runs `statement`. Return the IDs of outcomes from before and after."""

    def apply_fault(text):
        if text.startswith(statement) and faults:
            FILE_FAULTS[faults.pop()](store.directory / name, backup_directory / name)

    backup_directory, faults = shutil.copytree(store.directory, store.directory.with_name("backup")), [fault]
    decision_ids = [save_outcome(store, 2 * CHECKPOINT_INTERVAL_REAL_S + 2)]
    store.client._database._connection.set_trace_callback(apply_fault)
    while faults:
        decision_ids.append(save_outcome(store))
    return [*decision_ids, save_outcome(store), save_outcome(store)]


@pytest.mark.parametrize("statement", ["COMMIT", "PRAGMA wal_checkpoint"])
@pytest.mark.parametrize(("name", "fault"), RECOVERABLE_FAULTS)
def test_store_recovers_from_a_fault_during_a_write(store, statement, name, fault):
    decision_ids = inject_fault_into_write(store, statement, name, fault)
    assert (store.status.storage_error, count_lost_outcomes(store, decision_ids)) == (None, 0)
    assert (store.directory / INDEX_NAME).exists()


@pytest.mark.parametrize("fault", ["delete", "replace", "overwrite"])
def test_file_that_changes_during_a_commit_is_reported(store, fault):
    inject_fault_into_write(store, "COMMIT", FILE_NAME, fault)
    with pytest.raises(StorageError, match="deleted or replaced"):
        store.client.close()
    store.link.is_down = True
    store.start_client()
    assert (store.status.storage_error, store.status.decision_count) == (None, 0)


def commit_row(database, number):
    records = Records()
    records.tables[Table.DECISION_BLOCKS][number] = bytes(50_000)
    records.put_section(Section.SNAPSHOT_NUMBER, number)
    database.commit_records(records, is_durable=False)


def read_row_ids(path):
    return sorted(database_reader.read_records(path, set(Table)).tables[Table.DECISION_BLOCKS])


@pytest.fixture
def grown_database(tmp_path, monkeypatch):
    """A database with row 1 in its file and row 2 in its log, and the file's size before row 2."""
    monkeypatch.setattr(database_reader, "READ_RETRY_DELAYS_S", ())
    with closing(Database(tmp_path)) as database:
        commit_row(database, 1)
        database.checkpoint_log()
        size = (tmp_path / FILE_NAME).stat().st_size
        commit_row(database, 2)
        yield database, size


def test_file_is_complete_without_its_log_once_the_disk_is_full(grown_database, tmp_path):
    database, _ = grown_database
    with fail_writes((tmp_path / FILE_NAME).stat().st_size), pytest.raises(StorageError):
        commit_row(database, 3)
    assert read_row_ids(shutil.copy(tmp_path / FILE_NAME, tmp_path / "copy")) == [1, 2]


@pytest.mark.parametrize("has_failed_commit", [False, True])
@pytest.mark.parametrize("is_disk_repaired", [False, True])
@pytest.mark.parametrize(("name", "fault"), [each for each in RECOVERABLE_FAULTS if each[1] != "replace"])
def test_fault_after_a_failed_checkpoint_loses_no_commit(
    grown_database, tmp_path, name, fault, is_disk_repaired, has_failed_commit
):
    def fail_commit():
        with fail_writes(size), pytest.raises(StorageError):
            commit_row(database, 3)

    database, size = grown_database
    with fail_writes(size), pytest.raises(StorageError):
        database.checkpoint_log()
    if has_failed_commit:
        fail_commit()
    if is_disk_repaired:
        commit_row(database, 3)
    FILE_FAULTS[fault](tmp_path / name, None)
    if not is_disk_repaired:
        fail_commit()
    commit_row(database, 3)
    assert read_row_ids(tmp_path / FILE_NAME) == [1, 2, 3]


@pytest.mark.parametrize("name", [FILE_NAME, LOG_NAME])
def test_touch_without_free_descriptors_keeps_the_log(grown_database, tmp_path, name):
    (database, _), limits = grown_database, resource.getrlimit(resource.RLIMIT_NOFILE)
    os.utime(tmp_path / name, (0, 0))
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        with suppress(StorageError):
            commit_row(database, 3)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    commit_row(database, 3)
    assert read_row_ids(tmp_path / FILE_NAME) == [1, 2, 3]


@settings(derandomize=True, deadline=None, max_examples=100)
@given(
    st.lists(
        st.tuples(
            st.sampled_from([None, *(each for each in RECOVERABLE_FAULTS if each[1] != "replace")]),
            st.sampled_from([0, 40_000, 80_000, 130_000, 10**9]),
            st.booleans(),
        ),
        max_size=12,
    )
)
def test_no_sequence_of_write_errors_and_recoverable_faults_loses_a_commit(tmp_path_factory, steps):
    directory, committed_ids = tmp_path_factory.mktemp("state"), {1, 2, 100}
    with pytest.MonkeyPatch.context() as patch, closing(Database(directory)) as database:
        patch.setattr(database_reader, "READ_RETRY_DELAYS_S", ())
        commit_row(database, 1)
        database.checkpoint_log()
        commit_row(database, 2)
        for number, (fault, max_file_bytes, is_checkpoint) in enumerate(steps, 3):
            if fault is not None and (directory / fault[0]).exists():
                FILE_FAULTS[fault[1]](directory / fault[0], None)
            with fail_writes(max_file_bytes), suppress(StorageError):
                if is_checkpoint:
                    database.checkpoint_log()
                else:
                    commit_row(database, number)
                    committed_ids.add(number)
        commit_row(database, 100)
        assert set(read_row_ids(directory / FILE_NAME)) >= committed_ids


@pytest.mark.parametrize("expected_ids", [[1, 2, 3], [1, 2, 3, 4]])
def test_log_that_is_deleted_during_a_read_transaction_loses_no_commit(grown_database, tmp_path, expected_ids):
    database, _ = grown_database
    with closing(sqlite3.connect(f"{(tmp_path / FILE_NAME).as_uri()}?mode=ro", uri=True)) as connection:
        connection.execute("BEGIN")
        connection.execute("SELECT * FROM sqlite_master").fetchall()
        commit_row(database, 3)
        (tmp_path / LOG_NAME).unlink()
        for number in expected_ids[3:]:
            commit_row(database, number)
        database.close()
    assert read_row_ids(tmp_path / FILE_NAME) == expected_ids


def commit_and_crash(directory, steps):
    """Commit a row for each "c" of `steps`, and run a checkpoint for each "k". Return the IDs of the rows."""
    subprocess.run([sys.executable, "-c", CRASH_SCRIPT, directory, steps], check=True)
    return list(range(1, steps.count("c") + 1))


def load_row_ids(directory):
    with closing(Database(directory)) as database:
        return sorted(database.load_records().tables[Table.DECISION_BLOCKS])


@pytest.mark.parametrize("deleted_names", [(LOG_NAME,), (LOG_NAME, INDEX_NAME)])
@pytest.mark.parametrize("steps", ["cc", "ckcc", "ckckc", "cck"])
def test_start_recovers_a_log_that_was_deleted_after_the_last_write(tmp_path, steps, deleted_names):
    expected_ids = commit_and_crash(tmp_path, steps)
    for name in deleted_names:
        (tmp_path / name).unlink()
    assert load_row_ids(tmp_path) == expected_ids
    with closing(Database(tmp_path)) as database:
        database.load_records()
        commit_row(database, 100)
    assert read_row_ids(tmp_path / FILE_NAME) == [*expected_ids, 100]
    assert list(read_files(tmp_path)) == [FILE_NAME]


@pytest.mark.parametrize("fault", ["replace", "overwrite"])
def test_deleted_log_is_not_applied_to_a_restored_file(tmp_path, fault):
    expected_ids = commit_and_crash(tmp_path / "backup", "ck")
    commit_and_crash(directory := tmp_path / "state", "cckc")
    status = (path := directory / FILE_NAME).stat()
    FILE_FAULTS[fault](path, tmp_path / "backup" / FILE_NAME)
    os.truncate(path, status.st_size)
    while path.stat().st_ctime_ns == status.st_ctime_ns:  # The file system's clock advances in ticks.
        path.touch()
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    (directory / LOG_NAME).unlink()
    assert load_row_ids(directory) == expected_ids


def test_link_to_an_earlier_log_is_not_applied(tmp_path):
    commit_and_crash(tmp_path, "c")
    earlier_path = (tmp_path / LINK_NAME).rename(tmp_path / "earlier")
    subprocess.run([sys.executable, "-c", SQLITE_SCRIPT, tmp_path / FILE_NAME], check=True)
    expected_ids = commit_and_crash(tmp_path, "ccck")
    earlier_path.replace(tmp_path / LINK_NAME)
    (tmp_path / LOG_NAME).unlink()
    assert load_row_ids(tmp_path) == expected_ids


def test_start_recovers_a_log_that_was_deleted_while_no_write_succeeded(grown_database, tmp_path):
    database, _ = grown_database
    (tmp_path / LOG_NAME).unlink()
    with fail_writes():
        database.close()
    assert load_row_ids(tmp_path) == [1, 2]


@pytest.mark.parametrize(("method_name", "error_number"), [("replace", errno.EROFS), ("read_bytes", errno.EIO)])
def test_start_that_cannot_recover_a_deleted_log_keeps_its_link(tmp_path, monkeypatch, method_name, error_number):
    def raise_error(*arguments):
        raise OSError(error_number, os.strerror(error_number))

    expected_ids = commit_and_crash(tmp_path, "ckcc")
    (tmp_path / LOG_NAME).unlink()
    with monkeypatch.context() as patch, pytest.raises(StorageError, match="repair the disk and restart the store"):
        patch.setattr(Path, method_name, raise_error)
        load_row_ids(tmp_path)
    assert load_row_ids(tmp_path) == expected_ids


def test_deleted_file_is_not_created_again(grown_database, tmp_path):
    database, _ = grown_database
    (tmp_path / FILE_NAME).unlink()
    with pytest.raises(StorageError, match="deleted or replaced"):
        commit_row(database, 3)
    database.close()
    assert not (tmp_path / FILE_NAME).exists()
