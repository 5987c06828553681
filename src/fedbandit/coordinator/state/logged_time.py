"""The state machine's time, agreed from the replicas' clocks.

Invariant: logged time never decreases, and advances only to a time that a majority of the replicas recently reported
or exceeded. A minority of wrong clocks therefore cannot advance it. The exception is the time of `init`, which comes
from one clock: a majority whose clocks are behind it sets it back, before any view is served.
"""

import msgspec

from fedbandit.coordinator.state.commands import Tick

REPORT_LIFETIME_TICKS = 50
"""Reports expire, so that a stopped replica's wrong report cannot later form a majority with another one."""
RUNNING_REPLICA_TICKS = 15
"""Each of five running replicas is among this many consecutive ticks."""


def to_milliseconds(time_s: float) -> int:
    return round(time_s * 1000)


class ClockReport(msgspec.Struct, frozen=True, array_like=True):
    time_ms: int
    replica_count: int
    tick_index: int


class LoggedTime(msgspec.Struct, frozen=True, array_like=True):
    time_ms: int
    tick_count: int = 0
    reports: dict[str, ClockReport] = {}
    is_provisional: bool = False
    """From `init` until a majority of the clocks is on one side of its time."""
    clock_lead_ms: int = 0
    """That of the last `Tick`."""

    def apply_tick(self, tick: Tick) -> "LoggedTime":
        oldest_index = self.tick_count - REPORT_LIFETIME_TICKS
        reports = {name: report for name, report in self.reports.items() if report.tick_index >= oldest_index}
        reports[tick.replica_name] = ClockReport(tick.time_ms, tick.replica_count, self.tick_count)
        majority = max(report.replica_count for report in reports.values()) // 2 + 1
        times_ms = sorted((report.time_ms for report in reports.values()), reverse=True)
        if len(times_ms) < majority or (
            self.is_provisional and times_ms[majority - 1] < self.time_ms <= times_ms[-majority]
        ):
            return LoggedTime(self.time_ms, self.tick_count + 1, reports, self.is_provisional)
        min_time_ms = min(self.time_ms, times_ms[-majority]) if self.is_provisional else self.time_ms
        time_ms = max(min_time_ms, times_ms[majority - 1])
        return LoggedTime(time_ms, self.tick_count + 1, reports, clock_lead_ms=tick.clock_lead_ms)

    def compute_disputed_lag_s(self) -> int:
        """Return how far logged time lags if the slowest clock of a bare majority is wrong, which a store can tell.

        Below a majority, it stands still. A single replica's two clocks are its wall clock and its monotonic one.
        """
        oldest_index = self.tick_count - RUNNING_REPLICA_TICKS
        reports = [report for report in self.reports.values() if report.tick_index >= oldest_index]
        if not reports or len(reports) > max(report.replica_count for report in reports) // 2 + 1:
            return 0
        slowest_times_ms = sorted(report.time_ms for report in reports)[:2]
        return max(0, slowest_times_ms[-1] + self.clock_lead_ms - self.time_ms) // 1000
