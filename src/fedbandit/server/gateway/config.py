"""The file `gateway.toml`: all that one gateway needs. Relative paths start at the file's directory."""

import ipaddress
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.store_config import Token
from fedbandit.replication.configuration import Name, Port, format_address, validate_host
from fedbandit.server.https import GRANIAN_HANDSHAKE_TIMEOUT_S, Listener

GATEWAY_FILE_NAME = "gateway.toml"
GATEWAYS_DIRECTORY_NAME = "gateways"


class ReplicaAddress(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    host: str
    port: Port
    """The `gateway_port` of its replica.toml."""

    def __post_init__(self) -> None:
        validate_host(self.host)

    def __str__(self) -> str:
        return format_address(self.host, self.port)


class GatewayConfig(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    format_version: Literal[1]
    name: Name
    token: Token
    host: str
    """The name or IP address at which stores reach it."""
    port: Port
    listen_address: str
    certificate_path: str = "server.crt"
    key_path: str = "server.key"
    ca_path: str = "ca.crt"
    worker_count: Annotated[int, Meta(ge=1, le=256)] | None = None
    """Default: one for each CPU, and at most `MAX_DEFAULT_WORKER_COUNT`."""
    handshake_timeout_s: Annotated[float, Meta(ge=1, le=600)] = GRANIAN_HANDSHAKE_TIMEOUT_S
    """As in replica.toml."""
    replicas: Annotated[tuple[ReplicaAddress, ...], Meta(min_length=1)]
    """Worker number N prefers replica number N, modulo their count."""

    def __post_init__(self) -> None:
        validate_host(self.host)
        ipaddress.ip_address(self.listen_address)

    @property
    def url(self) -> str:
        return f"https://{format_address(self.host, self.port)}"

    @property
    def listener(self) -> Listener:
        return Listener(self.listen_address, self.port, self.certificate_path, self.key_path, self.handshake_timeout_s)


def load_gateway_config(path: Path) -> GatewayConfig:
    config, directory = load_toml(path, GatewayConfig), path.parent.absolute()
    names = ("certificate_path", "key_path", "ca_path")
    return replace(config, **{name: str(directory / getattr(config, name)) for name in names})


def find_gateway_configs(deployment_directory: Path) -> list[Path]:
    return sorted(deployment_directory.glob(f"{GATEWAYS_DIRECTORY_NAME}/*/{GATEWAY_FILE_NAME}"))
