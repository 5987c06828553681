"""How a masked increment goes from pending to merged.

Invariant: batches are merged in the order of the aggregator's numbers, each once. An increment is acknowledged only
when a merged batch contains it. So an increment that the aggregator reports as used is already in the totals.

The aggregator also holds the memos of failed requests, each with its own noise. A memo names the one merged before it,
and only an epoch's first can skip to a checkpoint. So after a restore, the aggregator can substitute at most one.
"""

from msgspec.structs import replace

from fedbandit.coordinator.commands import CloseCohorts, Cohort, DropIncrements, FinishReplay, MergeCohorts
from fedbandit.coordinator.evidence import EVIDENCE_ROW
from fedbandit.coordinator.state import CoordinatorState, add_to_totals
from fedbandit.coordinator.uploads import record_merge
from fedbandit.protocol.increment import unpack_values
from fedbandit.protocol.view import TotalsRow


def apply_cohort_command(
    state: CoordinatorState, command: CloseCohorts | MergeCohorts | DropIncrements | FinishReplay
) -> None:
    aggregation = state.aggregation
    if isinstance(command, MergeCohorts):
        _merge_batch(state, command)
    elif command.batch_number != aggregation.batch_count + 1:
        return
    elif isinstance(command, FinishReplay):
        aggregation.replayed_epoch = state.version.epoch
    elif isinstance(command, CloseCohorts):
        is_pending = all(digest in aggregation.pending for cohort in command.cohorts for digest in cohort)
        if is_pending and not aggregation.closed_cohorts:
            aggregation.closed_cohorts = command.cohorts
    else:
        aggregation.closed_cohorts = ()  # Members that stay pending join a later cohort.
        _acknowledge_increments(state, command.used_digests)
        _reject_increments(state, command.invalid_digests)


def _merge_batch(state: CoordinatorState, command: MergeCohorts) -> None:
    state.flush_rows()  # The totals keep their offers in the order of the log.
    aggregation, next_number = state.aggregation, state.aggregation.batch_count + 1
    can_skip = state.is_replaying_batches and aggregation.merged_epoch < state.version.epoch
    if command.checkpoint is not None and command.batch_number > next_number and can_skip:
        _adopt_checkpoint(state, command.checkpoint)
    elif (command.batch_number, command.previous_memo_id) != (next_number, aggregation.last_memo_id):
        return
    if command.checkpoint is not None:
        aggregation.totals, aggregation.row_count_since_checkpoint = aggregation.totals or {}, 0
    if aggregation.totals is not None:
        aggregation.merged_epoch = state.version.epoch
    aggregation.closed_cohorts = ()
    aggregation.batch_count, aggregation.last_memo_id = command.batch_number, command.memo_id
    for cohort in command.cohorts:
        _add_cohort(state, cohort)
        _acknowledge_increments(state, cohort.digests)
    state.trim_evidence()


def _adopt_checkpoint(state: CoordinatorState, checkpoint: dict[str, list[TotalsRow]]) -> None:
    """Add the totals of the batches that the aggregator has deleted since the backup. They give no evidence rows."""
    for name, totals in (state.aggregation.totals or {}).items():
        state.segments[name].add_rows([(row[0], -row[1], -row[2], -row[3], -row[4]) for row in totals.values()])
    state.aggregation.totals = {}
    for name, rows in checkpoint.items():
        for offer_id, *_ in rows:
            state.offer_numbers.setdefault(offer_id, len(state.offer_numbers))
        _add_masked_rows(state, name, rows)


def _add_masked_rows(state: CoordinatorState, segment_name: str, rows: list[TotalsRow]) -> None:
    state.ensure_segment(segment_name).add_rows(rows)
    if state.aggregation.totals is not None:
        add_to_totals(state.aggregation.totals.setdefault(segment_name, {}), rows)


def _add_cohort(state: CoordinatorState, cohort: Cohort) -> None:
    """After a restore, the cohort may name a segment or an offer that the backup lacked."""
    segment, offer_numbers, evidence = state.ensure_segment(cohort.segment), state.offer_numbers, state.evidence
    state.aggregation.out_of_range_cohort_count += cohort.is_out_of_range
    owner_index, totals = _choose_owner(state, cohort), []
    for row, (noised_count, noised_sum) in zip(cohort.rows, unpack_values(cohort.values), strict=True):
        number = offer_numbers.setdefault(row.offer_id, len(offer_numbers))
        if cohort.is_out_of_range:
            totals.append((row.offer_id, row.increment_count, 0, 0, 0))
            continue
        totals.append((row.offer_id, row.increment_count, row.decision_count, noised_count, noised_sum))
        if not cohort.is_excluded:
            evidence += EVIDENCE_ROW.pack(
                row.store_index,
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
                owner_index if row.store_index < 0 else row.store_index,
                number,
                row.decision_count,
                noised_count,
                noised_sum,
            )
    _add_masked_rows(state, cohort.segment, totals)
    state.aggregation.row_count_since_checkpoint += sum(row.increment_count for row in cohort.rows)


def _choose_owner(state: CoordinatorState, cohort: Cohort) -> int:
    """Return the member with the fewest increments, so that one that uploads often cannot get the cohort evicted."""
    members = filter(None, map(state.aggregation.pending.get, cohort.digests))
    accounts = (state.accounts[pending.merge.store_id] for pending in members)
    return min(((account.merged_count, account.index) for account in accounts), default=(0, -1))[1]


def _acknowledge_increments(state: CoordinatorState, digests: tuple[bytes, ...]) -> None:
    for digest in digests:
        if pending := state.aggregation.pending.pop(digest, None):
            record_merge(state, state.accounts[pending.merge.store_id], pending.merge.sequence)


def _reject_increments(state: CoordinatorState, digests: tuple[bytes, ...]) -> None:
    for digest in digests:
        if pending := state.aggregation.pending.pop(digest, None):
            account = state.accounts[pending.merge.store_id]
            grants = [replace(grant, is_rejected=True) if grant.digest == digest else grant for grant in account.grants]
            state.accounts[account.store_id] = replace(account, grants=tuple(grants))
