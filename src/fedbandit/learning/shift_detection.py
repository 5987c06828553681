"""Tests the recent rows for a shift, and decides whether the last shift returned to the rates of an earlier epoch.

Each offer's likelihood is evaluated on a grid of log rates, because a linearization fails for a large step.
"""

from dataclasses import dataclass, replace

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray
from fedbandit.learning.jumps import JUMP_VARIANCE, compute_row_density
from fedbandit.learning.observations import Observations, sum_by_index
from fedbandit.learning.shifts import RETURN_VARIANCE, Shift, Shifts
from fedbandit.protocol.clock import DAY_S

LOG_RATE_GRID = np.linspace(-2.4, 2.4, 33)  # Relative to an offer's current estimate.
MIN_ERROR_VARIANCE = 0.008  # Added to the error variance of every predicted log rate. It also covers the grid's step.
MIN_SPREAD_VARIANCE = 0.02  # Added to every row's relative variance.
MAX_ROW_COUNT = 3_000  # The test uses at most this many of the newest rows,
MAX_AGE_S = DAY_S  # and no older ones than this.
MIN_DRIFT_DAYS = 0.5  # A step is no shift if this much drift explains it, because drift can come all at once.
STEP_VARIANCES = (0.1, 0.3, 1.0)  # The candidates for the variance of an offer's step.
PRIOR_SHIFT_COUNT = 0.3  # The prior on the rate of shifts: this many,
PRIOR_SHIFT_DAYS = 10.0  # in this many days.
JUMP_PROBABILITY = 5e-4  # That one offer has jumped by itself. It bounds that offer's evidence for a shift.
RETURN_ODDS = 0.3  # That a shift returns to an earlier epoch, if there is one.
TIME_MARGIN_S = 1e-3  # Keeps a shift before the mean time of its rows, in spite of rounding.
CONFIRMED_LOG_ODDS = 1.0  # Low, because a false shift is retracted as soon as the further rows contradict it.
DISREGARDED_STORE_COUNT = 2  # The stores with the most evidence for a shift may be faulty, and do not confirm it.


@dataclass(frozen=True, slots=True)
class PathHistory:
    """What was known of each offer's log rate at each knot, indexed by (knot, offer).

    Attributes:
        log_rate: The estimate from the rows up to the knot, minus the estimate for now from all rows.
        variance: Its error variance.
    """

    knot_s: FloatArray
    log_rate: FloatArray
    variance: FloatArray
    drift_variance_per_day: float

    def predict_grid(self, knot: int, step_variance: float) -> FloatArray:
        """Return, by (offer, grid point), the distribution of rates that continue from `knot` with one step."""
        drift_days = max((self.knot_s[-1] - self.knot_s[knot]) / DAY_S, MIN_DRIFT_DAYS)
        variance = self.variance[knot] + self.drift_variance_per_day * drift_days + step_variance + MIN_ERROR_VARIANCE
        density = np.exp(-0.5 * (LOG_RATE_GRID - self.log_rate[knot, :, None]) ** 2 / variance[:, None]) + 1e-30
        probability: FloatArray = density / density.sum(axis=1, keepdims=True)
        return probability


@dataclass(frozen=True, slots=True)
class _Evidence:
    """Rows, with their knots and their log likelihoods by (row, grid point)."""

    offer: IndexArray
    group: IndexArray
    time_s: FloatArray
    knot: IndexArray
    log_likelihood: FloatArray

    def compute_likelihood(self, is_included: BoolArray, offer_count: int) -> FloatArray:
        """Return the likelihood of the included rows by (offer, grid point), scaled to a maximum of 1."""
        cell = self.offer[is_included, None] * len(LOG_RATE_GRID) + np.arange(len(LOG_RATE_GRID))
        total = sum_by_index(cell.ravel(), self.log_likelihood[is_included].ravel(), offer_count * len(LOG_RATE_GRID))
        total = total.reshape(offer_count, -1)
        likelihood: FloatArray = np.exp(total - total.max(axis=1, keepdims=True))
        return likelihood


@dataclass(frozen=True, slots=True)
class _Candidate:
    """The hypothesis of a shift just before `knot`, with the Bayes factor against none and its most probable form."""

    knot: int
    log_factor: float
    shift: Shift


def detect_shifts(
    shifts: Shifts, rows: Observations, knot: IndexArray, rate: FloatArray, variance: FloatArray, history: PathHistory
) -> Shifts:
    """Return `shifts`, updated. By row, `rate` is the estimate for now, and `variance` is relative to its square."""
    knot_s = history.knot_s
    later_row_count = np.bincount(knot, minlength=len(knot_s))[::-1].cumsum()[::-1]
    is_recent = (later_row_count <= MAX_ROW_COUNT) & (knot_s >= knot_s[-1] - MAX_AGE_S)
    epoch_knot = int(shifts.find_intervals(knot_s).max(initial=-1)) + 1
    first_knot = max(int(np.argmax(is_recent)), epoch_knot)
    is_used = knot >= first_knot
    recent, rate = rows.select_rows(is_used), rate[is_used]
    grid_rate = np.minimum(np.outer(np.exp(LOG_RATE_GRID), rate), 1)
    density = compute_row_density(recent, grid_rate, variance[is_used] + MIN_SPREAD_VARIANCE, 2 * rate)
    evidence = _Evidence(
        recent.offer, recent.group, recent.time_s, knot[is_used], (np.log(density) / recent.repeat_count).T
    )
    if shifts.confirmed and first_knot == epoch_knot:
        shifts = _revise_last_source(shifts, evidence, epoch_knot, history)
    return _test_knots(shifts, evidence, range(max(first_knot, epoch_knot + 1), len(knot_s) - 1), history)


def _revise_last_source(shifts: Shifts, evidence: _Evidence, knot: int, history: PathHistory) -> Shifts:
    """Retract the last shift, or change the epoch from which it continues, if the rows after it now say so."""
    *earlier, last = shifts.confirmed
    candidate = _evaluate_knot(Shifts(tuple(earlier)), evidence, knot, evidence.knot >= knot, history)
    best = candidate.shift
    if candidate.log_factor < 0:
        return Shifts(tuple(earlier))
    source_s = best.source_s if best.is_return else last.time_s
    if source_s == last.source_s:
        return shifts
    return Shifts((*earlier, replace(last, source_s=source_s, variance=best.variance)))


def _test_knots(shifts: Shifts, evidence: _Evidence, knots: range, history: PathHistory) -> Shifts:
    """Add up the odds of a shift before each of `knots` and after the newest row. Confirm it if they are high."""
    knot_s = history.knot_s
    shifts_per_s = (len(shifts.confirmed) + PRIOR_SHIFT_COUNT) / (knot_s[-1] - knot_s[0] + PRIOR_SHIFT_DAYS * DAY_S)
    prior_odds = shifts_per_s * np.diff(knot_s, prepend=knot_s[0]) + 1e-12
    candidates = [_evaluate_knot(shifts, evidence, knot, evidence.knot >= knot, history) for knot in knots]
    log_odds = np.array([each.log_factor + np.log(prior_odds[each.knot]) for each in candidates])
    total_log_odds = np.logaddexp.reduce(log_odds, initial=np.log(prior_odds[-1]))
    if candidates and total_log_odds > CONFIRMED_LOG_ODDS:
        best = candidates[int(log_odds.argmax())]
        is_retained = (evidence.knot >= best.knot) & ~_find_influential_rows(evidence, best.knot, history)
        robust = _evaluate_knot(shifts, evidence, best.knot, is_retained, history)
        if total_log_odds + robust.log_factor - best.log_factor > CONFIRMED_LOG_ODDS:
            return shifts.add_shift(best.shift)
    odds = float(np.exp(min(total_log_odds, 30)))
    return Shifts(shifts.confirmed, odds, float(odds / shifts_per_s))


def _evaluate_knot(
    shifts: Shifts, evidence: _Evidence, knot: int, is_included: BoolArray, history: PathHistory
) -> _Candidate:
    """Compare each form of a shift before `knot` with drift. Under every hypothesis, single offers may also jump."""
    time_s, now_s = float(evidence.time_s[evidence.knot >= knot].min()) - TIME_MARGIN_S, float(history.knot_s[-1])
    sources_s = shifts.list_return_sources_s()
    forms = [Shift(time_s, time_s, variance, now_s) for variance in STEP_VARIANCES]
    forms += [Shift(time_s, source_s, RETURN_VARIANCE, now_s) for source_s in sources_s]
    weight = np.array([RETURN_ODDS / len(sources_s) if form.is_return else 1 / len(STEP_VARIANCES) for form in forms])
    likelihood = evidence.compute_likelihood(is_included, history.log_rate.shape[1])
    jumped = JUMP_PROBABILITY * history.predict_grid(knot - 1, JUMP_VARIANCE)

    def compute_log_likelihood(source_s: float, variance: float) -> float:
        prior = history.predict_grid(int(np.searchsorted(history.knot_s, source_s)) - 1, variance) + jumped
        return float(np.log((likelihood * prior).sum(axis=1)).sum())

    log_likelihood = np.array([compute_log_likelihood(form.source_s, form.variance) for form in forms])
    log_factor = np.log(weight / weight.sum()) + log_likelihood - compute_log_likelihood(time_s, 0.0)
    return _Candidate(knot, float(np.logaddexp.reduce(log_factor)), forms[int(log_factor.argmax())])


def _find_influential_rows(evidence: _Evidence, knot: int, history: PathHistory) -> BoolArray:
    """Return the rows of the stores that favour a step before `knot` the most."""
    is_later = evidence.knot >= knot
    likelihood = evidence.compute_likelihood(is_later, history.log_rate.shape[1])
    stepped, unchanged = likelihood * history.predict_grid(knot - 1, JUMP_VARIANCE), history.predict_grid(knot - 1, 0)
    change = stepped / stepped.sum(axis=1, keepdims=True) - unchanged
    influence = (change[evidence.offer] * evidence.log_likelihood).sum(axis=1) * is_later
    groups = np.argsort(-sum_by_index(evidence.group, influence))[:DISREGARDED_STORE_COUNT]
    return np.isin(evidence.group, groups)
