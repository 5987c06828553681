"""Shiryaev's change-point statistic: the odds that an offer's rate has jumped in a way that changes the ranking.

The alternative for a poor offer is that it has become the best, and for a good one that its rate has halved. Without
new rows the odds grow with time, which makes the demand re-check offers that it dropped.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.observations import Observations, sum_by_index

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

    def compute_density(mean: FloatArray) -> FloatArray:
        variance = rows.noise_variance + mean / rows.exposure + spread_variance * mean**2
        density: FloatArray = np.exp(-0.5 * (rows.rate - mean) ** 2 / variance) / np.sqrt(variance) + outlier_density
        return density

    outlier_density = OUTLIER_DENSITY / np.sqrt(rows.noise_variance + np.maximum(rate, jumped_rate) ** 2)
    log_ratio = np.log(compute_density(jumped_rate) / compute_density(rate))
    log_ratio = np.clip(log_ratio, -2 * MAX_ROW_LOG_RATIO, MAX_ROW_LOG_RATIO) / rows.repeat_count
    shape = len(prior_odds), prior_odds.shape[1] + 1
    by_knot = sum_by_index(rows.offer * shape[1] + knot, log_ratio, shape[0] * shape[1]).reshape(shape)
    since_knot = by_knot[:, ::-1].cumsum(axis=1)[:, ::-1]
    odds: FloatArray = prior_odds * np.exp(np.minimum(since_knot[:, 1:], 30))
    return odds
