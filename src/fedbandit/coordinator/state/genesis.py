"""The first state of an epoch: for a new chain, or from a backup."""

from collections.abc import Mapping, Sequence

from fedbandit.coordinator.operator_changes.change_api import check_new_change, check_store_count
from fedbandit.coordinator.operator_changes.changes import (
    Enrolment,
    SetCampaign,
    SetLevelLifts,
    UpsertOffers,
    UpsertStores,
)
from fedbandit.coordinator.operator_changes.operator_commands import apply_change
from fedbandit.coordinator.restore.epochs import begin_epoch
from fedbandit.coordinator.results.records import Results
from fedbandit.coordinator.state.coordinator_state import CoordinatorState, Recovery
from fedbandit.coordinator.state.logged_time import LoggedTime, to_milliseconds
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.store_profile import StoreProfile, compute_utc_offsets
from fedbandit.protocol.view import ViewVersion
from fedbandit.replication.log import Snapshot
from fedbandit.replication.state_machine import FORMAT_VERSION, ReplicatedState, encode_genesis

FIRST_EPOCH = 1


def create_state(
    *,
    time_s: float,
    admin_token_hash: bytes,
    upload_interval_s: float,
    catalogue: Catalogue,
    enrolments: Sequence[Enrolment],
    profiles: Mapping[str, StoreProfile] | None = None,
) -> CoordinatorState:
    state = CoordinatorState(
        version=ViewVersion(FIRST_EPOCH, 0),
        created_ms=to_milliseconds(time_s),
        upload_interval_ms=to_milliseconds(upload_interval_s),
        admin_token_hash=admin_token_hash,
        logged_time=LoggedTime(to_milliseconds(time_s)),
        keeps_store_history=True,
        results=Results(until_ms=to_milliseconds(time_s)),
        log_format_version=FORMAT_VERSION,
        cluster_version=FORMAT_VERSION,
    )
    apply_change(state, SetCampaign(catalogue.campaign_start_s, catalogue.campaign_end_s, catalogue.limits_offers))
    check_store_count(len(enrolments))
    offsets_s = compute_utc_offsets((each.time_zone for each in (profiles or {}).values()), time_s)
    apply_change(state, UpsertStores(tuple(enrolments), dict(profiles or {}), offsets_s))
    if catalogue.level_lifts:
        apply_change(state, SetLevelLifts(catalogue.level_lifts))
    check_new_change(state, UpsertOffers(catalogue.offers))
    apply_change(state, UpsertOffers(catalogue.offers))
    return state


def start_epoch(state: CoordinatorState, *, unix_time_s: float) -> Recovery:
    """Turn a backup's state into the genesis of a new epoch.

    The epoch is at least `unix_time_s`, so that two restores of one backup do not share an epoch.
    """
    state.log_format_version = state.cluster_version
    recovery = begin_epoch(state, max(state.version.epoch + 1, int(unix_time_s)))
    state.logged_time = state.logged_time.restart_at(state.time_ms)
    return recovery


def decode_state(snapshot_state: bytes) -> CoordinatorState:
    """Decode a genesis, a snapshot or a backup, or raise `ProtocolError`."""
    replicated = ReplicatedState(CoordinatorMachine())
    replicated.restore_snapshot(Snapshot(0, snapshot_state))
    return replicated.machine.state


def encode_state(state: CoordinatorState) -> bytes:
    return encode_genesis(CoordinatorMachine(state))
