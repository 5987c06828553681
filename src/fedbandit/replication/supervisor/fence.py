"""Decides when the leader fences an absent member. `start_rules` explains what a fence permits."""

import asyncio
import logging
import math
import time

from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.supervisor import membership
from fedbandit.replication.supervisor.local_member import LocalMember
from fedbandit.replication.supervisor.messages import Report
from fedbandit.replication.supervisor.peers import Peers
from fedbandit.replication.supervisor.start_rules import find_fence_partner

logger = logging.getLogger(__name__)


class Fence:
    def __init__(self, local: LocalMember, peers: Peers, membership_lock: asyncio.Lock) -> None:
        self._local = local
        self._peers = peers
        self._membership_lock = membership_lock
        self._due_s = math.inf
        self._settled_term = 0
        """The last term in which this leader found no interrupted removal."""

    def reset_timer(self) -> None:
        self._due_s = time.monotonic() + self._local.configuration.fence_delay_s

    async def execute_step(self, client: EtcdClient, peers: list[Report]) -> None:
        """Call this while the member is available. `peers` can be seconds old, so a removal asks them again."""
        if self._find_partner(peers) is None:
            self.reset_timer()
        if client.is_leader and time.monotonic() > self._due_s:
            await self._fence_absent_member(client)
        elif client.is_leader and client.term != self._settled_term and self._are_all_voters(peers):
            await self._finish_interrupted_removal(client)

    async def _fence_absent_member(self, client: EtcdClient) -> None:
        partner = self._find_partner(await self._peers.collect_reports())
        async with self._membership_lock:
            if partner is None or time.monotonic() < self._due_s:
                return self.reset_timer()
            self._settled_term = 0
            await membership.fence_member(client, partner.voter_id)
        self._due_s = math.inf
        logger.warning("%s: only %s is left; the third replica is fenced", self._local.configuration.name, partner.name)

    async def _finish_interrupted_removal(self, client: EtcdClient) -> None:
        """Its member may have returned. The removal must precede the next one, when it would end the quorum."""
        term = client.term
        async with self._membership_lock:
            if await membership.has_pending_removal(client):
                if not self._are_all_voters(await self._peers.collect_reports()):
                    return
                await membership.finish_removal(client)
        self._settled_term = term

    def _find_partner(self, peers: list[Report]) -> Report | None:
        return find_fence_partner(self._local.get_report(frozenset()), peers)

    def _are_all_voters(self, peers: list[Report]) -> bool:
        return sum(bool(peer.voter_id) for peer in peers) == len(self._peers.names)
