"""Makes one socket lose every packet, as if its peer had lost power. A stopped process's kernel still acknowledges."""

import ctypes
import socket
import struct

_SO_ATTACH_FILTER = 26


def drop_packets(connection: socket.socket, *, is_dropping: bool = True) -> None:
    program = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0 if is_dropping else 0xFFFFFFFF))
    connection.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))
