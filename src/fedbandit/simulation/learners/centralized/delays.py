"""The chain's estimate of the redemption delays, from every report so far.

A delay is seen only if it is shorter than its decision's age. For such right-truncated data, the estimator of
Lynden-Bell (1971) multiplies the probabilities of ending before each bin, given an end in it or earlier.
"""

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.view import delay
from fedbandit.simulation.learners.centralized.records import Timeline

PARAMETRIC_REPORT_COUNT = 30.0
"""The weight in each bin of the stores' parametric family, which also extrapolates beyond the oldest decision."""
_GRID_SHARE = delay.compute_reported_share(delay.BIN_END_S[:, None], delay.GRID_LOG_MEDIAN, delay.GRID_SHAPE)
_GRID_RATIO = np.clip(_GRID_SHARE[:-1] / _GRID_SHARE[1:], 1e-6, 1 - 1e-6)
_STEP_FRACTIONS = np.linspace(0, 1, 33)[1::2]


def estimate_reported_shares(timeline: Timeline, window_class: int, now_s: float) -> FloatArray:
    """Return the share of redemptions that is reported by each of `BIN_END_S`."""
    counts, min_age_s = timeline.report_counts, now_s - timeline.span_s[:, 1]
    is_complete = min_age_s[:, None] >= delay.BIN_END_S[1:]
    earlier = (counts.cumsum(axis=1)[:, :-1] * is_complete).sum(axis=0)
    within = (counts[:, 1:] * is_complete).sum(axis=0)
    weight = 1 / (1 + (earlier + within) / PARAMETRIC_REPORT_COUNT)
    log_likelihood = (weight * earlier) @ np.log(_GRID_RATIO) + (weight * within) @ np.log1p(-_GRID_RATIO)
    # Until the density of the reports peaks, only the prior of the rates says how many are still to come.
    exposure = timeline.decisions.sum(axis=1) @ _GRID_SHARE[delay.get_delay_bins(now_s - timeline.time_s)]
    log_level = np.log((counts.sum() + 1) / (constants.DEFAULT_RATE * exposure + 1))
    log_prior = delay.compute_log_prior(window_class) - log_level**2 / (2 * constants.UNKNOWN_LEVEL_VARIANCE)
    expected = _GRID_SHARE @ delay.normalize_log_weights(log_likelihood + log_prior)
    ratio = weight * (earlier / PARAMETRIC_REPORT_COUNT + expected[:-1] / expected[1:])
    return np.asarray(np.maximum(np.append(np.cumprod(ratio[::-1])[::-1], 1.0), 1e-9))


def compute_step_shares(reported_shares: FloatArray, timeline: Timeline, now_s: float) -> FloatArray:
    """Return, by step, the share of its redemptions that is reported by `now_s`."""
    age_s = np.maximum((now_s - timeline.span_s) @ [_STEP_FRACTIONS, 1 - _STEP_FRACTIONS], delay.MIN_DELAY_S)
    return np.asarray(np.exp(np.interp(np.log(age_s), np.log(delay.BIN_END_S), np.log(reported_shares))).mean(axis=1))
