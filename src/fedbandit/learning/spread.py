"""How stores differ from their segment, estimated by moments of the rows' relative residuals."""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.chain_size import compute_small_chain_weight
from fedbandit.learning.observations import Observations, sum_by_index
from fedbandit.learning.prior import DEFAULT_MISFIT_PROBABILITY, DEFAULT_STORE_VARIANCE

TYPICAL_STORE_VARIANCE = 0.055  # A wider spread raises the prior odds of factors and of outliers.
MIN_RELEVANT_VARIANCE = 0.005  # A smaller store-offer variance hardly changes a store's decisions.
PRIOR_LEVEL_VARIANCE = 0.05
PRIOR_STANDARD_ERROR = 0.04  # Of the store-offer variance, before any fit.
PRIOR_LOG_SD = 1.0  # Of the sum of both variances.
PRIOR_SHARE_SHAPES = (0.8, 1.2)  # Of the Beta distribution of the store-offer variance's share in that sum.
ALIKE_PRIOR_FACTOR = 15.0  # Added to the prior's factor at a store-offer variance of 0: stores may all be alike.
ALIKE_VARIANCE = 0.002  # The variance over which that addition falls by a factor of e.
MISFIT_VARIANCE = 0.18  # The store-offer variance at which its term of the misfit probability is 1.
MISFIT_PER_ERROR = 3.0  # The misfit probability added per unit of that variance's standard error.
MAX_MISFIT_PROBABILITY = 0.45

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

    @property
    def relative_error(self) -> float:
        return self.store_variance_error / (self.store_variance + MIN_RELEVANT_VARIANCE)

    def compute_misfit_probability(self, unexplained_variance: float) -> float:
        """A wide or uncertain spread that no factor explains may be due to a few stores unlike their segment."""
        probability = (unexplained_variance / MISFIT_VARIANCE) ** 2 + MISFIT_PER_ERROR * self.store_variance_error
        return min(max(probability, DEFAULT_MISFIT_PROBABILITY), MAX_MISFIT_PROBABILITY)


@dataclass(frozen=True, slots=True)
class _Moment:
    """A weighted mean of squares, which would be `noise` for a variance of 0."""

    mean_square: float
    noise: float
    sample_size: float

    def compute_log_likelihood(self, variance: FloatArray) -> FloatArray:
        """The mean is about a scaled chi-squared variable, so a large variance is harder to rule out than a small."""
        expected = self.noise + variance
        return -self.sample_size / 2 * (np.log(expected) + self.mean_square / expected)


def _average_squares(
    value: FloatArray,
    noise: FloatArray,
    cumulant: FloatArray,
    share: FloatArray,
    robust_weight: FloatArray,
    variance: float,
) -> _Moment:
    """Each `value` has the variance `noise + share * variance`, and the fourth cumulant `cumulant`."""
    weight = robust_weight * share / ((noise + share * variance) ** 2 + cumulant / 2)
    precision = float(weight @ share) + 1e-9
    mean_noise = float(weight @ noise) / precision
    return _Moment(float(weight @ value**2) / precision, mean_noise, precision * (mean_noise + variance) ** 2)


def _compute_fourth_cumulant(rows: Observations, sampling_variance: FloatArray, variance: FloatArray) -> FloatArray:
    """Return that of a relative residual: Laplace noise plus Poisson counts at a rate of relative `variance`."""
    count_noise = rows.noise_variance * rows.exposure**2
    inverse_count = 2 * sampling_variance / (1 + np.sqrt(1 + 4 * count_noise * sampling_variance))
    cumulant: FloatArray = 3 * (count_noise * inverse_count**2) ** 2 + inverse_count**3 + 16 * variance**3
    cumulant += variance * inverse_count * (7 * inverse_count + 18 * variance)
    return cumulant


def estimate_other_level(
    rows: Observations, residual: FloatArray, variance: FloatArray, level_variance: float
) -> tuple[FloatArray, FloatArray]:
    """Return the mean and variance of each row's store level, given only that store's other rows."""
    weight = 1 / variance
    precision = sum_by_index(rows.group, weight)[rows.group] - weight + 1 / level_variance
    information = sum_by_index(rows.group, weight * residual)[rows.group] - weight * residual
    return information / precision, 1 / precision


def estimate_spread(
    rows: Observations,
    residual: FloatArray,
    sampling_variance: FloatArray,
    robust_weight: FloatArray,
    previous: Spread,
    store_count: float,
) -> Spread:
    """Squares of residuals measure the sum of both variances, and contrasts within a store the store-offer variance.

    `sampling_variance` is the variance that a residual would have if all stores were equal.
    """
    cumulant = _compute_fourth_cumulant(rows, sampling_variance, previous.total_variance * rows.spread_share)
    total = _average_squares(
        residual, sampling_variance, cumulant, rows.spread_share, robust_weight, previous.total_variance
    )
    weight = robust_weight / (sampling_variance + previous.store_variance) / rows.repeat_count
    other_weight = sum_by_index(rows.group, weight)[rows.group] - weight
    # A store's repeated rows for one offer share its store-offer effect, so their contrast would hide it.
    paired = np.flatnonzero((other_weight > 1e-3) & (rows.repeat_count == 1))

    def sum_other_rows(values: FloatArray) -> FloatArray:
        return sum_by_index(rows.group, values)[rows.group[paired]] - values[paired]

    other_weight = other_weight[paired]
    contrast = residual[paired] - sum_other_rows(weight * residual) / other_weight
    contrast_noise = sampling_variance[paired] + sum_other_rows(weight**2 * sampling_variance) / other_weight**2
    multiple = 1 + sum_other_rows(weight**2 * rows.repeat_count) / other_weight**2
    # The store level cancels in a contrast. It only scales the Poisson variance, which adds little.
    cumulant = _compute_fourth_cumulant(rows, sampling_variance, previous.store_variance * rows.spread_share)
    contrast_cumulant = cumulant[paired] + sum_other_rows((weight**2) ** 2 * cumulant) / (other_weight**2) ** 2
    # The n contrasts of a store have n - 1 degrees of freedom.
    store = _average_squares(
        contrast,
        contrast_noise,
        contrast_cumulant,
        multiple,
        robust_weight[paired] / multiple**2,
        previous.store_variance,
    )
    return _compute_posterior(total, store, store_count)


def _compute_posterior(total: _Moment, store: _Moment, store_count: float) -> Spread:
    """Integrate over a grid of the total variance and the store-offer variance's share of it."""
    store_variance = _TOTAL_NODES * _SHARE_NODES
    # A small chain's further rows would come too late to correct too narrow a spread.
    alike_factor = ALIKE_PRIOR_FACTOR * (1 - compute_small_chain_weight(store_count)) ** 2
    log_density = (
        total.compute_log_likelihood(_TOTAL_NODES)
        + store.compute_log_likelihood(store_variance)
        - 0.5 * (np.log(_TOTAL_NODES / Spread().total_variance) / PRIOR_LOG_SD + 0.5 * PRIOR_LOG_SD) ** 2
        + (PRIOR_SHARE_SHAPES[0] - 0.5) * np.log(_SHARE_NODES)
        + (PRIOR_SHARE_SHAPES[1] - 1) * np.log1p(-_SHARE_NODES)
        + np.log1p(alike_factor * np.exp(-store_variance / ALIKE_VARIANCE))
    )
    probability = np.exp(log_density - log_density.max())
    probability /= probability.sum()
    mean = float((probability * store_variance).sum())
    error = float(np.sqrt((probability * (store_variance - mean) ** 2).sum()))
    return Spread(mean, float((probability * _TOTAL_NODES).sum()) - mean, error)
