"""Which stores count as having confirmed their offers, in whatever order the replicas log that."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.admin.store_reports import count_revoked_stores, select_store_ids
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.serving.clock_reporter import ClockReporter
from fedbandit.coordinator.state.commands import ContactUpdate
from fedbandit.coordinator.state.contacts import ContactRecorder
from fedbandit.coordinator.state.coordinator_state import RETAINED_REVISION_COUNT
from fedbandit.coordinator.state.store_changes import list_changed_store_ids
from fedbandit.protocol.catalogue import Offer
from fedbandit.replication.log import LogUnavailableError
from fedbandit.server.http import hash_token
from tests.client.harness import ManualClock
from tests.coordinator.harness import InMemoryCoordinator
from tests.coordinator.test_clock_reporter import FakeGroupCommit
from tests.coordinator.test_limited_offers import build_profiles

PAUSE, RESUMPTION = (changes.UpdateOffers(("tea",), is_paused=each) for each in (True, False))


def record_request(coordinator, recorder, store_id, is_current=True):
    state = coordinator.state
    tag = state.get_store_catalogue(state.accounts[store_id]).tag if is_current else b""
    recorder.add_contact(state, state.accounts[store_id].index, ContactUpdate(True, tag))
    return recorder


def log_request(coordinator, store_id, is_current=True):
    coordinator.advance_time(1)
    coordinator.apply(record_request(coordinator, ContactRecorder(), store_id, is_current).take_report())


def list_stores(coordinator, condition):
    return asyncio.run(select_store_ids(coordinator.state, condition))


@pytest.mark.parametrize("seed", range(60))
def test_last_request_since_the_last_change_counts_in_any_order_of_the_reports(seed):
    source, coordinator = random.Random(seed), InMemoryCoordinator()
    recorders, reports, is_confirmed = [ContactRecorder() for _ in range(3)], [], False
    for index in range(source.randrange(1, 15)):
        if source.random() < 0.3:
            tea = Offer("tea", value=1.0 + index % 2, is_paused=source.random() < 0.5)
            change = source.choice([changes.UpsertOffers((tea,)), build_profiles("a", tags=(str(index),))])
            is_confirmed &= not coordinator.apply_change(change).updated_count
        else:
            was_confirmed, is_confirmed = is_confirmed, source.random() < 0.7
            if was_confirmed and not is_confirmed:  # A store loses its catalogue only with its state.
                coordinator.advance_time(1)
            record_request(coordinator, source.choice(recorders), "a", is_confirmed)
        if source.random() < 0.4 and (report := source.choice(recorders).take_report()):
            reports.append(report)
            coordinator.apply(source.choice(reports))
    reports += filter(None, (each.take_report() for each in recorders))
    coordinator.apply(*source.sample(reports, len(reports)))
    assert ("a" not in list_stores(coordinator, "outdated")) == is_confirmed


def test_confirmation_counts_after_a_restore_has_restarted_the_ticks():
    coordinator = InMemoryCoordinator()
    for _ in range(5):
        log_request(coordinator, "a", is_current=False)
    coordinator.restore_backup(coordinator.create_backup())
    log_request(coordinator, "a")
    assert list_stores(coordinator, "outdated") == ["b", "c"]


@pytest.mark.parametrize(
    ("change", "expected_ids"),
    [
        (RESUMPTION, ["b"]),
        (changes.UpsertOffers((Offer("soap"), Offer("coffee", value=2.0))), ["b"]),
        (changes.UpsertOffers((Offer("coffee", end_s=2e9),)), ["a", "b", "c"]),
        (changes.UpsertOffers((Offer("coffee", store_ids=("a",)),)), ["a", "b", "c"]),
        (changes.RetireOffers(("cocoa",)), ["b", "c"]),
        (changes.SetCampaign(0, 2e9, limits_offers=True), ["a", "b", "c"]),
        (build_profiles("a", tags=("deli",)), ["a", "b"]),
    ],
)
def test_only_another_withdrawal_restarts_the_count_of_a_recall(change, expected_ids):
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(changes.UpsertOffers((Offer("cocoa", segments=("rural",)),)))
    log_request(coordinator, "b")
    coordinator.apply_change(PAUSE)
    log_request(coordinator, "a")
    log_request(coordinator, "c")
    coordinator.apply_change(change)
    coordinator.apply_change(changes.UpsertOffers((Offer("milk"),)))
    log_request(coordinator, "a", is_current=False)
    assert list_stores(coordinator, "outdated") == ["a", "b", "c"]
    assert list_stores(coordinator, "recall-pending") == expected_ids


def test_store_that_has_lost_its_catalogue_has_not_confirmed_the_recall():
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(PAUSE)
    log_request(coordinator, "a")
    log_request(coordinator, "a", is_current=False)
    assert "a" in list_stores(coordinator, "recall-pending")


def test_revoked_store_counts_apart_if_it_has_had_a_view():
    coordinator = InMemoryCoordinator()
    log_request(coordinator, "a")
    for store_id in "ab":
        coordinator.apply_change(changes.SetStoreToken(store_id, None))
    assert count_revoked_stores(coordinator.state) == 1


def test_many_first_uses_of_tokens_in_one_tick_end_only_those_holds():
    coordinator, store_ids = InMemoryCoordinator(), [str(index) for index in range(RETAINED_REVISION_COUNT + 1)]
    coordinator.apply_change(changes.UpsertStores(tuple(changes.Enrolment(x, "city", bytes(32), 9) for x in store_ids)))
    tokens = {each: hash_token(each) for each in store_ids}
    coordinator.apply_change(changes.RotateStoreTokens(tokens))
    revision = coordinator.state.settings_revision
    coordinator.apply(replace(coordinator.create_tick("replica", 1, coordinator.time_s), first_used_tokens=tokens))
    assert sorted(list_changed_store_ids(coordinator.state, revision)) == sorted(store_ids)


def test_failed_tick_is_repeated_with_its_contacts_and_tokens():
    coordinator, group_commit, commands = InMemoryCoordinator(), FakeGroupCommit(1, 1e12), []

    async def commit(command):
        commands.append(command)
        if len(commands) == 4:
            group_commit.has_committed.set()
        await asyncio.sleep(0)
        raise LogUnavailableError("no quorum")

    async def run_reporter():
        reporter = ClockReporter(group_commit, ManualClock(), "replica", 3)
        record_request(coordinator, reporter.contacts, "a")
        reporter.first_used_tokens["a"] = b"hash"
        task = asyncio.create_task(reporter.run())
        await group_commit.has_committed.wait()
        task.cancel()

    group_commit.commit = commit
    asyncio.run(run_reporter())
    assert commands[2].first_used_tokens == {"a": b"hash"} and commands[3] is commands[1]
