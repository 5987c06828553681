"""Queues a burst of requests in an ingress worker, and tells their stores that they need not repeat them.

A store hedges a request that makes no progress for a fraction of a second. In a queue that only adds a handshake and a
request, and lengthens the queue (journal/design/queue-heartbeats.md).

Invariants:
- The weights of the requests that wait for the core just fill the window. The others wait here, uploads first.
- A request that its store has abandoned, or is about to, does not reach the core, so an overload does not outlast them.
- Heartbeats stop `MAX_SILENCE_S` after the core's last reply, so a store leaves a server that is stuck.
"""

import asyncio
import functools
import math
import time
from collections import deque
from typing import NamedTuple

from fedbandit.protocol.messages import FIRST_QUEUE_HEARTBEAT_S, QUEUE_HEARTBEAT_INTERVAL_S
from fedbandit.server.core_link import CoreLink
from fedbandit.server.http import EXPIRED_RESPONSE, Response
from fedbandit.server.reply_stream import ReplyStream

TIMER_INTERVAL_S = 0.02
MAX_SILENCE_S = 0.75
"""It covers an election, during which a hedge finds no faster server."""
MAX_WAIT_S = 20.0
"""A store accepts heartbeats for 30 s."""


class _Entry(NamedTuple):
    request: object
    stream: ReplyStream
    weight: int
    arrival_s: float


class RequestQueue:
    def __init__(self, core: CoreLink) -> None:
        self.count = self.weight = 0
        """Including those that wait for the core."""
        self._forwarded_weight = 0
        self._core = core
        self._uploads: deque[_Entry] = deque()
        self._others: deque[_Entry] = deque()
        self._first_heartbeats: deque[tuple[float, ReplyStream]] = deque()
        self._later_heartbeats: deque[tuple[float, ReplyStream]] = deque()
        """Both are in the order of their due times."""
        self._last_reply_s = -math.inf
        self._has_requests = asyncio.Event()

    def add_request(self, request: object, stream: ReplyStream, *, is_upload: bool, weight: int = 1) -> None:
        """An upload ends an exchange that has already waited once. `weight` is the core's work, in uploads."""
        self.count += 1
        self.weight += weight
        (self._uploads if is_upload else self._others).append(
            _Entry(request, stream, weight, now_s := time.monotonic())
        )
        self._first_heartbeats.append((now_s + FIRST_QUEUE_HEARTBEAT_S, stream))
        self._has_requests.set()
        self._forward_requests()

    async def run(self) -> None:
        while True:
            await self._has_requests.wait()
            await asyncio.sleep(TIMER_INTERVAL_S)
            self._expire_requests()
            self._forward_requests()  # The window may have grown.
            self._write_heartbeats(self._first_heartbeats)
            self._write_heartbeats(self._later_heartbeats)
            if not (self._first_heartbeats or self._later_heartbeats):
                self._has_requests.clear()

    def _forward_requests(self) -> None:
        while self._forwarded_weight < self._core.window.request_count and (queue := self._uploads or self._others):
            if (entry := queue.popleft()).stream.is_disconnected:
                self._finish_request(entry, EXPIRED_RESPONSE)
            else:
                self._forwarded_weight += entry.weight
                self._core.forward(entry.request, functools.partial(self._receive_response, entry))

    def _expire_requests(self) -> None:
        min_arrival_s = time.monotonic() - MAX_WAIT_S
        for queue in (self._uploads, self._others):
            while queue and queue[0].arrival_s < min_arrival_s:
                self._finish_request(queue.popleft(), EXPIRED_RESPONSE)

    def _receive_response(self, entry: _Entry, response: Response) -> None:
        self._forwarded_weight -= entry.weight
        if response.status == 200:
            self._last_reply_s = time.monotonic()
        self._finish_request(entry, response)
        if self.weight > self._forwarded_weight:
            self._forward_requests()

    def _finish_request(self, entry: _Entry, response: Response) -> None:
        self.count -= 1
        self.weight -= entry.weight
        entry.stream.write_response(response)

    def _write_heartbeats(self, timers: deque[tuple[float, ReplyStream]]) -> None:
        now_s = time.monotonic()
        is_moving = now_s - self._last_reply_s < MAX_SILENCE_S
        while timers and timers[0][0] <= now_s:
            if not (stream := timers.popleft()[1]).is_finished:
                self._later_heartbeats.append((now_s + QUEUE_HEARTBEAT_INTERVAL_S, stream))
                if timers is self._later_heartbeats and self.weight > self._forwarded_weight:
                    stream.watch_connection()
                if is_moving:
                    stream.write_heartbeat()
