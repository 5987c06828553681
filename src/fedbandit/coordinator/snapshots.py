"""The stored form of the coordinator's state: a header, then parts that are each quick to encode."""

import itertools
from collections.abc import Iterator, Sequence

import msgspec
from msgspec.structs import replace

from fedbandit.coordinator.accounts import Account
from fedbandit.coordinator.evidence import RunningTotals
from fedbandit.coordinator.state import Contact, CoordinatorState, Section, Segment
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.view import Totals
from fedbandit.replication.state_machine import check_format_version

FORMAT_VERSION = 2
STORES_PER_PART = 2_000


class _Header(msgspec.Struct, frozen=True, array_like=True):
    format_version: int
    state: CoordinatorState
    """Without accounts, contacts, segments and evidence."""
    segments: list[tuple[str, bytes, Totals]]


class _Stores(msgspec.Struct, frozen=True, array_like=True):
    accounts: list[Account]
    contacts: list[Contact | None]


def capture_state(state: CoordinatorState) -> Iterator[bytes]:
    header = _Header(
        FORMAT_VERSION,
        replace(state, accounts={}, contacts={}, segments={}, evidence=bytearray()),
        [(name, segment.estimates.encoded, segment.recent.freeze()) for name, segment in state.segments.items()],
    )
    return itertools.chain(
        [encode_message(header), bytes(state.evidence)],
        _encode_stores(list(state.accounts.values()), state.contacts.copy()),
    )


def _encode_stores(accounts: list[Account], contacts: dict[str, Contact]) -> Iterator[bytes]:
    for start in range(0, len(accounts), STORES_PER_PART):
        part = accounts[start : start + STORES_PER_PART]
        yield encode_message(_Stores(part, [contacts.get(account.store_id) for account in part]))


def restore_state(parts: Sequence[memoryview]) -> CoordinatorState:
    if len(parts) < 2:
        raise ProtocolError(f"the coordinator's snapshot has {len(parts)} parts, expected at least 2")
    encoded_header, evidence, *encoded_stores = parts
    check_format_version(encoded_header, FORMAT_VERSION, "the coordinator's snapshot")
    header = decode_message(encoded_header, _Header)
    state = header.state
    state.evidence = bytearray(evidence)
    for index, (name, estimates, recent) in enumerate(header.segments):
        state.segments[name] = Segment(index, Section.from_bytes(estimates), RunningTotals.from_difference(recent))
    for encoded in encoded_stores:
        stores = decode_message(encoded, _Stores)
        for account, contact in zip(stores.accounts, stores.contacts, strict=True):
            state.accounts[account.store_id] = account
            if contact is not None:
                state.contacts[account.store_id] = contact
    return state
