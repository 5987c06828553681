"""One HTTPS connection to a replica, which never blocks up to the first bytes of a reply."""

import base64
import encodings.idna  # noqa: F401  The first connection would load it from the disk, while holding the GIL.
import errno
import fcntl
import functools
import http.client
import ipaddress
import os
import select
import socket
import ssl
import sys
import termios
import time
import urllib.request
from collections.abc import Callable, Generator, Iterator
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar, cast
from urllib.parse import SplitResult, unquote, urlsplit

from fedbandit.client.http.hedging import Stage
from fedbandit.protocol.limits import MAX_REQUEST_BYTES
from fedbandit.protocol.messages import HEARTBEAT_PREFERENCE
from fedbandit.protocol.worker import start_call

T = TypeVar("T")

RESOLUTION_TIMEOUT_S = 60.0
"""Above a resolver's own timeouts, which it needs to reach its second name server."""
KEEP_ALIVE_IDLE_S = 180
"""Below the four minutes after which many NAT gateways forget a connection. A probe and its answer take 104 bytes."""
KEEP_ALIVE_PROBE_INTERVAL_S = 3
KEEP_ALIVE_PROBE_COUNT = 4
RECEIVE_BYTES = 16 * 1024
SEGMENT_BYTES = 1_000
"""Less than a full TCP segment, and more than the session tickets that can precede a reply."""
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


class Progress(NamedTuple):
    stage: Stage
    is_measurement: bool = False


Steps = Generator[Progress | None, None, T]
"""Yields None while it waits for the socket's `events`."""


class HttpsConnection:
    def __init__(self, replica_url: str, tls_context: ssl.SSLContext) -> None:
        self.replica_url = replica_url
        self.socket: socket.socket | None = None
        self.events = 0
        """What the socket must be ready for before `advance_request` can go on. 0 during name resolution."""
        self.reply_start: bytes | None = None
        """The first bytes of the reply. Empty if the connection closed instead."""
        self._tls_context = tls_context
        self._steps: Iterator[Progress | None] = iter(())

    @property
    def is_reusable(self) -> bool:
        """An idle connection is readable only if the peer has closed it."""
        return self.socket is not None and not _is_socket_ready(self.socket, select.POLLIN)

    @property
    def is_idle(self) -> bool:
        """Whether no byte awaits a read. It takes a tenth of the time of an attempt to read."""
        return self.is_reusable and not cast(ssl.SSLSocket, self.socket).pending()

    def start_request(
        self, path: str, token: str, body: bytes, address_timeout_s: float, *, takes_heartbeats: bool
    ) -> None:
        """Only `advance_request` raises, so a malformed URL fails no other attempt."""
        headers = f"Authorization: Bearer {token}\r\n" + (
            f"Prefer: {HEARTBEAT_PREFERENCE}\r\n" if takes_heartbeats else ""
        )
        self.reply_start, self._steps = None, self._run_request(path, headers, body, address_timeout_s)

    def wait_for_more(self) -> None:
        """Set `reply_start` to None until more bytes have arrived. It then has all of them."""
        assert self.socket is not None and self.reply_start is not None
        self._steps, self.reply_start = self._extend_reply(self.socket, self.reply_start), None
        self.events = select.POLLIN

    def advance_request(self) -> Iterator[Progress]:
        """Do what is possible without waiting. Raises `OSError` or `ValueError`."""
        while (progress := next(self._steps, None)) is not None:
            yield progress
            if not self.events:
                return

    def close(self) -> None:
        self._steps = iter(())
        if self.socket is not None:
            self.socket.close()
            self.socket = None

    def _run_request(self, path: str, headers: str, body: bytes, address_timeout_s: float) -> Steps[None]:
        url = urlsplit(self.replica_url)
        head = f"POST {path} HTTP/1.1\r\nHost: {url.netloc}\r\n{headers}Content-Length: {len(body)}\r\n\r\n"
        request = head.encode("ascii") + body
        connection = self.socket or (yield from self._connect(url, address_timeout_s))
        connection.setblocking(False)
        steps = self._exchange_bytes(connection, request)
        yield from _report_acknowledgements(connection, steps) if len(body) > MAX_REQUEST_BYTES else steps

    def _exchange_bytes(self, connection: socket.socket, request: bytes) -> Steps[None]:
        yield from self._send_bytes(connection, request)
        yield Progress(Stage.WAITING)
        self.reply_start = yield from self._receive_record(connection)

    def _extend_reply(self, connection: socket.socket, received: bytes) -> Steps[None]:
        if not (record := (yield from self._receive_record(connection))):
            raise ConnectionResetError("the connection closed after a heartbeat")
        self.reply_start = received + record

    def _receive_record(self, connection: socket.socket) -> Steps[bytes]:
        """TLS delivers only whole records, which take seconds on a slow link. Their segments count as progress."""
        segment_count = 0
        while True:
            with suppress(BlockingIOError):
                is_segment = len(socket.socket.recv(connection, SEGMENT_BYTES, socket.MSG_PEEK)) == SEGMENT_BYTES
                if is_segment and segment_count < RECEIVE_BYTES // SEGMENT_BYTES:
                    segment_count += 1
                    yield Progress(Stage.RECEIVING)
            with suppress(ssl.SSLWantReadError):
                return connection.recv(RECEIVE_BYTES)
            self.events = select.POLLIN
            yield None

    def _connect(self, url: SplitResult, address_timeout_s: float) -> Steps[socket.socket]:
        host, port = url.hostname or "", url.port or http.client.HTTPS_PORT
        proxy = _find_proxy(url)
        peer = (host, port) if proxy is None else (proxy.hostname or "", proxy.port or http.client.HTTP_PORT)
        connection = yield from self._connect_tcp((yield from _resolve_host(*peer)), address_timeout_s)
        if proxy is not None:
            yield from self._open_tunnel(connection, proxy, f"[{host}]:{port}" if ":" in host else f"{host}:{port}")
        yield Progress(Stage.SENDING, is_measurement=True)
        self.socket = tls_socket = self._tls_context.wrap_socket(
            connection, server_hostname=host, do_handshake_on_connect=False
        )
        yield from self._run_operation(tls_socket.do_handshake, select.POLLIN)
        return tls_socket

    def _connect_tcp(self, addresses: list[Any], address_timeout_s: float) -> Steps[socket.socket]:
        codes: list[int] = []
        for family, kind, protocol, _, address in addresses:
            try:
                self.socket = connection = socket.socket(family, kind, protocol)
            except OSError as error:  # Such as an IPv6 address on a kernel without IPv6.
                codes.append(error.errno or errno.EAFNOSUPPORT)
                continue
            self.events = select.POLLOUT
            _set_socket_options(connection)
            yield Progress(Stage.CONNECTING)
            code, end_s = connection.connect_ex(address), time.monotonic() + address_timeout_s
            while code == errno.EINPROGRESS:
                if _is_socket_ready(connection, select.POLLOUT):
                    code = connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
                elif len(codes) + 1 < len(addresses) and time.monotonic() >= end_s:
                    code = errno.ETIMEDOUT
                else:
                    yield None
            if not code:
                return connection
            connection.close()
            codes.append(code)
        code = next((each for each in codes if each != errno.EAFNOSUPPORT), codes[0])
        raise OSError(code, os.strerror(code))

    def _open_tunnel(self, connection: socket.socket, proxy: SplitResult, authority: str) -> Steps[None]:
        head = f"CONNECT {authority} HTTP/1.1\r\nHost: {authority}\r\n"
        if proxy.username is not None:
            credentials = f"{unquote(proxy.username)}:{unquote(proxy.password or '')}"
            head += f"Proxy-Authorization: Basic {base64.b64encode(credentials.encode()).decode()}\r\n"
        connection.sendall(f"{head}\r\n".encode("ascii"))  # It fits in the empty send buffer.
        reply = b""
        while not reply.endswith((b"\r\n\r\n", b"\n\n")) and len(reply) < RECEIVE_BYTES:
            if not (received := (yield from self._run_operation(lambda: connection.recv(1), select.POLLIN))):
                break
            reply += received
        status_line = reply.partition(b"\n")[0].strip().decode("ascii", "replace")
        if status_line.split()[1:2] != ["200"]:
            raise ConnectionError(f"the proxy {proxy.hostname} answered CONNECT with {status_line!r:.100}")

    def _send_bytes(self, connection: socket.socket, data: bytes) -> Steps[None]:
        unsent = memoryview(data)
        self.events = select.POLLOUT
        while unsent:
            yield Progress(Stage.SENDING)
            unsent = unsent[(yield from self._run_operation(lambda: connection.send(unsent), select.POLLOUT)) :]  # noqa: B023

    def _run_operation(self, operation: Callable[[], T], events: int) -> Steps[T]:
        while True:
            try:
                return operation()
            except ssl.SSLWantReadError:
                self.events = select.POLLIN
            except ssl.SSLWantWriteError:
                self.events = select.POLLOUT
            except BlockingIOError:
                self.events = events
            yield None


def _report_acknowledgements(connection: socket.socket, steps: Steps[None]) -> Steps[None]:
    """The kernel can buffer a batch that takes minutes on a slow link. Each acknowledged part counts as progress."""
    stage, queued_count = Stage.SENDING, 0
    for progress in steps:
        previous_count, queued_count = queued_count, _count_queued_bytes(connection)
        if progress is not None:
            stage = progress.stage
        elif queued_count < previous_count:
            yield Progress(stage)
        yield progress


def _count_queued_bytes(connection: socket.socket) -> int:
    """Return how many sent bytes the peer has not acknowledged, or 0 unless the kernel is Linux."""
    if sys.platform != "linux":
        return 0
    return int.from_bytes(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def _set_socket_options(connection: socket.socket) -> None:
    connection.setblocking(False)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if sys.platform == "darwin":
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPALIVE, KEEP_ALIVE_IDLE_S)
    else:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEP_ALIVE_IDLE_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEP_ALIVE_PROBE_INTERVAL_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, KEEP_ALIVE_PROBE_COUNT)


def _is_socket_ready(connection: socket.socket, events: int) -> bool:
    poller = select.poll()
    poller.register(connection, events)
    return bool(poller.poll(0))


def _resolve_host(host: str, port: int) -> Steps[list[Any]]:
    """`getaddrinfo` has no timeout, so a name is resolved in a daemon thread, which cannot delay the process's exit."""
    with suppress(ValueError):
        family = socket.AF_INET if ipaddress.ip_address(host).version == 4 else socket.AF_INET6
        return [(family, socket.SOCK_STREAM, 0, "", (host, port))]
    resolve = functools.partial(socket.getaddrinfo, host, port, type=socket.SOCK_STREAM)
    future = start_call("fedbandit-resolver", resolve, is_daemon=True)
    end_s = time.monotonic() + RESOLUTION_TIMEOUT_S
    while not future.done():
        if time.monotonic() > end_s:
            raise TimeoutError(f"name resolution gave no answer within {RESOLUTION_TIMEOUT_S:.0f} s")
        yield Progress(Stage.RESOLVING)
    return future.result()


def _find_proxy(url: SplitResult) -> SplitResult | None:
    if url.hostname in _LOOPBACK_HOSTS:
        return None
    proxy_url = urllib.request.getproxies().get("https")
    if not proxy_url or urllib.request.proxy_bypass(url.netloc):
        return None
    proxy = urlsplit(proxy_url if "://" in proxy_url else f"http://{proxy_url}")
    if proxy.scheme != "http":
        raise ValueError(f"HTTPS_PROXY has the scheme {proxy.scheme!r}, and only 'http' is supported")
    return proxy
