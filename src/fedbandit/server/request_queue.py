"""Queues a burst of requests in an ingress worker, and tells their stores that they need not repeat them.

A store hedges a request that makes no progress for a fraction of a second. In a queue that only adds a handshake and a
request, and lengthens the queue (journal/design/queue-heartbeats.md).

Invariants:
- At most the window's `request_count` of these requests wait for the core. The others wait here, uploads first.
- Heartbeats stop `MAX_SILENCE_S` after the core's last reply, so a store leaves a server that is stuck.
"""

import asyncio
import functools
import math
import time
from collections import deque

from fedbandit.protocol.messages import FIRST_QUEUE_HEARTBEAT_S, QUEUE_HEARTBEAT_INTERVAL_S
from fedbandit.server.core_link import CoreLink
from fedbandit.server.http import Response
from fedbandit.server.reply_stream import ReplyStream

TIMER_INTERVAL_S = 0.02
MAX_SILENCE_S = 0.75
"""It covers an election, during which a hedge finds no faster server."""


class RequestQueue:
    def __init__(self, core: CoreLink) -> None:
        self.count = 0
        """Including those that wait for the core."""
        self.forwarded_count = 0
        self._core = core
        self._uploads: deque[tuple[object, ReplyStream]] = deque()
        self._others: deque[tuple[object, ReplyStream]] = deque()
        self._first_heartbeats: deque[tuple[float, ReplyStream]] = deque()
        self._later_heartbeats: deque[tuple[float, ReplyStream]] = deque()
        """Both are in the order of their due times."""
        self._last_reply_s = -math.inf
        self._has_requests = asyncio.Event()

    def add_request(self, request: object, stream: ReplyStream, *, is_upload: bool) -> None:
        """An upload ends an exchange that has already waited once, for its reservation."""
        self.count += 1
        (self._uploads if is_upload else self._others).append((request, stream))
        self._first_heartbeats.append((time.monotonic() + FIRST_QUEUE_HEARTBEAT_S, stream))
        self._has_requests.set()
        self._forward_requests()

    async def run(self) -> None:
        while True:
            await self._has_requests.wait()
            await asyncio.sleep(TIMER_INTERVAL_S)
            self._forward_requests()  # The window may have grown.
            self._write_heartbeats(self._first_heartbeats)
            self._write_heartbeats(self._later_heartbeats)
            if not (self._first_heartbeats or self._later_heartbeats):
                self._has_requests.clear()

    def _forward_requests(self) -> None:
        while self.forwarded_count < self._core.window.request_count and (queue := self._uploads or self._others):
            request, stream = queue.popleft()
            self.forwarded_count += 1
            self._core.forward(request, functools.partial(self._receive_response, stream))

    def _receive_response(self, stream: ReplyStream, response: Response) -> None:
        self.count -= 1
        self.forwarded_count -= 1
        if response.status == 200:
            self._last_reply_s = time.monotonic()
        stream.write_response(response)
        if self.count > self.forwarded_count:
            self._forward_requests()

    def _write_heartbeats(self, timers: deque[tuple[float, ReplyStream]]) -> None:
        now_s = time.monotonic()
        is_moving = now_s - self._last_reply_s < MAX_SILENCE_S
        while timers and timers[0][0] <= now_s:
            if not (stream := timers.popleft()[1]).is_finished:
                self._later_heartbeats.append((now_s + QUEUE_HEARTBEAT_INTERVAL_S, stream))
                if is_moving:
                    stream.write_heartbeat()
