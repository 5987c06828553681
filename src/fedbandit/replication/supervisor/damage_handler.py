"""Repairs or stops a serving member whose database has failed a checksum.

Such a member serves from memory and votes, since its WAL is intact. It must not lead, because etcd would copy its
database. It stops if the quorum can spare it. Otherwise it saves snapshots, which replace the damaged revisions in its
own database and in every copy of it.
"""

import asyncio
import logging
from contextlib import suppress

from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.etcd import integrity
from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor.leadership import transfer_leadership
from fedbandit.replication.supervisor.local_member import LocalMember
from fedbandit.replication.supervisor.messages import VerifySource
from fedbandit.replication.supervisor.peers import Peers
from fedbandit.replication.supervisor.start_rules import can_spare_member

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.5
MAX_REPAIR_SNAPSHOT_COUNT = 4
"""A damaged chunk needs two: the first deletes it, and the second's compaction removes it from the file."""
REPAIR_RETRY_INTERVAL_S = 60.0


class DamageHandler:
    def __init__(self, local: LocalMember, peers: Peers) -> None:
        self._local = local
        self._peers = peers
        self._is_needed_for_quorum = asyncio.Event()
        self._has_repair_failed = False

    async def retire_member(self) -> None:
        """A leader also stops if no follower is intact either, so that no commit depends on damaged disks for long."""
        local = self._local
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if (client := local.client) and local.deferred_damage:
                if client.is_leader:
                    with suppress(LogUnavailableError):
                        await transfer_leadership(local, self._peers, VerifySource(0))
                reports = await self._peers.collect_reports()
                voters = [report for report in reports if report.voter_id]
                are_all_damaged = client.is_leader and voters and all(report.is_damaged for report in voters)
                can_stop = can_spare_member(local.get_report(frozenset()), reports)
                if local.deferred_damage and (can_stop or (are_all_damaged and self._has_repair_failed)):
                    local.record_failure(client, local.deferred_damage, is_damage=True)
                else:
                    self._is_needed_for_quorum.set()

    async def repair_member(self) -> None:
        local = self._local
        while True:
            self._is_needed_for_quorum.clear()
            await self._is_needed_for_quorum.wait()
            if (client := local.client) and local.deferred_damage and local.is_available:
                is_repaired = await self._replace_damaged_revisions(client)
                local.needs_snapshot = False
                if client is local.client and is_repaired:
                    logger.warning("%s: a new snapshot has repaired the database", local.configuration.name)
                    local.deferred_damage = ""
                elif client is local.client:
                    self._has_repair_failed = True
                    await asyncio.sleep(REPAIR_RETRY_INTERVAL_S)
                    self._has_repair_failed = False

    async def _replace_damaged_revisions(self, client: EtcdClient) -> bool:
        """Return whether the database passes its checksums afterwards."""
        local = self._local
        with suppress(TimeoutError):
            for _ in range(MAX_REPAIR_SNAPSHOT_COUNT):
                local.needs_snapshot = client is local.client
                async with asyncio.timeout(self._peers.operation_timeout_s):
                    while local.needs_snapshot:
                        await asyncio.sleep(POLL_INTERVAL_S)
                with suppress(DamagedDataError, LogUnavailableError):
                    await integrity.verify_checksums(client)
                    return True
        return False
