"""The local blocklist: a text file with one offer ID per line.

Invariant: a fault of the file withholds more offers, never fewer.
"""

import os
import re
import stat
import unicodedata
from collections.abc import Collection
from pathlib import Path

from fedbandit.protocol.files import has_file, is_link

FILE_NAME = "blocklist.txt"
MAX_FILE_BYTES = 1024 * 1024
_NOT_PRINTABLE_ASCII = re.compile("[^!-~]")
_CONTROL_BYTE = re.compile(rb"[\x00-\x08\x0e-\x1f]")
_BYTE_ORDER_MARK = "\ufeff"


class Blocklist:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self._content: bytes | None = b""
        """None while the file is unreadable."""
        self.error: str | None = None

    def reload_file(self) -> bool:
        """Return True if the content changed."""
        try:
            content = self._read_content()
        except OSError as cause:
            return self.mark_unreadable(str(cause))
        error = f"the blocklist {self.path} is not UTF-8, so offers that resemble its lines are withheld too"
        return self._set_content(content, error if _decode_text(content) is None else None)

    def mark_unreadable(self, reason: str) -> bool:
        """Return True if it was readable."""
        return self._set_content(None, f"cannot read the blocklist {self.path}, so every offer is withheld: {reason}")

    def match_offers(self, offer_ids: Collection[str]) -> tuple[frozenset[str], list[str]]:
        """Return the blocked ones of `offer_ids`, and the lines that match none of them."""
        content = self._content
        if not content:
            return frozenset(offer_ids if content is None else ()), []
        if (text := _decode_text(content)) is None:
            return _match_ascii_characters(content, offer_ids), []
        # A byte order mark starts a concatenated file, also after a last line without its newline.
        lines = set(map(_normalize_id, text.replace(_BYTE_ORDER_MARK, "\n").splitlines())) - {""}
        blocked_ids = frozenset(each for each in offer_ids if _normalize_id(each) in lines)
        return blocked_ids, sorted(lines.difference(map(_normalize_id, blocked_ids)))

    def _read_content(self) -> bytes:
        if self._content == b"":  # Most stores have no file, and look for one every second.
            try:
                os.lstat(self.path)
            except (FileNotFoundError, NotADirectoryError):
                return b""
        try:
            status = self.path.stat()
            if not stat.S_ISREG(status.st_mode) or status.st_size > MAX_FILE_BYTES:
                raise OSError(f"it is not a regular file of at most {MAX_FILE_BYTES} bytes")
            return self.path.read_bytes()
        except (FileNotFoundError, NotADirectoryError):
            # A directory that was never seen to hold a list may be a deleted state directory, which withholds nothing.
            paths = [self.path] if self._content == b"" else [self.path, *self.path.parents]
            if link := next((each for each in paths if is_link(each) and not has_file(each)), None):
                raise OSError(f"the target of the symbolic link {link} is missing") from None
            return b""

    def _set_content(self, content: bytes | None, error: str | None) -> bool:
        previous_content, self._content, self.error = self._content, content, error
        return content != previous_content


def _decode_text(content: bytes) -> str | None:
    """Return None unless it is UTF-8 text. ASCII in UTF-16 is valid UTF-8, but with control characters."""
    try:
        return None if _CONTROL_BYTE.search(content) else content.decode()
    except UnicodeDecodeError:
        return None


def _normalize_id(text: str) -> str:
    """Remove the differences that an editor does not show."""
    if not text.isascii():
        text = unicodedata.normalize("NFC", "".join(each for each in text if unicodedata.category(each) != "Cf"))
    return text.strip()


def _match_ascii_characters(content: bytes, offer_ids: Collection[str]) -> frozenset[str]:
    """In an unknown encoding, an ASCII ID is recognizable and any other ID could be listed."""
    lines = {_NOT_PRINTABLE_ASCII.sub("", line.decode("latin-1")) for line in content.splitlines()}
    return frozenset(each for each in offer_ids if not each.isascii() or each.replace(" ", "") in lines)
