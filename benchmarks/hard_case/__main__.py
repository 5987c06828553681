"""`python -m benchmarks.hard_case`."""

import time
from pathlib import Path

import click

from benchmarks.hard_case.run import Settings, start_hard_case
from benchmarks.hard_case.summary import SCENARIOS, format_scenario, summarize_scenario
from benchmarks.large_chain.workload import COUNT, POSITIVE, Workload, add_workload_options
from fedbandit.cli.output import json_option, write_json
from fedbandit.protocol.clock import Clock
from fedbandit.server.https import raise_file_limit


@click.command(context_settings={"show_default": True})
@add_workload_options
@click.option("--storm", "storm_store_count", type=POSITIVE, help="Default: a third of --stores.")
@click.option("--holds", "hold_count", type=COUNT, help="Default: --stores.")
@click.option("--window", "window_s", type=click.FloatRange(min=0), default=1.0, help="Seconds in which all start.")
@click.option("--scenario", "scenario_names", type=click.Choice(SCENARIOS), multiple=True, default=SCENARIOS)
@click.option("--replicas", "replica_count", type=click.Choice([1, 3, 5]), default=3)
@click.option("--cores", "cores_per_replica", type=POSITIVE, default=5, help="Per replica, with the gateways.")
@click.option("--hold-cores", "hold_core_count", type=COUNT, default=0, help="0: both generators share the rest.")
@click.option("--workers", "worker_count", type=POSITIVE, help="Per replica. Default: 2, or without gateways more.")
@click.option("--gateways", "gateway_count", type=COUNT, default=3)
@click.option("--first-url-share", type=click.FloatRange(0, 1), default=0.45, help="Of the stores that start there.")
@click.option("--early-models/--late-models", "is_model_early", default=True, help="Whether a new model ends a hold.")
@json_option
def main(scenario_names: tuple[str, ...], json_path: Path | None, **options) -> None:
    """Run the scenarios in turn, and check the totals. Repeat --scenario to choose or repeat them.

    A storm prints its latency, when half, 90% and all had finished, and each phase's median and 99th percentile. The
    phase `gen` is the generator's lag. If that or the holds' lag nears a latency, the generators are the limit.
    """
    raise_file_limit()
    sizes = {name: options.pop(name) for name in Workload.__dataclass_fields__.keys() & options.keys()}
    workload = Workload(clock=Clock(1.0, time.time()), **sizes)
    defaults = {"storm_store_count": workload.store_count // 3, "hold_count": workload.store_count}
    settings = Settings(**options | {name: value for name, value in defaults.items() if options[name] is None})
    if max(settings.storm_store_count, settings.hold_count, workload.segment_count) > workload.store_count:
        raise click.UsageError(f"--storm, --holds and --segments must not exceed --stores {workload.store_count}")
    if settings.replica_count == 1 and "storm-power-loss" in scenario_names:
        raise click.UsageError("the scenario storm-power-loss needs 3 or 5 replicas")
    with start_hard_case(workload, settings) as case:
        results = [case.run_scenario(name) for name in scenario_names]
    figures = [summarize_scenario(result, case.holds, case.recordings) for result in results]
    click.echo("\n".join(map(format_scenario, figures)))
    click.echo(f"Exact totals of {len(case.exchanges)} increments. Holds: {dict(case.holds.event_counts)}")
    write_json(json_path, {"scenarios": figures, "hold_event_counts": case.holds.event_counts})


if __name__ == "__main__":
    main()
