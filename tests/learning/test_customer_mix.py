"""Rates are those of all customers, although only a store's first increment has any without a key."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec.structs import astuple

from fedbandit.learning.estimation.rows import prepare_table, select_offers
from fedbandit.learning.estimator import estimate_models, summarize_estimate
from fedbandit.learning.view.demand import draw_panel_numbers
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from tests.expected_failures import guard_setup
from tests.learning.samples import START_S, describe_chain, draw_evidence

STORE_COUNT, WEEK_S = 100, 7 * DAY_S


def draw_flyers(
    keyless_shares, keyless_ratio, rng, week_count=5, offer_count=4, offer_factors=(1.0, 1.0), all_keyed_day=np.inf
):
    """Every store's rate over all customers is 0.1. A quarter of the stores measure every other day.

    `offer_factors` scales the rates of all customers and of those with a key, each by offer of a flyer.
    From `all_keyed_day` on, every customer has a key.
    """
    chain = describe_chain(STORE_COUNT, 0, START_S + week_count * WEEK_S - DAY_S)
    starts_s = (START_S + np.arange(week_count * offer_count) // offer_count * WEEK_S).tolist()
    offers = (Offer(str(number), number, start_s=each, end_s=each + WEEK_S) for number, each in enumerate(starts_s))
    chain = replace(chain, catalogue=Catalogue(tuple(offers), START_S))
    keyed_rates = 0.1 / (1 + keyless_shares * (keyless_ratio - 1)) * np.ones(STORE_COUNT)
    sequences, tables = np.zeros(STORE_COUNT, int), []
    for day in range(0, 7 * week_count - 1, 2):
        if day >= all_keyed_day:
            keyless_shares, keyed_rates = 0.0, np.full(STORE_COUNT, 0.1)
        rates = np.where(sequences == 0, 0.1, keyed_rates)[:, None] * rng.lognormal(
            -0.02, 0.2, (STORE_COUNT, offer_count)
        )
        rates *= np.where(sequences[:, None] == 0, *offer_factors)
        table = draw_evidence(chain, rates, START_S + day * DAY_S + 60, rng, 60)
        table = table[draw_panel_numbers(chain.store_keys[table["store_index"]], table["slot_id"]) < 0.25]
        stores = table["store_index"]
        sequences[stores] += 1
        table["sequence"], table["offer_number"] = sequences[stores], table["offer_number"] + day // 7 * offer_count
        table["keyless_share"] = (keyless_shares * (sequences == 1))[stores]
        tables.append(table)
    return np.concatenate(tables), chain


def summarize_table(table, chain):
    return summarize_estimate(estimate_models(table, chain, None), chain)


@pytest.mark.parametrize(
    ("keyless_shares", "keyless_ratio"),
    [(0.75, 0.05), (0.3, 0.2), (0.3, 1.0), (0.6, 4.0), (0.8 * (np.arange(STORE_COUNT) % 2), 0.1)],
)
def test_rates_of_a_late_flyer_are_those_of_all_customers(keyless_shares, keyless_ratio):
    rngs = map(np.random.default_rng, range(8))
    summaries = [summarize_table(*draw_flyers(keyless_shares, keyless_ratio, rng)) for rng in rngs]
    lower, rates, upper = np.concatenate([[each.lower[0], each.rate[0], each.upper[0]] for each in summaries], axis=1)
    assert np.median(rates) == pytest.approx(0.1, rel=0.15)
    assert np.mean((lower < 0.1) & (upper > 0.1)) >= 0.9 and np.median(upper / lower) < 2.5


def test_rates_stay_those_of_all_customers_after_hundreds_of_offers_have_ended():
    summary = summarize_table(*draw_flyers(0.75, 0.05, np.random.default_rng(0), week_count=14, offer_count=20))
    assert np.median(summary.rate) == pytest.approx(0.1, rel=0.15)


def test_intervals_widen_once_the_keyless_customers_rows_are_evicted():
    table, chain = draw_flyers(0.3, 0.05, np.random.default_rng(0))
    summary = summarize_table(table[table["sequence"] > 1], chain)
    assert (summary.rate > 0.12).all() and (summary.lower < 0.1).all()


def test_no_row_is_dated_before_the_start_of_its_offer():
    """The honest range of a panel's times omits its last store."""
    chain = describe_chain(5, 2, START_S + DAY_S)
    chain = replace(chain, catalogue=Catalogue((Offer("0", 0), Offer("1", 1, start_s=START_S + 3_600)), START_S))
    table = draw_evidence(chain, np.full((5, 2), 0.1), START_S, np.random.default_rng(0))[[0, 2, 4, 6, 9]]
    table["slot_id"], table["time_s"][-1] = table["slot_id"][0], START_S + 7_200
    rows = prepare_table(table, select_offers(table, chain.catalogue, chain.now_s), chain, None).rows
    assert rows.times_s[rows.offers == 1].tolist() == [START_S + 3_600]


def evict_keyless_rows(table, chain, step_count=4):
    """Evict the stores' first increments in steps, oldest first. Each estimate is that of a new leader."""
    first_rows = np.flatnonzero(table["sequence"] == 1)
    for evicted_count in np.linspace(0, len(first_rows), step_count, endpoint=False).astype(int):
        estimate = estimate_models(np.delete(table, first_rows[:evicted_count]), chain, None)
        chain = replace(chain, mix_record=estimate.mix_record)
    return np.delete(table, first_rows), chain


def measure_summaries(summaries, true_rates=0.1):
    """Return the median rate over the truth, the coverage and the median upper over lower limit."""
    assert all(each.has_evidence.all() for each in summaries)
    lower, rates, upper = np.hstack([np.vstack([each.lower, each.rate, each.upper]) / true_rates for each in summaries])
    return np.median(rates), np.mean((lower < 1) & (upper > 1)), np.median(upper / lower)


@pytest.mark.parametrize(("keyless_shares", "keyless_ratio"), [(0.75, 0.05), (0.3, 0.2), (0.6, 4.0), (0.0, 1.0)])
def test_rates_stay_those_of_all_customers_once_the_keyless_customers_rows_are_evicted(keyless_shares, keyless_ratio):
    flyers = (draw_flyers(keyless_shares, keyless_ratio, np.random.default_rng(seed)) for seed in range(3))
    ratio, coverage, width = measure_summaries([summarize_table(*evict_keyless_rows(*each)) for each in flyers])
    assert ratio == pytest.approx(1, rel=0.15) and coverage >= 0.9 and width < 2.5


def test_intervals_cover_the_rates_after_evictions_if_only_half_of_the_stores_have_keyless_customers():
    shares = 0.8 * (np.arange(STORE_COUNT) % 2)
    flyers = (draw_flyers(shares, 0.1, np.random.default_rng(seed)) for seed in range(3))
    _, coverage, width = measure_summaries([summarize_table(*evict_keyless_rows(*each)) for each in flyers])
    assert coverage >= 0.9 and width < 8


def test_repeated_estimates_count_no_evidence_twice():
    table, chain = draw_flyers(0.75, 0.05, np.random.default_rng(0))
    record = estimate_models(table, chain, None).mix_record
    for _ in range(3):
        chain = replace(chain, mix_record=estimate_models(table, chain, None).mix_record)
    assert np.hstack(astuple(chain.mix_record)) == pytest.approx(np.hstack(astuple(record)), rel=0.1, abs=0.1)


def test_intervals_cover_the_rates_if_the_keyless_customers_rows_were_evicted_without_a_record():
    table, chain = draw_flyers(0.75, 0.05, np.random.default_rng(0))
    _, coverage, width = measure_summaries([summarize_table(table[table["sequence"] > 1], chain)])
    assert coverage == 1 and width < 13


@pytest.mark.xfail(raises=AssertionError, reason="nothing shows the slope, because release 0.4.0 did not record it")
def test_rates_are_those_of_all_customers_if_the_keyless_customers_rows_were_evicted_without_a_record():
    with guard_setup():
        table, chain = draw_flyers(0.75, 0.05, np.random.default_rng(0))
        summary = summarize_table(table[table["sequence"] > 1], chain)
    assert summary.rate == pytest.approx(0.1, rel=0.3)


WALK_IN_FACTORS = np.array([[1, 1, 1, 2.2], [1, 1, 1, 0.25]])
"""The last offer of each flyer has the rate 0.22 over all customers, and a quarter of the others' with a key."""


@pytest.mark.parametrize("week_count", [1, 2])
def test_offer_that_keyless_customers_prefer_leads_while_stores_have_keyless_budget(week_count):
    rngs = map(np.random.default_rng, range(5))
    summaries = [summarize_table(*draw_flyers(0.75, 0.05, rng, week_count, 4, WALK_IN_FACTORS)) for rng in rngs]
    ratio, coverage, width = measure_summaries(summaries, 0.1 * WALK_IN_FACTORS[0])
    assert ratio == pytest.approx(1, rel=0.15) and coverage >= 0.9 and width < 3
    assert [each.rate.argmax() for each in summaries] == [3] * 5


@pytest.mark.parametrize("is_evicted", [False, True])
def test_offers_without_keyless_rows_have_no_rank_if_keyless_customers_preferred_other_offers(is_evicted):
    flyers = draw_flyers(0.75, 0.05, np.random.default_rng(0), week_count=8, offer_factors=WALK_IN_FACTORS)
    summary = summarize_table(*(evict_keyless_rows(*flyers) if is_evicted else flyers))
    assert not summary.has_evidence.any() and np.isinf(summary.evidence_time_s).all()


def test_intervals_cover_an_offer_that_keyless_customers_prefer():
    """Reports show the interval only of an offer with `has_evidence`."""
    summary = summarize_table(*draw_flyers(0.75, 0.05, np.random.default_rng(0), offer_factors=WALK_IN_FACTORS))
    true_rates, has_rate = 0.1 * WALK_IN_FACTORS[0], summary.has_evidence[0, -4:]
    is_covered = (summary.lower[0, -4:] < true_rates) & (true_rates < summary.upper[0, -4:])
    assert (is_covered | ~has_rate).all()
    assert summary.lower[0, -1] < 0.22 < summary.upper[0, -1]


@pytest.mark.parametrize(("keyless_share", "offer_sd", "max_width"), [(0.3, 0.15, 2.2), (0.75, 0.3, 4.0)])
def test_intervals_cover_offers_that_differ_at_random_between_the_customers(keyless_share, offer_sd, max_width):
    ratios = []
    for rng in map(np.random.default_rng, range(10)):
        factors = np.ones(4), rng.lognormal(0, offer_sd, 4)
        summary = summarize_table(*draw_flyers(keyless_share, 0.3, rng, offer_factors=factors))
        ratios.append(np.array([summary.lower[summary.has_evidence], summary.upper[summary.has_evidence]]) / 0.1)
    lower, upper = np.hstack(ratios)
    assert len(lower) >= 30 and np.mean((lower < 1) & (upper > 1)) >= 0.9 and np.median(upper / lower) < max_width


def test_one_store_cannot_set_the_slope_of_an_offer():
    table, chain = draw_flyers(0.75, 0.05, np.random.default_rng(0), week_count=8)
    is_last = table["offer_number"] == table["offer_number"].max()
    table = table[~is_last | (table["sequence"] > 1)]
    expected = summarize_table(table, chain).rate
    index = np.flatnonzero(table["offer_number"] == table["offer_number"].max())[0]
    table["keyless_share"][index], table["noised_sum"][index] = 1.0, table["decision_count"][index]
    assert summarize_table(table, chain).rate == pytest.approx(expected, rel=0.1)


@pytest.mark.xfail(raises=AssertionError, reason="no row has keyless customers for it, and earlier offers were alike")
def test_interval_covers_a_first_offer_for_keyless_customers_after_their_budgets_are_spent():
    with guard_setup():
        table, chain = draw_flyers(0.75, 0.05, np.random.default_rng(0), week_count=8)
        is_last = table["offer_number"] == table["offer_number"].max()
        table["noised_sum"][is_last] *= WALK_IN_FACTORS[1, -1]
        summary = summarize_table(table[~is_last | (table["sequence"] > 1)], chain)
    assert not summary.has_evidence[0, -1] or summary.lower[0, -1] < 0.22 < summary.upper[0, -1]


def summarize_after_all_customers_get_keys(keyless_shares, keyless_ratio):
    rngs = map(np.random.default_rng, range(4))
    return [summarize_table(*draw_flyers(keyless_shares, keyless_ratio, rng, all_keyed_day=28)) for rng in rngs]


@pytest.mark.parametrize(("keyless_shares", "keyless_ratio"), [(0.75, 0.05), (0.5, 0.1), (0.6, 4.0)])
def test_intervals_cover_the_rates_after_all_customers_get_keys(keyless_shares, keyless_ratio):
    _, coverage, width = measure_summaries(summarize_after_all_customers_get_keys(keyless_shares, keyless_ratio))
    assert coverage >= 0.9 and width < 8


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a store without keyless budget does not report its keyless share"
)
def test_rates_are_those_of_all_customers_after_all_customers_get_keys():
    with guard_setup():
        ratio, _, _ = measure_summaries(summarize_after_all_customers_get_keys(0.75, 0.05))
    assert ratio == pytest.approx(1, rel=0.2)
