"""A pending increment is charged once, and every grant to a clone is charged, if the ledger names neither digest."""

import shutil

import pytest

from fedbandit.protocol.messages import RESERVE_PATH
from tests.client.harness import INCREMENT_COST, Store
from tests.client.test_charge_backup import lose_database
from tests.client.test_customer_filter import list_sums, serve_round, upload_round


def seal_increment(store, *, is_granted):
    """The store receives no reply to a reservation until `lost_reply_paths` is cleared."""
    store.link.lost_reply_paths.add(RESERVE_PATH)
    serve_round(store)
    store.clock.advance_time(601)
    while store.status.pending_sequence is None:
        store.clock.advance_time(store.client.run_step() + 1e-6)
    if is_granted:
        store.run_for(2)
    assert store.coordinator.account.granted_sequence == store.status.pending_sequence - (not is_granted)


@pytest.mark.parametrize("is_granted", [True, False])
@pytest.mark.parametrize("fault", [None, "view", "crash", "lost database", "restored coordinator"])
def test_each_increment_is_charged_after_later_grants_to_a_clone(coordinator, tmp_path, is_granted, fault):
    store = Store(coordinator, tmp_path / "state")
    upload_round(store)
    backup = coordinator.create_backup()
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "clone")
    store.start_client()
    seal_increment(store, is_granted=is_granted)
    clone = Store(coordinator, tmp_path / "clone", seed=1)
    while coordinator.account.granted_sequence < 3:
        upload_round(clone)
    if fault is not None:  # A view shows the clone's grant before the reservation is answered.
        store.run_for(600)
        assert (store.status.pending_sequence, store.status.lifetime_cost) == (2, 3 * INCREMENT_COST)
    if fault == "crash":
        store.restart_after_crash()
    elif fault == "lost database":
        lose_database(store)
    elif fault == "restored coordinator":
        coordinator.restore_backup(backup)
    store.link.lost_reply_paths.clear()
    store.run_for(600)
    is_charged_separately = fault == "restored coordinator" or not (is_granted or fault == "lost database")
    assert store.status.pending_sequence is None
    assert store.status.period_cost == store.status.lifetime_cost == (3 + is_charged_separately) * INCREMENT_COST
    previous_count = sum(list_sums(store))
    for _ in range(4):
        upload_round(store)
    assert sum(list_sums(store)) - previous_count == 2 - is_charged_separately
    assert sum(list_sums(store) + list_sums(clone)) <= 5


@pytest.mark.parametrize("is_granted", [True, False])
def test_store_without_its_database_is_charged_only_for_grants(coordinator, tmp_path, is_granted):
    store = Store(coordinator, tmp_path)
    upload_round(store)
    seal_increment(store, is_granted=is_granted)
    store.link.is_down = True
    store.restart_after_crash()
    lose_database(store)
    store.link.is_down = False
    store.run_for(600)
    assert store.status.period_cost == coordinator.account.lifetime_cost == (1 + is_granted) * INCREMENT_COST
