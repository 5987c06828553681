"""Runs the database's calls in a worker, so that a slow or hung disk stops neither snapshots nor recalls.

Invariants:
- A call that times out counts as failed, although it can still complete. Its records stay unsaved until a later commit.
- While a call is outstanding, `on_wait` runs. It can take snapshots, and must pass them to `write_overflow`.
"""

import functools
from collections.abc import Callable, Iterator
from concurrent.futures import wait
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

from fedbandit.client.offers.views import LatestCatalogue
from fedbandit.client.storage.charge_backup import ChargeBackup
from fedbandit.client.storage.copy_detector import CopyDetector
from fedbandit.client.storage.database import FILE_NAME, Database
from fedbandit.client.storage.file_task import QUICK_IO_TIMEOUT_S
from fedbandit.client.storage.migrations import MigrationContext, migrate_records
from fedbandit.client.storage.overflow_file import OverflowFile
from fedbandit.client.storage.recall_file import RecallFile
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.errors import StorageError
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.worker import Worker

T = TypeVar("T")
OnWait = Callable[[], float]
"""Returns the real seconds until its next call."""

DISK_TIMEOUT_S = 15.0
"""It doubles with each consecutive timeout, so that any disk that completes its calls makes progress."""


class StateWriter:
    """Not thread-safe. Failures raise `StorageError`."""

    def __init__(
        self,
        config: StoreConfig,
        directory: Path,
        database: Database,
        copy_detector: CopyDetector,
        *,
        is_threaded: bool,
        config_path: Path | None = None,
    ) -> None:
        self._path = directory.absolute() / FILE_NAME
        self._database, self._copy_detector = database, copy_detector
        self._overflow = OverflowFile(directory)
        self.charge_backup = ChargeBackup(config, database, directory, config_path)
        self._migration_context = MigrationContext(config, lambda: database.read_rows(Table.INCREMENTS, 0, -1).values())
        self._recall_file = RecallFile(directory, config)
        self._database_worker = Worker("fedbandit-database", is_threaded=is_threaded)
        self._overflow_worker = Worker("fedbandit-overflow", is_threaded=is_threaded)
        self._committed_number = self._snapshot_number = self._timeout_count = 0
        self._has_overflow = self._is_timeout_disabled = False
        self.is_closing = False
        """Any thread may set it. No later commit could repeat a call that timed out, so calls then have no timeout."""
        self.recovered = Records()
        """The part of `load_records` that is not committed yet."""

    @contextmanager
    def disable_timeout(self) -> Iterator[None]:
        """For the start, at which a timeout would discard the saved state. Calls run in the caller's thread."""
        self._is_timeout_disabled = True
        try:
            yield
        finally:
            self._is_timeout_disabled = False

    def load_records(self) -> Records:
        saved = self._database.load_records()
        self._committed_number = saved.snapshot_number
        self.recovered = self._overflow.load_records(self._committed_number)
        self._has_overflow = bool(self.recovered.tables)
        saved.apply_changes(self.recovered)
        for table, rows in migrate_records(saved, self._migration_context).tables.items():
            self.recovered.tables[table].update(rows)
        self._snapshot_number = saved.snapshot_number
        return saved

    def read_rows(self, table: Table, after_id: int, max_count: int) -> dict[int, bytes]:
        return self._run_call(functools.partial(self._database.read_rows, table, after_id, max_count))

    def checkpoint_log(self, on_wait: OnWait) -> bool:
        return self._run_call(self._database.checkpoint_log, on_wait)

    def commit_records(
        self,
        unsaved: Records,
        on_wait: OnWait,
        *,
        is_durable: bool,
        latest_catalogue: LatestCatalogue | None = None,
        served_catalogue: Catalogue | None = None,
        saves_charges: bool = False,
    ) -> None:
        """Remove the committed rows from `unsaved`, which keeps what `on_wait` has added."""

        def commit_snapshot() -> None:
            is_committed = False
            try:
                self._copy_detector.create_marker(snapshot)
                self._database.commit_records(snapshot, is_durable=is_durable)
                is_committed = True
            finally:
                if latest_catalogue is not None:
                    served = None if is_committed else served_catalogue
                    self._recall_file.save_catalogue(
                        latest_catalogue, is_durable=self._database.is_synced, served=served
                    )
            self._copy_detector.delete_expired_markers()
            if saves_charges:
                self.charge_backup.save_charges()
            self.charge_backup.save_secret(snapshot)

        committed, snapshot = unsaved.copy_rows(), self._number_snapshot(unsaved)
        self._run_call(commit_snapshot, on_wait)
        self._committed_number = snapshot.snapshot_number
        unsaved.remove_rows(committed)
        if self._has_overflow and not unsaved.tables:
            self._has_overflow = False
            self._overflow_worker.submit_call(self._overflow.delete_file)

    def write_overflow(self, unsaved: Records) -> bool:
        """Return whether `unsaved` is known to survive a crash."""
        if self._overflow_worker.is_busy:
            return False
        self._has_overflow = True
        write = functools.partial(self._overflow.write_records, self._number_snapshot(unsaved), self._committed_number)
        future = self._overflow_worker.submit_call(write)
        return bool(wait([future], QUICK_IO_TIMEOUT_S).done) and future.exception() is None

    def close(self) -> None:
        """Return once the state directory is unlocked, however long the disk takes."""
        futures = [
            self._overflow_worker.submit_call(lambda: None) if self._overflow_worker.is_busy else None,
            self._database_worker.submit_call(self._database.close),
        ]
        self._database_worker.close()
        self._overflow_worker.close()
        wait(filter(None, futures))

    def _number_snapshot(self, unsaved: Records) -> Records:
        self._snapshot_number += 1
        snapshot = unsaved.copy_rows()
        snapshot.put_section(Section.SNAPSHOT_NUMBER, self._snapshot_number)
        return snapshot

    def _run_call(self, function: Callable[[], T], on_wait: OnWait = lambda: QUICK_IO_TIMEOUT_S) -> T:
        if self._is_timeout_disabled:
            return function()
        if self._database_worker.is_busy and not self.is_closing:
            on_wait()
            raise StorageError(f"cannot access {self._path}: an earlier call has not completed")
        future, timeout_s = self._database_worker.submit_call(function), DISK_TIMEOUT_S * 2**self._timeout_count
        delay_s = waited_s = QUICK_IO_TIMEOUT_S  # A clock would also count a suspend of the process.
        while not wait([future], delay_s).done:
            delay_s = on_wait()
            if waited_s >= timeout_s and not self.is_closing:
                self._timeout_count += 1
                raise StorageError(f"cannot access {self._path}: the disk has not responded within {timeout_s:.0f} s")
            waited_s += delay_s
        self._timeout_count = 0
        return future.result()
