"""What a preview says about a valid flyer that its author may not expect."""

from fedbandit.coordinator.admin.formatting import get_offer_state
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.coordinator.state.coordinator_state import CoordinatorState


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
    if any(each.has_local_dates for each in offers):
        accounts = (each for each in state.accounts.settings if each.token_hash is not None)
        if store_ids := [each.store_id for each in accounts if not (each.profile and each.profile.time_zone)]:
            warnings.append(
                f"Stores without a time zone: {len(store_ids):,}, such as {store_ids[0]!r}. They serve an offer with "
                "local dates only while it is valid in every time zone, which is 26 hours less."
            )
    return warnings
