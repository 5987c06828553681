"""Reads the cells of an XLSX file with openpyxl.

Invariant: at most `MAX_UNPACKED_BYTES` are decompressed, whatever sizes the archive declares, and no work depends on
the coordinates of a cell or the area of a range.

It uses openpyxl's private parser of worksheets. The public read-only mode hides merged ranges and formulas without a
result, and the other mode allocates every cell of a merged range.
"""

import bisect
import contextlib
import io
import re
import warnings
import zipfile
from collections.abc import Iterator
from typing import Any, NamedTuple

import openpyxl
from openpyxl.cell.read_only import ReadOnlyCell
from openpyxl.styles.numbers import BUILTIN_FORMATS
from openpyxl.worksheet._reader import FORMULA_TAG, WorkSheetParser

from fedbandit.protocol.errors import InputError
from fedbandit.spreadsheets.table import ZIP_SIGNATURE, UploadedFile

MAX_UNPACKED_BYTES = 32 * 1024 * 1024
"""10,000 offers with every column take about 12 MiB."""
MAX_COMPRESSION_RATIO = 100
"""Above `MIN_RATIO_BYTES`. Sheets compress by a factor of 5 to 20."""
MIN_RATIO_BYTES = 1024 * 1024
MAX_TAG_COUNT = 1_500_000
"""A cell has about four, and each takes up to 10 µs to parse."""
MAX_PART_COUNT = 1_000
MAX_MERGED_CELL_COUNT = 1_000_000

_WORKBOOK_PART = "xl/workbook.xml"
_CORRECTED_FORMATS = {BUILTIN_FORMATS[44]: r'_("$"* #,##0.00_);_("$"* \(#,##0.00\);_("$"* "-"??_);_(@_)'}
"""openpyxl's text of the built-in accounting format lacks the semicolons between its sections."""
_NEEDS_CALCULATION = re.compile(rb"fullCalcOnLoad=[\"'](1|true)")
_SIZE_ADVICE = "copy the rows to a new workbook, or save them as CSV"
_SAVE_ADVICE = 'save it as "Excel Workbook (.xlsx)" without a password, or as "CSV UTF-8"'


class Cell(NamedTuple):
    value: Any
    number_format: str = "General"
    is_error: bool = False
    is_uncalculated: bool = False
    column_count: int = 1
    """Above 1 if it is merged with the cells to its right."""


Rows = dict[int, dict[int, Cell]]
"""The cells that are not empty, by row number and by column index from 0."""


class _SheetParser(WorkSheetParser):
    has_placeholders = False
    """Whether the writer asks for a calculation at the next load. XlsxWriter then stores 0 as each formula's result."""

    def parse_cell(self, element: Any) -> Any:
        cell: Any = super().parse_cell(element)
        lacks_result = cell["value"] is None and cell["data_type"] != "s" and element.get("t") != "str"
        is_placeholder = self.has_placeholders and cell["value"] is not None and element.findtext("{*}v") == "0"
        if (lacks_result or is_placeholder) and (formula := element.find(FORMULA_TAG)) is not None:
            return cell | {"value": f"={formula.text or ''}", "data_type": "f"}
        return cell


class Workbook:
    def __init__(self, file: UploadedFile) -> None:
        self._file = file
        if not file.content.startswith(ZIP_SIGNATURE):
            raise InputError(f"{file}: an .xls file, or a workbook with a password; {_SAVE_ADVICE}")
        with self._convert_errors():
            unpacked, self._has_placeholders = _unpack_archive(file)
            self._workbook: Any = openpyxl.load_workbook(unpacked, read_only=True, keep_links=False)
        self.sheet_names: list[str] = [each.title for each in self._workbook.worksheets]
        if not self.sheet_names:
            raise InputError(f'{file}: a "Strict Open XML" file, or one without a worksheet; {_SAVE_ADVICE}')
        self.visible_names = [each.title for each in self._workbook.worksheets if each.sheet_state == "visible"]

    def read_rows(self, sheet_name: str, max_row_count: int) -> Rows:
        """Return the first `max_row_count` rows that are not empty, with the cells that a vertical merge covers."""
        workbook, rows = self._workbook, Rows()
        sheet = workbook[sheet_name]
        with self._convert_errors(), sheet._get_source() as source:
            formats = workbook._date_formats, workbook._timedelta_formats
            parser = _SheetParser(source, sheet._shared_strings, True, workbook.epoch, *formats)
            parser.has_placeholders = self._has_placeholders
            for row_number, cells in parser.parse():
                if row := {each["column"] - 1: _convert_cell(sheet, each) for each in cells if _has_value(each)}:
                    rows.setdefault(row_number, {}).update(row)
                if len(rows) == max_row_count:
                    break
            self._fill_merged_cells(rows, parser.merged_cells.mergeCell if parser.merged_cells else ())
        return dict(sorted(rows.items()))

    def _fill_merged_cells(self, rows: Rows, ranges: Any) -> None:
        row_numbers, cell_count = sorted(rows), 0
        for each in ranges:
            start, end = bisect.bisect_right(row_numbers, each.min_row), bisect.bisect_right(row_numbers, each.max_row)
            if (cell_count := cell_count + end - start) > MAX_MERGED_CELL_COUNT:
                raise InputError(f"{self._file}: more than the limit of {MAX_MERGED_CELL_COUNT:,} merged cells")
            if (cell := rows.get(each.min_row, {}).get(each.min_col - 1)) is not None:
                cell = cell._replace(column_count=each.max_col - each.min_col + 1)
                for row_number in [each.min_row, *row_numbers[start:end]]:
                    rows[row_number][each.min_col - 1] = cell

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        """openpyxl raises many built-in exceptions for a damaged file, and warns of features that it cannot write."""
        try:
            with warnings.catch_warnings(action="ignore"):
                yield
        except InputError:
            raise
        except Exception as error:
            cause = error.__cause__ or error
            raise InputError(f"{self._file}: not a valid XLSX file ({cause!r:.200}); {_SAVE_ADVICE}") from error


def _unpack_archive(file: UploadedFile) -> tuple[io.BytesIO, bool]:
    """Return an uncompressed copy, and whether it needs a calculation. `ZipFile.read` ignores the declared size."""
    unpacked, tag_count = io.BytesIO(), 0
    with zipfile.ZipFile(io.BytesIO(file.content)) as source, zipfile.ZipFile(unpacked, "w") as target:
        parts = source.infolist()
        byte_count = sum(each.file_size for each in parts)
        if byte_count > min(MAX_UNPACKED_BYTES, max(MIN_RATIO_BYTES, MAX_COMPRESSION_RATIO * len(file.content))):
            raise InputError(
                f"{file}: it unpacks to {byte_count:,} bytes, and the limits are {MAX_UNPACKED_BYTES:,} bytes and "
                f"{MAX_COMPRESSION_RATIO} times its size; {_SIZE_ADVICE}"
            )
        if len(parts) > MAX_PART_COUNT:
            raise InputError(f"{file}: more than the limit of {MAX_PART_COUNT:,} parts; {_SIZE_ADVICE}")
        if _WORKBOOK_PART not in source.namelist():
            raise InputError(f"{file}: an .ods, .xlsb or other archive, not an XLSX file; {_SAVE_ADVICE}")
        for part in parts:
            if part.compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED):
                raise zipfile.BadZipFile(f"compression method {part.compress_type}")
            with source.open(part) as stream:
                target.writestr(part.filename, content := stream.read(part.file_size))
            if (tag_count := tag_count + content.count(b"<")) > MAX_TAG_COUNT:
                raise InputError(f"{file}: more than the limit of {MAX_TAG_COUNT:,} XML tags; {_SIZE_ADVICE}")
        needs_calculation = _NEEDS_CALCULATION.search(target.read(_WORKBOOK_PART)) is not None
    return unpacked, needs_calculation


def _has_value(cell: Any) -> bool:
    return cell["value"] is not None and not (isinstance(cell["value"], str) and not cell["value"].strip())


def _convert_cell(sheet: Any, cell: Any) -> Cell:
    if isinstance(cell["value"], str):
        return Cell(cell["value"], is_error=cell["data_type"] == "e", is_uncalculated=cell["data_type"] == "f")
    number_format = ReadOnlyCell(sheet, **cell).number_format or "General"
    return Cell(cell["value"], _CORRECTED_FORMATS.get(number_format, number_format))
