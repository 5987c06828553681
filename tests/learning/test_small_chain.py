import numpy as np
import pytest

from fedbandit.learning.components import estimate_offer_variance
from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.evidence import create_evidence_table
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.learning.evidence_samples import (
    TYPICAL_CHECKOUTS_PER_DAY,
    SampleChain,
    create_catalogue,
    describe_chain,
    estimate_first_model,
)

OFFER_COUNT = 60


def estimate_prior(seed, store_count, reporting_count, store_sd):
    """Return the prior of a chain whose offers have equal means, from short runs."""
    sample = SampleChain.create(OFFER_COUNT, seed, store_sd=store_sd)
    sample.rates[:] = 0.05
    table = sample.draw_rows(reporting_count, offers_per_store=12, decision_count=60)
    return estimate_first_model(table, describe_chain(OFFER_COUNT, 3600.0, store_count)).prior


def test_only_a_small_chain_widens_an_uncertain_spread():
    small, large = (estimate_prior(0, store_count, 30, 0.2).store_variance for store_count in (50, 50_000))
    assert (small > 2 * large).all()


def test_small_chain_narrows_its_prior_once_rows_rule_out_a_wide_spread():
    few, many = (np.median(estimate_prior(0, 900, count, 0.05).store_variance) for count in (20, 900))
    assert many < 0.04 < few


@pytest.mark.parametrize(("offer_sd", "low", "high"), [(0.0, 0.0, 0.1), (0.5, 0.25, 0.5)])
def test_short_runs_separate_the_means_only_if_the_offers_differ(offer_sd, low, high):
    def estimate_log_mean_sd(seed):
        sample = SampleChain.create(OFFER_COUNT, seed, store_sd=0.6)
        sample.rates[:] = sample.random_source.lognormal(np.log(0.04), offer_sd, OFFER_COUNT)
        table = sample.draw_rows(40, offers_per_store=18, decision_count=30)
        return np.log(estimate_first_model(table, describe_chain(OFFER_COUNT, HOUR_S, 50)).prior.mean_rate).std()

    assert low <= np.median([estimate_log_mean_sd(seed) for seed in range(7)]) < high


@pytest.mark.parametrize("previous_variance", [0.01, 0.3, 2.0])
@pytest.mark.parametrize("true_variance", [0.02, 0.5])
def test_offer_variance_does_not_depend_on_the_previous_estimate(true_variance, previous_variance):
    error_variance = 0.05
    response = np.random.default_rng(0).normal(0, np.sqrt(true_variance + error_variance), 5000)
    information = np.full(len(response), previous_variance / (previous_variance + error_variance))
    square = (information * response) ** 2 / previous_variance
    expected = (response**2).mean() - error_variance
    assert estimate_offer_variance(previous_variance, square, information) == pytest.approx(expected, rel=0.03)


def test_small_chain_shares_short_runs_at_once_and_longer_ones_after_stores_have_explored():
    launch, later = (
        estimate_first_model(create_evidence_table(), describe_chain(OFFER_COUNT, now_s, 50)).demand
        for now_s in (0.0, DAY_S / 2)
    )
    assert launch.shared_fraction > 0.8 > later.shared_fraction
    assert launch.run_length.max() < 35 < later.run_length[later.run_length > 0].min()


def test_small_chain_searches_although_few_rows_suggest_a_narrow_spread():
    assert estimate_prior(0, 500, 100, 0.05).outlier_probability > 5e-4


def test_checks_are_rare_where_each_store_has_its_own_best_offer():
    def estimate_shared_fraction(store_sd):
        sample = SampleChain.create(OFFER_COUNT, segment_sd=0.0, store_sd=store_sd)
        sample.rates[:] = 0.05
        table = sample.draw_rows(6000, offers_per_store=8)
        return estimate_first_model(table, describe_chain(OFFER_COUNT, 4 * DAY_S, 2000)).demand.shared_fraction

    assert estimate_shared_fraction(0.6) < 0.1 * estimate_shared_fraction(0.2)


@pytest.mark.parametrize("seed", range(3))
def test_unrelated_stores_explore_about_as_much_as_without_a_view(seed):
    prior = estimate_prior(seed, 50, 30, 0.6)
    assert 0.25 < np.median(prior.store_variance + prior.mean_variance) < 0.6
    assert prior.misfit_probability > 0.2
    assert prior.outlier_probability >= 1e-3


def test_a_typical_store_can_finish_a_run_in_a_short_campaign():
    chain = describe_chain(60, 0.0, 150, catalogue=create_catalogue(60, end_s=2 * HOUR_S))
    demand = estimate_first_model(create_evidence_table(), chain).demand
    assert (demand.run_length < demand.deadline_s * TYPICAL_CHECKOUTS_PER_DAY / DAY_S).all()


def test_stores_leave_little_to_the_chain_if_no_run_fits_the_campaign():
    chain = describe_chain(60, 0.0, 500, catalogue=create_catalogue(60, end_s=60.0))
    prior = estimate_first_model(create_evidence_table(), chain).prior
    assert (prior.pending_variance < 0.2 * prior.mean_variance).all()


@pytest.mark.parametrize("seed", range(8))
def test_the_spread_of_few_rows_converges(seed):
    table = SampleChain.create(60, seed, store_sd=0.6).draw_rows(30, offers_per_store=16, decision_count=25)
    chain, fit, variances = describe_chain(60, HOUR_S, 48), None, []
    for _ in range(12):
        fit = estimate_models(table, chain, fit).fit
        variances.append(fit.spread.store_variance)
    assert variances[-1] == pytest.approx(variances[-2], rel=0.1)
