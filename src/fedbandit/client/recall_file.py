"""A copy of the newest catalogue that is overwritten in place, so that a recall survives a restart on a full disk.

Invariant: its catalogue only withholds offers, so a missing, damaged or outdated file is ignored.
"""

import os
import zlib
from contextlib import suppress
from pathlib import Path

from fedbandit.client.database import FILE_NAME
from fedbandit.client.views import LatestCatalogue
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import compute_tag

MIN_FILE_BYTES = 4_096


class RecallFile:
    def __init__(self, directory: Path, config: StoreConfig) -> None:
        self._path = directory.absolute() / f"{FILE_NAME}.recalls"
        self._owner_tag = compute_tag(encode_message((config.store_id, config.ca_certificate)))
        self._saved_catalogue: Catalogue | None = None

    def load_catalogue(self) -> LatestCatalogue | None:
        with suppress(OSError, zlib.error, ProtocolError):
            owner_tag, latest = decode_message(zlib.decompress(self._path.read_bytes()), tuple[bytes, LatestCatalogue])
            return latest if owner_tag == self._owner_tag else None
        return None

    def save_catalogue(self, latest: LatestCatalogue, *, is_durable: bool) -> None:
        """Padding to the uncompressed size leaves space for a larger catalogue. The next call repeats a failed one."""
        if latest.catalogue is self._saved_catalogue:
            return
        content = encode_message((self._owner_tag, latest))
        with suppress(OSError), open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0) as file:
            compressed = zlib.compress(content, level=1)
            written_count = file.write(compressed.ljust(max(MIN_FILE_BYTES, len(content)), b"\0"))
            if is_durable:
                os.fsync(file)
            self._saved_catalogue = latest.catalogue if written_count >= len(compressed) else None
