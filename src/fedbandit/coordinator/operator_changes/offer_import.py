"""The difference between a list of offers and the catalogue."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.spreadsheets.respelling import check_respelled_ids
from fedbandit.spreadsheets.text_cells import format_identifiers
from fedbandit.spreadsheets.time_cells import format_offer_time


@dataclass(frozen=True)
class OfferImport:
    change: UpsertOffers
    differences: list[tuple[str, str, str]]
    """(Action, offer ID, detail) for each offer that is added, updated or retired."""


def describe_offer(offer: Offer) -> dict[str, object]:
    """Return the offer with the columns of a CSV file."""
    return {
        "offer_id": offer.offer_id,
        "name": offer.name,
        "value": offer.value,
        "start": format_offer_time(offer.start_s, offer.local_start_s),
        "end": format_offer_time(offer.end_s, offer.local_end_s),
        "outcome_window_s": offer.outcome_window_s,
        "min_delay_s": offer.min_delay_s or None,
        "max_view_age_s": offer.max_view_age_s,
        "segments": format_identifiers(offer.segments) or None,
        "prior_rate": offer.prior_rate,
        "category": offer.category or None,
        "brand": offer.brand or None,
        "tags": format_identifiers(offer.tags) or None,
        "store_ids": format_identifiers(offer.store_ids) or None,
        "print_cap": offer.print_cap,
        "redemption_cap": offer.redemption_cap,
        "payload": offer.payload or None,
    }


def plan_import(
    offers: Sequence[Offer],
    catalogue: Catalogue,
    *,
    retires_others: bool,
    describe: Callable[[Offer], dict[str, object]] = describe_offer,
) -> OfferImport:
    listed = {offer.offer_id: offer for offer in catalogue.offers}
    differences = []
    for offer in offers:
        old, fields = listed.pop(offer.offer_id, None), describe(offer)
        if old is None:
            details = [f"{name} {value}" for name, value in fields.items() if name != "offer_id" and value is not None]
        else:
            changed = {name: value for name, value in describe(old).items() if value != fields[name]}
            details = [
                f"{name} {_format_cell(value)} -> {_format_cell(fields[name])}" for name, value in changed.items()
            ]
        if details:
            differences.append(("add" if old is None else "update", offer.offer_id, ", ".join(details)))
    check_respelled_ids("offer_id", (offer_id for action, offer_id, _ in differences if action == "add"), listed)
    if retires_others:
        differences += [("retire", offer.offer_id, offer.name) for offer in listed.values()]
    return OfferImport(UpsertOffers(tuple(offers), retires_others), differences)


def _format_cell(value: object) -> str:
    return "none" if value is None else str(value)
