"""Assembles one replica of the coordinator."""

from fedbandit.coordinator.admin.routes import ROUTES
from fedbandit.coordinator.machine import CoordinatorMachine
from fedbandit.coordinator.service import Coordinator
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.replication.log import Log
from fedbandit.server.config import ReplicaConfig


def create_coordinator(config: ReplicaConfig, log: Log) -> Coordinator:
    group_commit = GroupCommit(log, CoordinatorMachine(), config.name, config.min_snapshot_interval_bytes)
    return Coordinator(config, group_commit, config.clock, ROUTES)
