"""File operations that survive power loss, and one that trades that for speed."""

import ctypes
import hashlib
import os
import stat
import sys
from collections.abc import Collection
from pathlib import Path

MAX_FILE_NAME_BYTES = 255
MAX_SYNCED_PATH_COUNT = 500
"""For more, syncing the whole file system is faster."""


def has_file(path: Path) -> bool:
    """Raise `OSError` if that is unknown. From Python 3.14 on, `Path.exists` takes an I/O error for a missing file."""
    try:
        path.stat()
    except (FileNotFoundError, NotADirectoryError):
        return False
    return True


def is_link(path: Path) -> bool:
    """`Path.is_symlink`, which raises like `has_file`."""
    try:
        return stat.S_ISLNK(path.lstat().st_mode)
    except (FileNotFoundError, NotADirectoryError):
        return False


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_file(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file.fileno())


def sync_paths(paths: Collection[Path], directory: Path) -> None:
    """Sync files and directories, which are all on the file system of `directory`."""
    is_bulk = len(paths) > MAX_SYNCED_PATH_COUNT and sys.platform == "linux"
    for path in [directory] if is_bulk else paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            if not is_bulk:
                os.fsync(descriptor)
            elif ctypes.CDLL(None, use_errno=True).syncfs(descriptor):
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(path))
        finally:
            os.close(descriptor)


def create_directory_durably(directory: Path, mode: int = 0o777) -> None:
    """Also create its missing parents. It may exist."""
    if not directory.parent.is_dir():
        create_directory_durably(directory.parent)
    directory.mkdir(mode, exist_ok=True)
    sync_directory(directory.parent)


def write_atomically(path: Path, content: bytes, mode: int = 0o600) -> None:
    """Replace `path`, so that a crash leaves either the previous or the new content."""
    _replace_file(path, content, mode, is_durable=True)
    sync_directory(path.parent)


def write_private_file(path: Path, content: bytes) -> None:
    """Replace `path` with a file that only its owner can read. Without fsync, a power loss can leave it empty."""
    _replace_file(path, content, 0o600, is_durable=False)


def link_file(source: Path, path: Path) -> None:
    """Replace `path` with a hard link to `source`, which must be another file."""
    temporary_path = _clear_temporary_path(path)
    temporary_path.hardlink_to(source)
    temporary_path.replace(path)


def _clear_temporary_path(path: Path) -> Path:
    temporary_path = path.with_name(limit_file_name(f".{path.name}", ".tmp"))
    temporary_path.unlink(missing_ok=True)
    return temporary_path


def _replace_file(path: Path, content: bytes, mode: int, *, is_durable: bool) -> None:
    temporary_path = _clear_temporary_path(path)
    descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
    try:
        with open(descriptor, "wb") as file:
            file.write(content)
            if is_durable:
                file.flush()
                os.fsync(file.fileno())
    except OSError:
        temporary_path.unlink(missing_ok=True)
        raise
    temporary_path.replace(path)


def limit_file_name(stem: str, suffix: str = "") -> str:
    """Return `stem + suffix`. Above MAX_FILE_NAME_BYTES, a digest of `stem` replaces the end of `stem`."""
    if len((stem + suffix).encode()) <= MAX_FILE_NAME_BYTES:
        return stem + suffix
    suffix = f"+{hashlib.sha256(stem.encode()).hexdigest()[:32]}{suffix}"
    return stem.encode()[: MAX_FILE_NAME_BYTES - len(suffix.encode())].decode(errors="ignore") + suffix


def remove_durably(path: Path) -> None:
    path.unlink(missing_ok=True)
    sync_directory(path.parent)
