"""An ingress worker's connection to a core."""

import asyncio
import itertools
import time
from collections.abc import Callable
from typing import NamedTuple, Protocol

import msgspec

from fedbandit.server.channel import Channel
from fedbandit.server.http import HELD_RESPONSE, Respond, Response
from fedbandit.server.overload import MAX_CORE_QUEUE_LENGTH, find_cpu_clock
from fedbandit.server.shared_ranges import SharedRanges

LOCAL_CORE_LINK_NAME = f"{__name__}:LocalCoreLink"
MAX_FORWARDED_HOLD_COUNT = 1_000
"""For all workers together. About 5 ms of the core's time, and below its limit while saturated."""


class Window(NamedTuple):
    """How many of one worker's requests may wait for the core, and how many of those may be holds."""

    request_count: int
    hold_count: int


def divide_window(worker_count: int) -> Window:
    return Window(-(-MAX_CORE_QUEUE_LENGTH // worker_count), -(-MAX_FORWARDED_HOLD_COUNT // worker_count))


class GatewayPolicy(msgspec.Struct, frozen=True):
    """A worker receives a change before any response from the state that has it."""

    token_hashes: frozenset[bytes] = frozenset()
    """Of the registered gateways."""
    requires_tokens: bool = False
    """Whether a gateway must relay the stores' tokens instead of their hashes."""


class Directive(msgspec.Struct, frozen=True):
    """From a supervisor to its workers, at their start and at each change."""

    gateway_port: int | None = None
    is_draining: bool = False
    gateway_policy: GatewayPolicy = GatewayPolicy()


class CoreLink(Protocol):
    window: Window

    def forward(self, request: object, respond: Respond) -> None:
        """Call `respond` once, later. The calls follow the order in which the core has responded."""

    def get_queue_length(self) -> int:
        """Return how many requests wait for the core, without those that it holds on purpose."""

    def get_held_count(self) -> int: ...

    def read_core_cpu_s(self) -> float: ...


class LocalCoreLink:
    """To the process `core_pid`. The worker exits when `channel` closes."""

    def __init__(self, core_pid: int, worker_count: int = 1, min_block_size: int = 1) -> None:
        self.min_block_size = min_block_size
        """For a subclass that sends the requests of an event loop iteration as one."""
        self.channel = Channel(tuple[int, Response] | Directive, self._receive_message)
        self.window = divide_window(worker_count)
        self.on_directive: Callable[[Directive], None] = lambda directive: None
        self._shared_ranges = SharedRanges()
        self._core_clock = find_cpu_clock(core_pid)
        self._request_ids = itertools.count()
        self._callbacks: dict[int, tuple[Respond, bool]] = {}
        self._held_ids: set[int] = set()

    def forward(self, request: object, respond: Respond, *, is_relayed: bool = False) -> None:
        """`is_relayed` marks a request from a gateway, whose `respond` also receives `HELD_RESPONSE`."""
        request_id = next(self._request_ids)
        self._callbacks[request_id] = respond, is_relayed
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

    def _receive_message(self, message: tuple[int, Response] | Directive) -> None:
        if not isinstance(message, tuple):
            self.on_directive(message)
            return
        request_id, response = message
        if parts := self.channel.attachment:
            respond = self._callbacks.pop(request_id)[0]
            body = asyncio.get_running_loop().run_in_executor(None, b"".join, parts)  # It releases the GIL.
            body.add_done_callback(lambda _: respond(msgspec.structs.replace(response, body=body.result())))
        elif response.status == HELD_RESPONSE.status:
            self._held_ids.add(request_id)
            respond, is_relayed = self._callbacks[request_id]
            if is_relayed:
                respond(response)
        else:
            self._held_ids.discard(request_id)
            self._callbacks.pop(request_id)[0](self._shared_ranges.restore_range(response))
