"""How rates depend on a store's traffic, which is public: one slope of log rate in log traffic for each offer.

Busy stores upload first. Without the slopes, their preferences would count as the chain's, and the later rows of quiet
stores as drift. A store's measure of its traffic also rises and falls with the time of day, like every other store's.
That common error is fitted too, because it would look like drift along the slopes.
"""

from dataclasses import dataclass, field, replace

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.observations import Observations, sum_by_index
from fedbandit.protocol.clock import HOUR_S

MAX_TRAFFIC_OFFSET = 2.5  # In log traffic. It bounds the extrapolation, and the leverage of a false report.
MAX_REFERENCE_CHECKOUTS_PER_DAY = 1e12
SLOPE_VARIANCES = (0.01, 0.03, 0.1)  # The hypotheses, besides that of no slopes.
PRIOR_SLOPE_ODDS = 0.01  # Of each hypothesis.
MIN_SLOPE_PROBABILITY = 0.9  # Below it, all slopes are 0.
MAX_SLOPE_STEP = 0.3  # Per pass.
MAX_SLOPE = 1.5
ERROR_VARIANCE_PER_HOUR = 0.02  # Of the random walk of the reports' common error.
MAX_SETTLED_SLOPE_STEP = 0.06  # The common error is updated only after a smaller step of a typical slope.
ERROR_DAMPING = 0.5  # The share of a Newton step that the common error takes.
MAX_REPORT_ERROR = 1.0  # In log traffic.
HOUR_GROUP_COUNT = 10_000  # Bounds the array of hourly means, whatever times the rows report.


@dataclass(frozen=True, slots=True)
class TrafficEffect:
    """By offer, the slope and its error variance. The fit's rates are those of a store at the reference traffic.

    Attributes:
        report_error: At each of `knot_s`, the error in log traffic that all stores' reports have in common.
    """

    slope: FloatArray
    slope_variance: FloatArray
    reference_checkouts_per_day: float
    knot_s: FloatArray = field(default_factory=lambda: np.zeros(1))
    report_error: FloatArray = field(default_factory=lambda: np.zeros(1))

    @property
    def reported_reference(self) -> float:
        """The checkouts per day that a store at the reference traffic would report now."""
        reported = self.reference_checkouts_per_day * np.exp(self.report_error[-1])
        return float(np.clip(reported, 1, MAX_REFERENCE_CHECKOUTS_PER_DAY))


def compute_traffic_offset(checkouts_per_day: FloatArray | float, reference_checkouts_per_day: float) -> FloatArray:
    """Return the log traffic relative to the reference, or 0 where `checkouts_per_day` is 0, which means unknown."""
    ratio = np.where(np.greater(checkouts_per_day, 0), checkouts_per_day / reference_checkouts_per_day, 1)
    offset: FloatArray = np.clip(np.log(ratio), -MAX_TRAFFIC_OFFSET, MAX_TRAFFIC_OFFSET)
    return offset


def compute_reference_traffic(rows: Observations) -> float:
    """Return the median of the reported checkouts per day, or 1 if there is none."""
    reported = rows.checkouts_per_day[rows.checkouts_per_day > 0]
    return float(np.clip(np.median(reported), 1, MAX_REFERENCE_CHECKOUTS_PER_DAY)) if len(reported) else 1.0


def remove_traffic_effect(rows: Observations, effect: TrafficEffect) -> Observations:
    """Return `rows` with the exposures at which a store at the reference traffic would expect the same redemptions."""
    if not effect.slope.any():
        return rows
    offset = compute_traffic_offset(rows.checkouts_per_day, effect.reference_checkouts_per_day)
    offset -= np.interp(rows.time_s, effect.knot_s, effect.report_error)
    factor = np.exp(effect.slope[rows.offer] * offset)
    return replace(
        rows, exposure=rows.exposure * factor, rate=rows.rate / factor, noise_variance=rows.noise_variance / factor**2
    )


def update_traffic_effect(
    effect: TrafficEffect,
    rows: Observations,
    knot: IndexArray,
    knot_s: FloatArray,
    residual: FloatArray,
    precision: FloatArray,
) -> TrafficEffect:
    """Take one Newton step from the relative `residual` that `effect` leaves.

    The traffic is centred within each hour, and then within each offer and `knot`. A change of the rates therefore
    gives no slope, although the traffic of the uploading stores changes over time too.
    """
    offset = compute_traffic_offset(rows.checkouts_per_day, effect.reference_checkouts_per_day)
    offer_count, hour = len(effect.slope), (rows.time_s // HOUR_S % HOUR_GROUP_COUNT).astype(np.intp)
    for group in (hour, knot * offer_count + rows.offer):
        offset = _centre_by_group(offset, precision, group)
    information = sum_by_index(rows.offer, precision * offset**2, offer_count)
    score = sum_by_index(rows.offer, precision * offset * residual, offer_count)
    slope, slope_variance = step_slopes(effect.slope, score, information)
    if not slope.any():
        return TrafficEffect(slope, slope_variance, effect.reference_checkouts_per_day)
    if np.std(slope - effect.slope) > MAX_SETTLED_SLOPE_STEP:  # The residuals still hold the slopes' own error.
        return replace(effect, slope=slope, slope_variance=slope_variance)
    report_error = _step_report_error(effect, rows, knot, knot_s, residual, precision)
    return TrafficEffect(slope, slope_variance, effect.reference_checkouts_per_day, knot_s, report_error)


def _step_report_error(
    effect: TrafficEffect,
    rows: Observations,
    knot: IndexArray,
    knot_s: FloatArray,
    residual: FloatArray,
    precision: FloatArray,
) -> FloatArray:
    """Regress each knot's residuals on the slopes, under a random walk.

    The rates take a step from the same residuals. A constant error is therefore left to them, and the rest is damped.
    """
    slope = _centre_by_group(effect.slope[rows.offer], precision, knot)
    row_error, previous = (np.interp(time_s, effect.knot_s, effect.report_error) for time_s in (rows.time_s, knot_s))
    information = sum_by_index(knot, precision * slope**2, len(knot_s))
    score = sum_by_index(knot, precision * slope * (slope * row_error - residual), len(knot_s))
    difference = np.eye(len(knot_s)) - np.eye(len(knot_s), k=-1)
    step_variance = ERROR_VARIANCE_PER_HOUR * (np.diff(knot_s, prepend=knot_s[0] - HOUR_S) + 1) / HOUR_S
    error = np.linalg.solve(np.diag(information) + difference.T / step_variance @ difference, score)
    error = previous + ERROR_DAMPING * (error - previous)
    centred_error: FloatArray = error - information @ error / (information.sum() + 1e-12)
    return centred_error.clip(-MAX_REPORT_ERROR, MAX_REPORT_ERROR)


def _centre_by_group(values: FloatArray, precision: FloatArray, group: IndexArray) -> FloatArray:
    mean = sum_by_index(group, precision * values) / (sum_by_index(group, precision) + 1e-12)
    centred: FloatArray = values - mean[group]
    return centred


def step_slopes(previous: FloatArray, score: FloatArray, information: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the next slopes and their variances, given the likelihood's `score` and `information` at `previous`."""
    score = score + information * previous
    prior_variance = np.array(SLOPE_VARIANCES)[:, None]
    variance = 1 / (information + 1 / prior_variance)
    log_odds = np.log(PRIOR_SLOPE_ODDS) + (score**2 * variance + np.log(variance / prior_variance)).sum(axis=1) / 2
    total_log_odds = np.logaddexp.reduce(log_odds)
    is_supported = total_log_odds > np.log(MIN_SLOPE_PROBABILITY / (1 - MIN_SLOPE_PROBABILITY))
    slope_variance = is_supported * np.exp(log_odds - total_log_odds) @ variance
    slope = np.clip(score * slope_variance, previous - MAX_SLOPE_STEP, previous + MAX_SLOPE_STEP)
    return slope.clip(-MAX_SLOPE, MAX_SLOPE), slope_variance
