"""A restart that the operator has planned costs the stores no upload."""

import itertools
from collections.abc import Iterator

from fedbandit.protocol.messages import VIEW_PATH
from tests.faults import events
from tests.faults.history import Exchange, History

MAX_FAILED_ATTEMPT_COUNT = 3
MAX_RETRY_DURATION_S = 2.0
"""A server that exits resets its connections, and a new leader's election can time out an attempt."""


def list_failed_attempts(history: History, restarts: events.RestartsPlanned) -> Iterator[list[Exchange]]:
    """Yield each series of a store's reservations and uploads that got no answer, or a status 503."""
    for process in history.processes:
        attempts = [
            each
            for each in process.exchanges
            if each.returned and each.sent.path != VIEW_PATH and restarts.start_s < each.sent.time_s < restarts.time_s
        ]
        for is_answered, series in itertools.groupby(attempts, lambda each: each.returned.is_answered):
            if not is_answered:
                yield list(series)


def check_planned_restarts_fail_no_upload(history: History) -> Iterator[str]:
    """While servers restart one at a time, a store's upload is answered within three retries, or else within 2 s."""
    for restarts in history.get_events(events.RestartsPlanned):
        for series in list_failed_attempts(history, restarts):
            duration_s = series[-1].returned.time_s - series[0].sent.time_s
            if len(series) > MAX_FAILED_ATTEMPT_COUNT and duration_s > MAX_RETRY_DURATION_S:
                yield f"during {restarts.description}, {series[0]} failed {len(series)} times in {duration_s:.1f} s"
