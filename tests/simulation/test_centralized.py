"""The centralized learner's estimates, against the hidden rates of decisions that the stores choose themselves."""

import subprocess
import sys
from dataclasses import replace
from statistics import geometric_mean

import numpy as np
import pytest

from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.engine import Customers, Settings, run_learner
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.learners.centralized.delays import Delays
from fedbandit.simulation.learners.centralized.learner import CentralizedLearner
from fedbandit.simulation.learners.centralized.probes import Outlook, plan_probe_counts
from fedbandit.simulation.scenarios import generate_workload

STORE_COUNT = 600
RELEASE_REGRET_BY_SEED = (79.6, 93.5, 43.4)
"""Of release 0.1.0's `centralized` on `similar-stores` with `STORE_COUNT` stores and the default settings."""


def fit_workload(workload, **settings):
    learner = CentralizedLearner(workload, Settings(**settings))
    run_learner(workload, lambda *_: learner, Settings(**settings))
    return learner


def compute_log_errors(learner, workload):
    """Return the errors of the chain's last rates, from the best offer to the worst."""
    rate = workload.redemption_rate[-1].mean(axis=0)
    estimate = np.average(np.exp(learner.get_log_rates()), axis=0, weights=np.bincount(workload.segment))
    return np.log(estimate / rate)[np.argsort(-rate * workload.offer_value)]


def test_it_imports_nothing_of_the_products_learner():
    code = "import sys, fedbandit.simulation.learners.centralized; print(*sys.modules)"
    modules = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=True).stdout.split()
    assert [name for name in modules if name.startswith("fedbandit.learning.")] == ["fedbandit.learning.arrays"]
    assert "fedbandit.simulation.population" not in modules


@pytest.mark.parametrize(
    ("name", "store_count", "settings", "expected_regret"),
    [
        ("store-types", 600, {"end_s": DAY_S}, 69.84),
        ("random-chain", 600, {"end_s": 3 * DAY_S}, 43.24),
        ("retail-hard", 300, {"end_s": 8 * DAY_S, "redemption_delay_s": 4 * DAY_S}, 74.67),
        ("retail-weekly", 300, {"end_s": 8 * DAY_S, "redemption_delay_s": 4 * DAY_S, "eligibility": 0.1}, 47.92),
        ("retail-contexts", 200, {"end_s": 8 * DAY_S}, 42.32),
        ("retail-contexts", 200, {"end_s": 8 * DAY_S, "redemption_delay_s": 4 * DAY_S}, 168.97),
    ],
)
def test_its_results_are_frozen(name, store_count, settings, expected_regret):
    """The published ratios and benchmarks/regret/baselines.csv depend on them."""
    workload = generate_workload(name, store_count, seed=1)
    result = simulate_learner(workload, "centralized", Settings(max_step_s=HOUR_S, **settings))
    assert result.regret.mean() == pytest.approx(expected_regret, rel=0.005)


def test_stores_that_serve_their_best_offers_bias_neither_means_nor_variances():
    workload = generate_workload("launch-day", STORE_COUNT)
    learner = fit_workload(workload, end_s=8 * HOUR_S)
    assert np.abs(compute_log_errors(learner, workload)[:5]).max() < 0.1
    assert np.median(learner.hierarchy.get_spread(learner.offers)) == pytest.approx(0.04, rel=0.3)
    assert learner.hierarchy.level_variance == pytest.approx(0.04, rel=0.3)


@pytest.mark.parametrize("store_count", [STORE_COUNT, 2000])
def test_a_planted_factor_is_found_at_its_size(store_count):
    workload, rng = generate_workload("launch-day", store_count), np.random.default_rng(0)
    loadings = rng.choice([-0.3, 0.3], workload.offer_count)
    rates = workload.redemption_rate * np.exp(np.outer(rng.normal(size=workload.store_count), loadings))
    learner = fit_workload(replace(workload, redemption_rate=np.minimum(rates, 1)), end_s=8 * HOUR_S)
    best = np.argsort(-rates[0].mean(axis=0) * workload.offer_value)[:8]
    _, strengths, directions = np.linalg.svd(learner.hierarchy.loadings[:, best])
    assert np.abs(np.corrcoef(directions[0], loadings[best])[0, 1]) > 0.9
    assert strengths[0] / np.sqrt(len(best)) == pytest.approx(0.3, rel=0.3)


def test_a_fall_of_the_best_offer_moves_its_path_and_not_its_spread():
    workload = generate_workload("launch-day", STORE_COUNT)
    rates = np.repeat(workload.redemption_rate[:1], 2, axis=0)
    offer = np.argmax(rates[0].mean(axis=0) * workload.offer_value)
    rates[1, :, offer] *= 0.5
    learner = fit_workload(
        replace(workload, redemption_rate=rates, phase_start_s=np.array([0, 5 * HOUR_S])), end_s=8 * HOUR_S
    )
    assert learner.paths.log_path[:, offer].mean() == pytest.approx(np.log(0.5), abs=0.15)
    assert learner.hierarchy.get_spread(learner.offers)[offer] < 0.08


def test_match_levels_beat_every_policy_that_ignores_them():
    workload = generate_workload("retail-contexts", 200, seed=2)
    result = simulate_learner(workload, "centralized", Settings(end_s=3 * DAY_S))
    customers = Customers(workload, Settings(), np.random.default_rng(0))
    blind_value = (customers.rates * workload.offer_value)[:, customers.active].max(axis=1)
    assert result.regret.sum() / result.best_value.sum() < (1 - blind_value.sum() / customers.best_value.sum()) / 2


def test_late_redemptions_do_not_bias_the_rates():
    workload = generate_workload("thin-traffic", STORE_COUNT)
    errors = compute_log_errors(fit_workload(workload, redemption_delay_s=DAY_S, end_s=4 * DAY_S), workload)
    assert abs(errors[:5].mean()) < 0.2


@pytest.mark.parametrize("sd", [0.3, 1.0])
def test_reported_shares_are_estimated_from_truncated_delays(sd):
    rng, delays, now_s = np.random.default_rng(0), Delays(window_s=DAY_S), 48 * HOUR_S
    starts_s, true_shares = np.arange(0, now_s, HOUR_S), []
    for start_s in starts_s:
        delays.add_decisions(start_s, start_s + HOUR_S, 100_000)
        decision_s = start_s + rng.uniform(0, HOUR_S, 4000)
        report_s = decision_s + 4 * HOUR_S * rng.lognormal(0, sd, 4000)
        delays.add_reports(decision_s[report_s <= now_s], report_s[report_s <= now_s])
        true_shares.append(np.mean(report_s <= now_s))
    delays.fit_shares(now_s)
    assert delays.get_shares(now_s - starts_s - HOUR_S / 2) == pytest.approx(true_shares, abs=0.05)


def test_only_an_uncertain_offer_that_may_be_the_best_is_probed():
    value, variance, ones = np.array([0.05, 0.04, 0.04, 0.005]), np.array([1e-4, 0.2, 1e-4, 0.05]), np.ones((1, 4))
    outlook = Outlook(np.log(value), variance, 0.02 * ones[0], 0 * ones, value * ones, 1e6 * ones, 0.055 - value)
    assert (plan_probe_counts(outlook) > 0).tolist() == [False, True, False, False]


@pytest.mark.filterwarnings("error")
def test_offers_can_end_before_the_first_redemption_is_reported():
    workload = generate_workload("thin-traffic", 20)
    workload.offer_end_s[2:] = HOUR_S
    learner = fit_workload(workload, redemption_delay_s=DAY_S, end_s=2 * DAY_S)
    assert learner.offers.tolist() == [0, 1]
    assert abs(np.log(np.exp(learner.get_log_rates()).mean() / workload.redemption_rate[0, :, :2].mean())) < 1.0


@pytest.mark.slow
def test_regret_on_similar_stores_is_at_most_that_of_the_first_release():
    ratios = []
    for seed, release_regret in enumerate(RELEASE_REGRET_BY_SEED):
        result = simulate_learner(generate_workload("similar-stores", STORE_COUNT, seed), "centralized", Settings())
        ratios.append(result.regret.mean() / release_regret)
    assert geometric_mean(ratios) <= 1


@pytest.mark.slow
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
