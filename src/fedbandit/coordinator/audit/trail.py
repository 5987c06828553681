"""The stored audit trail, and its retention.

Invariant: a trail is an immutable tuple in ascending order of `key`, with at most `MAX_ENTRY_COUNT` entries and
`MAX_OVERFLOW_BYTES` of `overflow`. Nothing expires by the clock, so a wrong date erases nothing.
"""

import bisect
from collections.abc import Sequence
from typing import Literal

import msgspec
from msgspec.structs import replace

MAX_ENTRY_COUNT = 25_000
PROTECTED_DAY_COUNT = 180
"""An editor with many entries cannot evict a younger one."""
MAX_HEAD_BYTES = 512
MAX_OVERFLOW_BYTES = 16 * 1024 * 1024

Interface = Literal["api", "cli", "page"]


class AuditEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    epoch: int
    number: int
    """With `epoch`, the change's `ChangePosition`. It is 0 for the restore that began the epoch."""
    command_id: str
    time_ms: int
    user: str
    interface: Interface
    action: str
    difference_count: int
    """With those that `head` and `overflow` omit."""
    head: bytes
    """The first differences, as lines of JSON, up to `MAX_HEAD_BYTES`."""
    overflow: bytes
    """The following ones. It is dropped before the entry is."""

    @property
    def key(self) -> tuple[int, int]:
        return self.epoch, self.number


AuditTrail = tuple[AuditEntry, ...]


def add_entry(trail: AuditTrail, entry: AuditEntry) -> AuditTrail:
    if entry.overflow or (trail and entry.key <= trail[-1].key):
        return merge_trails(trail, [entry])
    return (*trail[1 - MAX_ENTRY_COUNT :], entry)


def merge_trails(trail: AuditTrail, entries: Sequence[AuditEntry]) -> AuditTrail:
    """Add the entries that `trail` lacks, and apply the retention."""
    merged = [*trail, *select_new_entries(entries, trail)]
    if trail and len(merged) > len(trail) and merged[len(trail)].key < trail[-1].key:
        merged.sort(key=lambda entry: entry.key)
    del merged[:-MAX_ENTRY_COUNT]
    excess_bytes = sum(len(entry.overflow) for entry in merged) - MAX_OVERFLOW_BYTES
    for index, entry in enumerate(merged if excess_bytes > 0 else ()):
        if entry.overflow and excess_bytes > 0:
            merged[index], excess_bytes = replace(entry, overflow=b""), excess_bytes - len(entry.overflow)
    return tuple(merged)


def select_new_entries(entries: Sequence[AuditEntry], known: AuditTrail) -> AuditTrail:
    """Return those of `entries`, which are in ascending order, that `known` lacks."""
    old_count = bisect.bisect_right(entries, known[-1].key, key=lambda entry: entry.key) if known else 0
    if old_count == 0 or entries[:old_count] == known[-old_count:]:
        return tuple(entries[old_count:])
    known_keys = {(entry.epoch, entry.number) for entry in known}
    return tuple(entry for entry in entries if (entry.epoch, entry.number) not in known_keys)
