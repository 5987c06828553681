"""No view makes the local learner fail for some outcomes only. The coordinator would see the failure as a delay."""

import numpy as np
from hypothesis import Phase, given, settings
from hypothesis import strategies as st

from tests.client.harness import OFFER_IDS, Coordinator, ManualClock, Store

PRIOR_SIZE = len(OFFER_IDS) + 1


def draw_columns(*values):
    return st.lists(st.sampled_from(values), min_size=PRIOR_SIZE, max_size=PRIOR_SIZE).map(np.array)


priors = st.fixed_dictionaries(
    {
        "time_s": st.sampled_from([0.0, 1.8e9, 1e11]),
        "mean_rate": draw_columns(1e-6, 0.1, 1.0),
        "mean_variance": draw_columns(1e-5, 10.0),
        "store_variance": draw_columns(1e-5, 10.0),
        "drift_variance_per_day": draw_columns(1e-5, 10.0),
        "pending_variance": draw_columns(0.0, 10.0),
        "loadings": st.lists(draw_columns(-2.0, 0.0, 2.0), min_size=1, max_size=4).map(np.array),
        "level_variance": st.sampled_from([1e-9, 10.0]),
        "store_drift_variance_per_day": st.sampled_from([1e-9, 10.0]),
        "outlier_probability": st.sampled_from([0.0, 1.0]),
        "misfit_probability": st.sampled_from([0.0, 1.0]),
    }
)


def list_exchanges(directory, all_prior_fields, redeemed):
    coordinator = Coordinator(ManualClock())
    store = Store(coordinator, directory, create_planner=lambda: None, sampler=lambda values, cost: [1] * len(values))
    for prior_fields in all_prior_fields:
        coordinator.publish_demand(**prior_fields)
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
@given(st.lists(priors, min_size=2, max_size=4))
def test_requests_do_not_depend_on_outcomes_under_extreme_priors(tmp_path_factory, all_prior_fields):
    one, other = (list_exchanges(tmp_path_factory.mktemp("state"), all_prior_fields, each) for each in (False, True))
    assert one == other
