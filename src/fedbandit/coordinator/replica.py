"""Assembles one replica of the coordinator."""

import dataclasses

from fedbandit.coordinator.admin.routes import ROUTES
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.serving.witnesses import ROLLBACK_TEXT, describe_rollback
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.replication.log import Log
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.http import HttpRequest, Response
from fedbandit.server.routes import PROBE_ROUTES, READY_PATH, build_text_response, check_readiness


def create_coordinator(config: ReplicaConfig, log: Log) -> Coordinator:
    group_commit = config.create_group_commit(log, CoordinatorMachine())
    readiness_route = dataclasses.replace(PROBE_ROUTES["GET", READY_PATH], handler=_check_readiness)
    return Coordinator(config, group_commit, config.clock, {**ROUTES, ("GET", READY_PATH): readiness_route})


async def _check_readiness(coordinator: Coordinator, request: HttpRequest) -> Response:
    """A log that was rolled back may not know the present admin token, so the public probe names the rollback."""
    if coordinator.group_commit.has_state and describe_rollback(coordinator.state):
        return build_text_response(503, f"not ready: {ROLLBACK_TEXT}; force a start or restore a backup\n")
    return await check_readiness(coordinator, request)
