"""Create, open and recover a replica's log."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from fedbandit.replication.configuration import ReplicationConfiguration
from fedbandit.replication.data_directory import BootstrapMarker, DataDirectory, Identity
from fedbandit.replication.files import write_atomically
from fedbandit.replication.log import Log, StorageError
from fedbandit.replication.sqlite_log import create_database, open_sqlite_log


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
        directory.archive_log()
        if configuration.is_embedded:
            create_database(directory.sqlite_directory, genesis_state)
        else:
            write_atomically(directory.genesis_path, genesis_state)
            directory.write_marker(BootstrapMarker(is_forced=force))
        directory.write_identity(Identity(cluster_id=configuration.cluster_id, epoch=epoch))


@asynccontextmanager
async def open_log(configuration: ReplicationConfiguration) -> AsyncIterator[Log]:
    """Lock the data directory and yield its log. A replicated log is unavailable until its member has joined."""
    directory = DataDirectory(Path(configuration.data_directory))
    with directory.lock():
        if directory.read_identity(configuration.cluster_id) is None:
            raise StorageError(
                f"data_directory {directory.path} is empty or damaged; initialize a new cluster or restore a backup"
            )
        async with open_sqlite_log(directory.sqlite_directory) as log:
            yield log
