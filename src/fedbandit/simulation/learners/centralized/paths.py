"""Change over time that many stores share, from their outcomes against their own predictions."""

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.simulation.learners.centralized.columns import move_columns

DRIFT_VARIANCES_PER_DAY = np.array([1e-6, 1e-4, 1e-3, 5e-3, 3e-2])
DRIFT_PROBABILITIES = np.array([0.4, 0.25, 0.2, 0.12, 0.03])
DRIFT_SWITCHES_PER_DAY = 0.02
SHOCK_VARIANCES = np.array([0.0, 0.002, 0.015, 0.1])
"""A shock moves all cells of one row at once. The first entry stands for none."""
SHOCK_PRIOR_COUNT, SHOCK_PRIOR_DAYS = 0.01, 1.0
JUMP_VARIANCE, JUMP_HAZARD_PER_DAY = 1.0, 0.002
"""A jump moves one cell."""
INITIAL_STORE_DRIFT_PER_DAY = 3e-5
STORE_DRIFT_INTERVAL_DAYS, STORE_DRIFT_GAIN, MIN_LAG_INFORMATION = 0.2, 8.0, 200.0


def _normalize(log_weights: FloatArray, axis: int = 0) -> tuple[FloatArray, FloatArray]:
    """Return the probabilities, and the logarithm of the weights' sum."""
    top = log_weights.max(axis=axis, keepdims=True)
    weights = np.exp(log_weights - top)
    total = weights.sum(axis=axis, keepdims=True)
    return weights / total, (np.log(total) + top).squeeze(axis)


class PathFilter:
    """A bank of Kalman filters on log rates, one for each drift variance, mixed over shocks and jumps in each round."""

    def __init__(self, row_count: int, column_count: int) -> None:
        self._offset, self._variance = np.zeros((2, len(DRIFT_VARIANCES_PER_DAY), row_count, column_count))
        self._weights = DRIFT_PROBABILITIES
        self._shock_counts, self._row_days = np.full(len(SHOCK_VARIANCES) - 1, SHOCK_PRIOR_COUNT), SHOCK_PRIOR_DAYS

    @property
    def variance(self) -> FloatArray:
        return np.tensordot(self._weights, self._variance + self._offset**2, 1)

    @property
    def drift_per_day(self) -> float:
        shock_variance = self._shock_counts @ SHOCK_VARIANCES[1:] / self._row_days
        return float(np.exp(self._weights @ np.log(DRIFT_VARIANCES_PER_DAY)) + shock_variance)

    def select_columns(self, sources: IndexArray) -> None:
        """Fill each column from its entry in `sources`, or start it anew if that is -1."""
        self._offset, self._variance = (move_columns(each, sources) for each in (self._offset, self._variance))

    def estimate_shift(self, score: FloatArray, information: FloatArray, elapsed_days: float) -> FloatArray:
        """Return the change of each log rate, given its likelihood's `score` and `information` at no change."""
        observed, expected = np.maximum(information + score, 0.0), information * np.exp(self._offset)
        deviance = 2 * (observed * np.log((observed + 1e-12) / (expected + 1e-12)) - observed + expected)
        count = (observed + expected) / 2
        # The axes are jump, shock, drift, row and column.
        predicted = self._variance + 1e-9 + elapsed_days * DRIFT_VARIANCES_PER_DAY[:, None, None]
        predicted = predicted + np.add.outer([0.0, JUMP_VARIANCE], SHOCK_VARIANCES)[..., None, None, None]
        damping = 1 / (1 + predicted * count)
        log_likelihood = 0.5 * (np.log(damping) - deviance * damping)
        log_likelihood[1] += np.log(JUMP_HAZARD_PER_DAY * elapsed_days + 1e-12)
        jump_weights, log_likelihood = _normalize(log_likelihood)
        shock_odds = np.append(1.0, self._shock_counts / self._row_days * elapsed_days + 1e-12)
        shock_weights, log_likelihood = _normalize(
            log_likelihood.sum(axis=-1) + np.log(shock_odds / shock_odds.sum())[:, None, None]
        )
        weights = jump_weights * shock_weights[..., None]
        shift = np.log((1 + predicted * observed) / (1 + predicted * expected))
        mean_shift = (weights * shift).sum(axis=(0, 1))
        self._variance = (weights * (predicted * damping + (shift - mean_shift) ** 2)).sum(axis=(0, 1))
        switch_share = -np.expm1(-DRIFT_SWITCHES_PER_DAY * elapsed_days)
        prior_weights = (1 - switch_share) * self._weights + switch_share * DRIFT_PROBABILITIES
        self._weights = _normalize(np.log(prior_weights + 1e-30) + log_likelihood.sum(axis=-1))[0]
        self._shock_counts += (self._weights @ shock_weights[1:]).mean(axis=-1)
        self._row_days += elapsed_days
        self._offset += mean_shift
        total_shift = np.tensordot(self._weights, self._offset, 1)
        self._offset -= total_shift
        return total_shift


class Paths:
    """The sum of the changes that are common to all offers, to one offer, and to one offer in one segment."""

    COMMON_RESIDUAL_VARIANCE = 0.01
    """Bounds one offer's weight in the change that is common to all."""

    def __init__(self, segment_count: int) -> None:
        self.log_path = np.zeros((segment_count, 0))
        self.common, self.offer, self.segment = PathFilter(1, 1), PathFilter(1, 0), PathFilter(segment_count, 0)
        self.store_drift_per_day, self._lag_sums = INITIAL_STORE_DRIFT_PER_DAY, np.zeros(3)

    def update_store_drift(self, lag_product: float, lag_information: float, elapsed_days: float) -> None:
        """A cell's successive innovations are correlated if its drift is underestimated, and anticorrelated if over."""
        self._lag_sums += lag_product, lag_information, elapsed_days
        product, information, days = self._lag_sums
        if days >= STORE_DRIFT_INTERVAL_DAYS * (1 if information >= MIN_LAG_INFORMATION else 10):
            factor = np.clip(0.9 + STORE_DRIFT_GAIN * product / (information + MIN_LAG_INFORMATION), 0.5, 2.0)
            self.store_drift_per_day = float(np.clip(factor * self.store_drift_per_day, 3e-6, 0.006))
            self._lag_sums[:] = 0.0

    def select_columns(self, sources: IndexArray) -> None:
        self.log_path = move_columns(self.log_path, sources)
        self.offer.select_columns(sources)
        self.segment.select_columns(sources)

    def update(
        self, sums: FloatArray, chain_variance: FloatArray, own_variance: FloatArray, elapsed_days: float
    ) -> FloatArray:
        """Return the shift. `sums` has the first five rows of `Round.sums`, and the variances are the static means'."""
        total_shift = np.zeros(self.log_path.shape)
        score, information = _remove_prior_error(sums.sum(axis=1, keepdims=True), chain_variance)
        weight = 1 / (1 + self.COMMON_RESIDUAL_VARIANCE * information)
        common_score, common_information = ((weight * each).sum(axis=1, keepdims=True) for each in (score, information))
        total_shift += (shift := self.common.estimate_shift(common_score, common_information, elapsed_days))
        score, information = score - information * np.expm1(shift), information * np.exp(shift)
        total_shift += self.offer.estimate_shift(score, information, elapsed_days)
        if len(total_shift) > 1:
            score, information = _remove_prior_error(sums, chain_variance + own_variance)
            score, information = score - information * np.expm1(total_shift), information * np.exp(total_shift)
            total_shift += self.segment.estimate_shift(score, information, elapsed_days)
        self.log_path += total_shift
        return total_shift


def _remove_prior_error(sums: FloatArray, variance: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the score and the information of a change, with an error of the prior integrated out.

    A change moves every cell's outcomes. An error of the prior moves them only as far as the prediction rests on it.
    """
    score, information, prior_score, cross_information, prior_information = sums
    gain = cross_information / (1 / variance + prior_information)
    return score - gain * prior_score, np.maximum(information - gain * cross_information, 0.0)
