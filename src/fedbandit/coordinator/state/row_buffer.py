"""The rows of the most recently merged increments, until NumPy appends and sums them together."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

import numpy as np

from fedbandit.coordinator.state.evidence import EVIDENCE_ROW, EVIDENCE_ROW_DTYPE, INCREMENT_COLUMNS, view_rows
from fedbandit.coordinator.state.records import Records
from fedbandit.learning.arrays import IndexArray, IntArray
from fedbandit.protocol.view import TotalsRow

MAX_BUFFERED_ROW_COUNT = 16_384
SUM_COLUMN_COUNT = 6
MAX_BUFFERED_SUM_BYTES = 65_536 * 8 * SUM_COLUMN_COUNT
"""Adding one segment's and offer's sums to the totals takes 1 µs, so that waits until the totals are read.

A storm in 64 segments with 600 offers stays below it.
"""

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
    sums: bytes = b""
    """Of the rows that were taken: an int64 array with rows for the segment index, the offer number and the sums."""

    def count_rows(self) -> int:
        return len(self.finished_rows) // EVIDENCE_ROW.size + len(self.offer_numbers)

    def add_rows(self, rows: Records) -> None:
        self._finish_rows()
        self.finished_rows += rows.view(np.uint8).data

    def take_rows(self) -> Records:
        """Return them in the format `EVIDENCE_ROW_DTYPE`, and keep only their sums."""
        self._finish_rows()
        rows, self.finished_rows = view_rows(self.finished_rows), bytearray()
        names = "segment_index", "offer_number", None, "decision_count", "noised_count", "noised_sum"
        columns = np.stack([rows[name] if name else np.ones(len(rows), np.int64) for name in names])
        self.sums = _sum_by_key(np.concatenate([self._view_sums(), columns], axis=1)).tobytes()
        return rows

    def group_sums(self, offer_numbers: Mapping[str, int]) -> dict[int, Iterator[TotalsRow]]:
        """Return by segment index the present `sums`, in order of first appearance. An iterator converts them later."""
        if not self.sums:
            return {}
        columns, offer_ids = self._view_sums(), {number: key for key, number in offer_numbers.items()}
        columns = columns.take(np.argsort(columns[0].astype(np.uint16), kind="stable"), axis=1)
        indexes, starts = np.unique(columns[0], return_index=True)

        def iterate_rows(part: IntArray) -> Iterator[TotalsRow]:
            numbers, *sums = part.tolist()
            yield from zip(map(offer_ids.__getitem__, numbers), *sums, strict=True)

        return dict(zip(indexes.tolist(), map(iterate_rows, np.split(columns[1:], starts[1:], axis=1)), strict=True))

    def _view_sums(self) -> IntArray:
        return np.frombuffer(self.sums, np.int64).reshape(SUM_COLUMN_COUNT, -1)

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


def _sum_by_key(columns: IntArray) -> IntArray:
    """The first two columns are the key. The result keeps the order of the keys' first appearances."""
    keys = columns[0] << 32 | columns[1]
    order = np.argsort(keys)
    starts = np.flatnonzero(np.diff(keys[order], prepend=-1))
    first_indexes = np.minimum.reduceat(order, starts)
    sums = np.add.reduceat(columns[2:].take(order, axis=1), starts, axis=1)
    return np.concatenate([columns[:2].take(first_indexes, axis=1), sums]).take(np.argsort(first_indexes), axis=1)
