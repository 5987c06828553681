"""The local blocklist: a text file in the state directory with one offer ID per line."""

import os
from pathlib import Path

FILE_NAME = "blocklist.txt"
MAX_FILE_BYTES = 1024 * 1024


class Blocklist:
    def __init__(self, state_directory: Path) -> None:
        self._path = str(state_directory / FILE_NAME)
        self._content = b""
        self.offer_ids: frozenset[str] = frozenset()
        self.error: str | None = None

    def reload_file(self) -> bool:
        """Return True if `offer_ids` changed. A file that cannot be read leaves them as they are."""
        try:
            content = self._read_content()
            self.error = None
            if content == self._content:
                return False
            lines = content.decode("utf-8-sig").splitlines()
        except (OSError, ValueError) as error:
            self.error = f"cannot read the blocklist {self._path}: {error}"
            return False
        self._content, self.offer_ids = content, frozenset(filter(None, map(str.strip, lines)))
        return True

    def _read_content(self) -> bytes:
        if not os.access(self._path, os.F_OK):
            return b""
        if os.path.getsize(self._path) > MAX_FILE_BYTES:
            raise ValueError(f"it exceeds {MAX_FILE_BYTES} bytes")
        return Path(self._path).read_bytes()
