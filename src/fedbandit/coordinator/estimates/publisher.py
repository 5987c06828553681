"""On the leader, runs the estimator in a child process and logs its results.

Invariant: nothing waits for the estimator. While it fails or hangs, views keep the last estimates, and the log says so.
"""

import asyncio
import contextlib
import logging
import math
import time

from fedbandit.coordinator.estimates.burst_detector import BurstDetector
from fedbandit.coordinator.estimates.estimation_job import EstimationResult, JobBuilder
from fedbandit.coordinator.state.commands import ReportEstimatorFailure
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.codec import encode_message
from fedbandit.replication.group_commit import MAX_TAKEOVER_S, GroupCommit
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.pacing import pace_steps
from fedbandit.server.channel import Channel
from fedbandit.server.children import run_child

logger = logging.getLogger(__name__)

ESTIMATOR_NAME = "fedbandit.coordinator.estimates.estimator_process:run_estimator"
PUBLICATION_MESSAGE = "published a model"
ACTIVE_INTERVAL_MS = 1_000
BACKLOG_INTERVAL_MS = 5_000
IDLE_INTERVAL_MS = 60_000
IDLE_INTERVAL_PER_DISTANCE = 0.1
POLL_INTERVAL_S = 0.05
MAX_DUTY_CYCLE = 0.5
MAX_JOB_DELAY_S = 10.0
MAX_LOGGED_BYTES_PER_S = 1_000_000
SLOW_JOB_S = 120.0
JOB_TIMEOUT_S = 600.0
RESTART_DELAY_S = 5.0
FIRST_JOB_DELAY_S_PER_STORE = 25e-6
"""The first job reads every store and row. The requests that have waited for the election go before it."""
TRANSFER_INTERVAL_S = 600.0
"""A replica whose estimator fails gives up the leadership at most this often, because the others' may fail too."""


def is_estimator_needed(state: CoordinatorState) -> bool:
    return bool(state.accounts and (state.catalogue.offers or any(period.runs for period in state.results.periods)))


def is_estimation_due(state: CoordinatorState, *, is_burst: bool = False) -> bool:
    basis = state.estimation_basis
    if state.logged_time.is_provisional or not is_estimator_needed(state):
        return False
    if state.change_count != basis.change_count or state.estimator_error or state.results.until_ms is None:
        return True
    elapsed_ms = state.time_ms - basis.time_ms
    if elapsed_ms < ACTIVE_INTERVAL_MS or is_burst:
        return False
    return state.merged_count != basis.merged_count or elapsed_ms >= _get_idle_interval_ms(state)


def _get_idle_interval_ms(state: CoordinatorState) -> float:
    """Demand changes quickly around an offer's start, also without new evidence. Its result is due at its end."""
    catalogue = state.catalogue
    times_s = {max(offer.start_s, catalogue.campaign_start_s) for offer in catalogue.offers}
    times_s |= {offer.end_s or 0.0 for offer in catalogue.offers} | {catalogue.campaign_end_s or 0.0}
    distance_ms = min(abs(state.time_ms - 1000 * time_s) for time_s in times_s)
    max_interval_ms = BACKLOG_INTERVAL_MS if state.results.has_backlog else IDLE_INTERVAL_MS
    return min(max_interval_ms, IDLE_INTERVAL_PER_DISTANCE * distance_ms)


async def publish_estimates(
    group_commit: GroupCommit[CoordinatorMachine], has_aggregator: bool, time_scale: float = 1.0
) -> None:
    failed_basis, next_transfer_s = None, -math.inf
    while True:
        await group_commit.wait_for_leadership()
        results: asyncio.Queue[EstimationResult] = asyncio.Queue()
        channel = Channel(EstimationResult, results.put_nowait)
        try:
            async with run_child(ESTIMATOR_NAME, None, channel):
                jobs = asyncio.create_task(
                    _run_jobs(group_commit, JobBuilder(has_aggregator), channel, results, time_scale)
                )
                await _wait_for_jobs(jobs, channel)
        except OSError as error:
            logger.error("the estimator failed, and restarts in %s s: %r", RESTART_DELAY_S, error)
            basis = group_commit.replicated.machine.state.estimation_basis
            if basis == failed_basis or isinstance(error, TimeoutError):  # A restart has not helped, or takes as long.
                await _report_failure(group_commit, str(error) or "the estimator timed out")
                if time.monotonic() >= next_transfer_s:
                    next_transfer_s = time.monotonic() + TRANSFER_INTERVAL_S
                    with contextlib.suppress(LogUnavailableError):
                        await group_commit.log.transfer_leadership()
            failed_basis = basis
            await asyncio.sleep(RESTART_DELAY_S)


async def _report_failure(group_commit: GroupCommit[CoordinatorMachine], message: str) -> None:
    if group_commit.is_leading and message != group_commit.replicated.machine.state.estimator_error:
        with contextlib.suppress(LogUnavailableError):
            await group_commit.commit(ReportEstimatorFailure(message))


def _log_publication(result: EstimationResult, duration_s: float) -> None:
    if result.command.segments is not None:
        basis, times_s = result.command.basis, {"duration_s": duration_s, "cpu_time_s": result.cpu_time_s}
        fields = {"logged_time_s": basis.time_ms / 1000, "merged_count": basis.merged_count}
        logger.info(PUBLICATION_MESSAGE, extra={"fields": fields | {key: round(s, 3) for key, s in times_s.items()}})


async def _wait_for_jobs(jobs: asyncio.Task[None], channel: Channel) -> None:
    """Raise if `channel` closes first. A `TaskGroup` would drop a cancellation that coincides with that error."""
    closing = asyncio.create_task(channel.closed.wait())
    try:
        await asyncio.wait((jobs, closing), return_when=asyncio.FIRST_COMPLETED)
        if not jobs.done():
            raise ChildProcessError("the estimator process exited")
        jobs.result()
    finally:
        jobs.cancel()
        closing.cancel()


async def _run_jobs(
    group_commit: GroupCommit[CoordinatorMachine],
    builder: JobBuilder,
    channel: Channel,
    results: asyncio.Queue[EstimationResult],
    time_scale: float,
) -> None:
    """Return when this replica stops leading, the epoch changes or the operator corrects the time."""

    def get_generation() -> tuple[int, int]:
        return machine.state.version.epoch, machine.state.logged_time.correction_number

    machine = group_commit.replicated.machine
    generation, detector = get_generation(), BurstDetector()
    await asyncio.sleep(min(MAX_TAKEOVER_S, FIRST_JOB_DELAY_S_PER_STORE * len(machine.state.accounts)))
    while group_commit.is_leading and get_generation() == generation:
        is_burst = detector.detect_burst(time_scale * time.monotonic(), machine.state.merged_count)
        if not is_estimation_due(machine.state, is_burst=is_burst):
            await asyncio.sleep(POLL_INTERVAL_S)
            continue
        async for _ in pace_steps(builder.prepare_job(machine.state)):
            pass
        if get_generation() != generation:
            return
        start_s, job = time.monotonic(), builder.build_job(machine.state)
        async with asyncio.timeout(JOB_TIMEOUT_S):
            await channel.send_with_attachment(job.replace_rows(b""), job.evidence.new_rows)
        del job
        try:
            async with asyncio.timeout(SLOW_JOB_S):
                result = await results.get()
        except TimeoutError:
            await _report_failure(group_commit, f"a run of the estimator takes more than {SLOW_JOB_S:.0f} s")
            async with asyncio.timeout(JOB_TIMEOUT_S - SLOW_JOB_S):
                result = await results.get()
        if get_generation() == generation:
            with contextlib.suppress(LogUnavailableError):
                await group_commit.commit(result.command)
                _log_publication(result, time.monotonic() - start_s)
        logged_bytes = len(encode_message(result.command))
        delay_s = max(result.cpu_time_s * (1 / MAX_DUTY_CYCLE - 1), logged_bytes / MAX_LOGGED_BYTES_PER_S)
        await asyncio.sleep(min(delay_s, MAX_JOB_DELAY_S))
