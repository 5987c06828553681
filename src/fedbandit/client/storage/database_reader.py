"""The format of the state file, and the ways to read it.

Invariant: a read changes none of a running store's files, and needs no disk space. It does not rely on the store's
POSIX locks, which its process releases by closing any descriptor of the file, as a backup does:
https://sqlite.org/howtocorrupt.html#posix_close_bug
"""

import enum
import math
import os
import sqlite3
import time
import zlib
from collections.abc import Callable, Collection, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple, TypeVar

from fedbandit.client.storage.migrations import FORMAT_VERSION, FORMAT_VERSIONS
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.protocol.errors import ProtocolError, StorageError

T = TypeVar("T")

MAX_READ_ATTEMPT_COUNT = 5
READ_RETRY_DELAYS_S = (0.05, 0.25, 1.0)
_LOG_HEADER_BYTES = 32
_LOG_MAGIC_PREFIX = b"\x37\x7f\x06"
"""https://sqlite.org/fileformat2.html#wal_file_format"""


class ReadMode(enum.StrEnum):
    """SQLite's URI parameters."""

    WITHOUT_LOG = "immutable=1"
    PRIVATE_INDEX = "mode=ro&vfs=unix-none"
    """Takes no locks, and indexes the log in memory. Only while no store has the log open."""
    SHARED_INDEX = "mode=ro&readonly_shm=1"


class FileStamp(NamedTuple):
    inode: int
    size: int
    modification_time_ns: int


def read_file_stamp(file: Path | int) -> FileStamp | None:
    """Return None if `file` does not exist. Any other error is raised, because it says nothing about that."""
    try:
        status = os.stat(file)
    except (FileNotFoundError, NotADirectoryError):
        return None
    return FileStamp(status.st_ino, status.st_size, status.st_mtime_ns)


def resolve_log_paths(path: Path) -> tuple[Path, Path]:
    """Return the write-ahead log and its shared index, which SQLite keeps beside the target of a symbolic link."""
    target = os.path.realpath(path)
    return Path(f"{target}-wal"), Path(f"{target}-shm")


def select_owner_mode(path: Path) -> ReadMode:
    """For the holder of the directory's lock, which excludes other writers."""
    return ReadMode.PRIVATE_INDEX if _read_log_header(path) else ReadMode.WITHOUT_LOG


def read_records(path: Path, tables: Collection[Table]) -> Records:
    """Return a consistent snapshot of `tables`, or raise `StorageError`. The store may be running."""
    with convert_read_errors(path):
        for _ in range(MAX_READ_ATTEMPT_COUNT):
            generation = _read_generation(path)
            try:
                records = read_tables(path, tables, generation[0])
            except StorageError:
                if _read_generation(path) == generation:
                    raise
            else:
                if _read_generation(path) == generation:
                    return records
    raise StorageError(f"cannot read {path}: a checkpoint changed it during each of {MAX_READ_ATTEMPT_COUNT} attempts")


def read_tables(path: Path, tables: Collection[Table], mode: ReadMode) -> Records:
    """Raise `StorageError` if the file is missing or damaged."""
    records = Records()
    with convert_read_errors(path), open_reader(path, mode) as connection:
        version = read_format_version(connection)
        if version not in FORMAT_VERSIONS:
            raise StorageError(f"{path} has format version {version}; 3 to {FORMAT_VERSION} are supported")
        schema = {sql for (sql,) in connection.execute("SELECT sql FROM sqlite_master WHERE name NOT LIKE 'sqlite%'")}
        if schema != set(map(define_table, FORMAT_VERSIONS[version].tables)):
            raise StorageError(f"{path} is damaged: its schema is not that of format version {version}")
        (check_result,) = connection.execute("PRAGMA quick_check(1)").fetchone()
        if check_result != "ok":
            raise StorageError(f"{path} is damaged: {check_result}")
        for table in set(tables).intersection(FORMAT_VERSIONS[version].tables):
            records.tables[table].update(read_rows(connection, path, table))
    return records


def retry_read(read: Callable[[], T]) -> T:
    """Repeat `read` after a `StorageError`. SQLite reports some I/O errors as damage, so every one is retried."""
    for delay_s in READ_RETRY_DELAYS_S:
        with suppress(StorageError):
            return read()
        time.sleep(delay_s)
    return read()


@contextmanager
def convert_read_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (sqlite3.Error, OSError, UnicodeDecodeError, ProtocolError) as error:
        raise StorageError(f"cannot read {path}: {error}") from error


@contextmanager
def open_reader(path: Path, mode: ReadMode) -> Iterator[sqlite3.Connection]:
    with closing(sqlite3.connect(f"{path.absolute().as_uri()}?{mode}", uri=True)) as connection:
        if mode is ReadMode.PRIVATE_INDEX:
            connection.execute("PRAGMA locking_mode = EXCLUSIVE")
        connection.execute("BEGIN")
        yield connection


def read_rows(
    connection: sqlite3.Connection, path: Path, table: Table, after_id: float = -math.inf, max_count: int = -1
) -> dict[int, bytes]:
    """A negative `max_count` is no limit."""
    query = f"SELECT id, checksum, body FROM {table} WHERE id > ? ORDER BY id LIMIT ?"
    rows = connection.execute(query, (after_id, max_count)).fetchall()
    for row_id, checksum, body in rows:
        if not isinstance(body, bytes) or compute_checksum(row_id, body) != checksum:
            raise StorageError(f"{path} is damaged: row {row_id} of {table} has a wrong checksum")
    return {row_id: body for row_id, _, body in rows}


def read_snapshot_number(connection: sqlite3.Connection, path: Path) -> int:
    records = Records()
    if read_format_version(connection):
        rows = read_rows(connection, path, Table.SECTIONS, Section.SNAPSHOT_NUMBER - 1, 1)
        records.tables[Table.SECTIONS].update(rows)
    return records.snapshot_number


def read_format_version(connection: sqlite3.Connection) -> int:
    return int(connection.execute("PRAGMA user_version").fetchone()[0])


def define_table(table: Table) -> str:
    return f"CREATE TABLE {table} (id INTEGER PRIMARY KEY, checksum INTEGER NOT NULL, body BLOB NOT NULL)"


def compute_checksum(row_id: int, body: bytes) -> int:
    return zlib.crc32(body, row_id % 2**32)


def _read_generation(path: Path) -> tuple[ReadMode, bytes, FileStamp | None]:
    """Return the mode for a reader, and the values whose change can make a read in that mode inconsistent."""
    header = _read_log_header(path)
    if header and read_file_stamp(resolve_log_paths(path)[1]) is not None:
        return ReadMode.SHARED_INDEX, header, None
    return ReadMode.PRIVATE_INDEX if header else ReadMode.WITHOUT_LOG, header, read_file_stamp(path)


def _read_log_header(path: Path) -> bytes:
    """Return the header, which changes when the log restarts. It is empty if the log can have no commit."""
    try:
        with resolve_log_paths(path)[0].open("rb") as file:
            header, has_frames = file.read(_LOG_HEADER_BYTES), bool(file.read(1))
    except FileNotFoundError:
        return b""
    return header if has_frames and header.startswith(_LOG_MAGIC_PREFIX) else b""
