"""Recalls, a storm and failures beside held downloads, with and without gateways, on one machine.

python -m experiments.gateways.benchmark --gateways 3
"""

import contextlib
import os
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import click
import msgspec
import numpy as np

from benchmarks.propagation.changes import submit_changes, summarize_arrivals
from benchmarks.propagation.probe import PROBE_INTERVAL_S, find_longest_gap_s, run_uploads
from benchmarks.propagation.stores import WatchLoad
from benchmarks.storm.chain import create_chain
from benchmarks.storm.generator import Load, run_load
from benchmarks.storm.monitor import ServerMonitor
from experiments.gateways.deployment import Gateways
from fedbandit.admin.client import AdminClient
from fedbandit.cli.output import json_option, write_json
from fedbandit.server.local_cluster import LocalCluster

REPLICA_COMMAND = (sys.executable, "-m", "experiments.gateways.replica")
CONNECTIONS_PER_S = 800
CONNECTIONS_PER_PROCESS = 15_000
DOWNLOAD_INTERVAL_S = 600.0
SETTLING_S = 26.0
"""Above the heartbeats' interval, so that every recall ends a streamed response."""
PHASES = ("idle", "recall 1", "recall 2", "recall 3", "storm", "leader killed", "gateway killed")


@click.command(context_settings={"show_default": True})
@click.option("--stores", "store_count", default=12_000, help="Each holds a download.")
@click.option("--offers", "offer_count", default=2_000)
@click.option("--gateways", "gateway_count", default=3, help="With 0, the stores use the replicas' own ingress.")
@click.option("--workers", "worker_count", default=1, help="Per gateway, or without gateways per replica.")
@click.option("--storm-rate", default=500, help="Exchanges a second.")
@click.option("--phase", "phase_s", default=12.0, help="Seconds.")
@json_option
def main(
    store_count: int,
    offer_count: int,
    gateway_count: int,
    worker_count: int,
    storm_rate: int,
    phase_s: float,
    json_path: Path | None,
) -> None:
    """The servers share the first half of the CPUs, and the load generators the second."""
    cpus = sorted(os.sched_getaffinity(0))
    server_cpus, generator_cpus = cpus[: len(cpus) // 2], cpus[len(cpus) // 2 :]
    storm_count, probe_count = int(storm_rate * phase_s / 2), int(len(PHASES) * phase_s / PROBE_INTERVAL_S)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        exchange_count, replica_workers = storm_count + probe_count, 1 if gateway_count else worker_count
        chain = create_chain(
            directory, max(store_count, exchange_count), offer_count, exchange_count, worker_count=replica_workers
        )
        front = chain.admin_config
        cluster = stack.enter_context(LocalCluster(chain.replica_config_paths, REPLICA_COMMAND, [server_cpus] * 3))
        if gateway_count:
            gateways = stack.enter_context(Gateways(directory, gateway_count, worker_count, server_cpus))
            front = msgspec.structs.replace(front, replica_urls=gateways.urls)
            time.sleep(5)
        monitor, figures, periods = ServerMonitor(server_cpus), {}, {}
        executor, window_s = stack.enter_context(ThreadPoolExecutor(2)), store_count / CONNECTIONS_PER_S

        @contextlib.contextmanager
        def measure_phase(name: str, count: int) -> Iterator[None]:
            """Report each role's CPU time in microseconds, divided by `count`."""
            start_s = time.time()
            monitor.sample_processes()
            previous_cpu_s = monitor.get_cpu_s_by_role()
            yield
            time.sleep(max(0.0, start_s + phase_s - time.time()))
            monitor.sample_processes()
            cpu_s = monitor.get_cpu_s_by_role() - previous_cpu_s
            periods[name] = start_s, time.time()
            figures[name] = {"cpu_us": {role: round(each / count * 1e6, 1) for role, each in cpu_s.items()}}

        def run_phases() -> tuple[list, list]:
            time.sleep(window_s + SETTLING_S)
            arguments = (front.replica_urls, front.ca_certificate)
            end_s = time.time() + len(PHASES) * phase_s
            probe, changes = executor.submit(run_uploads, *arguments, chain.exchanges[storm_count:], end_s), []
            with measure_phase("idle", store_count):
                pass
            for name in PHASES[1:4]:
                with measure_phase(name, store_count):
                    changes += submit_changes(chain, [time.time()])
            with measure_phase("storm", storm_count):
                storm = run_load(Load(*arguments, chain.exchanges[:storm_count], phase_s / 2), generator_cpus)
            if len(storm.finished_s) < storm_count:
                raise RuntimeError(f"{len(storm.finished_s)} of {storm_count} stores finished: {storm.error_counts}")
            figures["storm"]["p99_s"] = np.quantile(np.subtract(storm.finished_s, storm.scheduled_s), 0.99).item()
            with measure_phase("leader killed", store_count):
                cluster.kill_replica(cluster.find_leader())
            with measure_phase("gateway killed", store_count):
                if gateway_count:
                    gateways.kill_gateway(0)
            intervals, merged_count = probe.result(), AdminClient(chain.admin_config).get_status().merged_count
            if merged_count != storm_count + len(intervals):
                raise AssertionError(f"{merged_count} increments are merged, expected {storm_count + len(intervals)}")
            return changes, intervals

        duration_s, futures = window_s + SETTLING_S + (len(PHASES) + 0.5) * phase_s, []
        store_ids, chain_behind_front = list(chain.tokens)[:store_count], replace(chain, admin_config=front)
        load = WatchLoad(chain_behind_front, store_ids, window_s, duration_s, DOWNLOAD_INTERVAL_S, True, False)
        process_cpus = generator_cpus * -(-store_count // (CONNECTIONS_PER_PROCESS * len(generator_cpus)))
        result = run_load(load, process_cpus, lambda: futures.append(executor.submit(run_phases)))
        changes, intervals = futures[0].result()
    arrivals = summarize_arrivals(result, changes, None)
    for name, p99_s in zip(PHASES[1:4], arrivals["p99_by_change_s"], strict=True):
        figures[name]["p99_s"] = p99_s
    outages = [outage for store in result.stores for outage in store.outages]
    for name, (start_s, end_s) in periods.items():
        delays_s = [last_s - start_s for first_s, last_s in outages if start_s <= first_s < end_s]
        figures[name] |= {
            "longest_gap_s": find_longest_gap_s(intervals, start_s, end_s),
            "reconnected_count": len(delays_s),
            "reconnect_p99_s": np.quantile(delays_s, 0.99).item() if delays_s else None,
        }
    figures |= {name: arrivals[name] for name in ("recall_bytes_per_store", "event_counts")}
    figures["peak_memory_mib"] = monitor.peak_memory_bytes >> 20
    click.echo("\n".join(f"{name}: {value}" for name, value in figures.items()))
    write_json(json_path, figures)


if __name__ == "__main__":
    main()
