"""What a terminal keeps across a restart: the agent's last ranking, and the reports that the agent may lack."""

import sqlite3
import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec.structs import replace

from fedbandit.client.agent import api
from fedbandit.client.storage.migrations import extract_terminal_reports
from fedbandit.client.terminal.report_queue import ReportQueue
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ConfigurationError, ProtocolError
from fedbandit.protocol.files import has_file

RANKING_SAVE_INTERVAL_S, RANKING_SAVE_S_PER_OFFER = 60.0, 0.5
"""For a ranking whose only change is in its durations. A new order waits for the longer of the two."""
LOAD_RETRY_DELAYS_S = (0.05, 0.25)

_WRITE_ERROR_CODES = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_READONLY, sqlite3.SQLITE_IOERR_WRITE)
_HEADER_ROW_ID, _PAYLOADS_ROW_ID, _LISTS_ROW_ID = 1, 2, 3
_SCHEMA = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA secure_delete = ON;
PRAGMA journal_size_limit = 0;
BEGIN EXCLUSIVE;
CREATE TABLE IF NOT EXISTS terminal (state BLOB);
CREATE TABLE IF NOT EXISTS reports (number INTEGER PRIMARY KEY, report BLOB);
COMMIT;
"""


class SavedRanking(msgspec.Struct, frozen=True):
    ranking: api.Ranking
    ranking_unix_time_s: float
    format_version: Literal[1, 2, 3, 4] = 4
    measured_age_s: float = 0.0
    """The part of the ranking's age that terminals measured while they ran, up to this save."""
    terminal_id: Annotated[str, msgspec.Meta(pattern=rf"\A{api.TERMINAL_ID_PATTERN.pattern}\Z")] | None = None

    def is_recent(self, other: "SavedRanking") -> bool:
        interval_s = max(RANKING_SAVE_INTERVAL_S, RANKING_SAVE_S_PER_OFFER * len(self.ranking.offers))
        return abs(self.ranking_unix_time_s - other.ranking_unix_time_s) < interval_s

    def can_reuse_lists(self, other: "SavedRanking") -> bool:
        """Only a store's learned order may be outdated. A holdout has no `level_ranks`, and its order is its rule."""
        rankings = self.ranking, other.ranking
        orders = [None if each.level_ranks else [offer.offer_id for offer in each.all_offers] for each in rankings]
        return (
            self.is_recent(other)
            and self.ranking.store_tag == other.ranking.store_tag
            and orders[0] == orders[1]
            and self.ranking.has_same_offers(other.ranking)
        )

    def is_equivalent(self, other: "SavedRanking") -> bool:
        """Ignore the durations and the order, which change at every refresh. A changed end is a new revision."""
        return (
            abs(self.ranking_unix_time_s - other.ranking_unix_time_s) < RANKING_SAVE_INTERVAL_S
            and self.measured_age_s - other.measured_age_s < RANKING_SAVE_INTERVAL_S
            and (self.format_version, self.terminal_id) == (other.format_version, other.terminal_id)
            and (self.ranking.store_tag, self.ranking.is_local) == (other.ranking.store_tag, other.ranking.is_local)
            and self.ranking.has_same_revision(other.ranking)
            and self.ranking.recall_version == other.ranking.recall_version
            and self.ranking.payloads_tag == other.ranking.payloads_tag
            and self.ranking.has_same_limits(other.ranking)
            and {offer.offer_id for offer in self.ranking.offers} == {offer.offer_id for offer in other.ranking.offers}
        )


class _Payloads(msgspec.Struct):
    by_offer_id: dict[str, str] | None


EMPTY_RANKING = SavedRanking(api.Ranking([], None, None), 0.0)


class TerminalStateFile:
    """A SQLite file, locked while it is open. A storage fault sets `error` and never stops the terminal."""

    def __init__(self, path: Path) -> None:
        self.ranking = EMPTY_RANKING
        """As last loaded or saved."""
        self.queue = ReportQueue(0, ())
        self.error: str | None = None
        self._path = path.absolute()
        self._saved_numbers = range(0)
        self._saved_lists: SavedRanking | None = None
        self.is_closing = False
        """Any thread may set it. No report is deferred after that."""
        self._is_writable = True
        self._inode: int | None = None
        try:
            self._connection = self._open_connection_with_retries()
        except (OSError, sqlite3.Error) as error:
            raise ConfigurationError(f"cannot open state_path {path}: {error}") from error
        try:
            self._load_state_with_retries()
        except (OSError, sqlite3.Error, ProtocolError, TypeError, ValueError) as error:
            if getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_BUSY:
                self._connection.close()
                raise ConfigurationError(f"state_path {path} is in use by another TerminalClient") from error
            if getattr(error, "sqlite_errorcode", None) in _WRITE_ERROR_CODES and not path.stat().st_size:
                self.error = f"cannot write {path}: {error}"
                return
            self._is_writable = False
            self.error = f"cannot read {path}, so nothing is saved; move it away and restart the terminal: {error}"

    def save_state(self, ranking: SavedRanking) -> None:
        """Write `ranking` if it has changed, and the changes of `queue`."""
        if not self._is_writable or not self._check_inode():
            return
        numbers, new_reports = self.queue.get_changes(self._saved_numbers)
        is_ranking_saved = ranking.is_equivalent(self.ranking)
        if self.error is None and is_ranking_saved and self._can_defer(numbers, new_reports):
            return
        try:
            if self.error is not None:  # A connection that was opened on a read-only disk stays read-only.
                self._connection.close()
                self._connection = self._open_connection()
                self._connection.executescript(_SCHEMA)
            with self._connection as connection:
                if is_ranking_saved:
                    ranking, lists = self.ranking, self._saved_lists
                else:
                    lists = self._write_ranking(ranking)
                connection.execute("DELETE FROM reports WHERE number < ?", [numbers.start])
                rows = ((number, encode_message(report)) for number, report in new_reports.items())
                connection.executemany("REPLACE INTO reports VALUES (?, ?)", rows)
        except (OSError, sqlite3.Error) as error:
            self.error = f"cannot write {self._path}: {error}"
        else:
            self.ranking, self._saved_lists, self._saved_numbers, self.error = ranking, lists, numbers, None

    def close(self) -> None:
        self._connection.close()

    def _can_defer(self, numbers: range, new_reports: dict[int, api.Report]) -> bool:
        """A commit writes 20 kB. An outcome that is no redemption is worth that only if the agent has not taken it."""
        if self._saved_numbers and self._saved_numbers.start < numbers.start:
            return False
        sent_number = 0 if self.is_closing else self.queue.unsent_number
        return all(report.redeemed is False and number < sent_number for number, report in new_reports.items())

    def _write_ranking(self, saved: SavedRanking) -> SavedRanking:
        """Return the record whose lists the file then has. They and the payloads are large, and have their own rows."""
        ranking, previous, lists = saved.ranking, self.ranking, self._saved_lists
        rows: dict[int, object] = {_HEADER_ROW_ID: replace(saved, ranking=replace(ranking.omit_lists(), payloads=None))}
        if ranking.payloads != previous.ranking.payloads or lists is None:
            rows[_PAYLOADS_ROW_ID] = _Payloads(ranking.payloads)
        if lists is None or not saved.can_reuse_lists(lists):
            rows[_LISTS_ROW_ID], lists = replace(ranking, payloads=None), saved
        for row_id, record in rows.items():
            query = "REPLACE INTO terminal (rowid, state) VALUES (?, ?)"
            self._connection.execute(query, [row_id, encode_message(record)])
        return lists

    def _check_inode(self) -> bool:
        """Writes to an unlinked file succeed but are lost. A deleted file is written anew, but not a replaced one."""
        try:
            if self._path.stat().st_ino == self._inode:
                return True
            self.error = f"{self._path} was replaced, so nothing is saved; delete it or restart the terminal"
        except FileNotFoundError:
            self.ranking, self._saved_numbers, self.error = EMPTY_RANKING, range(0), f"{self._path} was deleted"
            self._saved_lists = None
            return True
        except OSError as error:
            self.error = f"cannot write {self._path}: {error}"
        return False

    def _open_connection(self) -> sqlite3.Connection:
        if not has_file(self._path):  # Closing a second descriptor would release this process's lock on the file.
            self._path.touch(mode=0o600)
        self._inode = self._path.stat().st_ino
        return sqlite3.connect(self._path, timeout=0, check_same_thread=False)

    def _open_connection_with_retries(self) -> sqlite3.Connection:
        for delay_s in LOAD_RETRY_DELAYS_S:
            with suppress(OSError, sqlite3.Error):
                return self._open_connection()
            time.sleep(delay_s)
        return self._open_connection()

    def _load_state_with_retries(self) -> None:
        """SQLite reports some I/O errors as damage, so each `sqlite3.Error` is retried."""
        for delay_s in LOAD_RETRY_DELAYS_S:
            with suppress(sqlite3.Error):
                return self._load_state()
            self._connection.close()
            time.sleep(delay_s)
            self._connection = self._open_connection()
        self._load_state()

    def _load_state(self) -> None:
        self._connection.executescript(_SCHEMA)
        old_reports = []
        bodies = [
            body for (body,) in self._connection.execute("SELECT CAST(state AS BLOB) FROM terminal ORDER BY rowid")
        ]
        if bodies:
            saved, old_reports = decode_message(bodies[0], SavedRanking), extract_terminal_reports(bodies[0])
            if saved.ranking.is_unchanged:
                _, payloads, lists = bodies
                ranking = saved.ranking.restore_omitted(decode_message(lists, api.Ranking))
                saved = replace(
                    saved, ranking=replace(ranking, payloads=decode_message(payloads, _Payloads).by_offer_id)
                )
            self.ranking = saved
        rows = self._connection.execute("SELECT number, CAST(report AS BLOB) FROM reports ORDER BY number").fetchall()
        self._saved_numbers = range(rows[0][0], rows[0][0] + len(rows)) if rows else range(0)
        reports = [decode_message(report, api.Report) for _, report in rows]
        self.queue = ReportQueue(self._saved_numbers.start, reports + old_reports)
