"""How stores differ from their segment, estimated by moments of the rows' relative residuals."""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.observations import Observations, sum_by_index
from fedbandit.learning.prior import DEFAULT_STORE_VARIANCE

PRIOR_LEVEL_VARIANCE = 0.05
PRIOR_STANDARD_ERROR = 0.025
PRIOR_STORE_SHARE = 0.45
MIN_VARIANCE = 5e-4
MAX_VARIANCE = 3.0
STORE_VARIANCE_MARGIN = 0.2


@dataclass(frozen=True, slots=True)
class Spread:
    """Squared coefficients of variation between the stores of a segment."""

    store_variance: float = DEFAULT_STORE_VARIANCE
    level_variance: float = PRIOR_LEVEL_VARIANCE
    store_variance_error: float = PRIOR_STANDARD_ERROR

    @property
    def total_variance(self) -> float:
        return self.store_variance + self.level_variance


def estimate_other_level(
    rows: Observations, residual: FloatArray, variance: FloatArray, level_variance: float
) -> tuple[FloatArray, FloatArray]:
    """Return the mean and variance of each row's store level, given only that store's other rows."""
    weight = 1 / variance
    precision = sum_by_index(rows.group, weight)[rows.group] - weight + 1 / level_variance
    information = sum_by_index(rows.group, weight * residual)[rows.group] - weight * residual
    return information / precision, 1 / precision


def estimate_spread(
    rows: Observations, residual: FloatArray, sampling_variance: FloatArray, trust: FloatArray, previous: Spread
) -> Spread:
    """Squares of residuals measure the sum of both variances, and contrasts within a store the store-offer variance.

    `sampling_variance` is the variance that a residual would have if all stores were equal. `trust` weighs the rows.
    """
    total_weight = trust * rows.spread_share / (sampling_variance + previous.total_variance * rows.spread_share) ** 2
    total, _ = _pool_moments(
        float(total_weight @ (residual**2 - sampling_variance)),
        float(total_weight @ rows.spread_share),
        Spread().total_variance,
    )
    weight = trust / (sampling_variance + previous.store_variance) / rows.repeat_count
    other_weight = sum_by_index(rows.group, weight)[rows.group] - weight
    # A store's repeated rows for one offer share its store-offer effect, so their contrast would hide it.
    paired = np.flatnonzero((other_weight > 1e-3) & (rows.repeat_count == 1))

    def sum_other_rows(values: FloatArray) -> FloatArray:
        return sum_by_index(rows.group, values)[rows.group[paired]] - values[paired]

    other_weight = other_weight[paired]
    contrast = residual[paired] - sum_other_rows(weight * residual) / other_weight
    contrast_noise = sampling_variance[paired] + sum_other_rows(weight**2 * sampling_variance) / other_weight**2
    multiple = 1 + sum_other_rows(weight**2 * rows.repeat_count) / other_weight**2
    # The n contrasts of a store have n - 1 degrees of freedom.
    contrast_weight = trust[paired] / multiple / (contrast_noise + multiple * previous.store_variance) ** 2
    store_variance, standard_error = _pool_moments(
        float(contrast_weight @ (contrast**2 - contrast_noise)),
        float(contrast_weight @ multiple),
        PRIOR_STORE_SHARE * total,
    )
    store_variance = min(store_variance, total)
    return Spread(
        store_variance + STORE_VARIANCE_MARGIN * standard_error,
        max(total - store_variance, 0.1 * total),
        standard_error,
    )


def _pool_moments(weighted_excess: float, weight: float, prior_variance: float) -> tuple[float, float]:
    """Combine a moment estimate, whose precision is `weight` / 2, with a prior. Return it with its standard error."""
    prior_weight = 2 / max(PRIOR_STANDARD_ERROR, 0.4 * prior_variance) ** 2
    estimate = (weighted_excess + prior_weight * prior_variance) / (weight + prior_weight)
    return float(np.clip(estimate, MIN_VARIANCE, MAX_VARIANCE)), float(np.sqrt(2 / (weight + prior_weight)))
