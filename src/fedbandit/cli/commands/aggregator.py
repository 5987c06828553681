"""`fedbandit aggregator`: the second party of distributed privacy."""

from pathlib import Path

import click
from msgspec.structs import replace

from fedbandit.admin.client import AggregatorClient
from fedbandit.admin.deployment_directory import DeploymentDirectory, lock_directory
from fedbandit.admin.enrolment import AdminConfig
from fedbandit.admin.health import wait_for_replicas
from fedbandit.admin.session import AdminSession
from fedbandit.aggregator.deployment import LINK_FILE_NAME, create_aggregator_deployment
from fedbandit.aggregator.service import create_aggregator
from fedbandit.cli.admin_options import deployment_session_option
from fedbandit.cli.output import json_option, write_json
from fedbandit.cli.replica_health import exit_if_degraded, print_replicas, wait_option
from fedbandit.cli.replica_options import add_replica_options, choose_replica_count
from fedbandit.coordinator.aggregation.connection import write_connection
from fedbandit.coordinator.operator_changes.changes import SetAggregator
from fedbandit.protocol.aggregation import AggregatorLink
from fedbandit.protocol.codec import load_toml
from fedbandit.server.core import run_replica
from fedbandit.server.deployment import ClusterOptions

DEFAULT_PORT = 8460


@click.group(context_settings={"show_default": True})
def command() -> None:
    """Run the second party of distributed privacy, or connect a chain to it."""


@command.command("init")
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path))
@add_replica_options(DEFAULT_PORT)
def create_deployment(directory: Path, replica_count: int | None, hosts: tuple[str, ...], port: int) -> None:
    """Create the aggregator's keys, certificates and configuration files in DIRECTORY, which must be new or empty."""
    options = ClusterOptions(
        replica_count=choose_replica_count(replica_count, hosts), hosts=hosts, base_port=port, worker_count=1
    )
    deployment = create_aggregator_deployment(directory, options)
    for path, url in zip(deployment.replica_config_paths, deployment.link.replica_urls, strict=True):
        click.echo(f"Replica at {url}: fedbandit aggregator serve {path}")
    click.echo(f"Public key, for each store's aggregator_key: {deployment.link.public_key}")
    click.echo(f"Give only this file to the coordinator's operator: {directory / LINK_FILE_NAME}")


@command.command("serve")
@click.argument("config_path", metavar="REPLICA.toml", type=click.Path(path_type=Path))
def serve_replica(config_path: Path) -> None:
    """Run one replica of the aggregator, until SIGTERM or Ctrl-C."""
    run_replica(config_path, create_aggregator)


@command.command("status")
@click.argument("link_path", metavar="LINK.toml", type=click.Path(path_type=Path))
@wait_option
@json_option
def print_status(link_path: Path, timeout_s: float, json_path: Path | None) -> None:
    """Show the health of each replica of the aggregator, and how many batches it has answered.

    The exit code is 0 if every replica serves the coordinator, 3 if only some do, and 1 if none does.
    """
    client = AggregatorClient(load_toml(link_path, AggregatorLink))
    reports = wait_for_replicas(client, timeout_s)
    print_replicas(reports)
    summary = client.get_batch_summary() if any(report.is_available for report in reports) else None
    write_json(json_path, {"replicas": reports, "batches": summary})
    if summary is None:
        raise click.ClickException("no replica serves the coordinator; masked increments wait, and decisions go on")
    click.echo(f"\nBatches answered: {summary.batch_count:,}, with {summary.increment_count:,} increments")
    exit_if_degraded(reports)


@command.command("connect")
@click.argument("link_path", metavar="LINK.toml", type=click.Path(path_type=Path))
@click.option("--replace", "is_forced", is_flag=True, help="Abandon an aggregator that stores have used, for good.")
@deployment_session_option
def connect_chain(link_path: Path, is_forced: bool, session: AdminSession) -> None:
    """Connect an existing chain to an aggregator. Stores that are enrolled from now on use distributed privacy.

    A new aggregator can replace the previous one while the chain is running.
    """
    link, directory = load_toml(link_path, AggregatorLink), DeploymentDirectory(session.config_path)
    with lock_directory(directory.path):
        configs = directory.read_replica_configs()
        previous_keys = {config.aggregator.link.public_key for config in configs.values() if config.aggregator}
        previous_key = min(previous_keys - {link.public_key}, default=None)
        is_replacement = previous_key is not None or (is_forced and _check_empty_aggregator(link, bool(previous_keys)))
        if is_replacement:
            session.apply_change(SetAggregator(previous_key, link.public_key, is_forced))
        write_connection(configs, link)
        privacy = load_toml(session.config_path, AdminConfig).privacy
        directory.update_admin_config(privacy=replace(privacy, aggregator_key=link.public_key))
    if is_replacement:
        click.echo(
            "First run `fedbandit stores set-privacy distributed` for the masking stores, and deliver their files."
        )
        click.echo("Then copy each replica.toml to its host, restart the replicas one at a time, and create a backup.")
        return
    click.echo("Copy each replica.toml to its host, and restart the replicas one at a time.")
    click.echo("Then switch the stores that are already enrolled with `fedbandit stores set-privacy distributed`.")


def _check_empty_aggregator(link: AggregatorLink, is_connected: bool) -> bool:
    """Return whether it has no batches. A change to one that the chain already uses could merge its batches twice."""
    batch_count = AggregatorClient(link).get_batch_summary().batch_count
    if batch_count and not is_connected:
        raise click.ClickException(
            f"this aggregator has {batch_count:,} batches, and no replica.toml has their memo_key; create a new one"
        )
    return not batch_count
