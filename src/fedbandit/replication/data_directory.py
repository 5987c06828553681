"""A replica's data directory.

Invariant: only `initialize_data_directory` creates a genesis, so no loss of data silently starts a new log.
"""

import fcntl
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from fedbandit.replication.files import sync_directory, write_atomically
from fedbandit.replication.log import StorageError

FORMAT_VERSION = 1


class Identity(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    cluster_id: str
    epoch: int


class BootstrapMarker(msgspec.Struct, frozen=True, kw_only=True):
    """Permits one start of etcd without data. It is removed as soon as etcd has a write-ahead log."""

    is_forced: bool


class DataDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.identity_path = self.path / "identity.json"
        self.marker_path = self.path / "bootstrap.json"
        self.genesis_path = self.path / "genesis.snapshot"
        self.sqlite_directory = self.path / "sqlite"
        self.etcd_directory = self.path / "etcd"

    @contextmanager
    def lock(self) -> Iterator[None]:
        """Create the directory if it is missing, and exclude other processes."""
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        descriptor = os.open(self.path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise StorageError(f"data_directory {self.path} is in use by another process") from None
            yield
        finally:
            os.close(descriptor)

    def read_identity(self, cluster_id: str) -> Identity | None:
        """Return None if the file is missing or damaged. Raise if it is of another cluster or format version."""
        try:
            identity = msgspec.json.decode(self.identity_path.read_bytes(), type=Identity)
        except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            return None
        if identity.format_version != FORMAT_VERSION:
            raise StorageError(
                f"{self.identity_path} has format_version {identity.format_version}; expected {FORMAT_VERSION}"
            )
        if identity.cluster_id != cluster_id:
            raise StorageError(
                f"data_directory {self.path} belongs to cluster {identity.cluster_id!r}, not {cluster_id!r}"
            )
        return identity

    def write_identity(self, identity: Identity) -> None:
        write_atomically(self.identity_path, msgspec.json.encode(identity))

    def read_marker(self) -> BootstrapMarker | None:
        try:
            return msgspec.json.decode(self.marker_path.read_bytes(), type=BootstrapMarker)
        except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            return None

    def write_marker(self, marker: BootstrapMarker) -> None:
        write_atomically(self.marker_path, msgspec.json.encode(marker))

    def list_log_paths(self) -> list[Path]:
        paths = (self.marker_path, self.genesis_path, self.etcd_directory, self.sqlite_directory, self.identity_path)
        return [path for path in paths if path.exists()]

    def archive_log(self) -> None:
        """Move the log into a new `superseded-*` directory, which only an operator deletes."""
        if paths := self.list_log_paths():
            archive_directory = Path(tempfile.mkdtemp(prefix="superseded-", dir=self.path))
            for path in paths:
                path.rename(archive_directory / path.name)
            sync_directory(archive_directory)
            sync_directory(self.path)
