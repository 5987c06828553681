"""Grows a single replica into three: its embedded log becomes the genesis of their replicated log.

Invariant: the embedded log and the replicated one never both accept records. A process that starts with several
members never serves from the embedded log, and one atomic step replaces that log by a genesis with all of its entries.
The start rules then treat the three like a new cluster, and so an old copy of the embedded log like any old disk.
An embedded log that is known to lack records never becomes the genesis.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import closing
from pathlib import Path
from typing import NoReturn

import msgspec

from fedbandit.protocol.errors import ConfigurationError, FedbanditError, StorageError
from fedbandit.protocol.files import has_file, write_atomically
from fedbandit.replication.configuration import Member, ReplicationConfiguration, find_etcd
from fedbandit.replication.data_directory import BootstrapMarker, DataDirectory, Identity
from fedbandit.replication.etcd.versions import read_etcd_version
from fedbandit.replication.log import LogUnavailableError, read_until
from fedbandit.replication.sqlite_log import open_sqlite_log
from fedbandit.replication.state_machine import encode_continuation
from fedbandit.replication.supervisor.control import ControlTransport
from fedbandit.replication.supervisor.messages import GetReport, Report, Request

logger = logging.getLogger(__name__)

LOG_EPOCH = 1
"""Of the replicated log. The state keeps its own epoch, so that no store sees a restore."""
POLL_INTERVAL_S = 0.5
SUPERSEDED_FILE_NAME = "superseded"

LoadWitness = Callable[[], Awaitable[tuple[int, int] | None]]
"""Returns an epoch and a position that the replica has applied, from a file outside its data directory."""


class RestartRequiredError(Exception):
    """The new members are ready. The replica must close its log, and open it again with its new configuration."""


def prepare_founder(directory: DataDirectory, cluster_id: str) -> None:
    """Permit a new replica to begin the replicated log together with the single one. Keeps an existing log."""
    with directory.lock():
        if not directory.list_log_paths():
            with directory.replace_log() as staged:
                staged.write_marker(BootstrapMarker(is_forced=False))
                staged.write_identity(Identity(cluster_id=cluster_id, epoch=LOG_EPOCH))


def is_conversion_due(configuration: ReplicationConfiguration) -> bool:
    """Return whether the replica has several members, and still its embedded log."""
    directory = DataDirectory(Path(configuration.data_directory))
    if configuration.is_embedded or not has_file(directory.sqlite_directory):
        return False
    with directory.lock():  # It finishes an interrupted conversion.
        return has_file(directory.sqlite_directory)


async def watch_members(
    configuration: ReplicationConfiguration, load_members: Callable[[], tuple[Member, ...]]
) -> None:
    """Run beside an embedded log. Raises `RestartRequiredError`."""
    await wait_for_founders(configuration, load_members)
    raise RestartRequiredError


def check_not_superseded(directory: DataDirectory) -> None:
    if has_file(directory.sqlite_directory / SUPERSEDED_FILE_NAME):
        raise StorageError(
            f"data_directory {directory.path} is from before the growth, and the other replicas serve a later log; "
            "copy the replica.toml that lists all of them to this host, and start it again"
        )


async def answer_peers(configuration: ReplicationConfiguration, directory: DataDirectory) -> None:
    """Run beside an embedded log. Raise `StorageError` once a replica of the grown cluster has called.

    An image of the machine from before the growth knows no other member, so it can only be told.
    """
    is_superseded = asyncio.Event()

    async def refuse_request(epoch: int, request: Request) -> NoReturn:
        if isinstance(request, GetReport) and request.is_serving:
            is_superseded.set()
        raise LogUnavailableError("it serves alone until it can grow, and its log says why; do not force a start")

    try:
        server = await ControlTransport(configuration).listen(refuse_request, lambda epoch, proposal: None)
    except ConfigurationError as error:
        logger.warning("%s; a growth needs that", error)
        return
    with closing(server):
        await is_superseded.wait()
    write_atomically(directory.sqlite_directory / SUPERSEDED_FILE_NAME, b"")
    check_not_superseded(directory)


async def wait_for_founders(
    configuration: ReplicationConfiguration, load_members: Callable[[], tuple[Member, ...]]
) -> bool:
    """Wait until a replicated log can start, and return whether it has. Until then, the growth can be cancelled."""
    last_reason = ""
    while True:
        try:
            if len(members := load_members()) > 1:
                return await check_founders(msgspec.structs.replace(configuration, members=members))
        except (FedbanditError, OSError, ValueError) as error:
            if str(error) != last_reason:
                logger.warning("%s cannot grow yet: %s", configuration.name, error)
            last_reason = str(error)
        await asyncio.sleep(POLL_INTERVAL_S)


async def convert_log(
    configuration: ReplicationConfiguration, directory: DataDirectory, load_witness: LoadWitness | None
) -> None:
    """Wait for the other members, and move the embedded log to `superseded-*`. The caller has locked `directory`."""
    has_begun = await wait_for_founders(configuration, lambda: configuration.members)
    async with open_sqlite_log(directory.sqlite_directory) as log:
        items = await read_until(log.follow(), await log.read_commit_position())
    identity, witness = directory.read_identity(configuration.cluster_id), load_witness and await load_witness()
    if witness and witness[0] >= (identity.epoch if identity else 0) and witness[1] > items[-1].position:
        if has_begun:
            return directory.archive_log()
        raise StorageError(
            f"data_directory is an old copy: its log ends at position {items[-1].position}, and this replica has "
            f"applied position {witness[1]}; put the current one back, or stop all replicas and force a start here "
            "(`fedbandit replicas force-start`), so that the stores resend their increments"
        )
    with directory.replace_log() as staged:
        staged.write_genesis(encode_continuation(items), BootstrapMarker(is_forced=False))
        staged.write_identity(Identity(cluster_id=configuration.cluster_id, epoch=LOG_EPOCH))
    logger.info(
        "%s: the embedded log ended at position %d, and is now replicated", configuration.name, items[-1].position
    )


async def check_founders(configuration: ReplicationConfiguration) -> bool:
    """Return whether another member has begun the log. If none has, raise unless all are ready to begin it."""
    await asyncio.to_thread(read_etcd_version, find_etcd(configuration.etcd_path))
    peers = [member for member in configuration.members if member.name != configuration.name]
    with closing(ControlTransport(configuration)) as transport:
        requests = (transport.send(peer, LOG_EPOCH, GetReport(), configuration.probe_timeout_s) for peer in peers)
        replies = await asyncio.gather(*requests, return_exceptions=True)
    if any(isinstance(each, Report) and (each.is_running or (each.raft_state and not each.marker)) for each in replies):
        return True
    for peer, reply in zip(peers, replies, strict=True):
        if not isinstance(reply, Report):
            raise LogUnavailableError(f"{reply}; start it")
        if reply.host_problem:
            raise LogUnavailableError(f"{peer.name}: {reply.host_problem}")
        if reply.member_names != {member.name for member in configuration.members}:
            raise LogUnavailableError(f"{peer.name} has the members {sorted(reply.member_names)}")
        if reply.marker is None:
            raise LogUnavailableError(
                f"{peer.name} lacks the data directory from `fedbandit replicas add`; copy it, or run "
                "`fedbandit replicas cancel-growth` and add the replicas again"
            )
    return False
