"""No view makes the local learner fail for some outcomes only. The coordinator would see the failure as a delay.

Nor does a demand or a catalogue make a request depend on outcomes, or lift a limit.
"""

import numpy as np
from hypothesis import Phase, given, settings
from hypothesis import strategies as st

from fedbandit.coordinator.changes import UpsertOffers
from fedbandit.learning.planner import MAX_SHARED_FRACTION, SHARED_DECISION_BURST
from fedbandit.protocol.catalogue import Offer
from tests.client.harness import BUDGET, OFFER_IDS, Coordinator, ManualClock, Store

PRIOR_SIZE = len(OFFER_IDS) + 1


def draw_columns(*values, size=PRIOR_SIZE):
    return st.lists(st.sampled_from(values), min_size=size, max_size=size).map(np.array)


priors = st.fixed_dictionaries(
    {
        "time_s": st.sampled_from([0.0, 1.8e9, 1e11]),
        "mean_rate": draw_columns(1e-6, 0.1, 1.0),
        "mean_variance": draw_columns(1e-5, 10.0),
        "store_variance": draw_columns(1e-5, 10.0),
        "drift_variance_per_day": draw_columns(1e-5, 10.0),
        "pending_variance": draw_columns(0.0, 10.0),
        "loadings": st.lists(draw_columns(-2.0, 0.0, 2.0), min_size=1, max_size=4).map(np.array),
        "traffic_slope": draw_columns(-2.0, 0.0, 2.0),
        "shift_time_s": st.sampled_from([0.0, 1.8e9, 1e11]),
        "shift_step": draw_columns(-2.0, 0.0, 2.0),
        "reference_checkouts_per_day": st.sampled_from([1.0, 1e12]),
        "level_variance": st.sampled_from([1e-9, 10.0]),
        "store_drift_variance_per_day": st.sampled_from([1e-9, 10.0]),
        "outlier_probability": st.sampled_from([0.0, 1.0]),
        "misfit_probability": st.sampled_from([0.0, 1.0]),
    }
)
demands = st.fixed_dictionaries(
    {
        "start_probability": st.sampled_from([1.0, 0.02, 1e-300]),
        "increment_cost": st.sampled_from([BUDGET // 5, 1, 2**53]),
        "shared_fraction": st.sampled_from([1.0, 0.0]),
        "min_run_count": st.sampled_from([1.0, 2.5]),
        "hold_s": st.sampled_from([0.0, 7.0, 1e11]),
        "limits_trigger": st.booleans(),
        "weight": draw_columns(100.0, 0.5, 0.0, size=len(OFFER_IDS)),
        "run_length": draw_columns(5.0, 20.0, 1e5, size=len(OFFER_IDS)),
        "deadline_s": draw_columns(1e9, 1.0, size=len(OFFER_IDS)),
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


def list_exchanges(directory, views, redeemed):
    coordinator = Coordinator(ManualClock())
    store = Store(coordinator, directory, create_planner=lambda: None, sampler=lambda values, cost: [1] * len(values))
    for prior_fields, demand_fields, offers in views:
        coordinator.apply_change(UpsertOffers(offers))
        coordinator.publish_demand(demand_fields=demand_fields, **prior_fields)
        store.client.request_sync()
        for _ in range(3):
            store.serve_customers(20, redeemed=redeemed)
            store.run_for(5)
        store.skip_time(60)
        store.restart_after_crash()
        assert store.status.last_error is None
    store.client.close()
    return store.link.exchanges


@settings(max_examples=20, phases=[Phase.generate])
@given(st.lists(st.tuples(priors, st.none() | demands, catalogues), min_size=2, max_size=4))
def test_requests_do_not_depend_on_outcomes_under_extreme_views(tmp_path_factory, views):
    one, other = (list_exchanges(tmp_path_factory.mktemp("state"), views, each) for each in (False, True))
    assert one == other


def test_largest_demand_stays_within_the_share_of_checkouts(tmp_path):
    coordinator = Coordinator(ManualClock())
    store = Store(coordinator, tmp_path, create_planner=lambda: None)
    runs = {"run_length": np.full(len(OFFER_IDS), 1e5), "deadline_s": np.full(len(OFFER_IDS), 1e9)}
    for round_index in range(12):
        # A demand of 0 in between makes the store discard its plan, and start another.
        demand_fields = runs | {"hold_s": 1e11, "shared_fraction": float(round_index % 3 < 2)}
        coordinator.publish_demand(demand_fields=demand_fields)
        store.client.request_sync()
        for _ in range(2):
            store.run_for(5)
            store.serve_customers(500)
        store.run_for(1)
        if round_index % 4 == 3:
            store.restart_after_crash()
    limit = SHARED_DECISION_BURST + MAX_SHARED_FRACTION * store.status.decision_count
    assert SHARED_DECISION_BURST < store.status.shared_decision_count <= limit
