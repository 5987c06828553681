"""One storm against one target on this machine."""

import contextlib
import dataclasses
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from benchmarks.storm.abuse import abuse_replicas
from benchmarks.storm.chain import create_chain
from benchmarks.storm.gateways import start_gateways
from benchmarks.storm.generator import Load, run_load
from benchmarks.storm.holds import hold_downloads
from benchmarks.storm.monitor import SAMPLE_INTERVAL_S, Monitor
from benchmarks.storm.summary import check_totals, find_main_period_s, summarize_load, unmask_exchanges
from benchmarks.storm.targets import TARGETS
from fedbandit.admin.client import AdminClient
from fedbandit.admin.health import combine_gateways, probe_replicas
from fedbandit.aggregator.deployment import AGGREGATOR_COMMAND, create_aggregator_deployment
from fedbandit.server.deployment import ClusterOptions
from fedbandit.server.local_cluster import LocalCluster, LocalGateways

Fault = Literal["kill-leader", "freeze-leader", "restart-all", "abuse", "kill-gateway"]

WARM_UP_STORE_COUNT = 600
SETTLE_S = 1.5
OUTAGE_S = 5.0


@dataclass(frozen=True)
class Scenario:
    store_count: int
    enrolled_count: int
    offer_count: int
    window_s: float
    replica_count: int
    cores_per_replica: int
    worker_count: int | None
    fault: Fault | None
    privacy: Literal["local", "distributed"] = "local"
    is_hedging: bool = True
    gateway_count: int = 0
    hold_count: int = 0
    first_url_share: float | None = None


def divide_cpus(replica_count: int, cores_per_replica: int) -> tuple[list[list[int]], list[int]]:
    """Return a CPU set for each replica, and the generator's CPUs. A small machine gives each replica fewer."""
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < 2:
        raise SystemExit("the benchmark needs at least 2 cores")
    server_count = min(replica_count * cores_per_replica, max(len(cpus) // 2, len(cpus) - 8))
    size = max(1, server_count // replica_count)
    cpu_sets = [
        [cpus[(index * size + offset) % server_count] for offset in range(size)] for index in range(replica_count)
    ]
    return cpu_sets, cpus[server_count:]


def run_scenario(target_name: str, scenario: Scenario) -> dict[str, object]:
    """A peer has neither gateways nor holds, and `leader_core_us` is 0."""
    if target_name != "fedbandit":
        scenario = dataclasses.replace(scenario, gateway_count=0, hold_count=0)
    cpu_sets, generator_cpus = divide_cpus(scenario.replica_count, scenario.cores_per_replica)
    active_count = WARM_UP_STORE_COUNT + scenario.store_count
    with contextlib.ExitStack() as stack:
        directory, aggregator = Path(stack.enter_context(tempfile.TemporaryDirectory())), None
        if scenario.privacy == "distributed":  # Its replicas share the coordinator's cores, and count as the server.
            options = ClusterOptions(replica_count=scenario.replica_count, worker_count=1)
            aggregator = create_aggregator_deployment(directory / "aggregator", options)
            stack.enter_context(LocalCluster(aggregator.replica_config_paths, AGGREGATOR_COMMAND, cpu_sets))
        chain = create_chain(
            directory / "chain",
            max(scenario.enrolled_count, active_count + scenario.hold_count),
            scenario.offer_count,
            active_count,
            replica_count=scenario.replica_count,
            worker_count=scenario.worker_count or max(1, len(cpu_sets[0]) - (target_name != "postgres")),
            aggregator=aggregator and aggregator.link,
        )
        target = stack.enter_context(TARGETS[target_name](chain, cpu_sets))
        front, gateways = stack.enter_context(start_gateways(chain, scenario.gateway_count, cpu_sets))
        warm_up = Load(
            front.admin_config.replica_urls,
            chain.admin_config.ca_certificate,
            chain.exchanges[:WARM_UP_STORE_COUNT],
            window_s=0.3,
            checks_digest=target.read_totals is not None,
            is_hedging=scenario.is_hedging,
            first_url_share=scenario.first_url_share,
        )
        time.sleep(SETTLE_S)
        run_load(warm_up, generator_cpus)
        time.sleep(SETTLE_S)
        if scenario.fault == "abuse":
            stack.enter_context(abuse_replicas(front))
        exchanges = chain.exchanges[WARM_UP_STORE_COUNT:active_count]
        load = dataclasses.replace(warm_up, exchanges=exchanges, window_s=scenario.window_s)
        held_ids = list(chain.tokens)[active_count : active_count + scenario.hold_count]
        with hold_downloads(front, held_ids, load, generator_cpus) as hold_figures:
            if held_ids and gateways:
                links = combine_gateways(probe_replicas(AdminClient(chain.admin_config)))
                hold_figures["held_counts_by_gateway"] = [each.held_count for each in links]
            figures = measure_storm(scenario, load, target.cluster, gateways, cpu_sets, generator_cpus)
        figures |= hold_figures
        figures["merged_count"] = 0
        if target.read_totals is not None:
            merged_count, totals = target.read_totals()
            merged = chain.exchanges[:active_count]
            if aggregator:
                merged = unmask_exchanges(merged, target.cluster.configs[0].aggregator, aggregator.private_key)
            check_totals(merged, merged_count, totals)
            figures["merged_count"] = merged_count - WARM_UP_STORE_COUNT
    return figures | {"cores_per_replica": len(cpu_sets[0]), "generator_core_count": len(generator_cpus)}


def measure_storm(
    scenario: Scenario,
    load: Load,
    cluster: LocalCluster | None,
    gateways: LocalGateways | None,
    cpu_sets: list[list[int]],
    generator_cpus: list[int],
) -> dict[str, object]:
    leader = cluster.find_leader() if cluster else None
    leader_pid = cluster.get_pid(leader) if cluster else None
    replica_indexes = range(scenario.replica_count)
    if scenario.fault == "restart-all":
        for index in replica_indexes:
            cluster.kill_replica(index)

    def inject_fault() -> float:
        """Return the time of the fault."""
        time.sleep(OUTAGE_S if scenario.fault == "restart-all" else scenario.window_s / 2)
        fault_s = time.time()
        if scenario.fault == "restart-all":
            for index in replica_indexes:
                cluster.start_replica(index)
        elif scenario.fault in ("kill-leader", "freeze-leader"):
            (cluster.kill_replica if scenario.fault == "kill-leader" else cluster.pause_replica)(leader)
        elif scenario.fault == "kill-gateway":
            gateways.kill_replica(0)
        return fault_s

    futures = []
    with Monitor.for_server({cpu for cpus in cpu_sets for cpu in cpus}) as monitor, ThreadPoolExecutor(1) as executor:
        result = run_load(load, generator_cpus, lambda: futures.append(executor.submit(inject_fault)))
    figures, recording, fault_s = summarize_load(result, scenario.store_count), monitor.recording, futures[0].result()
    (start_s, main_end_s), end_s = find_main_period_s(result), max(each.finished_s for each in result.records)
    end_s += SAMPLE_INTERVAL_S  # The interpolation between two samples then misses no work.
    cpu_s_by_role = recording.measure_roles_s(start_s - SAMPLE_INTERVAL_S, end_s)
    figures["exchanges_per_core_s"] = scenario.store_count / cpu_s_by_role.total()
    figures["exchange_cpu_us"] = {role: round(1e6 * s / scenario.store_count) for role, s in cpu_s_by_role.items()}
    figures["peak_server_rss_mib"] = monitor.peak_memory_bytes / 2**20
    figures["server_until_90_percent"] = recording.summarize_period(start_s, main_end_s)
    if scenario.fault == "restart-all":
        figures["last_acknowledgement_after_restart_s"] = end_s - fault_s
    elif scenario.fault == "freeze-leader":
        cluster.resume_replica(leader)
    leader_cpu_s = 0.0
    if cluster:
        last_leader = cluster.find_leader()
        figures["has_leader_changed"] = last_leader != leader
        leader_cpu_s = recording.measure_process_s(leader_pid, start_s - SAMPLE_INTERVAL_S, fault_s)
        leader_cpu_s += recording.measure_process_s(cluster.get_pid(last_leader), fault_s, end_s)
    figures["leader_core_us"] = 1e6 * leader_cpu_s / scenario.store_count
    return figures
