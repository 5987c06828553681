"""Options of the commands that create a set of replicas."""

from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import click

Command = TypeVar("Command", bound=Callable[..., Any])

DEFAULT_REPLICA_COUNT = 3


def add_replica_options(default_port: int) -> Callable[[Command], Command]:
    """Add the parameters `replica_count`, `hosts` and `port`."""
    replicas_option = click.option(
        "--replicas", "replica_count", type=int, help="1, 3 or 5.  [default: one for each --host, or 3]"
    )
    host_option = click.option(
        "--host",
        "hosts",
        multiple=True,
        default=["127.0.0.1"],
        help="The name or IP address at which clients and the other replicas reach a replica. Repeat it for each.",
    )
    port_option = click.option(
        "--port",
        type=click.IntRange(1, 65_535),
        default=default_port,
        help="The first HTTPS port. Each replica on a host takes three consecutive ports.",
    )
    return lambda command: replicas_option(host_option(port_option(command)))


def choose_replica_count(replica_count: int | None, hosts: Sequence[str]) -> int:
    if replica_count is not None:
        return replica_count
    return len(hosts) if len(hosts) > 1 else DEFAULT_REPLICA_COUNT
