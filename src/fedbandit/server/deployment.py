"""Creates the files of a replicated service: a certificate authority, and a directory to copy to each replica."""

import contextlib
import secrets
import shutil
import socket
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from cryptography import x509

from fedbandit.protocol.clock import Clock
from fedbandit.protocol.errors import ConfigurationError
from fedbandit.protocol.files import create_directory_durably, has_file, write_atomically
from fedbandit.replication import certificates
from fedbandit.replication.configuration import (
    DEFAULT_ELECTION_TIMEOUT_S,
    SUPPORTED_MEMBER_COUNTS,
    Member,
    ReplicationConfiguration,
    choose_listen_address,
)
from fedbandit.replication.lifecycle import initialize_data_directory
from fedbandit.server.config import (
    DEFAULT_MIN_BLOCK_SIZE,
    DEFAULT_SNAPSHOT_INTERVAL_BYTES,
    ReplicaConfig,
    load_replica_config,
    read_shared_keys,
)

CA_CERTIFICATE_FILE_NAME = "ca.crt"
CA_KEY_FILE_NAME = "ca.key"
REPLICA_FILE_NAME = "replica.toml"
PORTS_PER_REPLICA = 3
ELECTION_TIMEOUTS_PER_REQUEST = 12
BROWSER_BLOCKED_PORTS = frozenset(
    (1719, 1720, 1723, 2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, *range(6665, 6670), 6679, 6697, 10080)
)
"""The Fetch standard's bad ports from 1024 on. A browser cannot open a replica's pages on one."""
FREE_PORT_RANGE = range(2_000, 16_384)
"""Below the ephemeral ports, which an outgoing connection can take before a replica binds. Some start at 16,384."""


@dataclass(frozen=True, kw_only=True)
class ClusterOptions:
    replica_count: int = 3
    hosts: Sequence[str] = ("127.0.0.1",)
    """One for all replicas, or one for each."""
    public_names: tuple[str, ...] = ()
    """Further names in every HTTPS certificate."""
    base_port: int | None = None
    """The replicas of a host take three consecutive ports each, from here: HTTPS, Raft, control. None: free ports."""
    clock: Clock = field(default_factory=Clock)
    worker_count: int | None = None
    election_timeout_s: float = DEFAULT_ELECTION_TIMEOUT_S
    min_snapshot_interval_bytes: int = DEFAULT_SNAPSHOT_INTERVAL_BYTES
    min_block_size: int = DEFAULT_MIN_BLOCK_SIZE

    def __post_init__(self) -> None:
        if self.replica_count not in SUPPORTED_MEMBER_COUNTS:
            raise ConfigurationError(f"the replica count must be 1, 3 or 5, got {self.replica_count}")
        if len(self.hosts) not in (1, self.replica_count):
            raise ConfigurationError(f"{self.replica_count} replicas need one host, or one each; got {len(self.hosts)}")


@contextlib.contextmanager
def create_directory(directory: Path) -> Iterator[None]:
    """Create `directory`, which may exist if it is empty. If the context fails, remove what it wrote."""
    did_exist = has_file(directory)
    if did_exist and any(directory.iterdir()):
        raise ConfigurationError(f"{directory} is not empty")
    create_directory_durably(directory)
    try:
        yield
    except BaseException:
        for path in list(directory.iterdir()) if did_exist else [directory]:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        raise


def create_replicas(directory: Path, options: ClusterOptions, genesis_state: bytes) -> list[Path]:
    """Write the authority and each replica's directory, and return the paths of the configuration files."""
    try:
        configs = _build_configs(options)
    except (ValueError, msgspec.ValidationError) as error:
        raise ConfigurationError(f"invalid replica settings: {error}") from error
    authority = certificates.create_authority("fedbandit")
    authority.save(directory / CA_CERTIFICATE_FILE_NAME, directory / CA_KEY_FILE_NAME)
    paths = [directory / config.name / REPLICA_FILE_NAME for config in configs]
    for path, config in zip(paths, configs, strict=True):
        create_directory_durably(path.parent)
        write_atomically(path, msgspec.toml.encode(config))
        resolved = load_replica_config(path)
        issue_certificates(authority, resolved, public_names=options.public_names)
        certificates.write_bundle(Path(resolved.replication.ca_path), [authority.certificate])
        initialize_data_directory(resolved.replication, genesis_state)
    return paths


def issue_certificates(
    authority: certificates.Credential,
    config: ReplicaConfig,
    chain: Sequence[x509.Certificate] = (),
    public_names: Sequence[str] = (),
) -> None:
    """Write the replica's HTTPS and peer certificates, each followed by `chain`, and the secret that all share."""
    keys = dict.fromkeys([authority.derive_key(b"fedbandit replicas"), *read_shared_keys(config)])
    write_atomically(config.shared_key_path, b"".join(list(keys)[:2]))
    server = certificates.issue_server_certificate(authority, config.name, [config.host, *public_names])
    server.save(Path(config.certificate_path), Path(config.key_path), chain)
    peer = certificates.issue_peer_certificate(authority, config.name, [config.host])
    peer.save(Path(config.replication.certificate_path), Path(config.replication.key_path), chain)


def find_replica_configs(directory: Path) -> list[Path]:
    paths = sorted(directory.glob(f"*/{REPLICA_FILE_NAME}"))
    if not paths:
        raise ConfigurationError(f"{directory} has no subdirectory with a {REPLICA_FILE_NAME}; run `fedbandit init`")
    return paths


def create_member(name: str, host: str, https_port: int) -> Member:
    return Member(name=name, host=host, peer_port=https_port + 1, control_port=https_port + 2)


def _build_configs(options: ClusterOptions) -> list[ReplicaConfig]:
    hosts = list(options.hosts) * (options.replica_count // len(options.hosts))
    base_port = options.base_port or find_free_ports(PORTS_PER_REPLICA * len(hosts))
    ports = [base_port + PORTS_PER_REPLICA * hosts[:index].count(host) for index, host in enumerate(hosts)]
    members = tuple(
        create_member(f"replica-{index + 1}", host, port)
        for index, (host, port) in enumerate(zip(hosts, ports, strict=True))
    )
    cluster_id = secrets.token_hex(8)
    configs = [
        ReplicaConfig(
            format_version=1,
            listen_address=choose_listen_address(member.host),
            port=port,
            certificate_path="server.crt",
            key_path="server.key",
            worker_count=options.worker_count,
            min_snapshot_interval_bytes=options.min_snapshot_interval_bytes,
            min_block_size=options.min_block_size,
            clock_scale=options.clock.scale,
            clock_origin_s=options.clock.origin_s,
            replication=ReplicationConfiguration(
                cluster_id=cluster_id,
                name=member.name,
                data_directory="data",
                election_timeout_s=options.election_timeout_s,
                request_timeout_s=options.election_timeout_s * ELECTION_TIMEOUTS_PER_REQUEST,
                members=members,
                ca_path=CA_CERTIFICATE_FILE_NAME,
                certificate_path="peer.crt",
                key_path="peer.key",
            ),
        )
        for member, port in zip(members, ports, strict=True)
    ]
    return msgspec.convert(msgspec.to_builtins(configs), list[ReplicaConfig])


def find_free_ports(count: int) -> int:
    """Return the first of `count` consecutive ports that are free on the loopback address.

    Until this process exits, no other call on this machine returns them, even while no replica is bound to them.
    """
    while True:
        first_port = secrets.choice(FREE_PORT_RANGE[:-count:count])
        if not BROWSER_BLOCKED_PORTS.isdisjoint(range(first_port, first_port + count)):
            continue
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            locks = []
            for port in range(first_port, first_port + count):
                locks.append(stack.enter_context(socket.socket(socket.AF_UNIX)))
                locks[-1].bind(f"\0fedbandit-port-{port}")
                socket.create_server(("127.0.0.1", port)).close()
            for lock in locks:
                lock.detach()  # The descriptor stays open, which keeps its abstract address bound.
            return first_port
