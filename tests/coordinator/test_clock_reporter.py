import asyncio
import time
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.coordinator.operator_changes.changes import SetTime
from fedbandit.coordinator.operator_changes.operator_commands import apply_change
from fedbandit.coordinator.serving.clock_reporter import MAX_LAG_S, ClockReporter, is_time_confirmed
from fedbandit.coordinator.state.commands import Tick
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.coordinator.state.logged_time import LoggedTime
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S, Clock
from fedbandit.replication.lifecycle import read_log_offline
from fedbandit.server.config import load_replica_config
from tests.client.harness import START_S, Coordinator, ManualClock, Store
from tests.coordinator.live import create_test_deployment
from tests.expected_failures import guard_setup


class FakeGroupCommit:
    is_leading = False
    quorum_timeout_s = 3_600.0

    def __init__(self, voter_count, genesis_s=0.0):
        time_ms = round(1000 * genesis_s)
        self.log = SimpleNamespace(get_status=lambda: SimpleNamespace(voter_count=voter_count))
        self.state = SimpleNamespace(logged_time=LoggedTime(time_ms), time_ms=time_ms, cluster_version=6)
        self.replicated = SimpleNamespace(machine=self)
        self.has_committed = asyncio.Event()

    async def wait_for_state(self):
        pass

    def correct_time(self, clock):
        self.state.logged_time = self.state.logged_time.apply_correction(round(1000 * clock.get_time_s()))
        self.state.time_ms = self.state.logged_time.time_ms

    async def commit(self, tick):
        self.state.logged_time = self.state.logged_time.apply_tick(tick)
        self.state.time_ms = self.state.logged_time.time_ms
        self.has_committed.set()


async def check_time_after_first_tick(replica_count, *, is_clock_behind=False, voter_count=0):
    """Return `is_time_current` after the first tick, and again when logged time lags by more than `MAX_LAG_S`."""
    clock, group_commit = ManualClock(), FakeGroupCommit(voter_count, START_S - DAY_S)
    if is_clock_behind:
        group_commit.state.logged_time = LoggedTime(round(1000 * (clock.get_time_s() + 1_800)))
    reporter = ClockReporter(group_commit, clock, "a", replica_count)
    task = asyncio.create_task(reporter.run())
    await group_commit.has_committed.wait()
    task.cancel()
    was_current = reporter.is_time_current
    clock.advance_time(2 * MAX_LAG_S)
    return was_current, reporter.is_time_current


def test_time_stays_current_while_the_second_tick_is_slow():
    assert asyncio.run(check_time_after_first_tick(replica_count=1)) == (True, True)


def test_time_is_stale_until_a_majority_has_reported():
    assert asyncio.run(check_time_after_first_tick(replica_count=3)) == (False, False)


def test_clock_that_is_behind_does_not_make_time_current():
    assert asyncio.run(check_time_after_first_tick(replica_count=3, is_clock_behind=True)) == (False, False)


@given(st.sampled_from([3, 5]), st.integers(0, 10**6), st.lists(st.integers(0, 4)))
def test_confirmed_time_is_current_although_one_clock_is_behind(replica_count, slow_ms, indexes):
    logged_time, true_ms = LoggedTime(500_000), 10**6
    for index in (index % replica_count for index in indexes):
        logged_time = logged_time.apply_tick(Tick(str(index), replica_count, true_ms if index else slow_ms))
        if is_time_confirmed(logged_time, 0, replica_count, MAX_LAG_S):
            assert true_ms - logged_time.time_ms < 1000 * MAX_LAG_S
        else:
            assert len(logged_time.reports) < replica_count


async def commit_first_ticks(group_commit, clock, names, replica_count):
    for name in names:
        group_commit.has_committed.clear()
        task = asyncio.create_task(ClockReporter(group_commit, clock, name, replica_count).run())
        await group_commit.has_committed.wait()
        task.cancel()
    return group_commit.state.logged_time.time_ms / 1000


def test_two_of_three_voters_advance_time_while_the_cluster_grows_to_five():
    clock = ManualClock()
    assert asyncio.run(commit_first_ticks(FakeGroupCommit(3), clock, "ab", 5)) == pytest.approx(
        clock.get_time_s(), abs=1
    )


async def start_single_replica(group_commit, clock, **options):
    """Run until the first tick. Return any error."""
    group_commit.has_committed.clear()
    tasks = ClockReporter(group_commit, clock, "a", 1, **options).run(), group_commit.has_committed.wait()
    done, pending = await asyncio.wait(map(asyncio.create_task, tasks), return_when=asyncio.FIRST_COMPLETED)
    for task in pending:
        task.cancel()
    return "".join(str(task.exception()) for task in done if task.exception())


async def restart_single_replica(offset_s, **options):
    """Start with the right clock, with `offset_s` added, and right again. Return logged time's lead and any error."""
    clock, wrong_clock, group_commit = ManualClock(), ManualClock(), FakeGroupCommit(0, START_S)
    wrong_clock.advance_time(offset_s)
    errors = [await start_single_replica(group_commit, item, **options) for item in (clock, wrong_clock, clock)]
    return group_commit.state.time_ms / 1000 - clock.get_time_s(), "".join(errors)


@given(st.integers(8, 30_000))
def test_one_start_of_a_single_replica_with_its_clock_ahead_does_not_move_logged_time(offset_days):
    lead_s, error = asyncio.run(restart_single_replica(offset_days * DAY_S))
    assert lead_s < HOUR_S
    assert f"{offset_days}.0 days ahead of the last logged time, and max_downtime_days is 7" in error


def test_first_start_of_an_epoch_refuses_a_clock_that_is_ahead():
    clock, group_commit = ManualClock(), FakeGroupCommit(0, START_S)
    clock.advance_time(400 * DAY_S)
    assert "400.0 days ahead" in asyncio.run(start_single_replica(group_commit, clock))
    assert group_commit.state.time_ms == 1000 * START_S


async def step_single_clock(uptime_s, step_s, *, is_corrected=False):
    """Return the logged time after the clock's step, and with `is_corrected` 100 s after the operator's correction."""
    clock, group_commit = ManualClock(), FakeGroupCommit(0, START_S)
    task = asyncio.create_task(ClockReporter(group_commit, clock, "a", 1).run())
    await group_commit.has_committed.wait()
    group_commit.has_committed.clear()
    clock.advance_time(uptime_s)
    clock.true_s += step_s
    await group_commit.has_committed.wait()
    if is_corrected:
        group_commit.correct_time(clock)
        for duration_s in (0, 100):
            clock.advance_time(duration_s)
            group_commit.has_committed.clear()
            await group_commit.has_committed.wait()
    task.cancel()
    return group_commit.state.logged_time


@pytest.mark.parametrize("step_s", [2 * DAY_S, -2 * DAY_S])
def test_single_replica_follows_a_step_of_its_clock_once_the_operator_confirms_it(step_s):
    assert asyncio.run(step_single_clock(5, step_s, is_corrected=True)).time_ms / 1000 == START_S + 105 + step_s


@pytest.mark.parametrize(("uptime_s", "step_s"), [(5, 6 * DAY_S), (5, 8 * DAY_S), (HOUR_S, 2 * DAY_S)])
def test_single_replica_leaves_a_step_of_its_clock_to_the_stores(uptime_s, step_s):
    logged_time = asyncio.run(step_single_clock(uptime_s, step_s))
    logged_s = logged_time.time_ms / 1000 - START_S
    assert logged_s < 2 * uptime_s
    assert logged_s + logged_time.compute_disputed_lag_s() == pytest.approx(uptime_s + step_s, abs=1)


@pytest.mark.parametrize(
    ("init_error_s", "clock_errors_s"),
    [
        (0, [-DAY_S]),
        (10 * DAY_S, [0] * 3),
        (10 * DAY_S, [0] * 5),
        (0, [-DAY_S, 0, 0]),
        (0, [DAY_S, 0, 0]),
        (DAY_S, [DAY_S + 600, 0, 0]),
        (DAY_S, [DAY_S + 600, 0, 0, 0, 0]),
        (DAY_S, [0]),
    ],
)
def test_one_wrong_clock_at_init_or_at_the_first_start_moves_no_time(tmp_path, init_error_s, clock_errors_s):
    """Against the clock of `init`, a single replica needs the operator's correction."""

    class MachineGroupCommit(FakeGroupCommit):
        async def commit(self, tick):
            CoordinatorMachine(self.state).apply_commands(self.state.version.position + 1, [tick])
            self.has_committed.set()

    now_s, group_commit = time.time(), MachineGroupCommit(0)
    deployment = create_test_deployment(tmp_path, len(clock_errors_s), clock=Clock(1 + init_error_s / now_s))
    path = deployment.replica_config_paths[0]
    (snapshot,) = asyncio.run(read_log_offline(load_replica_config(path).replication))
    state = group_commit.state = decode_state(snapshot.state)
    (clock := ManualClock()).true_s = time.time()
    for name, clock.wall_error_s in list(zip("abcde", clock_errors_s, strict=False)) * 2:
        group_commit.has_committed = asyncio.Event()
        asyncio.run(commit_first_ticks(group_commit, clock, name, len(clock_errors_s)))
    if init_error_s and len(clock_errors_s) == 1:
        assert state.time_ms / 1000 == pytest.approx(now_s + init_error_s, abs=HOUR_S)
        apply_change(state, SetTime(time.time()))
    times_ms = state.time_ms, state.created_ms, state.accounts["store-0"].enrolment_ms
    times_s = [state.catalogue.campaign_start_s, *(time_ms / 1000 for time_ms in times_ms)]
    assert times_s == [pytest.approx(now_s, abs=HOUR_S)] * 4
    assert not state.logged_time.is_provisional


def test_provisional_time_is_not_served_after_the_grace_period(monkeypatch):
    async def run_first_tick():
        group_commit = FakeGroupCommit(0, START_S)
        group_commit.state.logged_time = LoggedTime(group_commit.state.time_ms, is_provisional=True)
        reporter = ClockReporter(group_commit, ManualClock(), "a", 3)
        task = asyncio.create_task(reporter.run())
        await group_commit.has_committed.wait()
        task.cancel()
        return reporter.is_time_current

    monkeypatch.setattr("fedbandit.coordinator.serving.clock_reporter.STALE_TIME_GRACE_S", -1)
    assert not asyncio.run(run_first_tick())


def test_single_replica_starts_after_a_downtime_that_the_operator_permits():
    lead_s, error = asyncio.run(restart_single_replica(60 * DAY_S, max_downtime_days=61))
    assert (lead_s, error) == (pytest.approx(60 * DAY_S, abs=HOUR_S), "")


def test_single_replica_takes_a_clock_error_below_max_downtime_days_for_an_outage():
    """`test_time_correction.py` corrects it."""
    assert asyncio.run(restart_single_replica(DAY_S)) == (pytest.approx(DAY_S, abs=HOUR_S), "")


def test_two_replicas_follow_the_slower_clock_until_the_operator_decides():
    logged_time = LoggedTime(0).apply_tick(Tick("right", 3, 10**7)).apply_tick(Tick("slow", 3, 1_000))
    assert (logged_time.time_ms, logged_time.compute_disputed_lag_s()) == (1_000, 9_999)
    logged_time = logged_time.apply_correction(10**7)
    logged_time = logged_time.apply_tick(Tick("slow", 3, 2_000, time_correction_number=logged_time.correction_number))
    assert logged_time.time_ms == 10**7


@pytest.mark.parametrize(("peer_lead_s", "expected_step_s"), [(0, 50), (10_000, 100)])
def test_slow_clock_advances_logged_time_at_full_speed_while_it_lags_another_clock(peer_lead_s, expected_step_s):
    async def report_twice():
        task = asyncio.create_task(ClockReporter(group_commit, clock, "slow", 3).run())
        for _ in range(2):
            group_commit.has_committed.clear()
            await group_commit.has_committed.wait()
            clock.advance_time(100)
        task.cancel()

    clock, group_commit = ManualClock(), FakeGroupCommit(3)
    logged_ms = round(1000 * (clock.get_time_s() + DAY_S))
    group_commit.state.logged_time = LoggedTime(logged_ms).apply_tick(Tick("peer", 3, logged_ms + 1000 * peer_lead_s))
    group_commit.state.time_ms = logged_ms
    asyncio.run(report_twice())
    step_s = (group_commit.state.logged_time.reports["slow"].time_ms - logged_ms) / 1000
    assert step_s == pytest.approx(expected_step_s, abs=20)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a jump of under 7 days is not compared with the stores")
def test_single_replica_that_starts_with_its_clock_a_day_ahead_ends_no_offer_early(tmp_path):
    with guard_setup():
        coordinator = Coordinator(ManualClock(), catalogue=Catalogue((Offer("apple", end_s=START_S + 12 * HOUR_S),)))
        store = Store(coordinator, tmp_path)
        assert store.client.select_offer().offer_id == "apple"
        lead_s, error = asyncio.run(restart_single_replica(DAY_S))
        coordinator.clock_error_s = 0 if error else lead_s
        store.run_for(600)
    assert store.client.select_offer().offer_id == "apple"
