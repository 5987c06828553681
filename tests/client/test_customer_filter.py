"""No customer is charged more than epsilon in a period, in any number of increments."""

import itertools
import random
import shutil
import threading
from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit import TerminalClient
from fedbandit.client.agent.server import AgentServer
from fedbandit.client.budget import key_charges
from fedbandit.client.budget.audit import read_increments
from fedbandit.client.budget.key_charges import KeyCharges
from fedbandit.client.decisions.traffic import Traffic
from fedbandit.client.storage.database import FILE_NAME
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.coordinator.operator_changes.changes import SetBudgets
from fedbandit.learning.store.planner import Seal
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.messages import RESERVE_PATH, UPLOAD_PATH
from fedbandit.protocol.store_config import PrivacyConfig
from tests.client.harness import (
    BUDGET,
    INCREMENT_COST,
    STORE_ID,
    Coordinator,
    FixedPlanner,
    ManualClock,
    SnapshotClient,
    Store,
    create_config,
)
from tests.waiting import wait_until

RENEWAL_MS = 28 * 86_400_000
RENEWING_CONFIG = create_config(privacy=PrivacyConfig(epsilon=1.0, renew_every_days=28))
new_keys = (f"card-{index}" for index in itertools.count())


class WholeBudgetPlanner(FixedPlanner):
    cost = BUDGET


def open_store(directory, coordinator=None, **options):
    return Store(coordinator or Coordinator(ManualClock()), directory, create_planner=WholeBudgetPlanner, **options)


def serve_round(store, first_key="regular"):
    """Only the first customer redeems, so the sums of the increments count that customer's contributions."""
    store.serve_customers(1, customer_key=first_key)
    for key in itertools.islice(new_keys, 4):
        store.serve_customers(1, customer_key=key, redeemed=False)


def upload_round(store, first_key="regular"):
    serve_round(store, first_key)
    store.skip_time(601)


def list_sums(store):
    return [next(increment.unpack_values())[1] for increment in store.link.list_increments()]


@pytest.mark.parametrize(("planner_class", "expected_count"), [(WholeBudgetPlanner, 1), (FixedPlanner, 5)])
def test_regular_contributes_until_spent_and_others_go_on(coordinator, tmp_path, planner_class, expected_count):
    store = Store(coordinator, tmp_path, create_planner=planner_class)
    for _ in range(8):
        upload_round(store)
        store.restart_after_crash()
    assert list_sums(store) == [1] * expected_count + [0] * (8 - expected_count)
    assert {next(increment.unpack_values())[0] for increment in store.link.list_increments()} == {4}
    status = store.status
    assert (status.epsilon_spent, status.lifetime_epsilon, status.reached_limit) == (1, 1, None)
    assert (coordinator.account.merged_count, coordinator.account.period_cost) == (8, 0)


def test_ineligible_regular_is_charged(tmp_path):
    store = open_store(tmp_path)
    store.serve_customers(1, customer_key="regular", eligible_offer_ids=[])
    upload_round(store)
    upload_round(store)
    assert list_sums(store) == [0, 0]


def test_keyless_checkouts_share_one_account(tmp_path):
    store = open_store(tmp_path)
    for _ in range(3):
        upload_round(store, None)
    assert list_sums(store) == [1, 0, 0]
    assert [increment.keyless_count for increment in store.link.list_increments()] == [1, 0, 0]
    status = store.status
    assert (status.reached_limit, status.is_budget_exhausted) == ("keyless_account", False)
    assert (status.shared_decision_count, status.keyless_shared_decision_count) == (12, 1)


@pytest.mark.parametrize("has_restarts", [False, True])
def test_daily_keyless_visitor_is_in_an_increment_once(tmp_path, has_restarts):
    class WaitingPlanner(WholeBudgetPlanner):
        can_discard = False

    store = Store(Coordinator(ManualClock()), tmp_path, create_planner=WaitingPlanner)
    for _ in range(3):
        store.serve_customers(1)
        store.skip_time(12 * HOUR_S)
        if has_restarts:  # A reboot that hides its downtime.
            store.clock.monotonic_s, store.clock.wall_error_s = 0.0, store.clock.wall_error_s - DAY_S
            store.restart_after_crash()
    upload_round(store, None)
    assert list_sums(store) == [1]


def test_seal_drops_accounts_that_cannot_pay_a_raised_cost(coordinator, tmp_path):
    class MisleadingPlanner(FixedPlanner):
        def advance(self, status):
            return super().advance(status) and Seal(("apple",), 1, BUDGET * 6 // 10, slot_id=7)

    store = Store(coordinator, tmp_path, create_planner=MisleadingPlanner)
    upload_round(store)
    upload_round(store)
    assert list_sums(store) == [1, 0]
    assert [(each.decision_counts, each.slot_id) for each in store.link.list_increments()] == [((4,), 7), ((3,), 7)]


def test_increment_below_the_least_cost_is_not_sealed(coordinator, tmp_path):
    class CheapPlanner(FixedPlanner):
        cost = 50_000_000 - 1

    store = Store(coordinator, tmp_path, create_planner=CheapPlanner)
    upload_round(store)
    assert (store.status.shared_decision_count, read_increments(tmp_path)) == (4, [])


@pytest.mark.parametrize("epsilon", [0.001, 0.3])
def test_store_with_a_lower_limit_than_the_demand_shares(coordinator, tmp_path, epsilon):
    coordinator.publish_demand()
    config = create_config(privacy=PrivacyConfig(epsilon=epsilon))
    store = Store(coordinator, tmp_path, config=config, create_planner=lambda: None)
    assert not store.status.is_budget_exhausted
    for _ in range(100):
        store.serve_customers(1)
        store.run_for(1)
    assert (store.status.acknowledged_sequence, store.status.epsilon_spent) == (1, epsilon)


def test_sealed_increment_stays_in_a_store_that_lowered_its_limit(tmp_path):
    store = open_store(tmp_path)
    store.link.lost_reply_paths = {RESERVE_PATH}
    upload_round(store)
    store.client.close()
    lowered = open_store(tmp_path, store.coordinator, config=create_config(privacy=PrivacyConfig(epsilon=0.5)))
    lowered.skip_time(601)
    assert (list_sums(lowered), [sealed.state for sealed in read_increments(tmp_path)]) == ([], ["refused"])


def test_sealed_increment_stays_in_the_store_after_the_operator_lowered_the_limit(coordinator, tmp_path):
    """The coordinator knows only that this increment's own cost is within the limit."""
    store = Store(coordinator, tmp_path)
    upload_round(store)
    store.link.lost_reply_paths = {RESERVE_PATH}
    upload_round(store)
    coordinator.apply_change(SetBudgets((STORE_ID,), INCREMENT_COST))
    store.link.lost_reply_paths = set()
    store.skip_time(601)
    assert (list_sums(store), [sealed.state for sealed in read_increments(tmp_path)[1:]]) == ([1], ["refused"])


def test_snapshot_drops_its_decisions_if_the_coordinator_was_restored(coordinator, tmp_path):
    ledger_backup, store = coordinator.create_backup(), open_store(tmp_path / "state", coordinator)
    serve_round(store)
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "snapshot")
    coordinator.restore_backup(ledger_backup)
    snapshot = open_store(tmp_path / "snapshot", coordinator, client_class=SnapshotClient)
    snapshot.skip_time(601)
    assert (snapshot.status.shared_decision_count, list_sums(snapshot)) == (4, [])


def test_increment_limit_is_reported_and_the_operator_can_raise_it(coordinator, tmp_path):
    coordinator.apply_change(SetBudgets((STORE_ID,), max_increment_count=2))
    store = open_store(tmp_path, coordinator)
    for _ in range(3):
        upload_round(store)
    assert (len(read_increments(tmp_path)), store.status.shared_decision_count) == (2, 8)
    assert (store.status.reached_limit, store.status.is_budget_exhausted) == ("increment_count", True)
    coordinator.apply_change(SetBudgets((STORE_ID,), max_increment_count=3))
    store.skip_time(601)
    upload_round(store)
    assert coordinator.account.merged_count == 3


def test_operator_changes_the_budget_only_within_the_stores_limit(coordinator, tmp_path):
    store = Store(coordinator, tmp_path)
    for period_limit, expected_count in [(BUDGET * 2 // 5, 2), (100 * BUDGET, 5)]:
        coordinator.apply_change(SetBudgets((STORE_ID,), period_limit))
        for _ in range(6):
            upload_round(store)
        assert sum(list_sums(store)) == expected_count


@pytest.mark.parametrize(
    ("config", "renewal_ms", "expected_sums"),
    [
        (RENEWING_CONFIG, RENEWAL_MS, [1, 0, 1, 0]),
        (RENEWING_CONFIG, 1_000, [1, 0, 1, 0]),
        (RENEWING_CONFIG, 0, [1, 0, 0, 0]),
        (create_config(), 1_000, [1, 0, 0, 0]),
    ],
)
def test_keys_renew_once_both_periods_have_ended(coordinator, tmp_path, config, renewal_ms, expected_sums):
    store = open_store(tmp_path, coordinator, config=config)
    for _ in range(4):
        upload_round(store)
        coordinator.apply_change(SetBudgets((STORE_ID,), renewal_ms=renewal_ms))
        store.skip_time(15 * DAY_S)
        store.restart_after_crash()
    assert list_sums(store) == expected_sums
    assert store.status.lifetime_epsilon == 1 + expected_sums[2]


def test_late_renewal_does_not_shorten_the_next_period(coordinator, tmp_path):
    store = open_store(tmp_path, coordinator, config=RENEWING_CONFIG)
    upload_round(store)
    store.skip_time(55 * DAY_S)
    coordinator.apply_change(SetBudgets((STORE_ID,), renewal_ms=1_000))
    for _ in range(2):
        store.skip_time(601)
        upload_round(store)
        store.skip_time(2 * DAY_S)
    assert list_sums(store) == [1, 1, 0]


def test_ending_renewal_counts_the_earlier_periods(tmp_path):
    store = open_store(tmp_path, Coordinator(ManualClock(), renewal_ms=RENEWAL_MS), config=RENEWING_CONFIG)
    upload_round(store)
    store.skip_time(29 * DAY_S)
    store.client.close()
    assert open_store(tmp_path, store.coordinator).status.reached_limit == "all_customers"


def restore_by_copy(backup, directory):
    shutil.rmtree(directory)
    shutil.copytree(backup, directory)


def restore_over_existing_files(backup, directory):
    for path in directory.glob(f"{FILE_NAME}-*"):
        path.unlink()
    shutil.copytree(backup, directory, dirs_exist_ok=True)


def restore_database_only(backup, directory):
    for path in directory.glob(f"{FILE_NAME}-*"):
        path.unlink()
    (directory / FILE_NAME).write_bytes((backup / FILE_NAME).read_bytes())


@pytest.mark.parametrize("restore_files", [restore_by_copy, restore_over_existing_files, restore_database_only])
def test_restored_decisions_are_not_uploaded_again_whatever_the_ledger_says(tmp_path, restore_files):
    store = open_store(tmp_path / "state")
    serve_round(store)
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "backup")
    store.start_client()
    store.skip_time(601)
    store.crash_client()
    assert list_sums(store) == [1]
    restore_files(tmp_path / "backup", store.directory)
    forgetful = Coordinator(store.clock)
    forgetful.machine.state.version = store.coordinator.machine.state.version
    restored = open_store(store.directory, forgetful)
    restored.skip_time(601)
    assert (restored.status.last_error, read_increments(store.directory)) == (None, [])


def test_decisions_outlive_a_reboot_and_a_rename(tmp_path):
    store = open_store(tmp_path / "state")
    serve_round(store)
    store.client.close()
    store.clock.monotonic_s = 0.0
    moved = open_store(store.directory.rename(tmp_path / "moved"), store.coordinator)
    moved.skip_time(601)
    assert list_sums(moved) == [1]


@pytest.mark.parametrize("is_ledger_lost", [False, True])
def test_restored_store_charges_the_keys_that_it_lost_to_everybody(coordinator, tmp_path, is_ledger_lost):
    ledger_backup, store = coordinator.create_backup(), open_store(tmp_path / "state", coordinator)
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "backup")
    store.start_client()
    upload_round(store)
    if is_ledger_lost:
        coordinator.restore_backup(ledger_backup)
    restored = open_store(tmp_path / "backup", coordinator, seed=1)
    upload_round(restored)
    assert (list_sums(store), list_sums(restored)) == ([1], [])
    assert (restored.status.reached_limit, restored.status.epsilon_spent) == ("all_customers", 1)


def test_restored_store_does_not_renew_a_period_that_the_original_has_used(tmp_path):
    store = open_store(tmp_path / "state", Coordinator(ManualClock(), renewal_ms=RENEWAL_MS), config=RENEWING_CONFIG)
    upload_round(store)
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "backup")
    store.start_client()
    store.skip_time(29 * DAY_S)
    upload_round(store)
    restored = open_store(tmp_path / "backup", store.coordinator, config=RENEWING_CONFIG, seed=1)
    for duration_s, expected_sums in [(DAY_S, []), (28 * DAY_S, [1])]:
        restored.skip_time(duration_s)
        upload_round(restored)
        assert (list_sums(store), list_sums(restored)) == ([1, 1], expected_sums)


def test_copy_that_missed_no_grant_keeps_sharing(coordinator, tmp_path):
    store = open_store(tmp_path / "state", coordinator)
    upload_round(store)
    store.client.close()
    copy = open_store(shutil.copytree(store.directory, tmp_path / "copy"), coordinator, seed=1)
    upload_round(copy)
    assert list_sums(copy) == [0]


def test_grant_below_an_own_sequence_number_is_charged_before_the_upload(coordinator, tmp_path):
    """The ledger's highest grant is the store's own, so only the ledger's cost shows the other copy's."""
    coordinator.apply_change(SetBudgets((STORE_ID,), period_limit=BUDGET))
    store, clone = (open_store(tmp_path / name, coordinator, seed=len(name)) for name in ("state", "the-clone"))
    store.client._engine.store.uploader._progress.last_sequence = 1  # As after a refusal.
    serve_round(store)
    store.clock.advance_time(31)
    store.client.run_step()
    upload_round(clone)
    store.skip_time(601)
    assert (list_sums(clone), list_sums(store)) == ([1], [])
    assert RESERVE_PATH in [exchange.path for exchange in store.link.exchanges]


def test_private_checkouts_make_a_rule_on_earlier_offers_safe(tmp_path):
    def upload_values(directory, first_outcome, is_private):
        """The first customer's outcome changes the private offers, which a second visit may not repeat."""
        coordinator = Coordinator(ManualClock())
        store = Store(coordinator, directory, create_planner=lambda: FixedPlanner(30))
        offer_ids = {}
        for index in range(30):
            decision = store.client.select_offer(None, f"card-{index}", is_private=True)
            store.client.record_outcome(decision.decision_id, index == 0 and first_outcome)
            offer_ids[f"card-{index}"] = decision.offer_id
            store.run_for(1)
        for key, offer_id in offer_ids.items():
            store.client.select_offer({"apple", "bread", "cheese"} - {offer_id}, key, is_private=is_private)
        for key in itertools.islice(new_keys, 30):
            store.client.select_offer(None, key)
        store.skip_time(601)
        return list(store.link.list_increments()[0].unpack_values())

    for is_private in (False, True):
        one, other = (upload_values(tmp_path / f"{is_private}-{each}", each, is_private) for each in (False, True))
        assert (one == other) == is_private


def test_private_checkout_of_a_terminal_takes_no_shared_decision(store):
    with AgentServer(store.client, "127.0.0.1", 0, None, None) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with TerminalClient(server.url, timeout_s=60) as terminal:
            wait_until(lambda: terminal.get_status().is_connected)
            terminal.select_offer(is_private=True)
            terminal.select_offers(2, is_private=True)
            terminal.select_offer()
        server.shutdown()
    assert (store.status.decision_count, store.status.shared_decision_count) == (3, 1)
    with pytest.raises(InputError, match="is_private"):
        store.client.select_offer(is_private="no")


def test_keys_are_stored_only_as_hashes_that_expire_with_the_period(tmp_path):
    store = open_store(tmp_path, Coordinator(ManualClock(), renewal_ms=RENEWAL_MS), config=RENEWING_CONFIG)
    key_hash = store.client._engine.store.accountant.keys.hash_key("regular").to_bytes(4, "little")
    upload_round(store)
    for is_renewed in (False, True):
        store.client.close()
        content = (tmp_path / FILE_NAME).read_bytes()
        assert (key_hash in content, b"regular" in content) == (not is_renewed, False)
        store.start_client()
        store.skip_time(29 * DAY_S)


def test_full_key_table_is_reported(tmp_path, monkeypatch):
    monkeypatch.setattr(key_charges, "MAX_CHARGE_COUNT", 8)
    store = open_store(tmp_path)
    for _ in range(3):
        upload_round(store)
    assert (len(list_sums(store)), store.status.reached_limit) == (2, "key_capacity")


@given(st.lists(st.tuples(st.sets(st.integers(0, 20) | st.just(2**32 - 1)), st.integers(1, 2**50)), max_size=8))
def test_key_charges_equal_a_counter_before_and_after_a_restart(increments):
    records, expected = Records(), Counter()
    charges = KeyCharges(Records(), records)
    for key_hashes, cost in increments:
        charges.charge_keys(key_hashes, cost)
        expected.update(dict.fromkeys(key_hashes, cost))
    for each in (charges, KeyCharges(records, Records())):
        assert all(each.get_cost(key_hash) == expected[key_hash] for key_hash in [*range(22), 2**32 - 1])
        assert each.hash_key("card") == charges.hash_key("card")


def test_busy_store_needs_four_bytes_per_customer_and_excludes_few_new_ones():
    saved, records = Records(), Records()
    saved.put_section(Section.KEY_SECRET, random.Random(0).randbytes(32))
    charges = KeyCharges(saved, records)
    for start in range(0, 350_000, 10_000):
        charges.charge_keys({charges.hash_key(str(index)) for index in range(start, start + 10_000)}, BUDGET)
    assert sum(map(len, records.tables[Table.KEY_CHARGES].values())) < 4.01 * 350_000
    assert sum(charges.get_cost(charges.hash_key(f"new-{index}")) > 0 for index in range(100_000)) < 30


@pytest.mark.parametrize("duration_s", [2, 10, 3_600])
def test_checkout_rate_is_coarse_and_unbiased_from_the_start(duration_s):
    random_source, ratios, reported_rates = random.Random(0), [], set()
    for _ in range(1_000):
        traffic, count = Traffic(), round(2 ** random_source.uniform(4, 8))
        for step in (1, 2):
            traffic = replace(traffic, checkout_count=count * step // 2)
            traffic.update_rate(duration_s * step / 2)
        reported_rates.add(traffic.checkouts_per_day)
        ratios.append(traffic.checkouts_per_day / (count * DAY_S / duration_s))
    assert len(reported_rates) <= 10
    assert sum(ratios) / len(ratios) == pytest.approx(1, abs=0.02)


@pytest.mark.parametrize("failing_path", [RESERVE_PATH, UPLOAD_PATH])
def test_period_lasts_until_its_pending_increment_is_settled(tmp_path, failing_path):
    store = open_store(tmp_path, Coordinator(ManualClock(), renewal_ms=RENEWAL_MS), config=RENEWING_CONFIG)
    store.link.lost_reply_paths = {failing_path}
    upload_round(store)
    store.skip_time(40 * DAY_S)
    assert (store.status.pending_sequence, store.status.epsilon_spent) == (1, 1)
    store.link.lost_reply_paths = set()
    for _ in range(9):
        store.skip_time(3 * DAY_S)
        upload_round(store)
    assert sum(list_sums(store)) == 2
