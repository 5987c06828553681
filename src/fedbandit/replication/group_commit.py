"""Group commit: one replica's commands and quorum reads, batched into rounds on the log.

Invariant: a callback receives True only when the local state includes its own command, applied exactly once, and every
entry that committed before the request was queued. False means that the command was applied at most once.
"""

import asyncio
import contextlib
import io
import logging
import math
import os
import time
from collections.abc import Awaitable, Callable
from typing import Generic

import msgspec

from fedbandit.protocol.codec import encode_message
from fedbandit.replication.log import MAX_RECORD_BYTES, Entry, Log, LogUnavailableError, Snapshot
from fedbandit.replication.log_size import GrowthRate, LogSize
from fedbandit.replication.pacing import pace_steps, split_buffers
from fedbandit.replication.state_machine import MachineT, Record, ReplicatedState, encode_record

logger = logging.getLogger(__name__)

ROUND_INTERVAL_S = 0.02
"""At most one round starts in each such interval, because a round costs milliseconds of CPU time whatever its size."""
SHORT_ROUND_BYTES_PER_S = 5_000_000
"""While the log grows faster, at about 22,000 exchanges a second, the interval is halved. Enough requests then share
each round's cost, and the duration of a round grows with their number (journal/design/storm-latency.md)."""
RETRY_DELAY_S = 0.02
MIN_PROPOSAL_TIMEOUT_S = 0.25
PROPOSAL_TIMEOUT_PER_COMMIT = 4
"""On slow disks, the timeout is this multiple of a recent commit's duration. Each duplicate would cost an fsync."""
COMMIT_DURATION_DECAY = 0.8
PROPOSAL_PAUSE_S = 5.0
"""After a proposal times out although an append is fast, records are appended for this long."""
TIMER_RESOLUTION_S = 0.001
FRAGMENT_BYTES = MAX_RECORD_BYTES - 1_000
SNAPSHOT_RETRY_DELAY_S = 1.0
BURST_BYTES_PER_S = 2_000_000
BURST_CHECK_INTERVAL_S = 0.25
MAX_BURST_LOG_FACTOR = 3
"""While the log grows faster than `BURST_BYTES_PER_S`, a snapshot waits for this multiple of the log's limit."""
TAKEOVER_S_PER_LIMIT_BYTE = 4e-8
MAX_TAKEOVER_S = 3.0
"""A new leader's first seconds count as a burst, because the requests that waited for the election are yet to come."""
LEADERSHIP_POLL_INTERVAL_S = 0.25

Callback = Callable[[bool], None]

_ARRAY_32_TYPE = b"\xdd"


def get_next_interval_start_s(interval_s: float, lead_s: float = 0.0) -> float:
    """Return the next monotonic time at which the wall clock is `lead_s` short of a multiple of `interval_s`.

    Processes with synchronized clocks then act together, and share wake-ups and fsyncs. A skew loses only that gain.
    """
    # An event loop's timer can fire up to a millisecond early, which must not count as the previous interval.
    return time.monotonic() + TIMER_RESOLUTION_S + -(time.time() + TIMER_RESOLUTION_S + lead_s) % interval_s


class GroupCommit(Generic[MachineT]):
    def __init__(
        self, log: Log, machine: MachineT, replica_name: str, min_snapshot_interval_bytes: int, quorum_timeout_s: float
    ) -> None:
        self.log = log
        self.quorum_timeout_s = quorum_timeout_s
        self.replicated = ReplicatedState(machine)
        self.is_available = False
        """Whether the last round reached a quorum."""
        self.confirmed_at_s = -math.inf
        """The monotonic time at which the last such round began."""
        self.round_count = 0
        self.log_listeners: list[Callable[[Snapshot | Entry], None]] = []
        """Each is called with every item of the log, directly after it was applied."""
        self._replica_name = replica_name
        self._encoded_commands = bytearray()
        """A command is encoded when it arrives, while it is in the CPU's cache."""
        self._command_count = 0
        self._callbacks: list[Callback] = []
        self._preparations: list[Callable[[], None]] = []
        self._has_requests = asyncio.Event()
        self._has_advanced = asyncio.Event()
        self._proposed_record: Record | None = None
        self._took_effect: bool | None = None
        self._next_proposal_s = 0.0
        self._commit_duration_s = 0.0
        self._log_size = LogSize(min_snapshot_interval_bytes)
        self._growth_rate = GrowthRate()
        self._is_snapshot_due = asyncio.Event()

    @property
    def has_state(self) -> bool:
        return self.replicated.position >= 0

    @property
    def is_leading(self) -> bool:
        return self.is_available and self.log.get_status().is_leader

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_log())
            tasks.create_task(self._run_rounds())
            tasks.create_task(self._save_snapshots())

    def enqueue(self, command: msgspec.Struct | None, callback: Callback) -> None:
        """Add `command` to the next round. Without a command, the request is a quorum read."""
        if command is not None:
            self._encoded_commands += encode_message(command)
            self._command_count += 1
        if not self._callbacks:
            self._has_requests.set()
        self._callbacks.append(callback)

    def prepare_round(self, prepare: Callable[[], None]) -> None:
        """Call `prepare` directly before the next round. It enqueues a callback, and can enqueue commands."""
        self._preparations.append(prepare)
        self._has_requests.set()

    async def commit(self, command: msgspec.Struct | None) -> None:
        """Like `enqueue`, but wait for the round, and raise `LogUnavailableError` if it fails."""
        outcome: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self.enqueue(command, outcome.set_result)
        if not await asyncio.shield(outcome):
            raise LogUnavailableError(f"no quorum answered within {self.quorum_timeout_s} s")

    async def confirm_state(self) -> None:
        """Wait until the local state includes everything that committed before this call."""
        await self.commit(None)

    async def wait_for_state(self) -> None:
        """Wait until the machine has loaded its first snapshot."""
        await self._wait_for_position(0)

    async def wait_for_leadership(self) -> None:
        while not self.is_leading:
            await asyncio.sleep(LEADERSHIP_POLL_INTERVAL_S)

    async def wait_for_next_entry(self) -> None:
        await self._wait_for_position(self.replicated.position + 1)

    async def encode_snapshot(self) -> Snapshot:
        """Encode the current state, while requests go on."""
        position, content = self.replicated.position, io.BytesIO()
        async for chunk in pace_steps(split_buffers(self.replicated.capture_state())):
            content.write(chunk)
        return Snapshot(position, content.getvalue())

    async def _follow_log(self) -> None:
        async for item in self.log.follow():
            if isinstance(item, Snapshot):
                self.replicated.restore_snapshot(item)
                self._log_size.record_snapshot(item.info)
                self._proposed_record = None  # The snapshot may hold its first copy.
            else:
                for record, took_effect in self.replicated.apply_entry(item):
                    if record == self._proposed_record:
                        self._proposed_record, self._took_effect = None, took_effect
                self._log_size.add_entry(item)
                self._growth_rate.add_entry(item, time.monotonic())
                if self._log_size.is_over_limit and self.log.get_status().is_leader:
                    self._is_snapshot_due.set()
            for listener in self.log_listeners:
                listener(item)
            self._has_advanced.set()

    async def _run_rounds(self) -> None:
        await self.wait_for_state()
        while True:
            await self._has_requests.wait()
            is_short = self._growth_rate.get_bytes_per_s(time.monotonic()) > SHORT_ROUND_BYTES_PER_S
            next_round_s = get_next_interval_start_s(ROUND_INTERVAL_S / 2 if is_short else ROUND_INTERVAL_S)
            (batch, callbacks), start_s = self._take_requests(), time.monotonic()
            try:
                is_confirmed = await (self._commit_batch(batch) if batch else self._read_quorum())
                self.is_available, self.confirmed_at_s = True, start_s
            except TimeoutError:
                is_confirmed = self.is_available = False
                callbacks += self._take_requests()[1]
            self._finish_round(callbacks, is_confirmed)
            await asyncio.sleep(next_round_s - time.monotonic())

    def _finish_round(self, callbacks: list[Callback], is_confirmed: bool) -> None:
        self.round_count += 1
        for callback in callbacks:
            callback(is_confirmed)

    def _take_requests(self) -> tuple[bytes, list[Callback]]:
        """Return the commands as a MessagePack array, or no bytes if there are none."""
        while self._preparations:
            self._preparations.pop()()
        header = _ARRAY_32_TYPE + self._command_count.to_bytes(4) if self._command_count else b""
        requests = header + self._encoded_commands, self._callbacks
        self._encoded_commands, self._command_count, self._callbacks = bytearray(), 0, []
        self._has_requests.clear()
        return requests

    async def _read_quorum(self) -> bool:
        await self._reach_position(self.log.read_commit_position)
        return True

    async def _commit_batch(self, batch: bytes) -> bool:
        """Return True if the batch was applied, and False if a snapshot hid its outcome."""
        payloads = [batch[start : start + FRAGMENT_BYTES] for start in range(0, len(batch), FRAGMENT_BYTES)]
        while True:
            nonce, version = os.urandom(8), self.replicated.machine.cluster_version
            for index, payload in enumerate(payloads):
                position = self.replicated.position
                record = Record(version, self._replica_name, nonce, position, index, len(payloads), payload)
                took_effect = await self._commit_record(record)
                if took_effect is None:
                    return False
                if not took_effect:
                    break  # An abandoned record committed first. No copy of this one can take effect now.
            else:
                return True

    async def _commit_record(self, record: Record) -> bool | None:
        """Return whether the record took effect, or None if that is unknown."""
        encoded = encode_record(record)
        self._proposed_record, self._took_effect = record, None

        async def append_unless_seen() -> int:
            return self.replicated.position if self._proposed_record is None else await self.log.append(encoded)

        start_s = time.monotonic()
        timeout_s = max(MIN_PROPOSAL_TIMEOUT_S, PROPOSAL_TIMEOUT_PER_COMMIT * self._commit_duration_s)
        if is_proposed := start_s >= self._next_proposal_s and self.log.propose(encoded):
            await self._wait_for_proposal(min(timeout_s, self.quorum_timeout_s / 2))
        if self._proposed_record is not None:
            start_s = time.monotonic()
            await self._reach_position(append_unless_seen)
            if is_proposed and time.monotonic() - start_s < timeout_s / 2:
                self._next_proposal_s = time.monotonic() + PROPOSAL_PAUSE_S
        self._commit_duration_s = max(time.monotonic() - start_s, COMMIT_DURATION_DECAY * self._commit_duration_s)
        return self._took_effect

    async def _wait_for_proposal(self, timeout_s: float) -> None:
        """A change of leader loses the proposal, and ends the wait."""
        deadline_s, term = time.monotonic() + timeout_s, self.log.get_status().term
        while self._proposed_record and time.monotonic() < deadline_s and term == self.log.get_status().term:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(min(MIN_PROPOSAL_TIMEOUT_S, deadline_s - time.monotonic())):
                    await self.wait_for_next_entry()

    async def _reach_position(self, get_position: Callable[[], Awaitable[int]]) -> None:
        """Call `get_position` until it succeeds, and apply the log up to its result, or raise `TimeoutError`."""
        async with asyncio.timeout(self.quorum_timeout_s):
            while True:
                try:
                    return await self._wait_for_position(await get_position())
                except LogUnavailableError:
                    await asyncio.sleep(RETRY_DELAY_S)

    async def _wait_for_position(self, position: int) -> None:
        while self.replicated.position < position:
            self._has_advanced.clear()
            await self._has_advanced.wait()

    async def _check_log_size(self) -> bool:
        """Return whether a snapshot is due. `follow` does not yield the snapshots that other replicas save."""
        with contextlib.suppress(LogUnavailableError):
            self._log_size.record_snapshot(await self.log.read_snapshot_info())
        return self._log_size.is_over_limit

    async def _wait_for_end_of_burst(self, leading_since_s: float) -> None:
        """A snapshot costs a saturated leader a tenth of its throughput."""
        size = self._log_size
        takeover_end_s = leading_since_s + min(MAX_TAKEOVER_S, TAKEOVER_S_PER_LIMIT_BYTE * size.limit_bytes)
        while self.is_leading and size.byte_count < MAX_BURST_LOG_FACTOR * size.limit_bytes:
            start_bytes = size.byte_count
            await asyncio.sleep(BURST_CHECK_INTERVAL_S)
            is_slow = size.byte_count - start_bytes < BURST_BYTES_PER_S * BURST_CHECK_INTERVAL_S
            if is_slow and time.monotonic() >= takeover_end_s:
                return

    async def _advance_position(self) -> None:
        """Append a record that cannot take effect, because a snapshot replaces only one at an earlier position."""
        version = self.replicated.machine.cluster_version
        encoded = encode_record(Record(version, self._replica_name, b"", -1, 0, 1, b""))
        with contextlib.suppress(TimeoutError):
            await self._reach_position(lambda: self.log.append(encoded))

    async def _save_snapshots(self) -> None:
        """Replace the log by a snapshot if it is damaged, and on the leader whenever it has outgrown the last one."""
        leading_since_s = math.inf
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(SNAPSHOT_RETRY_DELAY_S):
                    await self._is_snapshot_due.wait()
            is_due = self._log_size.is_over_limit and await self._check_log_size()
            leading_since_s = min(leading_since_s, time.monotonic()) if self.is_leading else math.inf
            if is_due := is_due and self.is_leading:
                await self._wait_for_end_of_burst(leading_since_s)
            if is_repair := self.has_state and self.log.get_status().needs_snapshot:
                await self._advance_position()
            if (is_due and self.is_leading) or is_repair:
                snapshot = await self.encode_snapshot()
                try:
                    await self.log.save_snapshot(snapshot)
                except LogUnavailableError as error:
                    logger.warning("cannot save the snapshot at position %d: %s", snapshot.position, error)
                    await asyncio.sleep(SNAPSHOT_RETRY_DELAY_S)
                else:
                    self._log_size.record_snapshot(snapshot.info)
                del snapshot  # It would stay in memory until the next one is complete.
            self._is_snapshot_due.clear()
