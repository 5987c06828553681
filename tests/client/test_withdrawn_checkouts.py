"""Checkouts that a terminal withdraws, because it got no reply in time."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit.client.decisions.last_checkouts import MAX_STREAM_COUNT, LastCheckouts
from fedbandit.client.results import Decision
from fedbandit.client.storage.records import Records, Table
from fedbandit.learning.store import state as layout
from fedbandit.protocol.errors import InputError
from tests.client.harness import Coordinator, FixedPlanner, ManualClock, Store


class ResumingPlanner(FixedPlanner):
    can_discard = False


def format_checkout_id(stream_index, number=1):
    return f"c{stream_index:024x}-{number}"


def sum_exposure(store):
    learner = store.client._decider._learner
    learner.dump()
    return learner._evidence[layout.get_cohort_rows(layout.EXPOSURE)].sum()


@settings(max_examples=25, deadline=None, derandomize=True)
@given(fates=st.lists(st.sampled_from(["served", "late", "late after crash", "lost"]), min_size=4, max_size=4))
def test_increment_counts_only_served_decisions(tmp_path_factory, fates):
    store = Store(Coordinator(ManualClock()), tmp_path_factory.mktemp("state"), create_planner=ResumingPlanner)
    stream_index, withdrawn_ids = 0, []
    for index, fate in enumerate(fates):
        if fate == "lost":  # The stream's previous checkout was served, and must stay.
            store.client.withdraw_checkout(format_checkout_id(stream_index, 99))
            stream_index += 1
        checkout_id = format_checkout_id(stream_index, index)
        decision = store.client.select_offer(customer_key=str(index), checkout_id=checkout_id)
        if fate == "late after crash":
            store.run_for(1)
            store.restart_after_crash()
        if fate.startswith("late"):
            store.client.withdraw_checkout(checkout_id)
            stream_index += 1
            withdrawn_ids.append(decision.decision_id)
        else:
            store.client.record_outcome(decision.decision_id, True)
    store.run_for(1)
    store.restart_after_crash()
    store.skip_time(601)
    served_count = len(fates) - len(withdrawn_ids)
    assert [list(each.unpack_values()) for each in store.link.list_increments()] == [[(served_count, served_count)]]
    assert all(store.client.record_outcome(each, True) == "unknown" for each in withdrawn_ids)
    store.client.close()


def test_withdrawn_or_repeated_checkout_is_refused(store):
    store.client.withdraw_checkout(format_checkout_id(0))
    store.client.select_offer(checkout_id=format_checkout_id(1))
    for checkout_id in (format_checkout_id(0), format_checkout_id(1), "invalid"):
        with pytest.raises(InputError, match=checkout_id):
            store.client.select_offer(checkout_id=checkout_id)
    assert store.status.decision_count == 1


@pytest.mark.parametrize("delay_s", [1, 4_000], ids=["open bucket", "closed bucket"])
@pytest.mark.parametrize("has_crash", [False, True])
def test_learner_and_log_forget_a_withdrawn_receipt(coordinator, tmp_path, delay_s, has_crash):
    store = Store(coordinator, tmp_path / "state", decision_log_path=tmp_path / "log")
    store.client.select_offers(3, is_private=True)
    decisions = store.client.select_offers(2, is_private=True, checkout_id=format_checkout_id(0))
    store.skip_time(delay_s)
    assert sum_exposure(store) == pytest.approx(5, abs=0.05)
    for _ in range(2):
        store.client.withdraw_checkout(format_checkout_id(0))
    store.run_for(1)
    if has_crash:
        store.restart_after_crash()
    assert sum_exposure(store) == pytest.approx(3, abs=0.05)
    store.client.close()
    events = map(json.loads, (tmp_path / "log").read_text().splitlines())
    withdrawn_ids = [each["decision_id"] for each in events if each["event"] == "withdrawal"]
    assert withdrawn_ids == [each.decision_id for each in decisions]


def test_only_the_least_recently_used_stream_is_evicted():
    checkouts, saved = LastCheckouts(Records()), Records()
    for index in (*range(MAX_STREAM_COUNT), 0, MAX_STREAM_COUNT):
        checkouts.add_checkout(format_checkout_id(index), [Decision(str(index), "apple", None, None)])
    checkouts.save_state(saved)
    assert len(saved.tables[Table.SECTIONS]) == MAX_STREAM_COUNT
    restored = LastCheckouts(saved)
    assert [restored.withdraw_checkout(format_checkout_id(index))[0] for index in range(3)] == [["0"], [], ["2"]]
