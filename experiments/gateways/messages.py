"""The link between a gateway's worker and a core: TLS, the gateway's token, and then the frames of a `Channel`."""

from pathlib import Path

import msgspec

from fedbandit.server.config import ReplicaConfig

TOKEN_BYTES = 48
LINK_PORT_OFFSET = 100
"""From a replica's HTTPS port."""
TOKEN_HASHES_FILE_NAME = "gateways.txt"
"""In the deployment's directory, with one hexadecimal hash a line. The product will keep them in the state."""


class Ping(msgspec.Struct, frozen=True, array_like=True, tag=-3):
    """The core answers it at once, with status 200 if it is ready."""


class GatewayConfig(msgspec.Struct, frozen=True):
    address: str
    port: int
    certificate_path: str
    key_path: str
    ca_certificate: str
    token: str
    core_addresses: list[tuple[str, int]]
    worker_count: int
    total_worker_count: int
    """Of all gateways. Together, their queues must stay within the cores' limits."""


def get_link_port(config: ReplicaConfig) -> int:
    return config.port + LINK_PORT_OFFSET


def get_token_hashes_path(config: ReplicaConfig) -> Path:
    return Path(config.certificate_path).parents[1] / TOKEN_HASHES_FILE_NAME
