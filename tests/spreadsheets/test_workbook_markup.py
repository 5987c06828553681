"""The markup that ECMA-376 allows and other writers produce, as edits of a workbook that XlsxWriter wrote."""

import io
import re
import zipfile
from datetime import date, datetime

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit.protocol.errors import InputError
from tests.spreadsheets.test_workbooks import HEADER, ROW, read_content, read_offer, to_time_s
from tests.spreadsheets.workbooks import Styled, write_workbook

FLYER = write_workbook([[*HEADER, "note", "end", "payload"], [*ROW, "x", Styled(date(2027, 2, 1), "d/m/yy"), "text"]])
NO_CALCULATION = (' fullCalcOnLoad="1"', "")


def read_edited_offer(*replacements, content=FLYER, encoding="utf-8"):
    """Apply each pair of a pattern and its replacement to the name and the XML of every part."""
    with zipfile.ZipFile(io.BytesIO(content)) as source:
        parts = {name: source.read(name).decode() for name in source.namelist()}
    for pattern, replacement in replacements:
        edited = {re.sub(pattern, replacement, name): re.sub(pattern, replacement, xml) for name, xml in parts.items()}
        assert edited != parts, pattern
        parts = edited
    with zipfile.ZipFile(output := io.BytesIO(), "w") as target:
        for name, xml in parts.items():
            target.writestr(name, xml.encode(encoding))
    (offer,) = read_content(output.getvalue())
    return offer


def replace_cell(reference, markup):
    return f'<c r="{reference}".*?</c>', f'<c r="{reference}" {markup}</c>'


def merge_cells(reference):
    return "</sheetData>", f'</sheetData><mergeCells><mergeCell ref="{reference}"/></mergeCells>'


EQUIVALENT_EDITS = {
    "part names": [(r"workbook\.xml", "book2.xml"), ("styles.xml", "s.xml"), ("sharedStrings.xml", "t.xml")],
    "directory": [("xl/", "data/")],
    "case of a part name": [("^xl/sharedStrings.xml", "xl/SharedStrings.xml")],
    "backslashes": [("^xl/worksheets/", r"xl\\worksheets\\")],
    "absolute target": [('Target="worksheets', 'Target="/xl/worksheets')],
    "target with dots": [('Target="styles', 'Target="../xl/./styles')],
    "percent-encoded target": [('/sheet1.xml"', '/my%20sheet.xml"'), ("/sheet1.xml$", "/my sheet.xml")],
    "strict schema": [
        ("schemas.openxmlformats.org/officeDocument/2006", "purl.oclc.org/ooxml/officeDocument"),
        ("schemas.openxmlformats.org/spreadsheetml/2006", "purl.oclc.org/ooxml/spreadsheetml"),
    ],
    "namespace prefix": [("<(/?)(c|v|row)([ >])", r"<\1x:\2\3"), ('<worksheet xmlns=("[^"]*")', r"\g<0> xmlns:x=\1")],
    "no references": [(r' r="\w+"', "")],
    "only cell references": [(r'<row r="\d+"', "<row")],
    "incorrect dimension": [('<dimension ref="[^"]*"', '<dimension ref="A1"')],
    "empty fill": [("</fills>", "<fill/></fills>")],
    "font family": [('<family val="2"', '<family val="34"')],
    "colour": [('<color theme="1"', '<color rgb="F00"')],
    "print titles": [
        (
            "<calcPr",
            '<definedNames><definedName name="_xlnm.Print_Titles" localSheetId="0">#N/A</definedName>'
            "</definedNames><calcPr",
        )
    ],
    "unknown attributes": [("<(sheetView|workbookView|pageMargins|xf) ", r'<\1 extension="1" ')],
    "filter": [
        (
            "</sheetData>",
            '</sheetData><autoFilter ref="A1:F2"><filterColumn colId="0"><customFilters><customFilter val="a"/>'
            "</customFilters></filterColumn></autoFilter>",
        )
    ],
    "extension in a row": [("</row>", "<extLst/></row>")],
    "macro module": [("</sheets>", '<sheet name="Module1" sheetId="2" state="veryHidden" r:id=""/></sheets>')],
    "style with a fallback": [
        (
            "(<cellXfs[^>]*>)(<xf [^>]*/>)",
            r'\1<m:AlternateContent xmlns:m="urn:m"><m:Choice>\2</m:Choice>'
            r"<m:Fallback>\2</m:Fallback></m:AlternateContent>",
        )
    ],
    "conditional format with the same ID": [
        ('<dxfs count="0"/>', '<dxfs><dxf><numFmt numFmtId="164" formatCode="0"/></dxf></dxfs>')
    ],
    "redefined built-in format": [('numFmtId="164"', 'numFmtId="3"')],
    "ISO date": [replace_cell("E2", 's="1" t="d"><v>2027-02-01T05:00:00.000Z</v>')],
    "ISO date without a format": [replace_cell("E2", 't="d"><v>2027-02-01</v>')],
    "date system as a word": [("<workbookPr ", '<workbookPr date1904="true" '), ("46419", "44957")],
    "inline text in a value": [replace_cell("F2", 't="inlineStr"><v>text</v>')],
    "inline text without a type": [replace_cell("F2", "><is><t>text</t></is>")],
    "runs": [("<t>text</t>", '<r><rPr><family val="34"/></rPr><t>te</t></r><r><t>xt</t></r><rPh><t>kana</t></rPh>')],
    "value under a merged cell": [
        merge_cells("F2:G2"),
        ("</row></sheetData>", '<c r="G2"><v>1</v></c></row></sheetData>'),
    ],
    **{
        f"built-in format {format_id}": [('xf numFmtId="164"', f'xf numFmtId="{format_id}"')]
        for format_id in (14, 15, 16, 17, *range(27, 32), *range(34, 37), *range(50, 59), *range(71, 75), 81)
    },
}


@pytest.mark.parametrize("name", EQUIVALENT_EDITS)
def test_equivalent_markup_gives_the_same_offer(name):
    offer = read_edited_offer(*EQUIVALENT_EDITS[name])
    assert (offer.name, offer.value, offer.end_s, offer.payload) == ("Apple", 1.5, to_time_s(2027, 2, 2), "text")


def test_parts_can_be_utf_16():
    assert read_edited_offer(("UTF-8", "UTF-16"), encoding="utf-16") == read_edited_offer()


@pytest.mark.parametrize("calculation_edits", [[], [NO_CALCULATION]])
@pytest.mark.parametrize(
    "markup",
    [
        *(f't="{cell_type}"><f>A1</f>' for cell_type in ("str", "s", "n", "b", "d", "e", "inlineStr")),
        't="str"><f t="shared" si="0"/>',
        "><f>A1</f><v/>",
        "><f>A1</f><v> </v>",
    ],
)
def test_formula_without_a_result_is_refused(markup, calculation_edits):
    with pytest.raises(InputError, match=r"row 2: end .* is a formula without a result"):
        read_edited_offer(replace_cell("E2", markup), *calculation_edits)


@pytest.mark.parametrize(("markup", "expected"), [('t="str"><f>A1</f><v/>', ""), ("><f>A1</f><v>0.0</v>", "0")])
def test_placeholder_is_a_result_only_if_no_calculation_is_requested(markup, expected):
    assert read_edited_offer(replace_cell("F2", markup), NO_CALCULATION).payload == expected
    with pytest.raises(InputError, match="is a formula without a result"):
        read_edited_offer(replace_cell("F2", markup))


@pytest.mark.parametrize(
    ("replacements", "expected"),
    [
        ([replace_cell("E2", 't="e">')], "row 2: end .* is a spreadsheet error"),
        ([replace_cell("E1", 't="str"><f>Titles!A1</f>')], "row 1: the title of column E is a formula without"),
        (
            [replace_cell("D2", '><f t="array" ref="D2:E2">Dates</f>'), replace_cell("E2", ">")],
            "row 2: end '=Dates' is a formula without a result",
        ),
        ([merge_cells("D2:E2")], "row 2: end '' is merged with column D"),
        ([merge_cells("E1:F1"), replace_cell("F1", ">")], "row 2: column F has a value, but no title"),
        ([merge_cells("C1:D1"), replace_cell("D1", ">")], "row 2: column D has a value, but no title"),
        ([replace_cell("F2", 't="s"><v>-1</v>')], "not a valid XLSX file"),
        ([replace_cell("F2", 't="x"><v>1</v>')], "not a valid XLSX file .*F2 has the unknown type x"),
    ],
)
def test_cell_with_an_unknown_value_is_refused(replacements, expected):
    with pytest.raises(InputError, match=expected):
        read_edited_offer(*replacements)


def test_value_under_an_empty_merged_cell_is_not_read():
    assert read_edited_offer(merge_cells("D2:E2"), replace_cell("D2", ">")).end_s is None


@pytest.mark.parametrize("markup", ['t="str"><v>{}</v>', 't="inlineStr"><is><t>{}</t></is>', None])
@pytest.mark.parametrize(
    ("stored", "expected"),
    [
        ("caf_x00E9_ _x20ac_", "café €"),
        ("a_x005F_x000D_b", "a_x000D_b"),
        ("ax005F_b", "ax005F_b"),
        ("_xD83C__xDF4E_", "\U0001f34e"),
        ("a_x000D_\nb_x001D_c", "a\nb\x1dc"),
    ],
)
def test_escapes_are_decoded_once(markup, stored, expected):
    replacement = replace_cell("F2", markup.format(stored)) if markup else ("<t>text</t>", f"<t>{stored}</t>")
    assert read_edited_offer(replacement).payload == expected


@settings(max_examples=40, derandomize=True)
@given(st.lists(st.sampled_from(["_x0041_.", "_x005F_.", "x005F_.", "\x02", "é", "<", "\U0001f34e"]), max_size=5))
def test_written_text_is_read_back(fragments):
    text = f"[{''.join(fragments)}]"
    assert read_offer({"payload": text}).payload == text


@settings(max_examples=30, derandomize=True)
@given(st.datetimes(datetime(1971, 1, 1), datetime(4998, 1, 1)).map(lambda value: value.replace(microsecond=0)))
def test_date_is_read_as_displayed(value):
    for number_format, text in (("yyyy-mm-dd", str(value.date())), ("yyyy-mm-dd hh:mm:ss", str(value))):
        assert read_offer({"end": Styled(value, number_format)}) == read_offer({"end": text})


@pytest.mark.parametrize(
    ("number_format", "text"),
    [
        ('yyyy-mm-dd" local"', "2027-02-01 local"),
        ('yyyy-mm-dd"T"hh:mm:ss"Z"', "2027-02-01T00:00:00Z"),
        (r"yyyy-mm-dd hh:mm\ \U\T\C;@", "2027-02-01 00:00 UTC"),
        ('yyyy-mm-dd hh:mm"+01:00"', "2027-02-01 00:00+01:00"),
        ('dd.mm.yyyy hh:mm" Uhr"', "2027-02-01 00:00"),
    ],
)
def test_date_has_the_zone_that_its_format_displays(number_format, text):
    assert read_offer({"end": Styled(datetime(2027, 2, 1), number_format)}) == read_offer({"end": text})


def test_date_that_displays_an_abbreviated_zone_is_refused():
    with pytest.raises(InputError, match="CET"):
        read_offer({"end": Styled(datetime(2027, 2, 1), 'yyyy-mm-dd hh:mm" CET"')})


def test_hidden_part_of_a_date_is_reported_once_for_its_column(caplog):
    cells = [Styled(date(2027, 2, 1), "mmm-yy"), Styled(datetime(2027, 2, 1, 18), "d/m/yy")]
    read_content(write_workbook([[*HEADER, "start", "end"], [*ROW, *cells], ["b", "B", 1, None, cells[1]]]))
    assert [message.partition("row 2: ")[2] for message in caplog.messages] == [
        "start is read as 2027-02-01, although its format hides the day",
        "end is read as 2027-02-01, without the time 18:00:00 that its format hides; to use a time, display it "
        "(and 1 more in this column)",
    ]
