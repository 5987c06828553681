"""Checkouts go on during a refresh of the learner, and none of their evidence is lost."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.client.decisions.offline_decisions import OfflineDecision
from fedbandit.learning.store import refresh_job
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.learner import StoreLearner
from fedbandit.learning.store.refresh_job import RefreshJob
from fedbandit.learning.store.saved_state import decode_state
from fedbandit.protocol.clock import HOUR_S
from fedbandit.protocol.limits import NO_MATCH_LEVEL
from tests.client.harness import Coordinator, ManualClock, Store
from tests.learning.samples import START_S, create_catalogue

NOW_S = START_S + 5 * HOUR_S


def create_due_learner(level=NO_MATCH_LEVEL):
    learner = StoreLearner(START_S)
    learner.set_offers(create_catalogue(3), None, START_S)
    for index in range(400):
        learner.advance(START_S + 10 * index)
        learner.add_checkout(str(index % 3), level)
    return learner


@settings(max_examples=15, deadline=None, derandomize=True)
@given(
    first_level=st.sampled_from([1, NO_MATCH_LEVEL]),
    updates=st.lists(
        st.tuples(
            st.sampled_from(["add_checkout", "add_decision", "remove_decision", "add_redemption"]),
            st.sampled_from("012x"),
            st.sampled_from([START_S, NOW_S - 1, NOW_S]),
            st.sampled_from([0, 1, NO_MATCH_LEVEL]),
        ),
        min_size=5,
    ),
)
def test_updates_during_a_refresh_have_the_effect_of_updates_after_it(first_level, updates):
    states = []
    for is_concurrent in (False, True):
        learner = create_due_learner(first_level)
        job = learner.start_refresh(NOW_S)
        job.run()
        if not is_concurrent:
            learner.finish_refresh(job)
        for name, offer_id, decision_s, level in updates:
            arguments = {"remove_decision": [decision_s], "add_redemption": [decision_s, 3]}.get(name, [])
            getattr(learner, name)(offer_id, *arguments, level)
        learner.finish_refresh(job)
        state = decode_state(learner.dump())
        cells = None if state.lifts is None else state.lifts.cells.tolist()
        states.append((state.evidence.tolist(), state.schedule.tolist(), cells, learner.ranking.sort_offers()))
    assert states[0] == states[1]


def test_refresh_that_started_before_a_recall_does_not_restore_the_offer():
    learner, catalogue = create_due_learner(), create_catalogue(3)
    job = learner.start_refresh(NOW_S)
    job.run()
    learner.set_offers(replace(catalogue, offers=catalogue.offers[:1]), None, NOW_S)
    learner.advance(NOW_S)
    learner.finish_refresh(job)
    assert learner.ranking.sort_offers() == ["0"]


def test_failed_refresh_keeps_the_state_and_is_repeated():
    learner = create_due_learner()
    expected = decode_state(learner.dump()).evidence
    with mock.patch.object(refresh_job, "MatchedRanking", side_effect=MemoryError), pytest.raises(MemoryError):
        learner.advance(NOW_S)
    assert np.array_equal(decode_state(learner.dump()).evidence, expected)
    assert learner.start_refresh(NOW_S) is not None


def test_caller_that_never_blocks_waits_for_the_refresh():
    learner, has_started, count = create_due_learner(), threading.Event(), refresh_job.MAX_CONCURRENT_CHECKOUT_COUNT
    job, refresh_state = learner.start_refresh(NOW_S), RefreshJob._refresh_state

    def refresh_slowly(job):
        has_started.set()
        time.sleep(0.1)
        refresh_state(job)

    with (
        mock.patch.object(RefreshJob, "_refresh_state", refresh_slowly),
        mock.patch.object(refresh_job, "MAX_WAIT_S", 60.0),
        ThreadPoolExecutor(1) as background,
    ):
        background.submit(job.run)
        has_started.wait()
        for _ in range(count):
            learner.add_checkout("0")
        assert job.ranking is not None


@pytest.mark.parametrize("cause", ["checkouts", "view"])
def test_client_serves_checkouts_during_a_refresh(tmp_path, cause):
    store, decisions, run_job = Store(Coordinator(ManualClock()), tmp_path), [], RefreshJob.run
    store.serve_customers(100 if cause == "checkouts" else 0, is_private=True)
    if cause == "view":
        store.coordinator.publish_demand()

    with ThreadPoolExecutor(1) as till:

        def run_with_checkouts(job):
            decisions.extend(till.submit(store.serve_customers, 3, is_private=True).result(timeout=10))
            run_job(job)

        with mock.patch.object(RefreshJob, "run", run_with_checkouts):
            store.run_for(2 if cause == "checkouts" else 120)
    assert decisions and all(decision.offer_id for decision in decisions)
    evidence = decode_state(store.client._decider._learner.dump()).evidence
    expected_count = len(decisions) + 100 * (cause == "checkouts")
    assert evidence[layout.get_cohort_rows(layout.REDEEMED)].sum() == expected_count


@pytest.mark.parametrize("kind", ["outcome", "offline decision", "withdrawal"])
def test_burst_of_reports_waits_for_the_refresh_and_blocks_no_checkout(store, kind):
    """Through the GIL it would stretch the step beyond its padding, by a time that depends on outcomes."""
    client, refresh_state, bursts = store.client, RefreshJob._refresh_state, []
    decision_id = store.serve_customers(100, is_private=True)[0].decision_id
    send_report = {
        "outcome": lambda: client.record_outcome(decision_id, True),
        "offline decision": lambda: client.import_decision(OfflineDecision("t0123456789abcdef", 0, "apple")),
        "withdrawal": lambda: client.withdraw_checkout(f"c{0:024x}-1"),
    }[kind]

    def refresh_during_burst(job):
        burst = terminals.submit(lambda: [send_report() for _ in range(2 * refresh_job.MAX_CONCURRENT_CHECKOUT_COUNT)])
        bursts.append(wait([burst], timeout=0.3))
        assert terminals.submit(client.select_offer).result(timeout=10).offer_id
        refresh_state(job)

    with (
        mock.patch.object(RefreshJob, "_refresh_state", refresh_during_burst),
        mock.patch.object(refresh_job, "MAX_WAIT_S", 60.0),
        ThreadPoolExecutor(2) as terminals,
    ):
        store.run_for(2)
    assert bursts and not any(each.done for each in bursts)
