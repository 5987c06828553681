"""A copy of the newest catalogue that is overwritten in place, so that a recall survives a restart on a full disk.

Invariants:
- Its catalogue only withholds offers, so a missing, damaged or outdated file is ignored.
- Its first zlib stream has only the fields of catalogue format 1, so a release that refuses the rest of the state still
  obeys it. Those cannot state a cap, so a capped offer is paused. If it fits, a second stream has the exact catalogue.
"""

import os
import zlib
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from fedbandit.client.offers.views import LatestCatalogue
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.catalogue_formats import remove_later_fields
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.files import sync_directory
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import compute_tag

FILE_NAME = "recalls.backup"
"""It must not match `store.sqlite3*`, which the recovery from a damaged state moves away."""
MIN_FILE_BYTES = 4_096


class RecallFile:
    def __init__(self, directory: Path, config: StoreConfig) -> None:
        self._path = directory.absolute() / FILE_NAME
        self._owner_tag = compute_tag(encode_message((config.store_id, config.ca_certificate)))
        self._saved_catalogue: Catalogue | None = None

    def load_catalogue(self) -> LatestCatalogue | None:
        with suppress(OSError, zlib.error, ProtocolError):
            decompressor = zlib.decompressobj()
            content = decompressor.decompress(self._path.read_bytes())
            owner_tag, latest = decode_message(content, tuple[bytes, LatestCatalogue])
            if decompressor.eof and owner_tag == self._owner_tag:
                with suppress(zlib.error, ProtocolError):
                    exact = decode_message(zlib.decompress(decompressor.unused_data), LatestCatalogue)
                    return exact if exact.version == latest.version else latest
                return latest
        return None

    def save_catalogue(self, latest: LatestCatalogue, *, is_durable: bool, served: Catalogue | None = None) -> None:
        """If `latest` does not fit, save only its offers that are in `served`. The next call repeats a failed one."""
        if latest.catalogue is self._saved_catalogue:
            return
        if self._write_catalogue(latest, is_durable):
            self._saved_catalogue = latest.catalogue
        elif served is not None:
            served_ids = {offer.offer_id for offer in served.offers}
            offers = tuple(offer for offer in latest.catalogue.offers if offer.offer_id in served_ids)
            self._write_catalogue(replace(latest, catalogue=replace(latest.catalogue, offers=offers)), is_durable)

    def _write_catalogue(self, latest: LatestCatalogue, is_durable: bool) -> bool:
        """Extending the file to the uncompressed size leaves space for a larger catalogue."""
        catalogue = remove_later_fields(latest.catalogue.pause_capped_offers())
        contents = encode_message((self._owner_tag, replace(latest, catalogue=catalogue))), encode_message(latest)
        first, second = (zlib.compress(each, level=1) for each in contents)
        with suppress(OSError), open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0) as file:
            size = file.seek(0, os.SEEK_END)
            with suppress(OSError):
                size += file.write(bytes(max(0, MIN_FILE_BYTES - size, sum(map(len, contents)) - size)))
            compressed = (first + second)[:size]
            if size >= len(first) and os.pwrite(file.fileno(), compressed, 0) == len(compressed):
                if is_durable:
                    os.fsync(file)
                    sync_directory(self._path.parent)
                return True
        return False
