"""The decision path for checkouts with match levels. A score is an offer's value, index and factor for the level.

Invariants:
- An offer's entry in `_scored_indexes` is that of its counters at most one batch ago, and of all of its redemptions.
- Each of `_orders` has exactly the pairs up to its entry in `_last_pairs`.
"""

from bisect import bisect_left, insort
from collections.abc import Collection, Iterable, Mapping
from itertools import islice

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.store.index import compute_index
from fedbandit.learning.store.ranking import Ranking
from fedbandit.learning.store.state import NEW_COUNT, NEW_REDEEMED, PENDING, RISE_RATE, TRIALS

BATCH_GROWTH = 0.02
LISTED_PAIR_COUNT = 512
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

    def __init__(
        self,
        offer_ids: list[str],
        table: FloatArray,
        values: FloatArray,
        factors: FloatArray,
        paces: FloatArray | float = 1.0,
    ) -> None:
        super().__init__(offer_ids, table, values, paces)
        self._factors = factors
        self._batch_ends = [0.0] * len(offer_ids)
        """The `NEW_COUNT` up to which an offer's index is taken as unchanged."""
        self._levels: set[int] = set()
        """Those in `_orders`. The first checkout with levels fills it, so other stores do not pay."""
        self._seen_levels = {0}
        self._active_columns = np.flatnonzero(values * paces)
        self._active_count = len(self._active_columns)
        self._orders: list[list[_Pair]] = [[], []]
        """The best pairs of level 0 and those of the other levels, each best first."""
        self._last_pairs = [_NO_PAIR, _NO_PAIR]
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

    def set_value(self, column: int, value: float) -> None:
        was_active = bool(self._values[column])
        super().set_value(column, value)
        if was_active != bool(value):
            self._active_columns = np.setxor1d(self._active_columns, [column], assume_unique=True)
            self._active_count = len(self._active_columns)
            self._levels, self._orders = set(), [[], []]  # The next selection lists the pairs again.
        elif value and self._levels:
            self._update_scores(column)

    def _find_best_pair(self, match_levels: Mapping[str, int], offer_ids: Collection[str] | None) -> _Pair:
        """It takes time in proportion to the matches and the eligible offers, and usually much less."""
        get_level, best = match_levels.get, None
        has_few_offers = offer_ids is not None and 4 * len(offer_ids) < self._active_count
        for pair in islice(self._orders[1], 0 if has_few_offers else 2 * len(match_levels)):
            if get_level(pair[2]) == pair[3] and (offer_ids is None or pair[2] in offer_ids):
                if -pair[0] > self._other_bound:
                    return pair
                best = pair
                break
        if not (self._levels and self._levels.issuperset(match_levels.values())):
            self._seen_levels.update(match_levels.values())
            self._list_pairs(set(self._seen_levels))
            return self._find_best_pair(match_levels, offer_ids)
        if offer_ids is not None and has_few_offers:
            return self._scan_offers(offer_ids, match_levels)
        if best is None:
            matched_ids = match_levels if offer_ids is None else filter(offer_ids.__contains__, match_levels)
            best = self._scan_offers(matched_ids, match_levels)
        for pair in self._orders[0]:
            if pair[0] > best[0]:
                return best
            if not get_level(pair[2]) and (offer_ids is None or pair[2] in offer_ids):
                return min(pair, best)
        if best <= self._last_pairs[0]:
            return best
        return self._scan_offers(self._offer_ids if offer_ids is None else offer_ids, match_levels)

    def _scan_offers(self, offer_ids: Iterable[str], match_levels: Mapping[str, int]) -> _Pair:
        columns, indexes, factors = self.columns, self._scored_indexes, self._factor_rows
        best_score, best_column, best_level = 0.0, -1, 0
        for offer_id in offer_ids:
            if (column := columns.get(offer_id)) is not None:
                level = match_levels.get(offer_id, 0)
                if (score := indexes[column] * factors[level][column]) >= best_score and (
                    score > best_score or (column > best_column and self._values[column])
                ):
                    best_score, best_column, best_level = score, column, level
        return _NO_PAIR if best_column < 0 else (-best_score, -best_column, self._offer_ids[best_column], best_level)

    def _list_indexes(self) -> FloatArray:
        """An inactive offer has 0."""
        indexes: FloatArray = np.maximum(np.fromiter(self._indexes, float, len(self._indexes)), 0.0)
        if self.leader_id is not None:
            indexes[self._leader] = self._compute_index(self._leader)
        return indexes

    def _compute_index(self, column: int) -> float:
        index: float = self._values[column] * compute_index(*self._counters[column], self._parameters)  # type: ignore[call-arg, arg-type]
        return index

    def _list_pairs(self, levels: set[int]) -> None:
        """Only NumPy visits each offer, because a terminal's timeout must not depend on which levels are new."""
        indexes = self._list_indexes()
        scores = self._factors * indexes
        self._levels, self._scored_indexes = levels, indexes.data.cast("B").cast("d")
        self._factor_rows = [row.data for row in self._factors]
        self._orders, self._last_pairs = [], []
        for order_levels in ([0], sorted(levels - {0})):
            order = self._sort_best_pairs(scores, order_levels)
            self._orders.append(order)
            self._last_pairs.append(order[-1] if len(order) < self._active_count * len(order_levels) else _NO_PAIR)
        other_levels = [level for level in range(len(self._factors)) if not level or level not in levels]
        self._other_bound = float(scores[other_levels].max(initial=0.0))
        self._other_factors = self._factors[other_levels].max(axis=0).data

    def _sort_best_pairs(self, scores: FloatArray, levels: list[int]) -> list[_Pair]:
        """Among equal scores, which are frequent, the highest column comes first."""
        columns, rows = self._active_columns[::-1], np.array(levels, np.int64)
        keys = -scores[rows].take(columns, axis=1).T.ravel()
        positions = np.arange(len(keys))
        if len(keys) > LISTED_PAIR_COUNT:
            limit = np.partition(keys, LISTED_PAIR_COUNT - 1)[LISTED_PAIR_COUNT - 1]
            positions = np.append(np.flatnonzero(keys < limit), np.flatnonzero(keys == limit))[:LISTED_PAIR_COUNT]
        positions = positions[np.argsort(keys[positions], kind="stable")]
        column_indexes, row_indexes = np.divmod(positions, max(len(levels), 1))
        listed = columns[column_indexes]
        offer_ids = map(self._offer_ids.__getitem__, listed.tolist())
        pairs = zip(keys[positions].tolist(), (-listed).tolist(), offer_ids, rows[row_indexes].tolist(), strict=True)
        return list(pairs)

    def _update_scores(self, column: int) -> None:
        counters, offer_id = self._counters[column], self._offer_ids[column]
        count = counters[NEW_COUNT]
        self._batch_ends[column] = count + compute_batch_exposure(
            count, counters[NEW_REDEEMED], counters[TRIALS], counters[PENDING], counters[RISE_RATE], BATCH_GROWTH
        )
        if not self._levels:
            return
        old_index, index = self._scored_indexes[column], self._compute_index(column)
        self._scored_indexes[column] = index
        self._other_bound = max(self._other_bound, index * self._other_factors[column])
        for level in self._levels:
            order, last_pair = self._orders[level > 0], self._last_pairs[level > 0]
            factor = self._factor_rows[level][column]
            if (pair := (-old_index * factor, -column, offer_id, level)) <= last_pair:
                del order[bisect_left(order, pair)]
            if (pair := (-index * factor, -column, offer_id, level)) <= last_pair:
                insort(order, pair)
        for order, last_pair in zip(self._orders, self._last_pairs, strict=True):
            if last_pair is not _NO_PAIR and 2 * len(order) < LISTED_PAIR_COUNT:
                self._levels = set()  # The next selection lists the pairs again.
                self._orders = [[], []]
