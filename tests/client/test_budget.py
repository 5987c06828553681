import numpy as np
import pytest
from msgspec.structs import replace

from fedbandit.client.decisions.traffic import RECENT_CHECKOUT_COUNT, Traffic
from fedbandit.client.storage.migrations import MigrationContext, migrate_records
from fedbandit.client.storage.records import Records, Section
from fedbandit.coordinator.operator_changes.changes import SetBudgets, SetHoldout
from fedbandit.learning.store.planner import Seal, StorePlanner
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import VIEW_PATH, ViewReply, ViewRequest
from fedbandit.protocol.store_config import PrivacyConfig
from tests.client.harness import (
    BUDGET,
    INCREMENT_COST,
    STORE_ID,
    Coordinator,
    FixedPlanner,
    ManualClock,
    Store,
    create_config,
)

RENEWING_CONFIG = create_config(privacy=PrivacyConfig(epsilon=1.0, renew_every_days=28))


def spend_budget(store):
    for _ in range(8):
        store.upload_increment()
    return store.coordinator.account.merged_count


@pytest.mark.parametrize(("period_limit", "expected_count"), [(100 * BUDGET, 5), (2 * INCREMENT_COST, 2)])
def test_lower_limit_wins_and_decisions_go_on(tmp_path, period_limit, expected_count):
    store = Store(Coordinator(ManualClock(), period_limit=period_limit), tmp_path)
    assert spend_budget(store) == expected_count
    assert store.status.is_budget_exhausted
    assert store.status.epsilon_spent == pytest.approx(store.status.epsilon_limit)
    assert store.status.lifetime_epsilon <= 1
    assert store.client.select_offer().offer_id is not None


def test_planner_cannot_overspend(tmp_path):
    class OverspendingPlanner(FixedPlanner):
        def advance(self, status):
            return super().advance(status) and Seal(("apple",), 1, BUDGET)

    store = Store(Coordinator(ManualClock(), period_limit=100 * BUDGET), tmp_path, create_planner=OverspendingPlanner)
    assert spend_budget(store) == 0


def test_budget_renews_and_lifetime_epsilon_adds_up(tmp_path):
    store = Store(Coordinator(ManualClock(), renewal_ms=28 * 86_400_000), tmp_path, config=RENEWING_CONFIG)
    assert spend_budget(store) == 5
    store.skip_time(27 * DAY_S)
    assert spend_budget(store) == 5
    store.skip_time(DAY_S)
    assert spend_budget(store) == 10
    assert store.status.epsilon_spent == pytest.approx(1)
    assert store.status.lifetime_epsilon == 2


def test_unspent_periods_do_not_accumulate(tmp_path):
    store = Store(Coordinator(ManualClock(), period_limit=100 * BUDGET), tmp_path, config=RENEWING_CONFIG)
    store.skip_time(90 * DAY_S)
    assert spend_budget(store) == 5


@pytest.mark.parametrize("config", [create_config(), RENEWING_CONFIG])
def test_neither_the_wall_clock_nor_the_coordinator_creates_budget(tmp_path, config):
    def claim_new_period(path, status, body):
        if path == VIEW_PATH:
            reply = decode_message(body, ViewReply)
            ledger = replace(reply.ledger, lifetime_cost=0, period_cost=0, period_index=13)
            body = encode_message(ViewReply(replace(reply.view, time_s=store.clock.get_time_s()), ledger))
        return status, body

    store = Store(Coordinator(ManualClock(), period_limit=100 * BUDGET), tmp_path, config=config)
    assert spend_budget(store) == 5
    store.link.rewrite_reply = claim_new_period
    store.clock.wall_error_s = 365 * DAY_S
    assert spend_budget(store) == 5
    store.client.close()
    store.clock.monotonic_s, store.clock.wall_error_s = 0.0, 730 * DAY_S  # A reboot.
    store.start_client()
    assert spend_budget(store) == 5


def test_raised_budget_is_not_reported_as_exhausted(tmp_path):
    store = Store(Coordinator(ManualClock(), period_limit=2 * INCREMENT_COST), tmp_path)
    spend_budget(store)
    store.create_planner = lambda: StorePlanner(np.random.default_rng(0))
    store.restart_after_crash()
    assert store.status.is_budget_exhausted
    store.coordinator.apply_change(SetBudgets((STORE_ID,), BUDGET))
    for checkout_count in (0, 10):
        store.serve_customers(checkout_count)
        store.client.request_sync()
        store.run_for(10)
        status = store.status
        assert (status.remaining_cost, status.reached_limit, status.is_budget_exhausted) == (
            3 * INCREMENT_COST,
            None,
            False,
        )


def test_store_that_has_stopped_passing_keys_is_exhausted(store):
    spend_budget(store)
    store.serve_customers(1, customer_key="card")
    store.serve_customers(RECENT_CHECKOUT_COUNT - 1)
    assert not store.status.is_budget_exhausted
    store.serve_customers(1)
    assert store.status.is_budget_exhausted
    store.serve_customers(1, customer_key="card")
    assert not store.status.is_budget_exhausted


def get_exhaustion_flags(store):
    """Return the flag in the status, and that in the next download."""
    store.skip_time(1)
    store.client.request_sync()
    store.run_for(2)
    body = next(each.body for each in reversed(store.link.exchanges) if each.path == VIEW_PATH)
    return store.status.is_budget_exhausted, decode_message(body, ViewRequest).is_budget_exhausted


def test_keyless_store_tells_the_coordinator_that_its_own_limit_is_spent(tmp_path):
    store = Store(Coordinator(ManualClock(), period_limit=2 * BUDGET), tmp_path)
    assert get_exhaustion_flags(store) == (False, False)
    spend_budget(store)
    assert get_exhaustion_flags(store) == (True, True)


@pytest.mark.parametrize("other_key", [None, "regular"])
def test_store_with_too_few_unspent_keys_for_a_plan_is_exhausted(coordinator, tmp_path, other_key):
    def serve_new_customers(interval):
        for index in range(1, RECENT_CHECKOUT_COUNT + 1):
            store.serve_customers(1, customer_key=other_key if index % interval else f"{interval}-{index}")

    store = Store(coordinator, tmp_path, create_planner=lambda: FixedPlanner(2))
    for _ in range(5):
        for key in (None, "regular"):
            store.serve_customers(1, customer_key=key)
        store.skip_time(601)
    assert get_exhaustion_flags(store) == (False, False)
    serve_new_customers(25)
    assert get_exhaustion_flags(store) == (True, True)
    store.restart_after_crash()
    assert get_exhaustion_flags(store) == (True, True)
    serve_new_customers(4)
    assert get_exhaustion_flags(store) == (False, False)


def test_holdout_with_new_customers_is_not_exhausted(store):
    spend_budget(store)
    store.coordinator.apply_change(SetHoldout((STORE_ID,)))
    store.skip_time(61)
    for index in range(RECENT_CHECKOUT_COUNT):
        store.serve_customers(1, customer_key=str(index))
    assert get_exhaustion_flags(store) == (False, False)


def test_keys_of_a_state_from_release_0_2_count_as_recent():
    def has_recent_keys(fields):
        saved = Records()
        saved.put_section(Section.TRAFFIC, fields)
        migrate_records(saved, MigrationContext(create_config(), list))
        return saved.decode_section(Section.TRAFFIC, Traffic).has_recent_keys

    released_fields = [5_000, 0, 0.0, 0.0, 0.0, 0, 3_000, 0]
    assert has_recent_keys(released_fields)
    assert not has_recent_keys([*released_fields, 3_000])
