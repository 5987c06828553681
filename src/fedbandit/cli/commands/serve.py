"""`fedbandit serve`: run one replica."""

import logging
from pathlib import Path

import click

from fedbandit.coordinator.replica import create_coordinator
from fedbandit.server.config import load_replica_config
from fedbandit.server.core import run_replica


@click.command()
@click.argument("config_path", metavar="REPLICA.toml", type=click.Path(path_type=Path))
def command(config_path: Path) -> None:
    """Run one replica of the coordinator, until SIGTERM or Ctrl-C."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    run_replica(load_replica_config(config_path), create_coordinator)
