"""A form reads back the dates that it shows, and guesses no zone."""

from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.coordinator.console.date_fields import (
    StoredDate,
    find_common_time_zone,
    format_date_fields,
    list_moved_dates,
    read_date_edits,
)
from fedbandit.coordinator.console.dates import format_date, load_time_zones
from fedbandit.coordinator.console.edits import build_fields
from fedbandit.coordinator.operator_changes.changes import Enrolment, UpsertStores
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.store_profile import StoreProfile
from fedbandit.server.http import HttpRequest
from fedbandit.spreadsheets.time_cells import LOCAL_TIME, TimeParser
from tests.coordinator.harness import InMemoryCoordinator

ZONE_NAMES = ["", "UTC", "local", "Europe/Berlin", "America/Santiago", "America/Havana", "Australia/Lord_Howe"]
BERLIN = ZoneInfo("Europe/Berlin")
BERLIN_MIDNIGHT_S, UTC_MIDNIGHT_S = (datetime(2027, 7, 1, tzinfo=each).timestamp() for each in (BERLIN, UTC))
CLOCK_CHANGES_S = [
    datetime(2027, *day, tzinfo=UTC).timestamp() for day in ((3, 13), (3, 27), (4, 3), (9, 4), (10, 30), (11, 6))
]


@pytest.mark.parametrize("zone_name", ZONE_NAMES)
def test_field_is_read_back_around_clock_changes(zone_name):
    for time_s in (day_s + index * 1_800 for day_s in CLOCK_CHANGES_S for index in range(96)):
        for date in (StoredDate(time_s), StoredDate(None, time_s)):
            texts = format_date_fields(None, None, date, date, {"shown_time_zone": zone_name})
            edits, time_zone = read_date_edits(texts)
            parser = TimeParser([], None, time_zone)
            assert [parser.parse_offer_time(edits[name], is_end=name == "end") for name in edits] == [date, date]


@given(day=st.dates(datetime(2000, 1, 1).date(), datetime(2100, 1, 1).date()), name=st.sampled_from(ZONE_NAMES[3:]))
def test_entered_day_is_shown_as_that_day(day, name):
    time_zones = load_time_zones([name])
    end_s = TimeParser([], None, time_zones[0]).parse_end_s(str(day))
    assert format_date(end_s, is_end=True, time_zones=time_zones) == f"{day} {name}"


@pytest.mark.parametrize(
    ("dates", "candidates", "expected"),
    [
        ([(BERLIN_MIDNIGHT_S,)], [UTC], None),
        ([(UTC_MIDNIGHT_S,), (BERLIN_MIDNIGHT_S,)], [UTC], None),
        ([(UTC_MIDNIGHT_S,), (BERLIN_MIDNIGHT_S,)], [BERLIN, UTC], None),
        ([(BERLIN_MIDNIGHT_S,), (None, UTC_MIDNIGHT_S)], [BERLIN, UTC], None),
        ([(BERLIN_MIDNIGHT_S - 7_200,), (BERLIN_MIDNIGHT_S,)], [ZoneInfo("Europe/London"), BERLIN, UTC], BERLIN),
        ([(UTC_MIDNIGHT_S,)], [BERLIN, UTC], UTC),
        ([(BERLIN_MIDNIGHT_S - 7_200,)], [BERLIN, UTC], BERLIN),
        ([(BERLIN_MIDNIGHT_S - 7_200,)], [ZoneInfo("Europe/London"), BERLIN, UTC], None),
        ([(None, UTC_MIDNIGHT_S)], [BERLIN, UTC], LOCAL_TIME),
    ],
)
def test_form_has_a_zone_only_if_its_dates_share_one(dates, candidates, expected):
    assert find_common_time_zone([StoredDate(*each) for each in dates], candidates) is expected


@pytest.mark.parametrize(
    ("edits", "expected"),
    [({"end": "2027-07-08"}, "time_zone is empty"), ({"time_zone": "Europe/Berlin"}, "applies to no date")],
)
def test_edit_without_a_clear_zone_is_refused(edits, expected):
    texts = {"end": "2027-06-30 22:00 UTC", "time_zone": ""}
    with pytest.raises(InputError, match=expected):
        read_date_edits(texts | {f"shown_{name}": text for name, text in texts.items()} | edits)


def test_utc_day_also_shows_the_time_in_the_stores_zone():
    text = format_date(UTC_MIDNIGHT_S, is_end=True, time_zones=[BERLIN, UTC])
    assert text == "2027-06-30 UTC (2027-07-01 02:00 Europe/Berlin)"


def test_end_at_the_last_second_of_a_day_opens_in_the_stores_zone():
    date = StoredDate(BERLIN_MIDNIGHT_S - 1)
    assert date.is_typed and find_common_time_zone([date], [BERLIN, UTC]) is BERLIN
    assert format_date_fields(None, None, date, date, {"shown_time_zone": str(BERLIN)})["end"] == "2027-06-30 23:59:59"


def test_form_that_returns_applies_its_new_zone_once():
    """A colleague has made the same correction meanwhile."""
    shown = {"start": "", "end": "2027-06-30", "time_zone": "UTC"}
    submitted = shown | {f"shown_{name}": text for name, text in shown.items()} | {"time_zone": str(BERLIN)}
    texts = format_date_fields(None, None, StoredDate(None), StoredDate(BERLIN_MIDNIGHT_S), submitted)
    fields = build_fields(texts, submitted, "", list_moved_dates(submitted)).values()
    resubmitted = {each.name: each.text for each in fields} | {
        f"shown_{each.name}": each.current_text for each in fields
    }
    edits, time_zone = read_date_edits(resubmitted)
    assert TimeParser([], None, time_zone).parse_end_s(edits["end"]) == BERLIN_MIDNIGHT_S


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the catalogue does not store a date's zone")
def test_form_does_not_take_a_time_of_day_for_the_midnight_of_other_stores():
    zones = {"a": "America/New_York", "b": "America/New_York", "c": "America/Los_Angeles"}
    coordinator = InMemoryCoordinator()
    enrolments = tuple(Enrolment(store_id, "city", None, None) for store_id in zones)
    coordinator.apply_change(UpsertStores(enrolments, {key: StoreProfile(name) for key, name in zones.items()}))
    end = StoredDate(datetime(2027, 3, 7, 21, tzinfo=ZoneInfo(zones["c"])).timestamp())
    texts = format_date_fields(coordinator.state, HttpRequest("GET", "/", "", b"", b""), StoredDate(None), end, {})
    assert texts["time_zone"] in ("", zones["c"])
