"""Splits a CSV file into named cells, and collects the errors of a table with their line numbers."""

import csv
import io
import re
import unicodedata
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, TypeVar

from fedbandit.protocol.errors import InputError

T = TypeVar("T")

MAX_FILE_BYTES = 128 * 1024 * 1024
MAX_CELL_LENGTH = 4_000_000
"""The longest list of `store_ids`, with quotes and spaces, takes half of it."""
MAX_HEADER_LENGTH = 128 * 1024
MAX_LINES_BEFORE_HEADER = 30
MAX_REPORTED_ERROR_COUNT = 10
ERROR_CELL_REASON = "is a spreadsheet error; correct the cell and save the file again"
_DELIMITERS = ",;\t|"
WORKBOOK_SIGNATURES = ZIP_SIGNATURE, _ = b"PK\x03\x04", b"\xd0\xcf\x11\xe0"
_SEPARATOR_CELL = re.compile(r"[:+]?[-=][-=:+ ]*")
_SPLIT_NUMBER = re.compile(r"[^\d,]?[\d. ']*\d,\d{1,3}(\.\d+)? ?[^\w,]?")
_SPLIT_AMOUNT = re.compile(r"[^\w,]? ?\d{1,9},\d\d? ?[^\w,]?")
_ERROR_CELL = re.compile(
    r"Err:\d{3}|####+|#(N/[ABD]|NV)|#\u00bf?(NAME|NAAM|NOM|NOME|NOMBRE)\?|#\u00a1?(REF|RIF|BEZUG|VERW|VALUE|VALEUR"
    r"|VALORE?|WERT|WAARDE|DIV/0|DEEL/0|NUM|N\u00daM|NOMBRE|ZAHL|GETAL|NULL?O?|LEEG|SPILL|CALC|ERROR"
    r"|\u00dcBERLAUF|OVERLOOP|PROPAGATION|EPARS|ESPANSIONE|DESBORDAMIENTO|DESPEJAR|KALK)!"
)
"""In English, Dutch, French, German, Italian, Portuguese and Spanish."""


@dataclass(frozen=True)
class UploadedFile:
    name: str
    content: bytes

    def __str__(self) -> str:
        return self.name

    def open(self, mode: Literal["rb"]) -> io.BytesIO:
        return io.BytesIO(self.content)


InputFile = Path | UploadedFile


@dataclass(frozen=True)
class Sheet:
    file: InputFile
    name: str

    def __str__(self) -> str:
        return f"{self.file}, sheet {self.name!r}"


class InvalidText(str):
    """A workbook's cell that `Row.parse_cell` refuses with `reason`."""

    reason: str


@dataclass(frozen=True)
class Column:
    name: str
    aliases: tuple[str, ...] = ()
    is_required: bool = True
    is_numeric: bool = False
    is_verbatim: bool = False
    """Whether its cells keep their characters and their inner white space."""
    is_date: bool = False
    is_amount: bool = False
    """Whether its numbers can have a decimal comma."""


@dataclass(frozen=True, slots=True)
class Row:
    line_number: int
    cells: Mapping[str, str]

    def parse_cell(self, column_name: str, parse: Callable[[str], T]) -> T:
        """Return `parse` of the cell's text, which is empty for an absent column. A ValueError names the cell."""
        text = self.cells.get(column_name, "")
        try:
            if isinstance(text, InvalidText):
                raise ValueError(text.reason)
            if _ERROR_CELL.fullmatch(text):
                raise ValueError(ERROR_CELL_REASON)
            return parse(text)
        except ValueError as error:
            raise ValueError(f"{column_name} {_shorten_text(text)!r} {error}") from error


@dataclass
class Table:
    path: InputFile | Sheet
    rows: list[Row] = field(default_factory=list)
    ignored_columns: list[str] = field(default_factory=list)
    ignored_sheets: list[str] = field(default_factory=list)
    titles: dict[str, str] = field(default_factory=dict)
    """The normalized title in the file, by column name."""
    lines_above_header: list[str] = field(default_factory=list)
    rows_above_header: list[Row] = field(default_factory=list)
    """Those lines that are not blank, split like `rows`."""
    split_amounts: list[tuple[int, str]] = field(default_factory=list)
    """The line number and the text of each two cells that may be one amount with an unquoted decimal comma."""

    def add_row(self, row: Row, max_row_count: int) -> None:
        if len(self.rows) == max_row_count:
            raise InputError(f"{locate_row(self.path, row.line_number)}: more than the limit of {max_row_count:,} rows")
        self.rows.append(row)

    def parse_rows(self, parse_row: Callable[[Row], T], max_error_count: int = MAX_REPORTED_ERROR_COUNT) -> list[T]:
        """Return every parsed row, or raise one InputError that lists the first invalid rows."""
        results, errors = [], []
        for row in self.rows:
            try:
                results.append(parse_row(row))
            except ValueError as error:
                errors.append(f"{locate_row(self.path, row.line_number)}: {error}")
                if len(errors) == max_error_count:
                    errors.append(f"stopped after {max_error_count} errors")
                    break
        if errors:
            raise InputError("\n".join(errors))
        return results


def locate_row(path: InputFile | Sheet, line_number: int) -> str:
    return f"{path}, {'row' if isinstance(path, Sheet) else 'line'} {line_number}"


def create_table(
    path: InputFile | Sheet, line_number: int, header: Sequence[str], columns: Sequence[Column]
) -> tuple[Table, dict[str, int]]:
    """Return a table without rows, and the index of each column in `header`, by name."""
    indexes = map_columns(header, columns)
    for name, column_indexes in indexes.items():
        if len(column_indexes) > 1:
            titles = " and ".join(repr(header[index]) for index in column_indexes)
            raise InputError(f"{locate_row(path, line_number)}: columns {titles} both mean {name}; keep one")
    used = {name: column_indexes[0] for name, column_indexes in indexes.items()}
    table = Table(path, ignored_columns=[title for i, title in enumerate(header) if title and i not in used.values()])
    table.titles = {name: _normalize_title(header[index]) for name, index in used.items()}
    return table, used


def read_table(
    path: InputFile, columns: Sequence[Column], encoding: str, max_row_count: int, *, may_be_empty: bool = False
) -> Table:
    """Read the rows below the first line that names every required column. Blank rows are skipped."""
    csv.field_size_limit(max(csv.field_size_limit(), MAX_CELL_LENGTH))  # The module has no limit per reader.
    lines = io.StringIO(_read_text(path, encoding), newline=None).readlines()
    header_index, delimiter = _find_header(path, lines, columns)
    verbatim_indexes: set[int] = set()
    records = _read_records(path, lines, header_index, delimiter, verbatim_indexes)
    header_line_number, header = next(records)
    table, used = create_table(path, header_line_number, header, columns)
    verbatim_indexes.update(used[column.name] for column in columns if column.is_verbatim and column.name in used)
    titled_count = max(index for index, title in enumerate(header) if title) + 1
    last_index = max(index for index, title in enumerate(header) if title.strip(_DELIMITERS))
    if last_index in used.values() and (last_title := header[last_index]).endswith(tuple(_DELIMITERS)):
        raise InputError(
            f"{path}, line {header_line_number}: the delimiter is {delimiter!r}, but the header ends with "
            f"{last_title[-1]!r}; delete that from the end of every line"
        )
    if 0 in used.values() and header[0].startswith(tuple(_DELIMITERS)):
        raise InputError(
            f"{path}, line {header_line_number}: the delimiter is {delimiter!r}, but the header starts with "
            f"{header[0][0]!r}; delete that from the start of every line"
        )
    table.lines_above_header = lines[:header_index]
    for line_number, line in enumerate(table.lines_above_header, 1):
        cells = next(csv.reader([line[:MAX_HEADER_LENGTH]], delimiter=delimiter, skipinitialspace=True))
        if any(cells):
            cells += [""] * len(header)
            table.rows_above_header.append(Row(line_number, {name: cells[i].strip() for name, i in used.items()}))
    numeric_indexes = [used[column.name] for column in columns if column.is_numeric and column.name in used]
    amount_indexes = [used[column.name] for column in columns if column.is_amount and column.name in used]
    line_numbers_by_cell_count: dict[int, int] = {}
    shifted_row: tuple[int, int] | None = None
    for line_number, cells in filter_data_records(path, records, header, columns):
        if any(cells[titled_count:]):
            raise InputError(
                f"{path}, line {line_number}: {len(cells)} cells under a header of {titled_count} columns; "
                f"put a cell that contains {delimiter!r} in double quotes, or give every column a title"
            )
        for index in numeric_indexes if delimiter == "," and len(cells) != len(header) else ():
            if _SPLIT_NUMBER.fullmatch(number := _join_cell_pair(cells, index)):
                raise InputError(
                    f"{path}, line {line_number}: {number!r} may be one number or two cells; put a number that "
                    f"contains a comma in double quotes, and give the row {len(header)} cells like the header"
                )
        for index in amount_indexes if delimiter == "," else ():
            if _SPLIT_AMOUNT.fullmatch(amount := _join_cell_pair(cells, index)):
                table.split_amounts.append((line_number, amount))
        line_numbers_by_cell_count.setdefault(max(len(cells), len(header)), line_number)
        if len(cells) > len(header) and _has_mixed_spacing(lines[line_number - 1], delimiter):
            shifted_row = shifted_row or (len(cells), line_number)
        cells += [""] * (titled_count - len(cells))
        table.add_row(Row(line_number, {name: cells[index] for name, index in used.items()}), max_row_count)
    # An unquoted delimiter shifts the last cell out of its row. If it can be empty, only length or spacing shows it.
    is_last_required = any(column.is_required and used[column.name] == titled_count - 1 for column in columns)
    if (shifted_row or len(line_numbers_by_cell_count) > 1) and not is_last_required:
        cell_count, line_number = shifted_row or max(line_numbers_by_cell_count.items())
        raise InputError(
            f"{path}, line {line_number}: {cell_count} cells, which is more than the header has; "
            f"put a cell that contains {delimiter!r} in double quotes, or delete the last {delimiter!r}"
        )
    if not (table.rows or may_be_empty):
        raise InputError(f"{path}: no rows below the header on line {header_line_number}")
    return table


def filter_data_records(
    path: InputFile | Sheet, records: Iterable[tuple[int, list[str]]], header: Sequence[str], columns: Sequence[Column]
) -> Iterator[tuple[int, list[str]]]:
    """Skip blank records, separator lines and the repeated headers of concatenated files."""
    indexes, titles = map_columns(header, columns), list(map(_normalize_title, header))
    known_titles = {_normalize_title(name) for column in columns for name in (column.name, *column.aliases)}
    for line_number, cells in records:
        if all(not cell or _SEPARATOR_CELL.fullmatch(cell) for cell in cells):
            continue
        used_cells = (cells[index] for index, *_ in indexes.values() if index < len(cells))
        has_title = not known_titles.isdisjoint(map(_normalize_title, used_cells))
        if not (has_title and map_columns(cells, columns).keys() >= indexes.keys()):
            yield line_number, cells
        elif list(map(_normalize_title, cells)) != titles:
            raise InputError(
                f"{locate_row(path, line_number)}: a second header that differs from the first; "
                "import its rows from another file, or delete the line if their columns are the same"
            )


def _join_cell_pair(cells: Sequence[str], index: int) -> str:
    """Return the cell at `index` and the next one as the file has them, or empty text if there is no next one."""
    return f"{cells[index]},{cells[index + 1]}" if index + 1 < len(cells) else ""


def _has_mixed_spacing(line: str, delimiter: str) -> bool:
    """Return whether a space follows only some of the unquoted delimiters, as it does a comma in text."""
    cells = re.sub('"[^"]*"', "_", line).split(delimiter)[1:]
    return len({cell.startswith(" ") for cell in cells if cell.strip()}) > 1


def load_file(path: InputFile) -> UploadedFile:
    """Read `path` once, because it may be a pipe."""
    with path.open("rb") as file:
        data = file.read(MAX_FILE_BYTES + 1)
    if len(data) > MAX_FILE_BYTES:
        raise InputError(f"{path}: larger than the limit of {MAX_FILE_BYTES // 2**20} MiB")
    return UploadedFile(str(path), data)


def _read_text(path: InputFile, encoding: str) -> str:
    data = load_file(path).content
    if data.startswith(WORKBOOK_SIGNATURES):
        raise InputError(f'{path}: a workbook (.xlsx, .ods or .xls), not a CSV file; save its sheet as "CSV UTF-8"')
    try:
        return data.decode(encoding).removeprefix("\ufeff")
    except LookupError as error:
        raise InputError(f"--encoding {encoding!r} is not a text encoding; examples: cp1252, utf-16") from error
    except UnicodeDecodeError as error:
        line_number = data.count(b"\n", 0, error.start) + 1
        raise InputError(
            f"{path}, line {line_number}: byte 0x{data[error.start]:02x} is not valid {encoding}; save the file as "
            '"CSV UTF-8", or pass --encoding (cp1252 for Excel\'s plain "CSV", utf-16 for its "Unicode Text")'
        ) from error


def _find_header(path: InputFile, lines: Sequence[str], columns: Sequence[Column]) -> tuple[int, str]:
    """Return the header's line index and the delimiter under which it names every required column."""
    required = [column.name for column in columns if column.is_required]
    fewest_missing = len(required)
    detail = f"the file starts with {_shorten_text(lines[0].strip())!r}" if lines else "the file is empty"
    first_lines = [line[:MAX_HEADER_LENGTH] for line in lines[: 2 * MAX_LINES_BEFORE_HEADER]]
    for line_index, line in enumerate(lines[: MAX_LINES_BEFORE_HEADER + 1]):
        text = "".join(first_lines[line_index:])[:MAX_HEADER_LENGTH]  # A quoted title can span lines.
        for delimiter in _DELIMITERS:
            titles = next(csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True), [])
            found = map_columns(titles, columns)
            missing = [name for name in required if name not in found]
            if not missing:
                return line_index, delimiter
            if len(missing) < fewest_missing:
                fewest_missing = len(missing)
                detail = f"line {line_index + 1} ({_shorten_text(line.strip())!r}) lacks {', '.join(missing)}"
    raise InputError(f"{path}: expected a header line with the columns {', '.join(required)}, but {detail}")


def map_columns(titles: Sequence[str], columns: Sequence[Column]) -> dict[str, list[int]]:
    """Return the indexes of each column's titles, ignoring case and punctuation. An exact name overrides an alias."""
    keys = [_normalize_title(title) for title in titles]
    indexes = {}
    for column in columns:
        for names in ((column.name,), column.aliases):
            accepted_keys = set(map(_normalize_title, names))
            if matches := [index for index, key in enumerate(keys) if key in accepted_keys]:
                indexes[column.name] = matches
                break
    return indexes


def _normalize_title(title: str) -> str:
    """A sign that changes the unit is part of the title."""
    return re.sub(r"[^\w%\u2030\u00a2]|_", "", title).casefold()


def _read_records(
    path: InputFile, lines: Sequence[str], start: int, delimiter: str, verbatim_indexes: Container[int]
) -> Iterator[tuple[int, list[str]]]:
    """Yield each record's first line number and its cells, in NFC and with runs of white space collapsed.

    The cells at `verbatim_indexes` lose only the white space at the end of each line, and before an opening quote.
    """
    stripped_lines = (line.rstrip() + "\n" for line in lines[start:])
    reader = csv.reader(stripped_lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    line_number = start + 1
    try:
        for cells in reader:
            yield line_number, [normalize_cell(cell, index in verbatim_indexes) for index, cell in enumerate(cells)]
            line_number = start + reader.line_num + 1
    except csv.Error as error:
        advice = "close every quoted cell, and double each quote inside one"
        if "field limit" in str(error):
            advice = f"shorten the cell, or {advice}"
        raise InputError(f"{path}, line {line_number}: {error}; {advice}") from error


def normalize_cell(text: str, is_verbatim: bool) -> str:
    return text if is_verbatim and text.strip() else " ".join(unicodedata.normalize("NFC", text).split())


def _shorten_text(text: str) -> str:
    return text if len(text) <= 80 else text[:77] + "..."
