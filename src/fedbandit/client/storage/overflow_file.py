"""Holds the uncommitted records while the database waits for the disk. It needs no fsync, and survives only a crash.

Invariant: it is applied only to a state that has every earlier change and no later one.
"""

import zlib
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec

from fedbandit.client.storage.database import FILE_NAME
from fedbandit.client.storage.database_reader import convert_read_errors
from fedbandit.client.storage.records import Records, Table
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.files import write_private_file

_CHECKSUM_BYTES = 4


class _Overflow(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[1]
    base_number: int
    snapshot_number: int
    tables: dict[Table, dict[int, bytes | None]]
    """Every change between the two snapshots."""


class OverflowFile:
    def __init__(self, directory: Path) -> None:
        self.path = directory.absolute() / f"{FILE_NAME}-overflow"

    def write_records(self, records: Records, base_number: int) -> None:
        body = encode_message(_Overflow(1, base_number, records.snapshot_number, dict(records.tables)))
        write_private_file(self.path, _compute_checksum(body) + body)

    def load_records(self, committed_number: int) -> Records:
        """Like `read_changes`, for the owner of the state directory."""
        records = self.read_changes(committed_number)
        if not records.tables:
            self.delete_file()  # The snapshots of a restored state would reach its numbers.
        return records

    def read_changes(self, committed_number: int) -> Records:
        """Return the changes that the snapshot `committed_number` lacks, or raise `StorageError`."""
        records = Records()
        with convert_read_errors(self.path), suppress(FileNotFoundError, NotADirectoryError):
            content = self.path.read_bytes()
            checksum, body = content[:_CHECKSUM_BYTES], content[_CHECKSUM_BYTES:]
            if checksum == _compute_checksum(body) and body:  # A power cut can leave it empty or incomplete.
                overflow = decode_message(body, _Overflow)
                if overflow.base_number <= committed_number < overflow.snapshot_number:
                    records.tables.update(overflow.tables)
        return records

    def delete_file(self) -> None:
        with suppress(OSError):  # `load_records` ignores a file that a commit has superseded.
            self.path.unlink()


def _compute_checksum(body: bytes) -> bytes:
    return zlib.crc32(body).to_bytes(_CHECKSUM_BYTES)
