"""The state machine's time, agreed from the replicas' clocks.

Invariant: logged time never decreases, and advances only to a time that a majority of the replicas recently reported
or exceeded. A minority of wrong clocks therefore cannot advance it. There are two exceptions. The time of `init`
comes from one clock, so a majority whose clocks are behind it sets it back before any view is served. And the operator
can step it either way (`time_correction`).
"""

import msgspec
from msgspec.structs import replace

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
    correction_number: int = 0
    """Rises with each correction by the operator."""
    correction_ms: int = 0
    """The time that the last one set. A later time from before that correction came from a wrong clock."""

    def apply_correction(self, time_ms: int) -> "LoggedTime":
        """The number is at least the time in seconds, so that a correction after a restore does not reuse one."""
        reports = {name: replace(report, time_ms=time_ms) for name, report in self.reports.items()}
        number = max(self.correction_number + 1, time_ms // 1000)
        return LoggedTime(time_ms, self.tick_count, reports, correction_number=number, correction_ms=time_ms)

    def restart_at(self, time_ms: int) -> "LoggedTime":
        """Return the time of a new epoch, which has no reports yet."""
        return LoggedTime(time_ms, correction_number=self.correction_number, correction_ms=self.correction_ms)

    def apply_tick(self, tick: Tick) -> "LoggedTime":
        if tick.time_correction_number != self.correction_number:  # Its time can derive from the uncorrected one.
            return self
        oldest_index = self.tick_count - REPORT_LIFETIME_TICKS
        reports = {name: report for name, report in self.reports.items() if report.tick_index >= oldest_index}
        reports[tick.replica_name] = ClockReport(tick.time_ms, tick.replica_count, self.tick_count)
        majority = max(report.replica_count for report in reports.values()) // 2 + 1
        times_ms = sorted((report.time_ms for report in reports.values()), reverse=True)
        if len(times_ms) < majority or (
            self.is_provisional and times_ms[majority - 1] < self.time_ms <= times_ms[-majority]
        ):
            return replace(self, tick_count=self.tick_count + 1, reports=reports, clock_lead_ms=0)
        min_time_ms = min(self.time_ms, times_ms[-majority]) if self.is_provisional else self.time_ms
        time_ms = max(min_time_ms, times_ms[majority - 1])
        correction = self.correction_number, self.correction_ms
        return LoggedTime(time_ms, self.tick_count + 1, reports, False, tick.clock_lead_ms, *correction)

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
