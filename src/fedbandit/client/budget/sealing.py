"""The only place where values that depend on outcomes enter an increment."""

import random
from collections.abc import Callable

from fedbandit.client.decisions.shared_decisions import Evidence
from fedbandit.learning.store.planner import Seal
from fedbandit.privacy.budget import STORE_NOISE_SHARE, compute_share_cost
from fedbandit.privacy.noise import Sampler
from fedbandit.protocol.increment import Increment, pack_values
from fedbandit.protocol.limits import MAX_TIME_S, SALT_BYTES
from fedbandit.protocol.store_config import PrivacyConfig

EVIDENCE_TIME_STEP_S = 10.0
"""The exact time of a decision would show how long its checkout waited for the learner."""

Mask = Callable[[Increment], Increment]


def load_mask(privacy: PrivacyConfig) -> Mask | None:
    """Return None under local privacy, which does not import `cryptography`."""
    if privacy.aggregator_key is None:
        return None
    from fedbandit.privacy.masking import create_mask

    return create_mask(privacy.aggregator_key)


def build_increment(
    evidence: Evidence,
    seal: Seal,
    *,
    store_id: str,
    sequence: int,
    campaign_s: float,
    checkouts_per_day: int,
    sampler: Sampler,
    random_source: random.Random,
    mask: Mask | None,
) -> Increment:
    """With `mask`, the store adds only its share of the noise, and both servers add the full noise to the cohort."""
    noised_counts, noised_sums = (
        sampler(values, cost if mask is None else int(compute_share_cost(cost, STORE_NOISE_SHARE)))
        for values, cost in ((evidence.counts, seal.count_cost), (evidence.sums, seal.sum_cost))
    )
    increment = Increment(
        format_version=3,
        store_id=store_id,
        sequence=sequence,
        salt=random_source.randbytes(SALT_BYTES),
        count_cost=seal.count_cost,
        sum_cost=seal.sum_cost,
        evidence_start_s=_round_time_s(evidence.start_s),
        evidence_end_s=_round_time_s(evidence.end_s),
        checkouts_per_day=checkouts_per_day,
        offer_ids=evidence.offer_ids,
        decision_counts=evidence.decision_counts,
        noised_values=pack_values(zip(noised_counts, noised_sums, strict=True)),
        keyless_count=evidence.keyless_count,
        wait_s=max(0.0, _round_time_s(campaign_s) - _round_time_s(evidence.end_s)),
        slot_id=seal.slot_id,
    )
    return increment if mask is None else mask(increment)


def _round_time_s(time_s: float) -> float:
    return min(max(0.0, EVIDENCE_TIME_STEP_S * round(time_s / EVIDENCE_TIME_STEP_S)), MAX_TIME_S)
