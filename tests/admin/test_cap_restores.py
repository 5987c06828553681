"""A print cap through repeated restores, counted from the decisions of real store clients on real replicas."""

import re
import shutil
from pathlib import Path

import pytest

from fedbandit.coordinator.admin.schema import METRICS_PATH
from fedbandit.coordinator.console import paths
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.protocol.catalogue import Offer
from tests.admin.harness import STORES, run_chain, wait_for_sync
from tests.admin.test_api import send_request
from tests.admin.test_recovery import restore_backup
from tests.console.harness import FormClient, create_user, read_form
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
    wait_until(
        lambda: (
            (caps := chain.admin.get_caps()).waiting_offer_ids
            or caps.offers[0].granted_print_count == caps.offers[0].print_cap
        )
    )
    wait_until(lambda: not chain.admin.get_caps().unreleased_round_count)
    for store_id in STORES:
        with chain.open_store(store_id, is_sealing=False) as store:
            while count := print_lease(store):
                print_count += count
    return print_count


def print_lease(store):
    """The commit of a view renews a lease that is due."""
    for _ in range(2):
        version = store.get_status().view_version
        wait_for_sync(store, lambda status, previous=version: status.view_version > previous)
    return sum(store.select_offer(["apple"], is_private=True).offer_id == "apple" for _ in range(PRINT_CAP))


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


def read_suspended_count(chain):
    _, body = send_request(chain, METRICS_PATH, chain.run_command("token", "metrics").strip())
    return float(re.search(rb"^fedbandit_offers_suspended (.+)$", body, re.MULTILINE)[1])


@pytest.mark.slow
def test_lost_offer_that_is_imported_after_the_forfeit_waits_visibly_for_its_confirmation(tmp_path):
    def import_offer(print_cap):
        change = UpsertOffers((Offer("apple", print_cap=print_cap),))
        chain.admin.submit_change(change)  # changes.sqlite lacks a change of the API, as it does one of the pages.

    backup_path = tmp_path / "old.backup"
    with run_chain(tmp_path / "chain", offers=OFFERS[1:]) as chain:
        chain.run_command("backup", "create", backup_path)
        import_offer(PRINT_CAP)
        assert print_quotas(chain) == PRINT_CAP
        restore_chain(chain, backup_path, loses_disks=True)
        assert "offers confirm-caps" in chain.run_command("offers", "resume-caps", "--forfeit")
        import_offer(PRINT_CAP)
        assert print_quotas(chain) == 0
        assert "['apple']. Run `fedbandit offers confirm-caps" in chain.run_command("status")
        wait_until(lambda: read_suspended_count(chain) == 1)
        assert "--new or --repeated" in chain.run_command("offers", "confirm-caps", "apple", exit_code=1)
        assert "confirm-caps" not in chain.run_command("offers", "confirm-caps", "--repeated", "apple", "--later")
        wait_until(lambda: read_suspended_count(chain) == 0)
        import_offer(PRINT_CAP + 3)
        assert print_quotas(chain) == 3


@pytest.mark.slow
def test_offers_page_names_the_command_that_suspended_caps_wait_for(tmp_path):
    def read_alerts():
        return " ".join(re.findall(r'role="alert">(.*?)</p>', client.get(paths.OFFERS).text))

    def submit_cap(print_cap):
        fields = read_form(client.get(f"{paths.OFFER}?offer_id=apple"), paths.OFFER)
        return client.post(paths.OFFER, fields | {"print_cap": str(print_cap)})

    backup_path = tmp_path / "old.backup"
    with run_chain(tmp_path / "chain", offers=OFFERS) as chain:
        chain.run_command("backup", "create", backup_path)
        restore_chain(chain, backup_path, loses_disks=True)
        client = FormClient(chain).start_session("eda", create_user(chain, "eda", "editor"))
        assert "offers resume-caps" in read_alerts()
        assert "cannot be lowered" in submit_cap(PRINT_CAP - 1).text
        chain.run_command("offers", "resume-caps", "--forfeit")
        assert not read_alerts()
        assert submit_cap(PRINT_CAP + 3).status == 303
        assert re.search("caps of apple[.] .*offers confirm-caps", read_alerts())
        chain.run_command("offers", "confirm-caps", "--new", "apple")
        assert not read_alerts()
