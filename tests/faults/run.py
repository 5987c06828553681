"""A fault run: stores under load, rounds of faults, and a history."""

import contextlib
import logging
import os
import time
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from tests.faults import chain, events, sandbox, schedule
from tests.faults.cluster import Cluster
from tests.faults.fault import Fault, Requirement, System
from tests.faults.fleet import Fleet
from tests.faults.history import load_history
from tests.faults.probes import Probes
from tests.faults.replica_faults import REPLICA_FAULTS
from tests.faults.report import build_report
from tests.faults.store_faults import STORE_FAULTS
from tests.faults.store_process import Load
from tests.faults.syscalls import can_inject_into_syscalls
from tests.faults.waiting import wait_until

logger = logging.getLogger(__name__)

FAULTS = {fault.name: fault for fault in (*REPLICA_FAULTS, *STORE_FAULTS)}
START_TIMEOUT_S = 300.0


@dataclass(frozen=True, kw_only=True)
class RunOptions:
    seed: int = 0
    duration_s: float = 120.0
    replica_count: int = 3
    store_count: int = 24
    worker_count: int = 1
    fault_names: Collection[str] = ()
    """Empty for all faults."""
    planted_bug: str | None = None
    is_storm_test: bool = False


def select_faults(names: Collection[str], cluster: Cluster | None) -> tuple[list[Fault], dict[str, str]]:
    """Return the faults that this machine can inject, and for each other one the requirement that it lacks."""
    is_met = {
        Requirement.REPLICAS: cluster is not None,
        Requirement.PEERS: cluster is not None and len(cluster.replicas) > 1,
        Requirement.NAMESPACES: cluster is not None and cluster.network is not None,
        Requirement.STRACE: can_inject_into_syscalls(),
    }
    faults = [FAULTS[name] for name in names or FAULTS]
    skipped = {fault.name: each.value for fault in faults for each in fault.requirements if not is_met[each]}
    return [fault for fault in faults if fault.name not in skipped], skipped


@contextlib.contextmanager
def start_stores(
    deployment_directory: Path,
    stores: Sequence[events.StoreEnrolled],
    load: Load,
    directory: Path,
    cluster: Cluster | None,
) -> Iterator[System]:
    """Run `stores` against a running deployment, with their states and their history under `directory`."""
    os.environ["no_proxy"] = "*"  # The client honours HTTPS_PROXY for every host except loopback.
    history_directory = directory / "history"
    history_directory.mkdir(parents=True)
    writer = events.EventWriter(history_directory, time.time())
    for event in (
        events.RunStarted(time.time(), load.clock.scale, load.clock.origin_s, chain.UPLOAD_INTERVAL_S),
        *stores,
    ):
        writer.write(event)
    configs = chain.load_store_configs(deployment_directory, stores)
    with Probes(configs[0], history_directory) as probes:
        if not wait_until(lambda: not probes.find_silent_urls(1), START_TIMEOUT_S):
            raise RuntimeError(
                f"the replicas did not start: {list(map(probes.read_readiness, configs[0].replica_urls))}"
            )
        chain.lower_coordinator_limits(deployment_directory, stores)
        with Fleet(configs, load, directory / "stores", history_directory) as fleet:
            wait_until(lambda: fleet.controls["view_epoch"].all(), START_TIMEOUT_S)
            yield System(cluster, fleet, probes, writer, stores, deployment_directory)


def inject_faults(system: System, faults: Sequence[Fault], seed: int, duration_s: float) -> None:
    end_s = time.time() + duration_s
    for fault_round in schedule.draw_rounds(faults, seed):
        if not schedule.run_round(system, fault_round):
            return
        if time.time() > end_s:
            break
    schedule.settle_stores(system)


def run_locally(options: RunOptions, directory: Path) -> dict:
    """Run replicas and stores on this machine, with all files under `directory`, and return the report."""
    network = sandbox.Network(options.replica_count) if sandbox.is_in_sandbox() else None
    deployment = chain.create_chain(
        directory / "deployment",
        options.store_count,
        replica_count=options.replica_count,
        hosts=network.hosts if network else ["127.0.0.1"],
        worker_count=options.worker_count,
    )
    clock, stores = chain.load_clock(deployment.directory), chain.create_stores(options.store_count)
    load = (Load.for_storms if options.is_storm_test else Load)(clock, planted_bug=options.planted_bug)
    cluster = Cluster(deployment.replica_config_paths, network, [options.planted_bug or "", "serve"])
    faults, skipped_faults = select_faults(options.fault_names, cluster)
    with cluster, start_stores(deployment.directory, stores, load, directory, cluster) as system:
        if options.is_storm_test:
            schedule.run_reconnect_storms(system)
        else:
            inject_faults(system, faults, options.seed, options.duration_s)
    report = build_report(load_history(directory / "history"))
    return {"seed": options.seed, "replica_count": options.replica_count, **report, "skipped_faults": skipped_faults}
