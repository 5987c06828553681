"""How fast the offers' chain-wide rates drift, and whether steadily or in one step at some hour of each day.

Evidence from just after a daily step stays valid until the next, and evidence from just before it is wasted. Each
candidate variance and hour is scored by the marginal likelihood of a Kalman filter over the hours with evidence.
journal/daily-steps.md gives what this gains.
"""

from dataclasses import dataclass, field

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.observations import Observations, sum_by_index
from fedbandit.learning.shifts import Shifts
from fedbandit.protocol.clock import HOUR_S

HOURS_PER_DAY = 24
VARIANCE_NODES = np.geomspace(2e-5, 0.08, 13)  # The candidates for the drift variance per day.
VARIANCE_PRIOR = np.array([20, 12, 9, 7, 6, 6, 6, 7, 7, 7, 6, 4, 3]) / 100
STEADY_PROBABILITY = 0.4  # The prior probability of no daily step,
FIRST_HOUR_PROBABILITY = 0.3  # and of a step at the time of day at which the campaign started.
STEADY_SHARE = 0.08  # The part of the variance that is steady in spite of a daily step.
MEAN_EXPONENT = 0.3  # The estimate is the posterior's power mean. Tracking costs about the cube root of the variance.

HISTORY_HOUR_COUNT = 14 * HOURS_PER_DAY
MAX_FILTERED_OFFER_COUNT = 24  # The filter follows the offers with the most evidence.
MIN_HOUR_VARIANCE = 3e-4  # Added to the variance of an hour's mean, for the errors of the segment effects.
MIN_JUMP_SQUARED_SCORE = 16.0  # An innovation is a jump, and no evidence of drift, beyond this
MIN_JUMP = 0.3  # and beyond this change in log rate.
UNKNOWN_VARIANCE = 100.0  # Of a log rate before its first evidence, and after a shift.

LOOKAHEAD_S = 4 * HOUR_S  # About the time until a new plan's evidence arrives.
START_WINDOW_S = 1200.0  # Long enough for every store to download a view.
MIN_START_FACTOR = 0.15

_STEP_SHARES = np.vstack([np.zeros(HOURS_PER_DAY), (1 - STEADY_SHARE) * np.eye(HOURS_PER_DAY)])
"""`ChainDrift.step_share` of each candidate: steady drift, then a step at each hour."""
_OTHER_HOUR_PROBABILITY = (1 - STEADY_PROBABILITY - FIRST_HOUR_PROBABILITY) / (HOURS_PER_DAY - 1)
_STEP_PRIOR = np.array([STEADY_PROBABILITY, FIRST_HOUR_PROBABILITY, *[_OTHER_HOUR_PROBABILITY] * (HOURS_PER_DAY - 1)])


@dataclass(frozen=True, slots=True)
class ChainDrift:
    """A random walk of each offer's log rate.

    Attributes:
        origin_s: The start of hour 0 on some day.
        step_share: By hour, the share of `variance_per_day` that is added at the hour's start. The rest is steady.
        estimated_at: The hours since `origin_s`, and the number of confirmed shifts, when this was estimated.
    """

    variance_per_day: float = 5e-4
    origin_s: float = 0.0
    step_share: FloatArray = field(default_factory=lambda: np.zeros(HOURS_PER_DAY))
    estimated_at: tuple[float, int] | None = None

    def count_days(self, time_s: FloatArray) -> FloatArray:
        """Return the variance that drift adds from `origin_s` until `time_s`, in units of `variance_per_day`."""
        return _count_days(self.step_share, (time_s - self.origin_s) / HOUR_S)

    def predict_variance_per_s(self, now_s: float) -> float:
        """Return the mean rate of drift over the next `LOOKAHEAD_S`."""
        now, later = self.count_days(np.array([now_s, now_s + LOOKAHEAD_S]))
        return float(self.variance_per_day * (later - now) / LOOKAHEAD_S)

    def compute_start_factor(self, now_s: float, plan_s: FloatArray, error_variance: FloatArray) -> FloatArray:
        """Return the factor of the rate at which plans that take `plan_s` start. It is 1 under steady drift.

        The plans for a step's part of `error_variance` start right after the step, and not again while they run.
        """
        plan_s = np.maximum(plan_s, START_WINDOW_S)
        now, window_start = self.count_days(np.array([now_s, now_s - START_WINDOW_S]))
        excess_days = (now - window_start) * plan_s / START_WINDOW_S - (now - self.count_days(now_s - plan_s))
        error_days = np.maximum(error_variance / self.variance_per_day, 0.5)
        factor: FloatArray = np.maximum(1 + excess_days / error_days, MIN_START_FACTOR)
        return factor


def _count_days(step_share: FloatArray, hours: FloatArray) -> FloatArray:
    day, hour = np.divmod(hours, HOURS_PER_DAY)
    cumulative_share = step_share.cumsum(axis=-1)
    steady_days = (1 - cumulative_share[..., -1:]) * hour / HOURS_PER_DAY
    # Rounding can make `hour` equal to `HOURS_PER_DAY`.
    days: FloatArray = day + steady_days + cumulative_share.take(hour.astype(np.intp), -1, mode="clip")
    return days


def update_chain_drift(
    previous: ChainDrift,
    rows: Observations,
    log_rate: FloatArray,
    precision: FloatArray,
    shifts: Shifts,
    origin_s: float,
    now_s: float,
) -> ChainDrift:
    """Estimate anew once an hour, and after a shift. Each row measures its offer's chain-wide `log_rate`."""
    now_hour = (now_s - origin_s) // HOUR_S
    estimated_at = (now_hour, len(shifts.confirmed))
    if (previous.estimated_at, previous.origin_s) == (estimated_at, origin_s):
        return previous
    age = np.minimum(now_hour - (rows.time_s - origin_s) // HOUR_S, HISTORY_HOUR_COUNT).astype(np.intp)
    shape = (rows.offer.max(initial=0) + 1, HISTORY_HOUR_COUNT + 1)
    cell = rows.offer * shape[1] + age
    # By (sum, offer, hour), oldest first, without the cell that collects the rows from before the history.
    sums = np.array([sum_by_index(cell, each, shape[0] * shape[1]) for each in (precision, precision * log_rate)])
    sums = sums.reshape(2, *shape)[..., -2::-1]
    sums = sums[:, np.argsort(-np.sqrt(sums[0]).sum(axis=1))[:MAX_FILTERED_OFFER_COUNT]]
    has_evidence = sums[0].any(axis=0)
    hours = now_hour + np.arange(1 - HISTORY_HOUR_COUNT, 1)[has_evidence]

    step_variance = VARIANCE_NODES[:, None, None] * np.diff(_count_days(_STEP_SHARES, hours), prepend=0).clip(0)
    # The hour of a shift has rows from both sides of it.
    for offset in (0, 1):
        is_shifted = np.diff(shifts.find_epochs(origin_s + (hours + offset) * HOUR_S), prepend=0) > 0
        step_variance += UNKNOWN_VARIANCE * is_shifted
    log_likelihood = _compute_log_likelihood(sums[0][:, has_evidence], sums[1][:, has_evidence], step_variance)
    posterior = np.outer(VARIANCE_PRIOR, _STEP_PRIOR) * np.exp(log_likelihood - log_likelihood.max())
    weight = VARIANCE_NODES**MEAN_EXPONENT @ posterior / posterior.sum()
    variance_per_day = float(weight.sum() ** (1 / MEAN_EXPONENT))
    return ChainDrift(variance_per_day, origin_s, weight @ _STEP_SHARES / weight.sum(), estimated_at)


def _compute_log_likelihood(precision: FloatArray, weighted_sum: FloatArray, step_variance: FloatArray) -> FloatArray:
    """Filter each offer's hourly means under each candidate's `step_variance`. The last axes are the hours."""
    shape = (len(precision), *step_variance.shape[:-1])
    mean, variance, log_likelihood = np.zeros(shape), np.full(shape, UNKNOWN_VARIANCE), np.zeros(shape[1:])
    for hour in range(precision.shape[1]):
        variance += step_variance[..., hour]
        offers = np.flatnonzero(precision[:, hour])
        hour_precision = precision[offers, hour, None, None]
        innovation = weighted_sum[offers, hour, None, None] / hour_precision - mean[offers]
        noise_variance = 1 / hour_precision + MIN_HOUR_VARIANCE
        total_variance = variance[offers] + noise_variance
        squared_score = innovation**2 / total_variance
        is_jump = (squared_score > MIN_JUMP_SQUARED_SCORE) & (np.abs(innovation) > MIN_JUMP)
        total_variance = np.where(is_jump, innovation**2, total_variance)
        squared_score = np.where(is_jump, MIN_JUMP_SQUARED_SCORE / 2, squared_score)
        log_likelihood -= (squared_score + np.log(total_variance)).sum(axis=0) / 2
        gain = 1 - noise_variance / total_variance
        mean[offers] += gain * innovation
        variance[offers] = gain * noise_variance
    return log_likelihood
