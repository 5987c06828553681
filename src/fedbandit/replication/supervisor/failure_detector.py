"""Starts an election as soon as the leader's etcd process stops answering, or once its core process hangs.

etcd sends heartbeats from the loop that waits for fsync, so its own timer cannot tell a slow disk from a failure, and
is set long. The probes here need no disk. A wrong suspicion costs only an election.

Snapshots, estimates and admissions need the leader's core. Load delays its answers, so it has a much longer timeout.
A path that loses only large packets passes heartbeats, but no entries, so that probe is large while nothing progresses.
"""

import asyncio
import logging
import math
import time
from contextlib import closing, suppress

from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.etcd.http_api import PeerPort, send_probe
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor import progress
from fedbandit.replication.supervisor.local_member import LocalMember
from fedbandit.replication.supervisor.messages import GetReport, Report
from fedbandit.replication.supervisor.peers import Peers

logger = logging.getLogger(__name__)

CORE_PROBE_INTERVAL_S = 0.5
CORE_TIMEOUT_FACTOR = 5
"""The leader's core is suspected after this many consecutive probes of `probe_timeout_s` each."""
STALLED_TIMEOUT_FACTOR = 2
"""The same while nothing progresses, so that the election precedes the restart of a stalled member."""
PROBE_PADDING = bytes(10_000)
"""Larger than a jumbo frame."""
PADDING_DELAY_S = 1.5 * progress.POLL_INTERVAL_S


class FailureDetector:
    def __init__(self, local: LocalMember, peers: Peers) -> None:
        self._local = local
        self._peers = peers
        self._interval_s = local.configuration.election_timeout_s / 10
        self._timeout_s = local.configuration.election_timeout_s / 2
        self._deadline_s = math.inf
        """The leader is suspected from this time on, unless it answers."""
        self._core_deadline_s = math.inf
        self._has_campaigned_since_answer = False

    async def run(self) -> None:
        while True:
            if (client := self._local.client) and self._local.is_available and not client.is_leader:
                with suppress(LogUnavailableError):
                    await self._watch_leader(client)
            await asyncio.sleep(self._interval_s)

    async def _watch_leader(self, client: EtcdClient) -> None:
        """Return when another member leads."""
        local, leader_id = self._local, client.leader_id
        urls = [url for member in await client.list_members() if leader_id == member.ID for url in member.peerURLs]
        names = sorted(member.name for member in local.configuration.members if member.peer_url not in urls)
        leader = next((member for member in local.configuration.members if member.peer_url in urls), None)
        if leader is None or local.configuration.name not in names:
            return
        self._deadline_s = self._core_deadline_s = math.inf
        async with asyncio.TaskGroup() as task_group:
            peer_port = PeerPort(leader.host, leader.peer_port, leader.host, local.tls)
            probes = list(map(task_group.create_task, (self._send_probes(peer_port), self._probe_core(leader.name))))
            try:
                await self._campaign_when_overdue(client, leader_id, names.index(local.configuration.name))
            finally:
                local.suspected_leader_id = 0
                for probe in probes:
                    probe.cancel()

    async def _campaign_when_overdue(self, client: EtcdClient, leader_id: int, rank: int) -> None:
        """The followers campaign in turn, each once, so that a slow election ends."""
        local, has_campaigned = self._local, False
        while client is local.client and client.leader_id in (0, leader_id):
            overdue_s = self._get_overdue_s()
            local.suspected_leader_id = leader_id if overdue_s >= 0 else 0
            if overdue_s < 0:
                has_campaigned = False
            elif local.deferred_damage:
                await self._stop_member_without_leader(client, leader_id, local.deferred_damage)
            elif overdue_s >= rank * self._timeout_s and not has_campaigned:
                with suppress(LogUnavailableError):
                    has_campaigned = await self._start_campaign(client, leader_id, rank)
            await asyncio.sleep(self._interval_s / 2 if overdue_s >= 0 else self._interval_s)

    async def _stop_member_without_leader(self, client: EtcdClient, leader_id: int, damage: str) -> None:
        """A damaged member could win an election, and etcd would then copy its database to a lagging one."""

        def has_leader(reports: list[Report]) -> bool:
            return any(item.is_leader and item.epoch == self._local.epoch for item in reports)

        await asyncio.sleep(self._timeout_s)  # A leader may have stopped right after it has handed over.
        reports = await self._peers.collect_replies(GetReport(), Report, has_leader)
        with suppress(LogUnavailableError):
            await client.refresh_status()
        if client.leader_id in (0, leader_id, client.member_id) and not has_leader(reports):
            self._local.record_failure(client, f"{damage}, and it has lost its leader", is_damage=True)

    def _get_overdue_s(self) -> float:
        return time.monotonic() - min(self._deadline_s, self._core_deadline_s)

    async def _probe_core(self, leader_name: str) -> None:
        """Failures are counted, not timed, so that a pause of this process raises no suspicion."""
        failure_count = 0
        while True:
            retry_s = time.monotonic() + self._local.configuration.probe_timeout_s
            is_stalled = time.monotonic() > self._local.last_progress_s + PADDING_DELAY_S
            try:
                await self._peers.send(leader_name, GetReport(PROBE_PADDING if is_stalled else b""), Report)
            except LogUnavailableError:
                await asyncio.sleep(retry_s - time.monotonic())
                failure_count += 1
                if failure_count >= (STALLED_TIMEOUT_FACTOR if is_stalled else CORE_TIMEOUT_FACTOR):
                    self._core_deadline_s = min(self._core_deadline_s, time.monotonic())
            else:
                failure_count, self._core_deadline_s = 0, math.inf
                await asyncio.sleep(CORE_PROBE_INTERVAL_S)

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
            # If only the leader's core hangs, its etcd member supplies the vote that a stopped peer cannot.
            items = [item for item in reports if item.is_running or time.monotonic() < self._deadline_s]
            return sum(not item.voter_id and item.epoch == local.epoch for item in items)

        def is_decided(reports: list[Report]) -> bool:
            return count_leaderless(reports) >= peer_count or any(x.voter_id not in (0, leader_id) for x in reports)

        reports = await self._peers.collect_replies(GetReport(), Report, is_decided)
        await client.refresh_status()
        is_suspected = client.leader_id in (0, leader_id) and self._get_overdue_s() >= 0
        if not (is_suspected and count_leaderless(reports) >= peer_count and client.has_applied_all):
            return False
        logger.info("%s: the leader does not answer; starting an election", local.configuration.name)
        self._has_campaigned_since_answer = True
        await local.start_campaign(client, client.member_id, client.term + rank)
        return True
