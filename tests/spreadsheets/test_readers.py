import contextlib
import csv
import functools
import io
import logging
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.coordinator.operator_changes.offer_import import describe_offer
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import MAX_ID_LENGTH, MAX_LISTED_STORE_COUNT
from fedbandit.spreadsheets.readers import CsvOptions, parse_offer_cells, read_offers, read_stores

HEADER = "offer_id;name;value;start;end\n"


def to_time_s(*parts):
    return datetime(*parts, tzinfo=UTC).timestamp()


@pytest.fixture(scope="module")
def read_text(tmp_path_factory):
    path = tmp_path_factory.mktemp("csv") / "input.csv"

    def read(content, reader=read_offers, **options):
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return reader(path, CsvOptions(**options))

    return read


@pytest.mark.parametrize(
    "content",
    [
        'offer_id,name,value\n007,"Crème, large",1.5\n',
        '\ufeffoffer_id,name,value\r\n007,"Crème, large",1.5\r\n,,\r\n',
        'offer_id,name,value\r007,"Crème,\rlarge",1.5',
        "offer_id;name;value\n007;Crème, large;1,5\nTotal;;1,5\n",
        "sep=;\nOffer ID ;Name;Value;\n\n007;Crème, large;1,50 €;\n",
        "Spring offers\n\nVALUE\tName\tID\n15e-1\tCre\u0300me,\u00a0large\t007\n",
        'offer_id, name, value, start, end\n007, "Crème, large", $1.50\n',
    ],
)
def test_layouts_give_the_same_offer(read_text, content):
    assert read_text(content) == [Offer("007", name="Crème, large", value=1.5)]


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16"])
def test_other_encoding_needs_the_option(read_text, encoding):
    content = (HEADER + "a;Crème;1\n").encode(encoding)
    with pytest.raises(InputError, match="--encoding"):
        read_text(content)
    assert read_text(content, encoding=encoding)[0].name == "Crème"


@pytest.mark.parametrize(
    ("cells", "options", "expected"),
    [
        (["1,234.5", "1.234,5", "1 234,5", "1'234.5"], {}, [1234.5] * 4),
        (["1.234", "0.5"], {}, [1.234, 0.5]),
        (["1.234", "0,5"], {}, [1234, 0.5]),
        (["1,234", "1,000,000"], {}, [1234, 1e6]),
        (["0.125", "1234.567"], {}, [0.125, 1234.567]),
        (["\uff11\uff0e\uff18\uff10"], {}, [1.8]),
        (["1,234"], {"decimal_mark": ","}, [1.234]),
    ],
)
def test_values(read_text, cells, options, expected):
    rows = "".join(f"{index};n;{cell}\n" for index, cell in enumerate(cells))
    assert [offer.value for offer in read_text(HEADER + rows, **options)] == expected


@pytest.mark.parametrize(
    ("start", "end", "options"),
    [
        ("2027-02-01", "2027-03-31", {}),
        ("01/02/2027", "31/03/2027", {}),
        ("2/1/2027", "3/31/2027", {}),
        ("01.02.2027", "2027/03/31", {"date_order": "dmy"}),
        ("2/1/27", "3/31/27", {"date_order": "mdy"}),
        ("1-Feb-27", "Wednesday, March 31, 2027", {}),
        ("20270201", "2027-04-01 12:00 AM", {}),
        ("2027-02-01T05:30:00+0530", "2027-04-01T00:00:00.000Z", {}),
        ("2027-02-01 1:00", "2027-04-01 02:00", {"time_zone": ZoneInfo("Europe/Berlin")}),
    ],
)
def test_dates(read_text, start, end, options):
    (offer,) = read_text(f"{HEADER}a;n;1;{start};{end}\n", **options)
    assert (offer.start_s, offer.end_s) == (to_time_s(2027, 2, 1), to_time_s(2027, 4, 1))


def test_outcome_windows(read_text):
    offers = read_text("id,name,value,Outcome window\na,n,1,\nb,n,1,0\nc,n,1,7 days\nd,n,1,15min\n")
    assert [offer.outcome_window_s for offer in offers] == [30, 0, 7 * 86400, 900]


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("a;n;1.234", r"line 2: value '1.234' is ambiguous; pass --decimal-mark"),
        ("a;n;1.234\nb;n;1,5\nc;n;1.5", r"line 2: value '1.234' is ambiguous"),
        ("a;n;1;01/02/2027", r"line 2: start '01/02/2027' is ambiguous; write it as 2027-02-01 \(--date-order dmy"),
        ("a;n;1;01/02/2027;2027-03-31", "is ambiguous"),
        ("a;n;1;27/01/15", "is ambiguous"),
        ("a;n;1;46389", "serial number"),
        ("a;n;1;2027-02-30", "not a valid date"),
        ("a;n;1;2027-02-02;2027-02-01", "end '2027-02-01' is not after start"),
        ("a;n;1;;2027-02-01 24:00", "hour 24; .* 00:00 of the next day"),
        ("a;n;NaN", "not a number"),
        ("a;n;10%", "not a number"),
        ("a;n;0", "above 0"),
        ("a;n;1e999", "at most"),
        ("a;n;$1\nb;n;€2", "line 3: .* one currency"),
        ("a;'-20% on tea;1", "marker for text"),
        ("a;#REF!;1", "spreadsheet error"),
        ('a;"two\nlines";1\nA;n;1', "line 4: offer_id 'A' is already on line 2"),
        ("4.00638E+12;n;1", "rounded by the spreadsheet"),
        ("a\u200b;n;1", "invisible character"),
        ("a;n;1\nTotal;n;1", "line 3: .* totals row"),
        ("a;n;1;;;extra", "line 2: 6 cells under a header of 5 columns"),
        ('a;"n;1\nb;n;2', "line 2: .* close every quoted cell"),
        ("", "no rows below the header"),
    ],
)
def test_invalid_rows_are_refused(read_text, rows, message):
    with pytest.raises(InputError, match=message):
        read_text(HEADER + rows)


def test_time_in_a_clock_change_is_refused(read_text):
    with pytest.raises(InputError, match="clock change in Europe/Berlin"):
        read_text(HEADER + "a;n;1;2027-10-31 02:30", time_zone=ZoneInfo("Europe/Berlin"))


def test_missing_and_repeated_columns_are_named(read_text):
    with pytest.raises(InputError, match=r"line 1 .* lacks value"):
        read_text("offer_id,name,price\na,n,1\n")
    with pytest.raises(InputError, match="both mean value"):
        read_text("offer_id,name,value,Value\na,n,1,2\n")


def test_unknown_column_is_reported(read_text, caplog):
    with caplog.at_level(logging.WARNING):
        read_text("offer_id,name,value,strat\na,n,1,2027-01-01\n")
    assert "'strat'" in caplog.text


def test_row_limit(read_text):
    with pytest.raises(InputError, match="limit of 10,000 rows"):
        read_text(HEADER + "".join(f"{index};n;1\n" for index in range(10_001)))


def test_stores(read_text):
    assert read_text("Store ID;Segment\n007;city\n7;rural\n", read_stores) == {"007": "city", "7": "rural"}
    with pytest.raises(InputError, match="257 different segments"):
        read_text("id,segment\n" + "".join(f"{index},{index}\n" for index in range(257)), read_stores)


def test_spellings_of_a_segment_are_unified(read_text, caplog):
    segments = read_text("id,segment\n1,CITY\n2,city\n3,City.\n4,city\n5,\uff43ity\n", read_stores)
    assert set(segments.values()) == {"city"}
    assert "reading segment 'CITY' as 'city'" in caplog.text


@pytest.mark.parametrize("cell", ["604,800", "604.800", "604 800", "604800.00"])
def test_outcome_window_with_number_formatting(read_text, cell):
    assert read_text(f"id;name;value;outcome_window_s\na;n;1;{cell}\n")[0].outcome_window_s == 604_800


def test_outcome_window_with_two_whole_readings_is_refused(read_text):
    with pytest.raises(InputError, match="not a duration"):
        read_text("id;name;value;outcome_window_s\na;n;1;30.000\n")


def test_workbook_is_named(read_text):
    with pytest.raises(InputError, match="a workbook"):
        read_text(b"PK\x03\x04\xff", read_stores)


@given(
    names=st.lists(
        st.from_regex(r"[a-zé\",;|]+( [a-z]+)?", fullmatch=True).filter(lambda name: len(name) <= 200), min_size=1
    ),
    delimiter=st.sampled_from(",;\t"),
    quoting=st.sampled_from([csv.QUOTE_MINIMAL, csv.QUOTE_ALL]),
)
def test_written_rows_are_read_back(read_text, names, delimiter, quoting):
    output = io.StringIO()
    rows = [("offer_id", "name", "value"), *((index, name, "0,5") for index, name in enumerate(names))]
    csv.writer(output, delimiter=delimiter, quoting=quoting).writerows(rows)
    assert read_text(output.getvalue()) == [Offer(str(i), name=name, value=0.5) for i, name in enumerate(names)]


FRAGMENTS = [
    *';,."\n\r\t\0 -+/:eTZ€²٣',
    "0",
    "1",
    "12",
    "31",
    "99",
    "234",
    "2027",
    "9999",
    "Jan",
    "PM",
    "2027-01-31",
    "d",
]
FUZZED_CELLS = st.lists(st.sampled_from(FRAGMENTS), max_size=9).map("".join)


@given(column_index=st.integers(0, 5), cell=FUZZED_CELLS, suffix=st.binary(max_size=2))
def test_any_cell_gives_valid_offers_or_an_input_error(read_text, column_index, cell, suffix):
    cells = ["a", "n", "1", "", "", ""]
    cells[column_index] = cell
    try:
        offers = read_text(f"{HEADER.strip()};outcome_window_s\n{';'.join(cells)}".encode() + suffix)
    except InputError as error:
        assert "input.csv" in str(error)
    else:
        assert msgspec.json.decode(msgspec.json.encode(offers), type=list[Offer]) == offers


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("id,name,value\na,n,95\u00a2", "subunit"),
        ("id,name,value,outcome_window_s,end\na,n,1,80", "'1,80' may be one number or two cells"),
        ("id,name,value,outcome_window_s,end\na,n,$1,800.50,,", "may be one number or two cells"),
        ("id,value,name,outcome_window_s,segments\na,1.5,n,604,800,", "'604,800' may be one number"),
        ("id,name,Value (%)\na,n,20", "lacks value"),
        ("id,name,value\n4E+12,n,1", "rounded by the spreadsheet"),
        ("id,name,value\n'0007,n,1", "marker for text"),
        ('id,name,value\n="0007",n,1', "marker for text"),
        ("id,name,value,outcome_window_s\na,n,1,181d", "limit of 180 days"),
        ("id,name,value,max_view_age_s\na,n,1,59", "from 60 to"),
        ("id,name,value,prior_rate\na,n,1,4.5", "not a rate"),
        ("id,name,value,segments\na,n,1,city||rural", "is empty"),
    ],
)
def test_cells_with_a_plausible_misreading_are_refused(read_text, content, message):
    with pytest.raises(InputError, match=message):
        read_text(content)


@pytest.mark.parametrize("cell", ["31-Dec-99", "12/31/99"])
def test_two_digit_year_is_in_this_century(read_text, cell):
    assert read_text(f"{HEADER}a;n;1;;{cell}")[0].end_s == to_time_s(2100, 1, 1)


@pytest.mark.parametrize("rate", ["0.045", "0,045", "4.5%", "4,5 %"])
def test_segments_and_prior_rate(read_text, rate):
    (offer,) = read_text(f"id;name;value;Segments;Prior rate;Max view age\na;n;1;rural, city;{rate};2h")
    assert (offer.segments, offer.prior_rate, offer.max_view_age_s) == (("city", "rural"), 0.045, 7200)


def read_segments(read_text, cell):
    csv.writer(content := io.StringIO()).writerows([["id", "name", "value", "segments"], ["a", "n", "1", cell]])
    return read_text(content.getvalue())[0].segments


@pytest.mark.parametrize(
    ("cell", "expected"),
    [
        ('"north, east"', ("north, east",)),
        ('west ; "north, east" , "a|b"', ("a|b", "north, east", "west")),
        ('"big" stores, "city", 7"', ('"big" stores', '"city"', '7"')),
    ],
)
def test_quoted_segment_can_contain_a_separator(read_text, cell, expected):
    assert read_segments(read_text, cell) == expected


@given(st.sets(st.text('ab ,;|"', max_size=6).map(lambda text: " ".join(text.split())).filter(bool), max_size=4))
def test_listed_segments_are_read_back(read_text, names):
    segments = tuple(sorted(names))
    assert read_segments(read_text, describe_offer(Offer("a", segments=segments))["segments"]) == segments


def test_absent_column_changes_nothing_and_an_empty_cell_clears(read_text):
    listed = Offer("a", 3, "Tea", 1, 10, 20, 7200, True, max_view_age_s=60, segments=("city",), prior_rate=0.1)
    read_update = functools.partial(read_text, reader=functools.partial(read_offers, listed=[listed]))
    assert read_update("id,value\na,2.5") == [msgspec.structs.replace(listed, value=2.5)]
    assert read_update("id,end,segments\na,,") == [msgspec.structs.replace(listed, end_s=None, segments=())]
    with pytest.raises(InputError, match="end '1970-01-01T00:00:20Z' is not after start '2027-01-01'"):
        read_update("id,start\na,2027-01-01")
    with pytest.raises(InputError, match="needs the columns name and value"):
        read_update("id,value\nb,2.5")


@pytest.mark.parametrize("cell", ["31/04/27", "29.02.27", "32/01/27", "27/02/30"])
def test_impossible_date_is_not_read_in_another_order(read_text, cell):
    with pytest.raises(InputError, match=r"line 2: .* not a valid date.*\n.*line 3: .* is ambiguous"):
        read_text(f"{HEADER}a;n;1;;{cell}\nb;n;1;;15/05/27")


@given(
    order=st.sampled_from(["dmy", "mdy", "ymd"]),
    day=st.integers(28, 33),
    month=st.integers(1, 12),
    year=st.integers(26, 33),
)
def test_date_is_read_as_written_or_refused(read_text, order, day, month, year):
    parts = {"d": day, "m": month, "y": year}
    cell = "/".join(f"{parts[part]:02}" for part in order)
    try:
        (offer,) = read_text(f"{HEADER}a;n;1;{cell}")
    except InputError as error:
        assert cell in str(error)
    else:
        assert datetime.fromtimestamp(offer.start_s, UTC).timetuple()[:3] == (2000 + year, month, day)


@pytest.mark.parametrize("segment", ["city", ""])
def test_exported_ranking_sets_no_segments(read_text, segment):
    with pytest.raises(InputError, match="in a ranking"):
        read_text(f"segment,rank,offer_id,name,value\n{segment},1,tea,Tea,1\n")
    assert read_text("segments,rank,offer_id,name,value\ncity,1,tea,Tea,1\n")[0].segments == ("city",)


def test_unquoted_decimal_comma_in_a_short_row_separates_two_cells(read_text):
    header = "offer_id,name,value,outcome_window_s\n"
    assert read_text(header + "tea,Tea,1,80\n") == [Offer("tea", name="Tea", value=1, outcome_window_s=80)]
    assert read_text(header + 'tea,Tea,"1,80",\n') == [Offer("tea", name="Tea", value=1.8)]


@pytest.mark.parametrize("segment", ["+24h", "-", "=a", "@home"])
def test_escaped_segment_of_an_export_is_refused(read_text, segment):
    with pytest.raises(InputError, match=r"line 2: segment .* remove the '"):
        read_text(f"store_id,segment\n1,'{segment}\n", read_stores)
    assert read_text(f"store_id,segment\n1,{segment}\n2,'t Zand\n", read_stores) == {"1": segment, "2": "'t Zand"}


@given(index=st.integers(0, 3), suffix=st.sampled_from(["", ","]), note_count=st.integers(1, 3))
def test_unquoted_comma_before_empty_cells_is_refused(read_text, index, suffix, note_count):
    header = "store_id,address,segment" + ",note" * note_count + "\n"
    rows = [f"{store_id},High St,city{',' * note_count}{suffix}\n" for store_id in range(4)]
    assert set(read_text(header + "".join(rows), read_stores).values()) == {"city"}
    rows[index] = rows[index].replace("High St", "High St, Leeds")
    with pytest.raises(InputError, match=f"line {index + 2}: .* double quotes"):
        read_text(header + "".join(rows), read_stores)


def test_comma_after_a_required_last_column_is_harmless(read_text):
    assert read_text("store_id,segment\n1,city,\n2,town\n", read_stores) == {"1": "city", "2": "town"}


@given(st.permutations([('"Offer\nID"', "a"), ("name", "Tea"), ("value", "2"), ('"Supplier\r\ncode"', "x")]))
def test_titles_may_contain_line_breaks(read_text, columns):
    header, row = map(",".join, zip(*columns, strict=True))
    assert read_text(f"Spring offers\n{header}\n{row}\n") == [Offer("a", name="Tea", value=2)]


@pytest.mark.parametrize("header_index", [1, 2, 3])
@pytest.mark.parametrize(
    ("reader", "header", "row"),
    [
        (read_offers, "offer_id,name,value,end", '{},"Tea, large",1.50,'),
        (functools.partial(read_offers, listed=[Offer(each) for each in "abcd"]), "offer_id", "{}"),
        (read_stores, "segment;store_id", "city;{}-1"),
    ],
)
def test_row_above_the_header_is_refused(read_text, reader, header, row, header_index):
    lines = [row.format(key) for key in "abcd"]
    lines.insert(header_index, header)
    with pytest.raises(InputError, match=r"line 2: .* above the header"):
        read_text("\n".join(["Spring 2027", *lines]), reader)


@pytest.mark.parametrize(
    "title", ["stores", "stores,", "All stores, spring", "Exported,2027-01-09", '"Best" shops', '"']
)
def test_title_above_the_header_is_ignored_with_a_warning(read_text, caplog, title):
    assert read_text(f"{title}\nstore_id,segment\nulm,city\n", read_stores) == {"ulm": "city"}
    assert "line 1: ignoring" in caplog.text


def test_unquoted_comma_in_the_only_row_is_refused(read_text):
    header = "store_id,address,segment,note\n"
    with pytest.raises(InputError, match=r"line 2: .* double quotes"):
        read_text(header + "1,High St, Leeds,city,\n", read_stores)
    for row in ('1,"High St, Leeds",city,,', "1, High St, city, ,"):
        assert read_text(header + row, read_stores) == {"1": "city"}


def test_unquoted_comma_without_a_space_in_the_only_row_separates_two_cells(read_text):
    header = "store_id,address,segment,note\n"
    assert read_text(header + "1,High St,Leeds,city,\n", read_stores) == {"1": "Leeds"}
    assert read_text(header + '1,"High St,Leeds",city,\n', read_stores) == {"1": "city"}


@pytest.mark.parametrize(
    "cell", ["#NV", "#BEZUG!", "#N/D", "#N/B", "#¡REF!", "#¿NOMBRE?", "Err:502", "#ERROR!", "#ÜBERLAUF!"]
)
def test_localized_error_cell_is_refused(read_text, cell):
    with pytest.raises(InputError, match="spreadsheet error"):
        read_text(f"id;segment\n1;{cell}\n", read_stores)


@pytest.mark.parametrize("name", ["#1", "#SALE!", "#NY"])
def test_name_can_start_with_a_number_sign(read_text, name):
    assert read_text(f"{HEADER}a;{name};1")[0].name == name


@pytest.mark.parametrize(("delimiter", "suffix"), [(",", ";;"), (",", ";,"), (",", ";,;"), (";", ","), ("\t", ";")])
def test_lines_that_end_with_another_delimiter_are_refused(read_text, delimiter, suffix):
    with pytest.raises(InputError, match=r"line 1: .* ends with"):
        read_text(f"store_id{delimiter}segment{suffix}\r\n1{delimiter}city{suffix}\r\n", read_stores)


@pytest.mark.parametrize("row", ["bread,Bread,1,", "bread-2,Bread,$3,2030-06-01"])
def test_row_above_the_header_is_refused_although_it_differs_from_the_others(read_text, row):
    with pytest.raises(InputError, match="above the header"):
        read_text(f"{row}\noffer_id,name,value,end\ntea,Tea,1,2030-06-01\n")


@pytest.mark.parametrize(
    "line", ["\ufeffname,store_id,segment", '\ufeff"Name",Store ID,Segment', "----,--------,-------"]
)
def test_repeated_header_or_separator_line_is_no_store(read_text, line):
    content = f"\ufeffname,store_id,segment\nA,1,city\n{line}\nB,2,rural\nC,store,city\n"
    assert read_text(content, read_stores) == {"1": "city", "2": "rural", "store": "city"}


@pytest.mark.parametrize("header", ["segment,store_id", "id,segment", "name,store_id,segment"])
def test_second_header_with_other_titles_is_refused(read_text, header):
    with pytest.raises(InputError, match="line 3: a second header"):
        read_text(f"store_id,segment,name\n1,city\n{header}\nrural,2\n", read_stores)


def test_lines_that_start_with_another_delimiter_are_refused(read_text):
    with pytest.raises(InputError, match=r"line 1: .* starts with ';'"):
        read_text(";store_id,segment\n;1,city\n", read_stores)


@pytest.mark.parametrize("rows", ["1,city\n2,city;;\n3,city\n", "1,city ;\n2,city ;\n3,city\n"])
def test_delimiters_after_one_segment_create_no_segment(read_text, rows):
    assert set(read_text(f"store_id,segment\n{rows}", read_stores).values()) == {"city"}


def test_month_name_between_two_short_numbers_is_ambiguous_with_the_year_first(read_text):
    with pytest.raises(InputError, match="'27-Mar-14' is ambiguous with --date-order ymd"):
        read_text(f"{HEADER}tea;Tea;1;27-Mar-14;\n", date_order="ymd")
    assert read_text(f"{HEADER}tea;Tea;1;14-Mar-2027;\n", date_order="ymd")[0].start_s == to_time_s(2027, 3, 14)


@pytest.mark.parametrize("value", ["1,250", "1,250 €"])
def test_argument_whose_comma_may_be_a_decimal_mark_is_refused(value):
    cells = {"offer_id": "tea", "name": "Tea"}
    with pytest.raises(InputError, match="is ambiguous; write it without a comma"):
        parse_offer_cells(cells | {"value": value})
    assert parse_offer_cells(cells | {"value": "1,250.50"}).value == 1250.5


def test_min_delay_is_a_duration_and_0_if_empty(read_text):
    offers = read_text("id,name,value,min_delay\na,n,1,12h\nb,n,1,")
    assert [offer.min_delay_s for offer in offers] == [43_200, 0]


def test_category_and_brand_are_optional_texts(read_text):
    offers = read_text("id,name,value,Category,Brand\na,n,1,Hot drinks,007\nb,n,1,,")
    assert [(offer.category, offer.brand) for offer in offers] == [("Hot drinks", "007"), ("", "")]
    with pytest.raises(InputError, match=r"brand.*201 characters"):
        read_text(f"id,name,value,brand\na,n,1,{'x' * 201}")


@pytest.mark.parametrize("line", ["|-|-|", "|---|:-:|", "| :- | -: |", "|=|=|", "+---+---+", "|---+---|"])
def test_separator_of_a_pasted_table_is_no_store(read_text, line):
    assert read_text(f"|store_id|segment|\n{line}\n|a|city|\n", read_stores) == {"a": "city"}


@pytest.mark.parametrize("identifier", [";2", "2;;", "|2"])
def test_new_id_with_a_stray_delimiter_is_refused(read_text, identifier):
    with pytest.raises(InputError, match=r"line 3: store_id .* starts or ends with a delimiter"):
        read_text(f"segment,store_id\ncity,1\ncity,{identifier}\n", read_stores)
    flyer = f"name,value,offer_id\nTea,1,{identifier}\n"
    with pytest.raises(InputError, match=r"line 2: offer_id .* starts or ends with a delimiter"):
        read_text(flyer)
    assert read_text(flyer, functools.partial(read_offers, listed=[Offer(identifier)]))[0].name == "Tea"


def test_longest_list_of_store_ids_fits_in_a_cell(read_text):
    store_ids = tuple(f"{index:0{MAX_ID_LENGTH}}" for index in range(MAX_LISTED_STORE_COUNT))
    assert read_text(f"id,name,value,store_ids\na,n,1,{'; '.join(store_ids)}\n")[0].store_ids == store_ids
    with pytest.raises(InputError, match=r"line 2: .*limit \(4000000\); shorten the cell"):
        read_text(f"id,name,value,store_ids\na,n,1,{'1;' * 2_000_001}\n")


@pytest.mark.parametrize(
    ("cells", "warning_count"), [("1,80", 1), ("€2,5", 1), ("1.00,80", 0), ('"1,80",', 0), ('"1,80"', 0), ("1,600", 0)]
)
def test_two_cells_that_may_be_one_amount_are_reported(read_text, caplog, cells, warning_count):
    read_text(f"offer_id,name,value,outcome_window_s\ntea,Tea,{cells}\n")
    assert caplog.text.count(f"line 2: reading {cells!r} as two cells") == len(caplog.messages) == warning_count


@pytest.mark.xfail(raises=AssertionError, reason="such a row only gets a warning, and none with three decimals")
@pytest.mark.parametrize(("cells", "value"), [("1,05", 1.05), ("1,80", 1.8), ("1,250", 1.25)])
def test_unquoted_decimal_comma_in_a_row_that_lacks_a_cell_is_refused_or_read_as_one_amount(read_text, cells, value):
    with contextlib.suppress(InputError):
        assert read_text(f"offer_id,name,value,outcome_window_s\ntea,Tea,{cells}\n")[0].value == value


@given(
    hours=st.integers(-20, 20),
    start_suffix=st.sampled_from(["Z", " local"]),
    end_suffix=st.sampled_from(["Z", " local"]),
)
def test_period_is_refused_only_if_it_is_empty_in_every_time_zone(read_text, hours, start_suffix, end_suffix):
    start = datetime(2027, 3, 1, 9)
    content = f"{HEADER}a;n;1;{start}{start_suffix};{start + timedelta(hours=hours)}{end_suffix}\n"
    offset_factor = (start_suffix == " local") - (end_suffix == " local")
    if any(hours + offset_factor * offset_hours > 0 for offset_hours in range(-12, 15)):
        assert len(read_text(content)) == 1
    else:
        with pytest.raises(InputError, match="is not after start"):
            read_text(content)
