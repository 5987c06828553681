"""P3: every uploaded value carries fresh noise of the scale that was paid for, or a mask and the store's share.

Every customer of the load is eligible, so a count before noise is the decision count. A sum before
noise is at most 2 and mostly 0, which changes the mean magnitude by less than 0.1% under local privacy.
"""

import itertools
import math
from collections.abc import Iterator

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fedbandit.protocol.increment import Increment
from fedbandit.simulation.cohort_audit import unmask_increment
from tests.faults import events
from tests.faults.chain import LOCAL_PRIVACY_SEGMENT
from tests.faults.history import History, group_by

MIN_SAMPLE_COUNT = 200
MAX_STANDARD_ERROR_COUNT = 5
FINGERPRINT_LENGTH = 16
"""With a noise deviation of at least 10, two independent prefixes of this length are equal with probability < 1e-24."""
STORE_VARIANCE_SHARE = 0.01
MAX_UNMASKED_MAGNITUDE = 1_000
"""A masked count and sum are both below this with probability 2e-13."""


def check_noise_is_fresh(history: History) -> Iterator[str]:
    """Counts and sums have independent noise of the scale paid for, which equal global seeds do not repeat."""
    increments = [sealed for sealed in history.increments.values() if not sealed.increment.envelope]
    first_seen = {}
    for header, process_increments in group_by(increments, lambda sealed: sealed.uploads[0].header).items():
        count_noise = (noise for sealed in process_increments for noise, _ in _list_noise(sealed.increment))
        fingerprint = tuple(itertools.islice(count_noise, FINGERPRINT_LENGTH))
        if len(fingerprint) == FINGERPRINT_LENGTH and first_seen.setdefault(fingerprint, header) != header:
            yield f"{header.store_id} and {first_seen[fingerprint].store_id} drew the same noise"
    if len({sealed.increment.salt for sealed in history.increments.values()}) < len(history.increments):
        yield "two increments have the same salt"
    ratios = _normalize_noise([sealed.increment for sealed in increments], variance_share=1)
    if len(ratios) >= MIN_SAMPLE_COUNT:
        yield from _check_magnitude("counts", ratios[:, 0])
        yield from _check_magnitude("sums", ratios[:, 1])
        yield from check_sign_correlation(ratios)


def check_distributed_increments_are_masked(history: History) -> Iterator[str]:
    """A store that pins an aggregator's key uploads only masked values, with its own share of the noise under them."""
    for aggregator in history.get_events(events.AggregatorStarted)[:1]:
        key, unmasked_increments = X25519PrivateKey.from_private_bytes(aggregator.private_key), []
        for sealed in history.increments.values():
            increment = sealed.increment
            if history.stores[increment.store_id].segment != LOCAL_PRIVACY_SEGMENT:
                magnitude = min(max(map(abs, pair)) for pair in increment.unpack_values())
                if not increment.envelope or magnitude < MAX_UNMASKED_MAGNITUDE:
                    yield f"{sealed} is not masked"
                else:
                    unmasked_increments.append(unmask_increment(increment, key))
        if len(ratios := _normalize_noise(unmasked_increments, STORE_VARIANCE_SHARE)) >= MIN_SAMPLE_COUNT:
            yield from _check_magnitude("masked counts", ratios[:, 0])


def _list_noise(increment: Increment) -> list[tuple[int, int]]:
    rows = zip(increment.unpack_values(), increment.decision_counts, strict=True)
    return [(noised_count - decision_count, noised_sum) for (noised_count, noised_sum), decision_count in rows]


def _normalize_noise(increments: list[Increment], variance_share: float) -> np.ndarray:
    """Return each count's and sum's noise, divided by its expected magnitude.

    Discrete Laplace noise has the mean magnitude 1 / sinh(epsilon) and the variance 1 / (2 sinh(epsilon / 2) ** 2).
    """
    rows = [(*pair, each.count_cost, each.sum_cost) for each in increments for pair in _list_noise(each)]
    noise, costs = np.hsplit(np.array(rows, dtype=float).reshape(-1, 4), 2)
    return noise * np.sinh(2 * np.arcsinh(np.sinh(1e-9 * costs / 2) / math.sqrt(variance_share)))


def compute_tolerance(sample_count: int) -> float:
    """For the mean of samples whose standard deviation is about 1."""
    return MAX_STANDARD_ERROR_COUNT / math.sqrt(sample_count)


def check_sign_correlation(noise: np.ndarray) -> Iterator[str]:
    """Each row of `noise` belongs to one count and its sum."""
    if abs(correlation := np.sign(noise).prod(axis=1).mean()) > compute_tolerance(len(noise)):
        yield f"the signs of the noise in {len(noise)} counts and sums have the correlation {correlation:.3f}"


def _check_magnitude(name: str, ratios: np.ndarray) -> Iterator[str]:
    if abs((mean := np.abs(ratios).mean()) - 1) > compute_tolerance(len(ratios)):
        yield f"the noise in {len(ratios)} {name} has {mean:.3f} times the mean magnitude that was paid for"
