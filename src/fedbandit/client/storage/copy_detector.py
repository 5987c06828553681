"""Tells the current state of a state directory from a copy or a backup of it.

The records name an empty marker file by its inode number and change time, which no program can set. Each seal names a
new marker, and the earlier ones are deleted before the sealed bytes leave the store.

Invariant: once an increment has left the store, no records from before its seal match a marker, in any directory. Only
a snapshot of the whole file system or machine brings a marker back.
"""

import secrets
from pathlib import Path

import msgspec

from fedbandit.client.storage.records import Records, Section
from fedbandit.protocol.errors import StorageError
from fedbandit.protocol.files import sync_directory

_NAME_PREFIX = "marker-"


class _Marker(msgspec.Struct, frozen=True, array_like=True):
    name: str
    inode: int
    change_time_ns: int


class CopyDetector:
    def __init__(self, directory: Path) -> None:
        self._directory = directory.absolute()
        self._marker: _Marker | None = None
        self._is_deletion_due = True

    def verify_marker(self, saved: Records) -> bool | None:
        """Return whether `saved` is this directory's current state, or None if it names no marker."""
        marker = saved.decode_section(Section.MARKER, _Marker)
        if marker is None:
            return None
        try:
            self._marker = marker if self._read_marker(marker.name) == marker else None
        except OSError:
            self._marker = None
        return self._marker is not None

    def expire_marker(self) -> None:
        self._marker = None

    def create_marker(self, unsaved: Records) -> None:
        """Call it before each commit. It does nothing once a commit has named a valid marker."""
        try:
            if self._marker is None:
                name = _NAME_PREFIX + secrets.token_hex(8)
                self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
                (self._directory / name).touch(mode=0o600)
                self._marker, self._is_deletion_due = self._read_marker(name), True
            if self._is_deletion_due:
                sync_directory(self._directory)  # After a power loss, records without their marker would be a copy.
                unsaved.put_section(Section.MARKER, self._marker)
        except OSError as error:
            raise StorageError(f"cannot write a marker in {self._directory}: {error.strerror}") from error

    def delete_expired_markers(self) -> None:
        """Call it after each commit."""
        if not self._is_deletion_due or self._marker is None:
            return
        try:
            for path in self._directory.glob(f"{_NAME_PREFIX}*"):
                if path.name != self._marker.name:
                    path.unlink()
            sync_directory(self._directory)
        except OSError as error:
            raise StorageError(f"cannot delete the expired markers in {self._directory}: {error.strerror}") from error
        self._is_deletion_due = False

    def _read_marker(self, name: str) -> _Marker:
        status = (self._directory / name).lstat()
        return _Marker(name, status.st_ino, status.st_ctime_ns)
