"""A checkout terminal's client of the agent.

Invariants:
- Only the network thread connects. `select_offer` uses a connection that is already open, for at most `timeout_s`
  without a reply, and after one failure it does not use the network until the agent has answered again.
- The storage thread never waits for the network.
- The ranking is at least as new as every decision that was returned, and its version never decreases.
"""

import functools
import http.client
import itertools
import logging
import math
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
from fedbandit.client.arguments import JSON_ENCODER, ClosedError, check_checkout, check_offer_count, check_outcome
from fedbandit.client.blocklist import Blocklist
from fedbandit.client.coupon_codes import DECISION_ID_PATTERN, Coupon
from fedbandit.client.offline_decisions import generate_id_stems
from fedbandit.client.process_hooks import ProcessHooks
from fedbandit.client.results import Decision, OutcomeResult
from fedbandit.protocol.clock import read_uptime_s
from fedbandit.protocol.errors import ConfigurationError, InputError, StorageError
from fedbandit.protocol.limits import MAX_ID_LENGTH, MAX_OFFER_COUNT
from fedbandit.protocol.view import ViewVersion

T = TypeVar("T")
DecisionsT = TypeVar("DecisionsT", Decision, api.Receipt)

logger = logging.getLogger(__name__)

DEFAULT_TIMEOUT_S = 0.05
REFRESH_INTERVAL_S = 1.0
SAVE_INTERVAL_S = 0.5
CONFIRMATION_TIMEOUT_S = 3.0
CONFIRMATION_POLL_INTERVAL_S = 0.1
NETWORK_CLOSE_TIMEOUT_S = 10.0
STORAGE_CLOSE_TIMEOUT_S = 30.0
MAX_ELIGIBLE_BYTES = api.MAX_BODY_BYTES * 7 // 8
_MAX_ENCODED_ID_BYTES = 6 * MAX_ID_LENGTH + 3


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
        self._id_lock, self._ranking_lock = threading.Lock(), threading.Lock()
        self._storage_thread_error: str | None = None
        self._get_id_stems = functools.cache(generate_id_stems)
        self._last_error: str | None = None
        self._is_closed = False
        self._wake_event, self._network_end_event = threading.Event(), threading.Event()
        self._synchronize_agent()
        self._reload_blocklist()
        self._network_thread = threading.Thread(
            target=self._run_network, name="fedbandit-terminal-network", daemon=True
        )
        self._network_thread.start()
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
        checkout = api.Checkout(self._list_valid_ids(eligible_offer_ids), customer_key, bool(is_private))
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
        offer_ids, count = self._list_valid_ids(eligible_offer_ids), check_offer_count(count)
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
        if coupon is None and not DECISION_ID_PATTERN.fullmatch(decision_id):
            return OutcomeResult.UNKNOWN
        self._queue.add_report(api.Report(str(decision_id), bool(redeemed)))
        if self._decision_connection is not None:
            self._wake_event.set()
        return None if coupon is None or store_tag in (None, coupon.store_tag) else OutcomeResult.FOREIGN

    def get_status(self) -> TerminalStatus:
        self._process.check_owner()
        dropped_count, agent_error = self._queue.dropped_count, self._ranking[0].storage_error
        errors = (
            self._last_error or (agent_error and f"the agent cannot save reports: {agent_error}"),
            self._storage_thread_error,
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
        self._network_thread.join(NETWORK_CLOSE_TIMEOUT_S)
        self._network_end_event.set()
        self._storage_thread.join(STORAGE_CLOSE_TIMEOUT_S)
        if not (lost_count := self._queue.unwritten_count):
            return
        if self._state_file is None:
            logger.error("%d reports are lost unless the agent saves them, because state_path is None", lost_count)
        elif self._storage_thread.is_alive():
            raise StorageError(f"up to {lost_count} reports are lost: no write within {STORAGE_CLOSE_TIMEOUT_S:.0f} s")
        elif error := self._state_file.error or self._storage_thread_error:
            raise StorageError(f"up to {lost_count} reports are lost: {error}")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error_info: object) -> None:
        self.close()

    def _check_open(self) -> None:
        self._process.check_owner()
        if self._is_closed:
            raise ClosedError

    def _list_valid_ids(self, offer_ids: Collection[str] | None) -> list[str] | None:
        """A refused request would make the checkout count depend on eligibility. Unranked IDs are dropped first."""
        if offer_ids is None:
            return None
        valid_ids = [each for each in offer_ids if _is_valid_id(each, MAX_ID_LENGTH)]
        if len(valid_ids) * _MAX_ENCODED_ID_BYTES <= MAX_ELIGIBLE_BYTES:
            return valid_ids
        ranked_ids = {offer.offer_id for offer in self._ranking[0].offers}
        valid_ids = sorted(valid_ids, key=lambda each: each not in ranked_ids)[:MAX_OFFER_COUNT]
        byte_counts = itertools.accumulate(len(JSON_ENCODER.encode(each)) + 1 for each in valid_ids)
        return valid_ids[: sum(byte_count <= MAX_ELIGIBLE_BYTES for byte_count in byte_counts)]

    def _request_decision(self, path: str, checkout: api.Checkout, reply_type: type[DecisionsT]) -> DecisionsT | None:
        if self._decision_connection is not None and self._lock.acquire(timeout=self._timeout_s):
            try:
                if (connection := self._decision_connection) is not None:
                    self._last_use_s = read_uptime_s()
                    known_version = self._ranking[0].view_version
                    reply = self._endpoint.send_request(connection, path, checkout, reply_type)
                    for decision in [reply] if isinstance(reply, Decision) else reply.decisions[:1]:
                        _check_version(decision.view_version, known_version)
                        if decision.view_version != known_version:
                            _check_version(self._refresh_ranking(connection).view_version, decision.view_version)
                    return reply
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
        is_last_pass = False
        while not is_last_pass:
            self._wake_event.wait(max(0.0, self._next_refresh_s - read_uptime_s()))
            self._wake_event.clear()
            is_last_pass = self._is_closed
            self._synchronize_agent()
        if self._state_file is None or self._state_file.error is not None:
            self._wait_for_confirmation()
        self._disconnect_agent()

    def _wait_for_confirmation(self) -> None:
        end_s = read_uptime_s() + CONFIRMATION_TIMEOUT_S
        while self._queue.unwritten_count and self._background_connection is not None and read_uptime_s() < end_s:
            time.sleep(CONFIRMATION_POLL_INTERVAL_S)
            self._next_refresh_s = 0.0
            self._synchronize_agent()

    def _run_storage(self) -> None:
        is_last_pass = False
        while not is_last_pass:
            is_last_pass = self._network_end_event.wait(SAVE_INTERVAL_S)
            try:
                if self._state_file is not None:
                    ranking, requested_s = self._ranking
                    self._state_file.save_state(SavedRanking(ranking, time.time() - (read_uptime_s() - requested_s)))
                self._storage_thread_error = None
                if not is_last_pass:
                    self._reload_blocklist()
            except Exception as error:  # The thread must survive, or no later report would be saved.
                logger.exception("saving the terminal's state failed")
                self._storage_thread_error = f"internal error: {error!r}"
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
        start_s = read_uptime_s()
        try:
            if is_refresh_due := start_s >= self._next_refresh_s:
                self._next_refresh_s = start_s + REFRESH_INTERVAL_S
                self._queue.confirm_deliveries(self._refresh_ranking(self._get_background_connection()).save_progress)
            # A busy terminal's queue is never empty, so later reports wait for the next pass.
            for _ in range(math.ceil(len(self._queue) / api.MAX_REPORT_COUNT)):
                (reports, end_number), connection = self._queue.get_batch(), self._get_background_connection()
                reply = self._endpoint.send_request(
                    connection, api.REPORTS_PATH, api.Reports(reports), api.ReportsReply
                )
                self._queue.mark_sent(end_number, reply.save_progress)
            if is_refresh_due:
                self._renew_connection()
                self._last_error = None
        except Exception as error:  # The thread must survive, or the terminal would never reconnect.
            self._last_error = str(error) if isinstance(error, AgentError) else f"internal error: {error!r}"
            self._next_refresh_s = start_s + REFRESH_INTERVAL_S
            self._disconnect_agent()
            self._queue.requeue_retained()

    def _get_background_connection(self) -> http.client.HTTPConnection:
        """Open one if there is none, or if the last reply had `Connection: close`."""
        if self._background_connection is None or self._background_connection.sock is None:
            self._background_connection = self._endpoint.open_connection()
        return self._background_connection

    def _refresh_ranking(self, connection: http.client.HTTPConnection) -> api.Ranking:
        start_s, previous = read_uptime_s(), self._ranking[0]
        ranking = self._endpoint.send_request(connection, api.RANKING_PATH, None, api.Ranking)
        _check_version(ranking.view_version, previous.view_version)
        with self._ranking_lock:
            if (ranking.view_version or ()) >= (self._ranking[0].view_version or ()):
                self._ranking = (ranking, start_s)
        return ranking

    def _renew_connection(self) -> None:
        """Open the connection for decisions if there is none, or before the agent closes it as idle."""
        if self._decision_connection is not None and read_uptime_s() - self._last_use_s < api.IDLE_TIMEOUT_S / 2:
            return
        connection = self._endpoint.open_connection()
        self._endpoint.send_request(connection, api.STATUS_PATH, None, dict)  # The agent closes a silent connection.
        if connection.sock is None:
            raise AgentError("the reply has the header `Connection: close`, and decisions need an open connection")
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


def _check_version(version: ViewVersion | None, known_version: ViewVersion | None) -> None:
    if (version or ()) < (known_version or ()):
        raise AgentError(
            f"the agent's view {version} is older than the terminal's {known_version}, so the terminal decides alone; "
            "for a new chain, delete state_path and restart the terminal"
        )


def _is_valid_id(identifier: object, max_length: int) -> bool:
    if isinstance(identifier, str) and len(identifier) <= max_length:
        with suppress(UnicodeEncodeError):
            identifier.encode()
            return True
    return False
