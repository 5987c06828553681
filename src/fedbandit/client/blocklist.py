"""The local blocklist: a text file with one offer ID per line.

Invariant: a fault of the file withholds more offers, never fewer.
"""

import re
from collections.abc import Collection
from pathlib import Path

FILE_NAME = "blocklist.txt"
MAX_FILE_BYTES = 1024 * 1024
_NOT_PRINTABLE_ASCII = re.compile("[^!-~]")


class Blocklist:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self._content: bytes | None = b""
        """None while the file is unreadable."""
        self.error: str | None = None

    def reload_file(self) -> bool:
        """Return True if the content changed."""
        previous_content, error = self._content, None
        try:
            if self.path.stat().st_size > MAX_FILE_BYTES:
                raise OSError(f"it exceeds {MAX_FILE_BYTES} bytes")
            self._content = self.path.read_bytes()
            self._content.decode()
        except (FileNotFoundError, NotADirectoryError):
            self._content = b""
        except OSError as cause:
            self._content, error = None, f"cannot read the blocklist {self.path}, so every offer is withheld: {cause}"
        except UnicodeDecodeError:
            error = f"the blocklist {self.path} is not UTF-8, so offers that resemble its lines are withheld too"
        self.error = error
        return self._content != previous_content

    def match_offers(self, offer_ids: Collection[str]) -> tuple[frozenset[str], list[str]]:
        """Return the blocked ones of `offer_ids`, and the lines that match none of them."""
        content = self._content
        if content is None:
            return frozenset(offer_ids), []
        try:
            lines = set(map(str.strip, content.decode("utf-8-sig").splitlines())) - {""}
        except UnicodeDecodeError:
            return _match_ascii_characters(content, offer_ids), []
        return frozenset(lines.intersection(offer_ids)), sorted(lines.difference(offer_ids))


def _match_ascii_characters(content: bytes, offer_ids: Collection[str]) -> frozenset[str]:
    """In an unknown encoding, an ASCII ID is recognizable and any other ID could be listed."""
    lines = {_NOT_PRINTABLE_ASCII.sub("", line.decode("latin-1")) for line in content.splitlines()}
    return frozenset(each for each in offer_ids if not each.isascii() or each.replace(" ", "") in lines)
