"""Payloads, tags, store IDs, local dates, time zones and caps in CSV files."""

import contextlib
import csv
import tempfile
from datetime import UTC, datetime
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.protocol.errors import InputError
from fedbandit.protocol.store_profile import StoreProfile
from fedbandit.spreadsheets.number_cells import parse_count
from fedbandit.spreadsheets.readers import CsvOptions, read_offers, read_store_file
from fedbandit.spreadsheets.time_cells import LOCAL_TIME, format_offer_time

MARCH_S = datetime(2027, 3, 1, tzinfo=UTC).timestamp()


def read_offer(directory, cells, listed=None, **options):
    with (path := Path(directory) / "offers.csv").open("w", newline="", encoding="utf-8") as file:
        row = {"offer_id": "a", "name": "A", "value": "1"} | cells
        csv.writer(file).writerows([row.keys(), row.values()])
    (offer,) = read_offers(path, CsvOptions(**options), listed)
    return offer


@given(st.lists(st.text(' \t\x1d\xa0\u0301",;=e0\U0001f347', max_size=9).map(lambda text: f"[{text}]"), min_size=1))
def test_payload_keeps_its_characters(lines):
    with tempfile.TemporaryDirectory() as directory:
        assert read_offer(directory, {"payload": "\n".join(lines)}).payload == "\n".join(lines)


def test_local_dates_replace_absolute_ones_and_are_formatted_for_another_import(tmp_path):
    offer = read_offer(tmp_path, {"start": "2027-03-01", "end": "2027-03-07"})
    offer = read_offer(tmp_path, {"start": "1 Mar 2027 Local"}, [offer])
    assert (offer.start_s, offer.local_start_s, offer.end_s, offer.local_end_s) == (
        0,
        MARCH_S,
        MARCH_S + 7 * 86400,
        None,
    )
    cells = {"start": format_offer_time(offer.start_s, offer.local_start_s), "end": "2027-03-08T00:00Z"}
    assert (
        read_offer(tmp_path, cells)
        == read_offer(tmp_path, cells | {"start": "2027-03-01"}, time_zone=LOCAL_TIME)
        == offer
    )
    assert read_offer(tmp_path, {"start": ""}, [offer]).local_start_s is None


@pytest.mark.parametrize(
    ("cells", "message"),
    [
        ({"print_cap": "1.5"}, "line 2: print_cap '1.5' is not a whole number"),
        ({"print_cap": "1.2E+05"}, "line 2: print_cap '1.2E.05' is not a whole number"),
        ({"print_cap": "-5"}, "line 2: print_cap '-5' is not a whole number"),
        ({"print_cap": "1" + "0" * 13}, "must be from 1 to 1,000,000,000,000"),
        ({"Redemption Cap": "0"}, "line 2: redemption_cap '0' must be from 1"),
        ({"payload": "8.11001E+33"}, "payload '8.11001E.33' was rounded"),
        ({"payload": "x" * 2001}, "has 2,001 characters"),
        ({"tags": "deli,,fuel"}, "tags 'deli,,fuel' is empty"),
        ({"start": "2027-03-01T00:00Z local"}, "has both an offset and the word local"),
        ({"start": "2027-03-02 local", "end": "2027-03-01 local"}, "end '2027-03-01 local' is not after start"),
    ],
)
def test_invalid_cell_is_named(tmp_path, cells, message):
    with pytest.raises(InputError, match=message):
        read_offer(tmp_path, cells)


@pytest.mark.parametrize("text", ["30000", "30,000", "30.000", "30 000", "30'000", "30000.0", "30.000,00", "30,000.00"])
def test_caps_are_read_and_an_empty_cell_removes_one(tmp_path, text):
    offer = read_offer(tmp_path, {"print_cap": text, "Max Redemptions": "7"})
    assert (offer.print_cap, offer.redemption_cap) == (30_000, 7)
    offer = read_offer(tmp_path, {"print_cap": ""}, [offer])
    assert (offer.print_cap, offer.redemption_cap) == (None, 7)


@given(st.text("0159,. '-e\u0663", max_size=14))
def test_count_is_refused_or_has_the_digits_of_its_text(text):
    with contextlib.suppress(ValueError):
        count = parse_count(text)
        assert int("".join(filter(str.isdigit, text))) in (count, 10 * count, 100 * count)


def test_store_file_changes_only_the_columns_that_it_has(tmp_path):
    (path := tmp_path / "stores.csv").write_text("store_id,segment,tags\n1,city,Fuel|deli\n2,city,\n3,city,\n")
    profiles = {"1": StoreProfile("Asia/Tokyo"), "2": StoreProfile(tags=("deli",))}
    expected = {"1": StoreProfile("Asia/Tokyo", ("deli", "fuel")), "2": StoreProfile()}
    assert read_store_file(path, CsvOptions()).update_profiles(profiles) == expected


@pytest.mark.parametrize("name", ["Berlin", "+01:00", "EST", "Eastern Standard Time"])
def test_invalid_time_zone_is_named(tmp_path, name):
    (path := tmp_path / "stores.csv").write_text(f"store_id,segment,time_zone\n1,city,{name}\n")
    with pytest.raises(InputError) as error:
        read_store_file(path, CsvOptions())
    assert f"line 2: time_zone {name!r}" in str(error.value)
