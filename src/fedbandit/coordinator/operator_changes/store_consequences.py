"""The offers that an import of stores would leave without any store, or without a time zone."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from fedbandit.coordinator.caps.recipients import StoreSelector
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.changes import Change, Consequence, format_ids
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.catalogue import Catalogue, Offer


def list_store_consequences(state: CoordinatorState, change: Change, catalogue: Catalogue) -> Iterator[Consequence]:
    if isinstance(change, changes.UpsertStores):
        offers = state.catalogue.limit_to_campaign().offers
        offers = tuple(
            each for each in offers if not each.is_paused and state.time_ms / 1000 < (each.end_s or math.inf)
        )
        yield from _describe_lost_stores(state, change, offers)
        yield from _describe_lost_time_zones(state, change, offers)


def _describe_lost_time_zones(
    state: CoordinatorState, change: changes.UpsertStores, offers: Sequence[Offer]
) -> Iterator[Consequence]:
    offer_ids = [offer.offer_id for offer in offers if offer.has_local_dates]
    emptied_ids = [store_id for store_id, profile in change.profiles.items() if offer_ids and not profile.time_zone]
    accounts = filter(None, map(state.accounts.get_settings, emptied_ids))
    if store_ids := [each.store_id for each in accounts if each.profile and each.profile.time_zone]:
        yield Consequence(
            f"Stores that lose their time zone: {format_ids(store_ids)}. They would serve these offers with local "
            f"dates for 26 hours less: {format_ids(offer_ids)}. Fill in time_zone, or omit that column.",
            needs_confirmation=True,
        )


def _describe_lost_stores(
    state: CoordinatorState, change: changes.UpsertStores, offers: Sequence[Offer]
) -> Iterator[Consequence]:
    if not (ids_by_limits := _group_limited_offers(offers)):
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
    if lost:
        index, is_unchanged = state.get_store_index(), np.ones(len(state.accounts), bool)
        is_unchanged[[each.index for each in old_accounts.values()]] = False
        lost = {offer for offer in lost if not (index.select_stores(offer) & is_unchanged).any()}
    if offer_ids := [offer_id for limits in lost for offer_id in ids_by_limits[limits]]:
        yield Consequence(
            f"Active or scheduled offers that lose their last store: {format_ids(offer_ids)}. Check the file's "
            "segments and tags. To rename one, first give the new name to one store, and add it to these offers. If "
            "it has only one store, confirm this change, and then import the offers with the new name.",
            needs_confirmation=True,
        )


def _group_limited_offers(offers: Sequence[Offer]) -> dict[Offer, list[str]]:
    """Return their IDs by an offer that has only their limits."""
    offer_ids = defaultdict(list)
    for offer in offers:
        if offer.segments or offer.has_store_limit:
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
