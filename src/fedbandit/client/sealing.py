"""The only place where values that depend on outcomes enter an increment."""

import random
from collections.abc import Callable

from fedbandit.client.shared_decisions import Evidence
from fedbandit.learning.cohorts import STORE_DOSE_SHARE
from fedbandit.learning.store_planner import Seal
from fedbandit.privacy.noise import Sampler
from fedbandit.protocol.increment import Increment, pack_values
from fedbandit.protocol.limits import SALT_BYTES
from fedbandit.protocol.store_config import PrivacyConfig

SEND_DELAY_REAL_S = 0.05
SEND_DELAY_PER_OFFER_REAL_S = 0.001
"""About ten times the sampler's mean running time for the two values of an offer."""

Mask = Callable[[Increment], Increment]


def load_mask(privacy: PrivacyConfig) -> Mask | None:
    """Return None under local privacy, which does not import `cryptography`."""
    if privacy.aggregator_key is None:
        return None
    from fedbandit.privacy.masking import create_mask

    return create_mask(privacy.aggregator_key)


def compute_send_delay_real_s(seal: Seal) -> float:
    """Return the time from the decision to seal until the first request. It hides the sampler's running time."""
    return SEND_DELAY_REAL_S + SEND_DELAY_PER_OFFER_REAL_S * len(seal.offer_ids)


def build_increment(
    evidence: Evidence,
    seal: Seal,
    *,
    store_id: str,
    sequence: int,
    checkouts_per_day: int,
    sampler: Sampler,
    random_source: random.Random,
    mask: Mask | None,
) -> Increment:
    """With `mask`, the store adds only its share of the noise, and both servers add a full dose to the cohort."""
    cost_factor = 1 if mask is None else round(1 / STORE_DOSE_SHARE)
    noised_counts = sampler(evidence.counts, cost_factor * seal.count_cost)
    noised_sums = sampler(evidence.sums, cost_factor * seal.sum_cost)
    increment = Increment(
        format_version=1,
        store_id=store_id,
        sequence=sequence,
        salt=random_source.randbytes(SALT_BYTES),
        count_cost=seal.count_cost,
        sum_cost=seal.sum_cost,
        evidence_start_s=max(0.0, evidence.start_s),
        evidence_end_s=max(0.0, evidence.end_s),
        checkouts_per_day=checkouts_per_day,
        offer_ids=evidence.offer_ids,
        decision_counts=evidence.decision_counts,
        noised_values=pack_values(zip(noised_counts, noised_sums, strict=True)),
    )
    return increment if mask is None else mask(increment)
