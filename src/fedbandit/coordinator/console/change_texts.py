"""The entries of the audit trail as the pages show them. The exports keep the names of the admin API."""

import os
import re
from collections.abc import Sequence
from datetime import tzinfo
from typing import Any

from msgspec.structs import replace

from fedbandit.coordinator.audit import reports
from fedbandit.coordinator.audit.differences import Difference
from fedbandit.coordinator.console.dates import format_date
from fedbandit.coordinator.console.offer_texts import format_exact_duration

MAX_VALUE_LENGTH = 200
COMMON_PREFIX_LENGTH = 20
"""Of two long texts that start alike, this much is shown before their first difference."""

_DATE_FIELD = re.compile(r"(local_|campaign_)?(start|end)_s")
_ACTION_TITLES = {
    "upsert_offers": "add or edit offers",
    "update_offers": "pause, resume or revalue",
    "upsert_stores": "add or edit stores",
}


def describe_action(action: str) -> str:
    return _ACTION_TITLES.get(action, action.replace("_", " "))


def describe_difference(difference: Difference, time_zones: Sequence[tzinfo]) -> str:
    """Each value is shortened by itself, so that a long one hides no other field."""
    old, new = difference.old, difference.new
    if difference.kind not in ("offer", "campaign"):
        return reports.describe_difference(difference, _shorten_values)
    if old is not None and new is not None and new.keys() == {"is_paused"}:
        return f"offer {difference.id} {'paused' if new['is_paused'] else 'resumed'}"
    converted = replace(difference, old=_convert_fields(old, time_zones), new=_convert_fields(new, time_zones))
    text = reports.describe_difference(converted, _shorten_values)
    return text.replace(f"{difference.id} removed:", f"{difference.id} retired:", 1) if new is None else text


def _shorten_values(texts: list[str]) -> list[str]:
    """Keep the part in which the old and the new value start to differ."""
    if max(map(len, texts)) <= MAX_VALUE_LENGTH:
        return texts
    start = max(0, len(os.path.commonprefix(texts)) - COMMON_PREFIX_LENGTH)  # noqa: RUF071
    end = start + MAX_VALUE_LENGTH
    return ["…" * (start > 0) + text[start:end] + "…" * (len(text) > end) for text in texts]


def _convert_fields(fields: dict[str, Any] | None, time_zones: Sequence[tzinfo]) -> dict[str, Any] | None:
    """Show dates and durations as the forms do. A date that becomes local changes two fields, of which one is set."""
    if fields is None:
        return None
    converted: dict[str, Any] = {}
    for name, value in fields.items():
        if match := _DATE_FIELD.fullmatch(name):
            times_s = (None, value) if match[1] == "local_" else (value, None)
            text = format_date(*times_s, is_end=match[2] == "end", time_zones=time_zones)
            converted[match[2]] = text or converted.get(match[2])
        else:
            is_duration = name.endswith("_s") and isinstance(value, int | float)
            converted[name] = format_exact_duration(value) if is_duration else value
    return converted
