"""Rates are those of all customers, although only a store's first increment has any without a key."""

from dataclasses import replace

import numpy as np
import pytest

from fedbandit.learning.estimation.rows import prepare_table, select_offers
from fedbandit.learning.estimator import estimate_models, summarize_estimate
from fedbandit.learning.view.demand import draw_panel_numbers
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from tests.expected_failures import guard_setup
from tests.learning.samples import START_S, describe_chain, draw_evidence

STORE_COUNT, WEEK_S = 100, 7 * DAY_S


def draw_flyers(keyless_shares, keyless_ratio, rng, week_count=5, offer_count=4, offer_factors=(1.0, 1.0)):
    """Every store's rate over all customers is 0.1. A quarter of the stores measure every other day.

    `offer_factors` scales the rates of all customers and of those with a key, each by offer of a flyer.
    """
    chain = describe_chain(STORE_COUNT, 0, START_S + week_count * WEEK_S - DAY_S)
    starts_s = (START_S + np.arange(week_count * offer_count) // offer_count * WEEK_S).tolist()
    offers = (Offer(str(number), number, start_s=each, end_s=each + WEEK_S) for number, each in enumerate(starts_s))
    chain = replace(chain, catalogue=Catalogue(tuple(offers), START_S))
    keyed_rates = 0.1 / (1 + keyless_shares * (keyless_ratio - 1)) * np.ones(STORE_COUNT)
    sequences, tables = np.zeros(STORE_COUNT, int), []
    for day in range(0, 7 * week_count - 1, 2):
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


@pytest.mark.xfail(raises=AssertionError, reason="the slope is not kept when the rows that show it are evicted")
def test_rates_stay_those_of_all_customers_once_the_keyless_customers_rows_are_evicted():
    table, chain = draw_flyers(0.75, 0.05, np.random.default_rng(0))
    assert summarize_table(table[table["sequence"] > 1], chain).rate == pytest.approx(0.1, rel=0.3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all offers share one slope in the keyless share")
def test_intervals_cover_an_offer_that_keyless_customers_prefer():
    """The last offer of each flyer has the rate 0.22 over all customers, and a quarter of the others' with a key."""
    with guard_setup():
        factors = ([1, 1, 1, 2.2], [1, 1, 1, 0.25])
        summary = summarize_table(*draw_flyers(0.75, 0.05, np.random.default_rng(0), offer_factors=factors))
    assert summary.lower[0, -1] < 0.22 < summary.upper[0, -1]
