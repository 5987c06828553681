import functools
import math
from dataclasses import replace

import numpy as np
import pytest

from benchmarks.fedlinucb_paper import FedLinUcb
from fedbandit.simulation.engine import Learner, Settings, run_learner
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.linucb import LinUcbLearner, LinUcbRule
from fedbandit.simulation.scenarios import generate_workload

ALPHA, BETA = 0.371, 2.3


class GeneralFedLinUcb(Learner):
    def __init__(self, campaign, settings):
        self.actions = np.eye(campaign.offer_count)
        self.model = FedLinUcb(campaign.store_count, campaign.offer_count, ALPHA, BETA)

    def run_step(self, step):
        for store in np.repeat(np.arange(len(step.decision_count)), step.decision_count):
            offer = self.model.select_action(store, self.actions)
            _, redeemed = step.serve_offers(np.array([store]), np.array([offer]), np.array([1]))
            self.model.record_reward(store, self.actions[offer], redeemed[0])

    def get_statistics(self):
        return {"uploads_per_store": self.model.upload_count / 3}


def test_fedlinucb_equals_the_general_algorithm_on_unit_vectors():
    workload = replace(
        generate_workload("frequent-redemptions", store_count=3), segment=np.zeros(3, int), outages=np.empty((0, 3))
    )
    settings = Settings(end_s=4_000)
    rule = LinUcbRule(BETA, math.inf, math.log1p(ALPHA), reads_unshared=False, is_pushed=False)
    actual = run_learner(workload, functools.partial(LinUcbLearner, rule), settings)
    expected = run_learner(workload, GeneralFedLinUcb, settings)
    assert actual.statistics == expected.statistics
    assert actual.statistics["uploads_per_store"] > 10
    np.testing.assert_allclose(actual.regret, expected.regret)


@pytest.mark.parametrize("name", ["pooled-ucb", "fedlinucb", "async-linucb"])
@pytest.mark.parametrize("settings", [Settings(), Settings(outcome_delay_s=60, eligibility=0.7)])
def test_comparator_finds_the_best_offer_of_identical_stores(name, settings):
    result = simulate_learner(generate_workload("identical-stores", store_count=200), name, settings)
    assert result.regret.sum() < 0.15 * result.best_value.sum()
