"""Brings the operator's SQLite files from their first format to the present one."""

import sqlite3
from pathlib import Path
from typing import NamedTuple

from fedbandit.protocol.errors import ConfigurationError

FIRST_FORMAT_VERSION = 2


class Schema(NamedTuple):
    first_table: str
    steps: tuple[tuple[str, ...], ...]
    """The statements that raise the format version by one, from `FIRST_FORMAT_VERSION` on."""
    added_tables: tuple[str, ...] = ()
    """Release 0.4.0 ignores them, so they raise no version, and an upgrade can be rolled back."""

    @property
    def format_version(self) -> int:
        return FIRST_FORMAT_VERSION + len(self.steps)


TOKENS_SCHEMA = Schema(
    "tokens (store_id TEXT NOT NULL, token TEXT NOT NULL, privacy BLOB NOT NULL)",
    (("CREATE TABLE unwritten_tokens (token TEXT PRIMARY KEY, purpose TEXT NOT NULL)",),),
)
CHANGES_SCHEMA = Schema(
    "changes (epoch INTEGER NOT NULL, change_count INTEGER NOT NULL, change BLOB NOT NULL)",
    (
        (
            "ALTER TABLE changes ADD command_id TEXT",
            "ALTER TABLE changes ADD time_ms INTEGER",
            "ALTER TABLE changes ADD is_confirmed INTEGER NOT NULL DEFAULT 1",
            "CREATE TABLE settings (epoch INTEGER PRIMARY KEY, position, change_epoch, change_number, content)",
        ),
    ),
    (
        "checksums (command_id TEXT PRIMARY KEY, checksum)",
        "authors (command_id TEXT PRIMARY KEY, user)",
        "forked_settings (content)",
        "cluster (replica_count)",
        "deferrals (command_id TEXT PRIMARY KEY)",
    ),
)


def migrate_schema(connection: sqlite3.Connection, schema: Schema, path: Path) -> None:
    """Also creates the tables of an empty file."""
    if connection.execute("PRAGMA user_version").fetchone() != (schema.format_version,):
        _raise_version(connection, schema, path)
    for table in schema.added_tables:
        try:
            connection.execute(f"CREATE TABLE IF NOT EXISTS {table}")
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode & 0xFF != sqlite3.SQLITE_READONLY:
                raise
            connection.execute(f"CREATE TEMPORARY TABLE {table}")  # A restore needs only to read the file.


def _raise_version(connection: sqlite3.Connection, schema: Schema, path: Path) -> None:
    connection.execute("BEGIN IMMEDIATE")
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    if version == 0:
        connection.execute(f"CREATE TABLE {schema.first_table}")
        version = FIRST_FORMAT_VERSION
    if not FIRST_FORMAT_VERSION <= version <= schema.format_version:
        raise ConfigurationError(f"{path} has format version {version}; expected {schema.format_version}")
    for statements in schema.steps[version - FIRST_FORMAT_VERSION :]:
        for statement in statements:
            connection.execute(statement)
    connection.execute(f"PRAGMA user_version = {schema.format_version}")
    connection.commit()
