"""The factor by which each match level multiplies an offer's rate, from the whole chain's outcomes.

Model: log rate[k, l] = level[l] + offer[k] + interaction[k, l], with Gaussian terms. Arrays are by level and offer.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray, IntArray
from fedbandit.simulation.learners.centralized.columns import move_columns
from fedbandit.simulation.learners.centralized.delays import Cohorts
from fedbandit.simulation.learners.centralized.hierarchy import DEFAULT_RATE, OFFER_VARIANCE
from fedbandit.simulation.workload import MATCH_LEVEL_COUNT

LEVEL_VARIANCE, INTERACTION_VARIANCE = 2.0, 0.08
ITERATION_COUNT = 3
PRIOR_DECISION_COUNT = 100.0
OPTIMISM, RANDOMIZATION = 0.5, 0.7
"""The mean and the deviation of the z-score with which a context explores an uncertain rate."""
_IDENTITY = np.eye(MATCH_LEVEL_COUNT)
_COVARIANCE = OFFER_VARIANCE + INTERACTION_VARIANCE * _IDENTITY


class Lifts:
    """A lift's scale keeps the exposure that the stores have already recorded right on average."""

    def __init__(self) -> None:
        self.cohorts = Cohorts(MATCH_LEVEL_COUNT)
        self.counts, self.redeemed, self._deviation = np.zeros((3, MATCH_LEVEL_COUNT, 0))
        self._recorded_exposure = np.zeros(0)
        self._level_means = np.full(MATCH_LEVEL_COUNT, np.log(DEFAULT_RATE))
        self._precision, self._weighted_mean = _IDENTITY / LEVEL_VARIANCE, self._level_means / LEVEL_VARIANCE
        """Of the levels' means, given the offers that have ended."""
        self._offer_precision, self._offer_score = np.zeros((0, *_IDENTITY.shape)), np.zeros((0, MATCH_LEVEL_COUNT))
        self._lifts = self.counts

    def select_columns(self, sources: IndexArray) -> None:
        has_ended = ~np.isin(np.arange(len(self._offer_score)), sources)
        self._precision = self._precision + self._offer_precision[has_ended].sum(axis=0)
        self._weighted_mean = self._weighted_mean + self._offer_score[has_ended].sum(axis=0)
        self.cohorts.select_columns(sources)
        self.counts, self.redeemed, self._deviation, self._recorded_exposure = (
            move_columns(each, sources)
            for each in (self.counts, self.redeemed, self._deviation, self._recorded_exposure)
        )

    def add_decisions(self, counts: FloatArray) -> None:
        self.counts += counts
        self._recorded_exposure += (counts * self._lifts).sum(axis=0)

    def estimate_lifts(
        self, exposure: FloatArray, match: IntArray, rng: np.random.Generator
    ) -> tuple[FloatArray, FloatArray]:
        """Return, by context and offer, the lifts and their optimistic draws. `exposure` is the matured `counts`."""
        log_rate = self._level_means + self._deviation.T
        for _ in range(ITERATION_COUNT):
            expected = exposure.T * np.exp(log_rate)
            gain = np.linalg.inv(_IDENTITY + expected[..., None] * _COVARIANCE)
            self._offer_precision = gain * expected[:, None]
            self._offer_score = np.einsum("kij,kj->ki", gain, expected * (log_rate - 1) + self.redeemed.T)
            level_covariance = np.linalg.inv(self._precision + self._offer_precision.sum(axis=0))
            self._level_means = level_covariance @ (self._weighted_mean + self._offer_score.sum(axis=0))
            target = self._level_means + (self._offer_score - self._offer_precision @ self._level_means) @ _COVARIANCE
            log_rate += np.clip(target - log_rate, -0.7, 0.7)
        self._deviation, rate = (log_rate - self._level_means).T, np.exp(log_rate.T)
        frequency = (match[:, None] == np.arange(MATCH_LEVEL_COUNT)[:, None]).mean(axis=0)
        total = ((self.counts + PRIOR_DECISION_COUNT * frequency) * rate).sum(axis=0)
        self._lifts = rate * (self._recorded_exposure + PRIOR_DECISION_COUNT) / total
        # Pending decisions count, so that exploration waits for their outcomes.
        information = (self.counts * rate).T[..., None] * _IDENTITY
        variance = np.einsum("kll->lk", np.linalg.inv(np.linalg.inv(_COVARIANCE + level_covariance) + information))
        cells = match, np.arange(match.shape[1])
        z_score = rng.normal(OPTIMISM, RANDOMIZATION, match.shape)
        return self._lifts[cells], self._lifts[cells] * np.exp(z_score * np.sqrt(variance[cells]))
