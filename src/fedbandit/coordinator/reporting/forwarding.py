"""The core's end of the report process.

Invariant: a request travels behind every log entry that the core had applied before it, in one ordered channel. The
process therefore never answers from an older state than the core would have. It cannot write to the log.
"""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import AsyncIterator

from msgspec.structs import replace

from fedbandit.coordinator.reporting.messages import ReportJob, ReportReply, ReportRequest
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.replication.log import Entry, Snapshot
from fedbandit.server.channel import PART_BYTES, Channel
from fedbandit.server.children import run_child
from fedbandit.server.config import ReplicaConfig

logger = logging.getLogger(__name__)

REPORTER_NAME = "fedbandit.coordinator.reporting.process:run_reporter"
UPDATE_INTERVAL_S = 1.0
BURST_BYTES = 1_000_000
"""After an interval with more, only a request updates the process, which leaves the CPUs to the storm."""
MAX_BUFFERED_BYTES = 32_000_000
"""Beyond it, the process gets a snapshot instead of the entries."""
HANG_TIMEOUT_S = 120.0
RESTART_DELAY_S = 2.0

_NO_JOB_ID = -1

_Result = tuple[ReportReply, list[bytes]]
"""A reply and its attachment."""


class ReportProcessError(Exception):
    """The process exited before it answered."""


class ReportForwarder:
    def __init__(self, group_commit: GroupCommit[CoordinatorMachine], config: ReplicaConfig) -> None:
        self.is_enabled = False
        """From the time when the chain first has `config.min_report_process_size`."""
        self._group_commit = group_commit
        self._config = config
        self._channel: Channel | None = None
        self._is_connected = asyncio.Event()
        self._lock = asyncio.Lock()
        self._entries: list[Entry] | None = None
        """Those that the process lacks. None if it needs a snapshot."""
        self._buffered_bytes = self._interval_bytes = 0
        self._job_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[_Result | None]] = {}

    async def run(self) -> None:
        await self._group_commit.wait_for_state()
        while self._measure_chain() < self._config.min_report_process_size:
            await asyncio.sleep(UPDATE_INTERVAL_S)
        self._group_commit.log_listeners.append(self._buffer_item)
        self.is_enabled = True
        while True:
            try:
                async with self._start_process() as channel:
                    await self._send_updates(channel)
            except (OSError, ReportProcessError) as error:
                logger.error("the report process failed, and restarts in %s s: %r", RESTART_DELAY_S, error)
            await asyncio.sleep(RESTART_DELAY_S)

    async def forward_request(self, report: ReportRequest | None) -> ReportReply:
        """Wait for a running process and its response. Raises `ReportProcessError`. It is safe to cancel."""
        job_id = next(self._job_ids)
        try:
            async with self._lock:
                await self._is_connected.wait()
                channel = self._channel
                self._replies[job_id] = asyncio.get_running_loop().create_future()
                if channel is not None:
                    await self._send_job(channel, job_id, report)
                if channel is None or channel is not self._channel:
                    self._entries = None
                    raise ReportProcessError("the report process exited")
            if (result := await self._replies[job_id]) is None:
                raise ReportProcessError("the report process exited")
            reply, parts = result
            body = await asyncio.to_thread(b"".join, parts) if len(parts) > 1 else b"".join(parts)  # Without the GIL.
            return replace(reply, response=replace(reply.response, body=body))
        finally:
            self._replies.pop(job_id, None)

    def _measure_chain(self) -> int:
        state = self._group_commit.replicated.machine.state
        return len(state.accounts) + len(state.offer_numbers) * len(state.segments)

    def _buffer_item(self, item: Snapshot | Entry) -> None:
        if isinstance(item, Entry):
            self._interval_bytes += len(item.record)
            self._buffered_bytes += len(item.record)
        if isinstance(item, Snapshot) or self._buffered_bytes > MAX_BUFFERED_BYTES:
            self._entries = None
        elif self._entries is not None:
            self._entries.append(item)

    async def _send_job(self, channel: Channel, job_id: int, report: ReportRequest | None) -> None:
        try:
            while self._entries is None:
                self._entries, self._buffered_bytes = [], 0
                snapshot = await self._group_commit.encode_snapshot()  # It captures the state before it first yields.
                job = ReportJob(_NO_JOB_ID, True, [], snapshot.position, None)
                await channel.send_with_attachment(job, snapshot.state)
            entries, self._entries, self._buffered_bytes = self._entries, [], 0
            position, part, part_bytes = self._group_commit.replicated.position, [], 0
            for entry in entries:
                part.append(entry)
                if (part_bytes := part_bytes + len(entry.record)) > PART_BYTES:
                    channel.send(ReportJob(_NO_JOB_ID, False, part, entry.position, None))
                    part, part_bytes = [], 0
                    await channel.drain()
        except asyncio.CancelledError:
            self._entries = None
            raise
        channel.send(ReportJob(job_id, False, part, position, report))

    @contextlib.asynccontextmanager
    async def _start_process(self) -> AsyncIterator[Channel]:
        channel: Channel = Channel(
            ReportReply, lambda reply: self._finish_job(reply.job_id, (reply, channel.attachment))
        )
        async with run_child(REPORTER_NAME, self._config, channel):
            self._channel, self._entries = channel, None
            self._is_connected.set()
            closing = asyncio.create_task(channel.closed.wait())
            closing.add_done_callback(lambda _: self._disconnect_process(channel))
            try:
                yield channel
            finally:
                closing.cancel()
                self._disconnect_process(channel)

    def _disconnect_process(self, channel: Channel) -> None:
        if channel is self._channel:
            self._channel = self._entries = None
            self._is_connected.clear()
            for job_id in list(self._replies):
                self._finish_job(job_id, None)

    def _finish_job(self, job_id: int, response: _Result | None) -> None:
        if (reply := self._replies.get(job_id)) is not None and not reply.done():
            reply.set_result(response)

    async def _send_updates(self, channel: Channel) -> None:
        """Raises `ReportProcessError` if the process exits, and `TimeoutError` if it hangs."""
        while channel is self._channel:
            if self._interval_bytes <= BURST_BYTES or self._replies:
                self._interval_bytes = 0
                async with asyncio.timeout(HANG_TIMEOUT_S):
                    await self.forward_request(None)
            self._interval_bytes = 0
            await asyncio.sleep(UPDATE_INTERVAL_S)
        raise ReportProcessError("the report process exited")
