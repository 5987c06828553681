"""The reported intervals against planted rates."""

from dataclasses import replace

import numpy as np
import pytest
from scipy import stats

from fedbandit.learning.estimator import estimate_models, summarize_estimate
from fedbandit.learning.past_rates import summarize_past_rates
from fedbandit.learning.view.demand import draw_panel_numbers
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.customers import CustomerPools
from tests.expected_failures import guard_setup
from tests.learning.samples import START_S, describe_chain, draw_evidence, estimate_prior

STORE_COUNT, OFFER_COUNT = 200, 6


def summarize_rates(rates, wait_s, rng, median_delay_s=0.0, outcome_window_s=30.0):
    chain = describe_chain(STORE_COUNT, OFFER_COUNT, START_S + 3 * HOUR_S, outcome_window_s=outcome_window_s)
    waits_s = wait_s * np.geomspace(0.7, 1.4, STORE_COUNT)
    store_rates = rates * rng.lognormal(-0.02, 0.2, (STORE_COUNT, OFFER_COUNT))
    store_rates *= rng.lognormal(-0.045, 0.3, (STORE_COUNT, 1))
    if median_delay_s:
        store_rates *= stats.lognorm(1.0, scale=median_delay_s).cdf(waits_s)[:, None]
    table = draw_evidence(chain, store_rates, START_S + HOUR_S, rng, wait_s=waits_s)
    return summarize_estimate(estimate_models(table, chain, None), chain)


@pytest.mark.parametrize("mean_rate", [0.0, 0.0003, 0.04, 0.3])
@pytest.mark.parametrize(
    ("wait_s", "median_delay_s", "outcome_window_s"),
    [(DAY_S, 0.0, 30.0), (HOUR_S, 3 * HOUR_S, DAY_S), (600.0, 12 * HOUR_S, 30.0)],
    ids=["finished", "late", "later-than-the-window"],
)
def test_intervals_cover_the_planted_rates(mean_rate, wait_s, median_delay_s, outcome_window_s):
    is_covered = []
    for rng in map(np.random.default_rng, range(6)):
        rates = mean_rate * rng.lognormal(0, 0.3, OFFER_COUNT)
        summary = summarize_rates(rates, wait_s, rng, median_delay_s, outcome_window_s)
        is_covered += list((summary.lower[0] <= rates) & (rates <= summary.upper[0]))
    assert np.mean(is_covered) > 0.85


@pytest.mark.parametrize("mean_rate", 0.02 * np.exp(np.linspace(0, 0.25, 5)))
def test_precise_evidence_of_immediate_redemptions_gives_narrow_intervals(mean_rate):
    """The rates span one step of the delay fit's grid, and their place on it must not favour a late curve."""
    chain, rng = describe_chain(1500, 4, START_S + 6 * DAY_S), np.random.default_rng(0)
    times_s = chain.now_s - HOUR_S * np.array([140, 100, 70, 50, 26, 12, 5, 1.5, 0.1])
    waits_s = np.geomspace(1, DAY_S, 1500)
    rates = (mean_rate * rng.lognormal(0, 0.03) * np.ones((1500, 4)) for _ in times_s)
    table = np.concatenate(
        [draw_evidence(chain, *each, rng, wait_s=waits_s) for each in zip(rates, times_s, strict=True)]
    )
    table["checkouts_per_day"] = 300_000  # These runs spend few of the customers.
    summary = summarize_estimate(estimate_models(table, chain, None), chain)
    assert (summary.upper < 1.3 * summary.lower).all()


def summarize_long_campaign(evicted_count):
    """The true rates are 0.1, and shared decisions spend the frequent visitors first."""
    chain, rng = describe_chain(3000, 2, START_S + 40 * DAY_S), np.random.default_rng(0)
    pools, tables = CustomerPools(np.array([3000.0]), 0.7), []
    for day in range(1, 41, 4):
        rates = np.full((3000, 2), 0.1 * pools.spend_customers(np.array([0]), np.array([800.0]))[0])
        tables.append(draw_evidence(chain, rates, START_S + day * DAY_S, rng, 400))
        tables[-1]["sequence"] = len(tables)
    return summarize_estimate(estimate_models(np.concatenate(tables[evicted_count:]), chain, None), chain)


@pytest.mark.parametrize("evicted_count", [0, 8])
def test_intervals_cover_the_rates_after_the_frequent_visitors_are_spent(evicted_count):
    summary = summarize_long_campaign(evicted_count)
    assert (summary.rate < 0.09).all() and (summary.upper > 0.1).all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the interval allows for the spent customers")
def test_rates_are_not_low_after_the_frequent_visitors_are_spent():
    with guard_setup():
        summary = summarize_long_campaign(0)
    assert summary.rate == pytest.approx(0.1, rel=0.05)


@pytest.mark.parametrize("factor", [0.4, 2.0])
def test_intervals_include_a_jump_in_the_newest_rows_before_the_walks_follow_it(factor):
    chain, rng = describe_chain(STORE_COUNT, 4, START_S + 7 * DAY_S), np.random.default_rng(0)
    rates = np.full((STORE_COUNT, 4), 0.1)
    old, new = (draw_evidence(chain, rates, time_s, rng) for time_s in (START_S, chain.now_s))
    draws = draw_panel_numbers(chain.store_keys[new["store_index"]], new["slot_id"])
    estimate = estimate_models(np.concatenate([old, new[draws <= np.unique(draws)[5]]]), chain, None)
    rows = estimate.fit.prepared.rows
    rows.sums[rows.times_s > START_S + DAY_S] *= factor
    summary = summarize_estimate(estimate, chain)
    assert (summary.lower < 0.1 * factor).all() and (summary.upper > 0.1 * factor).all()


def test_lower_limit_far_below_the_rate_is_zero():
    rngs = map(np.random.default_rng, range(6))
    summaries = [summarize_rates(np.full(OFFER_COUNT, 0.2), 5 * HOUR_S, rng, 4 * DAY_S, 30 * DAY_S) for rng in rngs]
    ratios = np.array([each.lower / each.rate for each in summaries])
    assert not ((ratios > 0) & (ratios < 1e-3)).any()


def test_offer_without_redemptions_reaches_zero_beside_offers_with_narrow_intervals():
    rates = np.array([0.0, 0.04, 0.04, 0.04, 0.04, 0.04])
    summary = summarize_rates(rates, DAY_S, np.random.default_rng(0))
    assert summary.lower[0, 0] < 1e-4 and summary.upper[0, 0] < 0.01
    assert (summary.upper[0, 1:] / summary.lower[0, 1:]).max() < 1.5


@pytest.mark.parametrize("rate", [0.0, 0.0003])
def test_assumed_delay_does_not_overrule_finished_evidence(rate):
    assert summarize_rates(np.full(OFFER_COUNT, rate), DAY_S, np.random.default_rng(0)).rate.max() < 0.002


def test_assumed_delay_does_not_overrule_finished_evidence_in_the_stores_model():
    chain = describe_chain(STORE_COUNT, OFFER_COUNT, START_S + 3 * HOUR_S, outcome_window_s=30.0)
    rates, waits_s = np.full((STORE_COUNT, OFFER_COUNT), 0.0003), DAY_S * np.geomspace(0.7, 1.4, STORE_COUNT)
    table = draw_evidence(chain, rates, START_S + HOUR_S, np.random.default_rng(0), wait_s=waits_s)
    assert estimate_prior(table, chain).mean_rate.max() < 0.002


@pytest.mark.parametrize("seed", range(4))
def test_stores_get_a_low_rate_for_unredeemed_offers_only_once_their_window_has_closed(seed):
    chain, windows_s = describe_chain(STORE_COUNT, OFFER_COUNT, START_S + 3 * HOUR_S), (30.0, HOUR_S, 180 * DAY_S)
    offers = (Offer(str(number), number, outcome_window_s=windows_s[number // 2]) for number in range(OFFER_COUNT))
    chain = replace(chain, catalogue=Catalogue(tuple(offers), START_S))
    rates, waits_s = np.tile([0.04, 0.04, 0, 0, 0, 0], (STORE_COUNT, 1)), DAY_S * np.geomspace(0.7, 1.4, STORE_COUNT)
    table = draw_evidence(chain, rates, START_S + HOUR_S, np.random.default_rng(seed), wait_s=waits_s)
    redeemed, closed, pending = estimate_prior(table, chain).mean_rate.reshape(3, 2)
    assert redeemed == pytest.approx(0.04, rel=0.1)
    assert closed.max() < 0.005 and pending.min() > 0.02


@pytest.mark.parametrize(("wait_s", "has_evidence"), [(60.0, False), (DAY_S, True)])
def test_rows_that_were_sealed_before_any_redemption_could_arrive_are_no_evidence(wait_s, has_evidence):
    summary = summarize_rates(np.full(OFFER_COUNT, 0.2), wait_s, np.random.default_rng(0), 4 * DAY_S, 30 * DAY_S)
    assert (summary.has_evidence == has_evidence).all()
    assert (np.isfinite(summary.evidence_time_s) == has_evidence).all()


def test_interval_includes_the_error_of_the_eligible_share():
    """The counts of 40 short runs hardly show that one offer was eligible at under half of the checkouts."""
    chain, shares, is_covered = describe_chain(40, 4, START_S + HOUR_S), np.array([0.45, 1, 1, 1]), []
    for rng in map(np.random.default_rng, range(20)):
        table = draw_evidence(chain, np.tile(0.18 * shares, (40, 1)), START_S, rng, 30)
        table["noised_count"] -= 30 * (1 - shares[table["offer_number"]])
        summary = summarize_estimate(estimate_models(table, chain, None), chain)
        is_covered.append(summary.lower[0, 0] <= 0.18 <= summary.upper[0, 0])
    assert np.mean(is_covered) > 0.85


@pytest.mark.parametrize(("noised_count", "has_evidence"), [(55, True), (-40, False)])
def test_only_row_without_redemptions_is_evidence_if_its_count_shows_eligible_checkouts(noised_count, has_evidence):
    """These are three masked increments of real agents. Noise turned the last count from 55 into -40."""
    chain = describe_chain(3, 3, START_S + 30)
    table = draw_evidence(chain, np.zeros((3, 3)), START_S + 5, np.random.default_rng(0), 55, 20.0)[::4]
    table["slot_id"], table["noise_variance_factor"] = table["slot_id"][0], 2.01
    table["noised_count"], table["noised_sum"] = [28, 84, noised_count], [16, 3, 0]
    summary = summarize_estimate(estimate_models(table, chain, None), chain)
    assert summary.has_evidence.tolist() == [[True, True, has_evidence]]


@pytest.mark.parametrize(("day", "expected"), [(17, 0.08), (20, 0.16)])
def test_rate_of_a_past_day_has_the_weekly_cycle(day, expected):
    chain, rng = describe_chain(STORE_COUNT, 4, START_S + 21 * DAY_S), np.random.default_rng(0)
    rates = (np.full((STORE_COUNT, 4), 0.16 if quarter // 4 % 7 >= 5 else 0.08) for quarter in range(4 * 21))
    tables = [
        draw_evidence(chain, each, START_S + (index + 0.5) * DAY_S / 4, rng, 50) for index, each in enumerate(rates)
    ]
    summary = summarize_past_rates(
        np.concatenate(tables), chain, np.tile(START_S + DAY_S * np.array([day, day + 1]), (4, 1))
    )
    assert summary.rate == pytest.approx(expected, rel=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="thin traffic understates the variance between segments")
def test_intervals_by_segment_cover_the_planted_rates_in_thin_traffic():
    with guard_setup():
        chain = describe_chain(STORE_COUNT, OFFER_COUNT, START_S + 3 * HOUR_S)
        chain, is_covered = replace(chain, segment_store_counts=np.full(8, STORE_COUNT // 8)), []
        segments = np.arange(STORE_COUNT) // (STORE_COUNT // 8)
        for rng in map(np.random.default_rng, range(20)):
            rates = 0.05 * rng.lognormal(-0.045, 0.3, (8, OFFER_COUNT))
            table = draw_evidence(chain, rates[segments], START_S + HOUR_S, rng, 30)
            table["segment_index"] = segments[table["store_index"]]
            summary = summarize_estimate(estimate_models(table, chain, None), chain)
            is_covered.append((summary.lower <= rates) & (rates <= summary.upper))
        coverage = np.mean(is_covered)
    assert coverage >= 0.93
