"""A terminal's connection for decisions.

Invariants:
- A checkout uses only a connection that is already open, and after one failure none until the agent has answered again.
- A checkout that was sent and not returned is withdrawn, because the agent may decide it all the same.
"""

import secrets
import threading
from collections.abc import Callable
from http.client import HTTPConnection

from fedbandit.client.agent import api
from fedbandit.client.terminal.connection import AgentEndpoint, AgentError
from fedbandit.client.terminal.deadline import DeadlineSocket
from fedbandit.client.terminal.report_queue import ReportQueue
from fedbandit.protocol.clock import read_uptime_s

LOCK_TIMEOUT_S = 1.0
"""For other threads than a checkout's. A signal handler that closes the terminal can interrupt the lock's holder."""


class DecisionChannel:
    """Thread-safe."""

    def __init__(self, endpoint: AgentEndpoint, queue: ReportQueue, timeout_s: float) -> None:
        self._endpoint, self._queue, self._timeout_s = endpoint, queue, timeout_s
        self._lock = threading.Lock()
        self._connection: HTTPConnection | None = None
        self._last_use_s = 0.0
        self._stream_id, self._checkout_count = secrets.token_hex(12), 0

    @property
    def is_connected(self) -> bool:
        return self._connection is not None

    def request_decisions(
        self, checkout: api.Checkout, check_reply: Callable[[api.Receipt, HTTPConnection], None]
    ) -> api.Receipt | None:
        """Return None without a usable connection. If `check_reply` or the request raises, the connection is closed."""
        if self._connection is None or not self._lock.acquire(timeout=self._timeout_s):
            return None
        try:
            return None if self._connection is None else self._send_checkout(self._connection, checkout, check_reply)
        except BaseException:
            self._replace_connection(None)
            raise
        finally:
            self._lock.release()

    def renew_connection(self, timeout_s: float) -> None:
        """Open the connection if there is none, or before the agent closes it as idle."""
        if self._connection is not None and read_uptime_s() - self._last_use_s < api.IDLE_TIMEOUT_S / 2:
            return
        connection = self._endpoint.open_connection(timeout_s)
        self._endpoint.send_request(connection, api.STATUS_PATH, None, dict)  # The agent closes a silent connection.
        if connection.sock is None:
            raise AgentError("the reply has the header `Connection: close`, and decisions need an open connection")
        if not self._try_replace_connection(connection):
            connection.close()

    def close_connection(self) -> None:
        self._try_replace_connection(None)

    def _send_checkout(
        self,
        connection: HTTPConnection,
        checkout: api.Checkout,
        check_reply: Callable[[api.Receipt, HTTPConnection], None],
    ) -> api.Receipt:
        if connection.sock is None:
            raise AgentError("the agent has closed the connection")
        self._last_use_s, self._checkout_count = read_uptime_s(), self._checkout_count + 1
        checkout_id = f"c{self._stream_id}-{self._checkout_count}"
        headers = {api.CHECKOUT_ID_HEADER: checkout_id}
        try:
            with DeadlineSocket(connection, self._timeout_s):
                if isinstance(checkout, api.ReceiptCheckout):
                    receipt = self._endpoint.send_request(connection, api.RECEIPTS_PATH, checkout, api.Receipt, headers)
                else:
                    reply = self._endpoint.send_request(
                        connection, api.DECISIONS_PATH, checkout, api.DecisionReply, headers
                    )
                    receipt = reply.convert_to_receipt()
                check_reply(receipt, connection)
        except BaseException:
            self._queue.add_report(api.Report(checkout_id))
            self._stream_id = secrets.token_hex(12)
            raise
        return receipt

    def _try_replace_connection(self, connection: HTTPConnection | None) -> bool:
        if not self._lock.acquire(timeout=LOCK_TIMEOUT_S):
            return False
        try:
            self._replace_connection(connection)
        finally:
            self._lock.release()
        return True

    def _replace_connection(self, connection: HTTPConnection | None) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection, self._last_use_s = connection, read_uptime_s()
