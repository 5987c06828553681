"""Reads the log of a stopped member, by running a copy of its data as an isolated one-member cluster."""

import asyncio
import shutil
import tempfile
from contextlib import aclosing
from pathlib import Path

from fedbandit.protocol.errors import ConfigurationError, StorageError
from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.configuration import ReplicationConfiguration, find_etcd
from fedbandit.replication.data_directory import DataDirectory
from fedbandit.replication.etcd import store
from fedbandit.replication.etcd.client import BUSY_POLL_INTERVAL_S, EtcdClient
from fedbandit.replication.etcd.process import EtcdProcess
from fedbandit.replication.etcd.versions import read_etcd_version, validate_upgrade
from fedbandit.replication.etcd.wal import advance_hard_state, append_promotion, read_raft_state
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
    try:
        state = read_raft_state(directory.etcd_directory)
        if state is not None:
            executable = find_etcd(configuration.etcd_path)
            validate_upgrade(directory.read_etcd_version(), read_etcd_version(executable))
            with tempfile.TemporaryDirectory(prefix="offline-", dir=directory.path) as temporary_directory:
                copy = Path(shutil.copytree(directory.etcd_directory, Path(temporary_directory) / "etcd"))
                last_index = state.last_entry[1]
                if state.member_id not in state.latest_voter_ids:
                    # A forced new cluster removes the other voters, and etcd panics if none is left.
                    append_promotion(copy, state)
                    last_index += 1
                # It also discards the entries after the commit index, which etcd does not fsync.
                advance_hard_state(copy, commit_index=last_index)
                if items := await _read_copy(executable, copy):
                    return items
    except (DamagedDataError, LogUnavailableError, TimeoutError) as error:
        raise StorageError(f"cannot read the log in {directory.path} ({error}); use another replica") from error
    genesis_state = directory.read_genesis()
    if genesis_state is None:
        raise StorageError(f"data_directory {directory.path} holds no log; use another replica or a backup")
    return [Snapshot(0, genesis_state)]


async def _read_copy(executable: Path, etcd_directory: Path) -> list[Snapshot | Entry]:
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
            if not await store.has_snapshot(client):
                return []
            commit_position = await store.read_commit_position(client)
            async with aclosing(store.follow(client, store.Cursor())) as items:
                return await read_until(items, commit_position)
    finally:
        await client.close()
        await process.kill()
