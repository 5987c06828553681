"""`fedbandit gateway`: run one gateway."""

from pathlib import Path

import click

from fedbandit.server.gateway.process import run_gateway
from fedbandit.server.json_logs import configure_json_logs


@click.command()
@click.argument("config_path", metavar="GATEWAY.toml", type=click.Path(path_type=Path))
def command(config_path: Path) -> None:
    """Run one gateway, until SIGTERM or Ctrl-C. `fedbandit gateways add` writes its directory."""
    configure_json_logs()
    run_gateway(config_path)
