"""`python -m benchmarks.large_chain`."""

import contextlib
import functools
import tempfile
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import click
import psutil
import uvloop

from benchmarks.large_chain.load import CONTEXT, Load
from benchmarks.large_chain.operations import PRIVACY, TIMEOUT_S, Operator
from benchmarks.large_chain.workload import COUNT, POSITIVE, WEEK_S, Workload, add_workload_options, get_store_id
from benchmarks.rotation import STANDING_OFFER
from fedbandit.admin.client import AdminClient
from fedbandit.admin.deployment import DeploymentOptions, create_deployment
from fedbandit.aggregator.deployment import AGGREGATOR_COMMAND, create_aggregator_deployment
from fedbandit.cli.output import json_option, write_json
from fedbandit.coordinator.operator_changes.changes import SetBudgets, UpsertOffers
from fedbandit.protocol.clock import Clock
from fedbandit.server.deployment import ClusterOptions
from fedbandit.server.https import raise_file_limit
from fedbandit.server.local_cluster import LocalCluster

_PUBLIC_COLUMNS = "increment_count", "decision_count"


def measure_memory_mib(cluster: LocalCluster, aggregator: LocalCluster) -> dict[str, int]:
    core, sizes = psutil.Process(cluster.get_pid(cluster.find_leader())), {"estimator": 0}
    sizes["core"], sizes["aggregator"] = (x.memory_info().rss for x in (core, psutil.Process(aggregator.get_pid(0))))
    for child in core.children():
        with contextlib.suppress(psutil.Error):
            if any("run_estimator" in each for each in child.cmdline()):
                sizes["estimator"] = child.memory_info().rss
    return {name: size >> 20 for name, size in sizes.items()}


def check_totals(admin: AdminClient, counts: Counter[str]) -> None:
    """The aggregator's noise leaves only the public columns exact."""
    totals = admin.get_totals()
    actual = totals.merged_count, *(sum(getattr(x, name) for x in totals.totals) for name in _PUBLIC_COLUMNS)
    expected = counts["plain_increments"] + counts["masked_increments"], counts["rows"], counts["decisions"]
    if actual != expected:
        raise click.ClickException(f"the totals have {actual} increments, rows and decisions, expected {expected}")


def find_maximum(figures: Iterable[dict], kind: str, name: str) -> float | None:
    return max((each[name] for each in figures if each["kind"] == kind and name in each), default=None)


@click.command(context_settings={"show_default": True})
@add_workload_options
@click.option("--connected", "connected_count", type=COUNT, default=4_000, help="Stores that hold downloads.")
@click.option("--uploads", "uploads_per_week", type=POSITIVE, default=4_000, help="Per week.")
@click.option("--weeks", "week_count", type=POSITIVE, default=6)
@click.option("--week-duration", "week_duration_s", type=click.FloatRange(1), default=60.0, help="In real seconds.")
@click.option("--replicas", "replica_count", type=click.Choice([1, 3, 5]), default=3)
@click.option("--workers", "worker_count", type=POSITIVE, default=1, help="Per replica.")
@click.option("--generators", "generator_count", type=POSITIVE, default=2)
@json_option
def main(
    connected_count: int,
    uploads_per_week: int,
    week_count: int,
    week_duration_s: float,
    replica_count: int,
    worker_count: int,
    generator_count: int,
    json_path: Path | None,
    **sizes: int,
) -> None:
    """Every store claims its quotas. Then each week has a flyer, five enrolments and two recalls.

    Exit with an error if a total is wrong, a finished week loses a rate, or a change does not reach a connected store.
    The estimator spends a tenth of its time on past days, about two a minute, so it falls behind short weeks.
    """
    if connected_count > sizes["store_count"]:
        raise click.UsageError(f"--connected {connected_count} exceeds --stores {sizes['store_count']}")
    raise_file_limit()
    workload = Workload(clock=Clock(WEEK_S / week_duration_s, time.time()), **sizes)
    indexes = range(workload.store_count + replica_count)
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        aggregation = create_aggregator_deployment(
            Path(directory, "aggregator"), ClusterOptions(replica_count=1, worker_count=1)
        )
        aggregator = stack.enter_context(LocalCluster(aggregation.replica_config_paths, AGGREGATOR_COMMAND))
        options = DeploymentOptions(
            replica_count=replica_count,
            worker_count=worker_count,
            upload_interval_s=0,
            privacy=PRIVACY,
            clock=workload.clock,
            aggregator=aggregation.link,
        )
        deployment = create_deployment(
            Path(directory, "chain"),
            options,
            {get_store_id(index): workload.get_segment(index) for index in indexes},
            profiles={get_store_id(index): workload.get_profile(index) for index in indexes},
            write_store_files=False,
        )
        tokens, admin = [each.token for each in deployment.store_configs.values()], AdminClient(deployment.admin_config)
        deployment.store_configs.clear()
        cluster = stack.enter_context(LocalCluster(deployment.replica_config_paths))
        key = aggregation.link.public_key
        load = Load(workload, admin.config, tokens, key, connected_count, uploads_per_week, generator_count)
        admin.submit_change(SetBudgets(tuple(map(get_store_id, load.probe_indexes)), max_increment_count=2**31 - 1))
        admin.submit_change(
            UpsertOffers((STANDING_OFFER, *workload.list_offers(workload.get_week()))), is_confirmed=True
        )
        runs = [load.run_probes, *(functools.partial(load.run_generator, each) for each in range(generator_count))]
        processes = [CONTEXT.Process(target=lambda run=run: uvloop.run(run()), daemon=True) for run in runs]
        for process in processes:
            process.start()
            stack.callback(process.kill)
        operator, start_s, memory_mib, weeks = Operator(load, processes), time.monotonic(), [], []
        operator.wait_until(load.ready_flags.all, "every store had a view")
        click.echo(f"First contacts took {time.monotonic() - start_s:.0f} s. Longest gap: {load.gaps_s.max():.2f} s")
        load.gaps_s[:] = 0.0
        for _ in range(week_count + 1):
            week = workload.get_week() + 1  # A week's work can take longer than a week.
            operator.wait_until(lambda week=week: workload.get_week() >= week, "the next week")
            operator.check_results(weeks)
            memory_mib.append(measure_memory_mib(cluster, aggregator))
            click.echo(f"Week {week}: {memory_mib[-1]} MiB. Rates by finished week: {operator.rate_counts}")
            if len(weeks) < week_count:
                operator.run_week(week)
                weeks.append(week)
        load.is_stopped.set()
        counts = sum((load.results.get(timeout=TIMEOUT_S) for _ in processes), Counter())
        check_totals(admin, counts)
        operator.wait_until(lambda: operator.check_results(weeks), "a week had rates", interval_s=2.0)
    gaps_s = [each[name] for each in operator.figures for name in ("gap_s", "gap_before_s")]
    summary = {
        "longest_gap_s": max(*gaps_s, round(load.gaps_s.max().item(), 2)),
        "recall_p99_s": find_maximum(operator.figures, "recall", "p99_s"),
        "flyer_p99_s": find_maximum(operator.figures, "flyer", "p99_s"),
        "flyer_command_s": find_maximum(operator.figures, "flyer", "command_s"),
        "core_rss_mib": [each["core"] for each in memory_mib],
        "rate_counts": [operator.rate_counts[week] for week in weeks],
        "event_counts": dict(counts),
    }
    click.echo(f"Exact totals. {summary}")
    write_json(json_path, summary | {"changes": operator.figures, "memory_mib": memory_mib})


if __name__ == "__main__":
    main()
