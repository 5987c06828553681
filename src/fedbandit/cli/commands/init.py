"""`fedbandit init`: create a deployment directory."""

import shlex
from pathlib import Path

import click

from fedbandit.admin.deployment import (
    DEFAULT_PRIVACY,
    DeploymentOptions,
    create_deployment,
)
from fedbandit.admin.enrolment import STORES_DIRECTORY_NAME, convert_to_budget
from fedbandit.cli.csv_options import INPUT_FILE, add_flyer_options
from fedbandit.cli.replica_options import add_replica_options, check_public_names, choose_replica_count, parse_host
from fedbandit.coordinator.admin.formatting import format_budget
from fedbandit.protocol.aggregation import AggregatorLink
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.limits import DEFAULT_UPLOAD_INTERVAL_S
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.spreadsheets.readers import CsvOptions, StoreFile, read_offers, read_store_file

DEFAULT_PORT = 8440
_RENEWAL_ADVICE = (
    "  Without renewal, a store that has spent its budget or lost its state directory never shares again.\n"
    "  For a chain that runs for months, start the replicas and run this before you deliver the store.toml files:\n"
    "  fedbandit stores set-budget --renew-every-days 91    (a customer's privacy loss then adds up over the periods)"
)


@click.command(context_settings={"show_default": True})
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path))
@add_replica_options(DEFAULT_PORT)
@click.option(
    "--public-name",
    "public_names",
    multiple=True,
    type=parse_host,
    callback=check_public_names,
    metavar="HOST",
    help="A further name or IP address in the certificates, such as a load balancer's. Repeat it for each.",
)
@click.option("--stores", "stores_path", type=INPUT_FILE, help="CSV file of the stores to enrol.")
@click.option("--offers", "offers_path", type=INPUT_FILE, help="CSV or XLSX file of the offers.")
@click.option("--epsilon", default=DEFAULT_PRIVACY.epsilon, help="The privacy budget of each customer at each store.")
@click.option(
    "--renew-every-days",
    type=float,
    metavar="DAYS",
    help="Renew the budget with this period, or never with 0. A chain that runs for months needs it.  [default: never]",
)
@click.option(
    "--upload-interval",
    "upload_interval_s",
    default=DEFAULT_UPLOAD_INTERVAL_S,
    metavar="SECONDS",
    help="The least time between two increments of one store.",
)
@click.option("--aggregator", "link_path", type=INPUT_FILE, help="An aggregator's link.toml, for distributed privacy.")
@add_flyer_options
def command(
    directory: Path,
    replica_count: int | None,
    hosts: tuple[str, ...],
    port: int,
    public_names: tuple[str, ...],
    stores_path: Path | None,
    offers_path: Path | None,
    epsilon: float,
    renew_every_days: float | None,
    upload_interval_s: float,
    link_path: Path | None,
    csv_options: CsvOptions,
) -> None:
    """Create certificates, tokens and configuration files in DIRECTORY, which must be new or empty."""
    options = DeploymentOptions(
        replica_count=choose_replica_count(replica_count, hosts),
        hosts=hosts,
        public_names=public_names,
        base_port=port,
        catalogue=Catalogue(tuple(read_offers(offers_path, csv_options) if offers_path else ())),
        privacy=PrivacyConfig(epsilon=epsilon, renew_every_days=renew_every_days or None),
        upload_interval_s=upload_interval_s,
        aggregator=load_toml(link_path, AggregatorLink) if link_path else None,
    )
    stores = read_store_file(stores_path, csv_options) if stores_path else StoreFile({}, {}, {})
    deployment = create_deployment(directory, options, stores.segments, profiles=stores.update_profiles({}))
    for path, url in zip(deployment.replica_config_paths, deployment.admin_config.replica_urls, strict=True):
        click.echo(f"Replica at {url}: {path}")
    click.echo(f"Admin token: {deployment.admin_config_path}")
    if deployment.store_configs:
        click.echo(f"{len(deployment.store_configs):,} stores: {directory / STORES_DIRECTORY_NAME}/ID/store.toml")
    click.echo(f"Budget: {format_budget(convert_to_budget(options.privacy))}")
    if renew_every_days is None:
        click.echo(_RENEWAL_ADVICE)
    if len(set(hosts)) == 1:
        click.echo(f"Start the replicas with: fedbandit cluster up {shlex.quote(str(directory))}")
    else:
        click.echo("Copy each replica's directory to its host, and run there: fedbandit serve DIRECTORY/replica.toml")
