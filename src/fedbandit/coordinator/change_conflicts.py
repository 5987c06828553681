"""Optimistic concurrency control of operator changes.

Invariant: a change with a base position takes effect only if no change after that position named one of its offers,
stores or settings. IDs are hashed into a fixed number of stripes, so unrelated changes rarely conflict.
"""

import zlib
from collections.abc import Iterable
from typing import TypeVar, assert_never

from msgspec.structs import replace

from fedbandit.coordinator import changes
from fedbandit.coordinator.changes import Change, ChangePosition
from fedbandit.coordinator.settings import Settings
from fedbandit.coordinator.state import CoordinatorState
from fedbandit.protocol.limits import MAX_OFFER_COUNT

T = TypeVar("T")

_OFFER_STRIPES = range(1_024)
_STORE_STRIPES = range(1_024, 2_048)
_CAMPAIGN_STRIPE, _HOLDOUT_STRIPE, _ADMIN_TOKEN_STRIPE, _AGGREGATOR_STRIPE = range(2_048, 2_052)


def has_conflict(state: CoordinatorState, change: Change, base: ChangePosition | None) -> bool:
    if base is None:
        return False
    # A replica's copy of the settings can add the changes of an earlier epoch after this one has begun.
    recovered = {} if state.recovery is None else state.recovery.change_counts
    _, recovered_count = max(recovered.items(), default=(0, 0))
    if base.epoch != state.version.epoch or not recovered_count <= base.number <= state.change_count:
        return True
    return any(state.stripe_positions.get(stripe, base) > base for stripe in _list_stripes(change))


def record_stripes(state: CoordinatorState, change: Change) -> None:
    """Call it after `change` took effect."""
    position = ChangePosition(state.version.epoch, state.change_count)
    state.stripe_positions.update(dict.fromkeys(_list_stripes(change), position))


def keep_current_changes(state: CoordinatorState, current: Settings, earlier: Settings) -> Settings:
    """Return `earlier` with the values of `current` in every stripe that a change of the state's epoch has named."""
    changed = {stripe for stripe, position in state.stripe_positions.items() if position.epoch == state.version.epoch}

    def select_items(current_items: dict[str, T], earlier_items: dict[str, T], stripes: range) -> list[T]:
        keys = [*(current_items | earlier_items)]
        sources = (earlier_items if changed.isdisjoint(_hash_ids([key], stripes)) else current_items for key in keys)
        return [source[key] for key, source in zip(keys, sources, strict=True) if key in source]

    def select_settings(stripe: int) -> Settings:
        return current if stripe in changed else earlier

    current_offers, earlier_offers = (
        {item.offer_id: item for item in each.catalogue.offers} for each in (current, earlier)
    )
    current_accounts, earlier_accounts = (
        {item.store_id: item for item in each.accounts} for each in (current, earlier)
    )
    offers = select_items(current_offers, earlier_offers, _OFFER_STRIPES)
    accounts = select_items(earlier_accounts | current_accounts, earlier_accounts, _STORE_STRIPES)
    holdout = select_settings(_HOLDOUT_STRIPE)
    holdout_ids = {account.store_id for account in holdout.accounts if account.is_holdout}
    return replace(
        earlier,
        catalogue=replace(select_settings(_CAMPAIGN_STRIPE).catalogue, offers=tuple(offers[:MAX_OFFER_COUNT])),
        accounts=[replace(account, is_holdout=account.store_id in holdout_ids) for account in accounts],
        holdout_offer_ids=holdout.holdout_offer_ids,
        admin_token_hash=select_settings(_ADMIN_TOKEN_STRIPE).admin_token_hash,
        aggregator_keys=select_settings(_AGGREGATOR_STRIPE).aggregator_keys,
    )


def _list_stripes(change: Change) -> Iterable[int]:
    match change:
        case changes.UpsertOffers():
            offer_ids = (offer.offer_id for offer in change.offers)
            return _OFFER_STRIPES if change.retires_others else _hash_ids(offer_ids, _OFFER_STRIPES)
        case changes.UpdateOffers() | changes.RetireOffers():
            return _hash_ids(change.offer_ids, _OFFER_STRIPES)
        case changes.UpsertStores():
            return _hash_ids((enrolment.store_id for enrolment in change.stores), _STORE_STRIPES)
        case changes.SetStoreToken() | changes.SetExcluded():
            return _hash_ids([change.store_id], _STORE_STRIPES)
        case changes.SetBudgets() | changes.ConfirmNewStores():
            return _hash_ids(change.store_ids, _STORE_STRIPES)
        case changes.RotateStoreTokens():
            return _hash_ids(change.token_hashes, _STORE_STRIPES)
        case changes.RevokePreviousTokens():
            return _STORE_STRIPES
        case changes.SetCampaign():
            return [_CAMPAIGN_STRIPE]
        case changes.SetHoldout():
            return [_HOLDOUT_STRIPE]
        case changes.SetAdminToken():
            return [_ADMIN_TOKEN_STRIPE]
        case changes.SetAggregator():
            return [_AGGREGATOR_STRIPE]
        case _:
            assert_never(change)


def _hash_ids(ids: Iterable[str], stripes: range) -> list[int]:
    return sorted({stripes[zlib.crc32(each.encode()) % len(stripes)] for each in ids})
