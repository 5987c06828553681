"""`fedbandit serve`: run one replica."""

from pathlib import Path

import click

from fedbandit.replication.log import Log
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.core import Service, run_replica


@click.command()
@click.argument("config_path", metavar="REPLICA.toml", type=click.Path(path_type=Path))
def command(config_path: Path) -> None:
    """Run one replica of the coordinator, until SIGTERM or Ctrl-C."""
    run_replica(config_path, _create_service, _load_witness)


async def _load_witness(config: ReplicaConfig) -> tuple[int, int] | None:
    from fedbandit.coordinator.restore.settings_mirror import read_mirrored_version

    return await read_mirrored_version(config)


def _create_service(config: ReplicaConfig, log: Log) -> Service:
    """The import takes half of the start-up time, during which the supervisor can already contact its peers."""
    from fedbandit.coordinator.replica import create_coordinator

    return create_coordinator(config, log)
