"""What a terminal keeps across a restart: the agent's last ranking, and the reports that the agent lacks."""

import sqlite3
from pathlib import Path
from typing import Literal

import msgspec

from fedbandit.client.agent import api
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ConfigurationError, ProtocolError


class TerminalState(msgspec.Struct, frozen=True):
    ranking: api.Ranking
    ranking_unix_time_s: float
    reports: list[api.Report]
    format_version: Literal[1] = 1

    def is_equivalent(self, other: "TerminalState") -> bool:
        """Ignore the durations in the ranking, which change at every refresh. A changed end date needs a new view."""
        return (
            self.reports == other.reports
            and self.ranking.view_version == other.ranking.view_version
            and [offer.offer_id for offer in self.ranking.offers] == [offer.offer_id for offer in other.ranking.offers]
        )


EMPTY_STATE = TerminalState(api.Ranking([], None, None), 0.0, [])


class TerminalStateFile:
    """One SQLite row, locked while it is open. A storage fault sets `error` and never stops the terminal."""

    def __init__(self, path: Path) -> None:
        self.state = EMPTY_STATE
        """As last loaded or saved."""
        self.error: str | None = None
        self._path = path
        self._is_writable = True
        try:
            if not path.exists():  # Closing a second descriptor would release this process's lock on the file.
                path.touch(mode=0o600)
            self._connection = sqlite3.connect(path, timeout=0, isolation_level=None, check_same_thread=False)
        except (OSError, sqlite3.Error) as error:
            raise ConfigurationError(f"cannot open state_path {path}: {error}") from error
        try:
            self._load_state()
        except (sqlite3.Error, ProtocolError) as error:
            if isinstance(error, sqlite3.Error) and error.sqlite_errorcode == sqlite3.SQLITE_BUSY:
                self._connection.close()
                raise ConfigurationError(f"state_path {path} is in use by another TerminalClient") from error
            self._is_writable = False
            self.error = f"cannot read {path}, so nothing is saved; move it away and restart the terminal: {error}"

    def save_state(self, state: TerminalState) -> None:
        if not self._is_writable or state.is_equivalent(self.state):
            return
        try:
            self._connection.execute("REPLACE INTO terminal (rowid, state) VALUES (1, ?)", [encode_message(state)])
        except sqlite3.Error as error:
            self.error = f"cannot write {self._path}: {error}"
        else:
            self.state, self.error = state, None

    def close(self) -> None:
        self._connection.close()

    def _load_state(self) -> None:
        self._connection.executescript(
            "PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; CREATE TABLE IF NOT EXISTS terminal (state BLOB); COMMIT"
        )
        if row := self._connection.execute("SELECT CAST(state AS BLOB) FROM terminal").fetchone():
            self.state = decode_message(row[0], TerminalState)
