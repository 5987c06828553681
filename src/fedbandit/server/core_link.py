"""An ingress worker's connection to a core."""

import itertools
import time
from typing import Protocol

from fedbandit.server.channel import Channel
from fedbandit.server.http import HELD_RESPONSE, Respond, Response
from fedbandit.server.overload import find_cpu_clock


class CoreLink(Protocol):
    def forward(self, request: object, respond: Respond) -> None:
        """Call `respond` once, later. The calls follow the order in which the core has responded."""

    def get_queue_length(self) -> int:
        """Return how many requests wait for the core, without those that it holds on purpose."""

    def get_held_count(self) -> int: ...

    def read_core_cpu_s(self) -> float: ...


class LocalCoreLink:
    """To the process `core_pid`. The worker exits when `channel` closes."""

    def __init__(self, core_pid: int) -> None:
        self.channel = Channel(tuple[int, Response], self._receive_response)
        self._core_clock = find_cpu_clock(core_pid)
        self._request_ids = itertools.count()
        self._callbacks: dict[int, Respond] = {}
        self._held_ids: set[int] = set()

    def forward(self, request: object, respond: Respond) -> None:
        request_id = next(self._request_ids)
        self._callbacks[request_id] = respond
        self.channel.send((request_id, request))

    def get_queue_length(self) -> int:
        return len(self._callbacks) - len(self._held_ids)

    def get_held_count(self) -> int:
        return len(self._held_ids)

    def read_core_cpu_s(self) -> float:
        try:
            return time.clock_gettime(self._core_clock)
        except OSError:  # The core has exited, and this worker is about to.
            return 0.0

    def _receive_response(self, message: tuple[int, Response]) -> None:
        request_id, response = message
        if response.status == HELD_RESPONSE.status:
            self._held_ids.add(request_id)
        else:
            self._held_ids.discard(request_id)
            self._callbacks.pop(request_id)(response)
