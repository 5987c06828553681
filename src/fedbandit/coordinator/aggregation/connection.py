"""Connects a coordinator's replicas to an aggregator."""

import secrets
from collections.abc import Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedbandit.protocol.aggregation import AggregatorConnection, AggregatorLink
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.files import write_atomically
from fedbandit.server.config import ReplicaConfig


def write_connection(replica_config_paths: Iterable[Path], link: AggregatorLink) -> None:
    """Write `link` to each replica.toml. A repeat keeps the memo key, without which stored batches do not open."""
    configs = {path: load_toml(path, ReplicaConfig) for path in replica_config_paths}
    existing = next((config.aggregator for config in configs.values() if config.aggregator), None)
    connection = AggregatorConnection(existing.memo_key if existing else secrets.token_hex(32), link)
    for path, config in configs.items():
        write_atomically(path, msgspec.toml.encode(replace(config, aggregator=connection)))
