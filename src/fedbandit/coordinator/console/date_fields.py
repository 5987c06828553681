"""The fields start, end and time_zone of a form.

Invariant: the form shows its dates in the zone of its field time_zone, and reads them in that zone. A date in another
zone names its own. If the dates have no known common zone, the field is empty, and an edited date needs a zone.
"""

import contextlib
import math
import re
from collections.abc import Mapping, Sequence
from datetime import UTC, tzinfo
from typing import NamedTuple

from fedbandit.coordinator.console.dates import (
    format_date,
    format_wall_time,
    get_default_time_zone_name,
    is_midnight,
    list_time_zones,
)
from fedbandit.coordinator.console.edits import read_edits
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.errors import InputError
from fedbandit.server.http import HttpRequest
from fedbandit.spreadsheets.time_cells import LOCAL_TIME, load_time_zone

_DATE_NAMES = ("start", "end")
_ZONE_SUFFIX = re.compile(r"(UTC|Z|local( time)?|:\d\d([.,]\d+)?( ?[AP]M)? ?[+-]\d\d(:?\d\d)?)\Z", re.IGNORECASE)


class StoredDate(NamedTuple):
    time_s: float | None
    local_s: float | None = None

    @property
    def is_typed(self) -> bool:
        """A date with seconds, other than a minute's last, stands for "now" at some moment, and belongs to no zone."""
        return self.local_s is not None or bool(self.time_s and self.time_s % 60 in (0, 59))


def format_date_fields(
    state: CoordinatorState, request: HttpRequest, start: StoredDate, end: StoredDate, submitted: Mapping[str, str]
) -> dict[str, str]:
    """A form that returns keeps the zone in which it was first shown."""
    if "shown_time_zone" in submitted:
        name = submitted["shown_time_zone"]
    elif dates := [each for each in (start, end) if each.is_typed]:
        name = str(find_common_time_zone(dates, list_time_zones(state, request)) or "")
    else:
        name = get_default_time_zone_name(request)
    time_zone = None
    with contextlib.suppress(InputError):
        time_zone = load_time_zone(name)
    start_text, end_text = _format_field(start, time_zone, is_end=False), _format_field(end, time_zone, is_end=True)
    return {"start": start_text, "end": end_text, "time_zone": name}


def find_common_time_zone(dates: Sequence[StoredDate], candidates: Sequence[tzinfo]) -> tzinfo | None:
    """UTC is the last resort among `candidates`, so it counts only if every date is a midnight there."""
    times_s = [math.ceil(each.time_s / 60) * 60 for each in dates if each.local_s is None and each.time_s]
    if len(times_s) < len(dates):
        return None if times_s else LOCAL_TIME
    midnights_s = [time_s for time_s in times_s if any(is_midnight(time_s, each) for each in candidates)]
    if not midnights_s and len(candidates) > 2:  # A time of day could be in any of them.
        return None
    time_zone = next((each for each in candidates if all(is_midnight(time_s, each) for time_s in midnights_s)), None)
    return None if time_zone is UTC and midnights_s != times_s else time_zone


def _format_field(date: StoredDate, time_zone: tzinfo | None, *, is_end: bool) -> str:
    if time_zone is None or not date.is_typed or (date.local_s is not None) != (time_zone is LOCAL_TIME):
        return format_date(*date, is_end=is_end)
    return format_wall_time(date.local_s or date.time_s or 0.0, time_zone, is_end=is_end)


def has_own_zone(text: str) -> bool:
    return _ZONE_SUFFIX.search(text) is not None


def list_moved_dates(submitted: Mapping[str, str]) -> dict[str, str]:
    """Return the dates that another zone edits, which are those that do not name their own."""
    if (
        submitted.get("time_zone", "").strip() == submitted.get("shown_time_zone", "")
        or "shown_time_zone" not in submitted
    ):
        return {}
    return _list_zoneless_dates(submitted)


def _list_zoneless_dates(submitted: Mapping[str, str]) -> dict[str, str]:
    texts = read_edits(submitted, _DATE_NAMES, is_new=True)
    return {name: text for name, text in texts.items() if text and not has_own_zone(text)}


def read_date_edits(submitted: Mapping[str, str]) -> tuple[dict[str, str], tzinfo]:
    """Return the edited dates and their zone. Another zone edits every date that does not name its own."""
    edits, texts = read_edits(submitted, _DATE_NAMES), read_edits(submitted, _DATE_NAMES, is_new=True)
    zoneless_texts = _list_zoneless_dates(submitted)
    zone_name = submitted.get("time_zone", "UTC").strip()
    if zoneless_texts and not zone_name:
        raise InputError("time_zone is empty; enter the zone of the dates, such as Europe/Berlin or UTC")
    try:
        time_zone = load_time_zone(zone_name or "UTC")
    except InputError as error:
        raise InputError(f"time_zone {error}") from error
    if zone_name == submitted.get("shown_time_zone", zone_name):
        return edits, time_zone
    if zone_name and any(texts.values()) and not (zoneless_texts or edits):
        raise InputError("time_zone applies to no date, because each names its own zone; retype the dates without one")
    return edits | zoneless_texts, time_zone
