"""The offer state of catalogue format 3: rules that withdraw offers from the catalogue that a store has.

Invariants:
- All rules together leave each offer active exactly where both that catalogue and the new one allow it for the store,
  except that an offer which has gained a cap is paused.
- Each rule holds by itself, so a store applies each page as it arrives. Pauses come first.
"""

import itertools
import math
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from enum import IntEnum
from typing import Annotated

import msgspec
from msgspec.structs import replace

from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.limits import MAX_TIME_S, MIN_VIEW_AGE_LIMIT_S, Count, Seconds
from fedbandit.protocol.offer_state import hash_offer_id
from fedbandit.protocol.store_profile import StoreProfile

MAX_PAGE_BYTES = 560
"""Compressed. Only a rule with long tags exceeds it."""
_MAX_RULE_BYTES = 400
"""Of a rule's store IDs, and half as much of its keys."""


class KeyType(IntEnum):
    """How the rules name offers."""

    INDEX = 0
    """In the catalogue whose tag the request states."""
    NUMBER = 1
    ID_HASH = 2
    """These two are for a replica that lacks that catalogue, and apply to the offers that the store serves."""


class _Rule(msgspec.Struct, frozen=True, array_like=True, gc=False):
    key_gaps: list[Count]
    """The differences between the ascending keys of its offers, from 0."""


class _Pause(_Rule, frozen=True, tag=0):
    uses_existing_system: bool = False


class _PauseOthers(_Rule, frozen=True, tag=1):
    """Pauses the offers of a range of keys that it does not name."""

    first_key: Count
    end_key: Count | None


class _LimitServing(_Rule, frozen=True, tag=2):
    start_s: Seconds
    end_s: Seconds | None
    max_view_age_s: Annotated[float, msgspec.Meta(ge=MIN_VIEW_AGE_LIMIT_S, le=MAX_TIME_S)] | None
    local_start_s: Seconds | None
    local_end_s: Seconds | None
    has_print_cap: bool
    has_redemption_cap: bool


class _LimitStores(_Rule, frozen=True, tag=3):
    """Pauses its offers in the stores of a range of IDs that it does not list, unless they have one of `tags`."""

    tags: tuple[str, ...]
    store_ids: list[str]
    first_id: str
    end_id: str | None


Rule = _Pause | _PauseOthers | _LimitServing | _LimitStores


def list_pause_rules(keys: list[int], *, uses_existing_system: bool) -> list[Rule]:
    """`keys` is ascending."""
    return [_Pause(gaps, uses_existing_system) for gaps in _split_keys(keys) or [[]] * uses_existing_system]


def list_served_rules(keys: list[int], *, uses_existing_system: bool) -> list[Rule]:
    """Return rules that pause every offer except those of the ascending `keys`."""
    parts = _split_keys(keys) or [[]]
    bounds = itertools.pairwise([0, *(gaps[0] for gaps in parts[1:]), None])
    rules = [_PauseOthers(gaps, first or 0, end) for gaps, (first, end) in zip(parts, bounds, strict=True)]
    return [*list_pause_rules([], uses_existing_system=uses_existing_system), *rules]


def list_limit_rules(changes: Iterable[tuple[int, Offer, Offer]]) -> list[Rule]:
    """Each change has a key, and the old and the new offer. One that can withdraw it from no store has no rule."""
    keys_by_limits, keys_by_stores = defaultdict(list), defaultdict(list)
    for key, old, new in changes:
        if _has_narrower_limits(old, new):
            dates = new.start_s, new.end_s, new.max_view_age_s, new.local_start_s, new.local_end_s
            keys_by_limits[*dates, new.print_cap is not None, new.redemption_cap is not None].append(key)
        if new.has_store_limit and (old.tags, old.store_ids) != (new.tags, new.store_ids):
            is_comparable = old.has_store_limit and set(old.tags) <= set(new.tags)
            keys_by_stores[new.tags, new.store_ids, old.store_ids if is_comparable else None].append(key)
    rules: list[Rule] = [
        _LimitServing(gaps, *limits) for limits, keys in keys_by_limits.items() for gaps in _split_keys(sorted(keys))
    ]
    for (tags, store_ids, old_ids), keys in sorted(keys_by_stores.items(), key=lambda each: len(each[0][1])):
        parts = _split_keys(sorted(keys))
        rules += (_LimitStores(gaps, tags, *ids) for ids in _split_store_ids(store_ids, old_ids) for gaps in parts)
    return rules


def may_withdraw(old: Offer, new: Offer | None) -> bool:
    """Return whether some store can serve `old` at a time at which it must not serve `new`, or a retired offer."""
    if old.is_paused or new is None or new.is_paused:
        return not old.is_paused
    if new.segments and not (old.segments and set(old.segments) <= set(new.segments)):
        return True
    keeps_stores = old.has_store_limit and set(old.tags) <= set(new.tags) and set(old.store_ids) <= set(new.store_ids)
    return _has_narrower_limits(old, new) or (new.has_store_limit and not keeps_stores)


def encode_pages(rules: Sequence[Rule]) -> list[bytes]:
    if not rules:
        return []
    page = zlib.compress(encode_message(rules))
    if len(page) <= MAX_PAGE_BYTES or len(rules) == 1:
        return [page]
    step = max(1, len(rules) // math.ceil(1.25 * len(page) / MAX_PAGE_BYTES))
    return [each for start in range(0, len(rules), step) for each in encode_pages(rules[start : start + step])]


def decode_page(decompressed_page: bytes) -> list[Rule]:
    """Raises `ProtocolError`."""
    return decode_message(decompressed_page, list[Rule])


def apply_rules(
    catalogue: Catalogue, rules: Iterable[Rule], key_type: KeyType, store_id: str, profile: StoreProfile
) -> Catalogue:
    """`catalogue` is as that store serves it."""
    offers, uses_existing_system, indexes = list(catalogue.offers), catalogue.uses_existing_system, defaultdict(list)
    for index, offer in enumerate(offers):
        is_by_id = key_type is KeyType.ID_HASH
        key = index if key_type is KeyType.INDEX else hash_offer_id(offer.offer_id) if is_by_id else offer.number
        indexes[key].append(index)
    for rule in rules:
        keys = set(itertools.accumulate(rule.key_gaps))
        if isinstance(rule, _PauseOthers):
            keys = {key for key in indexes if rule.first_key <= key < (rule.end_key or math.inf)} - keys
        elif isinstance(rule, _Pause):
            uses_existing_system |= rule.uses_existing_system
        elif isinstance(rule, _LimitStores) and _allows_store(rule, store_id, profile):
            continue
        for index in itertools.chain.from_iterable(indexes.get(key, ()) for key in keys):
            offer = offers[index]
            is_limit = isinstance(rule, _LimitServing)
            offers[index] = _limit_offer(offer, rule, profile) if is_limit else replace(offer, is_paused=True)  # type: ignore[arg-type]
    return replace(catalogue, offers=tuple(offers), uses_existing_system=uses_existing_system)


def _allows_store(rule: _LimitStores, store_id: str, profile: StoreProfile) -> bool:
    is_in_range = rule.first_id <= store_id and (rule.end_id is None or store_id < rule.end_id)
    return not is_in_range or store_id in rule.store_ids or not set(rule.tags).isdisjoint(profile.tags)


def _limit_offer(offer: Offer, rule: _LimitServing, profile: StoreProfile) -> Offer:
    local = Offer(offer.offer_id, local_start_s=rule.local_start_s, local_end_s=rule.local_end_s)
    local = local.limit_to_profile("", profile)
    if local.is_paused or offer.lacks_cap(rule.has_print_cap, rule.has_redemption_cap):
        return replace(offer, is_paused=True)
    return offer.limit_period(local.start_s, local.end_s).limit_serving(rule.start_s, rule.end_s, rule.max_view_age_s)


def _has_narrower_limits(old: Offer, new: Offer) -> bool:
    if new.start_s > old.start_s or old.lacks_cap(new.print_cap is not None, new.redemption_cap is not None):
        return True
    if new.local_start_s is not None and (old.local_start_s is None or new.local_start_s > old.local_start_s):
        return True
    upper_limits = (old.end_s, new.end_s), (old.local_end_s, new.local_end_s), (old.max_view_age_s, new.max_view_age_s)
    return any(later is not None and (earlier is None or later < earlier) for earlier, later in upper_limits)


def _split_keys(keys: list[int]) -> list[list[int]]:
    """Return the `key_gaps` of successive rules."""
    if not keys:
        return []
    step = _MAX_RULE_BYTES // 2 // len(encode_message((keys[-1] - keys[0]) // len(keys)))
    gaps = [later - earlier for earlier, later in itertools.pairwise([0, *keys])]
    return [[keys[start], *gaps[start + 1 : start + step]] for start in range(0, len(keys), step)]


def _split_store_ids(
    store_ids: Iterable[str], old_ids: Iterable[str] | None
) -> Iterator[tuple[list[str], str, str | None]]:
    """Yield the last fields of `_LimitStores`. With `old_ids`, only the ranges that have lost one of those."""
    listed = set(store_ids)
    removed = set() if old_ids is None else set(old_ids) - listed
    ids: list[str] = []
    first_id, byte_count, is_needed = "", 0, old_ids is None
    for store_id in sorted(listed | removed) if is_needed or removed else ():
        if store_id in removed:
            is_needed = True
            continue
        if ids and byte_count + len(store_id.encode()) > _MAX_RULE_BYTES:
            if is_needed:
                yield ids, first_id, store_id
            ids, first_id, byte_count, is_needed = [], store_id, 0, old_ids is None
        ids.append(store_id)
        byte_count += len(store_id.encode()) + 1
    if is_needed:
        yield ids, first_id, None
