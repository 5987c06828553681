"""Tracks change that many stores share, from their outcomes against their own predictions."""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.protocol.clock import DAY_S

JUMP_DEVIANCE = 19.0  # A window with a larger deviance passes the jump test.
SUSPECTED_DEVIANCE = 7.0  # After a first alarm, a rise with a larger deviance raises its cell's variance.
MAX_SUSPECTED_VARIANCE = 0.5
JUMP_PSEUDO_COUNT = 2.0  # Added to the observed and the expected redemptions when a jump is sized.
JUMP_WINDOW_REDEMPTIONS = (0.0, 0.4, 1.5, 6.0, 24.0)
LARGE_JUMP = 0.45  # In log rate. A larger jump is excluded from the drift variance, and can raise an alarm.
PRECISE_JUMP_VARIANCE = 0.02
MIN_PRECISE_JUMP_COUNT = 10.0
CERTAIN_JUMP_DEVIANCE = 40.0  # A jump raises the variances of the other cells in its row only from this deviance.
JUMP_VARIANCE_SCALE = 1.5  # The raised variance, over the squared jump.
MAX_VARIANCE_AFTER_JUMP = 0.2
INFORMATION_SHARE_AFTER_JUMP = 0.25  # The share of a step's information that is assumed to postdate a jump in it.
INITIAL_DRIFT_VARIANCE_PER_DAY = 1e-4
INITIAL_WEIGHT_DAYS = 0.5
MEMORY_S = 14 * DAY_S
CORRELATION_S = 2 * DAY_S  # The time constant over which a cell's shifts count as parts of one change.
HALF_WEIGHT_INFORMATION = 80_000.0  # The information in `CORRELATION_S` that gives a cell half weight in the variance.


class DriftFilter:
    """Independent Kalman filters on log rates, with a jump test and one learned random-walk variance."""

    def __init__(self, shape: tuple[int, int]) -> None:
        self.variance = np.zeros(shape)
        self._window_size = np.array(JUMP_WINDOW_REDEMPTIONS)[:, None, None]
        self._window_score, self._window_information = np.zeros((2, len(JUMP_WINDOW_REDEMPTIONS), *shape))
        self._variation = self._observed_days = 0.0
        self._recent_shift, self._recent_information = np.zeros((2, *shape))
        self.rise_deviance = np.zeros(shape)
        """The evidence for a rise that has not passed the jump test yet."""
        self.has_alarm = False
        """Whether the last step had a jump that is both certain and large."""
        self._has_had_alarm = False

    @property
    def drift_variance_per_day(self) -> float:
        total = max(self._variation, 0.0) + INITIAL_WEIGHT_DAYS * INITIAL_DRIFT_VARIANCE_PER_DAY
        return float(total / (self._observed_days + INITIAL_WEIGHT_DAYS))

    def estimate_shift(self, score: FloatArray, information: FloatArray, elapsed_s: float) -> FloatArray:
        """Return the change of each log rate, given its likelihood's `score` and `information` at no change."""
        step_variance = self.drift_variance_per_day * elapsed_s / DAY_S
        predicted = self.variance + step_variance
        deviance, observed, expected = self._test_windows(score, information, predicted)
        is_jump, jump_ratio = deviance > JUMP_DEVIANCE, (observed + JUMP_PSEUDO_COUNT) / (expected + JUMP_PSEUDO_COUNT)
        self.variance = np.where(is_jump, 1 / (observed + JUMP_PSEUDO_COUNT), predicted / (1 + predicted * information))
        shift: FloatArray = np.log(np.where(is_jump, jump_ratio, np.maximum(1 + self.variance * score, 0.05)))
        self._window_score = ~is_jump * (self._window_score - self._window_information * np.expm1(shift))
        self._window_information *= ~is_jump * np.exp(shift)

        self.rise_deviance = deviance * (~is_jump & (observed > expected))
        is_precise = predicted < PRECISE_JUMP_VARIANCE
        is_measured = is_precise & ~(is_jump & (np.abs(shift) > LARGE_JUMP))
        self._measure_variation(is_measured * shift, is_measured * information, elapsed_s)
        # Offers seldom change alone. A higher variance makes the chain probe the others in the same row.
        is_certain_jump = is_precise & (deviance > CERTAIN_JUMP_DEVIANCE) & (expected > MIN_PRECISE_JUMP_COUNT)
        jump_size = np.abs(is_certain_jump * shift).max(axis=1, keepdims=True)
        self.has_alarm = bool(jump_size.max() > LARGE_JUMP)
        jump_variance = np.minimum(JUMP_VARIANCE_SCALE * jump_size**2, MAX_VARIANCE_AFTER_JUMP)
        posterior_variance = jump_variance / (1 + INFORMATION_SHARE_AFTER_JUMP * jump_variance * information)
        self.variance = np.maximum(self.variance, ~is_jump * posterior_variance)
        # A suspected jump, or the part of one that the pseudo-counts held back, is left to probes to confirm.
        unconfirmed = np.log(observed / (expected + 1e-9) + 1e-9) - shift
        # False suspicions cost regret, so this starts only after a first alarm.
        self._has_had_alarm |= self.has_alarm
        is_suspected = self._has_had_alarm & (deviance > SUSPECTED_DEVIANCE) & (unconfirmed > 0)
        self.variance = np.maximum(self.variance, is_suspected * np.minimum(unconfirmed**2, MAX_SUSPECTED_VARIANCE))
        return shift

    def _measure_variation(self, shift: FloatArray, information: FloatArray, elapsed_s: float) -> None:
        """Add one step to the quadratic variation, which estimates the random walk's variance.

        The filter follows one change in many shifts of one sign, so their covariances count as well as their squares.
        Shifts that follow noise have negative covariances, and cancel.
        """
        retention, memory = np.exp(-elapsed_s / CORRELATION_S), np.exp(-elapsed_s / MEMORY_S)
        earlier_shift = retention * self._recent_shift
        self._recent_shift = earlier_shift + shift
        self._recent_information = retention * self._recent_information + information
        weight = self._recent_information / (self._recent_information + HALF_WEIGHT_INFORMATION)
        variation = self._recent_shift**2 - earlier_shift**2
        self._variation = memory * self._variation + (weight * variation).sum()
        self._observed_days = memory * self._observed_days + weight.sum() * elapsed_s / DAY_S

    def _test_windows(
        self, score: FloatArray, information: FloatArray, predicted_variance: FloatArray
    ) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return the deviance and the observed and expected redemptions of the most significant recent window."""
        retention = np.minimum(np.maximum(self._window_size - information, 0) / (self._window_information + 1e-9), 1)
        self._window_score = retention * self._window_score + score
        self._window_information = expected = retention * self._window_information + information
        ratio = np.maximum(1 + self._window_score / (expected + 1e-9), 0.05)
        deviance = 2 * expected * (ratio * np.log(ratio) - ratio + 1) / (1 + predicted_variance * expected)
        window = deviance.argmax(axis=0)
        return deviance.max(axis=0), window.choose(ratio * expected), window.choose(expected)
