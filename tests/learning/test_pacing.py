from dataclasses import replace

import msgspec
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.evidence import create_evidence_table
from fedbandit.learning.pacing import MIN_PACE, compute_pace, compute_round_pace, compute_scarcity
from fedbandit.learning.prior import UNINFORMED_OUTLIER_PROBABILITY
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S
from tests.learning.evidence_samples import SampleChain, create_catalogue, describe_chain, estimate_first_model

FIT = estimate_models(create_evidence_table(), describe_chain(5, 0)).fit


@given(st.floats(0, 1), st.floats(0, 1), st.floats(0, 20 * DAY_S), st.integers(4, 120_000))
def test_the_pace_grows_with_the_budget_left(first_fraction, second_fraction, now_s, store_count):
    low, high = (
        compute_pace(describe_chain(5, now_s, store_count, budget_left_fraction=fraction), FIT)
        for fraction in sorted([first_fraction, second_fraction])
    )
    assert MIN_PACE <= low <= high * (1 + 1e-9) <= 1 + 1e-9


def test_drift_lowers_the_pace():
    chain = describe_chain(5, DAY_S, budget_left_fraction=0.8)
    drifting = replace(FIT, components=replace(FIT.components, drift_variance_per_day=0.01))
    assert compute_pace(chain, drifting) < 0.75 * compute_pace(chain, FIT)


def test_a_long_period_raises_the_scarcity_of_a_large_chain_only():
    def compute_campaign_scarcity(day_count, store_count):
        catalogue = create_catalogue(5, day_count * DAY_S)
        return compute_scarcity(describe_chain(5, 0, store_count, catalogue=catalogue), FIT)

    assert compute_campaign_scarcity(2, 12_000) == 1
    assert compute_campaign_scarcity(14, 12_000) > 10
    assert compute_campaign_scarcity(14, 50) < 1.05


def test_stores_search_for_outliers_as_if_alone_once_the_budget_is_exhausted():
    table = SampleChain.create(10).draw_rows(2000)
    exhausted, sufficient = (
        estimate_first_model(table, describe_chain(10, 7 * DAY_S, budget_left_fraction=fraction)).prior
        for fraction in (0.02, 0.2)
    )
    assert exhausted.outlier_probability > 0.9 * UNINFORMED_OUTLIER_PROBABILITY
    assert sufficient.outlier_probability < 0.1 * UNINFORMED_OUTLIER_PROBABILITY


def test_only_an_urgent_round_has_a_higher_pace():
    assert compute_round_pace(0.4, 0) == 0.4
    assert 0.6 < compute_round_pace(0.4, 0.1) < 1


def test_a_typical_store_meets_the_deadline_of_a_new_offer_behind_a_dominant_one():
    chain, now_s = SampleChain.create(20), 5 * DAY_S
    chain.rates[:, 0] = 0.2
    catalogue = create_catalogue(20)
    catalogue = msgspec.structs.replace(
        catalogue, offers=(*catalogue.offers, Offer("new", 20, start_s=now_s, outcome_window_s=0.0))
    )
    table = chain.draw_rows(2000, 0, now_s, checkouts_per_day=5000)
    demand = estimate_first_model(
        table, describe_chain(20, now_s, catalogue=catalogue, budget_left_fraction=0.3)
    ).demand
    assert demand.weight[20] > 0
    assert demand.run_length[20] < demand.deadline_s[20] * 5000 / DAY_S
