"""Starts a new epoch on one stopped replica, from a backup or from its own log.

Invariant: the new epoch holds every operator change that this host or the operator's records know, so a revoked token
stays revoked and an enrolled store stays enrolled. The stores send again the increments that it lacks.
"""

import asyncio
import contextlib
import socket
import time
from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path

from fedbandit.admin.log_replay import replay_log
from fedbandit.admin.operator_records import ChangeRecords
from fedbandit.coordinator.admin.backup_file import decode_backup
from fedbandit.coordinator.caps.transitions import record_merged_copy
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.restoration import RestoreReport, RestoreSources, restore_state
from fedbandit.coordinator.restore.settings import Settings
from fedbandit.coordinator.restore.settings_mirror import read_settings_file, write_settings_file
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.protocol.errors import FedbanditError, InputError
from fedbandit.replication.data_directory import DataDirectory
from fedbandit.replication.lifecycle import initialize_data_directory, read_log_offline
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.http import hash_token

PROBE_TIMEOUT_S = 2.0


@dataclass(frozen=True)
class RecoveryOptions:
    admin_token: str | None = None
    """Replaces the admin token, unless it is None."""
    stopped_names: Collection[str] = ()
    """The replicas that the operator knows to be stopped, although their hosts do not answer."""
    is_host_confirmed: bool = False
    min_epoch: int = 0
    applied_numbers: Collection[int] | None = None
    """See `RestoreSources`."""


DEFAULT_OPTIONS = RecoveryOptions()


@dataclass(frozen=True)
class Recovery:
    state: CoordinatorState
    report: RestoreReport
    settings_time_s: float
    """The logged time of the newest copy of the settings."""
    warnings: list[str]

    @property
    def epoch(self) -> int:
        return self.state.version.epoch


def restore_backup(
    config: ReplicaConfig, backup_path: Path, changes: ChangeRecords, options: RecoveryOptions = DEFAULT_OPTIONS
) -> Recovery:
    cluster_id, snapshot_state = decode_backup(backup_path.read_bytes(), backup_path)
    if cluster_id != config.replication.cluster_id:
        raise InputError(f"{backup_path} is of cluster {cluster_id!r}, not of {config.replication.cluster_id!r}")
    _check_hosts(config, options)
    state, copies, warnings = decode_state(snapshot_state), [], list[str]()
    if _get_data_directory(config).list_log_paths():
        try:
            own_state, warnings = _replay_own_log(config, is_strict=False)
            copies.append(capture_settings(own_state))
        except (FedbanditError, OSError) as error:
            warnings.append(f"the settings in this replica's log are not used: {error}")
    return _start_epoch(config, state, changes, options, copies, warnings)


def force_start(config: ReplicaConfig, changes: ChangeRecords, options: RecoveryOptions = DEFAULT_OPTIONS) -> Recovery:
    _check_hosts(config, options)
    state, warnings = _replay_own_log(config, is_strict=True)
    return _start_epoch(config, state, changes, options, [], warnings)


def _get_data_directory(config: ReplicaConfig) -> DataDirectory:
    return DataDirectory(Path(config.replication.data_directory))


def _replay_own_log(config: ReplicaConfig, *, is_strict: bool) -> tuple[CoordinatorState, list[str]]:
    """Return the state and the warnings."""
    replay = replay_log(asyncio.run(read_log_offline(config.replication)), is_strict=is_strict)
    return replay.state, [replay.warning] if replay.warning else []


def _check_hosts(config: ReplicaConfig, options: RecoveryOptions) -> None:
    """Running replicas could keep acknowledging in the old epoch. Only a refused connection shows a stopped one."""
    if not (options.is_host_confirmed or _is_local_host(config.host)):
        raise InputError(
            f"{config.name} runs on {config.host}, which is not an address of this machine; run the command there, "
            "or add --assume-local if this is that host, behind NAT or a proxy"
        )
    for member in config.replication.members:
        if member.name != config.name:
            try:
                socket.create_connection((member.host, member.control_port), PROBE_TIMEOUT_S, all_errors=True).close()
            except (ExceptionGroup, OSError) as error:
                errors = error.exceptions if isinstance(error, ExceptionGroup) else (error,)
                is_refused = any(isinstance(each, ConnectionRefusedError) for each in errors)
                if not is_refused and member.name not in options.stopped_names:
                    raise InputError(
                        f"{member.name} may be running on {member.host}, which does not answer ({errors[0]}); make "
                        f"sure that it is stopped or lost, and add --assume-stopped {member.name}"
                    ) from error
            else:
                raise InputError(f"{member.name} is running on {member.host}; stop every replica first")


def _is_local_host(host: str) -> bool:
    with contextlib.suppress(socket.gaierror):
        for family, kind, _, _, address in socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM):
            with contextlib.suppress(OSError), socket.socket(family, kind) as probe:
                probe.bind(address)
                return True
    return False


def _start_epoch(
    config: ReplicaConfig,
    state: CoordinatorState,
    changes: ChangeRecords,
    options: RecoveryOptions,
    copies: list[Settings],
    warnings: list[str],
) -> Recovery:
    cluster_id, is_copy_unread, own_copy = config.replication.cluster_id, False, None
    try:
        if (own_copy := read_settings_file(config)) is not None:
            copies = [*copies, own_copy]
    except (FedbanditError, OSError) as error:
        warnings.append(f"this replica's copy of the settings is not used: {error}")
        is_copy_unread = isinstance(error, OSError)
    copies = [*changes.list_settings(cluster_id, warnings), *copies]
    identity = _get_data_directory(config).read_identity(cluster_id)
    sources = RestoreSources(
        settings=copies,
        records=changes.list_changes(warnings),
        known_epoch=max(options.min_epoch - 1, 0 if identity is None else identity.epoch),
        applied_numbers=options.applied_numbers,
    )
    token_hash = None if options.admin_token is None else hash_token(options.admin_token)
    report = restore_state(state, sources, time.time(), token_hash)
    if own_copy is not None:
        record_merged_copy(state, config.name, own_copy)
    initialize_data_directory(config.replication, encode_state(state), epoch=state.version.epoch, force=True)
    try:
        if not is_copy_unread:  # Otherwise the running replica reports it once it is readable.
            write_settings_file(config, capture_settings(state))
    except OSError as error:
        warnings.append(f"cannot write {config.settings_path}: {error.strerror}")
    correction_number = state.logged_time.correction_number  # An earlier copy can have the time of a wrong clock.
    times_ms = (each.time_ms for each in sources.settings if each.time_correction_number == correction_number)
    settings_time_ms = max([state.time_ms, *times_ms])
    return Recovery(state, report, settings_time_ms / 1000, warnings)
