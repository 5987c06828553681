"""HTTP requests from a terminal to the agent."""

import http.client
import ssl
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec

from fedbandit.client.agent import api
from fedbandit.client.arguments import JSON_ENCODER
from fedbandit.protocol.errors import ConfigurationError, FedbanditError

T = TypeVar("T")

DEFAULT_URL = f"http://{api.DEFAULT_HOST}:{api.DEFAULT_PORT}"
BACKGROUND_TIMEOUT_S = 5.0


class AgentError(FedbanditError):
    """The agent gave no valid answer."""


class AgentEndpoint:
    def __init__(self, url: str, token: str | None, ca_path: str | None) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ConfigurationError(f"url must look like {DEFAULT_URL}, not {url!r}")
        self.host, self._address = parts.hostname, parts.netloc
        self._tls_context = ssl.create_default_context(cafile=ca_path) if parts.scheme == "https" else None
        self._headers = {"Content-Type": api.CONTENT_TYPE}
        if token is not None:
            self._headers["Authorization"] = f"Bearer {token.strip()}"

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
            connection.request("GET" if body is None else "POST", path, body, self._headers | (headers or {}))
            response = connection.getresponse()
            reply = response.read(api.MAX_REPLY_BYTES)
            if response.status == http.HTTPStatus.OK:
                return msgspec.json.decode(reply, type=reply_type)
            reason = f"status {response.status}: {msgspec.json.decode(reply, type=api.ErrorReply).error}"
        except (OSError, ValueError, http.client.HTTPException, msgspec.DecodeError) as error:
            reason = str(error) or type(error).__name__
        connection.close()
        raise AgentError(f"the request to {self._address}{path} failed: {reason}")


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
