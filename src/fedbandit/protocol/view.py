"""A view: what the coordinator knows, for the stores of one segment.

Invariant: a version and a store determine the view's bytes on every replica. `View.checksum` is the sum of the
checksums of the increments that were merged at or before that version, in the store's segment and in those that it left
after its first grant.
"""

import functools
import hashlib
import struct
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.limits import MAX_OFFER_COUNT, Count, Seconds, Tag

CHECKSUM_MODULUS = 2**61 - 1

TotalsRow = tuple[str, int, int, int, int]
"""An offer's ID, increment count, decision count, noised count and noised sum."""


class ViewVersion(NamedTuple):
    epoch: Count
    position: Count


class Checksum(NamedTuple):
    """A linear hash of per-offer sums, so that an auditor can tell which increments a view includes."""

    row_count: Count = 0
    """One row for each offer of each increment."""
    fingerprint: int = 0

    def add(self, other: "Checksum") -> "Checksum":
        return Checksum(self.row_count + other.row_count, (self.fingerprint + other.fingerprint) % CHECKSUM_MODULUS)


class View(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`catalogue` and `estimates` are None if the request named their current tags."""

    version: ViewVersion
    time_s: Seconds
    """The coordinator's logged time."""
    catalogue: bytes | None
    """An encoded `Catalogue`."""
    estimates: bytes | None
    """The model that `fedbandit.learning` encoded, or empty."""
    checksum: Checksum = Checksum()
    disputed_lag_s: Count = 0
    """If at most a bare majority of the replicas runs: how far `time_s` is behind their second slowest clock."""


class KnownSections(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The tags of the sections that a store already holds."""

    catalogue_tag: Tag = b""
    estimates_tag: Tag = b""


def compute_tag(encoded_section: bytes) -> bytes:
    return hashlib.blake2b(encoded_section, digest_size=12).digest()


def compute_checksum(rows: Iterable[TotalsRow]) -> Checksum:
    row_count = fingerprint = 0
    for offer_id, increment_count, decision_count, noised_count, noised_sum in rows:
        first, second, third, fourth = _compute_weights(offer_id)
        row_count += increment_count
        fingerprint += first * increment_count + second * decision_count + third * noised_count + fourth * noised_sum
    return Checksum(row_count, fingerprint % CHECKSUM_MODULUS)


@functools.lru_cache(MAX_OFFER_COUNT)
def _compute_weights(offer_id: str) -> tuple[int, ...]:
    return struct.unpack("<4Q", hashlib.sha256(offer_id.encode()).digest())


def extract_released_model(estimates: bytes) -> bytes:
    """Release 0.1.0 stored a model after a log position and the segment's totals."""
    return decode_message(estimates, tuple[int, msgspec.Raw, bytes])[2]
