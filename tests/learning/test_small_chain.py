import numpy as np
import pytest

from fedbandit.protocol.clock import DAY_S
from tests.learning.evidence_samples import SampleChain, describe_chain, estimate_first_model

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
