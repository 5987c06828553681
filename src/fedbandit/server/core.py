"""The core process of a replica: runs a service and the ingress workers that feed it."""

import asyncio
import contextlib
import functools
import logging
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, Protocol

from fedbandit.protocol.errors import FedbanditError
from fedbandit.replication.configuration import Member
from fedbandit.replication.growth import RestartRequiredError
from fedbandit.replication.lifecycle import open_log
from fedbandit.replication.log import Log
from fedbandit.server import ingress
from fedbandit.server.config import ReplicaConfig, load_replica_config
from fedbandit.server.core_link import GatewayPolicy
from fedbandit.server.free_memory import share_heap_between_threads, trim_heap_periodically
from fedbandit.server.growth_wait import wait_for_growth
from fedbandit.server.hold_messages import TICKET_STATUS
from fedbandit.server.http import HttpRequest, Respond, Response
from fedbandit.server.https import wait_for_listener
from fedbandit.server.json_logs import configure_json_logs
from fedbandit.server.overload import reduce_garbage_collection
from fedbandit.server.routes import PROBE_ROUTES, RouteContext, Routes, dispatch_request
from fedbandit.server.workers import WorkerPool, run_until_signal

logger = logging.getLogger(__name__)

RELOAD_INTERVAL_S = 1.0


class Service(RouteContext, Protocol):
    parsers_name: str
    core_link_name: str
    """For both, see `IngressSettings`."""
    request_type: Any
    """What those parsers return: array-like structs with an integer tag above 0."""
    response_counts: Counter[int]
    """By HTTP status, including the workers' own refusals."""

    @property
    def routes(self) -> Routes[Any]: ...

    def build_gateway_policy(self) -> GatewayPolicy:
        """The state is loaded."""

    def handle_request(self, request: Any, respond: Respond) -> None:
        """Call `respond` once, now or later, for a parsed request. `HELD_RESPONSE` may come before that."""

    async def run(self) -> None:
        """Run the service's background tasks until cancelled."""


ServiceFactory = Callable[[ReplicaConfig, Log], Service]
"""Runs in a thread, while the log starts."""
WitnessLoader = Callable[[ReplicaConfig], Awaitable[tuple[int, int] | None]]
"""See `growth.LoadWitness`."""


def run_replica(config_path: Path, create_service: ServiceFactory, load_witness: WitnessLoader | None = None) -> None:
    """Serve until SIGTERM or SIGINT, drain, and hand over the leadership.

    A worker that exits or hangs is restarted; other failures end the replica.
    """
    share_heap_between_threads()
    configure_json_logs()  # It starts a thread.
    run = functools.partial(_run_replica, config_path, create_service, load_witness)
    try:
        run_until_signal(run)
    except* RestartRequiredError:
        logger.info("the new replicas are ready; restarting with a replicated log")
        run_until_signal(run)


async def _run_replica(
    config_path: Path, create_service: ServiceFactory, load_witness: WitnessLoader | None, workers: WorkerPool
) -> None:
    def load_members() -> tuple[Member, ...]:
        return load_replica_config(config_path).replication.members

    config = load_replica_config(config_path)
    await wait_for_listener(config.listener)
    config = await wait_for_growth(config_path, config)
    workers.can_drain = not config.replication.is_embedded  # A single replica's stores have nowhere else to go.
    workers.set_gateway_port(config.gateway_port)
    log_context = open_log(config.replication, load_members, load_witness and functools.partial(load_witness, config))
    async with log_context as log, asyncio.TaskGroup() as tasks:
        service = await asyncio.to_thread(create_service, config, log)
        reduce_garbage_collection()
        service.group_commit.log_listeners.append(lambda _: workers.set_gateway_policy(service.build_gateway_policy()))
        tasks.create_task(service.group_commit.run())
        tasks.create_task(service.run())
        tasks.create_task(_reload_gateway_port(config_path, workers))
        tasks.create_task(trim_heap_periodically())
        settings = ingress.IngressSettings(
            config.listener,
            service.parsers_name,
            config.get_worker_count(),
            service.core_link_name,
            config.min_block_size,
        )
        logger.info("%s listens at %s", config.name, config.url)
        request_type = HttpRequest | service.request_type | ingress.Heartbeat
        handle_request = _Dispatcher(service, tasks).handle_request
        await workers.run(ingress.WORKER_NAME, [settings] * settings.worker_count, request_type, handle_request)
        raise asyncio.CancelledError  # It ends the service's tasks.


async def _reload_gateway_port(config_path: Path, workers: WorkerPool) -> None:
    """The first gateway needs no restart of the replicas. An invalid file keeps the port."""
    while True:
        await asyncio.sleep(RELOAD_INTERVAL_S)
        with contextlib.suppress(FedbanditError):
            workers.set_gateway_port(load_replica_config(config_path).gateway_port)


class _Dispatcher:
    def __init__(self, service: Service, tasks: asyncio.TaskGroup) -> None:
        self._service = service
        self._routes = {**PROBE_ROUTES, **service.routes}
        self._tasks = tasks

    def handle_request(self, request: object, respond: Respond) -> None:
        if type(request) is HttpRequest:
            self._tasks.create_task(self._answer_route(request, respond))
        elif type(request) is ingress.Heartbeat:
            self._service.response_counts.update(request.refusal_counts)
        else:
            self._service.handle_request(request, functools.partial(self._send_response, respond))

    async def _answer_route(self, request: HttpRequest, respond: Respond) -> None:
        self._send_response(respond, await dispatch_request(self._routes, self._service, request))

    def _send_response(self, respond: Respond, response: Response) -> None:
        if response.status != TICKET_STATUS:
            self._service.response_counts[response.status] += 1
        respond(response)
