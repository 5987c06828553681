"""Propagation on separate machines, whose clocks must agree: `python -m benchmarks.propagation.remote`.

Prepare and start the replicas as for `benchmarks.storm.remote`. Run `watch` on each generator machine and `change` on
any machine, and then `report` on the result files. They are pickles, so load only your own.
"""

import os
import pickle
from pathlib import Path

import click
import msgspec

from benchmarks.propagation.changes import submit_changes, summarize_arrivals
from benchmarks.propagation.stores import WatchLoad, WatchResult
from benchmarks.propagation.traffic import STEADY_INTERVAL_S
from benchmarks.storm.generator import run_load
from benchmarks.storm.remote import directory_argument, load_chain, shard_option, store_count_option
from fedbandit.server.https import raise_file_limit

path_type = click.Path(path_type=Path)


@click.group(help=__doc__)
def main() -> None:
    raise_file_limit()


@main.command("watch")
@directory_argument
@click.argument("result_path", type=path_type)
@store_count_option
@shard_option
@click.option("--window", "window_s", default=5.0, help="Seconds in which the stores connect.")
@click.option("--duration", "duration_s", default=60.0)
@click.option("--interval", "interval_s", default=STEADY_INTERVAL_S)
@click.option("--held/--polling", "can_hold", default=True)
@click.option("--start-at", "start_s", type=float, help="Unix time.")
def watch_views(
    directory: Path, result_path: Path, store_count: int, shard: tuple[int, int], start_s: float | None, **options
) -> None:
    chain = load_chain(directory)
    load = WatchLoad(chain, list(chain.tokens)[shard[0] : store_count : shard[1]], **options)
    result_path.write_bytes(pickle.dumps(run_load(load, sorted(os.sched_getaffinity(0)), start_s=start_s)))


@main.command("change")
@directory_argument
@click.argument("changes_path", type=path_type)
@click.option("--at", "times_s", type=float, multiple=True, required=True, help="The Unix time of one change.")
def change_offers(directory: Path, changes_path: Path, times_s: tuple[float, ...]) -> None:
    changes_path.write_bytes(pickle.dumps(submit_changes(load_chain(directory), times_s)))


@main.command("report")
@click.argument("changes_path", type=path_type)
@click.argument("result_paths", type=path_type, nargs=-1, required=True)
@click.option("--fault-at", "fault_s", type=float, help="The Unix time at which a replica was stopped.")
def report_arrivals(changes_path: Path, result_paths: tuple[Path, ...], fault_s: float | None) -> None:
    result = WatchResult()
    for path in result_paths:
        result.add_result(pickle.loads(path.read_bytes()))
    click.echo(msgspec.json.encode(summarize_arrivals(result, pickle.loads(changes_path.read_bytes()), fault_s)))


if __name__ == "__main__":
    main()
