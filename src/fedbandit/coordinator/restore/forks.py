"""Merges two histories of one epoch. A log that was rolled back numbers its new changes like those that it has lost.

Invariants:
- Histories are compared by the command IDs in their audit trails, never by their counts.
- Each field has the value of the history that changed it later. The changes that the state lacked become changes of
  its present epoch, so the result is an ordinary copy of the settings that includes the state's.
- Where neither the trail nor the operator's record shows which history that is, the field is named as uncertain.
"""

from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from types import MappingProxyType
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from fedbandit.coordinator.audit.differences import MAX_REQUEST_ITEM_COUNT, Difference, decode_difference, split_lines
from fedbandit.coordinator.audit.id_lists import unpack_ids
from fedbandit.coordinator.audit.trail import AuditEntry, AuditTrail
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.operator_commands import RETAINED_OUTCOME_COUNT
from fedbandit.coordinator.restore.epochs import SETTING_NAMES, get_store_settings
from fedbandit.coordinator.restore.late_settings import CHAIN_ID, STORE_FIELDS, combine_settings, list_writes
from fedbandit.coordinator.restore.settings import Settings
from fedbandit.coordinator.state.accounts import Account
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.store_profile import EMPTY_PROFILE, StoreProfile

Field = tuple[str, str | None]
"""A group of `late_settings`, or GROUP.NAME for a part of its value, and an ID. None stands for unknown IDs."""
_WriteTimes = tuple[dict[Field, int], dict[Field, int]]
"""Of the copy's history, and of the current one."""
RecordedChanges = Mapping[str, changes.Change]
"""By command ID, from changes.sqlite. They have the IDs that an entry from before cluster version 6 omits."""
NO_RECORDS: RecordedChanges = MappingProxyType({})
StructT = TypeVar("StructT", bound=msgspec.Struct)

_OFFER_GROUPS = tuple(name for name in Offer.__struct_fields__ if name != "number")
_STORE_FIELDS = STORE_FIELDS | {"token": ("token_hash", "previous_token_hash")}
_GROUPS_BY_STORE_FIELD = {name: group for group, names in _STORE_FIELDS.items() for name in names}
_GROUPS_BY_SETTING = {
    "admin_token_hash": "admin_token",
    "holdout_offer_ids": "holdout",
    "holdout_design": "holdout",
    "aggregator_keys": "aggregator",
    "default_budget": "default_budget",
    "store_urls": "store_urls",
}
_RESTATED_GROUPS = frozenset(("is_paused", "value", "listing"))
_STORE_LIST_CHANGES = (changes.UpsertStores, changes.SetBudgets, changes.RotateStoreTokens, changes.ConfirmNewStores)
_ROTATION_ACTIONS = ("rotate_store_tokens", "revoke_previous_tokens")


def find_fork(trail: AuditTrail, other: AuditTrail) -> tuple[int, int] | None:
    """Return the first position at which the two have different commands."""
    command_ids = {entry.key: entry.command_id for entry in other if entry.command_id}
    differing = (each for each in trail if each.command_id and command_ids.get(each.key) not in (None, each.command_id))
    return next((entry.key for entry in differing), None)


def list_missing_entries(trail: AuditTrail, other: AuditTrail, first_key: tuple[int, int]) -> list[AuditEntry]:
    """Return the changes of `trail`, from `first_key` on, that `other` has at no position."""
    known_ids = {"", *(entry.command_id for entry in other)}
    return [entry for entry in trail if entry.key >= first_key and entry.command_id not in known_ids]


def includes_history(settings: Settings, other: Settings) -> bool:
    if (fork := find_fork(settings.audit_trail, other.audit_trail)) is None:
        return settings.includes_changes(other)
    return not list_missing_entries(other.audit_trail, settings.audit_trail, fork)


def compute_write_times(entries: Iterable[AuditEntry], recorded: RecordedChanges = NO_RECORDS) -> dict[Field, int]:
    """Return the logged time of the last of `entries` that wrote each field."""
    times_ms: dict[Field, int] = {}
    for entry in sorted(entries, key=lambda entry: entry.time_ms):
        lines, unlisted_line = split_lines(entry)
        differences = list(map(decode_difference, lines))
        fields = [field for difference in differences for field in _list_written_fields(entry.action, difference)]
        change = recorded.get(entry.command_id)
        if unlisted_line and (unlisted := decode_difference(unlisted_line).new):
            groups = unlisted["groups"] or {group for group, key in fields if key != CHAIN_ID}
            fields += [(group, key) for key in unpack_ids(unlisted["ids"]) for group in groups]
        elif (named_fields := _list_named_fields(entry, change, differences, fields)) is not None:
            fields += named_fields
        elif len(differences) < entry.difference_count:
            fields += [(group, None) for group, _ in fields]
        times_ms |= dict.fromkeys(fields, entry.time_ms)
    return times_ms


def _list_named_fields(
    entry: AuditEntry, change: changes.Change | None, differences: Sequence[Difference], listed_fields: Sequence[Field]
) -> list[Field] | None:
    """Return what `change` wrote beyond `differences`, or None if its parameters do not show that."""
    if isinstance(change, changes.RetireOffers):
        return [("listing", offer_id) for offer_id in change.offer_ids]
    is_truncated = len(differences) < entry.difference_count
    if not (isinstance(change, changes.UpdateOffers) or (is_truncated and isinstance(change, _STORE_LIST_CHANGES))):
        return None
    listed_ids, listed_groups = {each.id for each in differences}, {group for group, _ in listed_fields}
    return [
        (name, key)
        for group, keys in list_writes(change, Catalogue())
        for name in (group, *(each for each in listed_groups if each.startswith(f"{group}.")))
        for key in keys
        if key not in listed_ids
    ]


def list_uncertain_fields(
    copy: Settings, current: Settings, fork: tuple[int, int], recorded: RecordedChanges = NO_RECORDS
) -> list[tuple[str, str]]:
    """Return the fields in which `merge_fork` drops a value that a later change may have set without listing its ID."""
    sides = copy, current
    entries = [list_missing_entries(side.audit_trail, other.audit_trail, fork) for side, other in (sides, sides[::-1])]
    times_ms = [compute_write_times(each, recorded) for each in entries]
    unlisted_ms = [_compute_unlisted_times(*each, recorded) for each in zip(sides, entries, strict=True)]
    offers = [{offer.offer_id: offer for offer in side.catalogue.offers} for side in sides]
    newer_fields, fields = set(_select_newer_fields(copy, current, *times_ms)), []
    for group, key in _list_differing_fields(copy, current):
        dropped = int((group, key) in newer_fields)
        names = [group, "rotation"] if group == "token" else [group]
        possible_ms = max(times_ms[dropped].get((name, None), -1) for name in names)
        if group in _RESTATED_GROUPS:
            offer = offers[dropped].get(key)
            value = offer is not None if group == "listing" else getattr(offer, group)
            possible_ms = max(possible_ms, unlisted_ms[dropped].get((group, value), -1))
        if possible_ms > max(times_ms[1 - dropped].get((name, key), -1) for name in names):
            fields.append((group, key))
    return fields


def describe_uncertain_fields(fields: Iterable[tuple[str, str]]) -> list[str]:
    ids_by_group: dict[str, set[str]] = {}
    for group, key in fields:
        ids_by_group.setdefault(group, set()).add(key)
    return [
        f"the audit trail does not show which history last set {group} of these {len(ids):,} offers or stores, so a "
        f"confirmed change may be lost; check them, and repeat it: {', '.join(sorted(ids))}"
        for group, ids in sorted(ids_by_group.items())
    ]


def _compute_unlisted_times(
    settings: Settings, entries: Iterable[AuditEntry], recorded: RecordedChanges
) -> dict[tuple[str, object], int]:
    """By group and value, return when an offer that already had the value may last have been named.

    Before cluster version 6 that left no trace. A page names only one offer.
    """
    upgrades_ms = [each.time_ms for each in settings.audit_trail if each.action == "finalize_upgrade"]
    times_ms: dict[tuple[str, object], int] = {}
    for entry in sorted(entries, key=lambda entry: entry.time_ms):
        is_early = settings.cluster_version < 6 or entry.time_ms <= max(upgrades_ms, default=-1)
        if not is_early or entry.interface == "page" or entry.command_id in recorded:
            continue
        if entry.action in ("update_offers", "retire_offers"):
            for difference in map(decode_difference, split_lines(entry)[0]):
                values = {"listing": False} if entry.action == "retire_offers" else difference.new or {}
                if (
                    difference.kind == "offer"
                    or len((difference.new or {}).get("offer_ids", ())) >= MAX_REQUEST_ITEM_COUNT
                ):
                    times_ms |= {(name, values[name]): entry.time_ms for name in values.keys() & _RESTATED_GROUPS}
    return times_ms


def list_overridden_entries(trail: AuditTrail, merged_ids: Container[str] = ()) -> list[AuditEntry]:
    """Return the changes whose value an *earlier* change of a later epoch has replaced.

    A log that was rolled back to before a restore goes on in its old epoch, and the later epoch has priority. The
    commands of `merged_ids` have a later epoch only through a merge, in which the later change has won.
    """
    last_entries: dict[Field, AuditEntry] = {}
    overridden: dict[Field, AuditEntry] = {}
    for entry in (each for each in trail if each.command_id not in merged_ids):
        for field in compute_write_times([entry]):
            previous = overridden.pop(field, None) or last_entries.get(field)
            if previous is not None and previous.epoch < entry.epoch and previous.time_ms > entry.time_ms:
                overridden[field] = previous
            last_entries[field] = entry
    return sorted(set(overridden.values()), key=lambda entry: entry.key)


def merge_fork(
    copy: Settings, current: Settings, fork: tuple[int, int], recorded: RecordedChanges = NO_RECORDS
) -> Settings:
    """Return `copy` with the changes of both. `current` has all stores, and `fork` is the result of `find_fork`."""
    entries = list_missing_entries(copy.audit_trail, current.audit_trail, fork)
    own_entries = list_missing_entries(current.audit_trail, copy.audit_trail, fork)
    epoch, count = current.version.epoch, current.last_change.number
    times_ms = compute_write_times(entries, recorded), compute_write_times(own_entries, recorded)
    fields = list(_select_newer_fields(copy, current, *times_ms))
    copy, combined_fields = _combine_parts(copy, current, times_ms)
    fields += combined_fields
    new_writes: dict[str, dict[str, int]] = {}
    for group, key in fields if entries else ():
        new_writes.setdefault(group, {})[key] = epoch
    combined = combine_settings(
        replace(copy, change_counts={0: 0}, contiguous_counts={}, write_epochs=new_writes),
        replace(current, change_counts={0: 1}, contiguous_counts={}, write_epochs={}),
    )
    entries = [replace(entry, epoch=epoch, number=number) for number, entry in enumerate(entries, count + 1)]
    outcomes, receipts = current.change_outcomes.copy(), current.change_receipts.copy()
    for entry in entries:
        if receipt := copy.change_receipts.get(entry.command_id):
            outcomes[entry.command_id] = copy.change_outcomes[entry.command_id]
            receipts[entry.command_id] = replace(receipt, epoch=epoch, number=entry.number)
    outcomes = dict(list(outcomes.items())[-RETAINED_OUTCOME_COUNT:])
    token_source = copy if "admin_token" in new_writes else current
    token_source = max(token_source, copy, current, key=lambda each: each.admin_token_epoch)
    return replace(
        combined,
        change_counts=current.change_counts | ({epoch: count + len(entries)} if entries else {}),
        contiguous_counts=current.contiguous_counts,
        write_epochs={
            group: current.write_epochs.get(group, {}) | new_writes.get(group, {})
            for group in current.write_epochs | new_writes
        },
        change_outcomes=outcomes,
        change_receipts={key: receipt for key, receipt in receipts.items() if key in outcomes},
        audit_trail=tuple(entries),
        admin_token_hash=token_source.admin_token_hash,
        admin_token_epoch=token_source.admin_token_epoch,
        store_count=current.store_count,
        offer_ids=list(dict.fromkeys([*copy.offer_ids, *current.offer_ids])),
        accounts=list(_restore_ledgers(combined.accounts, copy, current)),
        users={
            name: replace(record, position=(epoch, count + len(entries)))
            for name, record in copy.users.items()
            if name in new_writes.get("user", ())
        },
    )


def _combine_parts(copy: Settings, current: Settings, times_ms: _WriteTimes) -> tuple[Settings, list[tuple[str, str]]]:
    """Return `copy` with the values that both histories have a part in, and the fields of those values."""
    accounts, own_accounts, fields = [], {each.store_id: each for each in current.accounts}, []
    for account in copy.accounts:
        key, own = account.store_id, own_accounts.get(account.store_id, account)
        if account.profile != own.profile and all(("profile", key) in each for each in times_ms):
            profiles = account.profile or EMPTY_PROFILE, own.profile or EMPTY_PROFILE
            profile = _combine_struct(profiles, "profile", key, times_ms)
            account = replace(account, profile=None if profile == EMPTY_PROFILE else profile)
            fields.append(("profile", key))
        if tokens := _combine_tokens((account, own), times_ms):
            account = replace(account, token_hash=tokens[0], previous_token_hash=tokens[1])
            fields.append(("token", key))
        accounts.append(account)
    budget, group = copy.default_budget, "default_budget"
    if budget and current.default_budget and all((group, CHAIN_ID) in each for each in times_ms):
        budget = _combine_struct((budget, current.default_budget), group, CHAIN_ID, times_ms)
        fields.append((group, CHAIN_ID))
    return replace(copy, accounts=accounts, default_budget=budget), fields


def _combine_struct(values: tuple[StructT, StructT], group: str, key: str, times_ms: _WriteTimes) -> StructT:
    def select_part(name: str) -> object:
        positions = [(each.get((f"{group}.{name}", key), -1), each[group, key]) for each in times_ms]
        return getattr(values[positions[1] >= positions[0]], name)

    return replace(values[0], **{name: select_part(name) for name in values[0].__struct_fields__})


def _combine_tokens(accounts: tuple[Account, Account], times_ms: _WriteTimes) -> tuple[bytes, bytes] | None:
    """A rotation that is the last write overlaps with the token that the other history has given the store."""
    key = accounts[0].store_id
    for index, (newer, older) in enumerate((accounts, accounts[::-1])):
        older_ms = max(times_ms[1 - index].get((group, key), -1) for group in ("token", "rotation"))
        is_rotated = times_ms[index].get(("token", key), -1) < older_ms < times_ms[index].get(("rotation", key), -1)
        if is_rotated and newer.token_hash and newer.previous_token_hash and older.token_hash:
            return newer.token_hash, older.previous_token_hash or older.token_hash
    return None


def _restore_ledgers(accounts: Iterable[Account], copy: Settings, current: Settings) -> Iterator[Account]:
    """Yield the accounts with the ledgers of `copy`. Omit those that it lacks, unless their settings change."""
    sources, own_accounts = ({each.store_id: each for each in side.accounts} for side in (copy, current))
    for account in accounts:
        if (source := sources.get(account.store_id)) is not None:
            yield replace(source, **dict(zip(SETTING_NAMES, get_store_settings(account), strict=True)))
        elif account != own_accounts[account.store_id]:
            yield account


def _select_newer_fields(
    copy: Settings, current: Settings, times_ms: dict[Field, int], own_times_ms: dict[Field, int]
) -> Iterator[tuple[str, str]]:
    """Yield the fields for which `copy` has the later value. A rotation does not apply to a revoked store."""
    revoked_ids = {each.store_id for side in (copy, current) for each in side.accounts if each.token_hash is None}
    for group, key in _list_differing_fields(copy, current):
        groups = [group, "rotation"] if group == "token" and key not in revoked_ids else [group]
        time_ms, own_time_ms = (
            [max(side.get((name, each), -1) for name in groups) for each in (key, None)]
            for side in (times_ms, own_times_ms)
        )
        if time_ms > own_time_ms:
            yield group, key


def _list_differing_fields(copy: Settings, current: Settings) -> Iterator[tuple[str, str]]:
    """The groups with few IDs are not compared."""
    offers, own_offers = ({offer.offer_id: offer for offer in side.catalogue.offers} for side in (copy, current))
    yield from (("listing", offer_id) for offer_id in sorted(offers.keys() ^ own_offers.keys()))
    accounts, own_accounts = ({each.store_id: each for each in side.accounts} for side in (copy, current))
    yield from _compare_fields(offers, own_offers, [(name, (name,)) for name in _OFFER_GROUPS])
    yield from _compare_fields(accounts, own_accounts, list(_STORE_FIELDS.items()))
    yield from (("gateway", name) for name in copy.gateways | current.gateways)
    yield from (("user", name) for name in copy.users)
    yield from ((group, CHAIN_ID) for group in sorted({"campaign", "level_lifts", *_GROUPS_BY_SETTING.values()}))


def _compare_fields(
    items: Mapping[str, object], others: Mapping[str, object], groups: Sequence[tuple[str, Sequence[str]]]
) -> Iterator[tuple[str, str]]:
    for key, item in items.items():
        if (other := others.get(key, item)) != item:
            yield from (
                (group, key)
                for group, names in groups
                if any(getattr(item, name) != getattr(other, name) for name in names)
            )


def _list_written_fields(action: str, difference: Difference) -> Iterator[Field]:
    """A `request` had no effect in its own history, but states a value that the other one may have changed."""
    key, names = difference.id, {**(difference.old or {}), **(difference.new or {})}
    match difference.kind:
        case "offer":
            is_edit = difference.old is not None and difference.new is not None
            yield from ((name, key) for name in (names if is_edit else ("listing", *_OFFER_GROUPS)))
        case "store":
            for name in names if difference.old is not None else _GROUPS_BY_STORE_FIELD:
                if name == "is_holdout":
                    yield "holdout", CHAIN_ID
                elif group := _GROUPS_BY_STORE_FIELD.get(name):
                    yield "rotation" if action in _ROTATION_ACTIONS else group, key
            old, new = ((side or {}).get("profile") or {} for side in (difference.old, difference.new))
            parts = (
                name for name in StoreProfile.__struct_fields__ if (old.get(name) or None) != (new.get(name) or None)
            )
            yield from ((f"profile.{name}", key) for name in parts)
        case "campaign":
            yield from (
                ("level_lifts" if name == "level_lifts" else "campaign", CHAIN_ID)
                for name in names
                if name != "utc_offsets_s"
            )
        case "setting" if key in _GROUPS_BY_SETTING:
            yield _GROUPS_BY_SETTING[key], CHAIN_ID
            yield from ((f"{key}.{name}", CHAIN_ID) for name in names if key == "default_budget")
        case "gateway" | "user":
            yield difference.kind, key
        case "request" if action == "update_offers":
            groups = [name for name in ("is_paused", "value") if names.get(name) is not None]
            yield from ((group, offer_id) for group in groups for offer_id in names["offer_ids"])
        case "request" if action == "retire_offers":
            yield from (("listing", offer_id) for offer_id in names["offer_ids"])
        case "request" if action in ("set_store_token", "set_excluded"):
            yield "token" if action == "set_store_token" else "exclusion", names["store_id"]
        case "request" if action in ("remove_user", "set_gateway"):
            yield "user" if action == "remove_user" else "gateway", names["name"]
