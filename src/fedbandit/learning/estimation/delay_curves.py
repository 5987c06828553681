"""The prior of the censoring model: a finite set of distributions F of the delay, each with its probability.

Ages are relative to the outcome window. A curve has an immediate share, and a log-logistic remainder. That is
truncated at the window, unless the curve stands for a window that is too short.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray
from fedbandit.protocol.clock import DAY_S

MIN_SHARE = 1e-4
NODE_STEP = np.log(2) / 2
LOG_AGES = NODE_STEP * np.arange(-40, 35)
"""The nodes at which a curve is tabulated. One of them is the window."""
WINDOW_NODE = 40
_LONG_DELAY_S = 14 * DAY_S
_MAX_IMPORT_INTERVAL_S = 7 * DAY_S
_MAX_EXCESS_OCTAVES = 15
"""From the default window of 30 s to 11 days."""


class Curves(NamedTuple):
    log_shares: FloatArray
    """By curve and node."""
    prior: FloatArray
    import_prior: FloatArray
    """Adds to `prior` if the window is shorter than an interval between imports can be."""
    is_within_window: BoolArray
    limit_weights: FloatArray
    """Scale the probabilities in an interval's limits. Only the ladder can exclude a second wave after the window."""

    def compute_priors(self, window_s: FloatArray, hold_odds: float = 0.0) -> tuple[FloatArray, FloatArray]:
        """Return the probabilities by window and curve: at first, and after a change.

        Few redemptions take weeks if the window is shorter, and a window that was long enough rarely becomes too short.
        `hold_odds` favour a change to a curve that holds back all redemptions for a quarter of the window.
        """
        shares = interpolate_curves(
            self.log_shares, np.arange(len(self.prior)), np.log(_LONG_DELAY_S / window_s)[:, None]
        )
        prior = self.prior + self.import_prior * (window_s < _MAX_IMPORT_INTERVAL_S)[:, None]
        prior *= np.where(self.is_within_window, 1.0, np.exp(2 * shares))
        priors = (
            prior,
            prior
            * np.where(
                self.is_within_window, 1.0 + hold_odds * np.expm1(self.log_shares[:, WINDOW_NODE - 4]) ** 4, 0.05
            ),
        )
        return priors[0] / priors[0].sum(axis=1, keepdims=True), priors[1] / priors[1].sum(axis=1, keepdims=True)


def interpolate_curves(curves: FloatArray, indexes: IndexArray, log_ages: FloatArray) -> FloatArray:
    """Return the log shares of the curves at `indexes`, which are flat, at relative `log_ages`. Those two broadcast."""
    position = np.clip((log_ages - LOG_AGES[0]) / NODE_STEP, 0, len(LOG_AGES) - 1 - 1e-9)
    values, nodes = curves.ravel(), indexes * len(LOG_AGES) + position.astype(np.intp)
    return np.asarray(values[nodes] + position % 1 * (values[nodes + 1] - values[nodes]))


def compute_log_logistic(log_medians: FloatArray, shapes: FloatArray, is_truncated: bool) -> FloatArray:
    """Return the shares by distribution and node."""
    shares = 0.5 + 0.5 * np.tanh(shapes[:, None] * (LOG_AGES - log_medians[:, None]) / 2)
    return np.asarray(np.minimum(shares / shares[:, WINDOW_NODE, None], 1.0) if is_truncated else shares)


def _create_family(
    octaves: FloatArray, shapes: list[float], immediate_shares: list[float], probability: float
) -> tuple[FloatArray, FloatArray]:
    """Return the shares and probabilities of all combinations. `octaves` holds log2 of the medians."""
    octave, shape, immediate = (each.ravel() for each in np.meshgrid(octaves, shapes, immediate_shares))
    is_truncated = bool(octaves.max() <= 0)
    weight = np.abs(np.gradient(octaves))[np.searchsorted(octaves, octave)]
    if not is_truncated:
        weight *= 1 + 4 * (octave < 2)  # A window is often a little too short.
    else:
        offset = np.log(2) * octave - np.log(constants.DELAY_WINDOW_SHARE)
        weight *= np.exp(-(offset**2) / 2) + constants.DELAY_TAIL_DENSITY
    late = compute_log_logistic(np.log(2) * octave, shape, is_truncated)
    return immediate[:, None] + (1 - immediate[:, None]) * late, probability * weight / weight.sum()


def _create_curves(
    steps_per_octave: int,
    shapes: list[float],
    immediate_shares: list[float],
    partial_probability: float,
    excess_probability: float,
) -> Curves:
    late = np.linspace(-5, 0, 5 * steps_per_octave + 1)
    early, excessive = (
        np.arange(-17.0, -5, 2 / steps_per_octave),
        np.linspace(-1.5, _MAX_EXCESS_OCTAVES, 5 * len(shapes)),
    )
    remainder = 1 - partial_probability - excess_probability
    within = [
        (np.ones((1, len(LOG_AGES))), np.array([0.375 * remainder])),
        _create_family(np.append(early, late), shapes, [0.0], 0.625 * remainder),
        _create_family(late, [2.5, 10.0], immediate_shares, partial_probability),
    ]
    late_shares, late_prior = _create_family(excessive, [2.0], [0.0], 0.85 * excess_probability)
    beyond = [
        (late_shares, late_prior),
        _create_family(excessive[::2], [2.0], [0.2, 0.5], 0.15 * excess_probability),
    ]
    shares, prior = (np.concatenate(each) for each in zip(*within, *beyond, strict=True))
    is_within_window = shares[:, WINDOW_NODE] == 1
    limit_weights = np.where(np.arange(len(prior)) < len(prior) - len(beyond[-1][1]), 1.0, 0.01)
    # Imports report nothing at first. Without these curves, only a rate of 0 would explain that.
    shares = np.vstack([shares, late_shares * _create_family(excessive, [12.0], [0.0], 1.0)[0]])
    none = np.zeros(len(late_prior))
    return Curves(
        log_shares=np.log(np.maximum(shares, MIN_SHARE)),
        prior=np.append(prior, none),
        import_prior=np.append(0 * prior, late_prior),
        is_within_window=np.append(is_within_window, none > 0),
        limit_weights=np.append(limit_weights, none + 1),
    )


CLASS_CURVES = _create_curves(2, [1.2, 1.8, 3.0, 6.0, 20.0], [0.05, 0.12, 0.25, 0.4, 0.55, 0.75], 0.13, 0.07)
OFFER_CURVES = _create_curves(1, [2.0, 8.0], [0.08, 0.25, 0.45, 0.7], 0.4, 0.03)
"""Coarser, because each offer is fitted with them."""


def compute_central_curves(log_shares: FloatArray, probabilities: FloatArray) -> FloatArray:
    """Return, by distribution and node, the mean log share over the tenth of the probability around its median.

    `probabilities` is by distribution and curve. Unlike a mean this ignores unlikely curves, and unlike a median it
    is continuous in the evidence.
    """
    order = np.argsort(log_shares.T, axis=1)
    cumulative = probabilities[:, order].cumsum(axis=2) / probabilities.sum(axis=1)[:, None, None]
    weights = np.diff(np.clip(cumulative, 0.45, 0.55), axis=2, prepend=0.45)
    return np.asarray((weights * np.take_along_axis(log_shares.T, order, 1)).sum(axis=2) / 0.1)
