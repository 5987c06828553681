"""Recalls that are made while the replicas know that their log was rolled back, and therefore serve no store.

Invariant: such a recall is never reported as confirmed, and is in effect in the next epoch. The replicas log it if they
can authenticate it, and the command line also records it. A restore applies it last, from the record or else from the
audit trail, and under the same command ID for both, so that no later restore repeats it.
"""

import functools
from collections.abc import Iterator, Sequence

from fedbandit.coordinator.audit.differences import REDACTED, decode_difference, find_deferred_recall, split_lines
from fedbandit.coordinator.audit.trail import AuditEntry, AuditTrail
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.recalls import filter_recall
from fedbandit.coordinator.restore.change_record import ChangeRecord
from fedbandit.coordinator.restore.forks import compute_write_times
from fedbandit.coordinator.serving.witnesses import describe_rollback
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.catalogue import Catalogue

BLOCKLIST_ADVICE = "Until then, only a store's blocklist_path stops an offer there."


def list_rollback_consequences(
    state: CoordinatorState, change: changes.Change, catalogue: Catalogue
) -> Iterator[changes.Consequence]:
    if describe_rollback(state):
        yield changes.Consequence(
            "No store gets this change yet, because the cluster was rolled back and serves none. It takes effect when "
            "an admin runs `fedbandit replicas force-start` or `fedbandit backup restore` on a replica's present "
            f"host. {BLOCKLIST_ADVICE}"
        )


def derive_deferred_id(command_id: str) -> str:
    """Return the command ID under which a restore applies the recall that was logged as `command_id`."""
    return f"{command_id}-deferred"


def list_completed_ids(trail: AuditTrail) -> set[str]:
    """Return the IDs of the deferred records that need no restore, given the `trail` of a later epoch than theirs.

    Before cluster version 6, the log has a recall only if it knew all its IDs, so merging that log completes it.
    """
    logged_ids = (derive_deferred_id(entry.command_id) for entry in trail if find_deferred_recall(entry) is None)
    return {entry.command_id for entry in trail}.union(logged_ids)


def convert_logged_recalls(trail: AuditTrail) -> Iterator[ChangeRecord]:
    """Yield records for the deferred recalls in `trail`, without the IDs that a confirmed change has set later."""
    recalls = {entry: recall for entry in trail if (recall := find_deferred_recall(entry)) is not None}
    write_times_ms = compute_write_times(entry for entry in trail if entry not in recalls) if recalls else {}

    def is_last_write(time_ms: int, group: str, key: str) -> bool:
        return write_times_ms.get((group, key), 0) <= time_ms

    for entry, recall in recalls.items():
        if (change := filter_recall(recall, functools.partial(is_last_write, entry.time_ms))) is not None:
            command_id, position = derive_deferred_id(entry.command_id), changes.ChangePosition(*entry.key)
            yield ChangeRecord(command_id, position, None, False, change, entry.user, is_deferred=True)


def convert_overridden_recalls(entries: Sequence[AuditEntry], trail: AuditTrail) -> Iterator[ChangeRecord]:
    """Yield deferred records for the recalls among `entries`, without the IDs that `trail` has changed later."""
    write_times_ms = compute_write_times(trail) if entries else {}
    for entry in (each for each in entries if find_deferred_recall(each) is None):
        fields = compute_write_times([entry])
        last_fields = sorted(
            (group, key) for group, key in fields if key and write_times_ms[group, key] <= entry.time_ms
        )
        for index, change in enumerate(_list_recalls(entry, last_fields)):
            command_id, position = f"{entry.command_id}-deferred-{index}", changes.ChangePosition(*entry.key)
            yield ChangeRecord(command_id, position, None, False, change, entry.user, is_deferred=True)


def _list_recalls(entry: AuditEntry, fields: Sequence[tuple[str, str]]) -> Iterator[changes.Change]:
    def list_ids(group: str) -> tuple[str, ...]:
        return tuple(key for name, key in fields if name == group)

    values = next((decode_difference(line).new for line in split_lines(entry)[0]), None) or {}
    if entry.action == "retire_offers" and (offer_ids := list_ids("listing")):
        yield changes.RetireOffers(offer_ids)
    elif entry.action == "update_offers" and values.get("is_paused") and (offer_ids := list_ids("is_paused")):
        yield changes.UpdateOffers(offer_ids, is_paused=True)
    elif entry.action == "set_store_token" and values.get("token_hash", REDACTED) is None:
        yield from (changes.SetStoreToken(store_id, None) for store_id in list_ids("token"))
    elif entry.action == "set_excluded" and values.get("is_excluded"):
        yield from (changes.SetExcluded(store_id, is_excluded=True) for store_id in list_ids("exclusion"))
