"""The operator's record of one change, which a restore repeats if its backup lacks the change."""

from typing import NamedTuple

from fedbandit.coordinator.operator_changes.changes import Change, ChangePosition


class ChangeRecord(NamedTuple):
    command_id: str | None
    """None in format 2, which does not record whether a change took effect."""
    position: ChangePosition
    """The one in the receipt. Without `time_ms`, the earliest that the change can have."""
    time_ms: int | None
    is_confirmed: bool
    change: Change
    user: str | None = None
    """None for the admin token."""
    is_deferred: bool = False
    """A recall that no cluster has confirmed, and that the next epoch must apply. See `deferred_recalls`."""

    @property
    def has_receipt(self) -> bool:
        return self.is_confirmed and self.time_ms is not None
