"""The shared decisions that no increment includes yet.

Neighbour relation: two histories with the same checkouts and customer keys, which differ in one customer's
eligibility and outcomes.

Invariant: between neighbours, `Evidence.counts` and `Evidence.sums` each differ by at most 1 in one entry, and
everything else that this module returns to the planner or the uploader is equal.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Sequence

import msgspec

from fedbandit.client.storage.records import Records, Table
from fedbandit.learning.store.sharing import MAX_KEYLESS_SPAN_S

MAX_SHARED_DECISION_COUNT = 100_000


class SharedDecision(msgspec.Struct, array_like=True, gc=False):
    offer_id: str
    time_s: float
    """In campaign time."""
    key_hash: int | None
    decision_id: str | None
    """None if the customer was ineligible, and was served privately, or if the terminal withdrew the decision."""
    redeemed: bool | None = None


class Evidence(msgspec.Struct, frozen=True):
    """An increment before noise."""

    offer_ids: tuple[str, ...]
    decision_counts: tuple[int, ...]
    counts: list[int]
    sums: list[int]
    start_s: float
    end_s: float
    key_hashes: set[int | None]
    """The accounts to charge, with None for the keyless one."""
    keyless_count: int


class SharedDecisions:
    """Not thread-safe. `now_s` is elapsed time."""

    _keyless_end_s: float
    """The elapsed time from which the increment takes no keyless decision. Infinite before the first.

    With it, an increment holds at most one checkout of a daily visitor.
    """

    def __init__(self, saved: Records, *, is_unsealed: bool) -> None:
        """Without `is_unsealed`, another copy of `saved` may have sealed its decisions, so they are deleted."""
        self._start_increment()
        if is_unsealed:
            for decision in saved.decode_rows(Table.SHARED_DECISIONS, SharedDecision):
                self.add_decision(decision, -math.inf)  # The downtime is unknown, so it ends the keyless span.
        self._unsaved_indexes.clear()
        self._saved_count = len(saved.tables[Table.SHARED_DECISIONS])

    def __len__(self) -> int:
        return len(self._decisions)

    @property
    def last_decision_s(self) -> float:
        """In campaign time."""
        return self._decisions[-1].time_s if self._decisions else -math.inf

    def can_add_decision(self, key_hash: int | None, now_s: float) -> bool:
        is_open = now_s < self._keyless_end_s if key_hash is None else key_hash not in self._key_hashes
        return is_open and len(self._decisions) < MAX_SHARED_DECISION_COUNT

    def add_decision(self, decision: SharedDecision, now_s: float) -> None:
        index = len(self._decisions)
        self._decisions.append(decision)
        self._unsaved_indexes.add(index)
        self.decision_counts[decision.offer_id] += 1
        if decision.key_hash is None:
            self._keyless_end_s = min(self._keyless_end_s, now_s + MAX_KEYLESS_SPAN_S)
        else:
            self._key_hashes.add(decision.key_hash)
        if decision.decision_id is not None and decision.redeemed is None:
            self.awaiting_indexes[decision.decision_id] = index

    def record_outcome(self, decision_id: str, redeemed: bool) -> None:
        """Take the first outcome of a decision in `awaiting_indexes`."""
        index = self.awaiting_indexes.pop(decision_id)
        self._decisions[index].redeemed = bool(redeemed)
        self._unsaved_indexes.add(index)

    def withdraw_decision(self, decision_id: str) -> None:
        """A decision in `awaiting_indexes` that was never served contributes like an ineligible customer."""
        index = self.awaiting_indexes.pop(decision_id)
        self._decisions[index].decision_id = None
        self._unsaved_indexes.add(index)

    def take_decisions(self) -> list[SharedDecision]:
        """Remove and return every decision."""
        decisions = self._decisions
        self._start_increment()
        return decisions

    def save_state(self, unsaved: Records) -> None:
        for index in range(len(self._decisions), self._saved_count):
            unsaved.delete_row(Table.SHARED_DECISIONS, index)
        for index in self._unsaved_indexes:
            unsaved.put_row(Table.SHARED_DECISIONS, index, self._decisions[index])
        self._unsaved_indexes.clear()
        self._saved_count = len(self._decisions)

    def _start_increment(self) -> None:
        self._decisions: list[SharedDecision] = []
        self._key_hashes: set[int] = set()
        self._unsaved_indexes: set[int] = set()
        self.awaiting_indexes: dict[str, int] = {}
        self.decision_counts: Counter[str] = Counter()
        self._keyless_end_s = math.inf


def sum_evidence(
    decisions: Iterable[SharedDecision], offer_ids: Sequence[str], can_pay: Callable[[int | None], bool]
) -> Evidence | None:
    """Sum the decisions for `offer_ids` whose accounts can pay, or return None if there are none.

    Only a key's first such decision counts, whether or not the customer was eligible.
    """
    decision_counts = dict.fromkeys(offer_ids, 0)
    counts, sums = decision_counts.copy(), decision_counts.copy()
    key_hashes: set[int | None] = set()
    times_s, keyless_count = [], 0
    for decision in decisions:
        is_repeat = decision.key_hash is not None and decision.key_hash in key_hashes
        if decision.offer_id in decision_counts and not is_repeat and can_pay(decision.key_hash):
            key_hashes.add(decision.key_hash)
            times_s.append(decision.time_s)
            keyless_count += decision.key_hash is None
            decision_counts[decision.offer_id] += 1
            counts[decision.offer_id] += decision.decision_id is not None
            sums[decision.offer_id] += decision.redeemed is True
    if not times_s:
        return None
    return Evidence(
        tuple(decision_counts),
        tuple(decision_counts.values()),
        list(counts.values()),
        list(sums.values()),
        min(times_s),
        max(times_s),
        key_hashes,
        keyless_count,
    )
