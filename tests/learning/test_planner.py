from collections import Counter
from dataclasses import replace

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.learning.model import Demand, SegmentModel
from fedbandit.learning.planner import (
    DEMAND_LIFETIME_S,
    DOWNLOAD_BURST,
    MAX_DOWNLOADS_PER_DAY,
    MAX_SHARED_FRACTION,
    SHARED_DECISION_BURST,
    Planner,
)
from fedbandit.learning.prior import create_default_prior
from fedbandit.learning.store_planner import Discard, Seal, SharingStatus, StorePlanner
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.errors import ProtocolError
from tests.learning.evidence_samples import BUDGET, create_catalogue

CATALOGUE = create_catalogue(3)


def create_demand(weight=(1, 1, 0), run_length=30, deadline_s=1e9, start_probability=1.0, min_run_count=2, hold_s=0):
    columns = np.array(np.broadcast_arrays(weight, run_length, deadline_s), dtype=float)
    return Demand(start_probability, BUDGET, 1.0, min_run_count, hold_s, *columns)


def create_model(download_interval_s=600.0, **options):
    prior = create_default_prior(np.ones(4), 0.0)
    return SegmentModel(np.arange(3), prior, create_demand(**options), np.zeros(3), download_interval_s)


class Store:
    """Drives a `StorePlanner` as the client does, at one checkout and one call of `advance` per second."""

    def __init__(self, model, min_download_interval_s=0.0, **status):
        self.planner = StorePlanner(np.random.default_rng(0), min_download_interval_s)
        self.planner.set_model(model, CATALOGUE)
        self.status = replace(SharingStatus(0.0, {}, True, BUDGET, 0.0, 0.0), **status)
        self.counts = Counter()

    def run_until_action(self, checkout_count, **changes):
        self.status = replace(self.status, **changes)
        for _ in range(checkout_count):
            if offer_id := self.planner.select_shared_offer():
                self.counts[offer_id] += 1
            self.status = replace(self.status, now_s=self.status.now_s + 1, shared_counts=self.counts)
            if action := self.planner.advance(self.status):
                return action
        return None


@given(st.floats(600, 5000), st.integers(0, 1000))
def test_a_store_with_a_slow_download_interval_downloads_soon_after_an_offer_starts(start_s, seed):
    catalogue = Catalogue((*CATALOGUE.offers, Offer("new", 3, start_s=start_s)))
    planner = StorePlanner(np.random.default_rng(seed), min_download_interval_s=600.0)
    planner.set_model(create_model(), catalogue)
    download_s = [0.0]
    while download_s[-1] < start_s:
        download_s.append(download_s[-1] + planner.draw_download_delay_s(download_s[-1]))
    assert np.diff(download_s).min() >= 600 - 1e-6
    assert np.diff(download_s).max() < 1400
    assert download_s[-1] <= start_s + 90 or download_s[-2] > start_s - 600


@pytest.mark.parametrize("min_interval_s", [0.0, 120.0, 200.0, 600.0])
def test_frequent_offer_starts_do_not_lift_the_download_limits(min_interval_s):
    offers = tuple(Offer(f"offer-{index}", index, start_s=index * (1.2 * min_interval_s + 1)) for index in range(700))
    planner = StorePlanner(np.random.default_rng(0), min_interval_s)
    planner.set_model(create_model(download_interval_s=5.0), Catalogue(offers))
    download_s = [0.0]
    while (next_s := download_s[-1] + planner.draw_download_delay_s(download_s[-1])) < DAY_S:
        download_s.append(next_s)
    assert np.diff(download_s).min() >= min_interval_s - 1e-6
    assert len(download_s[1:]) <= DOWNLOAD_BURST + MAX_DOWNLOADS_PER_DAY


@pytest.mark.parametrize(("view_age_s", "action_type"), [(100, Seal), (300, type(None))])
def test_a_store_with_a_slow_download_interval_shares_only_soon_after_a_download(view_age_s, action_type):
    store = Store(create_model(download_interval_s=5.0), min_download_interval_s=600.0, view_age_s=view_age_s)
    assert isinstance(store.run_until_action(100), action_type)
    assert store.counts.total() == (60 if action_type is Seal else 0)


def test_a_plan_is_sealed_when_its_runs_are_complete():
    store = Store(create_model())
    seal = store.run_until_action(100)
    assert sorted(seal.offer_ids) == ["offer-0", "offer-1"]
    assert list(store.counts.values()) == [30, 30]
    assert seal.count_cost + seal.sum_cost == BUDGET and 0 < seal.count_cost < seal.sum_cost


@pytest.mark.parametrize("run_length", [5, 6, 7, 8])
def test_a_launch_plan_starts_and_ends_without_waiting_for_the_evaluation_interval(run_length):
    store = Store(create_model(run_length=run_length))
    assert store.planner.advance(store.status) is None
    assert isinstance(store.run_until_action(1 + 2 * run_length), Seal)
    assert list(store.counts.values()) == [run_length, run_length]


@pytest.mark.parametrize(("hold_s", "run_count"), [(0, 1), (45, 2), (1e6, 3)])
def test_a_store_adds_runs_after_the_trigger_until_the_hold_time(hold_s, run_count):
    store = Store(create_model(weight=(1, 1, 1), min_run_count=1, hold_s=hold_s))
    assert isinstance(store.run_until_action(200), Seal)
    assert sum(count > 5 for count in store.counts.values()) == run_count


@pytest.mark.parametrize(("limits_trigger", "action", "run_count"), [(True, Seal, 2), (False, Discard, 3)])
def test_a_limited_trigger_fires_although_the_demanded_run_count_rises(limits_trigger, action, run_count):
    model = create_model(weight=(1, 1, 1), min_run_count=1)
    store = Store(replace(model, demand=replace(model.demand, limits_trigger=limits_trigger)))
    store.run_until_action(15)
    store.planner.set_model(create_model(weight=(1, 1, 1), min_run_count=20), CATALOGUE)
    assert isinstance(store.run_until_action(100), action)
    assert store.counts.total() // 30 == run_count


def test_a_run_is_not_begun_once_its_offer_has_lost_its_weight():
    store = Store(create_model(weight=(100, 1, 0), min_run_count=1, hold_s=1e6))
    store.run_until_action(15)
    store.planner.set_model(create_model(weight=(100, 1e-4, 0), min_run_count=1, hold_s=1e6), CATALOGUE)
    assert store.run_until_action(100).offer_ids == ("offer-0",)


@pytest.mark.parametrize("obstacle", [{"is_mature": False}, {"earliest_seal_s": np.inf}, {"view_age_s": 1500.0}])
def test_the_seal_waits_and_the_evidence_stays_one_increment(obstacle):
    store = Store(create_model(), **obstacle)
    assert store.run_until_action(500) is None
    assert max(store.counts.values()) == 30
    assert isinstance(store.run_until_action(1, is_mature=True, earliest_seal_s=0.0, view_age_s=0.0), Seal)


@pytest.mark.parametrize("status", [{"budget_left": 0}, {"view_age_s": DEMAND_LIFETIME_S}])
def test_no_plan_starts_without_budget_or_with_expired_demand(status):
    store = Store(create_model(), **status)
    assert store.run_until_action(200) is None
    assert not store.counts


def test_a_seal_never_costs_more_than_is_left():
    seal = Store(create_model(), budget_left=BUDGET // 2).run_until_action(100)
    assert seal.count_cost + seal.sum_cost == BUDGET // 2


def test_evidence_that_is_no_longer_useful_is_discarded():
    store = Store(create_model())
    store.run_until_action(10)
    store.planner.set_model(create_model(weight=(0, 0, 1), run_length=(0, 0, 30)), CATALOGUE)
    assert store.run_until_action(1) == Discard()


def test_an_offer_that_ends_is_not_served_and_does_not_block_the_seal():
    store = Store(create_model())
    offers = (msgspec.structs.replace(CATALOGUE.offers[0], end_s=5.0), *CATALOGUE.offers[1:])
    store.planner.set_model(create_model(min_run_count=1.5), msgspec.structs.replace(CATALOGUE, offers=offers))
    assert isinstance(store.run_until_action(100), Seal)
    assert store.counts["offer-0"] < 5


def test_a_store_too_slow_for_the_deadline_shares_nothing():
    store = Store(create_model(deadline_s=5))
    assert store.run_until_action(200) is None
    assert not store.counts


def test_a_hostile_model_cannot_lift_the_cap_on_shared_decisions():
    store, shared_count = Store(create_model(run_length=1e5)), 0
    for second in range(200):
        shared_count += sum(store.planner.select_shared_offer() is not None for _ in range(500))
        if second % 20 == 0:
            store.planner = StorePlanner.load(store.planner.dump(), np.random.default_rng(second))
            store.planner.set_model(create_model(run_length=1e5), CATALOGUE)
        store.planner.advance(replace(store.status, now_s=second))
    assert 0.08 * 100_000 < shared_count <= SHARED_DECISION_BURST + MAX_SHARED_FRACTION * 100_000


def test_a_hostile_model_cannot_lift_the_cap_on_downloads():
    planner = Store(create_model(download_interval_s=5.0)).planner
    download_s = np.cumsum([planner.draw_download_delay_s(0.0) for _ in range(1000)])
    assert download_s[20] < 200
    assert (download_s < DAY_S).sum() <= MAX_DOWNLOADS_PER_DAY + DOWNLOAD_BURST


def test_a_plan_survives_a_restart_and_a_reordered_catalogue():
    store = Store(create_model())
    store.run_until_action(35)
    store.planner = StorePlanner.load(store.planner.dump(), np.random.default_rng(1))
    reordered = msgspec.structs.replace(CATALOGUE, offers=CATALOGUE.offers[::-1])
    store.planner.set_model(create_model(weight=(0, 0, 1)), reordered)
    assert sorted(store.run_until_action(100).offer_ids) == ["offer-0", "offer-1"]
    assert list(store.counts.values()) == [30, 30]


def test_saved_state_of_another_version_is_refused():
    with pytest.raises(ProtocolError):
        StorePlanner.load(msgspec.msgpack.encode([2, [], False, 0.0]), np.random.default_rng(0))


def test_plans_start_and_name_offers_with_the_demanded_probabilities():
    store_count, weight = 4000, np.array([0.9, 0.6, 0.5])
    planner = Planner(store_count, np.random.default_rng(0))
    planner.set_demand(np.arange(store_count), create_demand(weight, start_probability=0.01, min_run_count=1), 600.0)
    budget_left = np.full(store_count, BUDGET)
    planner.add_checkouts(np.full(store_count, 100), 10.0, np.zeros(store_count), budget_left, np.ones(3, bool))
    plans = planner.offers[planner.has_plan]
    assert planner.has_plan.mean() == pytest.approx(1 - np.exp(-1), abs=0.03)
    np.testing.assert_allclose(np.bincount(plans[plans >= 0]) / len(plans), weight, atol=0.04)
