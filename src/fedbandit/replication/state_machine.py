"""The interface of a replicated state machine, and the layer that applies each proposed batch to it at most once.

Invariant: a record takes effect only if no record of the same replica took effect after the position that its proposer
had applied when it built the record. The first copy of a record thereby invalidates every later copy, with state that
grows only with the number of replicas.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import Generic, Protocol, TypeVar

import msgspec

from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.version import VERSION
from fedbandit.replication.log import Entry, Snapshot

FORMAT_VERSION = 6
"""The highest cluster version of this release. Formats differ only in the commands and in the machine's state."""
FIRST_CLUSTER_VERSION = 5
"""A cluster of an earlier format has this version from its first start with this release."""
READABLE_VERSIONS = range(2, FORMAT_VERSION + 1)

_LENGTH_BYTES = 4


class StateMachine(Protocol):
    """Deterministic and without I/O."""

    @property
    def cluster_version(self) -> int:
        """The format of new records and snapshots. Every replica must be able to read it."""

    def apply_batch(self, position: int, encoded_commands: bytes, format_version: int) -> None:
        """Apply a MessagePack array of commands from a record of `format_version`.

        Consecutive batches can have the same position.
        """

    def capture_state(self) -> Iterator[bytes | memoryview]:
        """Capture the state now, and return an iterator that encodes it in short steps, whatever is applied later."""

    def restore_state(self, parts: Sequence[memoryview]) -> None:
        """Replace the state by the one that `capture_state` encoded."""


MachineT = TypeVar("MachineT", bound=StateMachine)


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A batch of commands, or one fragment of a batch that exceeds the log's record size."""

    format_version: int
    replica_name: str
    nonce: bytes
    """Identifies the batch."""
    after_position: int
    fragment_index: int
    fragment_count: int
    payload: bytes


class Proposer(msgspec.Struct, frozen=True, array_like=True):
    """The last record of one replica that took effect."""

    position: int = 0
    nonce: bytes = b""
    fragments: tuple[bytes, ...] = ()
    """The payloads of an incomplete batch."""


class _Header(msgspec.Struct, frozen=True, array_like=True):
    format_version: int
    proposers: dict[str, Proposer] = {}
    position_offset: int = 0
    """The sum of the last positions of the logs that this one continues. The machine's positions include it."""
    last_entries: tuple[tuple[int, bytes], ...] | None = None
    """Only in a genesis that continues another log: the positions and records after that log's snapshot."""
    last_position: int = 0
    """Of that log."""


class _Versioned(msgspec.Struct, frozen=True, array_like=True):
    format_version: int


def encode_record(record: Record) -> bytes:
    """A log entry is one such encoding, or the concatenation of several."""
    return b"".join(_frame_parts(encode_message(record), ()))


def check_format_version(encoded: bytes | memoryview, readable: Sequence[int], description: str) -> int:
    """Return the format version, which is the first element of an encoded array."""
    version = decode_message(encoded, _Versioned).format_version
    if version > max(readable):
        raise ProtocolError(
            f"{description} has format version {version}, but version {VERSION} reads only up to {max(readable)}; "
            "a newer release wrote it, so install that release"
        )
    if version not in readable:
        versions = " and ".join(map(str, readable))
        raise ProtocolError(f"{description} has format version {version}, but this release reads only {versions}")
    return version


class ReplicatedState(Generic[MachineT]):
    def __init__(self, machine: MachineT) -> None:
        self.machine = machine
        self.position = -1
        """The last position applied, or -1 before the first snapshot."""
        self._proposers: dict[str, Proposer] = {}
        self._position_offset = 0

    def apply_entry(self, entry: Entry) -> list[tuple[Record, bool]]:
        """Return each record of the entry, and whether it took effect."""
        records = []
        for part in _split_parts(entry.record, "log entry"):
            check_format_version(part, READABLE_VERSIONS, f"the log record at position {entry.position}")
            records.append(decode_message(part, Record))
        self.position = entry.position
        return [(record, self._apply_record(record)) for record in records]

    def capture_state(self) -> Iterator[bytes | memoryview]:
        """Return an iterator over chunks whose concatenation is the state of a snapshot at `position`."""
        header = encode_message(_Header(self.machine.cluster_version, self._proposers, self._position_offset))
        return _frame_parts(header, self.machine.capture_state())

    def restore_snapshot(self, snapshot: Snapshot) -> None:
        header, parts = _split_snapshot(snapshot)
        self.machine.restore_state(parts)
        self._proposers, self._position_offset = header.proposers, header.position_offset
        if header.last_entries is not None:
            for position, record in header.last_entries:
                self.apply_entry(Entry(position, record))
            self._proposers, self._position_offset = {}, self._position_offset + header.last_position
        self.position = snapshot.position

    def _apply_record(self, record: Record) -> bool:
        proposer = self._proposers.get(record.replica_name, Proposer())
        fragments = proposer.fragments if proposer.nonce == record.nonce else ()
        if proposer.position > record.after_position or len(fragments) != record.fragment_index:
            return False
        fragments += (record.payload,)
        if len(fragments) == record.fragment_count:
            self.machine.apply_batch(self._position_offset + self.position, b"".join(fragments), record.format_version)
            fragments = ()
        self._proposers[record.replica_name] = Proposer(self.position, record.nonce, fragments)
        return True


def encode_genesis(machine: StateMachine) -> bytes:
    """Return the state of a snapshot at position 0, from which a new log starts."""
    return b"".join(ReplicatedState(machine).capture_state())


def encode_continuation(items: Sequence[Snapshot | Entry]) -> bytes:
    """Return the genesis of a log that continues `items`, which are a snapshot and every later entry."""
    snapshot, *entries = items
    assert isinstance(snapshot, Snapshot)
    header, parts = _split_snapshot(snapshot)
    last_entries = tuple((each.position, each.record) for each in entries if isinstance(each, Entry))
    header = _Header(
        max(header.format_version, FIRST_CLUSTER_VERSION),
        header.proposers,
        header.position_offset,
        last_entries,
        items[-1].position,
    )
    return b"".join(_frame_parts(encode_message(header), map(bytes, parts)))


def _split_snapshot(snapshot: Snapshot) -> tuple[_Header, list[memoryview]]:
    header, *parts = _split_parts(snapshot.state, "snapshot")
    check_format_version(header, READABLE_VERSIONS, "the snapshot")
    return decode_message(header, _Header), parts


def _frame_parts(header: bytes, parts: Iterable[bytes | memoryview]) -> Iterator[bytes | memoryview]:
    yield len(header).to_bytes(_LENGTH_BYTES) + header
    for part in parts:
        yield len(part).to_bytes(_LENGTH_BYTES)
        yield part


def _split_parts(framed: bytes, kind: str) -> list[memoryview]:
    parts: list[memoryview] = []
    remainder = memoryview(framed)
    while remainder or not parts:
        end = _LENGTH_BYTES + int.from_bytes(remainder[:_LENGTH_BYTES])
        if end > len(remainder):
            raise ProtocolError(f"the {kind} of {len(framed)} bytes is truncated or is not a {kind}")
        parts.append(remainder[_LENGTH_BYTES:end])
        remainder = remainder[end:]
    return parts
