"""The decision path between two refreshes, in Python floats.

Invariant: `leader_id` has the highest index. Every other offer's entry in `_indexes` is current. The leader's may be
stale: an index falls with decisions and rises with redemptions, so one evaluation clears many decisions in advance.
"""

import math
from collections.abc import Collection

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.store import parameters
from fedbandit.learning.store.index import compute_fall_exponent, compute_index
from fedbandit.learning.store.state import (
    FALL_DEFICIT,
    HORIZON,
    INDEX_ROW_COUNT,
    MATURITY,
    NEW_COUNT,
    NEW_REDEEMED,
    RISE_ODDS,
    SUCCESSES,
    TRIALS,
)

INACTIVE = -math.inf
SHORTLIST_LENGTH = 16
"""The best of many eligible offers is nearly always among so many best offers."""


class Ranking:
    """Counts decisions and redemptions, and keeps the highest index. An inactive offer has the value 0.

    `paces` multiply `values`. They depend on outcomes, so they do not select which indexes are computed.
    """

    def __init__(
        self, offer_ids: list[str], table: FloatArray, values: FloatArray, paces: FloatArray | float = 1.0
    ) -> None:
        is_active, values = values > 0, values * paces
        self._offer_ids, self._values = offer_ids, values.tolist()
        self.columns = {offer_id: column for column, offer_id in enumerate(offer_ids)}
        self._counters: list[list[float]] = table.T.tolist()
        self._parameters = parameters.STORE
        indexes = np.zeros(len(values))
        indexes[is_active] = values[is_active] * compute_index(*table[:, is_active], self._parameters)  # type: ignore[call-arg]
        indexes = np.where(values > 0, indexes, INACTIVE)
        self._indexes: list[float] = indexes.tolist()
        # In blocks of about the square root of the offers, a new leader takes that many steps.
        self._block_size = size = math.isqrt(len(values)) + 1
        blocks = np.append(indexes, np.full(size**2 - len(values), INACTIVE)).reshape(size, size)
        self._blocks: list[list[float]] = blocks.tolist()
        self._block_maxima: list[float] = blocks.max(axis=1).tolist()
        self.leader_id: str | None = None
        self._leader = -1
        self._runner_up_bound = INACTIVE  # At least the highest index other than the leader's.
        self._cleared_count = 0.0  # Up to this `NEW_COUNT`, the leader stays ahead.
        self._lookahead_count = 0
        self._shortlist: dict[str, None] = {}
        self._shortlist_bound = math.inf  # At least each index outside `_shortlist`. Infinite until that is rebuilt.
        if is_active.any():
            self._set_leader(int(indexes.argmax()))  # The time of `list.index` would show the leader's column.

    def add_decision(self, offer_id: str) -> None:
        if (column := self.columns.get(offer_id)) is None:
            return
        counters = self._counters[column]
        counters[NEW_COUNT] += 1.0
        if column != self._leader:
            self._update_follower(column)
        elif counters[NEW_COUNT] > self._cleared_count:
            self._verify_leader(counters)

    def remove_decision(self, column: int, lift: float = 1.0) -> None:
        counters = self._counters[column]
        counters[NEW_COUNT] = max(0.0, counters[NEW_COUNT] - lift)
        if column != self._leader:
            self._update_follower(column)

    def add_redemption(self, column: int) -> None:
        counters = self._counters[column]
        counters[NEW_REDEEMED] += 1.0
        exposure, rate = counters[MATURITY] * counters[NEW_COUNT], counters[SUCCESSES] / (counters[TRIALS] or 1.0)
        deficit = -compute_fall_exponent(counters[NEW_REDEEMED], exposure, rate)
        counters[FALL_DEFICIT] = max(counters[FALL_DEFICIT], deficit)
        if column != self._leader:
            self._update_follower(column)

    def has_value(self, offer_id: str) -> bool:
        """Return whether the offer can be selected: it is active, and no quota stops it."""
        return offer_id in self.columns and bool(self._values[self.columns[offer_id]])

    def set_value(self, column: int, value: float) -> None:
        """Change the value of an offer that was active at the refresh."""
        self._values[column] = value
        if value:
            self._update_index(column)
        else:
            self._set_index(column, INACTIVE)
        if column == self._leader:
            self._cleared_count = 0.0
            if self._indexes[column] <= self._runner_up_bound:
                self._find_leader()
        elif self._indexes[column] > self._runner_up_bound:
            if self.leader_id is not None:
                self._update_index(self._leader)
            self._find_leader()

    def select_best_offer(self, offer_ids: Collection[str]) -> str | None:
        """Return the active offer with the highest index among `offer_ids`."""
        if self.leader_id in offer_ids:
            return self.leader_id
        if len(offer_ids) > 2 * SHORTLIST_LENGTH:
            if self._shortlist_bound == math.inf:
                self._build_shortlist()
            if (best_id := self._find_best_offer([each for each in self._shortlist if each in offer_ids])) is not None:
                if self._indexes[self.columns[best_id]] >= self._shortlist_bound:
                    return best_id
                self._shortlist_bound = math.inf
        return self._find_best_offer(offer_ids)

    def _build_shortlist(self) -> None:
        columns = sorted(range(len(self._indexes)), key=self._indexes.__getitem__, reverse=True)
        self._shortlist = dict.fromkeys(self._offer_ids[column] for column in columns[:SHORTLIST_LENGTH])
        self._shortlist_bound = max(map(self._indexes.__getitem__, columns[SHORTLIST_LENGTH:]), default=INACTIVE)

    def _find_best_offer(self, offer_ids: Collection[str]) -> str | None:
        best_id, best_index = None, INACTIVE
        columns, indexes = self.columns, self._indexes
        for offer_id in offer_ids:
            column = columns.get(offer_id)
            if column is not None and indexes[column] > best_index:
                best_id, best_index = offer_id, indexes[column]
        return best_id

    def sort_offers(self) -> list[str]:
        """Return the active offers, best first. Unlike the index, the order explores nothing."""
        values = self.compute_expected_values()
        return [self._offer_ids[column] for column in np.argsort(-values, kind="stable")[: np.count_nonzero(values)]]

    def compute_expected_values(self) -> FloatArray:
        """Return each offer's value times its posterior mean rate, or 0 if it is inactive."""
        values = np.array(self._values, float)
        columns = np.flatnonzero(values)
        table = np.array([self._counters[column] for column in columns.tolist()]).reshape(-1, INDEX_ROW_COUNT).T
        table[[HORIZON, RISE_ODDS]] = 0.0
        values[columns] *= compute_index(*table, self._parameters)  # type: ignore[call-arg]
        return values

    def list_counts(self) -> list[list[float]]:
        """Return each offer's decisions, and then each offer's redemptions."""
        return [[counters[row] for counters in self._counters] for row in (NEW_COUNT, NEW_REDEEMED)]

    def _update_index(self, column: int) -> float:
        index: float = self._values[column] * compute_index(*self._counters[column], self._parameters)  # type: ignore[call-arg, arg-type]
        self._set_index(column, index)
        if index > self._shortlist_bound and self._offer_ids[column] not in self._shortlist:
            self._shortlist_bound = math.inf
        return index

    def _update_follower(self, column: int) -> None:
        if self._values[column] and self._update_index(column) > self._runner_up_bound:
            self._update_index(self._leader)
            self._find_leader()

    def _verify_leader(self, counters: list[float]) -> None:
        """Look twice as far ahead after each success, and a quarter as far after each failure."""
        count = counters[NEW_COUNT]
        while True:
            lookahead_count = self._lookahead_count
            counters[NEW_COUNT] = self._cleared_count = count + lookahead_count
            is_ahead = self._update_index(self._leader) > self._runner_up_bound
            counters[NEW_COUNT] = count
            if is_ahead:
                self._lookahead_count = 2 * lookahead_count + 1
                return
            if not lookahead_count:
                self._find_leader()
                return
            self._lookahead_count //= 4

    def _set_index(self, column: int, index: float) -> None:
        """The leader's entry in its block stays `INACTIVE`."""
        self._indexes[column] = index
        if column != self._leader:
            self._set_block_entry(column, index)

    def _set_block_entry(self, column: int, index: float) -> None:
        number, offset = divmod(column, self._block_size)
        block = self._blocks[number]
        block[offset] = index
        self._block_maxima[number] = max(block)

    def _find_leader(self) -> None:
        if self._leader >= 0:
            self._set_block_entry(self._leader, self._indexes[self._leader])
        number = self._block_maxima.index(best_index := max(self._block_maxima))
        self._set_leader(number * self._block_size + self._blocks[number].index(best_index))

    def _set_leader(self, column: int) -> None:
        is_active = self._indexes[column] != INACTIVE
        self.leader_id, self._leader = (self._offer_ids[column], column) if is_active else (None, -1)
        self._cleared_count, self._lookahead_count = 0.0, 0
        self._set_block_entry(column, INACTIVE)
        self._runner_up_bound = max(self._block_maxima)
