"""A restore of a store whose grants have reached the limit of their sum."""

import pytest

from fedbandit.coordinator.state.commands import Reserve
from fedbandit.coordinator.state.uploads import MAX_LIFETIME_COST, check_reserve
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import RESERVE_PATH, Ledger
from fedbandit.protocol.refusals import RefusalCode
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


@pytest.mark.parametrize("has_keyless", [False, True])
def test_resends_beyond_the_limit_leave_a_valid_ledger_and_no_new_grant(coordinator, has_keyless):
    def build_reserve(sequence, cost, granted_epoch):
        identity = coordinator.account.store_id, coordinator.account.token_hash
        return Reserve(*identity, sequence, bytes([sequence]) * 32, cost, 0, granted_epoch, has_keyless, True)

    coordinator.restore_backup(coordinator.create_backup())
    state = coordinator.machine.state
    state.resend_allowance = 2
    for sequence in (1, 2):
        coordinator.apply_command(build_reserve(sequence, MAX_LIFETIME_COST, 1))
    account = coordinator.account
    ledger = decode_message(encode_message(state.build_ledger(account)), Ledger)
    assert (ledger.granted_sequence, ledger.lifetime_cost) == (2, MAX_LIFETIME_COST)
    assert (ledger.period_cost, account.keyed_cost) == (
        MAX_LIFETIME_COST * has_keyless,
        MAX_LIFETIME_COST * (not has_keyless),
    )
    assert check_reserve(state, build_reserve(3, 1, 0)).code == RefusalCode.BUDGET_EXHAUSTED
