"""The entries of the audit trail as the pages show them. The exports keep the names of the admin API."""

import re
from typing import Any

from msgspec.structs import replace

from fedbandit.coordinator.audit import reports
from fedbandit.coordinator.audit.differences import Difference
from fedbandit.coordinator.console.offer_texts import format_date, format_exact_duration

_DATE_FIELD = re.compile(r"(local_|campaign_)?(start|end)_s")
_ACTION_TITLES = {
    "upsert_offers": "add or edit offers",
    "update_offers": "pause, resume or revalue",
    "upsert_stores": "add or edit stores",
}


def describe_action(action: str) -> str:
    return _ACTION_TITLES.get(action, action.replace("_", " "))


def describe_difference(difference: Difference) -> str:
    if difference.kind not in ("offer", "campaign"):
        return reports.describe_difference(difference)
    old, new = difference.old, difference.new
    if old is not None and new is not None and new.keys() == {"is_paused"}:
        return f"offer {difference.id} {'paused' if new['is_paused'] else 'resumed'}"
    text = reports.describe_difference(replace(difference, old=_convert_fields(old), new=_convert_fields(new)))
    return text.replace(f"{difference.id} removed:", f"{difference.id} retired:", 1) if new is None else text


def _convert_fields(fields: dict[str, Any] | None) -> dict[str, Any] | None:
    """Show dates and durations as the forms do. A date that becomes local changes two fields, of which one is set."""
    if fields is None:
        return None
    converted: dict[str, Any] = {}
    for name, value in fields.items():
        if match := _DATE_FIELD.fullmatch(name):
            times_s = (None, value) if match[1] == "local_" else (value, None)
            converted[match[2]] = format_date(*times_s, is_end=match[2] == "end") or converted.get(match[2])
        else:
            is_duration = name.endswith("_s") and isinstance(value, int | float)
            converted[name] = format_exact_duration(value) if is_duration else value
    return converted
