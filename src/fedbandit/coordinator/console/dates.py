"""Chooses the time zone in which a page shows a date.

The catalogue stores instants, without the zone in which they were entered. A date that is a midnight in one of the
candidate zones is shown as a day of that zone, and any other with its time in the first candidate.
"""

import contextlib
from collections import Counter
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime, time, timedelta, tzinfo

from fedbandit.coordinator.console.cookies import get_time_zone_cookie
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.errors import InputError
from fedbandit.server.http import HttpRequest
from fedbandit.spreadsheets.time_cells import LOCAL_TIME, load_time_zone


def list_time_zones(state: CoordinatorState, request: HttpRequest) -> list[tzinfo]:
    """Return the candidates: the stores' zones by frequency, the one last entered in this browser, and UTC."""
    counts = Counter(each.profile.time_zone for each in state.accounts.settings if each.profile)
    return load_time_zones([*(name for name, _ in counts.most_common()), get_time_zone_cookie(request)])


def load_time_zones(names: Iterable[str]) -> list[tzinfo]:
    """Skip each name that is no IANA zone, and end with UTC."""
    time_zones = []
    for name in dict.fromkeys([*names, "UTC"]):
        with contextlib.suppress(InputError):
            time_zones.append(load_time_zone(name))
    return [each for each in time_zones if each is not LOCAL_TIME]


def get_default_time_zone_name(request: HttpRequest) -> str:
    """Return the zone that a form proposes for new dates."""
    return str(load_time_zones([get_time_zone_cookie(request)])[0])


def is_midnight(time_s: float, time_zone: tzinfo) -> bool:
    day = datetime.fromtimestamp(time_s, time_zone).date()
    return datetime.combine(day, time(), time_zone).timestamp() == time_s


def format_wall_time(time_s: float, time_zone: tzinfo, *, is_end: bool = False) -> str:
    """Midnight has no time. As an end, it is the day before. A time that a clock change repeats has its offset."""
    moment = datetime.fromtimestamp(time_s, time_zone)
    if is_midnight(time_s, time_zone):
        return f"{moment.date() - timedelta(days=is_end)}"
    is_repeated = moment.replace(fold=0).utcoffset() != moment.replace(fold=1).utcoffset()
    return f"{moment:%Y-%m-%d %H:%M:%S}".removesuffix(":00") + (f" {moment:%z}" if is_repeated else "")


def format_date(
    time_s: float | None, local_s: float | None = None, *, is_end: bool = False, time_zones: Sequence[tzinfo] = (UTC,)
) -> str:
    """Return a text such as `2027-03-01 08:00 Europe/Berlin`, or an empty one for no date."""
    if local_s is not None:
        time_s, time_zones = local_s, [LOCAL_TIME]
    if not time_s:
        return ""
    time_zone = next((each for each in time_zones if is_midnight(time_s, each)), time_zones[0])
    text = f"{format_wall_time(time_s, time_zone, is_end=is_end)} {time_zone}"
    if time_zone is UTC and time_zones[0] is not UTC:  # UTC is every interface's default, so it may be an oversight.
        return f"{text} ({format_wall_time(time_s, time_zones[0])} {time_zones[0]})"
    return text
