"""How a store's evidence ages: drift that the view reports, drift that the store measures, and sudden change."""

import numpy as np

from fedbandit.learning import store_state as layout
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.index import Tuning
from fedbandit.protocol.clock import DAY_S

BLOCK_S = 0.5 * DAY_S  # Drift is measured between consecutive blocks of this length.
REFERENCE_BLOCK_VARIANCE = 0.005  # The drift variance per block for which the offers' weights are optimal.
MAX_BLOCK_VARIANCE = 0.1  # Bounds one offer's measured drift variance per block, beyond sampling noise.
BLOCK_RETENTION = 0.95  # The weight that earlier measurements keep, per block.
PRIOR_BLOCK_WEIGHT = 1.0  # The weight of the prior of no drift, in exactly measured offers.
REPORTED_DRIFT_MARGIN = 1.5  # Measured drift counts only beyond this multiple of the view's,
NOISE_DRIFT_PER_S = 5e-4 / DAY_S  # plus this allowance for sampling noise.

CARRIED_CHANGE_MEMORY_S = DAY_S  # Longer than the chain takes to confirm a shift.
EARLIER_SHARE_VARIANCE = 0.3  # The error variance of the share p of evidence from before a shift, over p * (1 - p).

CUSUM_LOG_RATIO = 0.4  # The change in log rate that the test is designed for.
ALARM_PSEUDO_COUNT = 3.0  # Redemptions added to the observed and the expected count when a change is sized.
OWN_ALARM_VARIANCE = 0.2  # The variance that an alarm adds to its offer's evidence.
SHARED_ALARM_VARIANCE_SCALE = 0.3  # The variance that it adds to every offer's, per squared change in log rate.
SHARED_ALARM_LOSS = 4.0  # Added to the divisor of every offer's counts, per squared change in log rate.
LARGE_JUMP = 0.5  # In log rate.


def estimate_store_drift_per_s(store: FloatArray, prior: FloatArray, tuning: Tuning) -> FloatArray:
    """Return each offer's store drift variance: the prior's, plus any that the store measures beyond it."""
    measured = store[layout.BLOCK_VARIATION_PER_S] / (store[layout.BLOCK_WEIGHT] + PRIOR_BLOCK_WEIGHT)
    reported = prior[layout.PRIOR_CHAIN_DRIFT_PER_S] + prior[layout.PRIOR_STORE_DRIFT_PER_S]
    excess = np.maximum(measured - REPORTED_DRIFT_MARGIN * reported - NOISE_DRIFT_PER_S, 0.0)
    drift_per_s: FloatArray = prior[layout.PRIOR_STORE_DRIFT_PER_S] + tuning.excess_drift_scale * excess
    return drift_per_s


def discount_evidence(
    table: FloatArray, prior: FloatArray, store_drift_per_s: FloatArray, elapsed_s: float, now_s: float, tuning: Tuning
) -> None:
    """Discount the evidence for `elapsed_s` of drift, and carry over the drift that `prior` reports.

    A change of the view's mean is either a better estimate of the same rate, which leaves local evidence valid,
    or a change of the rate, which local evidence must follow. The Kalman gain between the two is the chain-wide
    drift since the evidence over the previous view's error variance.
    """
    chain_drift_per_s = prior[layout.PRIOR_CHAIN_DRIFT_PER_S]
    predicted_variance = table[layout.VIEW_VARIANCE] + chain_drift_per_s * elapsed_s
    view_change = tuning.carry_over * (prior[layout.PRIOR_LOG_MEAN] - table[layout.VIEW_LOG_MEAN])
    information = table[layout.EXPOSURE] * table[layout.RATE] + 1e-9
    chain_loss = information * chain_drift_per_s * elapsed_s
    loss = 1.0 + chain_loss + information * store_drift_per_s * elapsed_s
    share = (table[layout.CHAIN_DRIFT_SHARE] + chain_loss) / loss

    view_age_s = max(now_s - prior[layout.PRIOR_TIME_S, 0], 0.0)
    view_variance = np.minimum(prior[layout.PRIOR_MEAN_VARIANCE] + chain_drift_per_s * view_age_s, layout.MAX_VARIANCE)
    gain = np.minimum(share * loss / (information * predicted_variance), 1.0)
    resolved = np.maximum(1.0 - view_variance / predicted_variance, 0.0)
    recovery = 1.0 - share * gain * resolved
    shift = np.exp(gain * view_change)
    table[layout.REDEEMED] /= loss * recovery
    table[layout.EXPOSURE] /= loss * recovery * shift
    table[layout.RATE] *= shift
    table[layout.LOG_RATE] += gain * view_change
    table[layout.CARRIED_CHANGE] *= np.exp(-elapsed_s / CARRIED_CHANGE_MEMORY_S)
    table[layout.CARRIED_CHANGE] += gain * view_change
    table[layout.CHAIN_DRIFT_SHARE] = share * (1.0 - resolved) / recovery
    table[layout.VIEW_LOG_MEAN] = prior[layout.PRIOR_LOG_MEAN]
    table[layout.VIEW_VARIANCE] = view_variance


def apply_shift(table: FloatArray, store: FloatArray, prior: FloatArray, now_s: float) -> None:
    """Move the evidence from before a newly announced shift by the shift's step.

    The step's error is the view's, so it counts as chain-wide drift, and the view's later corrections carry over.
    A new leader may date the same shift differently, but not after the view that announced it first.
    Whether this function does anything depends on the views alone.
    """
    if prior[layout.PRIOR_SHIFT_TIME_S, 0] <= store[layout.SHIFT_VIEW_TIME_S]:
        return
    store[layout.SHIFT_VIEW_TIME_S] = prior[layout.PRIOR_TIME_S, 0]
    shift_age_s = max(now_s - prior[layout.PRIOR_SHIFT_TIME_S, 0], 0.0)
    earlier_share = np.exp(-shift_age_s / (table[layout.EVIDENCE_AGE_S] + 1.0))  # For exponential ages.
    step = prior[layout.PRIOR_SHIFT_STEP]
    information = table[layout.EXPOSURE] * table[layout.RATE]
    chain_loss = information * earlier_share * prior[layout.PRIOR_MEAN_VARIANCE]
    share_variance = EARLIER_SHARE_VARIANCE * earlier_share * (1.0 - earlier_share)
    loss = 1.0 + chain_loss + information * share_variance * step**2
    # Views may have shown a part of the step before it was confirmed. What was carried over then must not move twice.
    shown_step = table[layout.VIEW_LOG_MEAN] - (prior[layout.PRIOR_LOG_MEAN] - step)
    carried_step = np.maximum(table[layout.CARRIED_CHANGE], np.minimum(shown_step, 0.0))
    log_factor = earlier_share * (step - np.minimum(carried_step, np.maximum(shown_step, 0.0)))
    factor = np.exp(log_factor)
    table[layout.REDEEMED] /= loss
    table[layout.EXPOSURE] /= loss * factor
    table[layout.RATE] *= factor
    table[layout.LOG_RATE] += log_factor
    table[layout.CARRIED_CHANGE] = 0.0
    table[layout.CHAIN_DRIFT_SHARE] = (table[layout.CHAIN_DRIFT_SHARE] + chain_loss) / loss
    table[layout.VIEW_LOG_MEAN] = prior[layout.PRIOR_LOG_MEAN]
    table[layout.VIEW_VARIANCE] = prior[layout.PRIOR_MEAN_VARIANCE]
    table[layout.RISE_CUSUM : layout.LAST_BLOCK_EXPOSURE + 1] = 0.0  # The shift must not raise an alarm too.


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
    has_alarm = not is_quiet.all()
    if not has_alarm and not tuning.is_constant_time:
        return False
    ratio = (table[layout.NEW_REDEEMED] + ALARM_PSEUDO_COUNT) / (expected + ALARM_PSEUDO_COUNT)
    squared_change = np.log(ratio) ** 2 * (1.0 - is_quiet)
    severity = min(squared_change.max(), 1.0)
    variance = np.maximum(SHARED_ALARM_VARIANCE_SCALE * severity, OWN_ALARM_VARIANCE * (1.0 - is_quiet))
    # A poor offer's few outcomes say little in log space, yet they rule out a jump to the top: hence the last term.
    loss = 1.0 + table[layout.EXPOSURE] * table[layout.RATE] * variance + SHARED_ALARM_LOSS * severity
    table[layout.REDEEMED] /= loss
    table[layout.EXPOSURE] /= loss
    table[layout.CHAIN_DRIFT_SHARE] /= loss
    for row in range(layout.BLOCK_REDEEMED, layout.LAST_BLOCK_EXPOSURE + 1):  # A large jump is no measure of drift.
        table[row] *= squared_change < LARGE_JUMP**2
    return has_alarm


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
