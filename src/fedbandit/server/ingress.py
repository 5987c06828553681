"""An ingress worker: enforces limits, parses requests and forwards them to the core in batches.

Invariant: a large body is read only after the core has authorized it, and a worker holds a bounded number of forwarded
requests, of which one token has only a few.
"""

import asyncio
import base64
import contextlib
import itertools
import logging
import os
import pkgutil
import socket
import time
import zlib
from collections import Counter
from collections.abc import Mapping

import msgspec
from granian.rsgi import HTTPProtocol, Scope
from msgspec.structs import replace

from fedbandit.protocol.codec import CONTENT_TYPE
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.host_tuning import ignore_refusal, lower_priority
from fedbandit.protocol.limits import MAX_REQUEST_BYTES
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.server.channel import Channel
from fedbandit.server.http import (
    CONTINUE_STATUS,
    HELD_RESPONSE,
    HttpRequest,
    RequestParser,
    Response,
    encode_json_refusal,
    encode_refusal,
    hash_token,
)
from fedbandit.server.https import Listener, get_body_length, read_large_body, serve_https
from fedbandit.server.overload import MAX_CORE_QUEUE_LENGTH, find_cpu_clock

logger = logging.getLogger(__name__)

WORKER_NAME = f"{__name__}:run_worker"
NICENESS = 5
"""Under overload, the core and etcd finish the admitted requests before a worker admits more."""
HEARTBEAT_INTERVAL_S = 1.0
MAX_FORWARDED_COUNT = 4_096
MAX_REQUESTS_PER_TOKEN = 8
FLOOD_DELAY_S = 1.0
"""A token above its limit waits this long for its refusal, which slows a client that ignores Retry-After."""
MIN_COMPRESSED_BYTES = 4_096
MAX_AUTHORIZED_BODY_BYTES = 32 * 1024 * 1024

_MESSAGE_HEADERS = [("content-type", CONTENT_TYPE)]
_QUEUE_FULL = Refusal(RefusalCode.OVERLOADED, "the replica's request queue is full", 1.0)
_FLOOD_RESPONSE = encode_refusal(
    Refusal(RefusalCode.OVERLOADED, f"this token has {MAX_REQUESTS_PER_TOKEN} open requests", FLOOD_DELAY_S)
)


class IngressSettings(msgspec.Struct, frozen=True):
    listener: Listener
    parsers_name: str
    """The importable name, as `module:attribute`, of a mapping from path to `RequestParser`."""
    worker_count: int


class Heartbeat(msgspec.Struct, frozen=True, array_like=True, tag=-1):
    """Takes the place of a request in a message to the core."""

    refusal_counts: dict[int, int]
    """By HTTP status, the requests that the worker itself has refused since its last heartbeat."""


class Ingress:
    def __init__(self, parsers: Mapping[str, RequestParser], worker_count: int) -> None:
        self.channel = Channel(tuple[int, Response], self._receive_response)
        self._parsers = parsers
        self._max_queue_length = MAX_CORE_QUEUE_LENGTH // worker_count
        self._core_clock = find_cpu_clock(os.getppid())
        self._request_ids = itertools.count()
        self._forwarded: dict[int, tuple[HTTPProtocol, bytes | HttpRequest]] = {}
        """For each request, its protocol, and either the token hash of a parsed request or the `HttpRequest`."""
        self._held_ids: set[int] = set()
        self._deflate_protocols: set[HTTPProtocol] = set()
        self._request_counts: dict[bytes, int] = {}
        self._body_readers: set[asyncio.Task[None]] = set()
        self._refusal_counts: Counter[int] = Counter()

    async def send_heartbeats(self) -> None:
        """Return when the channel closes."""
        while not self.channel.closed.is_set():
            self.channel.send((0, Heartbeat(dict(self._refusal_counts))))
            self._refusal_counts.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(HEARTBEAT_INTERVAL_S):
                    await self.channel.closed.wait()

    def get_queue_share(self) -> float:
        return self._get_queue_length() / self._max_queue_length

    def read_core_cpu_s(self) -> float:
        try:
            return time.clock_gettime(self._core_clock)
        except OSError:  # The core has exited, and this worker is about to.
            return 0.0

    def get_held_count(self) -> int:
        return len(self._held_ids)

    def _get_queue_length(self) -> int:
        return len(self._forwarded) - len(self._held_ids)

    def handle_request(self, protocol: HTTPProtocol, scope: Scope, body: bytes | None) -> None:
        parser = self._parsers.get(scope.path)
        encode = encode_refusal if parser else encode_json_refusal
        try:
            if self._get_queue_length() >= MAX_FORWARDED_COUNT:
                raise RefusedError(_QUEUE_FULL)
            if parser is None:
                self._forward_unparsed(protocol, scope, body)
            else:
                self._forward_parsed(protocol, scope, body, parser)
        except RefusedError as error:
            self._refuse_request(protocol, encode(error.refusal))
        except ProtocolError as error:
            self._refuse_request(protocol, encode(Refusal(RefusalCode.MALFORMED, str(error))))

    def _refuse_request(self, protocol: HTTPProtocol, response: Response) -> None:
        self._refusal_counts[response.status] += 1
        _write_response(protocol, response)

    def _forward_parsed(self, protocol: HTTPProtocol, scope: Scope, body: bytes | None, parser: RequestParser) -> None:
        if scope.method != "POST":
            raise ProtocolError(f"{scope.path} takes POST, not {scope.method}")
        if body is None:
            _check_body_length(scope, MAX_REQUEST_BYTES)
        assert body is not None
        token_hash = _hash_bearer_token(scope.headers.get("authorization", ""))
        if not token_hash:
            raise RefusedError(Refusal(RefusalCode.UNAUTHENTICATED, "the Authorization header has no bearer token"))
        count = self._request_counts.get(token_hash, 0)
        if count >= MAX_REQUESTS_PER_TOKEN:
            asyncio.get_running_loop().call_later(FLOOD_DELAY_S, self._refuse_request, protocol, _FLOOD_RESPONSE)
            return
        self._forward(parser(token_hash, body), protocol, token_hash)
        self._request_counts[token_hash] = count + 1
        if scope.headers.get("accept-encoding") == "deflate":
            self._deflate_protocols.add(protocol)

    def _forward_unparsed(self, protocol: HTTPProtocol, scope: Scope, body: bytes | None) -> None:
        _check_body_length(scope, MAX_AUTHORIZED_BODY_BYTES)
        authorization = scope.headers.get("authorization", "")
        token_hash = _hash_bearer_token(authorization)
        method = "GET" if scope.method == "HEAD" else scope.method  # The HTTP server omits the response's body.
        if not token_hash and method == "GET":  # A browser adds Basic credentials to forged requests too.
            token_hash = _hash_basic_password(authorization)
        request = HttpRequest(method, scope.path, scope.query_string, token_hash, body)
        self._forward(request, protocol, request)

    def _forward(self, request: object, protocol: HTTPProtocol, context: bytes | HttpRequest) -> None:
        request_id = next(self._request_ids)
        self._forwarded[request_id] = protocol, context
        self.channel.send((request_id, request))

    def _receive_response(self, message: tuple[int, Response]) -> None:
        request_id, response = message
        if response.status == HELD_RESPONSE.status:
            self._held_ids.add(request_id)
            return
        self._held_ids.discard(request_id)
        protocol, context = self._forwarded.pop(request_id)
        if isinstance(context, bytes):
            if count := self._request_counts.pop(context) - 1:
                self._request_counts[context] = count
            if protocol in self._deflate_protocols:
                self._deflate_protocols.remove(protocol)
                response = _compress_response(response)
        elif response.status == CONTINUE_STATUS:
            self._body_readers.add(task := asyncio.create_task(self._forward_with_body(protocol, context)))
            task.add_done_callback(self._body_readers.discard)
            return
        _write_response(protocol, response)

    async def _forward_with_body(self, protocol: HTTPProtocol, request: HttpRequest) -> None:
        if (body := await read_large_body(protocol)) is None:
            refusal = Refusal(RefusalCode.UNAVAILABLE, "the body is incomplete")
            self._refuse_request(protocol, encode_json_refusal(refusal))
        else:
            self._forward(replace(request, body=body), protocol, request)


def _compress_response(response: Response) -> Response:
    if len(response.body) < MIN_COMPRESSED_BYTES:
        return response
    headers = [*(response.headers or _MESSAGE_HEADERS), ("content-encoding", "deflate")]
    return Response(response.status, zlib.compress(response.body, level=1), headers)


def _write_response(protocol: HTTPProtocol, response: Response) -> None:
    protocol.write_bytes(response.status, response.headers or _MESSAGE_HEADERS, response.body)


def _check_body_length(scope: Scope, max_bytes: int) -> None:
    length = get_body_length(scope)
    if length is None:
        raise ProtocolError("the request needs Content-Length, not Transfer-Encoding")
    if length > max_bytes:
        raise RefusedError(Refusal(RefusalCode.TOO_LARGE, f"the body has {length} bytes, and the limit is {max_bytes}"))


def _hash_bearer_token(authorization: str) -> bytes:
    scheme, _, token = authorization.partition(" ")
    return hash_token(token) if token and scheme.lower() == "bearer" else b""


def _hash_basic_password(authorization: str) -> bytes:
    scheme, _, credentials = authorization.partition(" ")
    try:
        _, _, password = base64.b64decode(credentials).decode().partition(":")
    except ValueError:
        return b""
    return hash_token(password) if password and scheme.lower() == "basic" else b""


async def run_worker(connection: socket.socket, settings: IngressSettings) -> None:
    """Serve until the core closes `connection`."""
    lower_priority(NICENESS)
    if len(cpus := sorted(os.sched_getaffinity(0))) > settings.worker_count:
        with ignore_refusal("set the CPU affinity"):
            os.sched_setaffinity(0, cpus[1:])  # The core then finds a CPU on which it waits for no worker.
    ingress = Ingress(pkgutil.resolve_name(settings.parsers_name), settings.worker_count)
    await ingress.channel.connect(connection)
    server = asyncio.create_task(serve_https(ingress.handle_request, settings.listener, ingress))
    done, _ = await asyncio.wait(
        [server, asyncio.create_task(ingress.send_heartbeats())], return_when=asyncio.FIRST_COMPLETED
    )
    if error := done.pop().exception():
        logger.error("the HTTPS server failed", exc_info=error)
    # A normal exit would destroy the open requests, which granian answers with a bare 500. Now their connections close.
    os._exit(int(error is not None))
