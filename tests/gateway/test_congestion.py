"""A gateway's congestion window, on a simulated link whose stores always have more requests."""

import random
from collections import deque

import pytest

from fedbandit.server.gateway.congestion import TARGET_DELAY_COUNT, CongestionWindow
from fedbandit.server.overload import MAX_CORE_QUEUE_LENGTH


def simulate_link(window, responses_per_interval, interval_count, core_delay_count=0):
    """Return for each interval the link's backlog in intervals, and the number of responses."""
    at_core, on_link, open_count, capacity, backlogs, counts = deque(), deque(), 0, 0.0, [], []
    for interval in range(interval_count):
        while not window.is_backlogged and open_count < window.request_count:
            at_core.append(interval + core_delay_count)
            open_count += 1
        if window.count_interval():
            on_link.append("ping")
        while at_core and at_core[0] <= interval:
            on_link.append(at_core.popleft())
        capacity, count = min(capacity, 1) + responses_per_interval, 0
        while on_link and (on_link[0] == "ping" or capacity >= 1):
            if on_link.popleft() == "ping":
                window.end_ping()
            else:
                window.record_response()
                capacity, open_count, count = capacity - 1, open_count - 1, count + 1
        backlogs.append(len(on_link) / responses_per_interval)
        counts.append(count)
    window.cancel_ping()
    return backlogs, counts


@pytest.mark.parametrize("seed", range(10))
def test_slow_link_stays_busy_with_a_short_backlog_and_the_window_recovers(seed):
    rate, window = 10 ** random.Random(seed).uniform(0, 2), CongestionWindow()
    backlogs, counts = simulate_link(window, rate, round(MAX_CORE_QUEUE_LENGTH / rate) + 600)
    assert max(backlogs[-500:]) < 3 * TARGET_DELAY_COUNT and sum(counts[-500:]) > 0.9 * 500 * rate
    simulate_link(window, 10_000, 15)
    assert window.request_count == MAX_CORE_QUEUE_LENGTH


def test_slow_core_keeps_the_whole_window():
    simulate_link(window := CongestionWindow(), 10_000, 100, core_delay_count=30)
    assert window.request_count == MAX_CORE_QUEUE_LENGTH
