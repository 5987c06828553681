"""The stored form of the settings: a header line, then updates, each of one or more checksummed frames.

Invariant: the content decodes to the settings after one of its updates. The first update is complete. A later one holds
only what has changed, and is ignored with all that follow it if it is truncated or damaged.
"""

import itertools
import logging
from collections.abc import Iterator
from typing import Any, Generic, TypeVar

import msgspec
from msgspec.structs import asdict, replace

from fedbandit.coordinator.audit.trail import AuditTrail, merge_trails, select_new_entries
from fedbandit.coordinator.restore.migrations import decode_first_format
from fedbandit.coordinator.restore.settings import ContactTimes, Settings
from fedbandit.coordinator.results.records import Period
from fedbandit.coordinator.state.accounts import Account
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.replication.checksums import DamagedDataError, add_checksum, verify_checksum

logger = logging.getLogger(__name__)

FORMAT_VERSION = 2
STORES_PER_FRAME = 2_000
"""Encoding a frame holds the GIL for about a millisecond."""

AUDIT_ENTRIES_PER_FRAME = 1_000

_HEADER_PREFIX = b"fedbandit settings "
_LENGTH_BYTES = 4

AccountsT = TypeVar("AccountsT")
ContactsT = TypeVar("ContactsT")


class _Frame(msgspec.Struct, Generic[AccountsT, ContactsT], frozen=True, array_like=True):
    cluster_id: str
    accounts: AccountsT
    contacts: ContactsT
    fields: dict[str, msgspec.Raw] | None
    """The other fields of `Settings` that have changed. Only an update's last frame has them."""
    periods: list[Period | int] = []
    """With `fields`, those of `Settings.results`. One that an earlier update has is only its `start_ms`."""
    write_epochs: dict[str, dict[str, int]] = {}
    """With `fields`, the entries of `Settings.write_epochs` that have changed. No update deletes one."""
    audit_entries: AuditTrail = ()
    """Those that no earlier frame has."""


_FullFrame = _Frame[list[Account], dict[str, ContactTimes]]
_FrameWithoutStores = _Frame[msgspec.Raw, msgspec.Raw]


def encode_settings(settings: Settings, cluster_id: str) -> bytes:
    header = b"%s%d\n" % (_HEADER_PREFIX, FORMAT_VERSION)
    return b"".join([header, *_encode_frames(settings, None, cluster_id)])


def encode_update(settings: Settings, previous: Settings, cluster_id: str) -> bytes:
    """Return what to append to a content whose last update was `previous`. `settings` needs only the changed stores."""
    return b"".join(_encode_frames(settings, previous, cluster_id))


def decode_settings(
    content: bytes, cluster_id: str | None, description: str, *, skips_stores: bool = False
) -> Settings:
    """Raise `FedbanditError` if `content` is damaged or of another cluster. `description` names it in the message.

    With `skips_stores`, only the checksums of the stores are verified, and the result omits them.
    """
    if content.startswith(_HEADER_PREFIX):
        stored_cluster_id, settings = _decode_updates(content, description, skips_stores)
    else:
        stored_cluster_id, settings = decode_first_format(content, description)
    if cluster_id not in (None, stored_cluster_id):
        raise ProtocolError(f"{description} is of cluster {stored_cluster_id!r}, not of {cluster_id!r}")
    return settings.omit_stores() if skips_stores else settings


def _encode_frames(settings: Settings, previous: Settings | None, cluster_id: str) -> Iterator[bytes]:
    def encode_frame(frame: _FullFrame) -> bytes:
        checked = add_checksum(encode_message(frame))
        return len(checked).to_bytes(_LENGTH_BYTES) + checked

    contacts = iter(settings.contacts.items())  # No more stores have a contact than an account.
    for start in range(0, len(settings.accounts), STORES_PER_FRAME):
        accounts = settings.accounts[start : start + STORES_PER_FRAME]
        yield encode_frame(_Frame(cluster_id, accounts, dict(itertools.islice(contacts, STORES_PER_FRAME)), None))
    entries = select_new_entries(settings.audit_trail, () if previous is None else previous.audit_trail)
    for start in range(0, len(entries), AUDIT_ENTRIES_PER_FRAME):
        yield encode_frame(_Frame(cluster_id, [], {}, None, audit_entries=entries[start:][:AUDIT_ENTRIES_PER_FRAME]))
    previous_fields = {} if previous is None else _list_small_fields(previous)
    fields = {
        name: msgspec.Raw(encode_message(value))
        for name, value in _list_small_fields(settings).items()
        if previous is None or value != previous_fields.get(name)
    }
    known = {} if previous is None else {each.start_ms: each for each in previous.results.periods}
    periods = [each.start_ms if known.get(each.start_ms) == each else each for each in settings.results.periods]
    yield encode_frame(_Frame(cluster_id, [], {}, fields, periods, _select_new_writes(settings, previous)))


def _select_new_writes(settings: Settings, previous: Settings | None) -> dict[str, dict[str, int]]:
    if previous is None:
        return settings.write_epochs
    return {
        group: epochs if known is None else {key: epoch for key, epoch in epochs.items() if known.get(key) != epoch}
        for group, epochs in settings.write_epochs.items()
        if (known := previous.write_epochs.get(group)) != epochs
    }


def _list_small_fields(settings: Settings) -> dict[str, object]:
    results = replace(settings.results, periods=())
    fields = asdict(replace(settings.omit_stores(), write_epochs={}, results=results, audit_trail=()))
    return {name: value for name, value in fields.items() if value is not msgspec.UNSET}


def _decode_updates(content: bytes, description: str, skips_stores: bool) -> tuple[str, Settings]:
    header, _, body = content.partition(b"\n")
    if (version := header.removeprefix(_HEADER_PREFIX)) != b"%d" % FORMAT_VERSION:
        raise ProtocolError(f"{description} has format version {version[:20]!r}; expected {FORMAT_VERSION}")
    frames: list[_Frame[Any, Any]] = []
    frame_type: Any = _FrameWithoutStores if skips_stores else _FullFrame
    complete_count = offset = 0
    try:
        while offset < len(body) or not complete_count:
            start = offset + _LENGTH_BYTES
            offset = start + int.from_bytes(body[offset:start])
            if offset > len(body):
                raise DamagedDataError(f"{description} is truncated, so it fails its checksum")
            frames.append(decode_message(verify_checksum(body[start:offset], description), frame_type))
            if frames[-1].fields is not None:
                complete_count = len(frames)
    except DamagedDataError as error:
        if not complete_count:
            raise
        logger.warning("ignoring the updates from byte %d on: %s", len(header) + 1 + start - _LENGTH_BYTES, error)
    del frames[complete_count:]
    fields = {name: value for frame in frames for name, value in (frame.fields or {}).items()}
    store_frames = [] if skips_stores else frames
    accounts = {account.store_id: account for frame in store_frames for account in frame.accounts}
    contacts = {store_id: contact for frame in store_frames for store_id, contact in frame.contacts.items()}
    settings = decode_message(encode_message(fields), Settings)
    for frame in frames:
        for group, epochs in frame.write_epochs.items():
            settings.write_epochs.setdefault(group, {}).update(epochs)
    known = {each.start_ms: each for frame in frames for each in frame.periods if isinstance(each, Period)}
    periods = tuple(each if isinstance(each, Period) else known[each] for each in frames[-1].periods)
    entries = {entry.key: entry for frame in frames for entry in frame.audit_entries}
    trail = merge_trails((), [entries[key] for key in sorted(entries)])
    settings = replace(settings, results=replace(settings.results, periods=periods), audit_trail=trail)
    settings = replace(
        settings, accounts=list(accounts.values()), contacted_store_ids=list(contacts), contacts=contacts
    )
    return frames[0].cluster_id, settings
