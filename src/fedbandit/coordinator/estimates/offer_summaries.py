"""The logged form of the rates that the reports show. An offer keeps its last summary when it leaves the model."""

import zlib
from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedbandit.coordinator.state.commands import OfferBasis, OfferSummary
from fedbandit.learning.arrays import IntArray
from fedbandit.learning.estimation.evidence import EvidenceTable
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


def describe_rows(
    table: EvidenceTable,
    segment_indexes: Sequence[int],
    stored_offer_numbers: IntArray,
    eviction_count: int,
    exclusion_checksum: int,
) -> dict[int, OfferBasis]:
    """Return the basis by offer number. `stored_offer_numbers` also has the excluded rows, which `table` lacks."""
    stored_counts = np.bincount(stored_offer_numbers).tolist()
    counts = np.bincount(table["offer_number"], minlength=len(stored_counts)).tolist()
    order = np.argsort(table["offer_number"], kind="stable")
    origins = np.column_stack([table["store_index"], table["segment_index"]])[order]
    initial_checksum = zlib.crc32(np.array(segment_indexes, np.int64).tobytes())
    checksums = [
        zlib.crc32(each.tobytes(), initial_checksum) if len(each) else 0
        for each in np.split(origins, np.cumsum(counts))
    ]
    bases = {
        number: OfferBasis(count, checksums[number], eviction_count, stored_counts[number] - count, exclusion_checksum)
        for number, count in enumerate(counts)
    }
    return defaultdict(lambda: OfferBasis(0, 0, eviction_count, 0, exclusion_checksum), bases)


def is_outdated(logged: OfferBasis, current: OfferBasis) -> bool:
    """Uploads, exclusions, moves and new segments outdate the summary of an offer outside the model.

    It must outlast the eviction of its rows, after which only a change that no eviction can cause outdates it.
    """
    included_growth = current.row_count - logged.row_count
    excluded_growth = current.excluded_row_count - logged.excluded_row_count
    have_exclusions_changed = current.exclusion_checksum != logged.exclusion_checksum
    if current.eviction_count == logged.eviction_count or included_growth + excluded_growth >= 0:
        may_be_exchanged = have_exclusions_changed and current.excluded_row_count > 0
        return included_growth != 0 or current.segment_checksum != logged.segment_checksum or may_be_exchanged
    return included_growth > 0 or (excluded_growth > 0 and have_exclusions_changed)
