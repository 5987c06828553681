"""Dates each row within a time in which its offer was served.

A row has the time of the middle of its whole plan, which goes on with the other offers after one has ended.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from fedbandit.coordinator.results.basis import TIME_BITS
from fedbandit.coordinator.results.periods import DAY_MS
from fedbandit.coordinator.results.records import Period
from fedbandit.coordinator.results.runs import decode_runs
from fedbandit.learning.arrays import IntArray
from fedbandit.learning.view.demand import get_slot_spans_s

MAX_OVERHANG_MS = DAY_MS
"""A later row is from a store that had not heard of a pause, and describes another time."""


class ServedTimes:
    def __init__(self) -> None:
        self._spans: dict[bytes, IntArray] = {}
        """By `Period.runs`: the offer's number, the start and the end of each served run."""

    def update_periods(self, periods: Sequence[Period], offer_numbers: Mapping[str, int]) -> None:
        """An offer keeps its number while a period that names it is not final."""
        self._spans = {
            each.runs: self._spans[each.runs] if each.runs in self._spans else _list_spans(each, offer_numbers)
            for each in periods
        }

    def move_rows(self, rows: NDArray[np.void]) -> NDArray[np.void]:
        """Return a copy in which a row whose plan can have begun in its offer's last run is at that run's end."""
        numbers, starts_ms, ends_ms = np.concatenate([np.array([[-1, 0, 0]]), *self._spans.values()]).T
        known_numbers, offers = np.unique(numbers, return_inverse=True)
        order = np.argsort(keys := offers << TIME_BITS | starts_ms)
        row_keys = np.searchsorted(known_numbers, rows["offer_number"]) << TIME_BITS | rows["time_ms"]
        runs = order[np.searchsorted(keys[order], row_keys, "right") - 1]
        overhangs_ms = rows["time_ms"] - (ends_ms[runs] - 1)  # The end itself can belong to the next period.
        is_moved = (numbers[runs] == rows["offer_number"]) & (overhangs_ms > 0) & (overhangs_ms <= MAX_OVERHANG_MS)
        is_moved &= (rows["slot_id"] > 0) & (1000 * get_slot_spans_s(rows["slot_id"])[0] < ends_ms[runs])
        moved = rows.copy()
        moved["time_ms"][is_moved] -= overhangs_ms[is_moved]
        moved["wait_s"][is_moved] += overhangs_ms[is_moved] / 1000
        return moved


def _list_spans(period: Period, offer_numbers: Mapping[str, int]) -> IntArray:
    runs = (run for run in decode_runs(period.runs) if not run.is_paused and run.offer_id in offer_numbers)
    return np.array([(offer_numbers[run.offer_id], run.start_ms, run.end_ms) for run in runs], np.int64).reshape(-1, 3)
