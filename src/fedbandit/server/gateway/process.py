"""A gateway's processes: a supervisor, and ingress workers that each have their own link to a replica."""

import asyncio
import functools
import logging
import math
import socket
import ssl
from pathlib import Path

import msgspec

from fedbandit.protocol import messages
from fedbandit.protocol.cgroups import count_available_cores
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.host_tuning import lower_priority
from fedbandit.protocol.version import VERSION
from fedbandit.replication.certificates import read_validity
from fedbandit.server.channel import Channel
from fedbandit.server.core_link import Directive
from fedbandit.server.gateway.config import load_gateway_config
from fedbandit.server.gateway.link import RemoteCoreLink
from fedbandit.server.gateway.messages import LINK_FORMAT, Hello, RelayedRequest, WorkerLoad
from fedbandit.server.http import RequestParser
from fedbandit.server.https import choose_gateway_lead_s, wait_for_listener
from fedbandit.server.ingress import HEARTBEAT_INTERVAL_S, NICENESS, Heartbeat, Ingress, run_until_first_exit
from fedbandit.server.workers import WorkerPool, run_until_signal

logger = logging.getLogger(__name__)

WORKER_NAME = f"{__name__}:run_worker"
MAX_DEFAULT_WORKER_COUNT = 16


class WorkerSettings(msgspec.Struct, frozen=True):
    config_path: str
    index: int
    worker_count: int


def _wrap_request(path: str, token_hash: bytes, body: bytes) -> RelayedRequest:
    return RelayedRequest(path, token_hash, body)


def _wrap_download(path: str, token_hash: bytes, body: bytes) -> RelayedRequest:
    request = decode_message(body, messages.ViewRequest)
    reported = request.client_version, request.is_budget_exhausted, request.own_budget
    return RelayedRequest(path, token_hash, body, request.store_id, request.hold, request.known, *reported)


def build_parsers() -> dict[str, RequestParser]:
    parsers: dict[str, RequestParser] = {}
    for path in (messages.VIEW_PATH, messages.RESERVE_PATH, messages.UPLOAD_PATH, messages.RESEND_PATH):
        for alias in (path, path.replace(messages.PATH_PREFIX, messages.PREVIOUS_PATH_PREFIX)):
            parsers[alias] = functools.partial(_wrap_download if path == messages.VIEW_PATH else _wrap_request, alias)
    return parsers


def run_gateway(config_path: Path) -> None:
    """Serve until SIGTERM or SIGINT, and then drain. A worker that exits or hangs is restarted."""
    run_until_signal(functools.partial(_run_gateway, config_path))


async def _run_gateway(config_path: Path, workers: WorkerPool) -> None:
    config = load_gateway_config(config_path)
    read_validity(Path(config.certificate_path), Path(config.ca_path)).check_clock()
    await wait_for_listener(config.listener)
    count = config.worker_count or min(math.ceil(count_available_cores()), MAX_DEFAULT_WORKER_COUNT)
    settings = [WorkerSettings(str(config_path.absolute()), index, count) for index in range(count)]
    logger.info("gateway %s listens at %s", config.name, config.url)
    await workers.run(WORKER_NAME, settings, Heartbeat, lambda request, respond: None)


async def run_worker(connection: socket.socket, settings: WorkerSettings) -> None:
    """Serve until the supervisor closes `connection`, or the worker has drained."""

    def follow_directive(directive: Directive) -> None:
        if directive.is_draining:
            ingress.start_draining()

    async def serve_stores() -> None:
        await link.has_started.wait()  # A store passes a closed port at once, and counts a refusal as a failure.
        await ingress.serve(msgspec.structs.replace(config.listener, batch_lead_s=choose_gateway_lead_s()))

    def measure_load() -> WorkerLoad:
        is_stalled = link.is_stalled or ingress.lacks_descriptors
        return WorkerLoad(ingress.get_open_hold_count(), ingress.take_refusal_counts(), is_stalled)

    async def report_load() -> None:
        while True:
            link.report_load(measure_load)
            supervisor.send((0, Heartbeat({})))
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    lower_priority(NICENESS)  # A replica may share the machine.
    config = load_gateway_config(Path(settings.config_path))
    expiry_s = read_validity(Path(config.certificate_path), Path(config.ca_path)).end.timestamp()
    first_index = settings.index % len(config.replicas)
    link = RemoteCoreLink(
        config.replicas[first_index:] + config.replicas[:first_index],
        ssl.create_default_context(cafile=config.ca_path),
        Hello(LINK_FORMAT, config.token, VERSION, expiry_s, tuple(each.host for each in set(config.replicas)), True),
    )
    ingress = Ingress(build_parsers(), link, settings.worker_count, config.listener.descriptors_per_connection)
    supervisor = Channel(Directive, follow_directive)
    await supervisor.connect(connection)
    await run_until_first_exit(link.run(), serve_stores(), report_load(), supervisor.closed.wait())
