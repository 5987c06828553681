"""Factors, rates of 0, mislabelled stores and faulty stores, as the view reports them."""

import numpy as np
import pytest

from fedbandit.learning.faulty_stores import find_faulty_rows
from fedbandit.learning.observations import extract_observations
from fedbandit.protocol.clock import HOUR_S
from tests.learning.evidence_samples import SEGMENT_COUNT, SampleChain, describe_chain, estimate_first_model

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

OFFER_COUNT = 30
SHORT_RUNS = {"offers_per_store": 12, "decision_count": 80}


def estimate_prior(table, store_count=12_000):
    return estimate_first_model(table, describe_chain(OFFER_COUNT, 2 * HOUR_S, store_count)).prior


def find_faulty_stores(table):
    rows = extract_observations(table, np.arange(OFFER_COUNT), SEGMENT_COUNT, 2 * HOUR_S)
    return set(rows.group[find_faulty_rows(rows)])


@pytest.mark.parametrize("magnitude", [0.35, 0.9])
def test_short_runs_give_loadings_on_the_log_scale(magnitude):
    loadings = np.linspace(-magnitude, magnitude, OFFER_COUNT)
    prior = estimate_prior(SampleChain.create(OFFER_COUNT, loadings=loadings).draw_rows(4000, **SHORT_RUNS))
    covariance, expected = prior.loadings[:, :-1].T @ prior.loadings[:, :-1], np.outer(loadings, loadings)
    assert np.linalg.norm(covariance - expected) < 0.3 * np.linalg.norm(expected)
    assert 0.025 < np.median(prior.store_variance) < 0.07


def test_a_spread_that_factors_explain_does_not_raise_the_misfit_probability():
    with_factor = SampleChain.create(OFFER_COUNT, loadings=np.linspace(-0.7, 0.7, OFFER_COUNT))
    without_factor = SampleChain.create(OFFER_COUNT, store_sd=0.45)
    assert estimate_prior(with_factor.draw_rows(2000, **SHORT_RUNS)).misfit_probability < 0.15
    assert estimate_prior(without_factor.draw_rows(2000, **SHORT_RUNS)).misfit_probability > 0.4


def test_an_offer_without_rows_keeps_the_variance_of_the_factors():
    table = SampleChain.create(OFFER_COUNT, loadings=np.linspace(-0.7, 0.7, OFFER_COUNT)).draw_rows(2000, **SHORT_RUNS)
    prior = estimate_prior(table[table["offer_number"] > 0])
    assert not prior.loadings[:, 0].any()
    assert prior.store_variance[0] > 2 * prior.store_variance[1:-1].max()


@pytest.mark.parametrize(
    ("zero_share", "store_sd", "low", "high"), [(0.3, 0.2, 0.03, 0.1), (0.1, 0.2, 0.03, 0.1), (0.0, 0.6, 0.28, 0.45)]
)
def test_rates_of_zero_do_not_widen_the_prior(zero_share, store_sd, low, high):
    chain = SampleChain.create(OFFER_COUNT, store_sd=store_sd, zero_share=zero_share)
    assert low < np.median(estimate_prior(chain.draw_rows(1000, **SHORT_RUNS)).store_variance) < high


@pytest.mark.parametrize(("mislabelled_count", "low", "high"), [(0, 0.8, 1.2), (1000, 2.0, np.inf)])
def test_mislabelled_stores_widen_the_offers_that_do_better_in_other_segments(mislabelled_count, low, high):
    chain = SampleChain.create(OFFER_COUNT, segment_sd=0.5)
    table = chain.draw_rows(4000, **SHORT_RUNS)
    label = chain.random_source.integers(SEGMENT_COUNT, size=4000)[table["store_index"]]
    table["segment_index"] = np.where(table["store_index"] < mislabelled_count, label, table["segment_index"])
    variance = estimate_prior(table).store_variance[np.argsort(chain.rates[0] / chain.rates.mean(axis=0))]
    assert low < variance[:5].mean() / variance[-5:].mean() < high


@pytest.mark.parametrize("seed", range(4))
def test_a_store_that_reports_every_offer_as_redeemed_does_not_move_a_small_chains_view(seed):
    table = SampleChain.create(OFFER_COUNT, seed).draw_rows(20, offers_per_store=10, decision_count=12)
    is_faulty = table["store_index"] == 0
    table["noised_sum"][is_faulty] += table["decision_count"][is_faulty]
    prior, expected = estimate_prior(table, 48), estimate_prior(table[~is_faulty], 48)
    np.testing.assert_allclose(prior.mean_rate, expected.mean_rate, rtol=0.1)
    np.testing.assert_allclose(prior.mean_variance, expected.mean_variance, rtol=0.1)


@pytest.mark.parametrize("store_count", [1, 2, 20, 2000])
@pytest.mark.parametrize("decision_count", [12, 600])
def test_honest_stores_are_not_faulty(store_count, decision_count):
    chain = SampleChain.create(OFFER_COUNT, store_sd=0.6)
    assert not find_faulty_stores(chain.draw_rows(store_count, offers_per_store=8, decision_count=decision_count))


@pytest.mark.parametrize(
    ("column", "low", "high"), [("segment_index", 0, 0), ("offer_number", 0, 2), ("time_s", 3400, 3600)]
)
def test_high_rates_that_other_stores_share_are_not_faulty(column, low, high):
    table = SampleChain.create(OFFER_COUNT).draw_rows(600)
    is_high = (low <= table[column]) & (table[column] <= high)
    table["noised_sum"][is_high] = table["decision_count"][is_high] * 0.7
    assert not find_faulty_stores(table)


def test_one_high_offer_does_not_make_a_store_faulty():
    table = SampleChain.create(OFFER_COUNT).draw_rows(200)
    table["noised_sum"][0] = table["noised_sum"][4:8] = table["decision_count"][0]
    assert find_faulty_stores(table) == {1}


def test_a_store_with_many_decisions_and_no_redemptions_does_not_make_the_others_faulty():
    table = SampleChain.create(OFFER_COUNT).draw_rows(40)
    table["decision_count"][:4] = table["noised_count"][:4] = 2**24
    assert not find_faulty_stores(table)


@pytest.mark.parametrize("seed", range(6))
def test_extreme_rows_among_factors_give_valid_models(seed):
    chain = SampleChain.create(OFFER_COUNT, seed, loadings=np.linspace(-0.9, 0.9, OFFER_COUNT), zero_share=0.1)
    table, choose = chain.draw_rows(800, **SHORT_RUNS), chain.random_source.choice
    rows = choose(len(table), 60)
    table["decision_count"][rows] = table["noised_count"][rows] = choose([1, 100, 2**24], len(rows))
    table["noised_sum"][rows] = table["decision_count"][rows] * choose([0, 1], len(rows))
    table["sum_cost"][rows] = choose([1, 10**7, 2**53], len(rows))
    prior = estimate_prior(table)
    assert (
        abs(np.corrcoef(prior.loadings[np.abs(prior.loadings).sum(axis=1).argmax(), :-1], chain.loadings)[0, 1]) > 0.9
    )
    assert np.median(prior.store_variance) < 0.3


def test_a_large_cohort_with_a_tiny_cost_does_not_change_the_view():
    table = SampleChain.create(OFFER_COUNT).draw_rows(200)
    is_noisy = table["store_index"] < 50
    table["sum_cost"][is_noisy], table["noise_variance_factor"][is_noisy] = 1, 8
    table["decision_count"][is_noisy] = table["noised_count"][is_noisy] = table["noised_sum"][is_noisy] = 2**24
    prior, expected = estimate_prior(table), estimate_prior(table[~is_noisy])
    np.testing.assert_allclose(prior.store_variance, expected.store_variance, rtol=0.1)
    assert prior.misfit_probability == pytest.approx(expected.misfit_probability, rel=0.1)
