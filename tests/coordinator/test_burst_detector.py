import numpy as np
import pytest

from fedbandit.coordinator.estimates.burst_detector import BurstDetector

LAUNCH_COUNTS = [0, 0, 50, 190, 460, 780, 1_150, 1_530, 1_870, 2_200]
"""By second, in a chain of 12,000 stores."""


def list_burst_times_s(counts, poll_interval_s=0.05):
    detector, times_s = BurstDetector(), np.arange(0, len(counts) - 1, poll_interval_s)
    return [s for s in times_s if detector.detect_burst(s, int(np.interp(s, range(len(counts)), counts)))]


def test_launch_is_one_burst_that_ends_when_its_increments_stop_multiplying():
    times_s = list_burst_times_s(LAUNCH_COUNTS)
    assert times_s[0] < 2.1 and 6 <= times_s[-1] < 6.3
    assert np.diff(times_s) == pytest.approx(0.05)


def test_burst_ends_within_a_second_of_its_last_increment():
    assert 1 < list_burst_times_s([0, 4_000, 4_000, 4_000])[-1] < 2


@pytest.mark.parametrize(
    ("counts", "poll_interval_s"),
    [([0, 10, 30, 60, 100, 140], 0.05), ([20_000, 24_000, 24_000], 0.05), (LAUNCH_COUNTS, 1.5)],
    ids=["few increments", "storm in a running campaign", "rare calls"],
)
def test_other_growth_is_no_burst(counts, poll_interval_s):
    assert not list_burst_times_s(counts, poll_interval_s)
