"""Which share of a row's redemptions arrived before its seal."""

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray, sum_by_index
from fedbandit.learning.view import delay

_AGE_S = delay.BIN_END_S * 2 ** (-0.5 / delay.BINS_PER_OCTAVE)
_GRID_SHARE = delay.compute_reported_share(_AGE_S[:, None], delay.GRID_LOG_MEDIAN, delay.GRID_SHAPE)
_LEVEL_GRID = np.linspace(-4, 3, 29)
_LOW_LEVEL_GRID = np.linspace(-12, -3, 19)
_AGE_VARIANCE = 0.01
"""What else can differ between rows of different waits, such as their stores' traffic."""


def fit_delay(
    age_bins: IndexArray,
    observed: FloatArray,
    expected: FloatArray,
    noise_variance: FloatArray,
    window_class: int,
    low_level_odds: float,
) -> FloatArray:
    """Return the posterior over the grid of `view.delay`. `expected` is at the default level, without delay.

    `low_level_odds` are the prior odds that the offers are almost never redeemed. With 0, only a long delay explains
    missing redemptions.
    """
    levels, log_prior = _LEVEL_GRID, -0.5 * _LEVEL_GRID**2 / constants.UNKNOWN_LEVEL_VARIANCE
    if low_level_odds:
        low_log_prior = np.log(low_level_odds / len(_LOW_LEVEL_GRID)) + np.logaddexp.reduce(log_prior)
        levels, log_prior = (
            np.append(levels, _LOW_LEVEL_GRID),
            np.append(log_prior, low_log_prior + 0 * _LOW_LEVEL_GRID),
        )
    totals = [sum_by_index(age_bins, each, delay.BIN_COUNT) for each in (observed, expected, noise_variance)]
    bins = np.flatnonzero(totals[1] > 0)
    observed, expected, noise_variance = (each[bins, None, None] for each in totals)
    means = expected * _GRID_SHARE[bins, :, None] * np.exp(levels)
    typical = (means + np.maximum(observed, 0)) / 2
    deviance = ((observed - means) ** 2 / (typical + noise_variance + 3 * _AGE_VARIANCE * typical**2 + 1e-9)).sum(
        axis=0
    )
    log_joint = log_prior - 0.5 * deviance
    return delay.normalize_log_weights(np.logaddexp.reduce(log_joint, axis=1) + delay.compute_log_prior(window_class))


def get_reported_shares(posterior: FloatArray) -> FloatArray:
    """Return, by bin of age, the expected share of redemptions that has been reported."""
    return np.maximum(_GRID_SHARE @ posterior, 1e-4)


def compute_share_quantiles(posterior: FloatArray, weights: FloatArray, probability: float) -> FloatArray:
    """Return, by offer, a quantile of the reported share. `weights` has each offer's distribution over the ages."""
    shares = np.maximum(weights @ _GRID_SHARE, 1e-4)
    return np.asarray(np.quantile(shares, probability, axis=1, weights=posterior, method="inverted_cdf"))


def choose_waits_s(shares: FloatArray, latency_s: float) -> FloatArray:
    """Return, by offer, the age at which to seal. Evidence that is `latency_s` late is worth a quarter."""
    return np.asarray(_AGE_S[(shares / (1 + _AGE_S / latency_s) ** 2).argmax(axis=1)])
