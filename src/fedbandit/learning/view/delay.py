"""The distribution of the time from a decision to the report of its redemption: log-logistic, on a fixed grid.

Stores and chain share this prior. Offers whose outcome windows round to the same power of two share a distribution.
"""

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IntArray, Number

MIN_DELAY_S = 2.0**-4
BINS_PER_OCTAVE = 2
BIN_COUNT = 54
BIN_END_S = MIN_DELAY_S * 2 ** (np.arange(1, BIN_COUNT + 1) / BINS_PER_OCTAVE)
"""The first bin starts at 0, and the last ends after 97 days."""
_SHAPES = (
    1.0,
    1.7,
    3.0,
    8.0,
)  # A lognormal with a standard deviation of 1 has about the second; a fixed delay, the last.
GRID_LOG_MEDIAN = np.repeat(np.log(BIN_END_S / 8), len(_SHAPES))
GRID_SHAPE = np.tile(_SHAPES, BIN_COUNT)


def compute_reported_share(age_s: Number, log_median: Number, shape: Number) -> Number:
    """Return the share of redemptions that are reported within `age_s`."""
    share: Number = 1.0 / (1.0 + np.exp(shape * (log_median - np.log(np.maximum(age_s, MIN_DELAY_S)))))
    return share


def get_delay_bins(delays_s: FloatArray) -> IntArray:
    return np.searchsorted(BIN_END_S[:-1], delays_s)


def get_window_classes(windows_s: FloatArray) -> IntArray:
    """Return the exponent of the power of two that is closest to each window."""
    return np.rint(np.log2(np.maximum(windows_s, 1.0))).astype(np.int64)


def compute_log_prior(window_class: int) -> FloatArray:
    """Most delays lie within the window. The window may be wrong in either direction, so no grid point is excluded."""
    offset = GRID_LOG_MEDIAN - np.log(constants.DELAY_WINDOW_SHARE * 2.0**window_class)
    tail = np.where(offset < 0, 1.0, 1 / 8) * constants.DELAY_TAIL_DENSITY
    return np.asarray(np.log(np.exp(-(offset**2) / 2) + tail))


def normalize_log_weights(log_weights: FloatArray) -> FloatArray:
    """Return the probabilities along the last axis."""
    weights = np.exp(log_weights - log_weights.max(axis=-1, keepdims=True))
    return np.asarray(weights / weights.sum(axis=-1, keepdims=True))
