"""A store without customer keys has one increment per period. The demand spreads those over the time that is left."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fedbandit.learning.estimator import estimate_models
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from tests.learning.samples import START_S, draw_panel_evidence

RATES = np.geomspace(0.03, 0.12, 20)


def compute_daily_spend(remaining_days, is_renewal=False, age_days=4):
    """Return the share of the keyless stores that the demand asks for their last increment in one day."""
    table, chain = draw_panel_evidence(RATES, np.random.default_rng(0), 3000, 300, 4, 600, 0.2)
    now_s = START_S + age_days * DAY_S
    end_s = now_s + remaining_days * DAY_S
    catalogue = msgspec.structs.replace(chain.catalogue, campaign_end_s=now_s + 365 * DAY_S if is_renewal else end_s)
    chain = replace(chain, now_s=now_s, catalogue=catalogue, budget_end_s=end_s if is_renewal else np.inf)
    demands = estimate_models(table, chain, None).request.demands
    return sum(demand.final_probability * DAY_S / 2**demand.slot_exponent for demand in demands)


@pytest.mark.parametrize("is_renewal", [False, True])
def test_budget_that_must_last_longer_is_spent_more_slowly(is_renewal):
    short, long = (compute_daily_spend(day_count, is_renewal) for day_count in (7, 300))
    assert 0 < long < 0.75 * short


@pytest.mark.parametrize("remaining_days", [7, 28])
def test_keyless_budgets_last_until_the_campaign_ends(remaining_days):
    """The rate applies to the stores that have budget left, so it decays exponentially."""
    assert np.exp(-compute_daily_spend(remaining_days, age_days=remaining_days) * remaining_days) > 0.05


def compute_final_share_after_a_rotation(is_retired):
    """Return the share of the keyless stores that are asked on day 5 of 182, when new offers have replaced all."""
    table, chain = draw_panel_evidence(RATES, np.random.default_rng(0), 3000, 300, 4, 600, 0.2)
    now_s = START_S + 4 * DAY_S
    ended = [] if is_retired else [msgspec.structs.replace(each, end_s=now_s) for each in chain.catalogue.offers]
    new = [Offer(f"new-{index}", len(RATES) + index, start_s=now_s, end_s=now_s + DAY_S) for index in range(len(RATES))]
    chain = replace(chain, now_s=now_s + 60, catalogue=Catalogue((*ended, *new), START_S, START_S + 182 * DAY_S))
    probes, survey, *_ = estimate_models(table, chain, None).request.demands
    return sum(each.final_probability * max(DAY_S / 2**each.slot_exponent, 1) for each in (probes, survey))


@pytest.mark.parametrize("is_retired", [False, True])
def test_new_offers_do_not_get_the_allowance_of_a_launch_again(is_retired):
    assert 0 < compute_final_share_after_a_rotation(is_retired) < 0.04


def test_customers_are_asked_for_less_if_they_must_last_longer():
    def count_daily_decisions(day_count):
        catalogue = msgspec.structs.replace(chain.catalogue, campaign_end_s=START_S + day_count * DAY_S)
        probes = estimate_models(table, replace(chain, catalogue=catalogue), None).request.demands[0]
        length = np.average(probes.run_length, weights=probes.weight + 1e-12)
        return probes.panel_probability * probes.slot_run_count * length * DAY_S / 2**probes.slot_exponent

    table, chain = draw_panel_evidence(RATES / 4, np.random.default_rng(0), 1000, 60, 1, 300, 0.2)
    table["checkouts_per_day"] = 500
    offers = tuple(msgspec.structs.replace(each, end_s=START_S + 14 * DAY_S) for each in chain.catalogue.offers)
    chain = replace(chain, catalogue=Catalogue(offers, START_S))
    assert 0 < count_daily_decisions(365) < count_daily_decisions(14) / 2
