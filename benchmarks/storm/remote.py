"""The storm on separate machines, whose clocks must agree: `python -m benchmarks.storm.remote`.

Run `prepare`, and copy the directory to every machine. Start the replicas with `fedbandit serve`, run `register`, and
start the gateways with `fedbandit gateway`. For each storm, run `generate` on each generator machine with the same
--start-at, and `monitor` on every machine. Then run `save-totals`, and `check` and `report` on the collected files.
They are pickles, so load only your own.
"""

import dataclasses
import gzip
import os
import pickle
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import click
import msgspec
from msgspec.structs import replace

from benchmarks.storm.chain import Chain, build_exchanges, create_chain
from benchmarks.storm.exchanges import Exchange, add_totals, sum_increments
from benchmarks.storm.generator import Load, LoadResult, run_load
from benchmarks.storm.monitor import Monitor
from benchmarks.storm.summary import compare_totals, find_main_period_s, summarize_load, summarize_period
from benchmarks.storm.targets import read_coordinator_totals
from fedbandit.admin.client import AdminClient
from fedbandit.admin.deployment_directory import DeploymentDirectory
from fedbandit.admin.enrolment import ADMIN_FILE_NAME
from fedbandit.admin.gateways import read_gateway, write_gateway
from fedbandit.coordinator.operator_changes.changes import SetGateway
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.server.gateway.config import find_gateway_configs
from fedbandit.server.https import raise_file_limit

CHAIN_FILE_NAME = "chain.pickle"
EPSILON = 1_000.0
"""So that a store can take part in many storms."""

path_type = click.Path(path_type=Path)
directory_argument = click.argument("directory", type=path_type)
store_count_option = click.option("--stores", "store_count", type=int, required=True, help="On all machines together.")
shard_option = click.option("--shard", type=(int, int), default=(0, 1), help="This machine's index, and their number.")
gateways_option = click.option("--gateways", "gateway_count", type=int, help="Use the first N. 0: the replicas.")
first_url_option = click.option(
    "--first-url-share", type=click.FloatRange(0, 1), help="Of the stores that start there. Default: an even share."
)
start_option = click.option("--start-at", "start_s", type=float, help="Unix time.")
machines_option = click.option("--machine", "machine_paths", type=path_type, multiple=True, help="From `monitor`.")


def save_object(path: Path, value: object) -> None:
    path.write_bytes(gzip.compress(pickle.dumps(value), compresslevel=3))


def load_object(path: Path):
    return pickle.loads(gzip.decompress(path.read_bytes()))


def add_address_options(command: Callable) -> Callable:
    command = click.option(
        "--gateway", "gateways", type=(str, int), multiple=True, help="The host and port of one gateway."
    )(command)
    command = click.option("--port", "base_port", default=8443)(command)
    return click.option("--host", "hosts", multiple=True, required=True, help="Once for each replica.")(command)


def save_chain(directory: Path, chain: Chain, gateways: Iterable[tuple[str, int]]) -> None:
    """Also write a directory for each host and port of `gateways`."""
    deployment = DeploymentDirectory(directory / ADMIN_FILE_NAME)
    urls = [write_gateway(deployment, f"gateway-{index + 1}", *each)[1].url for index, each in enumerate(gateways)]
    save_object(directory / CHAIN_FILE_NAME, (chain, tuple(urls)))


def load_chain(directory: Path) -> Chain:
    return load_object(directory / CHAIN_FILE_NAME)[0]


def load_chain_for_stores(directory: Path, gateway_count: int | None) -> Chain:
    """Return the chain with the URLs that its stores use: by default, those of all gateways."""
    chain, gateway_urls = load_object(directory / CHAIN_FILE_NAME)
    if (gateway_count or 0) > len(gateway_urls):
        raise click.UsageError(f"--gateways is {gateway_count}, but the chain has {len(gateway_urls)}")
    urls = gateway_urls[:gateway_count] or chain.admin_config.replica_urls
    return dataclasses.replace(chain, admin_config=replace(chain.admin_config, replica_urls=urls))


def summarize_machines(paths: Iterable[Path], start_s: float, end_s: float) -> dict[str, object]:
    return {str(path): load_object(path).summarize_period(start_s, end_s) for path in paths}


@click.group(help=__doc__)
def main() -> None:
    raise_file_limit()


@main.command("prepare")
@directory_argument
@add_address_options
@click.option("--enrolled", "store_count", default=12_000)
@click.option("--offers", "offer_count", default=60)
@click.option("--workers", "worker_count", type=int, help="Per replica.")
def prepare_chain(directory: Path, hosts: tuple[str, ...], gateways: tuple[tuple[str, int], ...], **options) -> None:
    """The gateways' directories are gateways/gateway-1 and so on."""
    options |= {"privacy": PrivacyConfig(epsilon=EPSILON), "upload_interval_s": 0}
    chain = create_chain(directory, exchange_count=0, replica_count=len(hosts), hosts=hosts, **options)
    save_chain(directory, chain, gateways)


@main.command("register")
@directory_argument
def register_gateways(directory: Path) -> None:
    client = AdminClient(load_chain(directory).admin_config)
    for path in find_gateway_configs(directory):
        client.submit_change(SetGateway(path.parent.name, read_gateway(path)))


@main.command("generate")
@directory_argument
@click.argument("result_path", type=path_type)
@store_count_option
@click.option("--first-store", "first_index", default=0, help="The number of stores in earlier storms.")
@shard_option
@gateways_option
@first_url_option
@click.option("--window", "window_s", default=1.0)
@click.option("--lost-replies", "lost_reply_probability", default=0.0, help="The fraction that a store never gets.")
@click.option("--hedging/--no-hedging", "is_hedging", default=True)
@start_option
def generate_load(
    directory: Path,
    result_path: Path,
    store_count: int,
    first_index: int,
    shard: tuple[int, int],
    gateway_count: int | None,
    start_s: float | None,
    **options,
) -> None:
    chain = load_chain_for_stores(directory, gateway_count)
    exchanges = build_exchanges(chain, range(first_index + shard[0], first_index + store_count, shard[1]))
    run_storm(chain, exchanges, result_path, start_s, **options)


def run_storm(chain: Chain, exchanges: list[Exchange], result_path: Path, start_s: float | None, **options) -> None:
    load = Load(chain.admin_config.replica_urls, chain.admin_config.ca_certificate, exchanges, **options)
    result = run_load(load, sorted(os.sched_getaffinity(0)), start_s=start_s)
    save_object(result_path, (result, sum_increments(exchange.increment for exchange in exchanges)))


@main.command("monitor")
@click.argument("result_path", type=path_type)
@click.option("--duration", "duration_s", type=float, required=True, help="Seconds.")
def monitor_machine(result_path: Path, duration_s: float) -> None:
    with Monitor.for_machine() as monitor:
        time.sleep(duration_s)
    save_object(result_path, monitor.recording)


@main.command("save-totals")
@directory_argument
@click.argument("totals_path", type=path_type)
def save_totals(directory: Path, totals_path: Path) -> None:
    save_object(totals_path, read_coordinator_totals(load_chain(directory).admin_config))


@main.command("check")
@click.argument("totals_path", type=path_type)
@click.argument("result_paths", type=path_type, nargs=-1, required=True)
def check_results(totals_path: Path, result_paths: tuple[Path, ...]) -> None:
    """Compare the cluster's totals with the results of all storms."""
    results, totals = zip(*map(load_object, result_paths), strict=True)
    acknowledged_count = sum(len(result.records) for result in results)
    compare_totals(acknowledged_count, add_totals(totals), *load_object(totals_path))
    click.echo(f"the totals equal the sum of {acknowledged_count} increments")


@main.command("report")
@click.argument("result_paths", type=path_type, nargs=-1, required=True)
@store_count_option
@machines_option
@click.option("--period", "periods_s", type=(float, float), multiple=True, help="Seconds after the first store.")
def report_storm(
    result_paths: tuple[Path, ...],
    store_count: int,
    machine_paths: tuple[Path, ...],
    periods_s: tuple[tuple[float, float], ...],
) -> None:
    """The machines' figures are for the time until 90% of the stores have finished."""
    result = LoadResult()
    for path in result_paths:
        result.add_result(load_object(path)[0])
    first_s, end_s = find_main_period_s(result)
    figures = summarize_load(result, store_count) | {
        "periods": [summarize_period(result, first_s + start_s, first_s + stop_s) for start_s, stop_s in periods_s],
        "machines": summarize_machines(machine_paths, first_s, end_s),
    }
    click.echo(msgspec.json.encode(figures))


if __name__ == "__main__":
    main()
