"""One SIGTERM stops a command, whenever it arrives."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from types import SimpleNamespace

import pytest
from aetcd import rpc

from fedbandit.coordinator.estimates import publisher
from fedbandit.replication.etcd import integrity
from fedbandit.server.local_cluster import LocalCluster
from fedbandit.simulation.fleet.launcher import STORE_ENVIRONMENT
from tests.coordinator.live import create_test_deployment
from tests.coordinator.test_publisher import Leader, fail_estimator
from tests.waiting import TIMEOUT_S, wait_until

SIGNAL_IN_FINALIZER = """
import pkgutil, signal, sys, time
from fedbandit.cli.main import main

class Finalized:
    def __init__(self, finalize):
        self.finalize = finalize

    def __del__(self):
        self.finalize()

def wait_for_interrupt():
    while True:
        time.sleep(0.1)

def receive_signal(*arguments):
    Finalized(lambda: signal.raise_signal(signal.SIGTERM))
    Finalized(lambda: time.sleep(1))  # The repeated interrupt can arrive just before this finalizer.
    wait_for_interrupt()

setattr(pkgutil.resolve_name(sys.argv[1]), sys.argv[2], receive_signal)
main(sys.argv[3:])
"""


@pytest.mark.parametrize(
    ("owner_name", "function_name", "command", "exit_code"),
    [
        ("cluster:LocalCluster", "wait_until_ready", "cluster up .", 0),
        ("agent", "AgentServer", "agent stores/store-0/store.toml", 0),
        ("fleet", "connect_channel", "fleet 127.0.0.1 1 --join-token unused", 128 + signal.SIGTERM),
    ],
)
def test_signal_in_a_finalizer_stops_the_command(tmp_path, owner_name, function_name, command, exit_code):
    deployment = create_test_deployment(tmp_path / "chain", store_count=1)
    arguments = [f"fedbandit.cli.commands.{owner_name}", function_name, *command.split()]
    process = subprocess.run(
        [sys.executable, "-c", SIGNAL_IN_FINALIZER, *arguments],
        cwd=deployment.directory,
        env=os.environ | STORE_ENVIRONMENT,
        timeout=TIMEOUT_S,
    )
    assert process.returncode == exit_code


async def check_cancellation(coroutine, iteration_count):
    """Cancel `coroutine` once, after `iteration_count` iterations of the event loop."""
    task = asyncio.create_task(coroutine)
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    task.cancel()
    for _ in range(100):
        await asyncio.sleep(0)
    is_cancelled = task.cancelled()
    while task.cancel():
        await asyncio.sleep(0)
    assert is_cancelled, f"a cancellation after {iteration_count} iterations was lost"


def test_exit_of_the_estimator_drops_no_cancellation(monkeypatch):
    fail_estimator(monkeypatch)
    for iteration_count in range(30):
        asyncio.run(check_cancellation(publisher.publish_estimates(Leader(), False), iteration_count))


def test_verification_drops_no_cancellation():
    async def read_response():
        await asyncio.sleep(0)
        return rpc.WatchResponse()

    watch = SimpleNamespace(read=read_response, close=lambda: None)
    client = SimpleNamespace(watch=lambda *_: watch, timeout_s=TIMEOUT_S)
    for iteration_count in range(30):
        asyncio.run(check_cancellation(integrity._read_retained_history(client, 1), iteration_count))


def test_replica_exits_while_a_read_of_its_settings_hangs(tmp_path):
    def open_fifo():
        with contextlib.suppress(OSError):  # It has no reader yet.
            return os.open(settings_path, os.O_WRONLY | os.O_NONBLOCK)

    (config_path,) = create_test_deployment(tmp_path / "chain", store_count=1).replica_config_paths
    os.mkfifo(settings_path := config_path.with_name("settings.backup"))
    with contextlib.closing(LocalCluster([config_path])) as cluster:
        cluster.start_replica(0)
        with open(wait_until(open_fifo), "wb"):
            os.kill(cluster.get_pid(0), signal.SIGTERM)
            assert wait_until(cluster.list_exited_replicas) == [0]
