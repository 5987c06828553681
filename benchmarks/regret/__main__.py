"""`python -m benchmarks.regret`."""

import os
from collections.abc import Collection, Iterable
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

import click
import msgspec

from benchmarks.regret import report
from benchmarks.regret.runs import Run, RunError, execute_in_subprocess, get_day_count, read_records
from benchmarks.regret.studies import STUDIES, TARGET_STUDIES
from fedbandit.simulation.scenarios import SMALL_CHAIN_NAME

LEARNERS = sorted({variant.learner for study in STUDIES.values() for variant in study.list_variants()})
INDEX_AND_COUNT = (click.IntRange(min=0), click.IntRange(min=1))


def plan_runs(
    studies: Iterable[str], learners: Collection[str], chain_seeds: range, scenario_seeds: range
) -> list[Run]:
    """Return each run once, longest first, so that all processes finish at about the same time."""
    planned = dict.fromkeys(
        Run(*case, *variant)
        for study in map(STUDIES.get, studies)
        for case in study.list_cases(chain_seeds, scenario_seeds)
        for variant in study.list_variants()
        if variant.learner in learners
    )
    return sorted(planned, key=get_day_count, reverse=True)


@click.group(context_settings={"show_default": True})
def main() -> None:
    """Simulate the learners on the built-in workloads, and compare their regret with the targets."""


@main.command("run")
@click.argument("records_path", type=click.Path(dir_okay=False, path_type=Path))
@click.option("--study", "studies", type=click.Choice(STUDIES), multiple=True, default=list(TARGET_STUDIES))
@click.option(
    "--learner", "learners", type=click.Choice(LEARNERS), metavar="NAME", multiple=True, help="[default: all]"
)
@click.option("--chains", type=INDEX_AND_COUNT, metavar="FIRST COUNT", default=(0, 48), help="Tune only on 0 to 999.")
@click.option("--seeds", type=INDEX_AND_COUNT, metavar="FIRST COUNT", default=(0, 3), help="Of the other workloads.")
@click.option("--processes", "process_count", type=click.IntRange(min=1), default=os.cpu_count())
@click.option(
    "--shard", type=INDEX_AND_COUNT, metavar="INDEX COUNT", default=(0, 1), help="This machine's part of the runs."
)
def run_studies(
    records_path: Path,
    studies: tuple[str, ...],
    learners: tuple[str, ...],
    chains: tuple[int, int],
    seeds: tuple[int, int],
    process_count: int,
    shard: tuple[int, int],
) -> None:
    """Append one line to RECORDS_PATH for each run that it lacks. Each run is a process with one thread.

    An interrupted call loses only the runs in progress. A run that fails is reported, and the others continue.
    """
    planned = plan_runs(studies, learners or LEARNERS, range(chains[0], sum(chains)), range(seeds[0], sum(seeds)))
    finished = {record.run for record in read_records(records_path)}
    missing = [run for run in planned[shard[0] :: shard[1]] if run not in finished]
    if len(missing) > 1:
        execute_in_subprocess(Run(SMALL_CHAIN_NAME, 0, "local-only"))  # Fills numba's cache for the other processes.
    failure_count, executor = 0, ThreadPoolExecutor(process_count)
    try:
        futures = [executor.submit(execute_in_subprocess, run) for run in missing]
        for number, future in enumerate(as_completed(futures), 1):
            try:
                record = future.result()
            except RunError as error:
                failure_count += 1
                click.echo(f"{number} of {len(missing)}: {error}", err=True)
            else:
                with records_path.open("ab") as file:
                    file.write(msgspec.json.encode(record) + b"\n")
                regret, cpu_time_s = record.figures["regret"], record.figures["cpu_time_s"]
                click.echo(f"{number} of {len(missing)}: {record.run} {regret:.1f} in {cpu_time_s:.0f} s")
    finally:
        executor.shutdown(cancel_futures=True)
    if failure_count:
        raise click.ClickException(f"{failure_count} of {len(missing)} runs failed")


@main.command("report")
@click.argument("records_paths", type=click.Path(exists=True, path_type=Path), nargs=-1, required=True)
@click.option("--details", "has_details", is_flag=True, help="Also print the ratios of each workload and seed.")
@click.option("--plot", "plot_path", type=click.Path(path_type=Path), help="Plot the study `standard`.")
def print_report(records_paths: tuple[Path, ...], has_details: bool, plot_path: Path | None) -> None:
    """Print each ratio over all seeds in RECORDS_PATHS. One to the release needs seeds that release.csv has."""
    records = [record for path in records_paths for record in read_records(path)]
    click.echo(report.format_tables(records, has_details))
    if plot_path:
        report.save_plot(records, plot_path)


if __name__ == "__main__":
    main()
