"""HTTPS requests to the replicas, hedged and bounded in size and time.

The store has one background thread, which must also persist outcomes while a request waits. Every wait therefore lasts
at most `POLL_INTERVAL_S`, and `on_wait` is called before each. It can return a number of extra attempts for a
stalled request.
"""

import functools
import http.client
import io
import random
import re
import select
import socket
import ssl
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager
from typing import Any, Protocol, cast, runtime_checkable

from fedbandit.client.http.hedging import HedgedRequest, LinkTimes, Stage, order_spare_urls
from fedbandit.client.http.https_connection import RECEIVE_BYTES, HttpsConnection
from fedbandit.client.sync.failover import ReturnSchedule
from fedbandit.protocol.aggregation import MAX_BATCH_BYTES, AggregatorLink
from fedbandit.protocol.errors import ConfigurationError, FedbanditError
from fedbandit.protocol.limits import MAX_REPLY_BYTES
from fedbandit.protocol.messages import HEARTBEAT, STREAMED_STATUS_BYTES, UPLOAD_PATH
from fedbandit.protocol.store_config import StoreConfig

POLL_INTERVAL_S = 0.1
RESOLUTION_POLL_INTERVAL_S = 0.005
MIN_BYTES_PER_S = 2_000
"""A reply fails if it is slower than this on average, after `REPLY_TIMEOUT_COUNT` timeouts for retransmissions."""
REPLY_TIMEOUT_COUNT = 5
MAX_TRANSMISSION_TIMEOUT_COUNT = 16
"""Bounds the wait for a server that hangs during a large request. It counts from the last acknowledged byte."""
HEARTBEAT_REPLY = (102, b"")
"""The request is still held."""
_HEARTBEATS_PATTERN = re.compile(
    rb"HTTP/1\.1 200 [^\r]*\r\n(?=(?:[^\r]+\r\n)*transfer-encoding: *chunked\r\n)(?:[^\r]+\r\n)*\r\n"
    rb"(?:[0-9a-f]+\r\n%s+\r\n)*" % HEARTBEAT,
    re.IGNORECASE,
)
"""The start of a chunked response that has only heartbeats so far."""
_UNAVAILABLE_PATTERN = re.compile(
    rb"HTTP/1\.1 503|%s[0-9a-f]+\r\n%s*%s"
    % (_HEARTBEATS_PATTERN.pattern, HEARTBEAT, re.escape((503).to_bytes(STREAMED_STATUS_BYTES))),
    re.IGNORECASE,
)


class TransportError(FedbanditError):
    """No complete reply arrived. The request may still have taken effect."""


class LostReplyError(TransportError):
    """The request was sent on an established connection, so a smaller reply might have arrived."""


class Transport(Protocol):
    def post(
        self, replica_url: str, path: str, body: bytes, timeout_s: float, on_wait: Callable[[], int | None]
    ) -> tuple[int, bytes]:
        """Return the reply's status and body, or raise `TransportError` after `timeout_s` without progress."""

    def close(self) -> None:
        """Close the connection that is kept for the next request, if any. That abandons a held request."""


@runtime_checkable
class HoldingTransport(Transport, Protocol):
    """Can leave a request with a replica. A store with any other `Transport` polls."""

    def send_request(
        self, replica_url: str, path: str, body: bytes, timeout_s: float, on_wait: Callable[[], int | None]
    ) -> None:
        """Like `post`, but return once the request is sent."""

    def poll_reply(self, timeout_s: float, on_wait: Callable[[], int | None]) -> tuple[int, bytes] | None:
        """Return None at once if nothing has arrived, or `HEARTBEAT_REPLY`. Raises `TransportError`."""

    def get_descriptor(self) -> int:
        """Return the file descriptor that becomes readable when the reply to `send_request` may have started."""


@runtime_checkable
class HedgingTransport(Protocol):
    def set_spare_urls(self, urls: list[str]) -> None:
        """Replace the URLs to which a request that stalls is also sent, in this order."""

    def get_reply_url(self) -> str:
        """Return the URL from which the last reply came."""


@functools.cache
def create_tls_context(ca_certificate: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # The certificates use P-256 too, so a larger group only adds CPU time (journal/design/storm-benchmark.md).
    context.set_ecdh_curve("prime256v1")
    try:
        context.load_verify_locations(cadata=ca_certificate)
    except (ssl.SSLError, TypeError, ValueError) as error:
        raise ConfigurationError(f"ca_certificate is not a PEM certificate: {error}") from error
    return context


class HttpsTransport:
    """If another replica answers a hedged request first, it stands in for `replica_url` for a few more requests."""

    def __init__(self, config: StoreConfig | AggregatorLink) -> None:
        self._token = config.token
        self._tls_context = create_tls_context(config.ca_certificate)
        self._connection: HttpsConnection | None = None
        self._requested_url = self._reply_url = ""
        self._return_schedule = ReturnSchedule()
        self._is_return_due = False
        self._last_request: HedgedRequest[HttpsConnection] | None = None
        self._link_times = LinkTimes()
        self._hedge_urls: list[str] = []
        """Empty for the aggregator, whose batches are too large and too slow to send twice."""
        self._held_path = None
        self._is_store = isinstance(config, StoreConfig)
        if isinstance(config, StoreConfig):
            self._hedge_urls = random.SystemRandom().sample(config.replica_urls, len(config.replica_urls))
            self._held_path = None if config.privacy.aggregator_key is None else UPLOAD_PATH

    def set_spare_urls(self, urls: list[str]) -> None:
        self._hedge_urls = urls

    def get_reply_url(self) -> str:
        return self._reply_url

    def post(
        self, replica_url: str, path: str, body: bytes, timeout_s: float, on_wait: Callable[[], int | None]
    ) -> tuple[int, bytes]:
        with self._close_on_error():
            connection = self._run_attempts(replica_url, path, body, timeout_s, on_wait, waits_for_reply=True)
            return _remove_heartbeats(*self._read_reply(connection, timeout_s, on_wait))

    def send_request(
        self, replica_url: str, path: str, body: bytes, timeout_s: float, on_wait: Callable[[], int | None]
    ) -> None:
        with self._close_on_error():
            self._run_attempts(replica_url, path, body, timeout_s, on_wait, waits_for_reply=False)

    def poll_reply(self, timeout_s: float, on_wait: Callable[[], int | None]) -> tuple[int, bytes] | None:
        connection = self._connection
        assert connection is not None
        if connection.is_idle:
            return None
        with self._close_on_error():
            list(connection.advance_request())
            if connection.reply_start is None:
                return None
            if _has_only_heartbeats(connection.reply_start):
                connection.wait_for_more()
                return HEARTBEAT_REPLY
            return _remove_heartbeats(*self._read_reply(connection, timeout_s, on_wait))

    def get_descriptor(self) -> int:
        assert self._connection is not None and self._connection.socket is not None
        return self._connection.socket.fileno()

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    @contextmanager
    def _close_on_error(self) -> Iterator[None]:
        try:
            yield
        except (OSError, ValueError, http.client.HTTPException) as error:
            self.close()
            was_sent = self._last_request is not None and self._last_request.was_sent
            raise (LostReplyError if was_sent else TransportError)(str(error) or type(error).__name__) from error
        except BaseException:
            self.close()
            raise

    def _run_attempts(
        self,
        url: str,
        path: str,
        body: bytes,
        timeout_s: float,
        on_wait: Callable[[], int | None],
        *,
        waits_for_reply: bool,
    ) -> HttpsConnection:
        """Keep and return the first connection whose reply starts, or without `waits_for_reply`, that has sent."""

        def start_attempt(replica_url: str, connection: HttpsConnection | None = None) -> HttpsConnection:
            connection = connection or HttpsConnection(replica_url, self._tls_context)
            connection.start_request(
                path, self._token, body, address_timeout_s=timeout_s / 2, takes_heartbeats=takes_heartbeats
            )
            return connection

        is_held = path == self._held_path or not waits_for_reply
        takes_heartbeats = self._is_store and not is_held
        kept = self._connection
        is_selected = url == self._requested_url and not self._is_return_due
        if kept is not None and not (is_selected and kept.is_reusable):
            self.close()
        first_attempt, self._requested_url = start_attempt(url, self._connection), url
        self._last_request = request = HedgedRequest(
            first_attempt,
            start_attempt,
            spare_urls=order_spare_urls(self._hedge_urls, first_attempt.replica_url),
            link_times=self._link_times,
            timeout_s=timeout_s,
            is_held=is_held,
            now_s=time.monotonic(),
            transmission_s=min(len(body) / MIN_BYTES_PER_S / 4, MAX_TRANSMISSION_TIMEOUT_COUNT * timeout_s),
        )
        with closing(request):
            while True:
                if requested_count := on_wait():
                    request.start_extra_attempt(time.monotonic(), requested_count)
                if winner := _advance_attempts(request, waits_for_reply=waits_for_reply):
                    request.select_winner(winner, time.monotonic())
                    self._connection, self._reply_url = winner, winner.replica_url
                    self._is_return_due = self._return_schedule.record_reply(is_substitute=winner.replica_url != url)
                    return winner
                _wait_for_connections(request.attempts, request.check_timers(time.monotonic()) - time.monotonic())

    def _read_reply(
        self, connection: HttpsConnection, timeout_s: float, on_wait: Callable[[], int | None]
    ) -> tuple[int, bytes]:
        max_bytes = MAX_REPLY_BYTES if self._is_store else MAX_BATCH_BYTES
        reader = _ReplyReader(connection, timeout_s + 2 * self._link_times.round_trip_s, max_bytes, on_wait)
        response = http.client.HTTPResponse(cast(socket.socket, reader))
        response.begin()
        body = b"".join(iter(functools.partial(response.read, io.DEFAULT_BUFFER_SIZE), b""))
        if response.length:
            raise LostReplyError(f"the connection closed {response.length} bytes before the end of the reply")
        if response.will_close:
            self.close()
        return response.status, body


def _has_only_heartbeats(reply_start: bytes) -> bool:
    return len(reply_start) < RECEIVE_BYTES and _HEARTBEATS_PATTERN.fullmatch(reply_start) is not None


def _remove_heartbeats(status: int, body: bytes) -> tuple[int, bytes]:
    if not body.startswith(HEARTBEAT):
        return status, body
    content = body.lstrip(HEARTBEAT)
    return int.from_bytes(content[:STREAMED_STATUS_BYTES]), content[STREAMED_STATUS_BYTES:]


def _advance_attempts(request: HedgedRequest[HttpsConnection], *, waits_for_reply: bool) -> HttpsConnection | None:
    """Return the winner, if there is one. A failure or a status 503 counts only for the last open attempt."""
    for attempt in list(request.attempts):
        if attempt not in request.attempts:
            continue
        try:
            for stage, is_measurement in attempt.advance_request():
                request.record_progress(attempt, stage, time.monotonic(), is_measurement=is_measurement)
                if stage is Stage.WAITING and not waits_for_reply:
                    return attempt
        except (OSError, ValueError):
            if not request.record_failure(attempt, time.monotonic()):
                raise
        else:
            if (reply := attempt.reply_start) is None:
                continue
            if _has_only_heartbeats(reply):
                request.record_heartbeat(attempt, time.monotonic())
                attempt.wait_for_more()
            elif len(request.attempts) == 1 or (reply and not _UNAVAILABLE_PATTERN.match(reply)):
                return attempt
            else:
                request.record_failure(attempt, time.monotonic())
    return None


def _wait_for_connections(connections: Iterable[HttpsConnection], timeout_s: float) -> None:
    poller, timeout_s = select.poll(), min(timeout_s, POLL_INTERVAL_S)
    for connection in connections:
        if connection.socket is None:
            timeout_s = min(timeout_s, RESOLUTION_POLL_INTERVAL_S)
        else:
            poller.register(connection.socket, connection.events)
    poller.poll(max(timeout_s, 0) * 1000)


class _ReplyReader(io.RawIOBase):
    """The part of a socket that `HTTPResponse` uses. The size limit includes headers and chunk framing."""

    def __init__(
        self, connection: HttpsConnection, timeout_s: float, max_bytes: int, on_wait: Callable[[], int | None]
    ) -> None:
        assert connection.socket is not None
        self._socket = connection.socket
        self._socket.settimeout(POLL_INTERVAL_S)
        self._reply_start = io.BytesIO(connection.reply_start or b"")
        self._timeout_s, self._max_bytes = timeout_s, max_bytes
        self._on_wait = on_wait
        self._end_s = time.monotonic() + REPLY_TIMEOUT_COUNT * timeout_s
        self._byte_count = 0

    def makefile(self, mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        byte_count = self._reply_start.readinto(buffer) or self._receive_into(buffer)
        self._byte_count += byte_count
        if self._byte_count > self._max_bytes:
            raise TransportError(f"the reply exceeds {self._max_bytes} bytes")
        return byte_count

    def _receive_into(self, buffer: Any) -> int:
        idle_end_s = time.monotonic() + self._timeout_s
        while time.monotonic() < self._end_s + self._byte_count / MIN_BYTES_PER_S:
            self._on_wait()
            try:
                return self._socket.recv_into(buffer)
            except TimeoutError:
                if time.monotonic() >= idle_end_s:
                    raise LostReplyError(f"no response within {self._timeout_s:.1f} s") from None
        raise LostReplyError(f"the transfer is slower than {MIN_BYTES_PER_S} bytes/s")
