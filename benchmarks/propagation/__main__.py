"""`python -m benchmarks.propagation`."""

import contextlib
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np

from benchmarks.propagation.changes import list_main_periods_s, submit_changes, summarize_arrivals
from benchmarks.propagation.probe import PROBE_INTERVAL_S, find_longest_gap_s, run_uploads
from benchmarks.propagation.stores import INTERVAL_JITTER, WatchLoad
from benchmarks.propagation.traffic import STEADY_INTERVAL_S, compute_daily_bytes, measure_exchanges
from benchmarks.storm.chain import create_chain
from benchmarks.storm.gateways import start_gateways
from benchmarks.storm.generator import Load, run_load
from benchmarks.storm.monitor import Monitor
from benchmarks.storm.scenario import divide_cpus
from benchmarks.storm.summary import check_totals
from benchmarks.storm.targets import read_coordinator_totals
from fedbandit.cli.output import json_option, write_json
from fedbandit.coordinator.estimates.publication_policy import MAX_PUBLICATIONS_PER_DAY
from fedbandit.protocol.clock import DAY_S
from fedbandit.server.https import raise_file_limit
from fedbandit.server.local_cluster import LocalCluster

UPLOAD_COUNT = 600
"""Before the measurement, so that the models rest on evidence."""
CONNECTIONS_PER_CORE_S = 300
CHANGES_PER_CORE_S = 400
"""For each core of the generator. These two only space the phases."""
MIN_PHASE_S = 5.0
CHANGE_COUNT = 3
MATURE_MODEL_BYTES = 1_300
"""A model of 60 offers grows to this with more evidence than this benchmark uploads."""
POSITIVE = click.IntRange(min=1)


@click.command(context_settings={"show_default": True})
@click.option("--stores", "store_count", type=POSITIVE, default=12_000)
@click.option("--offers", "offer_count", type=click.IntRange(min=8), default=60)
@click.option("--replicas", "replica_count", type=click.Choice([1, 3, 5]), default=3)
@click.option("--cores", "cores_per_replica", type=POSITIVE, default=4, help="Per replica.")
@click.option("--gateways", "gateway_count", type=click.IntRange(min=0), default=0, help="On the replicas' cores.")
@click.option("--mode", type=click.Choice(["held", "polling"]), default="held")
@click.option(
    "--interval",
    "interval_s",
    type=click.FloatRange(min=1),
    default=STEADY_INTERVAL_S,
    help="The download interval, which is 5 s at a launch. Polling is measured for about five of them.",
)
@json_option
def main(
    store_count: int,
    offer_count: int,
    replica_count: int,
    cores_per_replica: int,
    gateway_count: int,
    mode: str,
    interval_s: float,
    json_path: Path | None,
) -> None:
    """Time three recalls of an offer until they reach connected stores, and then their return after a replica dies."""
    raise_file_limit()
    cpu_sets, generator_cpus = divide_cpus(replica_count, cores_per_replica)
    core_count = min(len(generator_cpus), 2 * len({cpu for cpus in cpu_sets for cpu in cpus}))
    window_s, phase_s = store_count / core_count / CONNECTIONS_PER_CORE_S, store_count / core_count / CHANGES_PER_CORE_S
    phase_s = max(MIN_PHASE_S, phase_s)
    if mode == "polling":
        window_s, phase_s = max(window_s, interval_s), phase_s + interval_s * (1 + INTERVAL_JITTER)
    with tempfile.TemporaryDirectory() as directory:
        options = {"replica_count": replica_count, "worker_count": max(1, len(cpu_sets[0]) - 1)}
        exchange_count = UPLOAD_COUNT + int(phase_s * CHANGE_COUNT / PROBE_INTERVAL_S)
        chain = create_chain(Path(directory), max(store_count, exchange_count), offer_count, exchange_count, **options)
        with (
            LocalCluster(chain.replica_config_paths, cpu_sets=cpu_sets) as cluster,
            start_gateways(chain, gateway_count, cpu_sets) as (front, _),
            ThreadPoolExecutor(2) as executor,
            contextlib.ExitStack() as monitoring,
        ):
            config = front.admin_config
            run_load(
                Load(config.replica_urls, config.ca_certificate, chain.exchanges[:UPLOAD_COUNT], 1.0), generator_cpus
            )
            time.sleep(MIN_PHASE_S)
            # Before the load, whose abandoned holds can fill a worker, and before a replica is killed.
            sizes = measure_exchanges(chain.first_store_config)
            monitor = monitoring.enter_context(Monitor.for_server({cpu for cpus in cpu_sets for cpu in cpus}))
            idle_memory_bytes = monitor.memory_bytes

            probe_figures = {}

            def run_operator() -> tuple[list, float | None]:
                times_s = time.time() + window_s + phase_s * (1 + np.arange(CHANGE_COUNT + 1))
                time.sleep(times_s[0] - time.time())
                arguments = (config.replica_urls, config.ca_certificate, chain.exchanges[UPLOAD_COUNT:], times_s[-1])
                uploads = executor.submit(run_uploads, *arguments)
                changes = submit_changes(chain, times_s[:-1].tolist())
                probe_figures["longest_gap_s"] = find_longest_gap_s(uploads.result(), times_s[0], times_s[-1])
                monitoring.close()
                cpu_s = monitor.recording.measure_roles_s(times_s[0], times_s[-1])
                probe_figures["recall_cpu_us"] = {
                    role: round(1e6 * each / CHANGE_COUNT / store_count, 1) for role, each in cpu_s.items()
                }
                uploaded = chain.exchanges[: UPLOAD_COUNT + len(uploads.result())]
                check_totals(uploaded, *read_coordinator_totals(chain.admin_config))
                if replica_count == 1:
                    return changes, None
                leader, fault_s = cluster.find_leader(), time.time()
                cluster.kill_replica(leader)
                return changes, fault_s

            duration_s, futures = window_s + phase_s * (CHANGE_COUNT + 2.5), []
            load = WatchLoad(front, list(chain.tokens)[:store_count], window_s, duration_s, interval_s, mode == "held")
            result = run_load(load, generator_cpus, lambda: futures.append(executor.submit(run_operator)))
            changes, fault_s = futures[0].result()
            figures = summarize_arrivals(result, changes, fault_s) | probe_figures
            slowest_period_s = max(list_main_periods_s(result, changes), key=lambda each: each[1] - each[0])
            figures["server_in_slowest_recall"] = monitor.recording.summarize_period(*slowest_period_s)
    publication_interval_s, measured_sizes = DAY_S / MAX_PUBLICATIONS_PER_DAY, sizes
    sizes = sizes._replace(model=max(sizes.model, MATURE_MODEL_BYTES))
    figures |= {
        "server_bytes_per_store": (monitor.peak_memory_bytes - idle_memory_bytes) / store_count,
        "exchange_bytes": measured_sizes._asdict(),
        "idle_bytes_per_store_day": compute_daily_bytes(sizes, publication_interval_s, can_hold=mode == "held"),
        "idle_bytes_if_always_new": compute_daily_bytes(sizes, 1.0, can_hold=mode == "held"),
    }
    click.echo("\n".join(f"{name}: {value}" for name, value in figures.items()))
    write_json(json_path, figures)


if __name__ == "__main__":
    main()
