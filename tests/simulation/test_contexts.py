import numpy as np
import pytest

from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.errors import InputError
from fedbandit.simulation.engine import Learner, Settings, run_learner
from fedbandit.simulation.learners import load_learner_factory
from fedbandit.simulation.scenarios import generate_workload
from fedbandit.simulation.workload import build_workload

ARRAYS = generate_workload("retail-contexts", store_count=3).get_arrays()


class FirstOfferLearner(Learner):
    def __init__(self, campaign, settings):
        self.statistics = {"keyed_share": settings.keyed_share, "served": 0, "redeemed": 0}

    def run_step(self, step):
        stores = np.arange(len(step.decision_count))
        served, redeemed = step.serve_offers(stores, 0 * stores, step.decision_count.copy())
        self.statistics["served"] += served.sum()
        self.statistics["redeemed"] += redeemed.sum()

    def get_statistics(self):
        return self.statistics


def test_regret_is_measured_against_each_contexts_best_offer():
    workload = build_workload(
        vars(generate_workload("launch-day", 3))
        | {
            "offer_value": [1.0, 2.0],
            "offer_start_s": [0, 0],
            "offer_end_s": [1e9, 1e9],
            "redemption_rate": np.tile([0.8, 0.3], (1, 3, 1)),
            "context_match": [[1, 0], [0, 1]],
            "context_audience": [0, 0],
            "context_has_key": [True, False],
            "context_multiplier": [[1.5, 0.5], [0.5, 1.5]],
        }
    )
    result = run_learner(workload, FirstOfferLearner, Settings())
    statistics = result.statistics
    # The first offer has the rates 1 and 0.4, and the second the values 0.3 and 0.9.
    assert result.best_value.sum() / statistics["served"] == pytest.approx((1.0 + 0.9) / 2)
    assert result.regret.sum() / statistics["served"] == pytest.approx((0.9 - 0.4) / 2)
    assert statistics["redeemed"] / statistics["served"] == pytest.approx(0.7, abs=0.01)
    assert statistics["keyed_share"] == 0.5


def compute_lost_share(workload, learner_name, **settings):
    result = run_learner(workload, load_learner_factory(learner_name), Settings(end_s=4 * DAY_S, **settings))
    return result.regret.sum() / result.best_value.sum()


@pytest.mark.parametrize("learner_name", ["local-only", "federated"])
@pytest.mark.parametrize("settings", [{}, {"redemption_delay_s": 10_000.0, "eligibility": 0.5}])
def test_stores_that_pass_match_levels_lose_less(learner_name, settings):
    workload = generate_workload("matches", store_count=30, seed=1)
    with_levels, without_levels = (
        compute_lost_share(workload, learner_name, max_step_s=3600, uses_match_levels=each, **settings)
        for each in (True, False)
    )
    assert 0 < with_levels < 0.6 * without_levels


@pytest.mark.parametrize(
    ("name", "value", "expected_message"),
    [
        ("context_match", ARRAYS["context_match"] + 8, "context_match contains"),
        ("context_audience", [0], "context_audience has shape"),
        ("context_multiplier", 2 * ARRAYS["context_multiplier"], "context_multiplier has mean 2"),
        ("offer_discount", 0 * ARRAYS["offer_discount"], "offer_discount contains 0"),
    ],
)
def test_an_invalid_optional_array_is_named(name, value, expected_message):
    with pytest.raises(InputError, match=expected_message):
        build_workload(ARRAYS | {name: value})


def test_a_group_of_optional_arrays_must_be_complete():
    with pytest.raises(InputError, match="missing arrays: context_has_key"):
        build_workload({name: array for name, array in ARRAYS.items() if name != "context_has_key"})
