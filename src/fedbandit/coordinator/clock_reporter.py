"""Reports this replica's clock, and the stores that it has served, to the log."""

import asyncio
import math
import time

from fedbandit.coordinator.commands import Tick
from fedbandit.coordinator.logged_time import to_milliseconds
from fedbandit.coordinator.machine import CoordinatorMachine
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.limits import MAX_TIME_S
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.replication.log import LogUnavailableError

MIN_TICK_INTERVAL_S = 0.1
MIN_STEADY_TICK_INTERVAL_S = 0.25
MAX_TICK_INTERVAL_S = 1.0
MAX_LAG_S = 3.0
"""How far, in real seconds, logged time may lag the clock before it counts as stale."""
LAG_CHECK_INTERVAL_S = 0.001
"""The requests of one batch share a check."""
STALE_TIME_GRACE_S = 2.0
"""If logged time stays stale for this long while ticks commit, then it is this replica's clock that is wrong."""
MAX_SINGLE_CLOCK_RATE = 1.1


def choose_report_s(*, clock_s: float, logged_s: float, tick_interval_s: float, ceiling_s: float) -> float:
    """Return the time to report, given that logged time was `logged_s` at least `tick_interval_s` ago.

    A clock that is more than that interval behind reports half of the interval as progress, so it cannot stop logged
    time. That report is not ahead of real time unless `logged_s` was, and such reports cannot add up.
    """
    if clock_s + tick_interval_s < logged_s:
        return logged_s + tick_interval_s / 2
    return min(clock_s, ceiling_s, MAX_TIME_S / 2)


class ClockReporter:
    def __init__(
        self, group_commit: GroupCommit[CoordinatorMachine], clock: Clock, replica_name: str, replica_count: int
    ) -> None:
        self.contacted_store_ids: set[str] = set()
        self.first_used_tokens: dict[str, bytes] = {}
        self.new_client_versions: dict[str, str] = {}
        self._group_commit = group_commit
        self._clock = clock
        self._replica_name = replica_name
        self._replica_count = replica_count
        self._interval_s = min(max(clock.to_real_s(1.0), MIN_STEADY_TICK_INTERVAL_S), MAX_TICK_INTERVAL_S)
        self._grace_end_s = self._next_tick_deadline_s = self._next_check_s = -math.inf

    @property
    def is_time_current(self) -> bool:
        """False just after an outage, until a majority has reported its clocks again."""
        now_s = time.monotonic()
        if now_s < self._next_check_s or self._grace_end_s < now_s < self._next_tick_deadline_s:
            return True
        logged_s = self._group_commit.replicated.machine.state.logged_time.time_ms / 1000
        if is_current := self._clock.to_real_s(self._clock.get_time_s() - logged_s) < MAX_LAG_S:
            self._next_check_s = now_s + LAG_CHECK_INTERVAL_S
        return is_current

    async def run(self) -> None:
        await self._group_commit.wait_for_state()
        clock, machine = self._clock, self._group_commit.replicated.machine
        report_s, reported_at_s, catalogue_revision = math.inf, clock.get_monotonic_s(), 0
        logged_s, observed_at_s = machine.state.time_ms / 1000, reported_at_s
        while True:
            # A single replica has no other clock to check against, so its monotonic clock bounds forward jumps.
            elapsed_s = clock.get_monotonic_s() - reported_at_s
            reported_at_s += elapsed_s
            report_s = choose_report_s(
                clock_s=clock.get_time_s(),
                logged_s=logged_s,
                tick_interval_s=reported_at_s - observed_at_s,
                ceiling_s=report_s + elapsed_s * MAX_SINGLE_CLOCK_RATE if self._replica_count == 1 else math.inf,
            )
            store_ids, self.contacted_store_ids = tuple(self.contacted_store_ids), set()
            tokens, self.first_used_tokens = self.first_used_tokens, {}
            versions, self.new_client_versions = self.new_client_versions, {}
            time_ms = to_milliseconds(report_s)
            tick = Tick(
                self._replica_name,
                self._replica_count,
                time_ms,
                store_ids,
                catalogue_revision,
                tokens,
                versions,
                self._group_commit.is_leading,
            )
            catalogue_revision = machine.state.catalogue_revision
            try:
                await self._group_commit.commit(tick)
            except LogUnavailableError:
                self._next_tick_deadline_s = -math.inf
                continue
            logged_s, observed_at_s = machine.state.time_ms / 1000, clock.get_monotonic_s()
            now_s = time.monotonic()
            if now_s > self._next_tick_deadline_s:
                self._grace_end_s = now_s + STALE_TIME_GRACE_S
            self._next_tick_deadline_s = now_s + self._interval_s + self._group_commit.quorum_timeout_s
            if self.is_time_current:
                self._grace_end_s = -math.inf  # Otherwise a slow next commit would make the replica unready again.
            await asyncio.sleep(self._interval_s if self.is_time_current else MIN_TICK_INTERVAL_S)
