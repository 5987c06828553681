"""Tracks change that many stores share, from their outcomes against their own predictions."""

import numpy as np

from fedbandit.learning.prior import DAY_S, FloatArray

JUMP_DEVIANCE = 20.0
JUMP_WINDOW_REDEMPTIONS = 4.0
INITIAL_DRIFT_VARIANCE_PER_DAY = 1e-4
INITIAL_WEIGHT_DAYS = 0.5
MEMORY_S = 14 * DAY_S
PRECISE_VARIANCE = 1e-3


class DriftFilter:
    """Independent Kalman filters on log rates, with a jump test and one learned random-walk variance."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        self.variance = np.zeros(shape)
        self._window_score, self._window_information = np.zeros(shape), np.zeros(shape)
        self._variation = self._observed_days = 0.0

    @property
    def drift_variance_per_day(self) -> float:
        total = max(self._variation, 0.0) + INITIAL_WEIGHT_DAYS * INITIAL_DRIFT_VARIANCE_PER_DAY
        return total / (self._observed_days + INITIAL_WEIGHT_DAYS)

    def estimate_shift(self, score: FloatArray, information: FloatArray, elapsed_s: float) -> FloatArray:
        """Return the change of each log rate, given its likelihood's `score` and `information` at no change."""
        retention = np.minimum(
            np.maximum(JUMP_WINDOW_REDEMPTIONS - information, 0) / (self._window_information + 1e-9), 1
        )
        self._window_score = retention * self._window_score + score
        self._window_information = retention * self._window_information + information
        previous = self.variance
        predicted = previous + self.drift_variance_per_day * elapsed_s / DAY_S

        ratio = np.maximum(1 + self._window_score / (self._window_information + 1e-9), 0.05)
        deviance = 2 * self._window_information * (ratio * np.log(ratio) - ratio + 1)
        is_jump = deviance > JUMP_DEVIANCE * (1 + predicted * self._window_information)
        self.variance = np.where(
            is_jump, 1 / (self._window_information * ratio + 1), predicted / (1 + predicted * information)
        )
        shift: FloatArray = np.log(np.where(is_jump, ratio, np.maximum(1 + self.variance * score, 0.05)))
        self._window_score = np.where(is_jump, 0.0, self._window_score - self._window_information * shift)

        # Cells that are tracked precisely show their quadratic variation, which estimates the random walk's variance.
        weight = (information > 0) / (1 + 1 / (PRECISE_VARIANCE * information + 1e-9))
        memory = np.exp(-elapsed_s / MEMORY_S)
        expected = self.drift_variance_per_day * elapsed_s / DAY_S
        variation = np.minimum(shift**2, 0.25) + np.where(is_jump, 0.0, self.variance - predicted + expected)
        self._variation = memory * self._variation + float((weight * variation).sum())
        self._observed_days = memory * self._observed_days + float(weight.sum()) * elapsed_s / DAY_S
        return shift
