"""Properties of a store with match levels: it tries every offer and level, and its lifts converge from any state."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedbandit.learning.store.learner import StoreLearner
from fedbandit.learning.store.matching import fit
from fedbandit.learning.store.matching import state as layout
from fedbandit.learning.store.matching.parameters import MATCHING
from fedbandit.learning.store.matching.refresh import create_initial_lifts
from fedbandit.protocol.clock import DAY_S
from tests.learning.matched_store import MatchedStore
from tests.learning.samples import START_S, create_catalogue

INTERVAL_S = DAY_S / 1_000


def create_flyer(offer_count, level_lifts):
    return replace(
        create_catalogue(offer_count, end_s=START_S + 10 * DAY_S), level_lifts=tuple(map(float, level_lifts))
    )


@pytest.mark.parametrize("seed", range(12))
def test_best_offer_is_found_although_no_customer_matches_it(seed):
    rng = np.random.default_rng(seed)
    offer_count, lifts = rng.choice([20, 60, 200]), np.geomspace(1 / rng.choice([2, 8, 30]), 1, 4)
    unmatched_count, top_rate = rng.integers(1, 7), rng.uniform(0.05, 0.15)
    shares = np.tile(rng.dirichlet([6, 2.5, 1, 1])[:, None], offer_count)
    shares[:, :unmatched_count] = np.eye(4)[rng.integers(2), :, None]
    rates = np.outer(top_rate * lifts, rng.lognormal(0, 0.15, offer_count))
    rates[:, 0] = 3 * top_rate
    level_lifts = [(), lifts, (1, 10, 100, 1000), lifts[::-1]][seed % 4]
    store = MatchedStore(rates, create_flyer(offer_count, level_lifts), level_shares=shares, seed=seed)
    store.serve_checkouts(4_000, INTERVAL_S)
    assert store.serve_checkouts(1_000, INTERVAL_S) < 0.1


@pytest.mark.parametrize("seed", range(6))
def test_levels_are_tried_although_every_customer_has_the_level_that_the_catalogue_prefers(seed):
    rng = np.random.default_rng(seed)
    lifts = np.geomspace(1, rng.choice([4, 8, 16]), 4)
    rates = np.outer(rng.uniform(0.05, 0.15) * lifts / lifts[-1], np.ones(60))
    store = MatchedStore(rates, create_flyer(60, lifts[::-1]), level_shares=[0.55, 0.2, 0.15, 0.1], seed=seed)
    store.serve_checkouts(5_000, INTERVAL_S)
    assert store.serve_checkouts(1_000, INTERVAL_S) < 0.15


@pytest.mark.parametrize("seed", range(40))
def test_fit_converges_to_the_same_lifts_from_any_start(seed):
    rng, shape = np.random.default_rng(seed), (1, 4, [3, 30, 600][seed % 3])
    shares = np.broadcast_to(rng.dirichlet(np.full(4, 2.0))[:, None], shape)
    expected = shares * 10 ** rng.uniform(1, 6) / shape[2]
    redeemed = rng.poisson(expected * rng.lognormal(0, 1, (4, 1)) * rng.lognormal(0, 0.3, shape)).astype(float)
    prior = create_initial_lifts(tuple(rng.lognormal(0, 1.5, 4).tolist()), 4, MATCHING)

    def iterate_fit(log_lifts):
        for _ in range(20):
            lifts = np.exp(log_lifts) / fit.sum_levels(shares * np.exp(log_lifts))
            likelihood = fit.Likelihood(fit.Counts(redeemed, expected, shares, lifts), 0.3, MATCHING)
            log_lifts = likelihood.infer_lifts(prior, 1.0).log_lifts
        return log_lifts - log_lifts.mean(axis=1, keepdims=True)

    reference = iterate_fit(np.zeros(shape))
    for start_shape in (1, 4, 1), shape:
        assert iterate_fit(np.broadcast_to(rng.choice([-5.0, 5.0], start_shape), shape)) == pytest.approx(
            reference, abs=0.05
        )


def test_saved_lifts_at_their_limits_recover():
    store = MatchedStore(np.outer([0.16, 0.08, 0.03, 0.01], np.ones(200)), level_shares=[0.01, 0.01, 0.49, 0.49])
    store.serve_checkouts(3_000)
    store.learner._lifts.get_state().cells[layout.LIFT, 0, :4] = np.exp([-9.0, -9.0, 0.7, 0.7])[:, None]
    store.learner = StoreLearner.load(store.learner.dump())
    store.set_catalogue(store.catalogue)
    store.serve_checkouts(2_000)
    assert store.serve_checkouts(1_000) < 0.1


def test_ended_offers_of_a_diverged_fit_are_forgotten(monkeypatch):
    rates = np.outer([0.16, 0.08, 0.03, 0.01], np.ones(400))
    store = MatchedStore(rates, create_catalogue(200), level_shares=[0.01, 0.01, 0.49, 0.49])
    store.serve_checkouts(3_000)
    store.learner._lifts.get_state().cells[layout.LIFT, 0, :4] = np.exp([-9.0, -9.0, 0.7, 0.7])[:, None]
    with monkeypatch.context() as patch:  # The linearization of release 0.4.0.
        patch.setattr(fit, "_compute_min_rate", lambda redeemed, expected: 0.0)
        store.set_catalogue(replace(store.catalogue, offers=create_catalogue(400).offers[200:]))
    store.learner = StoreLearner.load(store.learner.dump())
    store.set_catalogue(store.catalogue)
    store.serve_checkouts(3_000)
    lifts = store.get_lifts()[:, :200].mean(axis=1)
    assert lifts[0] / lifts[2] == pytest.approx(0.16 / 0.03, rel=0.5)


LATE_LEAD = pytest.mark.xfail(raises=AssertionError, reason="the few matching customers have not shown its lead yet")


@pytest.mark.parametrize("seed", [*range(16), pytest.param(116, marks=LATE_LEAD)])
def test_best_offer_is_found_although_few_customers_match_it(seed):
    """2% of the customers match offer 0, and 30% of all redeem it."""
    rates, shares = np.outer([0.012, 0.024, 0.048, 0.096], np.ones(60)), np.outer([0.6, 0.25, 0.1, 0.05], np.ones(60))
    rates[:, 0], shares[:, 0] = 0.3, [0.98, 0, 0, 0.02]
    store = MatchedStore(rates, create_flyer(60, (1, 2, 4, 8)), level_shares=shares, seed=seed)
    store.serve_checkouts(6_000, INTERVAL_S)
    assert store.serve_checkouts(1_000, INTERVAL_S) < 0.1
