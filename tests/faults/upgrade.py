"""python -m tests.faults.upgrade: upgrades the replicas and then the stores from release 0.3.0, under load.

The release's own harness runs the stores until they are killed for their upgrade. Every checker reads the history of
both harnesses. As in the changelog's steps, an aggregator is upgraded first, and the operator with the replicas.
"""

import bisect
import contextlib
import fcntl
import logging
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import click

from fedbandit.server.deployment import find_replica_configs
from tests.faults import chain, events, sandbox
from tests.faults.cluster import REPOSITORY_DIRECTORY
from tests.faults.fault import System
from tests.faults.history import History, list_event_files
from tests.faults.operator_faults import record_state
from tests.faults.report import build_report, publish_report
from tests.faults.run import FAULTS, LOAD_FAULT_NAMES, RunOptions, inject_faults, start_stores
from tests.faults.schedule import RECOVERY_TIMEOUT_S
from tests.faults.store_process import Load
from tests.faults.waiting import wait_until

LOAD_DURATION_S = 86_400
LOAD_PROGRAM = """
import fcntl, os
from tests.faults import operator_faults
from tests.faults.remote.__main__ import main

def change_until_upgrade(*arguments, change=operator_faults.{function_name}):
    with open(os.environ["OPERATOR_LOCK_PATH"]) as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        return not file.read() and change(*arguments)

operator_faults.{function_name} = change_until_upgrade
main()
"""
"""The release's operator makes its changes with that function, until the lock file has content."""


def read_history(*directories: Path) -> History:
    return History(events.read_events(path) for path in list_event_files(*directories))


def start_python(checkout: Path, *arguments, **options) -> subprocess.Popen:
    environment = os.environ | {"PYTHONPATH": str(checkout / "src")}
    return subprocess.Popen([sys.executable, *map(str, arguments)], cwd=checkout, env=environment, **options)


@contextlib.contextmanager
def run_replicas(checkout: Path, deployment_directory: Path, *command: str) -> Iterator[None]:
    paths = find_replica_configs(deployment_directory)
    with (deployment_directory / "serve.log").open("ab") as log:
        processes = [start_python(checkout, "-m", "fedbandit", *command, "serve", path, stderr=log) for path in paths]
    try:
        yield
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()


def stop_released_operator(lock_path: Path) -> None:
    with lock_path.open("a") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write("upgraded")


def kill_load(process: subprocess.Popen) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def wait_for_uploads(history_directory: Path, is_distributed: bool) -> None:
    """So that each phase has increments on a slow machine too."""
    start_s = time.time()

    def has_uploads() -> bool:
        time.sleep(1)
        history = read_history(history_directory)
        return count_phase_increments(history, is_distributed, [start_s])[1] > 0

    wait_until(has_uploads, RECOVERY_TIMEOUT_S)


def change_offers(deployment_directory: Path, history_directory: Path, seed: int, duration_s: float) -> None:
    """Run the upgraded operator against the release's stores."""
    writer = events.EventWriter(history_directory, time.time())
    system = System(None, None, writer, (), deployment_directory, [])
    random_source, end_s = random.Random(seed), time.time() + duration_s
    record_state(system)
    while time.time() < end_s:
        with FAULTS["change_catalogue"].inject(system, random_source):
            time.sleep(1)


def count_phase_increments(history: History, is_distributed: bool, upgrade_times_s: list[float]) -> list[int]:
    """Return the number of first acknowledgements before, between and after `upgrade_times_s`."""
    phases = Counter(
        bisect.bisect(upgrade_times_s, sealed.acknowledged_uploads[0].received_s)
        for sealed in history.increments.values()
        if sealed.acknowledged_uploads and bool(sealed.increment.envelope) == is_distributed
    )
    return [phases[index] for index in range(len(upgrade_times_s) + 1)]


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("release_checkout", type=click.Path(exists=True, resolve_path=True, path_type=Path))
@click.option("--stores", "store_count", default=33)
@click.option("--seed", default=0, help="Determines the store and link faults.")
@click.option(
    "--duration",
    "duration_s",
    default=30.0,
    help="Seconds before, between and after the upgrades of coordinator and stores.",
)
@click.option("--privacy", "privacy_mode", type=click.Choice(["local", "distributed"]), default="local")
def main(release_checkout: Path, store_count: int, seed: int, duration_s: float, privacy_mode: str) -> None:
    sandbox.enter_sandbox()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    directory = Path(tempfile.mkdtemp(prefix="fedbandit-upgrade-"))
    logging.info("files in %s", directory)
    deployment, state, old_history, new_history = (directory / name for name in ("chain", "state", "before", "after"))
    lock_path = directory / "operator.lock"
    lock_path.touch()
    os.environ["OPERATOR_LOCK_PATH"] = str(lock_path)
    harness = (release_checkout, "-c", LOAD_PROGRAM.format(function_name="change_offer"))
    is_distributed = privacy_mode == "distributed"
    hosts = [*["--host", "127.0.0.1"] * 3, *["--aggregator-host", "127.0.0.1"] * 3 * is_distributed]
    start_python(*harness, "init", deployment, "--stores", store_count, *hosts).wait()

    def run_aggregator(checkout: Path):
        if not is_distributed:
            return contextlib.nullcontext()
        return run_replicas(checkout, Path(f"{deployment}-aggregator"), "aggregator")

    with contextlib.ExitStack() as stack:
        with run_replicas(release_checkout, deployment):
            with run_aggregator(release_checkout):
                options = ("--stores", store_count, "--seed", seed, "--duration", LOAD_DURATION_S)
                old_load = start_python(*harness, "load", deployment, state, old_history, *options, process_group=0)
                stack.callback(kill_load, old_load)
                wait_for_uploads(old_history, is_distributed)
                time.sleep(duration_s / 2)
            aggregator_upgrade_s = time.time()
            stack.enter_context(run_aggregator(REPOSITORY_DIRECTORY))
            time.sleep(duration_s / 2)
            wait_for_uploads(old_history, is_distributed)
            stop_released_operator(lock_path)
        upgrade_s = time.time()
        stack.enter_context(run_replicas(REPOSITORY_DIRECTORY, deployment))
        change_offers(deployment, old_history, seed, duration_s)
        wait_for_uploads(old_history, is_distributed)
        if old_load.poll() is not None:
            raise click.ClickException(f"the release's load ended early, with exit code {old_load.returncode}")
        kill_load(old_load)
        stores = list(read_history(old_history).stores.values())
        new_history.mkdir()
        shutil.copy(old_history / "controls", new_history)  # The plan IDs continue.
        load = Load(chain.load_coordinator_config(deployment).clock, must_survive_power_loss=True)
        store_upgrade_s = time.time()
        with start_stores(deployment, stores, load, state, new_history) as system:
            inject_faults(system, RunOptions(seed=seed + 1, duration_s=duration_s, fault_names=LOAD_FAULT_NAMES))
    history = read_history(old_history, new_history)
    counts = count_phase_increments(history, is_distributed, [aggregator_upgrade_s, upgrade_s, store_upgrade_s])
    print(f"{privacy_mode} increments in each phase: {counts}")
    sys.exit(publish_report(build_report(history), None) or not all(counts))


if __name__ == "__main__":
    main()
