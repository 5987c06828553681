"""The directory that `fedbandit init` wrote. The operator edits it, and copies each replica's part to its host."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path

import msgspec

from fedbandit.admin.enrolment import AdminConfig
from fedbandit.protocol.aggregation import AggregatorLink
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.files import write_atomically
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.deployment import find_replica_configs


@contextlib.contextmanager
def lock_directory(path: Path) -> Iterator[None]:
    """Wait for an exclusive lock on the directory `path`. The lock is not reentrant."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


class DeploymentDirectory:
    """A command holds `lock_directory(self.path)` from reading these files until it has written them."""

    def __init__(self, admin_config_path: Path, config_type: type[AdminConfig | AggregatorLink] = AdminConfig) -> None:
        self._config_type = config_type
        self.admin_config_path = admin_config_path
        self.path = admin_config_path.parent

    def read_replica_configs(self) -> dict[Path, ReplicaConfig]:
        """Return each replica.toml as written, with its relative paths."""
        return {path: load_toml(path, ReplicaConfig) for path in find_replica_configs(self.path)}

    def read_replica_urls(self) -> tuple[str, ...]:
        return load_toml(self.admin_config_path, self._config_type).replica_urls

    def read_public_names(self) -> tuple[str, ...]:
        config = load_toml(self.admin_config_path, self._config_type)
        return config.public_names if isinstance(config, AdminConfig) else ()

    def update_admin_config(self, **fields: object) -> None:
        config = msgspec.structs.replace(load_toml(self.admin_config_path, self._config_type), **fields)
        write_atomically(self.admin_config_path, msgspec.toml.encode(config))
