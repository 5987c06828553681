"""CPU time and memory of the server's processes: every descendant of this process that is no load generator."""

import contextlib
import os
import time
from collections import Counter
from collections.abc import Collection

import psutil

from fedbandit.coordinator.estimates.publisher import ESTIMATOR_NAME
from fedbandit.server.gateway import process as gateway_process
from fedbandit.server.overload import find_cpu_clock


def _get_role(process: psutil.Process) -> str:
    """The workers of the peers are forks of the benchmark."""
    arguments = process.cmdline()
    if process.name() in ("etcd", "postgres"):
        return process.name()
    if ESTIMATOR_NAME in arguments:
        return "estimator"
    if gateway_process.WORKER_NAME in arguments or "gateway" in arguments:
        return "gateway"
    is_worker = any(argument.endswith(":run_worker") for argument in arguments)
    return "worker" if is_worker or arguments == psutil.Process().cmdline() else "core"


class ServerMonitor:
    """A process belongs to the server if it may run only on the server's CPUs."""

    def __init__(self, server_cpus: Collection[int]) -> None:
        self._server_cpus = set(server_cpus)
        self._start_cpu_s: dict[int, float] = {}
        self._last_cpu_s: dict[int, float] = {}
        self._roles: dict[int, str] = {}
        self.peak_memory_bytes = 0

    def get_cpu_s_by_role(self) -> Counter[str]:
        cpu_s_by_role: Counter[str] = Counter()
        for pid, cpu_s in self._last_cpu_s.items():
            cpu_s_by_role[self._roles[pid]] += cpu_s - self._start_cpu_s.get(pid, 0.0)
        return cpu_s_by_role

    def start_measurement(self) -> None:
        self.sample_processes()
        self._start_cpu_s = dict(self._last_cpu_s)

    def sample_processes(self) -> None:
        """Call this before a process is killed, and at the end."""
        memory_bytes = 0
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.Error, OSError):
                if os.sched_getaffinity(process.pid) <= self._server_cpus:
                    if process.pid not in self._roles:
                        self._roles[process.pid] = _get_role(process)
                    self._last_cpu_s[process.pid] = time.clock_gettime(find_cpu_clock(process.pid))
                    memory_bytes += process.memory_info().rss
        self.peak_memory_bytes = max(self.peak_memory_bytes, memory_bytes)
