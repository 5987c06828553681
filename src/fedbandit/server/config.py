"""The file `replica.toml`: all that one replica needs."""

import ipaddress
import math
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from fedbandit.protocol.aggregation import AggregatorConnection
from fedbandit.protocol.cgroups import count_available_cores
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.limits import Seconds
from fedbandit.replication.configuration import Port, ReplicationConfiguration, format_address
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.replication.log import Log
from fedbandit.replication.state_machine import MachineT
from fedbandit.server.https import GRANIAN_HANDSHAKE_TIMEOUT_S, Listener

DEFAULT_SNAPSHOT_INTERVAL_BYTES = 16_000_000
DEFAULT_REPORT_PROCESS_SIZE = 20_000
DEFAULT_MIN_BLOCK_SIZE = 8
DEFAULT_MAX_DOWNTIME_DAYS = 7.0
MAX_DEFAULT_WORKER_COUNT = 4
SLOW_HANDSHAKE_TIMEOUT_S = 60.0
LOG_REQUESTS_PER_ROUND = 1.25
"""A round of group commit fails after this many request timeouts of the log."""

SHARED_KEY_BYTES = 32


class ReplicaConfig(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """Relative paths start at the directory of the configuration file."""

    format_version: Literal[1]
    listen_address: str
    """The IP address of the HTTPS listener."""
    port: Port
    gateway_port: Port | None = None
    """Where it accepts gateways, on `listen_address`. A change needs no restart."""
    certificate_path: str
    key_path: str
    worker_count: Annotated[int, Meta(ge=1, le=256)] | None = None
    """The number of ingress processes. Default: one less than the number of cores, at least 1 and at most 4."""
    handshake_timeout_s: Annotated[float, Meta(ge=1, le=600)] = GRANIAN_HANDSHAKE_TIMEOUT_S
    """Raise it if a store's link has a round trip of 10 s or more. Any other value than the default multiplies the
    ingress's CPU time and descriptors (journal/bugs/n-slow-link.md)."""
    allow_slow_handshakes: bool = False
    """In a file of version 0.3.0, it stands for `SLOW_HANDSHAKE_TIMEOUT_S`."""
    min_snapshot_interval_bytes: Annotated[int, Meta(ge=1)] = DEFAULT_SNAPSHOT_INTERVAL_BYTES
    """A snapshot replaces the log when the log exceeds both this size and the size of the last snapshot."""
    min_report_process_size: Annotated[int, Meta(ge=0)] = DEFAULT_REPORT_PROCESS_SIZE
    """From this many stores plus offers times segments on, a second process with a copy of the state runs reports."""
    settings_path: str = "settings.backup"
    """Where a coordinator's replica keeps a copy of the offers, stores and token hashes, for a restore."""
    min_block_size: Annotated[int, Meta(ge=1)] = DEFAULT_MIN_BLOCK_SIZE
    """From this many requests at once on, a worker sends them as columns. Fewer cost less one by one."""
    max_downtime_days: Annotated[float, Meta(gt=0)] = DEFAULT_MAX_DOWNTIME_DAYS
    """A coordinator's single replica refuses to start if its clock shows a longer time since it last ran."""
    clock_scale: Annotated[float, Meta(gt=0, le=1e6)] = 1.0
    clock_origin_s: Seconds = 0.0
    replication: ReplicationConfiguration
    aggregator: AggregatorConnection | None = None
    """Only in a coordinator's replica. Without it, masked increments stay pending."""

    def __post_init__(self) -> None:
        ipaddress.ip_address(self.listen_address)

    @property
    def name(self) -> str:
        return self.replication.name

    @property
    def host(self) -> str:
        return self.replication.local_member.host

    @property
    def url(self) -> str:
        return f"https://{format_address(self.host, self.port)}"

    @property
    def ca_path(self) -> str:
        return self.replication.ca_path

    @property
    def shared_key_path(self) -> Path:
        """A secret of all replicas, which no download holds. Release 0.4.0 did not write it."""
        return Path(self.key_path).with_name("shared.key")

    @property
    def clock(self) -> Clock:
        return Clock(self.clock_scale, self.clock_origin_s)

    @property
    def listener(self) -> Listener:
        timeout_s = SLOW_HANDSHAKE_TIMEOUT_S if self.allow_slow_handshakes else self.handshake_timeout_s
        return Listener(self.listen_address, self.port, self.certificate_path, self.key_path, timeout_s)

    def create_group_commit(self, log: Log, machine: MachineT) -> GroupCommit[MachineT]:
        quorum_timeout_s = self.replication.request_timeout_s * LOG_REQUESTS_PER_ROUND
        return GroupCommit(log, machine, self.name, self.min_snapshot_interval_bytes, quorum_timeout_s)

    def get_worker_count(self) -> int:
        return self.worker_count or max(1, min(math.ceil(count_available_cores()) - 1, MAX_DEFAULT_WORKER_COUNT))


def load_replica_config(path: Path) -> ReplicaConfig:
    config, directory = load_toml(path, ReplicaConfig), path.parent.absolute()
    return replace(
        config,
        certificate_path=str(directory / config.certificate_path),
        key_path=str(directory / config.key_path),
        settings_path=str(directory / config.settings_path),
        replication=config.replication.resolve_paths(directory),
    )


def read_shared_keys(config: ReplicaConfig) -> list[bytes]:
    """Return the current secret and then the previous one, as far as the replica has them."""
    try:
        content = config.shared_key_path.read_bytes()
    except FileNotFoundError:
        return []
    return list(filter(None, (content[:SHARED_KEY_BYTES], content[SHARED_KEY_BYTES:])))
