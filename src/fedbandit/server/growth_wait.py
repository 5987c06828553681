"""A first replica that starts with its new members, and waits for them. It answers only probes, and says why."""

import asyncio
import contextlib
import logging
from pathlib import Path

from fedbandit.protocol.errors import FedbanditError
from fedbandit.replication import growth
from fedbandit.server import ingress
from fedbandit.server.config import ReplicaConfig, load_replica_config
from fedbandit.server.http import HttpRequest, RequestParser, Respond
from fedbandit.server.routes import HEALTH_PATH, build_text_response
from fedbandit.server.workers import WorkerPool

logger = logging.getLogger(__name__)

WAITING_TEXT = "has not replicated its log, and cannot grow yet"
"""`replicas cancel-growth` takes it as evidence."""
PARSERS: dict[str, RequestParser] = {}


async def wait_for_growth(config_path: Path, config: ReplicaConfig) -> ReplicaConfig:
    """Return the configuration once its members can begin the log, or once it lists only this replica again."""

    def answer_request(request: object, respond: Respond) -> None:
        if type(request) is HttpRequest and request.path == HEALTH_PATH:
            respond(build_text_response(200, "ok\n"))
        elif type(request) is HttpRequest:
            respond(build_text_response(503, f"not ready: {config.name} {WAITING_TEXT}: {reason}\n"))

    async def find_obstacle() -> str:
        try:
            if growth.is_conversion_due(config.replication):
                await growth.check_founders(config.replication)
        except (FedbanditError, OSError) as error:
            return str(error)
        return ""

    if not growth.is_conversion_due(config.replication) or not (reason := await find_obstacle()):
        return config
    settings, logged_reason = ingress.IngressSettings(config.listener, f"{__name__}:PARSERS", 1), ""
    async with asyncio.TaskGroup() as tasks:
        request_type = HttpRequest | ingress.Heartbeat
        server = tasks.create_task(WorkerPool().run(ingress.WORKER_NAME, [settings], request_type, answer_request))
        while reason:
            if reason != logged_reason:
                logger.warning("%s cannot grow yet: %s", config.name, logged_reason := reason)
            await asyncio.sleep(growth.POLL_INTERVAL_S)
            with contextlib.suppress(FedbanditError):
                config = load_replica_config(config_path)
            reason = await find_obstacle()
        server.cancel()
    return config
