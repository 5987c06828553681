"""The hard case on separate machines, whose clocks must agree: `python -m benchmarks.hard_case.remote`.

The steps are those of `benchmarks.storm.remote`, whose `register`, `monitor`, `save-totals` and `check` apply here.
Run `import --week 0` once the replicas serve. Run `hold` on the holds' machines, and `generate` on others. A recall is
`benchmarks.propagation.remote change`. The result files are pickles, so load only your own.
"""

import glob
import os
from pathlib import Path

import click

from benchmarks.hard_case.chain import (
    FlyerWatchLoad,
    build_flyer_exchanges,
    create_large_chain,
    fetch_segment_sections,
    import_flyer,
)
from benchmarks.hard_case.options import early_models_option, take_workload
from benchmarks.hard_case.summary import ScenarioResult, format_scenario, summarize_scenario
from benchmarks.large_chain.workload import add_workload_options
from benchmarks.propagation.stores import WatchResult
from benchmarks.propagation.traffic import STEADY_INTERVAL_S
from benchmarks.storm import remote
from benchmarks.storm.generator import LoadResult, run_load
from benchmarks.storm.remote import directory_argument, load_object, path_type, save_object
from fedbandit.cli.output import json_option, write_json
from fedbandit.server.https import raise_file_limit

WORKLOAD_FILE_NAME = "workload.pickle"

result_argument = click.argument("result_path", type=path_type)


@click.group(help=__doc__)
def main() -> None:
    raise_file_limit()


@main.command("prepare")
@directory_argument
@remote.add_address_options
@add_workload_options
@click.option("--workers", "worker_count", type=int, help="Per replica.")
def prepare_chain(directory: Path, hosts: tuple[str, ...], gateways: tuple[tuple[str, int], ...], **options) -> None:
    workload = take_workload(options)
    chain = create_large_chain(directory, workload, replica_count=len(hosts), hosts=hosts, **options)
    remote.save_chain(directory, chain, gateways)
    save_object(directory / WORKLOAD_FILE_NAME, workload)


@main.command("import")
@directory_argument
@result_argument
@click.option("--week", default=0, help="Half of each week's offers are new.")
@click.option("--at", "time_s", default=0.0, help="Unix time.")
def import_offers(directory: Path, result_path: Path, week: int, time_s: float) -> None:
    workload = load_object(directory / WORKLOAD_FILE_NAME)
    save_object(result_path, [import_flyer(remote.load_chain(directory), workload, week, time_s)])


@main.command("hold")
@directory_argument
@result_argument
@remote.shard_option
@remote.gateways_option
@remote.first_url_option
@click.option("--window", "window_s", default=10.0, help="Seconds in which the stores connect.")
@click.option("--duration", "duration_s", default=120.0)
@early_models_option
@remote.start_option
def hold_downloads(
    directory: Path,
    result_path: Path,
    shard: tuple[int, int],
    gateway_count: int | None,
    start_s: float | None,
    **options,
) -> None:
    chain, workload = (
        remote.load_chain_for_stores(directory, gateway_count),
        load_object(directory / WORKLOAD_FILE_NAME),
    )
    load = FlyerWatchLoad(
        chain,
        list(chain.tokens)[shard[0] :: shard[1]],
        interval_s=STEADY_INTERVAL_S,
        can_hold=True,
        workload=workload,
        segment_sections=fetch_segment_sections(chain, workload),
        **options,
    )
    save_object(result_path, run_load(load, sorted(os.sched_getaffinity(0)), start_s=start_s))


@main.command("generate")
@directory_argument
@result_argument
@remote.store_count_option
@click.option("--first-store", "first_index", default=0, help="The number of stores in earlier storms.")
@remote.shard_option
@remote.gateways_option
@remote.first_url_option
@click.option("--window", "window_s", default=1.0)
@remote.start_option
def generate_load(
    directory: Path, store_count: int, first_index: int, shard: tuple[int, int], gateway_count: int | None, **options
) -> None:
    """It first fetches the catalogue, so start it after the previous change."""
    workload, indexes = load_object(directory / WORKLOAD_FILE_NAME), range(first_index, first_index + store_count)
    exchanges = build_flyer_exchanges(remote.load_chain(directory), workload, indexes[shard[0] :: shard[1]])
    remote.run_storm(remote.load_chain_for_stores(directory, gateway_count), exchanges, **options)


@main.command("report")
@click.argument("name")
@click.option("--storm", "storm_pattern", default="", help="A glob of the results of `generate`.")
@click.option("--stores", "store_count", default=0, help="In that storm.")
@click.option("--holds", "hold_pattern", default="", help="A glob of the results of `hold`.")
@click.option("--change", "change_path", type=path_type, help="From `import` or `change`.")
@click.option("--machines", "machine_pattern", default="", help="A glob of monitors' files, named like gateway-3.")
@json_option
def report_scenario(
    name: str,
    storm_pattern: str,
    store_count: int,
    hold_pattern: str,
    change_path: Path | None,
    machine_pattern: str,
    json_path: Path | None,
) -> None:
    storm, holds = LoadResult(), WatchResult()
    for path in glob.glob(storm_pattern):
        storm.add_result(load_object(Path(path))[0])
    for path in glob.glob(hold_pattern):
        holds.add_result(load_object(Path(path)))
    recordings = {Path(path).name: load_object(Path(path)) for path in glob.glob(machine_pattern)}
    result = ScenarioResult(
        name, storm if storm_pattern else None, store_count, change_path and load_object(change_path)[0]
    )
    click.echo(format_scenario(figures := summarize_scenario(result, holds, recordings)))
    write_json(json_path, figures)


if __name__ == "__main__":
    main()
