import asyncio
from typing import get_args

import numpy as np
import pytest

from fedbandit.coordinator.admin.formatting import describe_store
from fedbandit.coordinator.admin.schema import Condition, StoresQuery
from fedbandit.coordinator.admin.store_reports import build_chain_status, iterate_store_records, select_store_ids
from fedbandit.coordinator.operator_changes.changes import (
    Enrolment,
    RotateStoreTokens,
    SetBudgets,
    SetHoldout,
    SetStoreToken,
    UpdateOffers,
    UpsertOffers,
    UpsertStores,
)
from fedbandit.coordinator.state.commands import Tick
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.version import VERSION
from tests.admin.harness import STORES, run_chain
from tests.coordinator.harness import START_S, InMemoryCoordinator, seal_increment
from tests.coordinator.live import ReplicaClient
from tests.waiting import wait_until

DAY_S = 86_400


def summarize_stores(coordinator):
    return asyncio.run(build_chain_status(coordinator.state)).stores


def record_contact(coordinator, store_id):
    coordinator.apply(Tick("replica", 1, coordinator.time_s * 1000, (store_id,), coordinator.state.catalogue_revision))


def test_stores_are_counted_by_last_contact_and_catalogue():
    coordinator = InMemoryCoordinator()
    record_contact(coordinator, "a")
    coordinator.advance_time(2 * DAY_S)
    coordinator.apply_change(UpdateOffers(("tea",), is_paused=True))
    record_contact(coordinator, "b")
    summary = summarize_stores(coordinator)
    assert list(summary.counts_by_last_contact.values()) == [1, 0, 0, 1, 1]
    assert summary.outdated_catalogue_count == 2
    coordinator.apply_change(SetStoreToken("a", None))
    summary = summarize_stores(coordinator)
    assert (summary.counts_by_last_contact["over_24h"], summary.outdated_catalogue_count) == (0, 1)


def test_client_version_stays_until_a_tick_changes_it():
    coordinator = InMemoryCoordinator()
    coordinator.apply(Tick("replica", 1, coordinator.time_s * 1000, ("a", "b"), new_client_versions={"a": "1.2"}))
    record_contact(coordinator, "a")
    assert [coordinator.state.get_client_version(store_id) for store_id in "abc"] == ["1.2", None, None]


def test_stores_list_shows_the_client_version(tmp_path):
    with run_chain(tmp_path / "chain") as chain, chain.open_store(next(iter(STORES))):
        wait_until(lambda: chain.run_command("stores", "list").count(f" {VERSION} ") == 1)


@pytest.mark.parametrize(
    ("renewal_days", "exhaustion_s"), [(None, START_S + 5 * DAY_S), (7, START_S + 5 * DAY_S), (3, None)]
)
def test_exhaustion_extrapolates_the_last_day_until_the_renewal(renewal_days, exhaustion_s):
    coordinator = InMemoryCoordinator(renewal_ms=renewal_days and renewal_days * DAY_S * 1000)
    coordinator.exchange(seal_increment("a", 1, {"tea": (10, 3), "coffee": (10, 2)}, cost=500))
    coordinator.exchange(seal_increment("b", 1, cost=100))
    coordinator.advance_time(DAY_S)
    budget = summarize_stores(coordinator).budget
    assert (budget.left_fraction, budget.exhaustion_s) == pytest.approx((0.8, exhaustion_s))
    assert list(budget.store_counts_by_left.values()) == [0, 0, 0, 1, 2]
    coordinator.advance_time(7 * DAY_S)
    budget = summarize_stores(coordinator).budget
    assert (budget.left_fraction, budget.exhaustion_s) == (1 if renewal_days else 0.8, None)


@pytest.mark.parametrize(
    ("store_ids", "expected"), [(("c",), (START_S + 5 * DAY_S, None)), (("b", "c"), (None, START_S + 3 * DAY_S))]
)
def test_forecast_follows_the_renewal_of_most_stores(store_ids, expected):
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(SetBudgets(store_ids, renewal_ms=3 * DAY_S * 1000))
    coordinator.exchange(seal_increment("a", 1, cost=600))
    coordinator.advance_time(DAY_S)
    budget = summarize_stores(coordinator).budget
    assert (budget.exhaustion_s, budget.renewal_s) == pytest.approx(expected, abs=1)


@pytest.mark.parametrize("cause", ["holdout", "never-connected", "disconnected"])
def test_forecast_leaves_out_a_store_that_cannot_spend(cause):
    coordinator = InMemoryCoordinator()
    if cause != "never-connected":
        record_contact(coordinator, "c")
    if cause == "holdout":
        coordinator.apply_change(SetHoldout(("c",)))
    for store_id in "ab":
        coordinator.exchange(seal_increment(store_id, 1, cost=1000))
    coordinator.advance_time(8 * DAY_S if cause == "disconnected" else 2 * DAY_S)
    for store_id in "ab":
        record_contact(coordinator, store_id)
    assert summarize_stores(coordinator).budget.exhaustion_s == coordinator.time_s
    assert summarize_stores(coordinator).budget.left_fraction == 0


def test_spent_pilot_is_below_the_threshold_of_the_budget_alert():
    coordinator = InMemoryCoordinator()
    for store_id in "ab":
        coordinator.exchange(seal_increment(store_id, 1, cost=1000))
        record_contact(coordinator, store_id)
    assert summarize_stores(coordinator).budget.left_fraction < 0.25


def test_budget_lasts_while_no_store_can_spend():
    coordinator = InMemoryCoordinator()
    coordinator.exchange(seal_increment("a", 1, cost=100))
    coordinator.advance_time(3_600)
    record_contact(coordinator, "a")
    coordinator.apply_change(SetHoldout(("a",)))
    assert summarize_stores(coordinator).budget.exhaustion_s is None


def test_store_with_customer_keys_spends_its_number_of_increments():
    coordinator = InMemoryCoordinator(budget=10**9)
    coordinator.apply_change(SetBudgets(("a", "b", "c"), max_increment_count=10))
    for store_id in "abc":
        coordinator.exchange(seal_increment(store_id, 1, cost=10**9, is_keyed=True), has_keyless=False)
    coordinator.advance_time(DAY_S)
    budget = summarize_stores(coordinator).budget
    assert (budget.left_fraction, budget.exhaustion_s) == pytest.approx((0.9, START_S + 10 * DAY_S))


def test_each_condition_lists_the_stores_that_it_counts():
    async def list_store_ids(condition):
        batches = iterate_store_records(coordinator.state, StoresQuery(condition=condition))
        return [record.store_id async for batch in batches for record in batch]

    coordinator = InMemoryCoordinator()
    coordinator.exchange(seal_increment("b", 1, cost=1_000))
    record_contact(coordinator, "a")
    coordinator.advance_time(1)
    record_contact(coordinator, "c")
    coordinator.advance_time(DAY_S - 1)
    coordinator.apply_change(SetHoldout(("c",)))
    coordinator.apply_change(RotateStoreTokens({"a": bytes(32)}))
    record_contact(coordinator, "b")
    expected = {"silent": "a", "outdated": "ac", "out-of-budget": "b", "previous-token": "a", "holdout": "c"}
    expected |= {"unconfirmed": "", "missing-increments": "", "budget-differs": ""}
    assert {condition: "".join(asyncio.run(list_store_ids(condition))) for condition in expected} == expected
    expected["recall-pending"] = expected["outdated"]
    assert summarize_stores(coordinator).counts_by_condition == {name: len(ids) for name, ids in expected.items()}


def list_records(coordinator):
    async def collect_records():
        return [record async for batch in iterate_store_records(coordinator.state, StoresQuery()) for record in batch]

    return asyncio.run(collect_records())


def test_store_is_silent_a_day_after_its_enrolment_and_then_not_active():
    coordinator = InMemoryCoordinator()
    record_contact(coordinator, "a")
    coordinator.exchange(seal_increment("b", 1, cost=1_000))
    assert summarize_stores(coordinator).counts_by_condition["silent"] == 0
    coordinator.advance_time(DAY_S)
    record_contact(coordinator, "b")
    coordinator.apply_change(UpsertStores((Enrolment("new", "city", bytes(32), 1_000),)))
    records = list_records(coordinator)
    assert [record.store_id for record in records if record.is_silent] == ["a", "c"]
    states = [describe_store(record, coordinator.time_s)["state"] for record in records]
    assert states == ["silent", "out of budget (its privacy budget is spent)", "never connected", "never connected"]


def test_exhausted_store_shows_the_limit_that_it_has_reached():
    coordinator = InMemoryCoordinator()
    coordinator.exchange(seal_increment("a", 1, cost=10))
    coordinator.apply_change(SetBudgets(("a",), max_increment_count=1))
    coordinator.exchange(seal_increment("b", 1, cost=1_000))
    coordinator.apply(
        Tick("replica", 1, coordinator.time_s * 1000, tuple("abc"), new_exhaustion_flags=dict.fromkeys("abc", True))
    )
    assert [describe_store(record, coordinator.time_s)["state"] for record in list_records(coordinator)] == [
        "out of budget (it has sent 1 of its 1 increments)",
        "out of budget (its privacy budget is spent)",
        "out of budget (the store reports that its own limit is reached)",
    ]


@pytest.mark.parametrize("condition", get_args(Condition))
def test_page_and_export_select_the_same_stores_after_a_block_of_uploads(condition):
    async def list_exported_ids():
        batches = iterate_store_records(state, StoresQuery(condition=condition))
        return [record.store_id async for batch in batches for record in batch]

    coordinator = InMemoryCoordinator()
    record_contact(coordinator, "a")
    state, indexes = coordinator.state, np.array([1])
    rows = state.accounts.read_rows(indexes, state.segments)
    rows["period_cost"] = rows["period_limit"]
    state.accounts.write_rows(indexes, rows)
    store_ids = asyncio.run(select_store_ids(state, condition))
    assert store_ids == asyncio.run(list_exported_ids())
    assert store_ids == {"out-of-budget": ["b"], "outdated": ["b", "c"], "recall-pending": ["b", "c"]}.get(
        condition, []
    )


def test_store_stays_current_after_a_change_that_only_another_segment_receives():
    coordinator = InMemoryCoordinator()
    state = coordinator.state
    coordinator.apply_change(UpsertOffers((Offer("tea", segments=("rural",)),)))
    tags = {store_id: state.get_store_catalogue(account).tag for store_id, account in state.accounts.items()}
    coordinator.apply(Tick("replica", 1, state.time_ms, tuple(tags), state.catalogue_revision, new_catalogue_tags=tags))
    coordinator.apply_change(UpdateOffers(("tea",), is_paused=True))
    assert [record.has_current_catalogue for record in list_records(coordinator)] == [True, True, False]


def test_wiped_store_with_customer_keys_is_out_of_budget_until_the_limit_rises(tmp_path):
    def is_out_of_budget():
        store.request_sync()
        return chain.admin.get_store("001").is_out_of_budget

    with run_chain(tmp_path / "chain") as chain:
        chain.admin.submit_change(SetBudgets(("001",), 10**9))
        client = ReplicaClient(chain.deployment)
        client.exchange(seal_increment("001", 1, {"apple": (10, 3)}, cost=10**9, is_keyed=True), has_keyless=False)
        assert not chain.admin.get_store("001").is_out_of_budget
        with chain.open_store("001", is_sealing=False) as store:
            wait_until(is_out_of_budget)
            assert store.get_status().reached_limit == "all_customers"
            assert chain.admin.get_status().stores.counts_by_condition["out-of-budget"] == 1
            chain.admin.submit_change(SetBudgets(("001",), 10**12))
            wait_until(lambda: not is_out_of_budget())


def test_store_must_confirm_its_catalogue_again_after_a_restore():
    """It may have received another one since the backup."""
    coordinator = InMemoryCoordinator()
    tags = {"a": coordinator.state.get_store_catalogue(coordinator.state.accounts["a"]).tag}
    coordinator.apply(Tick("replica", 1, coordinator.state.time_ms, ("a",), new_catalogue_tags=tags))
    assert list_records(coordinator)[0].has_current_catalogue
    coordinator.restore_backup(coordinator.create_backup())
    assert not list_records(coordinator)[0].has_current_catalogue
