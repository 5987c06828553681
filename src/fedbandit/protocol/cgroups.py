"""The limits that a Linux container or service sets on this process."""

import os
from collections.abc import Iterator
from pathlib import Path


def read_fields(path: Path) -> list[str]:
    return path.read_text().split()


def find_cgroup_files(root: Path, controller: str, file_name: str) -> Iterator[Path]:
    """Yield the files named `file_name` that set a limit in this process's cgroup or an ancestor, in v1 and v2."""
    if not (membership_path := root / "proc/self/cgroup").exists():  # The kernel has no cgroups.
        return
    for line in membership_path.read_text().splitlines():
        _, controllers, cgroup = line.split(":", 2)
        if controllers == "" or controller in controllers.split(","):
            relative_path = Path(cgroup.lstrip("/"))
            for directory in (relative_path, *relative_path.parents):
                path = root / "sys/fs/cgroup" / controllers / directory / file_name
                if path.exists() and read_fields(path)[0] not in ("max", "-1"):
                    yield path


def count_available_cores(root: Path = Path("/")) -> float:
    limits: list[float] = [len(os.sched_getaffinity(0))]
    for path in find_cgroup_files(root, "cpu", "cpu.max"):
        quota_us, period_us = read_fields(path)
        limits.append(int(quota_us) / int(period_us))
    for path in find_cgroup_files(root, "cpu", "cpu.cfs_quota_us"):
        limits.append(int(path.read_text()) / int(path.with_name("cpu.cfs_period_us").read_text()))
    return min(limits)
