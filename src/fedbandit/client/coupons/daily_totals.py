"""A store's exact prints and redemptions by local day and offer. They leave it only by `fedbandit coupons totals`.

Invariants:
- They are saved in the same snapshot as the decisions that they count, and a start counts the journal's events as it
  replays them. So each decision and each first redemption that survives a crash counts once.
- Only one state directory adds to a series of a day, and each event raises its `event_count`. So of two exports of a
  series the one with more events includes the other, and different series have different events.
- A snapshot rewrites only the counts since the last `merge_recent`, so its size does not grow during a day.
"""

import secrets
from datetime import UTC, date, datetime, time, timedelta, tzinfo
from pathlib import Path

import msgspec

from fedbandit.client.storage.overflow_file import read_saved_records
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.protocol.codec import decode_message, encode_message

RETAINED_DAY_COUNT = 400
"""Only days with a count are counted, so that a wrong clock expires nothing."""


SERIES_ID_BYTES = 6


class DayTotals(msgspec.Struct, array_like=True):
    """By offer ID, which is empty for an offer that the store no longer knows."""

    prints: dict[str, int] = {}
    redemptions: dict[str, int] = {}
    withdrawn_count: int = 0

    @property
    def event_count(self) -> int:
        return sum(self.prints.values()) + sum(self.redemptions.values()) + 2 * self.withdrawn_count

    def add_totals(self, other: "DayTotals") -> None:
        self.withdrawn_count += other.withdrawn_count
        for counts, added in ((self.prints, other.prints), (self.redemptions, other.redemptions)):
            counts.update({offer_id: counts.get(offer_id, 0) + count for offer_id, count in added.items()})


DaySeries = dict[str, DayTotals]
"""By random ID, oldest first. A day has several only if the state directory was copied or restored during it."""


class DailyTotals:
    """Not thread-safe. Times are campaign times, and days are proleptic Gregorian ordinals."""

    def __init__(self, saved: Records) -> None:
        self._encoded_days = _select_days(saved)
        self._recent = saved.decode_section(Section.RECENT_TOTALS, dict[int, DaySeries]) or {}
        self._has_changes = False
        self.set_time_zone(UTC)

    def set_time_zone(self, time_zone: tzinfo) -> None:
        self._time_zone, self._day = time_zone, DayTotals()
        self._day_start_s = self._day_end_s = 0.0

    def mark_as_copy(self) -> None:
        """The original may have added to the last day's series. Call it after the replay of events that both have."""
        if (day := max(self._recent.keys() | self._encoded_days.keys(), default=None)) is not None:
            self._recent.setdefault(day, {})[secrets.token_hex(SERIES_ID_BYTES)] = DayTotals()
            self._has_changes, self._day_end_s = True, 0.0

    def add_print(self, offer_id: str, time_s: float) -> None:
        if not self._day_start_s <= time_s < self._day_end_s:
            self._select_day(time_s)
        prints, self._has_changes = self._day.prints, True
        prints[offer_id] = prints.get(offer_id, 0) + 1

    def remove_print(self, offer_id: str, time_s: float) -> None:
        self._select_day(time_s)
        self._day.add_totals(DayTotals({offer_id: -1}, withdrawn_count=1))
        self._has_changes = True

    def add_redemption(self, offer_id: str, time_s: float) -> None:
        if not self._day_start_s <= time_s < self._day_end_s:
            self._select_day(time_s)
        redemptions, self._has_changes = self._day.redemptions, True
        redemptions[offer_id] = redemptions.get(offer_id, 0) + 1

    def merge_recent(self, unsaved: Records) -> None:
        """Add the recent counts to the rows of their days. Call `save_state` in the same snapshot."""
        for day, recent in self._recent.items():
            series = _merge_series(self._encoded_days.get(day), recent)
            self._encoded_days[day] = encode_message(series)
            unsaved.put_row(Table.SECTIONS, Section.FIRST_DAY_TOTALS + day, series)
        for day in sorted(self._encoded_days)[:-RETAINED_DAY_COUNT]:
            del self._encoded_days[day]
            unsaved.delete_row(Table.SECTIONS, Section.FIRST_DAY_TOTALS + day)
        self._has_changes |= bool(self._recent)
        self._recent, self._day_end_s = {}, 0.0

    def save_state(self, unsaved: Records) -> None:
        if self._has_changes:
            unsaved.put_section(Section.RECENT_TOTALS, self._recent)
            self._has_changes = False

    def _select_day(self, time_s: float) -> None:
        day = datetime.fromtimestamp(time_s, self._time_zone).date()
        if (ordinal := day.toordinal()) not in self._recent:
            series_id = secrets.token_hex(SERIES_ID_BYTES)
            if (encoded := self._encoded_days.get(ordinal)) is not None:
                *_, series_id = decode_message(encoded, dict[str, msgspec.Raw])
            self._recent[ordinal] = {series_id: DayTotals()}
        *_, self._day = self._recent[ordinal].values()
        self._day_start_s, self._day_end_s = (
            datetime.combine(each, time(), self._time_zone).timestamp() for each in (day, day + timedelta(days=1))
        )


def read_daily_totals(state_directory: Path) -> dict[date, DaySeries]:
    """Return the totals of the last snapshot. The store may be running."""
    saved = read_saved_records(state_directory, ())
    days, recent = _select_days(saved), saved.decode_section(Section.RECENT_TOTALS, dict[int, DaySeries]) or {}
    return {date.fromordinal(day): _merge_series(days.get(day), recent.get(day, {})) for day in [*days, *recent]}


def _merge_series(encoded: bytes | None, recent: DaySeries) -> DaySeries:
    series = {} if encoded is None else decode_message(encoded, DaySeries)
    for series_id, totals in recent.items():
        series.setdefault(series_id, DayTotals()).add_totals(totals)
    return series


def _select_days(saved: Records) -> dict[int, bytes]:
    rows = saved.tables[Table.SECTIONS].items()
    return {
        row_id - Section.FIRST_DAY_TOTALS: body for row_id, body in rows if body and row_id > Section.FIRST_DAY_TOTALS
    }
