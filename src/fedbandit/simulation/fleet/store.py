"""The body of a store process: a terminal that serves the workload's checkouts through `StoreClient`."""

import heapq
import math
import os
import random
import time
from collections.abc import Collection, Iterator
from pathlib import Path

import msgspec
import numpy as np

from fedbandit.client.budget.audit import read_increments
from fedbandit.client.coupons.totals_export import read_store_rows
from fedbandit.client.http.transport import Transport
from fedbandit.client.results import OutcomeResult
from fedbandit.client.storage.database import Database
from fedbandit.client.storage.records import Records
from fedbandit.client.store_client import StoreClient
from fedbandit.client.sync.uploader import Uploader
from fedbandit.learning.store.planner import StorePlanner
from fedbandit.learning.view.model import SegmentModel
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.increment import Increment
from fedbandit.protocol.view import ViewVersion
from fedbandit.server.run_queue import read_core_waits_s
from fedbandit.simulation.customers import StoreCustomers, draw_redemption_delay_s
from fedbandit.simulation.fleet.checkouts import (
    CheckoutCursor,
    Context,
    Period,
    StoreClock,
    generate_checkout_times,
    generate_periods,
)
from fedbandit.simulation.fleet.history import REGRET_BUCKET_COUNT, CouponCounts, StoreHistory
from fedbandit.simulation.fleet.link import SimulatedLink
from fedbandit.simulation.fleet.messages import ContextTable, Start, StorePlan
from fedbandit.simulation.fleet.recorder import Recorder
from fedbandit.simulation.fleet.stall_meter import StallMeter
from fedbandit.simulation.fleet.timings import LAUNCH_S

MAINTENANCE_INTERVAL_S = 0.9
POLL_INTERVAL_S = 1.0
MAX_STEP_INTERVAL_S = 600.0
"""In campaign time. A real store takes a step each second, and its planner takes a long gap for closing hours."""
DRAIN_TIMEOUT_S = 60.0
AGE_TOLERANCE_S = 1e-3


def _create_client_class(recorder: Recorder, cursor: CheckoutCursor, clock: Clock) -> type[StoreClient]:
    run_activity = recorder.meter.run_activity

    class RecordingUploader(Uploader):
        def seal_increment(self, increment: Increment, key_hashes: Collection[int | None], campaign_s: float) -> None:
            """The sealed bytes do not show whose decisions they hold, so the audit needs the keys from the seal."""
            recorder.history.key_hashes[increment.sequence] = [each for each in key_hashes if each is not None]
            recorder.record_milestone("first seal", clock.get_time_s())
            super().seal_increment(increment, key_hashes, campaign_s)

    class RecordingPlanner(StorePlanner):
        def set_model(self, model: SegmentModel | None, catalogue: Catalogue) -> None:
            recorder.record_model(clock.get_time_s(), None if model is None else model.prior.time_s)
            recorder.quotas.record_catalogue(catalogue)
            super().set_model(model, catalogue)

        def select_shared_offer(self) -> str | None:
            if (offer_id := super().select_shared_offer()) is not None:
                recorder.record_milestone("first shared decision", clock.get_time_s())
            return offer_id

    class RecordingDatabase(Database):
        is_synced = False  # See `launcher._disable_fsync`.

        def commit_records(self, records: Records, *, is_durable: bool) -> None:
            run_activity("disk", super().commit_records, records, is_durable=is_durable)

        def checkpoint_log(self) -> bool:
            return run_activity("disk", super().checkpoint_log)

    class RecordingClient(StoreClient):
        uploader_class, planner_class, database_class = RecordingUploader, RecordingPlanner, RecordingDatabase
        has_file_workers = False  # With five threads each, 12,000 stores exceed Linux's default `pid_max`.

        def run_step(self) -> float:
            """The store's clock stands at the first unserved checkout, so a step would otherwise wait for a batch."""
            run_activity("checkouts", cursor.serve_until, clock.get_time_s(), POLL_INTERVAL_S)
            return min(run_activity("steps", super().run_step), MAX_STEP_INTERVAL_S)

    return RecordingClient


class SimulatedStore:
    def __init__(
        self,
        plan: StorePlan,
        start: Start,
        transport: Transport,
        counters: np.void,
        batch_interval_s: float,
        parent_pid: int,
        contexts: ContextTable | None = None,
    ) -> None:
        self._plan = plan
        self._start = start
        self._contexts = contexts
        self._counters = counters
        self._batch_interval_s = batch_interval_s
        self._parent_pid = parent_pid
        self._config = msgspec.structs.replace(plan.config, catalogue=start.catalogue)
        self._clock = Clock(start.time_scale, start.clock_origin_s)
        self._cursor = CheckoutCursor(start.start_s)
        self._random_source = random.Random(plan.seed)
        self._customers = StoreCustomers(plan.checkouts_per_day, plan.keyed_share, plan.seed)
        self._delayed_redemptions: list[tuple[float, str, CouponCounts]] = []  # A heap by report time.
        self._recorder = Recorder(StoreHistory(plan.config.store_id), start.start_s)
        self._summary, self._timings = self._recorder.history.decisions, self._recorder.history.timings
        self._link = SimulatedLink(transport, self._recorder, plan, start, self._cursor)
        self._view_version = ViewVersion(0, 0)
        self._end_s = start.start_s + start.duration_s
        self._stall_meter, self._status_meter = StallMeter(self._record_stall), StallMeter(self._record_stall)

    def run_campaign(self, state_directory: Path) -> StoreHistory:
        clock = StoreClock(self._clock.scale, self._clock.origin_s, cursor=self._cursor)
        client_class = _create_client_class(self._recorder, self._cursor, self._clock)
        with client_class(self._config, state_directory, clock=clock, transport=self._link) as self._client:
            self._recorder.record_milestone("opened", self._clock.get_time_s())
            self._cursor.start_events(self._generate_events())
            self._serve_batches()
            self._drain_uploads()
            self._recorder.record_milestone("drained", self._clock.get_time_s())
            self._publish_counters()
        self._recorder.record_milestone("closed", self._clock.get_time_s())
        self._summary.max_call_duration_s = max(self._stall_meter.max_duration_s, self._status_meter.max_duration_s)
        self._recorder.history.sealed = [sealed.sealed_bytes for sealed in read_increments(state_directory)]
        totals = self._recorder.history.exported_totals
        for row in read_store_rows(self._config.store_id, state_directory):
            prints, redemptions = totals.get(row.offer_id or "", (0, 0))
            totals[row.offer_id or ""] = prints + row.prints, redemptions + row.redemptions
        return self._recorder.history

    def _serve_batches(self) -> None:
        """The client's thread serves what is due before each step. This one goes on while a request blocks that."""
        clock, cursor, outage_ends_s = self._clock, self._cursor, self._link.list_outage_ends_s()
        next_maintenance_s = 0.0
        while True:
            if time.monotonic() >= next_maintenance_s:
                next_maintenance_s = time.monotonic() + MAINTENANCE_INTERVAL_S
                self._exit_if_orphaned()
                self._publish_counters()
            self._recorder.meter.run_activity(
                "checkouts", cursor.serve_until, now_s := clock.get_time_s(), POLL_INTERVAL_S
            )
            if cursor.error is not None:
                raise cursor.error
            if outage_ends_s and now_s >= outage_ends_s[-1]:
                outage_ends_s = [end_s for end_s in outage_ends_s if end_s > now_s]
                self._client.request_sync()
            if cursor.time_s == math.inf:
                return
            next_batch_s = max(cursor.time_s, now_s + self._batch_interval_s * clock.scale)
            wake_s = min(next_batch_s, *outage_ends_s[-1:], self._end_s)
            sleep_s = clock.to_real_s(wake_s - clock.get_time_s())
            time.sleep(min(max(sleep_s, 0.0), max(self._batch_interval_s, MAINTENANCE_INTERVAL_S)))

    def _generate_events(self) -> Iterator[float]:
        """See `CheckoutCursor.start_events`."""
        yield self._start.start_s
        self._record_usage()
        for period in generate_periods(self._plan, self._start, self._contexts):
            yield from self._generate_checkouts(period)
        self._summary.end_lag_s = self._clock.to_real_s(max(self._clock.get_time_s() - self._end_s, 0))
        yield from self._generate_redemptions(self._end_s)
        yield self._end_s
        self._record_usage()
        self._summary.cpu_time_s = self._timings.usages[-1].process_cpu_s - self._timings.usages[0].process_cpu_s

    def _record_usage(self) -> None:
        self._timings.usages.append(self._recorder.meter.get_usage(sum(read_core_waits_s().values())))

    def _generate_checkouts(self, period: Period) -> Iterator[float]:
        for time_s in generate_checkout_times(period, self._random_source):
            if self._delayed_redemptions:
                yield from self._generate_redemptions(time_s)
            yield time_s
            context = period.draw_context(self._random_source)
            regret = context.best_value - self._serve_checkout(period, context, time_s)
            bucket = int((time_s - self._start.start_s) / self._start.duration_s * REGRET_BUCKET_COUNT)
            self._summary.regret_by_bucket[min(bucket, REGRET_BUCKET_COUNT - 1)] += regret
            self._summary.best_value += context.best_value
            if (second := int(time_s - self._start.start_s)) < LAUNCH_S:
                self._timings.launch_regret[second] += regret
            if second >= LAUNCH_S / 2 and len(self._timings.usages) == 1:
                self._record_usage()

    def _serve_checkout(self, period: Period, context: Context, time_s: float) -> float:
        """Return the expected value of the offer shown, to the mean customer of `context`."""
        summary = self._summary
        summary.checkout_count += 1
        customer = self._customers.draw_customer(time_s - self._start.start_s, context.has_key)
        decision = self._stall_meter.run_call(
            self._client.select_offer, customer_key=customer.key, match_levels=context.match_levels
        )
        self._timings.count_decision(self._stall_meter.last_duration_s)
        view_version, coupons = decision.view_version or ViewVersion(0, 0), self._recorder.history.coupons
        if decision.decision_id is None or decision.offer_id is None:
            offers = period.iterate_active_offers()
            summary.exhausted_count += self._recorder.quotas.is_out_of_quota(offers, coupons, view_version, time_s)
            return 0.0
        summary.decision_count += 1
        summary.version_regression_count += view_version < self._view_version
        self._view_version = view_version
        if (failing_since_s := self._link.failing_since_s) is not None:
            summary.offline_decision_count += 1
            if decision.view_version is not None:
                min_age_s = time_s - failing_since_s - AGE_TOLERANCE_S
                summary.understated_age_count += decision.view_age_s is None or decision.view_age_s < min_age_s
        rate, expected_value = period.get_rate_and_value(decision.offer_id, context)
        rate = min(rate * customer.rate_factor, 1.0)
        counts = coupons.get(decision.offer_id) or coupons.setdefault(decision.offer_id, CouponCounts())
        counts.prints += 1
        counts.rate_sum += rate
        self._report_outcome(decision.decision_id, self._random_source.random() < rate, time_s, counts)
        return expected_value

    def _report_outcome(self, decision_id: str, is_redeemed: bool, time_s: float, counts: CouponCounts) -> None:
        if not self._plan.redemption_delay_s:
            self._stall_meter.run_call(self._client.record_outcome, decision_id, redeemed=is_redeemed)
            counts.redemptions += is_redeemed
        elif is_redeemed:
            delay_s = draw_redemption_delay_s(self._plan.redemption_delay_s, self._random_source)
            heapq.heappush(self._delayed_redemptions, (time_s + delay_s, decision_id, counts))

    def _generate_redemptions(self, end_s: float) -> Iterator[float]:
        while self._delayed_redemptions and self._delayed_redemptions[0][0] <= end_s:
            report_time_s, decision_id, counts = heapq.heappop(self._delayed_redemptions)
            yield report_time_s
            result = self._stall_meter.run_call(self._client.record_outcome, decision_id, redeemed=True)
            counts.redemptions += result is OutcomeResult.RECORDED  # A very late one finds its decision expired.

    def _record_stall(self, stall_s: float) -> None:
        self._summary.max_stall_s = max(self._summary.max_stall_s, stall_s)

    def _exit_if_orphaned(self) -> None:
        if os.getppid() != self._parent_pid:
            os._exit(1)

    def _publish_counters(self) -> None:
        status = self._status_meter.run_call(self._client.get_status)
        self._summary.shared_decision_count = status.shared_decision_count
        counters = self._counters
        counters["decision_count"] = self._summary.decision_count
        counters["acknowledged_count"] = len(self._recorder.acknowledged_sequences)
        counters["is_offline"] = self._link.get_outage_end_s(self._clock.get_time_s()) is not None
        counters["view_age_s"] = math.nan if status.view_age_s is None else status.view_age_s
        counters["budget_fraction"] = status.period_cost / status.period_limit
        counters["lag_s"] = self._clock.to_real_s(max(self._clock.get_time_s() - self._cursor.time_s, 0))

    def _drain_uploads(self) -> None:
        """Let an upload in flight finish, so that the audit finds no increment in doubt."""
        deadline_s = time.monotonic() + DRAIN_TIMEOUT_S
        while not self._recorder.stop_if_idle() and time.monotonic() < deadline_s:
            self._exit_if_orphaned()
            self._client.request_sync()
            time.sleep(POLL_INTERVAL_S)
