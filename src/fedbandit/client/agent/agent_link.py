"""A terminal's traffic with the agent: checkouts, a refresh of the ranking each second, and its reports.

Invariants:
- `dated_ranking` is at least as new as every decision that was returned, and its version never decreases.
- A backlog of reports delays a refresh, and a reconnection, by at most one batch, whose size follows the link's speed.
"""

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from http.client import HTTPConnection

from fedbandit.client.agent import api
from fedbandit.client.agent.connection import AgentEndpoint, AgentError
from fedbandit.client.agent.dated_ranking import DatedRanking
from fedbandit.client.agent.decision_channel import DecisionChannel
from fedbandit.client.agent.report_queue import ReportQueue
from fedbandit.client.results import Decision
from fedbandit.protocol.clock import read_uptime_s
from fedbandit.protocol.view import ViewVersion

REFRESH_INTERVAL_S = 1.0
BACKGROUND_TIMEOUT_S = 5.0
MIN_BATCH_REPORT_COUNT = 16
TARGET_BATCH_DURATION_S = 1.0
CONFIRMATION_POLL_INTERVAL_S = 0.1


class AgentLink:
    """`request_decisions` is thread-safe. One thread calls the other methods."""

    def __init__(
        self,
        endpoint: AgentEndpoint,
        terminal_id: str,
        dated_ranking: DatedRanking,
        queue: ReportQueue,
        timeout_s: float,
        on_new_offers: Callable[[], None],
    ) -> None:
        self._endpoint, self._queue, self._on_new_offers = endpoint, queue, on_new_offers
        self._headers = {api.TERMINAL_ID_HEADER: terminal_id}
        self.dated_ranking = dated_ranking
        self.error: str | None = None
        self._channel = DecisionChannel(endpoint, queue, timeout_s)
        self._connection: HTTPConnection | None = None
        self._ranking_lock = threading.Lock()
        self._next_refresh_s = 0.0
        self._batch_report_count = MIN_BATCH_REPORT_COUNT

    @property
    def is_connected(self) -> bool:
        return self._channel.is_connected

    def request_decisions(self, checkout: api.Checkout) -> list[Decision] | None:
        """Return None if the terminal must decide alone."""
        known_version = self.dated_ranking.ranking.view_version

        def check_reply(receipt: api.Receipt, connection: HTTPConnection) -> None:
            ranking = self.dated_ranking.ranking
            version = receipt.decisions[0].view_version if receipt.decisions else known_version
            _check_version(version, known_version)
            if (version, receipt.offers_revision) != (ranking.view_version, ranking.offers_revision):
                _check_version(self._refresh_ranking(connection).view_version, version)

        try:
            receipt = self._channel.request_decisions(checkout, check_reply)
        except AgentError as error:
            self.error = str(error)
            return None
        return None if receipt is None else receipt.decisions

    def synchronize_agent(self, timeout_s: float = BACKGROUND_TIMEOUT_S, *, may_send_reports: bool = True) -> float:
        """Refresh the ranking if that is due, send one batch, and return the seconds until more is due."""
        start_s = read_uptime_s()
        self._queue.collect_reports()
        try:
            if start_s >= self._next_refresh_s:
                self._next_refresh_s = start_s + REFRESH_INTERVAL_S
                self._queue.confirm_deliveries(self._refresh_ranking(self._get_connection(timeout_s)).save_progress)
                self._renew_channel(timeout_s)
            if may_send_reports and self._queue and self._connection is not None:
                self._send_batch(self._get_connection(timeout_s))
        except Exception as error:  # Whatever the cause, the connections' state is unknown.
            self.error = str(error) if isinstance(error, AgentError) else f"internal error: {error!r}"
            self._next_refresh_s, self._batch_report_count = start_s + REFRESH_INTERVAL_S, MIN_BATCH_REPORT_COUNT
            self.close_connections()
            self._queue.requeue_unconfirmable()
        return 0.0 if self._queue and self._connection is not None else self._next_refresh_s - read_uptime_s()

    def flush_reports(self, end_s: float, needs_confirmation: Callable[[], bool]) -> None:
        """Until the uptime `end_s` or the first failure, deliver the reports, and tell the agent to expect no more."""
        while read_uptime_s() < end_s:
            if self._connection is None or not self._queue:
                self._next_refresh_s = 0.0
            self.synchronize_agent()
            if self._connection is None:
                return
            if self._queue:
                continue
            if not needs_confirmation() or self.dated_ranking.ranking.storage_error is not None:
                with suppress(AgentError):  # The agent then waits for this terminal, for a limited time.
                    connection = self._get_connection(BACKGROUND_TIMEOUT_S)
                    self._endpoint.send_request(connection, api.DEPARTURES_PATH, {}, dict, self._headers)
                return
            time.sleep(CONFIRMATION_POLL_INTERVAL_S)

    def close_connections(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None
        self._channel.close_connection()

    def _renew_channel(self, timeout_s: float) -> None:
        """Reports need no lasting connection, so they continue without one for decisions."""
        try:
            self._channel.renew_connection(timeout_s)
            self.error = None
        except AgentError as error:
            self.error = str(error)

    def _send_batch(self, connection: HTTPConnection) -> None:
        start_s, (reports, end_number) = read_uptime_s(), self._queue.get_batch(self._batch_report_count)
        reply = self._endpoint.send_request(connection, api.REPORTS_PATH, api.Reports(reports), api.ReportsReply)
        self._queue.mark_sent(end_number, reply.save_progress)
        if read_uptime_s() - start_s > TARGET_BATCH_DURATION_S:
            self._batch_report_count = max(MIN_BATCH_REPORT_COUNT, len(reports) // 2)
        elif len(reports) == self._batch_report_count:
            self._batch_report_count = min(api.MAX_REPORT_COUNT, 2 * len(reports))

    def _get_connection(self, timeout_s: float) -> HTTPConnection:
        """Open one if there is none, or if the last reply had `Connection: close`."""
        if self._connection is None or self._connection.sock is None:
            self._connection = self._endpoint.open_connection(timeout_s)
        self._connection.sock.settimeout(timeout_s)
        return self._connection

    def _refresh_ranking(self, connection: HTTPConnection) -> api.Ranking:
        start_s, known_version = read_uptime_s(), self.dated_ranking.ranking.view_version
        ranking = self._endpoint.send_request(connection, api.RANKING_PATH, None, api.Ranking, self._headers)
        _check_version(ranking.view_version, known_version)
        with self._ranking_lock:
            previous = self.dated_ranking.ranking
            if not ranking.is_older_than(previous):  # A checkout's refresh can overtake the regular one.
                self.dated_ranking = DatedRanking(ranking, start_s)
        if not ranking.has_same_revision(previous):
            self._on_new_offers()
        return ranking


def _check_version(version: ViewVersion | None, known_version: ViewVersion | None) -> None:
    if (version or ()) < (known_version or ()):
        raise AgentError(
            f"the agent's view {version} is older than the terminal's {known_version}, so the terminal decides alone; "
            "for a new chain, delete state_path and restart the terminal"
        )
