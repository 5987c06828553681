"""Shifts: moments at which the rates of many offers change together, such as a weekend or a price change.

A few measured offers reveal a shift. A suspected one makes the demand check the others. A confirmed one raises their
error variances, so the chain measures them again as at a launch. journal/shifts.md gives what this gains.
"""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray
from fedbandit.learning.jumps import JUMP_VARIANCE
from fedbandit.learning.smoother import Smoothed

SHIFT_VARIANCES = np.array([0.03, 0.1, 0.3, 1.0])  # The candidates for the variance of an offer's step in a shift.
SHIFTS_PER_DAY = 0.02  # The prior rate.
MAX_OFFER_LOG_RATIO = 6.0  # Bounds one offer's evidence, so that no single offer confirms a shift.
SUSPECTED_LOG_ODDS = -1.5
CONFIRMED_LOG_ODDS = 5.0  # High, because a false shift costs as much as a launch.
CONFIRMING_STORE_COUNTS = (2.0, 7.0)  # The `later_store_count` at which a step has no weight, and full weight.
MIN_AGE_S = 300.0  # Added to the age of a shift.
LARGE_VARIANCE = 0.08  # A shift with a smaller variance counts as an older one.


@dataclass(frozen=True, slots=True)
class Shifts:
    """By interval between two knots, the log odds of a shift and the variance that it adds to each offer's step."""

    log_odds: FloatArray
    variance: FloatArray
    is_confirmed: BoolArray

    @property
    def confirmed_variance(self) -> FloatArray:
        return self.variance * self.is_confirmed

    @property
    def suspected_probability(self) -> float:
        """The probability of a shift among those that are suspected and not confirmed."""
        is_suspected = (self.log_odds > SUSPECTED_LOG_ODDS) & ~self.is_confirmed
        odds = np.exp(self.log_odds[is_suspected]).sum()
        return float(odds / (1 + odds))

    def compute_age_s(self, knot_s: FloatArray) -> float:
        """Return the lowest age of a suspected or confirmed shift, counted from its first evidence, or infinity."""
        age_s = (knot_s[-1] - knot_s[1:] + MIN_AGE_S) * np.maximum(LARGE_VARIANCE / self.variance, 1) ** 2
        return float(age_s[self.log_odds > SUSPECTED_LOG_ODDS].min(initial=np.inf))


def create_empty_shifts(interval_count: int) -> Shifts:
    return Shifts(np.full(interval_count, -np.inf), np.ones(interval_count), np.zeros(interval_count, np.bool_))


def estimate_shifts(
    smoothed: Smoothed,
    prior_step_variance: FloatArray,
    elapsed_days: FloatArray,
    later_store_count: FloatArray,
    drift_per_day: float,
    jumps_per_day: float,
) -> Shifts:
    """Test each interval for a shift, against drift and jumps of single offers.

    `elapsed_days` and `later_store_count`, the stores with rows after the interval, are indexed by (offer, interval).
    Dividing `prior_step_variance` out of the smoother's posterior leaves the likelihood of each step.
    """
    precision = (elapsed_days > 0) / smoothed.step_variance[:, 1:]
    information = np.maximum(precision - 1 / prior_step_variance[:, 1:], 0)
    score = precision * smoothed.step[:, 1:]

    def compute_log_likelihood(added_variance: FloatArray | float) -> FloatArray:
        variance = drift_per_day * elapsed_days + added_variance
        scale = 1 + variance * information
        log_likelihood: FloatArray = (score**2 * variance / scale - np.log(scale)) / 2
        return log_likelihood

    log_jump = np.log(jumps_per_day * elapsed_days + 1e-12) + compute_log_likelihood(JUMP_VARIANCE)
    log_ratio = np.logaddexp(compute_log_likelihood(SHIFT_VARIANCES[:, None, None]), log_jump)
    log_ratio -= np.logaddexp(compute_log_likelihood(0), log_jump)
    prior_odds = SHIFTS_PER_DAY * elapsed_days.max(axis=0, initial=0) / len(SHIFT_VARIANCES)
    log_ratio, log_prior_odds = np.minimum(log_ratio, MAX_OFFER_LOG_RATIO), np.log(prior_odds + 1e-12)
    candidate_log_odds = log_ratio.sum(axis=1) + log_prior_odds
    log_odds = np.logaddexp.reduce(candidate_log_odds, axis=0)
    # Neighbouring intervals explain the same rows, so only the most probable one gets the shift.
    padded = np.pad(log_odds, 1, constant_values=-np.inf)
    is_peak = (log_odds > padded[:-2]) & (log_odds >= padded[2:])
    # One faulty store's increment can make many offers look changed. That counts for `log_odds`, but not here.
    weight = np.interp(later_store_count, CONFIRMING_STORE_COUNTS, (0, 1))
    weighted_log_ratio = np.minimum(log_ratio, weight * log_ratio).sum(axis=1)
    is_confirmed = np.logaddexp.reduce(weighted_log_ratio + log_prior_odds, axis=0) > CONFIRMED_LOG_ODDS
    variance = SHIFT_VARIANCES @ np.exp(candidate_log_odds - log_odds)
    return Shifts(np.where(is_peak, log_odds, -np.inf), variance, is_peak & is_confirmed)
