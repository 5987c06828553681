"""An ingress worker: enforces limits, parses requests, forwards them to the core in batches, and holds downloads.

Invariant: a large body is read only after the core has authorized it, and a worker holds a bounded number of forwarded
requests, of which one token has only a few.
"""

import asyncio
import base64
import contextlib
import functools
import logging
import os
import pkgutil
import socket
from collections import Counter
from collections.abc import Mapping

import msgspec
from granian.rsgi import HTTPProtocol, Scope
from msgspec.structs import replace

from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.host_tuning import ignore_refusal, lower_priority, raise_file_limit
from fedbandit.protocol.limits import MAX_REQUEST_BYTES, MAX_STORE_COUNT
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.server.channel import Channel
from fedbandit.server.core_link import CoreLink, LocalCoreLink
from fedbandit.server.held_downloads import HeldDownloads
from fedbandit.server.http import (
    CONTINUE_STATUS,
    HttpRequest,
    RequestParser,
    Response,
    accepts_gzip,
    encode_json_refusal,
    encode_refusal,
    hash_token,
)
from fedbandit.server.https import Listener, get_body_length, read_large_body, serve_https
from fedbandit.server.overload import MAX_CORE_QUEUE_LENGTH
from fedbandit.server.reply_stream import ReplyStream, write_response

logger = logging.getLogger(__name__)

WORKER_NAME = f"{__name__}:run_worker"
NICENESS = 5
"""Under overload, the core and etcd finish the admitted requests before a worker admits more."""
HEARTBEAT_INTERVAL_S = 1.0
MAX_FORWARDED_COUNT = 4_096
MAX_REQUESTS_PER_TOKEN = 8
FLOOD_DELAY_S = 1.0
"""A token above its limit waits this long for its refusal, which slows a client that ignores Retry-After."""
MAX_FORWARDED_HOLD_COUNT = 500
"""For all workers of a replica together. About 10 ms of the core's time, and half of its limit while saturated."""
HELD_DESCRIPTOR_SHARE = 0.75
"""The other descriptors remain for uploads."""
MAX_AUTHORIZED_BODY_BYTES = 32 * 1024 * 1024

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
    def __init__(
        self,
        parsers: Mapping[str, RequestParser],
        core: CoreLink,
        worker_count: int,
        descriptors_per_connection: int = 1,
    ) -> None:
        self._parsers = parsers
        self._core = core
        self._max_queue_length = MAX_CORE_QUEUE_LENGTH // worker_count
        max_held_count = int(
            min(raise_file_limit() // descriptors_per_connection, MAX_STORE_COUNT) * HELD_DESCRIPTOR_SHARE
        )
        self._downloads = HeldDownloads(core.forward, max_held_count, -(-MAX_FORWARDED_HOLD_COUNT // worker_count))
        self._request_counts: dict[bytes, int] = {}
        self._body_readers: set[asyncio.Task[None]] = set()
        self._refusal_counts: Counter[int] = Counter()

    async def serve(self, listener: Listener) -> None:
        await asyncio.gather(serve_https(self.handle_request, listener, self), self._downloads.run())

    async def send_heartbeats(self, channel: Channel) -> None:
        """Return when `channel` closes."""
        while not channel.closed.is_set():
            channel.send((0, Heartbeat(dict(self._refusal_counts))))
            self._refusal_counts.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(HEARTBEAT_INTERVAL_S):
                    await channel.closed.wait()

    def get_queue_share(self) -> float:
        return self._core.get_queue_length() / self._max_queue_length

    def read_core_cpu_s(self) -> float:
        return self._core.read_core_cpu_s()

    def get_held_count(self) -> int:
        return self._core.get_held_count() + self._downloads.count

    def handle_request(self, protocol: HTTPProtocol, scope: Scope, body: bytes | None) -> None:
        parser = self._parsers.get(scope.path)
        encode = encode_refusal if parser else encode_json_refusal
        try:
            if self._core.get_queue_length() >= MAX_FORWARDED_COUNT:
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
        write_response(protocol, response)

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
        request, accepts_deflate = parser(token_hash, body), scope.headers.get("accept-encoding") == "deflate"
        stream = ReplyStream(protocol, functools.partial(self._finish_request, token_hash), accepts_deflate)
        self._request_counts[token_hash] = count + 1
        if getattr(request, "hold", None) is None:
            self._core.forward(request, stream.write_response)
        else:
            self._downloads.add_download(request, stream)

    def _finish_request(self, token_hash: bytes) -> None:
        if count := self._request_counts.pop(token_hash) - 1:
            self._request_counts[token_hash] = count

    def _forward_unparsed(self, protocol: HTTPProtocol, scope: Scope, body: bytes | None) -> None:
        _check_body_length(scope, MAX_AUTHORIZED_BODY_BYTES)
        authorization = scope.headers.get("authorization", "")
        token_hash = _hash_bearer_token(authorization)
        method = "GET" if scope.method == "HEAD" else scope.method  # The HTTP server omits the response's body.
        if not token_hash and method == "GET":  # A browser adds Basic credentials to forged requests too.
            token_hash = _hash_basic_password(authorization)
        is_gzip_accepted = accepts_gzip(scope.headers.get("accept-encoding", ""))
        request = HttpRequest(method, scope.path, scope.query_string, token_hash, body, is_gzip_accepted)
        self._core.forward(request, functools.partial(self._receive_route_response, protocol, request))

    def _receive_route_response(self, protocol: HTTPProtocol, request: HttpRequest, response: Response) -> None:
        if response.status == CONTINUE_STATUS:
            self._body_readers.add(task := asyncio.create_task(self._forward_with_body(protocol, request)))
            task.add_done_callback(self._body_readers.discard)
        else:
            write_response(protocol, response)

    async def _forward_with_body(self, protocol: HTTPProtocol, request: HttpRequest) -> None:
        if (body := await read_large_body(protocol)) is None:
            refusal = Refusal(RefusalCode.UNAVAILABLE, "the body is incomplete")
            self._refuse_request(protocol, encode_json_refusal(refusal))
        else:
            self._core.forward(replace(request, body=body), functools.partial(write_response, protocol))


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
    core = LocalCoreLink(os.getppid())
    await core.channel.connect(connection)
    parsers = pkgutil.resolve_name(settings.parsers_name)
    ingress = Ingress(parsers, core, settings.worker_count, settings.listener.descriptors_per_connection)
    tasks = map(asyncio.create_task, (ingress.serve(settings.listener), ingress.send_heartbeats(core.channel)))
    done, _ = await asyncio.wait(list(tasks), return_when=asyncio.FIRST_COMPLETED)
    if error := done.pop().exception():
        logger.error("the HTTPS server failed", exc_info=error)
    # A normal exit would destroy the open requests, which granian answers with a bare 500. Now their connections close.
    os._exit(int(error is not None))
