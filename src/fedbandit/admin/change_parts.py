"""Splits a change of many stores into changes that a replica applies quickly."""

import itertools
from collections.abc import Mapping, Sequence
from typing import TypeVar

from msgspec.structs import replace

from fedbandit.coordinator.operator_changes import changes
from fedbandit.protocol import limits
from fedbandit.protocol.store_profile import EMPTY_PROFILE, StoreProfile

T = TypeVar("T")

MAX_TAGS_PER_CHANGE = 250_000
"""The admin API limits the commas of a request."""
MAX_STORES_PER_PART = 10_000
"""A change that cannot be atomic anyway gets small parts, because uploads wait for about 10 µs per store of each."""


def split_change(change: changes.Change) -> Sequence[changes.Change]:
    """Return `change` alone if it is within the limit, or if no parts have its effect."""
    match change:
        case changes.UpsertStores():
            slices = slice_enrolments([each.store_id for each in change.stores], change.profiles)
            return [_select_stores(change, change.stores[each]) for each in slices]
        case changes.SetBudgets() | changes.ConfirmNewStores():
            return [replace(change, store_ids=part) for part in split_store_list(change.store_ids)]
        case changes.RevokePreviousTokens(store_ids=tuple(store_ids)):
            return [changes.RevokePreviousTokens(part) for part in split_store_list(store_ids)]
        case changes.RotateStoreTokens():
            pairs = tuple(change.token_hashes.items())
            return [changes.RotateStoreTokens(dict(part)) for part in split_store_list(pairs)]
        case _:
            return [change]


def slice_enrolments(store_ids: Sequence[str], profiles: Mapping[str, StoreProfile]) -> list[slice]:
    """Return the longest parts that are within the limits on stores and on tags."""
    starts, tag_count = [0], 0
    for index, store_id in enumerate(store_ids):
        own_count = len(profiles.get(store_id, EMPTY_PROFILE).tags)
        if index - starts[-1] >= limits.MAX_STORES_PER_CHANGE or tag_count + own_count > MAX_TAGS_PER_CHANGE:
            starts.append(index)
            tag_count = 0
        tag_count += own_count
    return [slice(*pair) for pair in itertools.pairwise([*starts, len(store_ids)])]


def _select_stores(change: changes.UpsertStores, stores: tuple[changes.Enrolment, ...]) -> changes.UpsertStores:
    profiles = {each.store_id: change.profiles[each.store_id] for each in stores if each.store_id in change.profiles}
    return replace(change, stores=stores, profiles=profiles)


def split_store_list(items: tuple[T, ...]) -> list[tuple[T, ...]]:
    """An import keeps large parts, because the limit on segments applies after each."""
    return split_items(items, MAX_STORES_PER_PART) if len(items) > limits.MAX_STORES_PER_CHANGE else [items]


def split_items(items: tuple[T, ...], max_count: int = limits.MAX_STORES_PER_CHANGE) -> list[tuple[T, ...]]:
    step = min(max_count, limits.MAX_STORES_PER_CHANGE)
    return [items[start : start + step] for start in range(0, max(len(items), 1), step)]
