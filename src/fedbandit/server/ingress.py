"""An ingress worker: enforces limits, parses requests, forwards them to the core in batches, and holds downloads.

Invariant: a large body is read only after the core has authorized it, and a worker holds a bounded number of forwarded
requests, of which one token has only a few.
"""

import asyncio
import base64
import contextlib
import functools
import logging
import math
import os
import pkgutil
import socket
import time
from collections import Counter
from collections.abc import Coroutine, Mapping
from typing import Any, NoReturn

import msgspec
from granian.rsgi import HTTPProtocol, Scope
from msgspec.structs import replace

from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.host_tuning import ignore_refusal, lower_priority, raise_file_limit
from fedbandit.protocol.limits import MAX_INCREMENTS_PER_RESEND, MAX_REQUEST_BYTES, MAX_STORE_COUNT
from fedbandit.protocol.messages import (
    HEARTBEAT_PREFERENCE,
    PATH_PREFIX,
    PREVIOUS_PATH_PREFIX,
    RESEND_PATH,
    UPLOAD_PATH,
    VIEW_PATH,
)
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.server.channel import Channel
from fedbandit.server.core_link import (
    LOCAL_CORE_LINK_NAME,
    MAX_FORWARDED_HOLD_COUNT,
    CoreLink,
    Directive,
    LocalCoreLink,
)
from fedbandit.server.gateway.messages import RelayedRequest
from fedbandit.server.gateway.relay import Relay
from fedbandit.server.held_downloads import HeldDownloads
from fedbandit.server.http import (
    CONTINUE_STATUS,
    FORWARDED_HEADERS,
    HttpRequest,
    RequestParser,
    Response,
    accepts_gzip,
    encode_final_refusal,
    encode_refusal,
    hash_token,
)
from fedbandit.server.https import Listener, get_body_length, serve_https
from fedbandit.server.refusal_page import encode_route_refusal
from fedbandit.server.reply_stream import ReplyStream, write_response
from fedbandit.server.request_body import BodyReader
from fedbandit.server.request_queue import RequestQueue
from fedbandit.server.routes import READY_PATH, build_text_response

logger = logging.getLogger(__name__)

WORKER_NAME = f"{__name__}:run_worker"
NICENESS = 5
"""Under overload, the core and etcd finish the admitted requests before a worker admits more."""
HEARTBEAT_INTERVAL_S = 1.0
MAX_FORWARDED_COUNT = 4_096
"""It also limits the `RequestQueue`."""
RESERVED_ROUTE_COUNT = 2 * MAX_FORWARDED_HOLD_COUNT
"""Beyond that, for operators and probes. Queued holds can take half of it."""
MAX_REQUESTS_PER_TOKEN = 8
FLOOD_DELAY_S = 1.0
"""A token above its limit waits this long for its refusal, which slows a client that ignores Retry-After."""
HELD_DESCRIPTOR_SHARE = 0.75
"""The other descriptors remain for uploads."""
MAX_AUTHORIZED_BODY_BYTES = 32 * 1024 * 1024
DRAINED_HOLDS_PER_S = 1_000
"""For all workers together. Another machine takes that many handshakes with one CPU."""
MAX_DRAIN_S = 15.0
"""More holds end at a higher rate."""
DRAIN_INTERVAL_S = 0.05
LAST_REQUEST_TIMEOUT_S = 2.0
"""For the stores that are still connected to finish, and again for the requests that are then open."""
MIN_IDLE_INTERVAL_COUNT = 8
"""They cover the delay of admission control, a handshake, and the time from a store's grant to its upload."""
MIN_INCREMENT_BYTES = 200

_RESEND_PATHS = (RESEND_PATH, RESEND_PATH.replace(PATH_PREFIX, PREVIOUS_PATH_PREFIX))
_STOPPING = Refusal(RefusalCode.UNAVAILABLE, "this server is stopping", 0.2)
_STOPPING_RESPONSE = encode_final_refusal(_STOPPING)
_QUEUE_FULL = Refusal(RefusalCode.OVERLOADED, "the replica's request queue is full", 1.0)
_FLOOD_RESPONSE = encode_refusal(
    Refusal(RefusalCode.OVERLOADED, f"this token has {MAX_REQUESTS_PER_TOKEN} open requests", FLOOD_DELAY_S)
)


class IngressSettings(msgspec.Struct, frozen=True):
    listener: Listener
    parsers_name: str
    """The importable name, as `module:attribute`, of a mapping from path to `RequestParser`."""
    worker_count: int
    core_link_name: str = LOCAL_CORE_LINK_NAME
    """The same for that class or a subclass."""
    min_block_size: int = 1


class Heartbeat(msgspec.Struct, frozen=True, array_like=True, tag=-1):
    """Takes the place of a request in a message to the core."""

    refusal_counts: dict[int, int]
    """By HTTP status, the requests that the worker itself has refused since its last heartbeat."""


class Ingress:
    def __init__(
        self,
        parsers: Mapping[str, RequestParser],
        core: CoreLink,
        worker_count: int,
        descriptors_per_connection: int = 1,
    ) -> None:
        self.lacks_descriptors = self.is_closing = False
        self._parsers = parsers
        self._core = core
        self._worker_count = worker_count
        max_held_count = int(
            min(raise_file_limit() // descriptors_per_connection, MAX_STORE_COUNT) * HELD_DESCRIPTOR_SHARE
        )
        self._downloads = HeldDownloads(core, max_held_count)
        self._queue = RequestQueue(core)
        self._unqueued_weight = 0
        """Of the forwarded requests of stores that take no heartbeats."""
        self._is_draining = asyncio.Event()
        self._is_closed = self._has_new_request = False
        self._request_counts: dict[bytes, int] = {}
        self._body_readers: set[asyncio.Task[None]] = set()
        self._refusal_counts: Counter[int] = Counter()

    async def serve(self, listener: Listener) -> None:
        """Return once the worker has drained."""
        server = serve_https(self.handle_request, listener, self)
        await _wait_for_first(server, self._downloads.run(), self._queue.run(), self._drain())

    def start_draining(self) -> None:
        """Fail the readiness probe, refuse new holds and end the others gradually. Uploads go on until the last."""
        self._is_draining.set()

    def take_refusal_counts(self) -> dict[int, int]:
        counts, self._refusal_counts = self._refusal_counts, Counter()
        return dict(counts)

    async def send_heartbeats(self, channel: Channel) -> None:
        """Return when `channel` closes."""
        while not channel.closed.is_set():
            channel.send((0, Heartbeat(self.take_refusal_counts())))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(HEARTBEAT_INTERVAL_S):
                    await channel.closed.wait()

    def get_queue_share(self) -> float:
        return max(0, self._unqueued_weight - self._core.get_held_count()) / self._core.window.request_count

    def get_queued_count(self) -> int:
        return self._queue.count

    def get_queued_weight(self) -> int:
        return self._queue.weight

    def read_core_cpu_s(self) -> float:
        return self._core.read_core_cpu_s()

    def get_open_hold_count(self) -> int:
        return self._core.get_held_count() + self._downloads.count

    def get_held_count(self) -> int:
        """The connection of a store between two holds is idle too, and no reason to limit admission."""
        return self.get_open_hold_count() + self._downloads.get_returning_count()

    def handle_request(self, protocol: HTTPProtocol, scope: Scope, body: bytes | None) -> None:
        if scope.path == VIEW_PATH and "prefer" not in scope.headers:  # Only a hold lacks that header.
            self._downloads.batches.defer_call(functools.partial(self._route_request, protocol, scope, body))
        else:
            self._route_request(protocol, scope, body)

    def _route_request(
        self, protocol: HTTPProtocol, scope: Scope, body: bytes | None, reader: BodyReader | None = None
    ) -> None:
        """`reader` has read the start of a chunked body, or all of it."""
        parser = self._parsers.get(scope.path)
        try:
            if self._core.get_queue_length() >= MAX_FORWARDED_COUNT + (0 if parser else RESERVED_ROUTE_COUNT):
                raise RefusedError(_QUEUE_FULL)
            if self._is_closed or (self.is_closing and parser is None):
                raise RefusedError(_STOPPING)
            if parser is None and scope.path == READY_PATH and self._is_draining.is_set():
                write_response(protocol, build_text_response(503, "not ready: stopping\n"))
            elif body is None and reader is None and get_body_length(scope) is None:
                self._start_reading(self._read_chunked_body(protocol, scope))
            elif parser is None:
                self._forward_unparsed(protocol, scope, body, reader)
            else:
                self._forward_parsed(protocol, scope, body, parser)
        except RefusedError as error:
            self._refuse_request(protocol, _encode_own_refusal(error.refusal, scope, parser))
        except ProtocolError as error:
            self._refuse_request(
                protocol, _encode_own_refusal(Refusal(RefusalCode.MALFORMED, str(error)), scope, parser)
            )

    async def _drain(self) -> None:
        await self._is_draining.wait()
        rate = max(DRAINED_HOLDS_PER_S / self._worker_count, self._downloads.count / MAX_DRAIN_S)
        deadline_s = time.monotonic() + MAX_DRAIN_S
        while self._downloads.count and time.monotonic() < deadline_s:
            self._downloads.refuse_downloads(math.ceil(rate * DRAIN_INTERVAL_S), _STOPPING_RESPONSE)
            await asyncio.sleep(DRAIN_INTERVAL_S)
        self.is_closing, deadline_s, idle_count = True, time.monotonic() + LAST_REQUEST_TIMEOUT_S, 0
        while idle_count < MIN_IDLE_INTERVAL_COUNT and time.monotonic() < deadline_s:
            self._has_new_request = bool(self._request_counts)
            await asyncio.sleep(DRAIN_INTERVAL_S)
            self._downloads.refuse_downloads(self._downloads.count, _STOPPING_RESPONSE)
            idle_count = 0 if self._has_new_request else idle_count + 1
        self._is_closed, deadline_s = True, time.monotonic() + LAST_REQUEST_TIMEOUT_S
        while (self._request_counts or self._core.get_queue_length()) and time.monotonic() < deadline_s:
            self._downloads.refuse_downloads(self._downloads.count, _STOPPING_RESPONSE)
            await asyncio.sleep(DRAIN_INTERVAL_S)
        await asyncio.sleep(DRAIN_INTERVAL_S)  # granian's thread writes the last responses.

    def _refuse_request(self, protocol: HTTPProtocol, response: Response) -> None:
        self._refusal_counts[response.status] += 1
        write_response(protocol, response)

    def _forward_parsed(self, protocol: HTTPProtocol, scope: Scope, body: bytes | None, parser: RequestParser) -> None:
        if scope.method != "POST":
            raise ProtocolError(f"{scope.path} takes POST, not {scope.method}")
        if body is None:
            raise _build_size_error(scope, MAX_REQUEST_BYTES)
        if not (token := _parse_bearer_token(scope.headers.get("authorization", ""))):
            raise RefusedError(Refusal(RefusalCode.UNAUTHENTICATED, "the Authorization header has no bearer token"))
        count = self._request_counts.get(token_hash := hash_token(token), 0)
        if count >= MAX_REQUESTS_PER_TOKEN:
            asyncio.get_running_loop().call_later(FLOOD_DELAY_S, self._refuse_request, protocol, _FLOOD_RESPONSE)
            return
        request, accepts_deflate = parser(token_hash, body), scope.headers.get("accept-encoding") == "deflate"
        if type(request) is RelayedRequest:
            request = replace(request, token=token)
        is_hold = getattr(request, "hold", None) is not None
        if is_hold and self._is_draining.is_set():
            self._refuse_request(protocol, _STOPPING_RESPONSE)
            return
        is_queued = not is_hold and scope.headers.get("prefer") == HEARTBEAT_PREFERENCE
        if is_queued and self._queue.count >= MAX_FORWARDED_COUNT:
            raise RefusedError(_QUEUE_FULL)
        stream = ReplyStream(protocol, functools.partial(self._finish_request, token_hash), accepts_deflate)
        self._request_counts[token_hash], self._has_new_request = count + 1, True
        weight = _estimate_weight(scope.path, body)
        if is_hold:
            self._downloads.add_download(request, stream)
        elif is_queued:
            self._queue.add_request(request, stream, is_upload=scope.path == UPLOAD_PATH, weight=weight)
        else:
            self._unqueued_weight += weight
            self._core.forward(request, functools.partial(self._receive_unqueued_response, stream, weight))

    def _receive_unqueued_response(self, stream: ReplyStream, weight: int, response: Response) -> None:
        self._unqueued_weight -= weight
        stream.write_response(response)

    def _finish_request(self, token_hash: bytes) -> None:
        if count := self._request_counts.pop(token_hash) - 1:
            self._request_counts[token_hash] = count

    def _start_reading(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._body_readers.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._body_readers.discard)

    async def _read_chunked_body(self, protocol: HTTPProtocol, scope: Scope) -> None:
        """Read as much as any request may send without authorization."""
        try:
            body = await (reader := BodyReader(protocol)).read_body(MAX_REQUEST_BYTES)
        except RefusedError as error:
            self._refuse_request(protocol, _encode_own_refusal(error.refusal, scope, self._parsers.get(scope.path)))
        else:
            self._route_request(protocol, scope, body, reader)

    def _forward_unparsed(
        self, protocol: HTTPProtocol, scope: Scope, body: bytes | None, reader: BodyReader | None
    ) -> None:
        if (get_body_length(scope) or 0) > MAX_AUTHORIZED_BODY_BYTES:
            raise _build_size_error(scope, MAX_AUTHORIZED_BODY_BYTES)
        authorization = scope.headers.get("authorization", "")
        token_hash = hash_token(token) if (token := _parse_bearer_token(authorization)) else b""
        method = "GET" if scope.method == "HEAD" else scope.method  # The HTTP server omits the response's body.
        if not token_hash and method == "GET":  # A browser adds Basic credentials to forged requests too.
            token_hash = _hash_basic_password(authorization)
        is_gzip_accepted = accepts_gzip(scope.headers.get("accept-encoding", ""))
        headers = {name: value for name in FORWARDED_HEADERS if (value := scope.headers.get(name))}
        request = HttpRequest(
            method, scope.path, scope.query_string, token_hash, body, is_gzip_accepted, headers, scope.client
        )

        def receive_response(response: Response) -> None:
            if response.status == CONTINUE_STATUS:
                self._start_reading(self._forward_with_body(protocol, scope, request, reader or BodyReader(protocol)))
            else:
                write_response(protocol, response)

        self._core.forward(request, receive_response)

    async def _forward_with_body(
        self, protocol: HTTPProtocol, scope: Scope, request: HttpRequest, reader: BodyReader
    ) -> None:
        try:
            if (body := await reader.read_body(MAX_AUTHORIZED_BODY_BYTES)) is None:
                raise _build_size_error(scope, MAX_AUTHORIZED_BODY_BYTES)
        except RefusedError as error:
            self._refuse_request(protocol, _encode_own_refusal(error.refusal, scope, None))
        else:
            self._core.forward(replace(request, body=body), functools.partial(write_response, protocol))


def _estimate_weight(path: str, body: bytes) -> int:
    """Return about how many increments the core merges for a request. A gateway does not parse it."""
    return min(MAX_INCREMENTS_PER_RESEND, 1 + len(body) // MIN_INCREMENT_BYTES) if path in _RESEND_PATHS else 1


def _encode_own_refusal(refusal: Refusal, scope: Scope, parser: RequestParser | None) -> Response:
    return encode_refusal(refusal) if parser else encode_route_refusal(refusal, scope.headers.get("accept", ""))


def _build_size_error(scope: Scope, max_bytes: int) -> RefusedError:
    length = get_body_length(scope) or "too many"
    return RefusedError(Refusal(RefusalCode.TOO_LARGE, f"the body has {length} bytes, and the limit is {max_bytes}"))


def _parse_bearer_token(authorization: str) -> str:
    scheme, _, token = authorization.partition(" ")
    return token if scheme.lower() == "bearer" else ""


def _hash_basic_password(authorization: str) -> bytes:
    scheme, _, credentials = authorization.partition(" ")
    try:
        _, _, password = base64.b64decode(credentials).decode().partition(":")
    except ValueError:
        return b""
    return hash_token(password) if password and scheme.lower() == "basic" else b""


async def run_worker(connection: socket.socket, settings: IngressSettings) -> None:
    """Serve until the core closes `connection`, or the worker has drained."""

    def follow_directive(directive: Directive) -> None:
        relay.set_policy(directive.gateway_policy)
        relay.set_port(directive.gateway_port if parsers and not directive.is_draining else None)
        if directive.is_draining:
            ingress.start_draining()

    lower_priority(NICENESS)
    if len(cpus := sorted(os.sched_getaffinity(0))) > settings.worker_count:
        with ignore_refusal("set the CPU affinity"):
            os.sched_setaffinity(0, cpus[1:])  # The core then finds a CPU on which it waits for no worker.
    parsers, link_type = map(pkgutil.resolve_name, (settings.parsers_name, settings.core_link_name))
    core: LocalCoreLink = link_type(os.getppid(), settings.worker_count, settings.min_block_size)
    ingress = Ingress(parsers, core, settings.worker_count, settings.listener.descriptors_per_connection)
    relay, core.on_directive = Relay(parsers, core, settings.listener), follow_directive
    await core.channel.connect(connection)
    await run_until_first_exit(ingress.serve(settings.listener), ingress.send_heartbeats(core.channel), relay.run())


async def run_until_first_exit(*coroutines: Coroutine[Any, Any, object]) -> NoReturn:
    """A normal exit would destroy the open requests, which granian answers with a bare 500. This closes them."""
    try:
        await _wait_for_first(*coroutines)
    except Exception:
        logger.exception("the ingress worker failed")
        os._exit(1)
    os._exit(0)


async def _wait_for_first(*coroutines: Coroutine[Any, Any, object]) -> None:
    done, _ = await asyncio.wait(list(map(asyncio.create_task, coroutines)), return_when=asyncio.FIRST_COMPLETED)
    done.pop().result()
