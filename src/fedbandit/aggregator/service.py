"""The aggregator as a replicated service.

Invariant: a sum of masks leaves only as the reply that the log stores for its batch number, so its noise is revealed
once, whatever is repeated and however many replicas are asked.
"""

import asyncio
import hashlib
from collections import Counter
from typing import Any

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fedbandit.aggregator.machine import AggregatorMachine, StoreBatch
from fedbandit.aggregator.status import create_status_routes
from fedbandit.privacy.masking import CohortLayout, expand_mask, open_envelope
from fedbandit.privacy.noise import Sampler
from fedbandit.privacy.server_noise import ServerNoisePool
from fedbandit.protocol.aggregation import BATCH_PATH, BatchReply, BatchRequest
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.replication.log import Log
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.http import HttpRequest, RequestParser, Respond, Response
from fedbandit.server.routes import Route, Routes

HEARTBEAT_INTERVAL_S = 0.5
SEED_HASH_BYTES = 16

PARSERS: dict[str, RequestParser] = {}


class Aggregator:
    parsers_name = f"{__name__}:PARSERS"
    request_type: Any = HttpRequest

    def __init__(self, group_commit: GroupCommit[AggregatorMachine], sampler: Sampler) -> None:
        self.group_commit = group_commit
        self.response_counts: Counter[int] = Counter()
        self.routes: Routes[Any] = {("POST", BATCH_PATH): Route(_handle_batch_request)}
        self._machine = group_commit.replicated.machine
        self._sampler = sampler
        self._lock = asyncio.Lock()

    @property
    def is_ready(self) -> bool:
        return self.group_commit.is_available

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
            if (batch_count := len(self._machine.batches)) + 1 < request.number:
                message = f"batch {request.number} was requested, but the aggregator has {batch_count} batches"
                raise RefusedError(Refusal(RefusalCode.CONFLICT, message))
            if request.number > batch_count:
                seeds = await asyncio.to_thread(self._open_envelopes, request)
                # If another replica stored this batch meanwhile, its seeds must not be reported as used earlier.
                if request.number > len(self._machine.batches):
                    hashes = [None if seed is None else _hash_seed(seed) for seed in seeds]
                    rejection = self._find_unusable_members(hashes)
                    if rejection != BatchReply() or not seeds:
                        return encode_message(rejection)
                    reply = await asyncio.to_thread(self._sum_masks, request, seeds)
                    await self.group_commit.commit(StoreBatch(request.number, tuple(filter(None, hashes)), reply))
            return self._machine.batches[request.number - 1].reply

    def _open_envelopes(self, request: BatchRequest) -> list[bytes | None]:
        private_key = X25519PrivateKey.from_private_bytes(self._machine.credentials.private_key)
        return [open_envelope(member.envelope, member.terms, private_key) for member in request.list_members()]

    def _find_unusable_members(self, seed_hashes: list[bytes | None]) -> BatchReply:
        used_indexes, invalid_indexes, seen_hashes = [], [], set()
        for index, seed_hash in enumerate(seed_hashes):
            if seed_hash is None or seed_hash in seen_hashes:
                invalid_indexes.append(index)
            elif seed_hash in self._machine.used_seed_hashes:
                used_indexes.append(index)
            seen_hashes.add(seed_hash)
        return BatchReply(used_indexes=tuple(used_indexes), invalid_indexes=tuple(invalid_indexes))

    def _sum_masks(self, request: BatchRequest, seeds: list[bytes | None]) -> bytes:
        layout = CohortLayout([[member.terms for member in cohort] for cohort in request.cohorts])
        members = zip((seed for seed in seeds if seed is not None), request.list_members(), strict=True)
        mask_sums = layout.sum_with_noise((expand_mask(seed, member.terms) for seed, member in members), self._sampler)
        return encode_message(BatchReply(request.memo, tuple(mask_sums)))


def _hash_seed(seed: bytes) -> bytes:
    return hashlib.sha256(seed).digest()[:SEED_HASH_BYTES]


async def _handle_batch_request(aggregator: Aggregator, request: HttpRequest) -> Response:
    return Response(200, await aggregator.answer_request(decode_message(request.body or b"", BatchRequest)))


def create_aggregator(config: ReplicaConfig, log: Log) -> Aggregator:
    aggregator = Aggregator(config.create_group_commit(log, AggregatorMachine()), ServerNoisePool().add_noise)
    aggregator.routes = {**aggregator.routes, **create_status_routes(config)}
    return aggregator
