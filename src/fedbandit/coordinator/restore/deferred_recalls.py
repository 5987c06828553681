"""Recalls that are made while the replicas know that their log was rolled back, and therefore serve no store.

Invariant: such a recall is never reported as confirmed, and is in effect in the next epoch. The replicas log it if they
can, for the pages and the API. The command line also records it as deferred, and a restore applies those records last.
"""

from collections.abc import Iterable, Iterator

from fedbandit.coordinator.audit.differences import decode_difference, split_lines
from fedbandit.coordinator.audit.trail import AuditEntry
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.restore.change_record import ChangeRecord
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


def convert_overridden_recalls(entries: Iterable[AuditEntry]) -> Iterator[ChangeRecord]:
    """Yield a deferred record for each pause or retirement on the pages, which name one offer and leave no record."""
    for entry in entries:
        if entry.interface != "page" or entry.difference_count != 1 or not (lines := split_lines(entry)[0]):
            continue
        difference = decode_difference(lines[0])
        fields = difference.new or {}
        offer_ids = tuple(fields.get("offer_ids", [difference.id]))
        change: changes.Change
        if entry.action == "retire_offers":
            change = changes.RetireOffers(offer_ids)
        elif entry.action == "update_offers" and fields.get("is_paused"):
            change = changes.UpdateOffers(offer_ids, is_paused=True)
        else:
            continue
        position = changes.ChangePosition(*entry.key)
        yield ChangeRecord(f"{entry.command_id}-deferred", position, None, False, change, entry.user, is_deferred=True)
