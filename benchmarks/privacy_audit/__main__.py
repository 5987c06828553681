"""Prints a lower confidence bound on epsilon for each case, with OpenDP's noise."""

import multiprocessing
import os
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import msgspec

from benchmarks.privacy_audit.bounds import Features
from benchmarks.privacy_audit.cases import ERROR_PROBABILITY, Result, create_cases, is_planted, run_case
from tests.client.harness import PRIVACY

ROW_FORMAT = "{:<24} {:>7} {:>8} {:>9} {:>8}  {:<8}  {:<7}  {}"
MIN_TRIAL_COUNT = 8
TRIALS_PER_TASK = 4
PROGRESS_INTERVAL_S = 20.0
CASES = create_cases()


def format_result(name: str, result: Result, duration_s: float) -> str:
    figures = (result.values_epsilon, result.metadata_epsilon)
    cells = ("" if figure is None else f"{figure:.3f}" for figure in figures)
    expectation = "leak" if is_planted(name) else "no leak"
    verdict = "passed" if result.exceeds_claim == is_planted(name) else "FAILED"
    feature = result.metadata_feature if result.metadata_epsilon else ""
    return ROW_FORMAT.format(name, result.trial_count, *cells, round(duration_s), expectation, verdict, feature)


def run_case_in_processes(name: str, trial_count: int, core_count: int) -> Result:
    """The workers are forked after `prepare`, so they share what it has cached."""
    case = CASES[name]

    def map_trials(run_trial: Callable[[bool], Features], inputs: Sequence[bool]) -> Iterator[Features]:
        reported_s = time.monotonic()
        for count, features in enumerate(executor.map(run_trial, inputs, chunksize=TRIALS_PER_TASK), 1):
            if time.monotonic() >= reported_s + PROGRESS_INTERVAL_S:
                reported_s = time.monotonic()
                click.echo(f"  {name}: {count / len(inputs):.0%} of the trials", err=True)
            yield features

    case.prepare()
    with ProcessPoolExecutor(core_count * case.processes_per_core, multiprocessing.get_context("fork")) as executor:
        return run_case(case, trial_count, map_trials)


@click.command(context_settings={"show_default": True})
@click.option("--case", "names", type=click.Choice(list(CASES)), multiple=True, help="Repeatable. Default: all.")
@click.option("--trials", "trial_count", type=click.IntRange(MIN_TRIAL_COUNT), help="Per input. Default: by case.")
@click.option("--cores", "core_count", type=click.IntRange(1), default=len(os.sched_getaffinity(0)))
@click.option(
    "--state-root",
    type=click.Path(exists=True, file_okay=False, writable=True),
    default="/dev/shm",
    help="For the stores' temporary state. A disk doubles the CPU time, and its jitter hides timing leaks.",
)
@click.option("--json", "json_path", type=click.Path(dir_okay=False, path_type=Path), help="Written after each case.")
def run_audit(
    names: tuple[str, ...], trial_count: int | None, core_count: int, state_root: str, json_path: Path | None
) -> None:
    """Fail if the product exceeds the claimed epsilon or leaks through metadata, or if a planted fault does neither."""
    tempfile.tempdir = state_root
    click.echo(f"Lower bounds on epsilon at {1 - ERROR_PROBABILITY:.1%} confidence. The claim is {PRIVACY.epsilon}.")
    click.echo(ROW_FORMAT.format("case", "trials", "values", "metadata", "seconds", "expected", "verdict", "feature"))
    results = {}
    for name in names or CASES:
        start_s = time.monotonic()
        results[name] = run_case_in_processes(name, trial_count or CASES[name].trial_count, core_count)
        click.echo(format_result(name, results[name], time.monotonic() - start_s))
        if json_path is not None:
            json_path.write_bytes(msgspec.json.encode(results))
    if failed_names := [name for name, result in results.items() if result.exceeds_claim != is_planted(name)]:
        raise click.ClickException(f"the bound is on the wrong side of the claim in: {', '.join(failed_names)}")


if __name__ == "__main__":
    run_audit()
