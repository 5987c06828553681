"""Tells apart the increments of two copies of a store that have used one sequence number, around a restore.

A snapshot cannot know that a restore has lost its original's grants, and takes their numbers again. A restored epoch
therefore keeps the digests of each store's last resends and first new grants in `Account.grant_digests`.

Invariant: if that has an entry for a sequence number, it has one for every digest that was granted or merged with it.
"""

import struct

from msgspec.structs import replace

from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.commands import Reserve

RETAINED_SEQUENCE_COUNT = 32
MAX_ENTRY_COUNT = 4 * RETAINED_SEQUENCE_COUNT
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
