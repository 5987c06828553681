"""The figures of one scenario, from the records of the generators and the monitors."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from benchmarks.propagation.changes import Change, list_main_periods_s, summarize_arrivals
from benchmarks.propagation.stores import WatchResult
from benchmarks.storm.generator import LoadResult
from benchmarks.storm.monitor import Recording
from benchmarks.storm.summary import find_main_period_s, summarize_load

SCENARIOS = "storm", "recall", "storm-recall", "storm-flyer", "storm-power-loss"


@dataclass
class ScenarioResult:
    name: str
    storm: LoadResult | None = None
    storm_store_count: int = 0
    change: Change | None = None


def summarize_scenario(
    result: ScenarioResult, holds: WatchResult, recordings: Mapping[str, Recording]
) -> dict[str, object]:
    """The machines' figures are for the time until 90% of the stores have finished."""

    def summarize_machines(start_s: float, end_s: float) -> dict[str, object]:
        machines = {name: each.summarize_period(start_s, end_s) for name, each in recordings.items()}
        return {"machines": machines, "hold_generator": summarize_generator(holds, start_s, end_s)}

    figures: dict[str, object] = {"scenario": result.name}
    if result.storm is not None:
        figures["storm"] = summarize_load(result.storm, result.storm_store_count)
        figures["storm"] |= summarize_machines(*find_main_period_s(result.storm))
    if result.change is not None and holds.stores:
        arrivals = summarize_arrivals(holds, [result.change], None)
        figures["change"] = {key: arrivals[key] for key in ("p50_s", "p90_s", "p99_s", "max_s")}
        figures["change"]["command_s"] = result.change[1] - result.change[0]
        if np.isfinite(arrivals["p90_s"]):
            figures["change"] |= summarize_machines(*list_main_periods_s(holds, [result.change])[0])
    return figures


def summarize_generator(holds: WatchResult, start_s: float, end_s: float) -> dict[str, float]:
    """A reply waits for up to the lag of its process's event loop before it is recorded."""
    lags_s = [0.0]
    cores = [0.0]
    for times_s, process_lags_s, cpu_s in (each.T for each in holds.loop_samples):
        lags_s.append(process_lags_s[(times_s > start_s) & (times_s - process_lags_s < end_s)].max(initial=0.0))
        cores.append(np.diff(np.interp([start_s, end_s], times_s, cpu_s)).item() / (end_s - start_s))
    return {"max_lag_s": float(max(lags_s)), "cores": sum(cores), "busiest_process_cores": max(cores)}


def format_scenario(figures: dict) -> str:
    lines = []
    if storm := figures.get("storm"):
        phases = " ".join(f"{name[:3]} {p50:.2f}/{p99:.2f}" for name, (p50, p99) in storm["phase_p50_p99_s"].items())
        finished = "/".join(f"{each:.2f}" for each in storm["phase_half_90_all_finished_s"]["upload"])
        lines.append(
            f"{figures['scenario']}: p50 {storm['p50_s']:.2f} p99 {storm['p99_s']:.2f} finished {finished} | {phases}"
        )
        lines.append(_format_machines(storm))
    if change := figures.get("change"):
        delays = " ".join(f"{key[:-2]} {change[key]:.2f}" for key in ("command_s", "p50_s", "p90_s", "p99_s", "max_s"))
        lines.append(f"{figures['scenario']}, holds: {delays}")
        if "machines" in change:
            lines.append(_format_machines(change))
    return "\n".join(lines)


def _format_machines(figures: dict) -> str:
    """Idle shares by group of machines, cores by role, the busiest core process and disk, and the holds' lag."""
    machines, idle_shares, cores = figures["machines"], {}, Counter()
    for name, machine in machines.items():
        idle_shares.setdefault(name.rstrip("-0123456789"), []).append(machine["cpu_shares"]["idle"])
        cores.update(machine["cores_by_role"])
    idle = " ".join(f"{name} {np.mean(shares):.0%}" for name, shares in idle_shares.items())
    roles = " ".join(f"{role} {count:.1f}" for role, count in cores.most_common() if count >= 0.05)
    core = max((each["busiest_process_cores"].get("core", 0.0) for each in machines.values()), default=0.0)
    disk = max((each["disk_busy_share"] for each in machines.values()), default=0.0)
    lag_s = figures["hold_generator"]["max_lag_s"]
    return f"  idle {idle} | {roles} | core {core:.0%} disk {disk:.0%} holds' lag {lag_s:.2f}"
