"""The coordinator's and the aggregator's real logic, joined without I/O."""

import asyncio
import math
import random
import threading

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fedbandit.aggregator.machine import FORMAT_VERSION, AggregatorMachine, Credentials
from fedbandit.aggregator.service import Aggregator
from fedbandit.client.sync.failover import Failover
from fedbandit.coordinator.aggregation.batches import ClosedBatch, build_request, interpret_reply
from fedbandit.coordinator.aggregation.closing import choose_cohorts
from fedbandit.coordinator.aggregation.driver import CohortDriver
from fedbandit.coordinator.state.commands import CloseCohorts
from fedbandit.privacy.masking import create_mask
from fedbandit.protocol.aggregation import RANGE_PATH, BatchReply
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.replication import state_machine
from fedbandit.replication.log import Snapshot
from fedbandit.replication.state_machine import ReplicatedState, encode_genesis

PRIVATE_KEY = X25519PrivateKey.generate()
PUBLIC_KEY = PRIVATE_KEY.public_key().public_bytes_raw().hex()
MASK = create_mask(PUBLIC_KEY)
MEMO_KEY = "ab" * 32


def add_no_noise(values, cost):
    return list(values)


class InMemoryAggregator:
    """Also stands in for the aggregator's group commit."""

    def __init__(self, sampler=add_no_noise, private_key=PRIVATE_KEY):
        self.sampler, self.public_key = sampler, private_key.public_key().public_bytes_raw().hex()
        self.replicated = ReplicatedState(
            AggregatorMachine(Credentials(FORMAT_VERSION, private_key.private_bytes_raw(), b""))
        )

    async def commit(self, command):
        self.replicated.machine.apply_batch(0, encode_message([command]), state_machine.FORMAT_VERSION)

    def restart(self):
        snapshot = Snapshot(0, encode_genesis(self.replicated.machine))
        self.replicated = ReplicatedState(AggregatorMachine())
        self.replicated.restore_snapshot(snapshot)

    def ask(self, request):
        return decode_message(asyncio.run(Aggregator(self, self.sampler).answer_request(request)), BatchReply)


class InMemoryDriver(CohortDriver):
    """The leader's driver, with `coordinator` for its group commit and `aggregator` for its transport."""

    def __init__(self, coordinator, aggregator, sampler=add_no_noise):
        self._coordinator, self._aggregator, self._sampler, self._memo_key = coordinator, aggregator, sampler, MEMO_KEY
        self._group_commit, self._machine, self._public_key = self, coordinator.machine, aggregator.public_key
        self._failover = Failover(["aggregator"], random.Random(0), clock_scale=1.0)
        self._scanned_version, self._next_scan_s, self._takeover_end_s = None, 0.0, -math.inf
        self._is_stopped, self.request_count = threading.Event(), 0

    async def commit(self, command):
        self._coordinator.apply(command)

    def run_steps(self, max_count=1_000):
        """Run until no step is due."""
        self._coordinator.advance_time()
        for _ in range(max_count):
            if not asyncio.run(self._run_step()):
                break
        return self

    def _post_request(self, path, message):
        self.request_count += 1
        if path == RANGE_PATH:
            return encode_message(Aggregator(self._aggregator, add_no_noise).read_range(message))
        return encode_message(self._aggregator.ask(message))


def close_batch(state, apply):
    apply(CloseCohorts(state.aggregation.batch_count + 1, choose_cohorts(state)))
    return ClosedBatch.from_state(state)


def request_batch(batch, aggregator, sampler=add_no_noise):
    return interpret_reply(batch, aggregator.ask(build_request(batch, MEMO_KEY, sampler)), MEMO_KEY)


def merge_pending(coordinator, aggregator, sampler=add_no_noise):
    coordinator.advance_time()
    while coordinator.state.aggregation.pending:
        coordinator.apply(request_batch(close_batch(coordinator.state, coordinator.apply), aggregator, sampler))
