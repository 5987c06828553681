"""Tells apart the increments of two copies of a store that have used one sequence number, around a restore.

A snapshot cannot know that a restore has lost its original's grants, and takes their numbers again. A restored epoch
therefore keeps the digests of each store's last resends and first new grants in `Account.grant_digests`. For the
other numbers, it keeps the epoch of their first grant: a resend from another epoch is refused, never taken as merged.

Invariant: if that has an entry for a sequence number, it has one for every digest that was granted or merged with it.
"""

import bisect
import struct

from msgspec.structs import replace

from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.commands import Reserve
from fedbandit.coordinator.state.coordinator_state import Recovery

RETAINED_SEQUENCE_COUNT = 32
MAX_ENTRY_COUNT = 4 * RETAINED_SEQUENCE_COUNT
MAX_ORIGIN_COUNT = 32
_UNKNOWN_EPOCH = -1
_ENTRY = struct.Struct("<I4s")
"""A sequence number and a prefix of the digest."""


def record_grant(account: Account, command: Reserve, epoch: int) -> Account:
    """`account` includes the grant."""
    first_epoch, first_sequence = account.first_new_grant
    if first_epoch == epoch:
        if command.sequence >= first_sequence + RETAINED_SEQUENCE_COUNT:
            return account
    elif not 0 < command.granted_epoch < epoch:
        account = replace(account, first_new_grant=(epoch, command.sequence))
    return add_digests(account, command.sequence, {command.digest})


def record_origin(recovery: Recovery, account: Account, command: Reserve, epoch: int) -> None:
    """`account` includes the grant."""
    origin = command.granted_epoch if 0 < command.granted_epoch < epoch else epoch
    origins, sequence = recovery.grant_origins.get(account.store_id, ()), command.sequence
    if not recovery.unrecorded_epoch or origin == (previous := _find_origin(origins, sequence)):
        return
    kept = {sequence + 1: previous} if sequence < account.granted_sequence else {}  # It fills a gap.
    merged = sorted((kept | dict(origins) | {sequence: origin}).items())
    if len(merged) > MAX_ORIGIN_COUNT:
        merged[: 1 - MAX_ORIGIN_COUNT] = [(merged[0][0], _UNKNOWN_EPOCH)]
    recovery.grant_origins[account.store_id] = tuple(merged)


def has_other_origin(recovery: Recovery | None, command: Reserve) -> bool:
    """Return whether the resend's sequence number may have been first granted in another epoch than the resend."""
    if recovery is None or not recovery.unrecorded_epoch:
        return False
    if origin := _find_origin(recovery.grant_origins.get(command.store_id, ()), command.sequence):
        return origin != command.granted_epoch
    return command.granted_epoch > recovery.unrecorded_epoch


def _find_origin(origins: tuple[tuple[int, int], ...], sequence: int) -> int:
    """Return 0 for a number that was granted before the record began."""
    index = bisect.bisect_right(origins, sequence, key=lambda each: each[0])
    return origins[index - 1][1] if index else 0


def add_digests(account: Account, sequence: int, digests: set[bytes]) -> Account:
    packed = account.grant_digests + b"".join(_ENTRY.pack(sequence, digest) for digest in sorted(digests))
    if len(packed) > RETAINED_SEQUENCE_COUNT * _ENTRY.size:
        entries = dict.fromkeys(_ENTRY.iter_unpack(packed))
        lowest = sorted({number for number, _ in entries})[-RETAINED_SEQUENCE_COUNT:][0]
        packed = b"".join([_ENTRY.pack(*entry) for entry in entries if entry[0] >= lowest])
    return replace(account, grant_digests=packed)


def list_digest_prefixes(account: Account, sequence: int) -> set[bytes]:
    """Return those of all increments that have had `sequence`, or none if they are not known."""
    entries = list(_ENTRY.iter_unpack(account.grant_digests))
    if prefixes := {prefix for number, prefix in entries if number == sequence}:
        return prefixes
    numbers, grant = {number for number, _ in entries}, account.find_grant(sequence)
    may_be_evicted = len(numbers) >= RETAINED_SEQUENCE_COUNT and sequence < min(numbers)
    return set() if grant is None or may_be_evicted else {get_prefix(grant.digest)}


def get_prefix(digest: bytes) -> bytes:
    return digest[:4]


def can_add_digest(account: Account) -> bool:
    return len(account.grant_digests) < MAX_ENTRY_COUNT * _ENTRY.size


def may_be_reused(account: Account, command: Reserve) -> bool:
    """Return whether an epoch after that of the resend's grant has given out its sequence number again."""
    first_epoch, first_sequence = account.first_new_grant
    return command.granted_epoch < first_epoch and command.sequence >= first_sequence
