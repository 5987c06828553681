"""Combines two copies of the settings, each of which has changes that the other lacks.

Invariant: each field of each offer and store has the value of the copy that wrote it in the later epoch, or else of the
one with more of that epoch's changes. A field without a recorded write is from the copy's first epoch. An import that
leaves an offer listed and active does not write either fact, so it undoes no recall.
"""

import operator
from collections.abc import Iterable, Iterator, Sequence
from typing import TypeVar, assert_never

from msgspec import UNSET
from msgspec.structs import replace

from fedbandit.coordinator.holdout.assignment import HoldoutDesign
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.restore.settings import Settings
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.catalogue_formats import FORMAT_1_OFFER_FIELDS
from fedbandit.protocol.limits import MAX_OFFER_COUNT
from fedbandit.protocol.store_profile import join_utc_offsets

K = TypeVar("K")

CHAIN_ID = ""
STORE_FIELDS = {
    "segment": ("segment",),
    "period_limit": ("period_limit",),
    "renewal": ("renewal_ms", "period_offset", "period_origin_ms"),
    "max_increment_count": ("max_increment_count",),
    "exclusion": ("is_excluded",),
    "profile": ("profile",),
}
"""The fields of each group. Each field of an offer is a group too. The names are stored in `Recovery.write_epochs`."""
_GET_STORE_VALUES = {group: operator.attrgetter(*names) for group, names in STORE_FIELDS.items()}
_STORE_GROUPS = {*STORE_FIELDS, "token", "rotation", "confirmation"}
"""The groups whose keys are store IDs."""

_FORMAT_5_GROUPS = set(Offer.__struct_fields__) - FORMAT_1_OFFER_FIELDS
"""Earlier logs replay without them."""

_Copies = tuple[Settings, Settings]


def record_writes(
    state: CoordinatorState, change: changes.Change, previous_catalogue: Catalogue, position: changes.ChangePosition
) -> None:
    """Call it after `change`, which was first made at `position`, took effect."""
    if state.recovery is None:
        return
    write_epochs = state.recovery.write_epochs
    for group, ids in list_writes(change, previous_catalogue):
        if state.log_format_version < 5 and group in _FORMAT_5_GROUPS:
            continue
        write_epochs.setdefault(group, {}).update(dict.fromkeys(ids, position.epoch))
        if position.epoch in state.recovery.contiguous_counts:
            write_epochs.setdefault(f"{group}/{position.epoch}", {}).update(dict.fromkeys(ids, position.number))
    if isinstance(change, changes.RotateStoreTokens):
        pairs = ((account.token_hash, account.previous_token_hash) for account in state.accounts.values())
        valid_keys = {token_hash.hex() for pair in pairs for token_hash in pair if token_hash}
        epochs = write_epochs["rotated_token"]
        write_epochs["rotated_token"] = {key: epochs[key] for key in epochs if key in valid_keys}


def select_writes(write_epochs: dict[str, dict[str, int]], accounts: Sequence[Account]) -> dict[str, dict[str, int]]:
    """Return `write_epochs` without the entries of other stores than `accounts`."""

    def select_entries(group: str, epochs: dict[str, int]) -> dict[str, int]:
        if group == "rotated_token":
            keys = [
                each.hex() for account in accounts for each in (account.previous_token_hash, account.token_hash) if each
            ]
        elif group in _STORE_GROUPS:
            keys = [account.store_id for account in accounts]
        else:
            return epochs
        return {key: epochs[key] for key in keys if key in epochs}

    return {name: select_entries(name.partition("/")[0], epochs) for name, epochs in write_epochs.items()}


def is_confirmed_as_new(state: CoordinatorState, store_id: str) -> bool:
    epochs = {} if state.recovery is None else state.recovery.write_epochs.get("confirmation", {})
    return epochs.get(store_id) == state.version.epoch


def select_admin_token(*copies: Settings) -> tuple[bytes, int]:
    """Return the newest `admin_token_hash` and its `admin_token_epoch`."""
    newest = max(copies, key=lambda each: (each.admin_token_epoch, _get_position(each, CHAIN_ID, "admin_token")))
    return newest.admin_token_hash, newest.admin_token_epoch


def _merge_holdout_design(newer: Settings, copies: Iterable[Settings]) -> HoldoutDesign | None:
    """A holdout that `newer` has stopped without knowing it keeps its record."""
    if newer.holdout_design and newer.holdout_design.end_s is None:
        return newer.holdout_design
    design = max(filter(None, (each.holdout_design for each in copies)), key=lambda each: each.start_s, default=None)
    return design and replace(design, end_s=design.end_s or newer.time_ms / 1000)


def combine_settings(late: Settings, current: Settings) -> Settings:
    """Return `late` with the newer values of `current`, except the admin token and the outcomes of commands."""
    copies = (late, current)

    def select_copy(group: str) -> Settings:
        return copies[_find_newer_index(copies, CHAIN_ID, group)]

    holdout, offers = select_copy("holdout"), tuple(_merge_offers(copies))
    holdout_ids = {account.store_id for account in holdout.accounts if account.is_holdout}
    first_epoch = max(min(each.change_counts) for each in copies)
    counts = _merge_maxima(late.change_counts, current.change_counts)
    return replace(
        late,
        change_counts={epoch: count for epoch, count in counts.items() if epoch >= first_epoch},
        contiguous_counts={
            epoch: max(each.get_contiguous_count(epoch) for each in copies)
            for epoch in late.contiguous_counts | current.contiguous_counts
        },
        write_epochs={
            group: _merge_maxima(late.write_epochs.get(group, {}), current.write_epochs.get(group, {}))
            for group in late.write_epochs | current.write_epochs
        },
        catalogue=replace(
            select_copy("campaign").catalogue,
            offers=offers[:MAX_OFFER_COUNT],
            level_lifts=select_copy("level_lifts").catalogue.level_lifts,
            utc_offsets_s=join_utc_offsets(late.catalogue.utc_offsets_s, current.catalogue.utc_offsets_s),
        ),
        accounts=[replace(account, is_holdout=account.store_id in holdout_ids) for account in merge_accounts(copies)],
        holdout_offer_ids=holdout.holdout_offer_ids,
        holdout_design=_merge_holdout_design(holdout, copies),
        default_budget=select_copy("default_budget").default_budget,
        aggregator_keys=select_copy("aggregator").aggregator_keys,
        gateways={
            name: gateway
            for name in late.gateways | current.gateways
            if (gateway := copies[_find_newer_index(copies, name, "gateway")].gateways.get(name)) is not None
        },
        cluster_version=max(each.cluster_version for each in copies),
        max_past_limit=max(each.max_past_limit or 0 for each in copies) or UNSET,
        store_urls=select_copy("store_urls").store_urls,
    )


def _merge_maxima(first: dict[K, int], second: dict[K, int]) -> dict[K, int]:
    return first | {key: max(value, first.get(key, 0)) for key, value in second.items()}


def _merge_offers(copies: _Copies) -> Iterator[Offer]:
    offers = [{offer.offer_id: offer for offer in each.catalogue.offers} for each in copies]
    for offer_id, offer in (offers[1] | offers[0]).items():
        if offers[0].get(offer_id) == offers[1].get(offer_id):
            yield offer
        elif all(offer_id in each for each in offers):
            fields = {
                name: getattr(offers[_find_newer_index(copies, offer_id, name)][offer_id], name)
                for name in Offer.__struct_fields__
            }
            period = fields.pop("start_s"), fields.pop("end_s")
            yield Offer(**fields, end_s=period[1]).limit_period(*period)  # It is paused if the period is empty.
        else:
            listing, other = copies if offer_id in offers[0] else copies[::-1]
            retirement = max(_get_position(other, offer_id, "listing"), _get_position(other, CHAIN_ID, "other_offers"))
            if _get_position(listing, offer_id, "listing") > retirement:
                pause = _get_position(other, offer_id, "is_paused")
                is_recalled = pause > _get_position(listing, offer_id, "is_paused", "listing")
                yield replace(offer, is_paused=offer.is_paused or is_recalled)


def merge_accounts(copies: _Copies) -> Iterator[Account]:
    accounts = [{account.store_id: account for account in each.accounts} for each in copies]
    for store_id, account in (accounts[0] | accounts[1]).items():
        if store_id in accounts[0] and store_id in accounts[1]:
            pair = (accounts[0][store_id], accounts[1][store_id])
            account = _merge_tokens(copies, pair)
            for group, get_values in _GET_STORE_VALUES.items():
                if get_values(pair[0]) != get_values(pair[1]):
                    source = pair[_find_newer_index(copies, store_id, group)]
                    account = replace(account, **{name: getattr(source, name) for name in STORE_FIELDS[group]})
            yield account
        else:
            yield account


def _merge_tokens(copies: _Copies, accounts: tuple[Account, Account]) -> Account:
    """A rotation does not apply to a store that the older copy has revoked, and overlaps with that copy's token."""
    first, second = accounts
    if (first.token_hash, first.previous_token_hash) == (second.token_hash, second.previous_token_hash):
        return first
    store_id, groups = accounts[0].store_id, ("token", "rotation")
    index = _find_newer_index(copies, store_id, *groups)
    newer, older = accounts[index], accounts[1 - index]
    older_position = _get_position(copies[1 - index], store_id, *groups)
    if _get_position(copies[index], store_id, "token") >= older_position:
        return newer
    if older.token_hash is None:
        return older
    previous_hash = newer.previous_token_hash
    if previous_hash is None or _get_position(copies[index], previous_hash.hex(), "rotated_token") >= older_position:
        return newer
    return replace(newer, previous_token_hash=older.previous_token_hash or older.token_hash)


def _find_newer_index(copies: _Copies, key: str, *groups: str) -> int:
    return int(_get_position(copies[1], key, *groups) > _get_position(copies[0], key, *groups))


def _get_position(settings: Settings, key: str, *groups: str) -> tuple[int, int]:
    """Return the last epoch that wrote one of `groups` for `key`, and up to which change the value is current."""
    epoch = min(settings.change_counts)
    for group in groups:
        epoch = max(epoch, settings.write_epochs.get(group, {}).get(key, 0))
    repeated_numbers = (settings.write_epochs.get(f"{group}/{epoch}", {}).get(key, 0) for group in groups)
    return epoch, max(settings.get_contiguous_count(epoch), *repeated_numbers)


def list_writes(change: changes.Change, catalogue: Catalogue) -> Iterator[tuple[str, Iterable[str]]]:
    """Yield each group of fields with the IDs for which `change` writes it. `catalogue` is the one before `change`."""
    match change:
        case changes.UpsertOffers():
            listed_ids = {offer.offer_id for offer in catalogue.offers}
            paused_ids = {offer.offer_id for offer in (*catalogue.offers, *change.offers) if offer.is_paused}
            offer_ids = [offer.offer_id for offer in change.offers]
            for name in Offer.__struct_fields__:
                if name not in change.copied_fields:
                    yield name, [each for each in offer_ids if name != "is_paused" or each in paused_ids]
            yield "listing", [each for each in offer_ids if each not in listed_ids]
            if change.retires_others:
                yield "other_offers", [CHAIN_ID]
                yield from list_writes(changes.RetireOffers(tuple(sorted(listed_ids - set(offer_ids)))), catalogue)
        case changes.UpdateOffers():
            yield "is_paused", () if change.is_paused is None else change.offer_ids
            yield "value", () if change.value is None else change.offer_ids
        case changes.RetireOffers():
            for group in ("listing", *Offer.__struct_fields__):
                yield group, change.offer_ids
        case changes.UpsertStores():
            yield "segment", [each.store_id for each in change.stores]
            if change.profiles:
                yield "profile", change.profiles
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
            yield "campaign", [CHAIN_ID]
        case changes.SetLevelLifts():
            yield "level_lifts", [CHAIN_ID]
        case changes.SetHoldout():
            yield "holdout", [CHAIN_ID]
        case changes.SetAdminToken():
            yield "admin_token", [CHAIN_ID]
        case changes.SetAggregator():
            yield "aggregator", [CHAIN_ID]
        case changes.SetGateway():
            yield "gateway", [change.name]
        case changes.SetStoreUrls():
            yield "store_urls", [CHAIN_ID]
        case changes.SetDefaultBudget():
            yield "default_budget", [CHAIN_ID]
        case changes.AddUser() | changes.RemoveUser():
            pass  # Each `UserRecord` has its own position.
        case changes.FinalizeUpgrade():
            pass  # The highest version wins.
        case changes.ResumeGrants() | changes.ConfirmCaps():
            pass  # The highest grants and confirmations win, and each epoch starts suspended.
        case changes.SetTime():
            pass  # Logged time is no setting.
        case _:
            assert_never(change)
