"""`fedbandit fleet`."""

import os
import sys

import click

from fedbandit.cli.signals import exit_on_termination
from fedbandit.simulation.fleet.channel import TOKEN_VARIABLE, connect_channel
from fedbandit.simulation.fleet.launcher import STORE_ENVIRONMENT, run_share


@click.command("fleet")
@click.argument("host")
@click.argument("port", type=click.IntRange(1, 65535))
@click.option("--join-token", envvar=TOKEN_VARIABLE, show_envvar=True, required=True, help="Printed by the demo.")
def command(host: str, port: int, join_token: str) -> None:
    """Run this machine's share of the stores of `fedbandit demo --machines`, which listens at HOST and PORT."""
    if not STORE_ENVIRONMENT.items() <= os.environ.items():
        os.execve(sys.executable, sys.orig_argv, os.environ | STORE_ENVIRONMENT)
    exit_on_termination()
    store_count = run_share(connect_channel(host, port, join_token))
    click.echo(f"Ran {store_count:,} stores and reported their histories.")
