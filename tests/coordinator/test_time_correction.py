"""The operator's correction of logged time, in the state machine."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.coordinator.aggregation.closing import choose_cohorts
from fedbandit.coordinator.operator_changes.changes import ChangePosition, SetTime
from fedbandit.coordinator.restore.change_record import ChangeRecord
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.restoration import RestoreSources, restore_state
from fedbandit.coordinator.state.commands import Tick
from fedbandit.coordinator.state.evidence import view_rows
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.protocol import messages
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.refusals import RefusalCode
from tests.aggregator.test_cohorts import upload_masked
from tests.coordinator.harness import INTERVAL_S, POOLING_RULE, START_S, InMemoryCoordinator, seal_increment


def correct_time(coordinator, step_s):
    coordinator.time_s += step_s
    coordinator.apply_change(SetTime(coordinator.time_s))


def upload_increment(coordinator, sequence):
    return coordinator.exchange(seal_increment("a", sequence, cost=2, evidence_s=coordinator.time_s))


def test_step_back_keeps_ages_and_the_upload_interval():
    coordinator = InMemoryCoordinator()
    upload_increment(coordinator, 1)
    coordinator.advance_time(DAY_S + INTERVAL_S)
    upload_increment(coordinator, 2)
    coordinator.apply(Tick("replica", 1, 0, contacted_store_ids=("a",)))
    coordinator.advance_time(10)
    correct_time(coordinator, -DAY_S)
    assert (view_rows(coordinator.state.evidence)["time_ms"] / 1000).tolist() == [START_S, START_S + INTERVAL_S]
    assert coordinator.state.contacts["a"].time_ms == 1000 * (START_S + INTERVAL_S)
    refusal = upload_increment(coordinator, 3)
    assert (refusal.code, refusal.retry_after_s) == (RefusalCode.TOO_EARLY, INTERVAL_S - 10)
    coordinator.advance_time(INTERVAL_S - 10)
    assert isinstance(upload_increment(coordinator, 3), messages.UploadReply)


def test_step_back_keeps_the_deadline_of_a_waiting_cohort():
    coordinator = InMemoryCoordinator()
    coordinator.advance_time(DAY_S)
    upload_masked(coordinator, "a")
    correct_time(coordinator, -DAY_S)
    assert not choose_cohorts(coordinator.state)
    coordinator.advance_time(POOLING_RULE.deadline_s)
    assert len(choose_cohorts(coordinator.state)) == 1


def test_tick_from_before_a_correction_does_not_undo_it():
    coordinator = InMemoryCoordinator()
    coordinator.advance_time(DAY_S)
    delayed_tick = coordinator.create_tick("replica", 1, coordinator.time_s + 1)
    correct_time(coordinator, -DAY_S)
    coordinator.apply(delayed_tick)
    assert coordinator.state.time_ms == 1000 * START_S


@given(st.lists(st.tuples(st.integers(0, 3 * int(DAY_S)), st.integers(-2 * int(DAY_S), int(DAY_S))), max_size=5))
def test_no_period_moves_back_or_stalls_and_no_time_is_in_the_future(steps):
    coordinator = InMemoryCoordinator(renewal_ms=round(1000 * DAY_S))
    state, elapsed_s = coordinator.state, 0
    for sequence, (duration_s, step_s) in enumerate(steps, 1):
        coordinator.advance_time(duration_s)
        upload_increment(coordinator, sequence)
        bound, number = state.compute_sequence_bound(), state.logged_time.correction_number
        correct_time(coordinator, step_s)
        elapsed_s += duration_s + max(0, step_s)
        assert state.time_ms == 1000 * coordinator.time_s and state.logged_time.correction_number > number
        assert [state.get_period_index(each) for each in state.accounts.values()] == [elapsed_s // DAY_S] * 3
        assert state.compute_sequence_bound() >= bound
        assert view_rows(state.evidence)["time_ms"].max() <= state.time_ms
        assert state.accounts["a"].next_grant_ms <= state.time_ms + 1000 * INTERVAL_S


@pytest.mark.parametrize("source", ["settings", "record"])
def test_restore_of_a_backup_from_before_a_correction_repeats_it(source):
    coordinator = InMemoryCoordinator()
    coordinator.advance_time(DAY_S)
    backup, records = coordinator.create_backup(), []
    for step_s in (9 * DAY_S, -10 * DAY_S + 5):
        correct_time(coordinator, step_s)
        position = ChangePosition(1, coordinator.state.change_count)
        records.append(ChangeRecord(str(step_s), position, 0, True, SetTime(coordinator.time_s)))
    state, settings = decode_state(backup), capture_settings(coordinator.state)
    restore_state(
        state, RestoreSources(**{"settings": [settings]} if source == "settings" else {"records": records}), 0
    )
    assert state.time_ms == 1000 * (START_S + 5)
    assert state.logged_time.correction_number == coordinator.state.logged_time.correction_number
