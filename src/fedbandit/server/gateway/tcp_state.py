"""Tells a peer whose machine is unreachable from one whose process is busy: the latter's kernel acknowledges data."""

import socket
import struct
import sys

_TCP_INFO = struct.Struct("=24xI24xII")
"""`tcpi_unacked`, `tcpi_last_data_recv` and `tcpi_last_ack_recv` of Linux's `struct tcp_info`."""


def read_unacknowledged_s(connection: socket.socket | None) -> float:
    """Return the time since the peer's last packet if sent data awaits its acknowledgement, and otherwise 0.

    A TLS transport's socket is None one event loop iteration before its protocol learns of the loss.
    """
    if sys.platform != "linux" or connection is None:
        return 0.0
    try:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    except OSError:  # The connection has just been closed.
        return 0.0
    segment_count, *silences_ms = _TCP_INFO.unpack(info)
    return float(min(silences_ms) / 1000 if segment_count else 0)
