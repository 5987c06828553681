"""Starts a new epoch on one stopped replica, from a backup or from its own log.

Invariant: the new epoch holds every operator change that was recorded after its source, so a revoked token stays
revoked and an enrolled store stays enrolled. The stores send again the increments that it lacks.
"""

import asyncio
import contextlib
import socket
import time
from dataclasses import dataclass
from pathlib import Path

from fedbandit.coordinator.admin.backup_file import decode_backup
from fedbandit.coordinator.changes import SetAdminToken
from fedbandit.coordinator.genesis import decode_state, encode_state, start_epoch
from fedbandit.coordinator.machine import CoordinatorMachine
from fedbandit.coordinator.operator_commands import apply_change
from fedbandit.coordinator.operator_records import ChangeRecords
from fedbandit.coordinator.state import CoordinatorState
from fedbandit.protocol.errors import InputError
from fedbandit.replication.lifecycle import initialize_data_directory, read_log_offline
from fedbandit.replication.log import Snapshot
from fedbandit.replication.state_machine import ReplicatedState
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.http import hash_token

PROBE_TIMEOUT_S = 2.0


@dataclass(frozen=True)
class Recovery:
    epoch: int
    source_time_s: float
    merged_count: int
    repeated_change_count: int
    change_errors: list[str]


def restore_backup(
    config: ReplicaConfig, backup_path: Path, changes: ChangeRecords, admin_token: str | None = None
) -> Recovery:
    cluster_id, snapshot_state = decode_backup(backup_path.read_bytes(), backup_path)
    if cluster_id != config.replication.cluster_id:
        raise InputError(f"{backup_path} is of cluster {cluster_id!r}, not of {config.replication.cluster_id!r}")
    _check_others_stopped(config)
    return _start_epoch(config, decode_state(snapshot_state), changes, admin_token)


def force_start(config: ReplicaConfig, changes: ChangeRecords, admin_token: str | None = None) -> Recovery:
    _check_others_stopped(config)
    replicated = ReplicatedState(CoordinatorMachine())
    for item in asyncio.run(read_log_offline(config.replication)):
        if isinstance(item, Snapshot):
            replicated.restore_snapshot(item)
        else:
            replicated.apply_entry(item)
    return _start_epoch(config, replicated.machine.state, changes, admin_token)


def _check_others_stopped(config: ReplicaConfig) -> None:
    """Running replicas could keep acknowledging increments in the old epoch."""
    for member in config.replication.members:
        if member.name != config.name:
            with contextlib.suppress(OSError):
                socket.create_connection((member.host, member.control_port), PROBE_TIMEOUT_S).close()
                raise InputError(f"{member.name} is running on {member.host}; stop every replica first")


def _start_epoch(
    config: ReplicaConfig, state: CoordinatorState, changes: ChangeRecords, admin_token: str | None
) -> Recovery:
    """`admin_token` replaces the admin token, unless it is None."""
    later_changes, errors = changes.list_changes_since(state.version.epoch, state.change_count), []
    for change in later_changes:
        try:
            apply_change(state, change)
        except InputError as error:
            errors.append(str(error))
    if admin_token is not None:
        apply_change(state, SetAdminToken(hash_token(admin_token)))
    start_epoch(state, unix_time_s=time.time())
    epoch = state.version.epoch
    initialize_data_directory(config.replication, encode_state(state), epoch=epoch, force=True)
    return Recovery(epoch, state.time_ms / 1000, state.merged_count, len(later_changes) - len(errors), errors)
