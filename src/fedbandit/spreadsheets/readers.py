"""Reads the stores and the offers of a chain."""

import functools
import logging
import math
import re
import unicodedata
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from datetime import UTC, tzinfo
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import (
    DEFAULT_OUTCOME_WINDOW_S,
    MAX_CAP,
    MAX_LISTED_STORE_COUNT,
    MAX_NAME_LENGTH,
    MAX_OFFER_COUNT,
    MAX_OFFER_VALUE,
    MAX_OUTCOME_WINDOW_S,
    MAX_SEGMENT_COUNT,
    MAX_STORE_COUNT,
    MAX_TAG_COUNT,
    MAX_TIME_S,
    MIN_VIEW_AGE_LIMIT_S,
)
from fedbandit.protocol.store_profile import ALL_UTC_OFFSETS_S, EMPTY_PROFILE, StoreProfile
from fedbandit.spreadsheets.number_cells import AmountParser, parse_count, parse_duration_s, parse_rate
from fedbandit.spreadsheets.table import (
    MAX_REPORTED_ERROR_COUNT,
    WORKBOOK_SIGNATURES,
    Column,
    InputFile,
    Row,
    Table,
    load_file,
    locate_row,
    normalize_cell,
    read_table,
)
from fedbandit.spreadsheets.text_cells import (
    KeyColumn,
    check_new_identifier,
    is_total_label,
    parse_identifier,
    parse_identifiers,
    parse_payload,
    parse_text,
)
from fedbandit.spreadsheets.time_cells import TimeParser, format_offer_time, parse_time_zone_name

logger = logging.getLogger(__name__)

T = TypeVar("T")

STORE_ID_COLUMN = Column("store_id", ("id", "store", "store_number", "store_no"))
_STORE_COLUMNS = (
    STORE_ID_COLUMN,
    Column("segment"),
    Column("time_zone", ("tz", "iana_time_zone"), is_required=False),
    Column("tags", ("tag", "store_tags"), is_required=False),
)
_OFFER_COLUMNS = (
    Column("offer_id", ("id",)),
    Column("name", ("offer_name",)),
    Column("value", ("offer_value",), is_numeric=True, is_amount=True),
    Column("start", ("start_date", "start_time", "starts", "valid_from"), is_required=False, is_date=True),
    Column(
        "end",
        ("end_date", "end_time", "ends", "valid_to", "valid_until", "expires", "expiry", "expiry_date"),
        is_required=False,
        is_date=True,
    ),
    Column("outcome_window_s", ("outcome_window",), is_required=False, is_numeric=True),
    Column("min_delay_s", ("min_delay",), is_required=False, is_numeric=True),
    Column("max_view_age_s", ("max_view_age",), is_required=False, is_numeric=True),
    Column("segments", ("segment",), is_required=False),
    Column("prior_rate", is_required=False, is_numeric=True),
    Column("category", is_required=False),
    Column("brand", is_required=False),
    Column("payload", is_required=False, is_verbatim=True),
    Column("tags", ("tag", "store_tags"), is_required=False),
    Column("store_ids", ("store_id", "stores"), is_required=False),
    Column("print_cap", ("max_prints", "print_limit"), is_required=False, is_numeric=True),
    Column("redemption_cap", ("max_redemptions", "redemption_limit"), is_required=False, is_numeric=True),
)
_VERBATIM_NAMES = frozenset(column.name for column in _OFFER_COLUMNS if column.is_verbatim)
_AMOUNT = re.compile(r"\W{0,2}\d[\d.,' ]*\W?")
_AMBIGUOUS_COMMA = re.compile(r"\D*\d+,\d{3}\D*")
_RANKING_TITLES = frozenset(("rank", "rate", "expected_value"))
_UPDATE_COLUMNS = (_OFFER_COLUMNS[0], *(replace(column, is_required=False) for column in _OFFER_COLUMNS[1:]))


@dataclass(frozen=True)
class CsvOptions:
    encoding: str = "utf-8"
    decimal_mark: str | None = None
    date_order: str | None = None
    time_zone: tzinfo = UTC
    max_error_count: int = MAX_REPORTED_ERROR_COUNT
    """Of a file of offers."""
    sheet_name: str | None = None
    """Of a workbook of offers. By default, the only visible sheet that has the required columns."""


@dataclass(frozen=True)
class StoreFile:
    """Each field is by store ID, in the order of the file, and is empty if the file lacks its column."""

    segments: dict[str, str]
    time_zones: dict[str, str]
    tags: dict[str, tuple[str, ...]]

    def update_profiles(self, profiles: Mapping[str, StoreProfile]) -> dict[str, StoreProfile]:
        """Return the profiles that the file changes. A store that `profiles` lacks has the empty one."""
        updated = {}
        for store_id in self.time_zones or self.tags:
            old = profiles.get(store_id, EMPTY_PROFILE)
            new = StoreProfile(self.time_zones.get(store_id, old.time_zone), self.tags.get(store_id, old.tags))
            if new != old:
                updated[store_id] = new
        return updated


def read_stores(path: Path, options: CsvOptions) -> dict[str, str]:
    """Return each store's segment by store ID, in the order of the file."""
    return read_store_file(path, options).segments


def read_store_file(path: Path, options: CsvOptions) -> StoreFile:
    table = read_columns(path, _STORE_COLUMNS, options, MAX_STORE_COUNT, key_column_count=2)
    keys, time_zones, tags = KeyColumn("store_id"), {}, {}

    def parse_row(row: Row) -> tuple[str, str]:
        store_id = keys.parse_key(row)
        row.parse_cell("store_id", check_new_identifier)
        if "time_zone" in row.cells:
            time_zones[store_id] = row.parse_cell("time_zone", parse_time_zone_name)
        if "tags" in row.cells:
            tags[store_id] = row.parse_cell("tags", _parse_tags)
        return store_id, row.parse_cell("segment", parse_identifier)

    segments = unify_segments(path, dict(table.parse_rows(parse_row)))
    if (segment_count := len(set(segments.values()))) > MAX_SEGMENT_COUNT:
        raise InputError(f"{path}: {segment_count:,} different segments; the limit is {MAX_SEGMENT_COUNT}")
    return StoreFile(segments, time_zones, tags)


def unify_segments(path: Path, segments: Mapping[str, str], existing: Collection[str] = ()) -> dict[str, str]:
    """Give segments that differ only in case, width or final punctuation one spelling, to pool their evidence.

    A spelling without a final delimiter is preferred, then one in `existing`, and then the most frequent one.
    """
    spellings = [spelling for spelling, _ in Counter(segments.values()).most_common()]
    candidates = sorted([*sorted(existing), *spellings], key=lambda spelling: spelling.endswith((",", ";", "|")))
    preferred = {_normalize_segment(spelling): spelling for spelling in reversed(candidates)}
    replacements = {}
    for spelling in spellings:
        if spelling not in existing and (replacement := preferred[_normalize_segment(spelling)]) != spelling:
            logger.warning("%s: reading segment %r as %r", path, spelling, replacement)
            replacements[spelling] = replacement
    return {store_id: replacements.get(segment, segment) for store_id, segment in segments.items()}


def _normalize_segment(segment: str) -> str:
    return unicodedata.normalize("NFKC", segment).casefold().rstrip(".,;| ")


def read_offers(path: Path, options: CsvOptions, listed: Collection[Offer] | None = None) -> list[Offer]:
    """An offer in `listed` keeps the fields whose columns the file lacks, so only `offer_id` is then required."""
    return read_offer_updates(path, options, listed).offers


class OfferUpdates(NamedTuple):
    offers: list[Offer]
    copied_fields: tuple[str, ...]
    """The fields of `Offer` that the file has no column for."""
    locations: dict[str, str]
    """The file and the line of each offer, by ID."""


def locate_offer_error(message: str, locations: Mapping[str, str]) -> str:
    """Put the line before an error of the coordinator that starts with one of the file's offers."""
    matches = (text for offer_id, text in locations.items() if message.startswith(f"offer_id {offer_id!r}"))
    return ": ".join([*matches, message])


def read_offer_updates(path: InputFile, options: CsvOptions, listed: Collection[Offer] | None) -> OfferUpdates:
    """Like `read_offers`."""
    table = _read_flyer(path, _OFFER_COLUMNS if listed is None else _UPDATE_COLUMNS, options)
    if table.titles.get("segments") == "segment" and _RANKING_TITLES.intersection(table.ignored_columns):
        raise InputError(
            f"{path}: in a ranking, the column segment says where an offer was measured; delete the column, "
            "or rename it to segments to serve the offers only there"
        )
    parser = _OfferParser(table.rows, options, listed or ())
    offers = table.parse_rows(parser.parse_offer, options.max_error_count)
    pairs = zip(offers, table.rows, strict=True)
    locations = {offer.offer_id: locate_row(table.path, row.line_number) for offer, row in pairs}
    return OfferUpdates(offers, parser.list_absent_fields(table.titles), locations)


def _read_flyer(path: InputFile, columns: Sequence[Column], options: CsvOptions) -> Table:
    file = load_file(path)
    if not file.content.startswith(WORKBOOK_SIGNATURES):
        return read_columns(file, columns, options, MAX_OFFER_COUNT)
    # Imported late, because openpyxl takes 0.1 s to import, and the client's distribution lacks it.
    from fedbandit.spreadsheets.workbooks.tables import read_workbook_table

    return _check_layout(read_workbook_table(file, columns, options.sheet_name, MAX_OFFER_COUNT), columns)


def parse_offer_cells(cells: Mapping[str, str], date_order: str | None = None, time_zone: tzinfo = UTC) -> Offer:
    """Parse one offer from the texts of command-line arguments, by column name."""
    return parse_offer_update(cells, date_order, time_zone, ())[0]


def parse_offer_update(
    cells: Mapping[str, str], date_order: str | None, time_zone: tzinfo, listed: Collection[Offer]
) -> tuple[Offer, tuple[str, ...]]:
    """Like `read_offer_updates`, for the arguments or the form fields of one offer."""

    def parse_row(parser: _OfferParser, row: Row) -> tuple[Offer, tuple[str, ...]]:
        return parser.parse_offer(row), parser.list_absent_fields(cells) if listed else ()

    if _AMBIGUOUS_COMMA.fullmatch(value := cells.get("value", "")):
        raise InputError(f"value {value!r} is ambiguous; write it without a comma, like 1.25 or 1250")
    return _parse_arguments(cells, parse_row, date_order, time_zone, listed)


def parse_period(start: str, end: str, date_order: str | None, time_zone: tzinfo) -> tuple[float, float | None]:
    """Parse two command-line arguments like an offer's dates. An empty one sets no limit."""
    return _parse_arguments({"start": start, "end": end}, _OfferParser.parse_period, date_order, time_zone)


def _parse_arguments(
    cells: Mapping[str, str],
    parse_row: Callable[["_OfferParser", Row], T],
    date_order: str | None,
    time_zone: tzinfo,
    listed: Collection[Offer] = (),
) -> T:
    row = Row(1, {name: normalize_cell(text, name in _VERBATIM_NAMES) for name, text in cells.items()})
    options = CsvOptions(decimal_mark=".", date_order=date_order, time_zone=time_zone)
    try:
        return parse_row(_OfferParser([row], options, listed), row)
    except ValueError as error:
        raise InputError(str(error)) from error


def index_offers(offers: Collection[Offer]) -> dict[str, Offer]:
    """Return them by ID, and also by the text that a cell with an ID becomes. The API stores an ID as it is given."""
    by_cell = {normalize_cell(offer.offer_id, is_verbatim=False): offer for offer in offers}
    return by_cell | {offer.offer_id: offer for offer in offers}


class _OfferParser:
    def __init__(self, rows: Sequence[Row], options: CsvOptions, listed: Collection[Offer] = ()) -> None:
        self._listed = index_offers(listed)
        self._keys = KeyColumn("offer_id")
        self._amounts = AmountParser((row.cells.get("value", "") for row in rows), options.decimal_mark)
        time_texts = (row.cells.get(name, "") for row in rows for name in ("start", "end"))
        times = TimeParser(time_texts, options.date_order, options.time_zone)
        self._times = times
        self._fields: dict[str, tuple[str, Callable[[str], Any]]] = {
            "name": ("name", lambda text: parse_text(text, MAX_NAME_LENGTH)),
            "value": ("value", self._parse_value),
            "outcome_window_s": ("outcome_window_s", _parse_outcome_window_s),
            "min_delay_s": ("min_delay_s", lambda text: _parse_outcome_window_s(text) if text else 0.0),
            "max_view_age_s": ("max_view_age_s", _parse_max_view_age_s),
            "segments": ("segments", lambda text: _parse_list(text, "segments", MAX_SEGMENT_COUNT)),
            "prior_rate": ("prior_rate", lambda text: parse_rate(text) if text else None),
            "category": ("category", lambda text: text and parse_text(text, MAX_NAME_LENGTH)),
            "brand": ("brand", lambda text: text and parse_text(text, MAX_NAME_LENGTH)),
            "payload": ("payload", parse_payload),
            "tags": ("tags", _parse_tags),
            "store_ids": ("store_ids", lambda text: _parse_list(text, "stores", MAX_LISTED_STORE_COUNT)),
            "print_cap": ("print_cap", _parse_cap),
            "redemption_cap": ("redemption_cap", _parse_cap),
        }
        """The field of `Offer` and its parser, by column name. Each date sets two other fields."""

    def list_absent_fields(self, column_names: Collection[str]) -> tuple[str, ...]:
        dates = (
            f"{prefix}{name}_s" for name in ("start", "end") if name not in column_names for prefix in ("", "local_")
        )
        return ("is_paused", *dates, *(field for name, (field, _) in self._fields.items() if name not in column_names))

    def parse_offer(self, row: Row) -> Offer:
        offer_id = self._keys.parse_key(row)
        if offer_id not in self._listed:
            row.parse_cell("offer_id", check_new_identifier)
        if offer_id not in self._listed and not {"name", "value"} <= row.cells.keys():
            raise ValueError(f"offer_id {offer_id!r} is not in the catalogue, so it needs the columns name and value")
        return self._update_offer(self._listed.get(offer_id, Offer(offer_id)), row)

    def parse_period(self, row: Row) -> tuple[float, float | None]:
        period = self._update_offer(Offer(""), row)
        if period.has_local_dates:
            raise ValueError("only an offer's dates can be local; give --time-zone an IANA name, or add an offset")
        return period.start_s, period.end_s

    def _update_offer(self, offer: Offer, row: Row) -> Offer:
        fields = msgspec.structs.asdict(offer) | {
            field: row.parse_cell(name, parse) for name, (field, parse) in self._fields.items() if name in row.cells
        }
        for name in (name for name in ("start", "end") if name in row.cells):
            parse_time = functools.partial(self._times.parse_offer_time, is_end=name == "end")
            fields[f"{name}_s"], fields[f"local_{name}_s"] = row.parse_cell(name, parse_time)
        fields["start_s"] = fields["start_s"] or 0.0
        if not _has_period(fields):
            start, end = (
                row.cells.get(name) or format_offer_time(fields[f"{name}_s"], fields[f"local_{name}_s"])
                for name in ("start", "end")
            )
            raise ValueError(f"end {end!r} is not after start {start!r}; correct one of them")
        return Offer(**fields)

    def _parse_value(self, text: str) -> float:
        value = self._amounts.parse_amount(text)
        if not 0 < value <= MAX_OFFER_VALUE:
            raise ValueError(f"must be above 0 and at most {MAX_OFFER_VALUE:g}: it is what one redemption earns")
        return value


def _has_period(fields: Mapping[str, Any]) -> bool:
    """Return whether the offer with these `fields` ends after its start in at least one time zone."""
    end_s, local_end_s = fields["end_s"] or math.inf, fields["local_end_s"] or math.inf
    local_start_s, (min_offset_s, max_offset_s) = fields["local_start_s"] or 0.0, ALL_UTC_OFFSETS_S
    earliest_start_s: float = max(fields["start_s"], local_start_s - max_offset_s)
    return local_start_s < local_end_s and earliest_start_s < min(end_s, local_end_s - min_offset_s)


def _parse_outcome_window_s(text: str) -> float:
    window_s = parse_duration_s(text) if text else DEFAULT_OUTCOME_WINDOW_S
    if window_s > MAX_OUTCOME_WINDOW_S:
        raise ValueError(f"exceeds the limit of {MAX_OUTCOME_WINDOW_S / DAY_S:g} days")
    return window_s


def _parse_max_view_age_s(text: str) -> float | None:
    age_s = parse_duration_s(text) if text else None
    if age_s is not None and not MIN_VIEW_AGE_LIMIT_S <= age_s <= MAX_TIME_S:
        raise ValueError(f"must be from {MIN_VIEW_AGE_LIMIT_S:g} to {MAX_TIME_S:g} seconds, or empty for no limit")
    return age_s


def _parse_list(text: str, noun: str, max_count: int) -> tuple[str, ...]:
    names = set(parse_identifiers(text))
    if len(names) > max_count:
        raise ValueError(f"names {len(names):,} {noun}; the limit is {max_count:,}")
    return tuple(sorted(names))


def _parse_tags(text: str) -> tuple[str, ...]:
    """Tags are lowercased, so that two files need not agree on case."""
    return _parse_list(text.lower(), "tags", MAX_TAG_COUNT)


def _parse_cap(text: str) -> int | None:
    cap = parse_count(text) if text else None
    if cap is not None and not 1 <= cap <= MAX_CAP:
        raise ValueError(f"must be from 1 to {MAX_CAP:,}; leave it empty for no cap, or pause the offer")
    return cap


def read_columns(
    path: InputFile, columns: Sequence[Column], options: CsvOptions, max_row_count: int, key_column_count: int = 3
) -> Table:
    """A row of data fills the first `key_column_count` columns."""
    return _check_layout(read_table(path, columns, options.encoding, max_row_count), columns, key_column_count)


def _check_layout(table: Table, columns: Sequence[Column], key_column_count: int = 3) -> Table:
    """Warn of everything that is ignored, and remove a totals row."""
    path = table.path
    if table.ignored_sheets:
        logger.warning("%s: ignoring the other sheets %s, which lack the columns", path, table.ignored_sheets)
    _check_titles(table, [column for column in columns[:key_column_count] if column.name in table.titles])
    if table.split_amounts:
        (line_number, amount), *others = table.split_amounts
        logger.warning(
            "%s: reading %r as two cells%s; if it is one amount, put it in double quotes, and otherwise add .00 to "
            "the first cell",
            locate_row(path, line_number),
            amount,
            f" (and {len(others):,} more like it)" if others else "",
        )
    if table.ignored_columns:
        known_names = ", ".join(column.name for column in columns)
        logger.warning("%s: ignoring the columns %s; the known ones are %s", path, table.ignored_columns, known_names)
    key, *other_cells = (table.rows[-1].cells.get(column.name, "") for column in columns[:key_column_count])
    if len(table.rows) > 1 and is_total_label(key) and not all(other_cells):  # A complete row may be data.
        logger.warning("%s: ignoring the totals row", locate_row(path, table.rows.pop().line_number))
    return table


def _check_titles(table: Table, columns: Sequence[Column]) -> None:
    """Refuse a line above the header that fills `columns`, with a number or with a key in the format of a row's."""

    def get_key_categories(row: Row) -> frozenset[str]:
        return frozenset(map(unicodedata.category, row.cells[key_name]))

    if not table.rows_above_header:
        return
    key_name = columns[0].name
    key_formats = {get_key_categories(row) for row in table.rows if not is_total_label(row.cells[key_name])}
    for row in table.rows_above_header:
        has_number = any(column.is_numeric and _AMOUNT.fullmatch(row.cells[column.name]) for column in columns)
        if all(row.cells[column.name] for column in columns) and (has_number or get_key_categories(row) in key_formats):
            raise InputError(
                f"{locate_row(table.path, row.line_number)}: {key_name} {row.cells[key_name]!r} is above the header; "
                "move the header to the top, or delete the line if it is a title"
            )
        logger.warning("%s: ignoring a title above the header", locate_row(table.path, row.line_number))
