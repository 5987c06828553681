"""Reads the stores and the offers of a chain."""

import logging
import unicodedata
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC, tzinfo
from pathlib import Path
from typing import TypeVar

from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import (
    DEFAULT_OUTCOME_WINDOW_S,
    MAX_NAME_LENGTH,
    MAX_OFFER_COUNT,
    MAX_OFFER_VALUE,
    MAX_SEGMENT_COUNT,
    MAX_STORE_COUNT,
    MAX_TIME_S,
)
from fedbandit.spreadsheets.number_cells import AmountParser, parse_duration_s
from fedbandit.spreadsheets.table import Column, Row, Table, read_table
from fedbandit.spreadsheets.text_cells import KeyColumn, is_total_label, parse_identifier, parse_text
from fedbandit.spreadsheets.time_cells import TimeParser

logger = logging.getLogger(__name__)

T = TypeVar("T")

_STORE_COLUMNS = (Column("store_id", ("id", "store", "store_number", "store_no")), Column("segment"))
_OFFER_COLUMNS = (
    Column("offer_id", ("id",)),
    Column("name", ("offer_name",)),
    Column("value", ("offer_value",)),
    Column("start", ("start_date", "start_time", "starts", "valid_from"), is_required=False),
    Column(
        "end",
        ("end_date", "end_time", "ends", "valid_to", "valid_until", "expires", "expiry", "expiry_date"),
        is_required=False,
    ),
    Column("outcome_window_s", ("outcome_window",), is_required=False),
)


@dataclass(frozen=True)
class CsvOptions:
    encoding: str = "utf-8"
    decimal_mark: str | None = None
    date_order: str | None = None
    time_zone: tzinfo = UTC


def read_stores(path: Path, options: CsvOptions) -> dict[str, str]:
    """Return each store's segment by store ID, in the order of the file."""
    table = _read_columns(path, _STORE_COLUMNS, options, MAX_STORE_COUNT)
    keys = KeyColumn("store_id")
    segments = dict(table.parse_rows(lambda row: (keys.parse_key(row), row.parse_cell("segment", parse_identifier))))
    segments = unify_segments(path, segments)
    if (segment_count := len(set(segments.values()))) > MAX_SEGMENT_COUNT:
        raise InputError(f"{path}: {segment_count:,} different segments; the limit is {MAX_SEGMENT_COUNT}")
    return segments


def unify_segments(path: Path, segments: Mapping[str, str], existing: Collection[str] = ()) -> dict[str, str]:
    """Give segments that differ only in case, width or a final period one spelling, so that they pool their evidence.

    A spelling in `existing` is preferred, and otherwise the most frequent one.
    """
    spellings = [spelling for spelling, _ in Counter(segments.values()).most_common()]
    preferred = {_normalize_segment(spelling): spelling for spelling in reversed([*sorted(existing), *spellings])}
    replacements = {}
    for spelling in spellings:
        if spelling not in existing and (replacement := preferred[_normalize_segment(spelling)]) != spelling:
            logger.warning("%s: reading segment %r as %r", path, spelling, replacement)
            replacements[spelling] = replacement
    return {store_id: replacements.get(segment, segment) for store_id, segment in segments.items()}


def _normalize_segment(segment: str) -> str:
    return unicodedata.normalize("NFKC", segment).casefold().rstrip(".")


def read_offers(path: Path, options: CsvOptions) -> list[Offer]:
    table = _read_columns(path, _OFFER_COLUMNS, options, MAX_OFFER_COUNT)
    return table.parse_rows(_OfferParser(table.rows, options).parse_offer)


def parse_offer_cells(cells: Mapping[str, str]) -> Offer:
    """Parse one offer from the texts of command-line arguments, by column name."""
    return _parse_arguments(cells, _OfferParser.parse_offer)


def parse_period(start: str, end: str) -> tuple[float, float | None]:
    """Parse two command-line arguments like an offer's dates. An empty one sets no limit."""
    return _parse_arguments({"start": start, "end": end}, _OfferParser.parse_period)


def _parse_arguments(cells: Mapping[str, str], parse_row: Callable[["_OfferParser", Row], T]) -> T:
    row = Row(1, cells)
    try:
        return parse_row(_OfferParser([row], CsvOptions(decimal_mark=".")), row)
    except ValueError as error:
        raise InputError(str(error)) from error


class _OfferParser:
    def __init__(self, rows: Sequence[Row], options: CsvOptions) -> None:
        self._keys = KeyColumn("offer_id")
        self._amounts = AmountParser((row.cells.get("value", "") for row in rows), options.decimal_mark)
        time_texts = (row.cells.get(name, "") for row in rows for name in ("start", "end"))
        self._times = TimeParser(time_texts, options.date_order, options.time_zone)

    def parse_offer(self, row: Row) -> Offer:
        offer_id = self._keys.parse_key(row)
        name = row.parse_cell("name", lambda text: parse_text(text, MAX_NAME_LENGTH))
        value = row.parse_cell("value", self._parse_value)
        start_s, end_s = self.parse_period(row)
        window_s = row.parse_cell("outcome_window_s", _parse_outcome_window_s)
        return Offer(offer_id, name=name, value=value, start_s=start_s, end_s=end_s, outcome_window_s=window_s)

    def parse_period(self, row: Row) -> tuple[float, float | None]:
        start_s = row.parse_cell("start", self._times.parse_start_s) if row.cells.get("start") else 0.0
        end_s = row.parse_cell("end", self._times.parse_end_s) if row.cells.get("end") else None
        if end_s is not None and end_s <= start_s:
            raise ValueError(f"end {row.cells['end']!r} is not after start {row.cells['start']!r}; correct one of them")
        return start_s, end_s

    def _parse_value(self, text: str) -> float:
        value = self._amounts.parse_amount(text)
        if not 0 < value <= MAX_OFFER_VALUE:
            raise ValueError(f"must be above 0 and at most {MAX_OFFER_VALUE:g}: it is what one redemption earns")
        return value


def _parse_outcome_window_s(text: str) -> float:
    window_s = parse_duration_s(text) if text else DEFAULT_OUTCOME_WINDOW_S
    if window_s > MAX_TIME_S:
        raise ValueError(f"exceeds the limit of {MAX_TIME_S:g} seconds")
    return window_s


def _read_columns(path: Path, columns: Sequence[Column], options: CsvOptions, max_row_count: int) -> Table:
    table = read_table(path, columns, options.encoding, max_row_count)
    if table.ignored_columns:
        known_names = ", ".join(column.name for column in columns)
        logger.warning("%s: ignoring the columns %s; the known ones are %s", path, table.ignored_columns, known_names)
    key, *other_cells = (table.rows[-1].cells.get(column.name, "") for column in columns if column.is_required)
    if len(table.rows) > 1 and is_total_label(key) and not all(other_cells):  # A complete row may be data.
        logger.warning("%s, line %d: ignoring the totals row", path, table.rows.pop().line_number)
    return table
