"""Searches for the worst fault on one seed per generation, and measures the worst ones again on other seeds.

Each figure is the geometric mean, over seeds, of the honest stores' regret with the fault over that without it.
"""

from concurrent.futures import Executor, ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np

from benchmarks.faulty_stores.runs import Run, measure_regret
from benchmarks.faulty_stores.uploads import FAULT_CHOICES, Fault, draw_fault
from fedbandit.cli.output import json_option, print_table, write_json
from fedbandit.learning.arrays import FloatArray


def measure_log_ratios(pool: Executor, run: Run, faults: list[Fault], seeds: range) -> FloatArray:
    """Return, by fault and seed, the logarithm of the regret over that of the same chain without faulty stores."""
    runs = [run._replace(seed=seed, faulty_count=0) for seed in seeds]
    runs += [run._replace(seed=seed, fault=fault) for fault in faults for seed in seeds]
    log_regrets = np.log(list(pool.map(measure_regret, runs))).reshape(-1, len(seeds))
    return np.asarray(log_regrets[1:] - log_regrets[0])


def search_faults(pool: Executor, run: Run, generation_count: int, population_size: int) -> list[Fault]:
    """Return faults with the worst first. Each generation keeps the worst quarter, and mutates it.

    The first one has each kind of sum in uploads that are otherwise honest, because most random faults get no weight.
    """
    rng, parents = np.random.default_rng(run.seed), list[Fault]()
    for generation in range(generation_count):
        faults = parents[: -(-population_size // 4)] or [Fault(sums=sums) for sums in FAULT_CHOICES["sums"]]
        for index in range(population_size - len(faults)):
            faults.append(draw_fault(rng, parents[index // 3] if parents else None))
        seeds = range(run.seed + generation, run.seed + generation + 1)
        scores = measure_log_ratios(pool, run, faults := list(dict.fromkeys(faults)), seeds)[:, 0]
        parents = [faults[index] for index in np.argsort(-scores)]
        click.echo(f"generation {generation}: up to {np.exp(scores.max()):.2f} by {' '.join(parents[0])}", err=True)
    return parents


@click.command(help=__doc__)
@click.option("--workload", default="launch-day", show_default=True)
@click.option("--stores", "store_count", type=click.IntRange(2), default=12_000, show_default=True)
@click.option("--redemption-delay-s", type=click.FloatRange(0), default=0.0, help="The median.")
@click.option("--seed", default=0, show_default=True)
@click.option("--generations", "generation_count", type=click.IntRange(1), default=3, show_default=True)
@click.option("--population", "population_size", type=click.IntRange(1), default=20, show_default=True)
@click.option("--finalists", "finalist_count", type=click.IntRange(1), default=3, show_default=True)
@click.option("--seeds", "seed_count", type=click.IntRange(2), default=14, help="For the finalists.", show_default=True)
@click.option("--processes", "process_count", type=click.IntRange(1), help="[default: one per core]")
@json_option
def main(
    workload: str,
    store_count: int,
    redemption_delay_s: float,
    seed: int,
    generation_count: int,
    population_size: int,
    finalist_count: int,
    seed_count: int,
    process_count: int | None,
    json_path: Path | None,
) -> None:
    run, results = Run(workload, store_count, seed, max(store_count // 100, 1), Fault(), redemption_delay_s), []
    seeds = range(seed + generation_count, seed + generation_count + seed_count)
    with ProcessPoolExecutor(process_count) as pool:
        faults = search_faults(pool, run, generation_count, population_size)[:finalist_count]
        for faulty_count in sorted({1, run.faulty_count}):
            log_ratios = measure_log_ratios(pool, run._replace(faulty_count=faulty_count), faults, seeds)
            results += [
                {
                    "faulty_stores": faulty_count,
                    **fault._asdict(),
                    "regret_ratio": round(float(np.exp(each.mean())), 3),
                    "standard_error": round(float(each.std(ddof=1) / np.sqrt(seed_count)), 3),
                }
                for fault, each in zip(faults, log_ratios, strict=True)
            ]
    print_table(list(results[0]), [list(result.values()) for result in results])
    write_json(json_path, {"workload": workload, "stores": store_count, "results": results})


if __name__ == "__main__":
    main()
