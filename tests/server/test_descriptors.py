"""A worker survives handshakes that use up its file descriptors."""

import contextlib
import resource
import socket
import subprocess
import sys

import psutil

from fedbandit.protocol.host_tuning import raise_file_limit
from fedbandit.server.descriptors import MAX_EXHAUSTED_S
from fedbandit.server.local_cluster import LocalCluster
from tests.coordinator.live import create_test_deployment
from tests.gateway.harness import create_gateway_client, request_once, run_gateways
from tests.waiting import wait_until

FILE_LIMIT = 256


def test_worker_accepts_again_after_handshakes_have_taken_every_descriptor(tmp_path):
    raise_file_limit()
    deployment = create_test_deployment(tmp_path)
    with LocalCluster(deployment.replica_config_paths), run_gateways(deployment) as gateways:
        (worker,) = psutil.Process(gateways.get_pid(0)).children()
        client, log_path = create_gateway_client(deployment, gateways), next(tmp_path.rglob("gateways/*/*.log"))
        worker.rlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))
        with contextlib.ExitStack() as connections:
            worker.suspend()  # The accept queue then fills before admission control can act.
            for _ in range(3 * FILE_LIMIT):
                connections.enter_context(socket.create_connection(("127.0.0.1", gateways.configs[0].port)))
            worker.resume()
            wait_until(lambda: b"Too many open files" in log_path.read_bytes())
        wait_until(lambda: worker.num_fds() < FILE_LIMIT / 2)
        assert request_once(client, "GET", "/healthz")[0] == 200 and worker.is_running()


GUARD_SCRIPT = f"""
import contextlib, os, resource, socket
from fedbandit.server.descriptors import DescriptorGuard

def open_files(count):
    with contextlib.suppress(OSError):
        for _ in range(count):
            files.append(os.dup(0))
    guard.check_usage()

resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
listener, files = socket.create_server(("127.0.0.1", 0)), []
listener.setblocking(False)
guard = DescriptorGuard(listener)
open_files(800)
print(guard.is_low)
open_files(150)
print(guard.is_low)
os.close(files[0])
guard.check_usage()
print(guard.is_low)
for now_s in (0, {MAX_EXHAUSTED_S + 1}):
    open_files(1024)
    guard.resolve_exhaustion(now_s)
    print("resolved")
"""


def test_guard_limits_admission_below_the_file_limit_and_ends_a_worker_that_stays_there():
    result = subprocess.run([sys.executable, "-c", GUARD_SCRIPT], input="", capture_output=True, text=True, check=False)
    assert result.stdout.split() == ["False", "True", "True", "resolved"]
    assert "all 1024 file descriptors have been in use" in result.stderr
