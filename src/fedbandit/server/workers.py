"""Supervises the ingress workers of a replica or a gateway, and drains them when the process is asked to stop."""

import asyncio
import contextlib
import functools
import logging
import signal
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

import uvloop
from msgspec.structs import replace

from fedbandit.protocol.errors import FedbanditError
from fedbandit.server.channel import PART_BYTES, Channel
from fedbandit.server.children import run_child
from fedbandit.server.core_link import Directive, GatewayPolicy
from fedbandit.server.http import HttpRequest, Respond, Response
from fedbandit.server.ingress import HEARTBEAT_INTERVAL_S, Heartbeat
from fedbandit.server.shared_ranges import SharedRanges

logger = logging.getLogger(__name__)

WORKER_RESTART_DELAY_S = 0.5
MAX_MISSED_HEARTBEAT_COUNT = 20
MAX_MISSED_DRAINING_COUNT = 4
MAX_WORKER_START_HEARTBEAT_COUNT = 100
"""A worker's imports can take this many heartbeat intervals on a loaded host."""

RequestHandler = Callable[[Any, Respond], None]
"""Also receives the heartbeats, which need no response."""


class WorkerPool:
    def __init__(self) -> None:
        self.can_drain = True
        self._directive = Directive()
        self._connections: set[_WorkerConnection] = set()

    def set_gateway_port(self, port: int | None) -> None:
        self._send_directive(replace(self._directive, gateway_port=port))

    def set_gateway_policy(self, policy: GatewayPolicy) -> None:
        self._send_directive(replace(self._directive, gateway_policy=policy))

    def start_draining(self) -> bool:
        """Return False if there is nothing to wait for, or if the workers are already draining."""
        if not (self.can_drain and self._connections) or self._directive.is_draining:
            return False
        logger.info("draining; a second signal stops at once")
        self._send_directive(replace(self._directive, is_draining=True))
        return True

    async def run(
        self, function_name: str, settings: Sequence[object], request_type: Any, handle_request: RequestHandler
    ) -> None:
        """Run one worker for each of `settings`, and return when all have drained."""
        async with asyncio.TaskGroup() as tasks:
            for each in settings:
                tasks.create_task(self._supervise_worker(function_name, each, request_type, handle_request))

    async def _supervise_worker(
        self, function_name: str, settings: object, request_type: Any, handle_request: RequestHandler
    ) -> None:
        while not self._directive.is_draining:
            connection = _WorkerConnection(request_type, handle_request)
            async with run_child(function_name, settings, connection.channel) as process:
                self._connections.add(connection)
                connection.send_directive(self._directive)
                await connection.wait_for_exit()
                self._connections.remove(connection)
            if not self._directive.is_draining:
                logger.error("ingress worker %d exited with code %s; restarting it", process.pid, process.returncode)
                await asyncio.sleep(WORKER_RESTART_DELAY_S)

    def _send_directive(self, directive: Directive) -> None:
        if directive != self._directive:
            self._directive = directive
            for connection in self._connections:
                connection.send_directive(directive)


class _WorkerConnection:
    def __init__(self, request_type: Any, handle_request: RequestHandler) -> None:
        self.channel = Channel(tuple[int, request_type], self._receive_request)
        self._handle_request = handle_request
        self._shared_ranges = SharedRanges()
        self._transfers: set[asyncio.Task[None]] = set()
        self._has_started = False
        self._max_missed_count = MAX_MISSED_HEARTBEAT_COUNT
        self._remaining_interval_count = MAX_WORKER_START_HEARTBEAT_COUNT

    def send_directive(self, directive: Directive) -> None:
        self.channel.send(directive)
        if directive.is_draining:
            self._max_missed_count = self._remaining_interval_count = MAX_MISSED_DRAINING_COUNT
            if not self._has_started:
                self.channel.close()

    async def wait_for_exit(self) -> None:
        """Return when the worker exits or hangs. Intervals are counted, so that a pause of the core adds only one."""
        while self._remaining_interval_count:
            self._remaining_interval_count -= 1
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(HEARTBEAT_INTERVAL_S):
                    await self.channel.closed.wait()
                return
        logger.error("an ingress worker sends no heartbeats; killing it")

    def _receive_request(self, message: tuple[int, object]) -> None:
        request_id, request = message
        if type(request) is Heartbeat:
            self._has_started, self._remaining_interval_count = True, self._max_missed_count
        respond = self._respond_in_parts if type(request) is HttpRequest else self._respond
        self._handle_request(request, functools.partial(respond, request_id))

    def _respond(self, request_id: int, response: Response) -> None:
        self.channel.send((request_id, self._shared_ranges.remove_range(response)))

    def _respond_in_parts(self, request_id: int, response: Response) -> None:
        """Later responses can overtake it, so it is only for an `HttpRequest`."""
        if len(response.body) <= PART_BYTES:
            self._respond(request_id, response)
            return
        message = request_id, replace(response, body=b"")
        self._transfers.add(task := asyncio.create_task(self.channel.send_with_attachment(message, response.body)))
        task.add_done_callback(self._transfers.discard)


def run_until_signal(serve: Callable[[WorkerPool], Coroutine[Any, Any, None]]) -> None:
    """SIGTERM or SIGINT drains the pool that `serve` runs. If the pool cannot drain, it cancels `serve`."""

    async def serve_with_handlers() -> None:
        task, workers = asyncio.current_task(), WorkerPool()
        assert task is not None
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, lambda: workers.start_draining() or task.cancel())
        await serve(workers)

    try:
        with contextlib.suppress(asyncio.CancelledError):
            uvloop.run(serve_with_handlers())
    except* FedbanditError as errors:
        error: BaseException = errors
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        raise error from None
