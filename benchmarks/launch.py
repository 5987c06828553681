"""Runs the launch on real store processes in real time, and shows where its time goes.

Regret is per store. The CPU columns are shares of the whole machine, on which the stores run with a lower priority.
"""

import json
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil

from fedbandit.cli.output import print_table
from fedbandit.simulation.demo.run import PROGRESS_LINE_COUNT
from fedbandit.simulation.engine import Settings
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.workload import load_workload

TIMES_S = (0, 5, 10, 15, 20, 25, 30, 40, 50, 60, 100, 150, 300, 600, 900)
CPU_STATES = ("nice", "user", "system", "softirq", "iowait", "steal", "idle")


def count_connections() -> int:
    """Return the TCP connections that this machine has opened."""
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return int(values[names.index("ActiveOpens")])


def run_demo(options: list[str], duration_s: float) -> np.ndarray:
    """Return rows of the time since the campaign's start, the connections so far, and the time in `CPU_STATES`."""
    rows, start_s, line_count, is_finished = [], np.inf, 0, threading.Event()

    def sample_cpu_times() -> None:
        while not is_finished.wait(0.5):
            times = psutil.cpu_times()
            rows.append([time.monotonic(), count_connections(), *(getattr(times, state) for state in CPU_STATES)])

    threading.Thread(target=sample_cpu_times, daemon=True).start()
    command = [sys.executable, "-m", "fedbandit", "demo", "--real-time", f"--duration={duration_s}", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout:
            click.echo(line, nl=False, err=True)
            if line.endswith(("GiB\n", "starting\n")):  # A progress line, which a busy machine prints late.
                line_count += 1
                start_s = min(start_s, time.monotonic() - duration_s * line_count / PROGRESS_LINE_COUNT)
    is_finished.set()
    if process.returncode:
        raise click.ClickException(f"the demo exited with code {process.returncode}")
    return np.array(rows) - np.array([start_s, 0, *[0] * len(CPU_STATES)])


def build_columns(result: dict[str, Any], cpu_rows: np.ndarray, times_s: list[int]) -> dict[str, np.ndarray]:
    columns = {
        name: np.interp(times_s, curve["times_s"], curve["regret_per_store"]).round(2)
        for name, curve in result["regret_curves"].items()
    }
    sample_times_s = [sample["time_s"] for sample in result["samples"]]
    for name, key in (("uploads", "acknowledged_count"), ("lag", "max_lag_s")):
        columns[name] = np.interp(times_s, sample_times_s, [sample[key] for sample in result["samples"]]).astype(int)
    edges_s = [times_s[0] - 5, *times_s]
    changes = np.diff([np.interp(edges_s, cpu_rows[:, 0], column) for column in cpu_rows.T[1:]])
    columns["connects"], cpu_times = changes[0].astype(int), changes[1:]
    return columns | dict(zip(CPU_STATES, (100 * cpu_times / cpu_times.sum(axis=0)).astype(int), strict=True))


@click.command(help=__doc__, context_settings={"ignore_unknown_options": True})
@click.option("--duration", "duration_s", default=900.0, show_default=True)
@click.option("--simulations", "simulation_count", default=3, show_default=True, help="Of the same campaign.")
@click.argument("demo_options", nargs=-1, type=click.UNPROCESSED)
def main(duration_s: float, simulation_count: int, demo_options: tuple[str, ...]) -> None:
    with tempfile.TemporaryDirectory(prefix="fedbandit-launch-") as name:
        paths = {"json": Path(name, "result.json"), "report": Path(name, "report.html")}
        paths["save-workload"] = Path(name, "campaign.npz")
        cpu_rows = run_demo([*demo_options, *(f"--{key}={path}" for key, path in paths.items())], duration_s)
        result, workload = json.loads(paths["json"].read_text()), load_workload(paths["save-workload"])
    times_s = [time_s for time_s in TIMES_S if time_s <= duration_s]
    columns, curves = build_columns(result, cpu_rows, times_s), []
    for seed in range(simulation_count):
        settings = Settings(seed, min_download_interval_s=result["min_download_interval_s"])
        simulated = simulate_learner(workload, "federated", settings)
        curves.append(np.interp(times_s, simulated.curve_time_s, simulated.curve_regret_per_store))
    if curves:
        columns = {"simulated": np.mean(curves, axis=0).round(2)} | columns
    print_table(["s", *columns], [[str(each) for each in row] for row in zip(times_s, *columns.values(), strict=True)])
    for key in ("store_cpu_ms_per_s", "upload_duration_s", "peak_pss_bytes"):
        click.echo(f"{key}: {result.get(key)}")
    click.echo(f"regret per store: {result['learners']['federated']['regret_per_store']:.2f}")


if __name__ == "__main__":
    main()
