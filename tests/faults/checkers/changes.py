"""An operator's confirmed change is durable, and a restore repeats it."""

import functools
from collections.abc import Iterator

from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import decode_message
from tests.faults import events
from tests.faults.checkers.views import complete_views
from tests.faults.history import History, group_by


def check_offer_changes_are_durable(history: History) -> Iterator[str]:
    """A view shows each offer's last confirmed change, or a concurrent or unconfirmed one, also after a restore."""
    changes_by_offer = group_by(history.get_events(events.OfferChanged), lambda change: change.offer_id)

    @functools.cache
    def decode_values(catalogue: bytes) -> dict[str, float]:
        return {offer.offer_id: offer.value for offer in decode_message(catalogue, Catalogue).offers}

    for exchange, view in complete_views(history) if changes_by_offer else []:
        for offer_id, changes in changes_by_offer.items():
            value = decode_values(view.catalogue).get(offer_id)
            if value not in (expected := _list_possible_values(changes, exchange.sent.time_s, exchange.received_s)):
                yield f"{exchange} returned the value {value} for {offer_id}; expected one of {expected}"
                return


def _list_possible_values(changes: list[events.OfferChanged], sent_s: float, received_s: float) -> list[float | None]:
    """The changed offers are not in the first catalogue, which the value None stands for."""
    confirmed_value, open_values = None, []
    for change in changes:
        if change.is_confirmed and change.time_s < sent_s:
            confirmed_value = change.value
        elif change.start_s < received_s:
            open_values.append(change.value)
    return [confirmed_value, *open_values]
