"""Dates and times in cells. A date with two readings is refused unless the file's other dates exclude one."""

import contextlib
import re
from collections.abc import Iterable
from datetime import UTC, date, datetime, time, timedelta, timezone, tzinfo

from fedbandit.protocol import store_profile
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.store_profile import is_iana_name

DATE_ORDERS = ("dmy", "mdy", "ymd")
LOCAL_TIME = timezone(timedelta(), "local")
"""Stands for each store's own time zone. Compare it by identity, because it equals `UTC`."""

_TIMESTAMP = re.compile(
    r"(?P<date>.+?)(?:(?:T|,? )(?P<hour>\d{1,2}):(?P<rest>\d\d(?::\d\d(?:[.,]\d{1,9})?)?)"
    r" ?(?P<meridiem>[AP]M)? ?(?P<offset>Z|UTC|[+-]\d\d(?::?\d\d)?)?)?",
    re.IGNORECASE,
)
_LOCAL_SUFFIX = re.compile(r" local( time)?$", re.IGNORECASE)
_UTC_DATE = re.compile(r"([^:]+) UTC", re.IGNORECASE)
_NUMERIC_DATE = re.compile(r"(\d{1,4})([-/.]) ?(\d{1,2})\2 ?(\d{1,4})")
_MONTH_NAME_FORMATS = [
    f"{weekday}{day_and_month} {year}"
    for weekday in ("", "%A ", "%a ")
    for day_and_month in ("%d %b", "%d %B", "%b %d", "%B %d")
    for year in ("%Y", "%y")
]


class TimeParser:
    """Parses a file's dates. `date_order` is one of DATE_ORDERS, or None to derive it from the unambiguous dates."""

    def __init__(self, texts: Iterable[str], date_order: str | None, time_zone: tzinfo) -> None:
        self._date_order = date_order
        self._time_zone = time_zone
        matches = filter(None, (_TIMESTAMP.fullmatch(_LOCAL_SUFFIX.sub("", text)) for text in set(texts)))
        dates = (match["date"] for match in matches if not re.match(r"\d{4}", match["date"]))
        self._proven_orders = {orders[0] for orders in map(_list_possible_orders, dates) if len(orders) == 1}

    def parse_start_s(self, text: str) -> float:
        """Return the Unix time. A date without a time means the start of that day."""
        return self._parse_time_s(text, timedelta(), self._time_zone)

    def parse_end_s(self, text: str) -> float:
        """Return the Unix time. A date without a time includes that whole day."""
        return self._parse_time_s(text, timedelta(days=1), self._time_zone)

    def parse_offer_time(self, text: str, *, is_end: bool) -> tuple[float | None, float | None]:
        """Return a Unix time and a local time, of which at most one is set. The suffix "local" makes it the latter."""
        if not text:
            return None, None
        text, suffix_count = _LOCAL_SUFFIX.subn("", text)
        has_offset = _UTC_DATE.fullmatch(text) or ((match := _TIMESTAMP.fullmatch(text)) and match["offset"])
        if suffix_count and has_offset:
            raise ValueError("has both an offset and the word local; remove one")
        is_local = suffix_count or (self._time_zone is LOCAL_TIME and not has_offset)
        time_s = self._parse_time_s(text, timedelta(days=is_end), UTC if is_local else self._time_zone)
        return (None, time_s) if is_local else (time_s, None)

    def _parse_time_s(self, text: str, date_offset: timedelta, time_zone: tzinfo) -> float:
        if utc_date := _UTC_DATE.fullmatch(text):
            text, time_zone = utc_date[1], UTC
        match = _TIMESTAMP.fullmatch(text)
        day = self._parse_date(match["date"] if match else text)
        if not 1971 <= day.year <= 4999:
            raise ValueError("is outside the years 1971 to 4999; leave the cell empty for no limit")
        if match is None or match["hour"] is None:
            return datetime.combine(day + date_offset, time(), time_zone).timestamp()
        time_of_day = _parse_time_of_day(match)
        moment = datetime.combine(day, time_of_day, time_of_day.tzinfo or time_zone)
        if moment.utcoffset() != moment.replace(fold=1).utcoffset():
            raise ValueError(f"is skipped or repeated by a clock change in {time_zone}; add an offset (+01:00)")
        return moment.timestamp()

    def _parse_date(self, text: str) -> date:
        if re.fullmatch(r"\d{5}([.,]\d+)?", text):
            raise ValueError("is a spreadsheet's serial number; format the column as a date and save the file again")
        if (day := _parse_unambiguous_date(text)) is not None:
            if self._date_order == "ymd" and re.fullmatch(r"\d\d\W+[A-Za-z]+\W+\d\d", text):
                raise ValueError("is ambiguous with --date-order ymd; write it like 2027-01-31")
            return day
        readings = _get_readings(text)
        if not readings:
            raise ValueError("is not a valid date; write it like 2027-01-31 or 2027-01-31 18:00")
        if self._date_order is not None:
            if self._date_order not in readings:
                raise ValueError(f"is not a valid date with --date-order {self._date_order}")
            return readings[self._date_order]
        orders = _list_possible_orders(text)
        if len({readings.get(order) for order in orders}) == 1:
            return next(iter(readings.values()))
        if len(self._proven_orders) == 1 and self._proven_orders <= readings.keys():
            return readings[next(iter(self._proven_orders))]
        choices = " or ".join(f"{day} (--date-order {order})" for order, day in readings.items())
        if invalid_orders := [order for order in orders if order not in readings]:
            raise ValueError(
                f"is not a valid date in the order {invalid_orders[0]}; correct it, or write it as {choices}"
            )
        raise ValueError(f"is ambiguous; write it as {choices}")


def parse_time_zone_name(text: str) -> str:
    if text and not is_iana_name(text):
        raise ValueError("is not an IANA time zone such as Europe/Berlin or America/New_York")
    if text in ("EST", "MST", "HST"):
        raise ValueError("never has daylight saving time; name the zone like America/New_York or America/Phoenix")
    return text


def load_time_zone(name: str) -> tzinfo:
    if name == "local":
        return LOCAL_TIME
    try:
        time_zone = UTC if name == "UTC" else store_profile.load_time_zone(parse_time_zone_name(name))
    except ValueError as error:
        raise InputError(f"{name[:100]!r} {error}") from error
    if time_zone is None:
        raise InputError(f"{name[:100]!r} is not an IANA time zone such as Europe/Berlin")
    return time_zone


def format_time(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def format_offer_time(time_s: float | None, local_s: float | None) -> str | None:
    """The inverse of `parse_offer_time`."""
    if local_s is not None:
        return format_time(local_s).replace("Z", " local")
    return format_time(time_s) if time_s else None


def _parse_time_of_day(match: re.Match[str]) -> time:
    hour = int(match["hour"])
    if match["meridiem"]:
        if not 1 <= hour <= 12:
            raise ValueError(f"has hour {hour} with {match['meridiem']}; remove {match['meridiem']}")
        hour = hour % 12 + (12 if match["meridiem"].upper() == "PM" else 0)
    if hour > 23:  # From Python 3.14 on, `time.fromisoformat` reads 24:00 as 00:00.
        raise ValueError(f"has hour {hour}; write midnight as 00:00 of the next day")
    offset = (match["offset"] or "").upper().replace("UTC", "Z")
    try:
        return time.fromisoformat(f"{hour:02}:{match['rest']}{offset}")
    except ValueError as error:
        raise ValueError(f"has an invalid time of day: {error}") from error


def _parse_unambiguous_date(text: str) -> date | None:
    """Parse a date that starts with a four-digit year or names its month in English."""
    if match := _NUMERIC_DATE.fullmatch(text):
        return _get_readings(text).get("ymd") if len(match[1]) == 4 else None
    if text.isdigit():
        with contextlib.suppress(ValueError):
            return date.fromisoformat(text) if len(text) == 8 else None
    words = " ".join(re.split(r"[-/,. ]+", text))
    for date_format in _MONTH_NAME_FORMATS:
        with contextlib.suppress(ValueError):
            day = datetime.strptime(words, date_format).date()
            return day.replace(year=2000 + day.year % 100) if date_format.endswith("%y") else day
    return None


def _list_possible_orders(text: str) -> list[str]:
    """Return the orders that `text` may be written in. A day beyond the month's end is a typo, and excludes none."""
    match = _NUMERIC_DATE.fullmatch(text)
    if match is None:
        return []
    all_parts = {order: dict(zip(order, match.group(1, 3, 4), strict=True)) for order in DATE_ORDERS}
    return [
        order
        for order, parts in all_parts.items()
        if len(parts["y"]) in (2, 4) and len(parts["d"]) <= 2 and len(parts["m"]) <= 2 and int(parts["m"]) <= 12
    ]


def _get_readings(text: str) -> dict[str, date]:
    """Return the date for each order under which an all-numeric `text` is valid. A year 27 means 2027."""
    match = _NUMERIC_DATE.fullmatch(text)
    if match is None:
        return {}
    readings = {}
    for order in _list_possible_orders(text):
        parts = dict(zip(order, match.group(1, 3, 4), strict=True))
        year = int(parts["y"]) + (2000 if len(parts["y"]) == 2 else 0)
        with contextlib.suppress(ValueError):
            readings[order] = date(year, int(parts["m"]), int(parts["d"]))
    return readings
