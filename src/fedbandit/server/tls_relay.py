"""Terminates TLS on the event loop, for links on which a handshake exceeds granian's fixed timeout of 10 s."""

import asyncio
import contextlib
import fcntl
import functools
import socket
import ssl

from fedbandit.server.overload import BACKLOG

SHUTDOWN_TIMEOUT_S = 4_500.0
"""Includes sending a buffered reply. A store accepts 8 MiB at 2,000 bytes/s."""
CLOSE_CHECK_INTERVAL_S = 10.0
DESCRIPTORS_PER_CONNECTION = 3
"""The store's socket, and both ends of the connection to the HTTP server."""
_CHUNK_BYTES = 64 * 1024
_SIOCOUTQNSD = 0x894B
"""Linux's ioctl for the number of bytes that a socket has yet to send."""


async def start_relay(
    listening_socket: socket.socket, context: ssl.SSLContext, http_address: str, handshake_timeout_s: float
) -> asyncio.Server:
    """Connect each client of `listening_socket` to the Unix socket `http_address`."""
    return await asyncio.start_server(
        functools.partial(_relay_connection, http_address),
        sock=listening_socket,
        backlog=BACKLOG,
        ssl=context,
        ssl_handshake_timeout=handshake_timeout_s,
        ssl_shutdown_timeout=SHUTDOWN_TIMEOUT_S,
    )


async def _relay_connection(http_address: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer):
        http_socket = socket.socket(socket.AF_UNIX)  # uvloop cannot connect to an abstract address itself.
        http_socket.setblocking(False)
        if http_socket.connect_ex(http_address):  # The HTTP server's backlog is full.
            http_socket.close()
            return
        http_reader, http_writer = await asyncio.open_unix_connection(sock=http_socket)
        await asyncio.gather(_copy_stream(reader, http_writer), _send_replies(http_reader, writer))


async def _send_replies(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Once every byte is sent, stop waiting for the client's end of the TLS shutdown."""
    client_socket = writer.get_extra_info("socket")
    await _copy_stream(reader, writer)
    closing = asyncio.create_task(writer.wait_closed())
    while not (await asyncio.wait([closing], timeout=CLOSE_CHECK_INTERVAL_S))[0]:
        if not _has_unsent_bytes(client_socket):
            writer.transport.abort()
    with contextlib.suppress(OSError):
        await closing


def _has_unsent_bytes(connection: socket.socket) -> bool:
    try:
        return any(fcntl.ioctl(connection, _SIOCOUTQNSD, bytes(4)))
    except (OSError, ValueError):  # It has just been closed.
        return False


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Closing `writer` also ends the copy in the other direction."""
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while (chunk := await reader.read(_CHUNK_BYTES)) and not writer.is_closing():
            writer.write(chunk)
            await writer.drain()
