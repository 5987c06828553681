from dataclasses import replace

import numpy as np
import pytest

from fedbandit.learning.evidence import create_evidence_table
from fedbandit.learning.observations import extract_observations
from fedbandit.learning.outliers import estimate_row_outlier_probability
from fedbandit.learning.prior import DEFAULT_OUTLIER_PROBABILITY, create_default_prior
from fedbandit.learning.prior_inflation import inflate_prior
from fedbandit.learning.spread import Spread
from fedbandit.simulation.coordinator_model import draw_noise

ROW_COUNT, OFFER_COUNT, RUN_LENGTH, RATE, VARIANCE, COST = 6000, 10, 200, 0.08, 0.08, 920_000_000


def estimate_from_factors(factor, seed, extra_variance=0.0):
    """Estimate from one noised row per store, whose lognormal rate is multiplied by `factor`."""
    rng, stores = np.random.default_rng(seed), np.arange(ROW_COUNT)
    rates = np.minimum(factor * RATE * rng.lognormal(-VARIANCE / 2, VARIANCE**0.5, ROW_COUNT), 1)
    table = create_evidence_table(
        store_index=stores,
        offer_number=stores % OFFER_COUNT,
        decision_count=RUN_LENGTH,
        noised_count=RUN_LENGTH,
        noised_sum=rng.binomial(RUN_LENGTH, rates) + draw_noise(np.full(ROW_COUNT, COST), rng),
        count_cost=COST,
        sum_cost=COST,
    )
    rows = extract_observations(table, np.arange(OFFER_COUNT), 1, 0.0)
    between_variance, spread = np.expm1(VARIANCE + extra_variance), Spread(0.04 + extra_variance, 0.04, 0.005)
    return estimate_row_outlier_probability(
        rows, np.full(ROW_COUNT, RATE), np.full(ROW_COUNT, between_variance), spread
    )


@pytest.mark.parametrize("seed", range(5))
def test_lognormal_stores_have_no_outliers(seed):
    assert estimate_from_factors(1.0, seed) == DEFAULT_OUTLIER_PROBABILITY


def test_outliers_on_many_offers_are_measured():
    assert estimate_from_factors(np.where(np.arange(ROW_COUNT) % 101 == 0, 5.0, 1.0), 0) == 0.01


def test_chain_wide_jump_of_one_offer_is_no_outlier():
    factor = np.where(np.arange(ROW_COUNT) % (5 * OFFER_COUNT) == 0, 5.0, 1.0)
    assert estimate_from_factors(factor, 0) == DEFAULT_OUTLIER_PROBABILITY


def test_only_a_small_chain_gets_an_inflated_prior():
    variance = np.full(3, 0.01)
    prior = replace(
        create_default_prior(np.ones(3), 0.0),
        mean_variance=variance,
        store_variance=variance,
        pending_variance=variance,
    )
    small, large = (inflate_prior(prior, np.zeros(3), store_count) for store_count in (50, 12_000))
    assert (small.store_variance > 0.15).all()
    assert small.pending_variance == pytest.approx(0, abs=1e-5)
    assert large.store_variance == pytest.approx(prior.store_variance)
    assert large.pending_variance == pytest.approx(prior.pending_variance, rel=0.01)
    assert large.misfit_probability == prior.misfit_probability < small.misfit_probability


def test_outliers_are_assumed_for_a_wide_spread_only_if_it_is_not_lognormal():
    rng = np.random.default_rng(0)
    lognormal, with_zeros = rng.lognormal(-0.05, 0.1**0.5, ROW_COUNT), (rng.random(ROW_COUNT) > 0.1) / 0.9
    assert estimate_from_factors(lognormal, 1, extra_variance=0.1) == DEFAULT_OUTLIER_PROBABILITY
    assert estimate_from_factors(with_zeros, 1, extra_variance=0.1) > DEFAULT_OUTLIER_PROBABILITY
