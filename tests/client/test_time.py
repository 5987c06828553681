"""View age and offer dates under clock skew, clock jumps, restarts and reboots."""

import copy
import inspect
import runpy
import sys
import time

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit import OutcomeResult, StoreClient
from fedbandit.client.decisions.offline_decisions import OfflineDecision
from fedbandit.client.storage.database import Database
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.client.timeline import LOGGED_TIME_LAG_REAL_S, Timeline
from fedbandit.coordinator.operator_changes.changes import SetTime, UpsertOffers
from fedbandit.coordinator.state.commands import Tick
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S, Clock
from tests.client.harness import START_S, SYNC_DURATION_S, Coordinator, ManualClock, Store, create_config, fail_writes

WALL_ERRORS_S = [0, 900 * DAY_S, -900 * DAY_S]


@pytest.mark.parametrize("wall_error_s", WALL_ERRORS_S)
def test_view_age_across_a_clock_jump_and_a_crash(store, wall_error_s):
    store.link.is_down = True
    store.skip_time(998)
    store.crash_client()
    store.clock.wall_error_s = wall_error_s
    store.clock.advance_time(500)
    store.start_client()
    assert store.client.select_offer().view_age_s == pytest.approx(1500 + 2 * SYNC_DURATION_S, abs=0.1)
    store.link.is_down = False
    store.client.request_sync()
    store.run_for(SYNC_DURATION_S)
    assert store.status.view_age_s == pytest.approx(SYNC_DURATION_S, abs=0.1)


def test_view_age_across_a_reboot_ignores_an_earlier_clock_jump(store):
    store.link.is_down = True
    store.clock.wall_error_s = 900 * DAY_S
    store.skip_time(998)
    store.crash_client()
    store.clock.advance_time(500)
    store.clock.monotonic_s = 0.0
    store.start_client()
    assert store.status.view_age_s == pytest.approx(1500 + 2 * SYNC_DURATION_S, abs=0.1)


@pytest.mark.parametrize("wall_error_s", WALL_ERRORS_S)
def test_offer_dates_hold_offline_with_a_wrong_clock(coordinator, tmp_path, wall_error_s):
    coordinator.apply_change(UpsertOffers((Offer("dates", start_s=START_S + 100, end_s=START_S + 200),)))
    coordinator.clock.wall_error_s = wall_error_s
    store = Store(coordinator, tmp_path)
    store.link.is_down = True
    store.clock.wall_error_s = -wall_error_s
    served = []
    for duration_s in (99, 2, 98, 2):
        store.clock.advance_time(duration_s)
        served.append(store.client.select_offer(["dates"]).offer_id)
    assert served == [None, "dates", "dates", None]


@pytest.mark.parametrize("wall_error_s", WALL_ERRORS_S)
def test_restarted_store_keeps_uploading_after_a_clock_jump(store, wall_error_s):
    store.upload_increment()
    store.client.close()
    store.clock.monotonic_s, store.clock.wall_error_s = 0.0, wall_error_s
    store.start_client()
    store.upload_increment()
    assert store.status.acknowledged_sequence == 2


@pytest.mark.skipif(sys.platform != "linux", reason="CLOCK_BOOTTIME is specific to Linux")
def test_monotonic_time_includes_a_suspend(monkeypatch):
    read_clock, start_s = time.clock_gettime, Clock().get_monotonic_s()
    monkeypatch.setattr(time, "clock_gettime", lambda clock: read_clock(clock) + DAY_S * (clock == time.CLOCK_BOOTTIME))
    clock_type = runpy.run_path(inspect.getfile(Clock))["Clock"]  # The module binds `clock_gettime` on import.
    assert clock_type().get_monotonic_s() >= start_s + DAY_S


@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize("wall_error_s", [-START_S, -40 * DAY_S, 40 * DAY_S, START_S])
def test_boot_with_a_wrong_clock_closes_no_window(coordinator, tmp_path, wall_error_s, is_offline):
    coordinator.apply_change(UpsertOffers((Offer("dates", end_s=START_S + DAY_S, outcome_window_s=7 * DAY_S),)))
    store = Store(coordinator, tmp_path)
    decision_id = store.client.select_offer(["dates"]).decision_id
    store.link.is_down = is_offline
    for error_s in (wall_error_s, 0.0):
        store.reboot_machine(HOUR_S, error_s)
        store.run_for(120)
    assert store.client.record_outcome(decision_id, True) is OutcomeResult.RECORDED
    assert store.status.late_redemption_count == 0
    assert store.client.get_ranking() and store.client.select_offer(["dates"]).offer_id == "dates"
    if is_offline:
        assert store.status.view_age_s == pytest.approx(2 * (HOUR_S + 120), abs=1)


@pytest.mark.parametrize("boot_error_s", [0.0, -START_S, -10 * DAY_S], ids=["right", "1970", "time of the shutdown"])
def test_long_downtime_counts_once_the_wall_clock_shows_it(coordinator, tmp_path, boot_error_s):
    coordinator.apply_change(UpsertOffers((Offer("dates", end_s=START_S + 9 * DAY_S),)))
    store = Store(coordinator, tmp_path)
    store.link.is_down = True
    store.reboot_machine(10 * DAY_S, boot_error_s)
    store.clock.wall_error_s = 0.0
    store.run_for(1)
    decision = store.client.select_offer(["dates"])
    assert (decision.offer_id, decision.view_age_s) == (None, pytest.approx(10 * DAY_S, abs=2))
    store.link.is_down = False
    store.client.request_sync()
    store.run_for(SYNC_DURATION_S)
    assert store.status.view_age_s < 1


def test_time_is_saved_with_the_learner(coordinator, tmp_path):
    """After a reboot, time that resumed before the learner's save would close some outcome windows twice."""
    saved_sections = []

    class RecordingDatabase(Database):
        def commit_records(self, records, *, is_durable):
            saved_sections.append(set(records.tables[Table.SECTIONS]))
            super().commit_records(records, is_durable=is_durable)

    class RecordingClient(StoreClient):
        database_class = RecordingDatabase

    config = create_config(min_download_interval_s=600)
    Store(coordinator, tmp_path, config=config, client_class=RecordingClient).run_for(200)
    assert [Section.TIME in each for each in saved_sections if Section.LEARNER in each] == [True] * 4


@pytest.mark.parametrize("wall_error_s", [0, -55, 55, -DAY_S])
@pytest.mark.parametrize("reply_delay_s", [0, 100, HOUR_S])
def test_neither_a_late_reply_nor_a_wrong_clock_moves_an_end_date(coordinator, tmp_path, wall_error_s, reply_delay_s):
    def delay_reply(path, status, body):
        store.clock.advance_time(reply_delay_s)
        store.link.is_down = True
        return status, body

    coordinator.apply_change(UpsertOffers((Offer("dates", end_s=START_S + DAY_S),)))
    coordinator.clock.wall_error_s = wall_error_s
    store = Store(coordinator, tmp_path)
    store.link.rewrite_reply = delay_reply
    store.run_for(61)
    (ends_in_s,) = (each.ends_in_s for each in store.client.get_ranking() if each.offer_id == "dates")
    assert ends_in_s == pytest.approx(START_S + DAY_S - store.clock.true_s, abs=0.1)


@pytest.mark.parametrize("outage_s", [2 * HOUR_S, 2 * DAY_S])
def test_logged_time_that_has_missed_an_outage_revives_no_ended_offer(coordinator, tmp_path, outage_s):
    coordinator.apply_change(UpsertOffers((Offer("dates", end_s=START_S + outage_s - 60),)))
    store = Store(coordinator, tmp_path)
    coordinator.clock = copy.copy(store.clock)
    store.skip_time(outage_s)
    store.client.request_sync()
    store.run_for(600)
    decision = store.client.select_offer(["dates"])
    assert decision.view_age_s < HOUR_S
    assert decision.offer_id is None


class ReplicatedCoordinator(Coordinator):
    """Each request follows a few ticks of every running replica."""

    def __init__(self, clock, replica_count):
        super().__init__(clock)
        self.replica_count, self.clock_errors_s = replica_count, [0.0] * replica_count

    def apply_command(self, command):
        if not isinstance(command, Tick):
            return super().apply_command(command)
        for index, error_s in list(enumerate(self.clock_errors_s)) * 10:
            super().apply_command(Tick(str(index), self.replica_count, command.time_ms + round(1000 * error_s)))


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize(("is_rebooted", "lag_s"), [(True, DAY_S), (True, 600), (False, 600)])
def test_store_sides_with_the_right_clock_of_a_bare_majority(tmp_path, replica_count, is_rebooted, lag_s):
    coordinator = ReplicatedCoordinator(ManualClock(), replica_count)
    coordinator.apply_change(UpsertOffers((Offer("dates", end_s=START_S + 2 * DAY_S - 60),)))
    store = Store(coordinator, tmp_path)
    coordinator.clock_errors_s = [-lag_s] + [0.0] * (replica_count // 2)
    store.reboot_machine(2 * DAY_S, wall_error_s=20) if is_rebooted else store.skip_time(2 * DAY_S)
    store.client.request_sync()
    store.run_for(120)
    decision = store.client.select_offer(["dates"])
    assert decision.view_age_s < HOUR_S and coordinator.machine.state.time_ms / 1000 < START_S + 2 * DAY_S - 60
    assert decision.offer_id is None


def test_store_that_adopted_a_slow_clock_follows_the_operator_but_no_disputed_clock():
    timeline = Timeline(ManualClock(), Records())
    for disputed_lag_s in (0, DAY_S):
        timeline.set_coordinator_time(START_S - DAY_S, *[timeline.get_elapsed_s()] * 2, disputed_lag_s)
    assert timeline.get_campaign_s() == pytest.approx(START_S - DAY_S, abs=LOGGED_TIME_LAG_REAL_S)
    timeline.set_coordinator_time(START_S, *[timeline.get_elapsed_s()] * 2, correction_number=1)
    assert timeline.get_campaign_s() == pytest.approx(START_S, abs=LOGGED_TIME_LAG_REAL_S)


@pytest.mark.parametrize("wall_error_s", [0, DAY_S])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_store_adopts_a_step_back_and_keeps_uploading(coordinator, store, wall_error_s, is_restarted):
    coordinator.apply_change(UpsertOffers((Offer("dates", end_s=START_S + 2 * HOUR_S),)))
    coordinator.clock_error_s, store.clock.wall_error_s = DAY_S, wall_error_s
    store.run_for(120)
    store.upload_increment()
    assert store.client.select_offer(["dates"]).offer_id is None
    coordinator.clock_error_s = 0
    coordinator.apply_change(SetTime(store.clock.true_s))
    if is_restarted:
        store.restart_after_crash()
    store.run_for(120)
    assert store.client.select_offer(["dates"], is_private=True).offer_id == "dates"
    assert 0 <= store.status.view_age_s < 120
    store.upload_increment()
    assert (store.status.acknowledged_sequence, coordinator.account.merged_count) == (2, 2)


def test_correction_overrules_a_stores_clocks_only_once():
    timeline, saved = Timeline(clock := ManualClock(), Records()), Records()
    for time_s, number in [(START_S, 0), (START_S - DAY_S, 1)]:
        timeline.set_coordinator_time(time_s, *[timeline.get_elapsed_s()] * 2, correction_number=number)
    timeline.save_state(saved)
    timeline = Timeline(clock, saved)
    timeline.set_coordinator_time(START_S - 2 * DAY_S, *[timeline.get_elapsed_s()] * 2, correction_number=1)
    assert timeline.get_campaign_s() == pytest.approx(START_S - DAY_S, abs=LOGGED_TIME_LAG_REAL_S)


def test_store_sides_with_the_only_replica_that_reports_its_clock(tmp_path):
    coordinator = ReplicatedCoordinator(ManualClock(), 3)
    coordinator.apply_change(UpsertOffers((Offer("dates", end_s=START_S + HOUR_S),)))
    coordinator.clock_errors_s = [0.0]
    coordinator.clock.advance_time(2 * HOUR_S)
    decision = Store(coordinator, tmp_path).client.select_offer(["dates"])
    assert decision.view_version is not None and coordinator.machine.state.time_ms == 1000 * START_S
    assert decision.offer_id is None


@pytest.mark.parametrize(
    ("clock_errors_s", "wall_error_s"),
    [([0, DAY_S], 0), ([0, DAY_S], 0.9 * DAY_S), ([0, DAY_S], 2 * DAY_S), ([0, 0, DAY_S], DAY_S)],
)
def test_fast_clock_of_a_replica_ends_no_offer_without_a_majority(tmp_path, clock_errors_s, wall_error_s):
    coordinator = ReplicatedCoordinator(ManualClock(), 3)
    coordinator.apply_change(UpsertOffers((Offer("dates", end_s=START_S + 2 * HOUR_S),)))
    store = Store(coordinator, tmp_path)
    coordinator.clock_errors_s = clock_errors_s
    store.reboot_machine(HOUR_S, wall_error_s)
    store.run_for(120)
    assert store.client.select_offer(["dates"]).offer_id == "dates"


@given(st.floats(-1e-3, 1e-3), st.lists(st.floats(1, 30 * DAY_S), min_size=1))
def test_views_correct_the_drift_of_both_of_the_stores_clocks(drift_rate, intervals_s):
    timeline, logged_s = Timeline(clock := ManualClock(), Records()), START_S
    for interval_s in (0, *intervals_s):
        clock.advance_time(interval_s * (1 + drift_rate))
        timeline.set_coordinator_time(logged_s := logged_s + interval_s, *[timeline.get_elapsed_s()] * 2)
        assert timeline.get_campaign_s() == pytest.approx(logged_s, abs=LOGGED_TIME_LAG_REAL_S + 0.1)


@pytest.mark.parametrize("lag_s", [4.9, 5.05, 5.5, 7.0])
def test_lagging_view_sets_a_right_clock_back_only_to_its_bound(lag_s):
    timeline = Timeline(clock := ManualClock(), Records())
    for each_s in (0.0, lag_s):
        clock.advance_time(60)
        timeline.set_coordinator_time(clock.true_s - each_s, *[timeline.get_elapsed_s()] * 2)
    assert clock.true_s - timeline.get_campaign_s() <= max(0, lag_s - LOGGED_TIME_LAG_REAL_S) + 1e-3


def test_unsaved_view_does_not_reset_the_age(store):
    store.link.is_down = True
    store.reboot_machine(5 * DAY_S)
    store.link.is_down = False
    with fail_writes():
        store.run_for(5)
    assert store.client.select_offer().view_age_s == pytest.approx(5 * DAY_S + 5, abs=1)
    store.run_for(1)
    assert store.client.select_offer().view_age_s < 7


def test_boots_with_a_fast_clock_delete_no_decision(store):
    decision_id = store.client.select_offer().decision_id
    for wall_error_s in [70 * HOUR_S, 0.0] * 14:
        store.reboot_machine(1, wall_error_s)
    assert store.client.record_outcome(decision_id, True) is OutcomeResult.RECORDED


@pytest.mark.parametrize(("day_count", "expected"), [(124, "recorded"), (126, "unknown")])
def test_longer_window_extends_the_retention_of_earlier_decisions(store, coordinator, day_count, expected):
    decision_id = store.client.select_offer().decision_id
    coordinator.apply_change(UpsertOffers((Offer("apple", outcome_window_s=90 * DAY_S),)))
    store.run_for(61)
    store.skip_time(day_count * DAY_S)
    assert store.client.record_outcome(decision_id, True) == expected


def test_many_offline_prefixes_evict_no_decision(store):
    decision_id = store.client.select_offer().decision_id
    for index in range(20_000):
        store.client.import_decision(OfflineDecision(f"t{index:016x}", 0, "apple"))
    store.skip_time(HOUR_S)
    assert store.client.record_outcome(decision_id, True) is OutcomeResult.RECORDED


@pytest.mark.parametrize("fields", [{"is_paused": True}, {"end_s": START_S - 1}, {"start_s": START_S + DAY_S}])
def test_age_limit_of_an_inactive_offer_adds_no_download(coordinator, tmp_path, fields):
    coordinator.apply_change(UpsertOffers((Offer("dates", max_view_age_s=60.0, **fields),)))
    store = Store(coordinator, tmp_path)
    store.run_for(590)
    assert len(store.link.exchanges) == 10


@settings(derandomize=True, deadline=None, max_examples=40)
@given(wall_error_s=st.integers(-30 * 86_400, 900 * 86_400), downtime_s=st.integers(10, 40 * 86_400))
def test_downtime_counts_with_a_constant_clock_error(tmp_path_factory, wall_error_s, downtime_s):
    coordinator = Coordinator(ManualClock())
    coordinator.apply_change(UpsertOffers((Offer("dates", end_s=START_S + downtime_s - 2),)))
    coordinator.clock.wall_error_s = wall_error_s
    store = Store(coordinator, tmp_path_factory.mktemp("state"))
    store.link.is_down = True
    store.reboot_machine(downtime_s, wall_error_s)
    with store.client as client:
        decision = client.select_offer(["dates"])
    assert (decision.offer_id, decision.view_age_s) == (None, pytest.approx(downtime_s, abs=1))


def test_clock_that_was_set_during_a_reboot_adds_no_downtime(coordinator, tmp_path):
    coordinator.clock.wall_error_s = -900 * DAY_S
    store = Store(coordinator, tmp_path)
    store.link.is_down = True
    store.reboot_machine(HOUR_S)
    assert store.status.view_age_s == pytest.approx(HOUR_S, abs=1)


@pytest.mark.parametrize("fields", [{"is_paused": True}, {"end_s": START_S - 1}, {"start_s": START_S + DAY_S}])
def test_age_limit_of_an_inactive_offer_is_no_error(coordinator, tmp_path, fields):
    coordinator.apply_change(UpsertOffers((Offer("dates", max_view_age_s=60.0, **fields),)))
    store = Store(coordinator, tmp_path, config=create_config(min_download_interval_s=600))
    store.run_for(100)
    assert store.status.view_age_s > 60 and store.status.last_error is None
