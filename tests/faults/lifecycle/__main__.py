"""python -m tests.faults.lifecycle"""

import contextlib
import json
import logging
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import click

from fedbandit.admin.health import probe_replicas
from fedbandit.aggregator.deployment import create_aggregator_deployment
from fedbandit.server.deployment import PORTS_PER_REPLICA, REPLICA_FILE_NAME, find_free_ports
from fedbandit.server.gateway.config import GATEWAY_FILE_NAME
from tests.admin.next_build import NextBuild
from tests.faults import chain, events, sandbox, schedule
from tests.faults.agent_store import start_agent_store
from tests.faults.cluster import REPOSITORY_DIRECTORY, Cluster, Server
from tests.faults.fault import System
from tests.faults.lifecycle.procedures import Host, Operator, ProcedureError
from tests.faults.lifecycle.steps import GATEWAY_NAMES, Lifecycle
from tests.faults.operator_faults import open_session, record_state
from tests.faults.report import publish_report
from tests.faults.run import FAULTS, RunOptions, start_stores
from tests.faults.store_process import Load

logger = logging.getLogger(__name__)

REPLICA_COUNT = 3
_NO_PLANTED_BUG = ("", "0")
_REPORT_PROGRAM = """
import json, pathlib, sys
from tests.faults.history import load_history
from tests.faults.report import build_report
json.dump(build_report(load_history(pathlib.Path(sys.argv[1]))), sys.stdout)
"""


def create_hosts(directory: Path, cluster: Cluster, name_pattern: str, names, file_name: str) -> list[Host]:
    addresses = cluster.network.hosts if cluster.network else ["127.0.0.1"] * len(names)
    first_port = find_free_ports(PORTS_PER_REPLICA * len(names))
    return [
        Host(name, address, first_port + PORTS_PER_REPLICA * index, directory / name / file_name, cluster)
        for index, (name, address) in enumerate(zip(map(name_pattern.format, names), addresses, strict=True))
    ]


@contextlib.contextmanager
def start_pilot(options: RunOptions, directory: Path) -> Iterator[tuple[System, list[Host]]]:
    """Run one replica and the stores. Also yield the hosts that the chain will have."""

    def create_network(index: int, host_count: int) -> sandbox.Network | None:
        return sandbox.Network(index, host_count) if sandbox.is_in_sandbox() else None

    clock, deployment_directory = chain.create_clock(options.clock_scale), directory / "deployment"
    with contextlib.ExitStack() as stack:
        parts, aggregator = {}, None
        if options.privacy_mode == "distributed":
            network = create_network(1, REPLICA_COUNT)
            addresses = network.hosts if network else ["127.0.0.1"]
            cluster_options = chain.create_cluster_options(clock, REPLICA_COUNT, addresses, 1)
            aggregator = create_aggregator_deployment(directory / "aggregator", cluster_options)
            arguments = [*_NO_PLANTED_BUG, "aggregator", "serve"]
            parts["aggregator"] = stack.enter_context(Cluster(aggregator.replica_config_paths, network, arguments))
        cluster = stack.enter_context(Cluster([], create_network(0, REPLICA_COUNT), [*_NO_PLANTED_BUG, "serve"]))
        gateway_network = create_network(2, options.gateway_count)
        gateways = stack.enter_context(Cluster([], gateway_network, [*_NO_PLANTED_BUG, "gateway"], Server))
        names = GATEWAY_NAMES[: options.gateway_count]
        pilot, *_ = hosts = [
            *create_hosts(directory, cluster, "coord{}.example.com", range(1, REPLICA_COUNT + 1), REPLICA_FILE_NAME),
            *create_hosts(directory, gateways, "gw-{}.example.com", names, GATEWAY_FILE_NAME),
        ]
        cluster_options = chain.create_cluster_options(clock, 1, [pilot.address], options.worker_count, pilot.port)
        deployment = chain.create_chain(deployment_directory, options.store_count, cluster_options, aggregator)
        shutil.copytree(source := deployment.replica_config_paths[0].parent, pilot.config_path.parent)
        shutil.rmtree(source / "data")
        pilot.server = cluster.add_server(pilot.config_path)
        stores, directories = chain.create_stores(options.store_count), (directory / "stores", directory / "history")
        system = stack.enter_context(start_stores(deployment_directory, stores, Load(clock), *directories))
        system = replace(system, cluster=cluster, gateways=gateways, **parts)
        if options.duration_s:
            system = stack.enter_context(start_agent_store(system, directory / "agent"))
        yield system, hosts


def count_serving_replicas(system: System) -> int:
    """Count those that serve as members of a cluster of `REPLICA_COUNT`."""
    statuses = [each.status for each in probe_replicas(open_session(system).client)]
    return sum(each is not None and each.replica_count == REPLICA_COUNT for each in statuses)


def run_lifecycle(options: RunOptions, directory: Path) -> dict:
    """Return the report of a run whose files are under `directory`."""
    next_build, step_names, replica_count = NextBuild(directory / "build"), [], None
    with start_pilot(options, directory) as (system, hosts):
        operator = Operator(system, hosts, find_free_ports(REPLICA_COUNT), next_build)
        lifecycle = Lifecycle(system, operator, next_build, options)
        try:
            for step in lifecycle.list_steps():
                lifecycle.inject_faults()
                logger.info("step: %s", step.__name__)
                step()
                record_state(system)
                step_names.append(step.__name__)
            lifecycle.inject_faults()
            schedule.settle_stores(system)
            record_state(system)
            replica_count = count_serving_replicas(system)
        except ProcedureError as error:
            system.writer.write(events.ProgressMissed(time.time(), str(error)))
    # Only the next release decodes the state of a finalized cluster.
    command = [*next_build.python_command, "-c", _REPORT_PROGRAM, directory / "history"]
    report = json.loads(subprocess.run(command, cwd=REPOSITORY_DIRECTORY, stdout=subprocess.PIPE, check=True).stdout)
    return {"seed": options.seed, **report, "final_replica_count": replica_count, "completed_steps": step_names}


@click.command(context_settings={"show_default": True})
@click.option("--seed", default=RunOptions.seed, help="Determines the faults, their targets and their durations.")
@click.option(
    "--duration", "duration_s", default=10.0, help="Seconds of faults between two steps. 0: only during steps."
)
@click.option("--stores", "store_count", type=click.IntRange(min=4), default=11)
@click.option("--gateways", "gateway_count", type=click.IntRange(1, len(GATEWAY_NAMES)), default=len(GATEWAY_NAMES))
@click.option("--privacy", "privacy_mode", type=click.Choice(["local", "distributed"]), default=RunOptions.privacy_mode)
@click.option("--restores", "has_restores", is_flag=True, help="Also restore old backups, until the finalization.")
@click.option("--fault", "fault_names", type=click.Choice(FAULTS), metavar="NAME", multiple=True, help="Between steps.")
@click.option("--directory", "parent_directory", type=click.Path(exists=True), help="For files. Default: TMPDIR.")
@click.option("--json", "json_path", type=click.Path(dir_okay=False, path_type=Path), help="Write the report here.")
def main(parent_directory: str | None, json_path: Path | None, **options) -> None:
    """Run the procedures of docs/operations.md on one chain under load and faults, and check each promise.

    A pilot on one replica grows to three, gains a public name and gateways, changes its addresses, loses a site, is
    upgraded, rolled back, upgraded and finalized, and drains a gateway. After a violation, the files are kept, and the
    exit code is 1.
    """
    sandbox.enter_sandbox()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    directory = Path(tempfile.mkdtemp(prefix="fedbandit-lifecycle-", dir=parent_directory)).absolute()
    logger.info("seed %d, files in %s", options["seed"], directory)
    exit_code = publish_report(run_lifecycle(RunOptions(has_caps=True, **options), directory), json_path)
    if exit_code == 0:
        shutil.rmtree(directory)
    sys.exit(exit_code)


if __name__ == "__main__":
    main()
