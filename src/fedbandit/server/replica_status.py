"""What a replica of any service reports about itself."""

from pathlib import Path

import msgspec

from fedbandit.protocol.version import VERSION
from fedbandit.replication.certificates import read_validity
from fedbandit.replication.state_machine import FORMAT_VERSION
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.routes import RouteContext

REPLICA_PATH = "/admin/v2/replica"


class GatewayLinks(msgspec.Struct, frozen=True, gc=False):
    """The workers of one registered gateway that use one replica. Without any, its version and expiry are null."""

    name: str
    url: str
    worker_count: int = 0
    held_count: int = 0
    version: str | None = None
    certificate_expiry_s: float | None = None
    replica_hosts: tuple[str, ...] = ()
    """Of the addresses in the gateway.toml with which its workers have started. Empty if they are unknown."""
    missing_replica_count: int = 0
    """How many of the cluster's replicas are not among them. Only `fedbandit status` and `gateways list` set it."""
    stalled_count: int = 0
    """How many of the workers lack descriptors, or get their responses too late."""


class ReplicaStatus(msgspec.Struct, frozen=True, gc=False):
    """One replica's own state, without a quorum read. `epoch` is null for the aggregator, which has no restore."""

    name: str
    is_available: bool
    is_leader: bool
    detail: str
    epoch: int | None
    position: int
    certificate_expiry_s: float
    """Of the certificate or of its authority, whichever is earlier."""
    settings_error: str | None = None
    """Why a coordinator's replica cannot write its copy of the settings."""
    is_replaying_batches: bool = False
    """Whether a coordinator has yet to read its aggregator's batches in this epoch. Masked resends wait for that."""
    clock_s: float | None = None
    """The reading of its clock."""
    version: str | None = None
    """Null before version 0.4."""
    gateways: tuple[GatewayLinks, ...] = ()
    max_cluster_version: int = 0
    replica_count: int = 0
    """Of its cluster. It is 1 for a single replica that waits to grow, and 0 before version 0.4."""
    host: str | None = None
    """From its replica.toml. Null before version 0.4."""
    lacks_shared_key: bool = False
    """Whether a coordinator's replica signs the stores' witnesses with a key that backups reveal."""
    suspected_rollback: str | None = None
    """The first claim of a later state by an enrolled store since the replica started, whatever its signature."""


class StatusReporter:
    """Reads the certificate once, because its file can be replaced while the replica still presents the old one."""

    def __init__(self, config: ReplicaConfig) -> None:
        self._name, self._host, self._clock = config.name, config.host, config.clock
        self._member_count = len(config.replication.members)
        validity = read_validity(Path(config.certificate_path), Path(config.replication.ca_path))
        self._certificate_expiry_s = validity.end.timestamp()

    def build_status(self, service: RouteContext, epoch: int | None = None) -> ReplicaStatus:
        log_status = service.group_commit.log.get_status()
        return ReplicaStatus(
            name=self._name,
            is_available=log_status.is_available and service.is_ready,
            is_leader=log_status.is_leader,
            detail=log_status.detail,
            epoch=epoch,
            position=service.group_commit.replicated.position,
            certificate_expiry_s=self._certificate_expiry_s,
            clock_s=self._clock.get_time_s(),
            version=VERSION,
            max_cluster_version=FORMAT_VERSION,
            replica_count=max(self._member_count, log_status.voter_count),
            host=self._host,
        )
