"""The steps between two snapshots, at which a busy store starts and seals a plan."""

import numpy as np
import pytest

from fedbandit.client.background.engine import PERSIST_INTERVAL_REAL_S, PLAN_STEPS_PER_SLOT
from fedbandit.learning.store.planner import StorePlanner
from fedbandit.learning.store.sharing import MIN_OBSERVED_CHECKOUT_COUNT
from fedbandit.protocol.messages import RESERVE_PATH
from tests.client.harness import OFFER_IDS, Coordinator, ManualClock, Store

RUN_LENGTH = 8
GRID_INTERVAL_S = PERSIST_INTERVAL_REAL_S / PLAN_STEPS_PER_SLOT


class SteadyStore(Store):
    """Takes a step only when the client asks for one. Each call of the planner takes `running_time_s`."""

    def __init__(self, directory, running_time_s=0.0):
        clock, ones = ManualClock(), np.ones(len(OFFER_IDS))

        class SlowPlanner(StorePlanner):
            def advance(self, status):
                clock.advance_time(running_time_s)
                return super().advance(status)

        coordinator = Coordinator(clock)
        fields = {"slot_exponent": 20, "slot_run_count": 1, "run_length": 7.4 * ones, "wait_s": 0.1 * ones}
        coordinator.publish_demand(600.0, fields)
        super().__init__(coordinator, directory, create_planner=lambda: SlowPlanner(np.random.default_rng(0)))
        self.shared_times_s, self.step_count = [], 0

    def serve_checkouts(self, times_s, end_s, *, redeemed=False):
        """The times are relative to the next whole 10 s, which is returned."""
        clock, origin_s = self.clock, 10.0 * (self.clock.true_s // 10 + 1)
        pending_s, step_s = [origin_s + float(time_s) for time_s in reversed(times_s)], clock.true_s
        while step_s < origin_s + end_s:
            while pending_s and pending_s[-1] < step_s:
                clock.advance_time(max(pending_s.pop() - clock.true_s, 0.0))
                self.serve_customers(1, redeemed=redeemed)
                if self.status.shared_decision_count > len(self.shared_times_s):
                    self.shared_times_s.append(clock.true_s - origin_s)
            clock.advance_time(max(step_s - clock.true_s, 0.0))
            delay_s = self.client.run_step()
            step_s, self.step_count = clock.true_s + delay_s + 1e-6, self.step_count + 1
        return origin_s

    def find_reservation_s(self):
        return next(exchange.time_s for exchange in self.link.exchanges if exchange.path == RESERVE_PATH)


@pytest.mark.parametrize("phase_s", np.linspace(0.01, PERSIST_INTERVAL_REAL_S, 7).round(3))
def test_busy_store_starts_and_seals_its_first_plan_without_waiting_for_a_snapshot(tmp_path, phase_s):
    store, times_s = SteadyStore(tmp_path), phase_s + 0.25 * np.arange(30)
    origin_s = store.serve_checkouts(times_s, 10)
    assert len(store.shared_times_s) == RUN_LENGTH
    assert store.shared_times_s[0] < times_s[MIN_OBSERVED_CHECKOUT_COUNT + 2] + 0.01
    assert store.find_reservation_s() - origin_s - store.shared_times_s[-1] < 0.55


def test_request_shows_no_running_time_no_outcome_and_no_exact_checkout_time(tmp_path):
    def find_reservation_s(name, phase_s=0.31, running_time_s=0.001, redeemed=False):
        store = SteadyStore(tmp_path / name, running_time_s)
        store.serve_checkouts(phase_s + 0.25 * np.arange(30), 10, redeemed=redeemed)
        return store.find_reservation_s()

    expected_s = find_reservation_s("first")
    assert find_reservation_s("slow", running_time_s=0.006) == pytest.approx(expected_s, abs=1e-4)
    assert find_reservation_s("redeemed", redeemed=True) == pytest.approx(expected_s, abs=1e-4)
    step_counts = np.array([find_reservation_s(str(index), 0.013 * index) - expected_s for index in range(20)])
    step_counts /= GRID_INTERVAL_S
    assert step_counts == pytest.approx(step_counts.round(), abs=1e-3)


@pytest.mark.parametrize(
    ("times_s", "max_extra_count"),
    [(2.0 * np.arange(12), 0), (0.2 * np.arange(4), 5), (0.2 * np.arange(12), 15)],
    ids=["slow traffic", "traffic stops before the plan", "traffic stops within the plan"],
)
def test_extra_steps_are_few(tmp_path, times_s, max_extra_count):
    idle, store = SteadyStore(tmp_path / "idle"), SteadyStore(tmp_path / "store")
    idle.serve_checkouts([], 25)
    store.serve_checkouts(times_s, 25)
    assert store.step_count - idle.step_count <= max_extra_count
