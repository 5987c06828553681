"""Records what one machine's CPUs, network and disks did, and the CPU time and memory of its processes."""

import contextlib
import os
import threading
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, Self

import numpy as np
import psutil

from fedbandit.coordinator.estimates.publisher import ESTIMATOR_NAME
from fedbandit.server import children
from fedbandit.server.gateway import process as gateway_process
from fedbandit.server.overload import find_cpu_clock

SAMPLE_INTERVAL_S = 0.05
SAMPLES_PER_SCAN = 40
"""Listing the processes takes milliseconds."""


class Sample(NamedTuple):
    time_s: float
    cpu_s_by_pid: dict[int, float]
    counters: dict[str, float]


@dataclass
class Recording:
    """Every value is cumulative, so a period's is interpolated between the samples."""

    cpu_count: int
    roles: dict[int, str] = field(default_factory=dict)
    samples: list[Sample] = field(default_factory=list)

    def measure_process_s(self, pid: int, start_s: float, end_s: float) -> float:
        """A process that appears after the first sample has started at 0 s of CPU time."""
        indexes = [index for index, sample in enumerate(self.samples) if pid in sample.cpu_s_by_pid] or [0]
        first_index = max(0, indexes[0] - 1)
        samples = self.samples[first_index : indexes[-1] + 1]
        return _interpolate_change([(x.time_s, x.cpu_s_by_pid.get(pid, 0.0)) for x in samples], start_s, end_s)

    def measure_roles_s(self, start_s: float, end_s: float) -> Counter[str]:
        cpu_s_by_role: Counter[str] = Counter()
        for pid, role in self.roles.items():
            cpu_s_by_role[role] += self.measure_process_s(pid, start_s, end_s)
        return cpu_s_by_role

    def summarize_period(self, start_s: float, end_s: float) -> dict[str, object]:
        """Shares are of all CPUs. The network and the disks are those of the whole machine."""
        duration_s, busiest_cores = end_s - start_s, {}
        for pid, role in self.roles.items():
            cores = self.measure_process_s(pid, start_s, end_s) / duration_s
            busiest_cores[role] = max(cores, busiest_cores.get(role, 0.0))
        rates = {
            name: _interpolate_change([(x.time_s, x.counters[name]) for x in self.samples], start_s, end_s) / duration_s
            for name in self.samples[0].counters
        }
        used_cores = {role: each / duration_s for role, each in self.measure_roles_s(start_s, end_s).most_common()}
        return {
            "cpu_count": self.cpu_count,
            "cpu_shares": {
                name: round(rates[name] / self.cpu_count, 3) for name in ("user", "kernel", "idle", "steal")
            },
            "cores_by_role": {role: round(cores, 2) for role, cores in used_cores.items() if cores >= 0.01},
            "busiest_process_cores": {role: round(each, 2) for role, each in busiest_cores.items() if each >= 0.01},
            "sent_mbit_per_s": round(rates["sent_bytes"] * 8e-6, 1),
            "written_mb_per_s": round(rates["written_bytes"] * 1e-6, 1),
            "disk_busy_share": round(rates["disk_busy_s"], 3),
            "dropped_connection_count": round(rates["listen_drops"] * duration_s),
        }


def _interpolate_change(points: list[tuple[float, float]], start_s: float, end_s: float) -> float:
    return np.diff(np.interp([start_s, end_s], *zip(*points, strict=True))).item()


def _get_role(process: psutil.Process) -> str:
    """The workers of the peers are forks of the benchmark. Any other program's role is its name."""
    arguments = process.cmdline()
    if ESTIMATOR_NAME in arguments:
        return "estimator"
    if gateway_process.WORKER_NAME in arguments or "gateway" in arguments:
        return "gateway"
    if "serve" in arguments or any(each.endswith("serve_replica()") for each in arguments):
        return "core"
    if any(each.endswith(":run_worker") for each in arguments) or arguments == psutil.Process().cmdline():
        return "worker" if process.pid != os.getpid() else "monitor"
    if children.__name__ in arguments:
        return "reports"
    return "generator" if any(each.startswith("benchmarks.") for each in arguments) else process.name()


def _read_counters(cpus: Collection[int]) -> dict[str, float]:
    times = [each for cpu, each in enumerate(psutil.cpu_times(percpu=True)) if cpu in cpus]
    disks = psutil.disk_io_counters(perdisk=True).values()
    names, values = Path("/proc/net/netstat").read_text().splitlines()[:2]
    return {
        "user": sum(each.user + each.nice for each in times),
        "kernel": sum(each.system + each.irq + each.softirq for each in times),
        "idle": sum(each.idle + each.iowait for each in times),
        "steal": sum(each.steal for each in times),
        "sent_bytes": max(each.bytes_sent for each in psutil.net_io_counters(pernic=True).values()),
        "written_bytes": max((each.write_bytes for each in disks), default=0),
        "disk_busy_s": max((each.busy_time for each in disks), default=0) / 1000,
        "listen_drops": int(values.split()[names.split().index("ListenDrops")]),
    }


class Monitor:
    """As a context manager, fills `recording` from a thread."""

    def __init__(self, cpus: Collection[int], list_processes: Callable[[], Iterable[psutil.Process]]) -> None:
        self.recording = Recording(len(cpus))
        self.memory_bytes = self.peak_memory_bytes = 0
        self._cpus, self._list_processes = set(cpus), list_processes
        self._pids: list[int] = []
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._run)

    @classmethod
    def for_server(cls, server_cpus: Collection[int]) -> Self:
        """The server is every descendant of this process that may run only on `server_cpus`."""

        def list_processes() -> Iterable[psutil.Process]:
            for process in psutil.Process().children(recursive=True):
                with contextlib.suppress(ProcessLookupError):
                    if os.sched_getaffinity(process.pid) <= set(server_cpus):
                        yield process

        return cls(server_cpus, list_processes)

    @classmethod
    def for_machine(cls) -> Self:
        return cls(os.sched_getaffinity(0), psutil.process_iter)

    def __enter__(self) -> Self:
        self._scan_processes()
        self._take_sample()
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._is_stopped.set()
        self._thread.join()
        self._scan_processes()
        self._take_sample()

    def _run(self) -> None:
        while not self._is_stopped.wait(SAMPLE_INTERVAL_S):
            if len(self.recording.samples) % SAMPLES_PER_SCAN == 0:
                self._scan_processes()
            self._take_sample()

    def _scan_processes(self) -> None:
        self._pids, memory_bytes, roles = [], 0, self.recording.roles
        for process in self._list_processes():
            with contextlib.suppress(psutil.Error, OSError):
                if resident_bytes := process.memory_info().rss:  # A thread of the kernel has none.
                    roles[process.pid] = _get_role(process)
                    self._pids.append(process.pid)
                    memory_bytes += resident_bytes
        self.memory_bytes, self.peak_memory_bytes = memory_bytes, max(self.peak_memory_bytes, memory_bytes)

    def _take_sample(self) -> None:
        cpu_s_by_pid = {}
        for pid in self._pids:
            with contextlib.suppress(OSError):
                cpu_s_by_pid[pid] = time.clock_gettime(find_cpu_clock(pid))
        self.recording.samples.append(Sample(time.time(), cpu_s_by_pid, _read_counters(self._cpus)))
