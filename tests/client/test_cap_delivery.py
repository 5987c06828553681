"""What a store keeps of its quotas through ordinary operations."""

import os
import shutil
import subprocess

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes.changes import RetireOffers
from fedbandit.coordinator.results.records import Results
from fedbandit.coordinator.state.archiving import archive_retired_offers
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.messages import VIEW_PATH, ViewRequest
from fedbandit.protocol.view import KnownSections
from tests.client.harness import START_S
from tests.client.test_caps import CAPPED, Chain
from tests.waiting import wait_until


def test_quota_survives_a_retirement_after_a_month_without_changes(tmp_path):
    chain = Chain(tmp_path)
    for _ in range(31):
        chain.synchronize_stores(DAY_S)
    chain.coordinator.apply_change(RetireOffers(("apple",)))
    chain.synchronize_stores()
    chain.change_offer()
    chain.synchronize_stores()
    chain.serve_all()
    assert chain.print_count == 194


def test_quota_survives_a_long_outage(tmp_path):
    chain = Chain(tmp_path)
    chain.change_offer(name="Apple")
    chain.synchronize_stores(100 * DAY_S)
    assert chain.coordinator.machine.state.time_ms > 1000 * (START_S + 99 * DAY_S)
    chain.serve_all()
    assert chain.print_count == 194


@pytest.mark.parametrize("is_offline", [False, True])
def test_old_quota_does_not_add_to_the_cap_of_an_offer_that_returns_from_the_archive(tmp_path, is_offline):
    chain = Chain(tmp_path)
    chain.stores[0].link.is_down = is_offline
    chain.coordinator.apply_change(RetireOffers(("apple",)))
    for duration_s in (DAY_S, 91 * DAY_S):
        chain.synchronize_stores(duration_s)
        chain.coordinator.machine.state.results = Results()  # No estimator runs, which would finish the period.
        chain.coordinator.answer_request(VIEW_PATH, encode_message(ViewRequest("store-1", KnownSections())))
        archive_retired_offers(chain.coordinator.machine.state)
    assert not chain.coordinator.machine.state.offer_grants
    chain.stores[0].link.is_down = False
    chain.change_offer(print_cap=20)
    chain.synchronize_stores()
    chain.serve_all()
    assert chain.print_count == 20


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


def test_print_cap_is_delivered_beside_a_redemption_cap_below_the_number_of_stores(tmp_path):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=24, redemption_cap=2), store_count=6)
    chain.synchronize_stores()
    print_count = 0
    for store in chain.stores * 12:
        decisions = store.serve_customers(4, redeemed=False, eligible_offer_ids=["apple"])
        print_count += sum(each.offer_id == "apple" for each in decisions)
        store.skip_time(HOUR_S)
    assert print_count == 24


@pytest.mark.parametrize("command", ["chmod -R u+x store-1", "chown -R $(id -u) store-1", "cp -al store-1 backup"])
def test_quota_survives_a_recursive_chmod_a_chown_and_a_backup_of_hard_links(tmp_path, command):
    if not int(subprocess.check_output(["stat", "--format=%W", tmp_path])):
        pytest.skip("the file system has no birth times")
    chain = Chain(tmp_path)
    (store,) = chain.stores
    chain.serve_all(2)
    store.client.close()
    (marker_path,) = store.directory.glob("marker-*")
    change_time_ns = marker_path.stat().st_ctime_ns
    wait_until(lambda: tmp_path.touch() or tmp_path.stat().st_ctime_ns > change_time_ns)
    subprocess.run(command, shell=True, cwd=tmp_path, check=True)
    assert marker_path.stat().st_ctime_ns > change_time_ns
    store.start_client()
    chain.serve_all()
    assert chain.print_count == 194


@pytest.mark.parametrize(("keep_marker", "keeps_directory"), [(os.link, False), (os.link, True), (os.rename, False)])
def test_old_state_forfeits_its_quota_although_its_marker_keeps_inode_and_birth_time(
    tmp_path, keep_marker, keeps_directory
):
    chain = Chain(tmp_path)
    (store,) = chain.stores
    backup = shutil.copytree(store.directory, tmp_path / "backup", ignore=shutil.ignore_patterns("marker-*"))
    (marker_path,) = store.directory.glob("marker-*")
    change_time_ns = marker_path.stat().st_ctime_ns
    wait_until(lambda: tmp_path.touch() or tmp_path.stat().st_ctime_ns > change_time_ns)
    keep_marker(marker_path, backup / marker_path.name)
    chain.serve_all()
    store.crash_client()
    if keeps_directory:
        for path in store.directory.iterdir():
            path.unlink()
        shutil.copytree(backup, store.directory, copy_function=os.link, dirs_exist_ok=True)
    else:
        shutil.rmtree(store.directory)
        backup.rename(store.directory)
    store.start_client()
    chain.serve_all()
    assert chain.print_count == 194
