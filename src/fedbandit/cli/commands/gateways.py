"""fedbandit gateways"""

from pathlib import Path

import click

from fedbandit.admin import gateways
from fedbandit.admin.deployment_directory import DeploymentDirectory
from fedbandit.admin.health import combine_gateways, probe_replicas
from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import deployment_session_option, session_option
from fedbandit.cli.gateway_health import print_gateways
from fedbandit.cli.output import json_option, write_json
from fedbandit.cli.replica_options import parse_host
from fedbandit.coordinator.operator_changes.changes import SetGateway
from fedbandit.coordinator.state.gateways import MAX_GATEWAY_COUNT
from fedbandit.protocol.errors import InputError
from fedbandit.replication.configuration import format_address

DEFAULT_PORT = 8450


@click.group()
def command() -> None:
    """Add, remove and list gateways: machines that take the stores' connections off the replicas."""


@command.command("add")
@click.argument("name")
@click.option("--host", required=True, type=parse_host, metavar="HOST", help="Its name or IP address, for stores.")
@click.option("--port", type=click.IntRange(1, 65_535), default=DEFAULT_PORT, show_default=True, help="For stores.")
@click.option(
    "--link-port",
    type=click.IntRange(1, 65_535),
    help="Where a replica that has no gateway_port yet accepts gateways.  [default: its HTTPS port plus 100]",
)
@deployment_session_option
def add_gateway(name: str, host: str, port: int, link_port: int | None, session: AdminSession) -> None:
    """Register the gateway NAME, and write the directory to copy to its machine."""
    directory = DeploymentDirectory(session.config_path)
    path, previous_replicas = gateways.get_gateway_path(directory, name), directory.read_replica_configs()
    addresses = gateways.fetch_addresses(session.client)
    if name in addresses.gateway_urls:  # An interrupted command is being repeated, if the rest is equal too.
        gateway, url = gateways.read_gateway(path), f"https://{format_address(host, port)}"
        if gateway is None or not url == gateway.url == addresses.gateway_urls[name]:
            raise InputError(f"the gateway {name!r} exists; for a new token or address, first run `gateways remove`")
    elif len(addresses.gateway_urls) >= MAX_GATEWAY_COUNT:
        raise InputError(f"there are {len(addresses.gateway_urls)} gateways, and the limit is {MAX_GATEWAY_COUNT}")
    else:
        _, gateway = gateways.write_gateway(directory, name, host, port, link_port)
    if (replicas := directory.read_replica_configs()) != previous_replicas or addresses.gateway_urls.keys() <= {name}:
        ports = ", ".join(sorted({str(each.gateway_port) for each in replicas.values()}))
        click.echo(
            "Copy each replica's replica.toml to its host. It opens its gateway_port without a restart. "
            f"Let the gateways reach that port ({ports})."
        )
    session.apply_change(SetGateway(name, gateway))
    click.echo(f"Copy {path.parent} to {host}, and run `fedbandit gateway {path.name}` in it.")
    if addresses.is_explicit:
        click.echo(f"To let stores use {gateway.url} directly, add it with `fedbandit addresses set`.")
    else:
        click.echo(f"Stores learn {gateway.url} with their next view.")


@command.command("remove")
@click.argument("name")
@deployment_session_option
def remove_gateway(name: str, session: AdminSession) -> None:
    """Revoke the gateway's token, and delete its directory here. Stop the gateway first, so that it drains."""
    directory = DeploymentDirectory(session.config_path)
    path, addresses = gateways.get_gateway_path(directory, name), gateways.fetch_addresses(session.client)
    if name not in addresses.gateway_urls and not path.parent.exists():
        raise InputError(f"the gateway {name!r} is unknown; there are {sorted(addresses.gateway_urls)}")
    session.apply_change(SetGateway(name, None))
    gateways.delete_gateway(directory, name)
    click.echo(f"Revoked the gateway {name}.")
    if addresses.is_explicit and addresses.gateway_urls.get(name) in addresses.store_urls:
        click.echo(f"Stores still try {addresses.gateway_urls[name]}; remove it with `fedbandit addresses set`.")


@command.command("list")
@session_option
@json_option
def list_gateways(session: AdminSession, json_path: Path | None) -> None:
    """Show each gateway as the replicas see it."""
    urls = gateways.fetch_addresses(session.client).gateway_urls
    records = combine_gateways(probe_replicas(session.client), urls)
    print_gateways(records)
    write_json(json_path, records)
