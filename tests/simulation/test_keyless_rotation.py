"""A small chain without customer keys, whose offers last one day of a campaign of 182."""

from dataclasses import replace

import numpy as np

from fedbandit.learning.estimation.evidence import ChainDescription
from fedbandit.learning.estimator import summarize_estimate
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.coordinator_model import build_catalogue
from fedbandit.simulation.engine import Settings, run_learner
from fedbandit.simulation.learners.federated import FederatedLearner
from fedbandit.simulation.scenarios import generate_workload

RATES = np.array([0.09, 0.11, 0.08, 0.05, 0.12, 0.07])
STORE_COUNT, DAY_COUNT = 150, 6


def test_most_days_get_useful_intervals_and_the_budgets_last():
    intervals = []

    class RecordingLearner(FederatedLearner):
        def run_step(self, step):
            super().run_step(step)
            if step.start_s % DAY_S == 22 * HOUR_S:
                coordinator, counts = self.coordinator, np.array([STORE_COUNT])
                chain = ChainDescription(
                    step.start_s, catalogue, counts, coordinator.store_keys, coordinator.budget_limit
                )
                summary = summarize_estimate(coordinator.estimate, chain)
                intervals.append(np.array([summary.lower, summary.upper])[:, 0, : len(RATES)] / RATES)

    start_s = np.repeat(DAY_S * np.arange(DAY_COUNT), len(RATES))
    workload = replace(
        generate_workload("identical-stores", STORE_COUNT),
        duration_s=182 * DAY_S,
        segment=np.zeros(STORE_COUNT, int),
        offer_value=np.ones(len(start_s)),
        offer_start_s=start_s,
        offer_end_s=start_s + DAY_S,
        redemption_rate=np.tile(RATES, (1, STORE_COUNT, DAY_COUNT)),
        peak_decisions_per_s=np.full(STORE_COUNT, 2000 / DAY_S),
        traffic_profile=np.ones((3, 24)),
    )
    settings = Settings(keyed_share=0.0, end_s=DAY_COUNT * DAY_S, max_step_s=HOUR_S)
    catalogue = build_catalogue(workload, settings)
    statistics = run_learner(workload, RecordingLearner, settings).statistics
    lower, upper = np.transpose(intervals, (1, 0, 2))
    assert (np.median(upper / (lower + 1e-9), axis=1) < 4).sum() >= DAY_COUNT / 2
    assert ((lower <= 1) & (upper >= 1)).mean() >= 0.9
    assert statistics["keyless_budget_left_percent"] > 75
