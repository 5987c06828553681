"""Verifies the running member's database: before it serves, before another member copies it, and periodically.

Invariant: a database is copied only after a majority of the voters has confirmed it, so a copy adds no vote to damage.
"""

import asyncio
import logging
import time
from collections.abc import Iterator
from contextlib import contextmanager

from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.etcd import integrity, store, wal
from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.log import LogUnavailableError, Snapshot
from fedbandit.replication.supervisor import messages
from fedbandit.replication.supervisor.local_member import LocalMember
from fedbandit.replication.supervisor.peers import Peers
from fedbandit.replication.supervisor.start_rules import get_majority

logger = logging.getLogger(__name__)

MIN_SCRUB_INTERVAL_S = 60.0
MAX_SCRUB_TIME_SHARE = 0.02


class Verifier:
    def __init__(self, local: LocalMember, peers: Peers) -> None:
        self._local = local
        self._peers = peers
        self._barrier_lock = asyncio.Lock()
        self._checksum_lock = asyncio.Lock()
        self._checksum_result: tuple[EtcdClient | None, float] = None, 0.0
        """The client whose checksums last passed, and the time at which that result expires."""

    async def verify_start(self, client: EtcdClient) -> None:
        """Before it serves, a member must have a snapshot and a database that agrees with a majority's."""
        directory = self._local.directory
        await asyncio.to_thread(directory.remove_marker)
        genesis_state = await asyncio.to_thread(directory.read_genesis)
        with self._record_damage(client):
            if genesis_state is not None and await store.read_commit_position(client) == 0:
                await store.save_snapshot(client, Snapshot(0, genesis_state))
            await self._compare_with_majority(client)
        if not await store.has_snapshot(client):
            raise LogUnavailableError("waiting for the replica that has the genesis to store it")
        if directory.replaced_directory.exists():
            await self._verify_checksums(client)
        await asyncio.to_thread(directory.remove_genesis)
        await self._local.mark_verified(client)

    async def verify_database(self, client: EtcdClient) -> None:
        """Raise LogUnavailableError unless the database is intact. A damaged member stops."""
        await self._verify_checksums(client)
        with self._record_damage(client):
            await self._compare_with_majority(client)

    async def verify_source(self, client: EtcdClient, follower_index: int) -> None:
        """As the leader, etcd may send its database to a follower whose log ends before its last Raft snapshot."""
        if follower_index < await asyncio.to_thread(wal.find_snapshot_index, self._local.directory.etcd_directory):
            await self.verify_database(client)

    async def run_scrubs(self) -> None:
        """Find damage before a second disk fails. A member that the quorum needs keeps serving from memory instead."""
        duration_s = 0.0
        while True:
            await asyncio.sleep(max(MIN_SCRUB_INTERVAL_S, duration_s / MAX_SCRUB_TIME_SHARE))
            local, start_s = self._local, time.monotonic()
            reports = await self._peers.collect_replies(messages.GetReport(), messages.Report, lambda _: False)
            is_redundant = sum(bool(item.voter_id) for item in reports) > len(local.configuration.members) // 2
            if local.client and local.is_available and is_redundant:
                try:
                    await self.verify_database(local.client)
                except (LogUnavailableError, OSError) as error:
                    logger.info("%s: the scrub did not pass: %s", local.configuration.name, error)
            duration_s = time.monotonic() - start_s

    @contextmanager
    def _record_damage(self, client: EtcdClient) -> Iterator[None]:
        try:
            yield
        except DamagedDataError as error:
            self._local.record_failure(client, f"the disk is damaged: {error}", is_damage=True)
            raise LogUnavailableError(f"the disk is damaged: {error}") from error

    async def _verify_checksums(self, client: EtcdClient) -> None:
        """A result stays valid for as long as it took, so a request that timed out meanwhile succeeds on its retry."""
        async with self._checksum_lock:
            verified_client, expiry_s = self._checksum_result
            if (start_s := time.monotonic()) > expiry_s or verified_client is not client:
                with self._record_damage(client):
                    await integrity.verify_checksums(client)
                self._checksum_result = client, 2 * time.monotonic() - start_s

    async def _compare_with_majority(self, client: EtcdClient) -> None:
        async with self._barrier_lock:
            barrier, revision = await integrity.write_unique_barrier(client, self._local.configuration.name)
            self._local.last_progress_s = time.monotonic()
            expected = messages.Fingerprint(await integrity.compute_fingerprint(client, revision))
            self._local.voter_count = voter_count = sum(not member.isLearner for member in await client.list_members())
            majority = get_majority(voter_count)
            replies = await self._peers.collect_replies(
                messages.GetFingerprint(barrier),
                messages.Fingerprint,
                lambda items: items.count(expected) + 1 >= majority,
            )
        if replies.count(expected) + 1 >= majority:
            return
        if any(replies.count(reply) >= majority for reply in replies):
            raise DamagedDataError("the database differs from a majority's")
        if replies.count(expected) == len(replies):
            raise LogUnavailableError("waiting for a majority to confirm the local database")
        # Without a majority on either side, each member looks for proof on its own disk.
        await integrity.verify_checksums(client)
        await integrity.verify_against_wal(client, self._local.directory.etcd_directory, barrier, revision)
        if voter_count == 2 and not client.is_leader and replies[0].value.positions == expected.value.positions:
            raise DamagedDataError("the database has the same entries as the leader's, but differs in another key")
        raise LogUnavailableError(
            "the voters' databases differ, and no majority confirms one. If this persists, force a start "
            "(`fedbandit replicas force-start`) or restore a backup"
        )
