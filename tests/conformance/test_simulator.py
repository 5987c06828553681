"""Real clients and the simulator agree on the same campaigns. `benchmarks.conformance` runs larger ones."""

import functools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest

from fedbandit.protocol.clock import HOUR_S
from fedbandit.simulation.engine import Settings
from tests.conformance.real_chain import compare_runs, create_workload, run_both_chains

SEED_COUNT = 16
"""The ratios' standard errors are then 0.01 to 0.09."""
KEYLESS_SEED_COUNT = 64
"""A keyless chain makes about ten uploads, so its shared decisions have a standard error of 0.15 with 16 seeds."""
PROCESS_COUNT = 8
SIMULATOR_STEPS_S = (150.0, 125.0, 100.0)
"""The simulator reports redemptions at the start of a step, so its steps must be shorter than their delay.

Each length gives another sample with the same lottery, at a twentieth of the real clients' cost.
"""


def run_seed(conditions, seed):
    workload = create_workload(40, 12, 3_000, 4 * HOUR_S, seed, rate_scale=3)
    return run_both_chains(workload, Settings(seed, **conditions), SIMULATOR_STEPS_S)


@pytest.mark.slow
@pytest.mark.parametrize(
    "conditions", [{}, {"redemption_delay_s": 600.0}, {"keyed_share": 0.0}], ids=["at once", "delayed", "keyless"]
)
@pytest.mark.timeout(1800)
def test_uploads_and_regret_agree(conditions):
    seeds = range(KEYLESS_SEED_COUNT if "keyed_share" in conditions else SEED_COUNT)
    with ProcessPoolExecutor(PROCESS_COUNT, multiprocessing.get_context("spawn")) as executor:
        figures = list(executor.map(functools.partial(run_seed, conditions), seeds))
    assert np.mean(figures, axis=0)[1, 1] > 0.1
    ratios, errors = compare_runs(np.array(figures))
    assert ratios == pytest.approx([1, 1, 1], abs=0.25), f"standard errors: {errors}"
