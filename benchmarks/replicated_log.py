"""Measures the replicated log alone: CPU per append, failover, a large snapshot, and restarts.

Usage: python -m benchmarks.replicated_log [--members 3|5] [--election-timeout SECONDS] [--trials N]
"""

import statistics
import tempfile
import time
from contextlib import closing
from pathlib import Path

import click

from tests.replication.cluster import Cluster, wait_until


def list_processes(cluster: Cluster) -> dict[str, list]:
    etcd_processes = [process for name in cluster.processes for process in cluster.get_etcd_processes(name)]
    return {"python": list(cluster.processes.values()), "etcd": etcd_processes}


def measure_cpu_ms(cluster: Cluster, run) -> dict[str, float]:
    def read_cpu_s() -> dict[str, float]:
        groups = list_processes(cluster).items()
        return {kind: sum(sum(process.cpu_times()[:2]) for process in processes) for kind, processes in groups}

    before = read_cpu_s()
    run()
    return {kind: round((cpu_s - before[kind]) * 1000) for kind, cpu_s in read_cpu_s().items()}


def measure_failover_s(cluster: Cluster, is_paused: bool) -> float:
    leader = cluster.wait_for_leader()
    processes = [cluster.processes[leader], *cluster.get_etcd_processes(leader)]
    start_time = time.monotonic()
    for process in reversed(processes):
        process.suspend() if is_paused else process.kill()
    cluster.append(next(name for name in cluster.members if name != leader))
    elapsed_s = time.monotonic() - start_time
    cluster.kill(leader)
    cluster.start(leader)
    cluster.assert_acknowledged_records()
    time.sleep(1)
    return elapsed_s


def measure_restart_s(cluster: Cluster) -> float:
    cluster.kill(*cluster.members)
    start_time = time.monotonic()
    cluster.start(*cluster.members)
    cluster.assert_acknowledged_records()
    return time.monotonic() - start_time


def print_times(label: str, times_s: list[float]) -> None:
    print(f"{label}: median {statistics.median(times_s):.2f} s, range {min(times_s):.2f}-{max(times_s):.2f} s")


@click.command()
@click.option("--members", default=3)
@click.option("--election-timeout", default=0.5)
@click.option("--trials", default=10)
def main(members: int, election_timeout: float, trials: int) -> None:
    with (
        tempfile.TemporaryDirectory() as path,
        closing(Cluster(Path(path), members, election_timeout_s=election_timeout)) as cluster,
    ):
        cluster.initialize()
        cluster.start(*cluster.members)
        cluster.assert_acknowledged_records()
        print("CPU ms of all replicas, idle for 10 s:", measure_cpu_ms(cluster, lambda: time.sleep(10)))
        for record_bytes in (400, 40_000):
            cpu_ms = measure_cpu_ms(cluster, lambda size=record_bytes: cluster.call("a", "append_padding", 1000, size))
            print(f"CPU ms of all replicas, 1,000 appends of {record_bytes} bytes, one at a time:", cpu_ms)
        print_times("leader killed", [measure_failover_s(cluster, is_paused=False) for _ in range(trials)])
        print_times("leader paused", [measure_failover_s(cluster, is_paused=True) for _ in range(trials)])
        print_times("restart of all", [measure_restart_s(cluster) for _ in range(3)])
        for _ in range(8):
            cluster.append("a")
            start_time = time.monotonic()
            wait_until(lambda: cluster.call("a", "save_snapshot", 100_000_000) is None)
            elapsed_s = time.monotonic() - start_time
            disk_mb = sum(file.stat().st_size for file in Path(path, "a").rglob("*")) / 1e6
            memory_mb = max(process.memory_full_info().uss for process in list_processes(cluster)["etcd"]) / 1e6
            print(f"100 MB snapshot: {elapsed_s:.1f} s; disk {disk_mb:.0f} MB; etcd memory {memory_mb:.0f} MB")
        print_times("restart of all with that snapshot", [measure_restart_s(cluster) for _ in range(3)])


if __name__ == "__main__":
    main()
