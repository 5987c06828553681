"""The aggregator's state machine.

Invariants:
- A batch number gets one reply, and a seed is in at most one batch.
- A seed is forgotten only when its store's watermark refuses its sequence number.
- Between the first checkpoint and the last but one, batches are deleted. Only each store's watermark and its
  ranges of sequence numbers remain of them.
"""

import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.sequence_ranges import SequenceRanges, merge_ranges
from fedbandit.replication.commands import CommandDecoder
from fedbandit.replication.state_machine import FIRST_CLUSTER_VERSION, check_format_version

FORMAT_VERSION = 3
READABLE_VERSIONS = (2, 3)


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
    members: tuple[tuple[str, int], ...] = ()
    """The store ID and the sequence number of each seed. Format 2 lacks them."""
    is_checkpoint: bool = False


class Watermark(NamedTuple):
    """A store's highest increment in the deleted batches. The store may not have received its acknowledgement yet."""

    sequence: int
    seed_hash: bytes


class DeletedBatches(msgspec.Struct, array_like=True, tag=2):
    increment_count: int = 0
    watermarks: dict[str, Watermark] = {}
    sequences: dict[str, SequenceRanges] = {}
    """Release 0.2.0 neither reads nor writes it."""

    def get_sequences(self, store_id: str) -> SequenceRanges:
        if store_id not in self.watermarks:
            return ()
        return self.sequences.get(store_id, ((0, self.watermarks[store_id].sequence),))


_COMMAND_DECODER = CommandDecoder(list[StoreBatch])


class AggregatorMachine:
    credentials: Credentials
    cluster_version = FIRST_CLUSTER_VERSION

    def __init__(self, credentials: Credentials | None = None) -> None:
        """Without `credentials`, the machine is unusable until `restore_state`."""
        if credentials is not None:
            self.credentials = credentials
        self._clear_batches()

    @property
    def increment_count(self) -> int:
        return self._deleted.increment_count + len(self._seed_hashes)

    def is_used(self, store_id: str, seed_hash: bytes) -> bool:
        watermark = self._deleted.watermarks.get(store_id)
        return seed_hash in self._seed_hashes or (watermark is not None and watermark.seed_hash == seed_hash)

    def is_expired(self, store_id: str, sequence: int) -> bool:
        """Return whether a deleted batch may have held this increment."""
        watermark = self._deleted.watermarks.get(store_id)
        return watermark is not None and sequence <= watermark.sequence

    def list_deleted_sequences(self, first_store_index: int, store_count: int) -> dict[str, SequenceRanges]:
        """A store keeps its index when further batches are deleted."""
        store_ids = itertools.islice(self._deleted.watermarks, first_store_index, first_store_index + store_count)
        return {store_id: self._deleted.get_sequences(store_id) for store_id in store_ids}

    def apply_batch(self, position: int, encoded_commands: bytes, format_version: int) -> None:
        for batch in _COMMAND_DECODER.decode_batch(encoded_commands, format_version):
            if batch.number == self.batch_count + 1:
                self._add_batch(batch)

    def capture_state(self) -> Iterator[bytes]:
        header = [replace(self.credentials, format_version=FORMAT_VERSION), self._deleted]
        return itertools.chain([*map(encode_message, header)], map(encode_message, [*self.batches.values()]))

    def restore_state(self, parts: Sequence[memoryview]) -> None:
        version = check_format_version(parts[0], READABLE_VERSIONS, "the aggregator's snapshot")
        self.credentials, encoded_batches = decode_message(parts[0], Credentials), parts[1:]
        self._clear_batches()
        if version == FORMAT_VERSION:
            self._deleted, encoded_batches = decode_message(parts[1], DeletedBatches), parts[2:]
        for encoded in encoded_batches:
            self._add_batch(decode_message(encoded, StoreBatch))

    def _clear_batches(self) -> None:
        self.batch_count = 0
        self.batches: dict[int, StoreBatch] = {}
        self.checkpoint_numbers: list[int] = []
        """Of the retained checkpoints, in ascending order."""
        self._seed_hashes: set[bytes] = set()
        self._deleted = DeletedBatches()

    def _add_batch(self, batch: StoreBatch) -> None:
        self.batch_count, self.batches[batch.number] = batch.number, batch
        self._seed_hashes.update(batch.seed_hashes)
        if batch.is_checkpoint:
            self.checkpoint_numbers.append(batch.number)
        if len(self.checkpoint_numbers) > 2:
            for number in range(self.checkpoint_numbers.pop(0), self.checkpoint_numbers[0]):
                self._delete_batch(self.batches.pop(number))

    def _delete_batch(self, batch: StoreBatch) -> None:
        for (store_id, sequence), seed_hash in zip(batch.members, batch.seed_hashes, strict=True):
            ranges = self._deleted.get_sequences(store_id)
            self._deleted.sequences[store_id] = merge_ranges((*ranges, (sequence, sequence)))
            if not self.is_expired(store_id, sequence):
                self._deleted.watermarks[store_id] = Watermark(sequence, seed_hash)
        self._seed_hashes.difference_update(batch.seed_hashes)
        self._deleted.increment_count += len(batch.seed_hashes)
