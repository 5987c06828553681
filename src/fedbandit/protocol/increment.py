"""An increment: the only evidence that leaves a store.

Invariant: every field except `noised_values` is independent of all outcomes, and `noised_values` has a fixed width,
so the size of the sealed bytes is independent of them too.
"""

import hashlib
import struct
from collections.abc import Iterable, Iterator
from typing import Annotated, Literal

import msgspec

from fedbandit.protocol.limits import (
    MAX_ENVELOPE_BYTES,
    MAX_OFFERS_PER_INCREMENT,
    Cost,
    Count,
    DecisionCount,
    Identifier,
    Salt,
    Seconds,
    SequenceNumber,
)
from fedbandit.protocol.view import TotalsRow

_VALUE_PAIR = struct.Struct("<ii")
_UNSIGNED_VALUE_PAIR = struct.Struct("<II")


class Increment(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, gc=False):
    format_version: Literal[2, 3]
    store_id: Identifier
    sequence: SequenceNumber
    salt: Salt
    """Random, so that the digest in a reservation reveals nothing about the values."""
    count_cost: Cost
    sum_cost: Cost
    evidence_start_s: Seconds
    evidence_end_s: Seconds
    checkouts_per_day: Count
    """Rounded to a power of the square root of 2."""
    offer_ids: Annotated[tuple[Identifier, ...], msgspec.Meta(min_length=1, max_length=MAX_OFFERS_PER_INCREMENT)]
    decision_counts: tuple[DecisionCount, ...]
    """The number of shared decisions for each offer, including those that contributed (0, 0)."""
    noised_values: bytes
    """For each offer, the noised count of contributing customers and the noised sum of their redemptions."""
    envelope: Annotated[bytes, msgspec.Meta(max_length=MAX_ENVELOPE_BYTES)] = b""
    """Under distributed privacy, the seed of the mask on `noised_values`, sealed to the aggregator."""
    keyless_count: Count = 0
    """How many of the shared decisions had no customer key. Format 2 ends before this field, and counts as keyless."""
    wait_s: Seconds = 0.0
    """From `evidence_end_s` to the seal. A redemption counts if it was reported before the seal."""
    slot_id: Count = 0
    """The planner's name for the plan."""

    def __post_init__(self) -> None:
        offer_count = len(self.offer_ids)
        if len(set(self.offer_ids)) != offer_count:
            raise ValueError("offer_ids names an offer twice")
        if len(self.decision_counts) != offer_count or len(self.noised_values) != offer_count * _VALUE_PAIR.size:
            raise ValueError(f"decision_counts and noised_values must each describe {offer_count} offers")
        if self.format_version == 2:
            msgspec.structs.force_setattr(self, "keyless_count", sum(self.decision_counts))
        elif self.keyless_count > sum(self.decision_counts):
            raise ValueError(f"keyless_count {self.keyless_count} exceeds the sum of decision_counts")

    @property
    def cost(self) -> int:
        return self.count_cost + self.sum_cost

    def unpack_values(self) -> Iterator[tuple[int, int]]:
        """Yield (noised count, noised sum) in the order of `offer_ids`."""
        return unpack_values(self.noised_values)

    def list_rows(self) -> list[TotalsRow]:
        """Return what the increment adds to its segment's totals."""
        return list_totals_rows(self.offer_ids, self.decision_counts, self.noised_values)


def list_totals_rows(offer_ids: Iterable[str], decision_counts: Iterable[int], noised_values: bytes) -> list[TotalsRow]:
    columns = zip(offer_ids, decision_counts, unpack_values(noised_values), strict=True)
    return [(offer_id, 1, decision_count, count, total) for offer_id, decision_count, (count, total) in columns]


def pack_values(pairs: Iterable[tuple[int, int]]) -> bytes:
    """Encode (noised count, noised sum) pairs as little-endian integers modulo 2**32.

    Only the noise of a cost below 100 nanoepsilon wraps around in practice. That is post-processing, and so is private.
    """
    return b"".join(_UNSIGNED_VALUE_PAIR.pack(count % 2**32, total % 2**32) for count, total in pairs)


def unpack_values(noised_values: bytes) -> Iterator[tuple[int, int]]:
    return _VALUE_PAIR.iter_unpack(noised_values)


def compute_digest(sealed_bytes: bytes) -> bytes:
    return hashlib.sha256(sealed_bytes).digest()
