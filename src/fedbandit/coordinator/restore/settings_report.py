"""Plans the commands that bring a replica's copy of the settings into another epoch.

Invariant: together they have the effect of merging the whole copy at the last of them. They name only the stores to
which the copy adds something. Ledgers only rise, so their parts need no order. Many stores' settings go in parts
too. Those and the last command take effect only if no change and no part of another copy has intervened.
"""

import logging
from collections.abc import Iterator

from msgspec.structs import replace

from fedbandit.coordinator.audit.trail import select_new_entries
from fedbandit.coordinator.operator_changes.changes import SetTime
from fedbandit.coordinator.restore.epochs import capture_settings, get_store_settings, merge_store
from fedbandit.coordinator.restore.forks import describe_uncertain_fields, find_fork, list_uncertain_fields, merge_fork
from fedbandit.coordinator.restore.late_settings import select_writes
from fedbandit.coordinator.restore.settings import Settings
from fedbandit.coordinator.results.records import Results
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.commands import ApplyChange, ReportLedgers, ReportSettings, ReportSettingsPart
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.time_correction import MAX_CLOCK_DIFFERENCE_S
from fedbandit.protocol.catalogue import Catalogue

logger = logging.getLogger(__name__)

STORES_PER_PART = 2_000


def needs_report(state: CoordinatorState, replica_name: str, settings: Settings) -> bool:
    if settings.version.epoch >= state.version.epoch:
        return settings.version.epoch > state.version.epoch
    return state.recovery is not None and state.recovery.report_versions.get(replica_name) != settings.version


def plan_time_correction(state: CoordinatorState, settings: Settings, clock_s: float) -> ApplyChange | None:
    """Repeat a step back that only the copy has. The replicas' clocks repeat a step forward.

    The step ends no earlier than the copy's own time, whatever this replica's `clock_s` is.
    """
    time_s, number = max(clock_s, settings.time_ms / 1000), settings.time_correction_number
    if number <= state.logged_time.correction_number or state.time_ms / 1000 <= time_s + MAX_CLOCK_DIFFERENCE_S:
        return None
    return ApplyChange(f"time-correction-{number}", state.admin_token_hash, SetTime(time_s), keeps_period_start=True)


def plan_report(
    state: CoordinatorState, replica_name: str, replica_count: int, settings: Settings
) -> Iterator[ReportLedgers | ReportSettingsPart | ReportSettings | None]:
    """Yield after each short step, with None if it needs no command. Repeat it while `needs_report` is true."""
    if (settings.results.until_ms or 0) <= state.results.inherited_ms:  # `merge_results` would ignore them.
        settings = replace(settings, results=Results())
    if settings.version.epoch < state.version.epoch and (fork := find_fork(settings.audit_trail, state.audit_trail)):
        current = capture_settings(state)
        for description in describe_uncertain_fields(list_uncertain_fields(settings, current, fork)):
            logger.warning("%s", description)
        settings = merge_fork(settings, current, fork)
    settings = replace(settings, audit_trail=select_new_entries(settings.audit_trail, state.audit_trail))
    report = ReportSettings(replica_name, replica_count, settings.omit_stores(), True, state.change_position)
    if state.recovery is None or settings.version.epoch > state.version.epoch:
        yield report  # It begins a higher epoch.
        return
    has_new_changes = not capture_settings(state, ()).includes_changes(settings)
    differing, has_other_index, part_count = [], False, state.recovery.settings_part_count
    for start in range(0, len(settings.accounts), STORES_PER_PART):
        part = []
        for source in settings.accounts[start : start + STORES_PER_PART]:
            store_id = source.store_id
            account = state.accounts.get(store_id)
            if account is None or (has_new_changes and _needs_settings(state, account, source)):
                differing.append(source)
            elif account.index != source.index and not has_other_index:  # The first one limits `Recovery.store_count`.
                differing.append(source)
                has_other_index = True
            elif merge_store(state, source, settings.contacts.get(store_id)) != (account, state.contacts.get(store_id)):
                part.append(source)
        yield ReportLedgers(part, settings.select_contacts(part)) if part else None
    if len(differing) > STORES_PER_PART:
        assert report.base_position is not None
        sources, differing, has_other_index = differing, [], False
        for start in range(0, len(sources), STORES_PER_PART):
            part = sources[start : start + STORES_PER_PART]
            yield ReportSettingsPart(_select_stores(settings, part), report.base_position, part_count)
            part_count += 1
            if (report.base_position, part_count) != (state.change_position, state.recovery.settings_part_count):
                return
            for source in part:
                account = state.accounts.get(source.store_id, source)
                is_first_other = account.index != source.index and not has_other_index
                has_other_index |= is_first_other
                if is_first_other or account.is_holdout != source.is_holdout:
                    differing.append(source)
    differing_ids = [source.store_id for source in differing]
    if has_new_changes and (holdout_ids := {key for key, each in state.accounts.items() if each.is_holdout}):
        differing_ids += sorted(holdout_ids.difference(source.store_id for source in settings.accounts))
    contacts = settings.select_contacts(differing)
    selected = replace(settings, accounts=differing, contacted_store_ids=list(contacts), contacts=contacts)
    yield replace(report, settings=selected, store_ids=differing_ids, base_part_count=part_count)


def _select_stores(settings: Settings, accounts: list[Account]) -> Settings:
    return Settings(
        version=settings.version,
        time_ms=settings.time_ms,
        change_counts=settings.change_counts,
        contiguous_counts=settings.contiguous_counts,
        change_outcomes={},
        change_receipts={},
        admin_token_hash=b"",
        admin_token_epoch=0,
        catalogue=Catalogue(),
        holdout_offer_ids=(),
        offer_ids=[],
        segment_names=settings.segment_names,
        accounts=accounts,
        contacted_store_ids=[],
        contacts=settings.select_contacts(accounts),
        write_epochs=select_writes(settings.write_epochs, accounts),
    )


def _needs_settings(state: CoordinatorState, account: Account, source: Account) -> bool:
    """`ReportLedgers` ignores a past segment that only `ReportSettings` adds to the chain."""
    has_unknown_segment = any(name not in state.segments for name in source.past_segments)
    return has_unknown_segment or get_store_settings(account) != get_store_settings(source)
