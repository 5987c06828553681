"""A store's budget after a restore of the coordinator."""

import bisect
import copy
import functools
import random
import shutil

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes.changes import ConfirmNewStores, Enrolment, SetBudgets, UpsertStores
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.state.commands import ReportSettings, Tick
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.messages import RESERVE_PATH, UPLOAD_PATH, ReserveRequest
from fedbandit.server.http import hash_token
from tests.client.harness import (
    BUDGET,
    INCREMENT_COST,
    STORE_ID,
    TOKEN,
    Coordinator,
    FakeLink,
    ManualClock,
    SnapshotClient,
    Store,
)
from tests.client.test_budget import RENEWING_CONFIG, spend_budget
from tests.client.test_customer_filter import list_sums, upload_round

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


def test_granted_increment_is_merged_under_a_lower_limit_if_its_store_has_not_seen_the_restore(store, coordinator):
    store.upload_increment()
    backup = coordinator.create_backup()
    store.link.lost_reply_paths = {UPLOAD_PATH}
    store.upload_increment()
    store.crash_client()
    coordinator.restore_backup(backup)
    coordinator.apply_change(SetBudgets((STORE_ID,), max_increment_count=1))
    store.link.lost_reply_paths = set()
    store.start_client()
    store.run_for(130)
    assert (coordinator.account.merged_count, store.status.acknowledged_sequence) == (2, 2)


@pytest.mark.parametrize("is_renewed", [False, True])
def test_wiped_store_spends_nothing_in_the_period_of_a_restore(tmp_path, is_renewed):
    coordinator = Coordinator(ManualClock(), renewal_ms=RENEWAL_MS)
    backup = coordinator.create_backup()
    assert spend_budget(Store(coordinator, tmp_path / "lost", config=RENEWING_CONFIG)) == 5
    coordinator.restore_backup(backup)
    store = Store(coordinator, tmp_path / "new", config=RENEWING_CONFIG)
    store.restart_after_crash()
    assert (spend_budget(store), store.status.reached_limit, store.status.epsilon_spent) == (0, "all_customers", 1)
    assert "stores confirm-new" in store.status.last_error
    store.skip_time((29 if is_renewed else 27) * DAY_S)
    assert (spend_budget(store), store.status.lifetime_epsilon) == ((5, 2) if is_renewed else (0, 1))


def test_store_that_no_copy_has_seen_shares_after_a_restore_only_once_it_is_confirmed(coordinator, tmp_path):
    settings = capture_settings(coordinator.machine.state)
    coordinator.restore_backup(coordinator.create_backup())
    for name in ("replica-1", "replica-2", "replica-3"):
        coordinator.apply_command(ReportSettings(name, 3, settings))
    store = Store(coordinator, tmp_path)
    assert spend_budget(store) == 0
    coordinator.apply_change(ConfirmNewStores((STORE_ID,)))
    assert spend_budget(store) == 5


def test_snapshot_spends_nothing_if_a_copy_of_the_settings_shows_later_grants(store, coordinator, tmp_path):
    backup = coordinator.create_backup()
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "snapshot")
    store.start_client()
    spend_budget(store)
    settings = capture_settings(coordinator.machine.state)
    coordinator.restore_backup(backup)
    coordinator.apply_command(ReportSettings("replica", 1, settings))
    assert spend_budget(Store(coordinator, tmp_path / "snapshot", client_class=SnapshotClient)) == 0
    assert coordinator.account.missing_count == 5


def open_renewed_store(coordinator, directory):
    store = Store(coordinator, directory, config=RENEWING_CONFIG, seed=1)
    store.skip_time(29 * DAY_S)
    return store


def test_wipe_between_two_restores_loses_no_increment_of_the_new_state(tmp_path):
    coordinator = Coordinator(ManualClock(), renewal_ms=RENEWAL_MS)
    empty_backup = coordinator.create_backup()
    assert spend_budget(Store(coordinator, tmp_path / "lost", config=RENEWING_CONFIG)) == 5
    backup = coordinator.create_backup()
    coordinator.restore_backup(empty_backup)
    store = open_renewed_store(coordinator, tmp_path / "new")
    assert spend_budget(store) == 5
    coordinator.restore_backup(backup)
    store.run_for(700)
    assert coordinator.account.merged_count == 10


@pytest.mark.parametrize("is_copy", [False, True])
def test_other_state_takes_no_sequence_number_of_an_offline_store_after_a_restore(tmp_path, is_copy):
    coordinator = Coordinator(ManualClock(), renewal_ms=RENEWAL_MS)
    original, backup = Store(coordinator, tmp_path / "original", config=RENEWING_CONFIG), coordinator.create_backup()
    original.client.close()
    if is_copy:
        shutil.copytree(original.directory, tmp_path / "other")
    original.start_client()
    assert spend_budget(original) == 5
    coordinator.restore_backup(backup)
    assert spend_budget(open_renewed_store(coordinator, tmp_path / "other")) == 5
    original.run_for(700)
    assert coordinator.account.merged_count == 10


def test_lifetime_epsilon_of_a_wiped_store_includes_the_earlier_periods(tmp_path):
    coordinator = Coordinator(ManualClock(), renewal_ms=RENEWAL_MS)
    store = Store(coordinator, tmp_path / "lost", config=RENEWING_CONFIG)
    for _ in range(3):
        store.skip_time(29 * DAY_S)
        spend_budget(store)
    status = Store(coordinator, tmp_path / "new", config=RENEWING_CONFIG).status
    assert (status.epsilon_spent, status.lifetime_epsilon) == (1, store.status.lifetime_epsilon) == (1, 3)


@pytest.mark.parametrize("seed", [*range(10), *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(10, 60))])
def test_no_loss_of_state_on_either_side_exceeds_a_regular_customers_budget(tmp_path, seed):
    """The regular's budget pays for 5 increments. A restore recovers the current settings, or none."""
    source, coordinator = random.Random(seed), Coordinator(ManualClock())
    stores, backups, directories = [Store(coordinator, tmp_path / "first")], [coordinator.create_backup()], []
    steps = source.choices(
        ["upload", "backup", "restore", "copy", "roll back", "wipe", "damage"], [9, 2, 3, 2, 1, 1, 1], k=25
    )
    for index, step in enumerate(["upload", *steps]):
        store, directory = stores[-1], tmp_path / str(index)
        if step == "upload":
            upload_round(store)
        elif step == "backup":
            backups.append(coordinator.create_backup())
        elif step == "restore":
            settings = capture_settings(coordinator.machine.state)
            coordinator.restore_backup(source.choice(backups))
            if source.random() < 0.5 and settings.has_all_contacts("replica"):
                coordinator.apply_command(ReportSettings("replica", 1, settings))
        elif step == "copy":
            directories.append(shutil.copytree(store.directory, directory))
        else:
            store.crash_client()
            if step == "damage":
                shutil.copytree(store.directory, directory, ignore=shutil.ignore_patterns("store.sqlite3*"))
            elif step == "roll back" and directories:
                shutil.copytree(source.choice(directories), directory)
            stores.append(Store(coordinator, directory, seed=index))
    sent_bytes = {
        sealed: total
        for store in stores
        for sealed, total in zip(dict.fromkeys(store.link.list_sent_bytes()), list_sums(store), strict=True)
    }
    assert 1 <= sum(sent_bytes.values()) <= 5


@pytest.mark.parametrize("is_renewed", [False, True])
def test_unknown_grants_spend_a_limit_that_is_raised_later(tmp_path, is_renewed):
    """The state was restored together with an older `store.toml`, whose epsilon is lower."""
    coordinator = Coordinator(ManualClock(), renewal_ms=RENEWAL_MS)
    backup, store = coordinator.create_backup(), Store(coordinator, tmp_path / "lost", config=RENEWING_CONFIG)
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "copy")
    store.start_client()
    assert spend_budget(store) == 5
    coordinator.restore_backup(backup)
    old_config = replace(RENEWING_CONFIG, privacy=replace(RENEWING_CONFIG.privacy, epsilon=0.5))
    Store(coordinator, tmp_path / "copy", config=old_config).client.close()
    store = Store(coordinator, tmp_path / "copy", config=RENEWING_CONFIG)
    assert (store.status.epsilon_spent, spend_budget(store)) == (1, 0)
    store.skip_time((29 if is_renewed else 27) * DAY_S)
    store.restart_after_crash()
    assert spend_budget(store) == (5 if is_renewed else 0)


def enrol_store(coordinator):
    coordinator.apply_change(UpsertStores((Enrolment(STORE_ID, "all", hash_token(TOKEN), BUDGET),)))


@pytest.mark.parametrize("is_restored_again", [False, True])
def test_wiped_store_whose_enrolment_was_lost_spends_nothing(tmp_path, is_restored_again):
    coordinator = Coordinator(ManualClock(), segments={"other": "all"})
    backup = coordinator.create_backup()
    enrol_store(coordinator)
    assert spend_budget(Store(coordinator, tmp_path / "lost")) == 5
    coordinator.restore_backup(backup)
    if is_restored_again:
        coordinator.apply_change(ConfirmNewStores(("other",)))
        settings = capture_settings(coordinator.machine.state)
        coordinator.restore_backup(backup)
        coordinator.apply_command(ReportSettings("replica", 1, settings))
    enrol_store(coordinator)
    assert spend_budget(Store(coordinator, tmp_path / "new")) == 0


@pytest.mark.parametrize("event", ["earlier report", "later report"])
def test_new_store_that_is_enrolled_after_a_restore_shares_once_it_is_confirmed(tmp_path, event):
    coordinator = Coordinator(ManualClock(), segments={"other": "all"})
    report = ReportSettings("replica", 1, capture_settings(coordinator.machine.state))
    coordinator.restore_backup(coordinator.create_backup())
    if event == "earlier report":
        coordinator.apply_command(report)
    enrol_store(coordinator)
    store = Store(coordinator, tmp_path)
    assert spend_budget(store) == 0
    coordinator.apply_change(ConfirmNewStores((STORE_ID,)))
    if event == "later report":
        coordinator.apply_command(report)
    assert spend_budget(store) == 5


def test_copy_of_a_state_that_never_connected_counts_as_a_new_state(coordinator, tmp_path):
    Store(coordinator, tmp_path / "image", link_class=functools.partial(FakeLink, is_down=True)).client.close()
    coordinator.restore_backup(coordinator.create_backup())
    store = Store(coordinator, shutil.copytree(tmp_path / "image", tmp_path / "copy"))
    assert spend_budget(store) == 0
    coordinator.apply_change(ConfirmNewStores((STORE_ID,)))
    assert spend_budget(store) == 5


def reserve_sequence(coordinator, sequence, cost):
    """Return whether another holder of the store's token got the grant."""
    request = ReserveRequest(STORE_ID, sequence, sequence.to_bytes(32), cost)
    return coordinator.answer_request(RESERVE_PATH, encode_message(request))[0] == 200


def upload_refused_increment(store):
    """The coordinator grants the increment, and refuses its upload because it names an unknown offer."""
    state = store.coordinator.machine.state
    offer_numbers, state.offer_numbers = state.offer_numbers, {}
    store.upload_increment()
    state.offer_numbers = offer_numbers
    assert (store.status.pending_sequence, store.coordinator.account.lifetime_cost) == (None, INCREMENT_COST)


def test_own_refused_grant_is_not_charged_again_when_a_newer_backup_returns_it(store, coordinator):
    backups = [coordinator.create_backup()]
    upload_refused_increment(store)
    for backup in [*backups, coordinator.create_backup()] * 2:
        coordinator.restore_backup(backup)
        store.run_for(130)
    assert store.status.period_cost == store.status.lifetime_cost == INCREMENT_COST


@pytest.mark.parametrize("has_seen_restore", [False, True])
def test_lost_grant_hides_no_part_of_a_foreign_one(store, coordinator, has_seen_restore):
    backup = coordinator.create_backup()
    upload_refused_increment(store)
    coordinator.restore_backup(backup)
    store.run_for(130 if has_seen_restore else 0)
    assert reserve_sequence(coordinator, 2, 2 * INCREMENT_COST)
    store.run_for(130)
    assert store.status.period_cost == (3 * INCREMENT_COST if has_seen_restore else BUDGET)


def test_store_shares_after_another_client_took_the_highest_sequence_number_that_it_could(store, coordinator):
    def is_refused(sequence):
        return not reserve_sequence(copy.deepcopy(coordinator), sequence, 1)

    assert reserve_sequence(coordinator, bisect.bisect(range(1, 2**31), False, key=is_refused), 1)
    assert spend_budget(store) == 4


@pytest.mark.parametrize("is_restored_again", [False, True])
@pytest.mark.parametrize("lost_record", ["grants", "contact", "enrolment"])
def test_wiped_store_spends_nothing_in_an_epoch_that_an_old_release_began(tmp_path, lost_record, is_restored_again):
    coordinator = Coordinator(ManualClock(), segments={"other" if lost_record == "enrolment" else STORE_ID: "all"})
    coordinator.restore_backup(backup := coordinator.create_backup())
    state = coordinator.machine.state
    state.recovery, state.keeps_store_history = None, False
    state.accounts.update({store_id: replace(each, recovery=None) for store_id, each in state.accounts.items()})
    coordinator.apply_command(Tick("replica", 1, state.time_ms, (STORE_ID,) * (lost_record == "grants")))
    coordinator.apply_command(Tick("replica", 1, state.time_ms, new_catalogue_tags={}))
    enrol_store(coordinator)
    if is_restored_again:
        coordinator.restore_backup(backup)
        coordinator.apply_command(ReportSettings("replica", 1, capture_settings(state)))
    store = Store(coordinator, tmp_path)
    assert spend_budget(store) == 0
    assert coordinator.account.is_unconfirmed == (lost_record != "grants")
    coordinator.apply_change(ConfirmNewStores((STORE_ID,)))
    coordinator.apply_command(Tick("replica", 1, state.time_ms, new_catalogue_tags={}))
    assert spend_budget(store) == 5


def test_new_store_shares_after_the_upgrade_of_a_chain_that_was_never_restored(coordinator, tmp_path):
    coordinator.machine.state.keeps_store_history = False
    coordinator.apply_command(Tick("replica", 1, coordinator.machine.state.time_ms, new_catalogue_tags={}))
    assert spend_budget(Store(coordinator, tmp_path)) == 5
