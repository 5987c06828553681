"""`python -m benchmarks.regret`."""

import functools
import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

import click

from benchmarks.regret import report
from benchmarks.regret.baselines import find_result, record_baselines
from benchmarks.regret.runs import Result, Run, RunError, execute_run, read_result, write_result
from benchmarks.regret.sources import copy_source
from benchmarks.regret.suites import GROUPS, SUITES, select_cases


def _compute_result(run: Run) -> Result:
    """Another process that shares the cache may have finished `run` since it was planned."""
    if (result := read_result(run)) is None:
        write_result(run, result := execute_run(run))
    return result


def execute_runs(runs: Sequence[Run], process_count: int) -> int:
    """Cache the results of `runs`, and return the number that failed. An interruption loses only those in progress."""
    for revision in {run.revision for run in runs}:
        copy_source(revision)
    failure_count, executor = 0, ThreadPoolExecutor(process_count)
    try:
        futures = {executor.submit(_compute_result, run): run for run in runs}
        for number, future in enumerate(as_completed(futures), 1):
            try:
                figures = future.result().figures
                text = (
                    f"{futures[future]} regret {figures['regret']:.4g}, {figures['value_lost_percent']:.3g}% lost, "
                    f"{figures['cpu_time_s']:.0f} s"
                )
            except RunError as error:
                failure_count, text = failure_count + 1, str(error)
            click.echo(f"{number} of {len(runs)}: {text}", err=True)
    finally:
        executor.shutdown(cancel_futures=True)
    return failure_count


@click.command(epilog=f"Suites: {', '.join(SUITES)}.\n\nGroups: {', '.join(GROUPS)}.")
@click.argument("selectors", nargs=-1, required=True)
@click.option("--learner", "-l", "learners", multiple=True, default=["federated"], show_default=True)
@click.option("--processes", "-j", "process_count", type=click.IntRange(min=1), help="[default: one per core]")
@click.option("--details", "has_details", is_flag=True, help="Also print a row for each case.")
@click.option("--figure", "figure_names", multiple=True, help="Also print this statistic of the learner.")
@click.option("--cached", "is_cached_only", is_flag=True, help="Simulate nothing.")
@click.option("--record", "is_recorded", is_flag=True, help="Add the results of revisions to baselines.csv.")
@click.option(
    "--profile", "profile_path", type=click.Path(path_type=Path), help="Run only the first case, in cProfile."
)
def main(
    selectors: tuple[str, ...],
    learners: tuple[str, ...],
    process_count: int | None,
    has_details: bool,
    figure_names: tuple[str, ...],
    is_cached_only: bool,
    is_recorded: bool,
    profile_path: Path | None,
) -> None:
    """Simulate each learner on the selected cases, unless the result is cached, and print its regret and ratios.

    A ratio is printed as its geometric mean, the standard error, and the worst case in parentheses.

    \b
    A selector is a suite, or GROUP[:WORKLOAD][:SEEDS]:
        quick   hard   chains:0-11,20   standard:week:0   files:chain.npz   late-files:chain.npz:0-2
    A learner is NAME[@RELEASE_OR_COMMIT][,OPTION=VALUE...]. Without a revision it is the working tree's:
        local-only@0.3.0   experiments.prototype:create_learner   federated,epsilon=100,seed=1
        federated,learning.constants.DEFAULT_RATE=0.02   federated,sample=0
    An option is a field of the simulator's Settings, a module's constant, or `sample`: the number of stores whose
    private decisions are simulated, with 0 for all. Its default is 1000 for federated and local-only.
    """
    try:
        cases = list(dict.fromkeys(case for selector in selectors for case in select_cases(selector)))
        runs = [Run(case, learner) for case in cases for learner in dict.fromkeys(learners)]
        missing = [] if is_cached_only else [run for run in runs if find_result(run) is None]
    except (ValueError, SyntaxError) as error:
        raise click.UsageError(str(error)) from error
    if profile_path:
        click.echo(execute_run(runs[0], profile_path).figures)
        return
    failure_count = execute_runs(missing, process_count or len(os.sched_getaffinity(0)))
    if is_recorded:
        record_baselines({run: result for run in runs if run.is_reproducible and (result := find_result(run))})
    click.echo(report.format_table(functools.cache(find_result), cases, learners, has_details, figure_names))
    if failure_count:
        raise click.ClickException(f"{failure_count} of {len(missing)} runs failed")


if __name__ == "__main__":
    main()
