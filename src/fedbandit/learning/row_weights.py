"""The weight of a row in the fit: its sampling variance, and a factor that bounds the influence of an outlier."""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.observations import Observations

OUTLIER_SD = 4.0  # A row with a larger standard score loses weight.
NOISE_OUTLIER_SD = 7.0  # Laplace noise exceeds this as rarely as Gaussian noise exceeds 4.
MIN_UPPER_QUARTILE = 0.8  # Of the squared standard scores. It is 1.3 for a Gaussian.
MIN_QUANTILE_ROW_COUNT = 50  # With fewer rows, that quartile is not used.


def compute_sampling_variance(rows: Observations, rate: FloatArray) -> FloatArray:
    """Return the variance of a residual relative to `rate`, if all stores were equal."""
    variance: FloatArray = (rows.noise_variance / rate + np.maximum(1 - rate, 0.1) / rows.exposure) / rate
    return variance


def compute_robust_weight(
    residual: FloatArray, sampling_variance: FloatArray, noise_variance: FloatArray, between_variance: FloatArray
) -> FloatArray:
    """Return the factor of each row's weight: 1, or less for a residual beyond the outlier threshold."""
    if len(residual) >= MIN_QUANTILE_ROW_COUNT:
        # Outliers that had inflated the spread would otherwise keep the threshold above themselves.
        quartile = np.quantile(residual**2 / (sampling_variance + between_variance), 0.75)
        between_variance = between_variance * min(1, quartile / MIN_UPPER_QUARTILE)
    # Rates are skewed to the right, so the threshold grows faster than their standard deviation.
    limit = OUTLIER_SD**2 * (sampling_variance + between_variance * (1 + 4 * np.sqrt(between_variance)))
    limit += (NOISE_OUTLIER_SD**2 - OUTLIER_SD**2) * noise_variance
    robust_weight: FloatArray = np.minimum(1, limit / np.maximum(residual**2, 1e-12)) ** 2
    return robust_weight
