"""Begins an epoch, and merges into it the copies of the settings that have survived the earlier ones.

Invariants:
- The settings include the changes of every copy, in whichever order and epoch the copies are merged.
- An account has `recovery` unless it is known to have lost no grant, so a store without its own state spends nothing.
"""

import dataclasses
import operator
from collections.abc import Iterable, Mapping

from msgspec import UNSET
from msgspec.structs import replace

from fedbandit.coordinator.audit.trail import merge_trails
from fedbandit.coordinator.caps.transitions import (
    list_copy_names,
    list_round_counts,
    merge_grants,
    record_merged_copy,
    suspend_grants,
)
from fedbandit.coordinator.operator_changes.change_conflicts import record_stripes
from fedbandit.coordinator.operator_changes.changes import ChangeSummary
from fedbandit.coordinator.operator_changes.operator_commands import (
    RETAINED_SEGMENT_LIMIT_COUNT,
    Plan,
    record_outcome,
    write_plan,
)
from fedbandit.coordinator.restore.late_settings import (
    combine_settings,
    is_confirmed_as_new,
    merge_accounts,
    select_admin_token,
)
from fedbandit.coordinator.restore.settings import ContactTimes, Settings
from fedbandit.coordinator.results.inputs import get_current_results
from fedbandit.coordinator.results.periods import copy_recent_results, merge_results, rewind_results
from fedbandit.coordinator.state.accounts import Account, AccountRecovery
from fedbandit.coordinator.state.commands import ReportLedgers, ReportSettings, ReportSettingsPart
from fedbandit.coordinator.state.coordinator_state import Contact, CoordinatorState, Recovery
from fedbandit.coordinator.users.records import merge_users
from fedbandit.protocol.view import ViewVersion

SETTING_NAMES = (
    "segment",
    "token_hash",
    "previous_token_hash",
    "period_limit",
    "renewal_ms",
    "period_offset",
    "period_origin_ms",
    "max_increment_count",
    "is_excluded",
    "is_holdout",
    "profile",
)
"""The fields of an account that operator changes write. Resends rebuild the others."""
get_store_settings = operator.attrgetter(*SETTING_NAMES)
get_contact_times = operator.attrgetter("first_time_ms", "time_ms", "client_version")


def capture_settings(state: CoordinatorState, store_ids: Iterable[str] | None = None) -> Settings:
    """Include the stores in `store_ids`, by default all. The result shares only immutable values with `state`."""
    accounts: Mapping[str, Account] = state.accounts
    contacts = state.contacts
    if store_ids is not None:
        accounts = {store_id: accounts[store_id] for store_id in store_ids if store_id in accounts}
        contacts = {store_id: contacts[store_id] for store_id in accounts if store_id in contacts}
    limits, numbers = state.past_segment_limits, state.offer_numbers.values()
    return Settings(
        version=state.version,
        time_ms=state.time_ms,
        change_counts=state.get_change_counts(),
        change_outcomes=state.change_outcomes.copy(),
        change_receipts=state.change_receipts.copy(),
        admin_token_hash=state.admin_token_hash,
        admin_token_epoch=0 if state.recovery is None else state.recovery.admin_token_epoch,
        catalogue=state.catalogue,
        holdout_offer_ids=state.holdout_offer_ids,
        holdout_design=state.holdout_design,
        offer_ids=list(state.offer_numbers),
        segment_names=list(state.segments),
        accounts=list(accounts.values()),
        contacted_store_ids=list(contacts),
        reporter_names=() if state.recovery is None else state.recovery.reporter_names,
        aggregator_keys=state.aggregation.aggregator_keys,
        may_lack_stores=state.may_lack_stores,
        store_count=None if state.recovery is None else state.recovery.store_count,
        write_epochs={} if state.recovery is None else _copy_write_epochs(state.recovery),
        contacts={key: get_contact_times(each) for key, each in contacts.items()},
        results=copy_recent_results(get_current_results(state)),
        past_segment_limits={index: limits[number] for index, number in enumerate(numbers) if number in limits},
        archived_id_hashes=state.offer_archive.id_hashes,
        contiguous_counts={} if state.recovery is None else state.recovery.contiguous_counts,
        default_budget=state.default_budget,
        time_correction_number=state.logged_time.correction_number,
        time_correction_ms=state.logged_time.correction_ms,
        created_ms=state.created_ms,
        users=state.users,
        audit_trail=state.audit_trail,
        gateways=state.gateways,
        store_urls=state.store_urls,
        cluster_version=state.cluster_version,
        offer_grants=state.offer_grants,
        round_counts=list_round_counts(state),
        grant_copy_names=list_copy_names(state),
        cap_confirmations=state.cap_confirmations,
        max_past_limit=state.max_past_limit or UNSET,
    )


def begin_epoch(state: CoordinatorState, epoch: int) -> Recovery:
    settings = capture_settings(state, ())
    if state.recovery is None and state.resend_allowance:  # That epoch did not record what its replay had merged.
        state.aggregation.unrecorded_replay_epoch = state.version.epoch
    suspend_grants(state)
    previous, previous_epoch = state.recovery or Recovery(), state.version.epoch
    state.version = ViewVersion(epoch, 0)
    state.results = replace(get_current_results(state), inherited_ms=settings.results.until_ms or 0)
    state.recovery = Recovery(
        settings.change_counts,
        settings.admin_token_epoch,
        len(state.accounts),
        write_epochs=settings.write_epochs,
        may_lack_stores=True,
        contiguous_counts=settings.contiguous_counts,
    )
    if state.log_format_version >= 6:
        state.recovery.unrecorded_epoch = previous.unrecorded_epoch or previous_epoch
        state.recovery.grant_origins = previous.grant_origins
    state.resend_allowance += 1
    state.sessions = {}  # Any of them may have ended since.
    # A store can have received another catalogue since this state's time.
    state.contacts = {key: replace(contact, catalogue_tag=b"") for key, contact in state.contacts.items()}
    for store_id, account in state.accounts.items():
        state.accounts[store_id] = _merge_ledger(state, account, account, store_id in state.contacts)
    return state.recovery


def mark_released_restore(state: CoordinatorState) -> None:
    """Call it at the upgrade. An earlier release did not record that its restore may have lost grants."""
    if state.recovery is None and state.resend_allowance:
        for store_id, account in list(state.accounts.items()):
            recovery = AccountRecovery(may_have_connected=store_id in state.contacts)
            state.accounts[store_id] = replace(account, recovery=recovery)
        state.settings_revision += 1


def merge_settings(
    state: CoordinatorState,
    recovery: Recovery,
    settings: Settings,
    *,
    counts_filled_gap: bool = False,
    store_ids: Iterable[str] | None = None,
) -> None:
    """`store_ids` are the stores whose settings can change, by default all. `settings` may omit the others."""
    current, segment_limits = capture_settings(state, store_ids), state.past_segment_limits.copy()
    state.admin_token_hash, recovery.admin_token_epoch = select_admin_token(settings, current)
    state.users = merge_users(state.users, settings.users)
    state.audit_trail = merge_trails(state.audit_trail, settings.audit_trail)
    if settings.includes_changes(current):
        fills_gap = settings.last_change.number == state.change_count and not current.includes_changes(settings)
        _write_settings(state, settings)
        state.change_outcomes, state.change_receipts = settings.change_outcomes.copy(), settings.change_receipts.copy()
        state.change_count, recovery.change_counts = settings.last_change.number, settings.change_counts
        recovery.write_epochs, recovery.contiguous_counts = _copy_write_epochs(settings), settings.contiguous_counts
        store_count = len(state.accounts) if settings.store_count is None else settings.store_count
        recovery.store_count = max(recovery.store_count, store_count)
        if fills_gap and counts_filled_gap:  # Caches take an equal `change_count` for equal settings.
            state.change_count += 1
            record_stripes(state, None, state.catalogue)
    elif not current.includes_changes(settings):
        _adopt_late_settings(state, recovery, combine_settings(settings, current))
    _merge_store_records(state, recovery, settings, current)
    state.past_segment_limits = segment_limits  # `write_plan` has dated the copy's changes as new ones.
    _merge_segment_limits(state, settings)
    merge_grants(state, settings)
    state.offer_archive.add_hashes(settings.archived_id_hashes)
    results = settings.results
    if settings.time_correction_number < state.logged_time.correction_number:  # Every later copy has priority.
        results = rewind_results(results, state.logged_time.correction_ms - 1)
    state.results = merge_results(get_current_results(state), results)


def _merge_store_records(state: CoordinatorState, recovery: Recovery, settings: Settings, current: Settings) -> None:
    """Call it once the stores' settings are written. `current` was captured before that."""
    sole_tokens = {each.store_id: each.token_hash for each in current.accounts if each.previous_token_hash is None}
    for source in settings.accounts:
        account = state.accounts.get(source.store_id)
        if source.index < len(state.accounts) and (account is None or account.index != source.index):
            recovery.store_count = min(recovery.store_count, source.index)
        if account and account.previous_token_hash and sole_tokens.get(source.store_id, b"") == account.token_hash:
            state.accounts[source.store_id] = replace(account, previous_token_hash=None)
    _merge_stores(state, settings.accounts, settings.contacts)


def apply_settings_part(state: CoordinatorState, command: ReportSettingsPart) -> None:
    """Merge the stores as `merge_settings` does, except for the holdout, which changes at once with its offers.

    The state does not count as including the copy's changes yet, so an unfinished report can be repeated.
    """
    recovery, settings = state.recovery, command.settings
    bases = command.base_position, command.base_part_count
    if recovery is None or bases != (state.change_position, recovery.settings_part_count):
        return
    store_ids = [source.store_id for source in settings.accounts]
    current, segment_limits = capture_settings(state, store_ids), state.past_segment_limits.copy()
    if settings.includes_changes(current) or not current.includes_changes(settings):
        for name in settings.segment_names:
            state.ensure_segment(name)
        sources = settings.accounts if settings.includes_changes(current) else merge_accounts((settings, current))
        holdout_ids = {account.store_id for account in current.accounts if account.is_holdout}
        sources = [replace(source, is_holdout=source.store_id in holdout_ids) for source in sources]
        write_plan(state, Plan(ChangeSummary(), _plan_accounts(state, sources)))
    _merge_store_records(state, recovery, settings, current)
    state.past_segment_limits = segment_limits
    state.record_settings_change(store_ids)
    recovery.settings_part_count += 1


def apply_settings_report(state: CoordinatorState, command: ReportSettings) -> None:
    if command.settings.version.epoch > state.version.epoch:  # Stores that have seen it would reject every reply.
        begin_epoch(state, command.settings.version.epoch + 1)
    if (recovery := state.recovery) is None or command.base_position not in (None, state.change_position):
        return
    if command.base_part_count not in (None, recovery.settings_part_count):
        return
    settings, store_ids = command.settings, command.store_ids
    merge_settings(state, recovery, settings, counts_filled_gap=command.counts_filled_gap, store_ids=store_ids)
    if state.log_format_version >= 5:
        recovery.report_versions[command.replica_name] = settings.version
        record_merged_copy(state, command.replica_name, settings)
    elif settings.has_all_contacts(command.replica_name):
        _record_reporter(state, recovery, command.replica_name, command.replica_count)
    state.settings_revision += 1


def apply_ledger_report(state: CoordinatorState, command: ReportLedgers) -> None:
    if state.recovery is not None:
        _merge_stores(state, command.accounts, command.contacts)
        state.record_settings_change(source.store_id for source in command.accounts)


def _record_reporter(state: CoordinatorState, recovery: Recovery, replica_name: str, replica_count: int) -> None:
    """Log format 4 took a store as new once no copy of a majority had seen it, although the copies can be outdated."""
    if replica_name not in recovery.reporter_names:
        recovery.reporter_names += (replica_name,)
    if len(recovery.reporter_names) > replica_count // 2:
        recovery.may_lack_stores = False
        for account in list(state.accounts.values()):
            if account.recovery is not None and not account.recovery.may_have_connected:
                state.accounts[account.store_id] = replace(account, recovery=None)


def _adopt_late_settings(state: CoordinatorState, recovery: Recovery, settings: Settings) -> None:
    _write_settings(state, settings)
    outcomes = settings.change_outcomes | state.change_outcomes
    receipts = {key: each for key, each in settings.change_receipts.items() if key not in state.change_outcomes}
    receipts |= state.change_receipts
    state.change_outcomes, state.change_receipts = {}, {}
    for command_id, outcome in outcomes.items():
        record_outcome(state, command_id, outcome, receipts.get(command_id))
    # The result counts as a change of this epoch, so that it conflicts with the commands planned before it.
    state.change_count = max(settings.change_counts.values()) + 1
    record_stripes(state, None, state.catalogue)
    counts = settings.change_counts.items()
    recovery.change_counts = {epoch: count for epoch, count in counts if epoch != state.version.epoch}
    recovery.write_epochs, recovery.contiguous_counts = settings.write_epochs, settings.contiguous_counts


def _copy_write_epochs(source: Recovery | Settings) -> dict[str, dict[str, int]]:
    return {group: epochs.copy() for group, epochs in source.write_epochs.items()}


def _write_settings(state: CoordinatorState, settings: Settings) -> None:
    for name in settings.segment_names:
        state.ensure_segment(name)
    for offer_id in settings.offer_ids:
        state.ensure_offer_number(offer_id)
    offers = [replace(offer, number=state.offer_numbers[offer.offer_id]) for offer in settings.catalogue.offers]
    catalogue = replace(settings.catalogue, offers=tuple(sorted(offers, key=lambda offer: offer.number)))
    accounts = _plan_accounts(state, settings.accounts)
    has_other_holdout = settings.holdout_offer_ids != state.holdout_offer_ids
    has_other_holdout |= settings.holdout_design != state.holdout_design
    has_other_holdout |= any(state.accounts.get(each.store_id, each).is_holdout != each.is_holdout for each in accounts)
    holdout_offer_ids = settings.holdout_offer_ids if has_other_holdout else None
    keys = settings.aggregator_keys or None
    state.raise_cluster_version(settings.cluster_version)
    state.max_past_limit = max(state.max_past_limit, settings.max_past_limit or 0)
    state.gateways, state.store_urls = settings.gateways, settings.store_urls
    plan = Plan(ChangeSummary(), accounts, catalogue, None, holdout_offer_ids, keys, settings.default_budget)
    write_plan(state, dataclasses.replace(plan, holdout_design=settings.holdout_design))


def _plan_accounts(state: CoordinatorState, sources: Iterable[Account]) -> list[Account]:
    """Return the new and the changed accounts, with the settings of `sources`."""
    accounts, store_count = [], len(state.accounts)
    for source in sources:
        account, values = state.accounts.get(source.store_id), get_store_settings(source)
        if account is not None and get_store_settings(account) == values:
            continue
        fields = dict(zip(SETTING_NAMES, values, strict=True))
        if account is None:
            account, store_count = Account(source.store_id, store_count, **fields), store_count + 1
        accounts.append(replace(account, **fields))
    return accounts


def merge_store(state: CoordinatorState, source: Account, times: ContactTimes | None) -> tuple[Account, Contact | None]:
    """Return the store's account and contact, with what a copy shows of it apart from operator changes."""
    account, contact = state.accounts[source.store_id], state.contacts.get(source.store_id)
    account = _merge_ledger(state, account, source, times is not None)
    # A store ends the overlap of a rotation without an operator change, so any copy can be the one that shows it.
    if account.previous_token_hash and (source.token_hash, source.previous_token_hash) == (account.token_hash, None):
        account = replace(account, previous_token_hash=None)
    # Views and estimates need the rest to interpret the increments of the earlier epochs.
    if source.past_segments or source.segment != account.segment:
        names = (*source.past_segments, source.segment) if source.grants else source.past_segments
        account = account.add_past_segments(name for name in names if name in state.segments)
    if source.enrolment_ms != account.enrolment_ms:
        account = replace(account, enrolment_ms=source.enrolment_ms)
    if times is not None:
        first_ms, last_ms, version = times
        if contact is None:
            contact = Contact(last_ms, 0, version, first_ms, catalogue_tag=b"")
        elif first_ms < contact.first_time_ms or last_ms > contact.time_ms:
            first_ms, last_ms = min(first_ms, contact.first_time_ms), max(last_ms, contact.time_ms)
            contact = replace(contact, first_time_ms=first_ms, time_ms=last_ms)
    return account, contact


def _merge_stores(state: CoordinatorState, sources: Iterable[Account], contacts: dict[str, ContactTimes]) -> None:
    for source in sources:
        if (store_id := source.store_id) in state.accounts:
            state.accounts[store_id], contact = merge_store(state, source, contacts.get(store_id))
            if contact is not None:
                state.contacts[store_id] = contact


def _merge_ledger(state: CoordinatorState, account: Account, source: Account, is_contacted: bool) -> Account:
    grant = (source.grants[-1].sequence, source.grants[-1].digest) if source.grants else (0, b"")
    may_have_connected, merged_count = is_contacted or bool(source.grants), source.merged_count
    for known in (source.recovery, account.recovery):
        if known is not None:
            may_have_connected |= known.may_have_connected
            grant, merged_count = max(grant, known.highest_grant), max(merged_count, known.merged_count)
    if account.recovery == (may_have_connected, grant, merged_count):
        return account
    if grant[0] or ((may_have_connected or state.may_lack_stores) and not is_confirmed_as_new(state, source.store_id)):
        return replace(account, recovery=AccountRecovery(may_have_connected, grant, merged_count))
    return account


def _merge_segment_limits(state: CoordinatorState, settings: Settings) -> None:
    for source_number, source_limits in settings.past_segment_limits.items():
        if (number := state.offer_numbers.get(settings.offer_ids[source_number])) is not None:
            limits = list(dict.fromkeys((*source_limits, *state.past_segment_limits.get(number, ()))))
            limits.sort(key=lambda limit: limit.end_ms)
            state.past_segment_limits[number] = tuple(limits[-RETAINED_SEGMENT_LIMIT_COUNT:])
