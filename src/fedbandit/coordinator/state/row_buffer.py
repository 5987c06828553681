"""The rows of the most recently merged increments, in columns, until NumPy appends and sums them together."""

from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from fedbandit.coordinator.state.evidence import EVIDENCE_ROW, EVIDENCE_ROW_DTYPE, INCREMENT_COLUMNS

MAX_BUFFERED_ROW_COUNT = 4_096

_ROW_PARTS_DTYPE = np.dtype(
    [
        ("increment", f"V{INCREMENT_COLUMNS.size}"),
        ("offer_number", "<I"),
        ("decision_count", "<I"),
        ("noised_values", "V8"),
    ]
)
assert _ROW_PARTS_DTYPE.itemsize == EVIDENCE_ROW.size


@dataclass(slots=True)
class RowBuffer:
    increment_columns: bytearray = field(default_factory=bytearray)
    """`INCREMENT_COLUMNS` of each increment."""
    row_counts: list[int] = field(default_factory=list)
    offer_numbers: list[int] = field(default_factory=list)
    decision_counts: list[int] = field(default_factory=list)
    noised_values: bytearray = field(default_factory=bytearray)

    def build_rows(self) -> NDArray[np.void]:
        """Return the rows in the format `EVIDENCE_ROW_DTYPE`."""
        rows = np.empty(len(self.offer_numbers), _ROW_PARTS_DTYPE)
        rows["increment"] = np.repeat(np.frombuffer(self.increment_columns, rows.dtype["increment"]), self.row_counts)
        rows["offer_number"], rows["decision_count"] = self.offer_numbers, self.decision_counts
        rows["noised_values"] = np.frombuffer(self.noised_values, rows.dtype["noised_values"])
        return rows.view(EVIDENCE_ROW_DTYPE)


def sum_rows(rows: NDArray[np.void]) -> Iterator[tuple[int, ...]]:
    """Yield each segment index and offer number, in order of first appearance, and the other columns of `TotalsRow`."""
    keys = rows["segment_index"].astype(np.int64) << 32 | rows["offer_number"]
    order = np.argsort(keys, kind="stable")
    starts = np.flatnonzero(np.diff(keys[order], prepend=-1))
    first_indexes = order[starts]
    columns = [rows[name][first_indexes] for name in ("segment_index", "offer_number")]
    columns.append(np.diff(starts, append=len(rows)))
    for name in ("decision_count", "noised_count", "noised_sum"):
        columns.append(np.add.reduceat(rows[name].astype(np.int64)[order], starts))
    return zip(*np.stack(columns)[:, np.argsort(first_indexes)].tolist(), strict=True)
