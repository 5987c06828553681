"""Converts a workbook's typed cell to the text that the parsers of CSV cells read.

A numeric column gets the stored number with its displayed unit, and a text column the displayed number. A cell whose
displayed text is not known is refused there.
"""

import math
import re
from datetime import date, datetime, time, timedelta
from decimal import Decimal

from openpyxl.styles.numbers import is_date_format

from fedbandit.spreadsheets.number_cells import NumberText
from fedbandit.spreadsheets.table import ERROR_CELL_REASON, Column, InvalidText, normalize_cell
from fedbandit.spreadsheets.workbooks.cells import Cell
from fedbandit.spreadsheets.workbooks.number_formats import (
    FORMAT_LITERAL,
    apply_text_format,
    find_displayed_zone,
    parse_unit,
    select_section,
)

UNCALCULATED_REASON = "is a formula without a result; recalculate the workbook, and save it again"
DIGIT_COUNT = 15
"""The significant digits that spreadsheet programs keep of an entered number."""

_PADDED_FORMAT = re.compile(r"(?=[#0])#*(0*)(?:\.(0+))?(%?)")
_INVISIBLE_TOKEN = re.compile(r"[_*].|\\? |\[(?!\$[^-])[^\]]*\]")
"""Padding, a colour, a condition or a locale."""
_TEXT_ADVICE = "format the column as text and enter it again"


def format_cell(cell: Cell, column: Column) -> str:
    value, number_format = cell.value, cell.number_format
    if cell.is_error:
        return _mark_invalid(value, ERROR_CELL_REASON)
    if cell.is_uncalculated:
        return _mark_invalid(value, UNCALCULATED_REASON)
    if isinstance(value, str):
        *lines, last_line = re.split(r"\r\n?|\n", apply_text_format(number_format, value))
        return normalize_cell("\n".join([*map(str.rstrip, lines), last_line]), column.is_verbatim)
    if isinstance(value, bool):
        return str(value).upper()
    if isinstance(value, date | time | timedelta):
        text = _format_datetime(value, number_format) if isinstance(value, datetime) else str(value)
        if column.is_date:
            return text
        return _mark_invalid(text, f"was converted to a date or time by the spreadsheet program; {_TEXT_ADVICE}")
    return _format_number(value, number_format, column)


def format_covered_cell(first_cell: Cell, column_name: str) -> str:
    """Return the text of a cell that a range covers, from its `first_cell` in column `column_name`."""
    if first_cell.is_uncalculated:
        return _mark_invalid(first_cell.value, UNCALCULATED_REASON)
    return _mark_invalid("", f"is merged with column {column_name}; unmerge the cells, and fill in each")


def _format_datetime(value: datetime, number_format: str) -> str:
    """A cell that displays no time is a date, whatever time it stores. An `end` then includes the whole day."""
    rounded = _round_to_second(value)
    has_time = _has_code(number_format, "hs") if is_date_format(number_format) else rounded.time() != time()
    text = rounded.isoformat(" ") if has_time else rounded.date().isoformat()
    return f"{text} {find_displayed_zone(number_format)}".rstrip()


def describe_hidden_date_part(cell: Cell) -> str | None:
    """Return a warning if the author may mean another time than `format_cell` returns."""
    if not (isinstance(cell.value, datetime) and is_date_format(cell.number_format)):
        return None
    text, stored_time = _format_datetime(cell.value, cell.number_format), _round_to_second(cell.value).time()
    if stored_time != time() and not _has_code(cell.number_format, "hs"):
        return f"is read as {text}, without the time {stored_time} that its format hides; to use a time, display it"
    return None if _has_code(cell.number_format, "d") else f"is read as {text}, although its format hides the day"


def _round_to_second(value: datetime) -> datetime:
    return (min(value, datetime.max - timedelta(seconds=1)) + timedelta(seconds=0.5)).replace(microsecond=0)


def _has_code(number_format: str, letters: str) -> bool:
    return not set(letters).isdisjoint(FORMAT_LITERAL.sub("", number_format).lower())


def _format_number(value: float, number_format: str, column: Column) -> str:
    number = Decimal(f"{Decimal(value):.{DIGIT_COUNT}g}").normalize()
    if not math.isfinite(number):
        return _mark_invalid(str(number), ERROR_CELL_REASON)
    section = select_section(number_format, number)
    is_percentage = _has_code(section, "%")
    number = number.scaleb(2) if is_percentage else number
    if column.is_numeric or column.is_date:
        if is_percentage:
            return f"{number:f}%"
        text = NumberText(f"{number:f}")
        try:
            text.unit = parse_unit(section)
        except ValueError as error:
            return _mark_invalid(text, str(error))
        return text
    if number.adjusted() >= DIGIT_COUNT:
        return _mark_invalid(f"{number:E}", f"was rounded by the spreadsheet program; {_TEXT_ADVICE}")
    if (code := _INVISIBLE_TOKEN.sub("", section)).lower() in ("general", "@"):
        return f"{number:f}"
    whole, _, fraction = f"{abs(number):f}".partition(".")
    if (padded := _PADDED_FORMAT.fullmatch(code)) is None or len(fraction) > len(padded[2] or ""):
        return _mark_invalid(f"{number:f}", f"is a number with the format {number_format!r:.40}; {_TEXT_ADVICE}")
    digits = f"{whole.zfill(len(padded[1]))}.{fraction.ljust(len(padded[2] or ''), '0')}".removesuffix(".")
    return f"{'-' if number < 0 else ''}{digits}{padded[3]}"


def _mark_invalid(text: str, reason: str) -> InvalidText:
    invalid = InvalidText(text)
    invalid.reason = reason
    return invalid
