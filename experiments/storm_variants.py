"""The storm benchmark against designs that the coordinator does not use (journal/design/storm-throughput.md).

python -m experiments.storm_variants [--state-per-worker] [--round-interval S] [--read-duration S]
    [--election-timeout S] [OPTIONS]

With --state-per-worker, each ingress worker has its own state machine, group commit and etcd connection, and answers
without the hop to the core. The core keeps the supervisor and the estimator. A single replica has no etcd, so this
needs at least three.

With --read-duration 0.02, a whole round, the workers' callback threads never sleep between batches.
"""

import asyncio
import contextlib
import functools
import os
import socket
import sys
from pathlib import Path

import click
import msgspec
from msgspec.structs import replace

from benchmarks.storm import targets
from benchmarks.storm.__main__ import main as run_storm
from fedbandit.coordinator.replica import create_coordinator
from fedbandit.coordinator.serving import block_link
from fedbandit.coordinator.serving.store_api import PARSERS, StoreRequest
from fedbandit.replication import group_commit
from fedbandit.replication.data_directory import DataDirectory
from fedbandit.replication.etcd import store
from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.etcd.process import SOCKET_NAME
from fedbandit.replication.log import LogStatus, LogUnavailableError
from fedbandit.server import https, ingress
from fedbandit.server.config import load_replica_config
from fedbandit.server.core import run_replica
from fedbandit.server.local_cluster import LocalCluster

MODULE_NAME = "experiments.storm_variants"
VARIANT_VARIABLE = "STORM_VARIANT"
CONFIG_VARIABLE = "STORM_REPLICA_CONFIG"


class Variant(msgspec.Struct):
    has_state_per_worker: bool
    round_interval_s: float
    read_duration_s: float


def load_variant() -> Variant:
    variant = msgspec.json.decode(os.environ[VARIANT_VARIABLE], type=Variant)
    group_commit.ROUND_INTERVAL_S = https.ROUND_INTERVAL_S = variant.round_interval_s
    block_link.ROUND_INTERVAL_S = variant.round_interval_s
    https.READ_DURATION_S = variant.read_duration_s
    return variant


class WorkerLog:
    """The log of the replica's etcd member, for a process that does not supervise it."""

    def __init__(self, socket_path: Path) -> None:
        self._client = EtcdClient(str(socket_path), timeout_s=2.0)

    async def append(self, record: bytes) -> int:
        return await store.append_record(self._client, record)

    def propose(self, record: bytes) -> bool:
        return False

    async def read_commit_position(self) -> int:
        return await store.read_commit_position(self._client)

    async def follow(self):
        cursor = store.Cursor()
        while True:
            with contextlib.suppress(LogUnavailableError, store.DamagedDataError):  # No genesis yet.
                async for item in store.follow(self._client, cursor):
                    yield item
            await asyncio.sleep(0.05)

    def get_status(self) -> LogStatus:
        return LogStatus(is_available=True, is_leader=False, detail="")


class StatefulCoreLink(ingress.LocalCoreLink):
    def __init__(self, coordinator) -> None:
        super().__init__(os.getppid())
        self._coordinator = coordinator

    def forward(self, request, respond) -> None:
        if isinstance(request, StoreRequest):
            self._coordinator.handle_request(request, functools.partial(asyncio.get_running_loop().call_soon, respond))
        else:
            super().forward(request, respond)


async def run_worker(connection: socket.socket, settings: ingress.IngressSettings) -> None:
    if not load_variant().has_state_per_worker:
        return await ingress.run_worker(connection, settings)
    config = load_replica_config(Path(os.environ[CONFIG_VARIABLE]))
    socket_directory = DataDirectory(Path(config.replication.data_directory)).socket_directory
    coordinator = create_coordinator(config, WorkerLog(socket_directory / SOCKET_NAME))
    coordinator.group_commit._replica_name += f"/{os.getpid()}"
    core = StatefulCoreLink(coordinator)
    await core.channel.connect(connection)
    worker = ingress.Ingress(PARSERS, core, worker_count=1)
    server, heartbeats = worker.serve(settings.listener), worker.send_heartbeats(core.channel)
    await asyncio.gather(coordinator.group_commit.run(), coordinator.run(), server, heartbeats)


def serve_replica() -> None:
    load_variant()
    os.environ[CONFIG_VARIABLE] = sys.argv[1]
    ingress.WORKER_NAME = f"{MODULE_NAME}:run_worker"
    run_replica(Path(sys.argv[1]), create_coordinator)


@click.command(context_settings={"ignore_unknown_options": True, "show_default": True})
@click.option("--state-per-worker", "has_state_per_worker", is_flag=True)
@click.option("--round-interval", "round_interval_s", default=group_commit.ROUND_INTERVAL_S)
@click.option("--read-duration", "read_duration_s", default=https.READ_DURATION_S)
@click.option("--election-timeout", "election_timeout_s", type=float)
@click.argument("storm_arguments", nargs=-1, type=click.UNPROCESSED)
def main(election_timeout_s, storm_arguments, **options) -> None:
    @contextlib.contextmanager
    def start_variant(chain, cpu_sets):
        for path in chain.replica_config_paths if election_timeout_s else ():
            config = load_replica_config(path)
            replication = replace(config.replication, election_timeout_s=election_timeout_s)
            path.write_bytes(msgspec.toml.encode(replace(config, replication=replication)))
        command = [sys.executable, "-c", f"from {MODULE_NAME} import serve_replica; serve_replica()"]
        with LocalCluster(chain.replica_config_paths, command, cpu_sets) as cluster:
            yield targets.Target(lambda: targets.read_coordinator_totals(chain.admin_config), cluster)

    os.environ[VARIANT_VARIABLE] = msgspec.json.encode(Variant(**options)).decode()
    os.environ["PYTHONPATH"] = os.pathsep.join(sys.path)
    targets.TARGETS["fedbandit"] = start_variant
    run_storm(storm_arguments)


if __name__ == "__main__":
    main()
