"""The two levels of the delay fit: each window class as one series, and each offer relative to its class."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray
from fedbandit.learning.estimation import delay_smoother
from fedbandit.learning.estimation.delay_curves import (
    CLASS_CURVES,
    LOG_AGES,
    OFFER_CURVES,
    compute_central_curves,
    interpolate_curves,
)
from fedbandit.learning.estimation.delay_residuals import refine_curves
from fedbandit.learning.estimation.delay_smoother import LOG_RATES, RATE_STEP, Cells, Dynamics, Steps
from fedbandit.learning.estimation.rows import Offers, Rows
from fedbandit.learning.view.delay import normalize_log_weights
from fedbandit.protocol.clock import DAY_S, HOUR_S

INTERVAL_SD = 1.96
TAIL_PROBABILITY = 0.025
PRIOR_CURVE = compute_central_curves(CLASS_CURVES.log_shares, CLASS_CURVES.prior[None])
_RECENT_LENGTHS_S = HOUR_S * np.array([1, 3, 8])
_OWN_SHARES = np.geomspace(0.003, 0.9, 20)[:, None]
_UPPER_TAIL_PROBABILITY = 0.01
"""An upper limit must hold also where redemptions are unusually late."""
_OFFER_BLOCK_SIZE = 128


class Periods(NamedTuple):
    start_s: FloatArray
    middle_s: FloatArray
    has_new_window: FloatArray
    """By period and series, positive if its window changed at the period's start."""

    def find_periods(self, times_s: FloatArray) -> IndexArray:
        return np.searchsorted(self.start_s[1:], times_s, "right")

    @property
    def step_variance(self) -> FloatArray:
        """By period, of the drift of a log rate since the last one. Cycles make it large also between short ones."""
        days = np.diff(self.middle_s, prepend=self.middle_s[0]) / DAY_S
        return np.asarray(3 * constants.CELL_VARIANCE + 2 * constants.DRIFT_VARIANCE_PER_DAY * days)

    def create_dynamics(self, steps: Steps, change_odds: float) -> Dynamics:
        days = np.abs(np.diff(self.middle_s[steps.periods], prepend=0.0)) / DAY_S
        drift = np.minimum(np.abs(np.diff(self.step_variance.cumsum()[steps.periods], prepend=0.0)) / RATE_STEP**2, 1.0)
        jump = np.clip(constants.SHOCK_HAZARD_PER_DAY * days, constants.PERIOD_JUMP_PROBABILITY, 0.1)
        counts = self.has_new_window.cumsum(axis=0)
        is_changed = counts[steps.periods, steps.series] > counts[np.roll(steps.periods, 1), steps.series]
        return Dynamics(drift, jump, constants.STOP_ODDS * jump, np.where(is_changed, 0.5, change_odds * jump))

    def find_steps(self, steps: Steps) -> IndexArray:
        """Return, by period and series, the series' latest step until then or else its first, and -1 if it has none."""
        indexes = np.full(self.has_new_window.shape, -1)
        series, first_steps = np.unique(steps.series, return_index=True)
        indexes[0, series], indexes[steps.periods, steps.series] = first_steps, np.arange(len(steps.series))
        return np.maximum.accumulate(indexes, axis=0)


def choose_periods(rows: Rows, offers: Offers, now_s: float) -> Periods:
    """The rows per period double towards the past, and a period begins at the last change of a window.

    All but the newest are whole days, so that a daily import shows as variation within a period.
    """
    change_s = np.full(len(offers.numbers), -np.inf)
    is_past = rows.window_classes != offers.window_classes[rows.offers]
    np.maximum.at(change_s, rows.offers[is_past], rows.times_s[is_past] + 1)
    times_s = np.sort(rows.times_s)
    counts = (constants.MIN_PANEL_SIZE * 2.0 ** np.arange(-1, 16)).astype(np.intp)
    starts_s = np.concatenate(
        [
            times_s[-counts[counts < len(times_s)]] // DAY_S * DAY_S,
            (now_s // _RECENT_LENGTHS_S - 1) * _RECENT_LENGTHS_S,
            [change_s.max()],
        ]
    )
    starts_s = np.append(times_s[0], np.unique(starts_s[starts_s > times_s[0]]))
    has_new_window = np.arange(len(starts_s))[:, None] == np.searchsorted(starts_s[:-1], change_s)
    ends_s = np.append(starts_s[1:], max(times_s[-1], starts_s[-1]))
    return Periods(starts_s, (starts_s + ends_s) / 2, has_new_window.astype(float))


class ClassFit(NamedTuple):
    """The first two are by period and class. The others refer to the present."""

    curves: FloatArray
    levels: FloatArray
    probabilities: FloatArray
    """By class and curve."""
    errors: FloatArray


def fit_classes(cells: Cells, periods: Periods, classes: IndexArray, window_s: FloatArray) -> ClassFit:
    """The series of `cells` are the offers' `classes`, and the rates are relative to the offers' expected ones."""
    periods = periods._replace(has_new_window=periods.has_new_window @ np.eye(classes.max() + 1)[classes])
    cells = cells._replace(spread=cells.spread + 2 * constants.CELL_VARIANCE)
    steps = delay_smoother.find_steps(cells)
    # Only closed rows show that a whole class is not redeemed. Until then the stores lose nothing by waiting.
    closed_counts = np.bincount(cells.series, cells.row_counts * (cells.log_ages >= 0))[steps.series, None]
    tail_share = constants.TAIL_OFFER_SHARE * np.minimum(closed_counts / constants.MIN_PANEL_SIZE, 1.0)
    rate_prior = delay_smoother.create_rate_prior(constants.UNKNOWN_LEVEL_VARIANCE, tail_share + 1e-6)
    log_shares = interpolate_curves(
        CLASS_CURVES.log_shares, np.arange(len(CLASS_CURVES.prior)), cells.log_ages[:, None]
    )
    dynamics, indexes = periods.create_dynamics(steps, constants.CLASS_DELAY_CHANGE_ODDS), periods.find_steps(steps)
    # Most shocks are within the drift, so open rows need more evidence for a wide jump of the whole class.
    is_closed = np.bincount(steps.cell_steps, cells.log_ages >= 0) > 0
    dynamics = dynamics._replace(stop=dynamics.stop * is_closed, jump=dynamics.jump / np.where(is_closed, 1, 5))
    priors = CLASS_CURVES.compute_priors(
        window_s[np.unique(classes, return_index=True)[1]][steps.series], constants.HOLD_ODDS
    )
    # No curve of the set is exact. Other ages in the next period must not look like a jump of the rate.
    inexact = cells._replace(spread=cells.spread + (constants.CURVE_DEVIATION_SD / 3) ** 2 * (cells.log_ages < 0))
    joint = delay_smoother.smooth_states(inexact, steps, log_shares, dynamics, rate_prior, priors)
    probabilities = np.vstack([joint.sum(axis=2, dtype=float), CLASS_CURVES.prior])
    # Redemptions beyond the window count in a rate only once rows show them, and not because its prior is higher.
    weights = np.where(CLASS_CURVES.is_within_window, 1.0, constants.OWN_DELAY_PROBABILITY)
    curves = compute_central_curves(CLASS_CURVES.log_shares, probabilities * weights)[indexes]
    is_refined, rates = np.ones(indexes.shape[1], bool), _sum_curves(joint, CLASS_CURVES.limit_weights)
    levels, errors, _ = _refine_series(cells, periods, dynamics, rate_prior, rates, curves, is_refined)
    return ClassFit(curves, levels, probabilities[indexes[-1]], errors)


class OfferFit(NamedTuple):
    """The first two are by period and offer. The others are by offer and refer to the present, except the last."""

    curves: FloatArray
    levels: FloatArray
    own_weights: FloatArray
    errors: FloatArray
    late_probability: FloatArray
    memberships: FloatArray
    """By cell, the probability of the class's curve."""


def fit_offers(cells: Cells, periods: Periods, class_curves: FloatArray, window_s: FloatArray) -> OfferFit:
    """`cells` is relative to the level of the class. `class_curves` is by period and offer."""
    # The prior of the rate is wide, because an unusual rate alone must not give an offer its own curve.
    rate_prior, parts = delay_smoother.create_rate_prior(constants.UNKNOWN_LEVEL_VARIANCE), []
    first_prior, change_prior = (
        np.column_stack([np.full(len(each), 1 - probability), probability * each])
        for each, probability in zip(
            OFFER_CURVES.compute_priors(window_s), (constants.OWN_DELAY_PROBABILITY, 0.8), strict=True
        )
    )
    blocks = np.unique(cells.series, return_inverse=True)[1] // _OFFER_BLOCK_SIZE
    for members in (cells.select(blocks == block) for block in range(blocks.max() + 1)):
        own = interpolate_curves(OFFER_CURVES.log_shares, np.arange(len(OFFER_CURVES.prior)), members.log_ages[:, None])
        log_shares, steps = (
            np.column_stack([_get_log_shares(members, class_curves), own]),
            delay_smoother.find_steps(members),
        )
        dynamics = periods.create_dynamics(steps, constants.OFFER_DELAY_CHANGE_ODDS)
        priors = first_prior[steps.series], change_prior[steps.series]
        joint = delay_smoother.smooth_states(members, steps, log_shares, dynamics, rate_prior, priors)
        own_rates = (
            np.append(0.0, np.where(OFFER_CURVES.is_within_window, 1.0, CLASS_CURVES.limit_weights.min())) @ joint
        )
        parts.append((joint.sum(axis=2, dtype=float), joint[:, 0], own_rates))
    probabilities, rates, own_rates = map(np.concatenate, zip(*parts, strict=True))
    steps = delay_smoother.find_steps(cells)
    rates = rates + own_rates * _fit_own_odds_ratio(probabilities[np.unique(steps.series, return_index=True)[1], 0])
    rates /= rates.sum(axis=1, keepdims=True)

    indexes, weights = periods.find_steps(steps), np.append(np.clip((0.4 - probabilities[:, 0]) / 0.2, 0.0, 1.0), 0.0)
    own_curves, own_steps = np.zeros((len(weights), len(LOG_AGES))), np.flatnonzero(weights)
    own_curves[own_steps] = compute_central_curves(OFFER_CURVES.log_shares, probabilities[own_steps, 1:])
    curves = class_curves + weights[indexes, None] * (own_curves[indexes] - class_curves)
    dynamics, is_refined = (
        periods.create_dynamics(steps, constants.OFFER_DELAY_CHANGE_ODDS),
        weights[indexes].max(axis=0) > 0,
    )
    levels, errors, excess = _refine_series(cells, periods, dynamics, rate_prior, rates, curves, is_refined)
    late_probability = np.where(indexes[-1] < 0, constants.OWN_DELAY_PROBABILITY / 2, excess)
    return OfferFit(curves, levels, weights[indexes[-1]], errors, late_probability, probabilities[steps.cell_steps, 0])


def _fit_own_odds_ratio(class_probabilities: FloatArray) -> float:
    """Return the odds that an offer has its own curve, given all offers, over those of `OWN_DELAY_PROBABILITY`."""
    prior = constants.OWN_DELAY_PROBABILITY
    likelihood = (1 - _OWN_SHARES) * class_probabilities / (1 - prior) + _OWN_SHARES * (1 - class_probabilities) / prior
    # The prior is uniform, and the grid geometric.
    share = normalize_log_weights(np.log(likelihood).sum(axis=1) + np.log(_OWN_SHARES[:, 0])) @ _OWN_SHARES[:, 0]
    return float(share / (1 - share) * (1 - prior) / prior)


def _sum_curves(joint: NDArray[np.float32], weights: FloatArray) -> FloatArray:
    """Return the distribution of the rate by step, with `weights` on the curves."""
    sums = weights @ joint
    return np.asarray(sums / sums.sum(axis=1, keepdims=True))


def _get_log_shares(cells: Cells, curves: FloatArray) -> FloatArray:
    return interpolate_curves(curves, cells.periods * curves.shape[1] + cells.series, cells.log_ages)


def _refine_series(
    cells: Cells,
    periods: Periods,
    dynamics: Dynamics,
    rate_prior: FloatArray,
    marginal: FloatArray,
    curves: FloatArray,
    is_refined: BoolArray,
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Refine `curves` in place, and compare the rates under them with the `marginal` ones, which are by step.

    Return the rates by period and series. Return by series how far the unknown curve lowers and raises the limits of
    the present log rate, in quadrature, and the probability that it adds above the upper limit.
    """
    steps = delay_smoother.find_steps(cells)
    log_shares, indexes = _get_log_shares(cells, curves)[:, None], periods.find_steps(steps)
    ones = np.ones((len(steps.series), 1))
    joint = delay_smoother.smooth_states(cells, steps, log_shares, dynamics, rate_prior, (ones, ones))
    conditional = joint[:, 0].astype(float)
    center = delay_smoother.compute_rate_quantiles(conditional, 0.5)

    def compute_error(rates: FloatArray, quantile: float) -> FloatArray:
        wide, narrow = (
            np.maximum(np.sign(quantile - 0.5) * (delay_smoother.compute_rate_quantiles(each, quantile) - center), 0.0)
            for each in (rates, conditional)
        )
        # A small excess only moves a limit that is far away already, as for a rate near 0.
        excess = np.maximum(wide - narrow, 0.0)
        return np.append(np.sqrt(excess * (excess + 2 * np.minimum(narrow, 0.5 + excess))), 0.0)

    errors = np.array([compute_error(marginal, each) for each in (TAIL_PROBABILITY, 1 - _UPPER_TAIL_PROBABILITY)])
    is_higher = delay_smoother.compute_rate_quantiles(conditional, 1 - TAIL_PROBABILITY)[:, None] < LOG_RATES
    probability = np.append(np.maximum(((marginal - conditional) * is_higher).sum(axis=1), 0.0), 0.0)

    levels, errors = np.exp(np.append(center, 0.0))[indexes], errors[:, indexes[-1]]
    for series in np.flatnonzero(is_refined & (indexes[-1] >= 0)):
        members = cells.select(cells.series == series)
        curves[:, series], sd = refine_curves(members, curves[:, series], levels[:, series], periods.step_variance)
        errors[:, series] = np.hypot(errors[:, series], INTERVAL_SD * sd)
    return levels, errors, probability[indexes[-1]]
