"""Decides when a restored epoch has heard enough of the replicas' copies of the settings to trust its credentials.

A replica logs its copy before its first tick, and an epoch counts its ticks from 0.
"""

from fedbandit.coordinator.state.coordinator_state import CoordinatorState

MINORITY_TICK_COUNT = 40
"""How long the epoch waits for the last replicas: up to 20 s. It is less than the lifetime of a clock's report."""
MAJORITY_TICK_COUNT = 1_000
"""A replica's core can hang while its member of the log votes, and that must not lock the operators out for ever."""


def has_merged_copies(state: CoordinatorState, *, waits_for_minority: bool) -> bool:
    logged_time = state.logged_time
    if state.recovery is None or logged_time.tick_count >= MAJORITY_TICK_COUNT:
        return True
    replica_count = max((report.replica_count for report in logged_time.reports.values()), default=1)
    if waits_for_minority and logged_time.tick_count < MINORITY_TICK_COUNT:
        return len(logged_time.reports) >= replica_count
    return 2 * len(logged_time.reports) > replica_count
