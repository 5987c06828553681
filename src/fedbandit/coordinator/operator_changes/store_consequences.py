"""The offers that an import of stores would leave without any store."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from fedbandit.coordinator.caps.recipients import StoreSelector
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.changes import Change, Consequence, format_ids
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.catalogue import Catalogue, Offer


def list_store_consequences(state: CoordinatorState, change: Change, catalogue: Catalogue) -> Iterator[Consequence]:
    if not isinstance(change, changes.UpsertStores) or not (ids_by_limits := _group_limited_offers(state)):
        return
    old_accounts, new_accounts = {}, []
    for enrolment in change.stores:
        if (account := state.accounts.get_settings(enrolment.store_id)) is None:
            account = Account(enrolment.store_id, 0, enrolment.segment, enrolment.token_hash, 0, None, 0)
        elif account.segment != enrolment.segment or account.store_id in change.profiles:
            old_accounts[account.store_id] = account
        profile = change.profiles.get(account.store_id, account.profile)
        new_accounts.append(replace(account, segment=enrolment.segment, profile=profile))
    lost = _select_served(list(ids_by_limits), list(old_accounts.values()))
    lost -= _select_served(list(lost), new_accounts)
    if lost:  # Only this step reads every store.
        lost -= _select_served(
            list(lost), [each for each in state.accounts.settings if each.store_id not in old_accounts]
        )
    if offer_ids := [offer_id for limits in lost for offer_id in ids_by_limits[limits]]:
        yield Consequence(
            f"Active or scheduled offers that lose their last store: {format_ids(offer_ids)}. Check the file's "
            "segments and tags. To rename one, first give the new name to one store, and add it to these offers.",
            needs_confirmation=True,
        )


def _group_limited_offers(state: CoordinatorState) -> dict[Offer, list[str]]:
    """Return the IDs of the offers that are still to be served, by an offer that has only their limits."""
    offer_ids = defaultdict(list)
    for offer in state.catalogue.limit_to_campaign().offers:
        is_due = not offer.is_paused and state.time_ms / 1000 < (offer.end_s or math.inf)
        if is_due and (offer.segments or offer.has_store_limit):
            offer_ids[Offer("", segments=offer.segments, tags=offer.tags, store_ids=offer.store_ids)].append(
                offer.offer_id
            )
    return offer_ids


def _select_served(offers: Sequence[Offer], accounts: Sequence[Account]) -> set[Offer]:
    if not (offers and accounts):
        return set()
    selector = StoreSelector(len(accounts))
    for index, account in enumerate(accounts):
        if account.token_hash is not None:
            selector.add_store(index, account)
    return {offer for offer in offers if selector.select_stores(offer).any()}
