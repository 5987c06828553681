"""The leader's estimator process: the only part of a replica that computes in floating point."""

import os
import socket
import time
from contextlib import suppress

import numpy as np

from fedbandit.coordinator.commands import PublishEstimates, SegmentEstimates
from fedbandit.coordinator.estimation_job import EstimationJob, EstimationResult
from fedbandit.coordinator.evidence import EVIDENCE_COLUMNS, EVIDENCE_ROW_DTYPE, add_totals, trim_evidence
from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.evidence import ChainDescription, ShiftHistory, create_evidence_table
from fedbandit.learning.fit_result import Fit
from fedbandit.learning.model import decode_model
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.view import Estimates
from fedbandit.server.channel import Channel

NICENESS = 10


class JobRunner:
    def __init__(self) -> None:
        self._evidence = bytearray()
        self._fit: Fit | None = None

    def run_job(self, job: EstimationJob) -> EstimationResult:
        start_s = time.process_time()
        self._evidence += job.new_evidence
        trim_evidence(self._evidence)
        rows = np.frombuffer(bytes(self._evidence), EVIDENCE_ROW_DTYPE)
        rows = rows[~np.isin(rows["store_index"], job.excluded_store_indexes)]
        columns = {name: rows[name] for name in EVIDENCE_COLUMNS if name != "time_ms"}
        published = [decode_message(segment.estimates, Estimates) for segment in job.segments]
        chain = ChainDescription(
            now_s=job.basis.time_ms / 1000,
            catalogue=job.catalogue,
            segment_store_counts=[segment.store_count for segment in job.segments],
            is_aggregated=job.is_aggregated,
            budget_limit=job.budget.median_limit,
            budget_left_fraction=job.budget.mean_left_fraction,
            budget_end_s=job.budget.period_end_s,
            budget_start_s=job.budget.period_start_s,
            shift_history=_read_shift_history(published),
        )
        estimate = estimate_models(create_evidence_table(time_s=rows["time_ms"] / 1000, **columns), chain, self._fit)
        self._fit = estimate.fit
        segments = []
        columns_by_segment = zip(job.segments, published, estimate.models, estimate.cohort_rules, strict=True)
        for segment, previous, model, cohort_rule in columns_by_segment:
            totals = add_totals(previous.totals, segment.recent)
            encoded = encode_message(Estimates(job.position, totals, model))
            segments.append(SegmentEstimates(segment.name, encoded, segment.recent, cohort_rule))
        command = PublishEstimates(job.previous_revision, job.basis, tuple(segments))
        return EstimationResult(command, time.process_time() - start_s)


def _read_shift_history(published: list[Estimates]) -> ShiftHistory:
    """Skip a model that is empty, invalid or of another format version: only a completed job can replace it."""
    for estimates in published:
        with suppress(ProtocolError):
            return decode_model(estimates.model).shift_history
    return ()


async def run_estimator(connection: socket.socket, settings: None) -> None:
    """Answer each job with its command. An exception closes the channel, and the core starts a new process."""
    os.nice(NICENESS)
    runner = JobRunner()
    channel: Channel = Channel(EstimationJob, lambda job: channel.send(runner.run_job(job)))
    await channel.connect(connection)
    await channel.closed.wait()
