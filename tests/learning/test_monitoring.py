from dataclasses import replace

import numpy as np
import pytest

from fedbandit.learning.demand import compute_demand
from fedbandit.learning.demand_inputs import build_demand_inputs
from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.fit_result import OfferColumns
from fedbandit.learning.model import decode_model
from fedbandit.learning.outliers import OutlierEstimate
from fedbandit.learning.shifts import Shifts
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.learning.evidence_samples import SampleChain, describe_chain

OFFER_COUNT = 30
NOW_S = 4 * DAY_S


def estimate_demand(last_row_s=NOW_S, late_rate_factor=None, **changes):
    """Offer 0 leads. With `late_rate_factor`, two stores report the poor offer 1 at that multiple of its rate."""
    chain = SampleChain.create(OFFER_COUNT, segment_sd=0.03)
    chain.rates[:, 0], chain.rates[:, 1] = 0.25, 0.03
    table = chain.draw_rows(4000, 0, last_row_s)
    if late_rate_factor:
        chain.rates[:, 1] *= late_rate_factor
        rows = chain.draw_rows(2, NOW_S - 1, NOW_S, offers_per_store=OFFER_COUNT, decision_count=60)
        table = np.concatenate([table, rows[rows["offer_number"] == 1]])
    return decode_model(estimate_models(table, describe_chain(OFFER_COUNT, NOW_S, **changes)).models[0]).demand


@pytest.mark.parametrize("budget_left_fraction", [0.05, 0.01])
def test_short_plans_watch_the_leading_offer_however_little_budget_is_left(budget_left_fraction):
    demand = estimate_demand(NOW_S - HOUR_S, budget_left_fraction=budget_left_fraction)
    assert demand.weight.argmax() == 0 and demand.weight[0] > 0.5
    assert demand.min_run_count < 4
    assert 0.05 < demand.start_probability * 20_000 * 10 < 5  # A store's plans in the ten days left.


def test_monitoring_speeds_up_after_a_night_without_rows():
    routine, overdue = (estimate_demand(NOW_S - gap_s, budget_left_fraction=0.05) for gap_s in (0, 10 * HOUR_S))
    assert overdue.start_probability > 2 * routine.start_probability


def test_an_offer_that_has_jumped_gets_short_plans_in_spite_of_a_low_pace():
    usual, jumped = (estimate_demand(late_rate_factor=factor, budget_left_fraction=0.05) for factor in (1, 9))
    assert jumped.start_probability * jumped.weight[1] > 10 * usual.start_probability * usual.weight[1]
    assert jumped.min_run_count < 4


def compute_demand_with_odds(jump_odds=0.0, shift_odds=0.0):
    """Replace the fit's odds of a shift and of a jump of offer 1, because rows that raise them also change the fit."""
    table = SampleChain.create(OFFER_COUNT, segment_sd=0.03, store_sd=0.05).draw_rows(4000, 0, NOW_S)
    chain = describe_chain(OFFER_COUNT, NOW_S, budget_left_fraction=0.05)
    number, ones, zeros = np.arange(OFFER_COUNT), np.ones(OFFER_COUNT), np.zeros(OFFER_COUNT)
    fit = replace(
        estimate_models(table, chain).fit, jump_odds=jump_odds * (number == 1), shifts=Shifts(odds=shift_odds)
    )
    offers = OfferColumns(number, ones, zeros, np.inf * ones, zeros, zeros.astype(bool))
    inputs = build_demand_inputs(chain, fit, OutlierEstimate(0.0, 0.0, 0.0), offers, ones, table, 600.0)
    return compute_demand(inputs).demands[0]


@pytest.mark.parametrize("odds", [{"jump_odds": 0.5}, {"shift_odds": 0.5}], ids=["jump", "shift"])
def test_a_suspected_change_starts_short_plans_in_spite_of_a_low_pace(odds):
    usual, suspected = compute_demand_with_odds(), compute_demand_with_odds(**odds)
    assert suspected.start_probability > 10 * usual.start_probability
    assert suspected.weight[1] > usual.weight[1]
    assert suspected.min_run_count < 2
