"""The last committed position of a single replica's log, stored outside SQLite.

SQLite silently discards its write-ahead log from the first damaged frame on. Only a second record reveals that loss.
"""

import os
from contextlib import suppress
from pathlib import Path

from fedbandit.protocol.files import has_file, write_atomically
from fedbandit.replication.checksums import DamagedDataError, add_checksum, verify_checksum

SLOT_BYTES = 4096
SLOT_COUNT = 2
"""Each disk block holds a copy, so that a torn write or a flipped bit leaves one."""


def read_position(path: Path) -> int:
    """Return 0 if `path` does not exist. Raise DamagedDataError if no copy is valid."""
    if not has_file(path):
        return 0
    content, positions = path.read_bytes(), []
    for offset in range(0, SLOT_COUNT * SLOT_BYTES, SLOT_BYTES):
        with suppress(DamagedDataError):
            positions.append(int(verify_checksum(content[offset : offset + SLOT_BYTES].rstrip(), path.name)))
    if not positions:
        raise DamagedDataError(f"{path.name} fails its checksum")
    return max(positions)


def write_position(path: Path, position: int) -> None:
    content = add_checksum(b"%d" % position).ljust(SLOT_BYTES) * SLOT_COUNT
    if not has_file(path):
        return write_atomically(path, content)
    with path.open("r+b") as file:
        file.write(content)
        file.flush()
        os.fdatasync(file.fileno())
