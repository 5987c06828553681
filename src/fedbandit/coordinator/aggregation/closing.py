"""Chooses which pending increments form the cohorts of the next batch."""

from dataclasses import dataclass, field

from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.aggregation import MAX_BATCH_INCREMENT_COUNT, MAX_BATCH_ROW_COUNT
from fedbandit.protocol.limits import MAX_OFFERS_PER_INCREMENT


@dataclass(slots=True)
class _Cohort:
    max_size: int
    deadline_ms: int
    digests: list[bytes] = field(default_factory=list)
    row_count: int = 0

    @property
    def is_full(self) -> bool:
        """Whether the cohort has its size, or one more member could exceed the limits of a batch."""
        return len(self.digests) >= self.max_size or self.row_count > MAX_BATCH_ROW_COUNT - MAX_OFFERS_PER_INCREMENT


def choose_cohorts(state: CoordinatorState) -> tuple[tuple[bytes, ...], ...]:
    """Return the digests of each cohort that is full or due, oldest first, up to the limits of one batch.

    A cohort gets the noise of its lowest cost, so its members' costs are within a factor of 2 of each other.
    """
    newest_cohorts: dict[tuple[str, bool, int, int], _Cohort] = {}
    cohorts = []
    for pending in state.aggregation.pending.values():
        merge, account = pending.merge, state.accounts[pending.merge.store_id]
        key = (account.segment, account.is_excluded, merge.count_cost.bit_length(), merge.sum_cost.bit_length())
        cohort = newest_cohorts.get(key)
        if cohort is None or cohort.is_full:
            # An excluded store's rows must stay its own, for the case that it is included again.
            max_size = 1 if account.is_excluded else min(state.get_cohort_rule(pending).size, MAX_BATCH_INCREMENT_COUNT)
            cohort = newest_cohorts[key] = _Cohort(max_size, state.get_cohort_deadline_ms(pending))
            cohorts.append(cohort)
        cohort.digests.append(merge.digest)
        cohort.row_count += len(merge.offer_ids)
        if len(cohorts) > MAX_BATCH_INCREMENT_COUNT:
            break
    chosen, increment_count, row_count = [], 0, 0
    for cohort in cohorts:
        if cohort.is_full or cohort.deadline_ms <= state.time_ms:
            increment_count, row_count = increment_count + len(cohort.digests), row_count + cohort.row_count
            if increment_count > MAX_BATCH_INCREMENT_COUNT or row_count > MAX_BATCH_ROW_COUNT:
                break
            chosen.append(tuple(cohort.digests))
    return tuple(chosen)
