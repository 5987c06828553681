"""A store without customer keys has one increment per period. The demand spreads those over the time that is left."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fedbandit.learning.estimator import estimate_models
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
