"""Assembles one replica of the coordinator."""

from fedbandit.coordinator.admin.routes import ROUTES
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.replication.log import Log
from fedbandit.server.config import ReplicaConfig


def create_coordinator(config: ReplicaConfig, log: Log) -> Coordinator:
    group_commit = config.create_group_commit(log, CoordinatorMachine())
    return Coordinator(config, group_commit, config.clock, ROUTES)
