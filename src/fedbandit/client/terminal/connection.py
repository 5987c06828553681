"""HTTP requests from a terminal to the agent."""

import functools
import http.client
import io
import socket
import ssl
from typing import Any, TypeVar, cast
from urllib.parse import urlsplit

import msgspec

from fedbandit.client.agent import api
from fedbandit.client.agent.plain_heads import extract_reply_body
from fedbandit.client.arguments import JSON_ENCODER
from fedbandit.protocol.errors import ConfigurationError, FedbanditError

T = TypeVar("T")

DEFAULT_URL = f"http://{api.DEFAULT_HOST}:{api.DEFAULT_PORT}"
BACKGROUND_TIMEOUT_S = 5.0
RECEIVE_BYTES = 65_536


class AgentError(FedbanditError):
    """The agent gave no valid answer."""


class AgentEndpoint:
    def __init__(self, url: str, token: str | None, ca_path: str | None) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ConfigurationError(f"url must look like {DEFAULT_URL}, not {url!r}")
        self.host, self._address = parts.hostname, parts.netloc
        self._tls_context = ssl.create_default_context(cafile=ca_path) if parts.scheme == "https" else None
        self._headers = {
            "Host": _encode_host(parts.netloc),
            "Accept-Encoding": "identity",
            "Content-Type": api.CONTENT_TYPE,
        }
        if token is not None:
            self._headers["Authorization"] = f"Bearer {token.strip()}"

    @functools.cached_property
    def _common_fields(self) -> str:
        return _format_fields(self._headers)

    def open_connection(self, timeout_s: float) -> http.client.HTTPConnection:
        try:
            if self._tls_context is None:
                connection = http.client.HTTPConnection(self._address, timeout=timeout_s)
            else:
                connection = http.client.HTTPSConnection(self._address, timeout=timeout_s, context=self._tls_context)
            connection.auto_open = 0
            connection.connect()
        except (OSError, ValueError, http.client.HTTPException) as error:
            raise AgentError(f"cannot connect to the agent at {self._address}: {error}") from error
        return connection

    def send_request(
        self,
        connection: http.client.HTTPConnection,
        path: str,
        message: object,
        reply_type: type[T],
        headers: dict[str, str] | None = None,
    ) -> T:
        """A `message` of None makes it a GET. A failure closes `connection`."""
        try:
            body = None if message is None else JSON_ENCODER.encode(message)
            if connection.sock is None:
                raise http.client.NotConnected
            fields = self._common_fields + _format_fields(headers or {})
            connection.sock.sendall(_encode_request(path, body, fields))
            status, reply = _receive_reply(connection)
            if status == http.client.OK:
                return msgspec.json.decode(reply, type=reply_type)
            reason = f"status {status}: {msgspec.json.decode(reply, type=api.ErrorReply).error}"
        except (OSError, ValueError, http.client.HTTPException, msgspec.DecodeError) as error:
            reason = str(error) or type(error).__name__
        connection.close()
        raise AgentError(f"the request to {self._address}{path} failed: {reason}")


def _encode_host(address: str) -> str:
    return address if address.isascii() else address.encode("idna").decode()


def _format_fields(headers: dict[str, str]) -> str:
    fields = ""
    for name, value in headers.items():
        if not value.isprintable():
            raise ValueError(f"the header {name} has a control character")
        fields += f"{name}: {value}\r\n"
    return fields


def _encode_request(path: str, body: bytes | None, fields: str) -> bytes:
    """`http.client` would send the head and the body separately, and so wake the agent twice."""
    if body is None:
        return f"GET {path} HTTP/1.1\r\n{fields}\r\n".encode("latin-1")
    return f"POST {path} HTTP/1.1\r\n{fields}Content-Length: {len(body)}\r\n\r\n".encode("latin-1") + body


def _receive_reply(connection: http.client.HTTPConnection) -> tuple[int, bytes]:
    """Return the status and the body. Close `connection` if the reply says so."""
    received = connection.sock.recv(RECEIVE_BYTES)
    if (body := extract_reply_body(received)) is not None:
        return http.client.OK, body
    with http.client.HTTPResponse(cast(socket.socket, _ReplyStream(received, connection.sock))) as response:
        response.begin()
        body = response.read(api.MAX_REPLY_BYTES)
        if response.will_close:
            connection.close()
        return response.status, body


class _ReplyStream(io.RawIOBase):
    """The bytes that were already `received`, and then those of `stream`."""

    def __init__(self, received: bytes, stream: socket.socket) -> None:
        self._received, self._stream = io.BytesIO(received), stream

    def makefile(self, mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        byte_count = min(len(buffer), RECEIVE_BYTES)
        content = self._received.read(byte_count) or self._stream.recv(byte_count)
        buffer[: len(content)] = content
        return len(content)


class BackgroundConnection:
    """The connection of one background thread."""

    def __init__(self, endpoint: AgentEndpoint) -> None:
        self._endpoint = endpoint
        self._connection: http.client.HTTPConnection | None = None

    def ensure_open(self, timeout_s: float = BACKGROUND_TIMEOUT_S) -> http.client.HTTPConnection:
        """Open one if there is none, or if the last reply had `Connection: close`."""
        if self._connection is None or self._connection.sock is None:
            self._connection = self._endpoint.open_connection(timeout_s)
        self._connection.sock.settimeout(timeout_s)
        return self._connection

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()


def describe_error(error: Exception) -> str:
    return str(error) if isinstance(error, AgentError) else f"internal error: {error!r}"
