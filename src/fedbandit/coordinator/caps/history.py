"""Records what a change of the catalogue removes from an offer's caps, whichever command or restore makes it."""

from fedbandit.coordinator.caps.records import CapHistory, OfferGrant, get_caps
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.catalogue import Catalogue


def record_cap_changes(state: CoordinatorState, catalogue: Catalogue) -> None:
    """Call it before `catalogue` replaces the state's."""
    if state.log_format_version < 6:
        return
    old_offers, new_offers = (
        {offer.offer_id: offer for offer in each.offers if offer.has_cap} for each in (state.catalogue, catalogue)
    )
    for offer_id in old_offers | new_offers:
        old, new = old_offers.get(offer_id), new_offers.get(offer_id)
        old_caps, new_caps = ((0, 0) if each is None else get_caps(each) for each in (old, new))
        if old_caps == new_caps:
            continue
        history = state.cap_histories.get(offer_id, CapHistory())
        grant, end_s = state.offer_grants.get(offer_id, OfferGrant()), history.retired_end_s
        highest_caps, base_counts = list(history.highest_caps), list(history.base_counts)
        for kind, (old_cap, new_cap) in enumerate(zip(old_caps, new_caps, strict=True)):
            if new_cap > old_cap and grant[kind] >= old_cap:
                base_counts[kind] = grant[kind]
            elif new_cap < old_cap and state.recovery is not None:
                highest_caps[kind] = max(highest_caps[kind], old_cap)
        if old is not None and new is None:
            end_s = state.catalogue.get_cap_period(state.catalogue.limit_to_time_zones(old))[1]
        changed = CapHistory((highest_caps[0], highest_caps[1]), (base_counts[0], base_counts[1]), end_s)
        if changed != history:
            state.cap_histories[offer_id] = changed
