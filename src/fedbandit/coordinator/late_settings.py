"""Combines a copy of an earlier epoch's settings with the changes that the current epoch has made before it arrived.

Invariant: each field has the value of the copy, unless a change of the current epoch has written that field of that
offer or store. An import that leaves an offer listed and active does not write either fact, so it undoes no recall.
"""

from collections.abc import Iterable, Iterator
from typing import TypeVar, assert_never

from msgspec.structs import replace

from fedbandit.coordinator import changes
from fedbandit.coordinator.accounts import Account
from fedbandit.coordinator.settings import Settings
from fedbandit.coordinator.state import Recovery
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.limits import MAX_OFFER_COUNT

T = TypeVar("T", Account, Offer)

_CHAIN_ID = ""
_STORE_FIELDS = {
    "segment": ("segment",),
    "token": ("token_hash", "previous_token_hash"),
    "period_limit": ("period_limit",),
    "renewal": ("renewal_ms", "period_offset", "period_origin_ms"),
    "max_increment_count": ("max_increment_count",),
    "exclusion": ("is_excluded",),
}
_OFFER_FIELDS = {
    "pause": ("is_paused",),
    "value": ("value",),
    "definition": tuple(name for name in Offer.__struct_fields__ if name != "is_paused"),
}
"""The fields of each group. The groups' names are stored in `Recovery.written_ids`."""


def record_writes(recovery: Recovery, change: changes.Change, previous_catalogue: Catalogue) -> None:
    """Call it after `change` took effect."""
    for group, ids in _list_writes(change, previous_catalogue):
        recovery.written_ids.setdefault(group, {}).update(dict.fromkeys(ids))


def is_confirmed_as_new(recovery: Recovery, store_id: str) -> bool:
    return _is_written(recovery, "confirmation", store_id)


def keep_current_changes(recovery: Recovery, current: Settings, earlier: Settings) -> Settings:
    """Return `earlier` with the values of `current` in every field that a change of this epoch has written."""

    def select_settings(group: str) -> Settings:
        return current if _is_written(recovery, group, _CHAIN_ID) else earlier

    holdout, offers = select_settings("holdout"), _merge_offers(recovery, current.catalogue, earlier.catalogue)
    holdout_ids = {account.store_id for account in holdout.accounts if account.is_holdout}
    accounts = _merge_accounts(recovery, current.accounts, earlier.accounts)
    return replace(
        earlier,
        catalogue=replace(select_settings("campaign").catalogue, offers=tuple(offers)[:MAX_OFFER_COUNT]),
        accounts=[replace(account, is_holdout=account.store_id in holdout_ids) for account in accounts],
        holdout_offer_ids=holdout.holdout_offer_ids,
        admin_token_hash=select_settings("admin_token").admin_token_hash,
        aggregator_keys=select_settings("aggregator").aggregator_keys,
    )


def _merge_offers(recovery: Recovery, current: Catalogue, earlier: Catalogue) -> Iterator[Offer]:
    current_offers, earlier_offers = ({offer.offer_id: offer for offer in each.offers} for each in (current, earlier))
    has_retired_others = _is_written(recovery, "other_offers", _CHAIN_ID)
    for offer_id, offer in (current_offers | earlier_offers).items():
        is_listing_written = _is_written(recovery, "listing", offer_id)
        if offer_id not in current_offers:
            if not (is_listing_written or has_retired_others):
                yield offer
        elif is_listing_written or offer_id in earlier_offers:
            yield _copy_written_fields(recovery, offer_id, current_offers[offer_id], offer, _OFFER_FIELDS)


def _merge_accounts(recovery: Recovery, current: Iterable[Account], earlier: Iterable[Account]) -> Iterable[Account]:
    """A rotation does not apply to a store that `earlier` has revoked, and overlaps with the token of `earlier`."""
    accounts = {account.store_id: account for account in earlier}
    for account in current:
        store_id = account.store_id
        merged = accounts.get(store_id, account)
        if merged.token_hash is not None and _is_written(recovery, "rotation", store_id):
            previous_hash = account.previous_token_hash
            if previous_hash is not None and not _is_written(recovery, "rotated_token", previous_hash.hex()):
                previous_hash = merged.previous_token_hash or merged.token_hash
            merged = replace(merged, token_hash=account.token_hash, previous_token_hash=previous_hash)
        accounts[store_id] = _copy_written_fields(recovery, store_id, account, merged, _STORE_FIELDS)
    return accounts.values()


def _copy_written_fields(recovery: Recovery, key: str, source: T, target: T, groups: dict[str, tuple[str, ...]]) -> T:
    names = [name for group, names in groups.items() if _is_written(recovery, group, key) for name in names]
    return replace(target, **{name: getattr(source, name) for name in names})


def _is_written(recovery: Recovery, group: str, key: str) -> bool:
    return key in recovery.written_ids.get(group, ())


def _list_writes(change: changes.Change, catalogue: Catalogue) -> Iterator[tuple[str, Iterable[str]]]:
    """Yield each group of fields with the IDs for which `change` writes it. `catalogue` is the one before `change`."""
    match change:
        case changes.UpsertOffers():
            listed_ids = {offer.offer_id for offer in catalogue.offers}
            paused_ids = {offer.offer_id for offer in (*catalogue.offers, *change.offers) if offer.is_paused}
            offer_ids = [offer.offer_id for offer in change.offers]
            yield "definition", offer_ids
            yield "pause", [each for each in offer_ids if each in paused_ids]
            yield "listing", [each for each in offer_ids if each not in listed_ids]
            yield "other_offers", [_CHAIN_ID] if change.retires_others else ()
        case changes.UpdateOffers():
            yield "pause", () if change.is_paused is None else change.offer_ids
            yield "value", () if change.value is None else change.offer_ids
        case changes.RetireOffers():
            yield "listing", change.offer_ids
        case changes.UpsertStores():
            yield "segment", [each.store_id for each in change.stores]
            yield "token", [each.store_id for each in change.stores if each.token_hash is not None]
            for group in ("period_limit", "renewal"):
                yield group, [each.store_id for each in change.stores if each.period_limit is not None]
        case changes.SetStoreToken():
            yield "token", [change.store_id]
        case changes.RotateStoreTokens():
            yield "rotation", change.token_hashes
            yield "rotated_token", [token_hash.hex() for token_hash in change.token_hashes.values()]
        case changes.RevokePreviousTokens():
            pass  # `merge_settings` ends each overlap that any copy shows as ended.
        case changes.SetExcluded():
            yield "exclusion", [change.store_id]
        case changes.SetBudgets():
            yield "period_limit", () if change.period_limit is None else change.store_ids
            yield "renewal", () if change.renewal_ms is None else change.store_ids
            yield "max_increment_count", () if change.max_increment_count is None else change.store_ids
        case changes.ConfirmNewStores():
            yield "confirmation", change.store_ids
        case changes.SetCampaign():
            yield "campaign", [_CHAIN_ID]
        case changes.SetHoldout():
            yield "holdout", [_CHAIN_ID]
        case changes.SetAdminToken():
            yield "admin_token", [_CHAIN_ID]
        case changes.SetAggregator():
            yield "aggregator", [_CHAIN_ID]
        case _:
            assert_never(change)
