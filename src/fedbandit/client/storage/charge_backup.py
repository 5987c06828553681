"""A second file with the privacy accounts, from which a store without its database learns whom it has charged.

Invariant: the file holds the accounts of one earlier commit. It is used like a restored state directory, so grants
that it lacks are charged to every customer, and a missing, damaged or outdated file only costs budget.
A copy beside store.toml outlives the state directory. It names its chain, because users delete a state for a new one.
It holds no digests, so it is not written while a charged increment awaits its grant, which would be charged again.
Until the first grant it has only the store's secret, which also keys the fingerprints of redemptions in its totals.
"""

import logging
import zlib
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from fedbandit.client.storage.database import Database
from fedbandit.client.storage.database_reader import convert_read_errors, retry_read
from fedbandit.client.storage.migrations import MigrationContext, migrate_records
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError, StorageError
from fedbandit.protocol.files import write_atomically
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import compute_tag

logger = logging.getLogger(__name__)

FILE_NAME = "charges.backup"
FORMAT_VERSION = 1
_SECTIONS = (Section.STORE_ID, Section.KEY_SECRET, Section.ACCOUNT, Section.UPLOADER)


class _Backup(msgspec.Struct, frozen=True, array_like=True):
    format_version: int
    tables: dict[Table, dict[int, bytes]]


class ChargeBackup:
    def __init__(
        self, config: StoreConfig, database: Database, directory: Path, config_path: Path | None = None
    ) -> None:
        self._config, self._database = config, database
        self._prefixes = {directory.absolute() / FILE_NAME: b""}
        """What precedes the content, by path."""
        if config_path is not None:
            self._prefixes[Path(f"{config_path.absolute()}.{FILE_NAME}")] = compute_tag(config.ca_certificate.encode())
        self._failing_paths: set[Path] = set()
        self._is_secret_due = True

    def load_charges(self, store_id: str) -> Records:
        """The result is empty unless a file is intact and belongs to `store_id`. One with accounts is preferred."""
        candidates = (self._load_store_file(path, store_id) for path in self._prefixes)
        return max(candidates, key=lambda each: (has_accounts(each), each.decode_section(Section.STORE_ID, str) or ""))

    def _load_store_file(self, path: Path, store_id: str) -> Records:
        records = self._load_file(path, self._prefixes[path])
        return records if records.decode_section(Section.STORE_ID, str) == store_id else Records()

    def _load_file(self, path: Path, prefix: bytes) -> Records:
        records = Records()
        try:
            if (file_content := retry_read(lambda: _read_file(path))) is None or not file_content.startswith(prefix):
                return records
            checksum, content = decode_message(file_content.removeprefix(prefix), tuple[int, bytes])
            if checksum != zlib.crc32(content):
                raise ProtocolError("its checksum is wrong")
            backup = decode_message(content, _Backup)
            if backup.format_version != FORMAT_VERSION:
                raise ProtocolError(f"it has format version {backup.format_version}; expected {FORMAT_VERSION}")
            for table, rows in backup.tables.items():
                records.tables[table].update(rows)
            migrate_records(records, MigrationContext(self._config, list))  # Release 0.3.0 copied unconverted rows.
        except (StorageError, ProtocolError) as error:
            logger.warning("ignoring %s: %s", path, error)
        return records

    def save_charges(self) -> None:
        """Copy the committed accounts. A failure is only logged."""
        try:
            tables = {Table.SECTIONS: {}, Table.KEY_CHARGES: self._database.read_rows(Table.KEY_CHARGES, -1, -1)}
            for section in _SECTIONS:
                tables[Table.SECTIONS] |= self._database.read_rows(Table.SECTIONS, section - 1, 1)
        except StorageError as error:
            logger.warning("cannot write %s: %s", FILE_NAME, error)
            return
        self._is_secret_due = False
        self._write_files(tables, self._prefixes)

    def save_secret(self, committed: Records) -> None:
        """Copy the secret of the process's first commit to each file that lacks it and has no accounts."""
        secret = committed.decode_section(Section.KEY_SECRET, bytes)
        if not self._is_secret_due or secret is None:
            return
        self._is_secret_due, records = False, Records()
        records.put_section(Section.STORE_ID, self._config.store_id)
        records.put_section(Section.KEY_SECRET, secret)
        for path in self._prefixes:
            saved = self._load_store_file(path, self._config.store_id)
            if not has_accounts(saved) and saved.decode_section(Section.KEY_SECRET, bytes) != secret:
                rows = {row_id: body for row_id, body in records.tables[Table.SECTIONS].items() if body}
                self._write_files({Table.SECTIONS: rows}, [path])

    def _write_files(self, tables: dict[Table, dict[int, bytes]], paths: Iterable[Path]) -> None:
        content = encode_message(_Backup(FORMAT_VERSION, tables))
        for path in paths:
            try:
                write_atomically(path, self._prefixes[path] + encode_message((zlib.crc32(content), content)))
                self._failing_paths.discard(path)
            except OSError as error:
                if path not in self._failing_paths:
                    logger.warning("cannot write %s: %s", path, error)
                self._failing_paths.add(path)


def has_accounts(records: Records) -> bool:
    return Section.ACCOUNT in records.tables.get(Table.SECTIONS, {})


def _read_file(path: Path) -> bytes | None:
    with convert_read_errors(path), suppress(FileNotFoundError, NotADirectoryError):
        return path.read_bytes()
    return None
