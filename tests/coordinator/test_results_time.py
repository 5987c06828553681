"""The recorded results under outages, wrong clocks and their corrections. These tests run the real estimator."""

import itertools

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.coordinator.operator_changes.changes import ChangePosition, SetTime, UpdateOffers, UpsertOffers
from fedbandit.coordinator.restore.change_record import ChangeRecord
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.restoration import RestoreSources, restore_state
from fedbandit.coordinator.results.inputs import get_current_results
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.catalogue import Offer
from tests.coordinator.harness import InMemoryCoordinator
from tests.coordinator.settings_reports import report_copy
from tests.coordinator.test_results import DAY_S, RATES, STORE_COUNT, Chain, get_day_start_s
from tests.coordinator.test_time_correction import correct_time


def skip_days(chain, day_count):
    chain.advance_time(day_count * DAY_S)
    chain.run_estimator()


def select_day(day):
    return {"start_s": get_day_start_s(day), "end_s": get_day_start_s(day + 1)}


def restore_chain(chain, backup, **sources):
    restore_state(state := decode_state(backup), RestoreSources(**sources), chain.time_s)
    chain.machine = CoordinatorMachine(state)
    chain.advance_time(0)


def list_days(chain):
    return [(each.start_s, each.end_s) for each in chain.get_gains(daily=True)]


@pytest.mark.parametrize("is_corrected", [False, True])
def test_late_uploads_count_after_a_long_outage_or_a_wrong_clock(is_corrected):
    chain = Chain(1)
    skip_days(chain, 2)
    skip_days(chain, 365)
    skip_days(chain, 13)
    if is_corrected:
        correct_time(chain, -365 * DAY_S)
    chain.add_rows(0, RATES)
    chain.run_estimator()
    assert chain.get_estimates(campaign=1)["tea"].rate == pytest.approx(0.3, rel=0.1)
    chain.wait_days(47 if is_corrected else 1)
    assert chain.get_gains()[0].is_final


def test_day_under_a_wrong_clock_lists_the_offers_that_were_served():
    chain = Chain(99, [Offer("tea", end_s=get_day_start_s(7)), Offer("jam", start_s=get_day_start_s(7))])
    chain.run_day()
    expected = chain.get_recorded(**select_day(0))
    skip_days(chain, 10)
    skip_days(chain, 1)
    correct_time(chain, -10 * DAY_S)
    chain.run_day()
    assert chain.get_recorded(**select_day(0)) == expected
    assert [chain.get_estimates(**select_day(day)).keys() & {"tea", "jam"} for day in (1, 2)] == [{"jam"}, {"tea"}]
    assert list_days(chain) == [tuple(select_day(day).values()) for day in range(3)]


def test_evidence_from_under_a_wrong_clock_counts_after_the_correction():
    chain = Chain(99)
    skip_days(chain, 10)
    chain.run_day()
    correct_time(chain, -10 * DAY_S)
    chain.run_estimator()
    assert chain.get_estimates()["tea"].rate == pytest.approx(0.3, rel=0.1)


def test_step_back_keeps_the_rate_of_an_ended_offer_whose_rows_were_evicted():
    """Tea is the first offer of the period, and leaves it. A period from release 0.3.0 can span months."""
    hour_s = [get_day_start_s(0) + 3_600 * hour for hour in range(24)]
    chain = Chain(9, [Offer("tea", start_s=hour_s[20]), Offer("coffee", end_s=hour_s[14])])
    chain.add_rows(0, {"coffee": 0.2})
    chain.advance_time(22 * 3_600)
    chain.run_estimator()
    expected = chain.get_estimates(campaign=1)["coffee"].rate
    chain.evict_rows(STORE_COUNT)
    correct_time(chain, -4 * 3_600)
    chain.run_estimator()
    estimates = chain.get_estimates(campaign=1)
    assert expected and estimates["coffee"].rate == expected
    assert {key: each.end_s for key, each in estimates.items()} == {"coffee": hour_s[14], "cocoa": hour_s[18]}


@pytest.mark.parametrize("wrong_source", ["backup", "first copy", "last copy", "late copy"])
def test_restore_takes_no_day_from_before_a_correction_for_a_later_one(wrong_source):
    chain = Chain(999)
    backup = chain.create_backup()
    chain.run_day()
    skip_days(chain, 30)
    wrong_backup, wrong_copy = chain.create_backup(), capture_settings(chain.state)
    correct_time(chain, -30 * DAY_S)
    chain.apply_change(UpsertOffers((Offer("jam"),)))
    chain.run_day({"jam": 0.5})
    expected, copy = chain.get_recorded(end_s=chain.time_s), capture_settings(chain.state)
    copies = {"first copy": [wrong_copy, copy], "last copy": [copy, wrong_copy]}.get(wrong_source, [copy])
    restore_chain(chain, wrong_backup if wrong_source == "backup" else backup, settings=copies)
    if wrong_source == "late copy":
        report_copy(chain, wrong_copy)
    assert chain.get_recorded(end_s=chain.time_s) == expected
    chain.run_day()
    assert list_days(chain) == [tuple(select_day(day).values()) for day in range(3)]


def test_restore_repeats_a_change_from_before_a_correction_at_no_later_time():
    chain, records = Chain(999), []
    backup = chain.create_backup()
    chain.advance_time(30 * DAY_S)
    for change in (UpdateOffers(("tea",), value=2.0), SetTime(get_day_start_s(1))):
        chain.apply_change(change)
        position = ChangePosition(1, chain.state.change_count)
        records.append(ChangeRecord(str(position), position, chain.state.time_ms, True, change))
    chain.time_s = get_day_start_s(1)
    restore_chain(chain, backup, records=records)
    chain.run_day()
    assert list_days(chain) == [tuple(select_day(day).values()) for day in range(2)]
    assert [chain.get_estimates(**select_day(day))["tea"].value for day in range(2)] == [1, 2]


@given(st.lists(st.tuples(st.integers(0, 40 * DAY_S), st.integers(0, 40 * DAY_S)), max_size=6))
def test_periods_cover_the_served_time_once_through_any_jumps_and_corrections(steps):
    coordinator = InMemoryCoordinator()
    start_s = coordinator.time_s
    for index, (duration_s, step_s) in enumerate(steps):
        for part_s in (duration_s, duration_s // 7):
            coordinator.advance_time(part_s)
            coordinator.apply_change(UpdateOffers(("tea",), value=index + part_s + 1.0))
        correct_time(coordinator, -min(step_s, coordinator.time_s - start_s))
        spans_ms = [(each.start_ms, each.end_ms) for each in get_current_results(coordinator.state).periods]
        assert all(first[1] == second[0] for first, second in itertools.pairwise(spans_ms))
        assert sum(end_ms - start_ms for start_ms, end_ms in spans_ms) == 1000 * (coordinator.time_s - start_s)
