"""The agent's open connections.

Invariant: a new connection is always admitted, and one that has completed no request never displaces one that has
while another such connection is open. Slow or silent peers therefore cannot lock terminals out.
"""

import socket
import threading
from collections import OrderedDict
from contextlib import suppress

MAX_CONNECTION_COUNT = 512


class ConnectionTable:
    """Thread-safe. Both dictionaries are ordered sets, least recently used first."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._new: dict[socket.socket, None] = {}
        self._established: OrderedDict[socket.socket, None] = OrderedDict()

    def admit_connection(self, connection: socket.socket) -> None:
        with self._lock:
            if len(self._new) + len(self._established) >= MAX_CONNECTION_COUNT:
                candidates = self._new or self._established
                del candidates[evicted := next(iter(candidates))]
                with suppress(OSError):  # `SSLSocket.shutdown` would change state that the handler's thread uses.
                    socket.socket.shutdown(evicted, socket.SHUT_RDWR)
            self._new[connection] = None

    def record_request(self, connection: socket.socket) -> None:
        """Call it after a complete, authorized request."""
        with self._lock:
            if connection in self._established:
                self._established.move_to_end(connection)
            elif connection in self._new:
                self._established[connection] = self._new.pop(connection)

    def remove_connection(self, connection: socket.socket) -> None:
        """Call it before `connection` is closed, because its descriptor can be reused."""
        with self._lock:
            self._new.pop(connection, None)
            self._established.pop(connection, None)
