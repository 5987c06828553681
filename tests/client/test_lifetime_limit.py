"""A restore of a store whose grants have reached the limit of their sum."""

import pytest

from fedbandit.protocol.messages import RESERVE_PATH
from tests.client.harness import INCREMENT_COST


@pytest.mark.parametrize("max_grant_count", [3, 2])
def test_restore_keeps_the_acknowledged_increments(store, coordinator, monkeypatch, max_grant_count):
    """The pending third increment is granted before the two resends, so with a limit of 2 the second exceeds it."""
    monkeypatch.setattr("fedbandit.coordinator.state.uploads.MAX_LIFETIME_COST", max_grant_count * INCREMENT_COST)
    backup = coordinator.create_backup()
    store.upload_increment()
    store.upload_increment()
    store.link.lost_reply_paths = {RESERVE_PATH}
    store.upload_increment()
    coordinator.restore_backup(backup)
    store.link.lost_reply_paths = set()
    store.run_for(130)
    assert "lacks" not in (store.status.last_error or "")
    assert coordinator.account.merged_count == 3
    assert coordinator.account.lifetime_cost == max_grant_count * INCREMENT_COST
    assert store.status.lifetime_cost == 3 * INCREMENT_COST
    store.upload_increment()
    assert coordinator.account.merged_count == 3
