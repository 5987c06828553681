"""Verifies the running member's database: before it serves, before another member copies it, and periodically.

Invariant: an admission copies a database only after a majority of the voters has confirmed it, so a copy adds no vote
to damage. etcd also sends the leader's database to a running member that lags, without asking. So a leader verifies its
own often while a member is absent, and every member verifies a database as soon as it has received it.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.etcd import integrity, store, wal
from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.log import LogUnavailableError, Snapshot
from fedbandit.replication.supervisor import messages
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
        self._verified_database: tuple[EtcdClient, int] | None = None
        """The client and the file's inode when the checksums last passed. A received database is a new file."""
        self._checksum_expiry_s = 0.0

    async def verify_start(self, client: EtcdClient) -> None:
        """Before it serves, a member must have a snapshot and a database that agrees with a majority's."""
        directory = self._local.directory
        await asyncio.to_thread(directory.remove_marker)
        genesis_state = await asyncio.to_thread(directory.read_genesis)
        with self._record_damage(client):
            if genesis_state is not None and await store.read_commit_position(client) == 0:
                await store.save_snapshot(client, Snapshot(0, genesis_state))
            await self._compare_with_majority(client)
        await self._verify_checksums(client)  # A majority can agree on damage that etcd has copied.
        if not await store.has_snapshot(client):
            raise LogUnavailableError("waiting for the replica that has the genesis to store it")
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

    async def compute_fingerprint(self, client: EtcdClient, request: messages.GetFingerprint) -> messages.Fingerprint:
        value = await integrity.compute_fingerprint(
            client, await integrity.find_barrier_revision(client, request.barrier)
        )
        if not request.verifies_checksums:
            return messages.Fingerprint(value)
        try:
            await self._verify_checksums(client)
        except LogUnavailableError:
            if not self._local.get_report(frozenset()).is_damaged:
                raise
            return messages.Fingerprint(value, is_damaged=True)
        return messages.Fingerprint(value)

    async def run_scrubs(self) -> None:
        """Find damage before a second disk fails. A comparison can stop the member, so it needs a way to restart."""
        local, next_scrub_s = self._local, time.monotonic() + MIN_SCRUB_INTERVAL_S
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if (client := local.client) is None or not local.is_available or local.deferred_damage:
                continue
            if time.monotonic() > next_scrub_s or await self._identify_database(client) != self._verified_database:
                reports = await self._peers.collect_reports()
                is_spare = can_spare_member(local.get_report(frozenset()), reports)
                can_stop = is_spare or len(reports) == len(self._peers.names)
                duration_s = await self._run_scrub(self.verify_database if can_stop else self._verify_checksums)
                next_scrub_s = time.monotonic() + max(MIN_SCRUB_INTERVAL_S, duration_s / MAX_SCRUB_TIME_SHARE)

    async def run_source_scrubs(self) -> None:
        """The leader's etcd sends its database as soon as a member returns that has missed 5,000 writes."""
        duration_s = 0.0
        while True:
            await asyncio.sleep(max(MIN_SOURCE_SCRUB_INTERVAL_S, duration_s / MAX_SOURCE_SCRUB_TIME_SHARE))
            client, duration_s = self._local.client, 0.0
            voter_count = 1 + sum(bool(report.voter_id) for report in self._peers.reports.values())
            if client and client.is_leader and voter_count < self._local.voter_count:
                duration_s = await self._run_scrub(self._verify_checksums)

    async def _run_scrub(self, verify: Callable[[EtcdClient], Awaitable[None]]) -> float:
        """Return its duration."""
        local, start_s = self._local, time.monotonic()
        if local.client and local.is_available and not local.deferred_damage:
            try:
                await verify(local.client)
            except (LogUnavailableError, OSError) as error:
                logger.info("%s: the scrub did not pass: %s", local.configuration.name, error)
        return time.monotonic() - start_s

    async def _identify_database(self, client: EtcdClient) -> tuple[EtcdClient, int]:
        path = wal.get_database_path(self._local.directory.etcd_directory)
        with suppress(OSError):
            return client, (await asyncio.to_thread(path.stat)).st_ino
        return client, 0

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
            database = await self._identify_database(client)
            if (start_s := time.monotonic()) > self._checksum_expiry_s or database != self._verified_database:
                try:
                    await integrity.verify_checksums(client)
                except DamagedDataError as error:
                    self._local.defer_damage(client, cause := f"the disk is damaged: {error}")
                    raise LogUnavailableError(cause) from error
                self._verified_database, self._checksum_expiry_s = database, 2 * time.monotonic() - start_s

    async def _compare_with_majority(self, client: EtcdClient) -> None:
        async with self._barrier_lock:
            barrier, revision = await integrity.write_unique_barrier(client, self._local.configuration.name)
            self._local.last_progress_s = time.monotonic()
            expected = messages.Fingerprint(await integrity.compute_fingerprint(client, revision))
            self._local.voter_count = voter_count = sum(not member.isLearner for member in await client.list_members())
            majority = get_majority(voter_count)

            def is_confirmed(replies: list[messages.Fingerprint]) -> bool:
                return replies.count(expected) + 1 >= majority

            collect = partial(self._peers.collect_replies, reply_type=messages.Fingerprint, is_complete=is_confirmed)
            replies = await collect(messages.GetFingerprint(barrier))
            if not is_confirmed(replies) and replies.count(expected) < len(replies):
                replies = await collect(messages.GetFingerprint(barrier, verifies_checksums=True))
        if is_confirmed(replies):
            return
        differing = [reply for reply in replies if reply != expected and not reply.is_damaged]
        if any(differing.count(reply) >= majority for reply in differing):
            raise DamagedDataError("the database differs from a majority's")
        if not differing and len(replies) + 1 < majority:
            raise LogUnavailableError("waiting for a majority to confirm the local database")
        # Without a majority on either side, each member looks for proof on its own disk.
        await integrity.verify_checksums(client)
        await integrity.verify_against_wal(client, self._local.directory.etcd_directory, barrier, revision)
        if not differing:
            return
        if voter_count == 2 and not client.is_leader and differing[0].value.positions == expected.value.positions:
            raise DamagedDataError("the database has the same entries as the leader's, but differs in another key")
        raise LogUnavailableError(
            "the voters' databases differ, and no majority confirms one. If this persists, force a start "
            "(`fedbandit replicas force-start`) or restore a backup"
        )
