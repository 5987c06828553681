"""A store's recorded outcomes survive its crashes, and its decision IDs are never reused."""

import math
from collections.abc import Iterator

from fedbandit.client.results import OutcomeResult
from tests.faults.history import History, ProcessRecord, group_by


def check_outcomes_are_durable(history: History) -> Iterator[str]:
    """An outcome is still a duplicate after a crash, if the store had requested and used a view since recording it."""
    for processes in history.lineages.values():
        durable_ids = set()
        for process in processes:
            durable_until_s = _find_last_commit_bound_s(process)
            for outcome in process.outcomes:
                if not outcome.is_repeated:
                    if outcome.time_s < durable_until_s:
                        durable_ids.add(outcome.decision_id)
                elif outcome.decision_id in durable_ids and outcome.result is not OutcomeResult.DUPLICATE:
                    yield (
                        f"{process.header.store_id} answered {outcome.result.value} at {outcome.time_s:.3f} "
                        f"to the repeated outcome of {outcome.decision_id}"
                    )


def check_decision_ids_are_unique(history: History) -> Iterator[str]:
    """No two recorded decisions have the same ID, across restarts, restores and clones."""
    outcomes = (outcome for process in history.processes for outcome in process.outcomes if not outcome.is_repeated)
    for decision_id, group in group_by(outcomes, lambda outcome: outcome.decision_id).items():
        if len(group) > 1:
            yield f"the decision ID {decision_id} was issued {len(group)} times"


def _find_last_commit_bound_s(process: ProcessRecord) -> float:
    """A new view is used only after the commit of the whole state, which follows the request for that view."""
    new_versions = {decision.view_version for decision in process.decisions}
    new_versions -= {None, *(decision.view_version for decision in process.decisions[:1])}
    first_sent_times_s = {}
    for exchange in process.exchanges:
        if exchange.version in new_versions:
            first_sent_times_s.setdefault(exchange.version, exchange.sent.time_s)
    return max(first_sent_times_s.values(), default=-math.inf)
