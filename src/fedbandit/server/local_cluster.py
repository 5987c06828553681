"""All replicas or gateways of a deployment on this machine, each a process tree.

Invariant: no replica outlives the process that started it, even if that process receives SIGKILL.
"""

import contextlib
import http.client
import os
import signal
import ssl
import subprocess
import sys
import time
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Generic, Self, TypeVar

import psutil

from fedbandit.protocol.errors import FedbanditError
from fedbandit.replication.processes import start_process
from fedbandit.server.config import ReplicaConfig, load_replica_config
from fedbandit.server.gateway.config import GatewayConfig, load_gateway_config
from fedbandit.server.routes import LEADER_READY_TEXT, READY_PATH

FEDBANDIT_COMMAND = (sys.executable, "-m", "fedbandit")
SERVE_COMMAND = (*FEDBANDIT_COMMAND, "serve")
GATEWAY_COMMAND = (*FEDBANDIT_COMMAND, "gateway")
LOG_FILE_NAME = "serve.log"
READY_TIMEOUT_S = 120.0
STOP_TIMEOUT_S = 10.0
PROBE_TIMEOUT_S = 1.0
POLL_INTERVAL_S = 0.05
REPORTED_LOG_BYTES = 2_000

ConfigT = TypeVar("ConfigT", ReplicaConfig, GatewayConfig)


class ClusterError(FedbanditError):
    """A replica exited, or did not become ready in time."""


class _LocalServers(Generic[ConfigT]):
    """As a context manager, starts every replica and waits until all are ready. Replicas are named by index.

    A replica runs `command` with the path of its configuration file, and appends its output to `serve.log` beside it.
    """

    def __init__(
        self,
        config_paths: Sequence[Path],
        load_config: Callable[[Path], ConfigT],
        command: Sequence[str],
        cpu_sets: Sequence[Collection[int]] | None,
    ) -> None:
        self.config_paths = list(config_paths)
        self.configs: list[ConfigT] = [load_config(path) for path in config_paths]
        self.command = command
        self._cpu_sets = cpu_sets
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        # The kernel signals a child when the thread that started it exits, so one thread starts them all.
        self._launcher = ThreadPoolExecutor(1, "replica-launcher")

    def __enter__(self) -> Self:
        try:
            for index in range(len(self.configs)):
                self.start_replica(index)
            self.wait_until_ready()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Kill every replica. What they acknowledged is already durable."""
        for index in list(self._processes):
            self.kill_replica(index)
        self._launcher.shutdown()

    def get_pid(self, index: int) -> int:
        """Return the process ID of the replica's core. Its other processes are descendants."""
        return self._processes[index].pid

    def start_replica(self, index: int) -> None:
        if index in self._processes and self._processes[index].poll() is None:
            raise ClusterError(f"replica {index} is already running")
        self._processes[index] = self._launcher.submit(self._launch_replica, index).result()

    def kill_replica(self, index: int) -> None:
        """Send SIGKILL to the replica's processes, and wait until they have exited."""
        processes = self._signal_processes(index, signal.SIGKILL)
        self._processes.pop(index).wait()
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    time.sleep(0.005)

    def stop_replica(self, index: int) -> None:
        """Stop the replica with SIGTERM, as a service manager would."""
        self._processes[index].terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._processes[index].wait(STOP_TIMEOUT_S)
        self.kill_replica(index)

    def pause_replica(self, index: int) -> None:
        self._signal_processes(index, signal.SIGSTOP)

    def resume_replica(self, index: int) -> None:
        self._signal_processes(index, signal.SIGCONT)

    def list_exited_replicas(self) -> list[int]:
        """Return the replicas that have exited, except those that this object killed or stopped."""
        return [index for index, process in self._processes.items() if process.poll() is not None]

    def check_running(self) -> None:
        if indexes := self.list_exited_replicas():
            name, code = self.configs[indexes[0]].name, self._processes[indexes[0]].returncode
            raise ClusterError(f"{name} exited with code {code}. The end of its log:\n{self._read_log(indexes[0])}")

    def wait_until_ready(self, indexes: Collection[int] | None = None) -> None:
        """Wait for the replicas in `indexes`, by default for all that were started."""
        for index in list(self._processes) if indexes is None else indexes:
            self._wait_for_readiness([index], lambda text: text.startswith("ready"))

    def find_leader(self) -> int:
        return self._wait_for_readiness(list(self._processes), lambda text: text == LEADER_READY_TEXT)

    def _wait_for_readiness(self, indexes: Sequence[int], is_expected: Callable[[str], bool]) -> int:
        deadline_s, answers = time.monotonic() + READY_TIMEOUT_S, {}
        while time.monotonic() < deadline_s:
            self.check_running()
            for index in indexes:
                answers[index] = self._probe_readiness(index)
                if is_expected(answers[index]):
                    return index
            time.sleep(POLL_INTERVAL_S)
        raise ClusterError(f"after {READY_TIMEOUT_S} s, {READY_PATH} answers, by replica index: {answers}")

    def _probe_readiness(self, index: int) -> str:
        config = self.configs[index]
        context = ssl.create_default_context(cafile=config.ca_path)
        connection = http.client.HTTPSConnection(config.host, config.port, timeout=PROBE_TIMEOUT_S, context=context)
        with contextlib.closing(connection):
            try:
                connection.request("GET", READY_PATH)
                return connection.getresponse().read().decode()
            except (OSError, http.client.HTTPException) as error:
                return repr(error)

    def _launch_replica(self, index: int) -> subprocess.Popen[bytes]:
        if self._cpu_sets is not None:
            os.sched_setaffinity(0, self._cpu_sets[index])  # Applies to this thread, whose children inherit it.
        with self._get_log_path(index).open("ab") as log_file:
            return start_process(
                [*self.command, str(self.config_paths[index])],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def _signal_processes(self, index: int, signal_number: signal.Signals) -> list[psutil.Process]:
        if self._processes[index].poll() is not None:
            return []
        core: psutil.Process = psutil.Process(self.get_pid(index))
        processes = [core, *core.children(recursive=True)]
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
        return processes

    def _get_log_path(self, index: int) -> Path:
        return self.config_paths[index].with_name(LOG_FILE_NAME)

    def _read_log(self, index: int) -> str:
        return self._get_log_path(index).read_bytes()[-REPORTED_LOG_BYTES:].decode(errors="replace").strip()


class LocalCluster(_LocalServers[ReplicaConfig]):
    def __init__(
        self,
        config_paths: Sequence[Path],
        command: Sequence[str] = SERVE_COMMAND,
        cpu_sets: Sequence[Collection[int]] | None = None,
    ) -> None:
        super().__init__(config_paths, load_replica_config, command, cpu_sets)


class LocalGateways(_LocalServers[GatewayConfig]):
    """The methods for a replica apply to a gateway. One is ready once a replica has accepted it."""

    def __init__(self, config_paths: Sequence[Path], cpu_sets: Sequence[Collection[int]] | None = None) -> None:
        super().__init__(config_paths, load_gateway_config, GATEWAY_COMMAND, cpu_sets)
