"""How often the holdout's 95% interval covers the true gain, on simulated chains.

python -m benchmarks.holdout_coverage
"""

import random

import click
import numpy as np

from fedbandit.admin.holdout import draw_blocks
from fedbandit.cli.output import print_table
from fedbandit.coordinator.holdout.comparison import compare_groups

SEGMENT_SHARES = (0.4, 0.25, 0.15, 0.1, 0.06, 0.04)
DAY_COUNT = 7
CASES = [
    (40, 0.05, 0.0),
    (40, 0.2, 0.0),
    (100, 0.05, 0.0),
    (200, 0.05, 0.0),
    (1_000, 0.05, 0.0),
    (1_000, 0.1, 0.1),
    (12_000, 0.01, 0.0),
    (12_000, 0.05, 0.0),
]
SKEWED_CASES = [
    (400, 0.05, 1.0, 0.35),
    (400, 0.05, 1.2, 0.5),
    (400, 0.05, 2.0, 0.35),
    (400, 0.05, 2.0, 1.0),
    (400, 0.05, 0.7, 1.5),
    (400, 0.05, 3.0, 1.0),
    (100, 0.2, 2.0, 1.0),
    (2_000, 0.05, 2.0, 1.0),
]
"""The stores, the share, and the standard deviations of the logarithms of the stores' traffic and levels."""


def measure_coverage(
    store_count: int,
    share: float,
    missing_share: float,
    run_count: int,
    traffic_log_sd: float = 0.7,
    level_log_sd: float = 0.35,
) -> tuple[float, float]:
    """Return the coverage and the median width of the interval. Each run has its own chain, draw and customers.

    Stores differ in traffic, level and gain. Busier stores gain more, and past traffic predicts the present roughly.
    """
    generator, store_ids = np.random.default_rng(0), list(map(str, range(store_count)))
    covered_count, widths = 0, []
    for run_index in range(run_count):
        segments = generator.choice(len(SEGMENT_SHARES), store_count, p=SEGMENT_SHARES)
        traffic = generator.lognormal(np.log(1_500), traffic_log_sd, store_count)
        checkouts = np.ceil(DAY_COUNT * traffic * generator.lognormal(0, 0.2, store_count)).astype(int)
        levels = generator.lognormal(0, 0.3, len(SEGMENT_SHARES))[segments]
        levels *= generator.lognormal(0, level_log_sd, store_count)
        holdout_rates = np.minimum(0.04 * levels, 1)
        ratios = 1.4 * (traffic / 1_500) ** 0.1 * generator.lognormal(0, 0.2, store_count)
        learning_rates = np.minimum(holdout_rates * ratios, 1)
        true_gain = np.sum(checkouts * learning_rates) / np.sum(checkouts * holdout_rates) - 1

        by_store = (dict(zip(store_ids, column.tolist(), strict=True)) for column in (traffic, segments))
        blocks = draw_blocks(*by_store, share, random.Random(run_index))
        is_holdout = np.isin(np.arange(store_count), [int(each) for block in blocks for each in block.holdout_ids])
        values = generator.binomial(checkouts, np.where(is_holdout, holdout_rates, learning_rates))
        listed = np.flatnonzero(generator.random(store_count) >= missing_share).tolist()
        result = compare_groups(blocks, {str(index): (checkouts[index], values[index]) for index in listed})
        covered_count += result.gain_lower <= true_gain <= result.gain_upper
        widths.append(result.gain_upper - result.gain_lower)
    return covered_count / run_count, float(np.median(widths))


@click.command(context_settings={"show_default": True})
@click.option("--runs", "run_count", type=click.IntRange(1), default=2_000)
def main(run_count: int) -> None:
    rows = [(*case, *(f"{value:.1%}" for value in measure_coverage(*case, run_count))) for case in CASES]
    print_table(("stores", "share", "missing", "coverage", "median width"), rows)
    rows = [
        (*case, *(f"{value:.1%}" for value in measure_coverage(*case[:2], 0, run_count, *case[2:])))
        for case in SKEWED_CASES
    ]
    print_table(("stores", "share", "traffic log sd", "level log sd", "coverage", "median width"), rows)


if __name__ == "__main__":
    main()
