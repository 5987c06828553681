"""Flyers as XLSX. XlsxWriter writes them, so that the reader is not checked against its own library."""

import io
import logging
import random
import struct
import tracemalloc
import zipfile
from datetime import UTC, date, datetime, time
from typing import NamedTuple
from zoneinfo import ZoneInfo

import pytest
import xlsxwriter
from click.testing import CliRunner
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit.cli.main import main
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import InputError
from fedbandit.spreadsheets.readers import CsvOptions, read_offers
from fedbandit.spreadsheets.table import UploadedFile
from tests.spreadsheets.workbooks import Formula, Styled, write_workbook

HEADER = ["offer_id", "name", "value"]
ROW = ["a", "Apple", 1.5]
SHEET_PART = "xl/worksheets/sheet1.xml"


def read_content(content, **options):
    return read_offers(UploadedFile("flyer.xlsx", content), CsvOptions(**options))


def read_offer(cells, **options):
    row = dict(zip(HEADER, ROW, strict=True)) | cells
    (offer,) = read_content(write_workbook([list(row), list(row.values())]), **options)
    return offer


def edit_part(content, name, edit):
    result = io.BytesIO()
    with zipfile.ZipFile(io.BytesIO(content)) as source, zipfile.ZipFile(result, "w", zipfile.ZIP_DEFLATED) as target:
        for each in source.namelist():
            target.writestr(each, edit(source.read(each)) if each == name else source.read(each))
    return result.getvalue()


def edit_sheet(old, new):
    return edit_part(write_workbook([HEADER, ROW]), SHEET_PART, lambda text: text.replace(old, new))


def to_time_s(*parts):
    return datetime(*parts, tzinfo=UTC).timestamp()


@pytest.mark.parametrize(
    ("column", "cell", "field", "expected"),
    [
        ("offer_id", "007", "offer_id", "007"),
        ("offer_id", Styled(7, "000"), "offer_id", "007"),
        ("offer_id", Styled(1.1, "0.00"), "offer_id", "1.10"),
        ("offer_id", 4006381333931, "offer_id", "4006381333931"),
        ("offer_id", 100, "offer_id", "100"),
        ("name", Styled(0.2, "0%"), "name", "20%"),
        ("name", " Cre\u0300me\u00a0\nlarge ", "name", "Crème large"),
        ("name", "=1+1", "name", "=1+1"),
        ("name", True, "name", "TRUE"),
        ("value", 1.234, "value", 1.234),
        ("value", Styled(1.234, '#,##0.00 "€"'), "value", 1.234),
        ("value", 0.1 + 0.2, "value", 0.3),
        ("value", "1,50 €", "value", 1.5),
        ("value", Formula("=1+1.5", 2.5), "value", 2.5),
        ("prior_rate", Styled(0.045, "0%"), "prior_rate", 0.045),
        ("prior_rate", 1e-7, "prior_rate", 1e-7),
        ("outcome_window_s", Styled(7200, "#,##0"), "outcome_window_s", 7200),
        ("outcome_window_s", Styled(14, '0 "days"'), "outcome_window_s", 14 * 86_400),
        ("outcome_window_s", Styled(2, r"[Blue]General\ \h;@"), "outcome_window_s", 7200),
        ("outcome_window_s", Styled(60, '_(* #,##0_);_(* (#,##0);_(* "-"_);_(@_)'), "outcome_window_s", 60),
        ("prior_rate", Styled(0.5, '0.0"%"'), "prior_rate", 0.005),
        ("print_cap", Styled(1100 * 1.1, '#,##0 "pcs"'), "print_cap", 1210),
        ("payload", "two  spaces\r\n line", "payload", "two  spaces\n line"),
        ("start", Styled(date(2027, 2, 1), "dd/mm/yy"), "start_s", to_time_s(2027, 2, 1)),
        ("start", "1 Feb 2027", "start_s", to_time_s(2027, 2, 1)),
        ("end", Styled(date(2027, 2, 1), "[$-th-TH]d mmm"), "end_s", to_time_s(2027, 2, 2)),
        ("end", Styled(date(2027, 2, 1), "d/m/yy HH:MM"), "end_s", to_time_s(2027, 2, 1)),
        ("end", Styled(datetime(2027, 2, 1, 17, 59, 59, 999_000), "d h:mm"), "end_s", to_time_s(2027, 2, 1, 18)),
        ("end", Styled(datetime(2027, 2, 1, 5), "d/m/yy"), "end_s", to_time_s(2027, 2, 2)),
        ("end", Styled(datetime(2027, 2, 1, 5), 'd/m/yy "h";h:mm'), "end_s", to_time_s(2027, 2, 2)),
        ("start", Styled(datetime(2027, 2, 1, 23), "d/m/yy"), "start_s", to_time_s(2027, 2, 1)),
        ("start", Styled(datetime(2027, 2, 1, 23, 59, 59, 999_000), "d/m/yy"), "start_s", to_time_s(2027, 2, 2)),
        ("start", Styled(date(2027, 2, 1), "[<1]0.0;d/m/yy"), "start_s", to_time_s(2027, 2, 1)),
        ("offer_id", Styled("007", '"SKU-"@'), "offer_id", "SKU-007"),
        ("offer_id", Styled("007", "d/m/yy;@"), "offer_id", "007"),
        ("offer_id", Styled(4006381333931, r"0_);[Red]\(0\)"), "offer_id", "4006381333931"),
        ("offer_id", Styled(-7, "000"), "offer_id", "-007"),
        ("name", Styled(0.2, "0.0%"), "name", "20.0%"),
        ("payload", Styled(" a ", '_(* 0_);_(* (0);_(* "-"_);_(@_)'), "payload", " a "),
    ],
)
def test_cell_is_read_as_its_author_means_it(column, cell, field, expected):
    assert getattr(read_offer({column: cell}), field) == expected


@pytest.mark.parametrize(
    ("column", "cell", "expected"),
    [
        ("offer_id", 1234567890123456789, "was rounded"),
        ("payload", 1234567890123456789, "was rounded"),
        ("offer_id", Styled(date(2027, 3, 1), "mmm-d"), "was converted to a date"),
        ("value", Styled(date(2027, 5, 1), "d.m"), "was converted to a date"),
        ("outcome_window_s", Styled(time(2), "h:mm"), "was converted to a date or time"),
        ("store_ids", Styled(101102, "#,##0"), "is a number with the format '#,##0'"),
        ("store_ids", Styled(101.102, "0"), "is a number with the format '0'"),
        ("value", "1.234", "is ambiguous"),
        ("value", Styled(0.2, "0%"), "is not a number"),
        ("value", Formula("=1/0", "#DIV/0!"), "is a spreadsheet error"),
        ("name", Formula("=A1", 0), "'=A1' is a formula without a result"),
        ("end", Formula("=TODAY()", ""), "is a formula without a result"),
        ("end", 46419, "serial number"),
        ("end", "01/02/2027", "is ambiguous"),
        ("outcome_window_s", 1.234, "is not a duration"),
        ("outcome_window_s", Styled(14, '0 "Tage"'), "is displayed with the unknown unit 'Tage'"),
        ("value", Styled(95, "0¢"), "is in a currency's subunit"),
        ("value", Styled(95, "0[$¢-409]"), "is in a currency's subunit"),
        ("print_cap", Formula("=250/16", 15.625), "is not a whole number"),
    ],
)
def test_cell_with_an_unknown_meaning_is_refused_with_its_row(column, cell, expected):
    with pytest.raises(InputError, match=f"flyer.xlsx, sheet 'Offers', row 2: {column} .*{expected}"):
        read_offer({column: cell})


def test_formula_whose_result_is_empty_text_is_an_empty_cell():
    content = write_workbook([[*HEADER, "end"], [*ROW, Formula('=""', "x")]])
    assert read_content(edit_part(content, SHEET_PART, lambda text: text.replace(b">x<", b"><")))[0].end_s is None


def test_numbers_and_texts_have_separate_decimal_marks():
    content = write_workbook([HEADER, ["a", "A", 1.234], ["b", "B", 2.5], ["c", "C", "1.234"]])
    assert [each.value for each in read_content(content, decimal_mark=",")] == [1.234, 2.5, 1234]
    with pytest.raises(InputError, match=r"row 4: value '1\.234' is ambiguous"):
        read_content(content)


def test_dates_follow_the_time_zone_and_the_date_system():
    content = write_workbook([[*HEADER, "start"], [*ROW, Styled(date(2027, 2, 1), "d/m/yy")]], date_1904=True)
    assert read_content(content, time_zone=ZoneInfo("Europe/Berlin"))[0].start_s == to_time_s(2027, 1, 31, 23)


def test_layout_is_read_like_that_of_a_csv_file(caplog):
    rows = [
        ["Spring flyer"],
        [],
        [None, "Value", "ID", "Name", "colour"],
        [None, 1.5, "a", "Apple", Formula("=X", 0)],
        [],
    ]
    with caplog.at_level(logging.WARNING):
        assert read_content(write_workbook([*rows, [None, 1.5, "Total"]])) == [Offer("a", name="Apple", value=1.5)]
    assert "['colour']" in caplog.text and "row 6: ignoring the totals row" in caplog.text
    with pytest.raises(InputError, match="row 3: column E has a value, but no title"):
        read_content(write_workbook([HEADER, ROW, ["b", "B", 1, None, "2027-01-01"]]))
    with pytest.raises(InputError, match="row 1: offer_id 'a' is above the header"):
        read_content(write_workbook([ROW, HEADER, ["b", "B", 1]]))
    with pytest.raises(InputError, match="row 1 of sheet 'Offers' lacks value"):
        read_content(write_workbook([HEADER[:2], ROW]))


def test_merged_cell_applies_to_each_of_its_rows():
    output = io.BytesIO()
    with xlsxwriter.Workbook(output, {"in_memory": True}) as workbook:
        sheet = workbook.add_worksheet()
        for index, row in enumerate([[*HEADER, "end"], ROW, ["b", "B", 1], ["c", "C", 1]]):
            sheet.write_row(index, 0, row)
        sheet.merge_range("D2:D3", "2027-01-31")
    assert [each.end_s for each in read_content(output.getvalue())] == [to_time_s(2027, 2, 1)] * 2 + [None]


def test_cell_merged_across_two_known_columns_is_refused():
    def read_merged(cell_range, text):
        output = io.BytesIO()
        with xlsxwriter.Workbook(output, {"in_memory": True}) as workbook:
            sheet = workbook.add_worksheet()
            for index, row in enumerate([[*HEADER, "start", "end", "note"], ROW]):
                sheet.write_row(index, 0, row)
            sheet.merge_range(cell_range, text)
        return read_content(output.getvalue())

    with pytest.raises(InputError, match="row 2: end '' is merged with column D"):
        read_merged("D2:E2", "2027-01-31")
    assert read_merged("E2:XFD2", "2027-01-31")[0].end_s == to_time_s(2027, 2, 1)
    assert len(read_merged("A3:E3", "Total")) == 1


def test_sheet_is_chosen_only_if_no_other_has_offers(caplog, tmp_path):
    sheets = {"Notes": [["Read me"]], "Old": [HEADER, ["old", "Old", 1]], "March": [HEADER, ROW]}
    with caplog.at_level(logging.WARNING):
        assert read_content(write_workbook(sheets, hidden_names=["Old"]))[0].offer_id == "a"
    assert "ignoring the other sheets ['Notes']" in caplog.text
    (path := tmp_path / "flyer.xlsx").write_bytes(write_workbook(sheets))

    def check_flyer(*options):
        return CliRunner().invoke(main, ["offers", "check", str(path), *options], catch_exceptions=False).output

    assert "the sheets 'Old', 'March' each have a table; name one with --sheet" in check_flyer()
    assert "Apple" in check_flyer("--sheet", "march") and "Apple" not in check_flyer("--sheet", "Old")
    assert "no sheet is named 'April'; there are 'Notes', 'Old', 'March'" in check_flyer("--sheet", "April")


class Bomb(NamedTuple):
    content: bytes
    expected: str


def build_bombs():
    large = edit_part(write_workbook([HEADER, ROW]), "xl/styles.xml", lambda text: text + b" " * 40_000_000)
    understated = bytearray(large)
    struct.pack_into("<I", understated, large.rindex(b"xl/styles.xml") - 22, 100)  # The directory's file size.
    entities = b'<!DOCTYPE a [<!ENTITY a "aaaaaaaa"><!ENTITY b "&a;&a;&a;&a;">]><worksheet '
    return [
        Bomb(large, r"it unpacks to 40,0\d\d,\d+ bytes"),
        Bomb(edit_sheet(b"</sheetData>", b"<row/>" * 300_000 + b"</sheetData>"), "100 times its size"),
        Bomb(bytes(understated), "not a valid XLSX file .*CRC"),
        Bomb(edit_sheet(b"<worksheet ", entities), "not a valid XLSX file .*EntitiesForbidden"),
        Bomb(edit_sheet(b'r="C2"', b'r="ZZZ2"'), "column 18278 .* has a value, but no title"),
    ]


def test_bomb_is_refused_without_being_expanded():
    read_offer({})  # Imports are not traced.
    for content, expected in build_bombs():
        tracemalloc.start()
        try:
            with pytest.raises(InputError, match=expected):
                read_content(content)
            assert tracemalloc.get_traced_memory()[1] < 5_000_000
        finally:
            tracemalloc.stop()


def test_too_many_elements_are_refused_before_they_are_parsed():
    padding = random.Random(0).randbytes(100_000).hex().encode()  # It keeps the compression ratio below the limit.
    with pytest.raises(InputError, match="more than the limit of 1,500,000 XML tags"):
        read_content(edit_sheet(b"</sheetData>", b"<a/>" * 1_500_000 + padding + b"</sheetData>"))


def test_long_text_that_every_cell_refers_to_is_refused():
    rows = [HEADER, *([index, "x" * 30_000, 1] for index in range(5_000))]
    with pytest.raises(InputError, match="its cells have more than the limit of 134,217,728 characters"):
        read_content(write_workbook(rows))
    with pytest.raises(InputError, match="a number format has more than 1,000 characters"):
        read_offer({"value": Styled(1, "[" * 1_001)})


def test_far_rows_and_huge_merged_ranges_cost_nothing():
    merge = b'</sheetData><mergeCells><mergeCell ref="E1:XFD1048576"/></mergeCells>'
    for content in (edit_sheet(b'<row r="2"', b'<row r="2000000000000"'), edit_sheet(b"</sheetData>", merge)):
        assert read_content(content) == [Offer("a", name="Apple", value=1.5)]


@pytest.mark.parametrize("row_count", [10_001, 11_500])
def test_too_many_rows_are_refused(row_count):
    rows = b"<row><c><v>1</v></c></row>" * (row_count - 1)
    with pytest.raises(InputError, match="more than the limit of 10,000 rows"):
        read_content(edit_sheet(b"</sheetData>", rows + b"</sheetData>"))


def test_other_workbook_formats_are_named():
    with pytest.raises(InputError, match=r"an \.xls file, or a workbook with a password"):
        read_content(b"\xd0\xcf\x11\xe0" + bytes(100))
    with zipfile.ZipFile(output := io.BytesIO(), "w") as archive:
        archive.writestr("content.xml", "")
    with pytest.raises(InputError, match=r"an \.ods"):
        read_content(output.getvalue())
    with pytest.raises(InputError, match=r"\.xlsb"):
        read_content(
            edit_part(write_workbook([HEADER, ROW]), "_rels/.rels", lambda xml: xml.replace(b"k.xml", b"k.bin"))
        )


@settings(max_examples=30)
@given(
    value=st.decimals("0.001", "999999", places=3),
    number=st.integers(0, 10**15 - 1),
    day=st.dates(date(1971, 1, 1), date(4998, 1, 1)),
)
def test_typed_cells_equal_their_csv_text(value, number, day):
    text = f"offer_id,name,value,end\n{number:06},Apple,{value},{day}\n"
    offer = read_offer({"offer_id": Styled(number, "000000"), "value": float(value), "end": Styled(day, "d/m/yy")})
    assert [offer] == read_content(text.encode(), decimal_mark=".")


@settings(max_examples=100)
@given(
    data=st.data(), part=st.sampled_from([SHEET_PART, "xl/styles.xml", "xl/workbook.xml", "xl/sharedStrings.xml", None])
)
def test_damaged_workbook_is_read_or_refused(data, part):
    def damage(content):
        start = 4 + data.draw(st.integers(0, 10_000)) % len(content)  # The length depends on the time.
        inserted = data.draw(st.binary(max_size=3) | st.text("0123456789e-.", max_size=5).map(str.encode))
        return content[:start] + inserted + content[start + data.draw(st.integers(0, 4)) :]

    content = write_workbook([[*HEADER, "end"], [Styled(7, "000"), "A", 1.5, Styled(date(2027, 1, 1), "d/m/yy")]])
    try:
        offers = read_content(edit_part(content, part, damage) if part else damage(content))
    except InputError:
        return
    assert len(offers) == 1


@pytest.mark.parametrize("number", [b"1e999", b"9" * 400, b"1e-400", b"-1"])
def test_number_out_of_range_is_refused(number):
    with pytest.raises(InputError, match="row 2: value"):
        read_content(edit_sheet(b"<v>1.5</v>", b"<v>%b</v>" % number))
