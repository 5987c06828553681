"""A checkout terminal's client of the agent.

Invariant: only the background thread connects. `select_offer` uses a connection that is already open, for at most
`timeout_s` without a reply, and after one failure it does not use the network until the agent has answered again.
"""

import http.client
import itertools
import os
import ssl
import threading
import time
from collections import deque
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import Self, TypeVar
from urllib.parse import urlsplit

import msgspec

from fedbandit.client.agent import api
from fedbandit.client.agent.terminal_state import EMPTY_STATE, TerminalState, TerminalStateFile
from fedbandit.client.arguments import JSON_ENCODER, ClosedError, check_checkout, check_outcome
from fedbandit.client.offline_decisions import generate_id_stems
from fedbandit.client.results import Decision
from fedbandit.protocol.errors import ConfigurationError, FedbanditError, InputError
from fedbandit.protocol.limits import MAX_ID_LENGTH

T = TypeVar("T")

DEFAULT_URL = f"http://{api.DEFAULT_HOST}:{api.DEFAULT_PORT}"
DEFAULT_TIMEOUT_S = 0.05
BACKGROUND_TIMEOUT_S = 1.0
REFRESH_INTERVAL_S = 1.0
REPORT_RETENTION_S = 3.0
"""The agent saves a report within a second. One that it took this recently is sent again after a failure."""
MAX_QUEUED_REPORT_COUNT = 200_000


class AgentError(FedbanditError):
    """The agent gave no valid answer."""


class TerminalStatus(msgspec.Struct, frozen=True):
    is_connected: bool
    queued_report_count: int
    last_error: str | None


class TerminalClient:
    """`select_offer` and `record_outcome` as in `StoreClient`, through the store's agent. Thread-safe."""

    def __init__(
        self,
        url: str = DEFAULT_URL,
        *,
        state_path: str | os.PathLike[str] | None = None,
        token: str | None = None,
        ca_path: str | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        """Wait for one attempt to reach the agent.

        Args:
            state_path: A file of this terminal's own, which keeps the ranking and the queued reports across a restart.
                Without it, a terminal that starts while the agent is down has no offer to serve.
            ca_path: The certificates that an https `url` must match.
        """
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ConfigurationError(f"url must look like {DEFAULT_URL}, not {url!r}")
        if not timeout_s > 0:
            raise ConfigurationError(f"timeout_s must be positive, not {timeout_s}")
        self._address = parts.netloc
        self._tls_context = ssl.create_default_context(cafile=ca_path) if parts.scheme == "https" else None
        self._headers = {"Content-Type": api.CONTENT_TYPE}
        if token is not None:
            self._headers["Authorization"] = f"Bearer {token.strip()}"
        self._timeout_s = timeout_s
        self._lock = threading.Lock()
        """Guards `_decision_connection`."""
        self._decision_connection: http.client.HTTPConnection | None = None
        self._background_connection: http.client.HTTPConnection | None = None
        self._last_use_s = self._next_refresh_s = 0.0
        self._state_file = None if state_path is None else TerminalStateFile(Path(state_path))
        state = EMPTY_STATE if self._state_file is None else self._state_file.state
        self._ranking = (state.ranking, time.monotonic() - max(0.0, time.time() - state.ranking_unix_time_s))
        self._queue_lock = threading.Lock()
        self._id_stems = generate_id_stems()
        self._queued_reports: deque[api.Report] = deque(state.reports, maxlen=MAX_QUEUED_REPORT_COUNT)
        self._recent_reports: deque[tuple[float, list[api.Report]]] = deque()
        self._last_error: str | None = None
        self._is_closed = False
        self._wake_event = threading.Event()
        self._synchronize_agent()
        self._thread = threading.Thread(target=self._run_background, name="fedbandit-terminal", daemon=True)
        self._thread.start()

    def select_offer(
        self, eligible_offer_ids: Collection[str] | None = None, customer_key: str | None = None
    ) -> Decision:
        if self._is_closed:
            raise ClosedError
        eligible_offer_ids = check_checkout(eligible_offer_ids, customer_key)
        offer_ids = None
        if eligible_offer_ids is not None:  # A refused request would make the checkout count depend on eligibility.
            offer_ids = [each for each in eligible_offer_ids if _is_valid_id(each, MAX_ID_LENGTH)]
        if self._decision_connection is not None and self._lock.acquire(timeout=self._timeout_s):
            try:
                if (connection := self._decision_connection) is not None:
                    self._last_use_s = time.monotonic()
                    checkout = api.Checkout(offer_ids, customer_key)
                    return self._send_request(connection, api.DECISIONS_PATH, checkout, Decision)
            except AgentError as error:
                self._last_error = str(error)
                self._replace_connection(None)
            finally:
                self._lock.release()
        return self._select_from_ranking(eligible_offer_ids)

    def record_outcome(self, decision_id: str | None, redeemed: bool) -> None:
        """Queue the outcome for the background thread, which sends it as soon as the agent can be reached."""
        if self._is_closed:
            raise ClosedError
        check_outcome(decision_id, redeemed)
        if decision_id is None:
            return
        if not _is_valid_id(decision_id, api.MAX_DECISION_ID_LENGTH):
            raise InputError(f"decision_id must be the ID of a decision, not {decision_id!r:.200}")
        with self._queue_lock:
            self._queued_reports.append(api.Report(str(decision_id), bool(redeemed)))
        if self._decision_connection is not None:
            self._wake_event.set()

    def get_status(self) -> TerminalStatus:
        storage_error = None if self._state_file is None else self._state_file.error
        last_error = "; ".join(filter(None, (self._last_error, storage_error))) or None
        return TerminalStatus(self._decision_connection is not None, len(self._queued_reports), last_error)

    def close(self) -> None:
        """Make one last attempt to send the queued reports, and save the rest."""
        self._is_closed = True
        self._wake_event.set()
        self._thread.join()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error_info: object) -> None:
        self.close()

    def _select_from_ranking(self, eligible_offer_ids: Collection[str] | None) -> Decision:
        ranking, requested_s = self._ranking
        age_s = time.monotonic() - requested_s
        view_age_s = None if ranking.view_age_s is None else ranking.view_age_s + age_s
        for offer in ranking.offers:
            is_active = offer.ends_in_s is None or age_s < offer.ends_in_s
            if is_active and (eligible_offer_ids is None or offer.offer_id in eligible_offer_ids):
                with self._queue_lock:
                    decision_id = next(self._id_stems) + offer.offer_id
                    self._queued_reports.append(api.Report(decision_id))
                return Decision(decision_id, offer.offer_id, ranking.view_version, view_age_s)
        return Decision(None, None, ranking.view_version, view_age_s)

    def _run_background(self) -> None:
        is_last_pass = False
        while not is_last_pass:
            self._wake_event.wait(max(0.0, self._next_refresh_s - time.monotonic()))
            self._wake_event.clear()
            is_last_pass = self._is_closed
            self._synchronize_agent()
            if self._state_file is not None:
                self._state_file.save_state(self._capture_state())
        self._disconnect_agent()
        if self._state_file is not None:
            self._state_file.close()

    def _capture_state(self) -> TerminalState:
        ranking, requested_s = self._ranking
        with self._queue_lock:
            return TerminalState(ranking, time.time() - (time.monotonic() - requested_s), list(self._queued_reports))

    def _synchronize_agent(self) -> None:
        start_s = time.monotonic()
        try:
            if self._background_connection is None:
                self._background_connection = self._connect_agent()
            self._send_reports(self._background_connection)
            if start_s >= self._next_refresh_s:
                self._next_refresh_s = start_s + REFRESH_INTERVAL_S
                ranking = self._send_request(self._background_connection, api.RANKING_PATH, None, api.Ranking)
                self._ranking = (ranking, start_s)
                self._renew_connection()
                self._last_error = None
        except AgentError as error:
            self._last_error, self._next_refresh_s = str(error), start_s + REFRESH_INTERVAL_S
            self._disconnect_agent()
            with self._queue_lock:
                while self._recent_reports:
                    self._queued_reports.extendleft(reversed(self._recent_reports.pop()[1]))
        else:
            while self._recent_reports and self._recent_reports[0][0] < start_s - REPORT_RETENTION_S:
                self._recent_reports.popleft()

    def _send_reports(self, connection: http.client.HTTPConnection) -> None:
        while self._queued_reports:
            with self._queue_lock:
                reports = list(itertools.islice(self._queued_reports, api.MAX_REPORT_COUNT))
            self._send_request(connection, api.REPORTS_PATH, api.Reports(reports), dict)
            self._recent_reports.append((time.monotonic(), reports))
            with self._queue_lock:
                for report in reports:
                    if self._queued_reports and self._queued_reports[0] is report:  # A full queue drops its oldest.
                        self._queued_reports.popleft()

    def _renew_connection(self) -> None:
        """Open the connection for decisions if there is none, or before the agent closes it as idle."""
        if self._decision_connection is not None and time.monotonic() - self._last_use_s < api.IDLE_TIMEOUT_S / 2:
            return
        connection = self._connect_agent()
        self._send_request(connection, api.STATUS_PATH, None, dict)  # The agent closes a connection that stays silent.
        connection.sock.settimeout(self._timeout_s)
        with self._lock:
            self._replace_connection(connection)
            self._last_use_s = time.monotonic()

    def _replace_connection(self, connection: http.client.HTTPConnection | None) -> None:
        if self._decision_connection is not None:
            self._decision_connection.close()
        self._decision_connection = connection

    def _disconnect_agent(self) -> None:
        if self._background_connection is not None:
            self._background_connection.close()
            self._background_connection = None
        with self._lock:
            self._replace_connection(None)

    def _connect_agent(self) -> http.client.HTTPConnection:
        try:
            if self._tls_context is None:
                connection = http.client.HTTPConnection(self._address, timeout=BACKGROUND_TIMEOUT_S)
            else:
                connection = http.client.HTTPSConnection(
                    self._address, timeout=BACKGROUND_TIMEOUT_S, context=self._tls_context
                )
            connection.auto_open = 0
            connection.connect()
        except (OSError, ValueError, http.client.HTTPException) as error:
            raise AgentError(f"cannot connect to the agent at {self._address}: {error}") from error
        return connection

    def _send_request(
        self, connection: http.client.HTTPConnection, path: str, message: object, reply_type: type[T]
    ) -> T:
        try:
            body = None if message is None else JSON_ENCODER.encode(message)
            connection.request("GET" if body is None else "POST", path, body, self._headers)
            response = connection.getresponse()
            reply = response.read(api.MAX_BODY_BYTES * 2)
            if response.status == http.HTTPStatus.OK:
                return msgspec.json.decode(reply, type=reply_type)
            reason = f"status {response.status}: {msgspec.json.decode(reply, type=api.ErrorReply).error}"
        except (OSError, ValueError, http.client.HTTPException, msgspec.DecodeError) as error:
            reason = str(error) or type(error).__name__
        connection.close()
        raise AgentError(f"the request to {self._address}{path} failed: {reason}")


def _is_valid_id(identifier: object, max_length: int) -> bool:
    if isinstance(identifier, str) and len(identifier) <= max_length:
        with suppress(UnicodeEncodeError):
            identifier.encode()
            return True
    return False
