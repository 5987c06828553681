"""The leader's estimator process: the only part of a replica that computes in floating point."""

import socket
import time
from dataclasses import replace

import msgspec
import numpy as np

from fedbandit.coordinator.estimates.estimation_job import EstimationJob, EstimationResult
from fedbandit.coordinator.estimates.evidence_copy import EvidenceCopy, convert_rows
from fedbandit.coordinator.estimates.publication_policy import PublicationPolicy
from fedbandit.coordinator.estimates.retired_offers import RetiredOffers
from fedbandit.coordinator.results.recorder import ResultRecorder
from fedbandit.coordinator.state.commands import (
    EstimationBasis,
    PublishEstimates,
    PublishEstimatesWithMix,
    SegmentEstimates,
)
from fedbandit.learning.estimation.evidence import (
    ChainDescription,
)
from fedbandit.learning.estimation.fit import Fit
from fedbandit.learning.estimation.mix_record import MixRecord
from fedbandit.learning.estimator import estimate_models, summarize_estimate
from fedbandit.learning.view.demand import compute_store_key
from fedbandit.learning.view.model import decode_model, encode_model
from fedbandit.protocol.host_tuning import lower_priority
from fedbandit.server.channel import Channel

NICENESS = 10
URGENT_GROWTH_FACTOR = 2
"""A model whose rows have grown so much since the last job does not wait for the fit of the recorded results."""


class JobRunner:
    def __init__(self) -> None:
        self._evidence = EvidenceCopy()
        self._segment_names: list[str] = []
        self._fit: Fit | None = None
        self._mix_record = MixRecord()
        self._store_keys = np.zeros(0, np.uint64)
        self._publication = PublicationPolicy()
        self._recorder = ResultRecorder()
        self._retired_offers = RetiredOffers()
        self._expected_revision = self._change_count = -1
        self._expected_basis = EstimationBasis()
        self._row_count = 0

    def run_job(self, job: EstimationJob) -> EstimationResult:
        start_s = time.process_time()
        rows = self._evidence.apply_update(job.evidence)
        if (names := [segment.name for segment in job.segments]) != self._segment_names:
            self._segment_names, self._fit = names, None
        has_change = job.basis.change_count != self._change_count
        if (has_change or job.evidence.offset == 0) and self._fit is not None:
            self._fit = replace(self._fit, prepared=None)  # Those rows depend on the stores' segments and exclusions.
        self._change_count = job.basis.change_count
        new_keys = np.fromiter(map(compute_store_key, job.new_store_ids), np.uint64)
        self._store_keys = np.concatenate([self._store_keys, new_keys])
        if job.mix_record is not None and job.mix_record != MixRecord():
            self._mix_record = job.mix_record
        chain = ChainDescription(
            now_s=job.basis.time_ms / 1000,
            catalogue=self._retired_offers.extend_catalogue(job.catalogue, job.results),
            segment_store_counts=np.array([segment.store_count for segment in job.segments]),
            store_keys=self._store_keys,
            budget_limit=job.budget.median_limit,
            budget_end_s=job.budget.period_end_s or np.inf,
            budget_period_s=job.budget.period_s or np.inf,
            is_aggregated=job.is_aggregated,
            segment_names=tuple(names),
            past_segment_limits=job.past_segment_limits,
            served_shares=job.served_shares,
            mix_record=self._mix_record,
            connected_spans_s=np.frombuffer(job.connected_spans_s).reshape(-1, 2) if job.connected_spans_s else None,
        )
        # A deposed leader's model can have taken the expected revision.
        if (job.previous_revision, job.previous_basis) != (self._expected_revision, self._expected_basis):
            self._publication.resume_from_log(job.previous_basis.change_count, job.publication_bucket_full_s)
        segments, table = None, convert_rows(rows)
        if estimate := estimate_models(table, chain, self._fit):
            self._fit, self._mix_record = estimate.fit, estimate.mix_record
            if self._publication.accept_models(estimate.models, job.basis.change_count):
                segments = tuple(
                    map(SegmentEstimates, names, map(encode_model, estimate.models), estimate.cohort_rules)
                )
        for segment in segments or ():
            decode_model(segment.estimates)  # A model that stores would reject fails the job, and the last one stays.
        self._expected_revision, self._expected_basis = job.previous_revision + (segments is not None), job.basis
        latest = summarize_estimate(estimate, chain) if estimate and segments else None
        is_urgent = bool(segments) and not has_change and len(table) > URGENT_GROWTH_FACTOR * self._row_count
        self._row_count = len(table)
        stored_rows = self._evidence.get_stored_rows(job.evidence)
        results = self._recorder.build_update(
            job.results, job.catalogue, stored_rows, chain, latest, is_urgent=is_urgent
        )
        command = PublishEstimates(
            job.previous_revision, job.basis, segments, bucket_full_s=self._publication.bucket_full_s, results=results
        )
        if job.mix_record not in (None, self._mix_record):
            command = PublishEstimatesWithMix(**msgspec.structs.asdict(command), mix_record=self._mix_record)
        return EstimationResult(command, time.process_time() - start_s)


async def run_estimator(connection: socket.socket, settings: None) -> None:
    """Answer each job with its command. An exception closes the channel, and the core starts a new process."""
    lower_priority(NICENESS)
    runner = JobRunner()

    def answer_job(job: EstimationJob) -> None:
        channel.send(runner.run_job(job.replace_rows(b"".join(channel.attachment))))

    channel: Channel = Channel(EstimationJob, answer_job)
    await channel.connect(connection)
    await channel.closed.wait()
