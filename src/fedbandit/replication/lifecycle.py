"""Create, open and recover a replica's log."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path

from fedbandit.protocol.errors import StorageError
from fedbandit.protocol.files import has_file
from fedbandit.replication import growth
from fedbandit.replication.configuration import Member, ReplicationConfiguration
from fedbandit.replication.data_directory import BootstrapMarker, DataDirectory, Identity
from fedbandit.replication.etcd.offline import read_stopped_member
from fedbandit.replication.log import Entry, Log, Snapshot, read_until
from fedbandit.replication.sqlite_log import create_database, open_sqlite_log
from fedbandit.replication.supervisor.runner import open_supervised_log


def initialize_data_directory(
    configuration: ReplicationConfiguration, genesis_state: bytes, *, epoch: int = 1, force: bool = False
) -> None:
    """Make `genesis_state` the snapshot at position 0 of a new log.

    For a new cluster, call this for every replica with the same arguments. For a restore or a forced start, call it
    for one stopped replica with `force` and a higher `epoch`: its log is archived, and so is each other replica's
    when it next starts.
    """
    directory = DataDirectory(Path(configuration.data_directory))
    with directory.lock():
        if directory.list_log_paths() and not force:
            raise StorageError(f"data_directory {directory.path} already holds a log")
        identity = directory.read_identity(configuration.cluster_id)
        if identity is not None and epoch <= identity.epoch:
            raise StorageError(f"epoch {epoch} must be higher than epoch {identity.epoch} of {directory.path}")
        with directory.replace_log() as staged:
            if configuration.is_embedded:
                create_database(staged.sqlite_directory, genesis_state)
            else:
                peer_names = [member.name for member in configuration.members if member.name != configuration.name]
                partner_names = tuple(peer_names[: len(peer_names) // 2]) if force else ()
                staged.write_genesis(genesis_state, BootstrapMarker(is_forced=force, partner_names=partner_names))
            staged.write_identity(Identity(cluster_id=configuration.cluster_id, epoch=epoch))


@asynccontextmanager
async def open_log(
    configuration: ReplicationConfiguration,
    load_members: Callable[[], tuple[Member, ...]] | None = None,
    load_witness: growth.LoadWitness | None = None,
) -> AsyncIterator[Log]:
    """Lock the data directory and yield its log. A replicated log is unavailable until its member has joined.

    `load_members` is polled for changes to `configuration.members`, so that a replica can move to a new host, or the
    cluster can grow, without a restart of the others. It may raise FedbanditError or OSError. Once a single
    replica can grow, the context ends with an exception group that has `growth.RestartRequiredError`.
    """
    directory = DataDirectory(Path(configuration.data_directory))
    with directory.lock():
        if identity := directory.read_identity(configuration.cluster_id):
            with suppress(OSError):  # A full disk has a clearer error later.
                directory.write_identity(identity)
        if configuration.is_embedded:
            _require_identity(directory, configuration)
            if directory.has_replicated_log and not has_file(directory.sqlite_directory):
                raise StorageError(
                    f"data_directory {directory.path} holds a replicated log, and members lists only this replica; "
                    "put back the replica.toml that lists all"
                )
            growth.check_not_superseded(directory)
            async with open_sqlite_log(directory.sqlite_directory) as embedded_log, AsyncExitStack() as stack:
                if load_members:
                    tasks = await stack.enter_async_context(asyncio.TaskGroup())
                    stack.callback(tasks.create_task(growth.watch_members(configuration, load_members)).cancel)
                    stack.callback(tasks.create_task(growth.answer_peers(configuration, directory)).cancel)
                yield embedded_log
        else:
            if has_file(directory.sqlite_directory):
                await growth.convert_log(configuration, directory, load_witness)
            async with open_supervised_log(configuration, directory, load_members) as replicated_log:
                yield replicated_log


async def read_log_offline(configuration: ReplicationConfiguration) -> list[Snapshot | Entry]:
    """Return a stopped replica's newest snapshot and every later entry on its disk, without changing that disk.

    Entries whose commit this replica has not seen are included, since another may have acknowledged them.
    """
    directory = DataDirectory(Path(configuration.data_directory))
    with directory.lock():
        _require_identity(directory, configuration)
        if not has_file(directory.sqlite_directory):
            return await read_stopped_member(configuration, directory)
        async with open_sqlite_log(directory.sqlite_directory, allow_truncation=True) as log:
            return await read_until(log.follow(), await log.read_commit_position())


def _require_identity(directory: DataDirectory, configuration: ReplicationConfiguration) -> None:
    if directory.read_identity(configuration.cluster_id) is None:
        raise StorageError(
            f"data_directory {directory.path} is empty or damaged; initialize a new cluster or restore a backup"
        )
