"""The logged form of the rates that the reports show. An offer keeps its last summary when it leaves the model."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedbandit.coordinator.commands import OfferBasis, OfferSummary
from fedbandit.learning.arrays import IntArray
from fedbandit.learning.estimation.summary import RateSummary

CELL_DTYPE = np.dtype(
    [("segment_index", "<u2"), ("has_evidence", "?"), ("log_sd", "<f2")]
    + [(name, "<f2") for name in ("log_rate", "log_lower", "log_upper")]
)
"""One offer in one segment. The logarithms keep a rate to 0.2%."""


def encode_summaries(
    summary: RateSummary, segment_indexes: Sequence[int], bases: dict[int, OfferBasis]
) -> dict[int, OfferSummary]:
    cells = np.zeros(summary.rate.T.shape, CELL_DTYPE)
    cells["segment_index"], cells["has_evidence"] = segment_indexes, summary.has_evidence.T
    cells["log_sd"] = summary.log_sd.T
    with np.errstate(divide="ignore"):
        for name in ("rate", "lower", "upper"):
            cells[f"log_{name}"] = np.log(getattr(summary, name).T)
    times_ms = [round(1000 * time_s) if time_s > -np.inf else None for time_s in summary.evidence_time_s.tolist()]
    columns = summary.numbers.tolist(), times_ms, cells, summary.delay_log_sd.tolist()
    return {
        number: OfferSummary(time_ms, row.tobytes(), bases[number], delay_log_sd)
        for number, time_ms, row, delay_log_sd in zip(*columns, strict=True)
    }


def decode_cells(summaries: Sequence[OfferSummary]) -> tuple[IntArray, NDArray[np.void]]:
    """Return each cell's index in `summaries`, and the cells."""
    counts = np.array([len(each.cells) // CELL_DTYPE.itemsize for each in summaries], np.int64)
    cells = np.frombuffer(b"".join(each.cells for each in summaries), CELL_DTYPE)
    return np.repeat(np.arange(len(summaries)), counts), cells


def describe_rows(offer_numbers: IntArray, segment_indexes: IntArray, eviction_count: int) -> dict[int, OfferBasis]:
    """Return the basis by offer number, from two columns of the evidence table."""
    counts, sums = np.bincount(offer_numbers), np.bincount(offer_numbers, segment_indexes)
    bases = {
        number: OfferBasis(count, int(sums[number]), eviction_count) for number, count in enumerate(counts.tolist())
    }
    return defaultdict(lambda: OfferBasis(0, 0, eviction_count), bases)


def is_outdated(logged: OfferBasis, current: OfferBasis) -> bool:
    """Uploads, exclusions and moves outdate an ended offer's summary. It must outlast the eviction of its rows."""
    return current.row_count > logged.row_count or (
        current.eviction_count == logged.eviction_count and current != logged
    )
