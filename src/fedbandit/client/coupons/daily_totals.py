"""A store's exact prints and redemptions by local day and offer. They leave it only by `fedbandit coupons totals`.

Invariants:
- They are saved in the same snapshot as the decisions that they count. Each event in the journal has its counts, which
  a start and an export add unchanged. So each decision and each first redemption that survives a crash counts once.
- Only one process adds to a series of a day, and each count raises its `event_count`. So of two exports of a series
  the one with more events includes the other, and different series have different events, whatever was rolled back.
  The replay of a journal of release 0.4.0 continues that release's series, with events that it has counted there too.
- A snapshot rewrites only the counts since the last `merge_recent`, so its size does not grow during a day.
"""

import secrets
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from datetime import UTC, date, datetime, time, timedelta, tzinfo

import msgspec

from fedbandit.client.coupons.count_history import CountHistory
from fedbandit.client.storage.event_journal import Count
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.protocol.codec import decode_message, encode_message

RETAINED_DAY_COUNT = 400
"""Only days with a count are counted, so that a wrong clock expires nothing."""
SERIES_ID_BYTES = 6


class DayTotals(msgspec.Struct, array_like=True):
    """By offer ID, which is empty for an offer that the store does not know."""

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
"""By random ID, oldest first. A day has one for each process that has counted in it."""


class DailyTotals:
    """Not thread-safe. Times are campaign times, and days are proleptic Gregorian ordinals."""

    def __init__(self, saved: Records) -> None:
        self._encoded_days = _select_days(saved)
        self._recent = saved.decode_section(Section.RECENT_TOTALS, dict[int, DaySeries]) or {}
        self.history = CountHistory(saved)
        self._series_id = secrets.token_hex(SERIES_ID_BYTES)
        self._new_counts: tuple[Count, ...] = ()
        self._cached_prints: dict[str, tuple[dict[str, int], tuple[Count]]] = {}
        """For `_day`, by offer: the series' prints, and the count of one print."""
        self._replayed_counts: Sequence[Count] | None = None
        self._has_changes = self._is_replaying = False
        self.set_time_zone(UTC)

    def set_time_zone(self, time_zone: tzinfo) -> None:
        self._time_zone, self._day = time_zone, 0
        self._day_start_s = self._day_end_s = 0.0

    def find_day(self, time_s: float) -> int:
        if self._replayed_counts:
            return self._replayed_counts[0][1]
        if not self._day_start_s <= time_s < self._day_end_s:
            day = datetime.fromtimestamp(time_s, self._time_zone).date()
            self._day, self._cached_prints = day.toordinal(), {}
            self._day_start_s, self._day_end_s = (
                datetime.combine(each, time(), self._time_zone).timestamp() for each in (day, day + timedelta(days=1))
            )
        return self._day

    def add_count(self, day: int, offer_id: str, is_redemption: bool, step: int, decision_id: str | None) -> None:
        """`step` is 1, or -1 to correct an earlier count. Pass `decision_id` if the event can be reported again."""
        if self._replayed_counts is None:
            # Release 0.4.0 has counted its journal's events in the day's last series, except those without an offer.
            series_id = self._find_earlier_series_id(day) if self._is_replaying and offer_id else self._series_id
            self._new_counts += (count := (series_id, day, offer_id, is_redemption, step, decision_id),)
            self.apply_count(count)

    def add_print(self, offer_id: str, time_s: float) -> None:
        """`add_count` for the store's own decision. It allocates nothing, which saves a tenth of a decision's time."""
        if not self._day_start_s <= time_s < self._day_end_s:
            self.find_day(time_s)
        if (cached := self._cached_prints.get(offer_id)) is None:
            prints = self._recent.setdefault(self._day, {}).setdefault(self._series_id, DayTotals()).prints
            cached = self._cached_prints[offer_id] = prints, ((self._series_id, self._day, offer_id, False, 1, None),)
        prints, counts = cached
        prints[offer_id], self._has_changes = prints.get(offer_id, 0) + 1, True
        self._new_counts += counts

    def take_new_counts(self) -> tuple[Count, ...]:
        """Return those since the last call, for the journal's event that has caused them."""
        counts, self._new_counts = self._new_counts, ()
        return counts

    def apply_count(self, count: Count) -> None:
        series_id, day, offer_id, is_redemption, step, decision_id = count
        try:
            totals = self._recent[day][series_id]
        except KeyError:
            totals = self._recent.setdefault(day, {})[series_id] = DayTotals()
        counts = totals.redemptions if is_redemption else totals.prints
        counts[offer_id] = counts.get(offer_id, 0) + step
        if step < 0:
            totals.withdrawn_count += 1
        if decision_id is not None:
            self.history.add_count(count)
        self._has_changes = True

    @contextmanager
    def replay_counts(self, counts: Sequence[Count] | None) -> Iterator[None]:
        """Add an event's `counts` in place of those that its replay causes. Events of release 0.4.0 have None."""
        self._replayed_counts, self._is_replaying = counts, True
        for count in counts or ():
            self.apply_count(count)
        yield
        self._replayed_counts, self._new_counts, self._is_replaying = None, (), False

    def list_days(self) -> dict[date, DaySeries]:
        return {
            date.fromordinal(day): _merge_series(self._encoded_days.get(day), self._recent.get(day, {}))
            for day in sorted({*self._encoded_days, *self._recent})
        }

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
        self._recent, self._cached_prints = {}, {}

    def save_state(self, unsaved: Records) -> None:
        self.history.save_state(unsaved)
        if self._has_changes:
            unsaved.put_section(Section.RECENT_TOTALS, self._recent)
            self._has_changes = False

    def _find_earlier_series_id(self, day: int) -> str:
        """Return the last series of `day` that another process has saved, or else this process's."""
        series = _merge_series(self._encoded_days.get(day), self._recent.get(day, {}))
        return next((each for each in reversed(series) if each != self._series_id), self._series_id)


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
