"""Finds the sheet and the header of a table in a workbook, and returns the rows as `table.read_table` does."""

import logging
from collections.abc import Iterator, Sequence

from openpyxl.utils import get_column_letter

from fedbandit.protocol.errors import InputError
from fedbandit.spreadsheets.table import (
    MAX_LINES_BEFORE_HEADER,
    Column,
    Row,
    Sheet,
    Table,
    UploadedFile,
    create_table,
    filter_data_records,
    locate_row,
    map_columns,
)
from fedbandit.spreadsheets.workbooks.cell_texts import (
    UNCALCULATED_REASON,
    describe_hidden_date_part,
    format_cell,
    format_covered_cell,
)
from fedbandit.spreadsheets.workbooks.cells import Cell
from fedbandit.spreadsheets.workbooks.sheets import Rows, Workbook

logger = logging.getLogger(__name__)

MAX_COLUMN_COUNT = 256
MAX_SKIPPED_ROW_COUNT = 1_000
"""Titles, separators and repeated headers."""
MAX_LISTED_SHEET_COUNT = 20

_TEXT_COLUMN = Column("")


def read_workbook_table(
    file: UploadedFile, columns: Sequence[Column], sheet_name: str | None, max_row_count: int
) -> Table:
    """Without `sheet_name`, read the only visible sheet whose header names every required column."""
    workbook = Workbook(file)
    sheet, header_number = _find_table(file, workbook, columns, sheet_name)
    rows = workbook.read_rows(sheet.name, read_count := max_row_count + MAX_SKIPPED_ROW_COUNT)
    if len(rows) >= read_count:
        raise InputError(f"{sheet}: more than the limit of {max_row_count:,} rows")
    titles = rows.get(header_number, {})
    for index in (index for index, cell in titles.items() if cell.is_uncalculated):
        raise InputError(
            f"{locate_row(sheet, header_number)}: the title of column {_name_column(index)} {UNCALCULATED_REASON}"
        )
    header = _format_titles(titles)
    table, used = create_table(sheet, header_number, header, columns)
    table.ignored_sheets = [name for name in workbook.visible_names if name != sheet.name and sheet_name is None]
    columns_by_index = {used[column.name]: column for column in columns if column.name in used}
    covered_indexes = {each for index in used.values() for each in range(index + 1, index + titles[index].column_count)}

    def format_row(row: dict[int, Cell]) -> list[str]:
        cells = [""] * len(header)
        for index, cell in row.items():
            for covered_index in range(index + 1, min(index + cell.column_count, len(header))):
                cells[covered_index] = format_covered_cell(cell, _name_column(index))
            if index < len(header):
                cells[index] = format_cell(cell, columns_by_index.get(index, _TEXT_COLUMN))
        return cells

    def build_row(row_number: int, cells: Sequence[str]) -> Row:
        return Row(row_number, {name: cells[index] for name, index in used.items()})

    def iterate_records() -> Iterator[tuple[int, list[str]]]:
        for row_number, row in rows.items():
            if row_number <= header_number:
                continue
            for index in (index for index in row if index >= len(header) or index in covered_indexes):
                raise InputError(
                    f"{locate_row(sheet, row_number)}: column {_name_column(index)} has a value, but no title; "
                    f"give it a title of its own in row {header_number}, or delete the value"
                )
            yield row_number, format_row(row)

    table.rows_above_header = [build_row(each, format_row(row)) for each, row in rows.items() if each < header_number]
    for record in filter_data_records(sheet, iterate_records(), header, columns):
        table.add_row(build_row(*record), max_row_count)
    if not table.rows:
        raise InputError(f"{sheet}: no rows below the header in row {header_number}")
    for index, column in columns_by_index.items():
        if column.is_date:
            _warn_of_hidden_date_parts(
                table, column, {number: row[index] for number, row in rows.items() if index in row}
            )
    return table


def _warn_of_hidden_date_parts(table: Table, column: Column, cells: dict[int, Cell]) -> None:
    """`cells` are those of `column`, by row number."""
    warnings = [(number, warning) for number, cell in cells.items() if (warning := describe_hidden_date_part(cell))]
    if warnings:
        (row_number, warning), *others = warnings
        suffix = f" (and {len(others):,} more in this column)" if others else ""
        logger.warning("%s: %s %s%s", locate_row(table.path, row_number), column.name, warning, suffix)


def _find_table(
    file: UploadedFile, workbook: Workbook, columns: Sequence[Column], sheet_name: str | None
) -> tuple[Sheet, int]:
    """Return the sheet, and the number of its header's row."""
    names = workbook.visible_names
    if sheet_name is not None:
        names = [each for each in workbook.sheet_names if each.strip().casefold() == sheet_name.strip().casefold()]
        if not names:
            raise InputError(
                f"{file}: no sheet is named {sheet_name!r:.100}; there are {_join_names(workbook.sheet_names)}"
            )
    required = {column.name: None for column in columns if column.is_required}
    header_numbers, fewest_missing, detail = {}, len(required), f"none of the sheets {_join_names(names)} has one"
    for name in names:
        for row_number, missing in _list_missing_columns(
            workbook.read_rows(name, MAX_LINES_BEFORE_HEADER + 1), columns
        ):
            if not missing:
                header_numbers[name] = row_number
                break
            if len(missing) < fewest_missing:
                fewest_missing, detail = len(missing), f"row {row_number} of sheet {name!r} lacks {', '.join(missing)}"
    if not header_numbers:
        raise InputError(f"{file}: expected a header row with the columns {', '.join(required)}, but {detail}")
    if len(header_numbers) > 1:
        raise InputError(
            f"{file}: the sheets {_join_names(list(header_numbers))} each have a table; name one with --sheet"
        )
    ((name, row_number),) = header_numbers.items()
    return Sheet(file, name), row_number


def _list_missing_columns(rows: Rows, columns: Sequence[Column]) -> Iterator[tuple[int, list[str]]]:
    """Yield each row's number with the required columns that it does not name."""
    for row_number, row in rows.items():
        found = map_columns(_format_titles(row), columns)
        yield row_number, [column.name for column in columns if column.is_required and column.name not in found]


def _format_titles(row: dict[int, Cell]) -> list[str]:
    titles = {index: format_cell(cell, _TEXT_COLUMN) for index, cell in row.items() if index < MAX_COLUMN_COUNT}
    return [titles.get(index, "") for index in range(max(titles, default=-1) + 1)]


def _name_column(index: int) -> str:
    return get_column_letter(index + 1) if index < MAX_COLUMN_COUNT else f"{index + 1} (of at most {MAX_COLUMN_COUNT})"


def _join_names(names: Sequence[str]) -> str:
    return ", ".join(f"{name!r:.40}" for name in names[:MAX_LISTED_SHEET_COUNT])
