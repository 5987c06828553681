"""`python -m benchmarks.regret`."""

import multiprocessing
import os
from pathlib import Path

import click
import msgspec

from benchmarks.regret import report, runs

FIRST_REPORT_SEED = 11
"""Lower seeds were used for tuning."""


def read_records(path: Path) -> list[runs.Record]:
    return msgspec.json.Decoder(runs.Record).decode_lines(path.read_bytes()) if path.exists() else []


@click.group(context_settings={"show_default": True})
def main() -> None:
    """Simulate the learners on the built-in workloads, and tabulate their regret."""


@main.command("run")
@click.argument("records_path", type=click.Path(dir_okay=False, path_type=Path))
@click.option("--study", "studies", type=click.Choice(runs.STUDIES), multiple=True, default=runs.STUDIES)
@click.option("--seeds", "seed_count", type=click.IntRange(min=1), default=10)
@click.option("--first-seed", type=click.IntRange(min=0), default=FIRST_REPORT_SEED)
@click.option("--processes", "process_count", type=click.IntRange(min=1), default=os.cpu_count())
@click.option("--threads", "thread_count", type=click.IntRange(min=1), default=1, help="In each process.")
@click.option("--shard", type=(int, int), default=(0, 1), help="This machine's index, and the number of machines.")
def run_studies(
    records_path: Path,
    studies: tuple[str, ...],
    seed_count: int,
    first_seed: int,
    process_count: int,
    thread_count: int,
    shard: tuple[int, int],
) -> None:
    """Append one line to RECORDS_PATH for each run that it lacks, longest runs first.

    An interrupted call loses only the runs in progress. A run that fails is reported, and the others continue.
    """
    planned = runs.plan_runs(studies, range(first_seed, first_seed + seed_count))
    finished = {record.run for record in read_records(records_path)}
    missing = [run for run in planned[shard[0] :: shard[1]] if run not in finished]
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", NUMBA_NUM_THREADS=str(thread_count))
    failure_count = 0
    with multiprocessing.get_context("spawn").Pool(process_count) as pool, records_path.open("ab", 0) as file:
        pool.apply(runs.compile_kernels)
        results = pool.imap_unordered(runs.execute_run, missing)
        for number in range(1, len(missing) + 1):
            try:
                record = next(results)
            except runs.RunError as error:
                failure_count += 1
                click.echo(f"{number} of {len(missing)}: {error}{error.__cause__}", err=True)
            else:
                file.write(msgspec.json.encode(record) + b"\n")
                regret, cpu_time_s = record.figures["regret_per_store"], record.figures["cpu_time_s"]
                click.echo(f"{number} of {len(missing)}: {record.run} {regret:.1f} in {cpu_time_s:.0f} s")
    if failure_count:
        raise click.ClickException(f"{failure_count} of {len(missing)} runs failed")


@main.command("report")
@click.argument("records_paths", type=click.Path(exists=True, path_type=Path), nargs=-1, required=True)
@click.option("--plot", "plot_path", type=click.Path(path_type=Path))
def print_report(records_paths: tuple[Path, ...], plot_path: Path | None) -> None:
    """Print the tables. Those of `conditions` and `libraries`, and the plot, also need the study `standard`."""
    results = report.Results(record for path in records_paths for record in read_records(path))
    click.echo(report.format_tables(results))
    if plot_path:
        report.save_plot(results, plot_path)


if __name__ == "__main__":
    main()
