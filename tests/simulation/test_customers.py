import random

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.customers import (
    CLASS_CUSTOMER_SHARE,
    CustomerPools,
    StoreCustomers,
    draw_redemption_delay_s,
    get_outcome_window_s,
)

STORES = np.array([0])
WEEK_S = 7 * DAY_S


def draw_customers(customers, checkout_count, time_s=0.0):
    return [customers.draw_customer(time_s) for _ in range(checkout_count)]


def test_keyed_share_and_mean_rate_factor():
    drawn = draw_customers(StoreCustomers(70_000, 0.7, seed=1), 50_000)
    assert np.mean([customer.key is not None for customer in drawn]) == pytest.approx(0.7, abs=0.01)
    assert np.mean([customer.rate_factor for customer in drawn]) == pytest.approx(1, abs=0.01)
    assert {customer.key for customer in draw_customers(StoreCustomers(700, 0.0, seed=1), 100)} == {None}


def test_customers_have_lognormal_visit_rates_and_correlated_constant_factors():
    drawn, counts = np.unique(draw_customers(StoreCustomers(200, 1.0, seed=2), 200_000), axis=0, return_counts=True)
    assert len(drawn) == len(set(drawn[:, 0])) == pytest.approx(7 * 200, abs=2)
    log_factor = np.log(drawn[:, 1].astype(float))
    assert np.log(counts).std() == pytest.approx(1, abs=0.04)
    assert log_factor.std() == pytest.approx(0.3, abs=0.02)
    assert np.corrcoef(np.log(counts), log_factor)[0, 1] == pytest.approx(0.5, abs=0.06)


def test_both_forms_replace_one_percent_a_week():
    customers, pools = StoreCustomers(300, 1.0, seed=3), CustomerPools(np.array([300.0]), 1.0)
    known_keys = {customer.key for customer in draw_customers(customers, 100_000)}
    later_keys = {customer.key for customer in draw_customers(customers, 20_000, 10 * WEEK_S)}
    pools.spend_customers(STORES, pools.customer_count)
    pools.replace_customers(10 * WEEK_S)
    assert len(later_keys - known_keys) / len(later_keys) == pytest.approx(0.1, abs=0.02)
    assert pools.get_unspent_share(STORES) == pytest.approx(0.1, abs=0.006)


def test_both_forms_agree_as_customers_are_spent():
    customers, pools = StoreCustomers(5_000, 0.7, seed=4), CustomerPools(np.array([5_000.0]), 0.7)
    spent_keys, start_s, mean_factors = set(), 0.0, []
    for day_count in (1, 2, 4, 7, 14, 28):
        factors, checkout_count = [], 5_000 * day_count
        for time_s in start_s + np.arange(checkout_count) * DAY_S / 5_000:
            customer = customers.draw_customer(time_s)
            if customer.key is not None and customer.key not in spent_keys:
                spent_keys.add(customer.key)
                factors.append(customer.rate_factor)
        daily_counts, daily_factors = [], []
        for _ in range(day_count):
            daily_counts += [pools.count_unspent_visitors(STORES, np.array([0.7 * 5_000]))]
            daily_factors += [pools.spend_customers(STORES, daily_counts[-1])]
            pools.replace_customers(DAY_S)
        assert len(factors) == pytest.approx(np.sum(daily_counts), rel=0.05)
        assert np.mean(factors) == pytest.approx(np.average(daily_factors, weights=daily_counts), rel=0.02)
        mean_factors.append(np.mean(factors))
        start_s += day_count * DAY_S
    assert mean_factors[-1] < mean_factors[0] - 0.1


@given(fractions=st.lists(st.floats(0, 2), min_size=1, max_size=6))
def test_pool_spends_the_requested_count_or_all_that_is_left(fractions):
    pools = CustomerPools(np.array([700.0, 700.0]), 0.7)
    for fraction in fractions:
        expected = max(pools.unspent_fraction[0] @ CLASS_CUSTOMER_SHARE - fraction, 0)
        (factor,) = pools.spend_customers(STORES, fraction * pools.customer_count[STORES])
        assert pools.unspent_fraction[0] @ CLASS_CUSTOMER_SHARE == pytest.approx(expected, abs=1e-3)
        assert 0.4 < factor < 2
    assert (pools.unspent_fraction[0] >= 0).all() and (pools.unspent_fraction[1] == 1).all()


def test_redemption_delay_is_lognormal_within_a_window_of_seven_medians():
    random_source = random.Random(5)
    log_delays = np.log([draw_redemption_delay_s(600, random_source) / 600 for _ in range(10_000)])
    assert (log_delays.mean(), log_delays.std()) == pytest.approx((0, 1), abs=0.04)
    assert (get_outcome_window_s(600), get_outcome_window_s(0)) == (4200, 30)
