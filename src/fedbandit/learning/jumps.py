"""Shiryaev's change-point statistic: the odds that an offer's rate has jumped in a way that changes the ranking.

The alternative for a poor offer is that it has become the best, and for a good one that its rate has halved. Without
new rows the odds grow with time, which makes the demand re-check offers that it dropped.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.observations import Observations, sum_by_index

JUMP_VARIANCE = 1.0  # Added to the variance of a path's step that has a jump.
RISE_REVENUE_RATIO = 1.1  # An offer's revenue after a rise, over the best revenue.
MIN_RISE = 1.6  # An offer that would rise by a smaller factor is tested for a fall instead.
FALL = 0.5  # The factor of the rate in a fall.
MIN_SPREAD_VARIANCE = 0.1  # The least relative variance assumed between single stores.
OUTLIER_DENSITY = 0.003  # The weight of a flat density that is added under both hypotheses.
MAX_ROW_LOG_RATIO = 2.5  # Bounds one row's evidence for a jump. Twice this bounds its evidence against one.


def compute_jump_factors(revenue: FloatArray) -> FloatArray:
    """Return the factor by which each offer's rate changes under the alternative."""
    rise = RISE_REVENUE_RATIO * revenue.max(initial=0.0) / revenue
    return np.where(rise >= MIN_RISE, rise, FALL)


def compute_jump_odds(
    rows: Observations,
    knot: IndexArray,
    rate: FloatArray,
    jump_factor: FloatArray,
    spread_variance: FloatArray,
    prior_odds: FloatArray,
) -> FloatArray:
    """Return the odds of a jump in each interval between two knots. `rate` and `spread_variance` are by row."""
    spread_variance = np.maximum(spread_variance, MIN_SPREAD_VARIANCE * np.sqrt(rows.spread_share))
    jumped_rate = np.minimum(rate * jump_factor[rows.offer], 1)
    rates = np.array([jumped_rate, rate])
    jumped_density, density = compute_row_density(rows, rates, spread_variance, rates.max(axis=0))
    log_ratio = np.log(jumped_density / density)
    log_ratio = np.clip(log_ratio, -2 * MAX_ROW_LOG_RATIO, MAX_ROW_LOG_RATIO) / rows.repeat_count
    later_log_ratio = _sum_after_intervals(rows.offer, knot, log_ratio, prior_odds.shape)
    odds: FloatArray = prior_odds * np.exp(np.minimum(later_log_ratio, 30))
    return odds


def compute_row_density(
    rows: Observations, rate: FloatArray, spread_variance: FloatArray, outlier_scale: FloatArray
) -> FloatArray:
    """Return each row's density if its mean is `rate`, whose last axis is the row, plus a flat one for outliers."""
    variance = rows.noise_variance + rate / rows.exposure + spread_variance * rate**2
    outlier_density = OUTLIER_DENSITY / np.sqrt(rows.noise_variance + outlier_scale**2)
    density: FloatArray = np.exp(-0.5 * (rows.rate - rate) ** 2 / variance) / np.sqrt(variance) + outlier_density
    return density


def _sum_after_intervals(offer: IndexArray, knot: IndexArray, values: FloatArray, shape: tuple[int, ...]) -> FloatArray:
    """Return, by (offer, interval between two knots), the sum of `values` over the offer's rows after the interval."""
    offer_count, knot_count = shape[0], shape[1] + 1
    by_knot = sum_by_index(offer * knot_count + knot, values, offer_count * knot_count).reshape(offer_count, knot_count)
    return by_knot[:, :0:-1].cumsum(axis=1)[:, ::-1]
