"""The known issues of restores and wipes, as expected failures."""

import shutil

import pytest

from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.state.commands import ReportSettings
from fedbandit.protocol.refusals import Refusal
from tests.aggregator.harness import InMemoryDriver
from tests.aggregator.test_cohorts import upload_masked
from tests.aggregator.test_restores import create_parties, merge_increments, set_checkpoint_interval
from tests.client.harness import Coordinator, ManualClock, SnapshotClient, Store
from tests.client.test_budget import spend_budget
from tests.client.test_customer_filter import list_sums, open_store, upload_round

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue in README.md")


def test_wiped_store_spends_nothing_if_most_copies_of_the_settings_are_from_before_its_first_contact(tmp_path):
    coordinator = Coordinator(ManualClock())
    backup, settings = coordinator.create_backup(), capture_settings(coordinator.machine.state)
    spend_budget(Store(coordinator, tmp_path / "lost"))
    coordinator.restore_backup(backup)
    coordinator.apply_command(ReportSettings("replica", 1, settings))
    assert spend_budget(Store(coordinator, tmp_path / "new")) == 0


def test_snapshot_spends_nothing_if_no_copy_of_the_settings_shows_later_grants(tmp_path):
    coordinator = Coordinator(ManualClock())
    store, backup = Store(coordinator, tmp_path / "original"), coordinator.create_backup()
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "snapshot")
    store.start_client()
    spend_budget(store)
    coordinator.restore_backup(backup)
    assert spend_budget(Store(coordinator, tmp_path / "snapshot", client_class=SnapshotClient)) == 0


def test_store_without_its_state_directory_shares_new_customers(tmp_path):
    lost = open_store(tmp_path / "lost")
    upload_round(lost)
    store = open_store(tmp_path / "new", lost.coordinator)
    upload_round(store)
    assert list_sums(store) == [0]


@set_checkpoint_interval(2)
def test_backup_from_before_the_retained_batches_recovers_all_evidence():
    coordinator, aggregator = create_parties()
    backup = coordinator.create_backup()
    merge_increments(coordinator, aggregator, range(1, 13))
    expected_byte_count = len(coordinator.state.evidence)
    coordinator.restore_backup(backup)
    InMemoryDriver(coordinator, aggregator).run_steps()
    assert len(coordinator.state.evidence) == expected_byte_count


@set_checkpoint_interval(1)
def test_resend_of_a_lost_batch_is_refused_below_many_gaps_in_its_stores_sequence_numbers():
    coordinator, aggregator = create_parties()
    backup = coordinator.create_backup()
    merge_increments(coordinator, aggregator, [1])
    lost = upload_masked(coordinator, "a", 2)
    coordinator.restore_backup(backup)
    merge_increments(coordinator, aggregator, range(3, 45, 2))
    coordinator.restore_backup(backup)
    InMemoryDriver(coordinator, aggregator).run_steps()
    assert isinstance(coordinator.resend(lost), Refusal)
