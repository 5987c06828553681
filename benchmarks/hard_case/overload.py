"""Stores arrive faster than the servers' capacity for minutes: `python -m benchmarks.hard_case.overload`."""

import contextlib
import dataclasses
import http.client
import math
import os
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import click
import numpy as np

from benchmarks.hard_case.options import add_settings_options, parse_settings
from benchmarks.hard_case.run import HardCase, start_hard_case
from benchmarks.propagation.changes import summarize_arrivals
from benchmarks.storm.generator import LoadResult, run_load
from fedbandit.admin.enrolment import ADMIN_FILE_NAME
from fedbandit.cli.output import json_option, write_json
from fedbandit.client.http.transport import create_tls_context
from fedbandit.server.https import raise_file_limit
from fedbandit.server.local_cluster import FEDBANDIT_COMMAND
from fedbandit.server.routes import READY_PATH

DEADLINE_S = 900.0
STORES_PER_PROCESS = 6_000
"""Each can have three connections, and a process may have only 20,000 descriptors."""
PROBE_TIMEOUT_S = 5.0
START_DELAY_S = 5.0


class Probe(NamedTuple):
    kind: str
    start_s: float
    end_s: float
    outcome: str


def probe_readiness(url: str, ca_certificate: str) -> str:
    """Like a load balancer's check."""
    context = create_tls_context(ca_certificate)
    connection = http.client.HTTPSConnection(urlsplit(url).netloc, timeout=PROBE_TIMEOUT_S, context=context)
    with contextlib.closing(connection):
        try:
            connection.request("GET", READY_PATH)
            return str(connection.getresponse().status)
        except (OSError, http.client.HTTPException) as error:
            return type(error).__name__


def run_command(case: HardCase, *arguments: str) -> str:
    """Return its exit code. The output of a failure goes to stderr."""
    admin_path = case.chain.replica_config_paths[0].parents[1] / ADMIN_FILE_NAME
    result = subprocess.run(
        [*FEDBANDIT_COMMAND, *arguments, "--config", admin_path], capture_output=True, text=True, check=False
    )
    if result.returncode:
        click.echo(f"{' '.join(arguments)} exited with {result.returncode}:\n{result.stdout}{result.stderr}", err=True)
    return str(result.returncode)


def run_steps(case: HardCase, steps: Sequence[tuple[int, float]]) -> tuple[LoadResult, list[Probe]]:
    """Each step starts on time, even while stores of earlier ones wait. The operator has a CPU of its own."""
    loads = [dataclasses.replace(case.build_storm(int(x * y), y), deadline_s=DEADLINE_S) for x, y in steps]
    offer_ids = iter([each.offer_id for each in case.workload.list_offers(0) if not each.segments])
    operator_cpu, *cpus = case.storm_cpus
    probes, is_finished, result = [], threading.Event(), LoadResult()

    def repeat_probe(kind: str, interval_s: float, probe: Callable[[], str]) -> None:
        os.sched_setaffinity(0, [operator_cpu])
        while not is_finished.wait(interval_s):
            start_s, outcome = time.time(), probe()
            probes.append(Probe(kind, start_s, time.time(), outcome))

    admin, urls = case.chain.admin_config, case.front.admin_config.replica_urls
    probe_arguments = [
        ("status", 5.0, lambda: run_command(case, "status")),
        ("pause", 20.0, lambda: run_command(case, "offers", "pause", next(offer_ids))),
        *(
            (
                "replica" if url in admin.replica_urls else "gateway",
                1.0,
                lambda url=url: probe_readiness(url, admin.ca_certificate),
            )
            for url in {*admin.replica_urls, *urls}
        ),
    ]
    case.wait_until_quiet()
    starts_s = time.time() + START_DELAY_S + np.cumsum([0.0, *(each.window_s for each in loads[:-1])])
    with ThreadPoolExecutor(len(loads) + len(probe_arguments)) as executor:
        futures = [
            executor.submit(run_load, x, cpus * math.ceil(len(x.exchanges) / STORES_PER_PROCESS / len(cpus)), start_s=y)
            for x, y in zip(loads, starts_s.tolist(), strict=True)
        ]
        time.sleep(START_DELAY_S)  # A fork must not inherit a command's pipes.
        probe_futures = [executor.submit(repeat_probe, *each) for each in probe_arguments]
        try:
            for future in futures:
                result.add_result(future.result())
        finally:
            is_finished.set()
        for future in probe_futures:
            future.result()
    return result, probes


def summarize_interval(case: HardCase, times_s: np.ndarray, probes: list[Probe], start_s: float, end_s: float) -> dict:
    """`times_s` has a row for each exchange: when it was due, started and finished."""
    (scheduled_s, started_s, finished_s), duration_s = times_s.T, end_s - start_s
    is_due = (start_s <= scheduled_s) & (scheduled_s < end_s)
    machines = {name: each.summarize_period(start_s, end_s) for name, each in case.recordings.items()}
    figures = {
        "offered": round(is_due.sum() / duration_s),
        "goodput": round(((start_s <= finished_s) & (finished_s < end_s)).sum() / duration_s),
        "waiting": int(((scheduled_s < end_s) & (end_s <= finished_s)).sum()),
        "max_s": round((finished_s - scheduled_s)[is_due].max(initial=0.0).item(), 1),
        "lag_s": round((started_s - scheduled_s)[is_due].max(initial=0.0).item(), 1),
        "idle": [round(each["cpu_shares"]["idle"], 2) for each in machines.values()],
    }
    for kind in ("replica", "gateway"):
        figures[kind] = dict(Counter(x.outcome for x in probes if x.kind == kind and start_s <= x.start_s < end_s))
    for probe in (x for x in probes if x.kind in ("status", "pause") and start_s <= x.start_s < end_s):
        figures.setdefault(probe.kind, []).append(f"{probe.outcome} in {probe.end_s - probe.start_s:.1f} s")
    return figures


@click.command(context_settings={"show_default": True})
@add_settings_options
@click.option("--step", "steps", type=(int, float), multiple=True, required=True, help="Stores a second, and seconds.")
@click.option("--interval", "interval_s", type=click.FloatRange(1), default=10.0, help="Seconds for each line.")
@json_option
def main(steps: tuple[tuple[int, float], ...], interval_s: float, json_path: Path | None, **options) -> None:
    """Print goodput, the idle shares of the servers and generators, and the outcomes of /readyz, `status` and pauses.

    Exit with an error if a store gives up or a total is wrong.
    """
    raise_file_limit()
    workload, settings = parse_settings(options)
    if (count := sum(int(rate * duration_s) for rate, duration_s in steps)) > workload.store_count:
        raise click.UsageError(f"the steps need {count} stores, and --stores is {workload.store_count}")
    with start_hard_case(workload, settings) as case:
        result, probes = run_steps(case, steps)
        times_s = np.array([(each.scheduled_s, each.started_s, each.finished_s) for each in result.records])
        starts_s = np.arange(times_s.min(), times_s.max(), interval_s).tolist()
        intervals = [summarize_interval(case, times_s, probes, each, each + interval_s) for each in starts_s]
        for index, figures in enumerate(intervals):
            click.echo(f"{index * interval_s:4.0f} s " + " ".join(f"{key} {x}" for key, x in figures.items() if x))
        case.wait_until_quiet()
    pauses = [(each.start_s, each.end_s) for each in probes if each.kind == "pause"] if settings.hold_count else []
    recall_p99_s = summarize_arrivals(case.holds, pauses, None)["p99_by_change_s"]
    click.echo(f"Exact totals. Recalls' p99: {np.round(recall_p99_s, 1)} s. Events: {dict(result.error_counts)}")
    write_json(json_path, {"intervals": intervals, "recall_p99_s": recall_p99_s, "event_counts": result.error_counts})


if __name__ == "__main__":
    main()
