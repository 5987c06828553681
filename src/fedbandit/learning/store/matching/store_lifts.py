"""One store's evidence on lifts between two refreshes."""

from collections.abc import Iterable, Mapping

import numpy as np

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.store.matching import parameters
from fedbandit.learning.store.matching import state as layout
from fedbandit.learning.store.matching.refresh import end_offers
from fedbandit.learning.store.matching.state import MatchState


class StoreLifts:
    """`level` is below `MATCH_LEVEL_COUNT`, and `column` is one of the learner's.

    Attributes:
        new_matched_count: The decisions with levels that are not in the state's totals yet.
        sample_countdown: The owner lowers it with each checkout that has levels, and calls `add_sample` at 0.
    """

    def __init__(self, state: MatchState) -> None:
        self.new_matched_count, self.sample_countdown, self._sample_count = 0, 1, 0
        self.set_state(state)

    @property
    def is_used(self) -> bool:
        """Whether the store has ever passed levels. Before that, nothing is fitted or saved."""
        return self.new_matched_count > 0 or bool(self._state.totals[layout.MATCHED_COUNT, 0] > 0)

    def get_state(self) -> MatchState:
        self._state.totals[layout.MATCHED_COUNT] += self.new_matched_count
        self.new_matched_count = 0
        return self._state

    def get_lifts(self) -> FloatArray:
        """Return them by level and column."""
        return np.asarray(self._state.cells[layout.LIFT, 0], float)

    def set_state(self, state: MatchState) -> None:
        """A memory view reads and writes one cell three times as fast as an array."""
        self._state, self._column_count = state, state.cells.shape[-1]
        rows = [row.reshape(-1).data for row in state.cells]
        self._samples, self._decisions, _, self._redeemed, self._lifts, *_ = rows

    def set_offers(self, sources: IntArray, ended_columns: list[int], has_new_offers: bool) -> None:
        """`sources` has each column's previous one, or -1. `ended_columns` are previous ones too."""
        if ended_columns and self.is_used:
            end_offers(self._state, np.array(ended_columns), parameters.MATCHING)
        self.set_state(self._state.select_columns(sources))
        if has_new_offers:
            self.sample_countdown, self._sample_count = 1, 0

    def add_sample(self, match_levels: Mapping[str, int], offer_ids: Iterable[str], columns: Mapping[str, int]) -> None:
        """Count a checkout's level for each of `offer_ids`."""
        samples, column_count, get_level = self._samples, self._column_count, match_levels.get
        for offer_id in offer_ids:
            samples[get_level(offer_id, 0) * column_count + columns[offer_id]] += 1
        self._sample_count += 1
        self.new_matched_count = max(self.new_matched_count, 1)  # `is_used` must not depend on eligibility.
        self.sample_countdown = 1 if self._sample_count < layout.FULL_SAMPLE_COUNT else layout.SAMPLE_INTERVAL

    def add_decision(self, level: int, column: int) -> float:
        """Return its lift."""
        cell = level * self._column_count + column
        self._decisions[cell] += 1
        self.new_matched_count += 1
        lift: float = self._lifts[cell]
        return lift

    def remove_decision(self, level: int, column: int) -> float:
        """Return its lift, with which every refresh has rescaled the offer's exposure."""
        cell = level * self._column_count + column
        self._decisions[cell] = max(self._decisions[cell] - 1, 0)
        lift: float = self._lifts[cell]
        return lift

    def add_redemption(self, level: int, column: int) -> None:
        cell = level * self._column_count + column
        if self._decisions[cell] > 0:  # Otherwise `end_offers` has removed its decision.
            self._redeemed[cell] += 1
