"""Applies an operator's change: `plan_change` validates all of it without mutating, and only then is it written."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeVar, assert_never

from msgspec.structs import replace

from fedbandit.coordinator.audit.differences import Origin, build_entry
from fedbandit.coordinator.audit.trail import add_entry
from fedbandit.coordinator.caps.history import record_cap_changes
from fedbandit.coordinator.caps.records import CapConfirmations, GrantStatus, OfferGrant
from fedbandit.coordinator.caps.suspension import forfeit_caps, merge_confirmations
from fedbandit.coordinator.caps.transitions import check_lowered_caps
from fedbandit.coordinator.holdout.assignment import HoldoutDesign, uses_existing_system
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.change_conflicts import has_conflict, record_stripes
from fedbandit.coordinator.operator_changes.changes import (
    Change,
    ChangeReceipt,
    ChangeSummary,
    Enrolment,
    compute_change_digest,
)
from fedbandit.coordinator.operator_changes.confirmations import clear_segment_confirmations, clear_store_confirmations
from fedbandit.coordinator.operator_changes.recalls import filter_recall, is_offer_recall
from fedbandit.coordinator.restore.late_settings import record_writes
from fedbandit.coordinator.results.inputs import get_current_results
from fedbandit.coordinator.serving.witnesses import describe_rollback
from fedbandit.coordinator.state.accounts import Account, AccountRecovery, Budget
from fedbandit.coordinator.state.commands import ApplyChange
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.default_budget import get_default_budget
from fedbandit.coordinator.state.gateways import MAX_GATEWAY_COUNT, Gateway
from fedbandit.coordinator.state.logged_time import LoggedTime, to_milliseconds
from fedbandit.coordinator.state.time_correction import plan_campaign_start, write_time
from fedbandit.coordinator.users.access import find_author
from fedbandit.coordinator.users.records import User, UserRecord
from fedbandit.coordinator.users.user_changes import plan_user_change
from fedbandit.protocol.catalogue import Catalogue, Offer, SegmentLimit
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import DEFAULT_MAX_INCREMENT_COUNT, MAX_OFFER_COUNT, MAX_SEGMENT_COUNT, MAX_STORE_COUNT
from fedbandit.protocol.store_profile import ALL_UTC_OFFSETS_S, EMPTY_PROFILE, join_utc_offsets

RETAINED_OUTCOME_COUNT = 1_000
RETAINED_SEGMENT_LIMIT_COUNT = 16
MAX_SEGMENT_NAME_COUNT = 2**16
"""With those that are empty now. The evidence table has 16 bits for a segment's index."""

T = TypeVar("T")


@dataclass(frozen=True)
class Plan:
    """The values that a change replaces or adds. The audit trail compares each with the state's field of that name."""

    summary: ChangeSummary
    accounts: Sequence[Account] = ()
    catalogue: Catalogue | None = None
    admin_token_hash: bytes | None = None
    holdout_offer_ids: tuple[str, ...] | None = None
    aggregator_keys: tuple[str, ...] | None = None
    default_budget: Budget | None = None
    logged_time: LoggedTime | None = None
    users: Mapping[str, User] | None = None
    """Only those that change."""
    gateways: dict[str, Gateway] | None = None
    store_urls: tuple[str, ...] | None = None
    holdout_design: HoldoutDesign | None = None
    """Only with `holdout_offer_ids`."""
    cluster_version: int | None = None
    offer_grants: dict[str, OfferGrant] | None = None
    grant_status: GrantStatus | None = None
    cap_confirmations: CapConfirmations | None = None


def apply_operator_command(state: CoordinatorState, command: ApplyChange) -> None:
    """Record the outcome of an authorized command in `state.change_outcomes`, unless it is there or conflicts."""
    author = find_author(state, command.token_hash, command.change)
    if command.command_id in state.change_outcomes or author is None:
        return
    if has_conflict(state, command) or command.checked_position not in (None, state.change_position):
        return
    position = changes.ChangePosition(state.version.epoch, state.change_count + 1)
    origin = Origin(position, command.command_id, author.name, command.interface)
    previous_catalogue = state.catalogue
    try:
        if state.log_format_version == 2 and isinstance(command.change, changes.UpsertStores):  # Empty ones counted.
            names = state.segments.keys() | {enrolment.segment for enrolment in command.change.stores}
            _check_limit("segments", len(names), MAX_SEGMENT_COUNT)
        summary = apply_change(state, command.change, command.keeps_period_start, origin)
    except InputError as error:
        record_outcome(state, command.command_id, str(error), None)
    else:
        record_stripes(state, command.change, previous_catalogue)
        record_writes(state, command.change, previous_catalogue, position)
        digest = compute_change_digest(command.change)
        receipt = ChangeReceipt(*position, state.time_ms, digest)
        record_outcome(state, command.command_id, summary, receipt)


def record_outcome(
    state: CoordinatorState, command_id: str, outcome: ChangeSummary | str, receipt: ChangeReceipt | None
) -> None:
    state.change_outcomes[command_id] = outcome
    if receipt is not None:
        state.change_receipts[command_id] = receipt
    if len(state.change_outcomes) > RETAINED_OUTCOME_COUNT:
        oldest_id = next(iter(state.change_outcomes))
        del state.change_outcomes[oldest_id]
        state.change_receipts.pop(oldest_id, None)


def apply_change(
    state: CoordinatorState, change: Change, keeps_period_start: bool = True, origin: Origin | None = None
) -> ChangeSummary:
    """Only the changes that build a new chain's first state have no `origin`, and are not in the audit trail."""
    plan = plan_change(state, change, keeps_period_start)
    if origin is not None and state.log_format_version >= 5:
        entry = build_entry(state, change, plan, origin, is_deferred=_is_deferred(state, change))
        state.audit_trail = add_entry(state.audit_trail, entry)
    write_plan(state, plan)
    state.change_count += 1
    if plan.users is not None:
        epoch, number = state.change_position if origin is None else origin.position
        records = {name: UserRecord((epoch, number), state.time_ms, user) for name, user in plan.users.items()}
        state.users = state.users | records
    return plan.summary


def write_plan(state: CoordinatorState, plan: Plan) -> None:
    state.results = get_current_results(state)
    has_segment_offers = any(offer.segments for offer in state.catalogue.offers)
    _clear_confirmations(state, plan, has_segment_offers)
    is_served_differently = plan.holdout_offer_ids is not None
    if plan.holdout_offer_ids is not None:
        state.holdout_offer_ids, state.holdout_design = plan.holdout_offer_ids, plan.holdout_design
    for account in plan.accounts:
        if state.store_index is not None:
            state.store_index.update_store(account)
        state.ensure_segment(account.segment).revoked_count += account.token_hash is None
        if previous := state.accounts.get(account.store_id):
            if account.period_limit < previous.period_limit and state.log_format_version >= 6:
                state.max_past_limit = max(state.max_past_limit, previous.period_limit)
            state.segments[previous.segment].revoked_count -= previous.token_hash is None
            if previous.segment == account.segment:
                state.accounts[account.store_id] = account
                continue
            state.segments[previous.segment].store_count -= 1
            is_served_differently |= has_segment_offers
        state.accounts[account.store_id] = _record_history(state, previous, account)
        state.segments[account.segment].store_count += 1
    if plan.catalogue is not None and plan.catalogue != state.catalogue:
        state.offer_numbers.update((offer.offer_id, offer.number) for offer in plan.catalogue.offers)
        _record_segment_limits(state, plan.catalogue)
        record_cap_changes(state, plan.catalogue)
        state.catalogue, is_served_differently = plan.catalogue, True
    if is_served_differently:
        state.store_catalogues = {}
        state.catalogue_revision += 1
    if plan.admin_token_hash is not None:
        state.admin_token_hash = plan.admin_token_hash
    if plan.aggregator_keys is not None:
        state.aggregation.set_aggregator_keys(plan.aggregator_keys)
    if plan.gateways is not None:
        state.gateways = plan.gateways
    if plan.cluster_version is not None:
        state.raise_cluster_version(plan.cluster_version)
    if plan.offer_grants is not None:
        state.offer_grants = plan.offer_grants
    if plan.grant_status is not None:
        state.grant_status = plan.grant_status
    if plan.cap_confirmations is not None:
        state.cap_confirmations = plan.cap_confirmations
    if plan.store_urls is not None:
        state.store_urls = plan.store_urls
    if plan.default_budget is not None:
        state.default_budget = plan.default_budget
    if plan.logged_time is not None:
        write_time(state, plan.logged_time)
    if plan.logged_time is None:
        state.record_settings_change(account.store_id for account in plan.accounts)
    else:  # It can change every store's times.
        state.settings_revision += 1


def _clear_confirmations(state: CoordinatorState, plan: Plan, has_segment_offers: bool) -> None:
    clear_store_confirmations(state, plan.accounts, has_segment_offers)
    revision = state.catalogue_revision + 1  # `write_plan` raises it in both cases below.
    if plan.holdout_offer_ids is not None and (
        plan.holdout_offer_ids != state.holdout_offer_ids
        or uses_existing_system(plan.holdout_design) != uses_existing_system(state.holdout_design)
    ):
        state.holdout_revision = revision
    if plan.catalogue is not None:
        clear_segment_confirmations(state, plan.catalogue, revision)


def _record_segment_limits(state: CoordinatorState, catalogue: Catalogue) -> None:
    if not state.keeps_store_history:
        return
    new_terms = {offer.number: (offer.segments, offer.outcome_window_s) for offer in catalogue.offers}
    for offer in state.catalogue.offers:
        if (terms := (offer.segments, offer.outcome_window_s)) != new_terms.get(offer.number):
            limits = (*state.past_segment_limits.get(offer.number, ()), SegmentLimit(state.time_ms, *terms))
            state.past_segment_limits[offer.number] = limits[-RETAINED_SEGMENT_LIMIT_COUNT:]


def _record_history(state: CoordinatorState, previous: Account | None, account: Account) -> Account:
    if not state.keeps_store_history:
        return account
    if previous is None:
        return replace(account, enrolment_ms=state.time_ms)
    has_grant = previous.grants or (previous.recovery is not None and previous.recovery.highest_grant[0])
    return account.add_past_segments([previous.segment] if has_grant else ())


def _is_deferred(state: CoordinatorState, change: Change) -> bool:
    """The next epoch applies such a recall from the audit trail, so it may name IDs that only the lost history has."""
    return state.log_format_version >= 6 and changes.is_recall(change) and describe_rollback(state) is not None


def plan_change(state: CoordinatorState, change: Change, keeps_period_start: bool = True) -> Plan:
    """Return what `change` would write, or raise `InputError`."""
    listed = {offer.offer_id: offer for offer in state.catalogue.offers}
    if _is_deferred(state, change):
        known_ids = listed if is_offer_recall(change) else state.accounts
        if (known_recall := filter_recall(change, lambda _, key: key in known_ids)) is None:
            return Plan(ChangeSummary())
        change = known_recall
    match change:
        case changes.UpsertStores():
            return _plan_enrolments(state, change, keeps_period_start)
        case changes.SetStoreToken():
            account = _get_existing(state.accounts, "store_id", change.store_id)
            return _plan_accounts(state, [replace(account, token_hash=change.token_hash, previous_token_hash=None)])
        case changes.RotateStoreTokens():
            accounts = [_get_existing(state.accounts, "store_id", store_id) for store_id in change.token_hashes]
            return _plan_accounts(state, list(map(_rotate_token, accounts, change.token_hashes.values())))
        case changes.RevokePreviousTokens():
            settings: Iterable[Account] = state.accounts.settings
            if change.store_ids is not None:
                settings = filter(None, map(state.accounts.get_settings, dict.fromkeys(change.store_ids)))
            accounts = [state.accounts[each.store_id] for each in settings if each.previous_token_hash]
            return _plan_accounts(state, [replace(account, previous_token_hash=None) for account in accounts])
        case changes.SetHoldout():
            for offer_id in change.offer_ids:
                _get_existing(listed, "offer_id", offer_id)
            return _plan_holdout(state, change)
        case changes.SetExcluded():
            account = _get_existing(state.accounts, "store_id", change.store_id)
            return _plan_accounts(state, [replace(account, is_excluded=change.is_excluded)])
        case changes.ConfirmNewStores():
            accounts = [_get_existing(state.accounts, "store_id", each) for each in dict.fromkeys(change.store_ids)]
            return _plan_accounts(state, list(map(_confirm_new_store, accounts)))
        case changes.SetBudgets():
            accounts = [_get_existing(state.accounts, "store_id", each) for each in dict.fromkeys(change.store_ids)]
            return _plan_accounts(state, [_set_budget(state, each, change, keeps_period_start) for each in accounts])
        case changes.UpsertOffers():
            _check_unique("offer_id", (offer.offer_id for offer in change.offers))
            check_lowered_caps(state, change.offers, listed)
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
            period = {"campaign_start_s": change.start_s, "campaign_end_s": change.end_s}
            catalogue = replace(state.catalogue, limits_offers=change.limits_offers, **period)
            return Plan(_count_changes([(state.catalogue, catalogue)]), catalogue=catalogue)
        case changes.SetLevelLifts():
            catalogue = replace(state.catalogue, level_lifts=change.level_lifts)
            return Plan(_count_changes([(state.catalogue, catalogue)]), catalogue=catalogue)
        case changes.SetAdminToken():
            return Plan(
                _count_changes([(state.admin_token_hash, change.token_hash)]), admin_token_hash=change.token_hash
            )
        case changes.ResumeGrants():
            return _plan_resumption(state, change)
        case changes.ConfirmCaps():
            return _plan_confirmation(state, change, listed)
        case changes.SetAggregator():
            return _plan_aggregator(state, change)
        case changes.SetGateway():
            return _plan_gateway(state, change)
        case changes.FinalizeUpgrade():
            version = max(state.cluster_version, change.cluster_version)
            return Plan(_count_changes([(state.cluster_version, version)]), cluster_version=version)
        case changes.SetStoreUrls():
            return Plan(_count_changes([(state.store_urls, change.urls)]), store_urls=change.urls)
        case changes.SetDefaultBudget():
            return Plan(_count_changes([(state.default_budget, change.budget)]), default_budget=change.budget)
        case changes.AddUser() | changes.RemoveUser():
            summary, users = plan_user_change(state, change)
            return Plan(summary, users=users)
        case changes.SetTime():
            logged_time = state.logged_time.apply_correction(to_milliseconds(change.time_s))
            catalogue = plan_campaign_start(state, logged_time.time_ms)
            return Plan(ChangeSummary(updated_count=1), catalogue=catalogue, logged_time=logged_time)
        case _:
            assert_never(change)


def _plan_enrolments(state: CoordinatorState, change: changes.UpsertStores, keeps_period_start: bool) -> Plan:
    enrolments = change.stores
    _check_unique("store_id", (enrolment.store_id for enrolment in enrolments))
    accounts = []
    store_count = len(state.accounts)
    default_budget = get_default_budget(state) if state.log_format_version >= 5 else None
    max_increment_count = DEFAULT_MAX_INCREMENT_COUNT if default_budget is None else default_budget.max_increment_count
    for enrolment in enrolments:
        if (account := state.accounts.get(enrolment.store_id)) is None:
            accounts.append(_create_account(state, enrolment, store_count, max_increment_count))
            store_count += 1
        else:
            accounts.append(_update_account(state, account, enrolment, keeps_period_start))
    _check_limit("stores", store_count, MAX_STORE_COUNT)
    store_counts = Counter({name: segment.store_count for name, segment in state.segments.items()})
    store_counts.update(item.segment for item in enrolments)
    store_counts.subtract(
        state.accounts[item.store_id].segment for item in enrolments if item.store_id in state.accounts
    )
    _check_limit("segments", len(+store_counts), MAX_SEGMENT_COUNT)
    _check_limit("past and present segments", len(store_counts), MAX_SEGMENT_NAME_COUNT)
    return _plan_profiles(state, accounts, change)


def _plan_profiles(state: CoordinatorState, accounts: list[Account], change: changes.UpsertStores) -> Plan:
    for index, account in enumerate(accounts if change.profiles else ()):
        if (profile := change.profiles.get(account.store_id)) is not None:
            accounts[index] = replace(account, profile=None if profile == EMPTY_PROFILE else profile)
    plan = _plan_accounts(state, accounts)
    if not any(profile.time_zone for profile in change.profiles.values()):
        return plan
    offsets_s = join_utc_offsets(state.catalogue.utc_offsets_s, change.utc_offsets_s or ALL_UTC_OFFSETS_S)
    return Plan(plan.summary, accounts, replace(state.catalogue, utc_offsets_s=offsets_s))


def _create_account(state: CoordinatorState, enrolment: Enrolment, index: int, max_increment_count: int) -> Account:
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
        max_increment_count=max_increment_count,
        recovery=AccountRecovery() if state.may_lack_stores else None,
    )


def _update_account(
    state: CoordinatorState, account: Account, enrolment: Enrolment, keeps_period_start: bool
) -> Account:
    account = replace(account, segment=enrolment.segment)
    if enrolment.token_hash not in (None, account.token_hash):
        account = replace(account, token_hash=enrolment.token_hash, previous_token_hash=None)
    if enrolment.period_limit is None:
        return account
    if keeps_period_start:
        account = _set_renewal(state, account, enrolment.renewal_ms, keeps_period_start)
    elif enrolment.renewal_ms != account.renewal_ms:
        if account.lifetime_cost:
            raise InputError(f"store_id {account.store_id!r} has spent budget, so its renewal period cannot change")
        period_index = state.count_renewals(enrolment.renewal_ms)
        account = replace(account, renewal_ms=enrolment.renewal_ms, period_index=period_index, period_offset=0)
    return replace(account, period_limit=enrolment.period_limit)


def _set_budget(
    state: CoordinatorState, account: Account, change: changes.SetBudgets, keeps_period_start: bool
) -> Account:
    renewal_ms = account.renewal_ms if change.renewal_ms is None else change.renewal_ms or None
    return replace(
        _set_renewal(state, account, renewal_ms, keeps_period_start),
        period_limit=account.period_limit if change.period_limit is None else change.period_limit,
        max_increment_count=change.max_increment_count or account.max_increment_count,
    )


def _set_renewal(
    state: CoordinatorState, account: Account, renewal_ms: int | None, keeps_period_start: bool
) -> Account:
    """The current period keeps its index, and ends at the next multiple of `renewal_ms` from its start."""
    origin_ms = account.period_origin_ms
    if keeps_period_start and account.renewal_ms and account.renewal_ms != renewal_ms:
        origin_ms += state.count_renewals(account.renewal_ms, origin_ms) * account.renewal_ms
    period_offset = state.get_period_index(account) - state.count_renewals(renewal_ms, origin_ms)
    return replace(account, renewal_ms=renewal_ms, period_offset=period_offset, period_origin_ms=origin_ms)


def _confirm_new_store(account: Account) -> Account:
    if account.recovery is not None and account.recovery.highest_grant[0]:
        raise InputError(f"store_id {account.store_id!r} is not new: it had a grant before the restore")
    return replace(account, recovery=None)


def _rotate_token(account: Account, token_hash: bytes) -> Account:
    """A store that has not used the token of an earlier rotation keeps the one that it has."""
    if account.token_hash in (None, token_hash):
        return account
    return replace(
        account, token_hash=token_hash, previous_token_hash=account.previous_token_hash or account.token_hash
    )


def _plan_holdout(state: CoordinatorState, change: changes.SetHoldout) -> Plan:
    store_ids = {_get_existing(state.accounts, "store_id", store_id).store_id for store_id in change.store_ids}
    accounts = [
        replace(state.accounts[account.store_id], is_holdout=not account.is_holdout)
        for account in state.accounts.settings
        if account.is_holdout != (account.store_id in store_ids)
    ]
    design = change.design or state.holdout_design
    if design and not change.design and design.end_s is None:
        design = replace(design, end_s=state.time_ms / 1000)
    summary = ChangeSummary(updated_count=len(accounts))
    return Plan(summary, accounts, holdout_offer_ids=change.offer_ids, holdout_design=design)


def _plan_resumption(state: CoordinatorState, change: changes.ResumeGrants) -> Plan:
    status, grants, confirmations = state.grant_status, state.offer_grants, state.cap_confirmations
    if change.forfeits_caps:
        epoch, confirmed_epochs = min(change.epoch, state.version.epoch), confirmations.offer_epochs
        offers = (offer for offer in state.catalogue.offers if confirmed_epochs.get(offer.offer_id, 0) < epoch)
        grants = forfeit_caps(state, offers, epoch, confirmed_epochs)
        confirmations = merge_confirmations(state, CapConfirmations(epoch))
    if change.epoch == state.version.epoch and status != "forfeited":
        status = "forfeited" if change.forfeits_caps else "active"
        if status == "active" and state.quotas.has_lost_rounds:
            raise InputError("a store has received quotas that the restore has lost; add --forfeit")
    summary = _count_changes([((state.grant_status, state.offer_grants), (status, grants))])
    return Plan(summary, offer_grants=grants, grant_status=status, cap_confirmations=confirmations)


def _plan_confirmation(state: CoordinatorState, change: changes.ConfirmCaps, listed: Mapping[str, Offer]) -> Plan:
    epochs = dict.fromkeys((*change.new_offer_ids, *change.repeated_offer_ids), change.loss_epoch)
    for offer_id in epochs:
        _get_existing(listed, "offer_id", offer_id)
    later_caps_epoch = change.loss_epoch if change.includes_later_caps else 0
    confirmations = merge_confirmations(state, CapConfirmations(0, epochs, later_caps_epoch))
    repeated = map(listed.__getitem__, change.repeated_offer_ids)
    grants = forfeit_caps(state, repeated, later_caps_epoch, confirmations.offer_epochs)
    summary = _count_changes([((state.offer_grants, state.cap_confirmations), (grants, confirmations))])
    return Plan(summary, offer_grants=grants, cap_confirmations=confirmations)


def _plan_aggregator(state: CoordinatorState, change: changes.SetAggregator) -> Plan:
    keys = state.aggregation.aggregator_keys or (state.aggregation.merged_key or change.previous_key or "unknown",)
    if change.public_key == keys[-1]:
        return Plan(ChangeSummary(unchanged_count=1))
    if not state.aggregation.received_count and not state.aggregation.batch_count and len(keys) == 1:
        keys = ()
    elif change.public_key in keys:  # Its batches would be merged again.
        raise InputError(
            f"the chain has abandoned the aggregator with public_key {change.public_key}; create a new one"
        )
    elif not change.is_forced:
        raise InputError(
            f"stores have used the aggregator with public_key {keys[-1]}, so the chain cannot change to another "
            "unless that one is lost; then add --replace"
        )
    return Plan(ChangeSummary(updated_count=1), aggregator_keys=(*keys, change.public_key))


def _plan_gateway(state: CoordinatorState, change: changes.SetGateway) -> Plan:
    others = {name: gateway for name, gateway in state.gateways.items() if name != change.name}
    if change.gateway is None:
        return Plan(ChangeSummary(retired_count=len(state.gateways) - len(others)), gateways=others)
    _check_limit("gateways", len(others) + 1, MAX_GATEWAY_COUNT)
    summary = _count_changes([(state.gateways.get(change.name), change.gateway)])
    return Plan(summary, gateways=others | {change.name: change.gateway})


def _plan_accounts(state: CoordinatorState, accounts: Sequence[Account]) -> Plan:
    return Plan(_count_changes((state.accounts.get(account.store_id), account) for account in accounts), accounts)


def _plan_offers(state: CoordinatorState, upserted: Sequence[Offer], retired_ids: Iterable[str]) -> Plan:
    listed = {offer.offer_id: offer for offer in state.catalogue.offers}
    numbers, freed_count = dict(state.offer_numbers), state.offer_archive.freed_count
    numbered = [
        replace(offer, number=numbers.setdefault(offer.offer_id, len(numbers) + freed_count)) for offer in upserted
    ]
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
