"""The rate of each match level and offer, from the runs that name one level.

Such a run's count is its customers with that level, so its sum over its count is their rate. Stores get each cell's
weighted counts, and fit the lifts themselves, because only they know their exact shares of the levels. The estimates
here serve only to weigh the rows and to plan the demand.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray, sum_by_index
from fedbandit.learning.estimation.rows import PreparedTable, Rows
from fedbandit.learning.view.demand import get_slot_levels
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT

MAX_CELL_COUNT = 60.0
"""The redemptions that one cell stands for at most in a store, because stores differ."""
_DEPARTURE_VARIANCES = np.array([0.002, 0.01, 0.04, 0.15, 0.5, 1.5])
_DEPARTURE_VARIANCE = 0.1  # The median of their prior.
_MAX_INHERITED_COUNT = 0.5
_SHARE_DEVIATION = 0.6  # Of an offer's share of a level, over the mean of all offers.
_PRIOR_SHARES = np.array([0.25] * 4 + [0.05] * (MATCH_LEVEL_COUNT - 4))  # Most chains use up to four levels.
_SHARED_LIFT_VARIANCE = 0.6
_UNKNOWN_SHARE = 0.25  # Of the lifts' uncertainty, which counts in the price. The levels may be useless.
_MIN_TRUSTED_ROWS = 2.5


class LevelFit(NamedTuple):
    """Arrays are by level and offer.

    Attributes:
        redeemed, expected: Weighted so that they behave like a Poisson count and its mean at the offer's mean rate.
        lifts, variance: The posterior mean, and the variance of its logarithm.
        shares: Of the checkouts.
        shared_variance: By level, the part of `variance` that is common to all offers.
    """

    redeemed: FloatArray
    expected: FloatArray
    lifts: FloatArray
    variance: FloatArray
    shares: FloatArray
    shared_variance: FloatArray

    @property
    def customer_variance(self) -> float:
        """The variance of a typical offer's log rate between customers, as far as stores can find it."""
        shares, log_lifts = self.shares / self.shares.sum(axis=0), np.log(self.lifts)
        log_lifts -= (shares * log_lifts).sum(axis=0)
        variance = log_lifts**2 + _UNKNOWN_SHARE * (1 - shares) * self.variance
        return float((shares * variance).sum(axis=0).mean())

    @property
    def shared_weights(self) -> FloatArray:
        """How far one more redemption in a cell informs the shared lift. The rest shows the cell's own departure."""
        return np.asarray((1 + _DEPARTURE_VARIANCE * self.expected * self.lifts) ** -2)

    def list_counts(self, has_ended: BoolArray) -> FloatArray:
        """Return the counts of `Prior.level_counts`.

        A view names no ended offer, so what those show about the shared lifts is spread thinly over the others.
        """
        counts, sizes = np.array([self.redeemed, self.expected]), self.expected * self.lifts
        ended = (counts / (1 + sizes * _DEPARTURE_VARIANCE)) @ has_ended / max(np.count_nonzero(~has_ended), 1)
        ended /= 1 + ended.max(axis=0) / _MAX_INHERITED_COUNT
        return np.asarray(counts / (1 + sizes / MAX_CELL_COUNT) + ended[..., None])


def is_matching(prepared: PreparedTable) -> bool:
    """Return whether stores pass match levels. Only those answer a level's demand."""
    return bool(prepared.rows.trust.sum() > _MIN_TRUSTED_ROWS)


def fit_levels(rows: Rows, rates: FloatArray, spread: FloatArray, mean_variance: FloatArray) -> LevelFit:
    """`rates` is by row, the offer's reported mean rate. The variances of stores and of that mean are by offer."""
    shape = MATCH_LEVEL_COUNT, len(spread)
    cells = get_slot_levels(rows.slot_ids) * shape[1] + rows.offers

    def sum_cells(values: FloatArray) -> FloatArray:
        return sum_by_index(cells, values, *shape)

    weight = rows.trust * rows.decisions / (rows.count_variance + 0.2 * rows.decisions + (0.01 * rows.decisions) ** 2)
    counts, decisions = sum_cells(weight * rows.counts), sum_cells(weight * rows.decisions)
    pooled = np.maximum((counts.sum(axis=1) + 10 * _PRIOR_SHARES) / (decisions.sum(axis=1) + 10), 1e-4)[:, None]
    size = (_SHARE_DEVIATION * pooled) ** -2
    shares = np.clip((counts + size * pooled) / (decisions + size), 0.1 * pooled, 1.0)

    lifts, variance = np.ones(shape), np.full(shape, _DEPARTURE_VARIANCES[-1])
    for _ in range(4):
        rate, row_counts = np.minimum(rates * lifts.flat[cells], 1.0), shares.flat[cells] * rows.decisions
        mean = rate * row_counts + 1e-12
        sums, noise_variance = rows.reduce_noise(mean)
        row_variance = mean + noise_variance + rate**2 * rows.count_variance + spread[rows.offers] * mean**2
        weight = rows.trust * mean / row_variance
        # A faulty store's row can be only so far from the others of its cell.
        limit = constants.RESIDUAL_LIMIT * np.sqrt(
            row_variance + rows.sum_variance - noise_variance + variance.flat[cells] * mean**2
        )
        count_limit = constants.RESIDUAL_LIMIT * np.sqrt(rows.count_variance + row_counts + (0.2 * row_counts) ** 2)
        counts = np.clip(rows.counts, row_counts - count_limit, row_counts + count_limit)
        # The sum's limits follow the count, so a false count adds nothing to what a false sum can do.
        sums = np.clip(sums, rate * counts - limit, rate * counts + limit)
        redeemed, expected = _remove_negative_counts(sum_cells(weight * sums)), sum_cells(weight * rates * counts)
        expected = np.maximum(expected, 0.3 * sum_cells(weight * rates * row_counts))
        lifts, variance, shared_variance = _infer_lifts(redeemed, expected, lifts, mean_variance)
    return LevelFit(redeemed, expected, lifts, variance, shares, shared_variance)


def _remove_negative_counts(counts: FloatArray) -> FloatArray:
    """Keep each level's total. Noise makes many cells negative, and raising those to 0 would raise its shared lift."""
    positive = np.maximum(counts, 0.0)
    return np.asarray(positive * (np.maximum(counts.sum(axis=1), 0.0) / (positive.sum(axis=1) + 1e-12))[:, None])


def _infer_lifts(
    redeemed: FloatArray, expected: FloatArray, lifts: FloatArray, mean_variance: FloatArray
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Shrink each cell towards its level's shared lift, by a variance that all cells estimate."""
    damping, size = 1 / (1 + _DEPARTURE_VARIANCE * expected * lifts), 1 / _SHARED_LIFT_VARIANCE
    shared = (((damping * redeemed).sum(axis=1) + size) / ((damping * expected).sum(axis=1) + size))[:, None]
    mean = expected * shared
    variances = mean + mean**2 * (_DEPARTURE_VARIANCES[:, None, None] + mean_variance) + 1.0
    scores = -0.5 * ((redeemed - mean) ** 2 / variances + np.log(variances)).sum(axis=(1, 2))
    scores -= 0.5 * (np.log(_DEPARTURE_VARIANCES / _DEPARTURE_VARIANCE) / constants.VARIANCE_PRIOR_SD) ** 2
    departure_size = np.exp(-np.average(np.log(_DEPARTURE_VARIANCES), weights=np.exp(scores - scores.max())))
    lifts = (redeemed + departure_size) / (expected + departure_size / shared)
    shared_variance = 1 / (size + (damping * mean).sum(axis=1))
    return lifts, 1 / (1 / (1 / departure_size + shared_variance[:, None]) + expected * lifts), shared_variance
