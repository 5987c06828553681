"""Past estimates. The points span the whole campaign, so their interval doubles whenever there are too many."""

import msgspec

from fedbandit.coordinator.state.commands import RecordEstimates

MAX_POINT_COUNT = 64
FIRST_INTERVAL_MS = 30_000


class EstimateHistory(msgspec.Struct, frozen=True, array_like=True):
    points: tuple[RecordEstimates, ...] = ()
    interval_ms: int = FIRST_INTERVAL_MS

    def is_due(self, time_ms: int) -> bool:
        return not self.points or time_ms >= self.points[-1].time_ms + self.interval_ms

    def add_point(self, point: RecordEstimates) -> "EstimateHistory":
        if not self.is_due(point.time_ms):
            return self
        points = (*self.points, point)
        if len(points) <= MAX_POINT_COUNT:
            return EstimateHistory(points, self.interval_ms)
        return EstimateHistory(points[::2], 2 * self.interval_ms)
