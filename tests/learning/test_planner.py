import math
from collections import Counter
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fedbandit.learning.store import downloads, sharing
from fedbandit.learning.store.planner import Discard, Seal, SharingStatus, StorePlanner
from fedbandit.learning.view import demand as lottery
from fedbandit.learning.view.demand import Demand
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.learning.samples import BUDGET, START_S, create_catalogue

ONES = np.ones(3)
DEMAND = Demand(1.0, 1.0, 20, 3, 600.0, ONES, np.array([10.0, 20.0, 30.0]), 100 * ONES)
RELEASED_STATE = (
    "9d0293a130a132a131c2cb40a706666666666a930a1e143cce3b9aca00cb41db096301400000cb41db09632a2ad79ccb405c"
    "df05ac3a3fb1ced85000009292ced850000093000201920090cb404b473a68234eaf"
)
"""What release 0.3.0 saved 80 s into a plan of `DEMAND`."""
RELEASED_LAST_S, RELEASED_SEAL_S, RELEASED_SLOT_ID = START_S + 65, START_S + 181, 3629121536


class PlannedStore:
    """Has one checkout a second, with a new key unless `is_keyless` is set."""

    def __init__(self, demand=DEMAND, store_id="0", is_keyless=False):
        self.model = SegmentModel(np.arange(3), create_default_prior(ONES, np.nan * ONES, START_S), (demand,), 5.0)
        self.store_id, self.catalogue, self.now_s = store_id, create_catalogue(3), START_S
        self.shared, self.last_decision_s = [], -math.inf
        self.status = SharingStatus(0, {}, BUDGET, 0.0, 0.0, BUDGET, checkout_count=1)
        self.status = replace(self.status, keyless_count=int(is_keyless), unspent_count=int(not is_keyless))
        self.restart_planner(None)

    def restart_planner(self, state):
        self.planner = StorePlanner(np.random.default_rng(0), store_id=self.store_id)
        if state is not None:
            self.planner.restore_state(state)
        self.planner.set_model(self.model, self.catalogue)

    def run_for(self, duration_s):
        """Return the first action, and stop at it."""
        for _ in range(duration_s):
            self.now_s += 1
            if offer_id := self.planner.select_shared_offer():
                self.shared.append(offer_id)
                self.last_decision_s = self.now_s
            fields = {
                "now_s": self.now_s,
                "shared_counts": Counter(self.shared),
                "last_decision_s": self.last_decision_s,
            }
            if action := self.planner.advance(replace(self.status, **fields)):
                return action
        return None


def test_plan_starts_soon_interleaves_its_runs_and_waits_before_the_seal():
    store = PlannedStore()
    store.run_for(10)
    assert store.shared
    seal = store.run_for(1_000)
    assert Counter(store.shared) == {"0": 10, "1": 20, "2": 30}
    assert Counter(store.shared[:30]) == {"0": 5, "1": 10, "2": 15}
    assert 20 < store.now_s - store.last_decision_s < 300
    assert (sorted(seal.offer_ids), seal.count_cost + seal.sum_cost) == (["0", "1", "2"], BUDGET)
    assert seal.slot_id == lottery.get_slot_ids(np.array([lottery.compute_store_key("0")], np.uint64), START_S, 20)[0]


@pytest.mark.parametrize("is_keyless", [False, True])
def test_only_the_stores_that_the_lottery_draws_share(is_keyless):
    demand, store_ids = replace(DEMAND, panel_probability=0.5, final_probability=0.2), list(map(str, range(60)))
    keys = np.array(list(map(lottery.compute_store_key, store_ids)), np.uint64)
    draws = lottery.draw_panel_numbers(keys, lottery.get_slot_ids(keys, START_S, demand.slot_exponent))
    stores = [PlannedStore(demand, store_id, is_keyless) for store_id in store_ids]
    for store in stores:
        store.run_for(30)
    assert [bool(store.shared) for store in stores] == (draws < (0.2 if is_keyless else 0.5)).tolist()


@pytest.mark.parametrize("restart_s", [20, 80], ids=["while serving", "while waiting"])
def test_restart_changes_neither_the_plan_nor_the_slot(restart_s):
    original, restarted = PlannedStore(), PlannedStore()
    for store in (original, restarted):
        store.run_for(restart_s)
    restarted.restart_planner(restarted.planner.dump())
    assert original.run_for(1_000) == restarted.run_for(1_000)
    assert original.shared == restarted.shared
    assert restarted.now_s == pytest.approx(original.now_s, abs=1)
    restarted.shared = []
    restarted.restart_planner(restarted.planner.dump())
    restarted.run_for(100)
    assert not restarted.shared, "an offer is measured once in a slot"


@pytest.mark.parametrize("update_s", [20, 80], ids=["while serving", "while waiting"])
@pytest.mark.parametrize(("old_wait_s", "new_wait_s"), [(100, 1_000), (DAY_S, 100)])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_open_plan_takes_the_wait_of_a_newer_view(update_s, old_wait_s, new_wait_s, is_restarted):
    store, expected = (PlannedStore(replace(DEMAND, wait_s=each * ONES)) for each in (old_wait_s, new_wait_s))
    store.run_for(update_s)
    if is_restarted:
        store.restart_planner(store.planner.dump())
    store.planner.set_model(expected.model, store.catalogue)
    assert store.run_for(3_000) == expected.run_for(3_000)
    assert abs(store.now_s - expected.now_s) <= is_restarted and store.now_s < START_S + 3_000


@pytest.mark.parametrize("change", [{"is_paused": True}, {"end_s": START_S + 21}], ids=["paused", "ended"])
def test_inactive_offer_leaves_the_plan_and_its_decisions_are_still_released(change):
    store = PlannedStore()
    store.run_for(20)
    *others, last = store.catalogue.offers
    store.planner.set_model(
        store.model, msgspec.structs.replace(store.catalogue, offers=(*others, msgspec.structs.replace(last, **change)))
    )
    store.run_for(1)
    count = store.shared.count("2")
    assert "2" in store.run_for(400).offer_ids
    assert Counter(store.shared) == {"0": 10, "1": 20, "2": count}


@pytest.mark.parametrize(
    "fields", [{"view_age_s": 2 * sharing.MAX_VIEW_AGE_S}, {"budget_left": 0}, {"earliest_seal_s": math.inf}], ids=str
)
def test_no_plan_starts_without_a_recent_view_a_budget_and_an_upload_in_sight(fields):
    store = PlannedStore()
    store.status = replace(store.status, **fields)
    store.run_for(100)
    assert not store.shared


def test_plan_follows_the_wait_of_its_own_demand():
    store, expected = PlannedStore(), PlannedStore()
    store.model = replace(store.model, demands=(replace(DEMAND, panel_probability=0.0, wait_s=ONES), DEMAND))
    store.restart_planner(None)
    store.run_for(20)
    store.planner.set_model(store.model, store.catalogue)
    assert store.run_for(3_000) == expected.run_for(3_000)
    assert store.now_s == expected.now_s


def test_plan_keeps_its_wait_when_an_offer_leaves_the_model():
    store, expected = (PlannedStore(replace(DEMAND, wait_s=np.array([1.0, 1.0, 500.0]))) for _ in range(2))
    store.run_for(80)
    numbers = np.arange(2)
    model = replace(store.model, offer_numbers=numbers, demands=store.model.get_demands(numbers))
    store.planner.set_model(model, store.catalogue)
    assert store.run_for(3_000) == expected.run_for(3_000)
    assert store.now_s == expected.now_s


def test_plan_waits_for_the_link_and_is_discarded_if_the_budget_falls():
    store = PlannedStore()
    store.run_for(20)
    store.status = replace(store.status, earliest_seal_s=math.inf)
    assert store.run_for(1_000) is None
    store.status = replace(store.status, budget_left=BUDGET // 2)
    assert store.run_for(1) == Discard()


def test_store_without_keys_spends_what_is_left_of_the_keyless_account():
    store = PlannedStore(is_keyless=True)
    store.status = replace(store.status, keyless_budget_left=BUDGET // 4)
    seal = store.run_for(1_000)
    assert isinstance(seal, Seal)
    assert seal.count_cost + seal.sum_cost == BUDGET // 4


def test_plan_of_a_clock_that_was_ahead_does_not_block_the_store():
    store = PlannedStore()
    store.run_for(20)
    store.now_s -= 365 * DAY_S
    assert store.run_for(1) == Discard()


def test_released_state_keeps_its_allowance():
    store = PlannedStore()
    store.restart_planner(msgspec.msgpack.encode([1, ["0"], True, -50.0]))
    store.run_for(int(50 / sharing.MAX_SHARED_FRACTION))
    assert not store.shared
    store.run_for(100)
    assert 0 < len(store.shared) <= 100 * sharing.MAX_SHARED_FRACTION


def test_downloads_stay_within_their_token_bucket():
    schedule = downloads.DownloadIntervals(np.random.default_rng(0), 0.0)
    times_s = np.cumsum([schedule.draw_delay_s(5.0, math.inf) for _ in range(1_000)])
    assert times_s[50] < 0.1 * HOUR_S
    assert np.count_nonzero(times_s < DAY_S) <= downloads.DOWNLOAD_BURST + downloads.MAX_DOWNLOADS_PER_DAY


def test_early_views_drain_the_download_bucket_no_faster_than_polling():
    def measure_burst_s(share):
        schedule, time_s = downloads.DownloadIntervals(np.random.default_rng(0), 0.0), 0.0
        while (delay_s := schedule.draw_delay_s(5.0, math.inf)) < 10:
            schedule.record_download(elapsed_s := share * delay_s if schedule.can_download_early else delay_s)
            time_s += elapsed_s
        return time_s

    assert measure_burst_s(0.25) == pytest.approx(measure_burst_s(1.0), rel=0.1)


def test_seal_is_later_by_the_report_lag():
    prompt, lagging = PlannedStore(), PlannedStore()
    lagging.status = replace(lagging.status, report_lag_s=10.0)
    assert prompt.run_for(1_000) == lagging.run_for(1_000) is not None
    assert lagging.now_s == prompt.now_s + 10


def test_first_plan_starts_with_the_last_checkout_that_the_policy_must_observe():
    store = PlannedStore()
    store.status = replace(store.status, checkout_count=2, unspent_count=2)
    store.run_for(math.ceil(sharing.MIN_OBSERVED_CHECKOUT_COUNT / 2) + 1)
    assert len(store.shared) == 1


def test_round_has_one_slot_that_no_store_joins_before_its_start_or_twice():
    demand = replace(DEMAND, slot_exponent=9, round_start_s=START_S + 100)
    stores = [PlannedStore(demand, str(index)) for index in range(5)]
    for store in stores:
        store.run_for(99)
        assert not store.shared
        assert store.run_for(500).slot_id == lottery.get_round_slot_id(START_S + 100, 9)
        store.shared = []
        store.run_for(2_000)
        assert not store.shared
    start_s, end_s = lottery.get_slot_spans_s(np.array([lottery.get_round_slot_id(START_S + 100, 9)]))
    assert start_s <= START_S + 100 < end_s - 2**9


def test_store_that_is_on_no_panel_joins_when_its_next_slot_draws_it():
    store = PlannedStore(replace(DEMAND, panel_probability=0.1, final_probability=0.0, slot_exponent=6))
    keys, times_s = np.array([lottery.compute_store_key("0")], np.uint64), START_S + np.arange(5.0, 10_000)
    draws = [lottery.draw_panel_numbers(keys, lottery.get_slot_ids(keys, time_s, 6))[0] for time_s in times_s]
    drawn_s = times_s[np.argmax(np.less(draws, 0.1))]
    assert drawn_s > START_S + 64
    store.run_for(int(drawn_s - START_S) - 1)
    assert not store.shared
    store.run_for(7)
    assert store.shared


@pytest.mark.parametrize(("probability", "expected_count"), [(1.0, 50), (0.0, 10)])
@pytest.mark.parametrize("update_s", [10, 40], ids=["while serving", "while waiting"])
def test_run_that_a_newer_view_finds_too_short_continues_if_it_still_draws_the_store(
    probability, expected_count, update_s
):
    demand = replace(DEMAND, slot_run_count=1, run_length=10 * ONES)
    store = PlannedStore(demand)
    store.run_for(update_s)
    demand = replace(demand, panel_probability=probability, run_length=50 * ONES)
    store.planner.set_model(replace(store.model, demands=(demand,)), store.catalogue)
    assert isinstance(store.run_for(1_000), Seal)
    assert len(store.shared) == expected_count


@pytest.mark.parametrize(("unspent_count", "keyless_budget", "share"), [(80, 0, 1), (30, 0, 0.18), (30, BUDGET, 1)])
def test_stores_with_fewer_customers_than_the_chain_assumes_join_less_often(unspent_count, keyless_budget, share):
    stores = [PlannedStore(replace(DEMAND, min_unspent_share=0.6), str(index)) for index in range(100)]
    fields = {"checkout_count": 100, "unspent_count": unspent_count, "keyless_budget_left": keyless_budget}
    for store in stores:
        store.status = replace(store.status, **fields)
        store.run_for(8)
    assert np.mean([bool(store.shared) for store in stores]) == pytest.approx(share, abs=0.1)


def test_waiting_plan_that_release_0_3_saved_is_sealed_at_the_same_time():
    store = PlannedStore()
    store.model = None  # A model would replace the saved wait.
    store.restart_planner(bytes.fromhex(RELEASED_STATE))
    store.shared, store.last_decision_s, store.now_s = (
        list(10 * "0" + 20 * "1" + 30 * "2"),
        RELEASED_LAST_S,
        START_S + 80,
    )
    seal = store.run_for(1_000)
    assert (sorted(seal.offer_ids), seal.slot_id) == (["0", "1", "2"], RELEASED_SLOT_ID)
    assert store.now_s == pytest.approx(RELEASED_SEAL_S, abs=5)
    assert msgspec.msgpack.decode(store.planner.dump())[0] == 3


@pytest.mark.parametrize("step_s", [600, 1_500, 3_000])
def test_plan_is_completed_although_the_steps_are_far_apart(step_s):
    """The store has a checkout every 100 s, and the plan takes 6,000 s."""
    store = PlannedStore(replace(DEMAND, plan_duration_s=6_000.0))
    store.planner.advance(replace(store.status, now_s=START_S, checkout_count=0, unspent_count=0))
    checkout_count = step_s // 100
    store.status = replace(store.status, checkout_count=checkout_count, unspent_count=checkout_count)
    for _ in range(12_000 // step_s):
        store.shared += filter(None, (store.planner.select_shared_offer() for _ in range(checkout_count - 1)))
        store.now_s += step_s - 1
        if store.run_for(1):
            break
    assert Counter(store.shared) == {"0": 10, "1": 20, "2": 30}
