"""Starts an election as soon as the leader's etcd process stops answering.

etcd sends heartbeats from the loop that waits for fsync, so its own timer cannot tell a slow disk from a failure, and
is set long. The probes here need no disk. A wrong suspicion costs only an election.
"""

import asyncio
import logging
import math
import time
from contextlib import closing, suppress

from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.etcd.http_api import PeerPort, send_probe
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor.local_member import LocalMember
from fedbandit.replication.supervisor.messages import GetReport, Report
from fedbandit.replication.supervisor.peers import Peers

logger = logging.getLogger(__name__)


class FailureDetector:
    def __init__(self, local: LocalMember, peers: Peers) -> None:
        self._local = local
        self._peers = peers
        self._interval_s = local.configuration.election_timeout_s / 10
        self._timeout_s = local.configuration.election_timeout_s / 2
        self._deadline_s = math.inf
        """The leader is suspected from this time on, unless it answers."""
        self._has_campaigned_since_answer = False

    async def run(self) -> None:
        while True:
            if (client := self._local.client) and self._local.is_available and not client.is_leader:
                with suppress(LogUnavailableError):
                    await self._watch_leader(client)
            await asyncio.sleep(self._interval_s)

    async def _watch_leader(self, client: EtcdClient) -> None:
        """Return when another member leads. The followers campaign in turn, each once, so that a slow election ends."""
        local, leader_id, has_campaigned = self._local, client.leader_id, False
        urls = [url for member in await client.list_members() if leader_id == member.ID for url in member.peerURLs]
        names = sorted(member.name for member in local.configuration.members if member.peer_url not in urls)
        leader = next((member for member in local.configuration.members if member.peer_url in urls), None)
        if leader is None or local.configuration.name not in names:
            return
        rank = names.index(local.configuration.name)
        self._deadline_s = math.inf
        probes = asyncio.create_task(self._send_probes(PeerPort(leader.host, leader.peer_port, leader.host, local.tls)))
        try:
            while client is local.client and client.leader_id in (0, leader_id):
                overdue_s = time.monotonic() - self._deadline_s
                local.suspected_leader_id = leader_id if overdue_s >= 0 else 0
                if overdue_s < 0:
                    has_campaigned = False
                elif overdue_s >= rank * self._timeout_s and not has_campaigned:
                    with suppress(LogUnavailableError):
                        has_campaigned = await self._start_campaign(client, leader_id, rank)
                await asyncio.sleep(self._interval_s / 2 if overdue_s >= 0 else self._interval_s)
        finally:
            local.suspected_leader_id = 0
            probes.cancel()

    async def _send_probes(self, leader: PeerPort) -> None:
        """Before the first answer, only a refusal is suspicious, since another error may affect the probes alone."""
        has_answered = False
        while True:
            try:
                async with asyncio.timeout(self._local.configuration.probe_timeout_s):
                    connection = await leader.connect()
                with closing(connection[1]):
                    while True:
                        if has_answered:
                            self._deadline_s = min(self._deadline_s, time.monotonic() + self._timeout_s)
                        async with asyncio.timeout(self._local.configuration.probe_timeout_s):
                            await send_probe(connection)
                        self._deadline_s, has_answered, self._has_campaigned_since_answer = math.inf, True, False
                        await asyncio.sleep(self._interval_s)
            except (OSError, EOFError) as error:
                # If every leader refuses new connections, as behind a firewall, the elections must not repeat.
                is_first_refusal = isinstance(error, ConnectionRefusedError) and not self._has_campaigned_since_answer
                if has_answered or is_first_refusal:
                    self._deadline_s = min(self._deadline_s, time.monotonic())
            await asyncio.sleep(self._timeout_s)

    async def _start_campaign(self, client: EtcdClient, leader_id: int, rank: int) -> bool:
        """Campaign if a majority has no working leader. Each rank has its own term, so that no vote is split."""
        local = self._local
        peer_count = len(local.configuration.members) // 2

        def count_leaderless(reports: list[Report]) -> int:
            return sum(item.is_running and not item.voter_id and item.epoch == local.epoch for item in reports)

        reports = await self._peers.collect_replies(
            GetReport(), Report, lambda items: count_leaderless(items) >= peer_count or any(x.voter_id for x in items)
        )
        await client.refresh_status()
        is_suspected = client.leader_id in (0, leader_id) and time.monotonic() >= self._deadline_s
        if not (is_suspected and count_leaderless(reports) >= peer_count and client.has_applied_all):
            return False
        logger.info("%s: the leader does not answer; starting an election", local.configuration.name)
        self._has_campaigned_since_answer = True
        await local.start_campaign(client, client.member_id, client.term + rank)
        return True
