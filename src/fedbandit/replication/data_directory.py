"""A replica's data directory.

Invariant: only `initialize_data_directory` and `growth` create a genesis, so no loss of data silently starts a new log.
"""

import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from fedbandit.protocol.errors import StorageError
from fedbandit.protocol.files import (
    create_directory_durably,
    has_file,
    remove_durably,
    sync_directory,
    write_atomically,
)
from fedbandit.replication.checksums import DamagedDataError, add_checksum, verify_checksum
from fedbandit.replication.etcd.versions import EtcdVersion

FORMAT_VERSION = 1


class Identity(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    cluster_id: str
    epoch: int
    name: str = ""
    """The replica whose etcd member wrote the log. Empty until it serves."""


class BootstrapMarker(msgspec.Struct, frozen=True, kw_only=True):
    """Permits one start of etcd without data. It is removed as soon as etcd has a write-ahead log."""

    is_forced: bool
    partner_names: tuple[str, ...] = ()
    """The only replicas with which a forced genesis may form its first majority. Default: the first by name."""


class DataDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self._identity_paths = (self.path / "identity", self.path / "identity.copy")
        """A log of an unknown epoch is unusable, so one damaged file must not lose the epoch."""
        self._marker_path = self.path / "bootstrap"
        self._genesis_path = self.path / "genesis"
        self.sqlite_directory = self.path / "sqlite"
        self.etcd_directory = self.path / "etcd"
        self.replaced_directory = self.path / "etcd.replaced"
        """The member's previous log, until the copy that replaces it is verified."""
        self._received_directory = self.path / "etcd.received"
        self._etcd_version_path = self.path / "etcd-version"
        self.socket_directory = self.path / "etcd-socket"
        self._staged_directory = self.path / "staged"
        """A complete new log, until the previous one is archived."""
        self._installing_directory = self.path / "installing"
        """What is left of `_staged_directory` afterwards."""

    @contextmanager
    def lock(self) -> Iterator[None]:
        """Create the directory if it is missing, exclude other processes, and finish an interrupted replacement."""
        if not self.path.is_dir():
            create_directory_durably(self.path, 0o700)
        descriptor = os.open(self.path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise StorageError(f"data_directory {self.path} is in use by another process") from None
            self._install_received_log()
            self._install_staged_log()
            yield
        finally:
            os.close(descriptor)

    def read_identity(self, cluster_id: str) -> Identity | None:
        """Return None if both files are missing or damaged. Raise if it is of another cluster or format version."""
        content = read_error = None
        for path in self._identity_paths:
            try:
                content = content or _read_verified(path)
            except OSError as error:
                read_error = OSError(error.errno, error.strerror, str(path))
        if content is None:
            if read_error:  # It may be transient, and a missing identity would archive the log.
                raise read_error
            return None
        identity = msgspec.json.decode(content, type=Identity)
        if identity.format_version != FORMAT_VERSION:
            raise StorageError(
                f"{self._identity_paths[0]} has format_version {identity.format_version}; expected {FORMAT_VERSION}"
            )
        if identity.cluster_id != cluster_id:
            raise StorageError(
                f"data_directory {self.path} belongs to cluster {identity.cluster_id!r}, not {cluster_id!r}"
            )
        return identity

    def write_identity(self, identity: Identity) -> None:
        """Write only the files that differ."""
        content = msgspec.json.encode(identity)
        for path in self._identity_paths:
            with suppress(OSError):  # A new file also replaces an unreadable one.
                if _read_verified(path) == content:
                    continue
            write_atomically(path, add_checksum(content))

    def read_marker(self) -> BootstrapMarker | None:
        content = _read_verified(self._marker_path)
        return None if content is None else msgspec.json.decode(content, type=BootstrapMarker)

    def remove_marker(self) -> None:
        remove_durably(self._marker_path)

    def read_genesis(self) -> bytes | None:
        return _read_verified(self._genesis_path)

    def write_genesis(self, state: bytes, marker: BootstrapMarker) -> None:
        write_atomically(self._genesis_path, add_checksum(state))
        self.write_marker(marker)

    def write_marker(self, marker: BootstrapMarker) -> None:
        write_atomically(self._marker_path, add_checksum(msgspec.json.encode(marker)))

    def remove_genesis(self) -> None:
        remove_durably(self._genesis_path)

    def read_etcd_version(self) -> EtcdVersion | None:
        """Return the version that last served from `etcd_directory`, if that is known."""
        content = _read_verified(self._etcd_version_path) if has_file(self.etcd_directory) else None
        return EtcdVersion.parse(content.decode()) if content else None

    def write_etcd_version(self, version: EtcdVersion) -> None:
        if version != self.read_etcd_version():
            write_atomically(self._etcd_version_path, add_checksum(f"etcd version: {version}".encode()))

    def remove_etcd_data(self) -> None:
        remove_durably(self._etcd_version_path)
        self._remove_log_directory(self.etcd_directory)

    def retain_etcd_data(self) -> None:
        """Move the log to `replaced_directory`. If that exists, the log is an unverified copy, and is removed."""
        if has_file(self.etcd_directory) and not has_file(self.replaced_directory):
            self.etcd_directory.rename(self.replaced_directory)
        self.remove_etcd_data()

    @contextmanager
    def replace_etcd_data(self) -> Iterator[Path]:
        """Yield the path at which to create a copy of the log, which then replaces it."""
        try:
            yield self._received_directory
            self.retain_etcd_data()
        finally:
            self._install_received_log()

    def _install_received_log(self) -> None:
        """The previous log is moved away only after its copy is complete. An earlier interruption discards the copy."""
        if has_file(self._received_directory):
            if has_file(self.etcd_directory):
                shutil.rmtree(self._received_directory)
            else:
                self._received_directory.rename(self.etcd_directory)
            sync_directory(self.path)

    def remove_replaced_log(self) -> None:
        self._remove_log_directory(self.replaced_directory)

    def _remove_log_directory(self, directory: Path) -> None:
        """Rename first, so that a crash cannot leave a partial log that looks usable."""
        discarded_directory = self.path / "etcd.discarded"
        shutil.rmtree(discarded_directory, ignore_errors=True)
        if has_file(directory):
            directory.rename(discarded_directory)
            sync_directory(self.path)
            shutil.rmtree(discarded_directory)

    @property
    def has_replicated_log(self) -> bool:
        return has_file(self.etcd_directory) or has_file(self._genesis_path)

    def list_log_paths(self) -> list[Path]:
        log_paths = (self._marker_path, self._genesis_path, self.etcd_directory, self.sqlite_directory)
        other_paths = (self.replaced_directory, self._etcd_version_path, *self._identity_paths)
        return [path for path in (*log_paths, *other_paths) if has_file(path)]

    def archive_log(self) -> None:
        """Move the log into a new `superseded-*` directory, which only an operator deletes."""
        if paths := self.list_log_paths():
            archive_directory = Path(tempfile.mkdtemp(prefix="superseded-", dir=self.path))
            for path in paths:
                path.rename(archive_directory / path.name)
            sync_directory(archive_directory)
            sync_directory(self.path)

    @contextmanager
    def replace_log(self) -> Iterator["DataDirectory"]:
        """Yield an empty directory for the log that replaces this one. An interruption leaves either log whole."""
        new_directory = DataDirectory(self.path / "staging")
        shutil.rmtree(new_directory.path, ignore_errors=True)
        new_directory.path.mkdir(mode=0o700)
        yield new_directory
        new_directory.path.rename(self._staged_directory)
        self._install_staged_log()

    def _install_staged_log(self) -> None:
        if has_file(self._staged_directory):
            sync_directory(self.path)
            self.archive_log()
            self._staged_directory.rename(self._installing_directory)
        if has_file(self._installing_directory):
            sync_directory(self.path)
            for path in list(self._installing_directory.iterdir()):
                path.rename(self.path / path.name)
            sync_directory(self.path)
            self._installing_directory.rmdir()
            sync_directory(self.path)


def _read_verified(path: Path) -> bytes | None:
    try:
        return verify_checksum(path.read_bytes(), str(path))
    except (FileNotFoundError, DamagedDataError):
        return None
