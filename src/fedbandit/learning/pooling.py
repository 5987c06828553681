"""How the demand uses secure aggregation, under which the stores of a cohort share its noise."""

from dataclasses import replace

import numpy as np

from fedbandit.learning.cohorts import COHORT_NOISE_DRAW_COUNT, STORE_NOISE_SHARE, CohortRule
from fedbandit.learning.demand_inputs import DemandInputs
from fedbandit.learning.requirements import Supply, compute_settled_share
from fedbandit.protocol.clock import HOUR_S

COHORT_SIZE = 500  # The increments at which a pooled cohort closes before its deadline.
MAX_POOLED_STORE_COUNT = 8.0  # The most stores that the demand assumes to share one row's noise.
MAX_POOLED_SETTLED_SHARE = 0.3  # Above this `compute_settled_share`, every cohort has one store.
COHORT_DEADLINE_SHARE = 0.25  # Of the newest offer's age, or of the time for the checkouts below.
MAX_COHORT_CHECKOUT_COUNT = 1200.0
MAX_COHORT_WAIT_S = 3 * HOUR_S


def pool_supply(inputs: DemandInputs, supply: Supply) -> tuple[Supply, list[CohortRule]]:
    """Return the supply under secure aggregation, and each segment's cohort rule.

    A sum over stores hides how they differ, which costs more regret than the noise that it saves, even at a small
    epsilon (journal/secure-aggregation.md). Cohorts therefore pool stores only until the contenders' means are known.
    """
    segment_count = len(inputs.store_count)
    variance = supply.single_noise_variance * (COHORT_NOISE_DRAW_COUNT + STORE_NOISE_SHARE)
    single = replace(supply, noise_variance=np.full(segment_count, variance), single_noise_variance=variance)
    if compute_settled_share(inputs) > MAX_POOLED_SETTLED_SHARE:
        return single, [CohortRule(1, 0.0)] * segment_count
    wait_s = compute_cohort_deadline_s(inputs)
    pooled = replace(
        single,
        noise_variance=variance / np.minimum(inputs.pooled_store_count, MAX_POOLED_STORE_COUNT),
        spread_weight=np.zeros(segment_count),
        wait_s=wait_s,
    )
    return pooled, [CohortRule(COHORT_SIZE, wait_s)] * segment_count


def compute_cohort_deadline_s(inputs: DemandInputs) -> float:
    deadline_s = COHORT_DEADLINE_SHARE * min(inputs.age_s.min(), MAX_COHORT_CHECKOUT_COUNT / inputs.checkouts_per_s)
    return float(min(deadline_s, MAX_COHORT_WAIT_S))
