"""`fedbandit demo`."""

import math
import os
import sys
import tempfile
from pathlib import Path

import click

from fedbandit.admin.deployment import DEFAULT_PRIVACY
from fedbandit.cli.output import json_option, print_table, write_json
from fedbandit.cli.signals import exit_on_termination
from fedbandit.coordinator.admin.formatting import format_number
from fedbandit.protocol.cgroups import count_available_cores
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import MAX_STORE_COUNT
from fedbandit.replication.configuration import is_etcd_available
from fedbandit.simulation.attainable_value import describe_deliveries
from fedbandit.simulation.customers import DEFAULT_KEYED_SHARE
from fedbandit.simulation.demo import campaign as planning
from fedbandit.simulation.demo.charts import format_duration
from fedbandit.simulation.demo.comparators import start_comparators
from fedbandit.simulation.demo.report import format_conclusion, render_report
from fedbandit.simulation.demo.result import DemoResult
from fedbandit.simulation.demo.run import CampaignRun, Setup
from fedbandit.simulation.demo.summary import summarize_campaign
from fedbandit.simulation.fleet.resources import GIB, check_capacity, measure_resources
from fedbandit.simulation.workload import MAX_DURATION_S, Workload, load_workload, save_workload


@click.command("demo")
@click.option("--stores", "store_count", type=click.IntRange(1, MAX_STORE_COUNT), help="[default: fits this machine]")
@click.option("--replicas", type=click.Choice(["1", "3", "5"]), help="[default: 3, or 1 without etcd]")
@click.option("--gateways", "gateway_count", type=click.IntRange(0, 16), default=0, help="Stores use only those.")
@click.option(
    "--duration",
    "duration_s",
    type=click.FloatRange(1, DAY_S),
    default=planning.DEFAULT_DURATION_S,
    show_default=True,
    help="Real seconds. A workload that is longer at the clock's speed is cut.",
)
@click.option("--real-time", "is_real_time", is_flag=True, help="Do not accelerate the clock.")
@click.option("--time-scale", type=click.FloatRange(1, 10_000), help="Clock speed. [default: fits this machine]")
@click.option("--workload", "workload_path", type=click.Path(path_type=Path), help="[default: launch-day]")
@click.option("--privacy", type=click.Choice(["local", "distributed"]), default="local", show_default=True)
@click.option("--seed", type=click.IntRange(0, 2**32), default=0, show_default=True, help="Of rates and checkouts.")
@click.option(
    "--keyed-share",
    type=click.FloatRange(0, 1),
    default=DEFAULT_KEYED_SHARE,
    show_default=True,
    help="The share of checkouts with a customer key.",
)
@click.option(
    "--redemption-delay",
    "redemption_delay_s",
    metavar="SECONDS",
    type=click.FloatRange(0, MAX_DURATION_S),
    default=0.0,
    help="Report only redemptions, after a lognormal delay with this median. [default: every outcome, at once]",
)
@click.option(
    "--outage",
    "outage_percent",
    metavar="START END",
    type=click.FloatRange(0, 100),
    nargs=2,
    help="When a third of the stores are offline, in percent of the campaign. [default: the workload's, or 5 30]",
)
@click.option("--machines", "machine_count", type=click.IntRange(1), help="Split the stores over `fedbandit fleet`s.")
@click.option("--host", default="127.0.0.1", show_default=True, help="This machine's address for the stores.")
@click.option("--port", type=click.IntRange(0, 65_484), default=0, help="The first of up to 52. [default: free ports]")
@click.option(
    "--report", "report_path", type=click.Path(dir_okay=False, path_type=Path), default="report.html", show_default=True
)
@click.option(
    "--save-workload",
    "saved_workload_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Write the campaign as it is run, for `fedbandit simulate`.",
)
@click.option(
    "--save-histories",
    "histories_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Write each store's requests and timings, as MessagePack.",
)
@json_option
def command(
    store_count: int | None,
    replicas: str | None,
    gateway_count: int,
    duration_s: float,
    is_real_time: bool,
    time_scale: float | None,
    workload_path: Path | None,
    privacy: str,
    seed: int,
    keyed_share: float,
    redemption_delay_s: float,
    outage_percent: tuple[float, float] | None,
    machine_count: int | None,
    host: str,
    port: int,
    report_path: Path,
    saved_workload_path: Path | None,
    histories_path: Path | None,
    json_path: Path | None,
) -> None:
    """Run a campaign on a real cluster with one process per store, inject faults, and audit the result.

    The exit code is 1 if a promise was violated.
    """
    if is_real_time and time_scale is not None:
        raise InputError("--real-time and --time-scale exclude each other")
    if any(map(math.isnan, (duration_s, time_scale or 0, keyed_share, redemption_delay_s))):
        raise InputError("--duration, --time-scale, --keyed-share and --redemption-delay must be numbers")
    if outage_percent and not outage_percent[0] < outage_percent[1] < 100:
        raise InputError(f"--outage is {outage_percent}; expected START < END < 100")
    for path in filter(None, (report_path, json_path, saved_workload_path, histories_path)):
        _check_writable(path)
    replica_count = _choose_replica_count(replicas)
    name = workload_path.name if workload_path else planning.DEFAULT_WORKLOAD_NAME
    workload = _prepare_workload(workload_path, store_count, machine_count, seed)
    core_count = count_available_cores() * (machine_count or 1)
    if workload_path:
        time_scale = 1.0 if is_real_time else time_scale or planning.choose_time_scale(workload, duration_s, core_count)
    elif is_real_time:
        time_scale = 1.0
    else:
        time_scale = time_scale or min(planning.MAX_TIME_SCALE, DAY_S / duration_s)
        workload = planning.add_morning_ramp(workload, time_scale, core_count)
    campaign = planning.plan_campaign(name, workload, duration_s, time_scale, outage_percent)
    if saved_workload_path:
        save_workload(campaign.workload, saved_workload_path)
    setup = Setup(
        replica_count=replica_count,
        gateway_count=gateway_count,
        privacy=DEFAULT_PRIVACY,
        has_aggregator=privacy == "distributed",
        conditions=planning.Conditions(seed, keyed_share, redemption_delay_s),
        machine_count=machine_count,
        host=host,
        port=port,
        core_count=core_count,
        min_download_interval_s=campaign.choose_download_interval_s(core_count, count_available_cores()),
    )
    click.echo(
        f"Running {format_duration(campaign.workload.duration_s)} of {name} in {campaign.real_duration_s:.0f} s: "
        f"{workload.store_count:,} stores, {workload.offer_count} offers, {replica_count} replica(s)."
    )
    exit_on_termination()
    run = CampaignRun(campaign, setup, click.echo)
    with (
        tempfile.TemporaryDirectory(prefix="fedbandit-demo-") as directory,
        start_comparators(campaign.workload, setup.conditions, Path(directory)) as wait_for_comparators,
    ):
        evidence = run.collect_evidence(Path(directory))
        click.echo("Auditing, and simulating the centralized and local-only learners on the same workload.")
        result = summarize_campaign(campaign, setup, evidence, run.samples, run.leader_outage, wait_for_comparators())
    _print_result(result)
    report_path.write_text(render_report(result), encoding="utf-8")
    click.echo(f"Report: {report_path.absolute()}")
    write_json(json_path, result)
    if histories_path:
        histories_path.write_bytes(encode_message([store.history for store in evidence.stores]))
    if result.violation_count:
        sys.exit(1)


def _check_writable(path: Path) -> None:
    if not (os.access(path, os.W_OK) if path.exists() else path.parent.is_dir() and os.access(path.parent, os.W_OK)):
        raise InputError(f"cannot write {path}: it is read-only, or its directory does not exist")


def _choose_replica_count(replicas: str | None) -> int:
    if replicas == "1" or is_etcd_available():
        return int(replicas or 3)
    if replicas is not None:
        raise InputError(f"--replicas {replicas} needs a supported etcd on PATH; install one or use --replicas 1")
    click.echo("No supported etcd is on PATH, so the demo uses one embedded replica (SQLite) in place of three.")
    return 1


def _prepare_workload(path: Path | None, store_count: int | None, machine_count: int | None, seed: int) -> Workload:
    workload = load_workload(path) if path else None
    expected_count = store_count or (
        workload.store_count if workload else planning.choose_store_count(count_available_cores())
    )
    if workload is not None:
        workload = workload.select_first_stores(expected_count)
    if machine_count is None:
        resources = measure_resources(Path(tempfile.gettempdir()))
        max_store_count = min(resource.max_store_count for resource in resources)
        if store_count is None and 0 < max_store_count < expected_count:
            click.echo(f"This machine can run {max_store_count:,} of the {expected_count:,} stores.")
            expected_count = max_store_count
        check_capacity(resources, expected_count)
    elif machine_count > expected_count:
        raise InputError(f"--machines {machine_count} exceeds the {expected_count} stores")
    if workload is None:
        return planning.generate_peak_workload(expected_count, seed)
    return workload.select_first_stores(expected_count)


def _print_result(result: DemoResult) -> None:
    click.echo()
    print_table(
        ("learner", "regret per store", "value lost", "worst decile"),
        (
            (
                name,
                format_number(figures["regret_per_store"], 1),
                f"{format_number(figures['value_lost_percent'], 2)}%",
                f"{format_number(figures['worst_decile_value_lost_percent'], 2)}%",
            )
            for name, figures in result.learners.items()
        ),
    )
    for name, figures in result.learners.items():
        if "max_print_delivery" in figures:
            click.echo(f"{name} delivered {describe_deliveries(figures)}.")
    click.echo()
    for check in result.checks:
        status = check.status if check.status == "passed" else check.status.upper()
        click.echo(f"{check.promise}  {status}  {check.description}")
        for example in check.examples:
            click.echo(f"      {example}")
    click.echo(
        f"\n{result.decision_count:,} decisions ({result.decisions_per_s:,.0f}/s) in at most "
        f"{result.peak_pss_bytes / GIB:.1f} GiB. {result.acknowledged_count:,} increments acknowledged, "
        f"{result.merged_count:,} merged.\n{result.backlog_count:,} stores uploaded as the outage ended, and "
        f"{result.in_flight_count:,} uploads were in flight when the leader was killed."
    )
    click.echo(f"\n{format_conclusion(result)}\n")
