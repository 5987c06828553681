"""Plans the commands that bring a replica's copy of the settings into another epoch.

Invariant: together they have the effect of merging the whole copy at the last of them. They name only the stores to
which the copy adds something. Ledgers only rise, so they go in parts. Settings go in one command, which takes effect
only if no change has intervened.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from fedbandit.coordinator.audit.trail import select_new_entries
from fedbandit.coordinator.restore.epochs import capture_settings, get_store_settings, merge_store
from fedbandit.coordinator.restore.settings import Settings
from fedbandit.coordinator.results.records import Results
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.commands import ReportLedgers, ReportSettings
from fedbandit.coordinator.state.coordinator_state import CoordinatorState

STORES_PER_PART = 2_000


def needs_report(state: CoordinatorState, replica_name: str, settings: Settings) -> bool:
    if settings.version.epoch >= state.version.epoch:
        return settings.version.epoch > state.version.epoch
    return state.recovery is not None and state.recovery.report_versions.get(replica_name) != settings.version


def plan_report(
    state: CoordinatorState, replica_name: str, replica_count: int, settings: Settings
) -> Iterator[ReportLedgers | ReportSettings | None]:
    """Yield after each short step, with None if it needs no command. Repeat it while `needs_report` is true."""
    if (settings.results.until_ms or 0) <= state.results.inherited_ms:  # `merge_results` would ignore them.
        settings = replace(settings, results=Results())
    settings = replace(settings, audit_trail=select_new_entries(settings.audit_trail, state.audit_trail))
    report = ReportSettings(replica_name, replica_count, settings.omit_stores(), True, state.change_position)
    if state.recovery is None or settings.version.epoch > state.version.epoch:
        yield report  # It begins a higher epoch.
        return
    has_new_changes = not capture_settings(state, ()).includes_changes(settings)
    differing, has_other_index = [], False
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
    differing_ids = [source.store_id for source in differing]
    if has_new_changes and (holdout_ids := {key for key, each in state.accounts.items() if each.is_holdout}):
        differing_ids += sorted(holdout_ids.difference(source.store_id for source in settings.accounts))
    contacts = settings.select_contacts(differing)
    selected = replace(settings, accounts=differing, contacted_store_ids=list(contacts), contacts=contacts)
    yield replace(report, settings=selected, store_ids=differing_ids)


def _needs_settings(state: CoordinatorState, account: Account, source: Account) -> bool:
    """`ReportLedgers` ignores a past segment that only `ReportSettings` adds to the chain."""
    has_unknown_segment = any(name not in state.segments for name in source.past_segments)
    return has_unknown_segment or get_store_settings(account) != get_store_settings(source)
