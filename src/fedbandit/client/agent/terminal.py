"""A checkout terminal's client of the agent.

Invariants:
- Only the network thread connects. `select_offer` uses a connection that is already open, for at most `timeout_s`
  without a reply, and after one failure it does not use the network until the agent has answered again.
- The storage thread never waits for the network.
"""

import functools
import http.client
import itertools
import logging
import os
import threading
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import Self, TypeVar

import msgspec

from fedbandit.client.agent import api
from fedbandit.client.agent.connection import DEFAULT_URL, AgentEndpoint, AgentError
from fedbandit.client.agent.report_queue import ReportQueue
from fedbandit.client.agent.terminal_state import EMPTY_RANKING, SavedRanking, TerminalStateFile
from fedbandit.client.arguments import ClosedError, check_checkout, check_offer_count, check_outcome
from fedbandit.client.blocklist import Blocklist
from fedbandit.client.coupon_codes import Coupon
from fedbandit.client.offline_decisions import generate_id_stems
from fedbandit.client.process_hooks import ProcessHooks
from fedbandit.client.results import Decision, OutcomeResult
from fedbandit.protocol.clock import read_uptime_s
from fedbandit.protocol.errors import ConfigurationError, InputError, StorageError
from fedbandit.protocol.limits import MAX_ID_LENGTH

T = TypeVar("T")

logger = logging.getLogger(__name__)

DEFAULT_TIMEOUT_S = 0.05
REFRESH_INTERVAL_S = 1.0
SAVE_INTERVAL_S = 0.5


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
        blocklist_path: str | os.PathLike[str] | None = None,
        token: str | None = None,
        ca_path: str | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        """Wait for one attempt to reach the agent.

        Args:
            state_path: A file of this terminal's own, which keeps the ranking and the queued reports across a restart.
                Without it, a terminal that starts while the agent is down has no offer to serve.
            blocklist_path: Offers to withhold while the agent is down. The default is the agent's blocklist, if
                `url` is a loopback address and this process may enter the agent's state directory.
            ca_path: The certificates that an https `url` must match.
        """
        self._endpoint = AgentEndpoint(url, token, ca_path)
        if not timeout_s > 0:
            raise ConfigurationError(f"timeout_s must be positive, not {timeout_s}")
        self._timeout_s = timeout_s
        self._lock = threading.Lock()
        """Guards `_decision_connection`."""
        self._decision_connection: http.client.HTTPConnection | None = None
        self._background_connection: http.client.HTTPConnection | None = None
        self._last_use_s = self._next_refresh_s = 0.0
        self._state_file = None if state_path is None else TerminalStateFile(Path(state_path))
        self._ranking = _restore_ranking(EMPTY_RANKING if self._state_file is None else self._state_file.ranking)
        self._queue = ReportQueue(0, ()) if self._state_file is None else self._state_file.queue
        self._blocklist = None if blocklist_path is None else Blocklist(Path(blocklist_path))
        self._blocked_ids: frozenset[str] = frozenset()
        self._id_lock = threading.Lock()
        self._get_id_stems = functools.cache(generate_id_stems)
        self._last_error: str | None = None
        self._is_closed = False
        self._wake_event, self._network_end_event = threading.Event(), threading.Event()
        self._synchronize_agent()
        self._reload_blocklist()
        threading.Thread(target=self._run_network, name="fedbandit-terminal-network", daemon=True).start()
        self._storage_thread = threading.Thread(
            target=self._run_storage, name="fedbandit-terminal-storage", daemon=True
        )
        self._storage_thread.start()
        self._process = ProcessHooks()
        self._process.close_at_exit(self.close)

    def select_offer(
        self,
        eligible_offer_ids: Collection[str] | None = None,
        customer_key: str | None = None,
        *,
        is_private: bool = False,
    ) -> Decision:
        self._check_open()
        eligible_offer_ids = check_checkout(eligible_offer_ids, customer_key, is_private)
        checkout = api.Checkout(_list_valid_ids(eligible_offer_ids), customer_key, bool(is_private))
        decision = self._request_decision(api.DECISIONS_PATH, checkout, Decision)
        return decision or self._select_from_ranking(1, eligible_offer_ids)[0]

    def select_offers(
        self,
        count: int,
        eligible_offer_ids: Collection[str] | None = None,
        customer_key: str | None = None,
        *,
        is_private: bool = False,
    ) -> list[Decision]:
        self._check_open()
        eligible_offer_ids = check_checkout(eligible_offer_ids, customer_key, is_private)
        offer_ids, count = _list_valid_ids(eligible_offer_ids), check_offer_count(count)
        checkout = api.ReceiptCheckout(offer_ids, customer_key, bool(is_private), count=count)
        receipt = self._request_decision(api.RECEIPTS_PATH, checkout, api.Receipt)
        decisions = self._select_from_ranking(count, eligible_offer_ids) if receipt is None else receipt.decisions
        return [decision for decision in decisions if decision.offer_id is not None]

    def record_outcome(self, decision_id: str | None, redeemed: bool) -> OutcomeResult | None:
        """Queue the outcome, which is sent as soon as the agent can be reached. `decision_id` may be a coupon code.

        Returns `FOREIGN` for another store's coupon, `UNKNOWN` for a mistyped code or None, and otherwise None.
        """
        self._check_open()
        check_outcome(decision_id, redeemed)
        if decision_id is None:
            return OutcomeResult.UNKNOWN
        if not _is_valid_id(decision_id, api.MAX_DECISION_ID_LENGTH):
            raise InputError(f"decision_id must be the ID of a decision, not {decision_id!r:.200}")
        coupon, store_tag = Coupon.parse_reference(decision_id), self._ranking[0].store_tag
        if coupon is None and "-" not in decision_id:
            return OutcomeResult.UNKNOWN
        self._queue.add_report(api.Report(str(decision_id), bool(redeemed)))
        if self._decision_connection is not None:
            self._wake_event.set()
        return None if coupon is None or store_tag in (None, coupon.store_tag) else OutcomeResult.FOREIGN

    def get_status(self) -> TerminalStatus:
        self._process.check_owner()
        dropped_count = self._queue.dropped_count
        errors = (
            self._last_error,
            None if self._state_file is None else self._state_file.error,
            None if self._blocklist is None else self._blocklist.error,
            f"the full queue has dropped {dropped_count} reports" if dropped_count else None,
        )
        last_error = "; ".join(filter(None, errors)) or None
        return TerminalStatus(self._decision_connection is not None, len(self._queue), last_error)

    def close(self) -> None:
        """Make one last attempt to send the queued reports, and save the rest, or raise `StorageError`."""
        if self._is_closed or self._process.is_inherited:
            return
        self._is_closed = True
        self._process.cancel_exit_hook()
        self._wake_event.set()
        self._storage_thread.join()
        if self._queue and self._state_file is None:
            logger.error("%d reports are lost, because the agent is down and state_path is None", len(self._queue))
        elif self._queue and self._state_file is not None and self._state_file.error is not None:
            raise StorageError(f"up to {len(self._queue)} reports are lost: {self._state_file.error}")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error_info: object) -> None:
        self.close()

    def _check_open(self) -> None:
        self._process.check_owner()
        if self._is_closed:
            raise ClosedError

    def _request_decision(self, path: str, checkout: api.Checkout, reply_type: type[T]) -> T | None:
        if self._decision_connection is not None and self._lock.acquire(timeout=self._timeout_s):
            try:
                if (connection := self._decision_connection) is not None:
                    self._last_use_s = read_uptime_s()
                    return self._endpoint.send_request(connection, path, checkout, reply_type)
            except AgentError as error:
                self._last_error = str(error)
                self._replace_connection(None)
            finally:
                self._lock.release()
        return None

    def _select_from_ranking(self, count: int, eligible_offer_ids: Collection[str] | None) -> list[Decision]:
        """Return up to `count` decisions, or one without an offer."""
        ranking, requested_s = self._ranking
        age_s = read_uptime_s() - requested_s
        view_age_s = None if ranking.view_age_s is None else ranking.view_age_s + age_s
        offer_ids = (
            offer.offer_id
            for offer in ranking.offers
            if (offer.ends_in_s is None or age_s < offer.ends_in_s)
            and offer.offer_id not in self._blocked_ids
            and (eligible_offer_ids is None or offer.offer_id in eligible_offer_ids)
        )
        decisions = []
        for offer_id in itertools.islice(offer_ids, count):
            with self._id_lock:
                decision_id = next(self._get_id_stems(ranking.store_tag)) + offer_id
            self._queue.add_report(api.Report(decision_id))
            decisions.append(Decision(decision_id, offer_id, ranking.view_version, view_age_s))
        return decisions or [Decision(None, None, ranking.view_version, view_age_s)]

    def _run_network(self) -> None:
        try:
            is_last_pass = False
            while not is_last_pass:
                self._wake_event.wait(max(0.0, self._next_refresh_s - read_uptime_s()))
                self._wake_event.clear()
                is_last_pass = self._is_closed
                self._synchronize_agent()
            self._disconnect_agent()
        finally:
            self._network_end_event.set()

    def _run_storage(self) -> None:
        is_last_pass = False
        while not is_last_pass:
            is_last_pass = self._network_end_event.wait(SAVE_INTERVAL_S)
            self._reload_blocklist()
            if self._state_file is not None:
                ranking, requested_s = self._ranking
                self._state_file.save_state(SavedRanking(ranking, time.time() - (read_uptime_s() - requested_s)))
        if self._state_file is not None:
            self._state_file.close()

    def _reload_blocklist(self) -> None:
        ranking = self._ranking[0]
        if self._blocklist is None and ranking.blocklist_path is not None and api.is_loopback_host(self._endpoint.host):
            path = Path(ranking.blocklist_path)
            self._blocklist = Blocklist(path) if os.access(path.parent, os.X_OK) else None
        if self._blocklist is not None:
            self._blocklist.reload_file()
            self._blocked_ids = self._blocklist.match_offers([offer.offer_id for offer in ranking.offers])[0]

    def _synchronize_agent(self) -> None:
        start_s, endpoint = read_uptime_s(), self._endpoint
        try:
            connection = self._background_connection = self._background_connection or endpoint.open_connection()
            while self._queue:
                reports, end_number = self._queue.get_batch()
                endpoint.send_request(connection, api.REPORTS_PATH, api.Reports(reports), dict)
                self._queue.mark_sent(end_number, read_uptime_s())
            if start_s >= self._next_refresh_s:
                self._next_refresh_s = start_s + REFRESH_INTERVAL_S
                self._ranking = (endpoint.send_request(connection, api.RANKING_PATH, None, api.Ranking), start_s)
                self._queue.confirm_deliveries(start_s)
                self._renew_connection()
                self._last_error = None
        except AgentError as error:
            self._last_error, self._next_refresh_s = str(error), start_s + REFRESH_INTERVAL_S
            self._disconnect_agent()
            self._queue.requeue_retained()

    def _renew_connection(self) -> None:
        """Open the connection for decisions if there is none, or before the agent closes it as idle."""
        if self._decision_connection is not None and read_uptime_s() - self._last_use_s < api.IDLE_TIMEOUT_S / 2:
            return
        connection = self._endpoint.open_connection()
        self._endpoint.send_request(connection, api.STATUS_PATH, None, dict)  # The agent closes a silent connection.
        connection.sock.settimeout(self._timeout_s)
        with self._lock:
            self._replace_connection(connection)
            self._last_use_s = read_uptime_s()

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


def _restore_ranking(saved: SavedRanking) -> tuple[api.Ranking, float]:
    """Return the ranking and the uptime of its request. If the wall clock is behind that, any offer may have ended."""
    ranking, age_s = saved.ranking, time.time() - saved.ranking_unix_time_s
    if age_s < 0:
        ranking = msgspec.structs.replace(ranking, offers=[each for each in ranking.offers if each.ends_in_s is None])
    return ranking, read_uptime_s() - max(0.0, age_s)


def _list_valid_ids(offer_ids: Collection[str] | None) -> list[str] | None:
    """A refused request would make the checkout count depend on eligibility."""
    return None if offer_ids is None else [each for each in offer_ids if _is_valid_id(each, MAX_ID_LENGTH)]


def _is_valid_id(identifier: object, max_length: int) -> bool:
    if isinstance(identifier, str) and len(identifier) <= max_length:
        with suppress(UnicodeEncodeError):
            identifier.encode()
            return True
    return False
