"""python -m tests.faults.rolling_upgrade: rolls a cluster of release 0.4.0 forward, back and forward, and finalizes it.

It has three replicas, an aggregator, two gateways and a print cap. Half of its stores run the release until the end,
and then continue with this code. The operator runs the release until the finalization. Every checker reads the history.
Before each restart of a replica, both releases replay its log, and must reach the same state.
"""

import asyncio
import bisect
import contextlib
import logging
import os
import pickle
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import click
import msgspec

from fedbandit.admin.client import AdminClient
from fedbandit.admin.enrolment import ADMIN_FILE_NAME
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.version import VERSION
from fedbandit.replication.lifecycle import read_log_offline
from fedbandit.replication.state_machine import FORMAT_VERSION
from fedbandit.server.config import load_replica_config
from fedbandit.server.deployment import find_replica_configs
from fedbandit.server.gateway.config import find_gateway_configs, load_gateway_config
from tests.compatibility.state_description import remove_new_fields
from tests.faults import chain, events, sandbox
from tests.faults.cluster import REPOSITORY_DIRECTORY
from tests.faults.fault import System
from tests.faults.history import History
from tests.faults.operator_faults import record_state
from tests.faults.report import build_report, publish_report
from tests.faults.run import LOAD_FAULT_NAMES, RunOptions, inject_faults, start_stores
from tests.faults.schedule import RECOVERY_TIMEOUT_S
from tests.faults.store_process import Load
from tests.faults.upgrade import (
    LOAD_DURATION_S,
    LOAD_PROGRAM,
    kill_load,
    read_history,
    start_python,
    stop_released_operator,
)
from tests.faults.waiting import wait_until

logger = logging.getLogger(__name__)

PRINTS_PER_STORE_AND_PHASE = 200
STOP_TIMEOUT_S = 30.0
RELEASED_COMMANDS = ("offers list", "offers caps", "offers rank", "stores list", "changes list", "users list")
_RELEASED_LOAD_PROGRAM = (
    "from tests.faults import run; run.record_state = lambda *_, **__: None\n"
    + LOAD_PROGRAM.format(function_name="_apply_change")
)
"""The release cannot decode the state of a finalized cluster."""
_GATEWAY_PROGRAM = """
import pathlib, sys
from fedbandit.admin.client import AdminClient
from fedbandit.admin.gateways import write_local_gateways
from fedbandit.admin.session import AdminSession
path = pathlib.Path(sys.argv[1])
session = AdminSession(path)
session.client = AdminClient(session.client.config, 120)
for change in write_local_gateways(path, ["127.0.0.1"] * 2, worker_count=1).values():
    session.apply_change(change)
"""
_REPLAY_PROGRAM = """
import pickle, sys
from fedbandit.coordinator.state.evidence import view_rows
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.codec import encode_message
from fedbandit.replication.state_machine import ReplicatedState
from tests.compatibility.state_description import describe_state
snapshot, *entries = pickle.load(sys.stdin.buffer)
replicated = ReplicatedState(CoordinatorMachine())
replicated.restore_snapshot(snapshot)
for entry in entries:
    replicated.apply_entry(entry)
sys.stdout.buffer.write(encode_message(describe_state(replicated.machine.state, view_rows)))
"""


class Server:
    def __init__(self, config_path: Path, *command: str) -> None:
        self.config_path, self.command = config_path, command
        self._process: subprocess.Popen | None = None

    def start(self, checkout: Path) -> None:
        with self.config_path.with_name("serve.log").open("ab") as log:
            self._process = start_python(checkout, "-m", "fedbandit", *self.command, self.config_path, stderr=log)

    def stop(self) -> None:
        if (exit_code := self._process.poll()) is not None:
            raise click.ClickException(f"{self.config_path} has exited by itself, with code {exit_code}")
        self._process.terminate()
        self._process.wait(STOP_TIMEOUT_S)

    def kill(self) -> None:
        self._process.kill()


def run_python(checkout: Path, *arguments, content: bytes = b"") -> bytes:
    process = start_python(checkout, *arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    output, _ = process.communicate(content)
    if process.returncode:
        raise click.ClickException(
            f"{arguments} in {checkout} exited with code {process.returncode}: {output.decode()}"
        )
    return output


def compare_replays(release_checkout: Path, config_path: Path) -> None:
    content = pickle.dumps(asyncio.run(read_log_offline(load_replica_config(config_path).replication)))
    expected, actual = (
        msgspec.msgpack.decode(run_python(checkout, "-c", _REPLAY_PROGRAM, content=content))
        for checkout in (release_checkout, REPOSITORY_DIRECTORY)
    )
    actual = remove_new_fields(actual, expected)
    if names := [name for name in expected if actual.get(name) != expected[name]]:
        raise click.ClickException(f"the releases replay the log of {config_path} to different {names}")


def list_missing_work(history: History, gateway_urls: set[str], store_ids: set[str], start_s: float) -> list[str]:
    """Return what these stores have not done since `start_s`."""
    uploads = [
        each.acknowledged_uploads[0]
        for each in history.increments.values()
        if each.acknowledged_uploads and each.increment.store_id in store_ids
    ]
    segments = {history.stores[each.store_id].segment for each in uploads if each.sent.time_s > start_s}
    exchanges = history.exchanges[bisect.bisect(history.exchanges, start_s, key=lambda each: each.sent.time_s) :]
    prints = history.get_events(events.CappedOfferPrinted)
    is_done = {
        "a local increment": chain.LOCAL_PRIVACY_SEGMENT in segments,
        "a masked increment": segments - {chain.LOCAL_PRIVACY_SEGMENT},
        "a capped print": any(each.time_s > start_s and each.store_id in store_ids for each in prints),
        "a reply from a gateway": any(
            each.version and each.header.store_id in store_ids and each.sent.replica_url in gateway_urls
            for each in exchanges
        ),
    }
    return [name for name in is_done if not is_done[name]]


class Upgrade:
    def __init__(self, release_checkout: Path, deployment: Path, servers: Sequence[Server], system: System) -> None:
        self._release_checkout, self._deployment, self._servers = release_checkout, deployment, servers
        self._system, self._print_cap = system, 0
        self._client = AdminClient(AdminClient.open(deployment / ADMIN_FILE_NAME).config, RECOVERY_TIMEOUT_S)

    def run_command(self, checkout: Path, *arguments: str) -> str:
        return run_python(checkout, "-m", "fedbandit", *arguments, "--config", self._deployment).decode()

    def roll_servers(self, checkout: Path, check_service: Callable[[], None]) -> None:
        """As docs/operations.md does. `check_service` runs with one, two and three replicas of `checkout`."""
        for server in self._servers:
            logger.info("restarting %s with %s", server.config_path.parent.name, checkout)
            server.stop()
            if server.command == ("serve",):
                compare_replays(self._release_checkout, server.config_path)
            server.start(checkout)
            if server.command[0] == "aggregator":
                self._wait_for_aggregator()
            else:
                self.run_command(self._release_checkout, "status", "--wait", "120")
            if server.command == ("serve",) or server is self._servers[-1]:
                check_service()
        for command in RELEASED_COMMANDS:
            self.run_command(self._release_checkout, *command.split())

    def raise_print_cap(self, store_count: int) -> None:
        self._print_cap += PRINTS_PER_STORE_AND_PHASE * store_count
        offer = Offer(chain.CAPPED_OFFER_ID, value=100, outcome_window_s=0.0, print_cap=self._print_cap)
        self._system.writer.write(events.CapRaised(time.time(), offer.offer_id, offer.print_cap))
        self._client.submit_change(UpsertOffers((offer,)))

    def finalize(self) -> None:
        if self._client.get_status().cluster_version == FORMAT_VERSION:
            raise click.ClickException(f"the cluster has version {FORMAT_VERSION} before its finalization")
        self.run_command(REPOSITORY_DIRECTORY, "upgrade", "finalize")
        if (version := self._client.get_status().cluster_version) != FORMAT_VERSION:
            raise click.ClickException(f"release {VERSION} has finalized the cluster to version {version}")

    def _wait_for_aggregator(self) -> None:
        probes, start_s = self._system.aggregator_probes, time.time()
        if not wait_until(lambda: not probes.find_silent_urls(start_s), RECOVERY_TIMEOUT_S):
            raise click.ClickException(f"the aggregator's {probes.find_silent_urls(start_s)} do not answer")


def start_servers(release_checkout: Path, deployment: Path, stack: contextlib.ExitStack) -> list[Server]:
    """Return them in the order of their upgrade."""

    def start_each(paths: Sequence[Path], *command: str) -> list[Server]:
        servers = [Server(path, *command) for path in paths]
        for server in servers:
            server.start(release_checkout)
            stack.callback(server.kill)
        return servers

    servers = start_each(find_replica_configs(Path(f"{deployment}-aggregator")), "aggregator", "serve")
    servers += start_each(find_replica_configs(deployment), "serve")
    run_python(release_checkout, "-c", _GATEWAY_PROGRAM, deployment / ADMIN_FILE_NAME)
    return servers + start_each(find_gateway_configs(deployment), "gateway")


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("release_checkout", type=click.Path(exists=True, resolve_path=True, path_type=Path))
@click.option("--stores", "store_count", default=11, help="Of each release.")
@click.option("--seed", default=0, help="Determines the store and link faults.")
@click.option("--duration", "duration_s", default=10.0, help="Seconds of faults after the stores' upgrade.")
def main(release_checkout: Path, store_count: int, seed: int, duration_s: float) -> None:
    sandbox.enter_sandbox()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    directory = Path(tempfile.mkdtemp(prefix="fedbandit-rolling-"))
    logger.info("files in %s", directory)
    deployment, lock_path = directory / "chain", directory / "operator.lock"
    histories = old_history, upgraded_history, new_history = [directory / each for each in ("old", "upgraded", "new")]
    lock_path.touch()
    os.environ["OPERATOR_LOCK_PATH"] = str(lock_path)
    harness = (release_checkout, "-c", _RELEASED_LOAD_PROGRAM)
    hosts = ["--host", "127.0.0.1", "--aggregator-host", "127.0.0.1"] * 3
    run_python(*harness, "init", deployment, "--stores", 2 * store_count, *hosts)
    stores = chain.create_stores(2 * store_count)
    old_stores, new_stores = stores[:store_count], stores[store_count:]
    load = Load(chain.load_coordinator_config(deployment).clock, must_survive_power_loss=True)
    with contextlib.ExitStack() as stack:
        servers = start_servers(release_checkout, deployment, stack)
        gateway_urls = {load_gateway_config(path).url for path in find_gateway_configs(deployment)}
        options = ("--stores", store_count, "--seed", seed, "--duration", LOAD_DURATION_S)
        old_state = directory / "old-state"
        old_load = start_python(*harness, "load", deployment, old_state, old_history, *options, process_group=0)
        stack.callback(kill_load, old_load)
        system = stack.enter_context(start_stores(deployment, new_stores, load, directory / "new-state", new_history))
        upgrade = Upgrade(release_checkout, deployment, servers, system)

        def check_service() -> None:
            start_s, missing = time.time(), {}
            upgrade.raise_print_cap(len(stores))

            def is_served() -> bool:
                time.sleep(1)
                for path, members in ((old_history, old_stores), (new_history, new_stores)):
                    store_ids = {store.store_id for store in members}
                    missing[path.name] = list_missing_work(read_history(path), gateway_urls, store_ids, start_s)
                return not any(missing.values())

            if not wait_until(is_served, RECOVERY_TIMEOUT_S) or old_load.poll() is not None:
                raise click.ClickException(f"the stores lack {missing}; the old load's exit code is {old_load.poll()}")
            record_state(system)

        check_service()
        for checkout in (REPOSITORY_DIRECTORY, release_checkout, REPOSITORY_DIRECTORY):
            upgrade.roll_servers(checkout, check_service)
        stop_released_operator(lock_path)
        upgrade.finalize()
        check_service()
        kill_load(old_load)
        upgraded_history.mkdir()
        shutil.copy(old_history / "controls", upgraded_history)  # The plan IDs continue.
        with start_stores(deployment, old_stores, load, old_state, upgraded_history) as upgraded_system:
            upgrade.raise_print_cap(len(stores))
            for each in (system, upgraded_system):
                inject_faults(each, RunOptions(seed=seed + 1, duration_s=duration_s, fault_names=LOAD_FAULT_NAMES))
    exit_code = publish_report(build_report(read_history(*histories)), None)
    if exit_code == 0:
        shutil.rmtree(directory)
    sys.exit(exit_code)


if __name__ == "__main__":
    main()
