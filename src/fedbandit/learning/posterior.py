"""A store's posterior over its redemption rates: the periodic refresh, off the decision path.

Every function uses only the numpy subset that numba compiles, and no BLAS.
"""

import numpy as np

from fedbandit.learning import store_state as layout
from fedbandit.learning.index import Tuning
from fedbandit.learning.prior import DAY_S, FloatArray

REFRESH_GROWTH = 0.15
MIN_REFRESH_DECISIONS = 8.0
MAX_REFRESH_INTERVAL_S = 3600.0
CHECKOUT_RATE_MEMORY_S = 7 * DAY_S
MAX_HORIZON_S = 28 * DAY_S
PENDING_LIFETIME_S = 3600.0
MAX_NEWTON_STEPS = 12
NEWTON_TOLERANCE = 0.05
MIN_DISPERSION = 0.1


def count_decisions_until_refresh(store: FloatArray) -> int:
    """Return how many more decisions make a refresh due."""
    threshold = max(MIN_REFRESH_DECISIONS, REFRESH_GROWTH * store[layout.DECISION_COUNT])
    return int(threshold - store[layout.NEW_DECISION_COUNT])


def is_refresh_due(store: FloatArray, now_s: float) -> bool:
    """Return whether enough decisions or time have passed since the last refresh."""
    elapsed_s = now_s - store[layout.REFRESH_TIME_S]
    return bool(count_decisions_until_refresh(store) <= 0 or elapsed_s >= MAX_REFRESH_INTERVAL_S)


def get_checkouts_per_s(store: FloatArray) -> float:
    """Return the store's recent checkout rate. It depends on no outcome."""
    return float((store[layout.DECISION_COUNT] + 1.0) / (store[layout.OBSERVED_S] + 10.0))


def refresh_posterior(
    table: FloatArray, store: FloatArray, prior: FloatArray, learning_end_s: FloatArray, now_s: float, tuning: Tuning
) -> None:
    """Bring `table` and `store` to `now_s`: new outcomes, drift, the packed `prior` and the horizon.

    `learning_end_s` is, per offer, the time after which a new decision's outcome would come too late to be used.
    """
    elapsed_s = max(0.0, now_s - store[layout.REFRESH_TIME_S])
    store[layout.REFRESH_TIME_S] = now_s
    retention = np.exp(-elapsed_s / CHECKOUT_RATE_MEMORY_S)
    store[layout.DECISION_COUNT] = retention * store[layout.DECISION_COUNT] + store[layout.NEW_DECISION_COUNT]
    store[layout.OBSERVED_S] = retention * store[layout.OBSERVED_S] + min(elapsed_s, DAY_S)
    store[layout.NEW_DECISION_COUNT] = 0.0

    age_evidence(table, prior, elapsed_s, now_s)
    table[layout.REDEEMED] += table[layout.NEW_REDEEMED]
    table[layout.EXPOSURE] += table[layout.NEW_EXPOSURE]
    table[layout.NEW_REDEEMED] = 0.0
    table[layout.NEW_EXPOSURE] = 0.0
    fit_log_rates(table, prior)

    variance = table[layout.LOG_VARIANCE]
    rate = compute_mean_rate(table[layout.LOG_RATE], variance)
    pending = prior[layout.PRIOR_PENDING_VARIANCE] * np.exp(
        np.minimum(prior[layout.PRIOR_TIME_S] - now_s, 0.0) / PENDING_LIFETIME_S
    )
    prior_variance = table[layout.VIEW_VARIANCE] + prior[layout.PRIOR_STORE_VARIANCE]
    variance = 1.0 / (1.0 / variance + 1.0 / (prior_variance - pending) - 1.0 / prior_variance)
    table[layout.SUCCESSES] = np.maximum(1.0 - rate, MIN_DISPERSION) / variance
    table[layout.TRIALS] = table[layout.SUCCESSES] / rate
    drift_per_s = prior[layout.PRIOR_CHAIN_DRIFT_PER_S] + prior[layout.PRIOR_STORE_DRIFT_PER_S]
    remaining_s = np.minimum(np.maximum(learning_end_s - now_s, 0.0), MAX_HORIZON_S)
    decay = remaining_s * drift_per_s / (tuning.drift_horizon_scale * variance)
    table[layout.HORIZON] = get_checkouts_per_s(store) * remaining_s / (1.0 + decay)


def compute_mean_rate(log_rate: FloatArray, log_variance: FloatArray) -> FloatArray:
    """Return the mean of a lognormal rate."""
    return np.minimum(np.maximum(np.exp(log_rate + 0.5 * log_variance), layout.MIN_RATE), 1.0)


def age_evidence(table: FloatArray, prior: FloatArray, elapsed_s: float, now_s: float) -> None:
    """Discount the evidence for `elapsed_s` of drift, and carry over the drift that `prior` reports.

    A change of the view's mean is either a better estimate of the same rate, which leaves local evidence valid,
    or a change of the rate, which local evidence must follow. The Kalman gain between the two is the chain-wide
    drift since the evidence over the previous view's error variance.
    """
    redeemed, exposure = table[layout.REDEEMED], table[layout.EXPOSURE]
    chain_drift_per_s = prior[layout.PRIOR_CHAIN_DRIFT_PER_S]
    information = table[layout.SUCCESSES] * exposure / (table[layout.TRIALS] + 1e-9) + 1e-9
    chain_loss = information * chain_drift_per_s * elapsed_s
    loss = 1.0 + chain_loss + information * prior[layout.PRIOR_STORE_DRIFT_PER_S] * elapsed_s
    share = (table[layout.CHAIN_DRIFT_SHARE] + chain_loss) / loss

    view_age_s = np.maximum(now_s - prior[layout.PRIOR_TIME_S], 0.0)
    view_variance = np.minimum(prior[layout.PRIOR_MEAN_VARIANCE] + chain_drift_per_s * view_age_s, layout.MAX_VARIANCE)
    predicted_variance = table[layout.VIEW_VARIANCE] + chain_drift_per_s * elapsed_s
    gain = np.minimum(share * loss / (information * predicted_variance), 1.0)
    resolved = np.maximum(1.0 - view_variance / predicted_variance, 0.0)
    recovery = 1.0 - share * gain * resolved
    redeemed /= loss * recovery
    exposure *= np.exp(gain * (table[layout.VIEW_LOG_MEAN] - prior[layout.PRIOR_LOG_MEAN])) / (loss * recovery)
    table[layout.CHAIN_DRIFT_SHARE] = share * (1.0 - resolved) / recovery
    table[layout.VIEW_LOG_MEAN] = prior[layout.PRIOR_LOG_MEAN]
    table[layout.VIEW_VARIANCE] = view_variance


def fit_log_rates(table: FloatArray, prior: FloatArray) -> None:
    """Fit the Gaussian posterior of the log rates by Newton's method, starting from the previous fit."""
    log_rate, variance = table[layout.LOG_RATE], table[layout.LOG_VARIANCE]
    loadings = prior[layout.PRIOR_LOADINGS :]
    prior_variance = table[layout.VIEW_VARIANCE] + prior[layout.PRIOR_STORE_VARIANCE]
    prior_mean = prior[layout.PRIOR_LOG_MEAN] - 0.5 * prior[layout.PRIOR_STORE_VARIANCE]
    for factor in range(len(loadings)):
        prior_mean -= 0.5 * loadings[factor] ** 2
    for _ in range(MAX_NEWTON_STEPS):
        rate = np.exp(log_rate + 0.5 * variance)
        dispersion = np.maximum(1.0 - rate, MIN_DISPERSION)
        information = table[layout.EXPOSURE] * rate / dispersion
        prior_weight = 1.0 / (1.0 + information * prior_variance)
        score = (information * (log_rate - prior_mean - 1.0) + table[layout.REDEEMED] / dispersion) * prior_weight
        factor_mean, factor_variance = infer_factors(loadings, information * prior_weight, score)
        step = prior_mean + prior_weight * factor_mean + prior_variance * score - log_rate
        log_rate += np.minimum(np.maximum(step, -1.0), 1.0)
        variance[:] = np.minimum(prior_weight * (prior_variance + prior_weight * factor_variance), layout.MAX_VARIANCE)
        if (step * step < NEWTON_TOLERANCE**2).all():
            break


def infer_factors(loadings: FloatArray, precision: FloatArray, score: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return, per offer, the posterior mean and variance of `factors @ loadings` for standard normal factors.

    Offer k observes that sum as `score[k] / precision[k]`. `whitened` is the loadings times the inverse Cholesky
    factor of the factors' posterior precision.
    """
    whitened = loadings.copy()
    mean, variance = np.zeros(len(score)), np.zeros(len(score))
    for factor in range(len(loadings)):
        row = whitened[factor]
        weighted = precision * row
        pivot = 1.0 + (weighted * row).sum()
        for earlier in range(factor):
            overlap = (weighted * whitened[earlier]).sum()
            row -= overlap * whitened[earlier]
            pivot -= overlap * overlap
        row /= np.sqrt(max(pivot, 1.0))
        mean += row * (row * score).sum()
        variance += row * row
    return mean, variance
