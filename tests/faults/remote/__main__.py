"""python -m tests.faults.remote: the load and the checkers, for replicas that run on other machines.

Create a deployment with `init`, copy it to every machine and run `fedbandit serve` or `fedbandit aggregator serve` on
the replicas' hosts. Run `load` on other machines, and inject faults into the hosts by any means. Then collect the
histories and run `check`. The machines' clocks must agree to within a second.
"""

import csv
import logging
import math
import sys
from pathlib import Path

import click

from fedbandit.aggregator.deployment import create_aggregator_deployment
from fedbandit.server.deployment import PORTS_PER_REPLICA
from tests.faults import chain, events, schedule
from tests.faults.history import History, load_history
from tests.faults.report import build_report, publish_report
from tests.faults.run import LOAD_FAULT_NAMES, RunOptions, inject_faults, start_stores
from tests.faults.store_process import Load

DIRECTORY = click.Path(file_okay=False, path_type=Path)
FILE = click.Path(dir_okay=False, path_type=Path)


@click.group(help=__doc__, context_settings={"show_default": True})
def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")


@main.command("init")
@click.argument("deployment_directory", type=DIRECTORY)
@click.option("--host", "hosts", multiple=True, required=True, help="Once for each replica.")
@click.option("--aggregator-host", "aggregator_hosts", multiple=True, help="Likewise, for distributed privacy.")
@click.option("--stores", "store_count", default=48)
@click.option("--workers", "worker_count", default=1, help="Ingress processes per replica.")
@click.option("--base-port", default=7400)
@click.option("--clock-scale", default=chain.DEFAULT_CLOCK_SCALE)
def create_deployment(
    deployment_directory, hosts, aggregator_hosts, store_count, worker_count, base_port, clock_scale
) -> None:
    """Create a deployment with the offers, stores and clock that `load` expects.

    The aggregator's replicas are in the directory DEPLOYMENT_DIRECTORY-aggregator.
    """
    clock, aggregator = chain.create_clock(clock_scale), None
    if aggregator_hosts:
        port = base_port + PORTS_PER_REPLICA * len(hosts)
        options = chain.create_cluster_options(clock, len(aggregator_hosts), aggregator_hosts, worker_count, port)
        aggregator = create_aggregator_deployment(Path(f"{deployment_directory}-aggregator"), options)
    options = chain.create_cluster_options(clock, len(hosts), hosts, worker_count, base_port)
    chain.create_chain(deployment_directory, store_count, options, aggregator)


@main.command("load")
@click.argument("deployment_directory", type=DIRECTORY)
@click.argument("state_directory", type=DIRECTORY)
@click.argument("history_directory", type=DIRECTORY)
@click.option("--first-store", "first_index", default=0)
@click.option("--stores", "store_count", default=48)
@click.option("--seed", default=0, help="Determines the store and link faults.")
@click.option("--duration", "duration_s", default=300.0)
@click.option(
    "--fault",
    "fault_names",
    type=click.Choice(LOAD_FAULT_NAMES),
    metavar="NAME",
    multiple=True,
    default=LOAD_FAULT_NAMES,
    show_default=False,
    help="Only these.",
)
@click.option("--storm-at", "storm_times_s", type=float, multiple=True, help="Unix time. Replaces the steady load.")
def run_load(
    deployment_directory, state_directory, history_directory, first_index, store_count, storm_times_s, **options
):
    """Run stores against the deployment, with faults of their links and processes, and record their history.

    After a power loss of STATE_DIRECTORY's disk, run the same command again. HISTORY_DIRECTORY must lose no write.
    """
    stores = chain.create_stores(first_index + store_count)[first_index:]
    clock = chain.load_coordinator_config(deployment_directory).clock
    load = Load.for_storms(clock) if storm_times_s else Load(clock, must_survive_power_loss=True)
    with start_stores(deployment_directory, stores, load, state_directory, history_directory) as system:
        logging.info("%d stores are running", store_count)
        for storm_s in sorted(storm_times_s):
            schedule.run_storm(system, storm_s)
        if not storm_times_s:
            inject_faults(system, RunOptions(**options))


@main.command("check")
@click.argument("directories", type=DIRECTORY, nargs=-1, required=True)
@click.option("--faults", "faults_path", type=FILE, help="CSV rows of name, start and end of each fault, in Unix time.")
@click.option("--json", "json_path", type=FILE)
def check_histories(directories: list[Path], faults_path: Path | None, json_path: Path | None) -> None:
    """Check the histories under DIRECTORIES together. They must cover every store that has run."""
    history = load_history(*directories)
    for name, start_s, end_s in csv.reader(faults_path.read_text().splitlines() if faults_path else []):
        recovered_s = find_recovery_time_s(history, float(end_s))
        detail = "" if recovered_s else "not every replica answered again"
        history.add_harness_event(
            events.FaultsHealed(float(end_s), float(start_s), (name,), (name,), recovered_s, detail)
        )
    sys.exit(publish_report(build_report(history), json_path))


def find_recovery_time_s(history: History, healed_s: float) -> float | None:
    """Return when every replica had served a request that was sent after `healed_s`, if within the timeout.

    A store's own requests do not count, because its transport may hedge them to another replica.
    """
    exchanges = (exchange for exchange in history.exchanges if not exchange.header.lineage)
    answers = [(e.sent.replica_url, e.sent.time_s, e.received_s) for e in exchanges if e.version]
    answers += [(event.replica_url, event.start_s, event.time_s) for event in history.get_events(events.BatchAnswered)]
    times_s = dict.fromkeys((url for url, _, _ in answers), math.inf)
    times_s |= dict.fromkeys((exchange.sent.replica_url for exchange in history.exchanges), math.inf)
    for url, sent_s, received_s in answers:
        if healed_s < sent_s < healed_s + schedule.RECOVERY_TIMEOUT_S:
            times_s[url] = min(times_s[url], received_s)
    return None if math.inf in times_s.values() else max(times_s.values())


if __name__ == "__main__":
    main()
