"""Real clients and the simulator agree on the same campaigns. `benchmarks.conformance` runs larger ones."""

from dataclasses import replace

import numpy as np
import pytest

from fedbandit.protocol.clock import HOUR_S
from fedbandit.simulation.engine import Settings, run_learner
from fedbandit.simulation.learners import simulate_learner
from tests.conformance.real_chain import RealChain, create_workload

SEED_COUNT = 4
MAX_STEP_S = 150.0
"""The simulator reports redemptions at the start of a step, so its steps must be shorter than their delay."""


@pytest.mark.parametrize(
    "conditions", [{}, {"redemption_delay_s": 300.0}, {"keyed_share": 0.0}], ids=["at once", "delayed", "keyless"]
)
def test_uploads_and_regret_agree(conditions):
    totals = np.zeros((2, 3))
    for seed in range(SEED_COUNT):
        workload, settings = (
            create_workload(40, 12, 3_000, 4 * HOUR_S, seed, rate_scale=3),
            Settings(seed, **conditions),
        )
        results = (
            run_learner(workload, RealChain, settings),
            simulate_learner(workload, "federated", replace(settings, max_step_s=MAX_STEP_S)),
        )
        for row, result in zip(totals, results, strict=True):
            row += (
                result.regret.mean(),
                result.statistics["uploads_per_store"],
                result.statistics["shared_decision_percent"],
            )
    assert totals[1, 1] > 0.1 * SEED_COUNT
    assert totals[0] / totals[1] == pytest.approx([1, 1, 1], abs=0.25)
