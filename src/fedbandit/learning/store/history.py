"""A store's evidence over time: buckets of counts, and the filter that brings them to the present.

Between two buckets a rate follows the view's path, drifts, and sometimes jumps. Evidence is a Poisson likelihood of
(redemptions, exposure); a known change scales its exposure, and an unknown one scales both.

Every function here uses only the numpy subset that `simulation.simd` compiles, and branches on no outcome.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.constants import StoreConstants
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.index import FALL_LOG_RATIO, FALL_RATIO
from fedbandit.learning.view.prior import HOURS_PER_WEEK
from fedbandit.protocol.clock import DAY_S, HOUR_S

_LAST = layout.BUCKET_COUNT - 1
_TINY = 1e-9
_OPEN_BUCKET_SHARE = 0.06  # A merged pair is up to about ten times its scale, so open buckets span half of a window.
_MIN_OPEN_SCALE_S = 5 * HOUR_S  # Below it, nights take all buckets, and the oldest absorbs a jump that is unexplained.
_MIN_OPEN_SHARE = 1e-3
_FULL_RETENTION_OPEN_SHARE = 0.05
_MAX_EXPOSURE = 1e12  # No sequence of views can make it overflow.


def compute_cycle_factor(prior: FloatArray, scalars: FloatArray, time_s: float) -> FloatArray:
    hour = int(time_s // HOUR_S) % HOURS_PER_WEEK
    total = 0.0 * prior[layout.PRIOR_RATE]
    for cycle in range(int(scalars[layout.PRIOR_CYCLE_COUNT])):
        profile = scalars[layout.PRIOR_CYCLE_PROFILE + cycle * HOURS_PER_WEEK + hour]
        total += profile * prior[layout.PRIOR_CYCLE_LOADINGS + cycle]
    factor: FloatArray = np.exp(np.minimum(np.maximum(total, -4.0), 4.0))
    return factor


def get_path_factor(prior: FloatArray, scalars: FloatArray, time_s: float) -> FloatArray:
    """Return the view's rates at `time_s` over its present ones."""
    epoch = int(scalars[layout.PRIOR_EPOCH_COUNT]) - 1
    while epoch > 0 and scalars[layout.PRIOR_EPOCH_START_S + epoch] > time_s:
        epoch -= 1
    factor: FloatArray = prior[layout.PRIOR_PATH + epoch]
    return factor


def close_bucket(table: FloatArray, store: FloatArray, prior: FloatArray, scalars: FloatArray, now_s: float) -> None:
    """Move the decisions since the last refresh into the last bucket."""
    start_s = store[layout.BUCKET_START_S + _LAST]
    last_s = store[layout.REFRESH_TIME_S]
    time_s = max(start_s, 0.5 * (last_s + min(now_s, HOUR_S * (last_s // HOUR_S + 1))))
    store[layout.BUCKET_TIME_S + _LAST] = time_s
    store[layout.BUCKET_CHECKOUT_COUNT + _LAST] = store[layout.NEW_CHECKOUT_COUNT]
    table[layout.EXPOSURE + _LAST] = table[layout.NEW_COUNT] * compute_cycle_factor(prior, scalars, time_s)
    table[layout.REDEEMED + _LAST] = table[layout.NEW_REDEEMED]
    table[layout.OFFSET_S + _LAST] = time_s - start_s
    table[layout.NEW_COUNT] = 0.0
    table[layout.NEW_REDEEMED] = 0.0


def choose_merged_bucket(store: FloatArray, window_s: float, now_s: float) -> int:
    """Return the bucket that should absorb the next one: that of the pair which is shortest for its age.

    A pair with open decisions must also be short for `window_s`. Otherwise the oldest bucket would always contain open
    decisions, and all evidence would depend on the estimate of their delays.
    """
    best_bucket, best_ratio = 0, 1e300
    for bucket in range(_LAST - 1):
        end_s = store[layout.BUCKET_START_S + bucket + 2]
        age_s = max(now_s - end_s, 1.0)
        scale_s = min(age_s, max(_OPEN_BUCKET_SHARE * window_s, _MIN_OPEN_SCALE_S)) if age_s < window_s else age_s
        ratio = (end_s - store[layout.BUCKET_START_S + bucket]) / scale_s
        if ratio < best_ratio:
            best_bucket, best_ratio = bucket, ratio
    return best_bucket


def merge_buckets(
    table: FloatArray,
    store: FloatArray,
    prior: FloatArray,
    scalars: FloatArray,
    scratch: FloatArray,
    bucket: int,
    retention: FloatArray,
    shift: float,
) -> None:
    """Merge `bucket`, at the weight `retention`, with the next one, and move the later ones down.

    `shift` is the change of the store's log level between the two that the view's path does not show.
    """
    old, new = bucket, bucket + 1
    old_count, new_count = store[layout.BUCKET_CHECKOUT_COUNT + old], store[layout.BUCKET_CHECKOUT_COUNT + new]
    old_s, new_s = store[layout.BUCKET_TIME_S + old], store[layout.BUCKET_TIME_S + new]
    new_share = new_count / (old_count + new_count + _TINY)
    time_s = old_s + (new_s - old_s) * new_share
    inverse_path = 1.0 / get_path_factor(prior, scalars, time_s)
    old_exposure = (
        table[layout.EXPOSURE + old]
        * get_path_factor(prior, scalars, old_s)
        * inverse_path
        * np.exp(-shift * new_share)
    )
    new_exposure = (
        table[layout.EXPOSURE + new]
        * get_path_factor(prior, scalars, new_s)
        * inverse_path
        * np.exp(shift * (1.0 - new_share))
    )
    exposure = retention * old_exposure + new_exposure
    old_unweighted, new_unweighted = (
        old_exposure / table[layout.WEIGHT + old],
        new_exposure / table[layout.WEIGHT + new],
    )
    unweighted = old_unweighted + new_unweighted
    # Late redemptions belong mostly to the newer bucket. At the mean weight, they would not match their exposure.
    old_open = old_unweighted * (1.0 - scratch[layout.SCRATCH_SHARE + old] + _MIN_OPEN_SHARE**2)
    new_open = new_unweighted * (1.0 - scratch[layout.SCRATCH_SHARE + new] + _MIN_OPEN_SHARE) + _TINY
    # Until the window closes, the redemptions that a bucket lacks may be late, whatever the delays so far.
    old_redeemed, new_redeemed = table[layout.REDEEMED + old], table[layout.REDEEMED + new]
    rate = np.maximum(table[layout.PEAK_RATE], (old_redeemed + new_redeemed + _TINY) / (unweighted + 1.0))
    is_open = table[layout.WINDOW_S] > store[layout.REFRESH_TIME_S] - old_s
    old_open += is_open * np.maximum(old_unweighted - old_redeemed / rate, 0.0)
    new_open += is_open * np.maximum(new_unweighted - new_redeemed / rate, 0.0)
    table[layout.LATE_WEIGHT + old] = (
        retention * table[layout.LATE_WEIGHT + old] * old_open + table[layout.LATE_WEIGHT + new] * new_open
    ) / (old_open + new_open)
    old_offset_s = table[layout.OFFSET_S + old]
    new_offset_s = table[layout.OFFSET_S + new] + (
        store[layout.BUCKET_START_S + new] - store[layout.BUCKET_START_S + old]
    )
    table[layout.OFFSET_S + old] = old_offset_s + (new_offset_s - old_offset_s) * new_exposure / (exposure + _TINY)
    table[layout.WEIGHT + old] = np.maximum((exposure + _TINY) / (unweighted + _TINY), 1e-6)
    table[layout.REDEEMED + old] = retention * old_redeemed + new_redeemed
    table[layout.EXPOSURE + old] = np.minimum(exposure, _MAX_EXPOSURE)
    store[layout.BUCKET_TIME_S + old], store[layout.BUCKET_CHECKOUT_COUNT + old] = time_s, old_count + new_count
    for later in range(new, _LAST):
        for row in (layout.EXPOSURE, layout.REDEEMED, layout.WEIGHT, layout.LATE_WEIGHT, layout.OFFSET_S):
            table[row + later] = table[row + later + 1]
        for entry in (layout.BUCKET_START_S, layout.BUCKET_TIME_S, layout.BUCKET_CHECKOUT_COUNT):
            store[entry + later] = store[entry + later + 1]


def compute_deviance(observed: FloatArray, expected: FloatArray) -> FloatArray:
    deviance: FloatArray = 2.0 * (observed * np.log((observed + _TINY) / (expected + _TINY)) - observed + expected)
    return deviance


def compute_tail_variance(
    deviance: FloatArray, precision: FloatArray, odds: FloatArray, tail_variance: float
) -> FloatArray:
    """Return the added variance at which a Gaussian prior has the posterior mean of a mixture with a wide component.

    `deviance` and `precision` describe the evidence against the narrow component. `odds` are the wide one's prior odds.
    """
    widening = 1.0 + precision * tail_variance
    odds = odds * np.exp(np.minimum(0.5 * deviance * (1.0 - 1.0 / widening), 40.0)) / np.sqrt(widening)
    variance: FloatArray = tail_variance * odds / (odds + widening) * deviance / (1.0 + deviance)
    return variance


def filter_buckets(
    table: FloatArray,
    store: FloatArray,
    prior: FloatArray,
    scalars: FloatArray,
    scratch: FloatArray,
    rise_hazard_per_s: FloatArray,
    outage_odds: FloatArray,
    merged_bucket: int,
    now_s: float,
    constants: StoreConstants,
) -> tuple[FloatArray, FloatArray]:
    """Return the redemptions and exposure that stand for all evidence now, and merge `merged_bucket` unless it is -1.

    `scratch` holds the buckets' weighted evidence. It sets the odds of a rise and of a fall by Shiryaev's recursion.
    `outage_odds` are those of a rise at the time when the view became stale.
    """
    rate, rise_rate, rise_log_ratio = table[layout.RATE], table[layout.RISE_RATE], table[layout.RISE_LOG_RATIO]
    bucket_count = layout.BUCKET_COUNT - (merged_bucket < 0)
    later_redeemed, later_exposure = 0.0 * rate, 0.0 * rate
    for bucket in range(bucket_count):
        later_redeemed += scratch[layout.SCRATCH_REDEEMED + bucket]
        later_exposure += scratch[layout.SCRATCH_EXPOSURE + bucket]

    inverse_dispersion = 1.0 / np.maximum(1.0 - rate, constants.min_dispersion)
    drift_per_s = scalars[layout.PRIOR_DRIFT_PER_S] + store[layout.EXCESS_DRIFT_PER_S]
    hazard_per_s, drift_score, drift_information = constants.jump_hazard_per_day / DAY_S, 0.0, 0.0
    redeemed, exposure, retention = 0.0 * rate, 0.0 * rate, 0.0 * rate + 1.0
    level_drift_per_s, merged_shift = scalars[layout.PRIOR_LEVEL_DRIFT_PER_S], 0.0
    rise_odds, fall_odds = (
        prior[layout.PRIOR_OUTLIER_PROBABILITY] + table[layout.TAIL_ODDS],
        1.0 * prior[layout.PRIOR_ZERO_PROBABILITY],
    )
    for bucket in range(bucket_count):
        bucket_redeemed = scratch[layout.SCRATCH_REDEEMED + bucket]
        bucket_exposure = scratch[layout.SCRATCH_EXPOSURE + bucket]
        redeemed, exposure = redeemed + bucket_redeemed, exposure + bucket_exposure
        later_redeemed = np.maximum(later_redeemed - bucket_redeemed, 0.0)
        later_exposure = np.maximum(later_exposure - bucket_exposure, 0.0)
        time_s = store[layout.BUCKET_TIME_S + bucket]
        is_last = bucket + 1 == bucket_count
        next_s = now_s if is_last else store[layout.BUCKET_TIME_S + bucket + 1]
        interval_s = max(next_s - time_s, 0.0)

        rise_exponent = bucket_redeemed * rise_log_ratio - bucket_exposure * (rise_rate - rate)
        fall_exponent = bucket_redeemed * FALL_LOG_RATIO + bucket_exposure * (1.0 - FALL_RATIO) * rate
        rise_odds = (
            np.minimum(rise_odds * np.exp(np.minimum(rise_exponent, 30.0)), 1.0) + rise_hazard_per_s * interval_s
        )
        if time_s < scalars[layout.PRIOR_STALE_S] <= next_s:
            rise_odds += outage_odds
        fall_odds = np.minimum(fall_odds * np.exp(np.minimum(fall_exponent, 30.0)), 1e3) + hazard_per_s * interval_s

        # Where the path moves, some stores move further and others not at all.
        step = get_path_factor(prior, scalars, next_s) / get_path_factor(prior, scalars, time_s)
        level_step = step.mean()
        step = step / level_step
        variance = drift_per_s * interval_s + constants.path_step_share * (step - 1.0) ** 2 / step
        pooled_rate = (redeemed + later_redeemed) / (exposure + later_exposure + _TINY)
        shift = 0.0
        if not is_last:
            expected, later_expected = pooled_rate * exposure, pooled_rate * later_exposure
            deviance = compute_deviance(redeemed, expected) + compute_deviance(later_redeemed, later_expected)
            precision = inverse_dispersion * expected * later_expected / (expected + later_expected + _TINY)
            later_s = 0.5 * (now_s - time_s)
            damping = 1.0 / (1.0 + precision * (variance + drift_per_s * later_s))
            level_variance = level_drift_per_s * interval_s + (level_step - 1.0) ** 2 / level_step
            level_damping = 1.0 / (1.0 + precision * damping * level_variance)
            # A return is a rise. As the hazard of a fall, it would discount the evidence that disproves the fall.
            return_hazard_per_s = (later_redeemed > later_expected) * table[layout.RETURN_HAZARD_PER_DAY] / DAY_S
            tail_variance = compute_tail_variance(
                np.maximum(inverse_dispersion * deviance * damping * level_damping, 0.0),
                precision * damping * level_damping,
                (hazard_per_s + return_hazard_per_s) * interval_s,
                constants.jump_variance,
            )
            variance += tail_variance
            weight = (interval_s + later_s) * precision * damping
            drift_score += (weight * (np.minimum(inverse_dispersion * deviance * damping, 9.0) - 1.0)).sum()
            drift_information += (weight**2).sum()
            # The offers that were served on both sides show how the store's level has changed.
            damping = 1.0 / (1.0 / damping + precision * tail_variance)
            level_precision = (damping * precision).sum()
            level_score = (damping * inverse_dispersion * (later_redeemed - later_expected)).sum()
            shift = (
                level_variance * level_score / (1.0 + level_precision * (level_variance + level_drift_per_s * later_s))
            )
            shift = min(max(shift, -1.0), 1.0)  # One Newton step overshoots without bound if little was expected.
        variance = variance * inverse_dispersion
        if bucket == merged_bucket:
            retention = 1.0 / (1.0 + variance * 0.5 * (bucket_redeemed + pooled_rate * bucket_exposure))
            # A late redemption gets one weight for the merged bucket, so an open bucket keeps its weight.
            open_share = 1.0 - scratch[layout.SCRATCH_SHARE + bucket]
            retention = np.maximum(retention, np.minimum(open_share / _FULL_RETENTION_OPEN_SHARE, 1.0))
            merged_shift = shift
        discount = 1.0 / (1.0 + variance * 0.5 * (redeemed + pooled_rate * exposure))
        redeemed, exposure = discount * redeemed, discount * exposure * np.exp(-shift)
    table[layout.RISE_ODDS], table[layout.FALL_ODDS] = rise_odds, fall_odds
    excess = store[layout.EXCESS_DRIFT_PER_S] * drift_information + drift_score
    store[layout.EXCESS_DRIFT_PER_S] = max(excess, 0.0) / (
        drift_information + (DAY_S / constants.excess_drift_per_day) ** 2
    )
    if merged_bucket >= 0:
        merge_buckets(table, store, prior, scalars, scratch, merged_bucket, retention, merged_shift)
        store[layout.BUCKET_START_S + _LAST] = now_s
    return redeemed, exposure
