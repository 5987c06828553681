"""Decodes a worksheet's cell, with the workbook's shared strings and number formats (ECMA-376 part 1, 18.3.1.4).

Invariant: a cell is empty only if the file says so. One without a known value is an error or is uncalculated.
"""

import re
from collections.abc import Iterator
from datetime import date, datetime, time
from typing import Any, NamedTuple
from xml.etree.ElementTree import Element

from openpyxl.styles.numbers import BUILTIN_FORMATS, is_date_format, is_timedelta_format
from openpyxl.utils.datetime import MAC_EPOCH, WINDOWS_EPOCH, from_excel, from_ISO8601

from fedbandit.spreadsheets.workbooks.number_formats import select_section
from fedbandit.spreadsheets.workbooks.package import get_local_name

MAX_FORMAT_LENGTH = 1_000
"""Excel allows 255 characters."""

_EQUIVALENT_FORMAT_IDS = {
    **dict.fromkeys([*range(27, 32), *range(34, 37), *range(50, 59), *range(71, 74), 81], 14),
    32: 20,
    33: 21,
    59: 1,
    60: 2,
    61: 3,
    62: 4,
    67: 9,
    68: 10,
    69: 12,
    70: 13,
    74: 17,
    75: 20,
    76: 21,
    77: 22,
    78: 45,
    79: 46,
    80: 47,
}
"""The Chinese, Japanese, Korean and Thai formats of 18.8.30, each with a format that displays the same quantity."""
_BUILT_IN_FORMATS = {
    **BUILTIN_FORMATS,
    **{format_id: BUILTIN_FORMATS[equivalent] for format_id, equivalent in _EQUIVALENT_FORMAT_IDS.items()},
    44: r'_("$"* #,##0.00_);_("$"* \(#,##0.00\);_("$"* "-"??_);_(@_)',  # openpyxl's lacks the semicolons.
}
_ESCAPED_CHARACTER = re.compile(r"_x([0-9A-Fa-f]{4})_")
_BOOLEANS = {"0": False, "false": False, "1": True, "true": True}


class Cell(NamedTuple):
    value: Any
    number_format: str = "General"
    is_error: bool = False
    is_uncalculated: bool = False
    column_count: int = 1
    """Above 1 if it covers the cells to its right, as a merged cell or an uncalculated array formula does."""


class CellParser:
    def __init__(self, workbook: Element, shared_strings: Element, styles: Element) -> None:
        self._strings = [_join_text_runs(each) for each in shared_strings.iterfind("{*}si")]
        self._number_formats = _list_number_formats(styles)
        self._epoch = MAC_EPOCH if _has_flag(workbook, "workbookPr", "date1904") else WINDOWS_EPOCH
        self._needs_calculation = _has_flag(workbook, "calcPr", "fullCalcOnLoad")

    def parse_cell(self, element: Element) -> Cell | None:
        """Return None for an empty cell."""
        children = {get_local_name(child): child for child in element}
        cell_type, text = element.get("t", "n"), (children["v"].text or "") if "v" in children else None
        if "is" in children:
            cell_type, text = "inlineStr", _join_text_runs(children["is"])
        if "f" in children and self._lacks_result(formula := children["f"].text or "", cell_type, text):
            return Cell(f"={formula}", is_uncalculated=True)
        if cell_type == "e":
            return Cell(text or "#N/A", is_error=True)
        if text is None or not text.strip():
            return None
        number_format = self._number_formats[_parse_index(element.get("s") or "0")]
        if cell_type == "n":
            return self._parse_number(float(text), number_format)
        if cell_type == "d":
            value = from_ISO8601(text.strip())
            return Cell(datetime.combine(value, time()) if type(value) is date else value, number_format)
        if cell_type == "b":
            return Cell(_BOOLEANS[text.strip().lower()])
        if cell_type == "s":
            text = self._strings[_parse_index(text)]
        elif cell_type not in ("str", "inlineStr"):
            raise ValueError(f"cell {element.get('r')} has the unknown type {cell_type}")
        elif "is" not in children:
            text = decode_text(text)
        return Cell(text, number_format) if text and not text.isspace() else None

    def _lacks_result(self, formula: str, cell_type: str, text: str | None) -> bool:
        """A writer that requests a calculation at the next load stores 0 or empty text in place of each result."""
        if text is None:
            return True
        if text.strip():
            return self._needs_calculation and cell_type != "s" and text in ("0", "0.0")
        return cell_type not in ("str", "inlineStr") or (self._needs_calculation and '""' not in formula)

    def _parse_number(self, number: float, number_format: str) -> Cell:
        if number_format == "General" or not is_date_format(section := select_section(number_format, number)):
            return Cell(number, number_format)
        try:
            return Cell(from_excel(number, self._epoch, is_timedelta_format(section)), section)
        except (OverflowError, ValueError):
            return Cell("#VALUE!", is_error=True)


def decode_text(text: str) -> str:
    """Replace each escape `_xHHHH_` by its UTF-16 code unit (22.9.2.19)."""
    if "_x" not in text:
        return text
    code_units = _ESCAPED_CHARACTER.sub(lambda match: chr(int(match[1], 16)), text)
    return code_units.encode("utf-16", "surrogatepass").decode("utf-16", "surrogatepass")


def _join_text_runs(element: Element) -> str:
    """The phonetic runs (`rPh`) are not part of the text."""
    runs = [*element.iterfind("{*}t"), *element.iterfind("{*}r/{*}t")]
    return "".join(decode_text(run.text or "") for run in runs)


def _list_number_formats(styles: Element) -> list[str]:
    """Return them by style index. A workbook can redefine a built-in format."""
    codes = _BUILT_IN_FORMATS | {
        int(each.attrib["numFmtId"]): decode_text(each.get("formatCode", ""))
        for each in styles.iterfind("{*}numFmts/{*}numFmt")
    }
    if max(map(len, codes.values())) > MAX_FORMAT_LENGTH:
        raise ValueError(f"a number format has more than {MAX_FORMAT_LENGTH:,} characters")
    cell_styles = _iterate_cell_styles(styles.iterfind("{*}cellXfs/*"))
    return [codes.get(int(each.get("numFmtId", 0))) or "General" for each in cell_styles] or ["General"]


def _iterate_cell_styles(elements: Iterator[Element]) -> Iterator[Element]:
    """A style that uses a writer's extension has a fallback without it (part 3, `AlternateContent`)."""
    for element in elements:
        yield from [element] if get_local_name(element) == "xf" else element.iterfind("{*}Fallback/{*}xf")


def _has_flag(workbook: Element, element_name: str, attribute_name: str) -> bool:
    elements = workbook.iterfind(f"{{*}}{element_name}")
    return any(_BOOLEANS[each.get(attribute_name, "0").strip().lower()] for each in elements)


def _parse_index(text: str) -> int:
    if (index := int(text)) < 0:
        raise ValueError(f"index {index} is negative")
    return index
