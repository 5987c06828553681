"""The payloads of the offers that a store can serve."""

import functools

from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.view import compute_tag


class Payloads:
    def __init__(self, catalogue: Catalogue) -> None:
        self.by_offer_id = {
            offer.offer_id: offer.payload for offer in catalogue.offers if offer.payload and not offer.is_paused
        }

    @functools.cached_property
    def tag(self) -> str:
        """A terminal states it, and then receives the payloads only after they have changed."""
        return compute_tag(encode_message(self.by_offer_id)).hex()
