"""The `Log` on a supervised etcd member, which outlives any one etcd process."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import aclosing

from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.etcd import store
from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.log import Entry, LogStatus, LogUnavailableError, Snapshot, SnapshotInfo, validate_record
from fedbandit.replication.supervisor.leadership import transfer_leadership
from fedbandit.replication.supervisor.local_member import LocalMember
from fedbandit.replication.supervisor.messages import VerifySource
from fedbandit.replication.supervisor.peers import Peers
from fedbandit.replication.supervisor.shared_writes import SharedWrites

FOLLOW_RETRY_INTERVAL_S = 0.05


class ReplicatedLog:
    def __init__(
        self, local: LocalMember, peers: Peers, shared_writes: SharedWrites, get_wait_reason: Callable[[], str]
    ) -> None:
        self._local = local
        self._peers = peers
        self._shared_writes = shared_writes
        self._get_wait_reason = get_wait_reason
        self._is_closed = False

    async def append(self, record: bytes) -> int:
        validate_record(record)
        return await store.append_record(await self._get_client(), record)

    def propose(self, record: bytes) -> bool:
        return not self._is_closed and self._shared_writes.propose_record(record)

    async def follow(self) -> AsyncIterator[Snapshot | Entry]:
        cursor = store.Cursor()
        while not self._is_closed:
            try:
                client = await self._get_client()
                async with aclosing(store.follow(client, cursor)) as items:
                    async for item in items:
                        yield item
            except LogUnavailableError:
                await asyncio.sleep(FOLLOW_RETRY_INTERVAL_S)
            except DamagedDataError as error:
                self._local.record_failure(client, f"the disk is damaged: {error}", is_damage=True)

    async def read_commit_position(self) -> int:
        return await store.read_commit_position(await self._get_client())

    async def save_snapshot(self, snapshot: Snapshot) -> None:
        client, is_repair = await self._get_client(), self._local.needs_snapshot
        try:
            await store.save_snapshot(client, snapshot, is_repair=is_repair)
        except DamagedDataError as error:
            self._local.defer_damage(client, f"the disk is damaged: {error}")
            raise LogUnavailableError(str(error)) from error
        if is_repair:
            self._local.needs_snapshot = False

    async def read_snapshot_info(self) -> SnapshotInfo:
        try:
            return await store.read_snapshot_info(await self._get_client())
        except DamagedDataError as error:  # The verification and `save_snapshot` report it.
            raise LogUnavailableError(str(error)) from error

    async def transfer_leadership(self) -> None:
        await transfer_leadership(self._local, self._peers, VerifySource(0))

    def get_status(self) -> LogStatus:
        client = self._local.client
        if client and self._local.is_available:
            return LogStatus(
                is_available=True,
                is_leader=client.is_leader,
                detail="",
                term=client.term,
                voter_count=self._local.voter_count,
                needs_snapshot=self._local.needs_snapshot,
            )
        return LogStatus(is_available=False, is_leader=False, detail=self._get_wait_reason())

    def close(self) -> None:
        self._is_closed = True
        self._local.notify_change()

    async def _get_client(self) -> EtcdClient:
        """Wait for an election or a start, so that a request proceeds as soon as it can."""
        if not self._local.is_available:
            try:
                async with asyncio.timeout(self._local.configuration.probe_timeout_s):
                    while not (self._local.is_available or self._is_closed):
                        await self._local.wait_for_change()
            except TimeoutError:
                raise LogUnavailableError(self._get_wait_reason()) from None
        if self._is_closed or self._local.client is None:
            raise LogUnavailableError("the log is closed")
        return self._local.client
