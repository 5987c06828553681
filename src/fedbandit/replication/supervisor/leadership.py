"""Moves the leadership: for an admission, at shutdown, and away from a slow disk, which delays every commit."""

import asyncio
import logging
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress

from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.etcd.http_api import read_fsync_totals
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor.local_member import SLOW_SYNC_S, LocalMember
from fedbandit.replication.supervisor.messages import DiskLatency, Done, GetReport, MeasureDisk, Report, VerifySource
from fedbandit.replication.supervisor.peers import Peers

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.1
MEASUREMENT_DURATION_S = 1.0
SLOW_FSYNC_S = 0.05
SLOW_FSYNC_RATIO = 2
"""The leader's disk is slow if its mean fsync exceeds this multiple of a follower's by `SLOW_FSYNC_S`."""
SHARED_SLOW_FSYNC_RATIO = 4
"""The multiple if every follower is slow too. A measurement then covers one or two fsyncs, and is noisy."""
TRANSFER_PAUSE_S = 10.0
LATE_REPORT_S = 0.1
"""How long a transfer waits for other voters after the first has replied."""


def choose_faster_voter(leader: DiskLatency, followers: Sequence[DiskLatency]) -> DiskLatency | None:
    fastest = min(followers, key=lambda item: item.fsync_s, default=leader)
    ratio = SHARED_SLOW_FSYNC_RATIO if fastest.fsync_s > SLOW_SYNC_S else SLOW_FSYNC_RATIO
    return fastest if leader.fsync_s > ratio * fastest.fsync_s + SLOW_FSYNC_S else None


async def transfer_leadership(local: LocalMember, peers: Peers, verification: VerifySource | None = None) -> None:
    """Choose the intact voter that has applied the most, since a slow disk lags. It must pass `verification`."""
    client = local.get_leader_client()

    def find_voters(reports: Iterable[Report]) -> list[Report]:
        followers = [item for item in reports if item.voter_id and not item.is_leader and item.epoch == local.epoch]
        return [item for item in followers if not item.is_damaged]

    reports = await peers.collect_replies(GetReport(), Report, lambda items: bool(find_voters(items)), LATE_REPORT_S)
    if not (voters := find_voters(reports)):
        raise LogUnavailableError("no other voter is ready to become the leader")
    target = max(voters, key=lambda voter: voter.applied_index)
    if verification:
        await peers.send(target.name, verification, Done)
    await client.move_leader(target.voter_id)


async def measure_disk(local: LocalMember) -> DiskLatency:
    """Return the mean duration of etcd's next fsyncs."""
    if (client := local.client) is None or not local.is_available or local.deferred_damage:
        raise LogUnavailableError("it is not available")
    with suppress(TimeoutError):
        async with asyncio.timeout(MEASUREMENT_DURATION_S + client.timeout_s):
            start_total_s, start_count = total_s, count = await read_fsync_totals(client.socket_path)
            while count == start_count:
                await asyncio.sleep(MEASUREMENT_DURATION_S)
                total_s, count = await read_fsync_totals(client.socket_path)
            return DiskLatency(client.member_id, (total_s - start_total_s) / (count - start_count))
    raise LogUnavailableError("no fsync completed")


async def avoid_slow_leader(local: LocalMember, peers: Peers) -> None:
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        client = local.client
        if client and client.is_leader and client.last_slow_call_s > time.monotonic() - MEASUREMENT_DURATION_S:
            with suppress(LogUnavailableError):
                if (await measure_disk(local)).fsync_s > SLOW_FSYNC_S:
                    await _transfer_to_faster_voter(local, peers, client)


async def _transfer_to_faster_voter(local: LocalMember, peers: Peers, client: EtcdClient) -> None:
    """All disks are measured in the same period, so a cause that they share moves nothing."""
    leader, followers = await asyncio.gather(
        measure_disk(local),
        peers.collect_replies(MeasureDisk(), DiskLatency, lambda items: any(x.fsync_s < SLOW_FSYNC_S for x in items)),
    )
    if target := choose_faster_voter(leader, followers):
        logger.warning(
            "%s: an fsync takes %.0f ms here and %.0f ms on a follower; transferring the leadership",
            *(local.configuration.name, 1000 * leader.fsync_s, 1000 * target.fsync_s),
        )
        await client.move_leader(target.member_id)
        await asyncio.sleep(TRANSFER_PAUSE_S)
