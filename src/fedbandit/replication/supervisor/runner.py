"""Assembles a supervised log, and shuts it down."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, suppress

import msgspec

from fedbandit.protocol.errors import ConfigurationError, FedbanditError
from fedbandit.replication.configuration import Member, ReplicationConfiguration
from fedbandit.replication.data_directory import DataDirectory
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor.control import ControlTransport
from fedbandit.replication.supervisor.damage_handler import DamageHandler
from fedbandit.replication.supervisor.failure_detector import FailureDetector
from fedbandit.replication.supervisor.leadership import avoid_slow_leader, transfer_leadership
from fedbandit.replication.supervisor.local_member import LocalMember
from fedbandit.replication.supervisor.peers import Peers
from fedbandit.replication.supervisor.progress import StallTimer, track_progress
from fedbandit.replication.supervisor.replicated_log import ReplicatedLog
from fedbandit.replication.supervisor.shared_writes import SharedWrites
from fedbandit.replication.supervisor.supervisor import Supervisor
from fedbandit.replication.supervisor.verification import Verifier

logger = logging.getLogger(__name__)

RELOAD_INTERVAL_S = 1.0


@asynccontextmanager
async def open_supervised_log(
    configuration: ReplicationConfiguration,
    directory: DataDirectory,
    load_members: Callable[[], tuple[Member, ...]] | None,
) -> AsyncIterator[ReplicatedLog]:
    transport = ControlTransport(configuration)
    local = LocalMember(configuration, directory)
    peers = Peers(local, transport)
    verifier = Verifier(local, peers)
    damage_handler = DamageHandler(local, peers)
    stall_timer = StallTimer(local)
    supervisor = Supervisor(local, peers, verifier, stall_timer)
    shared_writes = SharedWrites(local, peers)
    server = await transport.listen(supervisor.handle_request, shared_writes.handle_proposal)
    try:
        # If the supervisor fails, the task group cancels the caller: an unsupervised replica must not keep running.
        async with asyncio.TaskGroup() as task_group:
            loops = (
                supervisor.run(),
                FailureDetector(local, peers).run(),
                avoid_slow_leader(local, peers),
                track_progress(local),
                stall_timer.run(),
                verifier.run_scrubs(),
                verifier.run_source_scrubs(),
                damage_handler.repair_member(),
                damage_handler.retire_member(),
            )
            tasks = list(map(task_group.create_task, loops))
            if load_members:
                tasks.append(task_group.create_task(_reload_members(local, load_members)))
            with closing(ReplicatedLog(local, peers, shared_writes, supervisor.get_wait_reason)) as log:
                yield log
            for task in tasks:
                task.cancel()
    except BaseExceptionGroup as group:
        if len(group.exceptions) == 1:
            raise group.exceptions[0] from group.exceptions[0].__cause__
        raise
    finally:
        server.close()
        peers.close()
        try:
            with suppress(LogUnavailableError, TimeoutError):
                async with asyncio.timeout(configuration.probe_timeout_s):
                    await transfer_leadership(local, peers)
        finally:
            await local.close()


async def _reload_members(local: LocalMember, load_members: Callable[[], tuple[Member, ...]]) -> None:
    last_error = ""
    while True:
        await asyncio.sleep(RELOAD_INTERVAL_S)
        try:
            members = load_members()
            if members != local.configuration.members:
                local.configuration = _replace_members(local.configuration, members)
                logger.info("%s: members are now %s", local.configuration.name, members)
        except (FedbanditError, OSError) as error:
            if str(error) != last_error:
                logger.warning("%s: keeping the previous members: %s", local.configuration.name, error)
            last_error = str(error)


def _replace_members(configuration: ReplicationConfiguration, members: tuple[Member, ...]) -> ReplicationConfiguration:
    if configuration.local_member not in members:
        raise ConfigurationError("a change to this replica's own address needs a restart")
    if len(members) < len(configuration.members):
        raise ConfigurationError("only a forced start can reduce the number of members")
    return msgspec.structs.replace(configuration, members=members)
