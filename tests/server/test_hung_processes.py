"""A replica keeps serving when one of its workers, or the reader of its log, hangs."""

import subprocess
import sys

import psutil
import pytest

from fedbandit.server.ingress import WORKER_NAME
from fedbandit.server.local_cluster import LocalCluster
from tests.coordinator.live import ReplicaClient, create_test_deployment
from tests.waiting import TIMEOUT_S, wait_until

LOGGING_SCRIPT = """
import logging
from fedbandit.server.json_logs import configure_json_logs

configure_json_logs()
for index in range(20_000):
    logging.info("line %d", index)
"""


def test_logging_continues_while_nobody_reads_standard_error():
    with subprocess.Popen([sys.executable, "-c", LOGGING_SCRIPT], stderr=subprocess.PIPE) as process:
        assert process.wait(TIMEOUT_S) == 0
        assert b'"line 0"' in process.stderr.readline()


@pytest.mark.slow
def test_stopped_ingress_workers_are_replaced(tmp_path):
    deployment = create_test_deployment(tmp_path)
    with LocalCluster(deployment.replica_config_paths) as cluster:
        children = psutil.Process(cluster.get_pid(0)).children()
        workers = [child for child in children if WORKER_NAME in child.cmdline()]
        assert workers
        for worker in workers:
            worker.suspend()
        wait_until(lambda: not any(worker.is_running() for worker in workers))
        wait_until(lambda: can_download(ReplicaClient(deployment)))


def can_download(client):
    try:
        return client.download("store-0") is not None
    except OSError:
        return False
