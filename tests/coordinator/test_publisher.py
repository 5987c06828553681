"""When a leader runs its estimator, and what it does while that fails."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from fedbandit.coordinator.estimates import publisher
from fedbandit.coordinator.state.commands import Tick
from fedbandit.coordinator.state.logged_time import LoggedTime
from fedbandit.replication.log import LogUnavailableError
from tests.coordinator.harness import InMemoryCoordinator


class Leader:
    """Stands in for a group commit and its log."""

    is_leading = True

    def __init__(self):
        self.coordinator = InMemoryCoordinator()
        self.replicated = SimpleNamespace(machine=self.coordinator.machine)
        self.log, self.start_count, self.transfers = self, 0, []

    async def wait_for_leadership(self):
        self.start_count += 1

    async def transfer_leadership(self):
        self.transfers.append((self.start_count, self.coordinator.state.estimator_error))
        raise LogUnavailableError("there is no other replica")

    async def commit(self, command):
        self.coordinator.apply(command)


def fail_estimator(monkeypatch):
    def run_child(_function_name, _settings, channel):
        async def close_channel(_job, _rows):
            channel.closed.set()

        channel.send_with_attachment = close_channel
        return contextlib.nullcontext()

    monkeypatch.setattr(publisher, "run_child", run_child)
    monkeypatch.setattr(publisher, "RESTART_DELAY_S", 0)


@pytest.mark.parametrize(("interval_s", "expected_start_counts"), [(600, [2]), (0, [2, 3, 4])])
def test_second_failure_moves_the_leadership_once_per_interval(monkeypatch, interval_s, expected_start_counts):
    async def run_publisher():
        task = asyncio.create_task(publisher.publish_estimates(leader, False))
        while leader.start_count < 5 and not task.done():
            await asyncio.sleep(0)

    leader = Leader()
    fail_estimator(monkeypatch)
    monkeypatch.setattr(publisher, "TRANSFER_INTERVAL_S", interval_s)
    asyncio.run(run_publisher())
    assert leader.transfers == [(count, "the estimator process exited") for count in expected_start_counts]


def test_first_estimate_waits_until_the_replicas_have_corrected_the_time_of_init():
    coordinator = InMemoryCoordinator()
    state = coordinator.state
    state.logged_time = LoggedTime(state.time_ms, is_provisional=True)
    for name in ("replica-1", "replica-2"):
        assert not publisher.is_estimation_due(state)
        coordinator.apply(Tick(name, 3, state.time_ms - 86_400_000))
    assert publisher.is_estimation_due(state)


def test_estimator_that_hangs_moves_the_leadership_at_its_first_timeout(monkeypatch):
    def run_child(_function_name, _settings, channel):
        channel.send_with_attachment = lambda _job, _rows: asyncio.Event().wait()
        return contextlib.nullcontext()

    async def run_publisher():
        task = asyncio.create_task(publisher.publish_estimates(leader, False))
        while leader.start_count < 2 and not task.done():
            await asyncio.sleep(0)

    leader = Leader()
    for name, value in {"run_child": run_child, "RESTART_DELAY_S": 0, "JOB_TIMEOUT_S": 0}.items():
        monkeypatch.setattr(publisher, name, value)
    asyncio.run(run_publisher())
    assert leader.transfers == [(1, "the estimator timed out")]
