"""The censoring model that stores and chain share.

n decisions of age a have Poisson(rate * n * F(a)) reported redemptions. F is the distribution of the time from a
decision to its report, and it is uncertain: a Dirichlet process with a mean and a size c, so F(a) has the variance
F (1 - F) / (c + 1). F is 1 from the outcome window on. Evidence whose window has closed therefore counts in full,
and the information of open evidence is bounded by c however many decisions it has.

A view gives each offer's mean as a log-logistic distribution that is truncated at the window, and c. A store adds the
delays that it observes. Offers whose outcome windows round to the same power of two form a window class.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray, IntArray

MIN_DELAY_S = 2.0**-4
BINS_PER_OCTAVE = 2
BIN_COUNT = 54
BIN_END_S = MIN_DELAY_S * 2 ** (np.arange(1, BIN_COUNT + 1) / BINS_PER_OCTAVE)
"""The first bin starts at 0, and the last ends after 97 days."""


def compute_mean_share(
    age_s: float | FloatArray, window_s: FloatArray, median_share: FloatArray, shape: FloatArray
) -> FloatArray:
    """Return the mean of F(`age_s`). `median_share` is the median before the truncation, over `window_s`."""
    relative_age = np.minimum(np.maximum(age_s, MIN_DELAY_S) / window_s, 1.0)
    odds = np.exp(shape * np.log(median_share))
    share: FloatArray = (1.0 + odds) / (1.0 + odds * np.exp(-shape * np.log(relative_age)))
    return share


def compute_relative_variance(share: FloatArray, size: float | FloatArray) -> FloatArray:
    """Return the variance of F(a) over its squared mean `share`."""
    variance: FloatArray = (1.0 - share) / (share * (size + 1.0))
    return variance


def get_delay_bins(delays_s: FloatArray) -> IntArray:
    return np.searchsorted(BIN_END_S[:-1], delays_s)


def get_window_classes(windows_s: FloatArray) -> IntArray:
    """Return the exponent of the power of two that is closest to each window."""
    return np.rint(np.log2(np.maximum(windows_s, 1.0))).astype(np.int64)


def normalize_log_weights(log_weights: FloatArray) -> FloatArray:
    """Return the probabilities along the last axis."""
    weights = np.exp(log_weights - log_weights.max(axis=-1, keepdims=True))
    return np.asarray(weights / weights.sum(axis=-1, keepdims=True))
