"""The replicated state of the grants, and the commands that change it.

Invariants:
- An offer's `OfferGrant` is at least the sum of all quotas that any store has received or can still receive.
- A store's quota in a round goes to at most one holder.
- A round is served only after the settings of a majority include it, and only in its own epoch.
"""

from typing import Any, Literal, NamedTuple, final

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.quotas import LEAD_TIME_S
from fedbandit.protocol.catalogue import Offer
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
SETTLED_FLAG = 0x80
BATCH_FACTOR = 1.5
"""A round includes the tranches that are due at this multiple of their progress, because it wakes every store."""
MAX_LEAD_TIME_S = BATCH_FACTOR * LEAD_TIME_S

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
    """What was granted when the cap was last raised. The schedule applies to the rest."""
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
    """Each has a bit by store index, least significant first, which is set for the stores that share a tranche."""
    tranches: bytes
    """Rows in the format `TRANCHE_ROW`."""

    @property
    def rows(self) -> NDArray[Any]:
        return np.frombuffer(self.tranches, TRANCHE_ROW)

    @property
    def byte_count(self) -> int:
        return len(self.rate_classes) + sum(map(len, self.masks)) + len(self.tranches)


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

    @property
    def has_lost_rounds(self) -> bool:
        return any(count > self.earlier_round_counts.get(epoch, 0) for epoch, count in self.seen_round_counts.items())

    def is_holder(self, store_index: int, holder_id: bytes) -> bool:
        start = store_index * HOLDER_ID_BYTES
        return self.holder_ids[start : start + HOLDER_ID_BYTES] == holder_id and bool(self.reports[store_index])

    def list_reports(self, store_count: int) -> NDArray[np.uint8]:
        return np.frombuffer(bytes(self.reports[:store_count]).ljust(store_count, b"\0"), np.uint8)


@final
class ClaimQuotas(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=60):
    """Makes `holder` the store's only one, and records its checkout rate."""

    store_id: str
    token_hash: bytes
    holder: QuotaHolder
    cursor: QuotaCursor


class GrantRound(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=61):
    """It takes effect only as the epoch's next round, and only if every tranche still fits into its offer's cap."""

    epoch: int
    round: Round


class ReclaimQuotas(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=62):
    """Takes back a round's quotas from the stores in `mask`, unless one of them has claimed since."""

    epoch: int
    round_number: int
    mask: bytes
    counts: list[tuple[int, int]]
    """The sums of their prints and redemptions, by tranche."""


def get_caps(offer: Offer) -> tuple[int, int]:
    """Return the print cap and the redemption cap, each 0 if there is none."""
    return offer.print_cap or 0, offer.redemption_cap or 0


def encode_report(holder: QuotaHolder) -> int:
    return holder.rate_class + 1 | SETTLED_FLAG * holder.is_settled


def pack_mask(is_set: NDArray[np.bool_]) -> bytes:
    return np.packbits(is_set, bitorder="little").tobytes()


def unpack_mask(mask: bytes, store_count: int) -> NDArray[np.bool_]:
    return np.unpackbits(np.frombuffer(mask, np.uint8), count=store_count, bitorder="little").view(bool)
