"""A print cap through repeated restores, counted from the decisions of real store clients on real replicas."""

import shutil
from pathlib import Path

import pytest

from fedbandit.protocol.catalogue import Offer
from tests.admin.harness import STORES, run_chain, wait_for_sync
from tests.admin.test_recovery import restore_backup
from tests.waiting import wait_until

PRINT_CAP = 30
OFFERS = Offer("apple", print_cap=PRINT_CAP), Offer("bread")


def print_quotas(chain):
    """Return how many capped coupons the stores print with every quota that is released."""
    epoch, print_count = chain.admin.get_status().epoch, 0
    for store_id in STORES:
        with chain.open_store(store_id, is_sealing=False) as store:
            wait_for_sync(store, lambda status: status.view_version and status.view_version.epoch == epoch)
            wait_until(lambda key=store_id: chain.admin.get_caps().claimed_store_count > list(STORES).index(key))
    wait_until(lambda: (caps := chain.admin.get_caps()).is_suspended or caps.offers[0].granted_print_count == PRINT_CAP)
    wait_until(lambda: not chain.admin.get_caps().unreleased_round_count)
    for store_id in list(STORES) * 2:  # Each start takes a new lease of 8 prints.
        with chain.open_store(store_id, is_sealing=False) as store:
            for _ in range(2):
                age_s = store.get_status().view_age_s
                wait_for_sync(store, lambda status, previous_s=age_s: status.view_age_s < previous_s)
            decisions = [store.select_offer(["apple"], is_private=True) for _ in range(PRINT_CAP)]
            print_count += sum(each.offer_id == "apple" for each in decisions)
    return print_count


def restore_chain(chain, backup_path, *, loses_disks):
    for index, config in enumerate(chain.cluster.configs):
        chain.cluster.stop_replica(index)
        if loses_disks:
            shutil.rmtree(config.replication.data_directory)
            Path(config.settings_path).unlink()
    restore_backup(chain, backup_path)
    for index in range(len(chain.cluster.configs)):
        chain.cluster.start_replica(index)
    chain.run_command("status", "--wait", 120)


@pytest.mark.slow
@pytest.mark.parametrize("replica_count", [1, 3])
def test_second_restore_does_not_trust_the_settings_of_a_restore_without_disks(tmp_path, replica_count):
    backup_path = tmp_path / "old.backup"
    with run_chain(tmp_path / "chain", replica_count, offers=OFFERS) as chain:
        chain.run_command("backup", "create", backup_path)
        assert print_quotas(chain) == PRINT_CAP
        for loses_disks in (True, False):
            restore_chain(chain, backup_path, loses_disks=loses_disks)
            assert print_quotas(chain) == 0
            assert "add --forfeit" in chain.run_command("offers", "resume-caps", exit_code=1)
        chain.run_command("offers", "resume-caps", "--forfeit")
        assert print_quotas(chain) == 0
