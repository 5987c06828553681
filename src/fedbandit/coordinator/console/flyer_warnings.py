"""What a preview says about a valid flyer that its author may not expect."""

from collections.abc import Iterable

from fedbandit.coordinator.admin.formatting import get_offer_state
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.catalogue import Catalogue, Offer


def describe_interruptions(offers: Iterable[Offer], catalogue: Catalogue, time_s: float) -> str | None:
    """Return a warning if `offers` move the start of an active offer of `catalogue` to after `time_s`.

    An offer has one schedule, so a flyer that is imported in advance replaces the dates of the current one.
    """
    active_ids = {each.offer_id for each in catalogue.offers if get_offer_state(each, catalogue, time_s) == "active"}
    offer_ids = [
        each.offer_id
        for each in offers
        if each.offer_id in active_ids and get_offer_state(each, catalogue, time_s) == "scheduled"
    ]
    if not offer_ids:
        return None
    return (
        f"Active offers that stop until their new start: {len(offer_ids):,}, such as {min(offer_ids)!r}. "
        "To continue an offer, keep its start and change only its end."
    )


def list_warnings(state: CoordinatorState, change: UpsertOffers) -> list[str]:
    warnings, catalogue, time_s = [], state.catalogue, state.time_ms / 1000
    offers = set(change.offers).difference(catalogue.offers)
    if unserved := [
        each.offer_id for each in offers if get_offer_state(each, catalogue, time_s) in ("ended", "outside-campaign")
    ]:
        warnings.append(
            f"Offers that will not be served, because they have ended or lie outside the campaign: {len(unserved):,}, "
            f"such as {min(unserved)!r}."
        )
    if interruptions := describe_interruptions(offers, catalogue, time_s):
        warnings.append(interruptions)
    if any(each.has_local_dates for each in offers):
        accounts = (each for each in state.accounts.settings if each.token_hash is not None)
        if store_ids := [each.store_id for each in accounts if not (each.profile and each.profile.time_zone)]:
            warnings.append(
                f"Stores without a time zone: {len(store_ids):,}, such as {store_ids[0]!r}. They serve an offer with "
                "local dates only while it is valid in every time zone, which is 26 hours less."
            )
    return warnings
