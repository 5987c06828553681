import math

import numpy as np
import pytest

from fedbandit.learning.outliers import SEARCH_MARGIN, compute_count_density
from fedbandit.privacy.budget import compute_noise_variance, convert_to_epsilon
from tests.learning.evidence_samples import SUM_COST, SampleChain, describe_chain, estimate_first_model

OFFER_COUNT, RUN_LENGTH = 30, 100
NEGLIGIBLE_PROBABILITY = 1e-5


def draw_table(store_count=3000, seed=0, **options):
    return SampleChain.create(OFFER_COUNT, seed, **options).draw_rows(store_count, decision_count=RUN_LENGTH)


def estimate_probability(table, store_count=12_000):
    chain = describe_chain(OFFER_COUNT, 3600.0, store_count, budget_left_fraction=0.5)
    return estimate_first_model(table, chain).prior.outlier_probability


@pytest.mark.parametrize(("seed", "store_sd"), [(0, 0.0), (1, 0.2), (2, 0.2), (3, 0.4)])
def test_lognormal_stores_have_no_outliers(seed, store_sd):
    assert estimate_probability(draw_table(seed=seed, store_sd=store_sd)) < NEGLIGIBLE_PROBABILITY


def test_stores_that_try_every_offer_anyway_search_without_evidence():
    sample = SampleChain.create(OFFER_COUNT, segment_sd=0.0, store_sd=0.6)
    sample.rates[:] = 0.05
    assert estimate_probability(sample.draw_rows(3000, decision_count=RUN_LENGTH)) >= 1e-3


def test_outliers_on_many_offers_are_measured():
    table = draw_table()
    table["noised_sum"][::601] = 0.3 * RUN_LENGTH
    assert 0.5 / 601 < estimate_probability(table) / SEARCH_MARGIN < 2 / 601


def test_change_of_one_offer_is_no_outlier():
    table = draw_table()
    table["noised_sum"][np.flatnonzero(table["offer_number"] == 0)[-20:]] = 0.5 * RUN_LENGTH
    assert estimate_probability(table) < NEGLIGIBLE_PROBABILITY


def test_one_faulty_store_counts_as_one_outlier():
    table = SampleChain.create(OFFER_COUNT).draw_rows(1000, offers_per_store=12, decision_count=RUN_LENGTH)
    table["noised_sum"][table["store_index"] == 0] = RUN_LENGTH
    assert estimate_probability(table) < NEGLIGIBLE_PROBABILITY


def test_only_a_small_chain_searches_without_evidence():
    small, large = (estimate_probability(draw_table(100), store_count) for store_count in (200, 30_000))
    assert small > 3e-4
    assert large < NEGLIGIBLE_PROBABILITY


def draw_table_with_poor_offers(store_count):
    """All offers but the first three are poor."""
    sample = SampleChain.create(OFFER_COUNT)
    sample.rates[:] = np.where(np.arange(OFFER_COUNT) < 3, 0.1, 0.02)
    return sample.draw_rows(store_count, decision_count=RUN_LENGTH)


def test_chain_searches_on_an_upper_bound_once_its_survey_ends_undecided():
    table = draw_table_with_poor_offers(2400)
    for offer_number in (4, 5):
        table["noised_sum"][np.flatnonzero(table["offer_number"] == offer_number)[0]] = 0.3 * RUN_LENGTH
    # The table holds more than `MAX_SURVEY_ROWS_PER_STORE` decisive rows per store only for the smaller chain.
    assert estimate_probability(table, 2000) > 8e-4
    assert estimate_probability(table, 12_000) < NEGLIGIBLE_PROBABILITY


def test_survey_asks_for_long_runs_of_poor_offers_until_outliers_are_ruled_out():
    table = draw_table_with_poor_offers(4000)
    is_good = table["offer_number"] < 3
    unsurveyed = table[is_good | (table["store_index"] < 100)]
    chain = describe_chain(OFFER_COUNT, 3600.0)
    before, after = (estimate_first_model(each, chain).demand for each in (unsurveyed, table))
    assert (before.run_length[3:] * 0.1 > 7).all()
    assert before.weight[3:].sum() > 1
    assert (after.run_length[3:] * 0.1 < 7).all()


@pytest.mark.parametrize("expected_count", [0.5, 3.0, 10.0])
def test_count_density_follows_the_exact_convolution_into_its_tail(expected_count):
    noised_sum, count = np.arange(-3.0, 41.0), np.arange(150)
    poisson = np.exp(count * np.log(expected_count) - expected_count - [math.lgamma(each + 1) for each in count])
    epsilon = convert_to_epsilon(SUM_COST)
    exact = np.tanh(epsilon / 2) * np.exp(-epsilon * np.abs(noised_sum[:, None] - count)) @ poisson
    ones = np.ones(len(noised_sum))
    density = compute_count_density(
        noised_sum, 100 * ones, compute_noise_variance(SUM_COST) * ones, np.log(expected_count / 100) * ones, 0.0
    )
    assert np.abs(np.log(density / exact))[noised_sum >= expected_count].max() < 1.5
