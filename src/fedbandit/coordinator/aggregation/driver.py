"""On the leader, closes cohorts, asks the aggregator for their sums of masks and logs the result.

Invariant: every step can be repeated by any replica, so a failure only delays a merge. The followers do so when
a batch is overdue, because only the leader may be cut off from the aggregator.
"""

import asyncio
import logging
import math
import random
import threading
import time
from collections.abc import Sequence
from http import HTTPStatus

from msgspec.structs import replace

from fedbandit.client.http.transport import HttpsTransport, TransportError
from fedbandit.client.sync.failover import Failover
from fedbandit.coordinator.aggregation.batches import ClosedBatch, build_request, interpret_range, interpret_reply
from fedbandit.coordinator.aggregation.checkpoints import remove_rows
from fedbandit.coordinator.aggregation.closing import choose_cohorts
from fedbandit.coordinator.state.commands import (
    CloseCohorts,
    DropIncrements,
    FinishReplay,
    MergeCohorts,
    RecordDeletedSequences,
)
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.privacy.noise import Sampler
from fedbandit.protocol.aggregation import (
    BATCH_PATH,
    RANGE_PATH,
    AggregatorConnection,
    BatchReply,
    RangeReply,
    RangeRequest,
)
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.messages import Message
from fedbandit.protocol.view import ViewVersion
from fedbandit.replication.group_commit import LEADERSHIP_POLL_INTERVAL_S, GroupCommit
from fedbandit.replication.log import LogUnavailableError

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.05
MAX_SCAN_DUTY_CYCLE = 0.02
MIN_TIMEOUT_S = 3.0
MAX_RETRY_DELAY_S = 5.0
MAX_LOGGED_REPLY_BYTES = 300
MAX_UNPROBED_BYTES = 24_000
"""The transport allows about `MIN_TIMEOUT_S` more for such a body."""
TAKEOVER_DELAY_S = 15.0
TAKEOVER_DURATION_S = 600.0
"""After a batch was overdue, a follower drives the next ones for this long, or until another replica is faster."""

_PROBE_BODY = encode_message(RangeRequest(2**62))
"""No such batch exists, so the core replies with a short refusal."""


class CohortDriver:
    def __init__(self, group_commit: GroupCommit[CoordinatorMachine], connection: AggregatorConnection) -> None:
        self._group_commit = group_commit
        self._machine = group_commit.replicated.machine
        self._memo_key, self._public_key = connection.memo_key, connection.link.public_key
        self._sampler: Sampler | None = None
        self._transport = HttpsTransport(connection.link)
        self._failover = Failover(connection.link.replica_urls, random.Random(), clock_scale=1.0)
        self._is_stopped = threading.Event()
        self._scanned_version: ViewVersion | None = None
        self._next_scan_s = 0.0
        self._takeover_end_s = -math.inf

    async def run(self) -> None:
        try:
            while True:
                if time.monotonic() > self._takeover_end_s and not await self._wait_for_leadership():
                    self._takeover_end_s = time.monotonic() + TAKEOVER_DURATION_S
                batch_count, start_s = self._machine.state.aggregation.batch_count, time.monotonic()
                try:
                    if not await self._run_step():
                        await asyncio.sleep(POLL_INTERVAL_S)
                except (TransportError, ProtocolError, LogUnavailableError) as error:
                    logger.warning("cannot merge cohorts with %s: %s", self._failover.replica_url, error)
                    delay_s = self._failover.record_failure(time.monotonic() - start_s, 0.0)
                    await asyncio.sleep(min(delay_s, MAX_RETRY_DELAY_S))
                    if self._machine.state.aggregation.batch_count != batch_count:
                        self._takeover_end_s = -math.inf
        finally:
            self._is_stopped.set()

    async def _wait_for_leadership(self) -> bool:
        """Return False instead if a batch is due, and none was merged while work waited for `TAKEOVER_DELAY_S`."""
        batch_count, deadline_s = None, math.inf
        while not self._group_commit.is_leading:
            state = self._machine.state if self._group_commit.is_available else None
            if state is None or not (state.is_replaying_batches or state.aggregation.pending):
                batch_count = None
            elif state.aggregation.batch_count != batch_count:
                batch_count, deadline_s = state.aggregation.batch_count, time.monotonic() + TAKEOVER_DELAY_S
            elif time.monotonic() > deadline_s:
                if state.is_replaying_batches or state.aggregation.closed_cohorts or choose_cohorts(state):
                    return False
                batch_count = None
            await asyncio.sleep(LEADERSHIP_POLL_INTERVAL_S)
        return True

    async def _run_step(self) -> bool:
        """Take the next step, and return whether there was one."""
        state = self._machine.state
        if (key := state.aggregation.current_key) not in ("", self._public_key):
            raise ProtocolError(
                f"the chain's aggregator has public_key {key}; restart with the new replica.toml, "
                "or change the aggregator with `fedbandit aggregator connect --replace`"
            )
        batch_number, start_s = state.aggregation.batch_count + 1, time.monotonic()
        commands: Sequence[MergeCohorts | DropIncrements | FinishReplay | RecordDeletedSequences]
        if state.is_replaying_batches:
            store_index = state.aggregation.next_store_index if state.aggregation.checkpoint_row_count else None
            commands = await asyncio.to_thread(self._read_range, RangeRequest(batch_number, store_index))
        elif state.aggregation.closed_cohorts:
            commands = [await asyncio.to_thread(self._submit_batch, ClosedBatch.from_state(state))]
        else:
            return await self._close_cohorts(batch_number)
        duration_s = time.monotonic() - start_s
        if self._machine.state.aggregation.current_key != key:  # The reply may be from the previous aggregator.
            return True
        commands = [replace(each, aggregator_key=self._public_key) for each in commands]
        await asyncio.gather(*map(self._group_commit.commit, commands))  # In one round, and in order.
        merged_number = self._machine.state.aggregation.batch_count
        if isinstance(commands[-1], MergeCohorts) and merged_number < commands[-1].batch_number:
            raise ProtocolError(f"the aggregator's next memo does not follow that of batch {merged_number}")
        self._failover.record_success(duration_s)
        return True

    async def _close_cohorts(self, batch_number: int) -> bool:
        """Choosing reads every pending increment, so it waits for a new state, and keeps a low duty cycle."""
        state, start_s = self._machine.state, time.monotonic()
        if state.version == self._scanned_version or start_s < self._next_scan_s:
            return False
        if cohorts := choose_cohorts(state):
            await self._group_commit.commit(CloseCohorts(batch_number, cohorts))
        else:
            self._scanned_version = state.version
            self._next_scan_s = start_s + (time.monotonic() - start_s) / MAX_SCAN_DUTY_CYCLE
        return bool(cohorts)

    def _read_range(self, request: RangeRequest) -> Sequence[MergeCohorts | RecordDeletedSequences | FinishReplay]:
        reply = decode_message(self._post_request(RANGE_PATH, request), RangeReply)
        if reply.replies:
            return interpret_range(reply, self._memo_key)
        if request.first_store_index is None or reply.deleted_sequences is None:
            return [FinishReplay(request.first_number)]
        return [RecordDeletedSequences(request.first_number, request.first_store_index, reply.deleted_sequences)]

    def _submit_batch(self, batch: ClosedBatch) -> MergeCohorts | DropIncrements:
        request = build_request(batch, self._memo_key, self._sampler)
        reply = decode_message(self._post_request(BATCH_PATH, request), BatchReply)
        if reply.mask_sums and reply.memo != request.memo:  # The aggregator had stored another request.
            self._takeover_end_s = -math.inf
        command = interpret_reply(batch, reply, self._memo_key)
        if command == DropIncrements(batch.number, (), ()):
            raise ProtocolError(f"the aggregator refused batch {batch.number} without naming an increment")
        if isinstance(command, MergeCohorts) and command.checkpoint is not None:  # The epoch's replay has finished.
            return replace(command, checkpoint=remove_rows(command.checkpoint))
        return command

    def _post_request(self, path: str, message: Message) -> bytes:
        """A large body gets a long timeout, so a small request first checks that the replica's core answers."""
        request, url = encode_message(message), self._failover.replica_url
        timeout_s = max(MIN_TIMEOUT_S, self._failover.timeout_s)
        try:
            if len(request) > MAX_UNPROBED_BYTES:
                self._transport.post(url, RANGE_PATH, _PROBE_BODY, timeout_s, self._check_running)
            status, body = self._transport.post(url, path, request, timeout_s, self._check_running)
        finally:
            self._transport.close()
        if status != HTTPStatus.OK:
            raise TransportError(f"status {status} for {path}: {body[:MAX_LOGGED_REPLY_BYTES]!r}")
        return body

    def _check_running(self) -> None:
        if self._is_stopped.is_set():
            raise TransportError("the replica is stopping")
