"""The state directory: one SQLite file of checksummed records, owned by one process.

Invariant: a commit is atomic, and a durable commit survives power loss together with every earlier commit.
"""

import fcntl
import math
import os
import sqlite3
import threading
import weakref
import zlib
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from fedbandit.client.records import Records, Table
from fedbandit.protocol.errors import ConfigurationError, StorageError

FORMAT_VERSION = 4
_TABLES_BY_VERSION = {
    0: (),
    3: (Table.SECTIONS, Table.DECISION_BLOCKS, Table.SHARED_DECISIONS, Table.RELEASES),
    FORMAT_VERSION: tuple(Table),
}
"""Version 0 is a new file. The first write upgrades a file to `FORMAT_VERSION`."""
FILE_NAME = "store.sqlite3"
_LOST_INODE = -1
"""Matches no file, because a new file can reuse the inode of the deleted one."""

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
    def __init__(self, directory: Path) -> None:
        """Lock `directory`. The lock needs no disk space, and ends with the process."""
        self._path = directory.absolute() / FILE_NAME
        self._inode: int | None = None
        self._connection: sqlite3.Connection | None = None
        self._is_durable: bool | None = None
        self._lock_descriptor: int | None = None
        self._connection_lock = threading.RLock()
        """Held during a fork, so that the child inherits no SQLite connection."""
        with _registry_lock:
            _databases.add(self)
        with suppress(OSError):  # On a full disk, `commit_records` creates the directory later.
            self._lock_directory()
        self._was_locked_at_start = self._lock_descriptor is not None

    def load_records(self) -> Records:
        """Return every table but `Table.RELEASES`, which only grows, and is read with `read_rows`."""
        if not os.path.lexists(self._path):
            return Records()
        with suppress(OSError):  # `read_records` reports the error.
            self._check_inode()
        return read_records(self._path, set(Table) - {Table.RELEASES}, *self._get_unlocked_read_options())

    def read_rows(self, table: Table, after_id: int, max_count: int) -> dict[int, bytes]:
        """Return the first rows above `after_id`, or raise `StorageError`."""
        with self._connection_lock, _convert_read_errors(self._path):
            if self._connection is not None:  # Closing a second one would release its POSIX locks.
                return _read_rows(self._connection, self._path, table, after_id, max_count)
            if self._inode is None:
                return {}
            self._check_inode()
            with _open_reader(self._path, *self._get_unlocked_read_options()) as connection:
                has_table = table in _TABLES_BY_VERSION.get(_read_format_version(connection), ())
                return _read_rows(connection, self._path, table, after_id, max_count) if has_table else {}

    def commit_records(self, records: Records, *, is_durable: bool) -> None:
        with self._connection_lock:
            try:
                self._check_inode()
                connection = self._connection or self._connect()
                if is_durable != self._is_durable:
                    connection.execute(f"PRAGMA synchronous = {'FULL' if is_durable else 'NORMAL'}")
                    self._is_durable = is_durable
                with connection:
                    for table, rows in records.tables.items():
                        _write_rows(connection, table, rows)
            except (sqlite3.Error, OSError) as error:
                self._disconnect()
                raise StorageError(f"cannot write {self._path}: {error}") from error

    def checkpoint_log(self) -> bool:
        """Copy the write-ahead log into the file, and return whether every commit is then synced.

        The next commit syncs the log's new header.
        """
        # After an error the log keeps its commits, and `commit_records` reports a failing disk.
        with self._connection_lock, suppress(sqlite3.Error):
            if self._connection is not None:
                cursor = self._connection.execute("PRAGMA wal_checkpoint(PASSIVE)")
                ((is_busy, frame_count, copied_count),) = cursor.fetchall()
                return not is_busy and frame_count == copied_count
        return False

    def close(self) -> None:
        with self._connection_lock:
            self._disconnect()
            if self._lock_descriptor is not None:
                fcntl.flock(self._lock_descriptor, fcntl.LOCK_UN)  # A child that is just starting shares the lock.
            self._close_lock_descriptor()

    def _get_unlocked_read_options(self) -> tuple[str, str]:
        # The directory's lock excludes other writers. Reading without SQLite's locks and shared-memory file also works
        # beside another reader, and on a full or read-only disk.
        log_path = Path(f"{os.path.realpath(self._path)}-wal")
        has_log = os.path.exists(log_path) and log_path.stat().st_size > 0
        return "mode=ro&vfs=unix-none" if has_log else "immutable=1", "PRAGMA locking_mode = EXCLUSIVE"

    def _close_lock_descriptor(self) -> None:
        if self._lock_descriptor is not None:
            os.close(self._lock_descriptor)
            self._lock_descriptor = None

    def _check_inode(self) -> None:
        """Writes to an unlinked file succeed but are lost, and another file would get only the latest changes."""
        inode = self._path.stat().st_ino if self._path.exists() else None
        if self._inode not in (None, inode):
            self._inode = _LOST_INODE
            raise OSError("the file was deleted or replaced while the store was running; restart the store")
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
            if self._path.exists():
                raise OSError("the state directory was not locked when the store started; restart the store")
            if self._lock_descriptor is None:
                self._lock_directory()
            self._was_locked_at_start = True
        if not self._path.exists():
            self._path.touch(mode=0o600)
            self._check_inode()
        self._connection = connection = sqlite3.connect(self._path, check_same_thread=False)
        for pragma in _WRITER_PRAGMAS:
            connection.execute(f"PRAGMA {pragma}")
        if (version := _read_format_version(connection)) != FORMAT_VERSION:
            new_tables = [table for table in Table if table not in _TABLES_BY_VERSION.get(version, ())]
            statements = "".join(f"{_define_table(table)};" for table in new_tables)
            connection.executescript(f"BEGIN; {statements} PRAGMA user_version = {FORMAT_VERSION}; COMMIT;")
        return connection

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection = self._is_durable = None


_databases: weakref.WeakSet[Database] = weakref.WeakSet()
_registry_lock = threading.RLock()


def _prepare_fork() -> None:
    """A child that closes an inherited connection can delete the parent's log: https://sqlite.org/howtocorrupt.html"""
    _registry_lock.acquire()
    for database in _databases:
        database._connection_lock.acquire()
        database._disconnect()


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


def read_records(
    path: Path, tables: Iterable[Table], options: str = "mode=rw", pragma: str = "PRAGMA query_only = ON"
) -> Records:
    """Return a consistent snapshot of `tables`, or raise `StorageError` if the file is missing or damaged."""
    records = Records()
    with _convert_read_errors(path), _open_reader(path, options, pragma) as connection:
        version = _read_format_version(connection)
        if version not in _TABLES_BY_VERSION:
            raise StorageError(f"{path} has format version {version}; 3 to {FORMAT_VERSION} are supported")
        schema = {sql for (sql,) in connection.execute("SELECT sql FROM sqlite_master WHERE name NOT LIKE 'sqlite%'")}
        if schema != set(map(_define_table, _TABLES_BY_VERSION[version])):
            raise StorageError(f"{path} is damaged: its schema is not that of format version {version}")
        (check_result,) = connection.execute("PRAGMA quick_check(1)").fetchone()
        if check_result != "ok":
            raise StorageError(f"{path} is damaged: {check_result}")
        for table in set(tables).intersection(_TABLES_BY_VERSION[version]):
            records.tables[table].update(_read_rows(connection, path, table))
    return records


@contextmanager
def _convert_read_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (sqlite3.Error, OSError, UnicodeDecodeError) as error:
        raise StorageError(f"cannot read {path}: {error}") from error


@contextmanager
def _open_reader(path: Path, options: str, pragma: str) -> Iterator[sqlite3.Connection]:
    with closing(sqlite3.connect(f"{path.absolute().as_uri()}?{options}", uri=True)) as connection:
        connection.execute(pragma)
        connection.execute("BEGIN")
        yield connection


def _read_rows(
    connection: sqlite3.Connection, path: Path, table: Table, after_id: float = -math.inf, max_count: int = -1
) -> dict[int, bytes]:
    """A negative `max_count` is no limit."""
    query = f"SELECT id, checksum, body FROM {table} WHERE id > ? ORDER BY id LIMIT ?"
    rows = connection.execute(query, (after_id, max_count)).fetchall()
    for row_id, checksum, body in rows:
        if not isinstance(body, bytes) or _compute_checksum(row_id, body) != checksum:
            raise StorageError(f"{path} is damaged: row {row_id} of {table} has a wrong checksum")
    return {row_id: body for row_id, _, body in rows}


def _define_table(table: Table) -> str:
    return f"CREATE TABLE {table} (id INTEGER PRIMARY KEY, checksum INTEGER NOT NULL, body BLOB NOT NULL)"


def _read_format_version(connection: sqlite3.Connection) -> int:
    return int(connection.execute("PRAGMA user_version").fetchone()[0])


def _compute_checksum(row_id: int, body: bytes) -> int:
    return zlib.crc32(body, row_id % 2**32)


def _write_rows(connection: sqlite3.Connection, table: Table, rows: dict[int, bytes | None]) -> None:
    for row_id, body in rows.items():
        if body is None:
            connection.execute(f"DELETE FROM {table} WHERE id = ?", (row_id,))
        else:
            connection.execute(
                f"INSERT INTO {table} VALUES (?, ?, ?)"
                " ON CONFLICT (id) DO UPDATE SET checksum = excluded.checksum, body = excluded.body",
                (row_id, _compute_checksum(row_id, body), body),
            )
