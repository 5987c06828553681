"""A change of the renewal period neither ends the current period early nor repeats one."""

import random

import pytest

from fedbandit.coordinator.operator_changes.changes import Enrolment, SetBudgets, UpsertStores
from fedbandit.coordinator.state.commands import ApplyChange
from tests.coordinator.harness import ADMIN_HASH, BUDGET, InMemoryCoordinator, seal_increment

DAY_S = 86_400
DAY_MS = 1_000 * DAY_S


def get_period_index(coordinator):
    return coordinator.download("a").ledger.period_index


def build_enrolment(renewal_ms):
    return UpsertStores((Enrolment("a", "city", None, BUDGET, renewal_ms),))


@pytest.mark.parametrize("change", [SetBudgets(("a",), renewal_ms=30 * DAY_MS), build_enrolment(30 * DAY_MS)])
def test_longer_period_is_counted_from_the_start_of_the_current_one(change):
    coordinator = InMemoryCoordinator(renewal_ms=DAY_MS)
    coordinator.advance_time(29 * DAY_S + 100)
    coordinator.exchange(seal_increment("a", 1), period_index=29)
    assert coordinator.apply_change(change).updated_count == 1
    coordinator.advance_time(30 * DAY_S - 101)
    assert (get_period_index(coordinator), coordinator.download("a").ledger.period_cost) == (29, 100)
    coordinator.advance_time(1)
    assert get_period_index(coordinator) == 30


@pytest.mark.parametrize("seed", range(10))
def test_period_lasts_at_least_the_renewal_period_at_its_end(seed):
    source, coordinator = random.Random(seed), InMemoryCoordinator(renewal_ms=DAY_MS)
    renewal_day_count, start_day, period_index = 1, 0, 0
    for day in range(1, 300):
        coordinator.advance_time(DAY_S)
        if get_period_index(coordinator) != period_index:
            assert 0 < renewal_day_count <= day - start_day
            start_day, period_index = day, period_index + 1
        if source.random() < 0.1:
            renewal_day_count = source.choice([0, 1, 2, 7, 30])
            coordinator.apply_change(SetBudgets(("a",), renewal_ms=renewal_day_count * DAY_MS))
        assert get_period_index(coordinator) == period_index
    assert period_index > 0


def test_commands_of_an_earlier_log_format_replay_under_its_rules():
    coordinator = InMemoryCoordinator(renewal_ms=DAY_MS)
    coordinator.advance_time(29 * DAY_S)
    coordinator.exchange(seal_increment("a", 1), period_index=29)
    coordinator.apply(ApplyChange("refused", ADMIN_HASH, build_enrolment(DAY_MS // 2)))
    assert "renewal period cannot change" in coordinator.state.change_outcomes["refused"]
    coordinator.apply(ApplyChange("longer", ADMIN_HASH, SetBudgets(("a",), renewal_ms=30 * DAY_MS)))
    coordinator.advance_time(DAY_S)
    assert get_period_index(coordinator) == 30
