"""The store's state as encoded records in memory. `Database` reads and writes them."""

import enum
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import TypeVar

from fedbandit.protocol.codec import decode_message, encode_message

T = TypeVar("T")


class Table(enum.StrEnum):
    SECTIONS = "sections"
    DECISION_BLOCKS = "decision_blocks"
    SHARED_DECISIONS = "shared_decisions"
    INCREMENTS = "releases"
    """The name in existing files."""
    KEPT_OUTCOMES = "kept_outcomes"
    KEY_CHARGES = "key_charges"


class Section(enum.IntEnum):
    """The row IDs of `Table.SECTIONS`."""

    STORE_ID = 1
    TIME = 2
    TRAFFIC = 3
    LEARNER = 4
    KEY_SECRET = 5
    PLAN = 6
    ACCOUNT = 7
    UPLOADER = 8
    VIEW = 9
    CATALOGUE = 10
    ESTIMATES = 11
    """Only release 0.1.0 wrote it."""
    MODEL = 50
    LEARNER_SAVE = 12
    OFFER_CODES = 13
    MARKER = 14
    LATE_REDEMPTION_COUNT = 40
    LATEST_CATALOGUE = 60
    DECISION_LOG_PATH = 71
    """Of the last start, for `coupons import`."""
    DECISION_LOG_SIZE = 72
    WINDOW_HISTORY = 83
    SNAPSHOT_NUMBER = 90
    JOURNAL_POSITION = 91
    RECENT_TOTALS = 95
    QUOTAS = 100
    LEASES = 101
    FIRST_LAST_CHECKOUT = 10_000
    """Starts the range of `last_checkouts`, which has one row for each stream."""
    FIRST_COUNT_CHUNK = 100_000
    """Starts the range of `count_history`."""
    FIRST_DAY_TOTALS = 1_000_000
    """Starts the last range, that of `daily_totals`, which has one row for each day."""


class Records:
    """A set of rows: those that were loaded, or those that await a commit. None stands for a deletion."""

    def __init__(self) -> None:
        self.tables: defaultdict[Table, dict[int, bytes | None]] = defaultdict(dict)
        self.change_count = 0
        """The number of calls that have put or deleted a row."""

    @property
    def snapshot_number(self) -> int:
        """It rises with each commit. Releases up to 0.2.0 wrote none, which counts as 0."""
        body = self.tables.get(Table.SECTIONS, {}).get(Section.SNAPSHOT_NUMBER)
        return 0 if body is None else decode_message(body, int)

    def put_row(self, table: Table, row_id: int, record: object) -> None:
        self.tables[table][int(row_id)] = encode_message(record)
        self.change_count += 1

    def delete_row(self, table: Table, row_id: int) -> None:
        self.tables[table][row_id] = None
        self.change_count += 1

    def update_rows(self, table: Table, records_by_row_id: Mapping[int, object | None]) -> None:
        """A record of `None` deletes its row."""
        for row_id, record in records_by_row_id.items():
            if record is None:
                self.delete_row(table, row_id)
            else:
                self.put_row(table, row_id, record)

    def put_section(self, section: Section, record: object) -> None:
        self.put_row(Table.SECTIONS, section, record)

    def copy_rows(self) -> "Records":
        copy = Records()
        copy.tables.update({table: rows.copy() for table, rows in self.tables.items()})
        return copy

    def apply_changes(self, changes: "Records") -> None:
        """For loaded rows, from which a deletion removes its row."""
        for table, rows in changes.tables.items():
            self.tables[table] = {key: body for key, body in (self.tables[table] | rows).items() if body is not None}

    def remove_rows(self, committed: "Records") -> None:
        """Remove the rows that are equal in `committed`, and every table that is then empty."""
        for table, rows in list(self.tables.items()):
            self.tables[table] = dict(rows.items() - committed.tables[table].items())
            if not self.tables[table]:
                del self.tables[table]

    def decode_rows(self, table: Table, record_type: type[T]) -> Iterator[T]:
        """Yield the records in ascending order of row ID."""
        for _, body in sorted(self.tables[table].items()):
            if body is not None:
                yield decode_message(body, record_type)

    def decode_section(self, section: Section, record_type: type[T]) -> T | None:
        body = self.tables[Table.SECTIONS].get(section)
        return None if body is None else decode_message(body, record_type)
