"""Which offers of its catalogue a store must not serve, whatever their dates."""

import math

from msgspec.structs import replace

from fedbandit.client.offers.blocklist import Blocklist
from fedbandit.protocol.catalogue import Catalogue, Offer


class Withholding:
    """Times are campaign times."""

    def __init__(self, catalogue: Catalogue, view_time_s: float, blocklist: Blocklist) -> None:
        """`view_time_s` is when the coordinator last confirmed `catalogue`, or -inf for that of store.toml."""
        self._catalogue = catalogue
        offer_ids = [offer.offer_id for offer in catalogue.offers]
        self._blocked_ids, self.unmatched_lines = blocklist.match_offers(offer_ids)
        self.expiry_times_s = {
            offer.offer_id: view_time_s + offer.max_view_age_s
            for offer in catalogue.offers
            if offer.max_view_age_s is not None
        }

    def find_stale_ids(self, campaign_s: float) -> list[str]:
        """Return the offers that would be active with a newer view."""
        return [
            offer.offer_id
            for offer in self._catalogue.offers
            if self.expiry_times_s.get(offer.offer_id, math.inf) <= campaign_s and offer.is_active(campaign_s)
        ]

    def pause_offers(self, campaign_s: float) -> Catalogue:
        """Return the catalogue with every withheld offer paused."""
        withheld_ids = self._blocked_ids.union(self.find_stale_ids(campaign_s))
        if not withheld_ids:
            return self._catalogue
        offers = self._catalogue.offers
        paused = tuple(replace(offer, is_paused=True) if offer.offer_id in withheld_ids else offer for offer in offers)
        return replace(self._catalogue, offers=paused)

    def get_remaining_s(self, offer: Offer, campaign_s: float) -> float | None:
        """Return how long `offer` may be served without a newer view, or None if there is no limit."""
        end_s = min(offer.end_s or math.inf, self.expiry_times_s.get(offer.offer_id, math.inf))
        return None if end_s == math.inf else end_s - campaign_s


def restrict_catalogue(catalogue: Catalogue, latest: Catalogue) -> Catalogue:
    """Return `catalogue` with each offer active only at the times at which both catalogues allow it."""
    if latest is catalogue:
        return catalogue
    latest_offers = {offer.offer_id: offer for offer in latest.offers}
    offers = tuple(_restrict_offer(offer, latest_offers.get(offer.offer_id)) for offer in catalogue.offers)
    if latest.uses_existing_system and not catalogue.uses_existing_system:  # It replaces the offers that are withheld.
        return replace(catalogue, offers=offers, uses_existing_system=True)
    return catalogue if offers == catalogue.offers else replace(catalogue, offers=offers)


def _restrict_offer(offer: Offer, latest: Offer | None) -> Offer:
    if latest is None or latest.is_paused or offer.lacks_cap(bool(latest.print_cap), bool(latest.redemption_cap)):
        return replace(offer, is_paused=True)
    return offer.limit_serving(latest.start_s, latest.end_s, latest.max_view_age_s)


def is_restriction(catalogue: Catalogue, latest: Catalogue) -> bool:
    """Return whether `latest` differs from `catalogue` only by pausing offers or shortening their periods.

    A lower `max_view_age_s` is no such change: it asks for a newer view, without which the offer would be withheld.
    """
    limits_s = {offer.offer_id: offer.max_view_age_s for offer in catalogue.offers}
    if any(offer.max_view_age_s != limits_s.get(offer.offer_id) for offer in latest.offers if not offer.is_paused):
        return False
    restricted, expected = (
        replace(each, offers=tuple(offer for offer in each.offers if not offer.is_paused))
        for each in (restrict_catalogue(catalogue, latest), latest)
    )
    return restricted == expected
