"""The running time of work that reads outcomes or draws noise does not show in what leaves the store."""

import time

import numpy as np
import pytest

from fedbandit import StoreClient
from fedbandit.client.database import Database
from fedbandit.client.engine import KEEP_ALIVE_REAL_S, STEP_PADDING_REAL_S
from fedbandit.learning.store_planner import StorePlanner
from tests.client.harness import START_S, Coordinator, FakeLink, ManualClock, Store


def run_store(directory, slow_part, running_time_s, download_interval_s=30.0):
    """Release one increment, while each call of `slow_part` takes `running_time_s`. Return the link."""
    clock = ManualClock()

    def run_part(name):
        clock.advance_time(running_time_s if name == slow_part else 0.0)

    class SlowPlanner(StorePlanner):
        def set_model(self, model, catalogue):
            run_part("learner")  # The learner is refreshed immediately before this call.
            super().set_model(model, catalogue)

    class SlowDatabase(Database):
        def commit_records(self, records, *, is_durable):
            run_part("commit")
            super().commit_records(records, is_durable=is_durable)

    class SlowClient(StoreClient):
        database_class = SlowDatabase

    def add_noise_slowly(values, cost):
        run_part("sampler")
        return list(values)

    coordinator = Coordinator(clock)
    coordinator.publish_demand(download_interval_s=download_interval_s)
    store = Store(
        coordinator,
        directory,
        create_planner=lambda: SlowPlanner(np.random.default_rng(0)),
        client_class=SlowClient,
        sampler=add_noise_slowly,
    )
    for second in range(1, 90):
        store.run_for(START_S + second + 0.25 - clock.true_s)
        store.serve_customers(40)
    assert store.status.acknowledged_sequence == 1
    return store.link


@pytest.mark.parametrize("download_interval_s", [5.0, 30.0])
@pytest.mark.parametrize("slow_part", ["learner", "commit", "sampler"])
def test_requests_and_disconnections_do_not_depend_on_running_time(tmp_path, slow_part, download_interval_s):
    fast, slow = (
        run_store(tmp_path / str(running_time_s), slow_part, running_time_s, download_interval_s)
        for running_time_s in (0.001, 0.006)
    )
    fast_times_s, slow_times_s = ([exchange.time_s for exchange in link.exchanges] for link in (fast, slow))
    assert fast_times_s == pytest.approx(slow_times_s, abs=1e-3)
    assert fast.close_times_s or download_interval_s < KEEP_ALIVE_REAL_S
    assert fast.close_times_s == pytest.approx(slow.close_times_s, abs=1e-3)
    assert fast.list_increments() == slow.list_increments()


def test_snapshot_between_two_socket_operations_is_padded(store):
    wait_times_s = []

    class WaitingLink(FakeLink):
        def post(self, replica_url, path, body, timeout_s, on_wait):
            store.clock.advance_time(1)
            start_s = time.monotonic()
            on_wait()
            wait_times_s.append(time.monotonic() - start_s)
            return super().post(replica_url, path, body, timeout_s, on_wait)

    store.client.close()
    with store.create_client(transport=WaitingLink(store.coordinator)) as client:
        client.run_step()
    assert wait_times_s[0] >= STEP_PADDING_REAL_S


def test_increment_does_not_hold_the_exact_time_of_a_checkout(tmp_path):
    """A checkout waits for the lock while the learner is refreshed."""
    spans_s = []
    for wait_s in (0.001, 0.006):
        store = Store(Coordinator(ManualClock()), tmp_path / str(wait_s))
        store.clock.advance_time(3 + wait_s)
        store.release_increment()
        (increment,) = store.link.list_increments()
        spans_s.append((increment.evidence_start_s, increment.evidence_end_s))
    assert spans_s[0] == spans_s[1]
