"""Creates an aggregator's deployment directory: its replicas, and `link.toml` for the coordinator's operator."""

from dataclasses import dataclass
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fedbandit.aggregator.machine import FORMAT_VERSION, AggregatorMachine, Credentials
from fedbandit.protocol.aggregation import AggregatorLink
from fedbandit.protocol.files import write_atomically
from fedbandit.replication.state_machine import encode_genesis
from fedbandit.server.config import load_replica_config
from fedbandit.server.deployment import CA_CERTIFICATE_FILE_NAME, ClusterOptions, create_directory, create_replicas
from fedbandit.server.http import generate_token, hash_token
from fedbandit.server.local_cluster import FEDBANDIT_COMMAND

LINK_FILE_NAME = "link.toml"
AGGREGATOR_COMMAND = (*FEDBANDIT_COMMAND, "aggregator", "serve")


@dataclass(frozen=True)
class AggregatorDeployment:
    replica_config_paths: list[Path]
    link: AggregatorLink
    private_key: X25519PrivateKey
    """For audits in demos and tests. On disk, it is only in the replicas' data directories."""


def create_aggregator_deployment(directory: Path, options: ClusterOptions) -> AggregatorDeployment:
    private_key, token = X25519PrivateKey.generate(), generate_token()
    machine = AggregatorMachine(Credentials(FORMAT_VERSION, private_key.private_bytes_raw(), hash_token(token)))
    with create_directory(directory):
        config_paths = create_replicas(directory, options, encode_genesis(machine))
        link = AggregatorLink(
            format_version=1,
            replica_urls=tuple(load_replica_config(path).url for path in config_paths),
            ca_certificate=(directory / CA_CERTIFICATE_FILE_NAME).read_text(),
            token=token,
            public_key=private_key.public_key().public_bytes_raw().hex(),
        )
        write_atomically(directory / LINK_FILE_NAME, msgspec.toml.encode(link))
    return AggregatorDeployment(config_paths, link, private_key)
