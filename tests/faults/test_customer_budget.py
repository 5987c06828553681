"""Each scenario keeps every promise, and a checker reports it once a bug is planted in the per-customer filter."""

import pytest

from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.messages import RESERVE_PATH
from tests.faults import chain, events, filter_bugs
from tests.faults.checkers import find_violations
from tests.faults.in_process import Delivery, SimulatedStore, Simulation

EPSILON = 0.38
"""Pays for four increments."""
PERIOD_DAYS = 2
BUDGET_CHECKER = "check_budget_is_never_exceeded"


def upload_increments(store, count):
    """Return early if the budget is exhausted."""
    expected_sequence = store.client.get_status().acknowledged_sequence + count
    for _ in range(20 * count):
        decision = store.run_steps([Delivery.NORMAL])
        if decision.acknowledged_sequence >= expected_sequence or decision.has_finished_uploading:
            return
    raise AssertionError(f"sequence {expected_sequence} was not acknowledged")


def start_copy(simulation, source, is_snapshot=False):
    enrolment = simulation.stores[0].enrolment
    simulation.stores.append(SimulatedStore(simulation, enrolment, source, is_snapshot))
    return simulation.stores[-1]


def serve_regular(simulation, store):
    upload_increments(store, 8)


def crash_after_each_seal(simulation, store):
    for _ in range(8):
        while store.client.get_status().pending_sequence is None:
            store.run_steps([Delivery.NORMAL])
        store.run_steps([Delivery.CRASH_BEFORE_REQUEST], path=RESERVE_PATH)
        upload_increments(store, 1)
        store.run_steps([Delivery.CRASH_BEFORE_COMMIT])


def restore_store(simulation, store):
    upload_increments(store, 1)
    backup = store.copy_state()
    upload_increments(store, 2)
    upload_increments(start_copy(simulation, backup), 6)


def restore_store_and_coordinator(simulation, store):
    upload_increments(store, 1)
    backup, ledger_backup = store.copy_state(), simulation.back_up_coordinator()
    upload_increments(store, 3)
    simulation.restore_coordinator(ledger_backup)
    upload_increments(start_copy(simulation, backup), 6)
    store.run_steps([Delivery.NORMAL] * 20)  # Only the original can send the lost increments again.


def run_clone(simulation, store):
    upload_increments(store, 1)
    clone = start_copy(simulation, store.copy_state(), is_snapshot=True)
    for each in [clone, store] * 3:
        upload_increments(each, 1)


def run_through_renewals(simulation, store):
    for _ in range(9):
        upload_increments(store, 5)
        simulation.advance_time(PERIOD_DAYS * DAY_S / 4)


def run_through_many_renewals(simulation, store):
    """Each budget is spent at once, and the next is 0.75 periods later, so no span of one period holds three."""
    for _ in range(8):
        upload_increments(store, 5)
        simulation.advance_time(0.75 * PERIOD_DAYS * DAY_S)
        store.run_steps([Delivery.NORMAL] * 4)


def upgrade_store(simulation, store):
    upload_increments(store, 2)
    store.upgrade_state()
    upload_increments(store, 6)


def wait_a_day_within_a_plan(simulation, store):
    for _ in range(30):
        store.run_steps([Delivery.NORMAL])
        simulation.advance_time(DAY_S)


CASES = [
    (serve_regular, filter_bugs.skip_key_charges, BUDGET_CHECKER),
    (serve_regular, filter_bugs.skip_keyless_charges, BUDGET_CHECKER),
    (crash_after_each_seal, filter_bugs.commit_charges_after_the_seal, BUDGET_CHECKER),
    (restore_store, filter_bugs.charge_foreign_grants_as_keyless, BUDGET_CHECKER),
    (restore_store_and_coordinator, filter_bugs.trust_every_copy, BUDGET_CHECKER),
    (run_clone, filter_bugs.charge_foreign_grants_as_keyless, BUDGET_CHECKER),
    (run_through_renewals, filter_bugs.renew_with_the_coordinator, BUDGET_CHECKER),
    (run_through_many_renewals, filter_bugs.renew_after_half_a_period, BUDGET_CHECKER),
    (upgrade_store, filter_bugs.charge_the_old_account_as_keyless, BUDGET_CHECKER),
    (wait_a_day_within_a_plan, filter_bugs.lift_the_keyless_span, "check_keyless_decisions_are_declared"),
]


def find_failed_checkers(directory, run_scenario):
    """The coordinator's budget is large, so only the store protects its customers."""
    directory.mkdir()
    store_id, epsilon = "store-keyed", EPSILON
    if run_scenario is wait_a_day_within_a_plan:
        store_id, epsilon = "store", chain.LARGE_BUDGET.epsilon
    renew_every_days = PERIOD_DAYS if run_scenario in (run_through_renewals, run_through_many_renewals) else None
    enrolment = events.StoreEnrolled(0, store_id, "city", epsilon, chain.LARGE_BUDGET.epsilon, renew_every_days)
    with Simulation(directory, [enrolment]) as simulation:
        run_scenario(simulation, simulation.stores[0])
    return {violation.checker for violation in find_violations(simulation.build_history())}


@pytest.mark.parametrize(("run_scenario", "plant_bug", "checker_name"), CASES)
def test_scenario_fails_only_with_its_planted_bug(tmp_path, monkeypatch, run_scenario, plant_bug, checker_name):
    assert find_failed_checkers(tmp_path / "product", run_scenario) == set()
    plant_bug(monkeypatch)
    assert checker_name in find_failed_checkers(tmp_path / "planted", run_scenario)
