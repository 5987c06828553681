"""Real replica processes, on the embedded log and on etcd."""

import itertools
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from fedbandit.admin.client import AdminClient
from fedbandit.coordinator.admin.backup_file import decode_backup
from fedbandit.coordinator.admin.schema import BACKUP_PATH
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.learning.view.model import decode_model
from fedbandit.server.local_cluster import ClusterError, LocalCluster
from tests.coordinator.harness import seal_increment
from tests.coordinator.live import ReplicaClient, create_test_deployment
from tests.waiting import wait_for_processes, wait_until


@pytest.fixture(params=[1, 3], ids=["sqlite", "etcd"])
def deployment(request, tmp_path):
    return create_test_deployment(tmp_path, request.param, min_snapshot_interval_bytes=5_000)


@pytest.fixture
def cluster(deployment):
    with LocalCluster(deployment.replica_config_paths) as cluster:
        yield cluster


@pytest.fixture
def clients(deployment):
    return [ReplicaClient(deployment, index) for index in range(len(deployment.replica_config_paths))]


def count_increments(client):
    return sum(client.download(store_id).view.checksum.row_count for store_id in ("store-0", "store-1"))


def count_estimated_increments(deployment):
    state = decode_state(decode_backup(AdminClient(deployment.admin_config).send_request(BACKUP_PATH), Path())[1])
    return state.estimation_basis.merged_count


def find_children(pid, function_name):
    return [child for child in psutil.Process(pid).children() if function_name in " ".join(child.cmdline())]


def test_duplicates_at_every_replica_count_once_through_kills_and_restarts(deployment, cluster, clients):
    increments = [seal_increment(store_id, 1) for store_id in deployment.store_configs]
    with ThreadPoolExecutor(12) as executor:
        futures = [
            (sealed, executor.submit(client.exchange, sealed)) for sealed in increments for client in clients * 2
        ]
        futures[len(futures) // 4][1].result()
        leader = cluster.find_leader()
        cluster.kill_replica(leader)
        cluster.start_replica(leader)
        acknowledgements = {(sealed, future.result().acknowledgement) for sealed, future in futures}
    assert len(acknowledgements) == len(increments)

    for index in range(len(clients)):
        cluster.kill_replica(index)
    for index in range(len(clients)):
        cluster.start_replica(index)
    assert [count_increments(client) for client in clients] == [len(increments)] * len(clients)
    assert {(sealed, clients[-1].upload(sealed).acknowledgement) for sealed in increments} == acknowledgements


def test_replicas_share_an_entry_and_commit_without_the_leaders_core(tmp_path):
    def upload_at_two_replicas():
        sequence = next(sequences)
        increments = [seal_increment(f"store-{index}", sequence, cost=2) for index in range(len(followers))]
        replies = executor.map(ReplicaClient.exchange, followers, increments)
        return {reply.acknowledgement.merged_version for reply in replies}

    deployment, sequences = create_test_deployment(tmp_path, 3), itertools.count(1)
    with LocalCluster(deployment.replica_config_paths) as cluster, ThreadPoolExecutor(2) as executor:
        leader = cluster.find_leader()
        followers = [ReplicaClient(deployment, index) for index in range(3) if index != leader]
        wait_until(lambda: len(upload_at_two_replicas()) == 1)
        os.kill(cluster.get_pid(leader), signal.SIGSTOP)
        upload_at_two_replicas()
        assert count_increments(followers[0]) == len(followers) * (next(sequences) - 1)


def test_estimates_absorb_increments_and_survive_killed_children(deployment, cluster, clients):
    clients[0].exchange(seal_increment("store-0", 1))
    wait_until(lambda: count_estimated_increments(deployment) == 1)
    assert list(decode_model(clients[0].download("store-0").view.estimates).offer_numbers) == [0, 1, 2]

    leader_pid = cluster.get_pid(cluster.find_leader())
    for child in find_children(leader_pid, "run_estimator") + find_children(cluster.get_pid(0), "run_worker"):
        child.kill()
    assert clients[0].exchange(seal_increment("store-0", 2)).ledger.merged_count == 2
    wait_until(lambda: count_estimated_increments(deployment) == 2)


def test_sigterm_stops_a_replica_cleanly(cluster):
    core = psutil.Process(cluster.get_pid(0))
    children = core.children(recursive=True)
    core.terminate()
    wait_until(cluster.list_exited_replicas)
    with pytest.raises(ClusterError, match="exited with code 0"):
        cluster.check_running()
    wait_for_processes(children)


def test_no_process_outlives_a_killed_cluster_command(deployment):
    command = [sys.executable, "-m", "fedbandit", "cluster", "up", str(deployment.directory)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert "is ready at" in process.stdout.readline()
            descendants = psutil.Process(process.pid).children(recursive=True)
            for descendant in descendants:
                os.kill(descendant.pid, signal.SIGSTOP)
        finally:
            process.kill()
    assert len(descendants) >= 2
    wait_for_processes(descendants)


def test_cluster_command_refuses_a_running_deployment(deployment, cluster):
    command = [sys.executable, "-m", "fedbandit", "cluster", "up", str(deployment.directory)]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (process.returncode, process.stdout) == (1, "")
    assert "cannot listen" in process.stderr
