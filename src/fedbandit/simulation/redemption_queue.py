"""Redemptions on their way from a decision to the store that reports them."""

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


def _join_batches(batches: list[Redemptions]) -> Redemptions:
    return Redemptions(*map(np.concatenate, zip(*batches, strict=True)))


class RedemptionQueue:
    """Holds batches that are sorted by report time. Those of similar sizes are merged, so that they are few."""

    def __init__(self) -> None:
        self._batches: list[Redemptions] = []

    def add_redemptions(self, redemptions: Redemptions) -> None:
        while self._batches and len(self._batches[-1].report_s) <= 2 * len(redemptions.report_s):
            redemptions = _join_batches([self._batches.pop(), redemptions])
        order = np.argsort(redemptions.report_s, kind="stable")
        self._batches.append(Redemptions._make(field[order] for field in redemptions))

    def take_redemptions(self, now_s: float) -> Redemptions | None:
        """Remove and return those that are reported by `now_s`, in no particular order."""
        parts = []
        for index, batch in enumerate(self._batches):
            if count := np.searchsorted(batch.report_s, now_s, "right"):
                parts.append(Redemptions._make(field[:count] for field in batch))
                self._batches[index] = Redemptions._make(field[count:] for field in batch)
        return _join_batches(parts) if parts else None
