"""The core's side of the results: the transitions of the state, and what the estimator process reads."""

import msgspec

from fedbandit.coordinator.results.periods import apply_update, extend_results
from fedbandit.coordinator.results.records import Period, Results, ResultsUpdate
from fedbandit.coordinator.results.released import EstimateHistory, ReleasedResults
from fedbandit.coordinator.state.coordinator_state import CoordinatorState


class ResultsInput(msgspec.Struct, frozen=True):
    time_ms: int
    until_ms: int | None
    store_counts: dict[str, int]
    open_starts_ms: list[int]
    """Of the periods that are not final."""
    changed_periods: list[Period]
    """Those of them that differ from the last job's."""
    offer_numbers: dict[str, int] | None
    """None if they are the last job's."""
    released: ReleasedResults | None
    """Only while `until_ms` is None."""
    log_format_version: int


class InputBuilder:
    """Builds the successive inputs of one estimator process, in one epoch."""

    def __init__(self) -> None:
        self._sent_periods: dict[int, Period] = {}
        self._numbers_key: object = None

    def build_input(self, state: CoordinatorState) -> ResultsInput:
        results, previous, previous_key = state.results, self._sent_periods, self._numbers_key
        self._sent_periods = {each.start_ms: each for each in results.periods if each.runs}
        self._numbers_key = state.offer_archive.freed_count, len(state.offer_numbers)
        released = ReleasedResults(state.created_ms, state.offer_summaries, state.history)
        return ResultsInput(
            state.time_ms,
            results.until_ms,
            count_stores(state),
            list(self._sent_periods),
            [period for start_ms, period in self._sent_periods.items() if period is not previous.get(start_ms)],
            None if self._numbers_key == previous_key else state.offer_numbers.copy(),
            released if results.until_ms is None else None,
            state.log_format_version,
        )


def count_stores(state: CoordinatorState) -> dict[str, int]:
    """By segment that has stores. A revoked store gets no offers, so it counts only if the whole chain is revoked."""
    segments = {name: state.segments[name] for name in sorted(state.list_populated_segments())}
    counts = {name: segment.store_count - segment.revoked_count for name, segment in segments.items()}
    return counts if any(counts.values()) else {name: segment.store_count for name, segment in segments.items()}


def get_current_results(state: CoordinatorState) -> Results:
    """Return `state.results`, extended to the present. Store it before a change of the catalogue or of the stores."""
    if state.results.until_ms is None or state.results.until_ms >= state.time_ms:
        return state.results
    counts, shares = count_stores(state), state.get_served_shares()
    return extend_results(state.results, state.catalogue, counts, state.time_ms, shares, state.log_format_version)


def apply_results_update(state: CoordinatorState, update: ResultsUpdate) -> None:
    if update.migrated is not None and state.results.until_ms is None:
        state.results, state.offer_summaries, state.history = update.migrated, {}, EstimateHistory()
    state.results = apply_update(get_current_results(state), update, state.time_ms, state.log_format_version)
