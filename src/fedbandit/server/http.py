"""Requests and responses as they pass between an ingress worker and the core."""

import hashlib
import math
import secrets
from collections.abc import Callable
from typing import Any

import msgspec

from fedbandit.protocol.codec import CONTENT_TYPE, encode_message
from fedbandit.protocol.refusals import Refusal, RefusalCode

JSON_TYPE = "application/json"
CONTINUE_STATUS = 100
FORWARDED_HEADERS = ("content-type", "cookie", "sec-fetch-site", "user-agent")
BASIC_CHALLENGE = ("www-authenticate", 'Basic realm="fedbandit"')
UNAVAILABLE = Refusal(RefusalCode.UNAVAILABLE, "no quorum answered in time; the request may still take effect", 0.2)


class HttpRequest(msgspec.Struct, frozen=True, array_like=True, tag=0):
    """A request to a path without a `RequestParser`."""

    method: str
    path: str
    query: str
    token_hash: bytes
    """Empty if the request has no credentials."""
    body: bytes | None
    """None while the worker has not read the body. `CONTINUE_STATUS` makes it forward the request again, with it."""
    accepts_gzip: bool = False
    headers: dict[str, str] = {}
    """Those of `FORWARDED_HEADERS` that the request has."""
    client_address: str = ""
    """The peer's host and port."""


class SharedRange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A part of a body that `shared_ranges` sends once on each connection between processes."""

    offset: int
    length: int
    tag: bytes


class Response(msgspec.Struct, frozen=True, array_like=True, gc=False):
    status: int
    body: bytes = b""
    headers: list[tuple[str, str]] | None = None
    """None stands for the content type of MessagePack."""
    shared_range: SharedRange | None = None


HELD_RESPONSE = Response(102)
"""Precedes the response to an upload that the core holds on purpose. The worker stops counting it as load."""


class ErrorBody(msgspec.Struct, frozen=True):
    """A refusal as JSON."""

    code: RefusalCode
    message: str


RequestParser = Callable[[bytes, bytes], Any]
"""Runs in a worker. Turns (token hash, body) into a request for the core, or raises `ProtocolError`."""

Respond = Callable[[Response], None]


def accepts_gzip(accept_encoding: str) -> bool:
    """A coding with parameters, such as `gzip;q=0`, does not count."""
    return "gzip" in map(str.strip, accept_encoding.lower().split(","))


def generate_token() -> str:
    return secrets.token_hex(24)


def hash_token(token: str) -> bytes:
    """Tokens are random and long, so a fast hash without a salt is enough."""
    return hashlib.sha256(token.encode()).digest()


def build_json_response(body: object) -> Response:
    return build_operator_response(msgspec.json.encode(body), JSON_TYPE)


def build_operator_response(body: bytes, content_type: str, *headers: tuple[str, str]) -> Response:
    common = [("content-type", content_type), ("x-content-type-options", "nosniff"), ("cache-control", "no-store")]
    return Response(200, body, [*common, *headers])


def encode_refusal(refusal: Refusal) -> Response:
    """For a path that has a `RequestParser`."""
    return _build_refusal_response(refusal, encode_message(refusal), [("content-type", CONTENT_TYPE)])


def encode_final_refusal(refusal: Refusal) -> Response:
    """Also close the connection, so that a load balancer sends the store's next request to another server."""
    return _build_refusal_response(
        refusal, encode_message(refusal), [("content-type", CONTENT_TYPE), ("connection", "close")]
    )


def encode_json_refusal(refusal: Refusal) -> Response:
    """For every other path."""
    headers = [("content-type", JSON_TYPE)]
    if refusal.code is RefusalCode.UNAUTHENTICATED:
        headers.append(BASIC_CHALLENGE)
    body = msgspec.json.encode(ErrorBody(refusal.code, refusal.message))
    return _build_refusal_response(refusal, body, headers)


def _build_refusal_response(refusal: Refusal, body: bytes, headers: list[tuple[str, str]]) -> Response:
    if refusal.retry_after_s is not None:
        headers.append(("retry-after", str(math.ceil(refusal.retry_after_s))))
    return Response(refusal.code.http_status, body, headers)


EXPIRED_RESPONSE = encode_refusal(Refusal(RefusalCode.OVERLOADED, "the request has expired in a queue", 1.0))
