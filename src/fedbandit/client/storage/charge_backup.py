"""A second file with the privacy accounts, from which a store without its database learns whom it has charged.

Invariant: the file holds the accounts of one earlier commit. It is used like a restored state directory, so grants
that it lacks are charged to every customer, and a missing, damaged or outdated file only costs budget.
A copy beside store.toml outlives the state directory. It names its chain, because users delete a state for a new one.
It holds no digests, so it is not written while a charged increment awaits its grant, which would be charged again.
"""

import logging
import zlib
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

    def load_charges(self, store_id: str) -> Records:
        """The result is empty unless a file is intact and belongs to `store_id`."""
        candidates = (self._load_file(path, prefix) for path, prefix in self._prefixes.items())
        return next((each for each in candidates if each.decode_section(Section.STORE_ID, str) == store_id), Records())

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
        content = encode_message(_Backup(FORMAT_VERSION, tables))
        for path, prefix in self._prefixes.items():
            try:
                write_atomically(path, prefix + encode_message((zlib.crc32(content), content)))
                self._failing_paths.discard(path)
            except OSError as error:
                if path not in self._failing_paths:
                    logger.warning("cannot write %s: %s", path, error)
                self._failing_paths.add(path)


def _read_file(path: Path) -> bytes | None:
    with convert_read_errors(path), suppress(FileNotFoundError, NotADirectoryError):
        return path.read_bytes()
    return None
