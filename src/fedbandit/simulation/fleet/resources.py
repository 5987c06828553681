"""Checks before forking that a Linux machine can hold a fleet. journal/design/demo-fleet.md has the costs."""

import os
import resource
import shutil
from dataclasses import dataclass
from pathlib import Path

from fedbandit.protocol.cgroups import count_available_cores, find_cgroup_files, read_fields
from fedbandit.protocol.errors import FedbanditError
from fedbandit.simulation.fleet import immortality

MIB = 2**20
GIB = 2**30
STORE_MEMORY_MIB = 5.0 if immortality.IS_SUPPORTED else 9.0


class CapacityError(FedbanditError):
    """The machine is too small for the requested fleet."""


@dataclass(frozen=True)
class Resource:
    name: str
    available: float
    reserved: float
    """Set aside for the launcher, the replicas and other programs."""
    per_store: float

    @property
    def max_store_count(self) -> int:
        return max(0, int((self.available - self.reserved) / self.per_store))


def _read_statistic(path: Path, name: str) -> int:
    fields = read_fields(path)
    return int(fields[fields.index(name) + 1])


def _read_cgroup_headroom(limit_path: Path, usage_file_name: str) -> int:
    return int(limit_path.read_text()) - int(limit_path.with_name(usage_file_name).read_text())


def measure_available_memory_bytes(root: Path = Path("/")) -> int:
    limits = [_read_statistic(root / "proc/meminfo", "MemAvailable:") * 1024]
    for limit_name, usage_name, reclaimable_name in (
        ("memory.max", "memory.current", "inactive_file"),
        ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_inactive_file"),
    ):
        for path in find_cgroup_files(root, "memory", limit_name):
            reclaimable_bytes = _read_statistic(path.with_name("memory.stat"), reclaimable_name)
            limits.append(_read_cgroup_headroom(path, usage_name) + reclaimable_bytes)
    return min(limits)


def count_available_tasks(root: Path = Path("/")) -> int:
    """Return how many more processes and threads can start. Each thread uses a process ID."""
    task_count = int(read_fields(root / "proc/loadavg")[3].split("/")[1])
    limits = [int((root / "proc/sys/kernel" / name).read_text()) - task_count for name in ("pid_max", "threads-max")]
    limits += [_read_cgroup_headroom(path, "pids.current") for path in find_cgroup_files(root, "pids", "pids.max")]
    user_limit, _ = resource.getrlimit(resource.RLIMIT_NPROC)
    if user_limit != resource.RLIM_INFINITY and os.geteuid() != 0:
        limits.append(user_limit - task_count)
    return min(limits)


def measure_resources(work_directory: Path) -> list[Resource]:
    open_file_count, _, max_file_count = map(int, read_fields(Path("/proc/sys/fs/file-nr")))
    return [
        Resource("MiB of memory", measure_available_memory_bytes() / MIB, reserved=1200, per_store=STORE_MEMORY_MIB),
        Resource("processes and threads (pid_max, pids.max, ulimit -u)", count_available_tasks(), 300, per_store=2),
        Resource("open files (fs.file-max)", max_file_count - open_file_count, reserved=1000, per_store=9),
        Resource(f"MiB of disk in {work_directory}", shutil.disk_usage(work_directory).free / MIB, 600, per_store=1),
        Resource("cores", count_available_cores(), reserved=0, per_store=0.002),
    ]


def check_capacity(resources: list[Resource], store_count: int) -> None:
    shortages = [
        f"  {item.name}: {item.reserved + store_count * item.per_store:,.0f} needed, {item.available:,.0f} available"
        for item in resources
        if store_count > item.max_store_count
    ]
    if shortages:
        max_store_count = min(item.max_store_count for item in resources)
        raise CapacityError(
            "\n".join([f"this machine is too small for {store_count:,} store processes:", *shortages])
            + f"\nIt can run {max_store_count:,}. Lower --stores, or split the fleet with --machines."
        )
