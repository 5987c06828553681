"""Runs the same campaigns on real clients and in the simulator, and compares their regret and their uploads."""

import functools
import itertools
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np

from fedbandit.cli.output import json_option, print_table, write_json
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.engine import Settings, run_learner
from fedbandit.simulation.learners import simulate_learner
from tests.conformance.real_chain import RealChain, create_workload

CAMPAIGNS = {
    "launch": ({"checkouts_per_day": 100_000, "duration_s": HOUR_S}, {}),
    "launch without keys": ({"checkouts_per_day": 100_000, "duration_s": HOUR_S}, {"keyed_share": 0.0}),
    "day": ({"checkouts_per_day": 3_000, "duration_s": DAY_S}, {}),
    "delay of an hour": ({"checkouts_per_day": 3_000, "duration_s": DAY_S}, {"redemption_delay_s": HOUR_S}),
}
FIGURES = ("regret", "uploads_per_store", "shared_decision_percent")


def run_campaign(name: str, seed: int, store_count: int, offer_count: int) -> np.ndarray:
    """Return `FIGURES` in one row for the real clients and one for the simulator."""
    sizes, conditions = CAMPAIGNS[name]
    workload, settings = create_workload(store_count, offer_count, seed=seed, **sizes), Settings(seed, **conditions)
    results = run_learner(workload, RealChain, settings), simulate_learner(workload, "federated", settings)
    return np.array([[each.regret.mean(), *(each.statistics[key] for key in FIGURES[1:])] for each in results])


@click.command(help=__doc__)
@click.option("--stores", "store_count", default=200, show_default=True)
@click.option("--offers", "offer_count", default=30, show_default=True)
@click.option("--seeds", "seed_count", type=click.IntRange(min=2), default=8, show_default=True)
@click.option("--campaign", "names", type=click.Choice(list(CAMPAIGNS)), multiple=True, help="[default: all]")
@click.option("--processes", "process_count", type=int, help="[default: one per core]")
@json_option
def main(
    store_count: int,
    offer_count: int,
    seed_count: int,
    names: tuple[str, ...],
    process_count: int | None,
    json_path: Path | None,
) -> None:
    names = names or tuple(CAMPAIGNS)
    run = functools.partial(run_campaign, store_count=store_count, offer_count=offer_count)
    with ProcessPoolExecutor(process_count) as pool:
        results = np.array(list(pool.map(run, *zip(*itertools.product(names, range(seed_count)), strict=True))))
    rows, ratios = [], {}
    for name, figures in zip(names, np.split(results, len(names)), strict=True):
        for figure, (real, simulated) in zip(FIGURES, figures.transpose(2, 1, 0), strict=True):
            ratio = ratios[f"{name}: {figure}"] = real.mean() / simulated.mean()
            error = np.std(real - ratio * simulated, ddof=1) / np.sqrt(seed_count) / simulated.mean()
            rows.append([name, figure, f"{real.mean():.2f}", f"{simulated.mean():.2f}", f"{ratio:.2f} ± {error:.2f}"])
    print_table(["campaign", "figure", "real", "simulated", "ratio"], rows)
    write_json(json_path, {"ratios": ratios})


if __name__ == "__main__":
    main()
