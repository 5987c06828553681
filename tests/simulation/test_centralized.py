"""The centralized learner's estimates on workloads that violate its model."""

from dataclasses import replace

import numpy as np
import pytest
from fedbandit.learning.prior import DEFAULT_OUTLIER_PROBABILITY

from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.engine import Settings
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.random_chains import generate_random_chain
from fedbandit.simulation.scenarios import SCENARIOS, generate_workload

TRUE_STORE_VARIANCE = 0.04


def estimate_statistics(name, store_count, **settings):
    workload = generate_workload(name, store_count)
    return simulate_learner(workload, "centralized", Settings(**settings)).statistics


@pytest.mark.parametrize(("effect_name", "has_outliers"), [("heavy-tails", True), ("segments", False)])
def test_stores_search_for_outliers_only_where_they_occur(effect_name, has_outliers):
    workload, _ = generate_random_chain(4, 2_000, [effect_name])
    statistics = simulate_learner(workload, "centralized", Settings(end_s=20 * HOUR_S)).statistics
    assert (statistics["outlier_probability"] > DEFAULT_OUTLIER_PROBABILITY) == has_outliers


def test_stores_that_redeem_everything_do_not_bias_the_store_variance():
    statistics = estimate_statistics("faulty-stores", 2_000, end_s=2 * HOUR_S)
    assert statistics["store_variance"] == pytest.approx(TRUE_STORE_VARIANCE, rel=0.25)


def test_discounted_evidence_does_not_collapse_the_store_variance():
    statistics = estimate_statistics("drift", 1_000, max_step_s=HOUR_S)
    assert statistics["store_variance"] > TRUE_STORE_VARIANCE / 2
    assert statistics["outlier_probability"] == DEFAULT_OUTLIER_PROBABILITY


@pytest.mark.parametrize("seed", [1, 5])
def test_small_store_variance_is_neither_lost_nor_taken_for_factors(seed):
    """On these seeds several offers compete. With one, the store variance is confounded with the level variance."""
    workload = generate_workload("similar-stores", 4_000, seed)
    statistics = simulate_learner(workload, "centralized", Settings(end_s=12 * HOUR_S)).statistics
    true_variance = SCENARIOS["similar-stores"].store_offer_sd ** 2
    assert true_variance / 2 < statistics["store_variance"] < 2 * true_variance
    assert statistics["factor_variance"] < true_variance / 100


def test_chain_wide_jump_is_not_taken_for_outliers_or_for_a_smaller_spread():
    workload = generate_workload("week", 1_500)
    rates = np.concatenate([workload.redemption_rate, workload.redemption_rate[:, :, ::-1]])
    workload = replace(workload, redemption_rate=rates, phase_start_s=np.array([0, 3 * DAY_S]))
    statistics = simulate_learner(workload, "centralized", Settings()).statistics
    assert statistics["outlier_probability"] == DEFAULT_OUTLIER_PROBABILITY
    assert statistics["store_variance"] > 0.75 * TRUE_STORE_VARIANCE


@pytest.mark.parametrize("slope_variance", [0.35**2, 0.0])
def test_traffic_slopes_are_fitted_only_where_rates_depend_on_traffic(slope_variance):
    workload = generate_workload("week", 2_000)
    slopes = np.random.default_rng(0).normal(0, slope_variance**0.5, workload.offer_count)
    log_traffic = np.log(workload.peak_decisions_per_s)
    rates = np.minimum(workload.redemption_rate * np.exp(np.outer(log_traffic - log_traffic.mean(), slopes)), 0.9)
    workload = replace(workload, redemption_rate=rates.astype(np.float32))
    statistics = simulate_learner(workload, "centralized", Settings(end_s=10 * HOUR_S)).statistics
    assert statistics["traffic_slope_variance"] == pytest.approx(slope_variance, rel=0.6)


def test_poor_offer_that_alone_becomes_the_best_is_typically_found_within_two_days():
    """The time of detection is random, and rounding changes it. About one run in ten takes longer."""
    workload = generate_workload("week", 1_500)
    rates = np.repeat(workload.redemption_rate[:1], 3, axis=0)
    mean_rate = rates[0].mean(axis=0)
    offer = np.argsort(mean_rate)[15]
    rates[1:, :, offer] *= 1.5 * mean_rate.max() / mean_rate[offer]
    workload = replace(workload, redemption_rate=rates, phase_start_s=np.array([0, 2 * DAY_S, 4 * DAY_S]))
    results = (simulate_learner(workload, "centralized", Settings(seed, end_s=5 * DAY_S)) for seed in range(7))
    regret_at_day = [np.interp(DAY_S * np.arange(6), run.curve_time_s, run.curve_regret_per_store) for run in results]
    daily_regret = np.diff(regret_at_day)
    assert np.median(daily_regret[:, 4] / daily_regret[:, 2]) < 1 / 4
