"""Runs the same campaigns on real clients and in the simulator, and compares their regret and their uploads."""

import functools
import itertools
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np

from fedbandit.cli.output import json_option, print_table, write_json
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.engine import Settings
from tests.conformance.real_chain import FIGURES, compare_runs, create_workload, run_both_chains

CAMPAIGNS = {
    "launch": ({"checkouts_per_day": 100_000, "duration_s": HOUR_S}, {}),
    "launch without keys": ({"checkouts_per_day": 100_000, "duration_s": HOUR_S}, {"keyed_share": 0.0}),
    "day": ({"checkouts_per_day": 3_000, "duration_s": DAY_S}, {}),
    "delay of an hour": ({"checkouts_per_day": 3_000, "duration_s": DAY_S}, {"redemption_delay_s": HOUR_S}),
}


def run_campaign(name: str, seed: int, store_count: int, offer_count: int) -> np.ndarray:
    sizes, conditions = CAMPAIGNS[name]
    return run_both_chains(create_workload(store_count, offer_count, seed=seed, **sizes), Settings(seed, **conditions))


@click.command(help=__doc__)
@click.option("--stores", "store_count", default=100, show_default=True)
@click.option("--offers", "offer_count", default=20, show_default=True)
@click.option("--seeds", "seed_count", type=click.IntRange(min=2), default=18, show_default=True)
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
        for figure, real, simulated, ratio, error in zip(
            FIGURES, *figures.mean(axis=0), *compare_runs(figures), strict=True
        ):
            ratios[f"{name}: {figure}"] = float(ratio)
            rows.append([name, figure, f"{real:.2f}", f"{simulated:.2f}", f"{ratio:.2f} ± {error:.2f}"])
    print_table(["campaign", "figure", "real", "simulated", "ratio"], rows)
    write_json(json_path, {"ratios": ratios})


if __name__ == "__main__":
    main()
