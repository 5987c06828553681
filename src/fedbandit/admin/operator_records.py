"""What the operator's machine remembers beside `admin.toml`: tokens, changes and a copy of the settings.

Invariant: a token is on disk before the cluster learns its hash, and a change before the cluster applies it. Every
store.toml can therefore be written again after any crash, and a restore can repeat the changes that its backup lacks.
"""

import contextlib
import functools
import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from fedbandit.admin.migrations import CHANGES_SCHEMA, TOKENS_SCHEMA, Schema, migrate_schema
from fedbandit.coordinator.audit.trail import MAX_ENTRY_COUNT, AuditEntry
from fedbandit.coordinator.operator_changes.changes import Change, ChangePosition, ChangeReceipt
from fedbandit.coordinator.operator_changes.recalls import filter_recall
from fedbandit.coordinator.restore.change_record import ChangeRecord
from fedbandit.coordinator.restore.deferred_recalls import list_completed_ids
from fedbandit.coordinator.restore.forks import includes_history, list_missing_entries
from fedbandit.coordinator.restore.late_settings import list_writes
from fedbandit.coordinator.restore.settings import Settings
from fedbandit.coordinator.restore.settings_file import decode_settings
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import ConfigurationError
from fedbandit.protocol.files import has_file
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.replication.checksums import DamagedDataError
from fedbandit.server.http import hash_token

TOKENS_FILE_NAME = "tokens.sqlite"
CHANGES_FILE_NAME = "changes.sqlite"
MAX_RENEWED_COPY_BYTES = 1_000_000
"""A larger copy of the settings is not downloaded again after a change that is recorded here."""

_COPIES_QUERY = """SELECT 'settings', rowid, content FROM settings
    UNION ALL SELECT 'forked_settings', rowid, content FROM forked_settings"""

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
        if not has_file(self.path):
            self.path.touch(mode=0o600)
        try:
            with contextlib.closing(sqlite3.connect(self.path, timeout=60)) as connection, connection:
                connection.execute("PRAGMA synchronous = EXTRA")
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


def _compute_checksum(row: tuple[object, ...]) -> int:
    return zlib.crc32(encode_message(row))


def _write_checksum(connection: sqlite3.Connection, command_id: str) -> None:
    for row in connection.execute("SELECT * FROM changes WHERE command_id = ?", [command_id]).fetchall():
        connection.execute("REPLACE INTO checksums VALUES (?, ?)", [command_id, _compute_checksum(row)])


def _confirm_change(connection: sqlite3.Connection, command_id: str, receipt: ChangeReceipt | None) -> None:
    connection.execute("UPDATE changes SET is_confirmed = 1 WHERE command_id = ?", [command_id])
    if receipt is not None:
        statement = "UPDATE changes SET epoch = ?, change_count = ?, time_ms = ? WHERE command_id = ?"
        connection.execute(statement, [receipt.epoch, receipt.number - 1, receipt.time_ms, command_id])
    _write_checksum(connection, command_id)
    connection.execute("DELETE FROM deferrals WHERE command_id = ?", [command_id])


def _remove_change(connection: sqlite3.Connection, command_id: str) -> None:
    for table in ("changes", "checksums", "authors", "deferrals"):
        connection.execute(f"DELETE FROM {table} WHERE command_id = ?", [command_id])


def _trim_deferred_recalls(connection: sqlite3.Connection, command_id: str) -> None:
    """A change of another type, such as a routine import, replaces no recall."""
    query = """SELECT deferred.command_id, deferred.change, later.change
        FROM deferrals CROSS JOIN changes AS deferred USING (command_id) CROSS JOIN changes AS later
        WHERE later.command_id = ?"""
    for deferred_id, *encoded in connection.execute(query, [command_id]).fetchall():
        recall, later = (msgspec.json.decode(each, type=Change) for each in encoded)
        if type(later) is not type(recall):
            continue
        if (remainder := _omit_written_ids(recall, later)) is None:
            _remove_change(connection, deferred_id)
        elif remainder != recall:
            statement = "UPDATE changes SET change = ? WHERE command_id = ?"
            connection.execute(statement, [msgspec.json.encode(remainder), deferred_id])
            _write_checksum(connection, deferred_id)


def _omit_written_ids(recall: Change, later: Change) -> Change | None:
    fields = {(group, key) for group, keys in list_writes(later, Catalogue()) for key in keys}
    return filter_recall(recall, lambda group, key: (group, key) not in fields)


class ChangeRecords(_RecordFile):
    """Holds hashes of tokens, never tokens, so it may be copied to a replica's host."""

    schema = CHANGES_SCHEMA

    def add_change(
        self,
        command_id: str,
        position: ChangePosition,
        change: Change,
        user: str | None = None,
        *,
        is_deferred: bool = False,
    ) -> None:
        """Record a change that is about to be requested, with the earliest position that it can get."""
        row = (position.epoch, position.number - 1, msgspec.json.encode(change), command_id)
        with self._open_transaction() as connection:
            connection.execute("INSERT INTO changes VALUES (?, ?, ?, ?, NULL, 0)", row)
            if user is not None:
                connection.execute("INSERT INTO authors VALUES (?, ?)", [command_id, user])
            if is_deferred:
                connection.execute("INSERT INTO deferrals VALUES (?)", [command_id])
            _write_checksum(connection, command_id)

    def confirm_change(self, command_id: str, receipt: ChangeReceipt | None) -> None:
        """It replaces the parts of the deferred recalls that set the same fields."""
        with self._open_transaction() as connection:
            _confirm_change(connection, command_id, receipt)
            _trim_deferred_recalls(connection, command_id)

    def remove_change(self, command_id: str) -> None:
        with self._open_transaction() as connection:
            _remove_change(connection, command_id)

    def list_deferred_changes(self) -> list[Change]:
        with self._open_transaction() as connection:
            rows = connection.execute("SELECT change FROM deferrals CROSS JOIN changes USING (command_id)")
            return [msgspec.json.decode(encoded, type=Change) for (encoded,) in rows]

    def list_changes(self, warnings: list[str] | None = None) -> list[ChangeRecord]:
        """Omit the records that fail their checksums, and describe them in `warnings`."""
        with self._open_transaction() as connection:
            connection.execute("BEGIN")
            checksums, users = (dict(connection.execute(f"SELECT * FROM {each}")) for each in ("checksums", "authors"))
            rows = connection.execute("SELECT * FROM changes ORDER BY rowid").fetchall()
            deferred_ids = {command_id for (command_id,) in connection.execute("SELECT * FROM deferrals")}
            lost_ids = checksums.keys() - {row[3] for row in rows}
            records, problems = [], [f"the record of command {each!r} is missing" for each in sorted(lost_ids)]
            for row in rows:
                epoch, count, encoded, command_id, time_ms, is_confirmed = row
                if command_id in checksums and checksums[command_id] != _compute_checksum(row):
                    problems.append(f"the record {encoded!r:.200} fails its checksum, and is not repeated")
                    continue
                change = msgspec.json.decode(encoded, type=Change)
                records.append(
                    ChangeRecord(
                        command_id,
                        ChangePosition(epoch, count + 1),
                        time_ms,
                        bool(is_confirmed),
                        change,
                        users.get(command_id),
                        command_id in deferred_ids,
                    )
                )
        if warnings is not None:
            warnings += (f"{self.path} is damaged: {each}; check the settings" for each in problems)
        return records

    def has_settings(self, epoch: int, change_count: int) -> bool:
        """Return whether a copy ends at `change_count`, or a large one and the records after it do."""
        query = """SELECT 1 FROM settings WHERE epoch = :epoch AND (change_number = :count
            OR length(content) > :size AND :count - change_number = (
                SELECT count(DISTINCT change_count) FROM changes WHERE changes.epoch = :epoch AND time_ms IS NOT NULL
                AND change_count >= settings.change_number AND change_count < :count))"""
        with self._open_transaction() as connection:
            parameters = {"epoch": epoch, "count": change_count, "size": MAX_RENEWED_COPY_BYTES}
            return connection.execute(query, parameters).fetchone() is not None

    def save_settings(self, content: bytes) -> None:
        """Keep the encoded settings instead of the copies whose changes they include.

        Their receipts confirm the changes of interrupted commands.
        """
        settings = decode_settings(content, None, "the cluster's settings", skips_stores=True)
        with self._open_transaction() as connection:
            connection.execute("BEGIN IMMEDIATE")
            for table, row_id, kept_content in connection.execute(_COPIES_QUERY).fetchall():
                try:
                    kept = decode_settings(kept_content, None, str(self.path), skips_stores=True)
                except DamagedDataError:
                    kept = settings
                is_in_place = table == "settings" and kept.version.epoch == settings.version.epoch
                if kept.version > settings.version and includes_history(kept, settings):
                    continue  # A concurrent command has saved it.
                if not includes_history(settings, kept):
                    if not is_in_place or includes_history(kept, settings):
                        continue
                    connection.execute("INSERT INTO forked_settings VALUES (?)", [kept_content])
                connection.execute(f"DELETE FROM {table} WHERE rowid = ?", [row_id])
            row = [*settings.version, *settings.last_change, content]
            connection.execute("INSERT OR IGNORE INTO settings VALUES (?, ?, ?, ?, ?)", row)
            for (command_id,) in connection.execute("SELECT command_id FROM changes WHERE NOT is_confirmed").fetchall():
                if command_id in settings.change_receipts:
                    _confirm_change(connection, command_id, settings.change_receipts[command_id])
            query = "SELECT command_id FROM deferrals CROSS JOIN changes USING (command_id) WHERE epoch < ?"
            if deferred_ids := {each for (each,) in connection.execute(query, [settings.version.epoch])}:
                for command_id in deferred_ids & list_completed_ids(settings.audit_trail):
                    _remove_change(connection, command_id)

    def list_settings(self, cluster_id: str | None, warnings: list[str] | None = None) -> list[Settings]:
        """Omit the copies that fail their checksums, and describe them in `warnings`."""
        copies = []
        with self._open_transaction() as connection:
            for _, _, content in connection.execute(_COPIES_QUERY):
                try:
                    copies.append(decode_settings(content, cluster_id, str(self.path)))
                except DamagedDataError as error:
                    if warnings is not None:
                        warnings.append(f"only the recorded commands are used, not the copy of the settings: {error}")
        return copies

    def find_last_position(self) -> ChangePosition:
        """Return the highest position that the cluster is known to have confirmed."""
        query = """SELECT change_epoch, change_number FROM settings UNION ALL
            SELECT epoch, change_count + 1 FROM changes WHERE is_confirmed AND time_ms IS NOT NULL
            ORDER BY 1 DESC, 2 DESC LIMIT 1"""
        with self._open_transaction() as connection:
            return ChangePosition(*connection.execute(query).fetchone() or (0, 0))

    def list_later_changes(self, position: ChangePosition) -> list[AuditEntry]:
        """Return the changes after `position` that any copy has, oldest first."""
        with self._open_transaction() as connection:
            rows = connection.execute(_COPIES_QUERY).fetchall()
        copies = (decode_settings(content, None, str(self.path), skips_stores=True) for _, _, content in rows)
        entries = {each.command_id: each for copy in copies for each in copy.audit_trail if each.key > position}
        return sorted((each for each in entries.values() if each.command_id), key=lambda entry: entry.time_ms)

    def list_lost_changes(self, epoch: int) -> list[AuditEntry]:
        """Return the changes that another copy has, and that of `epoch` lacks, oldest first."""
        with self._open_transaction() as connection:
            query = "SELECT (SELECT count(*) FROM settings) + (SELECT count(*) FROM forked_settings)"
            if connection.execute(query).fetchone()[0] < 2:
                return []
            rows = connection.execute(_COPIES_QUERY).fetchall()
        copies = [(table, decode_settings(each, None, str(self.path), skips_stores=True)) for table, _, each in rows]
        own_trails = [each.audit_trail for table, each in copies if table == "settings" and each.version.epoch == epoch]
        entries = {
            entry.command_id: entry
            for trail in own_trails
            for _, copy in copies
            for entry in list_missing_entries(
                copy.audit_trail, trail, trail[0].key if len(trail) == MAX_ENTRY_COUNT else (0, 0)
            )
        }
        return sorted(entries.values(), key=lambda entry: entry.time_ms)

    def record_replica_count(self, replica_count: int) -> None:
        if replica_count != self.read_replica_count():
            with self._open_transaction() as connection:
                connection.execute("DELETE FROM cluster")
                connection.execute("INSERT INTO cluster VALUES (?)", [replica_count])

    def read_replica_count(self) -> int:
        """Return how many replicas last served together, or 0 if that is unknown."""
        with self._open_transaction() as connection:
            return int(connection.execute("SELECT coalesce(max(replica_count), 0) FROM cluster").fetchone()[0])
