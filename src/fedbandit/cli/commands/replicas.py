"""fedbandit replicas"""

from pathlib import Path
from typing import Any

import click

from fedbandit.admin import membership, recovery
from fedbandit.admin.deployment_directory import DeploymentDirectory
from fedbandit.admin.operator_records import ChangeRecords
from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import deployment_session_option
from fedbandit.cli.recovery_options import add_recovery_options, changes_option, print_recovery, replica_argument
from fedbandit.cli.replica_options import parse_host
from fedbandit.server.config import load_replica_config
from fedbandit.server.gateway.config import find_gateway_configs

_COPY_ADVICE = "Copy each other replica's replica.toml to its host. It reads the new members without a restart."
_STORES_ADVICE = (
    "Run `fedbandit stores write-configs`. Until a store has its new file, it uses the addresses it knows, "
    "and those of `fedbandit addresses set`."
)
_GATEWAYS_ADVICE = "Copy each gateway's gateway.toml to its host, and restart the gateways one at a time."

_port_option = click.option(
    "--port", type=click.IntRange(1, 65_533), help="The first of three consecutive ports.  [default: as before]"
)


@click.group()
def command() -> None:
    """Replace and add replicas, or force a start without a quorum."""


@command.command("replace")
@click.argument("name")
@click.option("--host", type=parse_host, metavar="HOST", help="The new name or IP address.  [default: unchanged]")
@_port_option
@deployment_session_option
def replace_replica(name: str, host: str | None, port: int | None, session: AdminSession) -> None:
    """Prepare the directory of the lost replica NAME for a new machine or disk: new keys and no data."""
    path, is_founder = membership.replace_replica(DeploymentDirectory(session.config_path), session, name, host, port)
    steps = [f"Copy {path.parent} to its host and start it. It copies the log from the others."]
    if is_founder:
        steps = [f"Copy {path.parent} to its host, with its `data` directory, and start it. The growth then goes on."]
    _print_steps(steps if host is None and port is None else [_COPY_ADVICE, *steps, *_list_address_steps(session)])


@command.command("add")
@click.option(
    "--host",
    "hosts",
    multiple=True,
    required=True,
    type=parse_host,
    metavar="HOST",
    help="A new replica's name or IP address. Give two.",
)
@_port_option
@deployment_session_option
def add_replicas(hosts: tuple[str, ...], port: int | None, session: AdminSession) -> None:
    """Prepare the directories for growing from one replica to three, or from three to five."""
    paths = membership.add_replicas(DeploymentDirectory(session.config_path), hosts, port)
    directories = " and ".join(str(path.parent) for path in paths)
    start_advice = f"Copy {directories} to their hosts, with any `data` directory, and start them."
    _print_steps([_COPY_ADVICE, start_advice, *_list_address_steps(session)])


@command.command("cancel-growth")
@deployment_session_option
def cancel_growth(session: AdminSession) -> None:
    """Undo `add` for a single replica that has not grown yet, as after a wrong --host. Stop the new replicas first."""
    path = membership.cancel_growth(DeploymentDirectory(session.config_path), session)
    steps = [f"Copy {path} to its host, and restart the replica if it does not serve."]
    _print_steps([*steps, "Delete the new replicas' directories on their hosts.", *_list_address_steps(session)])


@command.command("force-start")
@replica_argument
@changes_option
@add_recovery_options
def force_start(replica_path: Path, changes_path: Path, **options: Any) -> None:
    """Start a new epoch from this replica's log, when too many replicas are lost for a safe start.

    Stop every replica, and run this on the host of the one with the newest log. Stores send again what that log lacks.
    """
    config = load_replica_config(replica_path)
    print_recovery(
        recovery.force_start(config, ChangeRecords(changes_path), recovery.RecoveryOptions(**options)),
        config,
        options["admin_token"],
    )


def _list_address_steps(session: AdminSession) -> list[str]:
    return [_GATEWAYS_ADVICE, _STORES_ADVICE] if find_gateway_configs(session.config_path.parent) else [_STORES_ADVICE]


def _print_steps(steps: list[str]) -> None:
    click.echo("Next:" + "".join(f"\n{number}. {step}" for number, step in enumerate(steps, 1)))
