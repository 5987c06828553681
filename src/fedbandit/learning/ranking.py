"""The decision path between two refreshes, in Python floats.

Invariant: `leader_id` has the highest index. Every other offer's entry in `_indexes` is current. The leader's may
be stale, because it is recomputed only when enough updates have passed to bring it down to the runner-up's.
"""

import math
from collections.abc import Collection

import msgspec

from fedbandit.learning.arrays import FloatArray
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

    def __init__(self, counters: dict[str, OfferCounters], indexes: FloatArray) -> None:
        self._counters, self._offer_ids = counters, list(counters)
        self._indexes: list[float] = indexes.tolist()
        self._leader: OfferCounters | None = None
        self._runner_up_bound = INACTIVE  # At least the highest index other than the leader's.
        self.leader_id: str | None = None
        if indexes.max(initial=INACTIVE) != INACTIVE:
            self._set_leader(int(indexes.argmax()))  # The time of `list.index` would show the leader's column.

    def update_offer(self, counters: OfferCounters) -> None:
        """Recompute one offer's index, and the leader if that may have changed."""
        if not counters.value:
            return
        self._indexes[counters.column] = index = counters.compute_value_index()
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
        self._set_leader(self._indexes.index(max(self._indexes)))

    def _set_leader(self, column: int) -> None:
        indexes, best_index = self._indexes, self._indexes[column]
        if self._leader is not None:
            self._leader.slack = 0.0
        self.leader_id = self._offer_ids[column]
        self._leader = self._counters[self.leader_id]
        indexes[column] = INACTIVE
        self._runner_up_bound = max(indexes)
        indexes[column] = best_index
