"""Sums files of totals in bounded memory, with a temporary SQLite file.

Invariants:
- Each series of a store's day counts once, by its latest revision, however many of the files have it.
- An event whose fingerprint is in several series counts once, on its earliest day.
"""

import functools
import hashlib
import itertools
import os
import sqlite3
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from datetime import date
from pathlib import Path

import msgspec

from fedbandit.client.coupons.revisions import FINGERPRINT_LENGTH, Part, parse_revisions, split_fingerprints
from fedbandit.client.coupons.totals_files import KEY_NAMES, TotalsRow
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import InputError, StorageError
from fedbandit.spreadsheets.table import normalize_cell

MAX_BUFFERED_SUM_COUNT = 200_000
_SCHEMA = """
PRAGMA journal_mode = OFF;
PRAGMA cache_size = -131072;
CREATE TABLE files (path BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE texts (digest BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE series (day TEXT, series_id TEXT, store_key TEXT, body BLOB, UNIQUE (series_id, day));
CREATE INDEX stores ON series (store_key);
CREATE TABLE sums (a TEXT, b TEXT, c TEXT, prints INTEGER, redemptions INTEGER, PRIMARY KEY (a, b, c)) WITHOUT ROWID;
"""


_EventCounts = Counter[tuple[str, str, str | None]]
"""How often one event counts, by store, day and offer."""


class _Series(msgspec.Struct, array_like=True):
    """One revision of a series of a day. The dictionaries are by offer ID."""

    store_id: str
    path: bytes
    event_count: int
    counts: dict[str | None, tuple[int, int]] = {}
    fingerprints: dict[str | None, str] = {}
    """It has every listed offer."""

    def normalize_ids(self) -> None:
        """Treat white space as a spreadsheet's reader does, so that such a copy of an export equals its original."""
        for offer_id in [each for each in self.fingerprints if each and each != _normalize_id(each)]:
            normalized = _normalize_id(offer_id)
            if (counts := self.counts.pop(offer_id, None)) is not None:
                prints, redemptions = self.counts.get(normalized, (0, 0))
                self.counts[normalized] = prints + counts[0], redemptions + counts[1]
            self.add_fingerprints(normalized, self.fingerprints.pop(offer_id, ""))

    def add_fingerprints(self, offer_id: str | None, text: str) -> None:
        if not (known := self.fingerprints.setdefault(offer_id, "")).startswith(text):
            is_extension = text.startswith(known)
            self.fingerprints[offer_id] = text if is_extension else "".join({*split_fingerprints(known + text)})


class TotalsSum:
    """Sums rows by the columns `key_names`. Its memory grows with one store's rows, and with the number of stores."""

    def __init__(self, key_names: Sequence[str], first_day: date, last_day: date) -> None:
        self._key_indexes = [KEY_NAMES.index(name) for name in key_names]
        self._first_day, self._last_day = first_day, last_day
        self._needed_names = [*key_names, *["date"] * ((first_day, last_day) != (date.min, date.max))]
        self._sums: dict[tuple[str | None, ...], tuple[int, int]] = {}
        self._paths_by_kind: dict[bool, Path] = {}
        """By whether it has sums, and not stores' days, the first such file."""
        self._store_paths: dict[tuple[str, bool], tuple[str, Path]] = {}
        """By a store's ID without leading zeros, and whether its rows have revisions, its ID and first such file."""
        self._moved_events: set[str] = set()
        """The fingerprints, as M and as P, of the prints that terminals have reported in another store."""
        self.file_count = self.store_count = self.repeated_count = 0
        """`compute_sums` sets the last two."""
        with _convert_errors():
            self._database = sqlite3.connect("")
            self._database.executescript(_SCHEMA)

    def add_file(self, path: Path, parts: Iterable[Iterable[TotalsRow]]) -> None:
        """Each of `parts` has whole days of stores. A file that was added before is not read."""
        with _convert_errors():
            if self._database.execute("INSERT OR IGNORE INTO files VALUES (?)", [bytes(path.resolve())]).rowcount:
                self.file_count += 1
                for rows in parts:
                    for (day, series_id, _), series in self._group_rows(path, rows).items():
                        if day >= self._first_day or any(series.fingerprints.values()):
                            self._add_series(day, series_id, series)

    def register_text(self, text: bytes) -> bool:
        """Return whether it is new."""
        digest = hashlib.sha256(text).digest()[:16]
        return bool(self._database.execute("INSERT OR IGNORE INTO texts VALUES (?)", [digest]).rowcount)

    def compute_sums(self) -> Iterator[tuple[object, ...]]:
        """Return the keys, the prints and the redemptions, in the order of the keys. Call it once."""
        first_day, store_ids = str(self._first_day), set()
        moved_counts: defaultdict[str, _EventCounts] = defaultdict(Counter)
        with _convert_errors():
            rows = self._database.execute("SELECT store_key, day, body FROM series ORDER BY store_key")
            for _, store_rows in itertools.groupby(rows, lambda row: row[0]):
                days = [(day, _decode_series(body)) for _, day, body in store_rows]
                for day, series in (each for each in days if each[0] >= first_day):
                    store_ids.add(series.store_id)
                    self._add_counts(series.store_id, day, series.counts)
                for event, counts in _group_events(days, self._moved_events).items():
                    if event in self._moved_events:
                        moved_counts[event].update(counts)
                    else:
                        self._remove_repeats(event, counts)
            for event, counts in moved_counts.items():
                self._remove_repeats(event, counts)
            self.store_count = len(store_ids)
            self._flush_sums()
            columns = ", ".join("abc"[: len(self._key_indexes)])
            query = f"SELECT {columns}, prints, redemptions FROM sums WHERE prints OR redemptions ORDER BY a, b, c"
            return self._database.execute(query)

    def close(self) -> None:
        self._database.close()

    def _group_rows(self, path: Path, rows: Iterable[TotalsRow]) -> dict[tuple[date, str, int], _Series]:
        """Return the stores' days by day, series and revision, and add other rows to the sums."""
        groups: dict[tuple[date, str, int], _Series] = {}
        checked_key = None
        for row in rows:
            store_id, day, offer_id, prints, redemptions, _ = row
            if day is not None and day > self._last_day:
                continue
            is_earlier = day is not None and day < self._first_day  # Only its fingerprints matter.
            if not is_earlier and checked_key != (store_id, day):
                self._check_row(path, row)
                checked_key = store_id, day
            if store_id is None or day is None:
                if not is_earlier:
                    self._add_counts(store_id, str(day), {offer_id and _normalize_id(offer_id): (prints, redemptions)})
                continue
            for part in _parse_parts(path, row):
                if (series := groups.get(key := (day, part.series_id, part.event_count))) is None:
                    series = groups[key] = _Series(_normalize_id(store_id), bytes(path), part.event_count)
                if series.fingerprints.setdefault(offer_id, part.fingerprints) != part.fingerprints:
                    series.add_fingerprints(offer_id, part.fingerprints)
                if not is_earlier and any(counts := (part.prints, part.redemptions)):
                    if offer_id is None and None in series.counts:  # The rows are those of different offers.
                        series.counts[None] = series.counts[None][0] + counts[0], series.counts[None][1] + counts[1]
                    elif series.counts.setdefault(offer_id, counts) != counts:
                        raise InputError(
                            f"{path} has different totals of store_id {store_id!r} and offer_id {offer_id!r} "
                            f"for {day} with one revision; give the file as the store has exported it"
                        )
        return groups

    def _add_series(self, day: date, series_id: str, series: _Series) -> None:
        """The comparison omits the store's ID, whose leading zeros a spreadsheet can drop."""
        series.normalize_ids()
        for text in (each for each in series.fingerprints.values() if "M" in each[::FINGERPRINT_LENGTH]):
            moved = [each for each in split_fingerprints(text) if each[0] == "M"]
            self._moved_events.update(moved, map(_get_event, moved))
        key = series_id, str(day)
        if row := self._database.execute("SELECT body FROM series WHERE series_id = ? AND day = ?", key).fetchone():
            known = _decode_series(row[0])
            if series.event_count == known.event_count and series.counts != known.counts:
                raise InputError(
                    f"{os.fsdecode(known.path)} and {os.fsdecode(series.path)} have different totals of store_id "
                    f"{series.store_id!r} for {day}; give the files as the store has exported them"
                )
            # Of two spellings of the ID, the longer has its leading zeros.
            is_newer = (series.event_count, len(series.store_id)) > (known.event_count, len(known.store_id))
            series, other = (series, known) if is_newer else (known, series)
            if not is_newer and (other.fingerprints == series.fingerprints or not any(other.fingerprints.values())):
                return
            for offer_id in other.fingerprints.keys() & series.fingerprints:  # Other offers were corrected to 0.
                series.add_fingerprints(offer_id, other.fingerprints[offer_id])
        self._database.execute(
            "INSERT INTO series (series_id, day, store_key, body) VALUES (?, ?, ?, ?)"
            " ON CONFLICT (series_id, day) DO UPDATE SET body = excluded.body",
            (*key, series.store_id.lstrip("0"), zlib.compress(encode_message(series), 1)),
        )

    def _remove_repeats(self, event: str, counts: _EventCounts) -> None:
        if counts.total() <= 0:  # The event's first count is older than its store's fingerprints.
            return
        # A count without an offer is that of a redemption whose decision was not reported yet.
        counts[min(+counts, key=lambda row: (not row[2], row[1], row))] -= 1
        for (store_id, day, offer_id), count in counts.items():
            if count and day >= str(self._first_day):
                correction = {"R": (0, -count), "P": (-count, 0), "W": (count, 0)}[event[0]]
                self._add_counts(store_id, day, {offer_id: correction})
                self.repeated_count += count

    def _add_counts(self, store_id: str | None, day: str, counts: dict[str | None, tuple[int, int]]) -> None:
        sums, (store_key, day_key) = self._sums, (0 in self._key_indexes and store_id, 1 in self._key_indexes and day)
        has_offers = 2 in self._key_indexes
        for offer_id, (prints, redemptions) in counts.items():
            old = sums.get(key := (store_key or "", day_key or "", offer_id if has_offers else ""), (0, 0))
            sums[key] = old[0] + prints, old[1] + redemptions
        if len(sums) > MAX_BUFFERED_SUM_COUNT:
            self._flush_sums()

    def _flush_sums(self) -> None:
        padding = [""] * (len(KEY_NAMES) - len(self._key_indexes))
        self._database.executemany(
            "INSERT INTO sums VALUES (?, ?, ?, ?, ?) ON CONFLICT (a, b, c)"
            " DO UPDATE SET prints = prints + excluded.prints, redemptions = redemptions + excluded.redemptions",
            ((*(key[index] for index in self._key_indexes), *padding, *counts) for key, counts in self._sums.items()),
        )
        self._sums.clear()

    def _check_row(self, path: Path, row: TotalsRow) -> None:
        if missing := [name for name in self._needed_names if getattr(row, name) is None]:
            raise InputError(f"{path} lacks the column {missing[0]}, by which the totals are summed or selected")
        self._paths_by_kind.setdefault(row.store_id is None or row.date is None, path)
        if len(self._paths_by_kind) > 1:
            raise InputError(
                f"{self._paths_by_kind[True]} has sums that may include {self._paths_by_kind[False]}; "
                "give either stores' files or sums of them"
            )
        if row.store_id is None or row.date is None:
            return
        name, has_revision = row.store_id.lstrip("0"), bool(row.revision)
        self._store_paths.setdefault((name, has_revision), (row.store_id, path))
        if (name, not has_revision) in self._store_paths:
            (store_id, path), (_, other_path) = self._store_paths[name, False], self._store_paths[name, True]
            raise InputError(
                f"{path} has store_id {store_id!r} without a revision, so it may repeat {other_path}; "
                "give the files as the store has exported them"
            )


def _parse_parts(path: Path, row: TotalsRow) -> list[Part]:
    """Without a revision, a store's ID names the series."""
    if not row.revision:
        return [Part(f" {row.store_id}", 0, row.prints, row.redemptions)]
    try:
        return parse_revisions(row.revision, row.prints, row.redemptions)
    except ValueError as error:
        raise InputError(
            f"{path}, {row.date}, offer_id {row.offer_id!r}: revision {row.revision!r:.80} {error}"
        ) from None


def _get_event(fingerprint: str) -> str:
    return {"r": "R", "M": "P"}.get(fingerprint[0], fingerprint[0]) + fingerprint[1:]


def _group_events(days: list[tuple[str, _Series]], moved_events: set[str]) -> dict[str, _EventCounts]:
    """Take one store's series. Return the counts of the events that are repeated in them, or in `moved_events`."""
    texts = [(series.store_id, day, *each) for day, series in days for each in series.fingerprints.items()]
    fingerprints = split_fingerprints("".join(text for *_, text in texts))
    distinct = set(fingerprints)
    selected = {_get_event(each) for each in distinct & moved_events}
    if len(distinct) < len(fingerprints):
        selected.update(_get_event(each) for each, count in Counter(fingerprints).items() if count > 1)
    counts: defaultdict[str, _EventCounts] = defaultdict(Counter)
    for store_id, day, offer_id, text in texts if selected else ():
        for each in split_fingerprints(text):
            if (event := _get_event(each)) in selected:
                counts[event][store_id, day, offer_id] += -1 if each[0] == "r" else 1
    return counts


def _decode_series(body: bytes) -> _Series:
    return decode_message(zlib.decompress(body), _Series)


@functools.lru_cache(2**16)
def _normalize_id(text: str) -> str:
    return normalize_cell(text, False)


@contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except sqlite3.Error as error:
        raise StorageError(f"cannot write the sum's temporary file: {error}; set TMPDIR to a larger disk") from error
