"""A store's exact prints and redemptions by local day and offer. They leave it only by `fedbandit coupons totals`.

Invariants:
- They are saved in the same snapshot as the decisions that they count, and a start counts the journal's events as it
  replays them. So each decision and each first redemption that survives a crash counts once.
- A snapshot rewrites only the counts since the last `merge_recent`, so its size does not grow during a day.
"""

from datetime import UTC, date, datetime, time, timedelta, tzinfo
from pathlib import Path

import msgspec

from fedbandit.client.storage.overflow_file import read_saved_records
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.protocol.codec import decode_message, encode_message

RETAINED_DAY_COUNT = 400
"""Only days with a count are counted, so that a wrong clock expires nothing."""


class DayTotals(msgspec.Struct, array_like=True):
    """By offer ID, which is empty for an offer that the store no longer knows."""

    prints: dict[str, int] = {}
    redemptions: dict[str, int] = {}

    def add_totals(self, other: "DayTotals") -> None:
        for counts, added in ((self.prints, other.prints), (self.redemptions, other.redemptions)):
            counts.update({offer_id: counts.get(offer_id, 0) + count for offer_id, count in added.items()})


class DailyTotals:
    """Not thread-safe. Times are campaign times, and days are proleptic Gregorian ordinals."""

    def __init__(self, saved: Records) -> None:
        self._encoded_days = _select_days(saved)
        self._recent = saved.decode_section(Section.RECENT_TOTALS, dict[int, DayTotals]) or {}
        self._has_changes = False
        self.set_time_zone(UTC)

    def set_time_zone(self, time_zone: tzinfo) -> None:
        self._time_zone, self._day = time_zone, DayTotals()
        self._day_start_s = self._day_end_s = 0.0

    def add_print(self, offer_id: str, time_s: float, count: int = 1) -> None:
        if not self._day_start_s <= time_s < self._day_end_s:
            self._select_day(time_s)
        prints, self._has_changes = self._day.prints, True
        prints[offer_id] = prints.get(offer_id, 0) + count

    def add_redemption(self, offer_id: str, time_s: float) -> None:
        if not self._day_start_s <= time_s < self._day_end_s:
            self._select_day(time_s)
        redemptions, self._has_changes = self._day.redemptions, True
        redemptions[offer_id] = redemptions.get(offer_id, 0) + 1

    def merge_recent(self, unsaved: Records) -> None:
        """Add the recent counts to the rows of their days. Call `save_state` in the same snapshot."""
        for day, totals in self._recent.items():
            if (encoded := self._encoded_days.get(day)) is not None:
                totals.add_totals(decode_message(encoded, DayTotals))
            self._encoded_days[day] = encode_message(totals)
            unsaved.put_row(Table.SECTIONS, Section.FIRST_DAY_TOTALS + day, totals)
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
        self._day = self._recent.setdefault(day.toordinal(), DayTotals())
        self._day_start_s, self._day_end_s = (
            datetime.combine(each, time(), self._time_zone).timestamp() for each in (day, day + timedelta(days=1))
        )


def read_daily_totals(state_directory: Path) -> dict[date, DayTotals]:
    """Return the totals of the last snapshot. The store may be running."""
    saved = read_saved_records(state_directory, ())
    days = {day: decode_message(encoded, DayTotals) for day, encoded in _select_days(saved).items()}
    for day, totals in (saved.decode_section(Section.RECENT_TOTALS, dict[int, DayTotals]) or {}).items():
        days.setdefault(day, DayTotals()).add_totals(totals)
    return {date.fromordinal(day): totals for day, totals in days.items()}


def _select_days(saved: Records) -> dict[int, bytes]:
    rows = saved.tables[Table.SECTIONS].items()
    return {
        row_id - Section.FIRST_DAY_TOTALS: body for row_id, body in rows if body and row_id > Section.FIRST_DAY_TOTALS
    }
