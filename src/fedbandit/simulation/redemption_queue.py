"""Redemptions on their way from a decision to the store that reports them."""

import heapq
import itertools
from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.simulation.customers import REDEMPTION_DELAY_SD
from fedbandit.simulation.engine import Settings


class Redemptions(NamedTuple):
    """One entry per redemption."""

    stores: IntArray
    offers: IntArray
    decision_s: FloatArray
    report_s: FloatArray


def draw_delays_s(count: int, settings: Settings, rng: np.random.Generator) -> FloatArray:
    return settings.outcome_delay_s + settings.redemption_delay_s * rng.lognormal(0, REDEMPTION_DELAY_SD, count)


class RedemptionQueue:
    """Holds batches that are sorted by report time, in a heap by their first one."""

    def __init__(self) -> None:
        self._heap: list[tuple[float, int, Redemptions]] = []
        self._serial_numbers = itertools.count()

    def add_redemptions(self, redemptions: Redemptions) -> None:
        order = np.argsort(redemptions.report_s)
        self._push_batch(Redemptions._make(field[order] for field in redemptions))

    def take_redemptions(self, now_s: float) -> Redemptions | None:
        """Remove and return those that are reported by `now_s`."""
        parts = []
        while self._heap and self._heap[0][0] <= now_s:
            batch = heapq.heappop(self._heap)[2]
            count = np.searchsorted(batch.report_s, now_s, "right")
            parts.append([field[:count] for field in batch])
            rest = [field[count:] for field in batch]
            # A view would keep the whole batch in memory until its last redemption.
            is_small = rest[0].base is not None and 2 * len(rest[0]) < len(rest[0].base)
            self._push_batch(Redemptions._make(field.copy() if is_small else field for field in rest))
        return Redemptions(*map(np.concatenate, zip(*parts, strict=True))) if parts else None

    def _push_batch(self, batch: Redemptions) -> None:
        if len(batch.report_s):
            heapq.heappush(self._heap, (float(batch.report_s[0]), next(self._serial_numbers), batch))
