"""The rows of the most recently merged increments, until NumPy appends and sums them together."""

from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from fedbandit.coordinator.state.evidence import EVIDENCE_ROW, EVIDENCE_ROW_DTYPE, INCREMENT_COLUMNS, view_rows
from fedbandit.coordinator.state.records import Records
from fedbandit.learning.arrays import IndexArray

MAX_BUFFERED_ROW_COUNT = 32_768
"""Adding the sums of a segment and offer to the totals takes 1 µs, so many rows should share it."""

OFFER_COLUMNS_DTYPE = np.dtype([("offer_number", "<I"), ("decision_count", "<I"), ("noised_values", "V8")])
"""What follows `INCREMENT_COLUMNS` in a row."""

_ROW_PARTS_DTYPE = np.dtype(
    [("increment", f"V{INCREMENT_COLUMNS.size}"), ("offer", f"V{OFFER_COLUMNS_DTYPE.itemsize}")]
)
assert _ROW_PARTS_DTYPE.itemsize == EVIDENCE_ROW.size


@dataclass(slots=True)
class RowBuffer:
    """`apply_merge` appends to the columns, whose rows follow those of `finished_rows`."""

    finished_rows: bytearray = field(default_factory=bytearray)
    increment_columns: bytearray = field(default_factory=bytearray)
    """`INCREMENT_COLUMNS` of each increment."""
    row_counts: list[int] = field(default_factory=list)
    offer_numbers: list[int] = field(default_factory=list)
    decision_counts: list[int] = field(default_factory=list)
    noised_values: bytearray = field(default_factory=bytearray)

    def count_rows(self) -> int:
        return len(self.finished_rows) // EVIDENCE_ROW.size + len(self.offer_numbers)

    def add_rows(self, rows: Records) -> None:
        self._finish_rows()
        self.finished_rows += rows.view(np.uint8).data

    def build_rows(self) -> Records:
        """Return the rows in the format `EVIDENCE_ROW_DTYPE`. The buffer cannot grow while the result exists."""
        self._finish_rows()
        return view_rows(self.finished_rows)

    def _finish_rows(self) -> None:
        if self.offer_numbers:
            offers = build_offer_columns(self.offer_numbers, self.decision_counts, self.noised_values)
            increments = np.frombuffer(self.increment_columns, _ROW_PARTS_DTYPE["increment"])
            self.finished_rows += join_columns(increments, np.array(self.row_counts), offers).view(np.uint8).data
            self.increment_columns, self.noised_values = bytearray(), bytearray()
            self.row_counts, self.offer_numbers, self.decision_counts = [], [], []


def build_offer_columns(
    offer_numbers: list[int] | IndexArray, decision_counts: list[int] | IndexArray, noised_values: bytes | bytearray
) -> Records:
    offers = np.empty(len(offer_numbers), OFFER_COLUMNS_DTYPE)
    offers["offer_number"], offers["decision_count"] = offer_numbers, decision_counts
    offers["noised_values"] = np.frombuffer(noised_values, OFFER_COLUMNS_DTYPE["noised_values"])
    return offers


def join_columns(increments: Records, row_counts: IndexArray, offers: Records) -> Records:
    """Return rows in the format `EVIDENCE_ROW_DTYPE`, from `INCREMENT_COLUMNS` and `OFFER_COLUMNS_DTYPE`."""
    rows = np.empty(len(offers), _ROW_PARTS_DTYPE)
    rows["increment"] = np.repeat(increments.view(rows.dtype["increment"]), row_counts)
    rows["offer"] = offers.view(rows.dtype["offer"])
    return rows.view(EVIDENCE_ROW_DTYPE)


def sum_rows(rows: Records) -> Iterator[tuple[int, ...]]:
    """Yield each segment index and offer number, in order of first appearance, and the other columns of `TotalsRow`."""
    keys = rows["segment_index"].astype(np.int64) << 32 | rows["offer_number"]
    order = np.argsort(keys)
    starts = np.flatnonzero(np.diff(keys[order], prepend=-1))
    first_indexes = np.minimum.reduceat(order, starts)
    columns = [rows[name][first_indexes] for name in ("segment_index", "offer_number")]
    columns.append(np.diff(starts, append=len(rows)))
    for name in ("decision_count", "noised_count", "noised_sum"):
        columns.append(np.add.reduceat(rows[name].astype(np.int64)[order], starts))
    return zip(*np.stack(columns)[:, np.argsort(first_indexes)].tolist(), strict=True)
