"""What the operator's machine remembers beside `admin.toml`: the tokens issued and the changes requested.

Invariant: a token is on disk before the cluster learns its hash, and a change before the cluster applies it. Every
store.toml can therefore be written again after any crash, and a restore can repeat the changes that its backup lacks.
"""

import contextlib
import functools
import sqlite3
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedbandit.coordinator.changes import Change
from fedbandit.protocol.errors import ConfigurationError
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.server.http import hash_token

TOKENS_FILE_NAME = "tokens.sqlite"
CHANGES_FILE_NAME = "changes.sqlite"
FORMAT_VERSION = 2


class IssuedToken(NamedTuple):
    token: str
    privacy: PrivacyConfig


class _RecordFile:
    table_definition: str

    def __init__(self, path: Path) -> None:
        self.path = path

    def create_file(self) -> None:
        with self._open_transaction():
            pass

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        if not self.path.exists():
            self.path.touch(mode=0o600)
        try:
            with contextlib.closing(sqlite3.connect(self.path, timeout=60)) as connection, connection:
                connection.execute("PRAGMA synchronous = EXTRA")
                (version,) = connection.execute("PRAGMA user_version").fetchone()
                if version == 0:
                    connection.executescript(
                        f"BEGIN; CREATE TABLE {self.table_definition}; PRAGMA user_version = {FORMAT_VERSION}; COMMIT;"
                    )
                elif version != FORMAT_VERSION:
                    raise ConfigurationError(f"{self.path} has format version {version}; expected {FORMAT_VERSION}")
                yield connection
        except (sqlite3.Error, msgspec.DecodeError) as error:
            raise ConfigurationError(f"cannot use {self.path}: {error}") from error


class TokenRecords(_RecordFile):
    table_definition = "tokens (store_id TEXT NOT NULL, token TEXT NOT NULL, privacy BLOB NOT NULL)"

    def add_tokens(self, tokens: Iterable[tuple[str, str]], privacy: PrivacyConfig) -> None:
        """Record (store ID, token) pairs, with the budget that their store.toml states."""
        encoded_privacy = msgspec.json.encode(privacy)
        with self._open_transaction() as connection:
            connection.executemany("INSERT INTO tokens VALUES (?, ?, ?)", ((*pair, encoded_privacy) for pair in tokens))

    def find_tokens(self, store_ids: Iterable[str]) -> dict[bytes, IssuedToken]:
        """Return every token that was issued to `store_ids`, by its hash. Of several records, the last counts."""
        return {hash_token(issued.token): issued for _, issued in self._read_records(store_ids)}

    def list_privacy(self, store_ids: Iterable[str]) -> dict[str, list[PrivacyConfig]]:
        """Return every budget that was issued to each of `store_ids`."""
        privacy_by_store = defaultdict(list)
        for store_id, issued in self._read_records(store_ids):
            privacy_by_store[store_id].append(issued.privacy)
        return privacy_by_store

    def _read_records(self, store_ids: Iterable[str]) -> list[tuple[str, IssuedToken]]:
        decode_privacy = functools.cache(msgspec.json.Decoder(PrivacyConfig).decode)
        query = "SELECT * FROM tokens WHERE store_id IN (SELECT value FROM json_each(?)) ORDER BY rowid"
        with self._open_transaction() as connection:
            rows = connection.execute(query, [msgspec.json.encode(list(store_ids)).decode()])
            return [(store_id, IssuedToken(token, decode_privacy(privacy))) for store_id, token, privacy in rows]


class ChangeRecords(_RecordFile):
    """Holds hashes of tokens, never tokens, so it may be copied to a replica's host."""

    table_definition = "changes (epoch INTEGER NOT NULL, change_count INTEGER NOT NULL, change BLOB NOT NULL)"

    def add_change(self, epoch: int, change_count: int, change: Change) -> int:
        """Record a change that is about to be requested of a state with `change_count`, and return the record's ID."""
        with self._open_transaction() as connection:
            row = (epoch, change_count, msgspec.json.encode(change))
            record_id = connection.execute("INSERT INTO changes VALUES (?, ?, ?)", row).lastrowid
            assert record_id is not None
            return record_id

    def remove_change(self, record_id: int) -> None:
        with self._open_transaction() as connection:
            connection.execute("DELETE FROM changes WHERE rowid = ?", [record_id])

    def list_changes_since(self, epoch: int, change_count: int) -> list[Change]:
        """Return, in order, the changes that a state with `epoch` and `change_count` lacks."""
        query = "SELECT change FROM changes WHERE (epoch, change_count) >= (?, ?) ORDER BY rowid"
        with self._open_transaction() as connection:
            rows = connection.execute(query, [epoch, change_count])
            return [msgspec.json.decode(encoded, type=Change) for (encoded,) in rows]
