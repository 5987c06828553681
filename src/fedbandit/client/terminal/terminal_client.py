"""A checkout terminal's client of the agent.

Invariants:
- Only the network and report threads connect, and only the storage thread writes. No thread waits for another.
- A checkout waits at most `timeout_s` for the agent's connection, and as long again for its reply and for the disk.
- No decision reports a newer version than the saved ranking's, with which the terminal would restart.
"""

import functools
import hashlib
import ipaddress
import itertools
import math
import os
import secrets
import socket
import threading
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import Self

import msgspec

from fedbandit.client.agent import api
from fedbandit.client.arguments import (
    JSON_ENCODER,
    Checkout,
    ClosedError,
    check_checkout,
    check_offer_count,
    check_outcome,
    get_match_level,
)
from fedbandit.client.coupons.coupon_codes import DECISION_ID_PATTERN, Coupon
from fedbandit.client.decisions.offline_decisions import format_decision_id, generate_id_stems
from fedbandit.client.offers.blocklist import Blocklist
from fedbandit.client.process_hooks import ProcessHooks, check_monkey_patches
from fedbandit.client.results import Decision, OutcomeResult, filter_receipt
from fedbandit.client.terminal.agent_link import AgentLink
from fedbandit.client.terminal.background_task import BackgroundTask
from fedbandit.client.terminal.connection import DEFAULT_URL, AgentEndpoint
from fedbandit.client.terminal.dated_ranking import DatedRanking
from fedbandit.client.terminal.report_queue import ReportQueue
from fedbandit.client.terminal.report_sender import ReportSender
from fedbandit.client.terminal.terminal_state import EMPTY_RANKING, TerminalStateFile
from fedbandit.protocol.clock import read_uptime_s
from fedbandit.protocol.errors import ConfigurationError, StorageError
from fedbandit.protocol.limits import MAX_ID_LENGTH, MAX_OFFER_COUNT

DEFAULT_TIMEOUT_S = 0.05
FIRST_ATTEMPT_TIMEOUT_S = 1.0
SAVE_INTERVAL_S = 0.5
BLOCKLIST_INTERVAL_S = 0.5
DISK_STALL_TIMEOUT_S = 5.0
NETWORK_STALL_TIMEOUT_S = 30.0
FLUSH_TIMEOUT_S = 8.0
NETWORK_CLOSE_TIMEOUT_S = 10.0
STORAGE_CLOSE_TIMEOUT_S = 30.0
MAX_ELIGIBLE_BYTES = api.MAX_BODY_BYTES * 7 // 8
MAX_LISTED_BYTES = api.MAX_BODY_BYTES * 15 // 16
"""Of the eligible offers together with the match levels."""
MAX_SENT_KEY_LENGTH = 10_000
"""It fits in the rest of a request. A longer key, or one that is not valid Unicode, is sent as its digest."""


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
                the agent runs on this machine, and this process may enter the agent's state directory.
            ca_path: The certificates that an https `url` must match.
        """
        check_monkey_patches()
        self._endpoint = AgentEndpoint(url, token, ca_path)
        if not timeout_s > 0:
            raise ConfigurationError(f"timeout_s must be positive, not {timeout_s}")
        self._timeout_s = timeout_s
        self._state_file = None if state_path is None else TerminalStateFile(Path(state_path))
        saved = EMPTY_RANKING if self._state_file is None else self._state_file.ranking
        self._terminal_id = saved.terminal_id or secrets.token_hex(12)
        self._queue = ReportQueue(0, ()) if self._state_file is None else self._state_file.queue
        self._blocklist = None if blocklist_path is None else Blocklist(Path(blocklist_path))
        self._blocked_ids: frozenset[str] | None = None
        self._unread_blocklist_error: str | None = None
        self._id_lock = threading.Lock()
        self._get_id_stems = functools.cache(generate_id_stems)
        self._awaited_save = (saved.ranking, 0.0)
        """A ranking, and the uptime until which decisions wait for it to be saved."""
        self._is_closed = False
        ranking = DatedRanking.restore_ranking(saved)
        is_id_saved = self._state_file is not None and self._state_file.error is None
        sent_id = f"saved-{self._terminal_id}" if is_id_saved else self._terminal_id
        self._link = AgentLink(self._endpoint, sent_id, ranking, self._queue, timeout_s, self._wake_tasks)
        close_file = None if self._state_file is None else self._state_file.close
        self._storage_task = BackgroundTask("terminal-storage", self._save_state, DISK_STALL_TIMEOUT_S, close_file)
        self._blocklist_task = BackgroundTask("terminal-blocklist", self._reload_blocklist, DISK_STALL_TIMEOUT_S)
        self._network_task = BackgroundTask(
            "terminal-network", self._synchronize_agent, NETWORK_STALL_TIMEOUT_S, self._link.send_departure
        )
        self._sender = ReportSender(self._endpoint, self._queue)
        self._report_task = BackgroundTask(
            "terminal-reports", self._send_reports, NETWORK_STALL_TIMEOUT_S, self._flush_reports
        )
        self._link.synchronize_agent(FIRST_ATTEMPT_TIMEOUT_S)
        self._save_state()
        for task in (self._storage_task, self._blocklist_task, self._network_task, self._report_task):
            task.start_thread()
        self._blocklist_task.wait_for_step(DISK_STALL_TIMEOUT_S)
        self._process = ProcessHooks()
        self._process.close_at_exit(self.close)

    def select_offer(
        self,
        eligible_offer_ids: Collection[str] | None = None,
        customer_key: str | None = None,
        *,
        match_levels: Mapping[str, int] | None = None,
        is_private: bool = False,
    ) -> Decision:
        self._check_open()
        checkout = check_checkout(eligible_offer_ids, customer_key, is_private, None, match_levels)
        return self._decide_checkout(checkout, None)[0]

    def select_offers(
        self,
        count: int,
        eligible_offer_ids: Collection[str] | None = None,
        customer_key: str | None = None,
        *,
        match_levels: Mapping[str, int] | None = None,
        is_private: bool = False,
    ) -> list[Decision]:
        self._check_open()
        checkout = check_checkout(eligible_offer_ids, customer_key, is_private, None, match_levels)
        decisions = self._decide_checkout(checkout, check_offer_count(count))
        return filter_receipt(decisions)

    def record_outcome(self, decision_id: str | None, redeemed: bool) -> OutcomeResult | None:
        """Queue the outcome, which is sent as soon as the agent can be reached. `decision_id` may be a coupon code.

        Returns `FOREIGN` for another store's coupon, `UNKNOWN` for a mistyped code or None, and otherwise None.
        """
        self._check_open()
        check_outcome(decision_id, redeemed)
        if decision_id is None:
            return OutcomeResult.UNKNOWN
        decision_id, store_tag = decision_id.strip(), self._link.dated_ranking.ranking.store_tag
        coupon, is_valid = Coupon.parse_reference(decision_id), _is_valid_id(decision_id, api.MAX_DECISION_ID_LENGTH)
        if coupon is None and not (is_valid and DECISION_ID_PATTERN.fullmatch(decision_id)):
            return OutcomeResult.UNKNOWN
        if coupon is not None and not is_valid:
            decision_id = coupon.code
        time_s = self._link.dated_ranking.estimate_time_s()
        self._queue.add_report(api.Report(str(decision_id), bool(redeemed), time_s))
        self._check_open()  # A concurrent `close` may have missed the report.
        if self._link.is_connected:
            self._report_task.request_step()
        return None if coupon is None or store_tag in (None, coupon.store_tag) else OutcomeResult.FOREIGN

    def get_status(self) -> TerminalStatus:
        self._process.check_owner()
        dropped_count, agent_error = self._queue.dropped_count, self._link.dated_ranking.ranking.storage_error
        errors = (
            self._link.error or self._sender.error or (agent_error and f"the agent cannot save reports: {agent_error}"),
            *(task.error for task in (self._network_task, self._report_task, self._storage_task, self._blocklist_task)),
            None if self._state_file is None else self._state_file.error,
            self._unread_blocklist_error if self._blocklist is None else self._blocklist.error,
            f"the full queue has dropped {dropped_count} reports" if dropped_count else None,
        )
        last_error = "; ".join(filter(None, errors)) or None
        return TerminalStatus(self._link.is_connected, len(self._queue), last_error)

    def close(self) -> None:
        """Make one last attempt to send the queued reports, and save the rest, or raise `StorageError`."""
        if self._is_closed or self._process.is_inherited:
            return
        self._is_closed = True
        self._process.cancel_exit_hook()
        if self._state_file is not None:
            self._state_file.is_closing = True
        self._storage_task.request_step()
        end_s = read_uptime_s() + NETWORK_CLOSE_TIMEOUT_S
        self._network_task.stop_thread(0.0)  # The departure must not wait for the reports.
        for task in (self._report_task, self._network_task):
            task.stop_thread(end_s - read_uptime_s())
        self._blocklist_task.stop_thread(0.0)
        has_storage_ended = self._storage_task.stop_thread(STORAGE_CLOSE_TIMEOUT_S)
        if not (lost_count := self._queue.unwritten_count):
            return
        if self._state_file is None:
            error: str | None = "the agent has not confirmed them, and state_path is None"
        elif has_storage_ended:
            error = self._state_file.error or self._storage_task.error
        else:
            error = f"no write within {STORAGE_CLOSE_TIMEOUT_S:.0f} s"
        if error is not None:
            raise StorageError(f"up to {lost_count} reports are lost: {error}")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error_info: object) -> None:
        self.close()

    def _check_open(self) -> None:
        self._process.check_owner()
        if self._is_closed:
            raise ClosedError

    def _build_request(self, checkout: Checkout, count: int | None) -> api.Checkout:
        """A refused request would make the checkout count depend on eligibility or on match levels."""
        offer_ids, levels = checkout.eligible_offer_ids, checkout.match_levels
        if offer_ids is not None:
            offer_ids = self._list_valid_ids(offer_ids, MAX_ELIGIBLE_BYTES, len(","))
        if levels is not None:
            max_bytes = MAX_LISTED_BYTES - len(JSON_ENCODER.encode(offer_ids))
            levels = {str(each): levels[each] for each in self._list_valid_ids(levels, max_bytes, len(":0,"))}
        if (key := checkout.customer_key) is not None and not _is_valid_id(key, MAX_SENT_KEY_LENGTH):
            key = f"sha256:{hashlib.sha256(key.encode('utf-16-le', 'surrogatepass')).hexdigest()}"
        fields = (offer_ids, key, bool(checkout.is_private), levels)
        return api.Checkout(*fields) if count is None else api.ReceiptCheckout(*fields, count=count)

    def _list_valid_ids(self, offer_ids: Iterable[str], max_bytes: int, added_bytes: int) -> list[str]:
        """Return as many as fit in `max_bytes` of JSON with `added_bytes` each. Unknown IDs are dropped first."""
        valid_ids = [each for each in offer_ids if _is_valid_id(each, MAX_ID_LENGTH)]
        if len(valid_ids) * (api.MAX_ENCODED_ID_BYTES + added_bytes) <= max_bytes:
            return valid_ids
        ranking = self._link.dated_ranking.ranking
        known_ids = {*(offer.offer_id for offer in ranking.offers), *ranking.capped_offer_ids}
        valid_ids = sorted(valid_ids, key=lambda each: each not in known_ids)[:MAX_OFFER_COUNT]
        byte_counts = itertools.accumulate(len(JSON_ENCODER.encode(each)) + added_bytes for each in valid_ids)
        return valid_ids[: sum(byte_count <= max_bytes for byte_count in byte_counts)]

    def _decide_checkout(self, checkout: Checkout, count: int | None) -> list[Decision]:
        """`count` is None for a single decision."""
        request = self._build_request(checkout, count)
        end_s = read_uptime_s() + self._timeout_s
        if (decisions := self._link.request_decisions(request)) is None:
            decisions = self._select_from_ranking(count or 1, checkout)
        if (saved := self._wait_for_saved_ranking(end_s)) is None:
            return decisions
        return [
            msgspec.structs.replace(each, view_version=saved.view_version)
            if (each.view_version or ()) > (saved.view_version or ())
            else each
            for each in decisions
        ]

    def _wait_for_saved_ranking(self, end_s: float) -> api.Ranking | None:
        """Return the ranking with which the terminal would restart. Each revision is awaited once, until `end_s`."""
        if (file := self._state_file) is None:
            return None
        ranking = self._link.dated_ranking.ranking
        if not ranking.has_same_revision(file.ranking.ranking) and file.error is None:
            if not ranking.has_same_revision(self._awaited_save[0]):
                self._awaited_save = (ranking, end_s)
            if (remaining_s := min(end_s, self._awaited_save[1]) - read_uptime_s()) > 0:
                self._storage_task.wait_for_step(remaining_s)
        return None if file.ranking is EMPTY_RANKING else file.ranking.ranking

    def _select_from_ranking(self, count: int, checkout: Checkout) -> list[Decision]:
        """Return up to `count` decisions, or one without an offer."""
        dated_ranking, eligible_offer_ids = self._link.dated_ranking, checkout.eligible_offer_ids
        ranking, (age_s, is_lower_bound) = dated_ranking.ranking, dated_ranking.measure_age()
        view_age_s = None if ranking.view_age_s is None else ranking.view_age_s + age_s
        active_ids = []
        if self._blocked_ids is not None and self._blocklist_task.error is None:  # An unread list may name any offer.
            active_ids = ranking.list_active_ids(math.inf if is_lower_bound else age_s, self._blocked_ids)
        if (levels := checkout.match_levels) is not None:
            active_ids = ranking.sort_by_levels(active_ids, levels)
        offer_ids = (each for each in active_ids if eligible_offer_ids is None or each in eligible_offer_ids)
        decisions = []
        for offer_id in itertools.islice(offer_ids, count):
            with self._id_lock:
                stem = next(self._get_id_stems(ranking.store_tag))
            decision_id = format_decision_id(stem, offer_id, get_match_level(levels, offer_id))
            self._queue.add_report(api.Report(decision_id, None, dated_ranking.estimate_time_s()))
            payload = (ranking.payloads or {}).get(offer_id)
            decisions.append(Decision(decision_id, offer_id, ranking.view_version, view_age_s, payload))
        return decisions or [Decision(None, None, ranking.view_version, view_age_s, None, ranking.uses_existing_system)]

    def _wake_tasks(self) -> None:
        self._storage_task.request_step()
        self._blocklist_task.request_step()

    def _synchronize_agent(self) -> float:
        return 0.0 if self._is_closed else self._link.synchronize_agent()

    def _send_reports(self) -> float:
        return 0.0 if self._is_closed else self._sender.send_reports()

    def _flush_reports(self) -> None:
        def needs_confirmation() -> bool:
            is_unsaved = self._state_file is None or self._state_file.error is not None
            can_agent_save = self._link.dated_ranking.ranking.storage_error is None
            return is_unsaved and can_agent_save and self._queue.unwritten_count > 0

        self._sender.flush_reports(read_uptime_s() + FLUSH_TIMEOUT_S, needs_confirmation)

    def _save_state(self) -> float:
        if self._state_file is not None:
            self._state_file.save_state(self._link.dated_ranking.build_record(self._terminal_id))
        return SAVE_INTERVAL_S

    def _reload_blocklist(self) -> float:
        ranking = self._link.dated_ranking.ranking
        if (
            self._blocklist is None
            and ranking.blocklist_path is not None
            and (ranking.is_local or _is_local_host(self._endpoint.host))
        ):
            path = Path(ranking.blocklist_path)
            error = _find_access_error(path.parent)
            self._blocklist = None if error else Blocklist(path)
            self._unread_blocklist_error = None
            if isinstance(error, PermissionError):
                self._unread_blocklist_error = (
                    f"this user may not read {path}, so offline decisions ignore it; "
                    "make it a symbolic link to a readable file, and pass that file as blocklist_path"
                )
        if self._blocklist is None:
            self._blocked_ids = frozenset()
        else:
            self._blocklist.reload_file()
            self._blocked_ids = self._blocklist.match_offers([offer.offer_id for offer in ranking.all_offers])[0]
        return BLOCKLIST_INTERVAL_S


def _is_local_host(host: str) -> bool:
    """It resolves no name, because an offline terminal cannot rely on DNS. Only a local address can be bound."""
    if api.is_loopback_host(host) or host == socket.gethostname().lower():
        return True
    try:
        with socket.socket(socket.AF_INET if ipaddress.ip_address(host).version == 4 else socket.AF_INET6) as stream:
            stream.bind((host, 0))
    except (OSError, ValueError):
        return False
    return True


def _find_access_error(directory: Path) -> OSError | None:
    """Return the error if `directory` is missing or forbidden. After an I/O error, it may still hold a blocklist."""
    try:
        os.stat(f"{directory}/.")
    except OSError as error:
        return error if isinstance(error, FileNotFoundError | NotADirectoryError | PermissionError) else None
    return None


def _is_valid_id(identifier: object, max_length: int) -> bool:
    if not isinstance(identifier, str) or len(identifier) > max_length:
        return False
    try:  # It runs for each eligible offer, and `suppress` would take most of its time.
        identifier.encode()
    except UnicodeEncodeError:
        return False
    return True
