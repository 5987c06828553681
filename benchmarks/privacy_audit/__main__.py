"""Prints a lower confidence bound on epsilon for each case, with OpenDP's noise."""

import functools
import multiprocessing
import os
from pathlib import Path

import click
import msgspec

from benchmarks.privacy_audit.cases import ERROR_PROBABILITY, Result, create_cases, run_case
from tests.client.harness import PRIVACY

ROW_FORMAT = "{:<24} {:>7} {:>8} {:>9}  {}"
MIN_TRIAL_COUNT = 8
CASES = create_cases()


def format_result(name: str, result: Result) -> str:
    figures = (result.values_epsilon, result.metadata_epsilon)
    cells = ("" if figure is None else f"{figure:.3f}" for figure in figures)
    feature = result.metadata_feature if result.metadata_epsilon else ""
    return ROW_FORMAT.format(name, result.trial_count, *cells, feature)


@click.command(context_settings={"show_default": True})
@click.option("--case", "names", type=click.Choice(list(CASES)), multiple=True, help="Repeatable. Default: all.")
@click.option("--trials", "trial_count", type=click.IntRange(MIN_TRIAL_COUNT), help="Per input. Default: by case.")
@click.option("--processes", "process_count", type=click.IntRange(1), default=min(8, os.cpu_count() or 1))
@click.option("--json", "json_path", type=click.Path(dir_okay=False, path_type=Path))
def run_audit(names: tuple[str, ...], trial_count: int | None, process_count: int, json_path: Path | None) -> None:
    """Fail if the product exceeds the claimed epsilon or leaks through metadata, or if a planted fault does neither."""
    click.echo(f"Lower bounds on epsilon at {1 - ERROR_PROBABILITY:.1%} confidence. The claim is {PRIVACY.epsilon}.")
    click.echo(ROW_FORMAT.format("case", "trials", "values", "metadata", "leaking feature"))
    results = {}
    with multiprocessing.Pool(process_count) as pool:
        for name in names or CASES:
            map_trials = functools.partial(pool.imap, chunksize=8)
            results[name] = run_case(CASES[name], trial_count or CASES[name].trial_count, map_trials)
            click.echo(format_result(name, results[name]))
    if json_path is not None:
        json_path.write_bytes(msgspec.json.encode(results))
    if failed_names := [name for name, result in results.items() if result.exceeds_claim != name.startswith("planted")]:
        raise click.ClickException(f"the bound is on the wrong side of the claim in: {', '.join(failed_names)}")


if __name__ == "__main__":
    run_audit()
