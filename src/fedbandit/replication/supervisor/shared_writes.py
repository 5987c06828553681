"""Joins the records that the replicas propose at the same time into one etcd write, on the leader.

A write costs every member milliseconds of CPU time whatever its size. This path only saves that time: a record may be
lost on it, and its proposer then appends it directly.
"""

import asyncio
import contextlib
import time

from fedbandit.replication.etcd import store
from fedbandit.replication.log import MAX_RECORD_BYTES, LogUnavailableError
from fedbandit.replication.supervisor.local_member import LocalMember
from fedbandit.replication.supervisor.messages import Propose
from fedbandit.replication.supervisor.peers import Peers

MAX_SHARED_RECORD_BYTES = MAX_RECORD_BYTES // 5
"""One record from each of five replicas fits in an entry."""
ACTIVE_DURATION_S = 0.1
"""A write waits for the replicas that proposed this recently."""
MAX_COLLECTION_S = 0.004
MAX_OPEN_WRITE_COUNT = 16


class SharedWrites:
    def __init__(self, local: LocalMember, peers: Peers) -> None:
        self._local = local
        self._peers = peers
        self._records: dict[str, bytes] = {}
        self._active_until_s: dict[str, float] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._writes: set[asyncio.Task[None]] = set()

    def propose_record(self, record: bytes) -> bool:
        """Return whether `record` is on its way to the leader."""
        name, leader_name = self._local.configuration.name, self._peers.leader_name
        if leader_name is None or not self._local.is_available or len(record) > MAX_SHARED_RECORD_BYTES:
            return False
        if leader_name != name:
            return self._peers.post(leader_name, Propose(name, record))
        self._collect_record(name, record)
        return True

    def handle_proposal(self, sender_epoch: int, proposal: Propose) -> None:
        if sender_epoch == self._local.epoch and self._local.is_available:  # An available member keeps its epoch.
            self._collect_record(proposal.name, proposal.record)

    def _collect_record(self, name: str, record: bytes) -> None:
        if name in self._records:
            self._start_write()
        now_s = time.monotonic()
        self._records[name], self._active_until_s[name] = record, now_s + ACTIVE_DURATION_S
        if all(name in self._records or until_s < now_s for name, until_s in self._active_until_s.items()):
            self._start_write()
        elif self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(MAX_COLLECTION_S, self._start_write)

    def _start_write(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        records, self._records, self._timer = self._records, {}, None
        if len(self._writes) < MAX_OPEN_WRITE_COUNT:
            self._writes.add(task := asyncio.create_task(self._write_entry(b"".join(records.values()))))
            task.add_done_callback(self._writes.discard)

    async def _write_entry(self, records: bytes) -> None:
        if self._local.client is not None and self._local.is_available:
            with contextlib.suppress(LogUnavailableError):
                await store.append_record(self._local.client, records)
