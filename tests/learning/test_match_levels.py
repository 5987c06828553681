"""The lifts of match levels in one store's learner."""

import itertools

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from scipy import optimize

from fedbandit.learning.store import state as layout
from fedbandit.learning.store.learner import StoreLearner
from fedbandit.learning.store.matching import fit
from fedbandit.learning.store.matching.parameters import MATCHING, Hypothesis
from fedbandit.learning.store.matching.refresh import create_initial_lifts
from fedbandit.learning.store.saved_state import decode_state
from fedbandit.protocol.clock import DAY_S
from tests.learning.matched_store import LEVEL_SHARES, MatchedStore, score_levels
from tests.learning.samples import create_catalogue

BASE_RATES = np.array([0.02, 0.018, 0.015, 0.015, 0.012, 0.01, 0.008, 0.005])
LIFTS = np.array([1.0, 3.0, 8.0, 16.0])
RATES = np.outer(LIFTS, BASE_RATES)
ALTERNATING_RATES = np.where(np.arange(8) % 2, RATES, RATES[::-1] / 2)


def sum_exposure(learner):
    return decode_state(learner.dump()).evidence[layout.get_cohort_rows(layout.EXPOSURE), 0].sum(axis=0)


@pytest.mark.parametrize(
    ("rates", "level_lifts"),
    [
        (RATES, ()),
        (RATES[[2, 0, 3, 1]] / 2, ()),
        (RATES[::-1] / 2, (1.0, 2.0, 4.0, 8.0)),
        (np.tile(5 * BASE_RATES, (4, 1)) ** 2 * 15, (1.0, 2.0, 4.0, 8.0)),
    ],
    ids=["ascending", "unordered", "reverse of the catalogue", "useless despite the catalogue"],
)
def test_store_learns_any_pattern_of_lifts(rates, level_lifts):
    store = MatchedStore(rates, replace(create_catalogue(8), level_lifts=level_lifts))
    store.serve_checkouts(12_000)
    assert store.serve_checkouts(3_000) < 0.06


def test_store_that_knows_the_means_learns_lifts_that_are_opposite_for_half_of_the_offers():
    """Without the means, one store in ten never tries the level that the other offers show to be the worst."""
    store = MatchedStore(ALTERNATING_RATES, has_view=True)
    store.serve_checkouts(12_000)
    assert store.serve_checkouts(3_000) < 0.06


def test_chain_counts_apply_at_once_and_own_evidence_overrules_them():
    level_counts = np.zeros((2, 8, 8))
    level_counts[0, :4], level_counts[1, :4] = 50.0, 50.0 / np.array([2.0, 0.4, 0.2, 0.1])[:, None]
    store = MatchedStore(RATES, has_view=True, level_counts=level_counts)
    store.serve_checkouts(1)
    store.set_catalogue(store.catalogue)
    assert (store.get_lifts()[0] > 10 * store.get_lifts()[3]).all()
    store.serve_checkouts(12_000)
    assert store.serve_checkouts(3_000) < 0.1


def test_catalogue_lifts_apply_from_the_first_checkout():
    store = MatchedStore(RATES, replace(create_catalogue(8), level_lifts=(2.0, 1.0, 8.0)))
    assert store.learner.ranking.select_matched_offer({"3": 1, "5": 2}, None) == "5"
    assert store.learner.ranking.select_matched_offer({"3": 1}, ["3", "4"]) == "4"


def test_late_redemptions_show_the_lifts_of_the_served_levels():
    store = MatchedStore(np.outer(LIFTS, np.full(8, 0.02)), median_delay_s=2 * DAY_S)
    store.set_catalogue(create_catalogue(8, outcome_window_s=14 * DAY_S))
    store.serve_checkouts(20_000, interval_s=20.0)
    lifts = np.log(store.get_lifts()).mean(axis=1)
    assert np.exp(lifts[3] - lifts[2]) == pytest.approx(2.0, rel=0.2)


def test_checkouts_without_levels_get_the_best_mean_and_teach_no_level():
    """Offer 0 has the best mean. If its checkouts without levels counted as level 0, that lift would be near 1."""
    store = MatchedStore(np.array([[0.02, 0.06], [0.1, 0.06], [0.3, 0.06], [0.6, 0.06]]))
    store.serve_checkouts(10_000, matched_share=0.3)
    assert store.learner.ranking.leader_id == "0"
    assert store.learner.rates["0"] == pytest.approx(0.123, rel=0.15)
    assert store.get_lifts()[0, 0] < 0.5


@pytest.mark.parametrize("interruption", [None, "pause", "restart"])
def test_shared_lifts_outlast_the_offers_that_showed_them(interruption):
    store = MatchedStore(np.tile(RATES, 2), create_catalogue(8))
    store.serve_checkouts(5_000)
    if interruption == "pause":
        store.set_catalogue(create_catalogue(8, is_paused=True))
    elif interruption == "restart":
        store.learner = StoreLearner.load(store.learner.dump())
    store.set_catalogue(replace(store.catalogue, offers=create_catalogue(16).offers[8:]))
    lifts = store.get_lifts()[:, :8]
    assert lifts[3] / lifts[1] == pytest.approx(16 / 3, rel=0.35)


def test_hundreds_of_ended_offers_with_a_few_decisions_each_keep_the_shared_lifts():
    shares = np.array([0.97, 0.01, 0.01, 0.01])
    store = MatchedStore(np.outer([1, 2, 4, 8], np.full(1208, 0.015)), create_catalogue(1200), level_shares=shares)
    for offer, level in zip(range(1200), itertools.cycle([0, 3])):
        store.learner.sample_levels({str(offer): 3}, None)
        for _ in range(2):
            store.learner.add_checkout(str(offer), level)
            if store.rng.random() < store.rates[level, offer]:
                store.learner.add_redemption(str(offer), store.now_s, 0, level)
    store.now_s += DAY_S
    store.set_catalogue(store.catalogue)
    store.set_catalogue(replace(store.catalogue, offers=create_catalogue(1208).offers[1200:]))
    lifts = store.get_lifts()[:, 0]
    assert lifts[3] / lifts[0] == pytest.approx(8, rel=0.45)


@pytest.mark.parametrize("has_refreshed", [False, True])
def test_withdrawal_removes_the_exposure_of_its_decision(has_refreshed):
    store = MatchedStore(RATES)
    store.serve_checkouts(2_000)
    learner, decision_s = store.learner, store.now_s
    learner.add_checkout("0", 3)
    if has_refreshed:
        store.now_s += 1
        store.set_catalogue(store.catalogue)
    exposure = sum_exposure(learner)
    learner.remove_decision("0", decision_s, 3)
    assert store.get_lifts()[3, 0] > 2
    assert exposure - sum_exposure(learner) == pytest.approx(np.eye(8)[0] * store.get_lifts()[3, 0], abs=0.01)


def test_saved_state_keeps_the_lifts_in_a_size_that_depends_on_no_level():
    stores = [MatchedStore(RATES, level_shares=each) for each in (LEVEL_SHARES, [1, 0, 0, 0])]
    for store in stores:
        store.serve_checkouts(1_000)
    assert len({len(store.learner.dump()) for store in stores}) == 1
    store, scores = stores[0], []
    for learner in (store.learner, StoreLearner.load(store.learner.dump())):
        store.learner = learner
        store.set_catalogue(store.catalogue)
        scores.append(score_levels(store.learner.ranking, list("01234567")))
    assert scores[1] == pytest.approx(scores[0], rel=1e-3)


@settings(max_examples=15, deadline=None, derandomize=True)
@given(seed=st.integers(0, 99), eligible=st.none() | st.sets(st.sampled_from("0123456789x")))
def test_selection_finds_the_highest_score_among_the_eligible_offers(seed, eligible):
    rng = np.random.default_rng(seed)
    store = MatchedStore(np.outer(LIFTS, rng.uniform(0.005, 0.05, 10)), seed=seed)
    offer_ids = [each for each in "0123456789" if eligible is None or each in eligible]
    for _ in range(40):
        store.serve_checkouts(15, matched_share=0.7)
        levels = rng.integers(8, size=len(offer_ids))
        selected = store.learner.ranking.select_matched_offer(
            dict(zip(offer_ids, levels.tolist(), strict=True)), eligible
        )
        scores = score_levels(store.learner.ranking, offer_ids)[np.arange(len(offer_ids)), levels]
        assert scores[offer_ids.index(selected)] > 0.9 * scores.max() if offer_ids else selected is None


@pytest.mark.parametrize("redeemed_share", [0.0, 1.0])
@pytest.mark.parametrize("level_lifts", [(), (0.001, 1000.0) * 4])
def test_extreme_outcomes_and_lifts_leave_scores_positive_and_finite(redeemed_share, level_lifts):
    rates = np.outer([redeemed_share, 1 - redeemed_share] * 4, np.ones(3))
    store = MatchedStore(rates, replace(create_catalogue(3), level_lifts=level_lifts), level_shares=np.full(8, 1 / 8))
    store.serve_checkouts(3_000, interval_s=600.0)
    scores = score_levels(store.learner.ranking, list("012"))
    assert np.isfinite(scores).all() and (scores > 0).all()
    assert store.serve_checkouts(500) < 0.05


def test_fit_converges_to_the_mode_of_the_exact_posterior():
    rng, parameters = np.random.default_rng(0), MATCHING._replace(hypotheses=(Hypothesis(1.0, 0.0, 1.0, 0.1),))
    shares, expected = rng.dirichlet(np.ones(3), 5).T, rng.uniform(20, 80, (3, 5))
    redeemed = rng.poisson(expected * np.array([[0.4], [1], [2]]) * rng.lognormal(0, 0.3, (3, 5))).astype(float)

    def compute_lifts(unknowns):
        lifts = np.exp(unknowns[:3, None] + unknowns[3:18].reshape(3, 5))
        return lifts / (shares * lifts).sum(axis=0)

    def compute_deviance(unknowns):
        means = expected * compute_lifts(unknowns) * np.exp(unknowns[18:23] + unknowns[23])
        variances = np.repeat([1.0, 0.1, 0.05, 0.2], [3, 15, 5, 1])
        return (means - redeemed * np.log(means)).sum() + 0.5 * (unknowns**2 / variances).sum()

    counts = fit.Counts(redeemed[None], expected[None], shares[None], np.ones((1, 3, 5)))
    prior = create_initial_lifts((1.0,), 3, parameters)
    lifts = np.exp(fit.Likelihood(counts, 0.05, parameters).infer_lifts(prior, 0.2).log_lifts[0])
    exact = compute_lifts(optimize.minimize(compute_deviance, np.zeros(24)).x)
    assert lifts / (shares * lifts).sum(axis=0) == pytest.approx(exact, rel=0.05)
