"""Fits the chain's rates and variance components to the observations.

    log mean rate = offer prior + path[offer](time) + segment level + segment effect[offer, segment]

Each pass linearizes the log link at the previous fit, solves the Gaussian model exactly (`smoother`), and updates the
variances by MacKay's fixed point for the marginal likelihood. A row's weight never exceeds that of one store, and a
row far from the fit loses its weight, so a few faulty stores have bounded influence.
"""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.observations import IndexArray, Observations, find_indexes, sum_by_index
from fedbandit.learning.prior import DAY_S, DEFAULT_MEAN_RATE, DEFAULT_MEAN_VARIANCE, FloatArray
from fedbandit.learning.smoother import Smoothed, smooth_paths
from fedbandit.learning.spread import Spread, estimate_other_level, estimate_spread

COLD_PASS_COUNT = 12
WARM_PASS_COUNT = 1
NEWTON_STEP_COUNT = 2
MAX_NEWTON_STEP = 1.0
MIN_LOG_RATE = -11.0

FIRST_KNOT_AGE_S = 900.0
KNOT_AGE_RATIO = 1.7
MAX_KNOT_COUNT = 22

OUTLIER_SD = 4.0
PRIOR_SEGMENT_VARIANCE = 0.02
PRIOR_SEGMENT_LEVEL_VARIANCE = 0.02
PRIOR_DRIFT_VARIANCE_PER_DAY = 1e-3
MIN_DRIFT_VARIANCE_PER_DAY = 1e-4
SEGMENT_DRIFT_SHARE = 0.05
PRIOR_VALUE_SLOPE = -0.2
PRIOR_DEGREES_OF_FREEDOM = 2.0


@dataclass(frozen=True, slots=True)
class Components:
    """What the offers have in common. An offer's prior log rate is `intercept + value_slope * centred log value`."""

    intercept: float = float(np.log(DEFAULT_MEAN_RATE))
    intercept_variance: float = 1.0
    value_slope: float = PRIOR_VALUE_SLOPE
    offer_variance: float = DEFAULT_MEAN_VARIANCE
    segment_variance: float = PRIOR_SEGMENT_VARIANCE
    drift_variance_per_day: float = PRIOR_DRIFT_VARIANCE_PER_DAY


@dataclass(frozen=True, slots=True)
class OfferColumns:
    """The offers that have not ended, in ascending order of their numbers."""

    number: NDArray[np.int64]
    value: FloatArray
    start_s: FloatArray
    end_s: FloatArray
    outcome_window_s: FloatArray
    is_paused: NDArray[np.bool_]


@dataclass(frozen=True, slots=True)
class Fit:
    """Log rates and their error variances (see `Smoothed`). `log_path` is indexed by (offer, knot)."""

    offer_numbers: NDArray[np.int64]
    knot_s: FloatArray
    log_path: FloatArray
    segment_effect: FloatArray
    segment_level: FloatArray
    chain_variance: FloatArray
    cell_variance: FloatArray
    own_variance: FloatArray
    components: Components
    spread: Spread

    def compute_log_rates(self) -> FloatArray:
        """Return the log mean rates at every (offer, segment, knot)."""
        log_rates = self.log_path[:, None, :] + (self.segment_effect + self.segment_level)[:, :, None]
        return np.clip(log_rates, MIN_LOG_RATE, 0)


def fit_rates(
    rows: Observations, offers: OfferColumns, segment_share: FloatArray, now_s: float, previous: Fit | None
) -> Fit:
    segment_count = len(segment_share)
    knot, knot_s = _assign_knots(rows.time_s, now_s)
    log_value = np.log(offers.value)
    log_value -= log_value.sum() / max(len(log_value), 1)
    is_warm = previous is not None and len(previous.segment_level) == segment_count
    fit = _create_start(offers, log_value, segment_count, knot_s, previous if is_warm else None)
    cell = np.ravel_multi_index((rows.offer, rows.segment, knot), (len(log_value), segment_count, len(knot_s)))
    elapsed_days = np.diff(np.maximum(knot_s, offers.start_s[:, None]), axis=1) / DAY_S
    for _ in range(WARM_PASS_COUNT if is_warm else COLD_PASS_COUNT):
        weight, mean_rate, spread = _pool_rows(rows, cell, fit)
        fit = replace(fit, spread=spread)
        for _ in range(NEWTON_STEP_COUNT):
            fit = _take_newton_step(fit, weight, mean_rate, log_value, elapsed_days, segment_share)
    return fit


def _assign_knots(time_s: FloatArray, now_s: float) -> tuple[IndexArray, FloatArray]:
    """Group the rows into intervals whose length grows with their age, each with a knot at its rows' mean time."""
    age_rank = np.log1p((now_s - time_s) / FIRST_KNOT_AGE_S) / np.log(KNOT_AGE_RATIO)
    interval = MAX_KNOT_COUNT - 1 - np.minimum(age_rank, MAX_KNOT_COUNT - 1).astype(np.intp)
    row_count = np.bincount(interval, minlength=MAX_KNOT_COUNT)
    is_used = row_count > 0
    knot_s = sum_by_index(interval, time_s, MAX_KNOT_COUNT)[is_used] / row_count[is_used]
    return (np.cumsum(is_used) - 1)[interval], np.append(knot_s, now_s)


def _create_start(
    offers: OfferColumns, log_value: FloatArray, segment_count: int, knot_s: FloatArray, previous: Fit | None
) -> Fit:
    """Return the prior, overwritten by `previous` for the offers that it has."""
    components = previous.components if previous else Components()
    shape = (len(log_value), segment_count)
    fit = Fit(
        offer_numbers=offers.number,
        knot_s=knot_s,
        log_path=np.outer(components.intercept + components.value_slope * log_value, np.ones(len(knot_s))),
        segment_effect=np.zeros(shape),
        segment_level=previous.segment_level if previous else np.zeros(segment_count),
        chain_variance=np.full(shape[0], components.offer_variance),
        cell_variance=np.full(shape, components.offer_variance),
        own_variance=np.full(shape, components.segment_variance),
        components=components,
        spread=previous.spread if previous else Spread(),
    )
    if previous:
        source = find_indexes(previous.offer_numbers, offers.number)
        is_known = source >= 0
        interpolation = np.array([np.interp(knot_s, previous.knot_s, unit) for unit in np.eye(len(previous.knot_s))])
        fit.log_path[is_known] = previous.log_path[source[is_known]] @ interpolation
        fit.segment_effect[is_known] = previous.segment_effect[source[is_known]]
        fit.cell_variance[is_known] = previous.cell_variance[source[is_known]]
    return fit


def _pool_rows(rows: Observations, cell: IndexArray, fit: Fit) -> tuple[FloatArray, FloatArray, Spread]:
    """Return the precision and the weighted mean of the rates in each (offer, segment, knot), and the spread."""
    cell_rate = np.exp(fit.compute_log_rates())
    rate = cell_rate.ravel()[cell]
    fit_variance = (fit.cell_variance + fit.components.intercept_variance)[rows.offer, rows.segment]
    residual = rows.rate / rate - 1
    sampling_variance = (rows.noise_variance / rate + np.maximum(1 - rate, 0.1) / rows.exposure) / rate
    # Rates are skewed to the right, so the outlier threshold is wider on that side.
    between_variance = fit.spread.total_variance * rows.spread_share + fit_variance
    limit = OUTLIER_SD**2 * (sampling_variance + between_variance * (1 + 4 * np.sqrt(between_variance)))
    trust = np.minimum(1, limit / np.maximum(residual**2, 1e-12)) ** 2

    store_variance = fit.spread.store_variance * rows.spread_share * rows.repeat_count
    level, level_variance = estimate_other_level(
        rows, residual, (sampling_variance + store_variance + fit_variance) / trust, fit.spread.level_variance
    )
    is_repeated = rows.repeat_count > 1
    level[is_repeated], level_variance[is_repeated] = 0, fit.spread.level_variance * rows.repeat_count[is_repeated]
    weight = trust / (sampling_variance + store_variance + level_variance * rows.spread_share) / rate**2
    cell_weight = sum_by_index(cell, weight, cell_rate.size).reshape(cell_rate.shape)
    cell_sum = sum_by_index(cell, weight * (rows.rate - level * rate), cell_rate.size).reshape(cell_rate.shape)
    # A row pulls the fit towards itself, which shrinks its residual by its leverage.
    leverage = np.minimum(weight * rate**2 * fit.cell_variance[rows.offer, rows.segment], 0.5)
    residual /= np.sqrt(1 - leverage)
    spread = estimate_spread(rows, residual, sampling_variance, trust * (1 - 2 * leverage), fit.spread)
    return cell_weight, cell_sum / np.maximum(cell_weight, 1e-30), spread


def _take_newton_step(
    fit: Fit,
    weight: FloatArray,
    mean_rate: FloatArray,
    log_value: FloatArray,
    elapsed_days: FloatArray,
    segment_share: FloatArray,
) -> Fit:
    components = fit.components
    log_rate = fit.compute_log_rates()
    rate = np.exp(log_rate)
    age_days = (fit.knot_s[-1] - fit.knot_s) / DAY_S
    precision = weight * rate**2
    precision /= 1 + precision * (SEGMENT_DRIFT_SHARE * components.drift_variance_per_day * age_days)
    prior_mean = components.intercept + components.value_slope * log_value
    # Where the data lie above the fit, the Gauss-Newton step of an exponential overshoots.
    ratio = mean_rate / rate - 1
    step = np.where(ratio > MAX_NEWTON_STEP, MAX_NEWTON_STEP + np.log1p(np.maximum(ratio - MAX_NEWTON_STEP, 0)), ratio)
    response = log_rate + step - prior_mean[:, None, None] - fit.segment_level[:, None]
    prior_step_variance = np.column_stack(
        [np.full(len(log_value), components.offer_variance), components.drift_variance_per_day * elapsed_days + 1e-8]
    )
    smoothed = smooth_paths(precision, response, prior_step_variance, components.segment_variance, segment_share)

    effect_information = 1 - smoothed.effect_variance / components.segment_variance
    level_ratio = components.segment_variance / PRIOR_SEGMENT_LEVEL_VARIANCE
    level_change = (smoothed.effect.sum(axis=0) - level_ratio * fit.segment_level) / (
        (1 - smoothed.own_variance / components.segment_variance).sum(axis=0) + level_ratio
    )
    return replace(
        fit,
        log_path=np.clip(smoothed.path + prior_mean[:, None], fit.log_path - 1.5, fit.log_path + 1.5),
        segment_effect=smoothed.effect - effect_information * level_change,
        segment_level=fit.segment_level + level_change,
        chain_variance=smoothed.chain_variance,
        cell_variance=smoothed.cell_variance,
        own_variance=smoothed.own_variance,
        components=_update_components(components, smoothed, prior_step_variance, log_value),
    )


def _update_components(
    components: Components, smoothed: Smoothed, prior_step_variance: FloatArray, log_value: FloatArray
) -> Components:
    step_information = np.maximum(1 - smoothed.step_variance / prior_step_variance, 0)
    design = np.array([np.ones_like(log_value), log_value])
    prior_precision = np.array([1.0, 6.0])
    coefficients = np.array([components.intercept, components.value_slope])
    covariance = np.linalg.inv(
        (design * step_information[:, 0]) @ design.T / components.offer_variance + np.diag(prior_precision)
    )
    coefficients += covariance @ (
        design @ smoothed.step[:, 0] / components.offer_variance
        + prior_precision * ([Components().intercept, PRIOR_VALUE_SLOPE] - coefficients)
    )
    drift_square = (smoothed.step**2 / prior_step_variance)[:, 1:] * components.drift_variance_per_day
    effect_information = 1 - smoothed.effect_variance / components.segment_variance
    return Components(
        intercept=float(np.clip(coefficients[0], MIN_LOG_RATE, 0)),
        intercept_variance=float(covariance[0, 0]),
        value_slope=float(coefficients[1]),
        offer_variance=_update_variance(smoothed.step[:, 0] ** 2, step_information[:, 0], DEFAULT_MEAN_VARIANCE),
        segment_variance=_update_variance(smoothed.effect**2, effect_information, PRIOR_SEGMENT_VARIANCE, 0.2),
        drift_variance_per_day=max(
            _update_variance(drift_square, step_information[:, 1:], PRIOR_DRIFT_VARIANCE_PER_DAY, 0.3),
            MIN_DRIFT_VARIANCE_PER_DAY,
        ),
    )


def _update_variance(square: FloatArray, information: FloatArray, prior: float, prior_weight: float = 1.0) -> float:
    """MacKay's update: the sum of squared posterior means over the effective number of measured parameters."""
    pseudo_count = PRIOR_DEGREES_OF_FREEDOM * prior_weight
    return float(min((square.sum() + pseudo_count * prior) / (information.sum() + pseudo_count), 4.0))
