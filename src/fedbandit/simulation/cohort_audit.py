"""Audits secure aggregation with the keys of both parties, which only a demo or a test has."""

import itertools
from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from http import HTTPStatus

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from fedbandit.client.http.transport import HttpsTransport, TransportError
from fedbandit.coordinator.aggregation.batches import ClosedBatch, interpret_reply
from fedbandit.coordinator.state.commands import Cohort, MergeCohorts
from fedbandit.privacy.budget import COHORT_NOISE_DRAW_COUNT, compute_noise_bound, compute_noise_variance
from fedbandit.privacy.masking import expand_mask, open_envelope, subtract_values
from fedbandit.protocol.aggregation import BATCH_PATH, AggregatorConnection, BatchReply, BatchRequest, MaskTerms
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.increment import Increment, pack_values, unpack_values

REQUEST_TIMEOUT_S = 30.0
MAX_STANDARD_ERROR_COUNT = 5
MIN_NOISE_SAMPLE_SIZE = 200


def read_cohorts(connection: AggregatorConnection) -> Iterator[Cohort]:
    """Yield every cohort that the aggregator has stored, unmasked. Its first replica must be ready."""
    transport, url = HttpsTransport(connection.link), connection.link.replica_urls[0]
    for number in itertools.count(1):
        request = encode_message(BatchRequest(number))
        status, body = transport.post(url, BATCH_PATH, request, REQUEST_TIMEOUT_S, lambda: None)
        if status != HTTPStatus.OK:
            raise TransportError(f"{url} answered the request for batch {number} with status {status}")
        command = interpret_reply(ClosedBatch(number), decode_message(body, BatchReply), connection.memo_key)
        if not isinstance(command, MergeCohorts):
            return transport.close()
        yield from command.cohorts


def unmask_increment(increment: Increment, private_key: X25519PrivateKey) -> Increment:
    terms = MaskTerms.from_increment(increment)
    seed = open_envelope(increment.envelope, terms, private_key)
    assert seed is not None
    return replace(increment, noised_values=subtract_values(increment.noised_values, expand_mask(seed, terms)))


@dataclass
class CohortAudit:
    contributions: dict[bytes, Increment] = field(default_factory=dict)
    """By digest, each merged increment unmasked, with the noise of a cohort's sum added to one of its members.

    The coordinator's totals must equal the sum of these, as they equal the sum of local increments.
    """
    noise_samples: list[tuple[int, int]] = field(default_factory=list)
    """The two servers' noise in each count and sum, and its cost."""
    violations: list[str] = field(default_factory=list)


def audit_cohorts(cohorts: list[Cohort], sealed: Mapping[bytes, Increment], key: X25519PrivateKey) -> CohortAudit:
    """Check that no increment is in two cohorts, and that each sum is its members' plus two noise draws."""
    audit = CohortAudit()
    for cohort in cohorts:
        if cohort.is_out_of_range or not all(digest in sealed for digest in cohort.digests):
            audit.violations.append(f"the cohort of {cohort.digests[0].hex()} is out of range or has an unknown member")
            continue
        members = [unmask_increment(sealed[digest], key) for digest in cohort.digests]
        noise = _compute_noise(cohort, members)
        costs = min(member.count_cost for member in members), min(member.sum_cost for member in members)
        for offer_id, pair in noise.items():
            for value, cost in zip(pair, costs, strict=True):
                audit.noise_samples.append((value, cost))
                if abs(value) > compute_noise_bound(cost, COHORT_NOISE_DRAW_COUNT):
                    audit.violations.append(f"a cohort's sum for {offer_id} differs from its members' by {value}")
        for digest, member in zip(cohort.digests, members, strict=True):
            if digest in audit.contributions:
                audit.violations.append(f"{member.store_id}: sequence {member.sequence} is in two cohorts")
            added = [noise.pop(offer_id, (0, 0)) for offer_id in member.offer_ids]
            pairs = [(a + c, b + d) for (a, b), (c, d) in zip(member.unpack_values(), added, strict=True)]
            audit.contributions[digest] = replace(member, noised_values=pack_values(pairs))
    if len(audit.noise_samples) >= MIN_NOISE_SAMPLE_SIZE:
        audit.violations += _check_noise_variance(audit.noise_samples)
    return audit


def _check_noise_variance(samples: list[tuple[int, int]]) -> Iterator[str]:
    """`samples` are pairs of noise and cost. A discrete Laplace draw has the excess kurtosis 3 + 1 / variance."""
    noise, costs = np.array(samples, dtype=np.float64).T
    variance = COHORT_NOISE_DRAW_COUNT * compute_noise_variance(costs)
    ratio = np.mean(noise**2 / variance)
    standard_error = np.sqrt(np.sum(2 + 3 / COHORT_NOISE_DRAW_COUNT + 1 / variance)) / len(samples)
    if ratio < 1 - MAX_STANDARD_ERROR_COUNT * standard_error:
        yield f"the noise in {len(samples)} sums has {ratio:.2f} times the variance of two draws"


def _compute_noise(cohort: Cohort, members: list[Increment]) -> dict[str, tuple[int, int]]:
    counts: Counter[str] = Counter()
    sums: Counter[str] = Counter()
    for member in members:
        for offer_id, (count, total) in zip(member.offer_ids, member.unpack_values(), strict=True):
            counts[offer_id] += count
            sums[offer_id] += total
    rows = zip(cohort.rows, unpack_values(cohort.values), strict=True)
    return {row.offer_id: (count - counts[row.offer_id], total - sums[row.offer_id]) for row, (count, total) in rows}
