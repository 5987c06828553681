"""The aggregator as a replicated service.

Invariant: a sum of masks leaves only as the reply that the log stores for its batch number, so its noise is revealed
once, whatever is repeated and however many replicas are asked.
"""

import asyncio
import hashlib
from collections import Counter
from collections.abc import Sequence
from typing import Any

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fedbandit.aggregator.machine import AggregatorMachine, StoreBatch
from fedbandit.aggregator.status import create_status_routes
from fedbandit.privacy.masking import CohortLayout, expand_mask, open_envelope
from fedbandit.privacy.noise import Sampler
from fedbandit.privacy.server_noise import ServerNoisePool
from fedbandit.protocol.aggregation import BATCH_PATH, RANGE_PATH, BatchReply, BatchRequest, RangeReply, RangeRequest
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.replication.log import Log
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.core_link import LOCAL_CORE_LINK_NAME, GatewayPolicy
from fedbandit.server.http import HttpRequest, RequestParser, Respond, Response
from fedbandit.server.routes import Route, Routes

HEARTBEAT_INTERVAL_S = 0.5
SEED_HASH_BYTES = 16
MAX_RANGE_BYTES = 500_000
"""Unless one batch is larger. It bounds the round in which the coordinator merges a range."""
MAX_PAGE_STORE_COUNT = 1_000

PARSERS: dict[str, RequestParser] = {}


class Aggregator:
    core_link_name = LOCAL_CORE_LINK_NAME
    parsers_name = f"{__name__}:PARSERS"
    request_type: Any = HttpRequest

    def __init__(self, group_commit: GroupCommit[AggregatorMachine], sampler: Sampler) -> None:
        self.group_commit = group_commit
        self.response_counts: Counter[int] = Counter()
        self.routes: Routes[Any] = {
            ("POST", BATCH_PATH): Route(_handle_batch_request),
            ("POST", RANGE_PATH): Route(_handle_range_request),
        }
        self._machine = group_commit.replicated.machine
        self._sampler = sampler
        self._lock = asyncio.Lock()

    @property
    def is_ready(self) -> bool:
        return self.group_commit.is_available

    def build_gateway_policy(self) -> GatewayPolicy:
        return GatewayPolicy()

    def is_authorized(self, token_hash: bytes) -> bool:
        return token_hash == self._machine.credentials.token_hash

    def handle_request(self, request: Any, respond: Respond) -> None:
        raise AssertionError("the aggregator has no request parsers")

    async def run(self) -> None:
        """Quorum reads keep `is_ready` current while no request arrives."""
        while True:
            self.group_commit.enqueue(None, lambda is_confirmed: None)
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def answer_request(self, request: BatchRequest) -> bytes:
        """Return an encoded `BatchReply`. The caller has just confirmed the state with a quorum."""
        async with self._lock:
            self._check_number(request.number)
            if request.number > self._machine.batch_count:
                seeds = await asyncio.to_thread(self._open_envelopes, request)
                # If another replica stored this batch meanwhile, its seeds must not be reported as used earlier.
                if request.number > self._machine.batch_count:
                    hashes = [None if seed is None else _hash_seed(seed) for seed in seeds]
                    members = tuple((each.terms.store_id, each.terms.sequence) for each in request.list_members())
                    rejection = self._find_unusable_members(members, hashes)
                    if rejection != BatchReply() or not seeds:
                        return encode_message(rejection)
                    reply = await asyncio.to_thread(self._sum_masks, request, seeds)
                    await self.group_commit.commit(
                        StoreBatch(request.number, tuple(filter(None, hashes)), reply, members, request.is_checkpoint)
                    )
            if request.number not in self._machine.batches:
                raise RefusedError(Refusal(RefusalCode.CONFLICT, f"batch {request.number} was deleted"))
            return self._machine.batches[request.number].reply

    def read_range(self, request: RangeRequest) -> RangeReply:
        """The caller has just confirmed the state with a quorum."""
        machine, first_number = self._machine, request.first_number
        self._check_number(first_number)
        if first_number <= machine.batch_count and first_number not in machine.batches:
            first_number = machine.checkpoint_numbers[0]
        replies: list[bytes] = []
        byte_count = 0
        while batch := machine.batches.get(first_number + len(replies)):
            byte_count += len(batch.reply)
            if replies and byte_count > MAX_RANGE_BYTES:
                break
            replies.append(batch.reply)
        if replies or request.first_store_index is None:
            return RangeReply(first_number, tuple(replies))
        deleted_sequences = machine.list_deleted_sequences(request.first_store_index, MAX_PAGE_STORE_COUNT)
        return RangeReply(first_number, (), deleted_sequences)

    def _check_number(self, number: int) -> None:
        if number > self._machine.batch_count + 1:
            message = f"batch {number} was requested, but the aggregator has {self._machine.batch_count} batches"
            raise RefusedError(Refusal(RefusalCode.CONFLICT, message))

    def _open_envelopes(self, request: BatchRequest) -> list[bytes | None]:
        private_key = X25519PrivateKey.from_private_bytes(self._machine.credentials.private_key)
        return [open_envelope(member.envelope, member.terms, private_key) for member in request.list_members()]

    def _find_unusable_members(self, members: Sequence[tuple[str, int]], seed_hashes: list[bytes | None]) -> BatchReply:
        used_indexes, invalid_indexes, seen_hashes = [], [], set()
        for index, ((store_id, sequence), seed_hash) in enumerate(zip(members, seed_hashes, strict=True)):
            if seed_hash is None or seed_hash in seen_hashes:
                invalid_indexes.append(index)
            elif self._machine.is_used(store_id, seed_hash):
                used_indexes.append(index)
            elif self._machine.is_expired(store_id, sequence):
                invalid_indexes.append(index)
            seen_hashes.add(seed_hash)
        return BatchReply(used_indexes=tuple(used_indexes), invalid_indexes=tuple(invalid_indexes))

    def _sum_masks(self, request: BatchRequest, seeds: list[bytes | None]) -> bytes:
        layout = CohortLayout([[member.terms for member in cohort] for cohort in request.cohorts])
        members = zip((seed for seed in seeds if seed is not None), request.list_members(), strict=True)
        masks = (expand_mask(seed, member.terms) for seed, member in members)
        mask_sums = layout.sum_with_noise(masks, layout.draw_noise(self._sampler))
        return encode_message(BatchReply(request.memo, tuple(mask_sums)))


def _hash_seed(seed: bytes) -> bytes:
    return hashlib.sha256(seed).digest()[:SEED_HASH_BYTES]


async def _handle_batch_request(aggregator: Aggregator, request: HttpRequest) -> Response:
    return Response(200, await aggregator.answer_request(decode_message(request.body or b"", BatchRequest)))


async def _handle_range_request(aggregator: Aggregator, request: HttpRequest) -> Response:
    return Response(200, encode_message(aggregator.read_range(decode_message(request.body or b"", RangeRequest))))


def create_aggregator(config: ReplicaConfig, log: Log) -> Aggregator:
    aggregator = Aggregator(config.create_group_commit(log, AggregatorMachine()), ServerNoisePool().add_noise)
    aggregator.routes = {**aggregator.routes, **create_status_routes(config)}
    return aggregator
