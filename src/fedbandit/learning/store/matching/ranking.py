"""The decision path for checkouts with match levels. A score is an offer's value, index and factor for the level.

Invariant: an offer's scores in `_pairs` are those of its counters at most one batch ago, and of all of its redemptions.
"""

from bisect import bisect_left, insort
from collections.abc import Collection, Mapping
from itertools import islice

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.store.index import compute_index
from fedbandit.learning.store.ranking import Ranking
from fedbandit.learning.store.state import INDEX_ROW_COUNT, NEW_COUNT, NEW_REDEEMED, PENDING, RISE_RATE, TRIALS

BATCH_GROWTH = 0.02
_Pair = tuple[float, int, str, int]
"""An offer at one level: its negated score and column, its ID and the level."""
_NO_PAIR = 0.0, 1, "", 0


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
        self._levels: set[int] = set()
        """Those that checkouts have had, and 0. The first checkout with levels fills it, so other stores do not pay."""
        self._pairs: dict[str, dict[int, _Pair]] = {}
        """By active offer and level."""
        self._orders: tuple[list[_Pair], list[_Pair]] = [], []
        """The pairs of level 0 and those of the other levels, each best first."""
        self._other_bound = 0.0
        """At least every score at level 0 and at the levels outside `_levels`."""

    def select_matched_offer(self, match_levels: Mapping[str, int], offer_ids: Collection[str] | None) -> str | None:
        """Return the active offer with the highest score among `offer_ids`. An absent offer has level 0."""
        while True:
            if not (offer_id := self._find_best_pair(match_levels, offer_ids)[2]):
                return None
            column = self.columns[offer_id]
            if self._counters[column][NEW_COUNT] <= self._batch_ends[column]:
                return offer_id
            self._update_scores(column)  # Decisions without levels have lowered its index.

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
        if self._levels and self._values[column]:
            self._update_scores(column)

    def add_redemption(self, column: int) -> None:
        super().add_redemption(column)
        if self._levels and self._values[column]:
            self._update_scores(column)

    def score_levels(self, offer_ids: list[str]) -> FloatArray:
        """Return the scores of these active offers, by offer and level."""
        columns = [self.columns[offer_id] for offer_id in offer_ids]
        table = np.array([self._counters[column] for column in columns]).reshape(len(columns), INDEX_ROW_COUNT)
        indexes = np.take(self._values, columns) * compute_index(*table.T, self._parameters)  # type: ignore[call-arg]
        scores: FloatArray = (self._factors[:, columns] * indexes).T
        return scores

    def _find_best_pair(self, match_levels: Mapping[str, int], offer_ids: Collection[str] | None) -> _Pair:
        """It takes time in proportion to the matches and the ineligible offers, and usually much less."""
        get_level, pairs, best = match_levels.get, self._pairs, None
        has_few_offers = offer_ids is not None and 4 * len(offer_ids) < len(pairs)
        for pair in islice(self._orders[1], 0 if has_few_offers else 2 * len(match_levels)):
            if get_level(pair[2]) == pair[3] and (offer_ids is None or pair[2] in offer_ids):
                if -pair[0] > self._other_bound:
                    return pair
                best = pair
                break
        if not (self._levels and self._levels.issuperset(match_levels.values())):
            self._list_pairs({0, *self._levels, *match_levels.values()})
            return self._find_best_pair(match_levels, offer_ids)
        if offer_ids is not None and has_few_offers:
            return min([pairs[each][get_level(each, 0)] for each in offer_ids if each in pairs], default=_NO_PAIR)
        if best is None:
            matches = (each for each in match_levels if each in pairs and (offer_ids is None or each in offer_ids))
            best = min([pairs[each][match_levels[each]] for each in matches], default=_NO_PAIR)
        for pair in self._orders[0]:
            if pair[0] > best[0]:
                break
            if not get_level(pair[2]) and (offer_ids is None or pair[2] in offer_ids):
                return min(pair, best)
        return best

    def _list_pairs(self, levels: set[int]) -> None:
        offer_ids = [offer_id for offer_id, value in zip(self._offer_ids, self._values, strict=True) if value]
        table = self.score_levels(offer_ids)
        self._levels, self._pairs = (
            levels,
            {
                offer_id: {level: (-scores[level], -self.columns[offer_id], offer_id, level) for level in levels}
                for offer_id, scores in zip(offer_ids, table.tolist(), strict=True)
            },
        )
        pairs = sorted(pair for each in self._pairs.values() for pair in each.values())
        self._orders = [each for each in pairs if not each[3]], [each for each in pairs if each[3]]
        other_levels = [level for level in range(len(self._factors)) if not level or level not in levels]
        self._other_bound = float(table[:, other_levels].max(initial=0.0))
        self._other_factors: list[float] = self._factors[other_levels].max(axis=0).tolist()
        self._column_factors: list[list[float]] = self._factors.T.tolist()

    def _update_scores(self, column: int) -> None:
        counters, offer_id = self._counters[column], self._offer_ids[column]
        count = counters[NEW_COUNT]
        self._batch_ends[column] = count + compute_batch_exposure(
            count, counters[NEW_REDEEMED], counters[TRIALS], counters[PENDING], counters[RISE_RATE], BATCH_GROWTH
        )
        if not self._levels:
            return
        index = self._values[column] * compute_index(*counters, self._parameters)  # type: ignore[call-arg, arg-type]
        pairs, factors = self._pairs[offer_id], self._column_factors[column]
        self._other_bound = max(self._other_bound, index * self._other_factors[column])
        for level, pair in pairs.items():
            order = self._orders[level > 0]
            del order[bisect_left(order, pair)]
            pairs[level] = pair = -index * factors[level], -column, offer_id, level
            insort(order, pair)
