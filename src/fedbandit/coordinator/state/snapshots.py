"""The stored form of the coordinator's state: a header, then parts that are each quick to encode."""

import itertools
from collections.abc import Iterable, Iterator, Sequence

import msgspec
from msgspec.structs import force_setattr, replace

from fedbandit.coordinator.state.account_table import AccountTable
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import Contact, CoordinatorState, add_to_totals
from fedbandit.coordinator.state.evidence import copy_rows
from fedbandit.coordinator.state.migrations import FIRST_FORMAT_VERSION, migrate_evidence, migrate_header
from fedbandit.coordinator.state.row_buffer import RowBuffer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.store_profile import StoreProfile
from fedbandit.protocol.view import Section, TotalsRow
from fedbandit.replication.pacing import split_parts
from fedbandit.replication.state_machine import READABLE_VERSIONS, check_format_version

STORES_PER_PART = 500


class _Header(msgspec.Struct, frozen=True, array_like=True):
    format_version: int
    state: CoordinatorState
    """Without accounts, contacts, segments and evidence."""
    segment_count: int


class _Segment(msgspec.Struct, frozen=True, array_like=True):
    name: str
    estimates: bytes
    totals: list[TotalsRow]


class _Stores(msgspec.Struct, frozen=True, array_like=True):
    accounts: list[Account]
    contacts: list[Contact | None]


def capture_state(state: CoordinatorState) -> Iterator[bytes | memoryview]:
    state.flush_rows()
    remainder = replace(
        state,
        accounts={},
        contacts={},
        segments={},
        flushed_evidence=bytearray(),
        row_buffer=RowBuffer(),
        store_catalogues={},
        store_index=None,
        changed_store_ids={},
    )
    sums = state.row_buffer.group_sums(state.offer_numbers)
    segments = [
        (name, item.estimates.encoded, item.flushed_totals.copy(), sums.get(item.index, ()))
        for name, item in state.segments.items()
    ]
    return itertools.chain(
        [encode_message(_Header(state.cluster_version, remainder, len(segments))), copy_rows(state.evidence)],
        itertools.starmap(_encode_segment, segments),
        _encode_stores(state.accounts.copy().values(), state.contacts.copy()),
    )


def _encode_segment(name: str, estimates: bytes, totals: dict[str, TotalsRow], added: Iterable[TotalsRow]) -> bytes:
    add_to_totals(totals, added)
    return encode_message(_Segment(name, estimates, list(totals.values())))


def _encode_stores(accounts: Iterable[Account], contacts: dict[str, Contact]) -> Iterator[bytes]:
    for part in split_parts(accounts, STORES_PER_PART):
        yield encode_message(_Stores(part, [contacts.get(account.store_id) for account in part]))


def restore_state(parts: Sequence[memoryview]) -> CoordinatorState:
    if len(parts) < 2:
        raise ProtocolError(f"the coordinator's snapshot has {len(parts)} parts, expected at least 2")
    encoded_header, evidence, *others = parts
    if check_format_version(encoded_header, READABLE_VERSIONS, "the coordinator's snapshot") > FIRST_FORMAT_VERSION:
        header = decode_message(encoded_header, _Header)
        state, encoded_stores = header.state, others[header.segment_count :]
        segments = [decode_message(encoded, _Segment) for encoded in others[: header.segment_count]]
        state.flushed_evidence = bytearray(evidence)
    else:
        state, segment_fields = migrate_header(encoded_header)
        segments, encoded_stores = [_Segment(*fields) for fields in segment_fields], others
        state.flushed_evidence = migrate_evidence(evidence)
    state.accounts = AccountTable()
    for saved in segments:
        segment = state.ensure_segment(saved.name)
        segment.estimates = Section.from_bytes(saved.estimates)
        segment.add_rows(saved.totals)
    profiles: dict[StoreProfile, StoreProfile] = {}
    for encoded in encoded_stores:
        stores = decode_message(encoded, _Stores)
        for account, contact in zip(stores.accounts, stores.contacts, strict=True):
            if (profile := account.profile) is not None:  # One with six tags takes 500 bytes, and a scan reads them.
                force_setattr(account, "profile", profiles.setdefault(profile, profile))
            state.accounts[account.store_id] = account
            state.segments[account.segment].store_count += 1
            state.segments[account.segment].revoked_count += account.token_hash is None
            if contact is not None:
                state.contacts[account.store_id] = contact
    return state
