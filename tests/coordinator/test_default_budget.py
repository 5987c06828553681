"""The budget of new stores, in a chain from 0.3.0 and after a restore, and the stores' own budgets."""

from fedbandit.coordinator.estimates.estimation_job import JobBuilder
from fedbandit.coordinator.operator_changes.changes import Enrolment, SetBudgets, SetDefaultBudget, UpsertStores
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.state.accounts import Budget
from fedbandit.coordinator.state.commands import ReportSettings, Tick
from fedbandit.coordinator.state.default_budget import get_default_budget
from fedbandit.protocol.own_budget import OwnBudget
from tests.coordinator.harness import InMemoryCoordinator, seal_increment


def test_chain_without_a_recorded_default_uses_the_budget_of_most_stores():
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(SetBudgets(("b", "c"), 500, 1_000, 9))
    assert get_default_budget(coordinator.state) == Budget(500, 1_000, 9)
    coordinator.apply_change(UpsertStores((Enrolment("d", "city", bytes(32), 500, 1_000),)))
    assert coordinator.state.accounts["d"].max_increment_count == 9


def test_reports_and_the_demand_use_a_stores_own_lower_limit():
    coordinator = InMemoryCoordinator(budget=1_000)
    coordinator.exchange(seal_increment("a", 1, cost=100))
    coordinator.apply(Tick("replica", 1, 0, ("a", "b"), new_own_budgets=dict.fromkeys("ab", OwnBudget(200, None))))
    assert coordinator.state.compute_left_fraction(coordinator.state.accounts["a"]) == 0.5
    assert JobBuilder(False).build_job(coordinator.state).budget.median_limit == 200


def test_late_copy_of_the_settings_brings_the_default():
    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    coordinator.apply_change(SetDefaultBudget(Budget(500)))
    settings = capture_settings(coordinator.state)
    coordinator.restore_backup(backup)
    coordinator.apply_change(SetBudgets(("a",), 700))
    coordinator.apply(ReportSettings("replica", 1, settings))
    assert (coordinator.state.default_budget, coordinator.state.accounts["a"].period_limit) == (Budget(500), 700)
