"""No customer exceeds the stricter limit in one period, in any order of changes to the budget."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from fedbandit.client.budget.accountant import Accountant
from fedbandit.client.storage.records import Records
from fedbandit.coordinator.operator_changes.changes import SetBudgets
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.messages import RESERVE_PATH
from fedbandit.protocol.store_config import PrivacyConfig
from tests.client.harness import BUDGET, STORE_ID, Coordinator, ManualClock, Store, create_config
from tests.coordinator.harness import InMemoryCoordinator

DAY_MS = 86_400_000


class BudgetHistory:
    """A real accountant with the ledgers of the real state machine."""

    def __init__(self, period_day_count, *, states_period=True):
        self.coordinator = InMemoryCoordinator(renewal_ms=period_day_count * DAY_MS, budget=BUDGET)
        self.records, self.proven_s, self.states_period = Records(), 0.0, states_period
        self.restart_store(PrivacyConfig(epsilon=1.0, renew_every_days=period_day_count))
        self.download_ledger()

    def restart_store(self, config):
        saved = Records()
        for table, rows in self.records.tables.items():
            saved.tables[table].update({row_id: row for row_id, row in sorted(rows.items()) if row is not None})
        self.config, self.accountant = config, Accountant(config, saved, self.records)

    def download_ledger(self):
        self.ledger = self.coordinator.download("a").ledger
        self.accountant.adopt_ledger(self.ledger if self.states_period else replace(self.ledger, renewal_ms=0))

    def skip_days(self, day_count, *, is_store_on=True):
        self.coordinator.advance_time(day_count * DAY_S)
        self.proven_s += day_count * DAY_S * is_store_on

    def try_charge(self, key_hash, cost=BUDGET):
        self.accountant.renew_budget(self.proven_s)
        if is_affordable := self.accountant.get_budget_left(key_hash) >= cost:
            self.accountant.charge_increment(cost, {key_hash})
        return is_affordable


@pytest.mark.parametrize("states_period", [True, False])
@pytest.mark.parametrize("seed", range(25))
def test_no_customer_pays_twice_in_a_period_of_the_coordinator(seed, states_period):
    """A coordinator of 0.4.0 does not state its period."""
    source, history, costs = random.Random(seed), BudgetHistory(7, states_period=states_period), Counter()
    newest_config = history.config
    for _ in range(300):
        history.skip_days(source.choice([0, 0, 1, 3]), is_store_on=source.random() < 0.7)
        if source.random() < 0.05:
            epsilon, day_count = source.choice([0.5, 1.0, 2.0]), source.choice([0, 3, 7, 7, 30])
            history.coordinator.apply_change(SetBudgets(("a",), convert_to_nanoepsilon(epsilon), day_count * DAY_MS))
            newest_config = PrivacyConfig(epsilon=epsilon, renew_every_days=day_count or None)
        if source.random() < 0.2:
            history.restart_store(source.choice([history.config, history.config, newest_config]))
        if source.random() < 0.6:
            history.download_ledger()
        if history.try_charge(key_hash := source.randrange(12), cost := BUDGET // 2):
            costs[history.ledger.period_index, key_hash] += cost
            limit = min(history.ledger.period_limit, convert_to_nanoepsilon(history.config.epsilon))
            assert costs[history.ledger.period_index, key_hash] <= limit
            lifetime_cost = sum(each for (_, key), each in costs.items() if key == key_hash)
            assert lifetime_cost <= history.accountant.lifetime_customer_cost
    assert len({period_index for period_index, _ in costs}) > 1


@pytest.mark.parametrize(("day_count", "is_renewed"), [(0, False), (365, False), (7, True)])
def test_longer_period_applies_at_once_with_the_old_file(day_count, is_renewed):
    history = BudgetHistory(7)
    assert history.try_charge(1)
    history.skip_days(8, is_store_on=False)
    history.coordinator.apply_change(SetBudgets(("a",), renewal_ms=day_count * DAY_MS))
    history.skip_days(30)
    history.download_ledger()
    assert history.try_charge(1) == is_renewed


def test_store_whose_periods_lag_the_coordinators_renews_in_each():
    history, charge_count = BudgetHistory(10), 0
    history.skip_days(3, is_store_on=False)
    for day in range(100):
        history.download_ledger()
        charge_count += history.try_charge(0)
        assert history.try_charge(1 + day)
        history.skip_days(1)
    assert charge_count == 10


def test_increment_without_a_grant_stays_in_the_store_once_renewal_has_ended(tmp_path):
    config = create_config(privacy=PrivacyConfig(epsilon=1.0, renew_every_days=28))
    store = Store(Coordinator(ManualClock(), renewal_ms=28 * DAY_MS), tmp_path, config=config)
    for _ in range(5):
        store.upload_increment()
    store.clock.advance_time(28 * DAY_S)
    store.skip_time(61)
    store.link.lost_reply_paths = {RESERVE_PATH}
    store.upload_increment()
    assert store.status.pending_sequence == 6
    store.coordinator.apply_change(SetBudgets((STORE_ID,), renewal_ms=0))
    store.link.lost_reply_paths = set()
    store.skip_time(600)
    assert (store.status.pending_sequence, len(store.link.list_increments())) == (None, 5)


def test_new_state_reports_what_an_earlier_one_has_spent_under_a_higher_limit(tmp_path):
    store = Store(Coordinator(ManualClock()), tmp_path / "lost")
    for _ in range(5):
        store.upload_increment()
    store.coordinator.apply_change(SetBudgets((STORE_ID,), BUDGET // 4))
    replacement = Store(store.coordinator, tmp_path / "new", config=create_config(privacy=PrivacyConfig(epsilon=0.25)))
    assert replacement.status.lifetime_epsilon == store.status.lifetime_epsilon == 1
