"""The leader's estimator process: the only part of a replica that computes in floating point."""

import os
import socket
import time
from contextlib import suppress

from fedbandit.coordinator.commands import PublishEstimates, SegmentEstimates
from fedbandit.coordinator.estimation_job import EstimationJob, EstimationResult
from fedbandit.coordinator.evidence import EVIDENCE_COLUMNS
from fedbandit.coordinator.evidence_copy import EvidenceCopy
from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.evidence import EVIDENCE_DTYPE, ChainDescription, ShiftHistory, create_evidence_table
from fedbandit.learning.fit_result import Fit
from fedbandit.learning.model import decode_model
from fedbandit.protocol.errors import ProtocolError
from fedbandit.server.channel import Channel

NICENESS = 10


class JobRunner:
    def __init__(self) -> None:
        self._evidence = EvidenceCopy()
        self._segment_names: list[str] = []
        self._fit: Fit | None = None

    def run_job(self, job: EstimationJob) -> EstimationResult:
        start_s = time.process_time()
        rows = self._evidence.apply_update(job.evidence)
        columns = {name: rows[name] for name in EVIDENCE_COLUMNS if name in (EVIDENCE_DTYPE.names or ())}
        if (names := [segment.name for segment in job.segments]) != self._segment_names:
            self._segment_names, self._fit = names, None
        chain = ChainDescription(
            now_s=job.basis.time_ms / 1000,
            catalogue=job.catalogue,
            segment_store_counts=[segment.store_count for segment in job.segments],
            is_aggregated=job.is_aggregated,
            budget_limit=job.budget.median_limit,
            budget_left_fraction=job.budget.mean_left_fraction,
            budget_end_s=job.budget.period_end_s,
            budget_start_s=job.budget.period_start_s,
            shift_history=_read_shift_history([segment.estimates for segment in job.segments]),
        )
        estimate = estimate_models(create_evidence_table(time_s=rows["time_ms"] / 1000, **columns), chain, self._fit)
        self._fit = estimate.fit
        segments = map(SegmentEstimates, names, estimate.models, estimate.cohort_rules)
        command = PublishEstimates(job.previous_revision, job.basis, tuple(segments))
        return EstimationResult(command, time.process_time() - start_s)


def _read_shift_history(published: list[bytes]) -> ShiftHistory:
    """Skip a model that is empty, invalid or of another format version: only a completed job can replace it."""
    for model in published:
        with suppress(ProtocolError):
            return decode_model(model).shift_history
    return ()


async def run_estimator(connection: socket.socket, settings: None) -> None:
    """Answer each job with its command. An exception closes the channel, and the core starts a new process."""
    os.nice(NICENESS)
    runner = JobRunner()
    channel: Channel = Channel(EstimationJob, lambda job: channel.send(runner.run_job(job)))
    await channel.connect(connection)
    await channel.closed.wait()
