"""Enrols stores, replaces their tokens and writes their store.toml files.

Invariant: a store.toml is created only for a token that the cluster holds, from the operator's records. Repeating an
interrupted command therefore completes it. Writers hold a lock on the stores directory and read the tokens under it, so
the last writer has the newest ones. No change to the cluster waits for that lock.
"""

import functools
import time
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from fedbandit.admin.change_parts import slice_enrolments, split_change
from fedbandit.admin.deployment_directory import lock_directory
from fedbandit.admin.enrolment import (
    build_store_config,
    get_store_config_path,
    write_store_files,
)
from fedbandit.admin.session import AdminSession
from fedbandit.admin.store_budgets import BudgetFields, get_coordinator_budget, has_same_budget, plan_budget
from fedbandit.admin.store_settings import keep_own_settings
from fedbandit.coordinator.admin.schema import ChainStatus, StoreRecord
from fedbandit.coordinator.operator_changes.change_api import check_store_count, check_tag_count
from fedbandit.coordinator.operator_changes.changes import (
    ConfirmNewStores,
    Enrolment,
    RevokePreviousTokens,
    RotateStoreTokens,
    SetStoreToken,
    UpsertStores,
)
from fedbandit.coordinator.state.accounts import Budget
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.files import has_file
from fedbandit.protocol.limits import MAX_CHAIN_TAG_COUNT, MAX_SEGMENT_COUNT
from fedbandit.protocol.store_config import PrivacyConfig, StoreConfig
from fedbandit.protocol.store_profile import StoreProfile, compute_utc_offsets
from fedbandit.server.http import generate_token, hash_token
from fedbandit.spreadsheets.respelling import check_respelled_ids
from fedbandit.spreadsheets.text_cells import split_identifiers


@dataclass(frozen=True)
class StoreImport:
    """The difference between a CSV file and the enrolled stores."""

    added: dict[str, str]
    """Segment by store ID."""
    moved: dict[str, tuple[str, str]]
    """(Old segment, new segment) by store ID."""
    unchanged_count: int
    absent_ids: list[str]
    """Enrolled, but not in the file. An import leaves them as they are."""
    profiles: dict[str, StoreProfile] = field(default_factory=dict)
    """By store ID, the time zones and tags that change."""

    @property
    def updated_ids(self) -> list[str]:
        """The stores that keep their segment, but not their profile."""
        return [each for each in self.profiles if each not in self.added and each not in self.moved]


@dataclass(frozen=True, kw_only=True)
class ConfigEdits:
    """What the operator's command changes in the files."""

    resets_privacy_mode: bool = False
    """Whether the recorded `aggregator_key` replaces the file's."""
    budget_fields: BudgetFields = ()
    urls: tuple[str, ...] = ()


NO_EDITS = ConfigEdits()


@dataclass
class WriteReport:
    file_count: int = 0
    unknown_ids: list[str] = field(default_factory=list)
    """The stores whose token the operator's records lack."""
    differing_budgets: dict[str, PrivacyConfig] = field(default_factory=dict)
    """By store ID, for the files whose budget is not the coordinator's."""
    unconfirmed_count: int = 0
    """The stores that may have lost their grants in a restore."""


def plan_import(
    segments: Mapping[str, str], enrolled: Sequence[StoreRecord], profiles: Mapping[str, StoreProfile] | None = None
) -> StoreImport:
    old_segments = {record.store_id: record.segment for record in enrolled}
    added = {store_id: segment for store_id, segment in segments.items() if store_id not in old_segments}
    moved = {
        store_id: (old_segments[store_id], segment)
        for store_id, segment in segments.items()
        if old_segments.get(store_id, segment) != segment
    }
    absent_ids = [store_id for store_id in old_segments if store_id not in segments]
    check_respelled_ids("store_id", added, absent_ids)
    profiles = dict(profiles or {})
    plan = StoreImport(added, moved, len(segments) - len(added | moved | profiles), absent_ids, profiles)
    if added:
        check_store_count(len(old_segments) + len(added))  # The cluster sees a large import only part by part.
    _check_parts(plan, segments, enrolled)
    return plan


def list_profiles(enrolled: Sequence[StoreRecord]) -> dict[str, StoreProfile]:
    return {record.store_id: StoreProfile(record.time_zone, split_identifiers(record.tags)) for record in enrolled}


def _list_moves(plan: StoreImport) -> list[tuple[str, str, str]]:
    """Return (old segment, new segment, store ID), in an order that empties one segment after the other."""
    return sorted((old, new, store_id) for store_id, (old, new) in plan.moved.items())


def _check_parts(plan: StoreImport, segments: Mapping[str, str], enrolled: Sequence[StoreRecord]) -> None:
    """The cluster checks the chain's limits after each part, and so would refuse an import only midway."""
    old_segments = {record.store_id: record.segment for record in enrolled}
    old_tag_counts = {key: len(each.tags) for key, each in list_profiles(enrolled).items()} if plan.profiles else {}
    store_ids = [*(store_id for _, _, store_id in _list_moves(plan)), *plan.added, *plan.updated_ids]
    store_counts, tag_count = Counter(old_segments.values()), sum(old_tag_counts.values())
    segment_counts, tag_counts = [], []
    for part in map(store_ids.__getitem__, slice_enrolments(store_ids, plan.profiles)):
        store_counts.subtract(old_segments[each] for each in part if each in old_segments)
        store_counts.update(segments[each] for each in part)
        segment_counts.append(len(+store_counts))
        changed_ids = filter(plan.profiles.__contains__, part)
        tag_count += sum(len(plan.profiles[each].tags) - old_tag_counts.get(each, 0) for each in changed_ids)
        tag_counts.append(tag_count)
    if segment_counts[-1] > MAX_SEGMENT_COUNT:
        raise InputError(f"the change would make {segment_counts[-1]} segments, and the limit is {MAX_SEGMENT_COUNT}")
    if max(segment_counts) > MAX_SEGMENT_COUNT:
        raise InputError(
            f"the import is applied in parts, between which {max(segment_counts)} old and new segments would have "
            f"stores, and the limit is {MAX_SEGMENT_COUNT}; first move these stores to one segment"
        )
    check_tag_count(tag_counts[-1])
    if max(tag_counts) > MAX_CHAIN_TAG_COUNT:
        raise InputError(
            f"the import is applied in parts, between which all stores would have {max(tag_counts):,} tags, and the "
            f"limit is {MAX_CHAIN_TAG_COUNT:,}; first import the stores that lose tags"
        )


def prepare_import(
    session: AdminSession, plan: StoreImport, segments: Mapping[str, str], budget: Budget, *, is_dry_run: bool
) -> UpsertStores | None:
    """Record the new stores' tokens and return the change, or None if nothing is to be applied."""
    privacy = session.client.config.privacy
    tokens = {store_id: generate_token() for store_id in plan.added}
    enrolments = [Enrolment(store_id, segment, None, None) for _, segment, store_id in _list_moves(plan)]
    enrolments += [
        Enrolment(store_id, plan.added[store_id], hash_token(token), budget.period_limit, budget.renewal_ms)
        for store_id, token in tokens.items()
    ]
    enrolments += [Enrolment(store_id, segments[store_id], None, None) for store_id in plan.updated_ids]
    offsets_s = compute_utc_offsets((profile.time_zone for profile in plan.profiles.values()), time.time())
    change = UpsertStores(tuple(enrolments), plan.profiles, offsets_s)
    if is_dry_run:
        for part in split_change(change):
            session.preview_change(part)
    elif enrolments:
        session.tokens.add_tokens(tokens.items(), privacy, "enrolment")
        return change
    return None


def _confirm_new_stores(session: AdminSession, stores: Sequence[StoreRecord]) -> int:
    """After a restore, let the stores share that this operator has enrolled, and that have never had a file.

    Return how many of the others stay unconfirmed.
    """
    unconfirmed = [store for store in stores if store.is_unconfirmed]
    hashes, unwritten = _get_token_hashes(unconfirmed), session.tokens.list_unwritten_tokens("enrolment")
    new_ids = tuple(
        store_id
        for store_id, issued in session.tokens.list_tokens(hashes).items()
        if all(each.token in unwritten for each in issued)
        and any(hash_token(each.token) == hashes[store_id] for each in issued)
    )
    if new_ids:
        session.apply_change(ConfirmNewStores(new_ids))
    return len(unconfirmed) - len(new_ids)


def rotate_token(session: AdminSession, store_id: str) -> Path:
    """Replace the store's token, revoked or not, and return the path of its new store.toml."""
    session.client.get_store(store_id)
    session.apply_change(SetStoreToken(store_id, _issue_tokens(session, [store_id])[store_id]))
    if write_configs(session, [session.client.get_store(store_id)]).unknown_ids:
        raise InputError(f"another machine has replaced the token of store {store_id!r} since, so no file was written")
    return get_store_config_path(session.stores_directory, store_id)


def rotate_all_tokens(session: AdminSession) -> int:
    """Begin a rotation, or complete its interrupted start, and return 0.

    If one is under way, return the number of stores on their old token instead.
    """
    waiting_count, has_issued_tokens = 0, False

    def is_under_way(status: ChainStatus) -> bool:
        nonlocal waiting_count
        waiting_count = status.stores.counts_by_condition["previous-token"]
        return waiting_count > 0

    def plan_rotation(status: ChainStatus) -> RotateStoreTokens | None:
        nonlocal has_issued_tokens
        records = session.client.get_stores()
        store_ids = _list_unrotated_ids(session, records) if is_under_way(status) else list(_get_token_hashes(records))
        has_issued_tokens = bool(store_ids) or not waiting_count
        return RotateStoreTokens(_issue_tokens(session, store_ids)) if has_issued_tokens else None

    # For a restore, which does not know that the last rotation ended.
    session.run_transaction(lambda status: None if is_under_way(status) else RevokePreviousTokens())
    session.run_transaction(plan_rotation)
    return 0 if has_issued_tokens else waiting_count


def finish_rotation(session: AdminSession, *, is_forced: bool) -> int:
    """Revoke every old token, and return the number of stores that still used theirs."""

    def plan_parts(status: ChainStatus) -> RevokePreviousTokens | None:
        if not status.stores.counts_by_condition["previous-token"]:
            return None
        records = session.client.get_stores(condition="previous-token")
        cut_off_ids.update(store_ids := tuple(record.store_id for record in records))
        return RevokePreviousTokens(store_ids)

    def plan_end(status: ChainStatus) -> RevokePreviousTokens:
        if (waiting_count := status.stores.counts_by_condition["previous-token"]) and not is_forced:
            raise InputError(
                f"{waiting_count:,} stores have not used their new token, and would receive no more recalls; "
                "`fedbandit stores list --condition previous-token` names them, and --force cuts them off"
            )
        return RevokePreviousTokens()  # Recorded for all stores, so that a restore does not revive an old token.

    cut_off_ids: set[str] = set()
    if is_forced:
        session.run_transaction(plan_parts)
    return session.run_transaction(plan_end).updated_count + len(cut_off_ids)


def _list_unrotated_ids(session: AdminSession, stores: Sequence[StoreRecord]) -> list[str]:
    """Return the stores that a rotation in parts has not reached: neither the cluster nor a file has their token."""
    hashes = _get_token_hashes([store for store in stores if not store.has_previous_token])
    unwritten = session.tokens.list_unwritten_tokens("rotation")
    return [
        store_id
        for store_id, issued in session.tokens.list_tokens(hashes).items()
        if issued[-1].token in unwritten and hash_token(issued[-1].token) != hashes[store_id]
    ]


def _issue_tokens(session: AdminSession, store_ids: Sequence[str]) -> dict[str, bytes]:
    """Record a new token for each store, with the budget that it was last issued. Return the tokens' hashes."""
    issued_privacy = {
        store_id: issued[-1].privacy for store_id, issued in session.tokens.list_tokens(store_ids).items()
    }
    tokens, tokens_by_privacy = {store_id: generate_token() for store_id in store_ids}, defaultdict(list)
    for store_id, token in tokens.items():
        tokens_by_privacy[issued_privacy.get(store_id, session.client.config.privacy)].append((store_id, token))
    for privacy, pairs in tokens_by_privacy.items():
        session.tokens.add_tokens(pairs, privacy, "rotation")
    return {store_id: hash_token(token) for store_id, token in tokens.items()}


def list_masking_ids(session: AdminSession, stores: Sequence[StoreRecord]) -> set[str]:
    """Return those of `stores` whose recorded mode is distributed privacy."""
    tokens_by_store = session.tokens.list_tokens(store.store_id for store in stores)
    return {store_id for store_id, issued in tokens_by_store.items() if issued[-1].privacy.aggregator_key}


def set_aggregator_key(session: AdminSession, stores: Sequence[StoreRecord], aggregator_key: str | None) -> None:
    """Record the privacy mode of `stores`, revoked or not, and write it to their files. Tokens and budgets stay."""
    tokens_by_privacy = defaultdict(list)
    for store_id, issued_tokens in session.tokens.list_tokens(store.store_id for store in stores).items():
        for issued in issued_tokens:
            if issued.privacy.aggregator_key != aggregator_key:
                tokens_by_privacy[issued.privacy].append((store_id, issued.token))
    for privacy, tokens in tokens_by_privacy.items():
        session.tokens.add_tokens(tokens, replace(privacy, aggregator_key=aggregator_key))
    write_configs(session, stores, ConfigEdits(resets_privacy_mode=True))


def list_ids_without_file(session: AdminSession, store_ids: Collection[str]) -> set[str]:
    """Return the stores whose store.toml is missing or lacks their newest token, as after a restore has lost them."""
    tokens_by_store = session.tokens.list_tokens(store_ids)

    def has_current_file(store_id: str) -> bool:
        if not _has_config_file(session, store_id):
            return False
        issued, path = tokens_by_store.get(store_id, []), get_store_config_path(session.stores_directory, store_id)
        return len(issued) < 2 or issued[-1].token.encode() in path.read_bytes()

    return {store_id for store_id in store_ids if not has_current_file(store_id)}


def _has_config_file(session: AdminSession, store_id: str) -> bool:
    """An empty file is what an interrupted write leaves."""
    path = get_store_config_path(session.stores_directory, store_id)
    return has_file(path) and path.stat().st_size > 0


def write_configs(session: AdminSession, stores: Sequence[StoreRecord], edits: ConfigEdits = NO_EDITS) -> WriteReport:
    """Write store.toml for each store that is not revoked, keeping the settings that were edited in it.

    A revoked store's file also gets `edits`, because a later token keeps the settings of the file.
    """
    previous_limits = {store.store_id: get_coordinator_budget(store) for store in stores}
    unconfirmed_count = _confirm_new_stores(session, stores)
    session.stores_directory.mkdir(exist_ok=True)
    with lock_directory(session.stores_directory):
        current = session.client.get_stores(store_id=stores[0].store_id if len(stores) == 1 else None)
        selected = [store for store in current if store.store_id in previous_limits]
        report = _write_configs(session, selected, previous_limits, edits)
    report.unconfirmed_count = unconfirmed_count
    return report


def _write_configs(
    session: AdminSession,
    stores: Sequence[StoreRecord],
    previous_limits: Mapping[str, PrivacyConfig],
    edits: ConfigEdits,
) -> WriteReport:
    admin, report = session.client.config, WriteReport()
    tokens_by_store = session.tokens.list_tokens(store.store_id for store in stores)
    chain_catalogue, status = session.client.get_catalogue(), session.client.get_status()

    @functools.cache
    def build_catalogue(segment: str, is_holdout: bool) -> Catalogue:
        catalogue = chain_catalogue.limit_to_store(segment, status.holdout_offer_ids if is_holdout else None)
        return catalogue.limit_to_existing_system() if is_holdout and status.holdout_uses_existing_system else catalogue

    plain_configs: list[StoreConfig] = []
    edited_configs: list[StoreConfig] = []
    tokens_by_privacy: dict[PrivacyConfig, list[tuple[str, str]]] = defaultdict(list)
    for store in stores:
        store_id, is_revoked, tokens = store.store_id, store.token_hash is None, tokens_by_store.get(store.store_id, [])
        if is_revoked and (edits == NO_EDITS or not tokens):
            continue
        issued = next((each for each in tokens[::-1] if store.token_hash in (None, hash_token(each.token).hex())), None)
        if issued is None:
            report.unknown_ids.append(store_id)
            continue
        catalogue = build_catalogue(store.segment, store.is_holdout)
        plain = build_store_config(admin, store_id, issued.token, catalogue, store.time_zone)
        path, limit = get_store_config_path(session.stores_directory, store_id), get_coordinator_budget(store)
        config = keep_own_settings(replace(plain, privacy=issued.privacy), path, admin.public_names)
        recorded, written = plan_budget(
            recorded=issued.privacy,
            written=config.privacy,
            previous_limit=previous_limits[store_id],
            limit=limit,
            requested=edits.budget_fields,
        )
        if recorded != issued.privacy:
            tokens_by_privacy[recorded] += [(store_id, each.token) for each in tokens]
        if is_revoked and not _has_config_file(session, store_id):
            continue
        if edits.resets_privacy_mode:
            written = replace(written, aggregator_key=recorded.aggregator_key)
        config = replace(config, privacy=written, replica_urls=edits.urls or config.replica_urls)
        (plain_configs if config == replace(plain, privacy=recorded) else edited_configs).append(config)
        report.file_count += 1
        if not is_revoked and not has_same_budget(written, limit):
            report.differing_budgets[store_id] = written
    session.tokens.mark_as_written(config.token for config in (*plain_configs, *edited_configs))
    write_store_files(session.stores_directory, plain_configs)
    write_store_files(session.stores_directory, edited_configs, is_atomic=True)
    for privacy, pairs in tokens_by_privacy.items():  # Earlier, a crash would make the old values look edited.
        session.tokens.add_tokens(pairs, privacy)
    return report


def _get_token_hashes(stores: Sequence[StoreRecord]) -> dict[str, bytes]:
    return {store.store_id: bytes.fromhex(store.token_hash) for store in stores if store.token_hash is not None}
