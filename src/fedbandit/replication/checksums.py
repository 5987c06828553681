"""Checksums for stored values. etcd's database has none, so it would serve a damaged value without an error."""

import zlib

from fedbandit.protocol.errors import StorageError

CHECKSUM_BYTES = 9


class DamagedDataError(StorageError):
    """Stored data is missing or fails its checksum."""


def add_checksum(content: bytes) -> bytes:
    return _format_checksum(content) + content


def verify_checksum(value: bytes, description: str) -> bytes:
    """Return the content that was passed to `add_checksum`."""
    content = value[CHECKSUM_BYTES:]
    if value[:CHECKSUM_BYTES] != _format_checksum(content):
        raise DamagedDataError(f"{description} fails its checksum")
    return content


def _format_checksum(content: bytes) -> bytes:
    return b"%08x " % zlib.crc32(content)
