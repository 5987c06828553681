"""Joins the records that the replicas propose at the same time into one etcd write, on the leader.

A write costs every member milliseconds of CPU time whatever its size, and an fsync that all others wait behind. This
path only saves that time: a record may be lost on it, and its proposer then appends it directly.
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
"""A write waits for the replicas that proposed this recently, or whose record committed this recently."""
MAX_COLLECTION_S = 0.004
SLOW_WRITE_S = 0.15
"""After a slower write, only one is open at a time. etcd's loop blocks on each fsync, so overlapping writes take up to
four fsyncs each, and a lone write takes one."""
SLOW_COLLECTION_S = 0.05
MAX_OPEN_WRITE_COUNT = 16


class SharedWrites:
    def __init__(self, local: LocalMember, peers: Peers) -> None:
        self._local = local
        self._peers = peers
        self._records: dict[str, bytes] = {}
        self._active_until_s: dict[str, float] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._write_duration_s = 0.0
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
        self._records[name], self._active_until_s[name] = record, time.monotonic() + ACTIVE_DURATION_S
        self._schedule_write()

    def _schedule_write(self) -> None:
        now_s, is_slow = time.monotonic(), self._write_duration_s > SLOW_WRITE_S
        if not self._records or (is_slow and self._writes):
            return
        if all(name in self._records or until_s < now_s for name, until_s in self._active_until_s.items()):
            self._start_write()
        elif self._timer is None:
            delay_s = SLOW_COLLECTION_S if is_slow else MAX_COLLECTION_S
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._start_write)

    def _start_write(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        records, self._records, self._timer = self._records, {}, None
        if len(self._writes) < MAX_OPEN_WRITE_COUNT:
            self._writes.add(task := asyncio.create_task(self._write_entry(records)))
            task.add_done_callback(self._finish_write)

    def _finish_write(self, task: asyncio.Task[None]) -> None:
        self._writes.discard(task)
        self._schedule_write()

    async def _write_entry(self, records: dict[str, bytes]) -> None:
        if self._local.client is not None and self._local.is_available:
            with contextlib.suppress(LogUnavailableError):
                start_s = time.monotonic()
                await store.append_record(self._local.client, b"".join(records.values()))
                self._write_duration_s = time.monotonic() - start_s
                if self._write_duration_s > SLOW_WRITE_S:
                    self._active_until_s.update(dict.fromkeys(records, time.monotonic() + ACTIVE_DURATION_S))
