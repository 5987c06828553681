"""A view: what the coordinator knows, for the stores of one segment.

Invariant: a version and a store determine a complete view's bytes on every replica. `View.checksum` is the sum of the
checksums of the increments that were merged at or before that version, in the store's segment and in those that it left
after its first grant.
"""

import functools
import hashlib
import struct
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Annotated, NamedTuple

import msgspec

from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.limits import MAX_OFFER_COUNT, MAX_REPLY_BYTES, Count, Seconds, Tag
from fedbandit.protocol.quotas import QuotaCursor, QuotaGrant, ReportedHolder
from fedbandit.protocol.store_profile import StoreProfile

CHECKSUM_MODULUS = 2**61 - 1
SIGNATURE_BYTES = TAG_BYTES = 12
MIN_PART_BYTES = 1_000
MAX_PART_BYTES = 32_000
"""A recall waits for at most one part, which takes 4 s at 64 kbit/s."""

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


@dataclass(frozen=True, slots=True)
class Section:
    """An encoded part of a view, which is sent only to stores that do not hold its tag."""

    encoded: bytes
    tag: bytes

    @classmethod
    def from_bytes(cls, encoded: bytes) -> "Section":
        return cls(encoded, compute_tag(encoded))


class PatchPart(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A range of a patch of the catalogue, which is compressed with zlib, or of a model."""

    patch_tag: Tag
    patch_bytes: Annotated[int, msgspec.Meta(ge=1, le=MAX_REPLY_BYTES)]
    offset: Count
    data: bytes
    is_model: bool = False
    """Only from catalogue format 3 on, for a store that has the catalogue and has lost a reply."""

    @property
    def key(self) -> bytes:
        """Equal only for equal parts."""
        return b"%s %d %d" % (self.patch_tag, self.offset, len(self.data))


class OfferStatePart(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Successive pages of `withdrawals`, each compressed with zlib."""

    state_tag: Annotated[bytes, msgspec.Meta(max_length=TAG_BYTES)]
    key_type: Annotated[int, msgspec.Meta(ge=0, le=2)]
    """A `KeyType`."""
    page_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_REPLY_BYTES)]
    first_index: Count
    pages: list[bytes]


class Witness(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The coordinator's signed statement of how far its log had come. It exposes a log that was rolled back."""

    version: ViewVersion
    change_count: Count
    merged_count: Count
    """Of this store's increments."""
    signature: Annotated[bytes, msgspec.Meta(max_length=SIGNATURE_BYTES)]


class View(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A section is None if the request named its current tag. A later version may append fields that have defaults."""

    version: ViewVersion
    time_s: Seconds
    """The coordinator's logged time."""
    catalogue: bytes | None
    """An encoded `Catalogue`, for a store that takes no patch."""
    estimates: bytes | None
    """The model that `fedbandit.learning` encoded, or empty."""
    checksum: Checksum = Checksum()
    disputed_lag_s: Count = 0
    """If at most a bare majority of the replicas runs: how far `time_s` is behind their second slowest clock."""
    time_correction_number: Count = 0
    """Rises when the operator corrects logged time."""
    witness: Witness | None = None
    offer_state: OfferStatePart | bytes | None = None
    """It precedes a catalogue that takes more than a small reply. In catalogue format 2, it is whole and compressed."""
    patch_part: PatchPart | None = None
    lacks_catalogue: bool = False
    """Whether the store lacks the catalogue of `version` even with `patch_part`."""
    lacks_estimates: bool = False
    """Likewise. A view that lacks a section only withholds offers."""
    store_urls: bytes | None = None
    """An encoded list of the URLs that the store should try before those of its store.toml, or empty."""
    profile: StoreProfile | None = None
    """None if the request named its tag, and in a reply that several stores share."""
    quota_grant: QuotaGrant | None = None
    """Only in a complete view, for the store's holder."""
    lacks_quotas: bool = False
    """Whether there are rounds after the request's cursor, and no `quota_grant`. The store then names its holder."""
    has_claims: bool = False
    """Whether stores of the chain have claimed quotas. The store then claims too, even without a capped offer."""

    @property
    def has_sections(self) -> bool:
        sections = self.catalogue, self.estimates, self.offer_state, self.patch_part, self.profile, self.quota_grant
        return self.lacks_quotas or any(each is not None for each in sections)


class KnownSections(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a store holds, and what it can decode. The defaults are those of version 0.3.0, which sends two fields."""

    catalogue_tag: Tag = b""
    estimates_tag: Tag = b""
    catalogue_format: Annotated[int, msgspec.Meta(ge=1)] = 1
    model_format: Count = 6
    served_epoch: Count | None = None
    """The epoch that numbered the offers which the store serves. 0 if it is unknown, and None without offers."""
    offer_state_tag: Tag = b""
    """Of the offer state that it has applied to them since its last catalogue, or `encode_page_cursor`."""
    patch_tag: Tag = b""
    patch_offset: Count = 0
    """How many bytes of that patch it has."""
    max_part_bytes: Annotated[int, msgspec.Meta(ge=MIN_PART_BYTES, le=MAX_PART_BYTES)] = MAX_PART_BYTES
    """Bounds a reply's `patch_part`, together with its model."""
    awaits_estimates: bool = False
    """Whether its last reply lacked only the model. Frequent changes of the catalogue must not keep deferring that."""
    time_correction_number: Count | None = None
    """Of its view. None if it ignores corrections."""
    witness: Witness | None = None
    """Of the newest reply that was for this store alone."""
    notice_witness: Witness | None = None
    """Of a notice since then."""
    urls_tag: Tag | None = None
    """Of its `store_urls`, and empty if those are. None if it takes no URLs."""
    profile_tag: Tag | None = None
    """None if it takes no profile."""
    quota_cursor: QuotaCursor | None = None
    """None until the store has seen a capped offer or `View.has_claims`."""
    quota_holder: ReportedHolder | None = None
    """Only in a download that fetches quotas or reports a new rate, so that all other requests stay alike."""


def compute_tag(encoded_section: bytes) -> bytes:
    return hashlib.blake2b(encoded_section, digest_size=TAG_BYTES).digest()


def encode_page_cursor(state_tag: bytes, page_count: int) -> bytes:
    """For a store that has the first `page_count` pages of that offer state."""
    return state_tag + page_count.to_bytes(3)


def read_page_cursor(cursor: bytes, state_tag: bytes) -> int:
    return int.from_bytes(cursor[len(state_tag) :]) if cursor.startswith(state_tag) else 0


def compute_urls_tag(store_urls: bytes) -> bytes:
    return store_urls and compute_tag(store_urls)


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
