"""The decision path between two refreshes, in Python floats.

Invariant: `leader_id` has the highest index. Every other offer's entry in `_indexes` is current. The leader's may
be stale, because it is recomputed only when enough updates have passed to bring it down to the runner-up's.
"""

import math
from collections.abc import Collection, Iterator
from contextlib import contextmanager

import msgspec

from fedbandit.learning.index import DEFAULT_TUNING, compute_index

INACTIVE = -math.inf
MAX_INDEX_ELASTICITY = 3.0
"""One decision or outcome lowers an index by less than this share of it, over the posterior's trials."""


class OfferCounters(msgspec.Struct, gc=False):
    """One offer's posterior at the last refresh, and what has happened since. `value` is 0 if it is inactive."""

    column: int
    new_redeemed: float
    new_exposure: float
    pending_count: float
    successes: float
    trials: float
    horizon: float
    value: float
    slack: float = 0.0
    """Updates that cannot change the leader. Only the leader has any."""

    def compute_value_index(self) -> float:
        successes, trials = self.successes + self.new_redeemed, self.trials + self.new_exposure
        return self.value * compute_index(successes, trials, self.pending_count, self.horizon, DEFAULT_TUNING)


class Ranking:
    """Keeps the offer with the highest index. After changing an offer's counters, call `update_offer`."""

    def __init__(self, counters: dict[str, OfferCounters], indexes: list[float]) -> None:
        self._counters, self._offer_ids, self._indexes = counters, list(counters), indexes
        self._leader: OfferCounters | None = None
        self._runner_up_bound = INACTIVE  # At least the highest index other than the leader's.
        self._is_search_deferred = False
        self.leader_id: str | None = None
        self._find_leader()

    def update_offer(self, counters: OfferCounters) -> None:
        """Recompute one offer's index, and the leader if that may have changed."""
        if not counters.value:
            return
        self._indexes[counters.column] = index = counters.compute_value_index()
        if self._is_search_deferred:
            return
        bound = self._runner_up_bound
        if counters is not self._leader:
            if index > bound:
                self._update_leader_index()
                self._find_leader()
        elif index > bound:
            margin = 1.0 - bound / index if bound > 0.0 else 1.0
            counters.slack = margin * (counters.trials + counters.new_exposure) / MAX_INDEX_ELASTICITY
        else:
            self._find_leader()

    @contextmanager
    def defer_search(self) -> Iterator[None]:
        """Search for the leader once, after the block. `leader_id` is stale within it."""
        self._is_search_deferred = True
        try:
            yield
        finally:
            self._is_search_deferred = False
            self._update_leader_index()
            self._find_leader()

    def select_best_offer(self, offer_ids: Collection[str]) -> str | None:
        """Return the active offer with the highest index among `offer_ids`."""
        if self.leader_id in offer_ids:
            return self.leader_id
        best_id, best_index = None, INACTIVE
        all_counters, indexes = self._counters, self._indexes
        for offer_id in offer_ids:
            counters = all_counters.get(offer_id)
            if counters is not None and indexes[counters.column] > best_index:
                best_id, best_index = offer_id, indexes[counters.column]
        return best_id

    def sort_offers(self) -> list[str]:
        """Return the active offers, highest index first."""
        self._update_leader_index()
        columns = sorted(range(len(self._indexes)), key=self._indexes.__getitem__, reverse=True)
        return [self._offer_ids[column] for column in columns if self._indexes[column] != INACTIVE]

    def _update_leader_index(self) -> None:
        if self._leader is not None:
            self._indexes[self._leader.column] = self._leader.compute_value_index()

    def _find_leader(self) -> None:
        indexes = self._indexes
        best_index = max(indexes, default=INACTIVE)
        if best_index == INACTIVE:
            return
        if self._leader is not None:
            self._leader.slack = 0.0
        column = indexes.index(best_index)
        self.leader_id = self._offer_ids[column]
        self._leader = self._counters[self.leader_id]
        indexes[column] = INACTIVE
        self._runner_up_bound = max(indexes)
        indexes[column] = best_index
