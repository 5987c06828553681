"""Chooses which pending increments form the cohorts of the next batch."""

from collections import defaultdict

from fedbandit.coordinator.state import CoordinatorState, PendingIncrement
from fedbandit.protocol.aggregation import MAX_BATCH_INCREMENT_COUNT, MAX_BATCH_ROW_COUNT
from fedbandit.protocol.limits import MAX_OFFERS_PER_INCREMENT


def choose_cohorts(state: CoordinatorState) -> tuple[tuple[bytes, ...], ...]:
    """Return the digests of each cohort that is full or due, oldest first, up to the limits of one batch.

    A cohort gets the noise of its lowest cost, so its members' costs are within a factor of 2 of each other.
    """
    queues: defaultdict[tuple[str, bool, int, int], list[list[PendingIncrement]]] = defaultdict(list)
    cohorts = []
    for pending in state.aggregation.pending.values():
        merge, account = pending.merge, state.accounts[pending.merge.store_id]
        cost_classes = (merge.count_cost.bit_length(), merge.sum_cost.bit_length())
        queue = queues[account.segment, account.is_excluded, *cost_classes]
        if not queue or _is_full(state, queue[-1]):
            queue.append([])
            cohorts.append(queue[-1])
        queue[-1].append(pending)
        if len(cohorts) > MAX_BATCH_INCREMENT_COUNT:
            break
    chosen, increment_count, row_count = [], 0, 0
    for cohort in cohorts:
        if _is_full(state, cohort) or state.get_cohort_deadline_ms(cohort[0]) <= state.time_ms:
            increment_count, row_count = increment_count + len(cohort), row_count + _count_rows(cohort)
            if increment_count > MAX_BATCH_INCREMENT_COUNT or row_count > MAX_BATCH_ROW_COUNT:
                break
            chosen.append(tuple(pending.merge.digest for pending in cohort))
    return tuple(chosen)


def _is_full(state: CoordinatorState, cohort: list[PendingIncrement]) -> bool:
    """Whether the cohort has its size, or one more member could exceed the limits of a batch."""
    max_size = min(state.get_cohort_rule(cohort[0]).size, MAX_BATCH_INCREMENT_COUNT)
    return len(cohort) >= max_size or _count_rows(cohort) > MAX_BATCH_ROW_COUNT - MAX_OFFERS_PER_INCREMENT


def _count_rows(cohort: list[PendingIncrement]) -> int:
    return sum(len(pending.merge.offer_ids) for pending in cohort)
