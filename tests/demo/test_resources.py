import pytest

from fedbandit.protocol.cgroups import count_available_cores
from fedbandit.simulation.fleet.resources import (
    GIB,
    CapacityError,
    Resource,
    check_capacity,
    count_available_tasks,
    measure_available_memory_bytes,
)

HOST_FILES = {
    "proc/meminfo": f"MemTotal: 999999999 kB\nMemAvailable: {64 * GIB // 1024} kB\n",
    "proc/loadavg": "0.1 0.1 0.1 2/768 4242\n",
    "proc/sys/kernel/pid_max": "2768\n",
    "proc/sys/kernel/threads-max": "1000000\n",
    "proc/self/cgroup": "0::/\n",
}
CGROUP_V2_FILES = {
    "proc/self/cgroup": "0::/parent/child\n",
    "sys/fs/cgroup/parent/child/memory.max": "max\n",
    "sys/fs/cgroup/parent/memory.max": f"{4 * GIB}\n",
    "sys/fs/cgroup/parent/memory.current": f"{3 * GIB}\n",
    "sys/fs/cgroup/parent/memory.stat": f"anon 5\ninactive_file {GIB}\n",
    "sys/fs/cgroup/parent/child/pids.max": "500\n",
    "sys/fs/cgroup/parent/child/pids.current": "100\n",
    "sys/fs/cgroup/parent/child/cpu.max": "max 100000\n",
    "sys/fs/cgroup/cpu.max": "50000 100000\n",
}
CGROUP_V1_FILES = {
    "proc/self/cgroup": "8:pids:/job\n4:memory:/job\n1:cpu,cpuacct:/job\n",
    "sys/fs/cgroup/memory/job/memory.limit_in_bytes": f"{4 * GIB}\n",
    "sys/fs/cgroup/memory/job/memory.usage_in_bytes": f"{3 * GIB}\n",
    "sys/fs/cgroup/memory/job/memory.stat": f"inactive_file 5\ntotal_inactive_file {GIB}\n",
    "sys/fs/cgroup/pids/job/pids.max": "500\n",
    "sys/fs/cgroup/pids/job/pids.current": "100\n",
    "sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us": "-1\n",
    "sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_quota_us": "50000\n",
    "sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_period_us": "100000\n",
}


def write_files(root, files):
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)


def test_kernel_limits_apply_without_cgroup_limits(tmp_path):
    write_files(tmp_path, HOST_FILES)
    assert measure_available_memory_bytes(tmp_path) == 64 * GIB
    assert count_available_tasks(tmp_path) == 2000


@pytest.mark.parametrize("cgroup_files", [CGROUP_V1_FILES, CGROUP_V2_FILES], ids=["v1", "v2"])
def test_limits_of_the_cgroup_and_its_ancestors_apply(tmp_path, cgroup_files):
    write_files(tmp_path, HOST_FILES | cgroup_files)
    assert measure_available_memory_bytes(tmp_path) == 2 * GIB
    assert count_available_tasks(tmp_path) == 400
    assert count_available_cores(tmp_path) == 0.5


def test_capacity_error_names_each_shortage_and_the_largest_fleet():
    resources = [Resource("memory", 700, 100, 6), Resource("tasks", 500, 100, 2), Resource("files", 9000, 0, 8)]
    check_capacity(resources, 100)
    with pytest.raises(CapacityError) as error:
        check_capacity(resources, 300)
    assert "memory: 1,900 needed, 700 available" in str(error.value)
    assert "tasks: 700 needed, 500 available" in str(error.value)
    assert "files" not in str(error.value)
    assert "It can run 100." in str(error.value)
