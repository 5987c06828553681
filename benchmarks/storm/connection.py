"""A minimal HTTPS client on a non-blocking socket. asyncio's transports cost the generator too much CPU."""

import asyncio
import functools
import math
import random
import re
import socket
import struct
import time
from collections.abc import Callable

from benchmarks.storm.tls import ClientHello, TlsSession
from fedbandit.client.http.transport import create_tls_context
from fedbandit.protocol.messages import HEARTBEAT, HEARTBEAT_PREFERENCE, STREAMED_STATUS_BYTES

_IP_BIND_ADDRESS_NO_PORT = 24
_SO_TIMESTAMP = 29
_TIMEVAL = struct.Struct("ll")
_ANCILLARY_BYTES = socket.CMSG_SPACE(_TIMEVAL.size)
_CONTENT_LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)", re.IGNORECASE)
_HEARTBEAT_CHUNKS = re.compile(rb"(?:1\r\n%s\r\n)*" % HEARTBEAT)
_LAST_CHUNK = b"\r\n0\r\n\r\n"


def encode_request(path: str, token: str, body: bytes, *, takes_heartbeats: bool = False) -> bytes:
    headers = f"Authorization: Bearer {token}\r\n" + (f"Prefer: {HEARTBEAT_PREFERENCE}\r\n" if takes_heartbeats else "")
    head = f"POST {path} HTTP/1.1\r\nHost: replica\r\n{headers}Content-Length: {len(body)}\r\n\r\n"
    return head.encode() + body


@functools.cache
def _get_client_hello(ca_certificate: str, host: str) -> ClientHello:
    return ClientHello(create_tls_context(ca_certificate), host)


class Connection:
    """Each wait raises `TimeoutError` after `timeout_s` without progress, unless that is None, and at `deadline_s`."""

    def __init__(self, timeout_s: float | None) -> None:
        self.timeout_s = timeout_s
        self.deadline_s = math.inf
        """A monotonic time."""
        self._loop = asyncio.get_running_loop()
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)
        self.received_s = 0.0
        """The Unix time at which the kernel received the last bytes read. It excludes the generator's own queue."""
        self.find_resume_s: Callable[[float], float] | None = None
        """Returns the Unix time at which to process the bytes of a given `received_s`. With None, that is at once."""
        self._received = b""
        self._waiter: asyncio.Future[None] | None = None
        self._has_reader = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_s = self._wait_end_s = math.inf

    def close(self) -> None:
        self._set_timer(math.inf)
        self._remove_reader()
        self._socket.close()

    async def connect(
        self, host: str, port: int, ca_certificate: str, on_connect: Callable[[], None] = lambda: None
    ) -> None:
        if host == "127.0.0.1":  # One source address has too few ports for an overload.
            self._socket.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
            self._socket.bind((f"127.0.0.{random.randint(2, 254)}", 0))
        self._socket.connect_ex((host, port))
        hello = _get_client_hello(ca_certificate, host)
        try:
            self._socket.send(hello.record)
        except BlockingIOError:
            descriptor = self._socket.fileno()
            self._loop.add_writer(descriptor, self._finish_wait)
            try:
                await self._wait_for_socket()
            finally:
                self._loop.remove_writer(descriptor)
            self._socket.send(hello.record)  # Raises the error of a failed connection attempt.
        on_connect()
        self._session = TlsSession(hello)
        while not self._session.finished_records:
            await self._receive()
        self._socket.send(self._session.finished_records)

    def send(self, data: bytes) -> None:
        """`data` must fit in the socket's send buffer."""
        self._socket.sendall(self._session.encrypt_data(data))

    async def post(self, request: bytes, on_heartbeat: Callable[[], None] = lambda: None) -> tuple[int, bytes]:
        """Return the reply's status and body."""
        self.send(request)
        received = b""
        while b"\r\n\r\n" not in received:
            received += await self._receive()
        head, _, body = received.partition(b"\r\n\r\n")
        if (length := _CONTENT_LENGTH.search(head)) is None:
            return await self._read_stream(body, on_heartbeat)
        while len(body) < int(length[1]):
            body += await self._receive()
        return int(head[9:12]), body

    async def _read_stream(self, chunks: bytes, on_heartbeat: Callable[[], None]) -> tuple[int, bytes]:
        """Heartbeats, and then one chunk with the status and the body."""
        while not chunks.endswith(_LAST_CHUNK):
            on_heartbeat()
            chunks += await self._receive()
        content = chunks[_HEARTBEAT_CHUNKS.match(chunks).end() :].partition(b"\r\n")[2].removesuffix(_LAST_CHUNK)
        return int.from_bytes(content[:STREAMED_STATUS_BYTES]), content[STREAMED_STATUS_BYTES:]

    async def _receive(self) -> bytes:
        """Return the next application data, which can be empty."""
        if not self._has_reader:  # It stays registered, which saves two system calls for each wait.
            self._loop.add_reader(self._socket.fileno(), self._read_socket)
            self._has_reader = True
        await self._wait_for_socket()
        received, self._received = self._received, b""
        if not received:
            raise ConnectionResetError("the server closed the connection")
        return self._session.receive_bytes(received)

    def _read_socket(self) -> None:
        if self._waiter is None:
            self._remove_reader()
            return
        is_first = not self._received
        try:
            received, ancillary, _, _ = self._socket.recvmsg(64 * 1024, _ANCILLARY_BYTES)
        except ConnectionError:
            received, ancillary = b"", []
        if received or is_first:  # Linux starts to timestamp packets only shortly after the first socket asks for it.
            seconds, microseconds = _TIMEVAL.unpack(ancillary[0][2]) if ancillary else (time.time(), 0)
            self.received_s, self._received = seconds + microseconds / 1e6, self._received + received
        if not received:
            self._remove_reader()
        if is_first and self.find_resume_s is not None:
            self._wait_end_s = math.inf
            self._loop.call_later(self.find_resume_s(self.received_s) - time.time() + 0.001, self._finish_wait)
        elif is_first:
            self._finish_wait()

    async def _wait_for_socket(self) -> None:
        self._waiter = self._loop.create_future()
        self._wait_end_s = min(self.deadline_s, time.monotonic() + (self.timeout_s or math.inf))
        if self._wait_end_s < self._timer_s:  # Otherwise the timer of an earlier wait serves this one too.
            self._set_timer(self._wait_end_s)
        try:
            await self._waiter
        finally:
            self._waiter = None

    def _set_timer(self, time_s: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        delay_s, self._timer_s = time_s - time.monotonic() + 0.001, time_s
        self._timer = None if time_s == math.inf else self._loop.call_later(delay_s, self._check_timeout)

    def _check_timeout(self) -> None:
        is_waiting = self._waiter is not None and not self._waiter.done()
        if is_late := is_waiting and time.monotonic() >= self._wait_end_s:
            self._waiter.set_exception(TimeoutError())
        self._set_timer(self._wait_end_s if is_waiting and not is_late else math.inf)

    def _finish_wait(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)

    def _remove_reader(self) -> None:
        if self._has_reader:
            self._loop.remove_reader(self._socket.fileno())
            self._has_reader = False
