"""The rates that a store estimates from a released state."""

import random
from collections import deque

import pytest

from fedbandit.protocol.clock import HOUR_S
from tests.client.harness import Coordinator, FakeLink, ManualClock, SnapshotClient


@pytest.mark.parametrize("release_version, released_files", [("0.1.0", "etcd")], indirect=["released_files"])
def test_offer_with_a_long_window_keeps_its_rate(released_files):
    """It has 51 redemptions of 1,004 decisions."""
    with released_files.open_store("001", start_thread=False) as store:
        assert store._decider._learner.rates["cheese"] < 0.2


@pytest.mark.parametrize("release_version, released_files", [("0.1.0", "etcd")], indirect=["released_files"])
@pytest.mark.parametrize("seed", range(3))
def test_rate_stays_near_the_truth_after_redemptions_became_fewer_and_later(released_files, seed):
    clock, random_source, due = ManualClock(), random.Random(seed), deque()
    clock.true_s = released_files.expected["time_s"]
    options = {"clock": clock, "transport": FakeLink(Coordinator(clock), is_down=True), "start_thread": False}
    with SnapshotClient.open(released_files.get_store_path("001"), **options) as store:
        for hour in range(240):
            clock.advance_time(HOUR_S)
            store.run_step()
            codes = [store.select_offer().coupon_code for _ in range(20)]
            due.extend(code for code in codes if random_source.random() < 0.1)
            while len(due) > 50:  # About a day later.
                store.record_outcome(due.popleft(), True)
            assert hour < 120 or store._decider._learner.rates["apple"] < 0.3
