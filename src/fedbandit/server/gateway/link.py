"""A gateway worker's `CoreLink`, to any replica.

Invariants:
- It uses one replica at a time, and sends every open request again to the next. Each request is idempotent.
- Tickets and reports are functions of the replicated state, so held downloads outlast the loss of a replica.
- It has no more requests at a replica than that has granted and the link carries. The others wait here, and expire.
- It leaves no replica whose responses are arriving, unless the stores have stopped waiting for them.
- It answers nothing from its own state, except with a refusal.
"""

import asyncio
import contextlib
import itertools
import logging
import random
import ssl
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import NamedTuple

from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.server.channel import Channel
from fedbandit.server.core_link import Window, divide_window
from fedbandit.server.gateway.config import ReplicaAddress
from fedbandit.server.gateway.congestion import MIN_WINDOW, CongestionWindow
from fedbandit.server.gateway.messages import (
    GRANT_INTERVAL_S,
    MAX_BATCH_BYTES,
    MAX_READY_INTERVAL_COUNT,
    PING_PATH,
    Grant,
    Hello,
    RelayedRequest,
    WorkerLoad,
)
from fedbandit.server.gateway.tcp_state import read_unacknowledged_s
from fedbandit.server.hold_messages import HoldQuery
from fedbandit.server.http import (
    EXPIRED_RESPONSE,
    HELD_RESPONSE,
    HttpRequest,
    Respond,
    Response,
    encode_final_refusal,
    encode_json_refusal,
)
from fedbandit.server.overload import MAX_CORE_QUEUE_LENGTH
from fedbandit.server.routes import HEALTH_PATH, READY_PATH, build_text_response
from fedbandit.server.shared_ranges import SharedRanges

logger = logging.getLogger(__name__)

CONNECT_TIMEOUT_S = 2.0
NEXT_ADDRESS_DELAY_S = 0.3
"""An attempt that takes longer goes on beside one to the next replica, as in RFC 8305."""
MAX_SILENT_INTERVAL_COUNT = 6
"""Intervals are counted, so that a busy or paused gateway does not leave a replica that works."""
MAX_UNREACHABLE_INTERVAL_COUNT = 2
"""Without a packet from the replica's kernel, although data is unacknowledged, which no load causes. The link then
moves if another replica answers first, so it has moved when the election ends."""
MAX_STALLED_INTERVAL_COUNT = 15
"""Without a response to any request. A replica that is cut off from its peers goes on granting for several seconds."""
MAX_TIMEOUT_FACTOR = 8
"""Each timeout doubles both counts, because every replica may be slow."""
STABLE_LINK_S = 10.0
"""After this time, the factor falls to what the link has needed, and the worker tries its preferred replica again."""
MAX_REQUEST_AGE_S = 30.0
"""A store's longest timeout."""
MAX_BACKLOG_INTERVAL_COUNT = round(MAX_REQUEST_AGE_S / GRANT_INTERVAL_S)
RETRY_DELAY_S = 0.05
OUTAGE_RETRY_DELAY_S = 0.5
MAX_OUTAGE_S = 4.0
"""Without a replica for longer than an election, the gateway refuses every request, and its stores go elsewhere."""

_UNAVAILABLE_RESPONSE = encode_final_refusal(Refusal(RefusalCode.UNAVAILABLE, "the gateway reaches no replica", 0.2))
_NOT_FOUND_RESPONSE = encode_json_refusal(Refusal(RefusalCode.NOT_FOUND, "a gateway serves only stores"))
_PING_ID = -1
_PING = RelayedRequest(PING_PATH, bytes(32), b"")


class _OpenRequest(NamedTuple):
    request: object
    respond: Respond
    arrival_s: float


class _Connection(Channel):
    """Ignores every message after `end`."""

    def __init__(self, address: ReplicaAddress, on_response: Callable[[int, Response], None]) -> None:
        super().__init__(tuple[int, Response] | Grant, self._receive_message, max_sent_bytes=MAX_BATCH_BYTES)
        self.address = address
        self.end_reason = "the connection was closed"
        self.grant = Grant(None)
        self.has_answered = asyncio.Event()
        self.silent_count = self.stalled_count = self._unreachable_count = 0
        self.is_unreachable = asyncio.Event()
        self.needed_factor = 0.0
        """The highest ratio of either count to its limit, since it was last reset."""
        self._on_response = on_response
        self._shared_ranges = SharedRanges()

    def end(self, reason: str) -> None:
        if not self.closed.is_set():
            self.end_reason = reason
            self.closed.set()
            self.close()
        self.has_answered.set()

    def count_interval(self) -> None:
        self.silent_count += 1
        is_unanswered = read_unacknowledged_s(self._transport.get_extra_info("socket")) >= GRANT_INTERVAL_S
        self._unreachable_count = self._unreachable_count + 1 if is_unanswered else 0
        if self._unreachable_count >= MAX_UNREACHABLE_INTERVAL_COUNT:
            self.is_unreachable.set()
        else:
            self.is_unreachable.clear()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.has_answered.set()

    def data_received(self, data: bytes) -> None:
        self.is_unreachable.clear()
        super().data_received(data)
        if self.has_partial_frame:  # A grant arrives whole.
            self.silent_count = self.stalled_count = 0

    def _receive_message(self, message: tuple[int, Response] | Grant) -> None:
        if self.closed.is_set():
            return
        if isinstance(message, tuple):
            if message[0] != _PING_ID:  # The replica's worker answers a ping even if its core is frozen.
                self.silent_count = self.stalled_count = 0
            self._on_response(message[0], self._shared_ranges.restore_range(message[1]))
        elif message.window is None:
            self.end(message.refusal)
        else:
            self.grant, self.silent_count = message, 0
            self.has_answered.set()


class RemoteCoreLink:
    def __init__(self, addresses: Sequence[ReplicaAddress], context: ssl.SSLContext, hello: Hello) -> None:
        """The first of `addresses` is the preferred one."""
        self.window = divide_window(1)
        self.has_started = asyncio.Event()
        """Set once every replica has been tried, or one has granted the link."""
        self._addresses, self._context, self._hello = addresses, context, hello
        self._request_ids = itertools.count()
        self._requests: dict[int, _OpenRequest] = {}
        self._unsent_ids: deque[int] = deque()
        self._held_ids: set[int] = set()
        self._connection: _Connection | None = None
        self._errors: dict[ReplicaAddress, str] = {}
        self._timeout_factor = 1
        self._is_serving = False
        self._core_cpu_s = 0.0
        self._congestion = CongestionWindow()
        self._unanswered_count = 0
        """Like `stalled_count`, but over all connections."""

    @property
    def is_stalled(self) -> bool:
        return max(self._unanswered_count, self._congestion.delay_count) > MAX_READY_INTERVAL_COUNT

    def forward(self, request: object, respond: Respond) -> None:
        if type(request) is HttpRequest:
            asyncio.get_running_loop().call_soon(respond, self._answer_route(request))
        elif self._is_serving:
            self._requests[request_id := next(self._request_ids)] = _OpenRequest(request, respond, time.monotonic())
            if type(request) is HoldQuery:  # A recall must not wait behind a storm.
                self._unsent_ids.appendleft(request_id)
            else:
                self._unsent_ids.append(request_id)
            self._send_requests()
        else:
            asyncio.get_running_loop().call_soon(respond, _UNAVAILABLE_RESPONSE)

    def get_queue_length(self) -> int:
        return len(self._requests) - len(self._held_ids)

    def get_held_count(self) -> int:
        return len(self._held_ids)

    def read_core_cpu_s(self) -> float:
        return self._core_cpu_s

    def report_load(self, measure_load: Callable[[], WorkerLoad]) -> None:
        if self._connection is not None:
            self._connection.send((0, measure_load()))

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        outage_timer = loop.call_soon(self._refuse_requests)
        addresses = list(self._addresses)
        while True:
            connection = await self._connect_any(addresses)
            self.has_started.set()
            while connection is not None:
                outage_timer.cancel()
                random.shuffle(addresses)  # The workers of a lost replica spread over the others.
                addresses.sort(key=connection.address.__eq__)
                connection = await self._use_connection(connection, addresses[:-1])
                outage_timer = loop.call_later(MAX_OUTAGE_S, self._refuse_requests)
            await asyncio.sleep((RETRY_DELAY_S if self._is_serving else OUTAGE_RETRY_DELAY_S) * random.random())

    def _answer_route(self, request: HttpRequest) -> Response:
        if request.path == HEALTH_PATH:
            return build_text_response(200, "ok\n")
        if request.path != READY_PATH:
            return _NOT_FOUND_RESPONSE
        if not self._is_serving:
            return build_text_response(503, "not ready: no replica accepts this gateway; its log has the causes\n")
        if self.is_stalled:
            return build_text_response(503, "not ready: the replicas, or the link to them, cannot keep up\n")
        return build_text_response(200, "ready: gateway\n")

    async def _connect_any(self, addresses: Sequence[ReplicaAddress]) -> _Connection | None:
        """Return the first connection that gets a grant, and close the others."""
        remaining, attempts = deque(addresses), set[asyncio.Task[_Connection | None]]()
        try:
            while remaining or attempts:
                if remaining:
                    attempts.add(asyncio.create_task(self._connect(remaining.popleft())))
                timeout_s = NEXT_ADDRESS_DELAY_S if remaining else None
                done, attempts = await asyncio.wait(attempts, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                if connections := [connection for task in done if (connection := task.result()) is not None]:
                    for connection in connections[1:]:
                        connection.end("another replica was as fast")
                    return connections[0]
            return None
        finally:
            for task in attempts:
                task.cancel()

    async def _connect(self, address: ReplicaAddress) -> _Connection | None:
        """Return a connection that has a grant."""
        connection = _Connection(address, self._receive_response)
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                loop = asyncio.get_running_loop()
                await loop.create_connection(lambda: connection, address.host, address.port, ssl=self._context)
                connection.send((0, self._hello))
                try:
                    await connection.has_answered.wait()
                except asyncio.CancelledError:
                    connection.close()
                    raise
        except TimeoutError:
            self._log_error(address, f"no answer within {CONNECT_TIMEOUT_S} s")
        except OSError as error:
            self._log_error(address, str(error) or type(error).__name__)
        else:
            if not connection.closed.is_set():
                return connection
            self._log_error(address, connection.end_reason)
        return None

    async def _use_connection(self, connection: _Connection, others: Sequence[ReplicaAddress]) -> _Connection | None:
        """Return once `connection` has ended, with the connection that has replaced it, if there is one."""
        logger.info("using the replica at %s", connection.address)
        self._errors.pop(connection.address, None)
        self._connection, self._is_serving = connection, True
        self._held_ids.clear()
        self._unsent_ids = deque(
            sorted(self._requests, key=lambda each: type(self._requests[each].request) is not HoldQuery)
        )
        preferred = asyncio.create_task(self._return_to_preferred(connection))
        responsive = asyncio.create_task(self._leave_unreachable(connection, others))
        try:
            await self._watch_connection(connection)
        finally:
            replacements = [task.result() for task in (preferred, responsive) if not task.cancel()]
        self._connection = None
        self._congestion.cancel_ping()
        if not preferred.done():
            self._log_error(connection.address, connection.end_reason)
        for spare in replacements[1:]:
            spare.end("another replica was as fast")
        return replacements[0] if replacements else None

    async def _watch_connection(self, connection: _Connection) -> None:
        core_cpu_s = connection.grant.core_cpu_s
        while not connection.closed.is_set():
            granted = connection.grant.window or self.window
            self.window = Window(*(min(count, self._congestion.request_count) for count in granted))
            self._core_cpu_s += max(0.0, connection.grant.core_cpu_s - core_cpu_s)
            core_cpu_s = connection.grant.core_cpu_s
            self._expire_requests()
            self._send_requests()
            if self._congestion.count_interval():
                connection.send((_PING_ID, _PING))
            self._check_timeouts(connection)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(GRANT_INTERVAL_S):
                    await connection.closed.wait()

    def _check_timeouts(self, connection: _Connection) -> None:
        sent_count = self.get_queue_length() - len(self._unsent_ids)
        connection.count_interval()
        connection.stalled_count = connection.stalled_count + 1 if sent_count else 0
        self._unanswered_count = self._unanswered_count + 1 if self.get_queue_length() else 0
        silent_factor = connection.silent_count / MAX_SILENT_INTERVAL_COUNT
        factor = max(silent_factor, connection.stalled_count / MAX_STALLED_INTERVAL_COUNT)
        connection.needed_factor = max(connection.needed_factor, factor)
        if factor > self._timeout_factor:
            connection.end("it is silent" if factor == silent_factor else "it answers no request")
            self._timeout_factor = min(2 * self._timeout_factor, MAX_TIMEOUT_FACTOR)
        elif self._congestion.delay_count > MAX_BACKLOG_INTERVAL_COUNT and sent_count > MIN_WINDOW:
            self._congestion.end_ping()
            connection.end(f"the link's backlog exceeds {MAX_REQUEST_AGE_S:.0f} s")

    async def _return_to_preferred(self, connection: _Connection) -> _Connection:
        """Otherwise a rolling restart would leave most workers on one replica."""
        while True:
            await asyncio.sleep(STABLE_LINK_S)
            while self._timeout_factor > max(1, 4 * connection.needed_factor):  # Half of it remains as a margin.
                self._timeout_factor //= 2
            connection.needed_factor = 0.0
            if connection.address == self._addresses[0] or not self._is_healthy():
                continue
            if preferred := await self._connect(self._addresses[0]):
                connection.end("the preferred replica has returned")
                return preferred

    async def _leave_unreachable(self, connection: _Connection, others: Sequence[ReplicaAddress]) -> _Connection:
        """Another replica's grant shows that the cause is neither this process nor its network."""
        while True:
            await connection.is_unreachable.wait()
            if self._is_healthy() and (replacement := await self._connect_any(others)):
                if connection.is_unreachable.is_set():
                    connection.end("it is unreachable, and another replica answers")
                    self._timeout_factor = min(2, MAX_TIMEOUT_FACTOR)
                    return replacement
                replacement.end("the first replica has answered")
            await asyncio.sleep(GRANT_INTERVAL_S)

    def _is_healthy(self) -> bool:
        """On a congested link a move would discard the backlog, and a retransmission can exceed a short timeout."""
        has_full_window = self._congestion.request_count == MAX_CORE_QUEUE_LENGTH
        return self._timeout_factor == 1 and has_full_window and not self._congestion.is_backlogged

    def _log_error(self, address: ReplicaAddress, reason: str) -> None:
        if self._errors.get(address) != reason:
            self._errors[address] = reason
            logger.warning("cannot use the replica at %s: %s", address, reason)

    def _refuse_requests(self) -> None:
        requests, self._requests, self._is_serving = self._requests, {}, False
        self._held_ids.clear()
        self._unsent_ids.clear()
        for each in requests.values():
            each.respond(_UNAVAILABLE_RESPONSE)

    def _expire_requests(self) -> None:
        """A query comes first and does not expire, because its refusal would end every hold."""
        unsent_ids, min_arrival_s = self._unsent_ids, time.monotonic() - MAX_REQUEST_AGE_S
        index = int(bool(unsent_ids) and type(self._requests[unsent_ids[0]].request) is HoldQuery)
        while index < len(unsent_ids) and self._requests[request_id := unsent_ids[index]].arrival_s < min_arrival_s:
            del unsent_ids[index]
            asyncio.get_running_loop().call_soon(self._requests.pop(request_id).respond, EXPIRED_RESPONSE)

    def _send_requests(self) -> None:
        unsent_ids = self._unsent_ids
        while unsent_ids and self._connection is not None:
            request = self._requests[unsent_ids[0]].request
            is_full = self.get_queue_length() - len(unsent_ids) >= self.window.request_count
            if (is_full or self._congestion.is_backlogged) and type(request) is not HoldQuery:
                return
            self._connection.send((unsent_ids.popleft(), request))

    def _receive_response(self, request_id: int, response: Response) -> None:
        if request_id == _PING_ID:
            self._congestion.end_ping()
            return
        self._congestion.record_response()
        self._unanswered_count = 0
        if response.status == HELD_RESPONSE.status:
            self._held_ids.add(request_id)
        else:
            self._held_ids.discard(request_id)
            self._requests.pop(request_id).respond(response)
        self._send_requests()
