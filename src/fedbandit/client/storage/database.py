"""The state directory: one SQLite file of checksummed records, owned by one process.

Invariants:
- A commit is atomic, and a durable commit survives power loss together with every earlier commit.
- A commit succeeds only in files that hold every earlier one. `Records.snapshot_number` shows whether they do.
- An incomplete checkpoint leaves a file that is valid only with its log. So a commit first allocates the space for its
  checkpoint, and after a disk error the log stays open until a checkpoint completes.
"""

import errno
import fcntl
import os
import sqlite3
import threading
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fedbandit.client.storage import database_reader as reader
from fedbandit.client.storage.database_reader import FileStamp, ReadMode, read_file_stamp
from fedbandit.client.storage.log_link import LogLink
from fedbandit.client.storage.migrations import FORMAT_VERSION, list_new_tables
from fedbandit.client.storage.records import Records, Table
from fedbandit.protocol.errors import ConfigurationError, StorageError
from fedbandit.protocol.files import has_file, is_link, sync_file, write_atomically

FILE_NAME = "store.sqlite3"
_LOST_INODE = -1
"""Matches no file, because a new file can reuse the inode of the deleted one."""
_DISK_ERRORS = (sqlite3.Error, OSError, StorageError)

# A store writes a few small rows each second. Small pages and a short log bound its disk traffic and page cache.
_WRITER_PRAGMAS = (
    "page_size = 1024",
    "journal_mode = WAL",
    "wal_autocheckpoint = 0",  # Its time would depend on the pages written, and so on outcomes.
    "journal_size_limit = 524288",
    "cache_size = 32",
    "secure_delete = ON",
)


class Database:
    is_synced = True
    """Only for simulations. If False, SQLite never calls fsync, and a power loss can damage the state."""

    def __init__(self, directory: Path) -> None:
        """Lock `directory`. The lock needs no disk space, and ends with the process."""
        self._path = directory.absolute() / FILE_NAME
        self._log_paths = reader.resolve_log_paths(self._path)
        self._log_link = LogLink(self._path)
        self._inode: int | None = None
        self._connection: sqlite3.Connection | None = None
        self._log_descriptor: int | None = None
        """Open with `_connection`. SQLite holds no lock on the log, so closing it releases none."""
        self._file_descriptor: int | None = None
        """Closed only after `_connection`, whose POSIX locks that would release."""
        self._stamps: tuple[FileStamp | None, FileStamp | None, int | None] = (None, None, None)
        """Of the open files, as of this object's last write to each. A change during a write must not enter them."""
        self._checkpointed_number = self._committed_number = 0
        self._attempted_number = 0
        """A commit whose sync has failed can be in the log all the same."""
        self._is_durable: bool | None = None
        self._lock_descriptor: int | None = None
        self._connection_lock = threading.RLock()
        """Held during a fork, so that the child inherits no SQLite connection."""
        with _registry_lock:
            _databases.add(self)
        with suppress(OSError):  # On a full disk, `commit_records` creates the directory later.
            self._lock_directory()
        self._was_locked_at_start = self._lock_descriptor is not None

    def is_directory_locked(self) -> bool:
        return self._lock_descriptor is not None

    def load_records(self) -> Records:
        """Return every table but `Table.INCREMENTS`, which only grows, and is read with `read_rows`."""
        with reader.convert_read_errors(self._path):
            if not self._was_locked_at_start:
                with suppress(OSError):
                    self._lock_directory()
                    self._was_locked_at_start = True
            self._check_inode()
            if self._inode is None and not is_link(self._path):
                return Records()
            if self._was_locked_at_start and self._connection is None:
                self._log_link.recover_log()
            mode = reader.select_owner_mode(self._path)
            if mode is not ReadMode.WITHOUT_LOG and self.is_synced:
                with suppress(OSError):  # A crashed process has left commits unsynced. A write reports a disk fault.
                    sync_file(self._log_paths[0])
            records = reader.read_tables(self._path, set(Table) - {Table.INCREMENTS}, mode)
            self._committed_number = records.snapshot_number
        return records

    def read_rows(self, table: Table, after_id: int, max_count: int) -> dict[int, bytes]:
        """Return the first rows above `after_id`, or raise `StorageError`."""
        with self._connection_lock, reader.convert_read_errors(self._path):
            if self._inode is None:
                return {}
            self._check_files()
            if self._connection is not None:  # Closing a second one would release its POSIX locks.
                return reader.read_rows(self._connection, self._path, table, after_id, max_count)
            with reader.open_reader(self._path, reader.select_owner_mode(self._path)) as connection:
                self._check_snapshot_number(connection)
                has_table = table not in list_new_tables(reader.read_format_version(connection))
                return reader.read_rows(connection, self._path, table, after_id, max_count) if has_table else {}

    def commit_records(self, records: Records, *, is_durable: bool) -> None:
        with self._guard_write():
            connection = self._connection or self._connect()
            if self.is_synced and is_durable != self._is_durable:
                connection.execute(f"PRAGMA synchronous = {'FULL' if is_durable else 'NORMAL'}")
                self._is_durable = is_durable
            self._attempted_number = records.snapshot_number
            with connection:
                for table, rows in records.tables.items():
                    _write_rows(connection, table, rows)
                self._allocate_pages(connection)
            self._committed_number = max(self._committed_number, records.snapshot_number)

    def checkpoint_log(self) -> bool:
        """Copy the write-ahead log into the file, and return whether every commit is then synced.

        The next commit syncs the log's new header. After a `StorageError`, the log keeps its commits.
        """
        with self._guard_write():
            return self._connection is not None and self._run_checkpoint(self._connection)

    def close(self) -> None:
        with self._connection_lock:
            self._verify_and_disconnect()
            if self._lock_descriptor is not None:
                fcntl.flock(self._lock_descriptor, fcntl.LOCK_UN)  # A child that is just starting shares the lock.
            self._close_lock_descriptor()

    @contextmanager
    def _guard_write(self) -> Iterator[None]:
        with self._connection_lock:
            try:
                self._check_files()
                try:
                    yield
                finally:
                    if self._log_descriptor is not None:
                        self._stamps = (self._stamps[0], read_file_stamp(self._log_descriptor), self._stamps[2])
                if self._log_descriptor is not None:
                    self._check_files()
                    if self._connection is None:
                        self._connect()
            except _DISK_ERRORS as error:
                with suppress(*_DISK_ERRORS):  # The connection then stays open.
                    self._disconnect_after_error()
                raise StorageError(f"cannot write {self._path}: {error}") from error

    def _disconnect_after_error(self) -> None:
        if self._log_descriptor is not None:
            self._check_files()
            if self._connection is not None and not self._run_checkpoint(self._connection):
                return
        self._disconnect()

    def _allocate_pages(self, connection: sqlite3.Connection) -> None:
        """Extend the file to the open transaction's size. SQLite ignores the pages beyond its header's page count."""
        assert self._file_descriptor is not None and self._log_descriptor is not None
        page_count, page_size = (connection.execute(f"PRAGMA page_{each}").fetchone()[0] for each in ("count", "size"))
        stamp = read_file_stamp(self._file_descriptor)
        if stamp is None or stamp != self._stamps[0]:
            return
        zeros = bytes(max(0, page_count * page_size - stamp.size))  # Its length depends on outcomes, so no call may.
        written_count = os.write(self._file_descriptor, zeros)
        new_stamp = read_file_stamp(self._file_descriptor)
        if written_count and new_stamp is not None and new_stamp.size == stamp.size + written_count:
            self._stamps = (new_stamp, *self._stamps[1:])
        self._log_link.write_stamp(self._stamps[0], self._log_descriptor)
        if written_count < len(zeros):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def _run_checkpoint(self, connection: sqlite3.Connection) -> bool:
        """Return False if a reader has kept a part of the log from being copied."""
        assert self._log_descriptor is not None
        is_complete = False
        try:
            ((is_busy, frame_count, copied_count),) = connection.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchall()
            is_complete = not is_busy and frame_count == copied_count
        finally:
            if (stamp := read_file_stamp(self._path)) is not None and stamp.inode == self._inode:
                self._stamps = (stamp, *self._stamps[1:])
                self._log_link.write_stamp(stamp, self._log_descriptor)
            if is_complete:
                self._checkpointed_number = self._committed_number
            else:  # A mix of old and new pages can lack the row with the number.
                with suppress(StorageError):
                    number = self._read_number_once(ReadMode.WITHOUT_LOG)
                    self._checkpointed_number = min(self._checkpointed_number, number)
        return is_complete

    def _read_stamps(self) -> tuple[FileStamp | None, FileStamp | None, int | None]:
        """Readers write to the shared index, so only its inode counts."""
        log_stamp, index_stamp = map(read_file_stamp, self._log_paths)
        return read_file_stamp(self._path), log_stamp, None if index_stamp is None else index_stamp.inode

    def _check_files(self) -> None:
        """Disconnect if another program has changed a file. `_connect` then checks that no commit is missing.

        A deleted log exists only while it is open, so it is first copied into the file.
        """
        if self._log_descriptor is not None and (stamps := self._read_stamps()) != self._stamps:
            assert self._connection is not None
            open_log_stamp = read_file_stamp(self._log_descriptor)
            if not self._is_log_valid(*stamps[:2], open_log_stamp):
                os.ftruncate(self._log_descriptor, 0)  # Otherwise SQLite would mix the pages of two states.
            elif not self._run_checkpoint(self._connection) and stamps[1] != open_log_stamp:
                self._restore_log(self._log_descriptor)
            self._disconnect()
        self._check_inode()

    def _restore_log(self, descriptor: int) -> None:
        """Write a deleted log back to its path, unless the file that it continues is gone too."""
        if (stamp := read_file_stamp(self._path)) is not None and stamp.inode == self._inode:
            with open(descriptor, "rb", closefd=False) as file:
                file.seek(0)
                write_atomically(self._log_paths[0], file.read())

    def _is_log_valid(
        self, file_stamp: FileStamp | None, log_stamp: FileStamp | None, open_log_stamp: FileStamp | None
    ) -> bool:
        """Return False if the open log was overwritten, or would be applied to a file that it does not continue."""
        if file_stamp is None or file_stamp.inode != self._inode:
            return file_stamp is None or log_stamp != open_log_stamp
        if file_stamp != self._stamps[0]:
            number = self._read_snapshot_number(ReadMode.WITHOUT_LOG)
            if number < 0:
                return self._is_intact_with_log()
            if number < self._checkpointed_number or number > max(self._committed_number, self._attempted_number):
                return False
        if open_log_stamp == self._stamps[1]:
            return True
        return self._is_latest_number(self._read_snapshot_number(reader.select_owner_mode(self._path)))

    def _is_intact_with_log(self) -> bool:
        mode = reader.select_owner_mode(self._path)
        number = _read_unless_damaged(lambda: reader.read_tables(self._path, set(Table), mode).snapshot_number)
        return self._is_latest_number(number)

    def _is_latest_number(self, number: int) -> bool:
        return self._committed_number <= number <= max(self._committed_number, self._attempted_number)

    def _read_snapshot_number(self, mode: ReadMode) -> int:
        return _read_unless_damaged(lambda: self._read_number_once(mode))

    def _read_number_once(self, mode: ReadMode) -> int:
        with reader.convert_read_errors(self._path), reader.open_reader(self._path, mode) as connection:
            return reader.read_snapshot_number(connection, self._path)

    def _check_snapshot_number(self, connection: sqlite3.Connection) -> None:
        if reader.read_snapshot_number(connection, self._path) < self._committed_number:
            self._inode = _LOST_INODE
            self._check_inode()

    def _close_lock_descriptor(self) -> None:
        if self._lock_descriptor is not None:
            os.close(self._lock_descriptor)
            self._lock_descriptor = None

    def _check_inode(self) -> None:
        """Writes to an unlinked file succeed but are lost, and another file would get only the latest changes."""
        inode = None if (stamp := read_file_stamp(self._path)) is None else stamp.inode
        if self._inode not in (None, inode):
            self._inode = _LOST_INODE
            raise OSError("the file or its log was deleted or replaced while the store was running; restart the store")
        self._inode = inode

    def _lock_directory(self) -> None:
        directory = self._path.parent
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(descriptor)
            raise ConfigurationError(f"the state directory {directory} is in use by another StoreClient") from None
        self._lock_descriptor = descriptor

    def _connect(self) -> sqlite3.Connection:
        if not self._was_locked_at_start:
            if has_file(self._path):
                raise OSError("the state directory was not locked when the store started; restart the store")
            if self._lock_descriptor is None:
                self._lock_directory()
            self._was_locked_at_start = True
        if self._inode is None:
            self._path.touch(mode=0o600)
            self._check_inode()
        self._checkpointed_number = max(0, self._read_snapshot_number(ReadMode.WITHOUT_LOG))
        self._connection = connection = sqlite3.connect(self._path, check_same_thread=False)
        self._check_snapshot_number(connection)
        for pragma in _WRITER_PRAGMAS if self.is_synced else ("synchronous = OFF", *_WRITER_PRAGMAS):
            connection.execute(f"PRAGMA {pragma}")
        if (version := reader.read_format_version(connection)) != FORMAT_VERSION:
            statements = "".join(f"{reader.define_table(table)};" for table in list_new_tables(version))
            connection.executescript(f"BEGIN; {statements} PRAGMA user_version = {FORMAT_VERSION}; COMMIT;")
        self._log_paths = reader.resolve_log_paths(self._path)
        self._file_descriptor = os.open(self._path, os.O_WRONLY | os.O_APPEND)
        self._log_descriptor = os.open(self._log_paths[0], os.O_RDWR)
        file_stamp, _, index_inode = stamps = self._read_stamps()
        self._stamps = (file_stamp, read_file_stamp(self._log_descriptor), index_inode or _LOST_INODE)
        self._check_inode()
        if None in stamps:
            raise OSError("its log or the log's index was deleted while it was being opened")
        self._log_link.create_link()
        return connection

    def _verify_and_disconnect(self) -> None:
        with suppress(*_DISK_ERRORS):  # The next commit reports it.
            self._check_files()
        self._disconnect()

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            with suppress(*_DISK_ERRORS):  # Reading a missing file would create it.
                if has_file(self._path) and self._read_number_once(ReadMode.WITHOUT_LOG) >= self._committed_number:
                    self._log_link.delete_link()
        for descriptor in (self._file_descriptor, self._log_descriptor):
            if descriptor is not None:
                os.close(descriptor)
        self._connection = self._file_descriptor = self._log_descriptor = self._is_durable = None


_databases: weakref.WeakSet[Database] = weakref.WeakSet()
_registry_lock = threading.RLock()


def _prepare_fork() -> None:
    """A child that closes an inherited connection can delete the parent's log: https://sqlite.org/howtocorrupt.html"""
    _registry_lock.acquire()
    for database in _databases:
        database._connection_lock.acquire()
        database._verify_and_disconnect()


def _finish_fork(*, is_child: bool) -> None:
    for database in _databases:
        if is_child:
            database._close_lock_descriptor()
        database._connection_lock.release()
    _registry_lock.release()


os.register_at_fork(
    before=_prepare_fork,
    after_in_parent=lambda: _finish_fork(is_child=False),
    after_in_child=lambda: _finish_fork(is_child=True),
)


def _read_unless_damaged(read_number: Callable[[], int]) -> int:
    """Return -1 if the content is damaged. An I/O error says nothing about the content, and raises `StorageError`."""
    try:
        return reader.retry_read(read_number)
    except StorageError as error:
        code = getattr(error.__cause__, "sqlite_errorcode", 0) & 0xFF
        if isinstance(error.__cause__, OSError) or code in (sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN):
            raise
        return -1


def _write_rows(connection: sqlite3.Connection, table: Table, rows: dict[int, bytes | None]) -> None:
    for row_id, body in rows.items():
        if body is None:
            connection.execute(f"DELETE FROM {table} WHERE id = ?", (row_id,))
        else:
            connection.execute(
                f"INSERT INTO {table} VALUES (?, ?, ?)"
                " ON CONFLICT (id) DO UPDATE SET checksum = excluded.checksum, body = excluded.body",
                (row_id, reader.compute_checksum(row_id, body), body),
            )
