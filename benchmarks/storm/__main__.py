"""`python -m benchmarks.storm`."""

import statistics
import typing
from pathlib import Path

import click

from benchmarks.storm.remote import first_url_option
from benchmarks.storm.scenario import Fault, Scenario, run_scenario
from benchmarks.storm.targets import TARGETS
from fedbandit.cli.output import json_option, write_json
from fedbandit.server.https import raise_file_limit

POSITIVE = click.IntRange(min=1)


@click.command(context_settings={"show_default": True})
@click.option("--stores", "store_count", type=POSITIVE, default=4_000, help="The stores in the storm.")
@click.option("--enrolled", "enrolled_count", type=POSITIVE, default=12_000, help="Raised to fit the storm.")
@click.option("--offers", "offer_count", type=click.IntRange(min=8), default=60)
@click.option("--window", "window_s", type=click.FloatRange(min=0), default=1.0, help="Seconds in which all start.")
@click.option("--replicas", "replica_count", type=click.Choice([1, 3, 5]), default=3)
@click.option("--cores", "cores_per_replica", type=POSITIVE, default=4, help="Per replica, databases included.")
@click.option(
    "--workers", "worker_count", type=POSITIVE, help="Per replica. Default: --cores minus 1; postgres: --cores."
)
@click.option(
    "--gateways", "gateway_count", type=click.IntRange(min=0), default=0, help="On the replicas' cores. Not for peers."
)
@click.option(
    "--holds", "hold_count", type=click.IntRange(min=0), default=0, help="Other stores, which only hold. Not for peers."
)
@first_url_option
@click.option("--privacy", type=click.Choice(["local", "distributed"]), default="local")
@click.option("--hedging/--no-hedging", "is_hedging", default=True)
@click.option("--fault", type=click.Choice(typing.get_args(Fault)))
@click.option("--kill-leader", "kills_leader", is_flag=True, help="The same as --fault kill-leader.")
@click.option("--target", "target_names", type=click.Choice(TARGETS), multiple=True, default=["fedbandit"])
@click.option("--repeats", "repeat_count", type=POSITIVE, default=1, help="Runs of each target, in turn.")
@json_option
def main(target_names: list[str], repeat_count: int, kills_leader: bool, json_path: Path | None, **options) -> None:
    """Time a reconnect storm. Repeat --target to compare; the top-level JSON keys are the first target's medians."""
    scenario = Scenario(**options | ({"fault": "kill-leader"} if kills_leader else {}))
    if scenario.fault not in (None, "abuse") and set(target_names) != {"fedbandit"}:
        raise click.UsageError(f"the fault {scenario.fault} needs --target fedbandit: the peers have no failover")
    if scenario.privacy == "distributed" and set(target_names) != {"fedbandit"}:
        raise click.UsageError("--privacy distributed needs --target fedbandit")
    if scenario.fault == "kill-gateway" and scenario.gateway_count < 2:
        raise click.UsageError("the fault kill-gateway needs at least 2 gateways")
    if scenario.fault in ("kill-leader", "freeze-leader") and scenario.replica_count == 1:
        raise click.UsageError(f"the fault {scenario.fault} needs 3 or 5 replicas")
    raise_file_limit()
    runs = {name: [] for name in target_names}
    for name in list(runs) * repeat_count:
        runs[name].append(figures := run_scenario(name, scenario))
        click.echo(
            f"{name:14} p50 {figures['p50_s']:.3f} s  p99 {figures['p99_s']:.3f} s  max {figures['max_s']:.3f} s  "
            f"{figures['exchanges_per_core_s']:.0f} exchanges/core-s  goodput {figures['goodput_per_s']:.0f}/s  "
            f"generator lag {figures['generator_p99_start_lag_s']:.3f} s  retries {figures['error_counts']}  "
            f"CPU µs {figures['exchange_cpu_us']}  leader's core µs {figures['leader_core_us']:.0f}  "
            f"generator CPU µs {1e6 * figures['generator_cpu_s'] / scenario.store_count:.0f}"
            + (
                f"  holds that reconnected {figures['reconnected_hold_count']}"
                if "reconnected_hold_count" in figures
                else ""
            )
        )
    first_runs = runs[target_names[0]]
    numeric_keys = [key for key, value in first_runs[0].items() if type(value) in (int, float)]
    medians = {key: statistics.median_high(run[key] for run in first_runs) for key in numeric_keys}
    write_json(json_path, medians | {"runs": runs})


if __name__ == "__main__":
    main()
