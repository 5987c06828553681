"""When a leader runs its estimator, and what it does while that fails."""

import asyncio
import contextlib
from types import SimpleNamespace

import numpy as np
import pytest

from fedbandit.coordinator.estimates import publisher
from fedbandit.coordinator.estimates.estimation_job import EstimationResult, JobBuilder
from fedbandit.coordinator.estimates.estimator_process import JobRunner
from fedbandit.coordinator.state.commands import PublishEstimates, Tick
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


@pytest.mark.parametrize(("has_change", "expected_counts"), [(False, [3_000]), (True, [900, 3_000])])
def test_only_an_operators_change_starts_a_run_during_a_burst(monkeypatch, has_change, expected_counts):
    async def answer_job(job, _rows):
        merged_counts.append(job.basis.merged_count)
        results.put_nowait(EstimationResult(PublishEstimates(state.estimates_revision, job.basis, None), 0.0))

    async def advance_time(duration_s):
        nonlocal now_s
        now_s += duration_s
        state.merged_count = int(np.interp(now_s, range(6), [0, 300, 900, 1_700, 2_600, 3_000]))
        leader.coordinator.apply(Tick("replica", 1, start_ms + 1000 * int(now_s)))
        if has_change and now_s >= 2 and not merged_counts:
            state.change_count += 1
        leader.is_leading = now_s < 5.5

    leader, now_s, merged_counts, results = Leader(), 0.0, [], asyncio.Queue()
    state = leader.coordinator.state
    leader.coordinator.apply(JobRunner().run_job(JobBuilder(False).build_job(state)).command)
    start_ms = state.time_ms
    monkeypatch.setattr(publisher, "time", SimpleNamespace(monotonic=lambda: now_s))
    monkeypatch.setattr(publisher, "asyncio", SimpleNamespace(sleep=advance_time, timeout=asyncio.timeout))
    channel = SimpleNamespace(send_with_attachment=answer_job)
    asyncio.run(publisher._run_jobs(leader, JobBuilder(False), channel, results, 1.0))
    assert merged_counts[: len(expected_counts)] == pytest.approx(expected_counts, rel=0.15)
