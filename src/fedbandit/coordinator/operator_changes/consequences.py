"""What a valid change would do that its author may not expect. Every interface and dry run shows this one list.

Invariant: a change with a consequence that needs confirmation is not logged without one, and a recall needs none. The
list is computed before logging, so it has no effect on how a log replays.
"""

import hashlib
from collections.abc import Callable, Iterable, Sequence

import msgspec
from msgspec.structs import replace

from fedbandit.coordinator.caps.consequences import list_cap_consequences
from fedbandit.coordinator.holdout.consequences import list_holdout_consequences
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.address_consequences import list_address_consequences
from fedbandit.coordinator.operator_changes.changes import Change, Consequence
from fedbandit.coordinator.operator_changes.offer_consequences import list_offer_consequences
from fedbandit.coordinator.operator_changes.operator_commands import plan_change
from fedbandit.coordinator.operator_changes.store_consequences import list_store_consequences
from fedbandit.coordinator.restore.deferred_recalls import list_rollback_consequences
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.errors import InputError

ConsequenceCheck = Callable[[CoordinatorState, Change, Catalogue], Iterable[Consequence]]
"""Gets every change, with the state before it and the catalogue after it. A message does not name the present time."""
Confirmation = bool | str
"""True confirms any consequences, and a result of `compute_consequence_digest` only those that it was computed from."""

_CHECKS: list[ConsequenceCheck] = [
    list_offer_consequences,
    list_store_consequences,
    list_holdout_consequences,
    list_cap_consequences,
    list_address_consequences,
    list_rollback_consequences,
]
_CATALOGUE_CHANGES = (changes.UpsertOffers, changes.UpdateOffers, changes.RetireOffers, changes.SetCampaign)


class UnconfirmedChangeError(InputError):
    def __init__(self, consequences: Sequence[Consequence]) -> None:
        lines = [f"- {each.message}" for each in consequences]
        advice = "To apply it anyway, add --confirm, or is_confirmed in the API."
        super().__init__("\n".join(["nothing was changed, because the change needs confirmation:", *lines, advice]))
        self.consequences = consequences


def list_consequences(state: CoordinatorState, change: Change) -> list[Consequence]:
    """Call it after `check_new_change`. A change that `plan_change` refuses has none."""
    try:
        planned = plan_change(state, change).catalogue if isinstance(change, _CATALOGUE_CHANGES) else None
    except InputError:
        return []
    consequences = [each for check in _CHECKS for each in check(state, change, planned or state.catalogue)]
    if changes.is_recall(change):
        return [replace(each, needs_confirmation=False) for each in consequences]
    return sorted(consequences, key=lambda each: not each.needs_confirmation)


def compute_consequence_digest(consequences: Iterable[Consequence]) -> str:
    """Return the digest of those that need confirmation, or an empty string without any."""
    messages = [each.message for each in consequences if each.needs_confirmation]
    return hashlib.sha256(msgspec.json.encode(messages)).hexdigest()[:32] if messages else ""


def check_consequences(consequences: Sequence[Consequence], confirmation: Confirmation) -> None:
    if confirmation is not True and compute_consequence_digest(consequences) not in ("", confirmation):
        raise UnconfirmedChangeError(consequences)
