"""An operator's confirmed change is durable, and a restore repeats it."""

import functools
from collections.abc import Iterator

from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.messages import Grant, UploadReply, ViewReply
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


def check_budget_changes_are_durable(history: History) -> Iterator[str]:
    """A ledger shows its last confirmed limit, or a concurrent or unconfirmed one, also after a restore."""
    changed_store_ids = {change.store_id for change in history.get_events(events.BudgetChanged)}
    for exchange in history.get_exchanges(Grant | UploadReply | ViewReply):
        if exchange.store_id in changed_store_ids:
            epsilons = history.list_possible_epsilons(exchange.store_id, exchange.sent.time_s, exchange.received_s)
            if (limit := exchange.reply.ledger.period_limit) not in map(compute_cost_limit, epsilons):
                yield f"{exchange} returned the limit of {limit} nanoepsilon; expected one of the epsilons {epsilons}"
                return
