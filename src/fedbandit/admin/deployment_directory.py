"""The directory that `fedbandit init` wrote. The operator edits it, and copies each replica's part to its host."""

from pathlib import Path

import msgspec

from fedbandit.coordinator.enrolment import AdminConfig
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.files import write_atomically
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.deployment import find_replica_configs


class DeploymentDirectory:
    def __init__(self, admin_config_path: Path) -> None:
        self.admin_config_path = admin_config_path
        self.path = admin_config_path.parent

    def read_replica_configs(self) -> dict[Path, ReplicaConfig]:
        """Return each replica.toml as written, with its relative paths."""
        return {path: load_toml(path, ReplicaConfig) for path in find_replica_configs(self.path)}

    def update_admin_config(self, **fields: object) -> None:
        config = msgspec.structs.replace(load_toml(self.admin_config_path, AdminConfig), **fields)
        write_atomically(self.admin_config_path, msgspec.toml.encode(config))
