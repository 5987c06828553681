"""How a masked increment goes from pending to merged.

Invariant: batches are merged in the order of the aggregator's numbers, each once. An increment is acknowledged only
when the totals include it, and refused if its batch was merged without it.

The aggregator also holds the memos of failed requests, each with its own noise. A memo names the one merged before it,
and only an epoch's first can skip to a checkpoint. So after a restore, the aggregator can substitute at most one.
"""

from fedbandit.coordinator.aggregation.checkpoints import convert_to_part, is_first_part
from fedbandit.coordinator.state.commands import (
    CheckpointPart,
    CloseCohorts,
    Cohort,
    DropIncrements,
    FinishReplay,
    MergeCohorts,
    RecordDeletedSequences,
)
from fedbandit.coordinator.state.coordinator_state import Aggregation, CoordinatorState, add_to_totals
from fedbandit.coordinator.state.evidence import EVIDENCE_ROW
from fedbandit.coordinator.state.offer_archive import ARCHIVED_ID, REMAINDER_ID
from fedbandit.coordinator.state.uploads import claim_replayed_increment, record_merge, record_rejection
from fedbandit.protocol.increment import unpack_values
from fedbandit.protocol.limits import MAX_STORE_COUNT
from fedbandit.protocol.sequence_ranges import merge_ranges
from fedbandit.protocol.view import TotalsRow


def apply_cohort_command(
    state: CoordinatorState,
    command: CloseCohorts | MergeCohorts | DropIncrements | FinishReplay | RecordDeletedSequences,
) -> None:
    aggregation = state.aggregation
    aggregator_key = "" if isinstance(command, CloseCohorts) else command.aggregator_key
    if aggregator_key and aggregation.current_key not in ("", aggregator_key):
        return
    if isinstance(command, MergeCohorts):
        _merge_batch(state, command)
    elif command.batch_number != aggregation.batch_count + 1:
        return
    elif isinstance(command, FinishReplay):
        aggregation.replayed_epoch, aggregation.checkpoint_row_count = state.version.epoch, 0
        aggregation.is_adopting_checkpoint = False
    elif isinstance(command, RecordDeletedSequences):
        _record_deleted_sequences(aggregation, command)
    elif isinstance(command, CloseCohorts):
        is_pending = all(digest in aggregation.pending for cohort in command.cohorts for digest in cohort)
        if is_pending and not aggregation.closed_cohorts:
            aggregation.closed_cohorts = command.cohorts
    else:
        aggregation.closed_cohorts = ()  # Members that stay pending join a later cohort.
        for digest in command.used_digests:
            if pending := aggregation.pending.get(digest):
                _settle_increment(state, digest, claim_replayed_increment(state, pending.merge, default=True))
        for digest in command.invalid_digests:
            if digest in aggregation.pending:
                _settle_increment(state, digest, is_counted=False)


def _record_deleted_sequences(aggregation: Aggregation, command: RecordDeletedSequences) -> None:
    if not aggregation.checkpoint_row_count or command.first_store_index != aggregation.next_store_index:
        return
    known = aggregation.deleted_sequences
    for store_id, ranges in command.sequences.items():
        known[store_id] = merge_ranges((*known.get(store_id, ()), *ranges))
    aggregation.next_store_index += len(command.sequences)
    if not command.sequences or aggregation.next_store_index >= MAX_STORE_COUNT:
        aggregation.unclaimed_row_count -= aggregation.checkpoint_row_count
        aggregation.checkpoint_row_count = 0


def _merge_batch(state: CoordinatorState, command: MergeCohorts) -> None:
    state.flush_totals()  # The totals keep their offers in the order of the log.
    aggregation, next_number = state.aggregation, state.aggregation.batch_count + 1
    can_skip = state.is_replaying_batches and aggregation.merged_epoch < state.version.epoch
    if is_first_part(command.checkpoint) and command.batch_number > next_number and can_skip:
        aggregation.is_adopting_checkpoint = True
    elif (command.batch_number, command.previous_memo_id) != (next_number, aggregation.last_memo_id):
        return
    if command.checkpoint is not None:
        _apply_checkpoint(state, convert_to_part(command.checkpoint))
    if aggregation.totals is not None:
        aggregation.merged_epoch = state.version.epoch
    aggregation.closed_cohorts = ()
    aggregation.batch_count, aggregation.last_memo_id = command.batch_number, command.memo_id
    aggregation.merged_key = command.aggregator_key or aggregation.merged_key
    for cohort in command.cohorts:
        aggregation.out_of_range_cohort_count += cohort.is_out_of_range
        if is_counted := not (cohort.is_out_of_range and command.rejects_out_of_range):
            _add_cohort(state, cohort)
        for digest in cohort.digests:
            if state.recovery is not None:
                aggregation.unclaimed_digests[digest] = is_counted
                aggregation.unclaimed_segments[digest] = cohort.segment
            if pending := aggregation.pending.get(digest):
                if state.recovery is not None:
                    claim_replayed_increment(state, pending.merge, default=is_counted)
                _settle_increment(state, digest, is_counted)
    state.trim_evidence()


def _apply_checkpoint(state: CoordinatorState, part: CheckpointPart) -> None:
    aggregation = state.aggregation
    if aggregation.is_adopting_checkpoint:
        _adopt_checkpoint(state, part)
    if not part.first_name:
        aggregation.totals, aggregation.row_count_since_checkpoint = aggregation.totals or {}, 0
    aggregation.next_checkpoint_name = part.end_name
    aggregation.is_adopting_checkpoint &= part.end_name is not None


def _adopt_checkpoint(state: CoordinatorState, part: CheckpointPart) -> None:
    """Add the totals of the batches that the aggregator has deleted since the backup. They give no evidence rows."""
    added_row_count = sum(row[1] for rows in part.totals.values() for row in rows)
    own_totals = state.aggregation.totals = state.aggregation.totals or {}
    for name in list(filter(part.has_segment, own_totals)):
        totals = own_totals.pop(name)
        state.segments[name].add_rows([(row[0], -row[1], -row[2], -row[3], -row[4]) for row in totals.values()])
        added_row_count -= sum(row[1] for row in totals.values())
    if state.recovery is not None:
        state.aggregation.unclaimed_row_count += added_row_count
        state.aggregation.checkpoint_row_count += added_row_count
        state.aggregation.next_store_index = 0
    for name, rows in part.totals.items():
        for offer_id, *_ in rows:
            if offer_id not in (ARCHIVED_ID, REMAINDER_ID):
                state.ensure_offer_number(offer_id)
        _add_masked_rows(state, name, rows)


def _add_masked_rows(state: CoordinatorState, segment_name: str, rows: list[TotalsRow]) -> None:
    state.ensure_segment(segment_name).add_rows(rows)
    if state.aggregation.totals is not None:
        add_to_totals(state.aggregation.totals.setdefault(segment_name, {}), rows)


def _add_cohort(state: CoordinatorState, cohort: Cohort) -> None:
    """After a restore, the cohort may name a segment or an offer that the backup lacked."""
    segment, evidence = state.ensure_segment(cohort.segment), bytearray()
    owner_index, totals = _choose_owner(state, cohort), []
    is_lost_store = False
    for row, (noised_count, noised_sum) in zip(cohort.rows, unpack_values(cohort.values), strict=True):
        number = state.ensure_offer_number(row.offer_id)
        if cohort.is_out_of_range:
            totals.append((row.offer_id, row.increment_count, 0, 0, 0))
            continue
        totals.append((row.offer_id, row.increment_count, row.decision_count, noised_count, noised_sum))
        is_lost_store = (
            state.recovery is not None and state.is_replaying_batches and row.store_index >= state.recovery.store_count
        )
        store_index = -1 if is_lost_store else row.store_index
        if not cohort.is_excluded:
            evidence += EVIDENCE_ROW.pack(
                store_index,
                row.sequence,
                segment.index,
                cohort.count_cost,
                cohort.sum_cost,
                row.time_ms,
                row.checkouts_per_day,
                row.effective_store_count,
                row.noise_variance_factor,
                row.keyless_share,
                row.wait_ms / 1000,
                row.slot_id,
                owner_index if store_index < 0 else store_index,
                number,
                row.decision_count,
                noised_count,
                noised_sum,
            )
    if is_lost_store and len(cohort.digests) == 1:  # Without a store, the rows would escape its exclusion and checks.
        state.aggregation.unclaimed_evidence[cohort.digests[0]] = bytes(evidence)
    else:
        state.evidence.extend(evidence)
    _add_masked_rows(state, cohort.segment, totals)
    state.aggregation.row_count_since_checkpoint += sum(row.increment_count for row in cohort.rows)


def _choose_owner(state: CoordinatorState, cohort: Cohort) -> int:
    """Return the member with the fewest increments, so that one that uploads often cannot get the cohort evicted."""
    members = filter(None, map(state.aggregation.pending.get, cohort.digests))
    accounts = (state.accounts[pending.merge.store_id] for pending in members)
    return min(((account.merged_count, account.index) for account in accounts), default=(0, -1))[1]


def _settle_increment(state: CoordinatorState, digest: bytes, is_counted: bool) -> None:
    merge = state.aggregation.pending.pop(digest).merge
    if is_counted:
        record_merge(state, state.accounts[merge.store_id], merge.sequence)
    else:
        record_rejection(state, state.accounts[merge.store_id], digest)
