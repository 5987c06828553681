"""What remains of the offers that have left the state: a hash of each ID, and two rows in each segment's totals.

Invariant: folding rows changes neither a segment's sums, without `REMAINDER_ID`, nor its checksum.
"""

import bisect
import hashlib
from collections.abc import Iterable

import msgspec
import numpy as np

from fedbandit.protocol.view import CHECKSUM_MODULUS, TotalsRow, compute_checksum

ARCHIVED_ID = ""
"""The row with the sums of all archived offers. No offer can have this ID or the next."""
REMAINDER_ID = "\0"
"""The row that keeps the checksum, whose weights depend on the IDs. Its noised sum is no count."""
HASH_BYTES = 8

_REMAINDER_FACTOR = pow(compute_checksum([(REMAINDER_ID, 0, 0, 0, 1)]).fingerprint, -1, CHECKSUM_MODULUS)


class OfferArchive(msgspec.Struct):
    id_hashes: bytes = b""
    """`HASH_BYTES` for each ID that was ever archived, in ascending order. They tell a late upload from a wrong one."""
    freed_count: int = 0
    """How many offer numbers have left `offer_numbers`. None is used again."""
    retirements_ms: dict[str, int] = {}
    """By the ID of each offer that has a number and is not in the catalogue, when a pass first found it so."""
    pass_ms: int = 0
    """The time of the last pass that left nothing to archive."""
    grant_expiries_ms: dict[str, int] = {}
    """By the ID of each capped offer that was archived early, until when its grants count. From log format 6 on."""

    def contains_id(self, offer_id: str) -> bool:
        hashes, key = self.id_hashes, _hash_id(offer_id)
        offsets = range(0, len(hashes), HASH_BYTES)
        offset = HASH_BYTES * bisect.bisect_left(offsets, key, key=lambda start: hashes[start : start + HASH_BYTES])
        return hashes[offset : offset + HASH_BYTES] == key

    def add_ids(self, offer_ids: Iterable[str]) -> None:
        self.add_hashes(b"".join(map(_hash_id, offer_ids)))

    def add_hashes(self, id_hashes: bytes) -> None:
        if id_hashes:
            keys = np.sort(np.frombuffer(self.id_hashes + id_hashes, ">u8").astype(np.uint64), kind="stable")
            self.id_hashes = keys[np.append(True, keys[1:] != keys[:-1])].astype(">u8").tobytes()


def fold_totals(totals: dict[str, TotalsRow], offer_ids: Iterable[str]) -> None:
    """Move the rows of `offer_ids` into those of `ARCHIVED_ID` and `REMAINDER_ID`."""
    if not (rows := [totals.pop(offer_id) for offer_id in offer_ids if offer_id in totals]):
        return
    rows.append(totals.get(ARCHIVED_ID, (ARCHIVED_ID, 0, 0, 0, 0)))
    increment_count, decision_count, noised_count, noised_sum = map(sum, zip(*(row[1:] for row in rows), strict=True))
    totals[ARCHIVED_ID] = folded = (ARCHIVED_ID, increment_count, decision_count, noised_count, noised_sum)
    difference = compute_checksum(rows).fingerprint - compute_checksum([folded]).fingerprint
    remainder = totals[REMAINDER_ID][4] if REMAINDER_ID in totals else 0
    totals[REMAINDER_ID] = (REMAINDER_ID, 0, 0, 0, (remainder + difference * _REMAINDER_FACTOR) % CHECKSUM_MODULUS)


def _hash_id(offer_id: str) -> bytes:
    return hashlib.blake2b(offer_id.encode(), digest_size=HASH_BYTES).digest()
