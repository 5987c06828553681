"""The entries of the audit trail as the pages show them. The exports keep the names of the admin API."""

from fedbandit.coordinator.audit import reports
from fedbandit.coordinator.audit.differences import Difference

_ACTION_TITLES = {
    "upsert_offers": "add or edit offers",
    "update_offers": "pause, resume or revalue",
    "upsert_stores": "add or edit stores",
}


def describe_action(action: str) -> str:
    return _ACTION_TITLES.get(action, action.replace("_", " "))


def describe_difference(difference: Difference) -> str:
    old, new = difference.old, difference.new
    if difference.kind == "offer" and old is not None:
        if new is None:
            return reports.describe_difference(difference).replace(
                f"{difference.id} removed:", f"{difference.id} retired:", 1
            )
        if new.keys() == {"is_paused"}:
            return f"offer {difference.id} {'paused' if new['is_paused'] else 'resumed'}"
    return reports.describe_difference(difference)
