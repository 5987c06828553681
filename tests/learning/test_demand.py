"""Rounds, the competition between offers, and the bound on what shared decisions may cost."""

from dataclasses import replace

import numpy as np
import pytest

from fedbandit.learning import constants
from fedbandit.learning.demand import rounds
from fedbandit.learning.demand.request import find_unstocked_offers
from fedbandit.learning.demand.revenue import summarize_revenue
from fedbandit.learning.demand.supply import describe_supply
from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.view.demand import get_round_slot_id
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.learning.samples import START_S, describe_chain, draw_evidence, draw_panel_evidence

NUMBERS = np.array([3, 5])


def request_round(previous, now_s, offer_start_s=0.0, probability=0.5):
    schedule = rounds.advance_rounds(previous, NUMBERS, now_s, DAY_S, offer_start_s)
    return schedule, schedule.record_request(probability, probability * np.array([200.0, 100.0]))


def test_round_keeps_its_slot_and_its_highest_request_until_half_of_its_evidence_is_due():
    _, history = request_round((), START_S)
    for hour, probability in ((1, 0.7), (20, 0.1)):
        schedule, history = request_round(history, START_S + hour * HOUR_S, probability=probability)
        assert schedule.current_round.start_s == START_S and not schedule.pending_counts.any()
    schedule, _ = request_round(history, START_S + DAY_S)
    assert schedule.current_round.start_s == START_S + DAY_S
    assert schedule.pending_counts == pytest.approx([70, 35])
    assert not request_round(history, START_S + constants.WAIT_SPREAD * DAY_S)[0].pending_counts.any()


def test_new_offers_start_a_round_with_another_slot_and_the_last_one_is_in_flight():
    _, history = request_round((), START_S)
    schedule, history = request_round(history, START_S + 60, offer_start_s=START_S + 300)
    assert schedule.current_round.start_s == START_S + 300
    assert schedule.pending_counts == pytest.approx([100, 50])
    assert len({get_round_slot_id(each.start_s, each.slot_exponent) for each in history}) == 2


def estimate_chain(rates, store_count, reporting_count, run_length, store_sd):
    rng = np.random.default_rng(0)
    table, chain = draw_panel_evidence(rates, rng, store_count, reporting_count, 4, run_length, store_sd)
    return estimate_models(table, chain, None)


@pytest.mark.parametrize("eligible_share", [1.0, 0.2])
def test_best_revenue_and_regret_agree_with_sampled_checkouts(eligible_share):
    rates = np.geomspace(0.02, 0.2, 12)
    fit = estimate_chain(rates, 3000, 1000, 600, 0.02).fit
    fit = replace(fit, eligibility=fit.eligibility._replace(shares=np.full((1, 12), eligible_share)))
    summary = summarize_revenue(fit, np.log(rates)[None], np.ones((1, 12)), np.ones(1))
    best = ((np.random.default_rng(0).random((20_000, 12)) < eligible_share) * rates).max(axis=1)
    regret = np.maximum(best[:, None] - rates, 0).mean(axis=0) + constants.MIN_COST_SHARE * best.mean()
    assert summary.best_revenue[0, 0] == pytest.approx(best.mean(), rel=0.03)
    assert summary.regret[0] == pytest.approx(eligible_share * regret, rel=0.1)
    # The seventh-best offer is on the margin only if the better ones are often ineligible.
    assert (summary.margin_density[0, 5] > 0.1 * summary.margin_density.max()) == (eligible_share < 1)


def test_survey_ends_when_shared_decisions_have_cost_more_than_the_chain_saves():
    def get_survey_probability(later_store_count):
        rng, rates = np.random.default_rng(0), np.tile(np.geomspace(0.05, 0.3, 4), (300, 1))
        chain = describe_chain(300, 4, START_S + 5 * HOUR_S)
        first = draw_evidence(chain, rates[:30], START_S, rng, 60)
        later = draw_evidence(chain, rates[:later_store_count], START_S + 4 * HOUR_S, rng, 60)
        return estimate_models(np.concatenate([first, later]), chain, None).request.demands[1].panel_probability

    assert get_survey_probability(10) > 0.01 and get_survey_probability(300) < 1e-6


@pytest.mark.parametrize(("run_length", "is_unstocked"), [(500, True), (10, False)])
def test_offer_without_eligible_customers_is_unstocked_only_once_its_counts_are_precise(run_length, is_unstocked):
    chain, rates = describe_chain(300, 4, START_S + DAY_S), np.tile([0.0, 0.05, 0.05, 0.05], (300, 1))
    table = draw_evidence(chain, rates, START_S, np.random.default_rng(0), run_length)
    table["noised_count"] -= run_length * (table["offer_number"] == 0)
    fit = estimate_models(table, chain, None).fit
    assert find_unstocked_offers(fit, fit.prepared.rows, chain.now_s)[0].tolist() == [is_unstocked, False, False, False]


def test_unstocked_offer_gets_only_the_runs_that_show_whether_its_stock_has_arrived():
    chain, rates = describe_chain(300, 4, START_S + DAY_S), np.tile([0.0, 0.002, 0.002, 0.002], (300, 1))
    table = draw_evidence(chain, rates, START_S, np.random.default_rng(0), 2000)
    table["noised_count"] -= 2000 * (table["offer_number"] == 0)
    probes = estimate_models(table, chain, None).request.demands[0]
    run_count = 300 * probes.panel_probability * probes.slot_run_count * probes.weight[0] / probes.weight.sum()
    assert 0 < run_count < 12


def test_rows_of_one_store_do_not_make_a_chain_keyless():
    table, chain = draw_panel_evidence(np.full(4, 0.1), np.random.default_rng(0), 300, 100, 4, 60, 0.2)
    flood = np.repeat(table[:1], 20 * len(table))
    table["keyless_share"], flood["keyless_share"], flood["slot_id"] = 0.3, 1.0, 1
    fit = estimate_models(np.concatenate([table, flood]), chain, None).fit
    supply = describe_supply(fit, fit.prepared, chain)
    assert supply.age_s and not supply.is_keyless
