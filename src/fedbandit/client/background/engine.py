"""One step of a store's background work: persist, plan, seal, and exchange one request with the coordinator.

Invariants:
- While the commit of a seal or of a reply is outstanding, only views are requested, and they only withhold offers.
- Each commit holds a snapshot of the whole state, so a shared decision leaves the unsealed set in the transaction
  that seals it. Snapshots are taken on a fixed grid, after replies, and before a padding that delays the grid, so the
  set of decisions that survives a crash depends on no outcome.
- Before a network operation, whether a step refreshes or saves the learner, checkpoints or commits is
  public, and none of that work branches on an outcome or on the noise. Only the rows of newly reported
  outcomes differ. To hide those microseconds, a step uses only the time at which it started or got its reply, and no
  step or network operation follows before `padding_end_s`.
- The coordinator chooses when a held request ends, and could end it during a step whose length it wants to measure.
  That end is therefore dated by the previous snapshot on the grid, and the next request waits for the next one.
  If the padding covers that snapshot, it gets a step of its own, and the request waits for the one after it.
"""

import math
import random
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass

from fedbandit.client.budget.accountant import Accountant
from fedbandit.client.budget.sealed_increments import IncrementTable
from fedbandit.client.budget.sealing import build_increment, load_mask
from fedbandit.client.decisions.decider import Decider
from fedbandit.client.decisions.decision_log import DecisionLog
from fedbandit.client.decisions.open_decisions import BLOCK_ENTRY_COUNT, MAX_ENTRY_COUNT, MAX_OPEN_BLOCK_COUNT
from fedbandit.client.decisions.shared_decisions import SharedDecision, sum_evidence
from fedbandit.client.http.transport import HoldingTransport, Transport, TransportError
from fedbandit.client.offers.blocklist import Blocklist
from fedbandit.client.offers.views import load_latest_catalogue, load_view
from fedbandit.client.results import ReachedLimit, SaveProgress, StoreStatus
from fedbandit.client.storage.copy_detector import CopyDetector
from fedbandit.client.storage.file_task import FileTask
from fedbandit.client.storage.recall_file import RecallFile
from fedbandit.client.storage.records import Records, Section
from fedbandit.client.storage.state_writer import StateWriter
from fedbandit.client.sync.download_schedule import DownloadSchedule
from fedbandit.client.sync.exchanger import Exchanger, Result
from fedbandit.client.sync.failover import Failover
from fedbandit.client.sync.recall_poller import RecallPoller
from fedbandit.client.sync.synchronizer import Synchronizer
from fedbandit.client.sync.uploader import Uploader
from fedbandit.client.timeline import Timeline
from fedbandit.learning.store.planner import Seal, StorePlanner
from fedbandit.privacy.budget import convert_to_epsilon
from fedbandit.privacy.noise import Sampler
from fedbandit.privacy.padding import find_next_slot_s, pad_running_time
from fedbandit.protocol.clock import DAY_S, Clock
from fedbandit.protocol.errors import ConfigurationError, StorageError
from fedbandit.protocol.messages import RESERVE_PATH
from fedbandit.protocol.store_config import StoreConfig

PERSIST_INTERVAL_REAL_S = 0.9
MAX_SLOT_DELAY_REAL_S = 0.07
"""With `PERSIST_INTERVAL_REAL_S` and a commit, it is below a second."""
CHECKPOINT_INTERVAL_REAL_S = 30.0
MAX_SAVE_DELAY_REAL_S = 10.0
"""After so long without a saved snapshot, the status reports it, whatever the cause."""
DECISION_LOG_CLOSE_TIMEOUT_S = 5.0
BLOCKLIST_START_TIMEOUT_S = 5.0
PLAN_INTERVAL_S = 20.0
MIN_PLAN_INTERVAL_REAL_S = 0.1
STEP_PADDING_REAL_S = 0.05
STEP_PADDING_PER_OFFER_REAL_S = 2e-5
"""With `STEP_PADDING_REAL_S`, at least three times a snapshot that refreshes the learner."""
VIEW_PADDING_REAL_S = 0.05
VIEW_PADDING_PER_OFFER_REAL_S = 4e-5
"""Added for a view, which is decoded, and refreshes the learner once for its recalls and once for itself."""
STEP_PADDING_PER_BLOCK_REAL_S = 4e-6
"""Twice a snapshot's time per block of checkouts with an open window. One long window keeps all blocks open."""
STEP_PADDING_PER_REPLY_BYTE_REAL_S = 5e-7
"""Over twice the time to decode and save a byte, so that a large reply cannot move a step's end to the padding's."""


@dataclass(frozen=True, slots=True, kw_only=True)
class Dependencies:
    clock: Clock
    transport: Transport
    recall_poller: RecallPoller | None
    recall_file: RecallFile
    create_sampler: Callable[[], Sampler]
    random_source: random.Random
    create_planner: Callable[[bytes | None], StorePlanner]
    """Takes the planner's saved state, if there is one."""
    uploader_class: type[Uploader]
    copy_detector: CopyDetector
    blocklist: Blocklist
    decision_log: DecisionLog | None
    is_threaded: bool
    """If False, the caller runs the steps at its own pace."""
    has_file_workers: bool
    """If False, the steps access files directly."""
    get_report_lag_real_s: Callable[[], float]


class Engine:
    """Only `decider` and `get_status` may be used from other threads. Times are elapsed times."""

    def __init__(
        self, config: StoreConfig, dependencies: Dependencies, saved: Records, database: StateWriter | StorageError
    ) -> None:
        """`database` is the error if the state is unreadable. Then only recalls are saved, and nothing is uploaded."""
        saved_store_id = saved.decode_section(Section.STORE_ID, str)
        if saved_store_id not in (None, config.store_id):
            raise ConfigurationError(
                f"the state directory belongs to store {saved_store_id!r}, not {config.store_id!r}"
            )
        self._config = config
        self._mask = load_mask(config.privacy)
        self._dependencies = dependencies
        self._sampler = dependencies.create_sampler()
        self._clock = clock = dependencies.clock
        self._database = None if isinstance(database, StorageError) else database
        self._storage_error = f"{database}; nothing is saved or uploaded" if self._database is None else None
        self._write_error: StorageError | None = None
        self._instance_id = secrets.token_hex(8)
        self._started_count = self._written_count = self._synced_count = 0
        self._snapshot_s, self._saved_real_s = -math.inf, time.monotonic()
        self._checkpoint_error: str | None = None
        self._unsaved = Records() if self._database is None else self._database.recovered
        self._is_durable_commit_due = bool(self._unsaved.tables)
        self._unsaved.put_section(Section.STORE_ID, config.store_id)
        log_path = b"" if dependencies.decision_log is None else bytes(dependencies.decision_log.path)
        if log_path != (saved.decode_section(Section.DECISION_LOG_PATH, bytes) or b""):
            self._unsaved.put_section(Section.DECISION_LOG_PATH, log_path)
        self.reply_descriptor: int | None = None
        """When it is readable, the next step is due."""
        self.padding_end_s = -math.inf
        self._padding_real_s = 0.0
        self._is_snapshot_deferred = False
        self._timeline = Timeline(clock, saved)
        self._next_persist_s = self._next_checkpoint_s = self._timeline.get_elapsed_s()
        charges = Records()
        if self._database is not None and saved_store_id is None:
            charges = self._database.charge_backup.load_charges(config.store_id)
            saved.apply_changes(charges)
            self._unsaved.apply_changes(charges)
        self._saved_poll_state: tuple[object, object] | None = None
        self._saved_grant_state: tuple[int, int] | None = None
        self._accountant = Accountant(config.privacy, saved, self._unsaved)
        increments = IncrementTable(self._database, self._unsaved)
        self._uploader = dependencies.uploader_class(config, self._accountant, increments, saved, self._unsaved)
        self._acknowledged_sequence = self._uploader.acknowledged_sequence
        """As of the view that decisions use."""
        is_original = dependencies.copy_detector.verify_marker(saved)
        if is_original is False:
            self._uploader.mark_as_copy()
        if charges.tables:
            self._uploader.mark_as_rebuilt()
        if self._is_durable_commit_due:  # The recovered records can hold a seal, which needs a new marker.
            dependencies.copy_detector.expire_marker()
        view = load_view(saved)
        is_threaded = dependencies.has_file_workers
        self._blocklist_task = FileTask("fedbandit-blocklist", self._reload_blocklist, is_threaded=is_threaded)
        self._log_task = FileTask("fedbandit-decision-log", self._write_decision_log, is_threaded=is_threaded)
        self._recall_task = FileTask("fedbandit-recall-file", self._save_recalls, is_threaded=is_threaded)
        first_read = self._blocklist_task.run_first_time(dependencies.blocklist.reload_file, BLOCKLIST_START_TIMEOUT_S)
        if is_read_late := not first_read.done():
            dependencies.blocklist.mark_unreadable("the read does not return")
        self.decider = Decider(
            store_id=config.store_id,
            catalogue=config.catalogue,
            view=view,
            planner=dependencies.create_planner(saved.decode_section(Section.PLAN, bytes)),
            timeline=self._timeline,
            accountant=self._accountant,
            saved=saved,
            is_original=bool(is_original),
            blocklist=dependencies.blocklist,
            decision_log=dependencies.decision_log,
        )
        if is_read_late:
            first_read.add_done_callback(lambda _: self.decider.apply_blocklist())
        self._failover = Failover(config.replica_urls, dependencies.random_source, clock.scale)
        self.synchronizer = Synchronizer(
            config.store_id,
            is_masking=config.privacy.aggregator_key is not None,
            uploader=self._uploader,
            accountant=self._accountant,
            failover=self._failover,
            schedule=DownloadSchedule(
                clock,
                config.min_download_interval_s,
                can_hold=config.download_mode == "held" and isinstance(dependencies.transport, HoldingTransport),
            ),
            timeline=self._timeline,
            view=view,
            latest_catalogue=load_latest_catalogue(saved, view, dependencies.recall_file.load_catalogue()),
            unsaved=self._unsaved,
            discard_evidence=self._discard_evidence,
            is_budget_exhausted=self._is_budget_exhausted,
        )
        self.exchanger = Exchanger(dependencies.transport, self.synchronizer, self._timeline)
        self._recall_offers()

    def run_step(self, on_wait: Callable[[], int | None]) -> float:
        """Do the work that is due, and return the campaign seconds until the next step."""
        now_s = self._timeline.get_elapsed_s()
        self.reply_descriptor = None
        if now_s < self.padding_end_s:
            return self.padding_end_s - now_s
        self._padding_real_s = self._get_step_padding_real_s()
        if self._is_snapshot_deferred:
            return self._take_deferred_snapshot(now_s)
        if self._is_disconnection_due(now_s):
            self.exchanger.close_connection()
        held_result = None
        try:
            if held_result := self.exchanger.poll_held_request(now_s, on_wait):
                now_s = held_result.end_s
                previous_slot_s = self._find_snapshot_after_s(now_s) - PERSIST_INTERVAL_REAL_S * self._clock.scale
                self._handle_result(held_result, max(previous_slot_s, held_result.request.sent_s))
            else:
                if self._get_next_request_s() <= now_s:
                    now_s = self._exchange_request(now_s, on_wait)
                self._advance_plan(now_s)
        finally:  # An error that repeats in the work above must not stop outcomes from being saved.
            end_s = self._finish_step(now_s)
            if held_result:
                self._is_snapshot_deferred = self.padding_end_s > self._next_persist_s
                self.padding_end_s = max(self.padding_end_s, self._next_persist_s)
        self.reply_descriptor = self.exchanger.get_reply_descriptor()
        next_step_s = min(self._get_next_request_s(), self._next_persist_s)
        if self._is_disconnection_due(now_s):
            next_step_s = now_s
        if self.decider.unsealed_count and self._get_earliest_seal_s() <= now_s:
            next_step_s = min(next_step_s, now_s + max(PLAN_INTERVAL_S, MIN_PLAN_INTERVAL_REAL_S * self._clock.scale))
        return max(next_step_s, self.padding_end_s) - end_s

    def persist_during_request(self) -> None:
        now_s = self._timeline.get_elapsed_s()
        if now_s >= self._next_persist_s:
            with pad_running_time(self._padding_real_s):
                self._persist_if_due(now_s)

    def commit_final_state(self) -> None:
        """Raise `StorageError` if the write fails."""
        try:
            self._commit_state(self._timeline.get_elapsed_s(), is_durable=True)
        finally:
            self._blocklist_task.close()
            self._recall_task.close()
            log = self._dependencies.decision_log
            if log is not None and not self._log_task.run_last_time(DECISION_LOG_CLOSE_TIMEOUT_S):
                log.report_blocked_write()
        if self._database is None:
            raise StorageError(f"the changes since the start are lost: {self._storage_error}")
        if self._write_error is not None:
            raise StorageError(f"the changes since the last successful write are lost: {self._write_error}")

    def get_save_progress(self) -> SaveProgress:
        return SaveProgress(self._instance_id, self._started_count, self._written_count, self._synced_count)

    def get_status(self) -> StoreStatus:
        # Read before the view, which `_commit_state` publishes first.
        acknowledged_sequence = self._acknowledged_sequence
        pending = self._uploader.pending
        latest_sequence = self._uploader.acknowledged_sequence if pending is None else pending.sequence
        accountant, view = self._accountant, self.decider.view
        reached_limit, traffic = accountant.find_reached_limit(self.decider.plan_cost), self.decider.traffic
        decision_log = self._dependencies.decision_log
        timeline = self._timeline
        storage_error = self._storage_error or self._checkpoint_error or self._describe_save_delay()
        errors = (
            storage_error,
            self.synchronizer.last_error,
            accountant.error,
            None if view is None else view.model_error,
            self._dependencies.blocklist.error,
            *self.decider.describe_withholding(),
            None if decision_log is None else decision_log.error,
        )
        return StoreStatus(
            store_id=self._config.store_id,
            view_version=None if view is None else view.version,
            view_age_s=None if view is None else timeline.get_elapsed_s() - view.confirmed_s + timeline.missing_s,
            epsilon_spent=convert_to_epsilon(accountant.period_cost),
            epsilon_limit=convert_to_epsilon(accountant.period_limit),
            lifetime_epsilon=convert_to_epsilon(accountant.lifetime_customer_cost),
            lifetime_cost=accountant.lifetime_cost,
            period_cost=accountant.period_cost,
            period_limit=accountant.period_limit,
            remaining_cost=accountant.keyless_budget_left,
            is_budget_exhausted=self._is_budget_exhausted(),
            reached_limit=reached_limit,
            pending_sequence=latest_sequence if latest_sequence > acknowledged_sequence else None,
            acknowledged_sequence=acknowledged_sequence,
            decision_count=traffic.checkout_count,
            shared_decision_count=traffic.shared_decision_count,
            keyless_shared_decision_count=traffic.keyless_shared_decision_count,
            unreleased_decision_count=self.decider.unsealed_count,
            late_redemption_count=self.decider.late_redemption_count,
            last_error="; ".join(filter(None, errors)) or None,
            storage_error=storage_error,
        )

    def _is_budget_exhausted(self) -> bool:
        """Each download has it, so it must depend on no outcome and no eligibility."""
        reached_limit, traffic = self._accountant.find_reached_limit(self.decider.plan_cost), self.decider.traffic
        if reached_limit is ReachedLimit.KEYLESS_ACCOUNT:
            return traffic.lacks_unspent_keys or not traffic.has_recent_keys
        return reached_limit is not None

    def _take_deferred_snapshot(self, now_s: float) -> float:
        """Return the campaign seconds until the next step."""
        self._is_snapshot_deferred = False
        end_s = self._finish_step(now_s)
        self.padding_end_s = self._find_snapshot_after_s(self.padding_end_s)
        return self.padding_end_s - end_s

    def _finish_step(self, now_s: float) -> float:
        """Save what cannot wait for the end of the padding, set `padding_end_s`, and return the current time."""
        self._persist_if_due(now_s)
        padding_s = self._padding_real_s * self._clock.scale
        if now_s + padding_s > self._next_persist_s + MAX_SLOT_DELAY_REAL_S * self._clock.scale:
            self._poll_blocklist()
            if self._snapshot_s < now_s:
                self._commit_state(now_s, is_durable=False)
        end_s = self._timeline.get_elapsed_s()
        self.padding_end_s = find_next_slot_s(now_s, padding_s, end_s)
        return end_s

    def _find_snapshot_after_s(self, time_s: float) -> float:
        return find_next_slot_s(self._next_persist_s, PERSIST_INTERVAL_REAL_S * self._clock.scale, time_s)

    def _describe_save_delay(self) -> str | None:
        delay_s = time.monotonic() - self._saved_real_s
        is_late = self._dependencies.is_threaded and delay_s > MAX_SAVE_DELAY_REAL_S
        return f"the background thread has saved nothing for {delay_s:.0f} s" if is_late else None

    def _persist_if_due(self, now_s: float) -> None:
        if now_s >= self._next_persist_s:
            try:
                self._start_slot(now_s)
            finally:
                self._commit_state(now_s, is_durable=False)

    def _start_slot(self, now_s: float) -> None:
        self._next_persist_s = self._find_snapshot_after_s(now_s)
        self._timeline.follow_wall_clock()
        self._recall_offers()
        self._renew_budget()
        self._poll_blocklist()

    def _poll_blocklist(self) -> None:
        self._blocklist_task.run_unless_busy()
        if self._blocklist_task.is_blocked and self._dependencies.blocklist.mark_unreadable("the read does not return"):
            self.decider.apply_blocklist()

    def _renew_budget(self) -> None:
        """A period lasts until its pending increment is settled, or the next one would carry two budgets."""
        if self._uploader.pending is None:
            self._accountant.renew_budget(self._timeline.get_proven_s())

    def _reload_blocklist(self) -> None:
        if self._dependencies.blocklist.reload_file():
            self.decider.apply_blocklist()

    def _save_recalls(self) -> None:
        """For a store without a database, whose commits would do it."""
        if (latest := self.synchronizer.latest_catalogue) is not None:
            self._dependencies.recall_file.save_catalogue(latest, is_durable=True, served=self._config.catalogue)

    def _write_decision_log(self) -> None:
        assert self._dependencies.decision_log is not None
        self._dependencies.decision_log.write_events()

    def _take_snapshot(self, now_s: float) -> None:
        self._started_count += 1
        self._snapshot_s = max(self._snapshot_s, now_s)  # `now_s` can be from before a wait for the disk.
        self.decider.save_state(self._snapshot_s, self._unsaved)
        if (log := self._dependencies.decision_log) is not None:
            self._log_task.run_unless_busy()
            if self._log_task.is_blocked:
                log.report_blocked_write()

    def _persist_during_disk_wait(self) -> float:
        """Return the real seconds until the next snapshot."""
        assert self._database is not None
        if (now_s := self._timeline.get_elapsed_s()) >= self._next_persist_s:
            if (poller := self._dependencies.recall_poller) is not None:
                is_exhausted = self._is_budget_exhausted()
                poller.count_blocked_slot(now_s, self._failover.replica_url, is_budget_exhausted=is_exhausted)
            self._start_slot(now_s)
            self._take_snapshot(now_s)
        if self._database.write_overflow(self._unsaved):
            self._saved_real_s = time.monotonic()
        return self._clock.to_real_s(max(0.0, self._next_persist_s - self._timeline.get_elapsed_s()))

    def _commit_state(self, now_s: float, *, is_durable: bool) -> None:
        self._is_durable_commit_due |= is_durable
        self._take_snapshot(now_s)
        is_checkpoint_due = now_s >= self._next_checkpoint_s
        if is_checkpoint_due:
            self._next_checkpoint_s = now_s + CHECKPOINT_INTERVAL_REAL_S * self._clock.scale
        # Not with every commit: a late outcome causes one, and the saved time can shift the schedule after a reboot.
        # Before a request it forces a commit, whose running time would otherwise show that late outcome.
        is_request_near = self._clock.to_real_s(self._get_next_request_s() - now_s) <= PERSIST_INTERVAL_REAL_S
        if self._is_durable_commit_due or is_request_near or is_checkpoint_due:
            self._timeline.save_state(self._unsaved)
        if not self._unsaved.tables:
            if self._database is not None:
                self._written_count, self._saved_real_s = self._started_count, time.monotonic()
            return
        if self._database is None:
            self._unsaved.tables.clear()
            self._recall_task.run_unless_busy()
        else:
            if is_checkpoint_due:  # Before the commit, or an outcome could decide which step syncs the log's header.
                self._checkpoint_log(self._database)
            snapshot_count, on_wait = self._started_count, self._persist_during_disk_wait
            grant_state = self._uploader.grant_state
            try:
                self._database.commit_records(
                    self._unsaved,
                    on_wait,
                    is_durable=self._is_durable_commit_due,
                    latest_catalogue=self.synchronizer.latest_catalogue,
                    served_catalogue=(self.decider.view or self._config).catalogue,
                    saves_charges=grant_state not in (None, self._saved_grant_state),
                )
            except StorageError as error:
                self._write_error, self._checkpoint_error = error, None
                self._storage_error = f"{error}; no increment is uploaded until a write succeeds"
                return
            self._storage_error = self._write_error = None
            self._saved_grant_state = grant_state
            self._written_count, self._saved_real_s = snapshot_count, time.monotonic()
            if self._is_durable_commit_due:
                self._synced_count = snapshot_count
        self._is_durable_commit_due = False
        view = self.synchronizer.view
        if view is not None and view is not self.decider.view:
            self.decider.set_view(view)
            self._acknowledged_sequence = self._uploader.acknowledged_sequence
            self._schedule_download(view.confirmed_s)

    def _checkpoint_log(self, database: StateWriter) -> None:
        try:
            if database.checkpoint_log(self._persist_during_disk_wait):
                self._synced_count = self._written_count
            self._checkpoint_error = None
        except StorageError as error:
            self._checkpoint_error = f"{error}; the latest outcomes may not survive a power cut"

    def _schedule_download(self, since_s: float) -> None:
        delay_s = self.decider.draw_download_delay_s(since_s)
        self.synchronizer.schedule.schedule_download(since_s, delay_s, is_model_early=self.decider.can_download_early)

    def _is_disconnection_due(self, now_s: float) -> bool:
        return self.exchanger.is_disconnection_due(max(now_s, self._get_next_request_s()))

    def _get_step_padding_real_s(self, *, has_view: bool = False) -> float:
        view = self.synchronizer.view
        catalogue = self._config.catalogue if view is None else view.catalogue
        model_offer_count = 0 if view is None or view.model is None else len(view.model.offer_numbers)
        # The actual number of blocks includes those of offline decisions, and so depends on eligibility.
        traffic = self.decider.traffic
        entries_per_checkout = self.decider.max_receipt_offer_count
        open_entry_count = entries_per_checkout * traffic.checkouts_per_day * self.decider.max_window_s / DAY_S
        entry_count = min(entries_per_checkout * traffic.checkout_count, max(MAX_ENTRY_COUNT, open_entry_count))
        block_count = min(entry_count // BLOCK_ENTRY_COUNT, MAX_OPEN_BLOCK_COUNT)
        offer_count = max(len(catalogue.offers), model_offer_count, self.decider.learner_offer_count)
        return (
            STEP_PADDING_REAL_S
            + STEP_PADDING_PER_OFFER_REAL_S * offer_count
            + STEP_PADDING_PER_BLOCK_REAL_S * block_count
            + has_view * (VIEW_PADDING_REAL_S + VIEW_PADDING_PER_OFFER_REAL_S * offer_count)
        )

    def _is_commit_outstanding(self) -> bool:
        return self._is_durable_commit_due or self._write_error is not None

    def _get_next_request_s(self) -> float:
        return self.exchanger.get_next_request_s(can_upload=not self._is_commit_outstanding())

    def _get_earliest_seal_s(self) -> float:
        can_seal = self.synchronizer.is_online and self._storage_error is None
        return self._uploader.next_seal_s if can_seal else math.inf

    def _exchange_request(self, now_s: float, on_wait: Callable[[], int | None]) -> float:
        """Return the time at which the reply arrived, the request failed, or it was left with the replica."""
        result = self.exchanger.send_request(now_s, on_wait, can_upload=not self._is_commit_outstanding())
        if result is None:
            return self._timeline.get_elapsed_s()
        self._handle_result(result, result.end_s)
        return result.end_s

    def _handle_result(self, result: Result, now_s: float) -> None:
        request = result.request
        if isinstance(result.reply, TransportError):
            self.synchronizer.handle_failure(request, str(result.reply), now_s)
            return
        (status, body), change_count = result.reply, self._unsaved.change_count
        self.synchronizer.handle_reply(request, status, body, now_s)
        if self._dependencies.recall_poller is not None and request.sealed is None:
            self._dependencies.recall_poller.record_download(now_s)
        self._recall_offers()
        has_changes = self._unsaved.change_count != change_count  # Earlier rows can be outcomes from a disk wait.
        padding_real_s = self._get_step_padding_real_s(has_view=has_changes and request.path != RESERVE_PATH)
        self._padding_real_s = max(self._padding_real_s, padding_real_s)
        self._padding_real_s += STEP_PADDING_PER_REPLY_BYTE_REAL_S * len(body)
        if has_changes:
            self._commit_state(result.end_s, is_durable=True)
        if self._is_commit_outstanding():  # After a restart, the version of an unsaved view would go backward.
            view = self.synchronizer.view
            self._schedule_download(max(request.sent_s, -math.inf if view is None else view.confirmed_s))

    def _recall_offers(self) -> None:
        poller = self._dependencies.recall_poller
        candidates = (self.synchronizer.latest_catalogue, None if poller is None else poller.latest_catalogue)
        if (latest := max(filter(None, candidates), key=lambda each: each.version, default=None)) is not None:
            self.decider.recall_offers(latest)
            # The synchronizer saves its own, and thereby replaces a newer one of the poller.
            if latest is not candidates[0] and (state := (latest.catalogue, candidates[0])) != self._saved_poll_state:
                self._saved_poll_state = state
                self._unsaved.put_section(Section.LATEST_CATALOGUE, latest)

    def _advance_plan(self, now_s: float) -> None:
        earliest_seal_s = self._get_earliest_seal_s()
        lag_s, can_save = self._dependencies.get_report_lag_real_s() * self._clock.scale, self._database is not None
        planned_seal = self.decider.advance_plan(now_s, earliest_seal_s, can_save=can_save, report_lag_s=lag_s)
        if planned_seal is not None and now_s >= earliest_seal_s:
            self._seal_increment(*planned_seal, now_s)

    def _seal_increment(self, seal: Seal, decisions: list[SharedDecision], now_s: float) -> None:
        """A budget can fall and a cost can rise during a plan, so each account is checked again."""
        self._renew_budget()  # An increment can be pending at the start of every slot.
        accountant, cost = self._accountant, seal.count_cost + seal.sum_cost
        evidence = sum_evidence(decisions, seal.offer_ids, lambda key: accountant.get_budget_left(key) >= cost)
        if evidence is None or cost < accountant.min_cost:
            return
        campaign_s = now_s + self._timeline.campaign_offset_s
        increment = build_increment(
            evidence,
            seal,
            store_id=self._config.store_id,
            sequence=self._uploader.next_sequence,
            campaign_s=campaign_s,
            checkouts_per_day=self.decider.traffic.checkouts_per_day,
            sampler=self._sampler,
            random_source=self._dependencies.random_source,
            mask=self._mask,
        )
        self._is_durable_commit_due = True
        self._dependencies.copy_detector.expire_marker()
        self._uploader.seal_increment(increment, evidence.key_hashes, campaign_s)
        self._commit_state(now_s, is_durable=True)

    def _discard_evidence(self) -> None:
        """Another copy of this store may exist. If it was made from this memory, it has the same unused draws."""
        self.decider.discard_evidence()
        self._sampler = self._dependencies.create_sampler()
