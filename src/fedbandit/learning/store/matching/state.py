"""Array layout of the evidence on lifts. It has the same size whatever levels a store has seen."""

from typing import NamedTuple, Self

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.store.likelihood import TINY, sum_offers
from fedbandit.learning.store.matching import parameters
from fedbandit.learning.store.state import Table

# Rows of `MatchState.cells`. The first four are exponentially weighted counts.
SAMPLE_COUNT = 0  # Sampled checkouts with this level for this offer, whichever offer they got.
DECISION_COUNT = 1
MATURE_COUNT = 2  # The expected number of decisions whose redemption would have been reported.
REDEEMED = 3
LIFT = 4  # What a decision adds to the offer's exposure.
VIEW_RATE = 5  # With VIEW_VARIANCE, the offer's prior at its last refresh, which is the same for all levels.
VIEW_VARIANCE = 6
CELL_ROW_COUNT = 7

# Rows of `MatchState.totals`.
MATCHED_COUNT = 0  # Decisions with levels, exponentially weighted.
CHECKOUT_COUNT = 1
SLOPE_PRECISION = 2  # With SLOPE_SCORE, the evidence on the slope of `means`.
SLOPE_SCORE = 3
TOTAL_ROW_COUNT = 4

FULL_SAMPLE_COUNT = 1000
SAMPLE_INTERVAL = 32
"""After an offer starts, that many checkouts are sampled, and then one in this many."""
_POOLED_SAMPLE_COUNT = 4.0  # The samples that the shares over all offers stand for in one offer's.
_MIN_SAMPLE_COUNT = 1e-3


def compute_level_shares(cells: Table) -> Table:
    """Return each level's share of an offer's checkouts, by store, level and offer."""
    pooled = sum_offers(cells[SAMPLE_COUNT]) + _MIN_SAMPLE_COUNT
    samples = cells[SAMPLE_COUNT] + pooled * (_POOLED_SAMPLE_COUNT / pooled.sum(axis=1, keepdims=True))
    shares: Table = samples / samples.sum(axis=1, keepdims=True)
    return shares


class MatchState(NamedTuple):
    """
    Attributes:
        cells: By row, store, level and offer.
        ended_forms: By hypothesis and store, the quadratic form of `fit` for the offers that have ended.
        totals: By row and store.
    """

    cells: Table
    ended_forms: FloatArray
    totals: FloatArray

    @classmethod
    def create(cls, store_count: int, level_count: int, dtype: type[np.floating] = np.float64) -> Self:
        """Return a state without offers."""
        hypothesis_count = len(parameters.MATCHING.hypotheses)
        return cls(
            np.zeros((CELL_ROW_COUNT, store_count, level_count, 0), dtype),
            np.zeros((hypothesis_count, store_count, level_count + 2, level_count + 2)),
            np.zeros((TOTAL_ROW_COUNT, store_count)),
        )

    def compute_matched_shares(self) -> FloatArray:
        """Return each store's share of checkouts with levels."""
        matched_count, checkout_count = self.totals[:SLOPE_PRECISION]
        shares: FloatArray = matched_count / (np.maximum(checkout_count, matched_count) + TINY)
        return shares

    def select_columns(self, sources: IndexArray) -> Self:
        """Return the state with the offers in the columns `sources`. The source -1 is a new offer."""
        new_column = np.zeros((*self.cells.shape[:-1], 1), self.cells.dtype)
        new_column[LIFT:] = 1.0
        return self._replace(cells=np.concatenate([self.cells, new_column], axis=-1).take(sources, axis=-1))
