"""The aggregator's state machine.

Invariant: a batch number has one reply for ever, and a seed is in at most one batch.
"""

import itertools
from collections.abc import Iterator, Sequence

import msgspec

from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.replication.state_machine import check_format_version

FORMAT_VERSION = 2


class Credentials(msgspec.Struct, frozen=True, array_like=True):
    format_version: int
    private_key: bytes
    token_hash: bytes
    """Of the coordinator's token."""


class StoreBatch(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """The only command. Its seeds were checked against all batches before `number`."""

    number: int
    seed_hashes: tuple[bytes, ...]
    reply: bytes
    """An encoded `BatchReply`."""


class AggregatorMachine:
    credentials: Credentials

    def __init__(self, credentials: Credentials | None = None) -> None:
        """Without `credentials`, the machine is unusable until `restore_state`."""
        if credentials is not None:
            self.credentials = credentials
        self.batches: list[StoreBatch] = []
        self.used_seed_hashes: set[bytes] = set()

    def store_batch(self, batch: StoreBatch) -> None:
        if batch.number == len(self.batches) + 1:
            self.batches.append(batch)
            self.used_seed_hashes.update(batch.seed_hashes)

    def apply_batch(self, position: int, encoded_commands: bytes) -> None:
        for batch in decode_message(encoded_commands, list[StoreBatch]):
            self.store_batch(batch)

    def capture_state(self) -> Iterator[bytes]:
        return map(encode_message, itertools.chain([self.credentials], self.batches.copy()))

    def restore_state(self, parts: Sequence[memoryview]) -> None:
        check_format_version(parts[0], [FORMAT_VERSION], "the aggregator's snapshot")
        self.credentials = decode_message(parts[0], Credentials)
        self.batches, self.used_seed_hashes = [], set()
        for part in parts[1:]:
            self.store_batch(decode_message(part, StoreBatch))
