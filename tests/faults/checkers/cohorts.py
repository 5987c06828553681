"""P1 and P3 under distributed privacy. The harness holds the keys of both parties, so it can open every batch."""

import bisect
import itertools
from collections.abc import Iterator

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fedbandit.coordinator.aggregation.batches import ClosedBatch, interpret_reply
from fedbandit.coordinator.state.commands import Cohort
from fedbandit.privacy.budget import COHORT_NOISE_DRAW_COUNT, compute_noise_variance
from fedbandit.protocol.aggregation import BatchReply
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.messages import UploadReply
from fedbandit.protocol.view import Checksum
from fedbandit.simulation.cohort_audit import CohortAudit, audit_cohorts
from tests.faults import events
from tests.faults.checkers.noise import MIN_SAMPLE_COUNT, check_sign_correlation, compute_tolerance
from tests.faults.checkers.totals import collect_views, sum_increments
from tests.faults.history import History, group_by

OVERLAP_MEMO = b"overlapping request"
"""The memo of the harness's requests for cohorts with members of an earlier batch."""


def check_batch_has_one_reply(history: History) -> Iterator[str]:
    """Once a batch is answered, every aggregator replica repeats those bytes for its number, whatever is asked."""
    for number, answers in group_by(history.get_events(events.BatchAnswered), lambda event: event.number).items():
        stored = [answer for answer in answers if _decode_reply(answer).mask_sums]
        for answer in answers if stored else []:
            if answer.body != stored[0].body and (answer.start_s > stored[0].time_s or answer in stored):
                yield f"{answer.replica_url} changed the reply for batch {number} at {answer.time_s:.3f}"


def check_overlapping_cohorts_are_refused(history: History) -> Iterator[str]:
    """The aggregator never unmasks a cohort with a member of an earlier batch."""
    for answer in history.get_events(events.BatchAnswered):
        if _decode_reply(answer).memo == OVERLAP_MEMO:
            yield f"{answer.replica_url} stored overlapping cohorts as batch {answer.number}"


def check_cohorts_are_noised_sums(history: History) -> Iterator[str]:
    """No increment is in two cohorts, and each cohort's sum is its members' sum plus each party's noise."""
    yield from _audit_batches(history, _open_batches(history)).violations


def check_cohort_noise_is_unbiased(history: History) -> Iterator[str]:
    """The servers' noise has the mean 0, and is independent between a count and its sum.

    Neither a missing sign nor one draw for both values would change the second moment.
    """
    samples = _audit_batches(history, _open_batches(history)).noise_samples
    if len(samples) >= MIN_SAMPLE_COUNT:
        noise, costs = np.array(samples, dtype=float).T
        mean = np.mean(noise / np.sqrt(COHORT_NOISE_DRAW_COUNT * compute_noise_variance(costs)))
        if abs(mean) > compute_tolerance(len(samples)):
            yield f"the servers' noise in {len(samples)} values has a mean of {mean:.3f} standard deviations"
        yield from check_sign_correlation(noise.reshape(-1, 2))


def check_cohort_totals(history: History) -> Iterator[str]:
    """Each view's totals equal, to the integer, the first n batches, which hold all that was acknowledged by then."""
    if not history.masked_segments:
        return
    batches = _open_batches(history)
    contributions = _audit_batches(history, batches).contributions
    views_by_segment = collect_views(history)
    batch_numbers = {d: number for number, batch in enumerate(batches, 1) for cohort in batch for d in cohort.digests}
    uploads = group_by(history.get_exchanges(UploadReply), lambda upload: history.stores[upload.store_id].segment)
    for segment in history.masked_segments & views_by_segment.keys():
        totals, batch_counts = Checksum(), {}
        for number, batch in enumerate([[], *batches]):
            for digest in (digest for cohort in batch if cohort.segment == segment for digest in cohort.digests):
                if digest in contributions:
                    totals = totals.add(sum_increments([contributions[digest]]))
            batch_counts[totals] = number
        acknowledgements = [upload.reply.acknowledgement for upload in uploads.get(segment, [])]
        required = sorted((a.merged_version, batch_numbers.get(a.digest, len(batches) + 1)) for a in acknowledgements)
        if error := _replay_batches(views_by_segment[segment], batch_counts, required):
            yield f"segment {segment}: {error}"


def _replay_batches(views, batch_counts: dict[Checksum, int], required) -> str | None:
    """`required` holds the merged version and the batch number of each acknowledgement, in order."""
    for epoch, epoch_views in group_by(views, lambda pair: pair[0].epoch).items():
        versions = [version for version, _ in required if version.epoch == epoch]
        numbers = [0, *itertools.accumulate((number for version, number in required if version.epoch == epoch), max)]
        batch_count = 0
        for version, view in epoch_views:
            min_count = max(batch_count, numbers[bisect.bisect(versions, version)])
            batch_count = batch_counts.get(view.checksum)
            if batch_count is None:
                return f"at {version} the totals are not the sum of any first n batches"
            if batch_count < min_count:
                return f"at {version} the totals hold {batch_count} batches, but {min_count} were merged"
    if any(number > batch_count for _, number in required):
        return f"the last view holds {batch_count} batches, and lacks an acknowledged increment"
    return None


def _decode_reply(answer: events.BatchAnswered) -> BatchReply:
    return decode_message(answer.body, BatchReply)


def _open_batches(history: History) -> list[tuple[Cohort, ...]]:
    replies = {}
    for answer in history.get_events(events.BatchAnswered):
        if answer.number not in replies and (reply := _decode_reply(answer)).mask_sums and reply.memo != OVERLAP_MEMO:
            replies[answer.number] = reply
    keys = history.get_events(events.AggregatorStarted)
    numbers = itertools.takewhile(replies.__contains__, itertools.count(1))
    return [interpret_reply(ClosedBatch(number), replies[number], keys[0].memo_key).cohorts for number in numbers]


def _audit_batches(history: History, batches: list[tuple[Cohort, ...]]) -> CohortAudit:
    if not batches:
        return CohortAudit()
    key = X25519PrivateKey.from_private_bytes(history.get_events(events.AggregatorStarted)[0].private_key)
    increments = {digest: sealed.increment for digest, sealed in history.increments.items()}
    return audit_cohorts(list(itertools.chain(*batches)), increments, key)
