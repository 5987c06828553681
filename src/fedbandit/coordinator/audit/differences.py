"""Derives the old and new values of a change from its `Plan`, so that a new kind of change needs no code here.

Invariant: no `bytes` value, and no value of a field whose name suggests a secret, reaches the trail. The work and the
output are bounded by `MAX_LISTED_STORE_COUNT` and `MAX_DIFFERENCE_BYTES`, and nothing here raises.
"""

import dataclasses
import functools
import itertools
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from fedbandit.coordinator.audit.id_lists import pack_ids
from fedbandit.coordinator.audit.trail import MAX_HEAD_BYTES, AuditEntry, Interface
from fedbandit.coordinator.operator_changes.changes import Change, ChangePosition, RetireOffers, UpdateOffers
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.users.records import User

MAX_LISTED_STORE_COUNT = 1_000
MAX_DIFFERENCE_BYTES = 1024 * 1024
MAX_REQUEST_ITEM_COUNT = 20
REDACTED = "(secret)"
UNLISTED_KIND = "unlisted"
"""From cluster version 6, a last line of this kind has the `ids` that the change has written and no difference lists:
the stores beyond the limit, and the named offers that already had the value. Only a merge of two histories reads it."""
DEFERRED_KIND = "deferred_recall"
"""From cluster version 6, a first line of this kind has a whole recall that was logged during a known rollback."""

_SCALAR_TYPES = (str, int, float, type(None))
_SECRET_WORDS = ("token", "secret", "password", "private")
_INTERNAL_FIELDS = frozenset(
    ("store_id", "index", "period_index", "period_offset", "period_origin_ms", "offer_id", "number", "encoded_blocks")
)


class Difference(msgspec.Struct, frozen=True, gc=False):
    """The changed fields of one offer, store, user or setting. `old` is null for an addition, and `new` for a removal.

    A change without an effect has one of the kind `request`, whose `new` has the first items of its parameters.
    """

    kind: str
    id: str
    old: dict[str, Any] | None
    new: dict[str, Any] | None


decode_difference = msgspec.json.Decoder(Difference).decode


class Origin(NamedTuple):
    position: ChangePosition
    command_id: str
    user: str
    interface: Interface


_Pair = tuple[str, str, Any, Any]
"""The kind, the ID, the old value and the new one. None stands for an absent one."""


def build_entry(
    state: CoordinatorState, change: Change, plan: Any, origin: Origin, *, is_deferred: bool = False
) -> AuditEntry:
    """Call it before `plan` is written."""
    pairs = [pair for pair in _list_pairs(state, plan) if pair[2] != pair[3]]
    accounts = [each for each in plan.accounts if state.accounts.get(each.store_id) != each]
    listed = accounts[:MAX_LISTED_STORE_COUNT]
    pairs += (("store", each.store_id, state.accounts.get(each.store_id), each) for each in listed)
    differences: Iterable[Difference] = itertools.starmap(_compare_values, pairs)
    action = str(change.__struct_config__.tag)
    if is_deferred:
        recall = Difference(DEFERRED_KIND, "", None, msgspec.to_builtins(change))
        return encode_entry(origin, state.time_ms, action, itertools.chain([recall], differences), len(pairs) + 1)
    if not pairs:
        differences = [Difference("request", "", None, _convert_value(change, MAX_REQUEST_ITEM_COUNT))]
    count = max(1, len(pairs) + len(accounts) - len(listed))
    if state.log_format_version >= 6:
        differences = itertools.chain(differences, _describe_unlisted(change, pairs, accounts[len(listed) :]))
    return encode_entry(origin, state.time_ms, action, differences, count)


def _describe_unlisted(change: Change, pairs: list[_Pair], accounts: list[Any]) -> Iterator[Difference]:
    ids, groups = [account.store_id for account in accounts], None
    if isinstance(change, UpdateOffers | RetireOffers) and (pairs or len(change.offer_ids) > MAX_REQUEST_ITEM_COUNT):
        ids = list(set(change.offer_ids).difference(key for _, key, _, _ in pairs))
        is_update = isinstance(change, UpdateOffers)
        groups = (
            [each for each in ("is_paused", "value") if getattr(change, each) is not None] if is_update else ["listing"]
        )
    if ids:
        yield Difference(UNLISTED_KIND, "", None, {"ids": pack_ids(ids), "groups": groups})


def split_lines(entry: AuditEntry) -> tuple[list[bytes], bytes | None]:
    """Return the lines of the differences, and the one of `UNLISTED_KIND`."""
    lines = (entry.head + entry.overflow).splitlines()
    has_unlisted = lines and lines[-1].startswith(b'{"kind":"%b"' % UNLISTED_KIND.encode())
    return (lines[:-1], lines[-1]) if has_unlisted else (lines, None)


def find_deferred_recall(entry: AuditEntry) -> Change | None:
    if not (entry.head or entry.overflow).startswith(b'{"kind":"%b"' % DEFERRED_KIND.encode()):
        return None
    recall: Change = msgspec.convert(decode_difference(split_lines(entry)[0][0]).new, Change)
    return recall


def encode_entry(
    origin: Origin, time_ms: int, action: str, differences: Iterable[Difference], difference_count: int
) -> AuditEntry:
    content = bytearray()
    for difference in differences:
        line = msgspec.json.encode(difference) + b"\n"
        if len(content) + len(line) > MAX_DIFFERENCE_BYTES:
            break
        content += line
    split = content.rfind(b"\n", 0, MAX_HEAD_BYTES) + 1
    head, overflow = bytes(content[:split]), bytes(content[split:])
    position, command_id, user, interface = origin
    return AuditEntry(*position, command_id, time_ms, user, interface, action, difference_count, head, overflow)


def _list_pairs(state: CoordinatorState, plan: Any) -> Iterator[_Pair]:
    """A field of `plan` that is None writes nothing. Any other replaces the state's attribute of the same name."""
    for field in dataclasses.fields(plan):
        name, new = field.name, getattr(plan, field.name)
        if new is None or name in ("summary", "accounts"):
            continue
        old: Any = getattr(state.aggregation if name == "aggregator_keys" else state, name, None)
        if name == "catalogue":
            yield "campaign", "", replace(old, offers=()), replace(new, offers=())
            yield from _pair_items("offer", *({offer.offer_id: offer for offer in each.offers} for each in (old, new)))
        elif name == "users":
            for key, user in new.items():
                users = (old[key].user if key in old else User(), user)
                yield "user", key, *(each if each.role else None for each in users)  # type: ignore[misc]
        elif name == "logged_time":
            yield "setting", name, {"time_ms": old.time_ms}, {"time_ms": new.time_ms}
        elif isinstance(new, dict) and not _is_secret(name):
            yield from _pair_items(name.removesuffix("s"), old or {}, new)
        else:
            yield "setting", name, old, new


def _pair_items(kind: str, old: Mapping[Any, Any], new: Mapping[Any, Any]) -> Iterator[_Pair]:
    return ((kind, _convert_key(key), old.get(key), new.get(key)) for key in {**old, **new})


def _compare_values(kind: str, key: str, old: Any, new: Any) -> Difference:
    name = key if kind == "setting" else "value"
    if old is None or new is None:
        return Difference(kind, key, _describe_value(old, name), _describe_value(new, name))
    old, new = _list_fields(old, name), _list_fields(new, name)
    names = [each for each in {**old, **new} if old.get(each) != new.get(each) and each not in _INTERNAL_FIELDS]
    return Difference(kind, key, *(_convert_value({each: side.get(each) for each in names}) for side in (old, new)))


def _list_fields(value: Any, name: str) -> Mapping[str, Any]:
    """A value without fields becomes the field `name`."""
    if isinstance(value, msgspec.Struct):
        return msgspec.structs.asdict(value)
    return value if isinstance(value, dict) else {name: value}


def _describe_value(value: Any, name: str) -> Any:
    """Return the fields of an added or removed value that differ from their defaults."""
    if not isinstance(value, msgspec.Struct):
        return None if value is None else _convert_value(_list_fields(value, name))
    defaults = _list_defaults(type(value))
    return _convert_value({key: each for key, default in defaults if (each := getattr(value, key)) != default})


@functools.cache
def _list_defaults(struct_type: type[msgspec.Struct]) -> list[tuple[str, Any]]:
    """An offer's `value` counts as having none."""
    names = struct_type.__struct_fields__
    defaults = dict(zip(reversed(names), reversed(struct_type.__struct_defaults__), strict=False)) | {"value": None}
    return [(name, defaults.get(name)) for name in names if name not in _INTERNAL_FIELDS]


def _convert_value(value: Any, max_item_count: int | None = None) -> Any:
    """Return `value` in JSON's types and without secrets, with at most `max_item_count` items of each collection."""
    if isinstance(value, _SCALAR_TYPES):
        return value
    if isinstance(value, bytes):
        return REDACTED
    if isinstance(value, dict):
        return {
            _convert_key(key): REDACTED if each and _is_secret(key) else _convert_value(each, max_item_count)
            for key, each in itertools.islice(value.items(), max_item_count)
        }
    if isinstance(value, tuple | list):
        return [_convert_value(each, max_item_count) for each in value[:max_item_count]]
    if isinstance(value, msgspec.Struct):
        return _convert_value(msgspec.structs.asdict(value), max_item_count)
    return f"({type(value).__name__})"


def _convert_key(key: Any) -> str:
    return key if isinstance(key, str) else str(_convert_value(key))


@functools.lru_cache(maxsize=256)
def _is_secret(name: object) -> bool:
    return isinstance(name, str) and any(word in name for word in _SECRET_WORDS)
