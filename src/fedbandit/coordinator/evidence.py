"""Merged increments: exact totals for the views, and a bounded table of recent rows for the estimator."""

import struct
from typing import Self

import msgspec
import numpy as np

from fedbandit.protocol.view import Totals

MAX_EVIDENCE_ROW_COUNT = 200_000

EVIDENCE_COLUMNS = {
    "store_index": "i",
    "sequence": "I",
    "segment_index": "H",
    "count_cost": "q",
    "sum_cost": "q",
    "time_ms": "q",
    "checkouts_per_day": "q",
    "effective_store_count": "f",
    "noise_variance_factor": "f",
    "offer_number": "I",
    "decision_count": "I",
    "noised_count": "i",
    "noised_sum": "i",
}
"""The `struct` format of each column. A row describes one offer of one increment or of one cohort."""

EVIDENCE_ROW = struct.Struct("<" + "".join(EVIDENCE_COLUMNS.values()))
EVIDENCE_ROW_DTYPE = np.dtype([(name, "<" + code) for name, code in EVIDENCE_COLUMNS.items()])


def trim_evidence(rows: bytearray) -> None:
    del rows[: -MAX_EVIDENCE_ROW_COUNT * EVIDENCE_ROW.size]


class RunningTotals:
    """A mutable `Totals`. Its rows are in the order in which their offers were first added."""

    def __init__(self) -> None:
        self.columns: tuple[list[int], list[int], list[int], list[int], list[int]] = ([], [], [], [], [])
        """Encodes to the same bytes as `Totals`."""
        self._row_by_number: dict[int, int] = {}

    @classmethod
    def from_difference(cls, minuend: Totals, subtrahend: Totals = Totals()) -> Self:  # noqa: B008
        totals = cls()
        totals.add_totals(minuend)
        totals.add_totals(subtrahend, sign=-1)
        remainder = cls()
        for number, increment_count, *sums in zip(*totals.columns, strict=True):
            if increment_count:
                remainder.add_row(number, increment_count, *sums)
        return remainder

    def add_row(
        self, number: int, increment_count: int, decision_count: int, noised_count: int, noised_sum: int
    ) -> None:
        numbers, increment_counts, decision_counts, noised_counts, noised_sums = self.columns
        row = self._row_by_number.get(number)
        if row is None:
            row = self._row_by_number[number] = len(numbers)
            for column in self.columns:
                column.append(0)
            numbers[row] = number
        increment_counts[row] += increment_count
        decision_counts[row] += decision_count
        noised_counts[row] += noised_count
        noised_sums[row] += noised_sum

    def add_totals(self, totals: Totals, sign: int = 1) -> None:
        for number, *sums in zip(*msgspec.structs.astuple(totals), strict=True):
            self.add_row(number, *(sign * value for value in sums))

    def freeze(self) -> Totals:
        return Totals(*map(tuple, self.columns))


def add_totals(first: Totals, second: Totals) -> Totals:
    totals = RunningTotals()
    totals.add_totals(first)
    totals.add_totals(second)
    return totals.freeze()
