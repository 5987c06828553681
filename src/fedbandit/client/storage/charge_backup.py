"""A second file with the privacy accounts, from which a store without its database learns whom it has charged.

Invariant: the file holds the accounts of one earlier commit. It is used like a restored state directory, so grants
that it lacks are charged to every customer, and a missing, damaged or outdated file only costs budget.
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

logger = logging.getLogger(__name__)

FILE_NAME = "charges.backup"
FORMAT_VERSION = 1
_SECTIONS = (Section.STORE_ID, Section.KEY_SECRET, Section.ACCOUNT, Section.UPLOADER)


class _Backup(msgspec.Struct, frozen=True, array_like=True):
    format_version: int
    tables: dict[Table, dict[int, bytes]]


class ChargeBackup:
    def __init__(self, config: StoreConfig, database: Database, directory: Path) -> None:
        self._config, self._database = config, database
        self._path = directory.absolute() / FILE_NAME

    def load_charges(self, store_id: str) -> Records:
        """The result is empty unless the file is intact and belongs to `store_id`."""
        records = Records()
        try:
            if (file_content := retry_read(self._read_file)) is None:
                return records
            checksum, content = decode_message(file_content, tuple[int, bytes])
            if checksum != zlib.crc32(content):
                raise ProtocolError("its checksum is wrong")
            backup = decode_message(content, _Backup)
            if backup.format_version != FORMAT_VERSION:
                raise ProtocolError(f"it has format version {backup.format_version}; expected {FORMAT_VERSION}")
            for table, rows in backup.tables.items():
                records.tables[table].update(rows)
            migrate_records(records, MigrationContext(self._config, list))  # Release 0.3.0 copied unconverted rows.
        except (StorageError, ProtocolError) as error:
            logger.warning("ignoring %s: %s", self._path, error)
        return records if records.decode_section(Section.STORE_ID, str) == store_id else Records()

    def save_charges(self) -> None:
        """Copy the committed accounts. A failure is only logged."""
        try:
            tables = {Table.SECTIONS: {}, Table.KEY_CHARGES: self._database.read_rows(Table.KEY_CHARGES, -1, -1)}
            for section in _SECTIONS:
                tables[Table.SECTIONS] |= self._database.read_rows(Table.SECTIONS, section - 1, 1)
            content = encode_message(_Backup(FORMAT_VERSION, tables))
            write_atomically(self._path, encode_message((zlib.crc32(content), content)))
        except (OSError, StorageError) as error:
            logger.warning("cannot write %s: %s", self._path, error)

    def _read_file(self) -> bytes | None:
        with convert_read_errors(self._path), suppress(FileNotFoundError, NotADirectoryError):
            return self._path.read_bytes()
        return None
