"""Begins an epoch, and merges into it the copies of the settings that have survived the earlier ones.

Invariants:
- The settings include the changes of every copy, in whichever order and epoch the copies are merged.
- An account has `recovery` unless it is known to have lost no grant, so a store without its own state spends nothing.
"""

from msgspec.structs import replace

from fedbandit.coordinator.operator_changes.change_conflicts import record_stripes
from fedbandit.coordinator.operator_changes.changes import ChangeSummary
from fedbandit.coordinator.operator_changes.operator_commands import (
    RETAINED_SEGMENT_LIMIT_COUNT,
    Plan,
    record_outcome,
    write_plan,
)
from fedbandit.coordinator.restore.late_settings import combine_settings, is_confirmed_as_new, select_admin_token
from fedbandit.coordinator.restore.settings import Settings
from fedbandit.coordinator.state.accounts import Account, AccountRecovery
from fedbandit.coordinator.state.commands import ReportSettings
from fedbandit.coordinator.state.coordinator_state import Contact, CoordinatorState, Recovery
from fedbandit.protocol.view import ViewVersion

_SETTING_NAMES = (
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
)
"""The fields of an account that operator changes write. Resends rebuild the others."""


def capture_settings(state: CoordinatorState) -> Settings:
    """The result shares only immutable values with `state`."""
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
        offer_ids=list(state.offer_numbers),
        segment_names=list(state.segments),
        accounts=list(state.accounts.values()),
        contacted_store_ids=list(state.contacts),
        reporter_names=() if state.recovery is None else state.recovery.reporter_names,
        aggregator_keys=state.aggregation.aggregator_keys,
        may_lack_stores=state.may_lack_stores,
        store_count=None if state.recovery is None else state.recovery.store_count,
        write_epochs={} if state.recovery is None else _copy_write_epochs(state.recovery),
        contacts={key: (each.first_time_ms, each.time_ms, each.client_version) for key, each in state.contacts.items()},
        past_segment_limits=state.past_segment_limits.copy(),
        contiguous_counts={} if state.recovery is None else state.recovery.contiguous_counts,
        default_budget=state.default_budget,
        time_correction_number=state.logged_time.correction_number,
        created_ms=state.created_ms,
    )


def begin_epoch(state: CoordinatorState, epoch: int) -> Recovery:
    settings = capture_settings(state)
    if state.recovery is None and state.resend_allowance:  # That epoch did not record what its replay had merged.
        state.aggregation.unrecorded_replay_epoch = state.version.epoch
    state.version = ViewVersion(epoch, 0)
    state.recovery = Recovery(
        settings.change_counts,
        settings.admin_token_epoch,
        len(state.accounts),
        write_epochs=settings.write_epochs,
        may_lack_stores=True,
        contiguous_counts=settings.contiguous_counts,
    )
    state.resend_allowance += 1
    # A store can have received another catalogue since this state's time.
    state.contacts = {key: replace(contact, catalogue_tag=b"") for key, contact in state.contacts.items()}
    _merge_ledgers(state, state.recovery, settings)
    return state.recovery


def mark_released_restore(state: CoordinatorState) -> None:
    """Call it at the upgrade. An earlier release did not record that its restore may have lost grants."""
    if state.recovery is None and state.resend_allowance:
        for store_id, account in list(state.accounts.items()):
            recovery = AccountRecovery(may_have_connected=store_id in state.contacts)
            state.accounts[store_id] = replace(account, recovery=recovery)
        state.settings_revision += 1


def merge_settings(
    state: CoordinatorState, recovery: Recovery, settings: Settings, *, counts_filled_gap: bool = False
) -> None:
    current = capture_settings(state)
    state.admin_token_hash, recovery.admin_token_epoch = select_admin_token(settings, current)
    # A store ends the overlap of a rotation without an operator change, so any copy can be the one that shows it.
    accounts = [*state.accounts.values(), *settings.accounts]
    sole_tokens = {(each.store_id, each.token_hash) for each in accounts if each.previous_token_hash is None}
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
    for source, account in zip(settings.accounts, state.accounts.values(), strict=False):
        if source.store_id != account.store_id:
            recovery.store_count = min(recovery.store_count, account.index)
    for account in list(state.accounts.values()):
        if account.previous_token_hash is not None and (account.store_id, account.token_hash) in sole_tokens:
            state.accounts[account.store_id] = replace(account, previous_token_hash=None)
    _merge_ledgers(state, recovery, settings)
    state.past_segment_limits = current.past_segment_limits  # `write_plan` has dated the copy's changes as new ones.
    _merge_history(state, settings)


def record_reporter(state: CoordinatorState, recovery: Recovery, replica_name: str, replica_count: int) -> None:
    """Call it after merging a replica's copy. A store that no copy of a majority has seen has never had a grant."""
    if replica_name not in recovery.reporter_names:
        recovery.reporter_names += (replica_name,)
    if len(recovery.reporter_names) > replica_count // 2:
        recovery.may_lack_stores = False
        for account in list(state.accounts.values()):
            if account.recovery is not None and not account.recovery.may_have_connected:
                state.accounts[account.store_id] = replace(account, recovery=None)


def apply_settings_report(state: CoordinatorState, command: ReportSettings) -> None:
    if command.settings.version.epoch > state.version.epoch:  # Stores that have seen it would reject every reply.
        begin_epoch(state, command.settings.version.epoch + 1)
    if state.recovery is not None:
        merge_settings(state, state.recovery, command.settings, counts_filled_gap=command.counts_filled_gap)
        if command.settings.has_all_contacts(command.replica_name):
            record_reporter(state, state.recovery, command.replica_name, command.replica_count)
        state.settings_revision += 1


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
        state.offer_numbers.setdefault(offer_id, len(state.offer_numbers))
    offers = [replace(offer, number=state.offer_numbers[offer.offer_id]) for offer in settings.catalogue.offers]
    catalogue = replace(settings.catalogue, offers=tuple(sorted(offers, key=lambda offer: offer.number)))
    accounts, store_count = [], len(state.accounts)
    has_other_holdout = settings.holdout_offer_ids != state.holdout_offer_ids
    for source in settings.accounts:
        fields = {name: getattr(source, name) for name in _SETTING_NAMES}
        if (account := state.accounts.get(source.store_id)) is None:
            account, store_count = Account(source.store_id, store_count, **fields), store_count + 1
        has_other_holdout |= account.is_holdout != source.is_holdout
        accounts.append(replace(account, **fields))
    holdout_offer_ids = settings.holdout_offer_ids if has_other_holdout else None
    keys = settings.aggregator_keys or None
    write_plan(
        state, Plan(ChangeSummary(), accounts, catalogue, None, holdout_offer_ids, keys, settings.default_budget)
    )


def _merge_ledgers(state: CoordinatorState, recovery: Recovery, settings: Settings) -> None:
    contacted_ids = set(settings.contacted_store_ids)
    for source in settings.accounts:
        if (account := state.accounts.get(source.store_id)) is not None:
            may_have_connected = source.store_id in contacted_ids or bool(source.grants)
            digest = source.grants[-1].digest if source.grants else b""
            shown = AccountRecovery(may_have_connected, (source.granted_sequence, digest), source.merged_count)
            known = [each for each in (shown, source.recovery, account.recovery) if each is not None]
            merged = AccountRecovery(*map(max, zip(*known, strict=True)))
            may_have_grants = merged.may_have_connected or recovery.may_lack_stores
            if merged.highest_grant[0] or (may_have_grants and not is_confirmed_as_new(state, source.store_id)):
                state.accounts[source.store_id] = replace(account, recovery=merged)


def _merge_history(state: CoordinatorState, settings: Settings) -> None:
    """Add what views and estimates need to interpret the increments of the earlier epochs."""
    for source in settings.accounts:
        if (account := state.accounts.get(source.store_id)) is not None:
            names = (*source.past_segments, source.segment) if source.grants else source.past_segments
            account = account.add_past_segments(name for name in names if name in state.segments)
            state.accounts[source.store_id] = replace(account, enrolment_ms=source.enrolment_ms)
    for store_id, (first_ms, last_ms, version) in settings.contacts.items():
        if store_id in state.accounts:
            contact = state.contacts.get(store_id, Contact(last_ms, 0, version, first_ms, catalogue_tag=b""))
            first_ms, last_ms = min(first_ms, contact.first_time_ms), max(last_ms, contact.time_ms)
            state.contacts[store_id] = replace(contact, first_time_ms=first_ms, time_ms=last_ms)
    for source_number, source_limits in settings.past_segment_limits.items():
        if (number := state.offer_numbers.get(settings.offer_ids[source_number])) is not None:
            limits = list(dict.fromkeys((*source_limits, *state.past_segment_limits.get(number, ()))))
            limits.sort(key=lambda limit: limit.end_ms)
            state.past_segment_limits[number] = tuple(limits[-RETAINED_SEGMENT_LIMIT_COUNT:])
