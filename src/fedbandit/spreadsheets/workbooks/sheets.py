"""Lists the worksheets of an XLSX file, and reads their rows.

Invariant: no work depends on the coordinates of a cell or the area of a range.

Only what determines a cell's text is parsed. openpyxl's loader also validates fonts, fills and print settings, and
refuses valid files for them. It also hides formulas without a result, and corrupts escaped text.
"""

import bisect
import contextlib
from collections.abc import Iterator, Sequence
from xml.etree.ElementTree import Element

from openpyxl.utils.cell import coordinate_to_tuple
from openpyxl.worksheet.cell_range import CellRange

from fedbandit.protocol.errors import InputError
from fedbandit.spreadsheets.table import MAX_FILE_BYTES, ZIP_SIGNATURE, UploadedFile
from fedbandit.spreadsheets.workbooks.cells import Cell, CellParser, decode_text
from fedbandit.spreadsheets.workbooks.package import MAX_PART_COUNT, Package, get_local_name

MAX_MERGED_CELL_COUNT = 1_000_000

_SAVE_ADVICE = 'save it as "Excel Workbook (.xlsx)" without a password, or as "CSV UTF-8"'

Rows = dict[int, dict[int, Cell]]
"""The cells that are not empty, by row number and by column index from 0."""


class Workbook:
    def __init__(self, file: UploadedFile) -> None:
        self._file = file
        if not file.content.startswith(ZIP_SIGNATURE):
            raise InputError(f"{file}: an .xls file, or a workbook with a password; {_SAVE_ADVICE}")
        self._part_names: dict[str, str] = {}
        self.visible_names: list[str] = []
        with self._convert_errors():
            self._package = package = Package(file)
            part_name = dict(package.read_relationships("").values()).get("officeDocument")
            if part_name is None or part_name.endswith(".bin"):
                raise InputError(f"{file}: an .ods, .xlsb or other archive, not an XLSX file; {_SAVE_ADVICE}")
            workbook, relationships = package.parse_part(part_name), package.read_relationships(part_name)
            part_names = dict(relationships.values())
            strings, styles = (package.parse_part(part_names.get(kind)) for kind in ("sharedStrings", "styles"))
            self._cell_parser = CellParser(workbook, strings, styles)
            for sheet in workbook.iterfind("{*}sheets/{*}sheet"):
                # The sheet of a macro module has no relationship.
                relationship_id = next((value for key, value in sheet.items() if key.endswith("}id")), "")
                if relationship_id and relationships[relationship_id].kind == "worksheet":
                    self._add_sheet(sheet, relationships[relationship_id].part_name)
        self.sheet_names = list(self._part_names)
        if not self.sheet_names:
            raise InputError(f"{file}: it has no worksheet; {_SAVE_ADVICE}")

    def _add_sheet(self, sheet: Element, part_name: str) -> None:
        name = decode_text(sheet.attrib["name"])
        if name in self._part_names or part_name in self._part_names.values():
            raise ValueError(f"sheet {name} has the name or the part of another sheet")
        if len(self._part_names) == MAX_PART_COUNT:
            raise InputError(f"{self._file}: more than the limit of {MAX_PART_COUNT:,} sheets")
        self._part_names[name] = part_name
        if sheet.get("state") not in ("hidden", "veryHidden"):
            self.visible_names.append(name)

    def read_rows(self, sheet_name: str, max_row_count: int) -> Rows:
        """Return the first `max_row_count` rows that are not empty, with the cells that a vertical merge covers."""
        rows, row_number = Rows(), 0
        ranges: list[CellRange] = []
        with self._convert_errors():
            for element in self._package.iterate_elements(self._part_names[sheet_name]):
                if (name := get_local_name(element)) == "mergeCell":
                    ranges.append(CellRange(element.attrib["ref"]))
                elif name == "row":
                    row_number = self._add_row(rows, ranges, element, int(float(element.get("r", row_number + 1))))
                    element.clear()
                    if len(rows) >= max_row_count:
                        break
            self._fill_merged_cells(rows, ranges if len(rows) < max_row_count else ())
        # Any number of cells can refer to one long shared string.
        texts = (cell.value for row in rows.values() for cell in row.values() if isinstance(cell.value, str))
        if sum(map(len, texts)) > MAX_FILE_BYTES:
            raise InputError(f"{self._file}: its cells have more than the limit of {MAX_FILE_BYTES:,} characters")
        return {number: row for number, row in sorted(rows.items()) if row}

    def _add_row(self, rows: Rows, ranges: list[CellRange], row: Element, row_number: int) -> int:
        """Return the row's number. Append the range of each uncalculated array formula, whose cells are all unknown."""
        column_number = 0
        for element in row.iterfind("{*}c"):
            reference = element.get("r")
            row_number, column_number = coordinate_to_tuple(reference) if reference else (row_number, column_number + 1)
            if (cell := self._cell_parser.parse_cell(element)) is None:
                continue
            rows.setdefault(row_number, {})[column_number - 1] = cell
            if cell.is_uncalculated:
                formulas = (each for each in element.iterfind("{*}f[@ref]") if each.get("t") in ("array", "dataTable"))
                ranges += (CellRange(each.attrib["ref"]) for each in formulas)
        return row_number

    def _fill_merged_cells(self, rows: Rows, ranges: Sequence[CellRange]) -> None:
        """Give each row of a range its first cell. A value that the range covers is not displayed, and is dropped."""
        row_numbers, cell_count = sorted(rows), 0
        for each in ranges:
            start, end = bisect.bisect_left(row_numbers, each.min_row), bisect.bisect_right(row_numbers, each.max_row)
            indexes = range(each.min_col - 1, each.max_col)
            cell = rows.get(each.min_row, {}).get(indexes.start)
            for row in (rows[row_number] for row_number in row_numbers[start:end]):
                candidates = indexes if len(indexes) <= len(row) else list(row)
                if (cell_count := cell_count + max(len(candidates), 1)) > MAX_MERGED_CELL_COUNT:
                    raise InputError(f"{self._file}: more than the limit of {MAX_MERGED_CELL_COUNT:,} merged cells")
                for index in filter(indexes.__contains__, candidates):
                    row.pop(index, None)
                if cell is not None:
                    row[indexes.start] = cell._replace(column_count=len(indexes))

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        """The parsers of the archive, the XML and the values raise many built-in exceptions for a damaged file."""
        try:
            yield
        except InputError:
            raise
        except Exception as error:
            cause = error.__cause__ or error
            raise InputError(f"{self._file}: not a valid XLSX file ({cause!r:.200}); {_SAVE_ADVICE}") from error
