"""The replicated state of the grants, and the commands that change it.

Invariants:
- An offer's `OfferGrant` is at least the sum of all quotas that any store has received or can still receive.
- A store's quota in a round goes to at most one holder.
- A round is served only after the settings of a majority include it. From then on it belongs to the store's holder at
  that time, also after a restore, or else to its first one in that epoch.
- A round stays until its offers are archived. Only beyond the limits of `transitions` can it go earlier.
"""

from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import BoolArray, IndexArray, IntArray
from fedbandit.learning.quotas import LEAD_TIME_S, compute_offsets, compute_quotas, compute_ranks
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.quotas import HOLDER_ID_BYTES, MAX_RATE_CLASS, QuotaCursor, QuotaHolder

TRANCHE_ROW = np.dtype(
    [
        ("offer_number", "<u8"),
        ("mask_index", "<u2"),
        ("percent", "u1"),
        ("includes_unclaimed", "?"),
        ("seed", "<u8"),
        ("scales", "<f8", 2),
        ("counts", "<i8", 2),
        ("max_rank", "<f8"),
    ]
)
"""The pairs are for prints and for redemptions. `counts` is the sum of the quotas at `scales`.

A store of the mask takes part if `compute_ranks` gives it at most `max_rank`.
"""

WEIGHTS = np.array([0.0, *(2.0 ** (n // 2) * (1.0, 1.4142135623730951)[n % 2] for n in range(MAX_RATE_CLASS))])
"""By rate class. They are exact, so every replica computes the same quotas."""
CAP_NAMES = ("print_cap", "redemption_cap")
SETTLED_FLAG = 0x80
_STORE_INDEX = np.dtype("<u4")
BATCH_FACTOR = 1.5
"""A round includes the tranches that are due at this multiple of their progress, because it wakes every store."""
MAX_LEAD_TIME_S = BATCH_FACTOR * LEAD_TIME_S
MAX_ROUND_AGE_MS = round(90 * DAY_S * 1000)
"""For a round of an earlier epoch, and for one with a live offer beyond the limits on rounds."""

GrantStatus = Literal["active", "suspended", "forfeited"]
"""A restore suspends grants. Once it is `forfeited`, only the offers of `CapConfirmations` get them."""


class OfferGrant(NamedTuple):
    """The totals that one offer ID has been granted, in all epochs."""

    print_count: int = 0
    redemption_count: int = 0
    first_ms: int = 0
    """The time of its first tranche."""

    def raise_counts(self, print_count: int, redemption_count: int) -> "OfferGrant":
        return OfferGrant(
            max(self.print_count, print_count), max(self.redemption_count, redemption_count), self.first_ms
        )


class CapHistory(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the catalogue no longer shows of an offer ID's caps, from log format 6 on. Pairs are as in `get_caps`."""

    highest_caps: tuple[int, int] = (0, 0)
    """Those that were lowered, removed or retired since a restore, which can have lost their grants."""
    base_counts: tuple[int, int] = (0, 0)
    """The grants when a wholly granted cap was last raised, or the offer returned. The schedule is for the rest."""
    retired_end_s: float | None = None
    """Its end at its last retirement."""


class CapConfirmations(msgspec.Struct, frozen=True):
    """The operator's statements about restores that lost grants. Each value is the epoch that such a restore began."""

    forfeit_epoch: int = 0
    offer_epochs: dict[str, int] = {}
    """By offer ID. Its `OfferGrant` covers all that it was granted before that epoch."""
    later_caps_epoch: int = 0
    """The same for every offer."""


class Round(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The tranches that were granted together."""

    number: int
    rate_classes: bytes
    """By store index."""
    masks: tuple[bytes, ...]
    """The stores that share a tranche. See `pack_indexes`."""
    tranches: bytes
    """Rows in the format `TRANCHE_ROW`."""

    @property
    def rows(self) -> NDArray[Any]:
        return np.frombuffer(self.tranches, TRANCHE_ROW)

    @property
    def byte_count(self) -> int:
        return len(self.rate_classes) + sum(map(len, self.masks)) + len(self.tranches)

    def list_stores(self, row: Any) -> IndexArray:
        """Return the indexes in the mask of one of `rows`."""
        mask, store_count = self.masks[row["mask_index"]], len(self.rate_classes)
        if len(mask) == _count_mask_bytes(store_count):
            return np.flatnonzero(unpack_mask(mask, store_count))
        return np.frombuffer(mask, _STORE_INDEX).astype(np.intp)

    def compute_tranche_quotas(self, row: Any, store_indexes: IndexArray) -> IntArray:
        """Return the quotas by kind and store, for some of `list_stores`."""
        rate_classes = np.frombuffer(self.rate_classes, np.uint8)[store_indexes]
        return compute_row_quotas(np.array([row]), np.zeros(1, np.intp), store_indexes, rate_classes)

    def find_memberships(self, store_indexes: IndexArray) -> BoolArray:
        """Return by store and mask whether that has the store. Every index is below the length of `rate_classes`."""
        byte_count = _count_mask_bytes(len(self.rate_classes))
        if len(store_indexes) == 1:  # A NumPy call for each mask would take ten times as long.
            (byte_index, bit_index), key = (
                divmod(int(store_indexes[0]), 8),
                store_indexes.astype(_STORE_INDEX).tobytes(),
            )
            is_in_mask = [
                mask[byte_index] >> bit_index & 1
                if len(mask) == byte_count
                else key in mask and _has_indexes(mask, store_indexes)[0]
                for mask in self.masks
            ]
            return np.array([is_in_mask], bool)
        byte_indexes, bits = store_indexes >> 3, (1 << (store_indexes & 7)).astype(np.uint8)
        columns = [
            np.frombuffer(mask, np.uint8)[byte_indexes] & bits
            if len(mask) == byte_count
            else _has_indexes(mask, store_indexes)
            for mask in self.masks
        ]
        return np.array(columns, bool).T

    def compute_store_quotas(self, store_index: int) -> tuple[BoolArray, IntArray] | None:
        """Return which of `rows` have the store in their masks, and its quotas by kind and such row. None for none."""
        indexes = np.array([store_index])
        if store_index >= len(self.rate_classes) or not (is_in_mask := self.find_memberships(indexes)[0]).any():
            return None
        is_included = is_in_mask[self.rows["mask_index"]]
        return is_included, compute_row_quotas(self.rows, is_included, indexes, self.rate_classes[store_index])


class RoundDetails(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the state adds to a round when it applies it."""

    time_ms: int
    print_totals: bytes
    """By tranche, the offer's `OfferGrant.print_count` after it, as little-endian int64."""


class HolderRange(NamedTuple):
    """A replaced holder keeps the rounds after `start_count`, up to `end_count`. It may run beside its copy."""

    holder_id: bytes
    start_count: int
    end_count: int


class QuotaState(msgspec.Struct):
    """It starts empty in each epoch. The two arrays are by store index, and end at the highest that has claimed."""

    holder_ids: bytearray = msgspec.field(default_factory=bytearray)
    reports: bytearray = msgspec.field(default_factory=bytearray)
    """0 until the store's first claim. Then its rate class plus 1, with `SETTLED_FLAG`."""
    forfeited_counts: dict[int, int] = {}
    """For each store whose holder has changed, the rounds that the earlier holders could receive."""
    first_claim_ms: int = 0
    rounds: tuple[Round, ...] = ()
    """The recent ones, oldest first."""
    round_count: int = 0
    mirrored_counts: dict[str, int] = {}
    """By replica name, the rounds that its copy of the settings includes."""
    released_count: int = 0
    """The rounds that stores may receive."""
    earlier_round_counts: dict[int, int] = {}
    """By earlier epoch, the rounds that the offers' grants include."""
    copy_names: tuple[str, ...] = ()
    """The replicas whose copies of the settings, from the last epoch that could grant, the offers' grants include."""
    seen_round_counts: dict[int, int] = {}
    """By earlier epoch, the most that a store has received."""
    round_details: dict[int, RoundDetails] = {}
    """By number. It and the next three fields are empty before log format 6."""
    generations: dict[int, int] = {}
    """By store index, the highest `ReportedHolder.generation` of the present holder, unless that is 0."""
    holder_ranges: dict[int, tuple[HolderRange, ...]] = {}
    """By store index, the last few."""
    earlier_states: "dict[int, QuotaState]" = {}
    """By ascending earlier epoch, the released rounds and their holders, as the restored backup had them."""

    @property
    def has_lost_rounds(self) -> bool:
        return any(count > self.earlier_round_counts.get(epoch, 0) for epoch, count in self.seen_round_counts.items())

    def is_holder(self, store_index: int, holder_id: bytes) -> bool:
        start = store_index * HOLDER_ID_BYTES
        return self.holder_ids[start : start + HOLDER_ID_BYTES] == holder_id and bool(self.reports[store_index])

    def list_owned_ranges(self, store_index: int, holder_id: bytes) -> list[tuple[int, int]]:
        """Return the released rounds that belong to this holder of the store, as the counts of `HolderRange`."""
        ranges = [each[1:] for each in self.holder_ranges.get(store_index, ()) if each.holder_id == holder_id]
        if self.is_holder(store_index, holder_id):
            ranges.append((self.forfeited_counts.get(store_index, 0), self.released_count))
        return ranges

    def list_reports(self, store_count: int) -> NDArray[np.uint8]:
        return np.frombuffer(bytes(self.reports[:store_count]).ljust(store_count, b"\0"), np.uint8)


class ClaimQuotas(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=60):
    """Makes `holder` the store's only one, and records its checkout rate."""

    store_id: str
    token_hash: bytes
    holder: QuotaHolder
    cursor: QuotaCursor


class ClaimGeneration(ClaimQuotas, frozen=True, tag=63):
    """From cluster version 6 on, it also records the holder's generation."""

    generation: int


class GrantRound(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=61):
    """It takes effect only as the epoch's next round, and only if every tranche still fits into its offer's cap."""

    epoch: int
    round: Round


class ReclaimQuotas(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=62):
    """Takes back a round's quotas from the stores in `mask` that have not claimed since.

    It has no effect if many have, or before log format 6 if any has.
    """

    epoch: int
    round_number: int
    mask: bytes
    counts: list[tuple[int, int]]
    """The sums of their prints and redemptions, by tranche."""


def compute_row_quotas(
    rows: NDArray[Any],
    selection: IndexArray | BoolArray,
    store_indexes: IndexArray,
    rate_classes: NDArray[np.uint8] | int,
) -> IntArray:
    """Return the quotas by kind, for pairs of a selected `TRANCHE_ROW` and a store in its mask. They broadcast."""
    indexes, weights = store_indexes.astype(np.uint64), WEIGHTS[rate_classes]
    if rows["max_rank"].min() < 1:
        weights = weights * (compute_ranks(rows["offer_number"][selection], indexes) <= rows["max_rank"][selection])
    return compute_quotas(rows["scales"].T[:, selection], weights, compute_offsets(rows["seed"][selection], indexes))


def get_caps(offer: Offer) -> tuple[int, int]:
    """Return the print cap and the redemption cap, each 0 if there is none."""
    return offer.print_cap or 0, offer.redemption_cap or 0


def encode_report(holder: QuotaHolder) -> int:
    return holder.rate_class + 1 | SETTLED_FLAG * holder.is_settled


def pack_mask(is_set: NDArray[np.bool_]) -> bytes:
    return np.packbits(is_set, bitorder="little").tobytes()


def pack_indexes(indexes: IndexArray, store_count: int, *, allows_list: bool) -> bytes:
    """Return a bit by store index, least significant first, or the ascending `indexes` if those take fewer bytes."""
    if allows_list and len(indexes) * _STORE_INDEX.itemsize < _count_mask_bytes(store_count):
        return indexes.astype(_STORE_INDEX).tobytes()
    is_set = np.zeros(store_count, bool)
    is_set[indexes] = True
    return pack_mask(is_set)


def unpack_mask(mask: bytes, store_count: int) -> NDArray[np.bool_]:
    return np.unpackbits(np.frombuffer(mask, np.uint8), count=store_count, bitorder="little").view(bool)


def _count_mask_bytes(store_count: int) -> int:
    return -(-store_count // 8)


def _has_indexes(packed_indexes: bytes, store_indexes: IndexArray) -> BoolArray:
    indexes = np.frombuffer(packed_indexes, _STORE_INDEX)
    is_found: BoolArray = (
        indexes.take(indexes.searchsorted(store_indexes.astype(_STORE_INDEX)), mode="clip") == store_indexes
    )
    return is_found
