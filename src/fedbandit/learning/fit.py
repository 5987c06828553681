"""Fits the chain's rates and variance components to the observations.

    log mean rate = offer prior + path[offer](time) + segment level + segment effect[offer, segment]

Each pass linearizes the log link at the previous fit and solves the Gaussian model exactly (`smoother`). A row's weight
never exceeds that of one store, and a row far from the fit loses its weight, so a few faulty stores have bounded
influence.
"""

from dataclasses import dataclass, replace

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.components import Components, update_components, update_variance
from fedbandit.learning.evidence import ChainDescription
from fedbandit.learning.factors import create_empty_factors, estimate_factors
from fedbandit.learning.fit_result import Fit, OfferColumns
from fedbandit.learning.jumps import JUMP_VARIANCE, compute_jump_factors, compute_jump_odds
from fedbandit.learning.knots import assign_knots, build_interpolation
from fedbandit.learning.observations import Observations, find_indexes, sum_by_index
from fedbandit.learning.row_weights import compute_robust_weight, compute_sampling_variance
from fedbandit.learning.segment_mixing import estimate_mixing_variance
from fedbandit.learning.shift_detection import PathHistory, detect_shifts
from fedbandit.learning.shifts import Shifts
from fedbandit.learning.smoother import filter_paths, smooth_paths
from fedbandit.learning.spread import Spread, estimate_other_level, estimate_spread
from fedbandit.learning.traffic_effect import (
    TrafficEffect,
    compute_reference_traffic,
    remove_traffic_effect,
    update_traffic_effect,
)
from fedbandit.protocol.clock import DAY_S

COLD_PASS_COUNT = 10  # The passes of a fit that has no previous one to start from.
SHIFT_PASS_COUNT = 3  # The further passes after the confirmed shifts have changed.
MAX_SINGLE_PASS_GROWTH = 1.2  # If the row count has grown by a larger factor, the fit makes a second pass.
NEWTON_STEP_COUNT = 3  # Per pass.
MAX_NEWTON_STEP = 0.7  # In log rate.

MAX_LEVERAGE = 0.5  # A row with this leverage has no weight in the spread.
PRIOR_SEGMENT_LEVEL_VARIANCE = 0.02  # Of a segment's mean log rate over all offers.
PRIOR_MEAN_LEVEL_PRECISION = 100.0  # Shrinks the mean of a segment's store levels towards 0.
SEGMENT_DRIFT_SHARE = 0.05  # The drift of a segment effect, relative to that of the path.
VOLATILITY_PRIOR_WEIGHT = 4.0  # In offers whose step in an interval is measured exactly.
MIN_JUMP = 0.25  # In log rate.
SHIFT_JUMP_COUNT = 3.0  # Once rates have shifted, single jumps are likelier too, as if this many had been seen.
PRIOR_JUMP_COUNT = 0.3  # The prior on the jump rate: this many jumps,
PRIOR_JUMP_OFFER_DAYS = 600.0  # in this many days of one offer.


@dataclass(frozen=True, slots=True)
class _Problem:
    """The inputs of one fit. Each pass removes the current traffic effect from its own copy of `rows`.

    Attributes:
        cell: Each row's flat index into (offer, segment, knot).
        parent: By interval, the knot from which the step to the next knot starts (see `shifts`).
        elapsed_days: By (offer, interval), the time between the two in which the offer was on.
    """

    rows: Observations
    offers: OfferColumns
    store_count: FloatArray
    knot: IndexArray
    cell: IndexArray
    parent: IndexArray
    elapsed_days: FloatArray


def fit_rates(rows: Observations, offers: OfferColumns, chain: ChainDescription, previous: Fit | None) -> Fit:
    """Fit with the shifts known so far, test the rows for a shift, and fit again if the confirmed shifts change."""
    store_count, now_s = chain.get_store_counts(), chain.now_s
    shifts = previous.shifts if previous else Shifts.from_history(chain.shift_history)
    if previous and len(previous.segment_level) != len(store_count):
        previous = None
    # A pass weighs the rows at the previous fit, which many new rows may move far.
    pass_count = 1 + (len(rows.offer) > MAX_SINGLE_PASS_GROWTH * previous.row_count) if previous else COLD_PASS_COUNT
    fit, knot, history = _run_passes(rows, offers, store_count, now_s, shifts, previous, pass_count)
    rate = np.exp(fit.compute_log_rates()[rows.offer, rows.segment, -1])
    variance = fit.spread.total_variance * rows.spread_share + fit.own_variance[rows.offer, rows.segment]
    shifts = detect_shifts(fit.shifts, remove_traffic_effect(rows, fit.traffic_effect), knot, rate, variance, history)
    if shifts.confirmed == fit.shifts.confirmed:
        return replace(fit, shifts=shifts)
    fit = replace(fit, log_path=shifts.apply_return(fit.knot_s, fit.log_path))
    return _run_passes(rows, offers, store_count, now_s, shifts, fit, SHIFT_PASS_COUNT)[0]


def _run_passes(
    rows: Observations,
    offers: OfferColumns,
    store_count: FloatArray,
    now_s: float,
    shifts: Shifts,
    previous: Fit | None,
    pass_count: int,
) -> tuple[Fit, IndexArray, PathHistory]:
    """Return the fit, given `shifts`, each row's knot and the filtered paths."""
    shifts = shifts.select_observed(rows.time_s)
    knot, knot_s = assign_knots(rows.time_s, now_s, shifts)
    fit = _create_start(offers, len(store_count), knot_s, compute_reference_traffic(rows), shifts, previous)
    cell = (rows.offer * len(store_count) + rows.segment) * len(knot_s) + knot
    parent, offer_knot_s = shifts.find_parents(knot_s), np.maximum(knot_s, offers.start_s[:, None])
    elapsed_days = (offer_knot_s[:, 1:] - offer_knot_s[:, parent]) / DAY_S
    problem = _Problem(rows, offers, store_count, knot, cell, parent, elapsed_days)
    for remaining_count in reversed(range(pass_count)):
        # Far from convergence, every row looks like a jump.
        fit, history = _run_pass(problem, fit, detects_jumps=remaining_count < COLD_PASS_COUNT // 2)
    return replace(fit, row_count=len(cell)), knot, history


def _create_start(
    offers: OfferColumns,
    segment_count: int,
    knot_s: FloatArray,
    reference_checkouts_per_day: float,
    shifts: Shifts,
    previous: Fit | None,
) -> Fit:
    """Return the prior, overwritten by `previous` for the offers that it has."""
    components = previous.components if previous else Components()
    offer_count = len(offers.number)
    shape = (offer_count, segment_count)
    fit = Fit(
        offer_numbers=offers.number,
        knot_s=knot_s,
        log_path=np.outer(components.predict_log_rates(offers.compute_centred_log_values()), np.ones(len(knot_s))),
        segment_effect=np.zeros(shape),
        segment_level=previous.segment_level if previous else np.zeros(segment_count),
        chain_variance=np.full(offer_count, components.offer_variance),
        knot_variance=np.full((*shape, len(knot_s)), components.offer_variance),
        own_variance=np.full(shape, components.segment_variance),
        jump_odds=np.zeros(offer_count),
        jumps_per_day=0.0,
        shifts=shifts,
        components=components,
        spread=previous.spread if previous else Spread(),
        factors=create_empty_factors(offer_count),
        mixing_variance=np.zeros(shape),
        traffic_effect=TrafficEffect(np.zeros(offer_count), np.zeros(offer_count), reference_checkouts_per_day),
    )
    if previous:
        source = find_indexes(previous.offer_numbers, offers.number)
        is_known = source >= 0
        interpolation = build_interpolation(previous.knot_s, knot_s, shifts)
        fit.log_path[is_known] = previous.log_path[source[is_known]] @ interpolation
        fit.segment_effect[is_known] = previous.segment_effect[source[is_known]]
        fit.knot_variance[is_known] = previous.knot_variance[source[is_known]] @ interpolation
        slope = np.append(previous.traffic_effect.slope, 0)[source]
        effect = replace(previous.traffic_effect, slope=slope, reference_checkouts_per_day=reference_checkouts_per_day)
        fit = replace(fit, traffic_effect=effect)
    return fit


def _run_pass(problem: _Problem, fit: Fit, detects_jumps: bool) -> tuple[Fit, PathHistory]:
    problem = replace(problem, rows=remove_traffic_effect(problem.rows, fit.traffic_effect))
    rows, cell = problem.rows, problem.cell
    cell_rate = np.exp(fit.compute_log_rates())
    rate = cell_rate.ravel()[cell]
    fit_variance = fit.knot_variance.ravel()[cell] + fit.components.intercept_variance
    residual = rows.rate / rate - 1
    sampling_variance = compute_sampling_variance(rows, rate)
    between_variance = fit.spread.total_variance * rows.spread_share + fit_variance
    robust_weight = compute_robust_weight(residual, sampling_variance, rows.noise_variance / rate**2, between_variance)

    store_variance = fit.spread.store_variance * rows.spread_share * rows.repeat_count
    level, level_variance = estimate_other_level(
        rows, residual, (sampling_variance + store_variance + fit_variance) / robust_weight, fit.spread.level_variance
    )
    is_repeated = rows.repeat_count > 1
    level[is_repeated], level_variance[is_repeated] = 0, fit.spread.level_variance * rows.repeat_count[is_repeated]
    precision = robust_weight / (sampling_variance + store_variance + level_variance * rows.spread_share)
    offer_residual = residual - _centre_levels(level, precision, rows.segment)
    cell_precision = sum_by_index(cell, precision, cell_rate.size).reshape(cell_rate.shape)
    cell_score = sum_by_index(cell, precision * offer_residual, cell_rate.size).reshape(cell_rate.shape)

    traffic_effect = update_traffic_effect(
        fit.traffic_effect, rows, problem.knot, fit.knot_s, offer_residual, precision
    )
    fit, jump_variance = _detect_jumps(problem, replace(fit, traffic_effect=traffic_effect), rate, between_variance)
    mean_rate = cell_rate * (1 + cell_score / np.maximum(cell_precision, 1e-30))
    fit, history = _solve_cells(problem, fit, cell_precision / cell_rate**2, mean_rate, jump_variance * detects_jumps)
    return _fit_store_structure(problem, fit, precision / rate**2, robust_weight), history


def _centre_levels(level: FloatArray, precision: FloatArray, segment: IndexArray) -> FloatArray:
    """Subtract each segment's mean level, which would otherwise absorb most of an error common to all offers."""
    paired_precision = precision * (level != 0)
    mean_level = sum_by_index(segment, paired_precision * level) / (
        sum_by_index(segment, paired_precision) + PRIOR_MEAN_LEVEL_PRECISION
    )
    centred_level: FloatArray = level - mean_level[segment] * (level != 0)
    return centred_level


def _fit_store_structure(problem: _Problem, fit: Fit, row_precision: FloatArray, robust_weight: FloatArray) -> Fit:
    """Estimate the spread and the factors from studentized residuals, because each row biases the fit towards itself.

    `fit` must be the solution for the rates' `row_precision`. With the leverages of an earlier solution, the spread
    alternates between too high and too low.
    """
    rows, rate = problem.rows, np.exp(fit.compute_log_rates()).ravel()[problem.cell]
    leverage = np.minimum(row_precision * rate**2 * fit.knot_variance.ravel()[problem.cell], MAX_LEVERAGE)
    residual = (rows.rate / rate - 1) / np.sqrt(1 - leverage)
    # In a row of m stores, any error of the fit would count as m times as much spread.
    moment_weight = robust_weight * (1 - leverage / MAX_LEVERAGE) * (rows.spread_share == 1)
    moments = (rows, residual, compute_sampling_variance(rows, rate), moment_weight)
    spread = estimate_spread(*moments, fit.spread, problem.store_count.sum())
    mixing_variance = estimate_mixing_variance(*moments, spread, fit.segment_effect)
    return replace(
        fit, spread=spread, factors=estimate_factors(*moments, spread, rate), mixing_variance=mixing_variance
    )


def _detect_jumps(
    problem: _Problem, fit: Fit, rate: FloatArray, between_variance: FloatArray
) -> tuple[Fit, FloatArray]:
    """Return the fit with its jump odds, and the variance to add to each step of the paths that has a jump."""
    offers, elapsed_days = problem.offers, problem.elapsed_days
    step = fit.log_path[:, 1:] - fit.log_path[:, problem.parent]
    shift_variance = fit.shifts.compute_step_variance(fit.knot_s, offers.start_s)
    is_jump = step**2 > MIN_JUMP**2 + 9 * (fit.components.drift_variance_per_day * elapsed_days + shift_variance)
    jump_count = is_jump.any(axis=1).sum() + SHIFT_JUMP_COUNT * bool(fit.shifts.confirmed) + PRIOR_JUMP_COUNT
    jumps_per_day = jump_count / (elapsed_days.sum() + PRIOR_JUMP_OFFER_DAYS)
    is_started = offers.start_s <= fit.knot_s[-1]
    jump_factor = np.ones(len(is_started))
    jump_factor[is_started] = compute_jump_factors((np.exp(fit.log_path[:, -1]) * offers.value)[is_started])
    odds = compute_jump_odds(
        problem.rows, problem.knot, rate, jump_factor, between_variance, jumps_per_day * elapsed_days
    )
    jump_odds = odds.sum(axis=1)
    is_new_jump = (jump_odds[:, None] > 1) & (odds >= odds.max(axis=1, initial=0, keepdims=True))
    fit = replace(fit, jump_odds=jump_odds, jumps_per_day=float(jumps_per_day))
    return fit, JUMP_VARIANCE * (is_jump | is_new_jump)


def _solve_cells(
    problem: _Problem, fit: Fit, weight: FloatArray, mean_rate: FloatArray, jump_variance: FloatArray
) -> tuple[Fit, PathHistory]:
    """Fit the model to the mean rate of each cell, whose precision is `weight`, by Gauss-Newton steps.

    The first step assumes steady drift and updates the components. Each later one scales the drift of an interval by
    how much all offers moved in it, because rates tend to change together: at a new day, a holiday, a price change.
    """
    log_value = problem.offers.compute_centred_log_values()
    age_days = (fit.knot_s[-1] - fit.knot_s) / DAY_S
    volatility, segment_share = np.ones(len(age_days) - 1), problem.store_count / problem.store_count.sum()
    for index in range(NEWTON_STEP_COUNT):
        components, log_rate = fit.components, fit.compute_log_rates()
        precision = weight * np.exp(2 * log_rate)
        precision /= 1 + precision * (SEGMENT_DRIFT_SHARE * components.drift_variance_per_day * age_days)
        prior_mean = components.predict_log_rates(log_value)
        response = log_rate + mean_rate * np.exp(-log_rate) - 1 - prior_mean[:, None, None] - fit.segment_level[:, None]
        drift_variance = components.drift_variance_per_day * problem.elapsed_days * volatility + 1e-8
        sudden_variance = jump_variance + fit.shifts.compute_step_variance(fit.knot_s, problem.offers.start_s)
        step_variance = np.column_stack(
            [np.full(len(log_value), components.offer_variance), drift_variance + sudden_variance]
        )
        smoothed = smooth_paths(
            precision, response, step_variance, problem.parent, components.segment_variance, segment_share
        )

        square = smoothed.step**2 / step_variance
        information = np.maximum(1 - smoothed.step_variance / step_variance, 0)
        shifts = fit.shifts.update_variances(
            fit.knot_s, *((each[:, 1:] * (jump_variance == 0)).sum(axis=0) for each in (square, information))
        )
        square[:, 1:] *= sudden_variance == 0
        information[:, 1:] *= sudden_variance == 0
        volatility = update_variance(
            volatility * square[:, 1:].sum(axis=0), information[:, 1:].sum(axis=0), 1.0, VOLATILITY_PRIOR_WEIGHT
        )
        level_ratio = components.segment_variance / PRIOR_SEGMENT_LEVEL_VARIANCE
        level_change = (smoothed.effect.sum(axis=0) - level_ratio * fit.segment_level) / (
            (1 - smoothed.own_variance / components.segment_variance).sum(axis=0) + level_ratio
        )
        effect_information = 1 - smoothed.effect_variance / components.segment_variance
        fit = replace(
            fit,
            log_path=_limit_step(fit.log_path, smoothed.path + prior_mean[:, None]),
            segment_effect=_limit_step(fit.segment_effect, smoothed.effect - effect_information * level_change),
            segment_level=_limit_step(fit.segment_level, fit.segment_level + level_change),
            shifts=shifts,
            chain_variance=smoothed.chain_variance,
            knot_variance=smoothed.knot_variance,
            own_variance=smoothed.own_variance,
            components=components if index else update_components(components, smoothed, square, information, log_value),
        )
    mean, variance = filter_paths(precision, response - smoothed.effect[:, :, None], step_variance, problem.parent)
    mean += prior_mean - fit.log_path[:, -1]
    return fit, PathHistory(fit.knot_s, mean, variance, fit.components.drift_variance_per_day)


def _limit_step(old: FloatArray, new: FloatArray) -> FloatArray:
    """A long Gauss-Newton step of an exponential overshoots. Limiting the noisy responses instead would bias them."""
    return np.clip(new, old - MAX_NEWTON_STEP, old + MAX_NEWTON_STEP)
