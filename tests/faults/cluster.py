"""The replica processes of a run. Like a service manager, the cluster restarts each `serve` process that exits."""

import contextlib
import enum
import os
import shutil
import signal
import struct
import subprocess
import sys
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil

from fedbandit.server.config import load_replica_config
from fedbandit.server.gateway.config import load_gateway_config
from tests.faults.sandbox import Network, mount_disk, run_command
from tests.faults.waiting import wait_until

DISK_BYTES = 640 * 2**20
RESTART_INTERVAL_S = 0.25
REPOSITORY_DIRECTORY = Path(__file__).parents[2]


class Part(enum.Flag):
    CORE = enum.auto()
    WORKERS = enum.auto()
    """The core's Python children: the ingress workers and the estimator."""
    ETCD = enum.auto()
    ALL = CORE | WORKERS | ETCD


class Server:
    """A replica or a gateway, whose supervisor counts as its core."""

    load_config = staticmethod(load_gateway_config)

    def __init__(self, index: int, config_path: Path, command_prefix: Sequence[str], arguments: Sequence[str]) -> None:
        self.index = index
        self.config_path = config_path
        self.config = self.load_config(config_path)
        self.is_leader = False
        """As of the last recovery."""
        self._clock_path = config_path.with_name("clock-offset")
        self._clock_path.write_bytes(struct.pack("d", 0))
        module = ("-m", "tests.faults.replica_process")
        self._command = [*command_prefix, sys.executable, *module, self._clock_path, *arguments, config_path]
        self.environment: dict[str, str] = {}
        """Further variables for the next start."""
        self._core: subprocess.Popen | None = None
        self._stop_count = 0
        self._lock = threading.RLock()

    def __str__(self) -> str:
        return self.config.name + " (leader)" * self.is_leader

    def restart_if_exited(self) -> None:
        with self._lock:
            if not self._stop_count and (self._core is None or self._core.poll() is not None):
                with self.config_path.with_name("serve.log").open("ab") as log:
                    streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
                    options = {"cwd": REPOSITORY_DIRECTORY, "env": os.environ | self.environment, "process_group": 0}
                    self._core = subprocess.Popen(self._command, **options, **streams)

    def get_pids(self, parts: Part) -> list[int]:
        with self._lock, contextlib.suppress(psutil.NoSuchProcess):
            if self._core and self._core.poll() is None:
                children = psutil.Process(self._core.pid).children(recursive=True)
                pids = [child.pid for child in children if _classify_child(child) in parts]
                return [self._core.pid, *pids] if Part.CORE in parts else pids
        return []

    def send_signal(self, parts: Part, signal_number: int) -> list[int]:
        return _signal_processes(self.get_pids(parts), signal_number)

    def kill_processes(self) -> None:
        with self._lock:
            self.send_signal(Part.CORE, signal.SIGSTOP)  # So that it starts no child between the listing and the kill.
            pids = self.send_signal(Part.ALL, signal.SIGKILL)
            wait_until(lambda: not any(map(_is_running, pids)), timeout_s=30)

    @contextlib.contextmanager
    def stop(self) -> Iterator[None]:
        with self._lock:
            self._stop_count += 1
            self.kill_processes()
        yield
        with self._lock:
            self._stop_count -= 1

    def terminate(self, timeout_s: float) -> int | None:
        """Send SIGTERM, and return the exit code, or None after `timeout_s`. The server then starts again."""
        with self._lock, contextlib.suppress(subprocess.TimeoutExpired):
            self._core.terminate()
            return self._core.wait(timeout_s)
        self.kill_processes()
        return None

    @contextlib.contextmanager
    def pause(self, parts: Part) -> Iterator[None]:
        pids = self.send_signal(parts, signal.SIGSTOP)
        yield
        _signal_processes(pids, signal.SIGCONT)

    @contextlib.contextmanager
    def shift_clock(self, offset_s: float) -> Iterator[None]:
        with self._clock_path.open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), struct.pack("d", offset_s), 0)
            yield
            os.pwrite(file.fileno(), struct.pack("d", 0), 0)


class Replica(Server):
    load_config = staticmethod(load_replica_config)

    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.data_directory = Path(self.config.replication.data_directory)
        self._backups: list[Path] = []
        self.back_up_disk()

    def move_data_to_own_disk(self) -> None:
        mount_disk(self.data_directory, DISK_BYTES)
        self.restore_disk(0)

    def back_up_disk(self) -> None:
        """Copy the disk as a crash would leave it. Backup 0 precedes the first start, and the first two are kept."""
        if len(self._backups) == 3:
            shutil.rmtree(self._backups.pop())
        self._backups.append(self.config_path.with_name(f"disk-backup-{len(self._backups)}"))
        with self._lock, self.pause(Part.ALL):
            _copy_directory(self.data_directory, self._backups[-1])

    def restore_disk(self, backup_index: int) -> None:
        self.wipe_disk()
        _copy_directory(self._backups[backup_index], self.data_directory)

    def wipe_disk(self) -> None:
        run_command("find", self.data_directory, "-mindepth", "1", "-delete")

    @contextlib.contextmanager
    def fill_disk(self) -> Iterator[None]:
        ballast_path = self.data_directory / "ballast"
        with ballast_path.open("wb", buffering=0) as file, contextlib.suppress(OSError):
            while True:
                file.write(bytes(2**20))
        yield
        ballast_path.unlink()


class Cluster:
    def __init__(
        self,
        config_paths: Sequence[Path],
        network: Network | None,
        arguments: Sequence[str],
        server_class: type[Server] = Replica,
    ) -> None:
        """`arguments` precede the configuration file on the command line of `replica_process`."""
        self.network = network
        self.replicas = []
        self._arguments, self._server_class = arguments, server_class
        self._has_disks = network is not None and server_class is Replica
        for path in config_paths:
            self.add_server(path)
        self._is_closed = threading.Event()
        self._restarter = threading.Thread(target=self._restart_replicas, daemon=True)

    def __enter__(self) -> "Cluster":
        self._restarter.start()
        return self

    def __exit__(self, *_) -> None:
        self._is_closed.set()
        self._restarter.join()
        for replica in self.replicas:
            replica.kill_processes()
            if self._has_disks:
                run_command("umount", "--lazy", replica.data_directory)

    def add_server(self, config_path: Path) -> Server:
        """It runs on the next host of the network."""
        index = len(self.replicas)
        prefix = self.network.get_command_prefix(index) if self.network else []
        server = self._server_class(index, config_path, prefix, self._arguments)
        if self._has_disks:
            server.move_data_to_own_disk()
        self.replicas = [*self.replicas, server]
        return server

    def _restart_replicas(self) -> None:
        while not self._is_closed.wait(RESTART_INTERVAL_S):
            for replica in self.replicas:
                replica.restart_if_exited()


def _classify_child(child: psutil.Process) -> Part:
    try:
        return Part.ETCD if child.name() == "etcd" else Part.WORKERS
    except psutil.NoSuchProcess:
        return Part.WORKERS


def _signal_processes(pids: list[int], signal_number: int) -> list[int]:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)
    return pids


def _is_running(pid: int) -> bool:
    try:
        process = psutil.Process(pid)
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False


def _copy_directory(source: Path, destination: Path) -> None:
    run_command("cp", "--archive", "--sparse=always", "--no-target-directory", source, destination)
