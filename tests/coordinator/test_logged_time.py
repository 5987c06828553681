import math

from hypothesis import given
from hypothesis import strategies as st

from fedbandit.coordinator.serving.clock_reporter import choose_report_s
from fedbandit.coordinator.state.commands import Tick
from fedbandit.coordinator.state.logged_time import REPORT_LIFETIME_TICKS, LoggedTime, to_milliseconds


@given(st.sampled_from([3, 5]), st.lists(st.tuples(st.integers(0, 4), st.integers(0, 10**14))))
def test_minority_of_wrong_clocks_cannot_advance_or_reverse_time(replica_count, reports):
    logged = LoggedTime(0)
    for true_ms, (index, wrong_ms) in enumerate(reports):
        index %= replica_count
        previous_ms = logged.time_ms
        logged = logged.apply_tick(Tick(str(index), replica_count, wrong_ms if index < replica_count // 2 else true_ms))
        assert previous_ms <= logged.time_ms <= true_ms


def test_bare_majority_advances_time():
    assert LoggedTime(0).apply_tick(Tick("a", 3, 70)).apply_tick(Tick("b", 3, 50)).time_ms == 50


def test_wrong_report_of_a_stopped_replica_expires():
    logged = LoggedTime(0).apply_tick(Tick("a", 3, 10**12))
    for time_ms in range(REPORT_LIFETIME_TICKS):
        logged = logged.apply_tick(Tick("bc"[time_ms % 2], 3, time_ms))
    assert logged.apply_tick(Tick("b", 3, 10**12)).time_ms < REPORT_LIFETIME_TICKS


def test_clock_behind_logged_time_still_reports_progress():
    assert choose_report_s(clock_s=5, logged_s=100, tick_interval_s=1, ceiling_s=math.inf) == 100.5


@given(st.lists(st.sampled_from([0, 0.03, -0.1, -0.9, -2, -7200]), min_size=3, max_size=3), st.randoms())
def test_two_fast_clocks_and_the_steps_of_slow_ones_never_lead_real_time(slow_offsets_s, generator):
    offsets_s, now_s = [7200, 7200, *slow_offsets_s], 10_000.0
    logged, observations = LoggedTime(to_milliseconds(now_s)), [(now_s, now_s)] * 5
    for _ in range(100):
        now_s += generator.random()
        index = generator.randrange(5)
        logged_s, observed_at_s = observations[index]
        report_s = choose_report_s(
            clock_s=now_s + offsets_s[index],
            logged_s=logged_s,
            tick_interval_s=now_s - observed_at_s,
            ceiling_s=math.inf,
            is_lagging=generator.random() < 0.5,
        )
        logged = logged.apply_tick(Tick(str(index), 5, to_milliseconds(report_s)))
        observations[index] = logged.time_ms / 1000, now_s
        assert logged.time_ms / 1000 <= now_s + 0.1


def test_forward_jump_is_limited_by_the_ceiling():
    assert choose_report_s(clock_s=1e9, logged_s=100, tick_interval_s=1, ceiling_s=101.1) == 101.1
