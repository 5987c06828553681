"""The real client under distributed privacy."""

import shutil

import numpy as np
import pytest

from fedbandit.client.sync.failover import MAX_BACKOFF_S
from fedbandit.privacy.budget import compute_noise_variance
from fedbandit.protocol.messages import UPLOAD_PATH
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.simulation.cohort_audit import unmask_increment
from tests.aggregator.harness import PRIVATE_KEY, PUBLIC_KEY, InMemoryAggregator, close_batch, request_batch
from tests.client.harness import INCREMENT_COST, Coordinator, ManualClock, SnapshotClient, Store, create_config
from tests.expected_failures import guard_setup

CONFIG = create_config(privacy=PrivacyConfig(epsilon=1.0, aggregator_key=PUBLIC_KEY))


def test_store_adds_its_share_masks_and_waits_for_its_cohort(tmp_path):
    costs, coordinator = [], Coordinator(ManualClock())
    store = Store(coordinator, tmp_path, config=CONFIG, sampler=lambda values, cost: costs.append(cost) or values)
    backup = coordinator.create_backup()
    store.upload_increment()
    store.restart_after_crash()
    store.run_for(1_000)
    full_variances = [compute_noise_variance(cost) for cost in (1000, INCREMENT_COST - 1000)]
    assert [100 * compute_noise_variance(cost) for cost in costs] == pytest.approx(full_variances, rel=1e-3)
    assert (store.status.pending_sequence, store.status.last_error) == (1, None)
    assert store.status.lifetime_cost == INCREMENT_COST
    assert store.status.view_age_s < 61
    times_s = [exchange.time_s for exchange in store.link.exchanges if exchange.path == UPLOAD_PATH]
    assert max(np.diff([*times_s, store.clock.true_s])) <= MAX_BACKOFF_S + 1
    assert len(times_s) <= 1_000 / MAX_BACKOFF_S + 6
    (increment,) = store.link.list_increments()
    assert list(increment.unpack_values()) != [(4, 4)]
    assert list(unmask_increment(increment, PRIVATE_KEY).unpack_values()) == [(4, 4)]

    batch = close_batch(coordinator.machine.state, coordinator.apply_command)
    coordinator.apply_command(request_batch(batch, InMemoryAggregator()))
    store.run_for(601)
    assert (store.status.pending_sequence, store.status.acknowledged_sequence) == (None, 1)

    coordinator.restore_backup(backup)
    store.run_for(130)
    for _ in range(10):
        store.run_for(7)
        assert "being sent again" in (store.status.last_error or "")


def test_requests_do_not_depend_on_outcomes(tmp_path):
    traces = []
    for redeemed in (True, False):
        store = Store(Coordinator(ManualClock()), tmp_path / str(redeemed), config=CONFIG)
        store.serve_customers(4, redeemed=redeemed)
        store.run_for(700)
        traces.append([(exchange.time_s, exchange.path, len(exchange.body)) for exchange in store.link.exchanges])
    assert traces[0] == traces[1]
    assert UPLOAD_PATH in {path for _, path, _ in traces[0]}


@pytest.mark.parametrize(
    "config",
    [
        pytest.param(create_config(), id="unmasked"),
        pytest.param(
            CONFIG,
            id="masked",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the aggregator identifies an increment by its sequence"
            ),
        ),
    ],
)
def test_increment_without_a_reply_is_merged_after_a_snapshot_reuses_its_sequence(tmp_path, config):
    def merge_increments(store):
        for _ in range(4):
            store.skip_time(601)
            if coordinator.machine.state.aggregation.pending:
                batch = close_batch(coordinator.machine.state, coordinator.apply_command)
                coordinator.apply_command(request_batch(batch, aggregator))

    with guard_setup():
        coordinator, aggregator = Coordinator(ManualClock()), InMemoryAggregator()
        original = Store(coordinator, tmp_path / "original", config=config, client_class=SnapshotClient)
        backup, directory = coordinator.create_backup(), shutil.copytree(original.directory, tmp_path / "snapshot")
        original.link.lost_reply_paths.add(UPLOAD_PATH)
        original.upload_increment()
        assert original.link.list_sent_bytes() and original.status.pending_sequence == 1
        coordinator.restore_backup(backup)
        snapshot = Store(coordinator, directory, config=config, client_class=SnapshotClient, seed=1)
        snapshot.upload_increment()
        merge_increments(snapshot)
        assert snapshot.status.acknowledged_sequence == 1
        original.link.lost_reply_paths.clear()
        merge_increments(original)
    assert coordinator.machine.state.merged_count == 2
