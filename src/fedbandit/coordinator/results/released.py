"""The results as log and snapshot formats 3 and 4 store them, which `migrations` converts."""

import msgspec

MAX_POINT_COUNT = 64
FIRST_INTERVAL_MS = 30_000


class _Stored(msgspec.Struct, frozen=True, array_like=True, gc=False):
    pass


class OfferBasis(_Stored, frozen=True):
    row_count: int = 0
    segment_checksum: int = 0
    eviction_count: int = 0
    excluded_row_count: int = 0
    exclusion_checksum: int = 0


class OfferSummary(_Stored, frozen=True):
    evidence_time_ms: int | None = None
    cells: bytes = b""
    """`migrations.CELL_DTYPE` for each segment."""
    basis: OfferBasis = OfferBasis()
    delay_log_sd: float = 0.0


class RecordEstimates(_Stored, frozen=True, tag=10):
    """A logged command: for each scope, the leading offers' values per checkout by offer number."""

    time_ms: int
    values: dict[str, dict[int, float]]


class EstimateHistory(msgspec.Struct, frozen=True, array_like=True):
    points: tuple[RecordEstimates, ...] = ()
    interval_ms: int = FIRST_INTERVAL_MS

    def add_point(self, point: RecordEstimates) -> "EstimateHistory":
        if self.points and point.time_ms < self.points[-1].time_ms + self.interval_ms:
            return self
        points = (*self.points, point)
        if len(points) <= MAX_POINT_COUNT:
            return EstimateHistory(points, self.interval_ms)
        return EstimateHistory(points[::2], 2 * self.interval_ms)


class ReleasedResults(msgspec.Struct, frozen=True):
    """The fields of the state that the migration reads."""

    created_ms: int
    offer_summaries: dict[int, OfferSummary]
    history: EstimateHistory
