"""How stores differ from their segment, estimated by moments of the rows' relative residuals."""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.observations import Observations, sum_by_index
from fedbandit.learning.prior import DEFAULT_STORE_VARIANCE

PRIOR_LEVEL_VARIANCE = 0.05
PRIOR_STANDARD_ERROR = 0.04
PRIOR_LOG_SD = 1.0  # Of the sum of both variances.
PRIOR_SHARE_SHAPES = (0.8, 1.2)  # Of the Beta distribution of the store-offer variance's share in that sum.
STORE_VARIANCE_MARGIN = 0.0

_TOTAL_NODES = np.geomspace(2e-3, 3.0, 120)[:, None]
_SHARE_NODES = np.linspace(0.05, 0.97, 60) ** 2


@dataclass(frozen=True, slots=True)
class Spread:
    """Squared coefficients of variation between the stores of a segment."""

    store_variance: float = DEFAULT_STORE_VARIANCE
    level_variance: float = PRIOR_LEVEL_VARIANCE
    store_variance_error: float = PRIOR_STANDARD_ERROR

    @property
    def total_variance(self) -> float:
        return self.store_variance + self.level_variance


@dataclass(frozen=True, slots=True)
class _Moment:
    """The estimate `weighted_excess / weight` of a variance. Its precision is `weight / 2`."""

    weighted_excess: float
    weight: float

    def compute_log_likelihood(self, variance: FloatArray) -> FloatArray:
        return variance * (self.weighted_excess - self.weight * variance / 2) / 2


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
    total = _Moment(float(total_weight @ (residual**2 - sampling_variance)), float(total_weight @ rows.spread_share))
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
    store = _Moment(float(contrast_weight @ (contrast**2 - contrast_noise)), float(contrast_weight @ multiple))
    return _compute_posterior(total, store)


def _compute_posterior(total: _Moment, store: _Moment) -> Spread:
    """Integrate over a grid of the total variance and the store-offer variance's share of it."""
    store_variance = _TOTAL_NODES * _SHARE_NODES
    log_density = (
        total.compute_log_likelihood(_TOTAL_NODES)
        + store.compute_log_likelihood(store_variance)
        - 0.5 * (np.log(_TOTAL_NODES / Spread().total_variance) / PRIOR_LOG_SD + 0.5 * PRIOR_LOG_SD) ** 2
        + (PRIOR_SHARE_SHAPES[0] - 0.5) * np.log(_SHARE_NODES)
        + (PRIOR_SHARE_SHAPES[1] - 1) * np.log1p(-_SHARE_NODES)
    )
    probability = np.exp(log_density - log_density.max())
    probability /= probability.sum()
    mean = float((probability * store_variance).sum())
    error = float(np.sqrt((probability * (store_variance - mean) ** 2).sum()))
    return Spread(mean + STORE_VARIANCE_MARGIN * error, float((probability * _TOTAL_NODES).sum()) - mean, error)
