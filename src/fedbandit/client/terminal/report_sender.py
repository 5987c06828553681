"""Delivers a terminal's reports, and learns when the agent has saved them.

Invariant: reports are private, so they have their own thread and connection. Neither their number nor their failure
changes a refresh of the ranking or a checkout, on which the time and the counts of an increment depend.
"""

import time
from collections.abc import Callable

from fedbandit.client.agent import api
from fedbandit.client.results import SaveProgress
from fedbandit.client.terminal.connection import AgentEndpoint, BackgroundConnection, describe_error
from fedbandit.client.terminal.report_queue import ReportQueue
from fedbandit.protocol.clock import read_uptime_s

MIN_BATCH_REPORT_COUNT = 16
TARGET_BATCH_DURATION_S = 1.0
POLL_INTERVAL_S = 1.0
FLUSH_POLL_INTERVAL_S = 0.1


class ReportSender:
    """One thread calls its methods."""

    def __init__(self, endpoint: AgentEndpoint, queue: ReportQueue) -> None:
        self._endpoint, self._queue = endpoint, queue
        self._connection = BackgroundConnection(endpoint)
        self.error: str | None = None
        self._next_poll_s = 0.0
        self._batch_report_count = MIN_BATCH_REPORT_COUNT

    def send_reports(self) -> float:
        """Poll the agent's save progress if that is due, send one batch, and return the seconds until more is due."""
        start_s = read_uptime_s()
        self._queue.collect_reports()
        try:
            if start_s >= self._next_poll_s:
                self._next_poll_s = start_s + POLL_INTERVAL_S
                self._queue.confirm_deliveries(self._post_reports([]))
                self.error = None
            if self._queue and self.error is None:
                self._send_batch()
        except Exception as error:  # Whatever the cause, the connection's state is unknown.
            self.error = describe_error(error)
            self._next_poll_s, self._batch_report_count = start_s + POLL_INTERVAL_S, MIN_BATCH_REPORT_COUNT
            self._connection.close()
        return 0.0 if self._queue and self.error is None else self._next_poll_s - read_uptime_s()

    def flush_reports(self, end_s: float, needs_confirmation: Callable[[], bool]) -> None:
        """Deliver the reports until the uptime `end_s` or the first failure, and close the connection."""
        while read_uptime_s() < end_s:
            if self.error is not None or not self._queue:
                self._next_poll_s = 0.0
            self.send_reports()
            if self.error is not None or not (self._queue or needs_confirmation()):
                break
            if not self._queue:
                time.sleep(FLUSH_POLL_INTERVAL_S)
        self._connection.close()

    def _send_batch(self) -> None:
        start_s, (reports, end_number) = read_uptime_s(), self._queue.get_batch(self._batch_report_count)
        self._queue.mark_sent(end_number, self._post_reports(reports))
        if read_uptime_s() - start_s > TARGET_BATCH_DURATION_S:
            self._batch_report_count = max(MIN_BATCH_REPORT_COUNT, len(reports) // 2)
        elif len(reports) == self._batch_report_count:
            self._batch_report_count = min(api.MAX_REPORT_COUNT, 2 * len(reports))

    def _post_reports(self, reports: list[api.Report]) -> SaveProgress:
        connection, message = self._connection.ensure_open(), api.Reports(reports)
        return self._endpoint.send_request(connection, api.REPORTS_PATH, message, api.ReportsReply).save_progress
