"""Array layout of one store's learning state.

The state is plain float64 arrays, so that the client (CPython) and the simulator (numba) run the same functions.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.prior import DEFAULT_MEAN_RATE, Prior
from fedbandit.protocol.clock import DAY_S

# Rows of the offer table, which has one column per offer.
REDEEMED = 0  # Redemptions, discounted for drift.
EXPOSURE = 1  # Decisions with a known outcome, discounted for drift and rescaled by chain-wide change.
CHAIN_DRIFT_SHARE = 2  # Share of the evidence's variance that is chain-wide drift which no view has reported yet.
VIEW_LOG_MEAN = 3  # The prior's log mean rate at the last refresh.
VIEW_VARIANCE = 4  # Its error variance at the last refresh.
LOG_RATE = 5  # Posterior mean of the log rate.
LOG_VARIANCE = 6  # Posterior variance of the log rate.
SUCCESSES = 7  # With TRIALS, the Beta approximation of the posterior at the last refresh.
TRIALS = 8
HORIZON = 9  # Decisions that can still use what is learned about the offer.
NEW_REDEEMED = 10  # Outcomes since the last refresh.
NEW_EXPOSURE = 11
PENDING = 12  # Decisions without an outcome.
RATE = 13  # Posterior mean of the rate.
OUTLIER_VARIANCE = 14  # Prior variance added because the offer's own evidence contradicts the prior.
MISFIT_VARIANCE = 15  # Prior variance added because the store's evidence as a whole does.
RISE_CUSUM = 16
FALL_CUSUM = 17
BLOCK_REDEEMED = 18  # Undiscounted outcomes in the current and the previous block of time, to measure drift.
BLOCK_EXPOSURE = 19
LAST_BLOCK_REDEEMED = 20
LAST_BLOCK_EXPOSURE = 21
EVIDENCE_AGE_S = 22  # The mean age of the decisions in EXPOSURE.
CARRIED_CHANGE = 23  # The change in log rate that the evidence has lately taken over from the views.
OFFER_ROW_COUNT = 24

# Entries of the store vector.
REFRESH_TIME_S = 0
NEW_DECISION_COUNT = 1  # Decisions since the last refresh.
DECISION_COUNT = 2  # With OBSERVED_S, an exponentially weighted checkout rate.
OBSERVED_S = 3
BLOCK_AGE_S = 4
BLOCK_VARIATION_PER_S = 5  # With BLOCK_WEIGHT, a weighted mean of the drift variance between blocks.
BLOCK_WEIGHT = 6
ALARM_COUNT = 7  # Sudden changes that the store has detected.
SHIFT_VIEW_TIME_S = 8  # The time of the view that announced the last shift which the store has applied.
STORE_ENTRY_COUNT = 9

# Rows of a packed prior. The first loading is the store level's; the factors' follow.
PRIOR_TIME_S = 0
PRIOR_LOG_MEAN = 1
PRIOR_MEAN_VARIANCE = 2
PRIOR_STORE_VARIANCE = 3
PRIOR_CHAIN_DRIFT_PER_S = 4
PRIOR_STORE_DRIFT_PER_S = 5
PRIOR_OUTLIER_PROBABILITY = 6
PRIOR_PENDING_VARIANCE = 7
PRIOR_MISFIT_PROBABILITY = 8
PRIOR_SHIFT_TIME_S = 9  # 0 if there was no shift.
PRIOR_SHIFT_STEP = 10
PRIOR_LOADINGS = 11

MIN_RATE = 1e-5
MAX_RATE = 0.95
MIN_VARIANCE = 1e-6
MAX_VARIANCE = 4.0


def create_offer_table(offer_count: int) -> FloatArray:
    """Return the offer table of a store without evidence."""
    table = np.zeros((OFFER_ROW_COUNT, offer_count))
    table[LOG_RATE] = table[VIEW_LOG_MEAN] = np.log(DEFAULT_MEAN_RATE)
    table[RATE] = DEFAULT_MEAN_RATE
    table[LOG_VARIANCE] = table[VIEW_VARIANCE] = MAX_VARIANCE
    return table


def create_store_vector(now_s: float) -> FloatArray:
    """Return the store vector of a store that starts at `now_s`."""
    vector = np.zeros(STORE_ENTRY_COUNT)
    vector[REFRESH_TIME_S] = now_s
    return vector


def pack_prior(prior: Prior) -> FloatArray:
    """Return `prior` as one array. Values are clamped, so that no view can make the posterior non-finite."""
    packed = np.empty((PRIOR_LOADINGS + 1 + len(prior.loadings), len(prior.mean_rate)))
    packed[PRIOR_TIME_S] = prior.time_s
    packed[PRIOR_LOG_MEAN] = np.log(_clamp(prior.mean_rate, MIN_RATE, MAX_RATE))
    packed[PRIOR_MEAN_VARIANCE] = _clamp(prior.mean_variance, MIN_VARIANCE, MAX_VARIANCE)
    packed[PRIOR_STORE_VARIANCE] = _clamp(prior.store_variance, MIN_VARIANCE, MAX_VARIANCE)
    packed[PRIOR_CHAIN_DRIFT_PER_S] = _clamp(prior.drift_variance_per_day, 0.0, MAX_VARIANCE) / DAY_S
    packed[PRIOR_STORE_DRIFT_PER_S] = _clamp(prior.store_drift_variance_per_day, 0.0, MAX_VARIANCE) / DAY_S
    packed[PRIOR_OUTLIER_PROBABILITY] = _clamp(prior.outlier_probability, 1e-9, 0.5)
    packed[PRIOR_MISFIT_PROBABILITY] = _clamp(prior.misfit_probability, 1e-9, 0.9)
    pending_variance = 0.0 if prior.pending_variance is None else prior.pending_variance
    packed[PRIOR_PENDING_VARIANCE] = np.fmin(np.fmax(pending_variance, 0.0), packed[PRIOR_MEAN_VARIANCE])
    packed[PRIOR_SHIFT_TIME_S] = min(prior.shift_time_s, prior.time_s)
    packed[PRIOR_SHIFT_STEP] = np.clip(np.nan_to_num(0.0 if prior.shift_step is None else prior.shift_step), -2.0, 2.0)
    packed[PRIOR_LOADINGS] = np.sqrt(_clamp(prior.level_variance, MIN_VARIANCE, MAX_VARIANCE))
    packed[PRIOR_LOADINGS + 1 :] = np.clip(np.nan_to_num(prior.loadings), -2.0, 2.0)
    return packed


def _clamp(values: FloatArray | float, lower: float, upper: float) -> FloatArray:
    """Unlike `np.clip`, this maps NaN to `lower`."""
    return np.asarray(np.fmin(np.fmax(values, lower), upper))
