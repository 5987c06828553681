"""Applies an operator's change: `plan_change` validates all of it without mutating, and only then is it written."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeVar, assert_never

from msgspec.structs import replace

from fedbandit.coordinator import changes
from fedbandit.coordinator.accounts import Account
from fedbandit.coordinator.changes import Change, ChangeSummary, Enrolment
from fedbandit.coordinator.commands import ApplyChange
from fedbandit.coordinator.state import CoordinatorState
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import MAX_OFFER_COUNT, MAX_SEGMENT_COUNT, MAX_STORE_COUNT

RETAINED_OUTCOME_COUNT = 1_000

T = TypeVar("T")


@dataclass(frozen=True)
class Plan:
    """The values that a change replaces or adds."""

    summary: ChangeSummary
    accounts: Sequence[Account] = ()
    catalogue: Catalogue | None = None
    admin_token_hash: bytes | None = None


def apply_operator_command(state: CoordinatorState, command: ApplyChange) -> None:
    """Record the outcome of an authorized command in `state.change_outcomes`, unless its ID is already there."""
    if command.command_id in state.change_outcomes or command.admin_token_hash != state.admin_token_hash:
        return
    try:
        state.change_outcomes[command.command_id] = apply_change(state, command.change)
    except InputError as error:
        state.change_outcomes[command.command_id] = str(error)
    if len(state.change_outcomes) > RETAINED_OUTCOME_COUNT:
        del state.change_outcomes[next(iter(state.change_outcomes))]


def apply_change(state: CoordinatorState, change: Change) -> ChangeSummary:
    plan = plan_change(state, change)
    for account in plan.accounts:
        state.accounts[account.store_id] = account
        state.ensure_segment(account.segment)
    if plan.catalogue is not None and plan.catalogue != state.catalogue:
        state.offer_numbers.update((offer.offer_id, offer.number) for offer in plan.catalogue.offers)
        state.set_catalogue(plan.catalogue)
        state.catalogue_revision += 1
    if plan.admin_token_hash is not None:
        state.admin_token_hash = plan.admin_token_hash
    state.change_count += 1
    return plan.summary


def plan_change(state: CoordinatorState, change: Change) -> Plan:
    """Return what `change` would write, or raise `InputError`."""
    listed = {offer.offer_id: offer for offer in state.catalogue.offers}
    match change:
        case changes.UpsertStores():
            return _plan_enrolments(state, change.stores)
        case changes.SetStoreToken():
            account = _get_existing(state.accounts, "store_id", change.store_id)
            return _plan_accounts(state, [replace(account, token_hash=change.token_hash)])
        case changes.SetExcluded():
            account = _get_existing(state.accounts, "store_id", change.store_id)
            return _plan_accounts(state, [replace(account, is_excluded=change.is_excluded)])
        case changes.SetBudgets():
            accounts = [_get_existing(state.accounts, "store_id", each) for each in dict.fromkeys(change.store_ids)]
            return _plan_accounts(state, [_set_budget(state, account, change) for account in accounts])
        case changes.UpsertOffers():
            _check_unique("offer_id", (offer.offer_id for offer in change.offers))
            upserted = {offer.offer_id: offer for offer in change.offers}
            return _plan_offers(state, change.offers, listed.keys() - upserted.keys() if change.retires_others else ())
        case changes.UpdateOffers():
            fields = {"is_paused": change.is_paused, "value": change.value}
            updates = {name: value for name, value in fields.items() if value is not None}
            offers = [_get_existing(listed, "offer_id", offer_id) for offer_id in dict.fromkeys(change.offer_ids)]
            return _plan_offers(state, [replace(offer, **updates) for offer in offers], ())
        case changes.RetireOffers():
            for offer_id in change.offer_ids:
                _get_existing(state.offer_numbers, "offer_id", offer_id)
            return _plan_offers(state, (), change.offer_ids)
        case changes.SetCampaign():
            if change.end_s is not None and change.end_s <= change.start_s:
                raise InputError(f"the campaign's end_s {change.end_s} is not after its start_s {change.start_s}")
            catalogue = replace(state.catalogue, campaign_start_s=change.start_s, campaign_end_s=change.end_s)
            return Plan(_count_changes([(state.catalogue, catalogue)]), catalogue=catalogue)
        case changes.SetAdminToken():
            return Plan(
                _count_changes([(state.admin_token_hash, change.token_hash)]), admin_token_hash=change.token_hash
            )
        case _:
            assert_never(change)


def _plan_enrolments(state: CoordinatorState, enrolments: Sequence[Enrolment]) -> Plan:
    _check_unique("store_id", (enrolment.store_id for enrolment in enrolments))
    accounts = []
    store_count = len(state.accounts)
    for enrolment in enrolments:
        if (account := state.accounts.get(enrolment.store_id)) is None:
            accounts.append(_create_account(state, enrolment, store_count))
            store_count += 1
        else:
            accounts.append(_update_account(state, account, enrolment))
    _check_limit("stores", store_count, MAX_STORE_COUNT)
    _check_limit("segments", len(state.segments.keys() | {item.segment for item in enrolments}), MAX_SEGMENT_COUNT)
    return _plan_accounts(state, accounts)


def _create_account(state: CoordinatorState, enrolment: Enrolment, index: int) -> Account:
    if enrolment.token_hash is None or enrolment.period_limit is None:
        raise InputError(f"store_id {enrolment.store_id!r} is new, so it needs token_hash and period_limit")
    return Account(
        enrolment.store_id,
        index,
        enrolment.segment,
        enrolment.token_hash,
        enrolment.period_limit,
        enrolment.renewal_ms,
        state.count_renewals(enrolment.renewal_ms),
    )


def _update_account(state: CoordinatorState, account: Account, enrolment: Enrolment) -> Account:
    account = replace(account, segment=enrolment.segment, token_hash=enrolment.token_hash or account.token_hash)
    if enrolment.period_limit is None:
        return account
    if enrolment.renewal_ms != account.renewal_ms:
        if account.lifetime_cost:
            raise InputError(f"store_id {account.store_id!r} has spent budget, so its renewal period cannot change")
        period_index = state.count_renewals(enrolment.renewal_ms)
        account = replace(account, renewal_ms=enrolment.renewal_ms, period_index=period_index, period_offset=0)
    return replace(account, period_limit=enrolment.period_limit)


def _set_budget(state: CoordinatorState, account: Account, change: changes.SetBudgets) -> Account:
    renewal_ms = account.renewal_ms if change.renewal_ms is None else change.renewal_ms or None
    return replace(
        account,
        period_limit=account.period_limit if change.period_limit is None else change.period_limit,
        renewal_ms=renewal_ms,
        period_offset=state.get_period_index(account) - state.count_renewals(renewal_ms),
        max_increment_count=change.max_increment_count or account.max_increment_count,
    )


def _plan_accounts(state: CoordinatorState, accounts: Sequence[Account]) -> Plan:
    return Plan(_count_changes((state.accounts.get(account.store_id), account) for account in accounts), accounts)


def _plan_offers(state: CoordinatorState, upserted: Sequence[Offer], retired_ids: Iterable[str]) -> Plan:
    listed = {offer.offer_id: offer for offer in state.catalogue.offers}
    numbers = dict(state.offer_numbers)
    numbered = [replace(offer, number=numbers.setdefault(offer.offer_id, len(numbers))) for offer in upserted]
    summary = _count_changes((listed.get(offer.offer_id), offer) for offer in numbered)
    listed.update((offer.offer_id, offer) for offer in numbered)
    retired_count = sum(listed.pop(offer_id, None) is not None for offer_id in retired_ids)
    _check_limit("offers", len(listed), MAX_OFFER_COUNT)
    offers = tuple(sorted(listed.values(), key=lambda offer: offer.number))
    return Plan(replace(summary, retired_count=retired_count), catalogue=replace(state.catalogue, offers=offers))


def _count_changes(old_and_new: Iterable[tuple[T | None, T]]) -> ChangeSummary:
    return ChangeSummary(
        **Counter(
            "added_count" if old is None else "unchanged_count" if old == new else "updated_count"
            for old, new in old_and_new
        )
    )


def _get_existing(items: Mapping[str, T], key_name: str, key: str) -> T:
    if key not in items:
        raise InputError(f"{key_name} {key!r} is unknown")
    return items[key]


def _check_unique(key_name: str, keys: Iterable[str]) -> None:
    for key, count in Counter(keys).most_common(1):
        if count > 1:
            raise InputError(f"{key_name} {key!r} appears {count} times")


def _check_limit(noun: str, count: int, limit: int) -> None:
    if count > limit:
        raise InputError(f"the change would make {count} {noun}, and the limit is {limit}")
