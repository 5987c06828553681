"""A restart ends an increment's keyless decisions."""

import numpy as np
import pytest

from tests.client.harness import Store


@pytest.mark.parametrize("has_keys", [False, True])
def test_interrupted_plan_is_sealed_soon_unless_keyed_checkouts_can_complete_it(coordinator, tmp_path, has_keys):
    coordinator.publish_demand(demand_fields={"run_length": np.full(3, 599.5), "slot_run_count": 1})
    store = Store(coordinator, tmp_path, create_planner=lambda: None)
    for second in range(300):
        if second == 200:
            store.reboot_machine(1)
        store.serve_customers(1, customer_key=str(second) if has_keys and second % 2 else None)
        store.run_for(1)
    if has_keys:
        assert store.status.unreleased_decision_count > 230
    else:
        assert [sum(each.decision_counts) > 180 for each in store.link.list_increments()] == [True]
