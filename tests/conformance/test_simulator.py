"""Real clients and the simulator agree on the same campaigns. `benchmarks.conformance` runs larger ones."""

import numpy as np
import pytest

from fedbandit.protocol.clock import HOUR_S
from fedbandit.simulation.engine import Settings
from tests.conformance.real_chain import compare_runs, create_workload, run_both_chains

SEED_COUNT = 4
MAX_STEP_S = 300.0
"""The simulator reports redemptions at the start of a step, so its steps must not be longer than their delay."""


@pytest.mark.parametrize(
    "conditions", [{}, {"redemption_delay_s": 600.0}, {"keyed_share": 0.0}], ids=["at once", "delayed", "keyless"]
)
def test_uploads_and_regret_agree(conditions):
    figures = []
    for seed in range(SEED_COUNT):
        workload = create_workload(40, 12, 3_000, 4 * HOUR_S, seed, rate_scale=3)
        figures.append(run_both_chains(workload, Settings(seed, max_step_s=MAX_STEP_S, **conditions)))
    assert np.min(figures) > 0
    ratios, errors = compare_runs(np.array(figures))
    assert (np.abs(ratios - 1) < 0.15 + 3 * errors).all(), (ratios, errors)
