"""Retiring an offer, as a weekly import does, keeps what its evidence shows about the other offers."""

import numpy as np
import pytest

from fedbandit.coordinator.estimates.estimation_job import JobBuilder
from fedbandit.coordinator.estimates.estimator_process import JobRunner
from fedbandit.coordinator.operator_changes.changes import RetireOffers, UpsertOffers
from fedbandit.learning.view.model import decode_model
from fedbandit.protocol.catalogue import Offer
from tests.coordinator.test_results import DAY_S, RATES, Chain, get_day_start_s


def replace_offers(change):
    """Return the chain, a day after `change` has removed its offers and a new one has started."""
    chain = Chain(99)
    chain.run_day()
    chain.apply_change(change)
    chain.apply_change(UpsertOffers((Offer("jam"),)))
    chain.advance_time()
    chain.run_estimator()
    return chain


def compute_prior_as_new_leader(chain):
    command = JobRunner().run_job(JobBuilder(False).build_job(chain.state)).command
    model = decode_model(command.segments[0].estimates)
    assert model.offer_numbers.tolist() == [chain.state.offer_numbers["jam"]]
    return model.prior


def test_new_offer_has_the_same_prior_whether_the_earlier_ones_have_ended_or_were_retired():
    changes = UpsertOffers(tuple(Offer(each, end_s=get_day_start_s(1)) for each in RATES)), RetireOffers(tuple(RATES))
    ended, retired = (compute_prior_as_new_leader(replace_offers(each)) for each in changes)
    assert retired.mean_rate == pytest.approx(np.mean(list(RATES.values())), rel=0.3)
    for name in ("mean_rate", "mean_variance", "store_variance", "delay_median_share", "level_variance"):
        assert getattr(retired, name) == pytest.approx(getattr(ended, name), rel=0.02)


def test_recorded_rate_of_a_new_offer_with_few_decisions_rests_on_the_retired_offers():
    chain = replace_offers(RetireOffers(tuple(RATES)))
    chain.add_rows(1, {"jam": 0.2}, range(40), decision_count=1)
    chain.advance_time(DAY_S)
    chain.run_estimator()
    assert chain.get_estimates(start_s=get_day_start_s(1), end_s=get_day_start_s(2))["jam"].rate > 0.06


def test_new_offer_starts_nearer_to_a_retired_offer_of_its_brand():
    rates, chain = {}, Chain(99)
    chain.apply_change(UpsertOffers(tuple(Offer(each, brand=each) for each in RATES)))
    chain.run_day()
    chain.apply_change(RetireOffers(tuple(RATES)))
    for brand in RATES:
        chain.apply_change(UpsertOffers((Offer("jam", brand=brand),)))
        chain.advance_time()
        rates[brand] = compute_prior_as_new_leader(chain).mean_rate[0]
    assert rates[max(RATES, key=RATES.get)] > 1.1 * rates[min(RATES, key=RATES.get)]
