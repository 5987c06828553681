"""`fedbandit serve`: run one replica."""

from pathlib import Path

import click

from fedbandit.coordinator.replica import create_coordinator
from fedbandit.server.core import run_replica
from fedbandit.server.json_logs import configure_json_logs


@click.command()
@click.argument("config_path", metavar="REPLICA.toml", type=click.Path(path_type=Path))
def command(config_path: Path) -> None:
    """Run one replica of the coordinator, until SIGTERM or Ctrl-C."""
    configure_json_logs()
    run_replica(config_path, create_coordinator)
