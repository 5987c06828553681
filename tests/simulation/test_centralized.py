"""The centralized learner's estimates on workloads that violate its model."""

import pytest

from fedbandit.learning.prior import DEFAULT_OUTLIER_PROBABILITY
from fedbandit.protocol.clock import HOUR_S
from fedbandit.simulation.engine import Settings
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.scenarios import generate_workload

TRUE_STORE_VARIANCE = 0.04


def estimate_statistics(name, store_count, **settings):
    workload = generate_workload(name, store_count)
    return simulate_learner(workload, "centralized", Settings(**settings)).statistics


@pytest.mark.parametrize(
    ("name", "has_outliers"), [("local-favourites", True), ("heavy-tails", True), ("store-types", False)]
)
def test_stores_search_for_outliers_only_where_they_occur(name, has_outliers):
    statistics = estimate_statistics(name, 2_000, end_s=10 * HOUR_S)
    assert (statistics["outlier_probability"] > DEFAULT_OUTLIER_PROBABILITY) == has_outliers


def test_stores_that_redeem_everything_do_not_collapse_the_store_variance():
    assert estimate_statistics("faulty-stores", 2_000, end_s=2 * HOUR_S)["store_variance"] > TRUE_STORE_VARIANCE / 2


def test_discounted_evidence_does_not_collapse_the_store_variance():
    statistics = estimate_statistics("drift", 1_000, max_step_s=HOUR_S)
    assert statistics["store_variance"] > TRUE_STORE_VARIANCE / 2
    assert statistics["outlier_probability"] == DEFAULT_OUTLIER_PROBABILITY
