"""The odds that a cell has switched its state, from the recent hit rates of tests, and the search for more."""

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.simulation.learners.centralized.cells import RISE
from fedbandit.simulation.learners.centralized.columns import move_columns

PRIOR_ODDS = np.array([3e-5, 2e-3, 0.7, 0.05])[:, None]
"""By kind of switch."""
PRIOR_COUNTS = np.array([0.01, 0.05, 1.0, 0.5])[:, None]
SEGMENT_PRIOR_COUNT = 0.2
CHAIN_WEIGHT = 0.3
MEMORY_DAYS = 1.0
RELAXATION_DAYS = 3.0
"""The time constant with which a cell's likelihood ratios return to 1."""
NICHE_SHARE, NICHE_PROBABILITY = 0.02, 0.01
"""The share of the stores in a typical niche, and the probability that an offer has one."""
NICHE_SPREAD = 0.012
"""Stores whose variance is far below this are unlikely to have niches."""
RISE_HAZARD_PER_DAY = 2e-4
"""That an offer becomes the best for many stores."""
FOLLOW_UP_COUNT = 6.0
"""Until an offer has risen in this many stores, each of them orders the tests that should find one more."""


class Switches:
    """`counts` and `tested_mass` are by kind of switch, segment and offer."""

    def __init__(self, segment_count: int) -> None:
        self.counts, self.tested_mass = np.zeros((2, len(PRIOR_ODDS), segment_count, 0))
        self._niche_test_counts, self._seen_rise_counts = np.zeros((2, 0))

    def select_columns(self, sources: IndexArray) -> None:
        self.counts, self.tested_mass, self._niche_test_counts, self._seen_rise_counts = (
            move_columns(each, sources)
            for each in (self.counts, self.tested_mass, self._niche_test_counts, self._seen_rise_counts)
        )

    def forget(self, elapsed_days: float) -> None:
        for each in (self.counts, self.tested_mass, self._seen_rise_counts):
            each *= np.exp(-elapsed_days / MEMORY_DAYS)

    def _estimate_chain_odds(self) -> FloatArray:
        mass = np.maximum(self.tested_mass.sum(axis=1), 0.0)
        return np.asarray((self.counts.sum(axis=1) + PRIOR_COUNTS) / (mass + PRIOR_COUNTS / PRIOR_ODDS))

    def estimate_odds(self) -> FloatArray:
        chain_odds = self._estimate_chain_odds()[:, None]
        odds = (self.counts + SEGMENT_PRIOR_COUNT) / (
            np.maximum(self.tested_mass, 0) + SEGMENT_PRIOR_COUNT / chain_odds
        )
        return np.asarray(np.minimum(CHAIN_WEIGHT * chain_odds + (1 - CHAIN_WEIGHT) * odds, 1.0))

    def plan_tests(
        self, redemptions_per_day: float, remaining_days: FloatArray, spread: float, progress: float, days: float
    ) -> FloatArray:
        """Return, by offer, the expected number of stores that should test for a rise. A test costs one redemption.

        `redemptions_per_day` is the chain's, and `progress` the share of the search for niches that is due.
        """
        plausibility = 1 / (1 + (NICHE_SPREAD / spread) ** 4)
        niche_gain = NICHE_PROBABILITY * NICHE_SHARE * 0.5 * redemptions_per_day * remaining_days
        niche_counts = np.maximum(
            plausibility * progress * np.log1p(niche_gain * NICHE_SHARE) / NICHE_SHARE - self._niche_test_counts, 0
        )
        self._niche_test_counts += niche_counts
        tests_per_day = np.sqrt((0.02 + plausibility) * RISE_HAZARD_PER_DAY * 0.2 * redemptions_per_day)
        rise_counts = self.counts[RISE].sum(axis=0)
        new_rise_counts, self._seen_rise_counts = np.maximum(rise_counts - self._seen_rise_counts, 0), rise_counts
        follow_up_counts = (rise_counts < FOLLOW_UP_COUNT) * new_rise_counts * 1.5 / NICHE_SHARE
        return np.asarray(niche_counts + follow_up_counts + tests_per_day * days * (remaining_days * tests_per_day > 3))
