"""Builds the genesis of a new epoch from a backup or a log, the copies of the settings and the operator's records.

Invariants:
- The epoch is higher than every epoch that any of them names.
- A recorded change is repeated only if the cluster confirmed it and no copy includes it, and then at its logged time.
- A confirmed change of a forked history is merged, or reported as skipped.
- A deferred recall follows all other changes, in the first epoch that starts with its record.
"""

import secrets
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from fedbandit.coordinator.audit.differences import REDACTED, Difference, Origin, build_entry, encode_entry
from fedbandit.coordinator.audit.trail import AuditEntry, AuditTrail, add_entry
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.changes import ChangeReceipt, ConfirmNewStores, SetAdminToken
from fedbandit.coordinator.operator_changes.operator_commands import Plan, apply_change, record_outcome, write_plan
from fedbandit.coordinator.restore.change_record import ChangeRecord
from fedbandit.coordinator.restore.deferred_recalls import (
    convert_logged_recalls,
    convert_overridden_recalls,
    list_completed_ids,
)
from fedbandit.coordinator.restore.epochs import capture_settings, merge_settings
from fedbandit.coordinator.restore.forks import (
    RecordedChanges,
    compute_write_times,
    find_fork,
    list_overridden_entries,
    list_uncertain_fields,
    merge_fork,
)
from fedbandit.coordinator.restore.late_settings import list_writes, record_writes
from fedbandit.coordinator.restore.settings import Settings
from fedbandit.coordinator.state.coordinator_state import CoordinatorState, Recovery
from fedbandit.coordinator.state.genesis import start_epoch
from fedbandit.coordinator.state.logged_time import LoggedTime, to_milliseconds
from fedbandit.coordinator.state.time_correction import plan_campaign_start
from fedbandit.coordinator.users.access import ADMIN_TOKEN_NAME
from fedbandit.protocol.errors import InputError

MAX_EPOCH_STEP = 1_000
RESTORER_NAME = "(replica host)"
"""A restore needs no credential, but access to a replica's files."""


@dataclass(frozen=True, kw_only=True)
class RestoreSources:
    settings: Sequence[Settings] = ()
    records: Sequence[ChangeRecord] = ()
    known_epoch: int = 0
    """The highest that anything else names."""
    applied_numbers: Container[int] | None = None
    """The operator's answer to `_select_applied_records`."""


@dataclass
class RestoreReport:
    recovered_change_count: int = 0
    missing_change_count: int = 0
    """Changes that preceded a repeated one, and of which nothing is known."""
    forks: list[tuple[int, int]] = field(default_factory=list)
    """The first position of each pair of histories that have numbered different changes alike."""
    overridden: list[AuditEntry] = field(default_factory=list)
    """See `list_overridden_entries`. Only those that this restore has brought together."""
    uncertain_fields: list[tuple[str, str]] = field(default_factory=list)
    """See `list_uncertain_fields`."""
    skipped: list[tuple[ChangeRecord, str]] = field(default_factory=list)
    """Each with the reason."""
    deferred: list[ChangeRecord] = field(default_factory=list)
    """The deferred recalls that this restore has applied."""
    revoked_store_ids: list[str] = field(default_factory=list)
    """The stores that may have uploaded after the source was written, and that have no token for a resend."""


def restore_state(
    state: CoordinatorState, sources: RestoreSources, unix_time_s: float, admin_token_hash: bytes | None = None
) -> RestoreReport:
    """`admin_token_hash` replaces the admin token, unless it is None."""
    report, source_change_count = RestoreReport(), state.change_count
    source_fields = {"epoch": state.version.epoch, "change_count": source_change_count, "time_ms": state.time_ms}
    revoked_ids = {account.store_id for account in state.accounts.values() if account.token_hash is None}
    epochs = [*(each.version.epoch for each in sources.settings), *(each.position.epoch for each in sources.records)]
    known_epoch = max(state.version.epoch, sources.known_epoch, *epochs)
    if unix_time_s < known_epoch - MAX_EPOCH_STEP:  # The clock cannot tell two restores from the same sources apart.
        known_epoch += secrets.randbelow(MAX_EPOCH_STEP)
    deferred_records = _select_deferred_records(state, sources)
    recovery = start_epoch(state, unix_time_s=max(unix_time_s, known_epoch + 1))
    trails = [state.audit_trail, *(each.audit_trail for each in sources.settings)]
    corrections = _repeat_time_correction(state, sources)
    forked_copies = []
    for settings in sources.settings:
        if find_fork(settings.audit_trail, state.audit_trail):
            forked_copies.append(settings)
        else:
            merge_settings(state, recovery, settings)
    last_change, change_counts = max(recovery.change_counts.items()), recovery.change_counts
    state.change_count, state.stripe_positions = last_change[1], {}  # No command was planned in this epoch yet.
    report.recovered_change_count = max(0, state.change_count - source_change_count)
    records = [each for each in _select_applied_records(sources, last_change) if not each.is_deferred]
    records, forked_records = _separate_forked_records(state.audit_trail, records, forked_copies)
    for record in sorted(records, key=lambda record: record.position):
        if record.command_id in state.change_outcomes:
            continue
        if record.position <= last_change:
            if record.time_ms is not None and record.position.number > change_counts.get(record.position.epoch, 0):
                report.skipped.append((record, "a later epoch started without it, and has made other changes"))
        elif record.is_confirmed:
            later_times_ms = (time_ms for position, time_ms in corrections if position > record.position)
            time_ms = min([state.time_ms if record.time_ms is None else record.time_ms, *later_times_ms])
            _repeat_change(state, recovery, record, time_ms, report)
        else:
            report.skipped.append((record, "its command was interrupted, so it may not have taken effect"))
    unmerged_ids = {entry.command_id for entry in state.audit_trail}
    recorded = {record.command_id: record.change for record in sources.records if record.command_id}
    _merge_forks(state, recovery, forked_copies, forked_records, recorded, report)
    merged_ids = {entry.command_id for entry in state.audit_trail} - unmerged_ids
    overridden = _list_newly_overridden(state.audit_trail, trails, merged_ids)
    recalls = [
        *convert_overridden_recalls(overridden, state.audit_trail),
        *deferred_records,
        *convert_logged_recalls(state.audit_trail),
    ]
    _apply_deferred(state, recovery, recalls, report)
    report.overridden = _list_newly_overridden(state.audit_trail, trails, merged_ids) if report.deferred else overridden
    if admin_token_hash is not None:
        state.admin_token_hash, recovery.admin_token_epoch = admin_token_hash, state.version.epoch
    _record_restore(state, source_fields, unix_time_s, has_new_admin_token=admin_token_hash is not None)
    report.revoked_store_ids = [
        account.store_id
        for account in state.accounts.values()
        if account.token_hash is None and (account.missing_count or account.store_id not in revoked_ids)
    ]
    return report


def _list_newly_overridden(
    trail: AuditTrail, source_trails: Iterable[AuditTrail], merged_ids: Container[str]
) -> list[AuditEntry]:
    if not (overridden := list_overridden_entries(trail, merged_ids)):
        return []
    known_ids = {entry.command_id for each in source_trails for entry in list_overridden_entries(each)}
    return [entry for entry in overridden if entry.command_id not in known_ids]


def _select_deferred_records(state: CoordinatorState, sources: RestoreSources) -> list[ChangeRecord]:
    """Omit those that an epoch has completed, although it started without their records."""
    records = [record for record in sources.records if record.is_deferred]
    histories: list[CoordinatorState | Settings] = [state, *sources.settings]
    for history in histories if records else ():
        epoch, completed_ids = history.version.epoch, list_completed_ids(history.audit_trail)
        records = [each for each in records if each.position.epoch >= epoch or each.command_id not in completed_ids]
    return records


def _apply_deferred(
    state: CoordinatorState, recovery: Recovery, records: Iterable[ChangeRecord], report: RestoreReport
) -> None:
    """Each gets the latest time of any change, so that it also wins over a history that is merged later."""
    known_ids = {entry.command_id for entry in state.audit_trail}
    time_ms = max([state.time_ms, *(entry.time_ms for entry in state.audit_trail)])
    for record in records:
        if record.command_id not in known_ids:
            known_ids.add(record.command_id or "")
            position, skipped_count = (state.version.epoch, state.change_count + 1), len(report.skipped)
            _apply_record(state, recovery, record, changes.ChangePosition(*position), time_ms, report)
            if len(report.skipped) == skipped_count:
                report.deferred.append(record)


def _separate_forked_records(
    trail: AuditTrail, records: Sequence[ChangeRecord], forked_copies: Sequence[Settings]
) -> tuple[list[ChangeRecord], list[ChangeRecord]]:
    """Return the records that `trail` lacks, before and from the first position that two commands have had."""
    command_ids = {entry.key: entry.command_id for entry in trail if entry.command_id}
    known_ids = set(command_ids.values())
    records = [record for record in records if record.command_id not in known_ids]
    forks = [find_fork(copy.audit_trail, trail) or (0, 0) for copy in forked_copies]
    for record in records:
        if record.has_receipt and command_ids.setdefault(record.position, record.command_id or "") != record.command_id:
            forks.append(record.position)
    first_fork = min(forks, default=None)
    groups: tuple[list[ChangeRecord], list[ChangeRecord]] = [], []
    for record in records:
        groups[record.has_receipt and first_fork is not None and record.position >= first_fork].append(record)
    return groups


def _merge_forks(
    state: CoordinatorState,
    recovery: Recovery,
    copies: Sequence[Settings],
    records: Sequence[ChangeRecord],
    recorded: RecordedChanges,
    report: RestoreReport,
) -> None:
    """What the state lacks of them becomes changes of the new epoch. `records` are in the order of their commands."""
    for copy in copies:
        fork, change_count = find_fork(copy.audit_trail, state.audit_trail), state.change_count
        merged = copy
        if fork is not None:
            current = capture_settings(state)
            report.uncertain_fields += list_uncertain_fields(copy, current, fork, recorded)
            merged = merge_fork(copy, current, fork, recorded)
        merge_settings(state, recovery, merged)
        if fork is not None and state.change_count > change_count:
            report.forks.append(fork)
            report.recovered_change_count += state.change_count - change_count
    known_ids = {entry.command_id for entry in state.audit_trail}
    if not (records := [record for record in records if record.command_id not in known_ids]):
        return
    report.forks.append(fork := min(record.position for record in records))
    write_times_ms = compute_write_times(state.audit_trail, recorded)
    for record in records:
        time_ms, change = record.time_ms or 0, record.change
        writes = [(group, key) for group, keys in list_writes(change, state.catalogue) for key in keys]
        writes += [("user", change.name)] if isinstance(change, changes.AddUser | changes.RemoveUser) else []
        later_keys = {key for group, key in writes if write_times_ms.get((group, key), 0) > time_ms}
        if isinstance(change, changes.UpdateOffers | changes.RetireOffers) and later_keys < set(change.offer_ids):
            offer_ids = tuple(each for each in change.offer_ids if each not in later_keys)
            record = record._replace(change=replace(change, offer_ids=offer_ids))
        elif later_keys:
            reason = f"a rolled-back log lacked it, and has changed {min(later_keys) or 'that setting'} since"
            report.skipped.append((record, reason))
            continue
        report.uncertain_fields += (each for each in writes if write_times_ms.get((each[0], None), 0) > time_ms)
        position = changes.ChangePosition(state.version.epoch, state.change_count + 1)
        _apply_record(state, recovery, record, position, time_ms, report)


def _record_restore(
    state: CoordinatorState, source_fields: dict[str, int], unix_time_s: float, *, has_new_admin_token: bool
) -> None:
    new_fields = {"epoch": state.version.epoch, "change_count": state.change_count}
    differences = [Difference("log", "", source_fields, new_fields)]
    if has_new_admin_token:
        fields = {"admin_token_hash": REDACTED}
        differences.append(Difference("setting", "admin_token_hash", fields, fields))
    origin = Origin(changes.ChangePosition(state.version.epoch, 0), "", RESTORER_NAME, "cli")
    entry = encode_entry(origin, to_milliseconds(unix_time_s), "restore", differences, len(differences))
    state.audit_trail = add_entry(state.audit_trail, entry)


def _select_applied_records(sources: RestoreSources, last_change: tuple[int, int]) -> list[ChangeRecord]:
    """Format 2 of changes.sqlite recorded no outcome, so the operator says which of its later records took effect."""
    records = dict(enumerate(sources.records, 1))
    unknown = {number: each for number, each in records.items() if not each.command_id and each.position > last_change}
    if unknown and sources.applied_numbers is None:
        lines = (f"\n  {number}: {msgspec.json.encode(each.change).decode()[:200]}" for number, each in unknown.items())
        raise InputError(
            "release 0.1 or 0.2 recorded these changes after the newest copy of the settings, but not whether their "
            f"commands were cancelled:{''.join(lines)}\nname those that took effect, as in "
            f"--applied-changes {','.join(map(str, unknown))}, or give --applied-changes none"
        )
    for number in unknown:
        records[number] = records[number]._replace(is_confirmed=number in (sources.applied_numbers or ()))
    return list(records.values())


def _repeat_time_correction(
    state: CoordinatorState, sources: RestoreSources
) -> list[tuple[changes.ChangePosition, int]]:
    """Step back a state from before the last correction. The replicas' clocks repeat a step forward.

    Return the position and the new time of each correction that only the records have.
    """
    copies = [
        LoggedTime(each.time_ms, correction_number=each.time_correction_number, correction_ms=each.time_correction_ms)
        for each in sources.settings
    ]
    latest, corrections = max([state.logged_time, *copies], key=lambda each: each.correction_number), []
    last_change = max([state.last_change, *(each.last_change for each in sources.settings)])
    for record in sorted(sources.records, key=lambda record: record.position):
        if record.is_confirmed and record.position > last_change and isinstance(record.change, changes.SetTime):
            latest = latest.apply_correction(to_milliseconds(record.change.time_s))
            corrections.append((record.position, latest.time_ms))
    if latest.correction_number > state.logged_time.correction_number:
        logged_time = latest.restart_at(min(latest.correction_ms, state.time_ms))
        catalogue = plan_campaign_start(state, logged_time.time_ms)
        write_plan(state, Plan(changes.ChangeSummary(), catalogue=catalogue, logged_time=logged_time))
        state.created_ms = min([state.created_ms, *filter(None, (each.created_ms for each in sources.settings))])
    return corrections


def _repeat_change(
    state: CoordinatorState, recovery: Recovery, record: ChangeRecord, time_ms: int, report: RestoreReport
) -> None:
    epoch, number = record.position
    report.missing_change_count += max(0, number - state.change_count - 1)
    if report.missing_change_count:
        recovery.contiguous_counts = {epoch: recovery.change_counts.get(epoch, 0)} | recovery.contiguous_counts
    _apply_record(state, recovery, record, record.position, time_ms, report)
    recovery.change_counts = recovery.change_counts | {epoch: number}
    if len(recovery.change_counts) == 1 and not report.missing_change_count:  # Otherwise an enrolment may be lost.
        recovery.store_count = len(state.accounts)


def _apply_record(
    state: CoordinatorState,
    recovery: Recovery,
    record: ChangeRecord,
    position: changes.ChangePosition,
    time_ms: int,
    report: RestoreReport,
) -> None:
    change, logged_time = record.change, state.logged_time
    is_replaced_token = isinstance(change, SetAdminToken) and record.position.epoch < recovery.admin_token_epoch
    state.logged_time = LoggedTime(time_ms)
    origin = Origin(position, record.command_id or "", record.user or ADMIN_TOKEN_NAME, "cli")
    if isinstance(change, changes.UpdateOffers | changes.RetireOffers) and changes.is_recall(change):
        record_writes(state, change, state.catalogue, position)  # A late copy can add the unknown offers.
    try:
        # A confirmation was true only of an earlier restore, and a correction of the time is repeated first.
        if not (is_replaced_token or isinstance(change, ConfirmNewStores | changes.SetTime)):
            previous_catalogue, known_change = state.catalogue, _omit_unknown_ids(state, change)
            summary = apply_change(state, known_change, record.command_id is not None, origin)
            record_writes(state, known_change, previous_catalogue, position)
            report.recovered_change_count += 1
            if record.command_id is not None:
                receipt = ChangeReceipt(*position, state.time_ms, changes.compute_change_digest(change))
                record_outcome(state, record.command_id, summary, receipt)
    except InputError as error:
        report.skipped.append((record, str(error)))
    # A change that was not repeated has its parameters in the trail. One that was has its entry already.
    state.audit_trail = add_entry(state.audit_trail, build_entry(state, change, Plan(changes.ChangeSummary()), origin))
    state.logged_time, state.change_count = logged_time, position.number


def _omit_unknown_ids(state: CoordinatorState, change: changes.Change) -> changes.Change:
    """A store or an offer whose addition has no record must not cost the others their change."""

    def filter_ids(ids: Iterable[str], known_ids: Container[str]) -> tuple[str, ...]:
        return tuple(each for each in ids if each in known_ids)

    accounts = state.accounts
    if isinstance(change, changes.UpdateOffers | changes.RetireOffers | changes.SetHoldout):
        listed_ids = {offer.offer_id for offer in state.catalogue.offers}
        change = replace(change, offer_ids=filter_ids(change.offer_ids, listed_ids) or change.offer_ids)
    if isinstance(change, changes.SetBudgets | changes.SetHoldout):
        return replace(change, store_ids=filter_ids(change.store_ids, accounts))
    if isinstance(change, changes.RotateStoreTokens):
        return changes.RotateStoreTokens({key: value for key, value in change.token_hashes.items() if key in accounts})
    if isinstance(change, changes.UpsertStores):
        return replace(
            change, stores=tuple(each for each in change.stores if each.token_hash or each.store_id in accounts)
        )
    return change
