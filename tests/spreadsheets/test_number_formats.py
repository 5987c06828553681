"""A workbook's number is read only if its number format displays the quantity that the cell stores."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.protocol.errors import InputError
from fedbandit.spreadsheets.table import Column, InvalidText
from fedbandit.spreadsheets.workbooks.cell_texts import format_cell
from fedbandit.spreadsheets.workbooks.sheets import Cell
from tests.spreadsheets.test_workbooks import HEADER, edit_part, read_content, read_offer
from tests.spreadsheets.workbooks import Styled, write_workbook

TIERED_FORMAT = '[>=1000000]0.0,,"M";[>=1000]0.0,"K";0'


@pytest.mark.parametrize(
    ("column", "value", "number_format", "expected"),
    [
        ("print_cap", 50, '0"k"', "unit 'k'"),
        ("print_cap", 50, r"0\K", "unit 'K'"),
        ("redemption_cap", 2, '0 "Mio."', "unit 'Mio.'"),
        ("print_cap", 50, '0",000"', "unit ',000'"),
        ("print_cap", 50, '0 "per store"', "unit 'per store'"),
        ("print_cap", 5_000, '"$"#,##0', "unit '\\$'"),
        ("print_cap", 50, '[>=1000]0;0"k"', "unit 'k'"),
        ("print_cap", 50_000, "#,##0,", "divides it by 1,000"),
        ("print_cap", 50_000, '0.0,"M"', "divides it by 1,000"),
        ("value", 2, '0.0 "k€"', "unit 'k€'"),
        ("value", 2, '[$$-409]0"K"', "unit '\\$K'"),
        ("value", 2, '0 "TEUR"', "unit 'TEUR'"),
        ("value", 95, '0 "ct"', "unit 'ct'"),
        ("value", 95, '0"c"', "unit 'c'"),
        ("value", 95, '0"p"', "unit 'p'"),
        ("value", 20, '0"%"', "unit '%'"),
        ("value", 1.234, '#,##0.00 "%€"', "unit '%€'"),
        ("value", 180, r"0\.00", "unit '.'"),
        ("value", 1_800, r"0\.000", "unit '.'"),
        ("value", 180, r"#\,#0", "unit ','"),
        ("value", 2, '0 "M$"', "unit 'M\\$'"),
        ("value", 2, '[$RD$-1C0A]0"K"', "unit '\\$K'"),
        ("value", 1_800, "0,.00", "divides it by 1,000"),
        ("prior_rate", 0.5, '0.0"‰"', "unit '‰'"),
        ("prior_rate", 0.5, '0.0 "bp"', "unit 'bp'"),
        ("outcome_window_s", 30_000, '0, "s"', "divides it by 1,000"),
        ("min_delay_s", 2, '[>=60]0 "s";0 "Std"', "unit 'Std'"),
        ("max_view_age_s", 2_000_000, "0,,", "divides it by 1,000,000"),
    ],
)
def test_number_that_is_displayed_as_another_quantity_is_refused(column, value, number_format, expected):
    with pytest.raises(InputError, match=f"row 2: {column} '{value}' .*{expected}"):
        read_offer({column: Styled(value, number_format)})


@pytest.mark.parametrize(
    ("column", "value", "number_format"),
    [
        *(("print_cap", value, TIERED_FORMAT) for value in (500, 50_000, 2_500_000)),
        ("print_cap", 50_000, '#,##0, "Tsd. Stk."'),
        ("print_cap", 50, '0 "coupons";-0 "k";"none"'),
        ("print_cap", 50_000, "# ##0"),
        ("print_cap", 50_000, "0.00E+00"),
        ("value", 1_500, '0.0,"k€"'),
        ("value", 1.5, '_("$"* #,##0.00_);_("$"* \\(#,##0.00\\);_("$"* "-"??_);_(@_)'),
        ("value", 1.5, "#,##0.00\\ [$лв.-402]"),
        ("value", 1.5, "[$R$-416] #,##0.00"),
        ("value", 1.5, '#,##0.00 "zł"'),
        ("value", 2, '"Fr." #,##0.-'),
        ("value", 1.5, '[$-409]0.00 "EUR";[Red]0%'),
        ("value", 1.5, "[$RD$-1C0A]#,##0.00"),
        ("value", 1.5, r"[$$U-380A]\ #,##0.00"),
        ("value", 1.5, "#,##0.00\\ [$\u200f₪-40D]"),
        ("value", 1.5, '"R"#,##0.00'),
        ("value", 1.5, '"S/"\\ #,##0.00'),
        ("value", 1.5, '"KES "#,##0.00'),
        ("value", 1.5, '"\u062f.\u0625.\u200f"\\ #,##0.00_-'),
        ("value", 2, '#,##0",-"'),
        ("value", 2, "#,##0.\\\u2013"),
        ("value", 150_000, r'[>=100000]"₹"\ ##\,##\,##0.00;"₹"\ ##,##0.00'),
        ("print_cap", 150_000, r"[>=10000000]##\,##\,##\,##0;[>=100000]##\,##\,##0;##,##0"),
        ("print_cap", 1_500_000, r"#\'###\'##0"),
        ("print_cap", 1_500, "#'##0"),
        ("print_cap", 1_500, '#"."##0'),
        ("outcome_window_s", 45, '[>=3600]0 "h";0 "s"'),
    ],
)
def test_number_that_is_displayed_as_the_stored_quantity_is_read(column, value, number_format):
    assert getattr(read_offer({column: Styled(value, number_format)}), column) == value


@pytest.mark.parametrize("format_id", [*range(9), 11, *range(37, 45), 48])
def test_value_with_a_built_in_format_is_read(format_id):
    content = write_workbook([HEADER, ["a", "A", Styled(2, "0.0000")]])
    content = edit_part(
        content, "xl/styles.xml", lambda text: text.replace(b'xf numFmtId="164"', b'xf numFmtId="%d"' % format_id)
    )
    assert read_content(content)[0].value == 2


def test_numbers_in_two_currencies_are_refused():
    rows = [["a", "A", Styled(1.5, '0.00 "€"')], ["b", "B", Styled(1.5, "[$£-809]0.00")]]
    with pytest.raises(InputError, match=r"row 3: value '1\.5' is not in €"):
        read_content(write_workbook([HEADER, *rows]))


@given(st.text('0#,.;"\\[]<>=$-_*k% 1e', max_size=20), st.integers(-5, 10**7))
def test_any_number_format_keeps_the_stored_number_or_is_refused(number_format, value):
    text = format_cell(Cell(value, number_format), Column("print_cap", is_numeric=True))
    assert isinstance(text, InvalidText) or text in (str(value), f"{100 * value}%")
