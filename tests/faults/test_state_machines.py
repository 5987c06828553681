"""Seeded state-machine tests of the client together with the coordinator. Every history passes every checker."""

import random
import shutil
import tempfile
from pathlib import Path

import pytest
from hypothesis import HealthCheck, Phase, settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, precondition, rule

from fedbandit.client.budget.accountant import Accountant
from fedbandit.coordinator.state import uploads
from fedbandit.protocol.messages import RESERVE_PATH, UPLOAD_PATH
from tests.faults import chain, events
from tests.faults.checkers import find_violations
from tests.faults.in_process import Delivery, SimulatedStore, Simulation
from tests.faults.test_customer_budget import upload_increments

TINY_EPSILON = 0.38
"""Pays for four increments."""
STORES = [
    events.StoreEnrolled(0, "large", "city", chain.LARGE_BUDGET.epsilon, chain.LARGE_BUDGET.epsilon),
    events.StoreEnrolled(0, "own-limit", "city", TINY_EPSILON, chain.LARGE_BUDGET.epsilon),
    events.StoreEnrolled(0, "coordinator-limit", "town", chain.LARGE_BUDGET.epsilon, TINY_EPSILON),
    events.StoreEnrolled(0, "own-limit-keyed", "town", TINY_EPSILON, chain.LARGE_BUDGET.epsilon),
    events.StoreEnrolled(0, "renewing-keyed", "town", TINY_EPSILON, chain.LARGE_BUDGET.epsilon, renew_every_days=2),
]
MAX_COPY_COUNT = len(STORES) + 2
MAX_SETTLE_STEP_COUNT = 400

indices = st.integers(0, 59)
deliveries = st.lists(st.one_of(st.just(Delivery.NORMAL), st.sampled_from(Delivery)), min_size=1, max_size=8)


class UnreliableLinkMachine(RuleBasedStateMachine):
    """Link faults, crashes, full disks, clock jumps and changes of budgets."""

    def __init__(self):
        super().__init__()
        self.simulation = Simulation(Path(tempfile.mkdtemp(prefix="fedbandit-state-machine-")), STORES)
        self.stores = self.simulation.stores
        for store in self.stores:
            store.run_steps([Delivery.NORMAL] * 2)

    def get_store(self, index):
        return self.stores[index % len(self.stores)]

    @rule(index=indices, deliveries=deliveries, step_s=st.sampled_from([5, 300, 700, 90_000]))
    def run_store(self, index, deliveries, step_s):
        self.get_store(index).run_steps(deliveries, step_s)

    @rule(step_count=st.integers(1, 6))
    def run_all_stores(self, step_count):
        for store in self.stores * step_count:
            store.run_steps([Delivery.NORMAL])

    @precondition(lambda self: self.simulation.delayed_requests)
    @rule(index=indices)
    def deliver_delayed_request(self, index):
        self.simulation.deliver_delayed_request(index % len(self.simulation.delayed_requests))

    @rule(index=indices)
    def crash_store(self, index):
        self.get_store(index).crash_process()

    @rule(index=indices, deliveries=deliveries, is_crashed=st.booleans())
    def fill_store_disk(self, index, deliveries, is_crashed):
        store = self.get_store(index)
        store.is_disk_full = True
        store.run_steps(deliveries)
        store.is_disk_full = False
        if is_crashed:
            store.crash_process()

    @rule(index=indices, offset_s=st.sampled_from([-3e8, -3_600, 0, 3_600, 3e8]))
    def jump_store_clock(self, index, offset_s):
        self.simulation.record_event(events.StoreClockJumped, self.get_store(index).enrolment.store_id)
        self.get_store(index).clock_offset_s = offset_s

    @rule(index=indices, epsilon=st.sampled_from([0.1, 0.25, TINY_EPSILON, 0.9, chain.LARGE_BUDGET.epsilon]))
    def change_budget(self, index, epsilon):
        self.simulation.change_budget(self.get_store(index).enrolment.store_id, epsilon)

    @rule(index=indices, deliveries=deliveries, epsilon=st.sampled_from([0.1, 0.25]))
    def lower_budget_during_exchange(self, index, deliveries, epsilon):
        self.change_budget(index, chain.LARGE_BUDGET.epsilon)
        self.get_store(index).run_steps(deliveries, path=RESERVE_PATH)
        self.change_budget(index, epsilon)
        self.get_store(index).run_steps(deliveries)
        self.change_budget(index, self.get_store(index).enrolment.coordinator_epsilon)

    @rule()
    def restart_coordinator_from_snapshot(self):
        self.simulation.restart_coordinator()

    def has_settled(self, store):
        """Return whether the store, without faults, is acknowledged again or reports that its budget is spent."""
        sequence = store.client.get_status().acknowledged_sequence
        for _ in range(MAX_SETTLE_STEP_COUNT):
            decision = store.run_steps([Delivery.NORMAL])
            has_progressed = decision.acknowledged_sequence > sequence or decision.has_finished_uploading
            if has_progressed and decision.view_version >= (self.simulation.machine.state.version.epoch, 0):
                return True
        return False

    def teardown(self):
        with self.simulation:
            stuck_store_ids = tuple(store.enrolment.store_id for store in self.stores if not self.has_settled(store))
        shutil.rmtree(self.simulation.directory)
        self.simulation.record_event(events.RunSettled, stuck_store_ids)
        self.simulation.record_event(events.StateRead, self.simulation.back_up_coordinator())
        violations = find_violations(self.simulation.build_history())
        assert not violations, "\n".join(map(str, violations[:5]))


class CopiedStoreMachine(UnreliableLinkMachine):
    """Also wiped, restored, cloned and upgraded stores. The coordinator's ledger stays intact."""

    def __init__(self):
        super().__init__()
        self.backups = [(store.enrolment, None) for store in self.stores]

    @rule(index=indices)
    def back_up_store(self, index):
        self.backups.append((self.get_store(index).enrolment, self.get_store(index).copy_state()))

    @rule(age=st.sampled_from([1, 1, 2, 3]), is_clone=st.booleans(), is_snapshot=st.booleans())
    def restore_store(self, age, is_clone, is_snapshot):
        """A backup of None wipes the store. A clone runs beside the original."""
        self.start_copy(*self.backups[-age], is_clone, is_snapshot)

    @rule(index=indices, deliveries=deliveries, is_clone=st.booleans(), is_snapshot=st.booleans())
    def copy_store_during_exchange(self, index, deliveries, is_clone, is_snapshot):
        store = self.get_store(index)
        source = store.copy_state()
        store.run_steps(deliveries)
        self.start_copy(store.enrolment, source, is_clone, is_snapshot)

    @rule(index=indices, deliveries=deliveries, is_backup_outdated=st.booleans())
    def lose_database(self, index, deliveries, is_backup_outdated):
        """Only the backup of the charges remains."""
        store = self.get_store(index)
        outdated = store.copy_state()
        store.run_steps(deliveries)
        source = outdated if is_backup_outdated else store.copy_state()
        for path in source.glob("store.sqlite3*"):
            path.unlink()
        self.start_copy(store.enrolment, source, is_clone=False, is_snapshot=False)

    @rule(index=indices)
    def upgrade_store(self, index):
        store = self.get_store(index)
        if (
            sum(each.enrolment == store.enrolment for each in self.stores) == 1
            and store.client.get_status().view_version
        ):
            store.upgrade_state()

    def start_copy(self, enrolment, source, is_clone, is_snapshot):
        original = next(store for store in self.stores if store.enrolment == enrolment)
        if not is_clone or len(self.stores) == MAX_COPY_COUNT:
            original.discard_state()
        self.stores.append(SimulatedStore(self.simulation, enrolment, source, is_snapshot))


class RestoredCoordinatorMachine(UnreliableLinkMachine):
    """Also restores of the coordinator from old backups. The stores' disks stay intact."""

    def __init__(self):
        super().__init__()
        self.coordinator_backups = [self.simulation.back_up_coordinator()]

    @rule()
    def back_up_coordinator(self):
        self.coordinator_backups.append(self.simulation.back_up_coordinator())

    @rule(index=indices, step_counts=st.lists(st.integers(1, 5), min_size=2, max_size=5))
    def restore_during_recovery(self, index, step_counts):
        """Each backup is made while the store is sending its increments again after the previous restore."""
        store, backup = self.get_store(index), self.coordinator_backups[0]
        for step_count in step_counts:
            store.run_steps([Delivery.NORMAL] * 12)
            store.run_steps([Delivery.LOST_REQUEST] * 5, path=RESERVE_PATH)
            self.simulation.restore_coordinator(backup)
            store.run_steps([Delivery.NORMAL] * step_count)
            backup = self.simulation.back_up_coordinator()

    @rule(index=indices)
    def restore_coordinator(self, index):
        self.simulation.restore_coordinator(self.coordinator_backups[index % len(self.coordinator_backups)])


class CopiedStoreAndRestoredCoordinatorMachine(CopiedStoreMachine, RestoredCoordinatorMachine):
    """Both kinds of loss together. No copy of the coordinator's settings survives a restore."""

    @rule(index=indices, step_count=st.integers(2, 12), is_wiped=st.booleans(), is_clone=st.booleans())
    def lose_store_and_ledger(self, index, step_count, is_wiped, is_clone):
        store, backup = self.get_store(index), self.simulation.back_up_coordinator()
        source = None if is_wiped else store.copy_state()
        store.run_steps([Delivery.NORMAL] * step_count)
        self.simulation.restore_coordinator(backup)
        self.start_copy(store.enrolment, source, is_clone, is_snapshot=False)


# Shrinking takes minutes here, and the evidence names the store and the increment.
SETTINGS = settings(
    max_examples=30, stateful_step_count=30, phases=[Phase.generate], suppress_health_check=list(HealthCheck)
)

TestUnreliableLink = UnreliableLinkMachine.TestCase
TestCopiedStore = CopiedStoreMachine.TestCase
TestRestoredCoordinator = RestoredCoordinatorMachine.TestCase
TestCopiedStoreAndRestoredCoordinator = CopiedStoreAndRestoredCoordinatorMachine.TestCase
TestUnreliableLink.settings = TestCopiedStore.settings = SETTINGS
# Each restore repeats all earlier increments, so the steps are longer.
TestRestoredCoordinator.settings = settings(SETTINGS, max_examples=15, stateful_step_count=15)
TestCopiedStoreAndRestoredCoordinator.settings = settings(SETTINGS, max_examples=15, stateful_step_count=20)


def test_clone_of_an_upgraded_store_with_an_ungranted_increment_keeps_its_budget():
    machine = CopiedStoreMachine()
    machine.upgrade_store(index=0)
    machine.copy_store_during_exchange(index=0, deliveries=[Delivery.NORMAL] * 6, is_clone=True, is_snapshot=False)
    is_exhausted = machine.stores[-1].run_steps([Delivery.NORMAL] * 3).is_budget_exhausted
    machine.teardown()
    assert not is_exhausted


def test_copy_delivers_its_granted_increment_after_later_grants_to_a_clone():
    machine = CopiedStoreMachine()
    deliveries = [Delivery.NORMAL] * 3 + [Delivery.LOST_REPLY]
    machine.copy_store_during_exchange(index=3, deliveries=deliveries, is_clone=True, is_snapshot=False)
    original, clone = machine.stores[3], machine.stores[-1]
    machine.start_copy(original.enrolment, original.copy_state(), is_clone=False, is_snapshot=False)
    clone.run_steps([Delivery.NORMAL] * 7)
    machine.stores[-1].run_steps([Delivery.NORMAL] * 4)
    machine.teardown()


def test_store_without_its_database_pays_once_for_its_pending_increment():
    machine = CopiedStoreMachine()
    machine.lower_budget_during_exchange(
        index=1, deliveries=[Delivery.NORMAL, Delivery.CRASH_BEFORE_REQUEST], epsilon=0.1
    )
    machine.lose_database(index=1, deliveries=[Delivery.CRASH_BEFORE_REPLY], is_backup_outdated=False)
    machine.teardown()


def test_store_may_withhold_under_a_lower_limit_although_a_delayed_reservation_is_granted_under_a_higher_one():
    machine = UnreliableLinkMachine()
    store = machine.stores[0]
    store.run_steps([Delivery.NORMAL] * 5)
    store.run_steps([Delivery.DELAYED_REQUEST] * 6 + [Delivery.LOST_REPLY] * 4, path=RESERVE_PATH)
    machine.change_budget(0, 0.1)
    store.run_steps([Delivery.NORMAL] * 4)
    machine.change_budget(0, chain.LARGE_BUDGET.epsilon)
    machine.deliver_delayed_request(0)
    store.run_steps([Delivery.NORMAL] * 8)
    machine.teardown()


def test_store_may_withhold_because_a_refused_increment_stays_charged():
    machine = CopiedStoreMachine()
    machine.stores[0].run_steps([Delivery.NORMAL] * 2)
    machine.start_copy(STORES[0], None, is_clone=False, is_snapshot=False)
    store = machine.stores[-1]
    for epsilon in (0.1, 0.2):  # Each increment costs 0.082, so the second is refused and the third is granted.
        store.run_steps([Delivery.LOST_REQUEST] * 8, path=RESERVE_PATH)
        machine.simulation.change_budget(STORES[0].store_id, epsilon)
        store.run_steps([Delivery.NORMAL] * 4)
        machine.simulation.change_budget(STORES[0].store_id, chain.LARGE_BUDGET.epsilon)
    store.run_steps([Delivery.NORMAL] * 8)
    machine.teardown()


def test_store_need_not_charge_an_increment_that_its_snapshot_uploads_later():
    machine = CopiedStoreAndRestoredCoordinatorMachine()
    snapshot = machine.stores[0].copy_state()
    machine.stores[0].run_steps([Delivery.NORMAL] * 16)
    machine.restore_coordinator(0)
    machine.start_copy(STORES[0], snapshot, is_clone=False, is_snapshot=True)
    machine.stores[-1].run_steps([Delivery.NORMAL] * 4)
    machine.teardown()


def test_reservation_may_be_refused_for_the_account_of_the_earlier_period_that_it_names():
    machine = UnreliableLinkMachine()
    store = machine.stores[4]
    store.run_steps([Delivery.NORMAL] * 5)
    store.run_steps([Delivery.LOST_REQUEST] * 8, path=RESERVE_PATH)
    machine.change_budget(4, 0.1)
    store.run_steps([Delivery.NORMAL] * 2, step_s=90_000)
    machine.teardown()


@pytest.mark.parametrize("seed", range(12))
def test_increments_of_an_original_and_of_its_running_snapshots_all_count_after_restores(seed):
    source, machine = random.Random(seed), CopiedStoreAndRestoredCoordinatorMachine()
    for _ in range(1 + seed % 3):
        store, backup = machine.get_store(source.choice([0, 3, -1])), machine.simulation.back_up_coordinator()
        snapshot = store.copy_state()
        store.run_steps([Delivery.NORMAL] * source.randint(2, 12))
        machine.simulation.restore_coordinator(backup)
        machine.start_copy(store.enrolment, snapshot, is_clone=True, is_snapshot=True)
        machine.stores[-1].run_steps([Delivery.NORMAL] * source.randint(2, 12))
        if source.random() < 0.3:
            machine.restore_coordinator(0)
    machine.teardown()


@pytest.mark.parametrize("seed", range(12))
def test_increments_without_a_reply_count_after_restores_and_copies(seed):
    source, machine = random.Random(seed), CopiedStoreAndRestoredCoordinatorMachine()
    choices = [Delivery.NORMAL] * 4 + [Delivery.LOST_REPLY, Delivery.LOST_REQUEST, Delivery.CRASH_BEFORE_REPLY]
    for _ in range(1 + seed % 2):
        store, backup = machine.get_store(source.choice([0, 3, 4, -1])), machine.simulation.back_up_coordinator()
        snapshot = store.copy_state()
        store.run_steps(source.choices(choices, k=source.randint(2, 12)))
        store.run_steps([Delivery.LOST_REPLY] * source.randint(0, 6), path=UPLOAD_PATH)
        machine.simulation.restore_coordinator(backup)
        machine.start_copy(store.enrolment, snapshot, is_clone=True, is_snapshot=source.random() < 0.7)
        machine.stores[-1].run_steps(source.choices(choices, k=source.randint(2, 12)))
    machine.teardown()


def test_original_withholds_its_increment_once_its_resends_show_the_charges_of_a_snapshot():
    """Its reservation is the first request of the epoch, and the ledger then shows no more than its own cost."""
    machine = CopiedStoreAndRestoredCoordinatorMachine()
    store, backup = machine.get_store(3), machine.simulation.back_up_coordinator()
    snapshot = store.copy_state()
    upload_increments(store, 3)
    store.run_steps([Delivery.LOST_REQUEST] * 8, path=RESERVE_PATH)
    machine.simulation.restore_coordinator(backup)
    machine.start_copy(store.enrolment, snapshot, is_clone=True, is_snapshot=True)
    upload_increments(machine.stores[-1], 3)
    machine.teardown()


def test_increment_whose_acknowledgement_was_lost_counts_although_a_snapshot_has_its_number():
    machine = CopiedStoreAndRestoredCoordinatorMachine()
    store, backup = machine.get_store(0), machine.simulation.back_up_coordinator()
    snapshot = store.copy_state()
    upload_increments(store, 1)
    store.run_steps([Delivery.LOST_REPLY] * 8, path=UPLOAD_PATH)
    machine.simulation.restore_coordinator(backup)
    machine.start_copy(store.enrolment, snapshot, is_clone=True, is_snapshot=True)
    upload_increments(machine.stores[-1], 2)
    machine.teardown()


def test_wiped_store_may_share_a_period_after_a_restore_without_the_cost_of_its_lost_grants():
    machine = CopiedStoreAndRestoredCoordinatorMachine()
    store, backup = machine.get_store(4), machine.simulation.back_up_coordinator()
    upload_increments(store, 3)
    machine.simulation.restore_coordinator(backup)
    machine.start_copy(store.enrolment, None, is_clone=False, is_snapshot=False)
    assert machine.stores[-1].run_steps([Delivery.NORMAL] * 8).acknowledged_sequence == 0
    assert machine.stores[-1].run_steps([Delivery.NORMAL] * 100, step_s=3_600).acknowledged_sequence > 0
    machine.teardown()


def test_checker_reports_a_wiped_store_that_waits_less_than_a_period_after_a_restore(monkeypatch):
    machine = CopiedStoreAndRestoredCoordinatorMachine()
    store, backup = machine.get_store(4), machine.simulation.back_up_coordinator()
    upload_increments(store, 1)
    machine.simulation.restore_coordinator(backup)
    monkeypatch.setattr(Accountant, "_unknown_cost", 0)
    machine.start_copy(store.enrolment, None, is_clone=False, is_snapshot=False)
    upload_increments(machine.stores[-1], 1)
    with pytest.raises(AssertionError, match="check_budget_is_charged_before_upload"):
        machine.teardown()


def test_snapshot_that_then_loses_its_database_misses_only_the_grants_that_no_record_shows():
    machine = CopiedStoreAndRestoredCoordinatorMachine()
    machine.stores[0].run_steps([Delivery.NORMAL] * 4)
    snapshot = machine.stores[0].copy_state()
    machine.stores[0].run_steps([Delivery.NORMAL] * 8)
    machine.restore_coordinator(0)
    machine.start_copy(STORES[0], snapshot, is_clone=False, is_snapshot=True)
    machine.lose_database(len(machine.stores) - 1, [Delivery.NORMAL] * 2, is_backup_outdated=False)
    machine.stores[-1].run_steps([Delivery.NORMAL] * 8)
    machine.teardown()


def test_checker_reports_a_store_that_withholds_for_the_refused_increment_of_a_wiped_state(monkeypatch):
    machine = CopiedStoreMachine()
    for epsilon in (0.05, 0.1):  # Each increment costs 0.082, so the first is refused and the second is granted.
        machine.start_copy(STORES[0], None, is_clone=False, is_snapshot=False)
        store = machine.stores[-1]
        store.run_steps([Delivery.LOST_REQUEST] * 8, path=RESERVE_PATH)
        spent_epsilon = machine.simulation.machine.state.accounts[STORES[0].store_id].lifetime_cost / 1e9
        machine.simulation.change_budget(STORES[0].store_id, spent_epsilon + epsilon)
        with monkeypatch.context() as patch:
            patch.setattr(Accountant, "is_overdrawn", True)
            store.run_steps([Delivery.NORMAL] * 4)
        machine.simulation.change_budget(STORES[0].store_id, chain.LARGE_BUDGET.epsilon)
    store.run_steps([Delivery.NORMAL] * 8)
    with pytest.raises(AssertionError, match="continued without an acknowledgement"):
        machine.teardown()


def test_checker_reports_a_refusal_for_the_cost_of_closed_periods(monkeypatch):
    machine = UnreliableLinkMachine()
    store = machine.stores[4]
    store.run_steps([Delivery.NORMAL] * 5)
    store.run_steps([Delivery.NORMAL], step_s=90_000)
    store.run_steps([Delivery.LOST_REQUEST] * 8, path=RESERVE_PATH)
    machine.change_budget(4, 0.1)
    with monkeypatch.context() as patch:
        patch.setattr(uploads, "_describe_exceeded_limit", lambda *_: "lifetime_cost exceeds period_limit")
        store.run_steps([Delivery.NORMAL] * 2, step_s=90_000)
    with pytest.raises(AssertionError, match="refused although its cost was within the limit"):
        machine.teardown()
