"""`python -m benchmarks.hard_case`."""

from pathlib import Path

import click

from benchmarks.hard_case.options import add_settings_options, parse_settings
from benchmarks.hard_case.run import start_hard_case
from benchmarks.hard_case.summary import SCENARIOS, format_scenario, summarize_scenario
from benchmarks.large_chain.workload import POSITIVE
from fedbandit.cli.output import json_option, write_json
from fedbandit.server.https import raise_file_limit


@click.command(context_settings={"show_default": True})
@add_settings_options
@click.option("--storm", "storm_store_count", type=POSITIVE, help="Default: a third of --stores.")
@click.option("--window", "window_s", type=click.FloatRange(min=0), default=1.0, help="Seconds in which all start.")
@click.option("--scenario", "scenario_names", type=click.Choice(SCENARIOS), multiple=True, default=SCENARIOS)
@json_option
def main(
    storm_store_count: int | None, window_s: float, scenario_names: tuple[str, ...], json_path: Path | None, **options
) -> None:
    """Run the scenarios in turn, and check the totals. Repeat --scenario to choose or repeat them.

    A storm prints its latency, when half, 90% and all had finished, and each phase's median and 99th percentile. The
    phase `gen` is the generator's lag. If that or the holds' lag nears a latency, the generators are the limit.
    """
    raise_file_limit()
    workload, settings = parse_settings(options)
    if (storm_store_count := storm_store_count or workload.store_count // 3) > workload.store_count:
        raise click.UsageError(f"--storm {storm_store_count} exceeds --stores {workload.store_count}")
    if settings.replica_count == 1 and "storm-power-loss" in scenario_names:
        raise click.UsageError("the scenario storm-power-loss needs 3 or 5 replicas")
    with start_hard_case(workload, settings) as case:
        results = [case.run_scenario(name, storm_store_count, window_s) for name in scenario_names]
    figures = [summarize_scenario(result, case.holds, case.recordings) for result in results]
    click.echo("\n".join(map(format_scenario, figures)))
    click.echo(f"Exact totals of {len(case.exchanges)} increments. Holds: {dict(case.holds.event_counts)}")
    write_json(json_path, {"scenarios": figures, "hold_event_counts": case.holds.event_counts})


if __name__ == "__main__":
    main()
