"""The coordinator's state machine.

Invariant: the state is a function of the genesis and the commands. Applying a command reads no clock, does no I/O and
no floating-point arithmetic that is stored, and never raises, unless a newer release has logged it.
"""

from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from fedbandit.coordinator.aggregation.transitions import apply_cohort_command
from fedbandit.coordinator.caps.records import ClaimGeneration, ClaimQuotas, GrantRound, ReclaimQuotas
from fedbandit.coordinator.caps.transitions import apply_claim, apply_quota_command, record_mirrored_rounds
from fedbandit.coordinator.operator_changes.changes import SetCampaign
from fedbandit.coordinator.operator_changes.operator_commands import apply_operator_command, plan_change, write_plan
from fedbandit.coordinator.restore.epochs import (
    apply_ledger_report,
    apply_settings_part,
    apply_settings_report,
    mark_released_restore,
)
from fedbandit.coordinator.results.inputs import apply_results_update
from fedbandit.coordinator.results.periods import rewind_results
from fedbandit.coordinator.results.released import RecordEstimates
from fedbandit.coordinator.state import snapshots
from fedbandit.coordinator.state.archiving import archive_retired_offers
from fedbandit.coordinator.state.commands import (
    ApplyChange,
    Command,
    EndSession,
    Merge,
    MergeBlock,
    PublishEstimates,
    PublishEstimatesWithMix,
    PublishReleasedEstimates,
    ReportContacts,
    ReportEstimatorFailure,
    ReportLedgers,
    ReportMirroredChange,
    ReportRollback,
    ReportSettings,
    ReportSettingsPart,
    Resend,
    Reserve,
    ReserveBlock,
    StartSession,
    Tick,
)
from fedbandit.coordinator.state.contacts import apply_contact_report, apply_contacts
from fedbandit.coordinator.state.coordinator_state import EMPTY_ESTIMATES, CoordinatorState
from fedbandit.coordinator.state.logged_time import to_milliseconds
from fedbandit.coordinator.state.time_correction import record_elapsed_time
from fedbandit.coordinator.state.upload_blocks import apply_merge_block, apply_reserve_block
from fedbandit.coordinator.state.uploads import apply_merge, apply_resend, apply_reserve
from fedbandit.coordinator.users.sessions import apply_session_command
from fedbandit.protocol.view import Section, ViewVersion
from fedbandit.replication.commands import CommandDecoder
from fedbandit.replication.pacing import split_parts
from fedbandit.replication.state_machine import FORMAT_VERSION

_COMMAND_DECODER = CommandDecoder(list[Command])


class CoordinatorMachine:
    state: CoordinatorState

    def __init__(self, state: CoordinatorState | None = None) -> None:
        """Without `state`, the machine is unusable until `restore_state`."""
        if state is not None:
            self.state = state

    @property
    def cluster_version(self) -> int:
        return self.state.cluster_version

    def apply_batch(self, position: int, encoded_commands: bytes, format_version: int = FORMAT_VERSION) -> None:
        self.apply_commands(position, _COMMAND_DECODER.decode_batch(encoded_commands, format_version), format_version)

    def apply_commands(self, position: int, commands: Iterable[Command], format_version: int = FORMAT_VERSION) -> None:
        state = self.state
        state.version, state.log_format_version = ViewVersion(state.version.epoch, position), format_version
        for command in commands:
            if type(command) is Reserve:  # A failing isinstance costs a call into the metaclass.
                apply_reserve(state, command)
            elif type(command) is Merge:
                apply_merge(state, command)
            elif type(command) is ReserveBlock:
                apply_reserve_block(state, command)
            elif type(command) is MergeBlock:
                apply_merge_block(state, command)
            elif type(command) is ClaimGeneration:
                apply_claim(state, command)
            elif isinstance(command, Resend):
                apply_resend(state, command)
            elif isinstance(command, Tick):
                _apply_tick(state, command)
            elif isinstance(command, ReportContacts):
                apply_contact_report(state, command)
            elif isinstance(command, PublishEstimates):
                _apply_estimates(state, command)
            elif isinstance(command, PublishReleasedEstimates):
                _apply_estimates(state, command.migrate_command())
            elif isinstance(command, ReportEstimatorFailure):
                state.estimator_error = command.message
            elif isinstance(command, ReportRollback):
                state.rollback = command
            elif isinstance(command, RecordEstimates):
                state.history = state.history.add_point(command)
            elif isinstance(command, ApplyChange):
                apply_operator_command(state, command)
            elif isinstance(command, StartSession | EndSession):
                apply_session_command(state, command)
            elif isinstance(command, ReportSettings):
                apply_settings_report(state, command)
            elif isinstance(command, ReportSettingsPart):
                apply_settings_part(state, command)
            elif isinstance(command, ReportLedgers):
                apply_ledger_report(state, command)
            elif isinstance(command, ReportMirroredChange):
                state.mirrored_changes[command.replica_name] = command.position
                if command.position.epoch == state.version.epoch:
                    record_mirrored_rounds(state, command.replica_name, command.round_count, command.replica_count)
            elif isinstance(command, ClaimQuotas | GrantRound | ReclaimQuotas):
                apply_quota_command(state, command)
            else:
                apply_cohort_command(state, command)

    def capture_state(self) -> Iterator[bytes | memoryview]:
        return snapshots.capture_state(self.state)

    def restore_state(self, parts: Sequence[memoryview]) -> None:
        self.state = snapshots.restore_state(parts)


def _correct_creation_time(state: CoordinatorState) -> None:
    """Replace each time that `init` took from its own clock, which was ahead, by logged time."""
    catalogue = state.catalogue
    if to_milliseconds(catalogue.campaign_start_s) == state.created_ms:
        change = SetCampaign(state.time_ms / 1000, catalogue.campaign_end_s, catalogue.limits_offers)
        write_plan(state, plan_change(state, change, keeps_period_start=True))
    for store_id, account in state.accounts.items():
        state.accounts[store_id] = replace(account, enrolment_ms=state.time_ms)
    state.created_ms, state.results = state.time_ms, rewind_results(state.results, state.time_ms)


def _apply_tick(state: CoordinatorState, tick: Tick) -> None:
    previous_time, state.logged_time = state.logged_time, state.logged_time.apply_tick(tick)
    if state.time_ms < previous_time.time_ms:
        _correct_creation_time(state)
    record_elapsed_time(state, previous_time)
    if tick.new_catalogue_tags is not None and not state.keeps_store_history:
        state.keeps_store_history = True
        mark_released_restore(state)
    apply_contacts(state, tick)
    if tick.is_leader:
        state.leader_name = tick.replica_name
    store_ids = []
    for store_id, token_hash in tick.first_used_tokens.items():
        if (account := state.accounts.get(store_id)) and account.token_hash == token_hash:
            state.accounts[store_id] = replace(account, previous_token_hash=None)
            store_ids.append(store_id)
    # More than `RETAINED_REVISION_COUNT` revisions at once would end every hold.
    for part in split_parts(store_ids, len(store_ids) if state.log_format_version >= 6 else 1):
        state.record_settings_change(part)


def _apply_estimates(state: CoordinatorState, command: PublishEstimates) -> None:
    state.estimator_error = ""
    if command.previous_revision != state.estimates_revision:
        return
    state.estimation_basis = command.basis
    state.offer_summaries = state.offer_summaries | command.summaries
    if isinstance(command, PublishEstimatesWithMix):
        state.mix_record = command.mix_record
    if command.results is not None:
        apply_results_update(state, command.results)
        archive_retired_offers(state)
    if command.segments is None:
        return
    for segment in state.segments.values():
        segment.estimates = EMPTY_ESTIMATES
    for update in command.segments:
        state.segments[update.segment].estimates = Section.from_bytes(update.estimates)
        state.aggregation.cohort_rules[update.segment] = update.cohort_rule
    state.estimates_revision += 1
    state.publication_bucket_full_s = command.bucket_full_s
