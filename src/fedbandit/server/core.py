"""The core process of a replica: runs a service and the ingress workers that feed it."""

import asyncio
import contextlib
import functools
import logging
import signal
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any, Protocol

import uvloop

from fedbandit.protocol.errors import FedbanditError
from fedbandit.replication.configuration import Member
from fedbandit.replication.lifecycle import open_log
from fedbandit.replication.log import Log
from fedbandit.server import ingress
from fedbandit.server.channel import Channel
from fedbandit.server.children import run_child
from fedbandit.server.config import ReplicaConfig, load_replica_config
from fedbandit.server.hold_messages import TICKET_STATUS
from fedbandit.server.http import HttpRequest, Respond, Response
from fedbandit.server.https import wait_for_listener
from fedbandit.server.overload import reduce_garbage_collection
from fedbandit.server.routes import PROBE_ROUTES, RouteContext, Routes, dispatch_request

logger = logging.getLogger(__name__)

WORKER_RESTART_DELAY_S = 0.5
MAX_MISSED_HEARTBEAT_COUNT = 20
MAX_WORKER_START_HEARTBEAT_COUNT = 100
"""A worker's imports can take this many heartbeat intervals on a loaded host."""


class Service(RouteContext, Protocol):
    parsers_name: str
    """See `IngressSettings`."""
    request_type: Any
    """What those parsers return: array-like structs with an integer tag above 0."""
    response_counts: Counter[int]
    """By HTTP status, including the workers' own refusals."""

    @property
    def routes(self) -> Routes[Any]: ...

    def handle_request(self, request: Any, respond: Respond) -> None:
        """Call `respond` once, now or later, for a parsed request. `HELD_RESPONSE` may come before that."""

    async def run(self) -> None:
        """Run the service's background tasks until cancelled."""


ServiceFactory = Callable[[ReplicaConfig, Log], Service]
"""Runs in a thread, while the log starts."""


def run_replica(config_path: Path, create_service: ServiceFactory) -> None:
    """Serve until SIGTERM or SIGINT. A worker that exits or hangs is restarted; other failures end the replica."""
    try:
        with contextlib.suppress(asyncio.CancelledError):
            uvloop.run(_run_replica(config_path, create_service))
    except* FedbanditError as errors:
        error: BaseException = errors
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        raise error from None


async def _run_replica(config_path: Path, create_service: ServiceFactory) -> None:
    def load_members() -> tuple[Member, ...]:
        return load_replica_config(config_path).replication.members

    config = load_replica_config(config_path)
    main_task = asyncio.current_task()
    assert main_task is not None
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, main_task.cancel)
    await wait_for_listener(config.listener)
    async with open_log(config.replication, load_members) as log, asyncio.TaskGroup() as tasks:
        service = await asyncio.to_thread(create_service, config, log)
        reduce_garbage_collection()
        tasks.create_task(service.group_commit.run())
        tasks.create_task(service.run())
        settings = ingress.IngressSettings(config.listener, service.parsers_name, config.get_worker_count())
        for _ in range(settings.worker_count):
            tasks.create_task(_supervise_worker(service, settings, tasks))
        logger.info("%s listens at %s", config.name, config.url)


async def _supervise_worker(service: Service, settings: ingress.IngressSettings, tasks: asyncio.TaskGroup) -> None:
    while True:
        connection = _WorkerConnection(service, tasks)
        async with run_child(ingress.WORKER_NAME, settings, connection.channel) as process:
            await connection.wait_for_failure()
        logger.error("ingress worker %d exited with code %s; restarting it", process.pid, process.returncode)
        await asyncio.sleep(WORKER_RESTART_DELAY_S)


class _WorkerConnection:
    def __init__(self, service: Service, tasks: asyncio.TaskGroup) -> None:
        request_type = HttpRequest | service.request_type | ingress.Heartbeat
        self.channel = Channel(tuple[int, request_type], self._receive_request)  # type: ignore[valid-type]
        self._service = service
        self._routes = {**PROBE_ROUTES, **service.routes}
        self._tasks = tasks
        self._remaining_interval_count = MAX_WORKER_START_HEARTBEAT_COUNT

    async def wait_for_failure(self) -> None:
        """Return when the worker exits or hangs. Intervals are counted, so that a pause of the core adds only one."""
        while self._remaining_interval_count:
            self._remaining_interval_count -= 1
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(ingress.HEARTBEAT_INTERVAL_S):
                    await self.channel.closed.wait()
                return
        logger.error("an ingress worker sends no heartbeats; killing it")

    def _receive_request(self, message: tuple[int, object]) -> None:
        request_id, request = message
        if type(request) is HttpRequest:
            self._tasks.create_task(self._answer_route(request_id, request))
        elif type(request) is ingress.Heartbeat:
            self._service.response_counts.update(request.refusal_counts)
            self._remaining_interval_count = MAX_MISSED_HEARTBEAT_COUNT
        else:
            self._service.handle_request(request, functools.partial(self._respond, request_id))

    async def _answer_route(self, request_id: int, request: HttpRequest) -> None:
        self._respond(request_id, await dispatch_request(self._routes, self._service, request))

    def _respond(self, request_id: int, response: Response) -> None:
        if response.status != TICKET_STATUS:
            self._service.response_counts[response.status] += 1
        self.channel.send((request_id, response))
