"""Hedged requests without I/O: when a request that makes no progress is sent again on another connection.

A lost packet, a lost reply, an unresponsive replica and a slow one are indistinguishable at first. Earlier attempts
therefore stay open, and the first reply is used. Every request is idempotent. Times are in real seconds.
See Dean and Barroso, "The Tail at Scale", and journal/design/hedged-requests.md.
"""

import enum
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Generic, Protocol, TypeVar

from fedbandit.protocol.messages import FIRST_QUEUE_HEARTBEAT_S, QUEUE_HEARTBEAT_INTERVAL_S

HEDGE_DELAY_PER_TIMEOUT = 0.2
HEDGE_DELAY_PER_ROUND_TRIP = 2.5
HEDGE_DELAY_PER_HANDSHAKE_TIME = 2.5
"""A handshake passes the queue of the server's TLS thread once, and a request with its reply twice."""
HANDSHAKE_DELAY_FACTOR = 2.5
"""A server that has accepted the connection is more often busy than hung, and a hedge doubles the costliest step."""
HEARTBEAT_GRACE_S = 0.07
"""For a worker's timers and batches."""
MAX_HEARTBEAT_COUNT = 60
"""Later ones are no progress, so that a request ends."""
HEDGE_DELAY_PER_REPLY_TIME = 1.5
TIMEOUT_PER_ROUND_TRIP = 2.0
"""Added to `timeout_s`, because the short timeout of a fast link would expire on a slow one."""
MAX_HEDGE_COUNT = 3
EXTRA_ATTEMPT_DELAY_S = 1.0
RESOLUTION_HEDGE_DELAY_S = 1.0
"""A resolver takes 10 s or more to give up on a name whose servers are down, and another URL may not need them."""


class Stage(enum.IntEnum):
    RESOLVING = -1
    """It has its own time limit, so each wait counts as progress."""
    CONNECTING = 0
    SENDING = 1
    """From the end of the TCP handshake until the whole request is sent."""
    WAITING = 2
    QUEUED = 3
    """The server has sent a heartbeat."""
    RECEIVING = 4


class Attempt(Protocol):
    def close(self) -> None: ...


AttemptT = TypeVar("AttemptT", bound=Attempt)


@dataclass(slots=True)
class LinkTimes:
    """The latest measurements of one store's link."""

    round_trip_s: float = 0.0
    handshake_s: float = 0.0
    """Of TLS. It includes the replica's queue, so that an overload delays the hedges."""
    replies_s: tuple[float, float] = (0.0, 0.0)
    """From a sent request until its reply starts. Two, so that one slow reply does not delay the next hedge."""


def order_spare_urls(replica_urls: Sequence[str], first_url: str) -> list[str]:
    """The replica of the first attempt comes last: it may have lost only one connection, and may be the only one."""
    return sorted(replica_urls, key=first_url.__eq__) if first_url in replica_urls else []


class HedgedRequest(Generic[AttemptT]):
    """The attempts of one request. Call `check_timers` at the time that it last returned, and after each record."""

    def __init__(
        self,
        first_attempt: AttemptT,
        start_attempt: Callable[[str], AttemptT],
        *,
        spare_urls: Sequence[str],
        link_times: LinkTimes,
        timeout_s: float,
        is_held: bool,
        now_s: float,
        transmission_s: float = 0.0,
    ) -> None:
        """If `is_held`, the replica may delay its reply on purpose, so only the earlier stages are hedged.

        `transmission_s` is added to `timeout_s` once an attempt has finished its handshakes, because the kernel buffers
        the request, so that its transmission shows no progress.
        """
        self.attempts = {first_attempt: (Stage.CONNECTING, now_s)}
        """Oldest first, each with its stage and the time of its last progress."""
        self.was_sent = False
        self._start_attempt = start_attempt
        self._spare_urls = spare_urls[:MAX_HEDGE_COUNT]
        self._link_times = link_times
        self._timeout_s, self._sending_timeout_s = timeout_s, timeout_s + transmission_s
        self._is_held = is_held
        self._hedge_count = self._heartbeat_count = 0
        self._extra_starts_s: dict[AttemptT, float] = {}
        self._handshake_starts_s: dict[AttemptT, float] = {}
        self._progress_s = self._attempt_start_s = now_s

    def record_progress(self, attempt: AttemptT, stage: Stage, now_s: float, *, is_measurement: bool = False) -> None:
        """Close the later attempts that are now behind. `is_measurement` marks the end of a TCP handshake."""
        if is_measurement:
            self._link_times.round_trip_s = now_s - self.attempts[attempt][1]
            self._handshake_starts_s[attempt] = now_s
        elif stage is Stage.WAITING and attempt in self._handshake_starts_s:
            self._link_times.handshake_s = now_s - self._handshake_starts_s.pop(attempt)
        if stage >= Stage.SENDING and not is_measurement:
            self._timeout_s = self._sending_timeout_s
        self.attempts[attempt] = (stage, now_s)
        self.was_sent |= stage >= Stage.WAITING
        if stage >= Stage.WAITING or attempt not in self._extra_starts_s:  # A gateway can connect without its link.
            self._progress_s = now_s
        if len(self.attempts) > 1 and stage > Stage.CONNECTING:
            attempts = list(self.attempts)
            for later in attempts[attempts.index(attempt) + 1 :]:
                if self.attempts[later][0] < stage:
                    self._close_attempt(later)

    def record_heartbeat(self, attempt: AttemptT, now_s: float) -> None:
        self._heartbeat_count += 1
        if self._heartbeat_count <= MAX_HEARTBEAT_COUNT:
            self.record_progress(attempt, Stage.QUEUED, now_s)

    def record_failure(self, attempt: AttemptT, now_s: float) -> bool:
        """Return whether another attempt goes on. A replica that accepts no connection is replaced at once."""
        stage, _ = self.attempts[attempt]
        self._close_attempt(attempt)
        if stage <= Stage.CONNECTING and self._hedge_count < len(self._spare_urls):
            self._start_hedge(now_s)
        return bool(self.attempts)

    def select_winner(self, attempt: AttemptT, now_s: float) -> None:
        """Close every other attempt."""
        _, sent_s = self.attempts.pop(attempt)
        if not self._is_held:
            self._link_times.replies_s = (self._link_times.replies_s[1], now_s - sent_s)
        self.close()

    def start_extra_attempt(self, now_s: float, requested_count: int = 1) -> None:
        """Add an attempt to a stalled request, whose others may be from before the link returned. They stay open."""
        last_event_s = max([self._progress_s, *self._extra_starts_s.values()])
        is_stalled = now_s >= last_event_s + EXTRA_ATTEMPT_DELAY_S and not (self._is_held and self._is_waiting())
        if is_stalled and self._spare_urls and len(self._extra_starts_s) < min(requested_count, MAX_HEDGE_COUNT):
            attempt = self._start_attempt(self._spare_urls[self._hedge_count % len(self._spare_urls)])
            self.attempts[attempt], self._extra_starts_s[attempt] = (Stage.CONNECTING, now_s), now_s

    def check_timers(self, now_s: float) -> float:
        """Start a hedge if one is due, and return the time of the next check. Raises `TimeoutError`."""
        if now_s >= self._get_hedge_time_s():
            self._start_hedge(now_s)
        timeout_s = self._timeout_s + TIMEOUT_PER_ROUND_TRIP * self._link_times.round_trip_s
        if now_s >= self._progress_s + timeout_s:
            raise TimeoutError(f"no response within {timeout_s:.1f} s")
        return min(self._progress_s + timeout_s, self._get_hedge_time_s())

    def close(self) -> None:
        for attempt in list(self.attempts):
            self._close_attempt(attempt)

    def _is_waiting(self) -> bool:
        return any(stage >= Stage.WAITING for stage, _ in self.attempts.values())

    def _get_hedge_time_s(self) -> float:
        is_waiting = self._is_waiting()
        if self._hedge_count >= len(self._spare_urls) or (is_waiting and self._is_held):
            return math.inf
        if any(stage is Stage.RESOLVING for stage, _ in self.attempts.values()):  # That attempt resets `_progress_s`.
            return self._attempt_start_s + RESOLUTION_HEDGE_DELAY_S
        if self._hedge_count and not is_waiting:  # Overloaded replicas drop connection attempts on purpose.
            return math.inf
        delay_s = max(
            HEDGE_DELAY_PER_TIMEOUT * self._timeout_s,
            HEDGE_DELAY_PER_HANDSHAKE_TIME * self._link_times.handshake_s,
            HEDGE_DELAY_PER_ROUND_TRIP * self._link_times.round_trip_s,
            HEDGE_DELAY_PER_REPLY_TIME * min(self._link_times.replies_s) if is_waiting else 0.0,
        )
        stage = max(stage for stage, _ in self.attempts.values())
        if stage is Stage.SENDING and self._handshake_starts_s:
            delay_s *= HANDSHAKE_DELAY_FACTOR
        elif stage is Stage.WAITING:
            delay_s = max(delay_s, self._link_times.round_trip_s + FIRST_QUEUE_HEARTBEAT_S + HEARTBEAT_GRACE_S)
        elif stage is Stage.QUEUED:
            delay_s += QUEUE_HEARTBEAT_INTERVAL_S
        # Each connected attempt suggests a busy cluster. An unanswered connection attempt costs no replica anything.
        connected_count = sum(stage > Stage.CONNECTING for stage, _ in self.attempts.values())
        return self._progress_s + delay_s * max(1, connected_count)

    def _start_hedge(self, now_s: float) -> None:
        self.attempts[self._start_attempt(self._spare_urls[self._hedge_count])] = (Stage.CONNECTING, now_s)
        self._hedge_count += 1
        self._progress_s = self._attempt_start_s = now_s

    def _close_attempt(self, attempt: AttemptT) -> None:
        del self.attempts[attempt]
        self._handshake_starts_s.pop(attempt, None)
        attempt.close()
