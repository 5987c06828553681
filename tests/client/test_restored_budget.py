"""A store's budget after a restore of the coordinator."""

from fedbandit.coordinator.changes import SetBudgets
from fedbandit.protocol.clock import DAY_S
from tests.client.harness import STORE_ID, Coordinator, ManualClock, Store
from tests.client.test_budget import RENEWING_CONFIG, spend_budget

RENEWAL_MS = 28 * 86_400_000


def test_lower_period_index_does_not_renew_the_budget(tmp_path):
    coordinator = Coordinator(ManualClock())
    backup = coordinator.create_backup()
    coordinator.apply_change(SetBudgets((STORE_ID,), renewal_ms=RENEWAL_MS))
    store = Store(coordinator, tmp_path, config=RENEWING_CONFIG)
    store.skip_time(29 * DAY_S)
    assert spend_budget(store) == 5
    coordinator.restore_backup(backup)
    store.run_for(130)
    store.skip_time(29 * DAY_S)
    assert store.status.epsilon_spent == 1
