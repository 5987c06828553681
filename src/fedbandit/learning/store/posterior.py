"""A store's posterior over its redemption rates: the periodic refresh, off the decision path.

Every function here uses only the numpy subset that `simulation.simd` compiles, and branches on no outcome.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.constants import OUTLIER_PROBABILITY, StoreConstants
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.bucket_weights import weigh_open_buckets
from fedbandit.learning.store.delay_fit import fit_delays
from fedbandit.learning.store.history import (
    choose_merged_bucket,
    close_bucket,
    compute_cycle_factor,
    compute_deviance,
    compute_tail_variance,
    filter_buckets,
)
from fedbandit.learning.store.levels import compute_mean_level, discount_transitions, fit_levels
from fedbandit.learning.view.delay import BIN_COUNT
from fedbandit.learning.view.prior import MAX_FACTOR_COUNT, compute_tail_probability
from fedbandit.protocol.clock import DAY_S, HOUR_S

# The schedule trades CPU time for freshness. A refresh is also due on the hour, when the cycles change.
REFRESH_GROWTH = 0.15  # The new checkouts that make a refresh due, as a share of the earlier ones.
MIN_REFRESH_CHECKOUT_COUNT = 8.0
MAX_REFRESH_CHECKOUT_COUNT = 1500.0
CHECKOUT_RATE_MEMORY_S = 7 * DAY_S
SCRATCH_ROW_COUNT = max(layout.SCRATCH_REPORT_COUNT + BIN_COUNT, 2 + MAX_FACTOR_COUNT)


def count_checkouts_until_refresh(store: FloatArray) -> int:
    threshold = max(MIN_REFRESH_CHECKOUT_COUNT, REFRESH_GROWTH * store[layout.CHECKOUT_COUNT])
    return int(min(threshold, MAX_REFRESH_CHECKOUT_COUNT) - store[layout.NEW_CHECKOUT_COUNT])


def is_refresh_due(store: FloatArray, now_s: float) -> bool:
    return bool(count_checkouts_until_refresh(store) <= 0 or now_s // HOUR_S != store[layout.REFRESH_TIME_S] // HOUR_S)


def get_checkouts_per_s(store: FloatArray) -> float:
    return float((store[layout.CHECKOUT_COUNT] + 1.0) / (store[layout.OBSERVED_S] + 10.0))


def record_refresh(store: FloatArray, now_s: float) -> None:
    """Move the new checkouts into the checkout rate."""
    elapsed_s = max(0.0, now_s - store[layout.REFRESH_TIME_S])
    retention = np.exp(-elapsed_s / CHECKOUT_RATE_MEMORY_S)
    store[layout.CHECKOUT_COUNT] = retention * store[layout.CHECKOUT_COUNT] + store[layout.NEW_CHECKOUT_COUNT]
    store[layout.OBSERVED_S] = retention * store[layout.OBSERVED_S] + min(elapsed_s, DAY_S)
    store[layout.NEW_CHECKOUT_COUNT], store[layout.REFRESH_TIME_S] = 0.0, now_s


def refresh_posterior(
    table: FloatArray,
    store: FloatArray,
    prior: FloatArray,
    scalars: FloatArray,
    values: FloatArray,
    end_s: FloatArray,
    scratch: FloatArray,
    now_s: float,
    constants: StoreConstants,
) -> None:
    """Bring `table` and `store` to `now_s`, under the packed prior (`prior`, `scalars`).

    `end_s` is, per offer, the time after which nothing that is learned can be used.
    """
    merged_bucket = -1
    if store[layout.NEW_CHECKOUT_COUNT] > 0.0:
        close_bucket(table, store, prior, scalars, now_s)
        merged_bucket = choose_merged_bucket(store, table[layout.MAX_WINDOW_S].max(), now_s)
    else:
        table[layout.EXPOSURE + layout.BUCKET_COUNT - 1] = table[layout.REDEEMED + layout.BUCKET_COUNT - 1] = 0.0
    elapsed_s = max(now_s - store[layout.REFRESH_TIME_S], 0.0)
    record_refresh(store, now_s)
    new_age_s = min(0.5 * count_checkouts_until_refresh(store) / get_checkouts_per_s(store), 0.25 * HOUR_S)
    fit_delays(table, store, scratch, now_s, new_age_s, elapsed_s, constants)
    weigh_open_buckets(table, store, prior, scalars, scratch, now_s, constants)
    fit_levels(prior, scratch, constants)
    discount_transitions(table, prior, scratch, merged_bucket, constants)
    mean_level = np.minimum(compute_mean_level(scratch), 1.0)
    view_age_s = max(now_s - scalars[layout.PRIOR_TIME_S], 0.0)

    set_rise_rate(table, values, constants)
    remaining_s = np.minimum(np.maximum(end_s - table[layout.MEAN_DELAY_S] - now_s, 0.0), constants.max_horizon_s)
    rise_hazard_per_s = scalars[layout.PRIOR_RISE_HAZARD_PER_S] + table[layout.RETURN_HAZARD_PER_DAY] / DAY_S
    # A test of a rise that can happen at any time gains only the time until the next test, and not the whole horizon.
    test_rate = np.sqrt(rise_hazard_per_s * get_checkouts_per_s(store) * table[layout.RISE_RATE])
    rise_hazard_per_s = rise_hazard_per_s / (1.0 + test_rate * remaining_s)
    outage_odds = constants.outage_rise_s / (remaining_s + DAY_S)
    redeemed, exposure = filter_buckets(
        table,
        store,
        prior,
        scalars,
        scratch,
        rise_hazard_per_s,
        outage_odds,
        merged_bucket,
        now_s,
        constants,
    )

    drift_per_s = scalars[layout.PRIOR_DRIFT_PER_S] + store[layout.EXCESS_DRIFT_PER_S]
    pending_variance = prior[layout.PRIOR_PENDING_VARIANCE] * np.exp(-view_age_s / constants.pending_lifetime_s)
    variance = prior[layout.PRIOR_VARIANCE] - pending_variance + drift_per_s * view_age_s
    loadings = prior[layout.PRIOR_LOADINGS : layout.PRIOR_LOADINGS + int(scalars[layout.PRIOR_LOADING_COUNT])]
    odds = prior[layout.PRIOR_OUTLIER_PROBABILITY] + prior[layout.PRIOR_ZERO_PROBABILITY] + constants.misfit_odds
    rate, precision, lost_rate, predicted = fit_rates(
        redeemed, exposure, prior[layout.PRIOR_RATE], variance, odds, loadings, scratch, constants
    )
    table[layout.RATE] = rate

    # What is learned is of use until the offer ends, or until drift has added about as much variance again.
    decay = remaining_s * drift_per_s * precision / constants.drift_horizon_scale
    horizon = get_checkouts_per_s(store) * remaining_s
    table[layout.HORIZON] = horizon / (1.0 + decay)
    set_rise_rate(table, values, constants)
    tail = compute_tail_probability(np.log(np.maximum(table[layout.RISE_RATE] / predicted, 1.0)), variance)
    table[layout.TAIL_ODDS] = scalars[layout.PRIOR_TAIL_SHARE] * tail
    arrival_per_day = tail * compute_arrival_hazard(rate / predicted, variance, constants)
    total_redeemed = set_return_hazard(table, prior, scalars, values, lost_rate, arrival_per_day, elapsed_s, constants)
    test_count = horizon * table[layout.RISE_RATE]
    table[layout.RISE_ODDS] = table[layout.RISE_ODDS] * test_count * constants.test_scale
    table[layout.FALL_ODDS] = table[layout.FALL_ODDS] / (1.0 + test_count * constants.test_scale) + compute_zero_odds(
        total_redeemed, exposure / mean_level, store, prior, constants
    )

    cycle_factor = compute_cycle_factor(prior, scalars, now_s)
    rate = np.minimum(rate * cycle_factor, layout.MAX_RATE)
    table[layout.RISE_RATE] = table[layout.RISE_RATE] * cycle_factor
    table[layout.SUCCESSES] = np.maximum(1.0 - rate, constants.min_dispersion) * precision
    table[layout.TRIALS] = table[layout.SUCCESSES] / rate


def set_return_hazard(
    table: FloatArray,
    prior: FloatArray,
    scalars: FloatArray,
    values: FloatArray,
    lost_rate: FloatArray,
    arrival_per_day: FloatArray,
    elapsed_s: float,
    constants: StoreConstants,
) -> FloatArray:
    """A leading offer that has fallen, as when it is out of stock, is likely to return. Return all redemptions.

    It has fallen if it is `lost_rate` below its prediction, or far below a rate that one of its buckets has proven.
    An offer with hardly any redemptions also has the hazard `arrival_per_day`.
    """
    rate, peak_rate = table[layout.RATE], table[layout.PEAK_RATE] * np.exp(-elapsed_s / constants.peak_memory_s)
    total_redeemed: FloatArray = 0.0 * rate
    for bucket in range(layout.BUCKET_COUNT - 1):
        redeemed = table[layout.REDEEMED + bucket]
        peak_rate = np.maximum(
            peak_rate, (redeemed - 1.5 * np.sqrt(redeemed)) / (table[layout.EXPOSURE + bucket] + 1.0)
        )
        total_redeemed += redeemed
    table[layout.PEAK_RATE], path_peak = np.minimum(peak_rate, 1.0), 0.0 * rate
    for epoch in range(
        int(scalars[layout.PRIOR_EPOCH_COUNT])
    ):  # The chain will see the end of a fall that it has seen.
        path_peak = np.maximum(path_peak, prior[layout.PRIOR_PATH + epoch])
    peak_rate = table[layout.PEAK_RATE] / path_peak
    # As far as the present leader is below its own peak, the store's level has fallen, and not one offer.
    is_leader = rate * values >= (rate * values).max()
    peak_rate = peak_rate / max((is_leader * peak_rate / rate).max(), 1.0)
    lost_rate = np.maximum(lost_rate, np.minimum(3.0 * peak_rate - 4.0 * rate, peak_rate))
    standing = np.minimum(lost_rate * values / (rate * values).max(), 1.0)
    # An offer that was ever redeemed here is not one of the zeros.
    zero_weight = np.exp(-np.minimum(total_redeemed, 60.0))
    zero_odds = prior[layout.PRIOR_ZERO_PROBABILITY] / constants.misfit_odds * zero_weight
    hazard_per_day = constants.return_hazard_per_day * standing**2 + arrival_per_day * zero_weight
    table[layout.RETURN_HAZARD_PER_DAY] = hazard_per_day / (1.0 + zero_odds)
    return total_redeemed


def compute_arrival_hazard(rate_ratio: FloatArray, variance: FloatArray, constants: StoreConstants) -> FloatArray:
    """Return the daily hazard that an offer without redemptions was unavailable so far, and becomes available.

    `rate_ratio` is the posterior mean over that of a Gamma prior with the relative `variance`.
    """
    no_redemption_probability = np.exp(np.maximum(np.log(np.minimum(rate_ratio, 1.0)) / (variance + 1e-9), -30.0))
    probability = constants.unavailable_odds / (constants.unavailable_odds + no_redemption_probability)
    hazard_per_day: FloatArray = constants.arrival_hazard_per_day * probability
    return hazard_per_day


def compute_zero_odds(
    redeemed: FloatArray, exposure: FloatArray, store: FloatArray, prior: FloatArray, constants: StoreConstants
) -> FloatArray:
    """Return the odds of the rate 0 against the lowest plausible rate, for an offer that was never redeemed.

    A Gamma posterior's mean falls only as 1 / `exposure`, so without them a high enough value takes every checkout.
    """
    excess = (
        exposure - constants.unredeemed_share * store[layout.BUCKET_CHECKOUT_COUNT : layout.STORE_ENTRY_COUNT - 1].sum()
    )
    exponent = np.minimum(prior[layout.PRIOR_RATE], constants.min_plausible_rate) * excess
    odds: FloatArray = OUTLIER_PROBABILITY * np.exp(np.minimum(exponent, 60.0)) * (redeemed <= 0.0)
    return odds


def set_rise_rate(table: FloatArray, values: FloatArray, constants: StoreConstants) -> None:
    """Set the rate at which each offer would be clearly better than the store's best."""
    rate = table[layout.RATE]
    rise_rate = np.maximum(np.minimum(constants.rise_ratio * (rate * values).max() / values, 1.0), rate)
    table[layout.RISE_RATE], table[layout.RISE_LOG_RATIO] = rise_rate, np.log(rise_rate / rate)


def fit_rates(
    redeemed: FloatArray,
    exposure: FloatArray,
    prior_rate: FloatArray,
    variance: FloatArray,
    outlier_odds: FloatArray,
    loadings: FloatArray,
    scratch: FloatArray,
    constants: StoreConstants,
) -> tuple[FloatArray, FloatArray, FloatArray, FloatArray]:
    """Return each rate's posterior mean, the precision of its logarithm, and its shortfall as an outlier.

    The method is expectation propagation. Given what the other offers say about the store's factors, an offer's rate
    has a Gamma prior, which its own evidence widens if it is an outlier. The first of two passes fits only the level.
    """
    inverse_dispersion = 1.0 / np.maximum(1.0 - (redeemed + prior_rate) / (exposure + 1.0), constants.min_dispersion)
    redeemed, exposure = redeemed * inverse_dispersion, exposure * inverse_dispersion
    factor_variance = 0.0 * variance
    for factor in range(1, len(loadings)):
        factor_variance += loadings[factor] ** 2
    mean_log_ratio = -0.5 * (variance + factor_variance + loadings[0] ** 2)
    own_variance = variance + factor_variance
    weight = 1.0 / (1.0 + exposure * prior_rate * own_variance)
    level = ((weight * redeemed).sum() + 1.0) / ((weight * exposure * prior_rate).sum() + 1.0)
    predicted, predicted_variance = level * prior_rate, own_variance
    tail_variance = 0.0 * variance
    for factor_count in (1, len(loadings)):
        size = 1.0 / (predicted_variance + tail_variance)
        rate = (size + redeemed) / (size / predicted + exposure)
        information = exposure * rate
        residual = information * (np.log(rate / prior_rate) - 0.5 / (size + redeemed) - mean_log_ratio - 1.0) + redeemed
        weight = 1.0 / (1.0 + information * (own_variance + tail_variance))
        precision, score = information * weight, residual * weight
        shift, shift_variance = infer_factors(loadings[:factor_count], precision, score, scratch)
        inflation = 1.0 / np.maximum(1.0 - precision * shift_variance, 1e-3)  # Removes the offer's own evidence.
        predicted_variance = own_variance + shift_variance * inflation
        log_ratio = mean_log_ratio + (shift - shift_variance * score) * inflation + 0.5 * predicted_variance
        predicted = np.minimum(prior_rate * np.exp(np.minimum(np.maximum(log_ratio, -8.0), 8.0)), layout.MAX_RATE)
        expected = exposure * predicted
        information = 0.5 * (expected + redeemed)
        damping = 1.0 / (1.0 + information * predicted_variance)
        deviance = np.maximum(compute_deviance(redeemed, expected) * damping, 0.0)
        tail_variance = compute_tail_variance(deviance, information * damping, outlier_odds, constants.jump_variance)
        own_variance = variance
    size = 1.0 / (predicted_variance + tail_variance)
    rate = np.maximum((size + redeemed) / (size / predicted + exposure), layout.MIN_RATE)
    precision = size + exposure * rate
    return (
        np.minimum(rate, layout.MAX_RATE),
        precision,
        np.maximum(predicted - rate, 0.0) * tail_variance * size,
        predicted,
    )


def infer_factors(
    loadings: FloatArray, precision: FloatArray, score: FloatArray, whitened: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Condition standard normal factors on observing `factors @ loadings[:, k]` as `score[k] / precision[k]`.

    Return that sum's posterior mean and variance per offer. The scratch space `whitened` gets `loadings` times the
    inverse Cholesky factor of the factors' posterior precision.
    """
    mean, variance = 0.0 * score, 0.0 * score
    for factor in range(len(loadings)):
        row = 1.0 * loadings[factor]
        weighted = precision * row
        pivot = 1.0 + (weighted * row).sum()
        for earlier in range(factor):
            overlap = (weighted * whitened[earlier]).sum()
            row -= overlap * whitened[earlier]
            pivot -= overlap * overlap
        whitened[factor] = row = row / np.sqrt(max(pivot, 1.0))
        mean += row * (row * score).sum()
        variance += row * row
    return mean, variance
