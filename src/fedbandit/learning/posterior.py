"""A store's posterior over its redemption rates: the periodic refresh, off the decision path.

Every function uses only the numpy subset that numba compiles, and no BLAS.
"""

import numpy as np

from fedbandit.learning import store_state as layout
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.index import Tuning, compute_index
from fedbandit.learning.store_drift import (
    apply_shift,
    detect_sudden_change,
    discount_evidence,
    estimate_store_drift_per_s,
    measure_drift,
)
from fedbandit.learning.store_fit import MIN_DISPERSION, fit_log_rates
from fedbandit.protocol.clock import DAY_S, HOUR_S

REFRESH_GROWTH = 0.15  # The new decisions that make a refresh due, as a share of the earlier ones.
MIN_REFRESH_DECISIONS = 8.0
BUSY_DECISIONS = 250.0  # From this many new decisions, the shorter interval applies.
BUSY_REFRESH_INTERVAL_S = 900.0
MAX_REFRESH_INTERVAL_S = 7200.0
CHECKOUT_RATE_MEMORY_S = 7 * DAY_S  # The time constant of the checkout rate's moving average.
MAX_HORIZON_S = 28 * DAY_S
PENDING_LIFETIME_S = HOUR_S  # The time constant with which a view's pending variance decays.
# An outlier's rate has a Gamma prior with this shape, whose mean is this multiple of the predicted rate.
OUTLIER_SHAPE = 0.4
OUTLIER_RATIO = 3.0


def count_decisions_until_refresh(store: FloatArray) -> int:
    """Return how many more decisions make a refresh due."""
    threshold = max(MIN_REFRESH_DECISIONS, REFRESH_GROWTH * store[layout.DECISION_COUNT])
    return int(threshold - store[layout.NEW_DECISION_COUNT])


def is_refresh_due(store: FloatArray, now_s: float) -> bool:
    """Return whether enough decisions or time have passed since the last refresh."""
    interval_s = (
        BUSY_REFRESH_INTERVAL_S if store[layout.NEW_DECISION_COUNT] >= BUSY_DECISIONS else MAX_REFRESH_INTERVAL_S
    )
    return bool(count_decisions_until_refresh(store) <= 0 or now_s - store[layout.REFRESH_TIME_S] >= interval_s)


def get_checkouts_per_s(store: FloatArray) -> float:
    """Return the store's recent checkout rate. It depends on no outcome."""
    return float((store[layout.DECISION_COUNT] + 1.0) / (store[layout.OBSERVED_S] + 10.0))


def record_refresh(store: FloatArray, now_s: float) -> float:
    """Move the new decisions into the checkout rate, and return the time since the previous refresh."""
    elapsed_s = max(0.0, now_s - store[layout.REFRESH_TIME_S])
    store[layout.REFRESH_TIME_S] = now_s
    retention = np.exp(-elapsed_s / CHECKOUT_RATE_MEMORY_S)
    store[layout.DECISION_COUNT] = retention * store[layout.DECISION_COUNT] + store[layout.NEW_DECISION_COUNT]
    store[layout.OBSERVED_S] = retention * store[layout.OBSERVED_S] + min(elapsed_s, DAY_S)
    store[layout.NEW_DECISION_COUNT] = 0.0
    return float(elapsed_s)


def refresh_posterior(
    table: FloatArray, store: FloatArray, prior: FloatArray, learning_end_s: FloatArray, now_s: float, tuning: Tuning
) -> None:
    """Bring `table` and `store` to `now_s`: new outcomes, drift, the packed `prior` and the horizon.

    `learning_end_s` is, per offer, the time after which a new decision's outcome would come too late to be used.
    """
    elapsed_s = record_refresh(store, now_s)
    store_drift_per_s = estimate_store_drift_per_s(store, prior, tuning)
    table[layout.EVIDENCE_AGE_S] += elapsed_s
    apply_shift(table, store, prior, now_s)
    discount_evidence(table, prior, store_drift_per_s, elapsed_s, now_s, tuning)
    store[layout.ALARM_COUNT] += detect_sudden_change(table, tuning)
    measure_drift(table, store, elapsed_s)
    table[layout.EVIDENCE_AGE_S] /= 1.0 + table[layout.NEW_EXPOSURE] / (table[layout.EXPOSURE] + 1e-9)
    table[layout.REDEEMED] += table[layout.NEW_REDEEMED]
    table[layout.EXPOSURE] += table[layout.NEW_EXPOSURE]
    table[layout.NEW_REDEEMED : layout.NEW_EXPOSURE + 1] = 0.0
    predicted_log_rate, outlier_odds = fit_log_rates(table, prior, tuning)

    precision = compute_exploration_precision(table, prior, now_s)
    table[layout.SUCCESSES] = np.maximum(1.0 - table[layout.RATE], MIN_DISPERSION) * precision
    table[layout.TRIALS] = table[layout.SUCCESSES] / table[layout.RATE]
    # What is learned now is of use only until drift has added about as much variance again.
    remaining_s = np.minimum(np.maximum(learning_end_s - now_s, 0.0), MAX_HORIZON_S)
    drift_per_s = prior[layout.PRIOR_CHAIN_DRIFT_PER_S] + store_drift_per_s
    decay = remaining_s * drift_per_s * precision / tuning.drift_horizon_scale
    table[layout.HORIZON] = get_checkouts_per_s(store) * remaining_s / (1.0 + decay)
    explore_outliers(table, predicted_log_rate, outlier_odds, tuning)


def compute_exploration_precision(table: FloatArray, prior: FloatArray, now_s: float) -> FloatArray:
    """Return the posterior precision once the chain has removed the prior's pending variance."""
    view_age_s = max(now_s - prior[layout.PRIOR_TIME_S, 0], 0.0)
    pending = prior[layout.PRIOR_PENDING_VARIANCE] * np.exp(-view_age_s / PENDING_LIFETIME_S)
    prior_variance = table[layout.VIEW_VARIANCE] + prior[layout.PRIOR_STORE_VARIANCE] + table[layout.MISFIT_VARIANCE]
    precision: FloatArray = 1.0 / table[layout.LOG_VARIANCE] + 1.0 / (prior_variance - pending) - 1.0 / prior_variance
    return precision


def explore_outliers(table: FloatArray, predicted_log_rate: FloatArray, odds: FloatArray, tuning: Tuning) -> None:
    """Give an offer the posterior that it would have as an outlier, where that yields the higher index.

    Exploring pays only if the offer is an outlier, so that posterior's horizon is scaled by the probability.
    """
    odds = tuning.outlier_horizon_scale * odds
    horizon = table[layout.HORIZON] * odds / (1.0 + odds)
    prior_rate = np.minimum(OUTLIER_RATIO * np.exp(predicted_log_rate), 0.5)
    trials = OUTLIER_SHAPE / prior_rate + table[layout.EXPOSURE]
    is_worthwhile = horizon > trials
    if not is_worthwhile.any() and not tuning.is_constant_time:
        return
    successes, pending_count = OUTLIER_SHAPE + table[layout.REDEEMED], table[layout.PENDING]
    index = compute_index(table[layout.SUCCESSES], table[layout.TRIALS], pending_count, table[layout.HORIZON], tuning)
    is_higher = is_worthwhile & (compute_index(successes, trials, pending_count, horizon, tuning) > index)
    table[layout.SUCCESSES] = np.where(is_higher, successes, table[layout.SUCCESSES])
    table[layout.TRIALS] = np.where(is_higher, trials, table[layout.TRIALS])
    table[layout.HORIZON] = np.where(is_higher, horizon, table[layout.HORIZON])
