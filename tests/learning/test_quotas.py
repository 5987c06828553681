"""A real store learner paces its quotas, and the planner keeps shared decisions within their reserve."""

import math
from collections import Counter
from dataclasses import replace
from unittest import mock

import msgspec
import numpy as np
import pytest

from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.store import pacing, parameters
from fedbandit.learning.store.index import compute_index
from fedbandit.learning.store.learner import StoreLearner
from fedbandit.learning.store.matching import ranking as ranking_module
from fedbandit.learning.store.pacing import Quota
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from tests.learning.matched_store import MatchedStore
from tests.learning.samples import START_S, create_catalogue, draw_panel_evidence
from tests.learning.test_planner import PlannedStore

LIFTS = [1.0, 3.0, 8.0, 16.0]
RATES = np.outer(LIFTS, [0.04, 0.01, 0.01, 0.008])
"""Offer 0 is the best for most customers."""
CHECKOUTS_PER_DAY = 500
INTERVAL_S = DAY_S / CHECKOUTS_PER_DAY


class RecordingStore(MatchedStore):
    """Records the match level of each decision for offer 0."""

    def __init__(self, quota, rates=RATES, **options):
        super().__init__(rates, has_view=True, **options)
        self.levels, add_checkout = [], self.learner.add_checkout

        def record_checkout(offer_id, level):
            self.levels += [level] * (offer_id == "0")
            add_checkout(offer_id, level)

        self.learner.add_checkout = record_checkout
        self.learner.set_quotas({"0": quota})


def create_learner(quotas, offer_count=3):
    learner = StoreLearner(START_S)
    learner.set_offers(create_catalogue(offer_count), None, START_S)
    learner.set_quotas(quotas)
    learner.advance(START_S)
    return learner


def test_print_quota_is_spread_over_the_period_and_goes_to_the_best_matches():
    store = RecordingStore(Quota(prints=300, start_s=START_S, end_s=START_S + 10 * DAY_S))
    store.serve_checkouts(5 * CHECKOUTS_PER_DAY, INTERVAL_S)
    assert 150 <= len(store.levels) <= 200
    store.serve_checkouts(5 * CHECKOUTS_PER_DAY, INTERVAL_S)
    assert len(store.levels) == 300
    assert np.mean(np.array(store.levels) >= 2) > 0.75  # A fifth of the customers have these levels.


def test_preferred_offer_keeps_a_third_of_its_quota_for_the_second_half():
    store = RecordingStore(Quota(prints=300, start_s=START_S, end_s=START_S + 10 * DAY_S))
    store.serve_checkouts(5 * CHECKOUTS_PER_DAY, INTERVAL_S)
    assert len(store.levels) <= 200


def test_quota_above_the_demand_changes_no_decision():
    quotas = Quota(), Quota(1e6, 1e5, START_S, START_S + 2 * DAY_S)
    stores = [RecordingStore(quota) for quota in quotas]
    for store in stores:
        store.serve_checkouts(2 * CHECKOUTS_PER_DAY, INTERVAL_S)
    assert stores[0].levels == stores[1].levels


@pytest.mark.parametrize(("quota", "delay_s", "store_count"), [(40, 0.0, 1), (40, 2 * DAY_S, 6)])
def test_redemption_quota_counts_the_open_redemptions(quota, delay_s, store_count):
    """A store that counted only reports would exceed its quota by the redemptions that are open at the end."""
    offers = tuple(Offer(str(number), number, outcome_window_s=max(7 * delay_s, 30.0)) for number in range(4))
    redemption_count = 0
    for seed in range(store_count):
        store = RecordingStore(
            Quota(redemptions=quota, start_s=START_S, end_s=START_S + 14 * DAY_S),
            catalogue=Catalogue(offers),
            median_delay_s=delay_s,
            seed=seed,
        )
        store.learner.add_redemption = add_redemption = mock.Mock(wraps=store.learner.add_redemption)
        store.serve_checkouts(14 * 50, DAY_S / 50)
        redemption_count += sum(call.args[0] == "0" for call in add_redemption.call_args_list)
        redemption_count += sum(report[1] == "0" for report in store._reports)
    assert redemption_count / (quota * store_count) == pytest.approx(1.0, abs=0.12 if delay_s else 0.0)


@pytest.mark.parametrize("end_s", [START_S + 4 * DAY_S, math.inf])
@pytest.mark.parametrize(("quota", "min_count", "max_count"), [(150, 143, 150), (20_000, 0, 40)])
def test_store_without_levels_uses_its_quota_of_a_second_best_offer_if_the_cap_binds(
    quota, min_count, max_count, end_s
):
    """Other stores prefer such an offer, and cannot print more than their own quotas."""
    store = RecordingStore(Quota(prints=quota, start_s=START_S, end_s=end_s), np.outer(LIFTS, [0.02, 0.04, 0.01, 0.01]))
    store.serve_checkouts(4 * CHECKOUTS_PER_DAY, INTERVAL_S, matched_share=0.0)
    assert min_count <= len(store.levels) <= max_count


def test_exhausted_and_blocked_offers_are_never_selected():
    learner = create_learner({"0": Quota(prints=0), "1": Quota(prints=7, print_count=2), "2": Quota(prints=9)})
    learner.set_blocked("2", True)
    offer_ids = []
    for second in range(200):  # Several refreshes.
        learner.advance(START_S + second)
        offer_ids.append(learner.ranking.leader_id)
        learner.add_checkout(offer_ids[-1])
    assert Counter(offer_ids) == {"1": 5, None: 195}
    ranking = learner.ranking
    assert ranking.sort_offers() == []
    assert ranking.select_best_offer({"0", "1", "2"}) is ranking.select_matched_offer({"1": 2}, None) is None
    assert list(learner.prior_values) == ["0", "1", "2"]
    learner.set_blocked("2", False)
    assert ranking.leader_id == ranking.select_matched_offer({"1": 2}, None) == "2"
    assert [ranking.has_value(each) for each in "012"] == [False, False, True]


def test_prints_during_a_refresh_count_once():
    learner = create_learner({"0": Quota(prints=10)}, offer_count=1)
    job = learner.start_refresh(START_S + DAY_S)
    for _ in range(4):
        learner.add_checkout("0")
    job.run()
    learner.finish_refresh(job)
    for time_s in (START_S + DAY_S, START_S + 2 * DAY_S):
        learner.advance(time_s)
        for _ in range(3):
            assert learner.ranking.leader_id == "0"
            learner.add_checkout("0")
    assert learner.ranking.leader_id is None


def test_raised_quota_resumes_the_offer_and_an_unchanged_one_keeps_the_ranking():
    learner = create_learner({"0": Quota(prints=1)}, offer_count=1)
    learner.add_checkout("0")
    learner.set_quotas({"0": Quota(prints=1, print_count=0)})
    assert learner.has_ranking and learner.ranking.leader_id is None
    learner.set_quotas({"0": Quota(prints=2, print_count=1)})
    learner.advance(START_S)
    assert learner.ranking.leader_id == "0"


@pytest.mark.parametrize("listed_count", [4, 512])
@pytest.mark.parametrize("seed", range(10))
def test_choice_has_the_highest_score_while_values_change(seed, listed_count, monkeypatch):
    monkeypatch.setattr(ranking_module, "LISTED_PAIR_COUNT", listed_count)
    monkeypatch.setattr(ranking_module, "BATCH_GROWTH", 0.0)
    rng, offer_count = np.random.default_rng(seed), 40 if seed % 2 else 3
    ranking, offer_ids = create_learner({}, offer_count).ranking, list(map(str, range(offer_count)))
    ranking._factors = rng.lognormal(0, 1, ranking._factors.shape)
    for _ in range(150):
        column = ranking.columns[ranking.leader_id or "0"] if rng.random() < 0.5 else int(rng.integers(offer_count))
        ranking.set_value(column, float(rng.uniform(0.1, 2) * (rng.random() < 0.7)))
        indexes = np.array(ranking._values) * compute_index(*np.array(ranking._counters).T, parameters.STORE)
        levels = rng.integers(4, size=offer_count)
        scores = ranking._factors[levels, np.arange(offer_count)] * indexes
        choices = (
            (ranking.leader_id, indexes),
            (ranking.select_best_offer(set(offer_ids[1:])), indexes * (np.arange(offer_count) > 0)),
            (ranking.select_matched_offer(dict(zip(offer_ids, levels.tolist(), strict=True)), None), scores),
        )
        for offer_id, expected in choices:
            assert (offer_id is None) == (not expected.any())
            assert offer_id is None or expected[int(offer_id)] == pytest.approx(expected.max())
        if ranking.leader_id is not None:
            ranking.add_decision(ranking.leader_id)


def test_reserve_is_a_share_of_the_lower_quota_until_half_of_the_period():
    quota = Quota(1000, 20, 0.0, 100.0)
    limits = [pacing.compute_shared_limit(quota, rate, now_s) for rate, now_s in ((0.01, 0), (0.1, 49), (0.1, 50))]
    assert limits == [int(1000 * pacing.SHARED_SHARE), int(200 * pacing.SHARED_SHARE), 0]
    assert pacing.compute_shared_limit(Quota(1000, end_s=math.inf), 0.0, 1e9) == int(1000 * pacing.OPEN_SHARED_SHARE)


def test_planner_cuts_a_run_to_its_reserve_and_skips_a_far_smaller_one():
    store = PlannedStore()
    store.status = replace(store.status, shared_limits={"1": 3, "2": 12})
    store.run_for(1_000)
    assert Counter(store.shared) == {"0": 10, "2": 12}


def test_view_promises_no_pending_evidence_on_a_capped_offer():
    table, chain = draw_panel_evidence(np.full(4, 0.05), np.random.default_rng(0), 3000, 10, 2, 100, 0.2)
    first, *others = chain.catalogue.offers
    offers = msgspec.structs.replace(first, print_cap=100), *others
    chain = replace(chain, catalogue=msgspec.structs.replace(chain.catalogue, offers=offers))
    variances = estimate_models(table, chain, None).models[0].prior.pending_variance
    assert variances[0] < 1e-6 < variances[1:].min()
