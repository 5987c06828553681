"""Runs weeks of rotating offers with late redemptions on real store processes and in the simulator, and compares them.

Each seed is one `fedbandit demo` on an accelerated clock, with its faults, and several simulations of that campaign.
"""

import json
import subprocess
import sys
import tempfile
from dataclasses import dataclass, replace
from pathlib import Path

import click
import numpy as np

from fedbandit.cli.output import json_option, print_table, write_json
from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.engine import Settings
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.retail_chains import RetailChain, generate_retail_chain
from fedbandit.simulation.workload import Workload, load_workload, save_workload

PART_COUNT = 3
"""Regret is also compared in this many equal parts of the campaign."""
FIGURES = (
    "value lost (%)",
    *(f"in part {number} (%)" for number in range(1, PART_COUNT + 1)),
    "uploads per store",
    "shared decisions (%)",
)
CAP_FIGURES = ("median_print_delivery", "median_redemption_delivery")
"""They follow `FIGURES` in a campaign with caps."""


@dataclass(frozen=True)
class Comparison:
    """Each row has `FIGURES`."""

    real: list[float]
    simulated: list[list[float]]
    local_only_value_lost_percent: float
    max_lag_s: float


def create_workload(
    store_count: int, offer_count: int, day_count: int, seed: int, has_contexts: bool, cap_count: int = 0
) -> Workload:
    """Return a retail chain in one segment, whose rates are high enough for so few stores to gain from sharing."""
    chain = RetailChain(
        day_count,
        store_count,
        checkouts_per_day=(400.0, 1200.0),
        active_offer_count=offer_count,
        new_offers_per_week=offer_count // 2,
        median_rate=0.02 if has_contexts else 0.04,
        value_sd=0.2,
        has_contexts=has_contexts,
        cap_counts=(cap_count, cap_count),
    )
    workload = generate_retail_chain(chain, seed)
    return replace(workload, segment=0 * workload.segment)


def split_value_lost(value_lost_percent: float, times_s: list[float], regrets: list[float]) -> list[float]:
    """Return the total, and each part's contribution to it."""
    cumulative = np.interp(np.linspace(0, times_s[-1], PART_COUNT + 1), times_s, regrets)
    return [value_lost_percent, *(value_lost_percent * np.diff(cumulative) / cumulative[-1]).tolist()]


def simulate_figures(workload: Workload, settings: Settings) -> list[float]:
    result = simulate_learner(workload, "federated", settings)
    value_lost_percent = float(100 * result.regret.sum() / result.best_value.sum())
    return [
        *split_value_lost(value_lost_percent, result.curve_time_s.tolist(), result.curve_regret_per_store.tolist()),
        float(result.statistics["uploads_per_store"]),
        float(result.statistics["shared_decision_percent"]),
        *(result.statistics[name] for name in CAP_FIGURES if workload.caps),
    ]


def compare_campaign(
    workload: Workload, settings: Settings, time_scale: float, simulation_count: int, directory: Path
) -> Comparison:
    """Raises `CalledProcessError` if the demo's audit finds a violation."""
    input_path, campaign_path, result_path = (directory / name for name in ("in.npz", "campaign.npz", "result.json"))
    save_workload(workload, input_path)
    options = {
        "workload": input_path,
        "stores": workload.store_count,
        "time-scale": time_scale,
        "duration": workload.duration_s / time_scale,
        "redemption-delay": settings.redemption_delay_s,
        "seed": settings.seed,
        "save-workload": campaign_path,
        "report": directory / "report.html",
        "json": result_path,
    }
    command = [sys.executable, "-m", "fedbandit", "demo", *(f"--{name}={value}" for name, value in options.items())]
    subprocess.run(command, check=True, stdout=sys.stderr)
    result = json.loads(result_path.read_text())
    curve = result["regret_curves"]["federated"]
    real = [
        *split_value_lost(
            result["learners"]["federated"]["value_lost_percent"], curve["times_s"], curve["regret_per_store"]
        ),
        result["merged_count"] / workload.store_count,
        100 * result["shared_decision_count"] / result["decision_count"],
        *(result["learners"]["federated"][name] for name in CAP_FIGURES if workload.caps),
    ]
    campaign = load_workload(campaign_path)
    settings = replace(settings, min_download_interval_s=result["min_download_interval_s"])
    seeds = range(settings.seed * simulation_count, (settings.seed + 1) * simulation_count)
    simulated = [simulate_figures(campaign, replace(settings, seed=seed)) for seed in seeds]
    return Comparison(real, simulated, result["learners"]["local-only"]["value_lost_percent"], result["max_lag_s"])


def print_comparisons(comparisons: list[Comparison]) -> None:
    """The error of a ratio is what the simulations' own spread implies for that many real runs."""
    real, simulated = (np.array([getattr(each, name) for each in comparisons]) for name in ("real", "simulated"))
    means = simulated.mean(axis=(0, 1))
    variances = simulated.var(axis=1, ddof=1).mean(axis=0) * (1 + 1 / simulated.shape[1]) / len(comparisons)
    rows = zip((FIGURES + CAP_FIGURES)[: len(means)], real.mean(axis=0), means, np.sqrt(variances), strict=True)
    print_table(
        ["figure", "real", "simulated", "ratio"],
        [
            [name, f"{value:.2f}", f"{mean:.2f}", f"{value / mean:.2f} ± {sd / mean:.2f}"]
            for name, value, mean, sd in rows
        ],
    )
    alone_percent = np.mean([each.local_only_value_lost_percent for each in comparisons])
    max_lag_s = max(each.max_lag_s for each in comparisons)
    click.echo(f"local-only loses {alone_percent:.2f}%. The longest lag was {max_lag_s:.1f} s.")


@click.command(help=__doc__)
@click.option("--stores", "store_count", type=click.IntRange(3), default=100, show_default=True)
@click.option("--offers", "offer_count", type=click.IntRange(2, 64), default=20, show_default=True)
@click.option("--days", "day_count", type=click.IntRange(1), default=21, show_default=True)
@click.option("--delay-days", type=click.FloatRange(0), default=2.0, show_default=True, help="The median delay.")
@click.option("--contexts", "has_contexts", is_flag=True, help="Customers have match levels.")
@click.option("--caps", "cap_count", type=click.IntRange(0), default=0, help="The offers with each kind of cap.")
@click.option("--time-scale", default=3_000.0, show_default=True)
@click.option("--seed", "seeds", type=click.IntRange(0), multiple=True, default=(0, 1, 2), show_default=True)
@click.option("--simulations", "simulation_count", type=click.IntRange(2), default=6, show_default=True)
@json_option
def main(
    store_count: int,
    offer_count: int,
    day_count: int,
    delay_days: float,
    has_contexts: bool,
    cap_count: int,
    time_scale: float,
    seeds: tuple[int, ...],
    simulation_count: int,
    json_path: Path | None,
) -> None:
    comparisons = []
    for seed in seeds:
        workload = create_workload(store_count, offer_count, day_count, seed, has_contexts, cap_count)
        settings = Settings(seed, redemption_delay_s=delay_days * DAY_S)
        with tempfile.TemporaryDirectory(prefix="fedbandit-agreement-") as directory:
            comparisons.append(compare_campaign(workload, settings, time_scale, simulation_count, Path(directory)))
    print_comparisons(comparisons)
    write_json(json_path, {"figures": FIGURES + CAP_FIGURES * bool(cap_count), "comparisons": comparisons})


if __name__ == "__main__":
    main()
