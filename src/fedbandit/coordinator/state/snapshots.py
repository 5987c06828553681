"""The stored form of the coordinator's state: a header, then parts that are each quick to encode."""

import itertools
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import Contact, CoordinatorState
from fedbandit.coordinator.state.evidence import EVIDENCE_ROW_DTYPE
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.view import Section, TotalsRow
from fedbandit.replication.state_machine import check_format_version

FORMAT_VERSION = 5
RELEASED_FORMAT_VERSION = 2
READABLE_VERSIONS = (2, 3, 4, 5)
"""Versions 4 and 5 only add fields that have defaults."""
STORES_PER_PART = 2_000

_ADDED_COLUMNS = {"keyless_share": 1.0, "wait_s": 0.0, "slot_id": 0, "owner_index": 0}
_RELEASED_ROW_DTYPE = np.dtype([column for column in EVIDENCE_ROW_DTYPE.descr if column[0] not in _ADDED_COLUMNS])
_ReleasedTotals = tuple[list[int], list[int], list[int], list[int], list[int]]
"""The columns of `TotalsRow`, with offer numbers for IDs."""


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


def capture_state(state: CoordinatorState) -> Iterator[bytes]:
    state.flush_rows()
    remainder = replace(
        state,
        accounts={},
        contacts={},
        segments={},
        flushed_evidence=bytearray(),
        store_catalogues={},
        changed_store_ids={},
    )
    segments = [
        _Segment(name, item.estimates.encoded, [*state.get_totals(name).values()])
        for name, item in state.segments.items()
    ]
    return itertools.chain(
        [encode_message(_Header(FORMAT_VERSION, remainder, len(segments))), bytes(state.evidence)],
        map(encode_message, segments),
        _encode_stores(list(state.accounts.values()), state.contacts.copy()),
    )


def _encode_stores(accounts: list[Account], contacts: dict[str, Contact]) -> Iterator[bytes]:
    for start in range(0, len(accounts), STORES_PER_PART):
        part = accounts[start : start + STORES_PER_PART]
        yield encode_message(_Stores(part, [contacts.get(account.store_id) for account in part]))


def restore_state(parts: Sequence[memoryview]) -> CoordinatorState:
    if len(parts) < 2:
        raise ProtocolError(f"the coordinator's snapshot has {len(parts)} parts, expected at least 2")
    encoded_header, evidence, *others = parts
    if check_format_version(encoded_header, READABLE_VERSIONS, "the coordinator's snapshot") > RELEASED_FORMAT_VERSION:
        header = decode_message(encoded_header, _Header)
        state, encoded_stores = header.state, others[header.segment_count :]
        segments = [decode_message(encoded, _Segment) for encoded in others[: header.segment_count]]
        state.flushed_evidence = bytearray(evidence)
    else:
        (state, segments), encoded_stores = _migrate_header(encoded_header), others
        state.flushed_evidence = _migrate_evidence(evidence)
    for saved in segments:
        segment = state.ensure_segment(saved.name)
        segment.estimates = Section.from_bytes(saved.estimates)
        segment.add_rows(saved.totals)
    for encoded in encoded_stores:
        stores = decode_message(encoded, _Stores)
        for account, contact in zip(stores.accounts, stores.contacts, strict=True):
            state.accounts[account.store_id] = account
            state.segments[account.segment].store_count += 1
            state.segments[account.segment].revoked_count += account.token_hash is None
            if contact is not None:
                state.contacts[account.store_id] = contact
    return state


def _migrate_header(encoded: memoryview) -> tuple[CoordinatorState, list[_Segment]]:
    """Format 2 split a segment's totals into those that its estimates covered, and the recent ones."""
    _, state, released = decode_message(encoded, tuple[int, CoordinatorState, list[tuple[str, bytes, _ReleasedTotals]]])
    offer_ids, segments = list(state.offer_numbers), []
    for name, estimates, recent in released:
        _, covered, model = decode_message(estimates, tuple[int, _ReleasedTotals, bytes])
        rows = itertools.chain(zip(*covered, strict=True), zip(*recent, strict=True))
        segments.append(_Segment(name, model, [(offer_ids[row[0]], *row[1:]) for row in rows]))
    return state, segments


def _migrate_evidence(encoded: memoryview) -> bytearray:
    released = np.frombuffer(encoded, _RELEASED_ROW_DTYPE)
    rows = np.zeros(len(released), EVIDENCE_ROW_DTYPE)
    for name in EVIDENCE_ROW_DTYPE.names or ():
        rows[name] = _ADDED_COLUMNS[name] if name in _ADDED_COLUMNS else released[name]
    rows["owner_index"] = rows["store_index"]
    return bytearray(rows.tobytes())
