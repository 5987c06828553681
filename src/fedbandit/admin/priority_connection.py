"""Connects an operator to a replica whose admission control drops the stores' connection attempts."""

import contextlib
import errno
import http.client
import os
import selectors
import socket
import ssl
import time
from collections import deque
from typing import Any, cast

from fedbandit.server.overload import OPERATOR_SEGMENT_BYTES

ATTEMPT_INTERVAL_S = 0.1
"""A short accept queue drops marked SYNs too, and the kernel repeats one only after a second."""


class PriorityConnection(http.client.HTTPSConnection):
    def __init__(self, authority: str, timeout_s: float, context: ssl.SSLContext) -> None:
        super().__init__(authority, timeout=timeout_s, context=context)
        self._timeout_s, self._tls_context = timeout_s, context

    def connect(self) -> None:
        with open_marked_socket(self.host, self.port, self._timeout_s) as connection:
            connection.settimeout(self._timeout_s)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.sock = self._tls_context.wrap_socket(connection, server_hostname=self.host)


def open_marked_socket(host: str, port: int, timeout_s: float) -> socket.socket:
    """Start attempts to the addresses of `host` in turn, and return the first that connects. Raises `OSError`."""
    addresses = deque(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    deadline_s = time.monotonic() + timeout_s
    with selectors.DefaultSelector() as selector, contextlib.ExitStack() as attempts:
        while time.monotonic() < deadline_s:
            addresses.rotate(-1)
            try:
                attempt = attempts.enter_context(_start_attempt(address := addresses[-1]))
                selector.register(attempt, selectors.EVENT_WRITE, address)
                for key, _ in selector.select(ATTEMPT_INTERVAL_S):
                    attempt, address = cast(socket.socket, key.fileobj), key.data
                    selector.unregister(attempt)
                    if code := attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                        raise OSError(code, os.strerror(code))
                    return attempt.dup()
            except OSError:
                if not (addresses := deque(each for each in addresses if each != address)):
                    raise
    raise TimeoutError(f"no connection within {timeout_s:.0f} s")


def _start_attempt(address: tuple[Any, ...]) -> socket.socket:
    attempt = socket.socket(*address[:3])
    attempt.setblocking(False)
    with contextlib.suppress(OSError):  # macOS can only lower the value below its default of 512.
        attempt.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, OPERATOR_SEGMENT_BYTES)
    if (code := attempt.connect_ex(address[4])) not in (0, errno.EINPROGRESS):
        attempt.close()
        raise OSError(code, os.strerror(code))
    return attempt
