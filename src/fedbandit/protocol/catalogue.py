"""The offers of a campaign."""

from collections import Counter
from typing import Annotated

import msgspec

from fedbandit.protocol.limits import (
    DEFAULT_OUTCOME_WINDOW_S,
    MAX_OFFER_COUNT,
    MAX_TIME_S,
    MIN_VIEW_AGE_LIMIT_S,
    Count,
    Identifier,
    Name,
    OfferValue,
    Seconds,
)


class Offer(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    offer_id: Identifier
    number: Count = 0
    """How a view refers to this offer. The coordinator assigns it, and it is stable only within an epoch."""
    name: Name = ""
    value: OfferValue = 1.0
    start_s: Seconds = 0.0
    end_s: Seconds | None = None
    outcome_window_s: Seconds = DEFAULT_OUTCOME_WINDOW_S
    is_paused: bool = False
    max_view_age_s: Annotated[float, msgspec.Meta(ge=MIN_VIEW_AGE_LIMIT_S, le=MAX_TIME_S)] | None = None
    """A store withholds the offer while its view is older than this, and before its first view."""

    def __post_init__(self) -> None:
        if self.end_s is not None and self.end_s <= self.start_s:
            raise ValueError(f"offer {self.offer_id!r}: end_s {self.end_s} is not after start_s {self.start_s}")

    def is_active(self, now_s: float) -> bool:
        return not self.is_paused and self.start_s <= now_s and (self.end_s is None or now_s < self.end_s)


class Catalogue(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    offers: Annotated[tuple[Offer, ...], msgspec.Meta(max_length=MAX_OFFER_COUNT)] = ()
    campaign_start_s: Seconds = 0.0
    campaign_end_s: Seconds | None = None
    """A planning horizon for exploration and budget. Offers stay active after it, until their own `end_s`."""

    def __post_init__(self) -> None:
        for offer_id, count in Counter(offer.offer_id for offer in self.offers).most_common(1):
            if count > 1:
                raise ValueError(f"offer_id {offer_id!r} appears {count} times")
