"""The log of a single replica, in an embedded SQLite database. Every commit is fsynced before it is visible."""

import asyncio
import sqlite3
import zlib
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, closing
from pathlib import Path
from typing import TypeVar

from fedbandit.protocol.errors import StorageError
from fedbandit.protocol.files import sync_directory, sync_file
from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.log import Entry, LogStatus, LogUnavailableError, Snapshot, SnapshotInfo, validate_record
from fedbandit.replication.position_file import read_position, write_position

SCHEMA_VERSION = 1
DATABASE_NAME = "log.sqlite3"
POSITION_FILE_NAME = "position"
READ_BATCH_SIZE = 64

_SCHEMA = f"""
PRAGMA journal_mode = WAL;
PRAGMA user_version = {SCHEMA_VERSION};
CREATE TABLE snapshot (position INTEGER NOT NULL, checksum INTEGER NOT NULL, state BLOB NOT NULL);
CREATE TABLE entry (position INTEGER PRIMARY KEY, checksum INTEGER NOT NULL, record BLOB NOT NULL);
"""

Result = TypeVar("Result")


def create_database(directory: Path, genesis_state: bytes) -> None:
    directory.mkdir(mode=0o700)
    with closing(sqlite3.connect(directory / DATABASE_NAME)) as connection, connection:
        connection.executescript(_SCHEMA)
        connection.execute("INSERT INTO snapshot VALUES (0, ?, ?)", (zlib.crc32(genesis_state), genesis_state))
    sync_directory(directory)


class _Database:
    """Blocking access. Positions are consecutive, so a gap is damage."""

    def __init__(self, path: Path, *, allow_truncation: bool) -> None:
        self._path = path
        self._position_path = path.with_name(POSITION_FILE_NAME)
        self._connection = sqlite3.connect(f"{path.as_uri()}?mode=rw", uri=True, check_same_thread=False)
        self._connection.execute("PRAGMA synchronous = FULL")
        (version,) = self._connection.execute("PRAGMA user_version").fetchone()
        if version != SCHEMA_VERSION:
            raise StorageError(f"{path} has schema version {version}; expected {SCHEMA_VERSION}")
        if self._connection.execute("PRAGMA quick_check").fetchone() != ("ok",):
            raise self._create_damage_error("PRAGMA quick_check failed")
        # SQLite's recovery accepts a commit whose writer was killed before its fsync, and does not sync it.
        sync_file(path.with_name(f"{path.name}-wal"))
        self.snapshot_info = self._read_snapshot().info
        self._inserted_position = self.snapshot_info.position
        # The snapshot's checksum does not cover its position, and a higher one would skip entries.
        (first_position,) = self._connection.execute("SELECT min(position) FROM entry").fetchone()
        if first_position is not None and first_position <= self.snapshot_info.position:
            raise self._create_damage_error(f"entry {first_position} is not after the snapshot")
        while items := self.read_after(self._inserted_position):
            self._inserted_position = items[-1].position
        self.last_position = self._inserted_position
        """Entries are visible only up to this position, which the position file holds."""
        if not allow_truncation:
            self._check_truncation()
            write_position(self._position_path, self.last_position)

    def close(self) -> None:
        self._connection.close()

    def append(self, record: bytes) -> int:
        position = self._inserted_position + 1
        with self._connection:
            self._connection.execute("INSERT INTO entry VALUES (?, ?, ?)", (position, zlib.crc32(record), record))
        self._inserted_position = position
        write_position(self._position_path, position)
        self.last_position = position
        return position

    def read_after(self, position: int) -> list[Snapshot | Entry]:
        if position < self.snapshot_info.position:
            return [self._read_snapshot()]
        rows = self._connection.execute(
            "SELECT * FROM entry WHERE position > ? ORDER BY position LIMIT ?", (position, READ_BATCH_SIZE)
        ).fetchall()
        for expected_position, (row_position, checksum, record) in enumerate(rows, start=position + 1):
            if row_position != expected_position or zlib.crc32(record) != checksum:
                raise self._create_damage_error(f"entry {expected_position} is missing or fails its checksum")
        return [Entry(row_position, record) for row_position, _, record in rows]

    def save_snapshot(self, snapshot: Snapshot) -> None:
        if snapshot.position <= self.snapshot_info.position:
            return
        with self._connection:
            self._connection.execute(
                "UPDATE snapshot SET position = ?, checksum = ?, state = ?",
                (snapshot.position, zlib.crc32(snapshot.state), snapshot.state),
            )
            self._connection.execute("DELETE FROM entry WHERE position <= ?", (snapshot.position,))
        self.snapshot_info = snapshot.info

    def _check_truncation(self) -> None:
        try:
            if (position := read_position(self._position_path)) > self.last_position:
                raise DamagedDataError(f"it ends at position {self.last_position}, but {position} was committed")
        except DamagedDataError as error:
            raise StorageError(
                f"{self._path} is damaged ({error}); force a start (`fedbandit replicas force-start`) or restore a "
                "backup, so that the stores resend their increments"
            ) from error

    def _read_snapshot(self) -> Snapshot:
        match self._connection.execute("SELECT * FROM snapshot").fetchall():
            case [(position, checksum, state)] if zlib.crc32(state) == checksum:
                return Snapshot(position, state)
        raise self._create_damage_error("the snapshot is missing or fails its checksum")

    def _create_damage_error(self, cause: str) -> StorageError:
        return StorageError(f"{self._path} is damaged ({cause}); restore a backup")


class SqliteLog:
    def __init__(self, database: _Database, executor: ThreadPoolExecutor) -> None:
        self._database = database
        self._executor = executor
        self._changed = asyncio.Event()
        self._is_closed = False
        self._write_error = ""

    async def append(self, record: bytes) -> int:
        validate_record(record)
        return await self._write(lambda: self._database.append(record))

    def propose(self, record: bytes) -> bool:
        return False  # No other replica could share the write.

    async def follow(self) -> AsyncIterator[Snapshot | Entry]:
        position = -1
        while not self._is_closed:
            if position >= self._database.last_position:
                self._changed.clear()
                await self._changed.wait()
                continue
            for item in await asyncio.wrap_future(self._executor.submit(self._database.read_after, position)):
                if item.position > self._database.last_position:
                    break
                position = item.position
                yield item

    async def read_commit_position(self) -> int:
        return self._database.last_position

    async def save_snapshot(self, snapshot: Snapshot) -> None:
        await self._write(lambda: self._database.save_snapshot(snapshot))

    async def read_snapshot_info(self) -> SnapshotInfo:
        return self._database.snapshot_info

    async def transfer_leadership(self) -> None:
        raise LogUnavailableError("there is no other replica")

    def get_status(self) -> LogStatus:
        return LogStatus(is_available=not self._write_error, is_leader=True, detail=self._write_error)

    def close(self) -> None:
        self._is_closed = True
        self._changed.set()

    async def _write(self, operation: Callable[[], Result]) -> Result:
        if self._is_closed:
            raise LogUnavailableError("the log is closed")
        future = asyncio.get_running_loop().run_in_executor(self._executor, operation)
        future.add_done_callback(self._finish_write)
        try:
            # The write outlives a cancelled caller, and must still wake the followers.
            return await asyncio.shield(future)
        except (sqlite3.OperationalError, OSError) as error:
            raise LogUnavailableError(self._write_error) from error

    def _finish_write(self, future: asyncio.Future[Result]) -> None:
        error = future.exception()
        self._write_error = f"cannot write to the log: {error}; check the data directory's disk" if error else ""
        self._changed.set()


@asynccontextmanager
async def open_sqlite_log(directory: Path, *, allow_truncation: bool = False) -> AsyncIterator[SqliteLog]:
    """`allow_truncation` accepts a log that has lost committed entries. Only a new epoch may continue from it."""
    path = directory / DATABASE_NAME
    try:
        database = await asyncio.to_thread(_Database, path, allow_truncation=allow_truncation)
    except (sqlite3.Error, OSError, TypeError, UnicodeDecodeError) as error:  # Damage can change a value's type.
        raise StorageError(f"cannot open {path} ({error}); restore a backup") from error
    with (
        closing(database),
        ThreadPoolExecutor(max_workers=1, thread_name_prefix="sqlite-log") as executor,
        closing(SqliteLog(database, executor)) as log,
    ):
        yield log
