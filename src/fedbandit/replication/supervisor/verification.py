"""Verifies the running member's database: before it serves, before another member copies it, and periodically.

Invariant: an admission copies a database only after a majority of the voters has confirmed it, so a copy adds no vote
to damage. etcd also sends the leader's database to a running member that lags, without asking. So a leader verifies its
own often while a member is absent, and one that fails a checksum keeps only its vote, until the quorum can spare it.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress

from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.etcd import integrity, store, wal
from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.log import LogUnavailableError, Snapshot
from fedbandit.replication.supervisor import messages
from fedbandit.replication.supervisor.leadership import transfer_leadership
from fedbandit.replication.supervisor.local_member import LocalMember
from fedbandit.replication.supervisor.peers import Peers
from fedbandit.replication.supervisor.start_rules import can_spare_member, get_majority

logger = logging.getLogger(__name__)

MIN_SCRUB_INTERVAL_S = 60.0
MAX_SCRUB_TIME_SHARE = 0.02
MIN_SOURCE_SCRUB_INTERVAL_S = 5.0
MAX_SOURCE_SCRUB_TIME_SHARE = 0.05
"""Both apply to a leader while another member is absent."""
POLL_INTERVAL_S = 0.5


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
        await self._verify_checksums(client)  # A majority can agree on damage that etcd has copied.
        await asyncio.to_thread(directory.remove_genesis)
        await self._local.mark_verified(client)

    async def verify_database(self, client: EtcdClient) -> None:
        """Raise LogUnavailableError unless the database is intact. A damaged member is replaced."""
        await self._verify_checksums(client)
        with self._record_damage(client):
            await self._compare_with_majority(client)

    async def verify_source(self, client: EtcdClient, follower_index: int) -> None:
        """As the leader, etcd may send its database to a follower whose log ends before its last Raft snapshot."""
        if follower_index < await asyncio.to_thread(wal.find_snapshot_index, self._local.directory.etcd_directory):
            await self.verify_database(client)

    async def run_scrubs(self) -> None:
        """Find damage before a second disk fails. A comparison can stop the member, so it needs a way to restart."""
        duration_s = 0.0
        while True:
            await asyncio.sleep(max(MIN_SCRUB_INTERVAL_S, duration_s / MAX_SCRUB_TIME_SHARE))
            reports = await self._collect_reports()
            can_stop = len(reports) == len(self._peers.names) or self._can_spare_member(reports)
            duration_s = await self._run_scrub(self.verify_database if can_stop else self._verify_checksums)

    async def run_source_scrubs(self) -> None:
        """The leader's etcd sends its database as soon as a member returns that has missed 5,000 writes."""
        duration_s = 0.0
        while True:
            await asyncio.sleep(max(MIN_SOURCE_SCRUB_INTERVAL_S, duration_s / MAX_SOURCE_SCRUB_TIME_SHARE))
            client, duration_s = self._local.client, 0.0
            voter_count = 1 + sum(bool(report.voter_id) for report in self._peers.reports.values())
            if client and client.is_leader and voter_count < self._local.voter_count:
                duration_s = await self._run_scrub(self._verify_checksums)

    async def retire_damaged_member(self) -> None:
        """A member with `deferred_damage` serves from memory and votes, since its WAL is intact. It must not lead.

        It stops if no follower is intact either, so that no commit depends on damaged disks alone.
        """
        local = self._local
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if (client := local.client) and local.deferred_damage:
                if client.is_leader:
                    with suppress(LogUnavailableError):
                        await transfer_leadership(local, self._peers, messages.VerifySource(0))
                cause, reports = local.deferred_damage, await self._collect_reports()
                voters = [report for report in reports if report.voter_id]
                are_all_damaged = client.is_leader and voters and all(report.is_damaged for report in voters)
                if cause and (are_all_damaged or self._can_spare_member(reports)):
                    local.record_failure(client, cause, is_damage=True)

    async def _run_scrub(self, verify: Callable[[EtcdClient], Awaitable[None]]) -> float:
        """Return its duration."""
        local, start_s = self._local, time.monotonic()
        if local.client and local.is_available and not local.deferred_damage:
            try:
                await verify(local.client)
            except (LogUnavailableError, OSError) as error:
                logger.info("%s: the scrub did not pass: %s", local.configuration.name, error)
        return time.monotonic() - start_s

    async def _collect_reports(self) -> list[messages.Report]:
        return await self._peers.collect_replies(messages.GetReport(), messages.Report, lambda _: False)

    def _can_spare_member(self, reports: list[messages.Report]) -> bool:
        return can_spare_member(self._local.get_report(frozenset()), reports)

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
            if self._local.deferred_damage:
                raise LogUnavailableError(self._local.deferred_damage)
            verified_client, expiry_s = self._checksum_result
            if (start_s := time.monotonic()) > expiry_s or verified_client is not client:
                try:
                    await integrity.verify_checksums(client)
                except DamagedDataError as error:
                    self._local.defer_damage(client, cause := f"the disk is damaged: {error}")
                    raise LogUnavailableError(cause) from error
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
