"""How a store's evidence ages: drift that the view reports, drift that the store measures, and sudden change."""

import numpy as np

from fedbandit.learning import store_state as layout
from fedbandit.learning.index import Tuning
from fedbandit.learning.prior import DAY_S, FloatArray

VIEW_JUMP_SQUARED_Z = 9.0
BLOCK_S = 0.5 * DAY_S
REFERENCE_BLOCK_VARIANCE = 0.005
MAX_BLOCK_VARIANCE = 0.1
BLOCK_RETENTION = 0.95
PRIOR_BLOCK_WEIGHT = 1.0
NOISE_DRIFT_PER_S = 5e-4 / DAY_S
CUSUM_LOG_RATIO = 0.4


def reconcile_drift(store: FloatArray, prior: FloatArray, tuning: Tuning) -> tuple[FloatArray, FloatArray]:
    """Return each offer's chain-wide and store drift variance per second, from the view and the store's measurement.

    The store adds drift that the view clearly lacks. It removes drift that it does not see only if the view is doubtful.
    """
    weight = store[layout.BLOCK_WEIGHT]
    measured = max(store[layout.BLOCK_VARIATION_PER_S], 0.0) / (weight + PRIOR_BLOCK_WEIGHT)
    chain_drift, store_drift = prior[layout.PRIOR_CHAIN_DRIFT_PER_S], prior[layout.PRIOR_STORE_DRIFT_PER_S]
    reported = chain_drift + store_drift
    distrust = (
        min(tuning.drift_distrust * prior[layout.PRIOR_MISFIT_PROBABILITY, 0], 1.0) * weight**2 / (weight**2 + 4.0)
    )
    scale = 1.0 - distrust * np.maximum(1.0 - (3.0 * measured + NOISE_DRIFT_PER_S) / (reported + 1e-20), 0.0)
    excess = tuning.excess_drift_scale * np.maximum(measured - 1.5 * reported - NOISE_DRIFT_PER_S, 0.0)
    return scale * chain_drift, scale * store_drift + excess


def age_evidence(
    table: FloatArray,
    prior: FloatArray,
    chain_drift_per_s: FloatArray,
    store_drift_per_s: FloatArray,
    elapsed_s: float,
    now_s: float,
    tuning: Tuning,
) -> None:
    """Discount the evidence for `elapsed_s` of drift, and carry over the drift that `prior` reports.

    A change of the view's mean is either a better estimate of the same rate, which leaves local evidence valid,
    or a change of the rate, which local evidence must follow. The Kalman gain between the two is the chain-wide
    drift since the evidence over the previous view's error variance.
    """
    predicted_variance = table[layout.VIEW_VARIANCE] + chain_drift_per_s * elapsed_s
    view_change = prior[layout.PRIOR_LOG_MEAN] - table[layout.VIEW_LOG_MEAN]
    view_jump = tuning.view_jump_scale * np.maximum(view_change**2 - VIEW_JUMP_SQUARED_Z * predicted_variance, 0.0)
    information = table[layout.EXPOSURE] * table[layout.RATE] + 1e-9
    chain_loss = information * chain_drift_per_s * elapsed_s
    loss = 1.0 + chain_loss + information * (store_drift_per_s * elapsed_s + view_jump)
    share = (table[layout.CHAIN_DRIFT_SHARE] + chain_loss) / loss

    view_age_s = max(now_s - prior[layout.PRIOR_TIME_S, 0], 0.0)
    view_variance = np.minimum(prior[layout.PRIOR_MEAN_VARIANCE] + chain_drift_per_s * view_age_s, layout.MAX_VARIANCE)
    gain = tuning.carry_over * np.minimum(share * loss / (information * predicted_variance), 1.0)
    resolved = np.maximum(1.0 - view_variance / predicted_variance, 0.0)
    recovery = 1.0 - share * gain * resolved
    shift = np.exp(gain * view_change)
    table[layout.REDEEMED] /= loss * recovery
    table[layout.EXPOSURE] /= loss * recovery * shift
    table[layout.RATE] *= shift
    table[layout.LOG_RATE] += gain * view_change
    table[layout.CHAIN_DRIFT_SHARE] = share * (1.0 - resolved) / recovery
    table[layout.VIEW_LOG_MEAN] = prior[layout.PRIOR_LOG_MEAN]
    table[layout.VIEW_VARIANCE] = view_variance


def detect_sudden_change(table: FloatArray, tuning: Tuning) -> bool:
    """Run a two-sided CUSUM test on each offer's new outcomes. Return whether there was an alarm.

    An alarm discounts the offer's earlier evidence, and to a lesser degree the others': offers seldom change alone.
    """
    expected = table[layout.NEW_EXPOSURE] * table[layout.RATE]
    weight = 1.0 / (1.0 + expected * table[layout.LOG_VARIANCE])
    observed_term = CUSUM_LOG_RATIO * table[layout.NEW_REDEEMED]
    rise = np.maximum(table[layout.RISE_CUSUM] + weight * (observed_term - np.expm1(CUSUM_LOG_RATIO) * expected), 0.0)
    fall = np.maximum(table[layout.FALL_CUSUM] - weight * (observed_term + np.expm1(-CUSUM_LOG_RATIO) * expected), 0.0)
    is_quiet = np.maximum(rise, fall) < tuning.cusum_threshold
    table[layout.RISE_CUSUM] = rise * is_quiet
    table[layout.FALL_CUSUM] = fall * is_quiet
    if is_quiet.all():
        return False
    squared_change = np.log((table[layout.NEW_REDEEMED] + 3.0) / (expected + 3.0)) ** 2 * (1.0 - is_quiet)
    variance = np.maximum(tuning.shared_change_scale * min(squared_change.max(), 1.0), 0.2 * (1.0 - is_quiet))
    loss = (
        1.0
        + table[layout.EXPOSURE] * table[layout.RATE] * variance
        + (tuning.jump_loss - 1.0) * min(squared_change.max(), 1.0)
    )
    table[layout.REDEEMED] /= loss
    table[layout.EXPOSURE] /= loss
    table[layout.CHAIN_DRIFT_SHARE] /= loss
    for row in range(layout.BLOCK_REDEEMED, layout.LAST_BLOCK_EXPOSURE + 1):  # A large jump is no measure of drift.
        table[row] *= squared_change < tuning.large_jump**2
    return True


def measure_drift(table: FloatArray, store: FloatArray, elapsed_s: float) -> None:
    """Add the new outcomes to the current block. At its end, compare its rates with the previous block's."""
    table[layout.BLOCK_REDEEMED] += table[layout.NEW_REDEEMED]
    table[layout.BLOCK_EXPOSURE] += table[layout.NEW_EXPOSURE]
    store[layout.BLOCK_AGE_S] += elapsed_s
    if store[layout.BLOCK_AGE_S] < BLOCK_S:
        return
    redeemed, exposure = table[layout.BLOCK_REDEEMED], table[layout.BLOCK_EXPOSURE]
    last_redeemed, last_exposure = table[layout.LAST_BLOCK_REDEEMED], table[layout.LAST_BLOCK_EXPOSURE]
    total_exposure = exposure + last_exposure + 1e-9
    rate = (redeemed + last_redeemed) / total_exposure + 1e-9
    information = rate * exposure * last_exposure / total_exposure + 1e-9
    change = (redeemed * last_exposure - last_redeemed * exposure) / (total_exposure * information)
    weight = (1.0 - 1.0 / (1.0 + REFERENCE_BLOCK_VARIANCE * information)) ** 2
    variation = np.minimum(change**2 - np.maximum(1.0 - rate, 0.0) / information, MAX_BLOCK_VARIANCE + 9 / information)
    store[layout.BLOCK_VARIATION_PER_S] *= BLOCK_RETENTION
    store[layout.BLOCK_VARIATION_PER_S] += (weight * variation).sum() / store[layout.BLOCK_AGE_S]
    store[layout.BLOCK_WEIGHT] = BLOCK_RETENTION * store[layout.BLOCK_WEIGHT] + weight.sum()
    store[layout.BLOCK_AGE_S] = 0.0
    table[layout.LAST_BLOCK_REDEEMED] = redeemed
    table[layout.LAST_BLOCK_EXPOSURE] = exposure
    table[layout.BLOCK_REDEEMED : layout.BLOCK_EXPOSURE + 1] = 0.0
