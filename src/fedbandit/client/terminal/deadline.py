"""A deadline for a connection, whose own timeout limits only each single read and write."""

import socket
import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPConnection

from fedbandit.protocol.clock import read_uptime_s


@contextmanager
def limit_duration(connection: HTTPConnection, timeout_s: float) -> Iterator[None]:
    """After `timeout_s`, an operation on the open `connection` raises `OSError` instead of waiting."""
    stream = connection.sock
    connection.sock = _DeadlineSocket(stream, read_uptime_s() + timeout_s)
    try:
        yield
    finally:
        if connection.sock is not None:
            connection.sock = stream


class _DeadlineSocket:
    """The part of a socket that `AgentEndpoint` uses."""

    def __init__(self, stream: socket.socket, deadline_s: float) -> None:
        self._stream, self._deadline_s = stream, deadline_s

    def update_timeout(self) -> None:
        self._stream.settimeout(max(0.0, self._deadline_s - read_uptime_s()))

    def sendall(self, content: bytes) -> None:
        unsent = memoryview(content)
        while unsent:
            self.update_timeout()
            unsent = unsent[self._stream.send(unsent) :]

    def recv(self, byte_count: int) -> bytes:
        self.update_timeout()
        try:
            return self._stream.recv(byte_count)
        except (BlockingIOError, ssl.SSLWantReadError):
            raise TimeoutError("timed out") from None

    def close(self) -> None:
        self._stream.close()
