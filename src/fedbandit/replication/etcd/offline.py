"""Reads the log of a stopped member, by running a copy of its data as an isolated one-member cluster."""

import asyncio
import shutil
import tempfile
from contextlib import aclosing, suppress
from pathlib import Path

from fedbandit.protocol.errors import ConfigurationError, StorageError
from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.configuration import ReplicationConfiguration, find_etcd
from fedbandit.replication.data_directory import DataDirectory
from fedbandit.replication.etcd import integrity, store
from fedbandit.replication.etcd.client import BUSY_POLL_INTERVAL_S, EtcdClient
from fedbandit.replication.etcd.process import EtcdProcess
from fedbandit.replication.etcd.versions import read_etcd_version, validate_upgrade
from fedbandit.replication.etcd.wal import RaftState, advance_hard_state, append_promotion, read_raft_state
from fedbandit.replication.log import Entry, LogUnavailableError, Snapshot, read_until

TIMEOUT_S = 120.0

# Without a peer certificate, the copy cannot reach the real members.
_ISOLATED_SETTINGS = {
    "ETCD_FORCE_NEW_CLUSTER": "true",
    "ETCD_LISTEN_PEER_URLS": "unix://peer:0",
    "ETCD_ELECTION_TIMEOUT": "100",
    "ETCD_HEARTBEAT_INTERVAL": "10",
}


async def read_stopped_member(
    configuration: ReplicationConfiguration, directory: DataDirectory
) -> list[Snapshot | Entry]:
    """A member whose copy of the log is incomplete still has the log that the copy replaces. Read the newer one."""
    errors = []
    for etcd_directory in sorted(
        (directory.etcd_directory, directory.replaced_directory), key=_read_last_entry, reverse=True
    ):
        try:
            if items := await read_etcd_directory(configuration, directory, etcd_directory, compare_with_wal=False):
                return items
        except (DamagedDataError, LogUnavailableError, TimeoutError) as error:
            errors.append(error)
    if errors:
        raise StorageError(f"cannot read the log in {directory.path} ({errors[0]}); use another replica") from errors[0]
    genesis_state = directory.read_genesis()
    if genesis_state is None:
        raise StorageError(f"data_directory {directory.path} holds no log; use another replica or a backup")
    return [Snapshot(0, genesis_state)]


async def read_etcd_directory(
    configuration: ReplicationConfiguration, directory: DataDirectory, etcd_directory: Path, *, compare_with_wal: bool
) -> list[Snapshot | Entry]:
    """Return the verified snapshot and entries, or nothing if there is no snapshot."""
    state = await asyncio.to_thread(read_raft_state, etcd_directory)
    if state is None:
        return []
    executable = find_etcd(configuration.etcd_path)
    validate_upgrade(directory.read_etcd_version(), read_etcd_version(executable))
    for abandoned_directory in directory.path.glob("offline-*"):
        await asyncio.to_thread(shutil.rmtree, abandoned_directory)
    with tempfile.TemporaryDirectory(prefix="offline-", dir=directory.path) as temporary_directory:
        copy = Path(temporary_directory) / "etcd"
        await asyncio.to_thread(_prepare_copy, etcd_directory, copy, state)
        return await _read_copy(executable, copy, compare_with_wal)


def _read_last_entry(etcd_directory: Path) -> tuple[int, int]:
    with suppress(DamagedDataError):
        if state := read_raft_state(etcd_directory):
            return state.last_entry
    return 0, 0


def _prepare_copy(etcd_directory: Path, copy: Path, state: RaftState) -> None:
    shutil.copytree(etcd_directory, copy, ignore=shutil.ignore_patterns("*.tmp"))
    last_index = state.last_entry[1]
    if state.member_id not in state.latest_voter_ids:
        # A forced new cluster removes the other voters, and etcd panics if none is left.
        append_promotion(copy, state)
        last_index += 1
    # It also discards the entries after the commit index, which etcd does not fsync.
    advance_hard_state(copy, commit_index=last_index)


async def _read_copy(executable: Path, etcd_directory: Path, compare_with_wal: bool) -> list[Snapshot | Entry]:
    process = EtcdProcess(executable, etcd_directory, etcd_directory.parent, _ISOLATED_SETTINGS)
    client = EtcdClient(process.socket_path, TIMEOUT_S)
    try:
        async with asyncio.timeout(TIMEOUT_S):
            while not client.leader_id:
                if process.get_exit_code() is not None:
                    if process.version_error:
                        raise ConfigurationError(
                            f"{executable} is the wrong version for this log: {process.version_error}"
                        )
                    raise DamagedDataError(f"etcd exited: {process.last_error}")
                await asyncio.sleep(BUSY_POLL_INTERVAL_S)
            has_snapshot = await store.has_snapshot(client)
            if compare_with_wal:
                barrier, revision = await integrity.write_unique_barrier(client, "@offline")
                await integrity.verify_against_wal(client, etcd_directory, barrier, revision)
                if has_snapshot:
                    await store.append_record(client, b"")  # Only a write shows a key's version in the index.
                await integrity.verify_checksums(client)
            if not has_snapshot:
                return []
            commit_position = await store.read_commit_position(client)
            async with aclosing(store.follow(client, store.Cursor())) as items:
                return await read_until(items, commit_position)
    finally:
        await client.close()
        await process.kill()
