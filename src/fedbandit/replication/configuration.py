"""The replication section of a replica's configuration file."""

import ipaddress
import os
import re
import shutil
import sys
from pathlib import Path
from typing import Annotated, Self

import msgspec

from fedbandit.protocol.errors import ConfigurationError
from fedbandit.replication.etcd.versions import SUPPORTED_VERSIONS_TEXT, read_etcd_version

SUPPORTED_MEMBER_COUNTS = (1, 3, 5)
DEFAULT_ELECTION_TIMEOUT_S = 0.5
ALL_INTERFACES = "0.0.0.0"

Name = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9_.-]{0,62}\Z")]
Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]
Seconds = Annotated[float, msgspec.Meta(gt=0, le=3600)]


def validate_host(host: str) -> None:
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,252}", host):
        try:
            ipaddress.IPv6Address(host)
        except ValueError:
            raise ValueError(f"host {host!r} is neither a host name nor an IP address") from None


def choose_listen_address(host: str) -> str:
    """A name means all interfaces, because a host often resolves its own name to a loopback address."""
    try:
        return str(ipaddress.ip_address(host))
    except ValueError:
        return "127.0.0.1" if host == "localhost" else ALL_INTERFACES


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


class Member(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A replica, at the address where the other replicas reach it."""

    name: Name
    host: str
    peer_port: Port
    """etcd's Raft traffic."""
    control_port: Port
    """Requests between supervisors."""

    def __post_init__(self) -> None:
        validate_host(self.host)
        if "%" in self.host:
            raise ValueError(f"host {self.host!r} has a zone, which no certificate can name; use another address")

    @property
    def peer_url(self) -> str:
        return f"https://{format_address(self.host, self.peer_port)}"


class ReplicationConfiguration(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    """One member selects the embedded SQLite log, which uses no port or certificate. Three or five select etcd."""

    cluster_id: Name
    name: Name
    """This replica's name in `members`."""
    data_directory: str
    members: tuple[Member, ...]
    ca_path: str
    """PEM bundle of the certificate authorities that may sign a peer certificate."""
    certificate_path: str
    key_path: str
    etcd_path: str | None = None
    """Default: `etcd` beside the Python executable, then on PATH."""
    listen_host: str | None = None
    """Default: this member's `host` if that is an IP address, otherwise all interfaces. The two ports default to the
    advertised ones. Set the three behind NAT or a proxy."""
    listen_peer_port: Port | None = None
    listen_control_port: Port | None = None
    election_timeout_s: Annotated[float, msgspec.Meta(ge=0.1, le=50)] = DEFAULT_ELECTION_TIMEOUT_S
    """At least ten round trips between replicas. A leader is replaced if it answers no probe for half of this time."""
    request_timeout_s: Seconds = 6.0
    """Longest wait for etcd, which needs several fsyncs on a slow disk. A change of leader fails a request sooner."""
    grace_period_s: Seconds = 5.0
    """How long a start without a running quorum waits for all replicas before it accepts a majority plus one."""

    fence_delay_s: Seconds = 15.0
    """How long one of three replicas is down before it is fenced. When it returns after that, it copies the log."""

    def __post_init__(self) -> None:
        names = [member.name for member in self.members]
        if len(names) not in SUPPORTED_MEMBER_COUNTS:
            raise ValueError(f"members must list 1, 3 or 5 replicas, got {len(names)}")
        if len(set(names)) != len(names):
            raise ValueError(f"member names must be unique, got {names}")
        if self.name not in names:
            raise ValueError(f"name {self.name!r} is not among the members {names}")
        addresses = [(member.host, port) for member in self.members for port in (member.peer_port, member.control_port)]
        if len(set(addresses)) != len(addresses):
            raise ValueError("every peer_port and control_port on one host must be different")
        if self.listen_host is not None:
            validate_host(self.listen_host)

    @property
    def local_member(self) -> Member:
        return next(member for member in self.members if member.name == self.name)

    @property
    def effective_listen_host(self) -> str:
        return self.listen_host or choose_listen_address(self.local_member.host)

    @property
    def is_embedded(self) -> bool:
        return len(self.members) == 1

    @property
    def probe_timeout_s(self) -> float:
        """Longest wait for what needs no disk: a connection to a supervisor, its report, or an election."""
        return max(2.0, 4 * self.election_timeout_s)

    @property
    def raft_timeout_s(self) -> float:
        """etcd's own election timeout, which must exceed the slowest fsync. etcd allows at most 50 s."""
        return min(50.0, 4 * self.election_timeout_s)

    def resolve_paths(self, base_directory: Path) -> Self:
        """Return a copy whose relative paths start at `base_directory`."""
        fields = ("data_directory", "ca_path", "certificate_path", "key_path", "etcd_path")
        paths = {field: getattr(self, field) for field in fields}
        return msgspec.structs.replace(
            self, **{field: str(base_directory.absolute() / path) for field, path in paths.items() if path is not None}
        )


def find_etcd(etcd_path: str | None = None) -> Path:
    """Return the etcd executable, or raise ConfigurationError."""
    search_path = os.pathsep.join([str(Path(sys.executable).parent), *os.get_exec_path()])
    executable = shutil.which(etcd_path or "etcd", path=search_path)
    if executable is None:
        raise ConfigurationError(
            f"{etcd_path or 'etcd'} is not an executable; three or five replicas need etcd on PATH or at etcd_path "
            f"({SUPPORTED_VERSIONS_TEXT}; Debian: etcd-server, conda-forge: etcd)"
        )
    return Path(executable).absolute()


def is_etcd_available() -> bool:
    try:
        read_etcd_version(find_etcd())
    except (ConfigurationError, OSError):
        return False
    return True
