"""Snapshots of a store's state, their commits, and the errors of those.

Invariants:
- Each commit holds a snapshot of the whole state, so a shared decision leaves the unsealed set in the transaction that
  seals it.
- A snapshot is deferred only while the event journal is being written, and whether it is depends on no outcome.
"""

import math
import secrets
import time

from fedbandit.client.background.components import Components
from fedbandit.client.decisions.open_decisions import BLOCK_ENTRY_COUNT
from fedbandit.client.results import SaveProgress
from fedbandit.client.storage.file_task import FileTask
from fedbandit.client.storage.state_writer import OnWait, StateWriter
from fedbandit.protocol.errors import StorageError

CHECKPOINT_INTERVAL_REAL_S = 30.0
SNAPSHOT_INTERVAL_REAL_S = 10.0
"""While the journal works. A commit takes more CPU time and writes more bytes than all else in a slot."""
MAX_CHECKPOINT_INTERVAL_REAL_S = 300.0
"""The log of such rare commits grows slowly. A durable commit then syncs it, with one fsync in place of three."""
MAX_SAVE_DELAY_REAL_S = 10.0
"""After so long without a saved snapshot, the status reports it, whatever the cause."""
DECISION_LOG_CLOSE_TIMEOUT_S = 5.0


class Committer:
    """Only `get_save_progress` and `describe_error` may be used from other threads. Times are elapsed times."""

    def __init__(self, store: Components) -> None:
        self._store = store
        self.storage_error = None if store.open_error is None else f"{store.open_error}; nothing is saved or uploaded"
        self.is_durable_commit_due = store.has_recovered_records or bool(store.dependencies.journal.events)
        self.snapshot_s = -math.inf
        self._write_error: StorageError | None = None
        self._checkpoint_error: str | None = None
        self._instance_id = secrets.token_hex(8)
        self._started_count = self._written_count = self._synced_count = 0
        self._saved_real_s = time.monotonic()
        self._next_checkpoint_s = self._latest_checkpoint_s = self._next_sync_s = -math.inf
        self._has_deferred_since_sync = False
        self._next_snapshot_s = -math.inf
        self._snapshot_checkout_count = self._journaled_count = 0
        self._deferred_snapshot = (0, 0)
        """The last one's `started_count`, and the journal's position that replaces it."""
        self._journal_write_counts = (0, 0)
        """At the last two slots. The last alone can be too recent for a write to have followed it."""
        self._saved_grant_state: tuple[int, int] | None = None
        is_threaded = store.dependencies.has_file_workers
        self._log_task = FileTask("fedbandit-decision-log", self._write_decision_log, is_threaded=is_threaded)
        self._recall_task = FileTask("fedbandit-recall-file", self._save_recalls, is_threaded=is_threaded)

    @property
    def is_commit_outstanding(self) -> bool:
        return self.is_durable_commit_due or self._write_error is not None

    def get_save_progress(self) -> SaveProgress:
        written_count = max(self._written_count, self._get_journaled_count())
        return SaveProgress(self._instance_id, self._started_count, written_count, self._synced_count)

    def describe_error(self) -> str | None:
        return self.storage_error or self._checkpoint_error or self._describe_save_delay()

    def defer_snapshot(self, now_s: float) -> bool:
        """Call it once in each slot. Return False if the slot needs a commit."""
        store, journal = self._store, self._store.dependencies.journal
        earlier_count, last_count = self._journal_write_counts
        self._journal_write_counts = (last_count, journal.write_count)
        if (
            now_s >= self._next_snapshot_s
            or journal.write_count == earlier_count
            or journal.error is not None
            or self.is_commit_outstanding
            or store.unsaved.tables
            or store.decider.quotas.is_renewal_due()
            or store.decider.traffic.checkout_count - self._snapshot_checkout_count >= BLOCK_ENTRY_COUNT
        ):
            return False
        store.decider.advance_time(now_s)
        next_checkpoint_s = now_s + CHECKPOINT_INTERVAL_REAL_S * store.timeline.clock.scale
        self._next_checkpoint_s, self._has_deferred_since_sync = min(next_checkpoint_s, self._latest_checkpoint_s), True
        self._journaled_count, self._saved_real_s = self._get_journaled_count(), time.monotonic()
        self._started_count += 1
        self._deferred_snapshot = (self._started_count, journal.get_end_position())
        return True

    def take_snapshot(self, now_s: float) -> None:
        self._started_count += 1
        self._next_snapshot_s, self._snapshot_checkout_count = -math.inf, self._store.decider.traffic.checkout_count
        self.snapshot_s = max(self.snapshot_s, now_s)  # `now_s` can be from before a wait for the disk.
        if (log := self._store.dependencies.decision_log) is not None:
            log.save_state(self._store.unsaved)
        self._store.decider.save_state(self.snapshot_s, self._store.unsaved)
        if log is not None:
            self._log_task.run_unless_busy()
            if self._log_task.is_blocked:
                log.report_blocked_write()

    def commit_state(self, now_s: float, on_wait: OnWait, *, is_request_near: bool) -> bool:
        """Take a snapshot and commit it. Return False if that fails, or if nothing has changed."""
        store, journal = self._store, self._store.dependencies.journal
        self.take_snapshot(now_s)
        if store.database is not None and store.decider.quotas.is_renewal_due():
            store.decider.quotas.prepare_leases(store.unsaved, now_s)
            store.dependencies.copy_detector.expire_marker()
            self.is_durable_commit_due = True
        is_checkpoint_due = now_s >= self._next_checkpoint_s
        self._schedule_commits(now_s, is_checkpoint_due)
        # Not with every commit: a late outcome causes one, and the saved time can shift the schedule after a reboot.
        # Before a request it forces a commit, whose running time would otherwise show that late outcome.
        if self.is_durable_commit_due or is_request_near or is_checkpoint_due:
            store.timeline.save_state(store.unsaved)
        if not store.unsaved.tables:
            if store.database is not None:
                self._written_count, self._saved_real_s = self._started_count, time.monotonic()
            return False
        if store.database is None:
            store.unsaved.tables.clear()
            journal.confirm_commit(journal.snapshot_position)
            self._recall_task.run_unless_busy()
        else:
            if is_checkpoint_due:  # Before the commit, or an outcome could decide which step syncs the log's header.
                self._checkpoint_log(store.database, on_wait)
            snapshot_count, grant_state = self._started_count, store.uploader.grant_state
            journal_position = journal.snapshot_position
            try:
                store.database.commit_records(
                    store.unsaved,
                    on_wait,
                    is_durable=self.is_durable_commit_due,
                    latest_catalogue=store.synchronizer.latest_catalogue,
                    served_catalogue=(store.decider.view or store.config).catalogue,
                    saves_charges=grant_state not in (None, self._saved_grant_state),
                )
            except StorageError as error:
                self._write_error, self._checkpoint_error = error, None
                self.storage_error = f"{error}; no increment is uploaded until a write succeeds"
                return False
            self.storage_error = self._write_error = None
            self._saved_grant_state = grant_state
            journal.confirm_commit(journal_position)
            self._written_count, self._saved_real_s = snapshot_count, time.monotonic()
            if self.is_durable_commit_due:
                self._synced_count = snapshot_count
                journal.confirm_sync()
            if store.decider.quotas.activate_leases():
                store.synchronizer.schedule.request_download()
        self.is_durable_commit_due = False
        return True

    def write_overflow(self) -> None:
        """Call it while a commit waits for the disk."""
        assert self._store.database is not None
        if self._store.database.write_overflow(self._store.unsaved):
            self._saved_real_s = time.monotonic()

    def close(self) -> None:
        self._store.dependencies.journal.close()
        self._recall_task.close()
        log = self._store.dependencies.decision_log
        if log is not None and not self._log_task.run_last_time(DECISION_LOG_CLOSE_TIMEOUT_S):
            log.report_blocked_write()

    def check_last_commit(self) -> None:
        """Raise `StorageError` if it has failed."""
        if self._store.database is None:
            raise StorageError(f"the changes since the start are lost: {self.storage_error}")
        if self._write_error is not None:
            raise StorageError(f"the changes since the last successful write are lost: {self._write_error}")

    def _schedule_commits(self, now_s: float, is_checkpoint_due: bool) -> None:
        """A checkpoint syncs only the commits before it, so a durable commit syncs the events of deferred snapshots."""
        scale = self._store.timeline.clock.scale
        if is_checkpoint_due:
            self._next_checkpoint_s = now_s + CHECKPOINT_INTERVAL_REAL_S * scale
            self._latest_checkpoint_s = now_s + MAX_CHECKPOINT_INTERVAL_REAL_S * scale
        if self._has_deferred_since_sync and (is_checkpoint_due or now_s >= self._next_sync_s):
            self.is_durable_commit_due = True
        if is_checkpoint_due or self.is_durable_commit_due:
            self._next_sync_s, self._has_deferred_since_sync = now_s + CHECKPOINT_INTERVAL_REAL_S * scale, False
        if self._store.dependencies.decision_log is None:  # A replay repeats events in a log that it cannot read back.
            self._next_snapshot_s = min(now_s + SNAPSHOT_INTERVAL_REAL_S * scale, self._next_sync_s)

    def _get_journaled_count(self) -> int:
        count, position = self._deferred_snapshot
        return count if self._store.dependencies.journal.written_position >= position else self._journaled_count

    def _checkpoint_log(self, database: StateWriter, on_wait: OnWait) -> None:
        try:
            if database.checkpoint_log(on_wait):
                self._synced_count = self._written_count
                self._store.dependencies.journal.confirm_sync()
            self._checkpoint_error = None
        except StorageError as error:
            self._checkpoint_error = f"{error}; the latest outcomes may not survive a power cut"

    def _describe_save_delay(self) -> str | None:
        delay_s = time.monotonic() - self._saved_real_s
        is_late = self._store.dependencies.is_threaded and delay_s > MAX_SAVE_DELAY_REAL_S
        return f"the background thread has saved nothing for {delay_s:.0f} s" if is_late else None

    def _save_recalls(self) -> None:
        """For a store without a database, whose commits would do it."""
        if (latest := self._store.synchronizer.latest_catalogue) is not None:
            self._store.dependencies.recall_file.save_catalogue(
                latest, is_durable=True, served=self._store.config.catalogue
            )

    def _write_decision_log(self) -> None:
        assert self._store.dependencies.decision_log is not None
        self._store.dependencies.decision_log.write_events()
