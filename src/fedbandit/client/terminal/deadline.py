"""A deadline for a connection, whose own timeout limits only each single read and write."""

import socket
import ssl
from http.client import HTTPConnection

from fedbandit.protocol.clock import read_uptime_s

TIMEOUT_RESOLUTION_S = 0.001
"""A socket's timeout may exceed the deadline by this much, because setting it is a system call."""


class DeadlineSocket:
    """Replaces the socket of the open `connection` within a `with` block, as far as `AgentEndpoint` uses it.

    After `timeout_s`, an operation raises `OSError` instead of waiting.
    """

    def __init__(self, connection: HTTPConnection, timeout_s: float) -> None:
        self._connection, self._deadline_s = connection, read_uptime_s() + timeout_s
        self._stream: socket.socket = connection.sock

    def __enter__(self) -> None:
        self._connection.sock = self

    def __exit__(self, *error_info: object) -> None:
        if self._connection.sock is not None:
            self._connection.sock = self._stream

    def update_timeout(self) -> None:
        remaining_s, timeout_s = self._deadline_s - read_uptime_s(), self._stream.gettimeout()
        if timeout_s is None or not remaining_s <= timeout_s < remaining_s + TIMEOUT_RESOLUTION_S:
            self._stream.settimeout(max(0.0, remaining_s + TIMEOUT_RESOLUTION_S / 2))

    def sendall(self, content: bytes) -> None:
        while content:
            self.update_timeout()
            content = content[self._stream.send(content) :]

    def recv(self, byte_count: int) -> bytes:
        self.update_timeout()
        try:
            return self._stream.recv(byte_count)
        except (BlockingIOError, ssl.SSLWantReadError):
            raise TimeoutError("timed out") from None

    def close(self) -> None:
        self._stream.close()
