"""Ordinary operations of a store that must not waste its quotas."""

from msgspec.structs import replace

from fedbandit.coordinator.operator_changes.changes import RetireOffers
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.client.test_caps import CAPPED, Chain


def test_quota_survives_a_retirement_after_a_month_without_changes(tmp_path):
    chain = Chain(tmp_path)
    chain.synchronize_stores(31 * DAY_S)
    chain.coordinator.apply_change(RetireOffers(("apple",)))
    chain.synchronize_stores()
    chain.change_offer()
    chain.synchronize_stores()
    chain.serve_all()
    assert chain.print_count == 194


def test_power_cut_after_closing_time_wastes_one_print(tmp_path):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=30))
    (store,) = chain.stores
    for _ in range(5):
        chain.serve_checkouts(store, 4)
        store.run_for(1)
        store.skip_time(HOUR_S / 6)
        store.restart_after_crash()
    chain.serve_all()
    assert chain.print_count == 30 - 5
