"""Deliberate bugs that withhold an offer which a store should serve."""

from fedbandit.client.offers.withholding import Withholding


def withhold_added_offers() -> None:
    """An offer that the store's first catalogue lacked counts as stale."""
    Withholding.find_stale_ids = lambda self, campaign_s: [
        offer.offer_id for offer in self._catalogue.offers if offer.offer_id.startswith("added-")
    ]
