"""The state machine's time, agreed from the replicas' clocks.

Invariant: logged time never decreases, and advances only to a time that a majority of the replicas recently reported
or exceeded. A minority of wrong clocks therefore cannot advance it.
"""

import msgspec

from fedbandit.coordinator.commands import Tick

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

    def apply_tick(self, tick: Tick) -> "LoggedTime":
        oldest_index = self.tick_count - REPORT_LIFETIME_TICKS
        reports = {name: report for name, report in self.reports.items() if report.tick_index >= oldest_index}
        reports[tick.replica_name] = ClockReport(tick.time_ms, tick.replica_count, self.tick_count)
        majority = max(report.replica_count for report in reports.values()) // 2 + 1
        times_ms = sorted((report.time_ms for report in reports.values()), reverse=True)
        agreed_ms = times_ms[majority - 1] if len(times_ms) >= majority else 0
        return LoggedTime(max(self.time_ms, agreed_ms), self.tick_count + 1, reports)

    def compute_disputed_lag_s(self) -> int:
        """A bare majority follows its slowest clock, because it cannot tell which is wrong. A store's clock can."""
        oldest_index = self.tick_count - RUNNING_REPLICA_TICKS
        reports = [report for report in self.reports.values() if report.tick_index >= oldest_index]
        if len(reports) < 2 or len(reports) != max(report.replica_count for report in reports) // 2 + 1:
            return 0
        return max(0, sorted(report.time_ms for report in reports)[1] - self.time_ms) // 1000
