"""An ingress worker: terminates TLS, enforces limits, parses requests and forwards them to the core in batches.

Invariant: a body is read only after its declared length has passed the limit, and a worker holds a bounded number of
forwarded requests, of which one token has only a few.
"""

import asyncio
import base64
import itertools
import pkgutil
import socket
from collections.abc import Mapping
from typing import Any

import msgspec
from granian.rsgi import RSGIProtocolClosed, RSGIReadError, Scope
from msgspec.structs import replace

from fedbandit.protocol.codec import CONTENT_TYPE
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.limits import MAX_REQUEST_BYTES
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.replication.group_commit import ROUND_INTERVAL_S, get_next_interval_start_s
from fedbandit.server.channel import Channel
from fedbandit.server.http import (
    CONTINUE_STATUS,
    HttpRequest,
    RequestParser,
    Response,
    encode_json_refusal,
    encode_refusal,
    hash_token,
)
from fedbandit.server.https import Listener, serve_https

WORKER_NAME = f"{__name__}:run_worker"
MAX_FORWARDED_COUNT = 4_096
MAX_REQUESTS_PER_TOKEN = 8
FLOOD_DELAY_S = 1.0
"""A token above its limit waits this long for its refusal, which slows a client that ignores Retry-After."""
MAX_AUTHORIZED_BODY_BYTES = 128 * 1024 * 1024
BODY_TIMEOUT_S = 60.0
FLUSH_INTERVAL_S = ROUND_INTERVAL_S / 2
FLUSH_LEAD_S = 0.002
"""How long before a round of group commit the requests are sent to the core."""

_MESSAGE_HEADERS = [("content-type", CONTENT_TYPE)]


class IngressSettings(msgspec.Struct, frozen=True):
    listener: Listener
    parsers_name: str
    """The importable name, as `module:attribute`, of a mapping from path to `RequestParser`."""


class Ingress:
    def __init__(self, parsers: Mapping[str, RequestParser]) -> None:
        self.channel = Channel(
            tuple[int, Response],
            self._receive_response,
            lambda: get_next_interval_start_s(FLUSH_INTERVAL_S, FLUSH_LEAD_S),
        )
        self._parsers = parsers
        self._loop = asyncio.get_running_loop()
        self._request_ids = itertools.count()
        self._forwarded: dict[int, asyncio.Future[Response]] = {}
        self._request_counts: dict[bytes, int] = {}

    async def handle_request(self, scope: Scope, protocol: Any) -> None:
        parser = self._parsers.get(scope.path)
        encode = encode_refusal if parser else encode_json_refusal
        try:
            if parser is None:
                response = await self._handle_unparsed(scope, protocol)
            else:
                response = await self._handle_parsed(scope, protocol, parser)
        except RefusedError as error:
            response = encode(error.refusal)
        except ProtocolError as error:
            response = encode(Refusal(RefusalCode.MALFORMED, str(error)))
        protocol.write_bytes(response.status, response.headers or _MESSAGE_HEADERS, response.body)

    async def _handle_parsed(self, scope: Scope, protocol: Any, parser: RequestParser) -> Response:
        headers = scope.headers
        if scope.method != "POST":
            raise ProtocolError(f"{scope.path} takes POST, not {scope.method}")
        _check_body_length(headers, MAX_REQUEST_BYTES)
        token_hash = _hash_bearer_token(headers.get("authorization", ""))
        if not token_hash:
            raise RefusedError(Refusal(RefusalCode.UNAUTHENTICATED, "the Authorization header has no bearer token"))
        counts = self._request_counts
        count = counts.get(token_hash, 0)
        if count >= MAX_REQUESTS_PER_TOKEN:
            await asyncio.sleep(FLOOD_DELAY_S)
            raise RefusedError(Refusal(RefusalCode.OVERLOADED, f"this token has {count} open requests", FLOOD_DELAY_S))
        counts[token_hash] = count + 1
        try:
            return await self._forward(parser(token_hash, await _read_body(protocol)))
        finally:
            if count := counts.pop(token_hash) - 1:
                counts[token_hash] = count

    async def _handle_unparsed(self, scope: Scope, protocol: Any) -> Response:
        """Forward a request to a route of the core, which must authorize it before its body is read."""
        authorization = scope.headers.get("authorization", "")
        token_hash = _hash_bearer_token(authorization)
        if not token_hash and scope.method == "GET":  # A browser adds Basic credentials to forged requests too.
            token_hash = _hash_basic_password(authorization)
        has_body = _check_body_length(scope.headers, MAX_AUTHORIZED_BODY_BYTES) > 0
        request = HttpRequest(scope.method, scope.path, scope.query_string, token_hash, None if has_body else b"")
        response = await self._forward(request)
        if response.status == CONTINUE_STATUS:
            return await self._forward(replace(request, body=await _read_body(protocol)))
        return response

    def _forward(self, request: object) -> asyncio.Future[Response]:
        if len(self._forwarded) >= MAX_FORWARDED_COUNT:
            raise RefusedError(Refusal(RefusalCode.OVERLOADED, "the replica's request queue is full", 1.0))
        request_id = next(self._request_ids)
        response = self._forwarded[request_id] = self._loop.create_future()
        self.channel.send((request_id, request))
        return response

    def _receive_response(self, message: tuple[int, Response]) -> None:
        self._forwarded.pop(message[0]).set_result(message[1])


def _check_body_length(headers: Any, max_bytes: int) -> int:
    """Return the body's declared length, whose syntax the HTTP parser has checked."""
    if "transfer-encoding" in headers:
        raise ProtocolError("the request needs Content-Length, not Transfer-Encoding")
    length = int(headers.get("content-length", 0))
    if length > max_bytes:
        raise RefusedError(Refusal(RefusalCode.TOO_LARGE, f"the body has {length} bytes, and the limit is {max_bytes}"))
    return length


async def _read_body(protocol: Any) -> bytes:
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            body: bytes = await protocol.read()
    except (TimeoutError, RSGIReadError, RSGIProtocolClosed) as error:
        message = f"the body did not arrive within {BODY_TIMEOUT_S} s"
        raise RefusedError(Refusal(RefusalCode.UNAVAILABLE, message)) from error
    return body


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
    ingress = Ingress(pkgutil.resolve_name(settings.parsers_name))
    await ingress.channel.connect(connection)
    server = asyncio.create_task(serve_https(ingress.handle_request, settings.listener))
    done, _ = await asyncio.wait(
        [server, asyncio.create_task(ingress.channel.closed.wait())], return_when=asyncio.FIRST_COMPLETED
    )
    done.pop().result()
