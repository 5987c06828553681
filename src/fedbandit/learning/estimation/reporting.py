"""Which share of a row's redemptions arrived before its seal."""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray, sum_by_index
from fedbandit.learning.view import delay
from fedbandit.protocol.limits import MAX_TIME_S

AGE_S = delay.BIN_END_S * 2 ** (-0.5 / delay.BINS_PER_OCTAVE)
_STEP_LOG_AGES, _STEP_INDEXES = np.unique(delay.GRID_LOG_MEDIAN, return_index=True)
_GRID_SHARE: FloatArray = np.hstack(
    [
        delay.compute_reported_share(AGE_S[:, None], delay.GRID_LOG_MEDIAN, delay.GRID_SHAPE),
        np.log(AGE_S[:, None]) > _STEP_LOG_AGES,
    ]
)
"""By bin of age and hypothesis: the grid of `view.delay`, and a step at each median, as a batch of reports gives."""
_LEVEL_GRID = np.linspace(-4, 3, 29)
_LOW_LEVEL_GRID = np.linspace(-12, -3, 19)
_LOW_LEVEL_ODDS = 0.05
"""That the offers of a window class are almost never redeemed, or that their redemptions are never reported."""
_AGE_VARIANCE = 0.01
"""What else can differ between rows of different waits, such as their stores' traffic."""


class DelayFit(NamedTuple):
    """Redemptions can be missing because they are late, or because the rates are near 0.

    Attributes:
        posterior: Over the hypotheses of `_GRID_SHARE`.
        assumed_posterior: The same, given that the rates are not near 0.
        rate_factor: Turns a rate that was fitted under `assumed_posterior` into the expected rate. It is 1 if rates
            near 0 are ruled out.
    """

    posterior: FloatArray
    assumed_posterior: FloatArray
    rate_factor: float


def _compute_log_prior(window_class: int) -> FloatArray:
    log_prior = delay.compute_log_prior(window_class)
    return np.append(log_prior, log_prior[_STEP_INDEXES])


def fit_delay(
    age_bins: IndexArray,
    observed: FloatArray,
    expected: FloatArray,
    noise_variance: FloatArray,
    window_class: int,
    fitted_level: float,
) -> DelayFit:
    """`expected` is at the default level, without delay. `fitted_level` is that of the paths, over the default."""
    log_prior, count = -0.5 * _LEVEL_GRID**2 / constants.UNKNOWN_LEVEL_VARIANCE, len(_LEVEL_GRID)
    low_log_prior = np.log(_LOW_LEVEL_ODDS / len(_LOW_LEVEL_GRID)) + np.logaddexp.reduce(log_prior)
    levels = np.append(_LEVEL_GRID, _LOW_LEVEL_GRID)
    log_prior = np.append(log_prior, low_log_prior + 0 * _LOW_LEVEL_GRID)
    totals = [sum_by_index(age_bins, each, delay.BIN_COUNT) for each in (observed, expected, noise_variance)]
    bins = np.flatnonzero(totals[1] > 0)
    observed, expected, noise_variance = (each[bins, None, None] for each in totals)
    means = expected * _GRID_SHARE[bins, :, None] * np.exp(levels)
    deviance = compute_deviance(observed, means, noise_variance).sum(axis=0)
    log_joint = log_prior - 0.5 * deviance + _compute_log_prior(window_class)[:, None]
    joint = delay.normalize_log_weights(log_joint.ravel()).reshape(log_joint.shape)
    assumed_posterior = delay.normalize_log_weights(np.logaddexp.reduce(log_joint[:, :count], axis=1))
    reduction = joint[:, count:].sum(axis=0) @ np.maximum(1 - np.exp(_LOW_LEVEL_GRID) / fitted_level, 0.0)
    return DelayFit(joint.sum(axis=1), assumed_posterior, float(1 - reduction))


def compute_deviance(observed: FloatArray, means: FloatArray, noise_variance: FloatArray) -> FloatArray:
    typical = (means + np.maximum(observed, 0)) / 2
    return np.asarray((observed - means) ** 2 / (typical + noise_variance + 3 * _AGE_VARIANCE * typical**2 + 1e-9))


def get_reported_shares(posterior: FloatArray) -> FloatArray:
    """Return, by bin of age, the expected share of redemptions that has been reported."""
    return np.maximum(_GRID_SHARE @ posterior, 1e-4)


PRIOR_SHARES = np.array(
    [
        get_reported_shares(delay.normalize_log_weights(_compute_log_prior(window_class)))
        for window_class in range(int(MAX_TIME_S).bit_length() + 1)
    ]
)
"""By window class and bin of age."""


def compute_share_quantiles(posterior: FloatArray, weights: FloatArray, probability: float) -> FloatArray:
    """Return, by offer, a quantile of the reported share. `weights` has each offer's distribution over the ages."""
    shares = np.maximum(weights @ _GRID_SHARE, 1e-4)
    return np.asarray(np.quantile(shares, probability, axis=1, weights=posterior, method="inverted_cdf"))


def choose_waits_s(shares: FloatArray, latency_s: float) -> FloatArray:
    """Return, by offer, the age at which to seal. Evidence that is `latency_s` late is worth a quarter."""
    return np.asarray(AGE_S[(shares / (1 + AGE_S / latency_s) ** 2).argmax(axis=1)])
