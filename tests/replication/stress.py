"""Random process and disk faults on the log alone, under continuous appends.

Usage: python -m tests.replication.stress [--members 3|5] [--seed N] [--duration SECONDS]
"""

import random
import secrets
import signal
import statistics
import tempfile
import threading
import time
from collections import defaultdict
from contextlib import closing, suppress
from pathlib import Path

import click
import psutil

from fedbandit.replication.log import LogUnavailableError
from tests.replication.cluster import Cluster, retry_until
from tests.replication.test_damage import damage_database

DISK_FAULTS = ("intact", "old", "empty", "corrupt")
SIGNALS = {
    "kill etcd": signal.SIGKILL,
    "abort etcd": signal.SIGABRT,
    **dict.fromkeys(("pause etcd", "pause core", "pause"), signal.SIGSTOP),
}
SLOW_RECOVERY_S = 15
FENCE_DELAY_S = 1.0


class FaultInjector:
    """Each fault returns once it is healed. At most one disk is faulty at a time."""

    def __init__(self, cluster, generator):
        self.cluster = cluster
        self.generator = generator
        self.names = list(cluster.members)
        self.disk_copies = {}

    def restart(self, names, disk_fault):
        self.cluster.kill(*names)
        victim = names[0]
        if disk_fault == "old" and victim in self.disk_copies:
            self.disk_copies.pop(victim)()
        elif disk_fault == "empty":
            self.cluster.wipe_disk(victim)
        elif disk_fault == "corrupt":
            self.corrupt_disk(victim)
        if len(names) > 1 and names[1] not in self.disk_copies:
            self.disk_copies[names[1]] = self.cluster.save_disk(names[1])
        self.generator.shuffle(names)
        for name in names:
            time.sleep(self.generator.expovariate(4))
            self.cluster.start(name)

    def corrupt_disk(self, name):
        paths = sorted(path for path in (self.cluster.directory / name).rglob("*") if path.is_file())
        for path in self.generator.sample(paths, min(2, len(paths))):
            content = bytearray(path.read_bytes().rstrip(b"\0"))
            action = self.generator.choice(["flip", "flip", "flip", "truncate", "delete"])
            if action == "delete" or not content:
                path.unlink()
                continue
            with path.open("r+b") as file:
                if action == "truncate":
                    file.truncate(self.generator.randrange(len(content)))
                    continue
                for _ in range(self.generator.choice([1, 5, 100])):
                    content[self.generator.randrange(len(content))] ^= 1 << self.generator.randrange(8)
                file.write(content)

    def signal_processes(self, names, action):
        processes = [child for name in names for child in self.cluster.get_etcd_processes(name)]
        if action == "pause core":
            processes.clear()
        if action in ("pause", "pause core"):
            processes += [self.cluster.processes[name] for name in names]
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(SIGNALS[action])
        time.sleep(self.generator.uniform(0, 3))
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.resume()

    def damage_running_leader(self):
        """Damage one of its entries, keep a follower down until it must copy the log, and then restart all."""
        cluster, leader = self.cluster, self.cluster.wait_for_leader()
        print(f"{time.strftime('%X')} flip a bit on the leader {leader}", flush=True)
        record = f"marker-{secrets.token_hex(8)}"
        cluster.acknowledged[retry_until(lambda: cluster.call(leader, "append", record), cluster.describe)] = record
        damage_database(cluster, leader, record.encode(), record.capitalize().encode())
        cluster.kill(follower := self.generator.choice([name for name in self.names if name != leader]))
        time.sleep(self.generator.uniform(0, 8 * FENCE_DELAY_S))
        cluster.start(follower)
        cluster.assert_acknowledged_records()
        self.restart(list(self.names), "intact")
        return "flipped bit on the leader"

    def inject_fault(self):
        """A third of the faults happen while another replica is down, before, during or after its fence."""
        if self.generator.random() < 0.1:
            return self.damage_running_leader()
        if self.generator.random() > 1 / 3:
            return self.inject_single_fault(self.names)
        absent_name, *names = self.generator.sample(self.names, len(self.names))
        print(f"{time.strftime('%X')} {absent_name} is down", flush=True)
        self.cluster.kill(absent_name)
        time.sleep(self.generator.uniform(0, 8 * FENCE_DELAY_S))
        fault = self.inject_single_fault(names)
        time.sleep(self.generator.uniform(0, 3))
        self.cluster.start(absent_name)
        return f"{fault}, one down"

    def inject_single_fault(self, running_names):
        count = self.generator.choice([1, 1, 2, len(running_names)])
        names = self.generator.sample(running_names, count)
        action = self.generator.choice([*DISK_FAULTS, *DISK_FAULTS, *SIGNALS])
        print(f"{time.strftime('%X')} {action}: {names}", flush=True)
        if action not in DISK_FAULTS:
            self.signal_processes(names, action)
            return action
        self.restart(names, action)
        if self.generator.random() < 0.4:
            # A second crash interrupts the recovery or the replacement.
            time.sleep(self.generator.uniform(0.4, 2))
            self.restart(self.generator.sample(running_names, self.generator.randint(1, len(running_names))), "intact")
        return f"restart with {action} disk"


def append_continuously(cluster, name, stopped, conflicts):
    while not stopped.wait(0.02):
        record = secrets.token_hex(8)
        with suppress(LogUnavailableError):
            position = cluster.call(name, "append", record)
            if cluster.acknowledged.setdefault(position, record) != record:
                conflicts.append(position)


@click.command()
@click.option("--members", default=3)
@click.option("--seed", default=0)
@click.option("--duration", default=120.0)
@click.option("--etcd-path")
def main(members, seed, duration, etcd_path):
    generator, stopped, conflicts, recovery_times = random.Random(seed), threading.Event(), [], defaultdict(list)
    settings = {"etcd_path": etcd_path, "fence_delay_s": FENCE_DELAY_S}
    with tempfile.TemporaryDirectory() as path, closing(Cluster(Path(path), members, **settings)) as cluster:
        cluster.initialize()
        cluster.start(*cluster.members)
        cluster.assert_acknowledged_records()
        for name in cluster.members:
            threading.Thread(target=append_continuously, args=(cluster, name, stopped, conflicts), daemon=True).start()
        injector, deadline = FaultInjector(cluster, generator), time.monotonic() + duration
        while time.monotonic() < deadline:
            fault = injector.inject_fault()
            healed_time = time.monotonic()
            cluster.assert_acknowledged_records()
            recovery_times[fault].append(time.monotonic() - healed_time)
            print(f"  every replica served after {recovery_times[fault][-1]:.1f} s", flush=True)
            if recovery_times[fault][-1] > SLOW_RECOVERY_S:
                print(cluster.describe())
            assert not conflicts, f"positions {conflicts} were acknowledged twice\n{cluster.describe()}"
            if generator.random() < 0.3:
                # A large snapshot makes etcd start a new WAL file and discard old ones.
                cluster.save_snapshot(generator.choice(injector.names), generator.choice([0, 40_000_000]))
        stopped.set()
    print(f"{len(cluster.acknowledged)} acknowledged records, none lost")
    for fault, times in sorted(recovery_times.items()):
        print(f"{fault}: {len(times)} faults, median {statistics.median(times):.1f} s, maximum {max(times):.1f} s")


if __name__ == "__main__":
    main()
