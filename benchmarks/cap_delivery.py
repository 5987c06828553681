"""Simulates the deliveries of docs/caps.md: the median of the chains' medians, and the range over all offers."""

import functools
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import click
import numpy as np

from benchmarks.regret.suites import COMMON_SETTINGS, LATE
from fedbandit.learning.store import pacing
from fedbandit.simulation.engine import Settings, summarize_regret
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.retail_chains import RETAIL_CHAINS, generate_retail_chain

_LARGE, _SMALL = RETAIL_CHAINS["caps"], RETAIL_CHAINS["caps-small"]
_WEEKLY = replace(_LARGE, new_offers_per_week=20, cap_counts=(6, 6))
ROWS = {
    "28-days": (_LARGE, {}),
    "28-days-late": (_LARGE, LATE),
    "28-days-small": (_SMALL, {}),
    "28-days-small-late": (_SMALL, LATE),
    "weekly": (_WEEKLY, {}),
    "weekly-late": (_WEEKLY, LATE),
    "one-week-late": (replace(_LARGE, day_count=7), LATE),
    "one-week-small-late": (replace(_SMALL, day_count=7), LATE),
}


def simulate_row(name: str, store_count: int, max_lead: float, seed: int) -> dict[str, float]:
    chain, settings = ROWS[name]
    pacing.PACING = pacing.PACING._replace(max_lead=max_lead)
    workload = generate_retail_chain(chain, seed, store_count)
    result = simulate_learner(workload, "federated", Settings(**COMMON_SETTINGS, **settings))
    return result.statistics | summarize_regret(result.regret, result.best_value)


@click.command(context_settings={"show_default": True})
@click.argument("names", nargs=-1, type=click.Choice(list(ROWS)))
@click.option("--stores", "store_count", default=300)
@click.option("--first-seed", default=21)
@click.option("--max-lead", default=pacing.PACING.max_lead, help="Replaces that of `PacingParameters`.")
@click.option("-j", "--processes", "process_count", default=3)
def main(names: tuple[str, ...], store_count: int, first_seed: int, max_lead: float, process_count: int) -> None:
    with ProcessPoolExecutor(process_count) as executor:
        seeds = range(first_seed, first_seed + 3)
        rows = {
            x: executor.map(functools.partial(simulate_row, x, store_count, max_lead), seeds) for x in names or ROWS
        }
        for name, results in rows.items():
            runs, cells = list(results), []
            for kind in ("print", "redemption"):
                low, middle, high = (
                    [run[f"{each}_{kind}_delivery"] for run in runs] for each in ("min", "median", "max")
                )
                cells.append(f"{kind}s {np.median(middle):.2f} ({min(low):.2f}-{max(high):.2f})")
            lost_percent = np.mean([run["value_lost_percent"] for run in runs])
            click.echo(f"{name:<22}{', '.join(cells)}, value lost {lost_percent:.1f}%")


if __name__ == "__main__":
    main()
