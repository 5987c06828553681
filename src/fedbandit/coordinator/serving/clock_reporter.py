"""Reports this replica's clock, and the stores that it has served, to the log."""

import asyncio
import math
import time

from fedbandit.coordinator.state.commands import ReportContacts, Tick
from fedbandit.coordinator.state.contacts import ContactRecorder
from fedbandit.coordinator.state.logged_time import LoggedTime, to_milliseconds
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.clock import DAY_S, Clock
from fedbandit.protocol.errors import ConfigurationError
from fedbandit.protocol.limits import MAX_TIME_S
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.replication.log import LogUnavailableError
from fedbandit.server.config import DEFAULT_MAX_DOWNTIME_DAYS

MIN_TICK_INTERVAL_S = 0.1
MIN_STEADY_TICK_INTERVAL_S = 0.25
MAX_TICK_INTERVAL_S = 1.0
MAX_LAG_S = 3.0
"""How far, in real seconds, logged time may lag a replica's clock before it counts as stale."""
STALE_TIME_GRACE_S = 10.0
"""How long a bare majority whose clocks disagree waits for another replica's report."""
MAX_SINGLE_CLOCK_RATE = 1.1


def choose_report_s(
    *, clock_s: float, logged_s: float, tick_interval_s: float, ceiling_s: float, is_lagging: bool = False
) -> float:
    """Return the time to report, given that logged time was `logged_s` at least `tick_interval_s` ago.

    A clock that is more than that interval behind reports half of the interval as progress, so it cannot stop logged
    time. That report is not ahead of real time unless `logged_s` was, and such reports cannot add up.
    If logged time `is_lagging` another replica's clock, it reports the whole interval.
    """
    if clock_s + tick_interval_s < logged_s:
        return logged_s + (tick_interval_s if is_lagging else tick_interval_s / 2)
    return min(clock_s, ceiling_s, MAX_TIME_S / 2)


def check_downtime(logged_time: LoggedTime, clock: Clock, max_downtime_days: float) -> None:
    """A single replica cannot tell a long outage from a clock that is ahead."""
    downtime_days = clock.to_real_s(clock.get_time_s() - logged_time.time_ms / 1000) / DAY_S
    if downtime_days > max_downtime_days:
        raise ConfigurationError(
            f"this host's clock is {downtime_days:.1f} days ahead of the last logged time, and max_downtime_days is "
            f"{max_downtime_days:g}. A start would end offers and budget periods. Correct the clock, or "
            f"if it is right, set max_downtime_days = {math.ceil(downtime_days) + 1} at the top of replica.toml "
            "for one start"
        )


def is_time_confirmed(logged_time: LoggedTime, first_tick_index: int, replica_count: int, max_lag_s: float) -> bool:
    """Return whether the reports since `first_tick_index` show logged time to be current, even if one clock is behind.

    Either none of a majority is ahead of it, or a majority remains without the slowest clock.
    """
    times_ms = [report.time_ms for report in logged_time.reports.values() if report.tick_index >= first_tick_index]
    majority = replica_count // 2 + 1
    if len(times_ms) != majority:
        return len(times_ms) > majority
    return max(times_ms) - logged_time.time_ms < to_milliseconds(max_lag_s)


class ClockReporter:
    def __init__(
        self,
        group_commit: GroupCommit[CoordinatorMachine],
        clock: Clock,
        replica_name: str,
        replica_count: int,
        max_downtime_days: float = DEFAULT_MAX_DOWNTIME_DAYS,
    ) -> None:
        self.contacts = ContactRecorder()
        self.first_used_tokens: dict[str, bytes] = {}
        self._group_commit = group_commit
        self._clock = clock
        self._replica_name = replica_name
        self._replica_count = replica_count
        self._max_downtime_days = max_downtime_days
        self._interval_s = min(max(clock.to_real_s(1.0), MIN_STEADY_TICK_INTERVAL_S), MAX_TICK_INTERVAL_S)
        self._next_tick_deadline_s = -math.inf
        self._is_confirmed = False

    @property
    def is_time_current(self) -> bool:
        """False just after an outage, until a majority has reported its clocks again."""
        return self._is_confirmed and time.monotonic() < self._next_tick_deadline_s

    async def run(self) -> None:
        await self._group_commit.wait_for_state()
        clock, machine = self._clock, self._group_commit.replicated.machine
        if self._replica_count == 1:
            check_downtime(machine.state.logged_time, clock, self._max_downtime_days)
        max_lag_s = MAX_LAG_S / clock.to_real_s(1.0)
        report_s, reported_at_s = math.inf, clock.get_monotonic_s()
        logged_s, observed_at_s = machine.state.time_ms / 1000, reported_at_s
        grace_end_s, first_tick_index = math.inf, 0
        is_provisional = machine.state.logged_time.is_provisional
        correction_number = machine.state.logged_time.correction_number
        report: ReportContacts | None = None
        while True:
            if machine.state.logged_time.correction_number != correction_number:
                correction_number = machine.state.logged_time.correction_number
                report_s = logged_s = machine.state.time_ms / 1000
                observed_at_s = clock.get_monotonic_s()
            # A single replica has no other clock to check against, so its monotonic clock bounds forward jumps.
            elapsed_s = clock.get_monotonic_s() - reported_at_s
            reported_at_s += elapsed_s
            clock_s = min(clock.get_time_s(), MAX_TIME_S / 2)
            report_s = choose_report_s(
                clock_s=clock_s,
                logged_s=0.0 if is_provisional else logged_s,
                tick_interval_s=reported_at_s - observed_at_s,
                ceiling_s=report_s + elapsed_s * MAX_SINGLE_CLOCK_RATE if self._replica_count == 1 else math.inf,
                is_lagging=any(
                    item.time_ms / 1000 > logged_s + max_lag_s for item in machine.state.logged_time.reports.values()
                ),
            )
            tokens, self.first_used_tokens = self.first_used_tokens, {}
            time_ms = to_milliseconds(report_s)
            # While the cluster grows, time must advance with as few clocks as the log needs votes.
            replica_count = (self._group_commit.log.get_status().voter_count or self._replica_count) | 1
            takes_report = machine.state.cluster_version >= 6
            report = report or (self.contacts.take_report() if takes_report else None)
            tick = Tick(
                self._replica_name,
                replica_count,
                time_ms,
                first_used_tokens=tokens,
                is_leader=self._group_commit.is_leading,
                new_catalogue_tags={},
                clock_lead_ms=max(0, to_milliseconds(clock_s - report_s)),
                time_correction_number=correction_number,
                contacts=None if takes_report else self.contacts.take_block(),
            )
            try:
                commit = self._group_commit.commit
                await (commit(tick) if report is None else asyncio.gather(commit(tick), commit(report)))  # One round.
            except LogUnavailableError:
                self._next_tick_deadline_s, self.first_used_tokens = -math.inf, tokens | self.first_used_tokens
                continue
            report = None
            logged_s, observed_at_s = machine.state.time_ms / 1000, clock.get_monotonic_s()
            now_s, is_provisional = time.monotonic(), machine.state.logged_time.is_provisional
            if now_s > self._next_tick_deadline_s:
                grace_end_s, first_tick_index = now_s + STALE_TIME_GRACE_S, machine.state.logged_time.tick_count - 1
                self._is_confirmed = False
            self._next_tick_deadline_s = now_s + self._interval_s + self._group_commit.quorum_timeout_s
            self._is_confirmed |= now_s > grace_end_s or is_time_confirmed(
                machine.state.logged_time, first_tick_index, replica_count, max_lag_s
            )
            self._is_confirmed &= not is_provisional
            await asyncio.sleep(self._interval_s if self.is_time_current else MIN_TICK_INTERVAL_S)
