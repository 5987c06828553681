"""Every decision and every reported redemption of the active offers, summed at three resolutions."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import FloatArray, IndexArray, IntArray, sum_by_index
from fedbandit.learning.view import delay


@dataclass(slots=True)
class Bucket:
    """Consecutive steps. The arrays are by store and offer, but `redeemed` is by segment and offer."""

    first_step: int
    exposure: NDArray[np.float32]
    """Decisions times the cycles' factor, as it was estimated at the time."""
    store_redeemed: NDArray[np.float32]
    redeemed: FloatArray


@dataclass(slots=True)
class Timeline:
    """The whole chain by step. All fields but `span_s` and `report_counts` have one column per offer."""

    span_s: FloatArray
    report_counts: FloatArray
    """By bin of delay."""
    decisions: FloatArray
    exposure: FloatArray
    effective_decisions: FloatArray
    """Each decision counts by its store's rate over the chain's."""
    redeemed: FloatArray

    @property
    def time_s(self) -> FloatArray:
        return np.asarray(self.span_s.mean(axis=1))


class Records:
    """Stores are indexed in the order of `segments`, and offers by their position among the active ones."""

    def __init__(self, segments: IndexArray) -> None:
        self.segments = segments
        self.buckets: list[Bucket] = []
        self.redeemed = np.zeros((len(segments), 0))
        self.step_count = 0
        self._timeline = [np.zeros((1, 2)), np.zeros((1, delay.BIN_COUNT)), *np.zeros((4, 1, 0))]
        self._new_decisions: list[tuple[IntArray, IntArray, IntArray]] = []

    @property
    def timeline(self) -> Timeline:
        return Timeline(*(column[: self.step_count] for column in self._timeline))

    def select_offers(self, sources: IntArray) -> None:
        """Fill each offer's column from its entry in `sources`, or with zeros if that is -1."""

        def move_columns(values: FloatArray) -> FloatArray:
            return np.ascontiguousarray(np.pad(values, ((0, 0), (0, 1)))[:, sources])

        self._new_decisions.clear()
        self.redeemed = move_columns(self.redeemed)
        self._timeline[2:] = map(move_columns, self._timeline[2:])
        for bucket in self.buckets:
            bucket.exposure = move_columns(bucket.exposure)  # type: ignore[arg-type, assignment]
            bucket.store_redeemed = move_columns(bucket.store_redeemed)  # type: ignore[arg-type, assignment]
            bucket.redeemed = move_columns(bucket.redeemed)

    def add_decisions(
        self, span_s: tuple[float, float], stores: IntArray, offers: IntArray, counts: IntArray, cycle: FloatArray
    ) -> None:
        """Record one step. No pair of store and offer may occur twice. `cycle` is the cycles' factor by offer."""
        if self.step_count == len(self._timeline[0]):
            self._timeline = [np.concatenate([column, np.zeros_like(column)]) for column in self._timeline]
        if not self._new_decisions:
            redeemed = np.zeros((self.segments[-1] + 1, len(cycle)))
            exposure = np.zeros(self.redeemed.shape, np.float32)
            self.buckets.append(Bucket(self.step_count, exposure, np.zeros_like(exposure), redeemed))
        self.step_count += 1
        timeline, totals = self.timeline, np.bincount(offers, counts, len(cycle))
        timeline.span_s[-1], timeline.decisions[-1], timeline.exposure[-1] = span_s, totals, totals * cycle
        self.buckets[-1].exposure[stores, offers] += counts * cycle[offers]
        self._new_decisions.append((stores, offers, counts))

    def add_redemptions(self, stores: IntArray, offers: IntArray, counts: IntArray, steps: IndexArray) -> None:
        """`steps` holds the index of each decision's step."""
        offer_count, shape = self.redeemed.shape[1], self.buckets[0].redeemed.shape
        amounts, store_cells = counts.astype(float), stores * offer_count + offers
        np.add.at(self.redeemed.reshape(-1), store_cells, amounts)
        np.add.at(self.timeline.redeemed.reshape(-1), steps * offer_count + offers, amounts)
        buckets = np.searchsorted([bucket.first_step for bucket in self.buckets], steps, "right") - 1
        first = int(buckets.min(initial=len(self.buckets) - 1))
        cells = ((buckets - first) * shape[0] + self.segments[stores]) * offer_count + offers
        sums = sum_by_index(cells, amounts, len(self.buckets) - first, *shape)
        for index, (bucket, redeemed) in enumerate(zip(self.buckets[first:], sums, strict=True), first):
            bucket.redeemed += redeemed
            is_member = buckets == index
            np.add.at(bucket.store_redeemed.reshape(-1), store_cells[is_member], amounts[is_member].astype(np.float32))

    def merge_buckets(self, epoch_start_s: FloatArray) -> IndexArray:
        """Merge the buckets whose first steps lie in one epoch. Return each remaining bucket's epoch."""
        times_s = self.timeline.time_s[[bucket.first_step for bucket in self.buckets]]
        epochs = np.searchsorted(epoch_start_s[1:], times_s, "right")
        for index in np.flatnonzero(np.diff(epochs) == 0)[::-1]:
            later = self.buckets.pop(index + 1)
            self.buckets[index].exposure += later.exposure
            self.buckets[index].store_redeemed += later.store_redeemed
            self.buckets[index].redeemed += later.redeemed
        return np.unique(epochs)

    def sum_by_bucket(self, values: FloatArray) -> FloatArray:
        """`values` is by step and offer."""
        return np.add.reduceat(values, [bucket.first_step for bucket in self.buckets])

    def weigh_steps(
        self, store_rates: FloatArray, chain_rates: FloatArray, visibility: FloatArray, expected: FloatArray
    ) -> None:
        """Set `effective_decisions` of the new steps. The next step starts a new bucket.

        The earlier steps were weighed by earlier estimates, so all are scaled to give their bucket's `expected`
        redemptions. `visibility` is, by step and offer, the reported redemptions over those at the present rates.
        """
        decisions = self.timeline.effective_decisions
        for row, (stores, offers, counts) in zip(decisions[::-1], self._new_decisions[::-1], strict=False):
            row[:] = np.bincount(offers, counts * store_rates[stores, offers], len(row)) / chain_rates
        self._new_decisions.clear()
        scale = expected / chain_rates / (self.sum_by_bucket(decisions * visibility) + 1e-9)
        decisions *= np.repeat(scale, np.diff([each.first_step for each in self.buckets], append=self.step_count), 0)
