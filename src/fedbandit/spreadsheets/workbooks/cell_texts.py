"""Converts a workbook's typed cell to the text that the parsers of CSV cells read.

A numeric column gets the stored number with its displayed unit, and a text column the displayed number. A cell whose
displayed text is not known is refused there.
"""

import math
import re
from datetime import date, datetime, time, timedelta
from decimal import Decimal

from fedbandit.spreadsheets.number_cells import NumberText
from fedbandit.spreadsheets.table import ERROR_CELL_REASON, Column, InvalidText, normalize_cell
from fedbandit.spreadsheets.workbooks.number_formats import FORMAT_LITERAL, parse_unit, select_section
from fedbandit.spreadsheets.workbooks.sheets import Cell

DIGIT_COUNT = 15
"""The significant digits that spreadsheet programs keep of an entered number."""

_PADDED_FORMAT = re.compile(r"(0+)(?:\.(0+))?")
_ESCAPED_CONTROL_CHARACTER = re.compile(r"_x(00[01][0-9A-Fa-f])_")
_TEXT_ADVICE = "format the column as text and enter it again"


def format_cell(cell: Cell, column: Column) -> str:
    value, number_format = cell.value, cell.number_format
    if cell.is_error:
        return _mark_invalid(value, ERROR_CELL_REASON)
    if cell.is_uncalculated:
        return _mark_invalid(value, "is a formula without a result; recalculate the workbook, and save it again")
    if isinstance(value, str):
        text = _ESCAPED_CONTROL_CHARACTER.sub(lambda match: chr(int(match[1], 16)), value)
        return normalize_cell(re.sub(r"[^\S\r\n]*(\r\n?|\n)", "\n", text), column.is_verbatim)
    if isinstance(value, bool):
        return str(value).upper()
    if isinstance(value, date | time | timedelta):
        text = _format_datetime(value, number_format) if isinstance(value, datetime) else str(value)
        if column.is_date:
            return text
        return _mark_invalid(text, f"was converted to a date or time by the spreadsheet program; {_TEXT_ADVICE}")
    return _format_number(value, number_format, column)


def format_covered_cell(column_name: str) -> str:
    """Return the text of a cell that a merged range covers, from its first cell in column `column_name`."""
    return _mark_invalid("", f"is merged with column {column_name}; unmerge the cells, and fill in each")


def _format_datetime(value: datetime, number_format: str) -> str:
    """Midnight is a date without a time, unless the cell displays the time. An `end` then includes the whole day."""
    rounded = (min(value, datetime.max - timedelta(seconds=1)) + timedelta(seconds=0.5)).replace(microsecond=0)
    has_time = rounded.time() != time() or "h" in FORMAT_LITERAL.sub("", number_format).lower()
    return rounded.isoformat(" ") if has_time else rounded.date().isoformat()


def _format_number(value: float, number_format: str, column: Column) -> str:
    number = Decimal(f"{Decimal(value):.{DIGIT_COUNT}g}").normalize()
    if not math.isfinite(number):
        return _mark_invalid(str(number), ERROR_CELL_REASON)
    section = select_section(number_format, number)
    if "%" in FORMAT_LITERAL.sub("", section):
        return f"{number.scaleb(2):f}%"
    if column.is_numeric or column.is_date:
        text = NumberText(f"{number:f}")
        try:
            text.unit = parse_unit(section)
        except ValueError as error:
            return _mark_invalid(text, str(error))
        return text
    if number.adjusted() >= DIGIT_COUNT:
        return _mark_invalid(f"{number:E}", f"was rounded by the spreadsheet program; {_TEXT_ADVICE}")
    if number_format.lower() in ("general", "@"):
        return f"{number:f}"
    if (padded := _PADDED_FORMAT.fullmatch(number_format)) is None:
        return _mark_invalid(f"{number:f}", f"is a number with the format {number_format!r:.40}; {_TEXT_ADVICE}")
    whole, _, fraction = f"{number:f}".partition(".")
    return f"{whole.zfill(len(padded[1]))}.{fraction.ljust(len(padded[2] or ''), '0')}".removesuffix(".")


def _mark_invalid(text: str, reason: str) -> InvalidText:
    invalid = InvalidText(text)
    invalid.reason = reason
    return invalid
