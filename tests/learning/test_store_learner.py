import dataclasses
import heapq
from contextlib import suppress
from unittest import mock

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from experiments.store_learner.scenarios import SCENARIOS, run_scenario
from fedbandit.learning.store import censoring, parameters, posterior
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.index import compute_index
from fedbandit.learning.store.learner import StoreLearner
from fedbandit.learning.store.saved_state import decode_state
from fedbandit.learning.view.delay import get_delay_bins
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.errors import ProtocolError
from tests.expected_failures import guard_setup
from tests.learning.samples import START_S, create_catalogue, draw_extreme_model


class LoneStore:
    """A learner with customers who redeem after a lognormal delay."""

    delay_log_sd = 1.0
    min_report_s = 0.0
    """Reports that are due earlier arrive at this time."""

    def __init__(self, rates, median_delay_s=0.0, seed=0, **offer_fields):
        self.rates, self.median_delay_s, self.rng = np.array(rates, float), median_delay_s, np.random.default_rng(seed)
        self.learner, self.now_s, self._reports = StoreLearner(START_S), START_S, []
        self.catalogue = create_catalogue(len(rates), **offer_fields)
        self.learner.set_offers(self.catalogue, None, START_S)

    @property
    def estimated_rates(self):
        return np.array(list(self.learner.rates.values()))

    def serve_checkouts(self, count, interval_s=10.0, offers=None):
        """Serve `offers` in turn, or the learner's choice. Return the offers served."""
        served = []
        for index in range(count):
            self.now_s += interval_s
            while self._reports and (report_s := max(self._reports[0][0], self.min_report_s)) <= self.now_s:
                _, offer, decision_s = heapq.heappop(self._reports)
                self.learner.add_redemption(str(offer), decision_s, get_delay_bins(report_s - decision_s))
            self.learner.advance(self.now_s)
            served.append(offer := offers[index % len(offers)] if offers else int(self.learner.ranking.leader_id))
            self.learner.add_checkout(str(offer))
            if self.rng.random() < self.rates[offer]:
                heapq.heappush(
                    self._reports,
                    (self.now_s + self.median_delay_s * self.rng.lognormal(0, self.delay_log_sd), offer, self.now_s),
                )
        return np.array(served)

    def pause_offers(self, *numbers):
        offers = tuple(replace(offer, is_paused=offer.number in numbers) for offer in self.catalogue.offers)
        self.learner.set_offers(replace(self.catalogue, offers=offers), None, self.now_s)


def read_evidence(learner):
    return decode_state(learner.dump()).evidence[:, 0].astype(float)


def read_index_table(learner):
    return np.array(learner.ranking._counters).T


def capture_result(store, module, function_name):
    """Refresh `store`, and return the result of one of the refresh's functions."""
    function, results = getattr(module, function_name), []

    def record_result(*arguments):
        results.append(function(*arguments))
        return results[-1]

    store.learner._has_new_prior = True
    with mock.patch.object(module, function_name, record_result):
        store.learner.advance(store.now_s)
    return results[0]


@pytest.mark.parametrize("rates", [[0.01, 0.04, 0.1], [0.3, 0.6, 0.95]])
def test_rates_are_recovered(rates):
    store = LoneStore(rates)
    store.serve_checkouts(24_000, interval_s=1.0, offers=[0, 1, 2])
    assert store.estimated_rates == pytest.approx(rates, rel=0.25)


@pytest.mark.parametrize("median_delay_s", [60.0, 0.25 * DAY_S, 2 * DAY_S])
def test_delay_and_rates_are_recovered_while_most_windows_are_open(median_delay_s):
    store = LoneStore([0.1, 0.3], median_delay_s, outcome_window_s=7 * DAY_S)
    store.serve_checkouts(12_000, interval_s=8 * DAY_S / 12_000, offers=[0, 1])
    delays_s = median_delay_s * store.rng.lognormal(size=100_000)
    report_counts = read_evidence(store.learner)[layout.REPORT_COUNT :].cumsum(axis=0)
    median_bins = (report_counts < report_counts[-1] / 2).sum(axis=0)  # The mean resolves no delay of a minute.
    assert (layout.DELAY_END_S[median_bins - 1] < median_delay_s * np.exp(0.15)).all()
    assert (layout.DELAY_END_S[median_bins] > median_delay_s * np.exp(-0.5)).all()
    delays = capture_result(store, censoring, "fit_delays")
    assert delays.mean_s[0] == pytest.approx(delays_s[delays_s < 8 * DAY_S].mean(), rel=0.25, abs=600)
    assert delays.new_share[0] == pytest.approx((delays_s < 0.5 * HOUR_S).mean(), abs=0.03)
    assert store.estimated_rates == pytest.approx([0.1, 0.3], rel=0.3)


def test_rates_are_recovered_after_400_000_checkouts_with_delays_of_seconds():
    store = LoneStore([0.1, 0.04], median_delay_s=2.0)
    store.serve_checkouts(400_000, interval_s=0.4, offers=[0, 1])
    assert store.estimated_rates == pytest.approx([0.1, 0.04], rel=0.1)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("median_delay_s", [0.0, HOUR_S])
def test_leader_has_the_highest_index_at_every_checkout(seed, median_delay_s):
    """The ranking evaluates the leader's index only now and then."""
    store = LoneStore([0.0, 0.03, 0.05, 0.055, 0.06], median_delay_s, seed, outcome_window_s=7 * median_delay_s)
    for index in range(3_000):
        store.serve_checkouts(1, offers=[index % 5] if index % 7 == 0 else None)
        indexes = compute_index(*read_index_table(store.learner), parameters.STORE)
        assert indexes[int(store.learner.ranking.leader_id)] == pytest.approx(indexes.max(), rel=1e-4)
        assert indexes[int(store.learner.ranking.select_best_offer(["0", "1"]))] == pytest.approx(
            indexes[:2].max(), rel=1e-4
        )


def test_store_leaves_a_leader_whose_rate_falls_to_zero():
    store = LoneStore([0.05, 0.15])
    assert store.serve_checkouts(5_000)[-1_000:].mean() > 0.9
    store.rates[1] = 0.0
    assert store.serve_checkouts(1_000).mean() < 0.3


@pytest.mark.parametrize("seed", range(3))
def test_busy_store_leaves_a_leader_that_sells_out_between_two_refreshes_within_minutes(seed):
    store = LoneStore([0.04, 0.08], seed=seed)
    store.serve_checkouts(7_200 * 4 + 2_400, interval_s=0.5)
    store.rates[1] = 0.0
    assert store.serve_checkouts(4_000, interval_s=0.5).sum() < 600


def test_busy_store_keeps_its_leader_if_reports_arrive_every_five_minutes():
    store, served = LoneStore([0.04, 0.08], outcome_window_s=HOUR_S), []
    for _ in range(72):
        store.min_report_s = store.now_s + 300
        served.append(store.serve_checkouts(599, interval_s=0.5))
        store.serve_checkouts(1, interval_s=0.51)
    assert np.mean(served[24:]) > 0.97


@pytest.mark.parametrize("median_delay_s", [0.0, 120.0])
def test_quick_reports_in_a_window_of_days_do_not_inflate_the_first_rates(median_delay_s):
    ratios = []
    for seed in range(4):
        store = LoneStore([0.05, 0.1], median_delay_s, seed, outcome_window_s=7 * DAY_S)
        store.serve_checkouts(1_500, interval_s=2.0, offers=[0, 1])
        ratios.append(store.estimated_rates / store.rates)
    assert np.mean(ratios) == pytest.approx(1, abs=0.25)


def test_busy_store_returns_to_its_leader_after_a_stock_out():
    """The leader has 100,000 decisions, so the least share of open reports would stand for many of them."""
    store = LoneStore([0.08, 0.18])
    store.serve_checkouts(100_000, interval_s=0.5)
    store.rates[1] = 0.02
    assert store.serve_checkouts(10_000, interval_s=0.5)[-2_000:].mean() < 0.1
    store.rates[1] = 0.18
    assert store.serve_checkouts(40_000, interval_s=0.5)[-10_000:].mean() > 0.9


def test_index_rules_out_a_rise_if_the_rate_is_between_the_old_one_and_the_rise():
    index_row = {"successes": 3.0, "trials": 60.0, "rise_odds": 50.0, "rise_rate": 1.0, "rise_log_ratio": np.log(20)}
    others = {"pending_count": 0.0, "horizon": 1e5, "maturity": 1.0, "fall_odds": 0.0, "parameters": parameters.STORE}
    others |= {"max_fall_deficit": 0.0, "fall_deficit": 0.0}
    assert compute_index(new_count=300.0, new_redeemed=100.0, **index_row, **others) < 0.5


def create_precise_model(rates, time_s, **prior_fields):
    prior = dataclasses.replace(
        create_default_prior(np.ones(len(rates)), np.array(rates), time_s),
        **dict.fromkeys(["mean_variance", "store_variance"], np.full(len(rates), 0.005)),
        **dict.fromkeys(["level_variance", "tail_share", "drift_variance_per_day"], 1e-4),
        outlier_probability=np.full(len(rates), 1e-7),
        is_from_view=True,
    )
    return SegmentModel(np.arange(len(rates)), dataclasses.replace(prior, **prior_fields), (), 600.0)


@pytest.mark.parametrize("is_online", [True, False])
def test_store_with_a_short_horizon_checks_a_poor_offer_for_itself_only_in_a_long_outage(is_online):
    store, served = LoneStore([0.2, 0.08], end_s=START_S + DAY_S), []
    for hour in range(8):
        if is_online or not hour:
            store.learner.set_offers(store.catalogue, create_precise_model([0.02, 0.08], store.now_s), store.now_s)
        served.append(store.serve_checkouts(1800, interval_s=2.0))
    assert np.mean(served[:4]) == 1
    assert np.mean(served[-1]) == pytest.approx(float(is_online), abs=0.05)


def test_busy_stores_find_a_niche_that_the_view_rules_out():
    shares = []
    for seed in range(8):
        store = LoneStore([0.2, 0.08], seed=seed)
        for _ in range(3):
            store.learner.set_offers(store.catalogue, create_precise_model([0.02, 0.08], store.now_s), store.now_s)
            served = store.serve_checkouts(1800, interval_s=0.5)
        shares.append((served == 0).mean())
    assert np.mean(shares) > 0.7, shares


def test_offer_that_many_stores_lack_is_expected_to_return_where_it_was_redeemed():
    def get_return_hazard(initial_rate):
        store = LoneStore([initial_rate, 0.1])
        for hour in range(5):
            model = create_precise_model([0.2, 0.1], store.now_s, zero_probability=np.array([0.5, 1e-7]))
            store.learner.set_offers(store.catalogue, model, store.now_s)
            store.rates[0] = initial_rate * (hour < 2)
            store.serve_checkouts(1000, interval_s=3.6)
        return capture_result(store, posterior, "filter_cohorts").return_hazard_per_s[0, 0] * DAY_S

    assert get_return_hazard(0.2) == pytest.approx(parameters.STORE.return_hazard_per_day, rel=0.3)
    assert get_return_hazard(0.0) < 0.05 * parameters.STORE.return_hazard_per_day


def test_paused_offer_keeps_its_evidence_and_takes_its_late_redemptions():
    """The store's buckets merge many times during the pause."""
    store = LoneStore([0.05, 0.2], median_delay_s=HOUR_S, outcome_window_s=7 * HOUR_S)
    store.serve_checkouts(4_000, interval_s=1.0, offers=[0, 1])
    store.pause_offers(1)
    assert not store.serve_checkouts(2_000, interval_s=100.0).any()
    store.pause_offers()
    store.serve_checkouts(1)
    assert store.estimated_rates[1] == pytest.approx(0.2, rel=0.25)


@pytest.mark.parametrize("offset_s", [-10 * 365 * DAY_S, 10 * 365 * DAY_S])
def test_corrected_clock_keeps_the_evidence(offset_s):
    store = LoneStore([0.05, 0.2])
    store.learner.set_clock_offset(0.0)
    store.serve_checkouts(4_000, offers=[0, 1])
    expected = store.estimated_rates
    store.learner.set_clock_offset(offset_s)
    store.learner.set_offers(store.catalogue, None, store.now_s + offset_s)
    store.learner.advance(store.now_s + offset_s)
    assert store.estimated_rates == pytest.approx(expected, rel=0.1)


@pytest.mark.parametrize("wrong_offset_s", [5 * DAY_S, 10 * 365 * DAY_S], ids=["right wall clock", "wrong wall clock"])
def test_evidence_from_before_a_long_downtime_keeps_its_date(wrong_offset_s):
    """The view shows that the store's best offer has fallen during the downtime. A late report finds its cohort."""
    store, learner_offset_s = LoneStore([0.2, 0.1]), 5 * DAY_S
    store.learner.set_clock_offset(0.0)
    store.serve_checkouts(4_000, offers=[0, 1])
    for offset_s in (wrong_offset_s, learner_offset_s):
        store.learner.set_clock_offset(offset_s, downtime_end_s=store.now_s)
        store.learner.advance(store.now_s + offset_s)
    store.learner = StoreLearner.load(store.learner.dump())
    old_redeemed = read_evidence(store.learner)[layout.REDEEMED, 0]
    store.learner.add_redemption("0", START_S + 1, None)
    assert read_evidence(store.learner)[layout.REDEEMED, 0] == old_redeemed + 1
    now_s = store.now_s + learner_offset_s
    path = {"bin_start_s": np.array([0, now_s - 2 * DAY_S]), "log_path": np.log([[0.2, 0.1], [0.02, 0.1]])}
    model = create_precise_model([0.02, 0.1], now_s, **path)
    store.learner.set_offers(store.catalogue, model, now_s)
    store.learner.advance(now_s)
    assert store.estimated_rates == pytest.approx([0.02, 0.1], rel=0.25)


def test_worthless_offer_does_not_rank_first_when_it_is_added_again():
    store = LoneStore([0.0, 0.1, 0.05])
    store.serve_checkouts(6_000, offers=[0, 1, 2])
    store.learner.set_offers(replace(store.catalogue, offers=store.catalogue.offers[1:]), None, store.now_s)
    store.serve_checkouts(3_000, interval_s=200.0)
    store.pause_offers()
    assert (store.serve_checkouts(3_000) == 0).mean() < 0.03


@pytest.mark.parametrize("seed", range(3))
def test_store_finds_its_best_offer_under_a_view_that_reverses_its_ranking(seed):
    rates = np.geomspace(0.02, 0.12, 20)
    store = LoneStore(rates, seed=seed)
    for _ in range(10):
        model = create_precise_model(rates[::-1], store.now_s)
        store.learner.set_offers(store.catalogue, model, store.now_s)
        served = store.serve_checkouts(1_500, interval_s=8.0)
    assert rates[served].mean() > 0.8 * rates.max()


def test_loaded_learner_continues_as_the_original():
    original, copy = (LoneStore([0.05, 0.1, 0.2], HOUR_S, outcome_window_s=DAY_S) for _ in range(2))
    for store in (original, copy):
        store.serve_checkouts(2_000)
    copy.learner = StoreLearner.load(copy.learner.dump())
    for store in (original, copy):
        store.pause_offers()
        store.serve_checkouts(500, offers=[0, 1, 2])
    assert copy.estimated_rates == pytest.approx(original.estimated_rates, rel=1e-4)


def test_released_state_keeps_its_evidence():
    table, store = np.zeros((24, 2), "<f4"), np.array([START_S, 10, 6_000, DAY_S, 0, 0, 0, 0, 0], "<f8")
    table[[0, 1, 10, 11, 12]] = [[90, 500], [2_000, 2_000], [10, 100], [500, 500], [500, 500]]
    learner = StoreLearner.load(msgspec.msgpack.encode([3, ["0", "1"], table.tobytes(), store.tobytes()]))
    for _ in range(50):
        learner.add_redemption("0", START_S - HOUR_S, get_delay_bins(HOUR_S))
    learner.set_offers(create_catalogue(2), None, START_S + 10)
    learner.advance(START_S + 10)
    assert learner.rates == pytest.approx({"0": 150 / 3_000, "1": 600 / 3_000}, rel=0.1)


@pytest.mark.parametrize("format_version", [4, 5])
def test_state_with_buckets_keeps_its_evidence_and_its_dates(format_version):
    """Each of eight daily buckets has 1,000 decisions at the weight 0.5. The clock of decisions is a day behind."""
    table, starts_s = np.zeros((119, 2), "<f4"), START_S + DAY_S * np.arange(-8, 1)
    table[:2], table[16:24], table[25:33], table[34:43] = [[100, 100], [5, 20]], 500, [25, 100], 0.5
    table[43:51], table[52] = DAY_S / 2, [400, 1600]
    store = np.concatenate([[START_S, 200, 16_000, 8 * DAY_S, 0], starts_s, starts_s + DAY_S / 2, np.full(9, 2000)])
    tables = (table, table[:0]) if format_version == 5 else (table[:52], table[52:106])
    fields = [format_version, ["0", "1"], tables[0].tobytes(), store.tobytes(), tables[1].tobytes(), DAY_S]
    learner = StoreLearner.load(msgspec.msgpack.encode(fields))
    learner.add_redemption("0", START_S - 1.5 * DAY_S, None)
    evidence = read_evidence(learner)
    assert evidence[layout.get_cohort_rows(layout.EXPOSURE)].sum(axis=0).tolist() == [8100, 8100]
    assert evidence[layout.REDEEMED + layout.LAST - 2 : layout.OFFSET_S, 0].tolist() == [50, 51, 5]
    assert evidence[layout.REPORT_COUNT :].sum(axis=0).tolist() == [400, 1600]
    learner.set_offers(create_catalogue(2), None, START_S + 10)
    learner.advance(START_S + 10)
    assert learner.rates == pytest.approx({"0": 0.05, "1": 0.2}, rel=0.05)


def test_state_with_a_downtime_dates_late_reports_from_before_it():
    """Format 5 with daily buckets. The clock of decisions lacks five days that precede the last two buckets."""
    table, starts_s = np.zeros((119, 1), "<f4"), START_S + DAY_S * np.array([0, 1, 2, 3, 4, 5, 6, 12, 13])
    table[16:24], table[34:43] = 500, 1
    store = np.concatenate([[starts_s[-1], 0, 4000, 8 * DAY_S, 0], starts_s, starts_s + DAY_S / 2, np.full(9, 500)])
    fields = [5, ["0"], table.tobytes(), store.tobytes(), b"", 5 * DAY_S, [START_S + 7 * DAY_S, 5 * DAY_S]]
    learner = StoreLearner.load(msgspec.msgpack.encode(fields))
    for day in (1.5, 6.5, 7.5):
        learner.add_redemption("0", START_S + day * DAY_S, None)
    assert read_evidence(learner)[layout.OFFSET_S - 9 : layout.OFFSET_S, 0].tolist() == [0, 1, 0, 0, 0, 0, 1, 1, 0]


@given(
    changes=st.lists(st.tuples(st.integers(0, 10_000), st.integers(0, 255)), max_size=4), length=st.integers(0, 3_000)
)
def test_damaged_state_is_refused_or_loads(changes, length):
    learner = StoreLearner(START_S)
    learner.set_offers(create_catalogue(2), None, START_S)
    data = bytearray(learner.dump())
    for index, value in changes:
        data[index % len(data)] = value
    with suppress(ProtocolError):
        assert len(StoreLearner.load(bytes(data[:length])).offer_ids) == 2


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.filterwarnings("error")
def test_extreme_views_leave_a_state_that_is_finite_and_loads(seed):
    rng = np.random.default_rng(seed)
    store = LoneStore(
        rng.choice([0.0, 0.05, 1.0], 4), rng.choice([0.0, DAY_S]), outcome_window_s=rng.choice([0.0, 3e6])
    )
    for _ in range(30):
        store.learner.set_offers(store.catalogue, draw_extreme_model(rng, 4, store.now_s), store.now_s)
        store.serve_checkouts(rng.choice([1, 20]), interval_s=rng.choice([0.0, 10.0, 10.0, 30 * DAY_S]))
        StoreLearner.load(store.learner.dump())


@pytest.mark.parametrize("seed", range(3))
def test_strong_promotion_does_not_erase_the_evidence_about_other_offers(seed):
    store = LoneStore([*np.linspace(0.02, 0.05, 58), 0.09, 0.3], seed=seed)
    *offers, promotion = store.catalogue.offers
    store.catalogue = replace(store.catalogue, offers=(*offers, replace(promotion, value=20.0)))
    store.pause_offers(59)
    store.serve_checkouts(21_000, interval_s=29.0)
    store.pause_offers()
    assert (store.serve_checkouts(9000, interval_s=29.0) == 59).mean() > 0.9
    store.pause_offers(59)
    assert (store.serve_checkouts(3000, interval_s=29.0) == 58).mean() > 0.8


def test_retiring_and_adding_offers_has_the_effect_of_pausing_and_resuming_them():
    results = []
    for is_retired in (False, True):
        store = LoneStore([0.04, 0.04, 0.2, 0.0])
        offers = tuple(replace(offer, value=[1, 1, 0.8, 5][offer.number]) for offer in store.catalogue.offers)
        store.catalogue = replace(store.catalogue, offers=offers)
        store.pause_offers()
        store.serve_checkouts(3000, interval_s=0.1)
        if is_retired:
            store.learner.set_offers(replace(store.catalogue, offers=offers[:2]), None, store.now_s)
        else:
            store.pause_offers(2, 3)
        store.serve_checkouts(10)
        store.pause_offers()
        store.serve_checkouts(1)
        results.append(read_index_table(store.learner))
    assert results[1] == pytest.approx(results[0], rel=1e-4)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("factors", "served_offers"),
    [((5, 5, 5), [0]), ((0.2, 0.2, 0.2), [0, 1]), ((0.2, 1, 1), [0]), ((5, 1, 1), [0, 1, 2])],
    ids=["common rise", "common fall", "fall of one offer", "rise of one offer"],
)
def test_jump_moves_the_other_offers_only_if_it_is_common(seed, factors, served_offers):
    store = LoneStore([0.1, 0.12, 0.15], seed=seed)
    store.serve_checkouts(9000, interval_s=20.0, offers=[0, 1, 2])
    store.rates *= factors
    store.serve_checkouts(12_000, interval_s=20.0, offers=served_offers)
    assert store.estimated_rates == pytest.approx(store.rates, rel=0.3)


@pytest.mark.parametrize("seed", range(2))
def test_store_keeps_its_best_offer_when_windows_and_delays_grow(seed):
    store = LoneStore([0.09, 0.03, 0.04, 0.05], seed=seed)
    store.serve_checkouts(6000, interval_s=60.0)
    store.catalogue, store.median_delay_s = create_catalogue(4, outcome_window_s=7 * DAY_S), 2.2 * DAY_S
    store.delay_log_sd = 0.4
    store.pause_offers()
    assert (store.serve_checkouts(15_000, interval_s=60.0) == 0).mean() > 0.8


def test_stores_keep_their_best_offer_when_only_the_windows_grow():
    def serve_day(store):
        share = (store.serve_checkouts(1440, interval_s=30.0) == 0).mean()
        store.serve_checkouts(12, interval_s=3600.0)
        return share

    for seed in range(4):
        store = LoneStore([0.09, 0.06, 0.05, 0.04, 0.03, 0.045], 0.4 * DAY_S, seed, outcome_window_s=2 * DAY_S)
        store.delay_log_sd = 0.6
        old_shares = [serve_day(store) for _ in range(5)]
        store.catalogue = create_catalogue(6, outcome_window_s=14 * DAY_S)
        store.pause_offers()
        assert min(serve_day(store) for _ in range(3)) > old_shares[-1] - 0.2


@pytest.mark.parametrize("old_window_s", [0.0, 30.0, DAY_S])
@pytest.mark.parametrize("window_s", [0.0, DAY_S, 180 * DAY_S])
def test_new_window_keeps_the_histogram_of_delays(old_window_s, window_s):
    store, histograms = LoneStore([0.5], outcome_window_s=old_window_s), []
    store.serve_checkouts(100)
    for each_s in (old_window_s, window_s):
        store.learner = StoreLearner.load(store.learner.dump())
        store.learner.set_offers(create_catalogue(1, outcome_window_s=each_s), None, store.now_s)
        histograms.append(read_evidence(store.learner)[layout.REPORT_COUNT :])
    assert histograms[1].sum() == pytest.approx(histograms[0].sum(), rel=1e-5)
    assert np.allclose(*histograms, atol=1e-4)


@pytest.mark.slow
def test_most_stores_find_a_best_offer_within_ten_days_of_its_late_arrival():
    shares = []
    for seed in range(8):
        store = LoneStore([0.0, 0.03, 0.035, 0.04, 0.045], seed=seed)
        store.serve_checkouts(8640, interval_s=30.0)
        store.rates[0] = 0.08
        shares.append((store.serve_checkouts(28_800, interval_s=30.0)[-1000:] == 0).mean())
    assert np.mean(shares) > 0.75, shares


def test_store_finds_a_best_offer_that_could_not_be_redeemed_at_first():
    store = LoneStore([0.0, 0.03, 0.035, 0.04, 0.045])
    store.serve_checkouts(1000, interval_s=30.0, offers=[0, 1, 2, 3, 4])
    store.rates[0] = 0.08
    assert (store.serve_checkouts(12_000, interval_s=30.0)[-1000:] == 0).mean() > 0.5


@pytest.mark.parametrize("seed", range(4))
def test_closed_evidence_keeps_the_best_offer_once_the_first_late_reports_have_arrived(seed):
    store = LoneStore([0.09, 0.03, 0.04, 0.05], seed=seed, outcome_window_s=7 * DAY_S)
    store.serve_checkouts(70_000)
    store.median_delay_s, store.delay_log_sd = 2.2 * DAY_S, 0.4
    store.serve_checkouts(26_000)
    assert (store.serve_checkouts(35_000) == 0).mean() > 0.95
    assert store.estimated_rates[0] == pytest.approx(0.09, rel=0.25)


@pytest.mark.slow
def test_stores_keep_their_best_offer_when_delays_grow_within_the_same_window():
    shares = []
    for seed in range(4):
        store = LoneStore([0.09, 0.03, 0.04, 0.05], seed=seed, outcome_window_s=7 * DAY_S)
        store.serve_checkouts(100_000)
        store.median_delay_s, store.delay_log_sd = 2.2 * DAY_S, 0.4
        shares.append((store.serve_checkouts(60_000) == 0).mean())
    assert min(shares) > 0.95, shares


def test_stores_drop_a_fallen_offer_once_its_reports_have_arrived():
    shares = []
    for seed in range(3):
        store = LoneStore([0.09, 0.06, 0.04, 0.03], 1.5 * DAY_S, seed, outcome_window_s=7 * DAY_S)
        store.delay_log_sd = 0.3
        store.serve_checkouts(6 * 1_080, interval_s=80.0)
        store.rates[0] = 0.02
        shares.append((store.serve_checkouts(6 * 1_080, interval_s=80.0)[4 * 1_080 :] == 0).mean())
    assert np.mean(shares) < 0.3, shares


@pytest.mark.parametrize("fallen_rate", [0.0, 0.02])
def test_stores_drop_a_fallen_offer_long_before_a_long_window_closes(fallen_rate):
    shares = []
    for seed in range(2):
        store = LoneStore([0.09, 0.06, 0.04, 0.03], DAY_S, seed, outcome_window_s=14 * DAY_S)
        store.serve_checkouts(6 * 1_080, interval_s=80.0)
        store.rates[0] = fallen_rate
        shares.append((store.serve_checkouts(10 * 1_080, interval_s=80.0)[6 * 1_080 :] == 0).mean())
    assert np.mean(shares) < 0.3, shares


def test_store_drops_a_fallen_offer_whose_delayed_reports_come_in_nightly_batches():
    store, shares = LoneStore([0.09, 0.06, 0.04, 0.03], 1.5 * DAY_S, outcome_window_s=7 * DAY_S), []
    store.delay_log_sd = 0.3
    for day in range(12):
        store.rates[0], store.min_report_s = 0.09 if day < 6 else 0.02, store.now_s + DAY_S
        shares.append((store.serve_checkouts(1_080, interval_s=80.0) == 0).mean())
    assert shares[-1] < 0.3, shares


@pytest.mark.parametrize(("rate_factor", "median_delay_s"), [(1 / 3, DAY_S), (1.0, 6 * DAY_S)])
@pytest.mark.slow
def test_store_keeps_its_best_offer_when_all_delayed_offers_change_alike(rate_factor, median_delay_s):
    for seed in range(8):
        store = LoneStore([0.09, 0.06, 0.04, 0.03], DAY_S, seed, outcome_window_s=14 * DAY_S)
        store.delay_log_sd = 0.3
        store.serve_checkouts(6 * 1_080, interval_s=80.0)
        store.rates, store.median_delay_s = rate_factor * store.rates, median_delay_s
        assert (store.serve_checkouts(10 * 1_080, interval_s=80.0) == 0).mean() > 0.75


def test_store_keeps_its_best_offer_while_delayed_reports_are_interrupted_for_two_days():
    store = LoneStore([0.09, 0.04, 0.03], 1.5 * DAY_S, outcome_window_s=7 * DAY_S)
    store.delay_log_sd = 0.3
    store.serve_checkouts(6 * 1_080, interval_s=80.0)
    store.min_report_s = store.now_s + 2 * DAY_S
    assert (store.serve_checkouts(4 * 1_080, interval_s=80.0) == 0).mean() > 0.95


def test_store_keeps_its_best_offer_if_coupons_are_redeemed_only_at_weekends():
    store, shares = LoneStore([0.09, 0.04, 0.03], outcome_window_s=30 * DAY_S), []
    store.delay_log_sd = 0.0
    for _ in range(21):
        served = []
        for _ in range(1_080):
            week_s = (store.now_s - START_S) % (7 * DAY_S)
            store.median_delay_s = store.rng.uniform(max(week_s, 5 * DAY_S), 7 * DAY_S) - week_s
            served.extend(store.serve_checkouts(1, interval_s=80.0))
        shares.append(np.mean(np.array(served) == 0))
    assert min(shares[8:]) > 0.8, shares


def test_stores_find_a_best_offer_whose_prior_rate_is_far_too_low():
    shares = []
    for seed in range(8):
        store = LoneStore([0.09, 0.06, 0.05, 0.04], seed=seed)
        offers = [replace(each, prior_rate=[0.01, 0.06, 0.05, 0.04][each.number]) for each in store.catalogue.offers]
        store.learner.set_offers(replace(store.catalogue, offers=tuple(offers)), None, store.now_s)
        shares.append((store.serve_checkouts(4000, interval_s=60.0)[-1000:] == 0).mean())
    assert np.mean(shares) > 0.5, shares


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stores test the runner-up while the reports are pending")
def test_stores_with_nightly_reports_earn_99_percent_of_the_value():
    """Release 0.3.0 earns 99.7% in this scenario."""
    with guard_setup():
        value_share = run_scenario(SCENARIOS["nightly"], store_count=20).mean()
    assert value_share >= 0.99
