"""Splits a change of many stores into changes that a replica applies quickly."""

from collections.abc import Sequence
from typing import TypeVar

from msgspec.structs import replace

from fedbandit.coordinator.operator_changes import changes
from fedbandit.protocol import limits

T = TypeVar("T")

MAX_TAGS_PER_CHANGE = 250_000
"""The admin API limits the commas of a request."""
MAX_STORES_PER_PART = 10_000
"""A change that cannot be atomic anyway gets small parts, because uploads wait for about 10 µs per store of each."""


def split_change(change: changes.Change) -> Sequence[changes.Change]:
    """Return `change` alone if it is within the limit, or if no parts have its effect."""
    match change:
        case changes.UpsertStores():
            tag_count = max((len(profile.tags) for profile in change.profiles.values()), default=0)
            parts = split_items(change.stores, MAX_TAGS_PER_CHANGE // max(tag_count, 1))
            return [_select_stores(change, part) for part in parts]
        case changes.SetBudgets() | changes.ConfirmNewStores():
            return [replace(change, store_ids=part) for part in split_store_list(change.store_ids)]
        case changes.RevokePreviousTokens(store_ids=tuple(store_ids)):
            return [changes.RevokePreviousTokens(part) for part in split_store_list(store_ids)]
        case changes.RotateStoreTokens():
            pairs = tuple(change.token_hashes.items())
            return [changes.RotateStoreTokens(dict(part)) for part in split_store_list(pairs)]
        case _:
            return [change]


def _select_stores(change: changes.UpsertStores, stores: tuple[changes.Enrolment, ...]) -> changes.UpsertStores:
    profiles = {each.store_id: change.profiles[each.store_id] for each in stores if each.store_id in change.profiles}
    return replace(change, stores=stores, profiles=profiles)


def split_store_list(items: tuple[T, ...]) -> list[tuple[T, ...]]:
    """An import keeps large parts, because the limit on segments applies after each."""
    return split_items(items, MAX_STORES_PER_PART) if len(items) > limits.MAX_STORES_PER_CHANGE else [items]


def split_items(items: tuple[T, ...], max_count: int = limits.MAX_STORES_PER_CHANGE) -> list[tuple[T, ...]]:
    step = min(max_count, limits.MAX_STORES_PER_CHANGE)
    return [items[start : start + step] for start in range(0, max(len(items), 1), step)]
