"""The interface of a log.

Invariant: all replicas see the same records at the same positions, and a record that any of them has seen is
durable on a majority. Positions increase, but need not be consecutive.
"""

from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Protocol

from fedbandit.protocol.errors import FedbanditError

MAX_RECORD_BYTES = 1_000_000


class LogUnavailableError(FedbanditError):
    """No quorum answered in time. After `append`, the record may still commit."""


@dataclass(frozen=True, slots=True)
class Entry:
    position: int
    record: bytes


@dataclass(frozen=True, slots=True)
class Snapshot:
    """The state after every entry up to and including `position`."""

    position: int
    state: bytes

    @property
    def info(self) -> "SnapshotInfo":
        return SnapshotInfo(self.position, len(self.state))


@dataclass(frozen=True, slots=True)
class SnapshotInfo:
    position: int
    byte_count: int
    """It can be rounded down."""


@dataclass(frozen=True, slots=True)
class LogStatus:
    is_available: bool
    is_leader: bool
    detail: str
    """While unavailable: what the replica waits for, and what the operator can do."""
    term: int = 0
    """Changes with the leader."""
    voter_count: int = 0
    """As of the last verification, or 0 if unknown. Replicas that have not joined yet do not vote."""
    needs_snapshot: bool = False
    """Whether the stored log is damaged. A snapshot of the state in memory replaces the damaged part."""


class Log(Protocol):
    async def append(self, record: bytes) -> int:
        """Commit `record` and return its position."""

    def propose(self, record: bytes) -> bool:
        """Start to commit `record` more cheaply than `append`, or return False. No outcome is reported.

        Its entry can be the concatenation of the records of several replicas.
        """

    def follow(self) -> AsyncIterator[Snapshot | Entry]:
        """Yield the newest snapshot, then every later entry in order, through outages, until the log is closed.

        A follower that has missed compacted entries receives a newer snapshot in their stead.
        """

    async def read_commit_position(self) -> int:
        """Return, confirmed by a quorum, the position of the last entry that committed before this call.

        `follow` reaches that position without any further append.
        """

    async def save_snapshot(self, snapshot: Snapshot) -> None:
        """Make `snapshot` durable on a majority, then discard the entries that it covers."""

    async def read_snapshot_info(self) -> SnapshotInfo:
        """Describe the newest snapshot that this replica stores, without a quorum, or raise `LogUnavailableError`."""

    async def transfer_leadership(self) -> None:
        """Make another replica the leader, or raise `LogUnavailableError`."""

    def get_status(self) -> LogStatus:
        """Return the last known status, without I/O."""


def validate_record(record: bytes) -> None:
    if len(record) > MAX_RECORD_BYTES:
        raise ValueError(f"record has {len(record)} bytes; MAX_RECORD_BYTES is {MAX_RECORD_BYTES}")


async def read_until(items: AsyncIterator[Snapshot | Entry], position: int) -> list[Snapshot | Entry]:
    """Consume `items` up to `position`, and return the last snapshot and the entries after it."""
    result: list[Snapshot | Entry] = []
    async for item in items:
        if isinstance(item, Snapshot):
            result.clear()
        result.append(item)
        if item.position >= position:
            return result
    raise LogUnavailableError(f"the log was closed before position {position} was read")
