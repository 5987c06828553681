"""Followers drive the batches while the leader cannot reach the aggregator."""

import asyncio
import math

import pytest

from fedbandit.coordinator.aggregation import driver
from tests.aggregator.harness import InMemoryDriver, close_batch
from tests.aggregator.test_cohorts import upload_masked
from tests.aggregator.test_restores import create_parties, merge_increments
from tests.waiting import TIMEOUT_S

MIN_POLL_COUNT = 20


class Follower(InMemoryDriver):
    is_leading, is_available = False, True


async def run_followers(coordinator, aggregator, is_done):
    tasks = [asyncio.create_task(Follower(coordinator, aggregator).run()) for _ in range(2)]
    for _ in range(MIN_POLL_COUNT):
        await asyncio.sleep(0.005)
    async with asyncio.timeout(TIMEOUT_S):
        while not is_done():
            await asyncio.sleep(0.005)
    assert not any(task.done() for task in tasks)


@pytest.mark.parametrize("is_overdue", [True, False])
@pytest.mark.parametrize("is_replay", [True, False])
def test_followers_merge_a_batch_once_and_only_if_it_is_overdue(monkeypatch, is_overdue, is_replay):
    monkeypatch.setattr(driver, "LEADERSHIP_POLL_INTERVAL_S", 0)
    monkeypatch.setattr(driver, "TAKEOVER_DELAY_S", 0 if is_overdue else math.inf)
    coordinator, aggregator = create_parties()
    merge_increments(coordinator, aggregator, [1])
    if is_replay:
        backup = coordinator.create_backup()
        merge_increments(coordinator, aggregator, [2])
        coordinator.restore_backup(backup)
    else:
        upload_masked(coordinator, "a", 2)
        coordinator.advance_time()
        close_batch(coordinator.state, coordinator.apply)

    def count_rows():
        return sum(segment.row_count for segment in coordinator.state.segments.values())

    expected_count = count_rows() * (1 + is_overdue)
    asyncio.run(run_followers(coordinator, aggregator, lambda: count_rows() >= expected_count))
    assert count_rows() == expected_count > 0
