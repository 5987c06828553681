"""A deadline for `http.client`, whose own timeout limits only each single read and write."""

import io
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPConnection
from typing import Any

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
    """The part of a socket that `HTTPConnection` uses."""

    def __init__(self, stream: socket.socket, deadline_s: float) -> None:
        self._stream, self._deadline_s = stream, deadline_s

    def update_timeout(self) -> None:
        self._stream.settimeout(max(0.0, self._deadline_s - read_uptime_s()))

    def sendall(self, content: bytes) -> None:
        unsent = memoryview(content)
        while unsent:
            self.update_timeout()
            unsent = unsent[self._stream.send(unsent) :]

    def makefile(self, mode: str) -> io.BufferedReader:
        return io.BufferedReader(_DeadlineReader(self, self._stream.makefile("rb", buffering=0)))

    def close(self) -> None:
        self._stream.close()


class _DeadlineReader(io.RawIOBase):
    def __init__(self, deadline_socket: _DeadlineSocket, file: io.RawIOBase) -> None:
        self._socket, self._file = deadline_socket, file

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        self._socket.update_timeout()
        if (byte_count := self._file.readinto(buffer)) is None:
            raise TimeoutError("timed out")
        return byte_count

    def close(self) -> None:
        self._file.close()
        super().close()
