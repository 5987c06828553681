"""One step of a store's background work: persist, plan, seal, and exchange one request with the coordinator.

Invariants:
- While the commit of a seal or of a reply is outstanding, only views are requested, and they only withhold offers.
- Snapshots are taken in slots of a fixed grid, after replies, and before a padding that delays the grid, so the set of
  shared decisions that survives a crash depends on no outcome.
- Before a network operation, whether a step refreshes or saves the learner, checkpoints or commits is
  public, and none of that work branches on an outcome or on the noise. Only the rows of newly reported
  outcomes differ. To hide those microseconds, a step uses only the time at which it started or got its reply, and no
  step or network operation follows before `padding_end_s`.
- The coordinator chooses when a held request ends, and could end it during a step whose length it wants to measure.
  That end is therefore dated by the previous snapshot on the grid, and the next request waits for the next one.
  If the padding covers that snapshot, it gets a step of its own, and the request waits for the one after it.
  So does the next download if the reply asks for that.
"""

import math
from collections.abc import Callable

from fedbandit.client.background.commits import Committer
from fedbandit.client.background.components import Components
from fedbandit.client.background.padding import STEP_PADDING_PER_REPLY_BYTE_REAL_S, compute_padding_real_s
from fedbandit.client.background.seals import advance_plan, get_earliest_seal_s
from fedbandit.client.background.status import build_status
from fedbandit.client.http.transport import TransportError
from fedbandit.client.results import SaveProgress, StoreStatus
from fedbandit.client.sync.exchanger import Result
from fedbandit.client.sync.failover import FailureScope
from fedbandit.privacy.padding import find_next_slot_s, pad_running_time
from fedbandit.protocol.messages import RESERVE_PATH

PERSIST_INTERVAL_REAL_S = 0.9
MAX_SLOT_DELAY_REAL_S = 0.07
"""With `PERSIST_INTERVAL_REAL_S` and a commit, it is below a second."""
PLAN_INTERVAL_S = 20.0
MIN_PLAN_INTERVAL_REAL_S = 0.1
PLAN_STEPS_PER_SLOT = 6
"""A plan that starts or ends between two snapshots gets a step on this finer grid, which takes no snapshot."""


class Engine:
    """Only `get_status` and `get_save_progress` may be used from other threads. Times are elapsed times."""

    def __init__(self, store: Components) -> None:
        self.store, self._committer = store, Committer(store)
        self._timeline, self._clock, self._exchanger = store.timeline, store.timeline.clock, store.exchanger
        self.reply_descriptor: int | None = None
        """When it is readable, the next step is due."""
        self.padding_end_s = -math.inf
        self._padding_real_s = 0.0
        self._is_slot_delayed = False
        self._is_journal_inline = store.dependencies.is_journal_inline and store.database is not None
        self._next_persist_s = store.start_s
        self._acknowledged_sequence = store.uploader.acknowledged_sequence
        """As of the view that decisions use."""

    def run_step(self, on_wait: Callable[[], int | None]) -> float:
        """Do the work that is due, and return the campaign seconds until the next step."""
        now_s = self._timeline.get_elapsed_s()
        self.reply_descriptor = None
        if now_s < self.padding_end_s:
            return self.padding_end_s - now_s
        self.store.decider.quotas.start_step(now_s)
        self._padding_real_s = compute_padding_real_s(self.store)
        if self._is_slot_delayed:
            return self._run_delayed_slot(now_s)
        if self._is_disconnection_due(now_s):
            self._exchanger.close_connection()
        held_result = None
        try:
            if held_result := self._exchanger.poll_held_request(now_s, on_wait):
                now_s = held_result.end_s
                previous_slot_s = self._find_snapshot_after_s(now_s) - PERSIST_INTERVAL_REAL_S * self._clock.scale
                self._handle_result(held_result, max(previous_slot_s, held_result.request.sent_s))
            else:
                if self._get_next_request_s() <= now_s:
                    now_s = self._exchange_request(now_s, on_wait)
                if advance_plan(self.store, self._committer, now_s):
                    self._commit_state(now_s, is_durable=True)
        finally:  # An error that repeats in the work above must not stop outcomes from being saved.
            end_s = self._finish_step(now_s)
            if held_result:
                self._is_slot_delayed = self.padding_end_s > self._next_persist_s
                self.padding_end_s = max(self.padding_end_s, self._next_persist_s)
                if (synchronizer := self.store.synchronizer).pause_end_s > self._next_persist_s:
                    synchronizer.pause_end_s = self._find_snapshot_after_s(self._next_persist_s)
        self.reply_descriptor = self._exchanger.get_reply_descriptor()
        next_step_s = min(self._get_next_request_s(), self._next_persist_s, self._find_plan_step_s(now_s))
        if self._is_disconnection_due(now_s):
            next_step_s = now_s
        if self.store.decider.unsealed_count and get_earliest_seal_s(self.store, self._committer) <= now_s:
            next_step_s = min(next_step_s, now_s + max(PLAN_INTERVAL_S, MIN_PLAN_INTERVAL_REAL_S * self._clock.scale))
        return max(next_step_s, self.padding_end_s) - end_s

    def persist_during_request(self) -> None:
        now_s = self._timeline.get_elapsed_s()
        if now_s >= self._next_persist_s:
            with pad_running_time(self._padding_real_s):
                self.store.decider.quotas.start_step(now_s)
                self._persist_if_due(now_s)

    def commit_final_state(self) -> None:
        """Raise `StorageError` if the write fails."""
        try:
            self._commit_state(self._timeline.get_elapsed_s(), is_durable=True)
        finally:
            self.store.blocklist_task.close()
            self._committer.close()
        self._committer.check_last_commit()

    def get_save_progress(self) -> SaveProgress:
        return self._committer.get_save_progress()

    def get_status(self) -> StoreStatus:
        # The sequence is read before the view, which `_commit_state` publishes first.
        return build_status(self.store, self._acknowledged_sequence, self._committer.describe_error())

    def _run_delayed_slot(self, now_s: float) -> float:
        """Return the campaign seconds until the next step."""
        self._is_slot_delayed = False
        end_s = self._finish_step(now_s)
        self.padding_end_s = self._find_snapshot_after_s(self.padding_end_s)
        return self.padding_end_s - end_s

    def _finish_step(self, now_s: float) -> float:
        """Save what cannot wait for the end of the padding, set `padding_end_s`, and return the current time."""
        self._persist_if_due(now_s)
        padding_s = self._padding_real_s * self._clock.scale
        if now_s + padding_s > self._next_persist_s + MAX_SLOT_DELAY_REAL_S * self._clock.scale:
            self.store.poll_blocklist()
            if self._committer.snapshot_s < now_s:
                self._commit_state(now_s, is_durable=False)
        end_s = self._timeline.get_elapsed_s()
        self.padding_end_s = find_next_slot_s(now_s, padding_s, end_s)
        return end_s

    def _find_snapshot_after_s(self, time_s: float) -> float:
        return find_next_slot_s(self._next_persist_s, PERSIST_INTERVAL_REAL_S * self._clock.scale, time_s)

    def _find_plan_step_s(self, now_s: float) -> float:
        """The grid keeps the times of single checkouts out of the time of a request."""
        if not now_s < (event_s := self.store.decider.next_plan_event_s) < self._next_persist_s:
            return math.inf
        interval_s = PERSIST_INTERVAL_REAL_S * self._clock.scale / PLAN_STEPS_PER_SLOT
        return find_next_slot_s(self._next_persist_s, interval_s, event_s)

    def _persist_if_due(self, now_s: float) -> None:
        if now_s >= self._next_persist_s:
            try:
                self._start_slot(now_s)
            finally:
                if not self._committer.defer_snapshot(now_s):
                    self._commit_state(now_s, is_durable=False)

    def _start_slot(self, now_s: float) -> None:
        self._next_persist_s = self._find_snapshot_after_s(now_s)
        if self._is_journal_inline:
            self.store.dependencies.journal.write_events()
        self._timeline.follow_wall_clock()
        self.store.recall_offers()
        self.store.renew_budget()
        self.store.poll_blocklist()

    def _persist_during_disk_wait(self) -> float:
        """Return the real seconds until the next snapshot."""
        if (now_s := self._timeline.get_elapsed_s()) >= self._next_persist_s:
            if (poller := self.store.dependencies.recall_poller) is not None:
                is_exhausted = self.store.is_budget_exhausted()
                urls, receiver = self.store.failover.list_urls(), self.store.synchronizer.receiver
                poller.count_blocked_slot(now_s, urls, receiver, is_budget_exhausted=is_exhausted)
            self._start_slot(now_s)
            self._committer.take_snapshot(now_s)
        self._committer.write_overflow()
        return self._clock.to_real_s(max(0.0, self._next_persist_s - self._timeline.get_elapsed_s()))

    def _commit_state(self, now_s: float, *, is_durable: bool) -> None:
        self._committer.is_durable_commit_due |= is_durable
        is_request_near = self._clock.to_real_s(self._get_next_request_s() - now_s) <= PERSIST_INTERVAL_REAL_S
        if not self._committer.commit_state(now_s, self._persist_during_disk_wait, is_request_near=is_request_near):
            return
        view = self.store.synchronizer.view
        if view is not None and view is not self.store.decider.view:
            self.store.decider.set_view(view)
            self._acknowledged_sequence = self.store.uploader.acknowledged_sequence
            self._schedule_download(view.confirmed_s)

    def _schedule_download(self, since_s: float) -> None:
        delay_s = self.store.decider.draw_download_delay_s(since_s)
        self.store.synchronizer.schedule.schedule_download(
            since_s, delay_s, is_model_early=self.store.decider.can_download_early
        )

    def _is_disconnection_due(self, now_s: float) -> bool:
        return self._exchanger.is_disconnection_due(max(now_s, self._get_next_request_s()))

    def _get_next_request_s(self) -> float:
        return self._exchanger.get_next_request_s(can_upload=not self._committer.is_commit_outstanding)

    def _exchange_request(self, now_s: float, on_wait: Callable[[], int | None]) -> float:
        """Return the time at which the reply arrived, the request failed, or it was left with the replica."""
        result = self._exchanger.send_request(now_s, on_wait, can_upload=not self._committer.is_commit_outstanding)
        if result is None:
            return self._timeline.get_elapsed_s()
        self._handle_result(result, result.end_s)
        return result.end_s

    def _handle_result(self, result: Result, now_s: float) -> None:
        request = result.request
        if isinstance(result.reply, TransportError):
            self.store.synchronizer.handle_failure(request, str(result.reply), now_s, FailureScope.LINK)
            return
        (status, body), change_count = result.reply, self.store.unsaved.change_count
        receiver = self.store.synchronizer.receiver
        previous_byte_count = receiver.decoded_byte_count
        self.store.synchronizer.handle_reply(request, status, body, now_s)
        byte_count = len(body) + receiver.decoded_byte_count - previous_byte_count
        if self.store.dependencies.recall_poller is not None and request.sealed is None:
            self.store.dependencies.recall_poller.record_download(now_s)
        self.store.recall_offers()
        has_changes = self.store.unsaved.change_count != change_count  # Earlier rows can be outcomes from a disk wait.
        padding_real_s = compute_padding_real_s(self.store, has_view=has_changes and request.path != RESERVE_PATH)
        self._padding_real_s = max(self._padding_real_s, padding_real_s)
        self._padding_real_s += STEP_PADDING_PER_REPLY_BYTE_REAL_S * byte_count
        if has_changes:
            self._commit_state(result.end_s, is_durable=True)
        if self._committer.is_commit_outstanding:  # After a restart, the version of an unsaved view would go backward.
            view = self.store.synchronizer.view
            self._schedule_download(max(request.sent_s, -math.inf if view is None else view.confirmed_s))
