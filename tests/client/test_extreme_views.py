"""No view makes the local learner fail for some outcomes only. The coordinator would see the failure as a delay.

Nor does a demand or a catalogue make a request depend on outcomes, or lift a limit.
"""

import numpy as np
import pytest
from hypothesis import Phase, given, settings
from hypothesis import strategies as st

from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.learning.store.sharing import MAX_SHARED_FRACTION, SHARED_DECISION_BURST
from fedbandit.learning.view.demand import (
    FIRST_LEVEL_INDEX,
    MAX_DEMAND_COUNT,
    MAX_RUN_COUNT,
    MAX_SLOT_EXPONENT,
    MAX_WAIT_S,
)
from fedbandit.learning.view.prior import HOURS_PER_WEEK, MAX_FACTOR_COUNT
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT
from tests.client.harness import OFFER_IDS, START_S, Coordinator, ManualClock, Store

PRIOR_SIZE = len(OFFER_IDS)


def draw_columns(*values, size=PRIOR_SIZE):
    return st.lists(st.sampled_from(values), min_size=size, max_size=size).map(np.array)


def draw_rows(min_count, max_count, *values):
    rows = st.lists(draw_columns(*values), min_size=min_count, max_size=max_count)
    return rows.map(lambda each: np.reshape(each, (-1, PRIOR_SIZE)))


priors = st.fixed_dictionaries(
    {
        "time_s": st.sampled_from([0.0, 1.8e9, 1e11]),
        "bin_start_s": st.sampled_from([[0, 0], [1.8e9, 1.8e9 + 20], [1e11, 1e11]]).map(np.array),
        "log_path": draw_rows(2, 2, -11.0, -2.0, 0.5),
        "mean_variance": draw_columns(1e-5, 10.0),
        "store_variance": draw_columns(1e-5, 10.0),
        "pending_variance": draw_columns(0.0, 10.0),
        "zero_probability": draw_columns(0.0, 1.0),
        "outlier_probability": draw_columns(0.0, 1.0),
        "loadings": draw_rows(0, MAX_FACTOR_COUNT, -4.0, 0.0, 4.0),
        "cycle_profile": st.sampled_from([-4.0, 0.0, 4.0]).map(lambda value: np.full((2, HOURS_PER_WEEK), value)),
        "cycle_loadings": draw_rows(2, 2, -4.0, 0.0, 4.0),
        "level_variance": st.sampled_from([0.0, 10.0]),
        "drift_variance_per_day": st.sampled_from([0.0, 1.0]),
        "rise_hazard_per_day": st.sampled_from([0.0, 1.0]),
        "level_counts": draw_rows(2 * MATCH_LEVEL_COUNT, 2 * MATCH_LEVEL_COUNT, 0.0, 0.02, 1e9).map(
            lambda rows: rows.reshape(2, MATCH_LEVEL_COUNT, PRIOR_SIZE)
        ),
        "demand_index": st.sampled_from([0, 0, FIRST_LEVEL_INDEX - 1, FIRST_LEVEL_INDEX, MAX_DEMAND_COUNT - 1]),
    }
)
demands = st.fixed_dictionaries(
    {
        "panel_probability": st.sampled_from([1.0, 0.02, 1e-300]),
        "final_probability": st.sampled_from([1.0, 0.02, 1e-300]),
        "slot_exponent": st.sampled_from([0, MAX_SLOT_EXPONENT]),
        "slot_run_count": st.sampled_from([1, MAX_RUN_COUNT]),
        "plan_duration_s": st.sampled_from([0.0, 7.0, MAX_WAIT_S]),
        "weight": draw_columns(100.0, 0.5, 0.0),
        "run_length": draw_columns(1.0, 20.0, 1e5),
        "wait_s": draw_columns(1e9, 0.0),
        "round_start_s": st.sampled_from([None, None, 0.0, START_S, START_S + 80, 1e11]),
        "min_unspent_share": st.sampled_from([0.0, 1.0]),
    }
)
catalogues = st.tuples(
    *(
        st.builds(
            Offer,
            st.just(offer_id),
            value=st.sampled_from([1.0, 5e-324, 1e12]),
            outcome_window_s=st.sampled_from([0.0, 3.0, 1e11]),
        )
        for offer_id in OFFER_IDS
    )
)


def list_exchanges(directory, views, redeemed, has_levels):
    """The customers who redeem have the highest level, and the others level 0."""
    options = {"match_levels": dict.fromkeys(OFFER_IDS, redeemed * (MATCH_LEVEL_COUNT - 1))} if has_levels else {}
    coordinator = Coordinator(ManualClock())
    store = Store(coordinator, directory, create_planner=lambda: None, sampler=lambda values, cost: [1] * len(values))
    for prior_fields, demand_fields, offers in views:
        coordinator.apply_change(UpsertOffers(offers))
        coordinator.publish_demand(demand_fields=demand_fields, **prior_fields)
        store.client.request_sync()
        for _ in range(3):
            store.serve_customers(10, redeemed=redeemed, **options)
            for index in range(10):
                store.serve_customers(1, customer_key=f"{store.clock.true_s}-{index}", redeemed=redeemed, **options)
            store.run_for(5)
        store.skip_time(60)
        store.restart_after_crash()
        assert store.status.last_error is None
    store.client.close()
    return store.link.exchanges


@settings(max_examples=20, phases=[Phase.generate])
@given(st.lists(st.tuples(priors, st.none() | demands, catalogues), min_size=2, max_size=4), st.booleans())
def test_requests_do_not_depend_on_outcomes_or_levels_under_extreme_views(tmp_path_factory, views, has_levels):
    one, other = (list_exchanges(tmp_path_factory.mktemp("state"), views, each, has_levels) for each in (False, True))
    assert one == other


@pytest.mark.parametrize(("demand_index", "has_rounds"), [(0, False), (0, True), (FIRST_LEVEL_INDEX, False)])
def test_largest_demand_stays_within_the_share_of_checkouts(tmp_path, demand_index, has_rounds):
    coordinator = Coordinator(ManualClock())
    store = Store(coordinator, tmp_path, create_planner=lambda: None)
    for round_index in range(12):
        fields = {"run_length": np.full(len(OFFER_IDS), 1e5)}
        if has_rounds:  # Each view also extends the open plan's first run.
            lengths = np.full(len(OFFER_IDS), 10 * 2.5**round_index)
            fields = {"run_length": lengths, "round_start_s": store.clock.true_s, "wait_s": 60 * np.ones_like(lengths)}
        coordinator.publish_demand(demand_fields=fields, demand_index=demand_index)
        store.client.request_sync()
        for _ in range(2):
            store.run_for(5)
            for index in range(500):
                store.serve_customers(1, customer_key=f"{store.clock.true_s}-{index}", match_levels={})
        store.run_for(1)
        if round_index % 4 == 3:
            store.restart_after_crash()
    limit = SHARED_DECISION_BURST + MAX_SHARED_FRACTION * store.status.decision_count
    assert SHARED_DECISION_BURST < store.status.shared_decision_count <= limit
