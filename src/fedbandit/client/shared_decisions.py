"""The shared decisions that no increment has released yet.

Neighbour relation: two histories with the same checkouts and customer keys, which differ in one customer's
eligibility and outcomes.

Invariant: between neighbours, `Evidence.counts` and `Evidence.sums` each differ by at most 1 in one entry, and
everything else that this module returns to the planner or the uploader is equal.
"""

import hashlib
import math
import secrets
from collections import Counter
from collections.abc import Iterable, Sequence

import msgspec

from fedbandit.client.records import Records, Section, Table

MAX_SHARED_DECISION_COUNT = 100_000
KEY_HASH_BYTES = 16
_SECRET_BYTES = 32


class SharedDecision(msgspec.Struct, array_like=True, gc=False):
    offer_id: str
    time_s: float
    """In campaign time."""
    maturity_s: float
    """The elapsed time at which the outcome window closes."""
    key_hash: bytes | None
    decision_id: str | None
    """None if the customer was ineligible or a repeat, and was served privately."""
    redeemed: bool | None = None


class Evidence(msgspec.Struct, frozen=True):
    """An increment before noise."""

    offer_ids: tuple[str, ...]
    decision_counts: tuple[int, ...]
    counts: list[int]
    sums: list[int]
    start_s: float
    end_s: float


class SharedDecisions:
    """Not thread-safe."""

    maturity_s: float
    """The elapsed time at which the last outcome window closes."""

    def __init__(self, saved: Records) -> None:
        self._start_increment(saved.decode_section(Section.KEY_SECRET, bytes))
        for decision in saved.decode_rows(Table.SHARED_DECISIONS, SharedDecision):
            self.add_decision(decision)
        self._unsaved_indexes.clear()
        self._saved_count = len(self._decisions)

    def __len__(self) -> int:
        return len(self._decisions)

    @property
    def is_full(self) -> bool:
        return len(self._decisions) >= MAX_SHARED_DECISION_COUNT

    def hash_key(self, customer_key: str) -> bytes:
        key_bytes = customer_key.encode(errors="surrogatepass")
        return hashlib.blake2b(key_bytes, key=self._secret, digest_size=KEY_HASH_BYTES).digest()

    def is_key_consumed(self, key_hash: bytes | None) -> bool:
        return key_hash in self._key_hashes

    def add_decision(self, decision: SharedDecision) -> None:
        index = len(self._decisions)
        self._decisions.append(decision)
        self._unsaved_indexes.add(index)
        self.decision_counts[decision.offer_id] += 1
        self.maturity_s = max(self.maturity_s, decision.maturity_s)
        if decision.key_hash is not None:
            self._key_hashes.add(decision.key_hash)
        if decision.decision_id is not None and decision.redeemed is None:
            self.awaiting_indexes[decision.decision_id] = index

    def record_outcome(self, decision_id: str, redeemed: bool, now_s: float) -> None:
        """Take the first outcome of a decision in `awaiting_indexes`. After the window it counts as not redeemed."""
        index = self.awaiting_indexes.pop(decision_id)
        decision = self._decisions[index]
        decision.redeemed = bool(redeemed) and now_s < decision.maturity_s
        self._unsaved_indexes.add(index)

    def take_decisions(self) -> list[SharedDecision]:
        """Remove and return every decision. The key hashes and their secret expire with them."""
        decisions = self._decisions
        self._start_increment(None)
        return decisions

    def save_state(self, unsaved: Records) -> None:
        if 0 in self._unsaved_indexes or self._saved_count > len(self._decisions):
            unsaved.put_section(Section.KEY_SECRET, self._secret)
        for index in range(len(self._decisions), self._saved_count):
            unsaved.delete_row(Table.SHARED_DECISIONS, index)
        for index in self._unsaved_indexes:
            unsaved.put_row(Table.SHARED_DECISIONS, index, self._decisions[index])
        self._unsaved_indexes.clear()
        self._saved_count = len(self._decisions)

    def _start_increment(self, secret: bytes | None) -> None:
        self._secret = secret or secrets.token_bytes(_SECRET_BYTES)
        self._decisions: list[SharedDecision] = []
        self._key_hashes: set[bytes] = set()
        self._unsaved_indexes: set[int] = set()
        self.awaiting_indexes: dict[str, int] = {}
        self.decision_counts: Counter[str] = Counter()
        self.maturity_s = -math.inf


def sum_evidence(decisions: Iterable[SharedDecision], offer_ids: Sequence[str], now_s: float) -> Evidence | None:
    """Sum the mature decisions for `offer_ids`, or return None if there are none.

    A key's first decision consumes the key, whatever its offer and whether or not the customer was eligible.
    """
    decision_counts = dict.fromkeys(offer_ids, 0)
    counts, sums = decision_counts.copy(), decision_counts.copy()
    consumed_hashes: set[bytes] = set()
    times_s = []
    for decision in decisions:
        is_repeat = decision.key_hash in consumed_hashes
        if decision.key_hash is not None:
            consumed_hashes.add(decision.key_hash)
        if decision.offer_id in decision_counts and decision.maturity_s <= now_s:
            is_counted = decision.decision_id is not None and not is_repeat
            times_s.append(decision.time_s)
            decision_counts[decision.offer_id] += 1
            counts[decision.offer_id] += is_counted
            sums[decision.offer_id] += is_counted and decision.redeemed is True
    if not times_s:
        return None
    return Evidence(
        tuple(decision_counts),
        tuple(decision_counts.values()),
        list(counts.values()),
        list(sums.values()),
        min(times_s),
        max(times_s),
    )
