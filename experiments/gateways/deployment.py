"""Gateways on this machine, in front of a deployment's replicas."""

import os
import signal
import subprocess
import sys
from collections.abc import Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from experiments.gateways.messages import GatewayConfig, get_link_port, get_token_hashes_path
from fedbandit.protocol.files import write_atomically
from fedbandit.replication import certificates
from fedbandit.replication.processes import start_process
from fedbandit.server.config import load_replica_config
from fedbandit.server.deployment import (
    CA_CERTIFICATE_FILE_NAME,
    CA_KEY_FILE_NAME,
    find_free_ports,
    find_replica_configs,
)
from fedbandit.server.http import generate_token, hash_token

HOST = "127.0.0.1"
REPOSITORY_DIRECTORY = Path(__file__).parents[2]


class Gateways:
    def __init__(self, directory: Path, count: int, worker_count: int = 1, cpus: Collection[int] | None = None) -> None:
        replicas = [load_replica_config(path) for path in find_replica_configs(directory)]
        authority = certificates.Credential.load(directory / CA_CERTIFICATE_FILE_NAME, directory / CA_KEY_FILE_NAME)
        first_port, self._cpus, self._hashes_path = find_free_ports(count), cpus, get_token_hashes_path(replicas[0])
        self._paths = [directory / f"gateway-{index}.json" for index in range(count)]
        self._configs: list[GatewayConfig] = []
        for index, path in enumerate(self._paths):
            key_paths = path.with_suffix(".crt"), path.with_suffix(".key")
            certificates.issue_server_certificate(authority, path.stem, [HOST]).save(*key_paths)
            config = GatewayConfig(
                HOST,
                first_port + index,
                *map(str, key_paths),
                ca_certificate=authority.certificate_pem.decode(),
                token=generate_token(),
                core_addresses=[(each.host, get_link_port(each)) for each in replicas],
                worker_count=worker_count,
                total_worker_count=count * worker_count,
            )
            write_atomically(path, msgspec.json.encode(config))
            self._configs.append(config)
        self.urls = tuple(f"https://{HOST}:{config.port}" for config in self._configs)
        self._workers: dict[int, list[subprocess.Popen]] = {}
        self._launcher = ThreadPoolExecutor(1)  # The kernel signals a child when the thread that started it exits.
        self.revoke_tokens(())

    def __enter__(self) -> "Gateways":
        for index in range(len(self.urls)):
            self.start_gateway(index)
        return self

    def __exit__(self, *exception_info: object) -> None:
        for index in list(self._workers):
            self.kill_gateway(index)
        self._launcher.shutdown()

    def revoke_tokens(self, indexes: Sequence[int]) -> None:
        """The other gateways' tokens become valid."""
        hashes = [hash_token(config.token).hex() for index, config in enumerate(self._configs) if index not in indexes]
        write_atomically(self._hashes_path, "\n".join(hashes).encode())

    def start_gateway(self, index: int) -> None:
        count = self._configs[index].worker_count
        futures = [self._launcher.submit(self._start_worker, index, index * count + each) for each in range(count)]
        self._workers[index] = [future.result() for future in futures]

    def send_signal(self, index: int, signal_number: signal.Signals) -> None:
        for worker in self._workers[index]:
            worker.send_signal(signal_number)

    def kill_gateway(self, index: int) -> None:
        self.send_signal(index, signal.SIGKILL)
        for worker in self._workers.pop(index):
            worker.wait()

    def check_running(self) -> None:
        for index, workers in self._workers.items():
            if any(worker.poll() is not None for worker in workers):
                raise RuntimeError(f"a worker of gateway {index} has exited")

    def _start_worker(self, index: int, first_core_index: int) -> subprocess.Popen:
        if self._cpus is not None:
            os.sched_setaffinity(0, self._cpus)
        arguments = ["experiments.gateways.gateway", str(self._paths[index]), str(first_core_index)]
        # The last argument makes `benchmarks.storm.monitor` count the process as a worker.
        return start_process([sys.executable, "-m", *arguments, "gateway:run_worker"], cwd=REPOSITORY_DIRECTORY)
