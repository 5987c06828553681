"""The HTTPS listener of one worker process. Workers share a port through SO_REUSEPORT."""

import os
import resource
import socket
import ssl
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import msgspec
from granian.constants import HTTPModes
from granian.http import HTTP1Settings
from granian.log import LogLevels
from granian.server.embed.asyncio import Server

from fedbandit.protocol.errors import ConfigurationError

BACKLOG = 4_096
MAX_HEADER_BYTES = 16 * 1024
HEADER_TIMEOUT_MS = 30_000
MAX_PREALLOCATED_DESCRIPTOR_COUNT = 16_384


class Listener(msgspec.Struct, frozen=True):
    address: str
    port: int
    certificate_path: str
    key_path: str


def check_listener(listener: Listener) -> None:
    """Load the certificate, and bind the port without SO_REUSEPORT, which would let two replicas share it silently."""
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(listener.certificate_path, listener.key_path)
    except OSError as error:
        raise ConfigurationError(f"cannot load {listener.certificate_path} and {listener.key_path}: {error}") from error
    family = socket.AF_INET6 if ":" in listener.address else socket.AF_INET
    try:
        socket.create_server((listener.address, listener.port), family=family).close()
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {listener.address} port {listener.port}: {error}") from error


def raise_file_limit() -> int:
    """Raise the limit on open files to the hard limit, and return it."""
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    # With threads running, each growth of the descriptor table stalls the process for an RCU grace period.
    os.close(os.dup2(sys.stderr.fileno(), min(file_limit, MAX_PREALLOCATED_DESCRIPTOR_COUNT) - 1))
    return file_limit


async def serve_https(application: Callable[[Any, Any], Awaitable[None]], listener: Listener) -> None:
    """Serve an RSGI application on the running event loop, until cancelled."""
    file_limit = raise_file_limit()
    await Server(
        application,
        address=listener.address,
        port=listener.port,
        http=HTTPModes.http1,
        http1_settings=HTTP1Settings(header_read_timeout=HEADER_TIMEOUT_MS, max_buffer_size=MAX_HEADER_BYTES),
        websockets=False,
        backlog=BACKLOG,
        backpressure=file_limit,  # The application sheds load itself, with typed refusals.
        log_level=LogLevels.error,
        ssl_cert=Path(listener.certificate_path),
        ssl_key=Path(listener.key_path),
    ).serve()
