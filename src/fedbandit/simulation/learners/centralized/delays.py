"""The chain's estimate of the redemption delays, from every report so far.

A delay is seen only if it is shorter than its decision's age. For such right-truncated data, the estimator of
Lynden-Bell (1971) multiplies the probabilities of ending before each bin, given an end in it or earlier.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.view import delay

PARAMETRIC_REPORT_COUNT = 100.0
"""The weight in each bin of the stores' parametric family, which also extrapolates beyond the oldest decision."""
_GRID_SHARE = delay.compute_reported_share(delay.BIN_END_S[:, None], delay.GRID_LOG_MEDIAN, delay.GRID_SHAPE)
_GRID_RATIO = np.clip(_GRID_SHARE[:-1] / _GRID_SHARE[1:], 1e-6, 1 - 1e-6)


def estimate_reported_shares(report_counts: FloatArray, min_age_s: FloatArray, window_class: int) -> FloatArray:
    """Return the share of redemptions that is reported by each of `BIN_END_S`.

    `report_counts` is by group of decisions and bin of delay. `min_age_s` is the age of each group's last decision.
    """
    is_complete = min_age_s[:, None] >= delay.BIN_END_S[1:]
    earlier = (report_counts.cumsum(axis=1)[:, :-1] * is_complete).sum(axis=0)
    within = (report_counts[:, 1:] * is_complete).sum(axis=0)
    weight = PARAMETRIC_REPORT_COUNT / (PARAMETRIC_REPORT_COUNT + within + earlier * within / (earlier + within + 1))
    log_likelihood = (weight * earlier) @ np.log(_GRID_RATIO) + (weight * within) @ np.log1p(-_GRID_RATIO)
    expected = _GRID_RATIO @ delay.normalize_log_weights(log_likelihood + delay.compute_log_prior(window_class))
    ratio = (earlier + PARAMETRIC_REPORT_COUNT * expected) / (earlier + within + PARAMETRIC_REPORT_COUNT)
    return np.asarray(np.maximum(np.append(np.cumprod(ratio[::-1])[::-1], 1.0), 1e-9))


def interpolate_shares(shares: FloatArray, age_s: FloatArray) -> FloatArray:
    return np.asarray(np.exp(np.interp(np.log(np.maximum(age_s, 1e-3)), np.log(delay.BIN_END_S), np.log(shares))))
