"""The offers of a campaign."""

import math
from collections import Counter
from collections.abc import Collection, Iterable
from typing import Annotated, NamedTuple, Self

import msgspec
from msgspec.structs import replace

from fedbandit.protocol.limits import (
    DEFAULT_OUTCOME_WINDOW_S,
    MAX_LISTED_STORE_COUNT,
    MAX_OFFER_COUNT,
    MAX_PAYLOAD_LENGTH,
    MAX_SEGMENT_COUNT,
    MAX_TIME_S,
    MIN_VIEW_AGE_LIMIT_S,
    Cap,
    Count,
    Identifier,
    LevelLifts,
    Name,
    OfferValue,
    Seconds,
    Tags,
)
from fedbandit.protocol.store_profile import (
    ALL_UTC_OFFSETS_S,
    StoreProfile,
    UtcOffsets,
    convert_local_time,
    load_time_zone,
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
    segments: Annotated[tuple[Identifier, ...], msgspec.Meta(max_length=MAX_SEGMENT_COUNT)] = ()
    """The only segments that serve the offer. Empty for all."""
    prior_rate: Annotated[float, msgspec.Meta(gt=0, lt=1)] | None = None
    """The operator's expectation of the redemption rate, which evidence overrules."""
    payload: Annotated[str, msgspec.Meta(max_length=MAX_PAYLOAD_LENGTH)] = ""
    """The operator's text, such as what a terminal prints. Each decision returns it unchanged."""
    tags: Tags = ()
    store_ids: Annotated[tuple[Identifier, ...], msgspec.Meta(max_length=MAX_LISTED_STORE_COUNT)] = ()
    """Unless both are empty, only the stores that are listed or have one of `tags` serve the offer."""
    local_start_s: Seconds | None = None
    local_end_s: Seconds | None = None
    """Wall times in each store's zone, as the Unix times at which UTC shows them. `start_s` and `end_s` apply too."""
    min_delay_s: Seconds = 0.0
    """No redemption is reported sooner after its decision, so the chain asks for no evidence that waits less."""
    print_cap: Cap | None = None
    redemption_cap: Cap | None = None
    """Chain-wide totals for this `offer_id`. A store serves the offer only within its quota of each."""
    category: Name = ""
    brand: Name = ""
    """The chain expects similar rates of offers that share a label, whatever its case. Empty for none."""

    def __post_init__(self) -> None:
        if self.end_s is not None and self.end_s <= self.start_s:
            raise ValueError(f"offer {self.offer_id!r}: end_s {self.end_s} is not after start_s {self.start_s}")

    def is_active(self, now_s: float) -> bool:
        return not self.is_paused and self.start_s <= now_s and (self.end_s is None or now_s < self.end_s)

    def is_in_segment(self, segment: str) -> bool:
        return not self.segments or segment in self.segments

    @property
    def has_store_limit(self) -> bool:
        return bool(self.tags or self.store_ids)

    @property
    def has_cap(self) -> bool:
        return self.print_cap is not None or self.redemption_cap is not None

    @property
    def has_local_dates(self) -> bool:
        return self.local_start_s is not None or self.local_end_s is not None

    def lacks_cap(self, has_print_cap: bool, has_redemption_cap: bool) -> bool:
        """Return whether a later version of the offer, with these caps, has gained one."""
        return (has_print_cap and self.print_cap is None) or (has_redemption_cap and self.redemption_cap is None)

    def limit_to_profile(self, store_id: str, profile: StoreProfile) -> Self:
        """Return the offer as that store serves it. Without a time zone, that is while it is valid in every one."""
        if self.has_store_limit and store_id not in self.store_ids and set(self.tags).isdisjoint(profile.tags):
            return replace(self, is_paused=True)
        if not self.has_local_dates:
            return self
        if (time_zone := load_time_zone(profile.time_zone)) is None:
            return self.limit_to_offsets(*ALL_UTC_OFFSETS_S)
        start_s, end_s = self.local_start_s, self.local_end_s
        return self.limit_to_offsets(
            *(0.0 if each is None else each - convert_local_time(each, time_zone) for each in (start_s, end_s))
        )

    def limit_to_offsets(self, start_offset_s: float, end_offset_s: float) -> Self:
        """Return the offer with its dates inside its local ones, which are read at these offsets from UTC."""
        start_s = 0.0 if self.local_start_s is None else self.local_start_s - start_offset_s
        end_s = None if self.local_end_s is None else max(self.local_end_s - end_offset_s, 1.0)
        return self.limit_period(min(start_s, MAX_TIME_S), end_s and min(end_s, MAX_TIME_S))

    def limit_period(self, start_s: float, end_s: float | None) -> Self:
        """Return the offer with its dates inside the given ones. If nothing is left of its period, it is paused."""
        start_s, end_s = max(self.start_s, start_s), min(self.end_s or math.inf, end_s or math.inf)
        if end_s <= start_s:
            return replace(self, is_paused=True)
        return replace(self, start_s=start_s, end_s=None if end_s == math.inf else end_s)

    def limit_serving(self, start_s: float, end_s: float | None, max_view_age_s: float | None) -> Self:
        """Return the offer as active only where both its own limits and the given ones allow it."""
        limits_s = [each for each in (self.max_view_age_s, max_view_age_s) if each is not None]
        return replace(self.limit_period(start_s, end_s), max_view_age_s=min(limits_s, default=None))


ServedShares = tuple[tuple[str, float], ...]
"""The segments in which some store matches an offer's tags or store IDs, each with the share of its stores that do."""


def compute_segment_shares(
    segments: Collection[str], served_shares: ServedShares | None, segment_names: Iterable[str]
) -> list[float]:
    """Return the share of each named segment's stores that serve an offer with these limits."""
    names, shares, default = set(segments), dict(served_shares or ()), float(served_shares is None)
    return [shares.get(name, default) if not names or name in names else 0.0 for name in segment_names]


class SegmentLimit(NamedTuple):
    """The `segments` and the `outcome_window_s` that an offer had until `end_ms`."""

    end_ms: int
    segments: tuple[str, ...]
    outcome_window_s: float = DEFAULT_OUTCOME_WINDOW_S


class Catalogue(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    offers: Annotated[tuple[Offer, ...], msgspec.Meta(max_length=MAX_OFFER_COUNT)] = ()
    campaign_start_s: Seconds = 0.0
    campaign_end_s: Seconds | None = None
    """The planning horizon for exploration and budget."""
    limits_offers: bool = False
    """Whether offers are served only within the campaign's period."""
    is_holdout: bool = False
    """Only in a store's catalogue: the store selects uniformly among the active offers, and shares nothing."""
    fixed_offer_ids: Annotated[tuple[Identifier, ...], msgspec.Meta(max_length=MAX_OFFER_COUNT)] = ()
    """Only in a holdout's catalogue, whose store serves another offer only where it can serve none of these."""
    level_lifts: LevelLifts = ()
    """By match level, the operator's expectation of the relative redemption rates, which evidence overrules."""
    utc_offsets_s: UtcOffsets | None = None
    """Of the time zones that stores have had. Estimates and reports use it, and no store receives it."""
    uses_existing_system: bool = False
    """Only in a holdout's catalogue, whose offers are then all paused. Each decision repeats it."""

    def __post_init__(self) -> None:
        for offer_id, count in Counter(offer.offer_id for offer in self.offers).most_common(1):
            if count > 1:
                raise ValueError(f"offer_id {offer_id!r} appears {count} times")

    def limit_to_campaign(self) -> Self:
        """Return a catalogue in which the offers' `start_s` and `end_s` say when any store serves them."""
        catalogue = self._apply_campaign_period()
        if not any(offer.has_local_dates for offer in self.offers):
            return catalogue
        return replace(catalogue, offers=tuple(map(self.limit_to_time_zones, catalogue.offers)))

    def limit_to_time_zones(self, offer: Offer) -> Offer:
        """Return `offer` with its dates from its first local start in the chain to its last local end."""
        if not offer.has_local_dates:
            return offer
        return offer.limit_to_offsets(*(self.utc_offsets_s[::-1] if self.utc_offsets_s else ALL_UTC_OFFSETS_S))

    def limit_to_profile(self, store_id: str, profile: StoreProfile) -> Self:
        """Return what one store serves of the catalogue that it has received. That depends only on public facts."""
        if not any(offer.has_store_limit or offer.has_local_dates for offer in self.offers):
            return self
        return replace(self, offers=tuple(offer.limit_to_profile(store_id, profile) for offer in self.offers))

    def get_cap_period(self, offer: Offer) -> tuple[float, float]:
        """Return the period over which the offer's caps are spent. Its end can be infinite."""
        return max(offer.start_s, self.campaign_start_s), offer.end_s or self.campaign_end_s or math.inf

    def pause_capped_offers(self) -> Self:
        """Return what a store without quotas may serve."""
        if not any(offer.has_cap for offer in self.offers):
            return self
        offers = tuple(replace(offer, is_paused=True) if offer.has_cap else offer for offer in self.offers)
        return replace(self, offers=offers)

    def _apply_campaign_period(self) -> Self:
        if not self.limits_offers:
            return self
        offers = tuple(offer.limit_period(self.campaign_start_s, self.campaign_end_s) for offer in self.offers)
        return replace(self, offers=offers, limits_offers=False)

    def specialize(self, segment: str) -> Self:
        return self.limit_to_store(segment, None)

    def limit_to_store(self, segment: str, holdout_offer_ids: Collection[str] | None) -> Self:
        """Return what a store of `segment` receives. An offer that it must not serve is paused.

        `holdout_offer_ids` is None unless the store is in the holdout. It is empty if the holdout serves every offer.
        """
        offers = tuple(
            replace(offer, segments=(), is_paused=offer.is_paused or not offer.is_in_segment(segment))
            for offer in self._apply_campaign_period().offers
        )
        is_holdout, fixed_ids = holdout_offer_ids is not None, tuple(sorted(holdout_offer_ids or ()))
        return replace(
            self,
            offers=offers,
            limits_offers=False,
            is_holdout=is_holdout,
            fixed_offer_ids=fixed_ids,
            utc_offsets_s=None,
        )

    def limit_to_existing_system(self) -> Self:
        offers = tuple(replace(offer, is_paused=True) for offer in self.offers)
        return replace(self, offers=offers, fixed_offer_ids=(), uses_existing_system=True)
