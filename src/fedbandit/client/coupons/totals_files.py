"""Totals as CSV: a store's, and the sums of such files.

Invariant: `read_file_parts` accepts whatever `format_csv` has written of a store's rows, whatever its IDs and dates.
"""

import csv
import functools
import io
import itertools
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from datetime import UTC, date, datetime
from pathlib import Path
from typing import BinaryIO, NamedTuple

from fedbandit.client.coupons.revisions import parse_revisions
from fedbandit.protocol.errors import InputError
from fedbandit.spreadsheets.number_cells import AmountParser, remove_grouping
from fedbandit.spreadsheets.readers import CsvOptions
from fedbandit.spreadsheets.table import MAX_FILE_BYTES, Column, InputFile, Row, UploadedFile, read_table
from fedbandit.spreadsheets.text_cells import escape_formula, is_total_label, parse_payload
from fedbandit.spreadsheets.time_cells import TimeParser

MAX_ROW_COUNT = 2_000_000
MAX_COUNT = 10**15
MAX_PART_BYTES = 32 * 2**20
"""A larger export is read in parts, which end with a day."""
KEY_NAMES = ("store_id", "date", "offer_id")
COUNT_NAMES = ("prints", "redemptions")
EXPORT_NAMES = (*KEY_NAMES, *COUNT_NAMES, "revision")
_COLUMNS = (
    *(Column(name, is_required=False) for name in KEY_NAMES),
    *(Column(name, is_numeric=True) for name in COUNT_NAMES),
    Column("revision", is_required=False),
)
_OUTPUT_BATCH_ROW_COUNT = 10_000
_EXPORT_HEADER = f"{','.join(EXPORT_NAMES)}\n".encode("utf-8-sig")
_DAY = "[0-9]{4}-[0-9]{2}-[0-9]{2}"
_ID_CELL = '([^",\n]*+|"(?:[^"\n]|"")*+")'
_EXPORT_LINE = re.compile(
    rf"^(?!,){_ID_CELL},({_DAY}),{_ID_CELL},(-?[0-9]{{1,15}}),(-?[0-9]{{1,15}}),(r[^,\r\n]++)\n", re.MULTILINE
)
_STORE_DAY_LINES = re.compile(rf"^((.{{1,300}}?,{_DAY},).*+\n(?:\2.*+\n)*+)".encode(), re.MULTILINE)
"""Consecutive lines of one store and day, and their common start."""


class TotalsRow(NamedTuple):
    """A key is None if the file lacks its column. A file without `revision` has empty ones."""

    store_id: str | None
    date: date | None
    offer_id: str | None
    prints: int
    redemptions: int
    revision: str = ""


def format_csv(names: Sequence[str], rows: Iterable[Sequence[object]]) -> Iterator[bytes]:
    """The byte order mark makes Excel read the file as UTF-8."""
    yield f"{','.join(names)}\n".encode("utf-8-sig")
    id_indexes, remaining = {index for index, name in enumerate(names) if name.endswith("_id")}, iter(rows)
    while batch := list(itertools.islice(remaining, _OUTPUT_BATCH_ROW_COUNT)):
        csv.writer(output := io.StringIO(), lineterminator="\n").writerows(
            [_format_id(cell) if index in id_indexes else cell for index, cell in enumerate(row)] for row in batch
        )
        yield output.getvalue().encode()


def read_file_parts(path: Path, options: CsvOptions, is_new: Callable[[bytes], bool]) -> Iterator[list[TotalsRow]]:
    """Yield lists of rows, each with whole days of stores. Concatenated exports can have any size.

    Daily exports mostly repeat each other, so a store's day is skipped unless `is_new` is true for its lines.
    """
    with path.open("rb") as file:
        if (header := file.readline(len(_EXPORT_HEADER))) != _EXPORT_HEADER:
            yield read_file_rows(UploadedFile(str(path), header + file.read(MAX_FILE_BYTES)), options)
            return
        for line_number, content in _split_exports(file):
            days = _STORE_DAY_LINES.findall(content)
            is_grouped = len({key for _, key in days}) == len(days) and sum(len(each) for each, _ in days) == len(
                content
            )
            new_content = b"".join(lines for lines, _ in days if is_new(lines)) if is_grouped else content
            if (rows := _parse_export(new_content)) is None:
                name = str(path) if line_number == 1 else f"{path} (with line {line_number} as line 1)"
                rows = read_file_rows(UploadedFile(name, header + content), replace(options, encoding="utf-8"))
            yield rows


def read_file_rows(path: InputFile, options: CsvOptions) -> list[TotalsRow]:
    table = read_table(path, _COLUMNS, options.encoding, MAX_ROW_COUNT, may_be_empty=True)
    for row in table.rows_above_header:
        if all(row.cells[name].isdecimal() for name in COUNT_NAMES):
            raise InputError(f"{path}, line {row.line_number}: totals are above the header; move the header to the top")
    if table.rows and _is_totals_row(table.rows[-1]):
        table.rows.pop()
    amounts = AmountParser((row.cells[name] for row in table.rows for name in COUNT_NAMES), options.decimal_mark)
    times = TimeParser((row.cells.get("date", "") for row in table.rows), options.date_order, UTC)
    line_numbers: dict[object, int] = {}

    @functools.cache
    def parse_count(text: str) -> int:
        if not (count := amounts.parse_amount(remove_grouping(text))).is_integer() or abs(count) > MAX_COUNT:
            raise ValueError(f"is not a whole number of at most {MAX_COUNT:g}")
        if "e" in text.lower():
            raise ValueError("was rounded by the spreadsheet program; format the column as a number")
        return int(count)

    @functools.cache
    def parse_day(text: str) -> date:
        """A store with a reset clock has days of 1970, which no offer may have."""
        if re.fullmatch(_DAY, text) and text < "1971":
            return date.fromisoformat(text)
        return datetime.fromtimestamp(times.parse_start_s(text), UTC).date()

    def parse_row(row: Row) -> TotalsRow:
        key = (
            row.parse_cell("store_id", _parse_store_id) if "store_id" in row.cells else None,
            row.parse_cell("date", parse_day) if "date" in row.cells else None,
            row.parse_cell("offer_id", _parse_id) if "offer_id" in row.cells else None,
        )
        if "revision" in row.cells:
            row.parse_cell("revision", lambda text: parse_revisions(text, 0, 0))
        elif None not in key and (first := line_numbers.setdefault(key, row.line_number)) != row.line_number:
            raise ValueError(f"store_id {key[0]!r} has offer_id {key[2]!r} for {key[1]} on line {first} too; keep one")
        prints, redemptions = (row.parse_cell(name, parse_count) for name in COUNT_NAMES)
        return TotalsRow(*key, prints, redemptions, row.cells.get("revision", ""))

    return table.parse_rows(parse_row)


def _split_exports(file: BinaryIO) -> Iterator[tuple[int, bytes]]:
    """Read on from the first header. Yield the number of the line before each part, and the part."""
    rest, line_number = b"", 1
    while len(rest) <= MAX_FILE_BYTES and (data := file.read(MAX_PART_BYTES)):  # `read_table` refuses a larger rest.
        *parts, rest = (rest + data).split(_EXPORT_HEADER)
        for part in parts:
            yield line_number, part
            line_number += part.count(b"\n") + 1
        if len(rest) > MAX_PART_BYTES and (
            end := max((each.start() for each in _STORE_DAY_LINES.finditer(rest)), default=0)
        ):
            yield line_number, rest[:end]
            rest, line_number = rest[end:], line_number + rest.count(b"\n", 0, end)
    yield line_number, rest


def _parse_export(content: bytes) -> list[TotalsRow] | None:
    """Return None unless each line is as a store writes it. The sum checks the revisions."""
    try:
        lines = _EXPORT_LINE.findall(text := content.decode())
        if len(lines) != text.count("\n") or text[-1:] not in "\n" or len(content) > MAX_FILE_BYTES:
            return None
        return [
            TotalsRow(
                _parse_cell(store_id),
                date.fromisoformat(day),
                _parse_cell(offer_id),
                int(prints),
                int(redemptions),
                revision,
            )
            for store_id, day, offer_id, prints, redemptions, revision in lines
        ]
    except ValueError:
        return None


@functools.lru_cache(2**16)
def _parse_cell(cell: str) -> str:
    text = cell[1:-1].replace('""', '"') if cell.startswith('"') else cell
    return Row(0, {"id": text}).parse_cell("id", _parse_id)


@functools.lru_cache(2**16)
def _format_id(text: str) -> str:
    return f"'{text}" if _needs_marker(text) else text


def _parse_store_id(text: str) -> str:
    if not text:
        raise ValueError("is empty; fill in the cell or delete the row")
    return _parse_id(text)


@functools.lru_cache(2**16)
def _parse_id(text: str) -> str:
    """A terminal can report any offer ID, so only what a spreadsheet program has damaged is refused."""
    return text[1:] if text.startswith("'") and _needs_marker(text[1:]) else _check_undamaged(text)


def _check_undamaged(text: str) -> str:
    """Refuse a rounded number such as 4E+12."""
    return parse_payload(text)


def _needs_marker(text: str) -> bool:
    """Return whether a spreadsheet program would evaluate the ID, or a reader would take it for a damaged one."""
    text = text.lstrip("'")
    try:
        Row(0, {"id": text.strip()}).parse_cell("id", parse_payload)
    except ValueError:
        return True
    return escape_formula(text) != text


def _is_totals_row(row: Row) -> bool:
    keys = [row.cells[name] for name in KEY_NAMES if name in row.cells]
    labels = [key for key in keys if key]
    return (len(keys) > 1 and not labels) or (len(labels) == 1 and is_total_label(labels[0]))
