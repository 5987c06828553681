"""Terminates TLS on the event loop, for links on which a handshake exceeds granian's fixed timeout of 10 s."""

import asyncio
import contextlib
import functools
import socket
import ssl

from fedbandit.server.overload import BACKLOG

HANDSHAKE_TIMEOUT_S = 60.0
SHUTDOWN_TIMEOUT_S = 4_500.0
"""Includes sending a buffered reply. A store accepts 8 MiB at 2,000 bytes/s."""
DESCRIPTORS_PER_CONNECTION = 3
"""The store's socket, and both ends of the connection to the HTTP server."""
_CHUNK_BYTES = 64 * 1024


async def start_relay(listening_socket: socket.socket, context: ssl.SSLContext, http_address: str) -> asyncio.Server:
    """Connect each client of `listening_socket` to the Unix socket `http_address`."""
    return await asyncio.start_server(
        functools.partial(_relay_connection, http_address),
        sock=listening_socket,
        backlog=BACKLOG,
        ssl=context,
        ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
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
        await asyncio.gather(_copy_stream(reader, http_writer), _copy_stream(http_reader, writer))


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Closing `writer` also ends the copy in the other direction."""
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while (chunk := await reader.read(_CHUNK_BYTES)) and not writer.is_closing():
            writer.write(chunk)
            await writer.drain()
