"""Decides the budget that a store.toml gets.

Invariant: only the operator's own command, records or edits raise the budget in a file or shorten its period. The
coordinator's limits can only make it stricter.
"""

import functools
import math
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from fedbandit.coordinator.admin.schema import StoreRecord
from fedbandit.privacy.budget import convert_to_epsilon, convert_to_nanoepsilon, convert_to_renewal_ms
from fedbandit.protocol.store_config import MAX_EPSILON, MAX_RENEWAL_DAYS, MIN_EPSILON, PrivacyConfig

BudgetFields = tuple[tuple[str, float | None], ...]
"""Names and values of fields of `PrivacyConfig`."""

_SORT_KEYS: dict[str, Callable[[Any], float]] = {
    "epsilon": convert_to_nanoepsilon,
    "renew_every_days": lambda days: -(convert_to_renewal_ms(days) or math.inf),
}
"""A lower key is stricter."""


def get_coordinator_budget(store: StoreRecord) -> PrivacyConfig:
    """The admin API accepts values that a store.toml cannot hold, so they are clamped."""
    epsilon, days = convert_to_epsilon(float(store.period_limit)), store.renew_every_days
    return PrivacyConfig(
        epsilon=min(max(epsilon, MIN_EPSILON), MAX_EPSILON), renew_every_days=days and min(days, MAX_RENEWAL_DAYS)
    )


@functools.lru_cache(1024)
def plan_budget(
    *,
    recorded: PrivacyConfig,
    written: PrivacyConfig,
    previous_limit: PrivacyConfig,
    limit: PrivacyConfig,
    requested: BudgetFields,
) -> tuple[PrivacyConfig, PrivacyConfig]:
    """Return the new values of `recorded`, from tokens.sqlite, and of `written`, from the file.

    `limit` is the coordinator's, and `previous_limit` was that before the operator `requested` a change. A value in the
    file that equals neither the record nor `previous_limit` was edited. It stays, unless a stricter one is requested.
    """
    new_values = dict(requested)
    for name, get_key in _SORT_KEYS.items():
        value, base = getattr(written, name), getattr(recorded, name)
        if get_key(value) == get_key(getattr(previous_limit, name)):
            base = value
        target = new_values.get(name, min(base, getattr(limit, name), key=get_key))
        if get_key(value) == get_key(base) or (name in new_values and get_key(target) < get_key(value)):
            value = target
        recorded, written = replace(recorded, **{name: target}), replace(written, **{name: value})
    return recorded, written


@functools.lru_cache(1024)
def has_same_budget(first: PrivacyConfig, second: PrivacyConfig) -> bool:
    return all(get_key(getattr(first, name)) == get_key(getattr(second, name)) for name, get_key in _SORT_KEYS.items())
