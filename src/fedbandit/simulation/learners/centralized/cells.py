"""The compiled part: each store's posterior, its switches of state, and its decisions.

All kernels are in one file, because numba's cache does not notice a change to a callee in another.
"""

import math
from typing import NamedTuple, cast

import numba
import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.simulation.compilation import Function, compile_kernel
from fedbandit.simulation.outcomes import draw_redemptions

# Rows of a store's table, which has one column per active offer. Rates in it exclude the path.
REDEEMED = 0
EXPOSURE = 1  # Decisions whose outcomes are known, times the path's factor.
PRIOR_RATE = 2  # With PRIOR_SIZE, the Gamma prior given the store's other offers.
PRIOR_SIZE = 3
STATE = 4
RISE_RATIO = 5  # The likelihood ratios of a switch to a higher and to a lower state.
FALL_RATIO = 6
TEST_RATIO = 7  # The likelihood ratio of a rise since the chain ordered a test, or 0.
NEW_COUNT = 8  # With NEW_REDEEMED, the outcomes of the latest round.
NEW_REDEEMED = 9
PENDING = 10
FACTOR_VARIANCE = 11
RECENT_SCORE = 12  # With RECENT_INFORMATION, the recent innovations, in units of the posterior's deviation.
RECENT_INFORMATION = 13
ROW_COUNT = 14
INITIAL_COLUMN = np.isin(np.arange(ROW_COUNT), [PRIOR_RATE, PRIOR_SIZE, RISE_RATIO, FALL_RATIO]).astype(float)

NORMAL, LOW, HIGH = 0.0, 1.0, 2.0
RISE, FALL, RETURN_FROM_LOW, RETURN_FROM_HIGH = range(4)
"""The kinds of switch."""
LOW_FACTOR = 0.08
ZERO_PROBABILITY = 0.98
"""That a store cannot redeem an offer, from which the cell is low."""
MAX_RATE = 0.98
MAX_LOG_RATIO = 40.0
EXHAUSTED_PRICE = 1e30

# Rows of `Round.sums`.
SCORE, INFORMATION, PRIOR_SCORE, CROSS_INFORMATION, PRIOR_INFORMATION = range(5)
BEST_VALUE, LAG_PRODUCT, LAG_INFORMATION, SUM_COUNT = range(5, 9)
# Rows of the residuals of `infer_stores`.
RESIDUAL, PRECISION, CURVATURE, ZERO_SCORE, RESIDUAL_ROW_COUNT = range(5)


class Tuning(NamedTuple):
    """A tuple, because compiled code cannot see a changed global."""

    bonus_scale: float = 0.88
    horizon_scale: float = 0.6
    skew: float = 1.2
    drift_horizon_scale: float = 0.35
    batch_growth: float = 0.02
    rise_over_best: float = 1.5
    min_rise: float = 2.5
    test_scale: float = 0.08
    test_end_ratio: float = 0.3
    switch_odds: float = 10.0
    high_size: float = 8.0


TUNING = Tuning()


class Stores(NamedTuple):
    tables: FloatArray
    factors: FloatArray
    segment: IntArray
    checkout_counts: FloatArray
    """Two rows: all checkouts, and those before the store's last inference."""


class Prior(NamedTuple):
    """`log_mean` and `mean_variance` are by segment and offer. Row 0 of `loadings` is the store level's."""

    log_mean: FloatArray
    mean_variance: FloatArray
    store_variance: FloatArray
    zero_share: FloatArray
    loadings: FloatArray


class Round(NamedTuple):
    """What the chain tells the stores before some checkouts, and where they sum their outcomes.

    Attributes:
        path: By segment and offer, the factor of the present rates. `path_variance` is that of its logarithm.
        path_change: The change of `path` due to the last round, which applies to that round's decisions too.
        switch_odds: By kind of switch, segment and offer. `switch_counts` and `tested_mass` have the same shape.
        relaxation: The share by which each likelihood ratio returns to 1.
        store_drift: The variance that each cell has gained since the last round.
        remaining_s: By offer, the time for which the outcome of a decision can be used.
    """

    values: FloatArray
    path: FloatArray
    path_variance: FloatArray
    path_change: FloatArray
    switch_odds: FloatArray
    relaxation: float
    store_drift: float
    drift_per_s: float
    remaining_s: FloatArray
    checkouts_per_s: FloatArray
    is_delayed: bool
    sums: FloatArray
    switch_counts: FloatArray
    tested_mass: FloatArray


class Checkouts(NamedTuple):
    """A class of customers is a context and a set of eligible offers, and `class_values` is 0 outside that set.

    `levels`, `lifts` and `multipliers` are by context and offer. The policy cannot read the last five fields.
    """

    counts: IntArray
    phases: FloatArray
    """A uniform variable per store, which rounds its shares of checkouts."""
    class_values: FloatArray
    cumulative_probe_shares: FloatArray
    print_prices: FloatArray
    budgets: FloatArray
    """By offer, the prints and the exposure that its caps have left."""
    stores: IntArray
    offers: IntArray
    levels: IntArray
    lifts: FloatArray
    level_sums: FloatArray
    """The decisions and their redemptions, by match level and offer."""
    multipliers: FloatArray
    rates: FloatArray
    best_value: FloatArray
    streams: NDArray[np.void]
    regret: FloatArray


def _compile_callee(function: Function) -> Function:
    """Inline `function`, without reference counts for its arrays. It must not allocate."""
    return cast(Function, numba.njit(error_model="numpy", fastmath=True, forceinline=True, _nrt=False)(function))


@_compile_callee
def _infer_store(
    table: FloatArray,
    factors: FloatArray,
    prior: Prior,
    segment: int,
    residuals: FloatArray,
    whitened: FloatArray,
    scratch: FloatArray,
) -> None:
    """Fit the store's factors by Newton's method on negative binomial likelihoods, and set each cell's prior.

    `whitened` gets the loadings times the inverse Cholesky factor of the factors' posterior precision.
    """
    loadings, variance, log_mean = prior.loadings, prior.store_variance, prior.log_mean[segment]
    rank, offer_count = loadings.shape
    score, precision, shift = residuals[RESIDUAL], residuals[PRECISION], residuals[CURVATURE]
    factor_variance, log_rate = table[FACTOR_VARIANCE], table[PRIOR_RATE]
    cholesky, step = scratch, scratch[rank]
    for _ in range(4):
        for offer in range(offer_count):
            log_rate[offer] = log_mean[offer]
        for row in range(rank):
            for offer in range(offer_count):
                log_rate[offer] += factors[row] * loadings[row, offer]
        for offer in range(offer_count):
            zero_share = prior.zero_share[offer]
            score[offer] = precision[offer] = 0.0
            zero_ratio = 0.0 if table[REDEEMED, offer] > 0.0 else 1e6 if table[STATE, offer] == LOW else 1.0
            if table[EXPOSURE, offer] > 0.0 and table[STATE, offer] == NORMAL:
                redeemed, expected = table[REDEEMED, offer], table[EXPOSURE, offer] * math.exp(log_rate[offer])
                expected *= 1.0 + factor_variance[offer] * (1.0 / (1.0 + expected * variance[offer]) - 0.5)
                weight = 1.0 / (1.0 + expected * variance[offer])
                if redeemed == 0.0 and zero_share * expected > 1e-4:
                    zero_ratio = math.exp(min(-math.log(weight) / variance[offer], 14.0))
                elif redeemed == 0.0:
                    zero_ratio += expected
                share = (1.0 - zero_share) / (1.0 - zero_share + zero_share * zero_ratio)
                score[offer] = share * weight * (redeemed - expected)
                precision[offer] = share * expected * weight * weight * (1.0 + variance[offer] * redeemed)
            residuals[ZERO_SCORE, offer] = (zero_ratio - 1.0) / (1.0 + zero_share * (zero_ratio - 1.0))
        for row in range(rank):
            for column in range(row + 1):
                total = 1.0 if row == column else 0.0
                for offer in range(offer_count):
                    total += precision[offer] * loadings[row, offer] * loadings[column, offer]
                for earlier in range(column):
                    total -= cholesky[row, earlier] * cholesky[column, earlier]
                cholesky[row, column] = (
                    math.sqrt(max(total, 1.0)) if row == column else total / cholesky[column, column]
                )
            total = -factors[row]
            for offer in range(offer_count):
                total += score[offer] * loadings[row, offer]
                whitened[row, offer] = loadings[row, offer] / cholesky[row, row]
            for earlier in range(row):
                total -= cholesky[row, earlier] * step[earlier]
                overlap = cholesky[row, earlier] / cholesky[row, row]
                for offer in range(offer_count):
                    whitened[row, offer] -= overlap * whitened[earlier, offer]
            step[row] = total / cholesky[row, row]
        for offer in range(offer_count):
            shift[offer] = factor_variance[offer] = 0.0
        for row in range(rank):
            for offer in range(offer_count):
                shift[offer] += step[row] * whitened[row, offer]
                factor_variance[offer] += whitened[row, offer] ** 2
        largest_shift = 0.0
        for offer in range(offer_count):
            largest_shift = max(largest_shift, abs(shift[offer]))
        damping = 1.0 / max(1.0, 2.0 * largest_shift)
        for row in range(rank - 1, -1, -1):
            for later in range(row + 1, rank):
                step[row] -= cholesky[later, row] * step[later]
            step[row] /= cholesky[row, row]
            factors[row] += damping * step[row]
        if largest_shift < 0.15:
            break
    for offer in range(offer_count):
        score[offer] -= precision[offer] * damping * shift[offer]
        retention = max(1.0 - precision[offer] * factor_variance[offer], 1e-4)
        cavity_variance = factor_variance[offer] / retention  # Without the offer's own evidence.
        correction = min(max(cavity_variance * (0.5 - score[offer]), -2.0), 2.0)
        table[PRIOR_RATE, offer] = min(math.exp(log_rate[offer] + damping * shift[offer] + correction), 2.0)
        zero_share = prior.zero_share[offer]
        if (
            zero_share * (1.0 + (1.0 - zero_share) * residuals[ZERO_SCORE, offer]) > ZERO_PROBABILITY
            and table[STATE, offer] == NORMAL
        ):
            table[STATE, offer], table[EXPOSURE, offer], table[RISE_RATIO, offer] = LOW, 0.0, 0.03
        size = 1.0 / (variance[offer] + cavity_variance + prior.mean_variance[segment, offer])
        table[PRIOR_SIZE, offer] = 0.01 if table[STATE, offer] == HIGH else size
        residuals[CURVATURE, offer] = precision[offer] * retention


@compile_kernel
def infer_stores(stores: Stores, prior: Prior, residuals: FloatArray, whitened: FloatArray) -> None:
    """Fill `residuals` and `whitened`, whose first axis is the store, or has length 1 to discard them."""
    scratch = np.empty((len(prior.loadings) + 1, len(prior.loadings)))
    for store in range(len(stores.tables)):
        table, segment, row = stores.tables[store], stores.segment[store], min(store, len(residuals) - 1)
        _infer_store(table, stores.factors[store], prior, segment, residuals[row], whitened[row], scratch)
        stores.checkout_counts[1, store] = stores.checkout_counts[0, store]


@_compile_callee
def _get_normal_rate(table: FloatArray, offer: int, path: float) -> float:
    size = table[PRIOR_SIZE, offer]
    prior_rate = table[PRIOR_RATE, offer]
    rate = prior_rate * (size + table[REDEEMED, offer]) / (size + prior_rate * table[EXPOSURE, offer])
    return float(min(path * rate, MAX_RATE))


@_compile_callee
def _get_rise_rate(rate: float, best_rate: float, tuning: Tuning) -> float:
    """`best_rate` would give the offer the value of the store's best."""
    return min(max(tuning.rise_over_best * best_rate, tuning.min_rise * rate), 1.0)


@_compile_callee
def _compute_index(
    table: FloatArray,
    offer: int,
    path: float,
    path_variance: float,
    best_rate: float,
    horizon: float,
    drift: float,
    rise_odds: float,
    return_odds: float,
    tuning: Tuning,
) -> float:
    """Approximate the Gittins index of a Gamma posterior with one point mass above it.

    `horizon` is the number of checkouts that can use the outcome, and `drift` the variance that they will add.
    """
    rate, pending = _get_normal_rate(table, offer, path), table[PENDING, offer]
    variance = 1.0 / (table[PRIOR_SIZE, offer] + table[REDEEMED, offer] + pending * rate) + path_variance
    information = horizon * rate * variance / (1.0 + drift / (tuning.drift_horizon_scale * variance))
    root = math.sqrt(math.sqrt(math.sqrt(math.sqrt(math.sqrt(1.0 + tuning.horizon_scale * information)))))
    bonus = tuning.bonus_scale * math.sqrt(32.0 * (root - 1.0) * variance)  # 32 (x^(1/32) - 1) is about log x.
    index = min(rate * (1.0 + bonus * (1.0 + tuning.skew * bonus)), 0.5 * (3.0 - rate))
    is_low = table[STATE, offer] == LOW
    rise_rate = _get_rise_rate(rate, best_rate, tuning)
    rise_rate = index if is_low else rise_rate
    index = LOW_FACTOR * index if is_low else index
    odds = (return_odds if is_low else rise_odds) * table[RISE_RATIO, offer]
    # A test waits for its outcomes.
    waiting = 1.0 / (1.0 + 0.5 * pending * max(rise_rate - index, 0.0))
    waiting *= waiting
    gain = waiting * odds * tuning.test_scale * horizon * rise_rate
    gain = 1e3 if waiting * table[TEST_RATIO, offer] > tuning.test_end_ratio else gain
    return float(index + max(rise_rate - index, 0.0) * gain / (1.0 + gain))


@_compile_callee
def _observe_outcomes(
    table: FloatArray,
    offer: int,
    count: float,
    redeemed: float,
    best_rate: float,
    horizon: float,
    segment: int,
    round_: Round,
    tuning: Tuning,
) -> None:
    """Add the outcomes to the cell's evidence, and switch its state if they prove another."""
    state, path = table[STATE, offer], round_.path[segment, offer]
    normal_rate = _get_normal_rate(table, offer, path)
    factor = LOW_FACTOR if state == LOW else 1.0
    rate = factor * normal_rate
    rise_rate = normal_rate if state == LOW else _get_rise_rate(rate, best_rate, tuning)
    fall_rate = min(0.4 * rate, path * table[PRIOR_RATE, offer]) if state == HIGH else LOW_FACTOR * rate
    weight = 1.0 if round_.is_delayed else 1.0 / max(1.0 - rate, 0.1)  # The binomial variance is below Poisson's.
    table[REDEEMED, offer] += weight * redeemed
    table[EXPOSURE, offer] += weight * count * path * factor

    rise, fall = RETURN_FROM_LOW if state == LOW else RISE, RETURN_FROM_HIGH if state == HIGH else FALL
    for row in range(RISE_RATIO, RISE_RATIO + (1 if state == LOW else 2)):
        kind, other_rate = (rise, rise_rate) if row == RISE_RATIO else (fall, fall_rate)
        log_ratio = (redeemed * math.log(other_rate / rate) if redeemed else 0.0) - count * (other_rate - rate)
        ratio, previous = math.exp(min(max(log_ratio, -MAX_LOG_RATIO), MAX_LOG_RATIO)), table[row, offer]
        table[row, offer] = max(previous * ratio, 1e-12)
        round_.tested_mass[kind, segment, offer] += min(previous, 1.0) - min(table[row, offer], 1.0)
        if row == RISE_RATIO:
            test_ratio = table[TEST_RATIO, offer] * ratio
            table[TEST_RATIO, offer] = test_ratio if test_ratio > tuning.test_end_ratio else 0.0
        # A wrong fall costs more than a wrong rise, which its own decisions correct.
        threshold = tuning.switch_odds + (row == FALL_RATIO) * 0.1 * tuning.test_scale * horizon * rate
        if round_.switch_odds[kind, segment, offer] * table[row, offer] > threshold:
            round_.switch_counts[kind, segment, offer] += 1.0
            round_.tested_mass[kind, segment, offer] += 1.0
            _switch_state(table, offer, kind, rise_rate / path, rate / path, tuning)
            break


@_compile_callee
def _switch_state(table: FloatArray, offer: int, kind: int, rise_rate: float, rate: float, tuning: Tuning) -> None:
    if kind == RISE:
        table[STATE, offer], table[PRIOR_SIZE, offer] = HIGH, 0.01
        table[REDEEMED, offer], table[EXPOSURE, offer] = tuning.high_size, tuning.high_size / (0.9 * rise_rate)
    elif kind == FALL:  # The decisions that proved the fall are no evidence about the normal rate.
        table[STATE, offer] = LOW
        table[EXPOSURE, offer] = max(table[EXPOSURE, offer] - math.log(table[FALL_RATIO, offer]) / rate, 0.0)
        table[REDEEMED, offer] = min(table[REDEEMED, offer], 2.0 * rate * table[EXPOSURE, offer])
    elif kind == RETURN_FROM_LOW:
        table[STATE, offer] = NORMAL
    else:
        table[STATE, offer], table[PRIOR_SIZE, offer] = NORMAL, tuning.high_size
        table[REDEEMED, offer] = table[EXPOSURE, offer] = 0.0
    table[RISE_RATIO, offer] = table[FALL_RATIO, offer] = 1e-3
    table[TEST_RATIO, offer] = 0.0


@_compile_callee
def _describe_cells(table: FloatArray, segment: int, round_: Round, before: FloatArray) -> float:
    """Fill `before` with each cell's rate, variance and state. Return the store's best value."""
    path, best_value = round_.path[segment], 0.0
    for offer in range(table.shape[1]):
        before[0, offer] = _get_normal_rate(table, offer, path[offer])
        before[1, offer] = 1.0 / (table[PRIOR_SIZE, offer] + table[REDEEMED, offer])
        before[2, offer] = table[STATE, offer]
        factor = LOW_FACTOR if table[STATE, offer] == LOW else 1.0
        best_value = max(best_value, factor * before[0, offer] * round_.values[offer])
    return best_value


@_compile_callee
def _sum_innovations(table: FloatArray, segment: int, round_: Round, before: FloatArray) -> None:
    """Add the derivatives in the path of the likelihood of the round's outcomes, given the earlier ones."""
    sums = round_.sums[:, segment]
    for offer in range(table.shape[1]):
        if table[NEW_COUNT, offer] > 0.0 and before[2, offer] == NORMAL and table[STATE, offer] == NORMAL:
            dispersion = 1.0 if round_.is_delayed else max(1.0 - before[0, offer], 0.1)
            expected, variance = table[NEW_COUNT, offer] * before[0, offer] / dispersion, before[1, offer]
            redeemed, weight = table[NEW_REDEEMED, offer] / dispersion, 1.0 / (1.0 + expected * variance)
            sums[SCORE, offer] += weight * (redeemed - expected)
            sums[INFORMATION, offer] += weight * expected
            prior_share = variance * table[PRIOR_SIZE, offer]
            sums[PRIOR_SCORE, offer] += prior_share * weight * (redeemed - expected)
            sums[CROSS_INFORMATION, offer] += prior_share * weight * expected
            sums[PRIOR_INFORMATION, offer] += prior_share**2 * weight * expected
            if variance * max(10.0 * table[PRIOR_SIZE, offer], 100.0) < 1.0:  # The prior has little influence.
                score = min(max(weight * (redeemed - expected) * math.sqrt(variance), -3.0), 3.0)
                information, memory = weight * expected * variance, math.sqrt(weight)
                sums[LAG_PRODUCT, offer] += score * table[RECENT_SCORE, offer]
                sums[LAG_INFORMATION, offer] += information * table[RECENT_INFORMATION, offer]
                table[RECENT_SCORE, offer] = memory * table[RECENT_SCORE, offer] + score
                table[RECENT_INFORMATION, offer] = memory * table[RECENT_INFORMATION, offer] + information


@compile_kernel
def age_cells(stores: Stores, round_: Round) -> None:
    """Correct the last round's exposure for the new path, clear its counts, and apply the time that has passed."""
    for store in range(len(stores.tables)):
        table, segment = stores.tables[store], stores.segment[store]
        path_change = round_.path_change[segment]
        for offer in range(table.shape[1]):
            exposure, redeemed = table[EXPOSURE, offer], table[REDEEMED, offer]
            change = table[NEW_COUNT, offer] * path_change[offer] * (table[STATE, offer] == NORMAL)
            retention = 1.0 / (1.0 + round_.store_drift * redeemed)
            table[EXPOSURE, offer] = retention * max(exposure + change, 0.1 * exposure)
            table[REDEEMED, offer] = retention * redeemed
            table[NEW_COUNT, offer] = table[NEW_REDEEMED, offer] = 0.0
            table[RISE_RATIO, offer] += round_.relaxation * (1.0 - table[RISE_RATIO, offer])
            table[FALL_RATIO, offer] += round_.relaxation * (1.0 - table[FALL_RATIO, offer])


@compile_kernel
def observe_late_outcomes(stores: Stores, round_: Round, tuning: Tuning) -> None:
    """Observe the counts that the caller has put in `NEW_COUNT` and `NEW_REDEEMED`."""
    before = np.empty((3, stores.tables.shape[2]))
    for store in range(len(stores.tables)):
        table, segment = stores.tables[store], stores.segment[store]
        best_value = _describe_cells(table, segment, round_, before)
        checkouts_per_s = round_.checkouts_per_s[store]
        for offer in range(table.shape[1]):
            count, redeemed = table[NEW_COUNT, offer], table[NEW_REDEEMED, offer]
            if count > 0.0 or redeemed > 0.0:
                best_rate, horizon = best_value / round_.values[offer], checkouts_per_s * round_.remaining_s[offer]
                _observe_outcomes(table, offer, count, redeemed, best_rate, horizon, segment, round_, tuning)
        _sum_innovations(table, segment, round_, before)


@compile_kernel
def serve_checkouts(stores: Stores, prior: Prior, round_: Round, checkouts: Checkouts, tuning: Tuning) -> None:
    """Serve each class of customers its probes, and then the offers with the highest index, in small batches."""
    offer_count, class_count = len(checkouts.offers), len(checkouts.class_values)
    before, residuals = np.empty((3, offer_count)), np.empty((RESIDUAL_ROW_COUNT, offer_count))
    whitened = np.empty_like(prior.loadings)
    scratch = np.empty((len(prior.loadings) + 1, len(prior.loadings)))
    indexes, values, remaining_s = np.empty(offer_count), round_.values, round_.remaining_s
    prices, budgets = checkouts.print_prices, checkouts.budgets
    for store in range(len(stores.tables)):
        total, phase = checkouts.counts[store], checkouts.phases[store]
        if total == 0:
            continue
        table, segment, seen = stores.tables[store], stores.segment[store], stores.checkout_counts[:, store]
        path, path_variance = round_.path[segment], round_.path_variance[segment]
        rise_odds, return_odds = round_.switch_odds[RISE, segment], round_.switch_odds[RETURN_FROM_LOW, segment]
        checkouts_per_s, served = round_.checkouts_per_s[store], 0
        best_value = _describe_cells(table, segment, round_, before)
        round_.sums[BEST_VALUE, segment, 0] += total * best_value
        while served < total:
            if not round_.is_delayed and seen[0] > 1.3 * seen[1] + 20.0:
                _infer_store(table, stores.factors[store], prior, segment, residuals, whitened, scratch)
                seen[1] = seen[0]
            chunk = min(total - served, int(0.5 * seen[0]) + 30)
            served, seen[0] = served + chunk, seen[0] + chunk
            for offer in range(offer_count):
                indexes[offer] = _compute_index(
                    table,
                    offer,
                    path[offer],
                    path_variance[offer],
                    best_value / values[offer],
                    checkouts_per_s * remaining_s[offer],
                    round_.drift_per_s * remaining_s[offer],
                    rise_odds[offer],
                    return_odds[offer],
                    tuning,
                )
            for position in range(min(class_count, chunk)):
                customer_class = (position + int(phase * 1e6) + served) % class_count
                context, eligibility = divmod(customer_class, checkouts.best_value.shape[1])
                class_values = checkouts.class_values[customer_class]
                shares = checkouts.cumulative_probe_shares[customer_class]
                class_total, class_served, probed_offer = (chunk + class_count - 1 - position) // class_count, 0, 0
                probe_count = min(int(shares[-1] * class_total + phase), class_total)
                while class_served < class_total:
                    if class_served < probe_count:
                        while int(shares[probed_offer] * class_total + phase) <= class_served:
                            probed_offer += 1
                        offer = probed_offer
                        count = min(int(shares[offer] * class_total + phase), probe_count) - class_served
                    else:
                        offer, top = -1, 0.0
                        for other in range(offer_count):
                            if indexes[other] * class_values[other] - prices[other] > top:
                                offer, top = other, indexes[other] * class_values[other] - prices[other]
                        if offer < 0:  # The prices can leave eligible customers without an offer.
                            best = checkouts.best_value[checkouts.stores[store], eligibility]
                            checkouts.regret[checkouts.stores[store]] += (class_total - class_served) * best
                            break
                        count = _choose_batch_size(table, offer, path[offer], best_value / values[offer], tuning)
                        count = min(count, class_total - class_served)
                    if budgets[0, offer] < 1.0 or budgets[1, offer] <= 0.0:
                        prices[offer], probe_count = EXHAUSTED_PRICE, 0
                        continue
                    count = int(min(count, budgets[0, offer], budgets[1, offer] / checkouts.lifts[context, offer] + 1))
                    budgets[0, offer] -= count
                    budgets[1, offer] -= count * checkouts.lifts[context, offer]
                    class_served += count
                    cell = checkouts.stores[store], checkouts.offers[offer]
                    rate = min(checkouts.rates[cell] * checkouts.multipliers[context, offer], 1.0)
                    redeemed = draw_redemptions(checkouts.streams[cell], count, rate)
                    checkouts.regret[cell[0]] += count * (
                        checkouts.best_value[cell[0], eligibility] - values[offer] * rate
                    )
                    checkouts.level_sums[0, checkouts.levels[context, offer], offer] += count
                    checkouts.level_sums[1, checkouts.levels[context, offer], offer] += redeemed
                    exposure = count * checkouts.lifts[context, offer]
                    table[NEW_COUNT, offer] += exposure
                    table[NEW_REDEEMED, offer] += redeemed
                    best_rate, horizon = best_value / values[offer], checkouts_per_s * remaining_s[offer]
                    if round_.is_delayed:
                        table[PENDING, offer] += exposure
                    else:
                        _observe_outcomes(
                            table, offer, exposure, float(redeemed), best_rate, horizon, segment, round_, tuning
                        )
                    indexes[offer] = _compute_index(
                        table,
                        offer,
                        path[offer],
                        path_variance[offer],
                        best_rate,
                        horizon,
                        round_.drift_per_s * remaining_s[offer],
                        rise_odds[offer],
                        return_odds[offer],
                        tuning,
                    )
        if not round_.is_delayed:
            _sum_innovations(table, segment, round_, before)


@_compile_callee
def _choose_batch_size(table: FloatArray, offer: int, path: float, best_rate: float, tuning: Tuning) -> int:
    """A batch adds little to the posterior's size, and changes a likelihood ratio by about a factor of e at first."""
    rate = _get_normal_rate(table, offer, path)
    size = (table[PRIOR_SIZE, offer] + table[REDEEMED, offer]) / rate + table[PENDING, offer]
    switch_size = (0.4 + 0.5 * table[NEW_COUNT, offer] * rate) / _get_rise_rate(rate, best_rate, tuning)
    return max(1, int(min(tuning.batch_growth * size, switch_size)))
