"""What the operator's machine remembers beside `admin.toml`: tokens, changes and a copy of the settings.

Invariant: a token is on disk before the cluster learns its hash, and a change before the cluster applies it. Every
store.toml can therefore be written again after any crash, and a restore can repeat the changes that its backup lacks.
"""

import contextlib
import functools
import sqlite3
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from fedbandit.admin.migrations import CHANGES_SCHEMA, TOKENS_SCHEMA, Schema, migrate_schema
from fedbandit.coordinator.operator_changes.changes import Change, ChangePosition, ChangeReceipt
from fedbandit.coordinator.restore.change_record import ChangeRecord
from fedbandit.coordinator.restore.settings import Settings
from fedbandit.coordinator.restore.settings_file import decode_settings
from fedbandit.protocol.errors import ConfigurationError
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.server.http import hash_token

TOKENS_FILE_NAME = "tokens.sqlite"
CHANGES_FILE_NAME = "changes.sqlite"
MAX_RENEWED_COPY_BYTES = 1_000_000
"""A larger copy of the settings is not downloaded again after a change that is recorded here."""

TokenPurpose = Literal["enrolment", "rotation"]


class IssuedToken(NamedTuple):
    token: str
    privacy: PrivacyConfig


class _RecordFile:
    schema: Schema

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
                if connection.execute("PRAGMA user_version").fetchone() != (self.schema.format_version,):
                    migrate_schema(connection, self.schema, self.path)
                yield connection
        except (sqlite3.Error, msgspec.DecodeError) as error:
            raise ConfigurationError(f"cannot use {self.path}: {error}") from error


class TokenRecords(_RecordFile):
    schema = TOKENS_SCHEMA

    def add_tokens(
        self, tokens: Collection[tuple[str, str]], privacy: PrivacyConfig, purpose: TokenPurpose | None = None
    ) -> None:
        """Record (store ID, token) pairs, with the budget that their store.toml states.

        With a `purpose`, the tokens are new, and `list_unwritten_tokens` returns them until `mark_as_written`.
        """
        encoded_privacy = msgspec.json.encode(privacy)
        with self._open_transaction() as connection:
            connection.executemany("INSERT INTO tokens VALUES (?, ?, ?)", ((*pair, encoded_privacy) for pair in tokens))
            if purpose is not None:
                rows = ((token, purpose) for token in sorted(token for _, token in tokens))
                connection.executemany("INSERT INTO unwritten_tokens VALUES (?, ?)", rows)

    def list_unwritten_tokens(self, purpose: TokenPurpose) -> set[str]:
        """Return the tokens for `purpose` that no store.toml has ever held, so that no store can have used them."""
        with self._open_transaction() as connection:
            rows = connection.execute("SELECT token FROM unwritten_tokens WHERE purpose = ?", [purpose])
            return {token for (token,) in rows}

    def mark_as_written(self, tokens: Iterable[str]) -> None:
        """Call it before the files are written."""
        with self._open_transaction() as connection:
            connection.executemany("DELETE FROM unwritten_tokens WHERE token = ?", zip(sorted(tokens)))

    def find_tokens(self, store_ids: Iterable[str]) -> dict[bytes, IssuedToken]:
        """Return every token that was issued to `store_ids`, by its hash. Of several records, the last counts."""
        return {hash_token(issued.token): issued for _, issued in self._read_records(store_ids)}

    def list_tokens(self, store_ids: Iterable[str]) -> dict[str, list[IssuedToken]]:
        """Return the last record of each token of each of `store_ids`, in the order in which they were issued."""
        records_by_store: dict[str, dict[str, IssuedToken]] = defaultdict(dict)
        for store_id, issued in self._read_records(store_ids):
            records_by_store[store_id][issued.token] = issued
        return {store_id: list(records.values()) for store_id, records in records_by_store.items()}

    def _read_records(self, store_ids: Iterable[str]) -> list[tuple[str, IssuedToken]]:
        decode_privacy = functools.cache(msgspec.json.Decoder(PrivacyConfig).decode)
        query = "SELECT * FROM tokens WHERE store_id IN (SELECT value FROM json_each(?)) ORDER BY rowid"
        with self._open_transaction() as connection:
            rows = connection.execute(query, [msgspec.json.encode(list(store_ids)).decode()])
            return [(store_id, IssuedToken(token, decode_privacy(privacy))) for store_id, token, privacy in rows]


def _confirm_change(connection: sqlite3.Connection, command_id: str, receipt: ChangeReceipt | None) -> None:
    connection.execute("UPDATE changes SET is_confirmed = 1 WHERE command_id = ?", [command_id])
    if receipt is not None:
        statement = "UPDATE changes SET epoch = ?, change_count = ?, time_ms = ? WHERE command_id = ?"
        connection.execute(statement, [receipt.epoch, receipt.number - 1, receipt.time_ms, command_id])


class ChangeRecords(_RecordFile):
    """Holds hashes of tokens, never tokens, so it may be copied to a replica's host."""

    schema = CHANGES_SCHEMA

    def add_change(self, command_id: str, position: ChangePosition, change: Change) -> None:
        """Record a change that is about to be requested, with the earliest position that it can get."""
        row = (position.epoch, position.number - 1, msgspec.json.encode(change), command_id)
        with self._open_transaction() as connection:
            connection.execute("INSERT INTO changes VALUES (?, ?, ?, ?, NULL, 0)", row)

    def confirm_change(self, command_id: str, receipt: ChangeReceipt | None) -> None:
        with self._open_transaction() as connection:
            _confirm_change(connection, command_id, receipt)

    def remove_change(self, command_id: str) -> None:
        with self._open_transaction() as connection:
            connection.execute("DELETE FROM changes WHERE command_id = ?", [command_id])

    def list_changes(self) -> list[ChangeRecord]:
        with self._open_transaction() as connection:
            rows = connection.execute("SELECT * FROM changes ORDER BY rowid")
            return [
                ChangeRecord(
                    command_id,
                    ChangePosition(epoch, count + 1),
                    time_ms,
                    bool(is_confirmed),
                    msgspec.json.decode(encoded, type=Change),
                )
                for epoch, count, encoded, command_id, time_ms, is_confirmed in rows
            ]

    def has_settings(self, epoch: int, change_count: int) -> bool:
        """Return whether a copy has every change up to `change_count`, or a large one and the records after it do."""
        query = """SELECT 1 FROM settings WHERE epoch = :epoch AND (change_number >= :count
            OR length(content) > :size AND :count - change_number = (
                SELECT count(DISTINCT change_count) FROM changes WHERE changes.epoch = :epoch AND time_ms IS NOT NULL
                AND change_count >= settings.change_number AND change_count < :count))"""
        with self._open_transaction() as connection:
            parameters = {"epoch": epoch, "count": change_count, "size": MAX_RENEWED_COPY_BYTES}
            return connection.execute(query, parameters).fetchone() is not None

    def save_settings(self, content: bytes) -> None:
        """Keep the encoded settings instead of the earlier copies, except those that have a later change.

        Their receipts confirm the changes of interrupted commands.
        """
        settings = decode_settings(content, None, "the cluster's settings", skips_stores=True)
        key = (*settings.version, *settings.last_change)
        with self._open_transaction() as connection:
            condition = "(epoch, position) < (?, ?) AND (change_epoch, change_number) <= (?, ?)"
            connection.execute(f"DELETE FROM settings WHERE {condition}", key)
            connection.execute("INSERT OR IGNORE INTO settings VALUES (?, ?, ?, ?, ?)", [*key, content])
            for (command_id,) in connection.execute("SELECT command_id FROM changes WHERE NOT is_confirmed").fetchall():
                if command_id in settings.change_receipts:
                    _confirm_change(connection, command_id, settings.change_receipts[command_id])

    def list_settings(self, cluster_id: str) -> list[Settings]:
        """Raises `DamagedDataError` if a copy fails its checksum."""
        with self._open_transaction() as connection:
            rows = connection.execute("SELECT content FROM settings ORDER BY epoch")
            return [decode_settings(content, cluster_id, str(self.path)) for (content,) in rows]
