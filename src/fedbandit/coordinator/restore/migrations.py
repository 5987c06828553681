"""Reads the copies of the settings that earlier releases stored.

| Format | Release | Conversion to the next format |
|---|---|---|
| 1 | 0.3.0 | `decode_first_format`: it is one checksummed message |
"""

import msgspec

from fedbandit.coordinator.restore.settings import Settings
from fedbandit.protocol.codec import decode_message
from fedbandit.replication.checksums import verify_checksum
from fedbandit.replication.state_machine import check_format_version


class _FirstFormat(msgspec.Struct, frozen=True, array_like=True):
    format_version: int
    cluster_id: str
    settings: Settings


def decode_first_format(content: bytes, description: str) -> tuple[str, Settings]:
    """Return the cluster's ID and the settings."""
    encoded = verify_checksum(content, description)
    check_format_version(encoded, (1,), description)
    file = decode_message(encoded, _FirstFormat)
    return file.cluster_id, file.settings
