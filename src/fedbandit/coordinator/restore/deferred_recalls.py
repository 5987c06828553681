"""Recalls that are made while the replicas know that their log was rolled back, and therefore serve no store.

Invariant: such a recall is never reported as confirmed, and is in effect in the next epoch. The replicas log it if they
can, for the pages and the API. The command line also records it as deferred, and a restore applies those records last.
"""

from collections.abc import Iterator, Sequence

from fedbandit.coordinator.audit.differences import REDACTED, decode_difference, split_lines
from fedbandit.coordinator.audit.trail import AuditEntry, AuditTrail
from fedbandit.coordinator.operator_changes import changes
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


def convert_overridden_recalls(entries: Sequence[AuditEntry], trail: AuditTrail) -> Iterator[ChangeRecord]:
    """Yield deferred records for the recalls among `entries`, without the IDs that `trail` has changed later."""
    write_times_ms = compute_write_times(trail) if entries else {}
    for entry in entries:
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
