"""The checkers see a bug in a wiped or restored store, and excuse only what the fault destroyed."""

import pytest

from fedbandit.client.budget.accountant import Accountant
from fedbandit.client.sync.uploader import Uploader
from fedbandit.protocol.messages import UPLOAD_PATH
from tests.faults import chain, events
from tests.faults.checkers import find_violations
from tests.faults.in_process import Delivery, SimulatedStore, Simulation
from tests.faults.test_customer_budget import EPSILON, upload_increments

LARGE_EPSILON = chain.LARGE_BUDGET.epsilon


def replace_state(simulation, store, source):
    store.discard_state()
    simulation.stores.append(SimulatedStore(simulation, store.enrolment, source))
    return simulation.stores[-1]


def restore_coordinator_after_a_wipe(simulation, store):
    """The first two increments are gone for good. The wiped store must resend its own."""
    backup = simulation.back_up_coordinator()
    upload_increments(store, 2)
    upload_increments(store := replace_state(simulation, store, None), 4)
    simulation.restore_coordinator(backup)
    store.run_steps([Delivery.NORMAL] * 20)


def restore_both_from_backups(simulation, store):
    """The store's backup holds increments that the coordinator's lacks."""
    backup = simulation.back_up_coordinator()
    upload_increments(store, 2)
    source = store.copy_state()
    upload_increments(store, 2)
    simulation.restore_coordinator(backup)
    replace_state(simulation, store, source).run_steps([Delivery.NORMAL] * 20)


def restore_store_with_a_granted_increment(simulation, store):
    store.run_steps([Delivery.LOST_REQUEST] * 12, path=UPLOAD_PATH)
    upload_increments(replace_state(simulation, store, store.copy_state()), 3)


def wipe_store_and_spend_the_budget(simulation, store):
    upload_increments(store, 2)
    upload_increments(store := replace_state(simulation, store, None), 6)
    store.run_steps([Delivery.NORMAL] * 4)


def drop_resends(monkeypatch):
    monkeypatch.setattr(Uploader, "_read_resends", lambda *arguments: [])


def drop_the_pending_increment_of_a_copy(monkeypatch):
    monkeypatch.setattr(Uploader, "mark_as_copy", lambda self: self.refuse_increment(self.pending, "planted", 0.0))


def end_the_budget_at_any_foreign_grant(monkeypatch):
    charge_foreign_grants = Accountant.charge_foreign_grants
    monkeypatch.setattr(Accountant, "charge_foreign_grants", lambda self, cost: charge_foreign_grants(self, None))


CASES = [
    (LARGE_EPSILON, restore_coordinator_after_a_wipe, drop_resends, "check_totals"),
    (LARGE_EPSILON, restore_both_from_backups, drop_resends, "check_totals"),
    (
        LARGE_EPSILON,
        restore_store_with_a_granted_increment,
        drop_the_pending_increment_of_a_copy,
        "check_granted_increments_are_delivered",
    ),
    (
        2 * EPSILON,
        wipe_store_and_spend_the_budget,
        end_the_budget_at_any_foreign_grant,
        "check_exhaustion_is_reported",
    ),
]


@pytest.mark.parametrize(("epsilon", "run_scenario", "plant_bug", "checker_name"), CASES)
def test_scenario_fails_only_with_its_planted_bug(
    tmp_path, monkeypatch, epsilon, run_scenario, plant_bug, checker_name
):
    def find_failed_checkers(directory):
        directory.mkdir()
        with Simulation(directory, [events.StoreEnrolled(0, "store", "city", epsilon, LARGE_EPSILON)]) as simulation:
            run_scenario(simulation, simulation.stores[0])
        return {violation.checker for violation in find_violations(simulation.build_history())}

    assert find_failed_checkers(tmp_path / "product") == set()
    plant_bug(monkeypatch)
    assert checker_name in find_failed_checkers(tmp_path / "planted")
