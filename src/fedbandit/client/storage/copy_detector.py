"""Tells the current state of a state directory from a copy or a backup of it.

The records name an empty marker file by its inode number and change time, which no program can set. Each seal names a
new marker, and the earlier ones are deleted before the sealed bytes leave the store.

A chmod, a chown or a hard link changes that time too. The marker then still matches if it and its directory have the
same inode numbers and birth times, and if it is empty. A deletion first extends a marker that has another link.

Invariant: once an increment has left the store, no records from before its seal match a marker, in any directory. Only
a snapshot of the whole file system or machine brings a marker back.
"""

import ctypes
import os
import secrets
import struct
from pathlib import Path

import msgspec

from fedbandit.client.storage.records import Records, Section
from fedbandit.protocol.errors import StorageError
from fedbandit.protocol.files import sync_directory

_NAME_PREFIX = "marker-"
_statx = getattr(ctypes.CDLL(None), "statx", None)
"""Only Linux has it, and `os.stat` does not return the birth time there."""
_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX_RESULT = struct.Struct("=I76xqI164x")
"""`stx_mask` and `stx_btime`."""


class _Marker(msgspec.Struct, frozen=True, array_like=True):
    name: str
    inode: int
    change_time_ns: int
    origin: tuple[int, int, int] | None = None
    """Its birth time, and its directory's inode number and birth time. None if one is unknown, or it is not empty."""

    def matches_marker(self, other: "_Marker") -> bool:
        has_same_origin = self.origin is not None and self.origin == other.origin
        return self.inode == other.inode and (self.change_time_ns == other.change_time_ns or has_same_origin)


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
            self._marker = marker if self._read_marker(marker.name).matches_marker(marker) else None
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
                    _delete_marker(path)
            sync_directory(self._directory)
        except OSError as error:
            raise StorageError(f"cannot delete the expired markers in {self._directory}: {error.strerror}") from error
        self._is_deletion_due = False

    def _read_marker(self, name: str) -> _Marker:
        status = (self._directory / name).lstat()
        birth_times_ns = _read_birth_time_ns(self._directory / name), _read_birth_time_ns(self._directory)
        if status.st_size or not all(birth_times_ns):
            return _Marker(name, status.st_ino, status.st_ctime_ns)
        origin = birth_times_ns[0], self._directory.stat().st_ino, birth_times_ns[1]
        return _Marker(name, status.st_ino, status.st_ctime_ns, origin)


def _delete_marker(path: Path) -> None:
    if path.lstat().st_nlink > 1:
        with path.open("r+b") as file:
            file.truncate(1)
            os.fsync(file.fileno())
    path.unlink()


def _read_birth_time_ns(path: Path) -> int:
    """Return 0 if the operating system or the file system has none."""
    result = ctypes.create_string_buffer(_STATX_RESULT.size)
    if _statx is None or _statx(_AT_FDCWD, bytes(path), 0, _STATX_BTIME, result):
        return 0
    mask, seconds, nanoseconds = _STATX_RESULT.unpack(result.raw)
    return seconds * 10**9 + nanoseconds if mask & _STATX_BTIME else 0
