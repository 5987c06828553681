"""The storm on separate machines, whose clocks must agree: `python -m benchmarks.storm.remote`.

Run `prepare`, copy the directory to every machine and start the replicas with `fedbandit serve`. Run `generate` on
each generator machine with the same --start-at, then `check`, and `report` on the result files. They are pickles,
so load only your own.
"""

import os
import pickle
import time
from pathlib import Path

import click

from benchmarks.storm.chain import Chain, create_chain
from benchmarks.storm.generator import DEADLINE_S, Load, LoadResult, run_load
from benchmarks.storm.summary import check_totals, summarize_load, summarize_period
from benchmarks.storm.targets import read_coordinator_totals
from fedbandit.cli.output import write_json
from fedbandit.server.https import raise_file_limit

CHAIN_FILE_NAME = "chain.pickle"

directory_argument = click.argument("directory", type=click.Path(path_type=Path))
store_count_option = click.option("--stores", "store_count", type=int, required=True, help="On all machines together.")
shard_option = click.option("--shard", type=(int, int), default=(0, 1), help="This machine's index, and their number.")


def load_chain(directory: Path) -> Chain:
    return pickle.loads((directory / CHAIN_FILE_NAME).read_bytes())


@click.group(help=__doc__)
def main() -> None:
    raise_file_limit()


@main.command("prepare")
@directory_argument
@click.option("--host", "hosts", multiple=True, required=True, help="Once for each replica.")
@click.option("--port", "base_port", default=8443)
@click.option("--enrolled", "store_count", default=12_000)
@click.option("--offers", "offer_count", default=60)
@click.option("--workers", "worker_count", type=int)
def prepare_chain(directory: Path, hosts: tuple[str, ...], **options) -> None:
    chain = create_chain(directory, replica_count=len(hosts), hosts=hosts, **options)
    (directory / CHAIN_FILE_NAME).write_bytes(pickle.dumps(chain))


@main.command("generate")
@directory_argument
@click.argument("result_path", type=click.Path(path_type=Path))
@store_count_option
@click.option("--first-store", "first_index", default=0, help="The number of stores in earlier storms.")
@shard_option
@click.option("--window", "window_s", default=1.0)
@click.option("--lost-replies", "lost_reply_probability", default=0.0, help="The fraction that a store never gets.")
@click.option("--hedging/--no-hedging", "is_hedging", default=True)
@click.option("--start-at", "start_s", type=float, help="Unix time.")
def generate_load(
    directory: Path,
    result_path: Path,
    store_count: int,
    first_index: int,
    shard: tuple[int, int],
    window_s: float,
    lost_reply_probability: float,
    is_hedging: bool,
    start_s: float | None,
) -> None:
    chain = load_chain(directory)
    exchanges = chain.exchanges[first_index + shard[0] : first_index + store_count : shard[1]]
    config = chain.admin_config
    load = Load(
        config.replica_urls, config.ca_certificate, exchanges, window_s, True, lost_reply_probability, is_hedging
    )
    result_path.write_bytes(pickle.dumps(run_load(load, sorted(os.sched_getaffinity(0)), start_s=start_s)))


@main.command("check")
@directory_argument
@store_count_option
def check_cluster(directory: Path, store_count: int) -> None:
    """Check the running cluster's totals, once it has merged as many increments as all storms had stores."""
    chain, deadline_s = load_chain(directory), time.monotonic() + DEADLINE_S
    while read_coordinator_totals(chain.admin_config)[0] < store_count and time.monotonic() < deadline_s:
        time.sleep(0.5)
    check_totals(chain.exchanges[:store_count], *read_coordinator_totals(chain.admin_config))
    click.echo(f"the totals equal the sum of {store_count} increments")


@main.command("report")
@click.argument("result_paths", type=click.Path(path_type=Path), nargs=-1, required=True)
@store_count_option
@click.option("--period", "periods_s", type=(float, float), multiple=True, help="Seconds after the first store.")
def report_storm(result_paths: tuple[Path, ...], store_count: int, periods_s: tuple[tuple[float, float], ...]) -> None:
    result = LoadResult()
    for path in result_paths:
        result.add_result(pickle.loads(path.read_bytes()))
    first_s = min(result.scheduled_s)
    periods = [summarize_period(result, first_s + start_s, first_s + end_s) for start_s, end_s in periods_s]
    write_json(Path("-"), summarize_load(result, store_count) | {"periods": periods})


if __name__ == "__main__":
    main()
