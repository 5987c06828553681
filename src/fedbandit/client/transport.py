"""HTTPS requests to a replica, bounded in size and time.

The store has one background thread, which must also persist outcomes while a request waits. Every socket operation
and name resolution therefore blocks for at most `POLL_INTERVAL_S`, and calls `on_wait` before each attempt.
"""

import base64
import concurrent.futures
import errno
import functools
import http.client
import io
import ipaddress
import os
import select
import socket
import ssl
import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, Protocol, TypeVar, cast
from urllib.parse import SplitResult, unquote, urlsplit

from fedbandit.protocol.aggregation import AggregatorLink
from fedbandit.protocol.codec import CONTENT_TYPE
from fedbandit.protocol.errors import ConfigurationError, FedbanditError
from fedbandit.protocol.limits import MAX_REPLY_BYTES
from fedbandit.protocol.store_config import StoreConfig

T = TypeVar("T")

POLL_INTERVAL_S = 0.1
MIN_BYTES_PER_S = 2_000
"""A request fails if it is slower than this on average, after `SETUP_TIMEOUT_COUNT` timeouts for round trips."""
SETUP_TIMEOUT_COUNT = 5
RESOLUTION_TIMEOUT_S = 60.0
"""Above a resolver's own timeouts, which it needs to reach its second name server."""
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


class TransportError(FedbanditError):
    """No complete reply arrived. The request may still have taken effect."""


class Transport(Protocol):
    def post(
        self, replica_url: str, path: str, body: bytes, timeout_s: float, on_wait: Callable[[], None]
    ) -> tuple[int, bytes]:
        """Return the reply's status and body, or raise `TransportError` after `timeout_s` without progress."""

    def close(self) -> None:
        """Close the connection that `post` keeps for the next request, if any."""


@functools.cache
def create_tls_context(ca_certificate: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # The certificates use P-256 too, so a larger group only adds CPU time on both sides (journal/storm-benchmark.md).
    context.set_ecdh_curve("prime256v1")
    try:
        context.load_verify_locations(cadata=ca_certificate)
    except (ssl.SSLError, TypeError, ValueError) as error:
        raise ConfigurationError(f"ca_certificate is not a PEM certificate: {error}") from error
    return context


class HttpsTransport:
    def __init__(self, config: StoreConfig | AggregatorLink) -> None:
        self._token = config.token
        self._tls_context = create_tls_context(config.ca_certificate)
        self._socket: socket.socket | None = None
        self._replica_url = ""

    def post(
        self, replica_url: str, path: str, body: bytes, timeout_s: float, on_wait: Callable[[], None]
    ) -> tuple[int, bytes]:
        deadline = _Deadline(timeout_s, on_wait)
        try:
            url = urlsplit(replica_url)
            # An idle connection is readable only if the peer has closed it.
            if self._socket is None or self._replica_url != replica_url or _poll_socket(self._socket, select.POLLIN, 0):
                self.close()
                self._socket, self._replica_url = self._connect(url, deadline), replica_url
            head = (
                f"POST {path} HTTP/1.1\r\nHost: {url.netloc}\r\nAuthorization: Bearer {self._token}\r\n"
                f"Content-Type: {CONTENT_TYPE}\r\nContent-Length: {len(body)}\r\n\r\n"
            )
            response = _send_request(self._socket, head.encode("ascii") + body, deadline)
            reply = _read_body(response)
        except (OSError, ValueError, http.client.HTTPException) as error:
            self.close()
            raise TransportError(str(error) or type(error).__name__) from error
        except TransportError:
            self.close()
            raise
        if response.will_close:
            self.close()
        return response.status, reply

    def close(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None

    def _connect(self, url: SplitResult, deadline: "_Deadline") -> socket.socket:
        host, port = url.hostname or "", url.port or http.client.HTTPS_PORT
        proxy, start_s = _find_proxy(url), time.monotonic()
        if proxy is None:
            self._socket = _connect_tcp(host, port, deadline)
        else:
            self._socket = _connect_tcp(proxy.hostname or "", proxy.port or http.client.HTTP_PORT, deadline)
            _open_tunnel(self._socket, proxy, f"[{host}]:{port}" if ":" in host else f"{host}:{port}", deadline)
        deadline.allow_round_trip(time.monotonic() - start_s)
        self._socket = tls_socket = self._tls_context.wrap_socket(
            self._socket, server_hostname=host, do_handshake_on_connect=False
        )
        deadline.run_operation(tls_socket.do_handshake)
        return tls_socket


class _Deadline:
    """The time limits of one request: one for each operation, and one for the total."""

    def __init__(self, timeout_s: float, on_wait: Callable[[], None]) -> None:
        self._timeout_s = timeout_s
        self._on_wait = on_wait
        self._end_s = time.monotonic() + SETUP_TIMEOUT_COUNT * timeout_s

    def allow_bytes(self, byte_count: int) -> None:
        self._end_s += byte_count / MIN_BYTES_PER_S

    def allow_round_trip(self, round_trip_s: float) -> None:
        """A slow connection setup shows a slow link, on which the short timeout of a fast link would expire."""
        self._timeout_s += 2 * round_trip_s
        self._end_s += SETUP_TIMEOUT_COUNT * round_trip_s

    def allow_request(self, byte_count: int) -> None:
        """The kernel buffers a request, so its transmission is part of the wait for the reply."""
        self.allow_bytes(byte_count)
        self._timeout_s += byte_count / MIN_BYTES_PER_S / 4

    def wait_for_resolution(self, future: Future[T]) -> T:
        """The wait does not count towards the request's limits."""
        start_s = time.monotonic()
        while not future.done():
            if time.monotonic() - start_s > RESOLUTION_TIMEOUT_S:
                raise TransportError(f"name resolution gave no answer within {RESOLUTION_TIMEOUT_S:.0f} s")
            self._on_wait()
            concurrent.futures.wait([future], POLL_INTERVAL_S)
        self._end_s += time.monotonic() - start_s
        return future.result()

    def run_operation(self, operation: Callable[[], T]) -> T:
        """Repeat `operation` until it does not raise `TimeoutError`."""
        operation_end_s = time.monotonic() + self._timeout_s
        while time.monotonic() < self._end_s:
            self._on_wait()
            try:
                return operation()
            except TimeoutError:
                if time.monotonic() >= operation_end_s:
                    raise TransportError(f"no response within {self._timeout_s:.1f} s") from None
        raise TransportError(f"the transfer is slower than {MIN_BYTES_PER_S} bytes/s")


class _ReplyReader(io.RawIOBase):
    """The part of a socket that `HTTPResponse` uses. The size limit includes headers and chunk framing."""

    def __init__(self, connection: socket.socket, deadline: _Deadline) -> None:
        self._connection = connection
        self._deadline = deadline
        self._byte_count = 0

    def makefile(self, mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        byte_count = self._deadline.run_operation(lambda: self._connection.recv_into(buffer))
        self._deadline.allow_bytes(byte_count)
        self._byte_count += byte_count
        if self._byte_count > MAX_REPLY_BYTES:
            raise TransportError(f"the reply exceeds {MAX_REPLY_BYTES} bytes")
        return byte_count


def _send_request(connection: socket.socket, request: bytes, deadline: _Deadline) -> http.client.HTTPResponse:
    deadline.allow_request(len(request))
    unsent = memoryview(request)
    while unsent:
        unsent = unsent[deadline.run_operation(functools.partial(connection.send, unsent)) :]
    response = http.client.HTTPResponse(cast(socket.socket, _ReplyReader(connection, deadline)))
    response.begin()
    return response


def _read_body(response: http.client.HTTPResponse) -> bytes:
    body = b"".join(iter(functools.partial(response.read, io.DEFAULT_BUFFER_SIZE), b""))
    if response.length:
        raise TransportError(f"the connection closed {response.length} bytes before the end of the reply")
    return body


def _resolve_host(host: str, port: int, deadline: _Deadline) -> list[Any]:
    """`getaddrinfo` has no timeout, so a name is resolved in a daemon thread, which cannot delay the process's exit."""
    with suppress(ValueError):
        family = socket.AF_INET if ipaddress.ip_address(host).version == 4 else socket.AF_INET6
        return [(family, socket.SOCK_STREAM, 0, "", (host, port))]
    future: Future[list[Any]] = Future()

    def run_resolution() -> None:
        try:
            future.set_result(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
        except (OSError, ValueError) as error:
            future.set_exception(error)

    threading.Thread(target=run_resolution, name="fedbandit-resolver", daemon=True).start()
    return deadline.wait_for_resolution(future)


def _connect_tcp(host: str, port: int, deadline: _Deadline) -> socket.socket:
    errors: list[Exception] = []
    for family, kind, protocol, _, address in _resolve_host(host, port, deadline):
        connection = socket.socket(family, kind, protocol)
        try:
            connection.setblocking(False)
            code = connection.connect_ex(address)
            if code == errno.EINPROGRESS:
                code = deadline.run_operation(functools.partial(_poll_connection, connection))
            if code:
                raise OSError(code, os.strerror(code))
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.settimeout(POLL_INTERVAL_S)
            return connection
        except (OSError, TransportError) as error:
            connection.close()
            errors.append(error)
    raise errors[0]


def _poll_connection(connection: socket.socket) -> int:
    """Return the error code of a finished connection attempt, or raise `TimeoutError`."""
    if not _poll_socket(connection, select.POLLOUT, POLL_INTERVAL_S):
        raise TimeoutError
    return connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)


def _poll_socket(connection: socket.socket, events: int, timeout_s: float) -> bool:
    poller = select.poll()
    poller.register(connection, events)
    return bool(poller.poll(timeout_s * 1000))


def _find_proxy(url: SplitResult) -> SplitResult | None:
    if url.hostname in _LOOPBACK_HOSTS:
        return None
    proxy_url = urllib.request.getproxies().get("https")
    if not proxy_url or urllib.request.proxy_bypass(url.netloc):
        return None
    proxy = urlsplit(proxy_url if "://" in proxy_url else f"http://{proxy_url}")
    if proxy.scheme != "http":
        raise TransportError(f"HTTPS_PROXY has the scheme {proxy.scheme!r}, and only 'http' is supported")
    return proxy


def _open_tunnel(connection: socket.socket, proxy: SplitResult, authority: str, deadline: _Deadline) -> None:
    head = f"CONNECT {authority} HTTP/1.1\r\nHost: {authority}\r\n"
    if proxy.username is not None:
        credentials = f"{unquote(proxy.username)}:{unquote(proxy.password or '')}"
        head += f"Proxy-Authorization: Basic {base64.b64encode(credentials.encode()).decode()}\r\n"
    status = _send_request(connection, f"{head}\r\n".encode("ascii"), deadline).status
    if status != http.HTTPStatus.OK:
        raise TransportError(f"the proxy {proxy.hostname} answered CONNECT with status {status}")
