"""A fault run: stores under load, rounds of faults, and a history."""

import contextlib
import os
import time
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec

from fedbandit.admin.client import AdminClient
from fedbandit.admin.gateways import write_local_gateways
from fedbandit.admin.session import AdminSession
from fedbandit.aggregator.deployment import create_aggregator_deployment
from tests.faults import caps, chain, events, sandbox, schedule
from tests.faults.agent_store import start_agent_store
from tests.faults.aggregator_faults import AGGREGATOR_FAULTS
from tests.faults.cluster import Cluster, Server
from tests.faults.fault import Fault, Requirement, System
from tests.faults.fleet import Fleet
from tests.faults.gateway_faults import GATEWAY_FAULTS
from tests.faults.history import load_history
from tests.faults.operator_faults import OPERATOR_FAULTS, create_backup, record_state
from tests.faults.planted_bugs import PLANTED_BUGS
from tests.faults.probes import BatchProbes, ViewProbes
from tests.faults.replica_faults import REPLICA_FAULTS
from tests.faults.report import build_report
from tests.faults.store_faults import STORE_FAULTS
from tests.faults.store_process import Load
from tests.faults.syscalls import can_inject_into_syscalls
from tests.faults.terminal_faults import RECALL_FAULTS, TERMINAL_FAULTS
from tests.faults.waiting import wait_until

FAULTS = {
    fault.name: fault
    for fault in (
        *REPLICA_FAULTS,
        *STORE_FAULTS,
        *AGGREGATOR_FAULTS,
        *OPERATOR_FAULTS,
        *GATEWAY_FAULTS,
        *TERMINAL_FAULTS,
        *RECALL_FAULTS,
    )
}
LOAD_FAULT_NAMES = [
    name
    for name, fault in FAULTS.items()
    if fault.requirements.isdisjoint(
        {Requirement.STATE_LOSS, Requirement.TERMINALS, Requirement.GATEWAYS, Requirement.LONG_RUN}
    )
]
"""The faults that keep the stores' state directories, for a run whose replicas the harness does not control."""
START_TIMEOUT_S = 120.0
WARM_UP_INCREMENT_COUNT = 100


@dataclass(frozen=True, kw_only=True)
class RunOptions:
    seed: int = 0
    duration_s: float = 120.0
    replica_count: int = 3
    store_count: int = 24
    worker_count: int = 1
    gateway_count: int = 0
    max_round_size: int = 4
    privacy_mode: str = "local"
    has_restores: bool = False
    has_caps: bool = False
    fault_names: Collection[str] = ()
    """Empty for all faults."""
    planted_bug: str | None = None
    is_storm_test: bool = False
    clock_scale: float = chain.DEFAULT_CLOCK_SCALE
    checkpoint_row_count: int = 0
    """0 for the product's interval, which no run reaches. A short one tests deletions, but shortens each replay."""


def select_faults(system: System, options: RunOptions) -> tuple[list[Fault], dict[str, list[str]]]:
    """Return the faults that this run can inject, and the names of the others by the requirement that they lack."""
    cluster = system.cluster
    is_met = {
        Requirement.AGGREGATOR: system.aggregator_probes is not None,
        Requirement.RESTORES: options.has_restores,
        Requirement.STATE_LOSS: cluster is not None,
        Requirement.REPLICAS: cluster is not None,
        Requirement.PEERS: cluster is not None and len(cluster.replicas) > 1,
        Requirement.SINGLE_REPLICA: cluster is not None and len(cluster.replicas) == 1,
        Requirement.NAMESPACES: cluster is not None and cluster.network is not None,
        Requirement.STRACE: can_inject_into_syscalls(),
        Requirement.GATEWAYS: system.gateways is not None,
        Requirement.LONG_RUN: options.duration_s >= RunOptions.duration_s or bool(options.fault_names),
        Requirement.TERMINALS: system.agent_store is not None,
    }
    faults, skipped_names = [], {}
    for fault in (FAULTS[name] for name in options.fault_names or FAULTS):
        if unmet := [each for each in is_met if each in fault.requirements and not is_met[each]]:
            skipped_names.setdefault(unmet[0].value, []).append(fault.name)
        else:
            faults.append(fault)
    return faults, skipped_names


@contextlib.contextmanager
def start_stores(
    deployment_directory: Path,
    stores: Sequence[events.StoreEnrolled],
    load: Load,
    state_directory: Path,
    history_directory: Path,
    gateway_urls: tuple[str, ...] = (),
) -> Iterator[System]:
    """Run `stores` against a running deployment. They continue from any state in `state_directory`.

    With `gateway_urls`, every fourth store has the replicas' URLs and learns these. The others have only these.
    """
    os.environ["no_proxy"] = "*"  # The client honours HTTPS_PROXY for every host except loopback.
    history_directory.mkdir(parents=True, exist_ok=True)
    writer = events.EventWriter(history_directory, time.time())
    clock = load.clock
    interval_s = chain.get_upload_interval_s(clock)
    writer.write(events.RunStarted(time.time(), clock.scale, clock.origin_s, interval_s, load.must_survive_power_loss))
    for store in stores:
        writer.write(store)
    configs = [chain.load_store_config(deployment_directory, store) for store in stores]
    probe_config = msgspec.structs.replace(configs[0], replica_urls=configs[0].replica_urls + gateway_urls)
    configs = [
        msgspec.structs.replace(config, replica_urls=gateway_urls) if gateway_urls and index % 4 != 3 else config
        for index, config in enumerate(configs)
    ]
    with ViewProbes(probe_config, history_directory) as probes:
        if problem := schedule.wait_for_replicas([probes], time.time()):
            raise RuntimeError(f"the replicas did not start: {problem}")
        if not (state_directory / "0").exists():  # For stores that continue, it would undo the recorded changes.
            chain.lower_coordinator_limits(deployment_directory, stores)
        with Fleet(configs, load, state_directory, history_directory) as fleet:
            if not wait_until(lambda: fleet.controls["view_epoch"].all(), START_TIMEOUT_S):
                raise RuntimeError(f"not every store received a view within {START_TIMEOUT_S} s")
            epochs = [int(fleet.controls["view_epoch"].max())]
            with _probe_aggregator(
                System(fleet, probes, writer, stores, deployment_directory, epochs), history_directory
            ) as system:
                yield system


@contextlib.contextmanager
def _probe_aggregator(system: System, history_directory: Path) -> Iterator[System]:
    connection = chain.load_coordinator_config(system.deployment_directory).aggregator
    if connection is None:
        yield system
        return
    private_key = (system.deployment_directory / chain.AGGREGATOR_KEY_FILE_NAME).read_bytes()
    system.writer.write(events.AggregatorStarted(time.time(), connection.memo_key, private_key))
    with BatchProbes(connection.link, history_directory) as probes:
        yield replace(system, aggregator_probes=probes)
        system.fleet.close()
        system.probes.close()
        schedule.wait_for_replicas([probes], time.time())  # Read the batches that the last views include.


def inject_faults(system: System, options: RunOptions) -> dict[str, list[str]]:
    """Run rounds until the duration has passed or the system does not recover. Return the skipped faults."""
    faults, skipped_names = select_faults(system, options)
    if options.has_restores:
        create_backup(system)
    if options.planted_bug:
        schedule.wait_for_acknowledgements(system, WARM_UP_INCREMENT_COUNT)
    end_s = time.time() + options.duration_s
    for fault_round in schedule.draw_rounds(faults, options.seed, options.max_round_size) if faults else []:
        if options.has_caps:
            caps.raise_print_caps(system)
        has_recall = any(fault in RECALL_FAULTS for fault in fault_round.faults)
        if has_recall:
            system.agent_store.prepare_recall()
        if options.planted_bug:  # A broken product need not recover.
            schedule.inject_round(system, fault_round)
        elif not schedule.run_round(system, fault_round):
            break
        if has_recall:
            system.agent_store.wait_for_recall(any(Requirement.REPLICAS in f.requirements for f in fault_round.faults))
        record_state(system, is_required=not options.planted_bug)
        if time.time() > end_s:
            if not options.planted_bug:
                schedule.settle_stores(system)
                record_state(system)
            if options.has_caps and (not options.planted_bug or PLANTED_BUGS[options.planted_bug].exhausts_cap):
                caps.exhaust_print_cap(system)
            break
    return skipped_names


@contextlib.contextmanager
def start_system(options: RunOptions, directory: Path) -> Iterator[System]:
    """Run replicas, stores and, under distributed privacy, an aggregator on this machine."""
    clock = chain.create_clock(options.clock_scale)

    def plan_cluster(network_index: int):
        network = sandbox.Network(network_index, options.replica_count) if sandbox.is_in_sandbox() else None
        hosts = network.hosts if network else ["127.0.0.1"]
        # Blocks of 2 mix with single requests.
        block_size = PLANTED_BUGS[options.planted_bug].min_block_size if options.planted_bug else 1 + options.seed % 2
        cluster_size = options.replica_count, hosts, options.worker_count
        return network, chain.create_cluster_options(clock, *cluster_size, min_block_size=block_size)

    with contextlib.ExitStack() as stack:
        parts, aggregator, settings = {}, None, [options.planted_bug or "", str(options.checkpoint_row_count)]
        if options.privacy_mode == "distributed":
            network, cluster_options = plan_cluster(1)
            aggregator = create_aggregator_deployment(directory / "aggregator", cluster_options)
            cluster = Cluster(aggregator.replica_config_paths, network, [*settings, "aggregator", "serve"])
            parts["aggregator"] = stack.enter_context(cluster)
        network, cluster_options = plan_cluster(0)
        deployment_directory = directory / "deployment"
        deployment = chain.create_chain(deployment_directory, options.store_count, cluster_options, aggregator)
        gateway_network = network and sandbox.Network(2, options.gateway_count)
        hosts = gateway_network.hosts if gateway_network else ["127.0.0.1"] * options.gateway_count
        changes = write_local_gateways(deployment.admin_config_path, hosts, options.worker_count)
        parts["cluster"] = stack.enter_context(Cluster(deployment.replica_config_paths, network, [*settings, "serve"]))
        for change in changes.values():
            session = AdminSession(deployment.admin_config_path)
            session.client = AdminClient(session.client.config, START_TIMEOUT_S)
            session.apply_change(change)
        if changes:
            parts["gateways"] = stack.enter_context(
                Cluster(list(changes), gateway_network, ["", "0", "gateway"], Server)
            )
        stores, gateway_urls = chain.create_stores(options.store_count), tuple(x.gateway.url for x in changes.values())
        load = (Load.for_storms if options.is_storm_test else Load)(clock, planted_bug=options.planted_bug)
        directories = (directory / "stores", directory / "history")
        system = replace(
            stack.enter_context(start_stores(deployment_directory, stores, load, *directories, gateway_urls)), **parts
        )
        has_terminals = any(
            Requirement.TERMINALS in FAULTS[name].requirements for name in options.fault_names or FAULTS
        )
        if has_terminals and not options.is_storm_test:
            system = stack.enter_context(start_agent_store(system, directory / "agent"))
        yield system


def run_locally(options: RunOptions, directory: Path) -> dict:
    """Return the report of a run whose files are under `directory`."""
    skipped_names = {}
    with start_system(options, directory) as system:
        if options.is_storm_test:
            schedule.run_reconnect_storms(system)
            record_state(system)
        else:
            skipped_names = inject_faults(system, options)
    report = build_report(load_history(directory / "history"))
    return {"seed": options.seed, "replica_count": options.replica_count, **report, "skipped_faults": skipped_names}
