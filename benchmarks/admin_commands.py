"""Times each operator command on a running cluster, and the longest wait that it causes for a store.

python -m benchmarks.admin_commands --stores 120000
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import click

from fedbandit.admin.client import AdminClient
from fedbandit.admin.deployment import DeploymentOptions, create_deployment
from fedbandit.cli.admin_options import CONFIG_VARIABLE
from fedbandit.cli.output import print_table
from fedbandit.client.http.transport import HttpsTransport
from fedbandit.coordinator.admin import schema
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.messages import VIEW_PATH, ViewRequest
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import KnownSections
from fedbandit.server.local_cluster import LocalCluster

OFFER_COUNT = 60
SEGMENT_COUNT = 8
ONLINE_COMMANDS = (
    "offers import offers.csv",
    "stores import stores.csv --dry-run",
    "stores import stores.csv",
    "stores import stores.csv",
    "stores write-configs",
    "stores list",
    "stores list --format csv",
    "stores rotate-token 0000001",
    "stores exclude 0000002",
    "offers pause offer-1",
    "offers rank",
    "status",
    "backup create chain.backup",
    "stores set-budget --max-increments 3000",
    "stores rotate-tokens",
)
RESTORE_COMMAND = "backup restore chain.backup chain/replica-1/replica.toml --changes chain/changes.sqlite"
INIT_COMMAND = "init other --stores stores.csv --offers offers.csv"


@contextlib.contextmanager
def measure_store_waits(config: StoreConfig) -> Iterator[list[float]]:
    """Download views without a pause from the replica that the commands use, and collect each request's duration."""
    durations_s: list[float] = []
    is_finished, transport = threading.Event(), HttpsTransport(config)
    body = encode_message(ViewRequest(config.store_id, KnownSections()))

    def download_views() -> None:
        while not is_finished.is_set():
            start_s = time.perf_counter()
            while transport.post(config.replica_urls[0], VIEW_PATH, body, 60, lambda: None)[0] != 200:
                time.sleep(0.01)
            durations_s.append(time.perf_counter() - start_s)

    thread = threading.Thread(target=download_views)
    thread.start()
    try:
        yield durations_s
    finally:
        is_finished.set()
        thread.join()
        transport.close()


def measure_duration_s(operation: Callable[[str], object], argument: str) -> float:
    start_s = time.perf_counter()
    operation(argument)
    return time.perf_counter() - start_s


def measure_commands(directory: Path, store_count: int, replica_count: int) -> Iterator[tuple[str, str, str | None]]:
    store_lines = (f"{index:07},segment-{index % SEGMENT_COUNT}\n" for index in range(store_count - 1))
    (directory / "stores.csv").write_text("store_id,segment\n" + "".join(store_lines))
    offer_lines = (f"offer-{index},Offer number {index},{index + 1}.50\n" for index in range(OFFER_COUNT))
    (directory / "offers.csv").write_text("offer_id,name,value\n" + "".join(offer_lines))
    options = DeploymentOptions(replica_count=replica_count, worker_count=1)
    deployment = create_deployment(directory / "chain", options, {"probe": "segment-0"})
    environment = os.environ | {CONFIG_VARIABLE: str(deployment.admin_config_path)}

    def run_command(arguments: str) -> None:
        command = [sys.executable, "-m", "fedbandit", *arguments.split()]
        subprocess.run(command, cwd=directory, env=environment, stdout=subprocess.DEVNULL, check=True)

    operations: list[tuple[Callable[[str], object], str]] = [(run_command, each) for each in ONLINE_COMMANDS]
    operations.append((AdminClient(deployment.admin_config).send_request, schema.DASHBOARD_PATH))
    with LocalCluster(deployment.replica_config_paths):
        for operation, argument in operations:
            with measure_store_waits(deployment.store_configs["probe"]) as waits_s:
                duration_s = measure_duration_s(operation, argument)
            yield argument, f"{duration_s:.2f}", f"{max(waits_s) * 1000:.0f}"
    yield "backup restore", f"{measure_duration_s(run_command, RESTORE_COMMAND):.2f}", None
    start_s = time.perf_counter()
    with LocalCluster(deployment.replica_config_paths):
        yield "start after the restore", f"{time.perf_counter() - start_s:.2f}", None
    yield "init", f"{measure_duration_s(run_command, INIT_COMMAND):.2f}", None


@click.command(context_settings={"show_default": True})
@click.option("--stores", "store_count", type=click.IntRange(4), default=12_000)
@click.option("--replicas", "replica_count", type=int, default=3)
def main(store_count: int, replica_count: int) -> None:
    """Time each operator command, Python's start included."""
    with tempfile.TemporaryDirectory() as directory:
        rows = measure_commands(Path(directory), store_count, replica_count)
        print_table(("command", "seconds", "longest store wait, ms"), rows)


if __name__ == "__main__":
    main()
