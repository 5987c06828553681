"""Selects entries of the audit trail, and converts them for the API, the exports and the page."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Annotated, Any, Literal, get_args

import msgspec
from msgspec import Meta

from fedbandit.coordinator.audit.differences import Difference, split_lines
from fedbandit.coordinator.audit.trail import AuditEntry, AuditTrail, Interface
from fedbandit.coordinator.operator_changes.changes import Change
from fedbandit.coordinator.users.user_changes import normalize_name
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import MAX_TIME_S, Count, Seconds
from fedbandit.spreadsheets.time_cells import format_offer_time, format_time

ENTRIES_PER_STEP = 500
DIFFERENCES_PER_STEP = 200
ACTIONS = sorted(["restore", *(str(each.__struct_config__.tag) for each in get_args(Change))])

_DECODER = msgspec.json.Decoder(Difference)
_UNITS_PER_SECOND = {
    "start_s": 1,
    "end_s": 1,
    "campaign_start_s": 1,
    "campaign_end_s": 1,
    "time_s": 1,
    "time_ms": 1_000,
}
"""For the fields that are points in time."""


class AuditQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format: Literal["json", "csv"] = "json"
    user: str | None = None
    action: str | None = None
    id: str | None = None
    """Of an offer, a store or a user. Only its differences are listed."""
    start_s: Seconds | None = None
    end_s: Seconds | None = None
    before_epoch: Count | None = None
    before_number: Count = 0
    """With `before_epoch`, only the entries before that one, for paging."""
    limit: Annotated[int, Meta(ge=1, le=2**31)] | None = None
    """Only this many of the newest entries."""


class ChangeEntry(msgspec.Struct, frozen=True, gc=False):
    """One change that took effect. `action` is its `type` in the admin API, or `restore`."""

    epoch: int
    number: int
    time_s: float
    user: str
    interface: Interface
    action: str
    command_id: str
    differences: list[Difference]
    omitted_count: int
    """The differences that the trail does not hold, because of the change's size or age."""


class ChangeRow(msgspec.Struct, frozen=True, gc=False):
    """One field of one difference."""

    epoch: int
    number: int
    time: str
    user: str
    interface: str
    action: str
    kind: str
    id: str
    field: str
    old: Any
    new: Any
    omitted_count: int


async def select_entries(trail: AuditTrail, query: AuditQuery) -> list[AuditEntry]:
    """Return them oldest first."""
    if query.action not in (None, *ACTIONS):
        raise InputError(f"action {query.action!r:.100} is not one of {', '.join(ACTIONS)}")
    user_name = None if query.user is None else normalize_name(query.user)
    selected: list[AuditEntry] = []
    before = None if query.before_epoch is None else (query.before_epoch, query.before_number)
    start_ms, end_ms = 1000 * (query.start_s or 0), 1000 * (MAX_TIME_S if query.end_s is None else query.end_s)
    for index, entry in enumerate(reversed(trail)):
        if index % ENTRIES_PER_STEP == 0 or entry.overflow:
            await asyncio.sleep(0)
        if (
            (user_name is None or user_name == normalize_name(entry.user))
            and query.action in (None, entry.action)
            and start_ms <= entry.time_ms < end_ms
            and (before is None or entry.key < before)
            and (query.id is None or _names_id(entry, query.id))
        ):
            selected.append(entry)
            if len(selected) == query.limit:
                break
    return selected[::-1]


def convert_entry(entry: AuditEntry, object_id: str | None = None, max_count: int | None = None) -> ChangeEntry:
    """List at most `max_count` differences, and with `object_id` only its own."""
    lines, _ = split_lines(entry)
    omitted_count = entry.difference_count - len(lines)
    if object_id is not None:
        pattern = _encode_id(object_id)
        lines = [line for line in lines if pattern in line]
    differences = _DECODER.decode_lines(b"\n".join(lines[:max_count]))
    fields = (entry.time_ms / 1000, entry.user, entry.interface, entry.action, entry.command_id)
    return ChangeEntry(entry.epoch, entry.number, *fields, differences, omitted_count)


async def iterate_entries(trail: AuditTrail, query: AuditQuery) -> AsyncIterator[list[ChangeEntry]]:
    for entry in await select_entries(trail, query):
        yield [convert_entry(entry, query.id)]
        await asyncio.sleep(0)


async def iterate_rows(trail: AuditTrail, query: AuditQuery) -> AsyncIterator[list[ChangeRow]]:
    async for (entry,) in iterate_entries(trail, query):
        fields = (entry.epoch, entry.number, format_time(entry.time_s), entry.user, entry.interface, entry.action)
        differences = entry.differences or [Difference("", "", None, None)]
        for start in range(0, len(differences), DIFFERENCES_PER_STEP):
            yield [
                ChangeRow(*fields, each.kind, each.id, *values, entry.omitted_count)
                for each in differences[start : start + DIFFERENCES_PER_STEP]
                for values in list(list_field_values(each)) or [("", None, None)]
            ]
            await asyncio.sleep(0)


def list_field_values(difference: Difference) -> Iterator[tuple[str, Any, Any]]:
    """Yield each field's name with its old and its new value, each as text, a number or None."""
    old, new = difference.old or {}, difference.new or {}
    for name in old | new:
        yield name, _format_value(name, old.get(name)), _format_value(name, new.get(name))


def describe_difference(difference: Difference, convert_pair: Callable[[list[str]], list[str]] = list) -> str:
    """Return a line such as `offer tea: value 1.0 -> 2.0`. `convert_pair` gets a field's old and new text."""
    values = [
        (name, *convert_pair(["none" if each is None else str(each) for each in pair]))
        for name, *pair in list_field_values(difference)
    ]
    if difference.old is not None and difference.new is not None:
        verb, details = "", [f"{name} {old} -> {new}" for name, old, new in values]
    elif difference.new is None:
        verb, details = "removed", [f"{name} {old}" for name, old, _ in values]
    else:
        verb = "" if difference.kind == "request" else "added"
        details = [f"{name} {new}" for name, _, new in values]
    return f"{' '.join(filter(None, (difference.kind, difference.id, verb)))}: {', '.join(details)}"


def describe_omission(entry: ChangeEntry) -> str:
    return f"{entry.omitted_count:,} more differences, which the trail does not hold"


def _format_value(name: str, value: Any) -> Any:
    if name in ("local_start_s", "local_end_s"):
        return format_offer_time(None, value)
    if name in _UNITS_PER_SECOND and isinstance(value, int | float):
        return format_time(value / _UNITS_PER_SECOND[name]) if value else None
    return msgspec.json.encode(value).decode() if isinstance(value, bool | list | dict) else value


def _names_id(entry: AuditEntry, object_id: str) -> bool:
    pattern = _encode_id(object_id)
    return pattern in entry.head or pattern in entry.overflow


def _encode_id(object_id: str) -> bytes:
    """Only a `Difference` with this ID has these bytes, because JSON escapes every quote inside a string."""
    return b',"id":%b,"old":' % msgspec.json.encode(object_id)
