"""An operator's confirmed change is durable, and a restore repeats it."""

import functools
import zlib
from collections import defaultdict
from collections.abc import Iterator

from msgspec.structs import replace

from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.catalogue_formats import decode_catalogue
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.messages import Grant, UploadReply, ViewReply
from fedbandit.protocol.offer_state import apply_offer_state
from fedbandit.protocol.store_profile import EMPTY_PROFILE
from fedbandit.protocol.view import OfferStatePart
from fedbandit.protocol.withdrawals import KeyType, apply_rules, decode_page
from tests.faults import events
from tests.faults.checkers.privacy import compute_cost_limit
from tests.faults.checkers.views import complete_views
from tests.faults.history import History, group_by, list_possible_values


def check_offer_changes_are_durable(history: History) -> Iterator[str]:
    """A view shows each offer's last confirmed change, or a concurrent or unconfirmed one, also after a restore."""
    changes_by_offer = group_by(history.get_events(events.OfferChanged), lambda change: change.offer_id)

    @functools.cache
    def decode_values(catalogue: bytes) -> dict[str, float]:
        return {offer.offer_id: offer.value for offer in decode_message(catalogue, Catalogue).offers}

    for exchange, view in complete_views(history) if changes_by_offer else []:
        for offer_id, changes in () if "catalogue" in view.lacking_sections else changes_by_offer.items():
            value = decode_values(view.catalogue).get(offer_id)
            # The changed offers are not in the first catalogue, which the value None stands for.
            if value not in (
                expected := list_possible_values(changes, exchange.sent.time_s, exchange.received_s, None)
            ):
                yield f"{exchange} returned the value {value} for {offer_id}; expected one of {expected}"
                return


def check_recalls_are_in_every_reply(history: History) -> Iterator[str]:
    """A reply's catalogue or offer state withholds an offer exactly if the last confirmed change has paused it."""
    changes_by_offer = group_by(history.get_events(events.OfferPaused), lambda change: change.offer_id)
    views = list(complete_views(history)) if changes_by_offer else []

    @functools.cache
    def decode_offers(catalogue: bytes) -> dict[str, Offer]:
        return {
            each.offer_id: each
            for each in decode_message(catalogue, Catalogue).offers
            if each.offer_id in changes_by_offer
        }

    @functools.cache
    def is_withheld(offer_state: bytes, offer: Offer) -> bool:
        catalogue = Catalogue((replace(offer, is_paused=False),))
        return apply_offer_state(catalogue, zlib.decompress(offer_state)).offers[0].is_paused

    pages_by_state = defaultdict(dict)  # The tag is a hash of all pages, so those of all replies belong together.
    for exchange, _ in views:
        if isinstance(part := exchange.reply.view.offer_state, OfferStatePart):
            pages_by_state[part.state_tag].update(enumerate(part.pages, part.first_index))

    def is_withdrawn(part: OfferStatePart, base: bytes | None, offer: Offer) -> bool | None:
        """Return None if `base` does not serve `offer`, or if a page that no reply carried may name it."""
        pages = pages_by_state[part.state_tag] | dict(enumerate(part.pages, part.first_index))
        catalogue = Catalogue((replace(offer, is_paused=False),))
        if part.key_type == KeyType.INDEX:
            catalogue = decode_catalogue(base)
            if not any(each.offer_id == offer.offer_id and not each.is_paused for each in catalogue.offers):
                return None
        rules = [rule for page in pages.values() for rule in decode_page(zlib.decompress(page))]
        allowed = apply_rules(catalogue, rules, KeyType(part.key_type), "", EMPTY_PROFILE)
        is_paused = any(each.offer_id == offer.offer_id and each.is_paused for each in allowed.offers)
        return is_paused or (False if len(pages) == part.page_count else None)

    offers_by_epoch = defaultdict(dict)  # An offer has one number in an epoch.
    for exchange, view in views:
        if "catalogue" not in view.lacking_sections:
            offers_by_epoch[exchange.version.epoch].update(decode_offers(view.catalogue))
    for exchange, view in views:
        for offer_id, offer in offers_by_epoch[exchange.version.epoch].items():
            if isinstance(offer_state := exchange.reply.view.offer_state, OfferStatePart):
                source, is_paused = "offer state", is_withdrawn(offer_state, view.catalogue, offer)
                if is_paused is None:
                    continue
            elif offer_state is not None:
                source, is_paused = "offer state", is_withheld(offer_state, offer)
            elif "catalogue" not in view.lacking_sections:
                listed = decode_offers(view.catalogue).get(offer_id)
                source, is_paused = "catalogue", listed is None or listed.is_paused
            else:
                continue
            start_s = exchange.sent.time_s + exchange.held_s
            if is_paused not in list_possible_values(changes_by_offer[offer_id], start_s, exchange.received_s, 1):
                yield f"the {source} of {exchange} {'withholds' if is_paused else 'allows'} {offer_id}"
                return


def check_budget_changes_are_durable(history: History) -> Iterator[str]:
    """A ledger shows its last confirmed limit, or a concurrent or unconfirmed one, also after a restore."""
    changed_store_ids = {change.store_id for change in history.get_events(events.BudgetChanged)}
    for exchange in history.get_exchanges(Grant | UploadReply | ViewReply):
        if exchange.store_id in changed_store_ids:
            epsilons = history.list_possible_epsilons(exchange.store_id, exchange.sent.time_s, exchange.received_s)
            if (limit := exchange.reply.ledger.period_limit) not in map(compute_cost_limit, epsilons):
                yield f"{exchange} returned the limit of {limit} nanoepsilon; expected one of the epsilons {epsilons}"
                return
