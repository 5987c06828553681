"""How rates depend on a store's traffic, which is public: one slope of log rate in log traffic for each offer.

Busy stores upload first. Without the slopes, their preferences would count as the chain's, and the later rows of quiet
stores as drift.
"""

from dataclasses import dataclass, replace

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
HOUR_GROUP_COUNT = 10_000  # Bounds the array of hourly means, whatever times the rows report.


@dataclass(frozen=True, slots=True)
class TrafficEffect:
    """By offer, the slope and its error variance. The fit's rates are those of a store at the reference traffic."""

    slope: FloatArray
    slope_variance: FloatArray
    reference_checkouts_per_day: float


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
    factor = np.exp(effect.slope[rows.offer] * offset)
    return replace(
        rows, exposure=rows.exposure * factor, rate=rows.rate / factor, noise_variance=rows.noise_variance / factor**2
    )


def update_traffic_effect(
    effect: TrafficEffect, rows: Observations, knot: IndexArray, residual: FloatArray, precision: FloatArray
) -> TrafficEffect:
    """Take one Newton step from the relative `residual` that `effect` leaves.

    The traffic is centred within each hour, and then within each offer and `knot`. A change of the rates therefore
    gives no slope, although the traffic of the uploading stores changes over time too.
    """
    offset = compute_traffic_offset(rows.checkouts_per_day, effect.reference_checkouts_per_day)
    offer_count, hour = len(effect.slope), (rows.time_s // HOUR_S % HOUR_GROUP_COUNT).astype(np.intp)
    for group in (hour, knot * offer_count + rows.offer):
        offset -= (sum_by_index(group, precision * offset) / (sum_by_index(group, precision) + 1e-12))[group]
    information = sum_by_index(rows.offer, precision * offset**2, offer_count)
    score = sum_by_index(rows.offer, precision * offset * residual, offer_count)
    slope, slope_variance = step_slopes(effect.slope, score, information)
    return replace(effect, slope=slope, slope_variance=slope_variance)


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
