"""Propagation on separate machines, whose clocks must agree: `python -m benchmarks.propagation.remote`.

Prepare and start the replicas and gateways as for `benchmarks.storm.remote`. Run `watch` on each generator machine and
`change` on any machine, and then `report` on the result files. They are pickles, so load only your own.
"""

import os
from pathlib import Path

import click
import msgspec

from benchmarks.propagation.changes import list_main_periods_s, submit_changes, summarize_arrivals
from benchmarks.propagation.stores import WatchLoad, WatchResult
from benchmarks.propagation.traffic import STEADY_INTERVAL_S
from benchmarks.storm import remote
from benchmarks.storm.generator import run_load
from benchmarks.storm.remote import directory_argument, load_object, path_type, save_object
from fedbandit.server.https import raise_file_limit


@click.group(help=__doc__)
def main() -> None:
    raise_file_limit()


@main.command("watch")
@directory_argument
@click.argument("result_path", type=path_type)
@remote.store_count_option
@remote.shard_option
@remote.gateways_option
@remote.first_url_option
@click.option("--window", "window_s", default=5.0, help="Seconds in which the stores connect.")
@click.option("--duration", "duration_s", default=60.0)
@click.option("--interval", "interval_s", default=STEADY_INTERVAL_S)
@click.option("--held/--polling", "can_hold", default=True)
@click.option("--early-models/--late-models", "is_model_early", default=True, help="Whether a new model ends a hold.")
@remote.start_option
def watch_views(
    directory: Path,
    result_path: Path,
    store_count: int,
    shard: tuple[int, int],
    gateway_count: int | None,
    start_s: float | None,
    **options,
) -> None:
    chain = remote.load_chain_for_stores(directory, gateway_count)
    load = WatchLoad(chain, list(chain.tokens)[shard[0] : store_count : shard[1]], **options)
    save_object(result_path, run_load(load, sorted(os.sched_getaffinity(0)), start_s=start_s))


@main.command("change")
@directory_argument
@click.argument("changes_path", type=path_type)
@click.option("--at", "times_s", type=float, multiple=True, required=True, help="The Unix time of one change.")
def change_offers(directory: Path, changes_path: Path, times_s: tuple[float, ...]) -> None:
    save_object(changes_path, submit_changes(remote.load_chain(directory), times_s))


@main.command("report")
@click.argument("changes_path", type=path_type)
@click.argument("result_paths", type=path_type, nargs=-1, required=True)
@remote.machines_option
@click.option("--fault-at", "fault_s", type=float, help="The Unix time at which a replica or a gateway was stopped.")
def report_arrivals(
    changes_path: Path, result_paths: tuple[Path, ...], machine_paths: tuple[Path, ...], fault_s: float | None
) -> None:
    """The machines' figures are, for each change, for the time until it has reached 90% of the stores."""
    result, changes = WatchResult(), load_object(changes_path)
    for path in result_paths:
        result.add_result(load_object(path))
    machines = [remote.summarize_machines(machine_paths, *each) for each in list_main_periods_s(result, changes)]
    click.echo(msgspec.json.encode(summarize_arrivals(result, changes, fault_s) | {"machines": machines}))


if __name__ == "__main__":
    main()
