"""A store's recorded outcomes survive its crashes, and its decision IDs are never reused."""

import math
from collections import Counter
from collections.abc import Iterator

from fedbandit.client.results import OutcomeResult
from tests.faults import events
from tests.faults.history import History, ProcessRecord

MAX_WRITE_DELAY_S = 1.0
"""The promised time from `record_outcome` to the write."""


def check_outcomes_are_durable(history: History) -> Iterator[str]:
    """An outcome is still a duplicate after a crash if it was written, and after a power loss if it was synced."""
    may_lose_power = any(run.may_lose_power for run in history.get_events(events.RunStarted))
    failed_store_ids = {event.store_id for event in history.get_events(events.StoreDiskFailed)}
    for processes in history.lineages.values():
        durable_ids = set()
        for process in processes:
            durable_until_s = _find_synced_until_s(process)
            if not may_lose_power:
                has_failed_disk = process.header.store_id in failed_store_ids
                durable_until_s = max(durable_until_s, _find_written_until_s(process, has_failed_disk))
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
    """No two decisions have the same ID, across restarts, restores and clones."""
    counts = Counter(decision_id for process in history.processes for decision_id in process.decision_ids)
    for decision_id, count in counts.items():
        if count > 1:
            yield f"the decision ID {decision_id} was issued {count} times"


def _find_synced_until_s(process: ProcessRecord) -> float:
    """A new view is used only after a synced commit of the whole state, which follows the request for that view."""
    new_versions = {decision.view_version for decision in process.decisions}
    new_versions -= {None, *(decision.view_version for decision in process.decisions[:1])}
    first_sent_times_s = {}
    for exchange in process.exchanges:
        if exchange.version in new_versions:
            first_sent_times_s.setdefault(exchange.version, exchange.sent.time_s)
    return max(first_sent_times_s.values(), default=-math.inf)


def _find_written_until_s(process: ProcessRecord, has_failed_disk: bool) -> float:
    """The step of a request, answered or not, writes what is due, and the status reports a failed write.

    Unlike a deadline before the crash, this bound also holds on a full disk and for a thread that gets no CPU time.
    """
    sent_by_id = {exchange.sent.exchange_id: exchange.sent for exchange in process.exchanges}  # A resend has several.
    requests = [request for request in sent_by_id.values() if request.charged_cost is not None]
    sent_times_s = [request.time_s for request in requests if not (request.has_storage_error and has_failed_disk)]
    return sent_times_s[-2] - MAX_WRITE_DELAY_S if len(sent_times_s) >= 2 else -math.inf
