"""The decision path for checkouts with match levels. A score is an offer's value, index and factor for the level.

Invariant: an offer's `_scores` are those of its counters at most one batch ago, and of all of its redemptions.
"""

from collections.abc import Collection, Mapping

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.store.index import compute_index
from fedbandit.learning.store.ranking import Ranking
from fedbandit.learning.store.state import INDEX_ROW_COUNT, NEW_COUNT, NEW_REDEEMED, PENDING, RISE_RATE, TRIALS

BATCH_GROWTH = 0.02
_BOUND_SLACK = 1.1  # Lets most redemptions leave the order of the candidates as it is.
_Candidate = tuple[float, str, list[float], int]
"""An upper bound on an offer's scores, its ID, its score for each level, and its column."""


def compute_batch_exposure(
    new_count: float, new_redeemed: float, trials: float, pending_count: float, rise_rate: float, growth: float
) -> float:
    """Return an exposure that changes an offer's index little.

    The odds of a rise or a fall change by a factor of e in about one expected redemption.
    """
    return growth * min(trials + new_count + pending_count, 25 * (1.0 + new_redeemed) / rise_rate)


class MatchedRanking(Ranking):
    """`factors` multiply the indexes, by level and column."""

    def __init__(self, offer_ids: list[str], table: FloatArray, values: FloatArray, factors: FloatArray) -> None:
        super().__init__(offer_ids, table, values)
        self._factors = factors
        self._batch_ends = [0.0] * len(offer_ids)
        """The `NEW_COUNT` up to which an offer's index is taken as unchanged."""
        self._candidates: dict[str, _Candidate] = {}
        self._order: list[_Candidate] = []
        """By descending bound. The first checkout with levels fills it, so other stores do not pay for it."""

    def select_matched_offer(self, match_levels: Mapping[str, int], offer_ids: Collection[str] | None) -> str | None:
        """Return the active offer with the highest score among `offer_ids`. An absent offer has level 0."""
        order, get_level = self._order or self._list_candidates(), match_levels.get
        if offer_ids is not None and 4 * len(offer_ids) < len(order):
            order = sorted(filter(None, map(self._candidates.get, offer_ids)), reverse=True)
        while True:
            best_id, best_score, best_column = None, 0.0, 0
            for bound, offer_id, scores, column in order:
                if bound <= best_score:
                    break
                if scores[get_level(offer_id, 0)] > best_score and (offer_ids is None or offer_id in offer_ids):
                    best_id, best_score, best_column = offer_id, scores[get_level(offer_id, 0)], column
            if best_id is None or self._counters[best_column][NEW_COUNT] <= self._batch_ends[best_column]:
                return best_id
            self._update_scores(best_column)  # Decisions without levels have lowered its index.

    def add_exposure(self, column: int, lift: float) -> None:
        """Register a decision with levels."""
        counters = self._counters[column]
        counters[NEW_COUNT] += lift
        if counters[NEW_COUNT] > self._batch_ends[column] and self._values[column]:
            self._update_scores(column)
            if column == self._leader:
                self._verify_leader(counters)
            else:
                self._update_follower(column)

    def remove_decision(self, column: int, lift: float = 1.0) -> None:
        super().remove_decision(column, lift)
        if self._order and self._values[column]:
            self._update_scores(column)

    def add_redemption(self, column: int) -> None:
        super().add_redemption(column)
        if self._order and self._values[column]:
            self._update_scores(column)

    def score_levels(self, offer_ids: list[str]) -> FloatArray:
        """Return the scores of these active offers, by offer and level."""
        columns = [self.columns[offer_id] for offer_id in offer_ids]
        table = np.array([self._counters[column] for column in columns]).reshape(len(columns), INDEX_ROW_COUNT)
        indexes = np.take(self._values, columns) * compute_index(*table.T, self._parameters)  # type: ignore[call-arg]
        scores: FloatArray = (self._factors[:, columns] * indexes).T
        return scores

    def _list_candidates(self) -> list[_Candidate]:
        offer_ids = [offer_id for offer_id, value in zip(self._offer_ids, self._values, strict=True) if value]
        for offer_id, scores in zip(offer_ids, self.score_levels(offer_ids).tolist(), strict=True):
            self._candidates[offer_id] = _BOUND_SLACK * max(scores), offer_id, scores, self.columns[offer_id]
        self._order = sorted(self._candidates.values(), reverse=True)
        self._column_factors: list[list[float]] = self._factors.T.tolist()
        return self._order

    def _update_scores(self, column: int) -> None:
        counters, offer_id = self._counters[column], self._offer_ids[column]
        count = counters[NEW_COUNT]
        self._batch_ends[column] = count + compute_batch_exposure(
            count, counters[NEW_REDEEMED], counters[TRIALS], counters[PENDING], counters[RISE_RATE], BATCH_GROWTH
        )
        if not self._order:
            return
        index = self._values[column] * compute_index(*counters, self._parameters)  # type: ignore[call-arg, arg-type]
        bound, _, scores, _ = self._candidates[offer_id]
        scores[:] = [index * factor for factor in self._column_factors[column]]
        if not bound / _BOUND_SLACK**3 < max(scores) <= bound:
            self._candidates[offer_id] = _BOUND_SLACK * max(scores), offer_id, scores, column
            self._order[:] = sorted(self._candidates.values(), reverse=True)
