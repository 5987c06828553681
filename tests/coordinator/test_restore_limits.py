"""What restores and wipes keep, and the limits that docs/limits.md states for them."""

import shutil

from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.state.commands import ReportSettings
from fedbandit.coordinator.state.evidence import view_rows
from fedbandit.protocol.refusals import RefusalCode
from tests.aggregator.harness import InMemoryDriver
from tests.aggregator.test_cohorts import upload_masked
from tests.aggregator.test_restores import create_parties, get_totals, merge_increments, set_checkpoint_interval
from tests.client.harness import Coordinator, ManualClock, SnapshotClient, Store
from tests.client.test_budget import spend_budget


def test_wiped_store_spends_nothing_if_most_copies_of_the_settings_are_from_before_its_first_contact(tmp_path):
    coordinator = Coordinator(ManualClock())
    backup, settings = coordinator.create_backup(), capture_settings(coordinator.machine.state)
    spend_budget(Store(coordinator, tmp_path / "lost"))
    coordinator.restore_backup(backup)
    coordinator.apply_command(ReportSettings("replica", 1, settings))
    assert spend_budget(Store(coordinator, tmp_path / "new")) == 0


def test_snapshot_spends_its_own_budget_again_if_no_record_shows_its_originals_grants(tmp_path):
    coordinator = Coordinator(ManualClock())
    store, backup = Store(coordinator, tmp_path / "original"), coordinator.create_backup()
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "snapshot")
    store.start_client()
    original_count = spend_budget(store)
    coordinator.restore_backup(backup)
    snapshot = Store(coordinator, tmp_path / "snapshot", client_class=SnapshotClient)
    assert spend_budget(snapshot) == original_count == 5
    assert snapshot.status.epsilon_spent == 1


@set_checkpoint_interval(2)
def test_backup_from_before_the_retained_batches_recovers_all_totals_and_the_retained_evidence():
    coordinator, aggregator = create_parties()
    backup = coordinator.create_backup()
    merge_increments(coordinator, aggregator, range(1, 13))
    totals, times_ms = get_totals(coordinator), view_rows(coordinator.state.evidence)["time_ms"].tolist()
    coordinator.restore_backup(backup)
    InMemoryDriver(coordinator, aggregator).run_steps()
    recovered_ms = view_rows(coordinator.state.evidence)["time_ms"].tolist()
    assert get_totals(coordinator) == totals
    assert 2 <= len(recovered_ms) < len(times_ms)
    assert recovered_ms == times_ms[-len(recovered_ms) :]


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
    assert coordinator.resend(lost).code is RefusalCode.CONFLICT
