"""How a masked increment goes from pending to merged.

Invariant: batches are merged in the order of the aggregator's numbers, each once. An increment is acknowledged only
when a merged batch contains it. So an increment that the aggregator reports as used is already in the totals.

The aggregator also holds the memos of failed requests, each with its own noise. A memo names the one merged before it,
so after a restore the aggregator can substitute at most one of them.
"""

from msgspec.structs import replace

from fedbandit.coordinator.commands import CloseCohorts, Cohort, DropIncrements, MergeCohorts
from fedbandit.coordinator.evidence import EVIDENCE_ROW
from fedbandit.coordinator.state import CoordinatorState
from fedbandit.coordinator.uploads import record_merge
from fedbandit.protocol.increment import unpack_values


def apply_cohort_command(state: CoordinatorState, command: CloseCohorts | MergeCohorts | DropIncrements) -> None:
    aggregation = state.aggregation
    if command.batch_number != aggregation.batch_count + 1:
        return
    if isinstance(command, CloseCohorts):
        is_pending = all(digest in aggregation.pending for cohort in command.cohorts for digest in cohort)
        if is_pending and not aggregation.closed_cohorts:
            aggregation.closed_cohorts = command.cohorts
        return
    if isinstance(command, MergeCohorts) and command.previous_memo_id != aggregation.last_memo_id:
        return
    aggregation.closed_cohorts = ()  # Members that stay pending join a later cohort.
    if isinstance(command, MergeCohorts):
        aggregation.batch_count += 1
        aggregation.last_memo_id = command.memo_id
        for cohort in command.cohorts:
            _add_cohort(state, cohort)
            _acknowledge_increments(state, cohort.digests)
        state.trim_evidence()
    else:
        _acknowledge_increments(state, command.used_digests)
        _reject_increments(state, command.invalid_digests)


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
    segment.add_rows(totals)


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
