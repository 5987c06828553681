"""Measures the replicated log alone: CPU per append, failover, a long history and large snapshots.

Usage: python -m benchmarks.replicated_log cpu|failover|history|snapshots [--members 3|5] [--election-timeout SECONDS]
"""

import statistics
import tempfile
import time
from contextlib import closing
from functools import partial
from pathlib import Path

import click

from tests.replication.cluster import Cluster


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
    start_s = time.monotonic()
    for process in reversed(processes):
        process.suspend() if is_paused else process.kill()
    cluster.append(next(name for name in cluster.members if name != leader))
    elapsed_s = time.monotonic() - start_s
    cluster.kill(leader)
    cluster.start(leader)
    cluster.assert_acknowledged_records()
    time.sleep(1)
    return elapsed_s


def measure_restart_s(cluster: Cluster) -> float:
    cluster.kill(*cluster.members)
    start_s = time.monotonic()
    cluster.start(*cluster.members)
    cluster.assert_acknowledged_records()
    return time.monotonic() - start_s


def print_times(label: str, times_s: list[float]) -> None:
    print(f"{label}: median {statistics.median(times_s):.2f} s, range {min(times_s):.2f}-{max(times_s):.2f} s")


def print_footprint(label: str, cluster: Cluster) -> None:
    disk_mb = sum(file.stat().st_size for file in (cluster.directory / "a").rglob("*")) / 1e6
    memory_mb = max(process.memory_full_info().uss for process in list_processes(cluster)["etcd"]) / 1e6
    print(f"{label}: disk {disk_mb:.0f} MB, etcd memory {memory_mb:.0f} MB")
    print_times("  restart of all", [measure_restart_s(cluster)])


def report_cpu(cluster: Cluster) -> None:
    print("CPU ms of all replicas, idle for 10 s:", measure_cpu_ms(cluster, lambda: time.sleep(10)))
    for record_bytes in (400, 40_000):
        cpu_ms = measure_cpu_ms(cluster, partial(cluster.call, "a", "append_padding", 1000, record_bytes))
        print(f"CPU ms of all replicas, 1,000 appends of {record_bytes} bytes, one at a time:", cpu_ms)


def report_failover(cluster: Cluster) -> None:
    print_times("leader killed", [measure_failover_s(cluster, is_paused=False) for _ in range(10)])
    print_times("leader paused", [measure_failover_s(cluster, is_paused=True) for _ in range(10)])
    print_times("restart of all", [measure_restart_s(cluster) for _ in range(3)])


def report_history(cluster: Cluster) -> None:
    """Batches of 100 increments of 400 bytes, and a 5 MB snapshot after every 16 MB of them."""
    for million_count in (1, 2, 3):
        for _ in range(25):
            cluster.call("a", "append_padding", 400, 40_000)
            cluster.save_snapshot("a", 5_000_000)
        print_footprint(f"after {million_count} million increments", cluster)


def report_large_snapshots(cluster: Cluster) -> None:
    times_s = []
    for _ in range(8):
        cluster.append("a")
        start_s = time.monotonic()
        cluster.save_snapshot("a", 100_000_000)
        times_s.append(time.monotonic() - start_s)
    print_times("save a 100 MB snapshot", times_s)
    print_footprint("after 8 of them", cluster)
    cluster.kill("c")
    cluster.wipe_disk("c")
    start_s = time.monotonic()
    cluster.start("c")
    cluster.assert_acknowledged_records()
    print_times("replace a replica", [time.monotonic() - start_s])


REPORTS = {
    "cpu": report_cpu,
    "failover": report_failover,
    "history": report_history,
    "snapshots": report_large_snapshots,
}


@click.command()
@click.argument("report", type=click.Choice(list(REPORTS)))
@click.option("--members", default=3)
@click.option("--election-timeout", default=0.5)
def main(report: str, members: int, election_timeout: float) -> None:
    with (
        tempfile.TemporaryDirectory() as path,
        closing(Cluster(Path(path), members, election_timeout_s=election_timeout)) as cluster,
    ):
        cluster.initialize()
        cluster.start(*cluster.members)
        cluster.assert_acknowledged_records()
        REPORTS[report](cluster)


if __name__ == "__main__":
    main()
