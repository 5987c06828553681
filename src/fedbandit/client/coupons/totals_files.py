"""Totals as CSV: a store's, and the sums of such files.

Invariant: each series of a store's day counts once, by its latest revision, however many of the summed files have it.
"""

import csv
import functools
import hashlib
import io
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import UTC, date, datetime
from pathlib import Path
from typing import NamedTuple

from fedbandit.client.coupons.daily_totals import SERIES_ID_BYTES, read_daily_totals
from fedbandit.protocol.errors import InputError
from fedbandit.spreadsheets.number_cells import AmountParser, remove_grouping
from fedbandit.spreadsheets.readers import CsvOptions
from fedbandit.spreadsheets.table import Column, Row, read_table
from fedbandit.spreadsheets.text_cells import escape_formula, is_total_label, parse_identifier, unescape_formula
from fedbandit.spreadsheets.time_cells import TimeParser

MAX_ROW_COUNT = 2_000_000
MAX_COUNT = 10**15
KEY_NAMES = ("store_id", "date", "offer_id")
EXPORT_KEY_NAMES = (*KEY_NAMES, "revision")
COUNT_NAMES = ("prints", "redemptions")
_COLUMNS = (
    *(Column(name, is_required=False) for name in KEY_NAMES),
    *(Column(name, is_numeric=True) for name in COUNT_NAMES),
    Column("revision", is_required=False),
)
_REVISION_PATTERN = re.compile(rf"r([0-9a-f]{{{2 * SERIES_ID_BYTES}}})-([0-9]{{1,18}})")
"""No spreadsheet program takes it for a number or a date."""


class Revision(NamedTuple):
    series_id: str = ""
    event_count: int = 0

    def __str__(self) -> str:
        return f"r{self.series_id}-{self.event_count}"


NO_REVISION = Revision()


class TotalsRow(NamedTuple):
    """A key is None if the file lacks its column."""

    store_id: str | None
    date: date | None
    offer_id: str | None
    prints: int
    redemptions: int
    revision: Revision = NO_REVISION


def read_store_rows(store_id: str, state_directory: Path) -> list[TotalsRow]:
    return [
        TotalsRow(store_id, day, offer_id, *counts, revision)
        for day, series in read_daily_totals(state_directory).items()
        for revision, totals in ((Revision(series_id, each.event_count), each) for series_id, each in series.items())
        for offer_id in totals.prints | totals.redemptions
        if any(counts := (totals.prints.get(offer_id, 0), totals.redemptions.get(offer_id, 0)))
    ]


def read_file_rows(path: Path, options: CsvOptions) -> list[TotalsRow]:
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
        return datetime.fromtimestamp(times.parse_start_s(text), UTC).date()

    @functools.cache
    def parse_id(text: str) -> str:
        return parse_identifier(unescape_formula(text))

    def parse_row(row: Row) -> TotalsRow:
        key = (
            row.parse_cell("store_id", parse_id) if "store_id" in row.cells else None,
            row.parse_cell("date", parse_day) if "date" in row.cells else None,
            row.parse_cell("offer_id", lambda text: text and parse_id(text)) if "offer_id" in row.cells else None,
        )
        revision = row.parse_cell("revision", _parse_revision) if "revision" in row.cells else NO_REVISION
        if None not in key and (first := line_numbers.setdefault((key, revision), row.line_number)) != row.line_number:
            raise ValueError(f"store_id {key[0]!r} has offer_id {key[2]!r} for {key[1]} on line {first} too; keep one")
        prints, redemptions = (row.parse_cell(name, parse_count) for name in COUNT_NAMES)
        return TotalsRow(*key, prints, redemptions, revision)

    return table.parse_rows(parse_row)


def _parse_revision(text: str) -> Revision:
    if (match := _REVISION_PATTERN.fullmatch(text.lower())) is None:
        raise ValueError("is not one that a store has written; keep the cell as it was exported")
    return Revision(match[1], int(match[2]))


def _is_totals_row(row: Row) -> bool:
    keys = [row.cells[name] for name in KEY_NAMES if name in row.cells]
    labels = [key for key in keys if key]
    return (len(keys) > 1 and not labels) or (len(labels) == 1 and is_total_label(labels[0]))


class _Source(NamedTuple):
    event_count: int
    digest: bytes
    path: Path


class TotalsSum:
    """Sums rows by the columns `key_names`. Its memory grows with the sums, and with the number of stores' days."""

    def __init__(self, key_names: Sequence[str], first_day: date | None, last_day: date | None) -> None:
        self._key_names, self._first_day, self._last_day = key_names, first_day, last_day
        self._sums: defaultdict[tuple[str, ...], list[int]] = defaultdict(lambda: [0, 0])
        self._sources: dict[tuple[str, date], _Source] = {}
        """By series and day, the file with the latest revision. Without a revision, a store's ID names the series."""
        self._has_replaced_rows = False
        self._store_ids: set[str] = set()
        self._paths_by_kind: dict[bool, Path] = {}
        """By whether it has sums, and not stores' days, the first such file."""
        self._store_paths: dict[tuple[str, bool], tuple[str, Path]] = {}
        """By a store's ID without leading zeros, and whether its rows have revisions, its ID and first such file."""

    @property
    def store_count(self) -> int:
        return len(self._store_ids)

    def add_files(self, paths: Sequence[Path], read_rows: Callable[[Path], list[TotalsRow]]) -> None:
        """Read them again if a later revision has replaced rows that were already summed."""
        self._has_replaced_rows = True
        while self._has_replaced_rows:
            self._has_replaced_rows = False
            self._sums.clear()
            self._store_ids.clear()
            for path in paths:
                for row in self._select_new_rows(path, read_rows(path)):
                    sums = self._sums[tuple(str(getattr(row, name)) for name in self._key_names)]
                    sums[0], sums[1] = sums[0] + row.prints, sums[1] + row.redemptions

    def format_csv(self) -> bytes:
        """The byte order mark makes Excel read the file as UTF-8."""
        output = io.StringIO()
        writer = csv.writer(output, lineterminator="\n")
        names, index = (*self._key_names, *COUNT_NAMES), len(self._key_names)
        if self._key_names[-1] == "revision":
            names, index = (*self._key_names[:-1], *COUNT_NAMES, "revision"), index - 1
        writer.writerow(names)
        writer.writerows(
            (*map(escape_formula, key[:index]), *sums, *key[index:]) for key, sums in sorted(self._sums.items())
        )
        return output.getvalue().encode("utf-8-sig")

    def _select_new_rows(self, path: Path, rows: Iterable[TotalsRow]) -> Iterator[TotalsRow]:
        needed_names = [*self._key_names, *["date"] * bool(self._first_day or self._last_day)]
        store_days = defaultdict(list)
        for row in rows:
            if missing := [name for name in needed_names if getattr(row, name) is None]:
                raise InputError(f"{path} lacks the column {missing[0]}, by which the totals are summed or selected")
            if row.date is not None and not (self._first_day or date.min) <= row.date <= (self._last_day or date.max):
                continue
            is_sum = row.store_id is None or row.date is None
            self._paths_by_kind.setdefault(is_sum, path)
            if len(self._paths_by_kind) > 1:
                raise InputError(
                    f"{self._paths_by_kind[True]} has sums that may include {self._paths_by_kind[False]}; "
                    "give either stores' files or sums of them"
                )
            if row.store_id is None or row.date is None:
                yield row
            else:
                store_days[row.store_id, row.date, row.revision].append(row)
        for (store_id, day, revision), day_rows in store_days.items():
            self._check_revision_use(path, store_id, revision != NO_REVISION)
            if self._select_source(path, store_id, day, revision, day_rows):
                self._store_ids.add(store_id)
                yield from day_rows

    def _select_source(self, path: Path, store_id: str, day: date, revision: Revision, rows: list[TotalsRow]) -> bool:
        """Return whether `rows` count. The digest omits the store's ID, whose leading zeros a spreadsheet can drop."""
        counts = sorted((row.offer_id, row.prints, row.redemptions) for row in rows)
        source = _Source(revision.event_count, hashlib.blake2b(repr(counts).encode(), digest_size=16).digest(), path)
        known = self._sources.setdefault(key := (revision.series_id or store_id, day), source)
        if source.event_count > known.event_count:
            self._sources[key] = known = source
            self._has_replaced_rows = True
        elif source.event_count == known.event_count and source.digest != known.digest:
            raise InputError(
                f"{known.path} and {path} have different totals of store_id {store_id!r} for {day}; "
                "give the files as the store has exported them"
            )
        return source == known

    def _check_revision_use(self, path: Path, store_id: str, has_revision: bool) -> None:
        name = store_id.lstrip("0")
        self._store_paths.setdefault((name, has_revision), (store_id, path))
        if (name, not has_revision) in self._store_paths:
            (store_id, path), (_, other_path) = self._store_paths[name, False], self._store_paths[name, True]
            raise InputError(
                f"{path} has store_id {store_id!r} without a revision, so it may repeat {other_path}; "
                "give the files as the store has exported them"
            )
