from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.messages import VIEW_PATH
from fedbandit.protocol.store_config import PrivacyConfig
from tests.client.harness import BUDGET, Coordinator, FixedPlanner, ManualClock, Store, create_config


class RestlessPlanner(FixedPlanner):
    """Has the next increment ready whenever one is acknowledged."""

    def select_shared_offer(self):
        return "apple"

    def advance(self, status):
        self.wait_s = 0.0
        return super().advance(status)


def test_store_that_uploads_without_a_pause_claims_its_quota(tmp_path):
    coordinator = Coordinator(ManualClock(), upload_interval_s=0, period_limit=10 * BUDGET)
    config = create_config(upload_interval_s=0, privacy=PrivacyConfig(epsilon=10.0))
    store = Store(coordinator, tmp_path, config=config, create_planner=lambda: RestlessPlanner(1))

    def upload_increments(count):
        expected_sequence = store.status.acknowledged_sequence + count
        for _ in range(10 * count):
            if store.status.acknowledged_sequence == expected_sequence:
                return
            store.serve_customers(1, customer_key=str(store.clock.true_s))
            store.clock.advance_time(store.client.run_step() + 1e-6)
        raise AssertionError(f"{count} increments were not acknowledged: {store.status}")

    upload_increments(2)
    coordinator.apply_change(UpsertOffers((Offer("cake", value=100, print_cap=100),)))
    coordinator.grant_quotas()
    request_count = len(store.link.exchanges)
    upload_increments(5)
    assert 1 <= [each.path for each in store.link.exchanges[request_count:]].count(VIEW_PATH) <= 2
    assert store.client.select_offer(is_private=True).offer_id == "cake"
