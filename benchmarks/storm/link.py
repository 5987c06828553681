"""One store's requests in the load generator. When to hedge and when to give up is the real `HedgedRequest`."""

import asyncio
import contextlib
import functools
import math
import random
import time
from collections import Counter
from collections.abc import Callable, Sequence
from urllib.parse import urlsplit

from benchmarks.storm.connection import Connection
from fedbandit.client.http.hedging import HedgedRequest, LinkTimes, Stage, order_spare_urls
from fedbandit.client.sync.failover import ReturnSchedule


@functools.cache
def _get_address(url: str) -> tuple[str, int]:
    return urlsplit(url).hostname, urlsplit(url).port


class _Attempt:
    def __init__(self, url: str, connection: Connection | None) -> None:
        self.url, self.connection = url, connection
        self.task: asyncio.Task

    def close(self) -> None:
        self.task.cancel()
        self.task.add_done_callback(lambda _: self.connection and self.connection.close())


class Link:
    """Keeps one connection between requests, like `HttpsTransport`."""

    def __init__(
        self,
        replica_urls: Sequence[str],
        ca_certificate: str,
        random_source: random.Random,
        event_counts: Counter[str],
        lost_reply_probability: float = 0.0,
        is_hedging: bool = True,
        find_slot_s: Callable[[float], float] | None = None,
    ) -> None:
        """A held reply is processed only at `find_slot_s` of its arrival, which spreads the generator's work.

        The servers see no difference, because a store sends nothing before that time.
        """
        self._find_slot_s = find_slot_s
        self._requested_url, self._return_schedule, self._is_return_due = "", ReturnSchedule(), False
        self._hedge_urls = random_source.sample(replica_urls, len(replica_urls)) if is_hedging else []
        self._ca_certificate = ca_certificate
        self._random_source = random_source
        self._event_counts = event_counts
        self._lost_reply_probability = lost_reply_probability
        self._link_times = LinkTimes()
        self._kept: _Attempt | None = None
        self.connected_s = self.secured_s = 0.0
        """The Unix times at which the first TCP handshake and the first TLS handshake ended."""
        self.received_s = 0.0
        """The Unix time at which the last reply reached its socket, however late the generator read it."""
        self.hedge_count = 0
        self.reply_url = ""

    def close(self) -> None:
        if self._kept is not None:
            self._kept.connection.close()
            self._kept = None

    async def post(
        self, url: str, request: bytes, timeout_s: float, is_held: bool = False, silence_timeout_s: float | None = None
    ) -> tuple[int, bytes]:
        """Return the reply's status and body, or raise `OSError`.

        `silence_timeout_s` bounds the wait for each heartbeat of a hold.
        """
        if url != self._requested_url or self._is_return_due:
            self.close()
        self._requested_url = url
        if is_held and self._kept is not None and not self._lost_reply_probability:
            reply = await self._post_without_hedges(self._kept.connection, request, timeout_s, silence_timeout_s)
        else:
            reply = await self._post_with_hedges(url, request, timeout_s, is_held, silence_timeout_s)
        self._is_return_due = self._return_schedule.record_reply(is_substitute=self.reply_url != url)
        return reply

    async def _post_without_hedges(
        self, connection: Connection, request: bytes, timeout_s: float, silence_timeout_s: float | None
    ) -> tuple[int, bytes]:
        """`HedgedRequest` never hedges a held request once it is sent, and its task and timer would triple the cost."""
        connection.timeout_s, connection.deadline_s = silence_timeout_s, time.monotonic() + timeout_s
        connection.find_resume_s = self._find_slot_s
        try:
            return await connection.post(request)
        except BaseException:
            self.close()
            raise
        finally:
            connection.deadline_s, connection.find_resume_s, self.received_s = math.inf, None, connection.received_s

    async def _post_with_hedges(
        self, url: str, request: bytes, timeout_s: float, is_held: bool, silence_timeout_s: float | None
    ) -> tuple[int, bytes]:
        loop = asyncio.get_running_loop()
        outcome = loop.create_future()

        def start_attempt(url: str, connection: Connection | None = None) -> _Attempt:
            attempt = _Attempt(url, connection)
            attempt.task = loop.create_task(run_attempt(attempt))
            return attempt

        def start_hedge(url: str) -> _Attempt:
            is_sent = any(stage >= Stage.WAITING for stage, _ in hedged.attempts.values())
            self._event_counts["request_hedge" if is_sent else "connection_hedge"] += 1
            self.hedge_count += 1
            return start_attempt(url)

        async def run_attempt(attempt: _Attempt) -> None:
            try:
                reply = await self._send_request(attempt, request, hedged, silence_timeout_s)
            except OSError as error:
                if not hedged.record_failure(attempt, time.monotonic()) and not outcome.done():
                    outcome.set_exception(error)
                return
            if outcome.done() or (reply[0] == 503 and len(hedged.attempts) > 1):  # The caller can be cancelled.
                hedged.record_failure(attempt, time.monotonic())
                return
            hedged.select_winner(attempt, time.monotonic())
            self._kept, self.reply_url, self.received_s = attempt, attempt.url, attempt.connection.received_s
            outcome.set_result(reply)

        def check_timers() -> None:
            nonlocal timer
            if outcome.done():
                return
            try:
                timer = loop.call_later(hedged.check_timers(time.monotonic()) - time.monotonic() + 0.001, check_timers)
            except TimeoutError as error:
                hedged.close()
                outcome.set_exception(error)

        kept, self._kept, timer = self._kept, None, None
        first = start_attempt(url) if kept is None else start_attempt(kept.url, kept.connection)
        hedged = HedgedRequest(
            first,
            start_hedge,
            spare_urls=order_spare_urls(self._hedge_urls, first.url),
            link_times=self._link_times,
            timeout_s=timeout_s,
            is_held=is_held,
            now_s=time.monotonic(),
        )
        check_timers()
        with contextlib.closing(hedged):
            try:
                return await outcome
            finally:
                timer.cancel()
                hedged = check_timers = None  # The closures' cycles would otherwise need the garbage collector.

    async def _send_request(
        self, attempt: _Attempt, request: bytes, hedged: HedgedRequest, silence_timeout_s: float | None
    ) -> tuple[int, bytes]:
        def record_connection() -> None:
            self.connected_s = self.connected_s or time.time()
            hedged.record_progress(attempt, Stage.SENDING, time.monotonic(), is_measurement=True)

        if attempt.connection is None:
            attempt.connection = Connection(None)
            await attempt.connection.connect(*_get_address(attempt.url), self._ca_certificate, record_connection)
            self.secured_s = self.secured_s or time.time()
        hedged.record_progress(attempt, Stage.WAITING, time.monotonic())
        attempt.connection.timeout_s = silence_timeout_s
        reply = await attempt.connection.post(request, lambda: hedged.record_heartbeat(attempt, time.monotonic()))
        if self._random_source.random() < self._lost_reply_probability:
            await asyncio.Future()
        return reply
