"""Runs the demo, and saves its results, the stores' histories and samples of the machine in a directory."""

import contextlib
import lzma
import math
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from datetime import datetime
from pathlib import Path

import click
import msgspec
import psutil

from fedbandit.coordinator.estimates.publisher import PUBLICATION_MESSAGE
from fedbandit.server.local_cluster import LOG_FILE_NAME
from fedbandit.simulation.demo.process_tree import ProcessTree
from fedbandit.simulation.demo.run import PROGRESS_LINE_COUNT

CPU_STATES = ("nice", "user", "system", "softirq", "iowait", "steal", "idle")
SAMPLE_INTERVAL_S = 1.0
ROLES = {
    "estimator_process": "estimator",
    "comparators": "comparators",
    "--real-time": "demo",
    "fedbandit fleet": "launchers",
    "bin/etcd": "etcd",
    "ingress": "ingress",
    "": "cores",
}
"""By the first key that a process's command line contains. `cores` includes the replicas' other processes."""


class Publication(msgspec.Struct, frozen=True):
    """A line of the leader's log. A model's own time is logged time, which lags by up to a second."""

    time: datetime
    logged_time_s: float
    merged_count: int
    duration_s: float
    cpu_time_s: float


class Recording(msgspec.Struct):
    """Times are seconds since the start of the campaign."""

    lines: list[tuple[float, str]]
    samples: list[dict[str, float]]
    """Cumulative counters, `time_s` and `used_bytes`."""
    publications: list[Publication]
    start_unix_s: float


def read_publications(directory: Path) -> set[Publication]:
    publications = set()
    with contextlib.suppress(FileNotFoundError):  # The demo deletes its directory at the end.
        for path in directory.glob(f"fedbandit-demo-*/cluster/*/{LOG_FILE_NAME}"):
            lines = path.read_bytes().split(b"\n")[:-1]
            lines = [line for line in lines if PUBLICATION_MESSAGE.encode() in line]
            publications |= {msgspec.json.decode(line, type=Publication) for line in lines}
    return publications


class MachineSampler:
    def __init__(self, demo_pid: int) -> None:
        self._demo_pid = demo_pid
        self._tree = ProcessTree()
        self._seen_pids: set[int] = set()
        self._roles: dict[psutil.Process, str] = {}
        self._cpu_times_s: dict[psutil.Process, float] = {}

    def take_sample(self) -> dict[str, float]:
        cpu_times, disk, memory = psutil.cpu_times(), psutil.disk_io_counters(), psutil.virtual_memory()
        names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
        sample = {state: getattr(cpu_times, state) for state in CPU_STATES} | {
            "time_s": time.monotonic(),
            "connections": int(values[names.index("ActiveOpens")]),
            "sent_bytes": psutil.net_io_counters().bytes_sent,
            "written_bytes": disk.write_bytes,
            "write_count": disk.write_count,
            "used_bytes": memory.total - memory.available,
        }
        return sample | self._measure_roles()

    def _measure_roles(self) -> dict[str, float]:
        """Return the CPU seconds of the demo's processes, except the stores, which report their own."""
        pids = self._tree.list_pids([self._demo_pid])
        launcher_pids = {process.pid for process, role in self._roles.items() if role == "launchers"}
        for pid in pids - self._seen_pids:
            with contextlib.suppress(psutil.Error):
                if (process := psutil.Process(pid)).ppid() not in launcher_pids:
                    command = " ".join(process.cmdline())
                    self._roles[process] = next(role for key, role in ROLES.items() if key in command)
        self._seen_pids = pids
        totals_s: Counter[str] = Counter()
        for process, role in self._roles.items():
            with contextlib.suppress(psutil.Error):
                self._cpu_times_s[process] = sum(process.cpu_times()[:2])
            totals_s[role] += self._cpu_times_s.get(process, 0)
        return totals_s


def record_demo(directory: Path, duration_s: float, options: tuple[str, ...], *, is_launch: bool = False) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    names = {"json": "result.json", "report": "report.html", "save-workload": "campaign.npz"}
    names["save-histories"] = "histories.msgpack"
    module = ["benchmarks.campaign_time.launch_demo"] if is_launch else ["fedbandit", "demo"]
    command = [sys.executable, "-m", *module, "--real-time", f"--duration={duration_s}", *options]
    command += [f"--{option}={directory / name}" for option, name in names.items()]
    lines, samples, is_finished = [(time.monotonic(), "Started.")], [], threading.Event()
    start_s, progress_count = math.inf, 0
    publications: set[Publication] = set()

    def sample_machine(sampler: MachineSampler) -> None:
        while not is_finished.wait(SAMPLE_INTERVAL_S):
            samples.append(sampler.take_sample())
            publications.update(read_publications(Path(work_directory)))

    with (
        tempfile.TemporaryDirectory() as work_directory,
        subprocess.Popen(
            command, stdout=subprocess.PIPE, text=True, env=os.environ | {"TMPDIR": work_directory}
        ) as process,
    ):
        threading.Thread(target=sample_machine, args=(MachineSampler(process.pid),), daemon=True).start()
        for line in process.stdout:
            click.echo(line, nl=False, err=True)
            lines.append((time.monotonic(), line.rstrip()))
            if line.endswith(("GiB\n", "starting\n")):  # A progress line, which a busy machine prints late.
                progress_count += 1
                start_s = min(start_s, time.monotonic() - duration_s * progress_count / PROGRESS_LINE_COUNT)
    is_finished.set()
    lines.append((time.monotonic(), "Exited."))
    recording = Recording(
        [(time_s - start_s, line) for time_s, line in lines],
        [sample | {"time_s": sample["time_s"] - start_s} for sample in samples],
        sorted(publications, key=lambda each: each.time),
        start_s + time.time() - time.monotonic(),
    )
    (directory / "recording.json").write_bytes(msgspec.json.encode(recording))
    if process.returncode:
        raise click.ClickException(f"the demo exited with code {process.returncode}")
    histories_path = directory / names["save-histories"]
    histories_path.with_suffix(".xz").write_bytes(lzma.compress(histories_path.read_bytes(), preset=0))
    histories_path.unlink()
