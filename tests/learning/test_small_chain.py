"""What the estimator tells the stores when it has few or short runs."""

import numpy as np
import pytest

from fedbandit.learning.estimator import estimate_models
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.engine import Settings
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.scenarios import generate_workload
from tests.learning.samples import draw_panel_evidence, estimate_prior

OFFER_COUNT = 60
EQUAL_RATES = np.full(OFFER_COUNT, 0.05)


def estimate_short_run_prior(seed, store_count, reporting_count, store_sd):
    rng = np.random.default_rng(seed)
    return estimate_prior(*draw_panel_evidence(EQUAL_RATES, rng, store_count, reporting_count, 12, 60, store_sd))


def compute_spread(prior):
    return prior.store_variance + (prior.loadings**2).sum(axis=0)


@pytest.mark.parametrize(("store_count", "reporting_count"), [(3000, 400), (3000, 100), (50, 50)])
def test_error_variances_are_calibrated(store_count, reporting_count):
    scores = []
    for seed in range(20):
        rng = np.random.default_rng(seed)
        rates = rng.lognormal(np.log(0.05), 0.4, 20)
        prior = estimate_prior(*draw_panel_evidence(rates, rng, store_count, reporting_count, 4, 600, 0.2))
        scores.append(np.log(prior.mean_rate / rates) / np.sqrt(prior.mean_variance))
    assert abs(np.mean(scores)) < 0.3
    assert 0.8 < np.std(scores) < 1.2


def test_runs_that_are_mostly_noise_neither_raise_the_rates_nor_hide_how_they_differ():
    ratios, variances = [], []
    for rng in map(np.random.default_rng, range(16)):
        rates = rng.lognormal(np.log(0.01), 0.7, 80)
        estimate = estimate_models(*draw_panel_evidence(rates, rng, 1000, 400, 3, 30, 0.13), None)
        ratios.append(estimate.models[0].prior.mean_rate.sum() / rates.sum())
        variances.append(estimate.fit.paths.dynamics.offer_variance)
    assert np.mean(ratios) == pytest.approx(1, abs=0.15) and np.mean(variances) > 0.33


def test_small_chain_narrows_its_prior_once_rows_rule_out_a_wide_spread():
    assert np.median(compute_spread(estimate_short_run_prior(0, 900, 900, 0.05))) < 0.04


@pytest.mark.parametrize(("offer_sd", "low", "high"), [(0.0, 0.0, 0.1), (0.5, 0.25, 0.5)])
def test_short_runs_separate_the_means_only_if_the_offers_differ(offer_sd, low, high):
    def estimate_log_mean_sd(seed):
        rng = np.random.default_rng(seed)
        rates = rng.lognormal(np.log(0.04), offer_sd, OFFER_COUNT)
        return np.log(estimate_prior(*draw_panel_evidence(rates, rng, 50, 40, 18, 30, 0.6)).mean_rate).std()

    assert low <= np.median([estimate_log_mean_sd(seed) for seed in range(7)]) < high


@pytest.mark.parametrize("seed", range(4))
def test_negative_sums_do_not_separate_the_means(seed):
    """Each offer has one or two short runs, and in a tenth of them the noise is -4."""
    table, chain = draw_panel_evidence(EQUAL_RATES, np.random.default_rng(seed), 50, 45, 2, 30, 0.2)
    table["noised_sum"][::10], fit = -4, None
    for _ in range(30):
        fit = estimate_models(table, chain, fit).fit
    assert fit.paths.offer[-1].std() < 0.4


def test_small_chain_searches_although_few_rows_suggest_a_narrow_spread():
    assert (estimate_short_run_prior(0, 500, 100, 0.05).outlier_probability > 5e-4).all()


@pytest.mark.parametrize(("store_sd", "lower", "upper"), [(0.2, 0.015, 0.08), (0.6, 0.15, 0.72)])
def test_few_short_runs_show_the_order_of_magnitude_of_the_spread(store_sd, lower, upper):
    spreads = [compute_spread(estimate_short_run_prior(seed, 50, 30, store_sd)) for seed in range(8)]
    assert lower < np.median(spreads) < upper


@pytest.mark.slow
@pytest.mark.xfail(raises=AssertionError, reason="their shared decisions cost more than the view saves")
def test_unrelated_stores_lose_no_more_than_alone():
    settings, ratios = Settings(max_step_s=HOUR_S, end_s=2 * DAY_S), []
    for workload in (generate_workload("unrelated-stores", 50, seed) for seed in range(3)):
        shared, alone = (
            simulate_learner(workload, each, settings).regret.mean() for each in ("federated", "local-only")
        )
        ratios.append(shared / alone)
    assert np.mean(ratios) < 1.05


@pytest.mark.parametrize("seed", range(3))
def test_unrelated_stores_search_for_outliers(seed):
    assert (estimate_short_run_prior(seed, 50, 30, 0.6).outlier_probability >= 1e-3).all()


@pytest.mark.parametrize("seed", range(8))
def test_the_spread_of_few_rows_converges(seed):
    table, chain = draw_panel_evidence(EQUAL_RATES, np.random.default_rng(seed), 48, 30, 16, 25, 0.6)
    fit, variances = None, []
    for _ in range(12):
        fit = estimate_models(table, chain, fit).fit
        variances.append(fit.structure.spread.mean())
    assert variances[-1] == pytest.approx(variances[-2], rel=0.1)
