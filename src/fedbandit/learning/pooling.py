"""How the demand uses secure aggregation, under which the stores of a cohort share its noise."""

import numpy as np

from fedbandit.learning.cohorts import COHORT_NOISE_DRAW_COUNT, STORE_NOISE_SHARE, CohortRule
from fedbandit.learning.demand_inputs import DemandInputs
from fedbandit.learning.requirements import Supply
from fedbandit.learning.structure_requirement import compute_spread_growth
from fedbandit.protocol.clock import HOUR_S

COHORT_SIZE = 500
MAX_POOLED_STORE_COUNT = 8.0
MAX_POOLED_SPREAD_GROWTH = 0.05
COHORT_DEADLINE_SHARE = 0.2  # Of the newest offer's age, or of the time for the checkouts below.
MAX_COHORT_CHECKOUT_COUNT = 1200.0
MAX_COHORT_WAIT_S = 3 * HOUR_S
NEW_OFFER_VARIANCE = 0.03  # Above this chain-wide error variance, an offer has its own preferred segment.
OTHER_SEGMENT_WEIGHT = 0.15
SEGMENT_ROTATION_COUNT = 4  # The turns that each segment gets per budget.


def pool_supply(inputs: DemandInputs, supply: Supply) -> tuple[Supply, list[CohortRule]]:
    """Return the supply under secure aggregation, and the cohort rules that give it.

    A cohort covers one segment, so chain-wide evidence is pooled best where one segment gathers it: each its own offers
    at launch, and later one segment at a time. The turn passes on as the budget is spent. While the spread is being
    measured, the next segment has cohorts of one store.
    """
    segments = np.arange(len(inputs.store_count))
    turn = int((1 - inputs.chain.budget_left_fraction) * SEGMENT_ROTATION_COUNT * len(segments))
    is_single = (segments == (turn + 1) % len(segments)) & (compute_spread_growth(inputs) > MAX_POOLED_SPREAD_GROWTH)
    is_new = inputs.comparison.chain_variance > NEW_OFFER_VARIANCE
    is_preferred = segments == (turn + np.flatnonzero(inputs.is_open)[:, None] * is_new) % len(segments)
    pooled_count = np.where(is_single, 1, np.minimum(inputs.pooled_store_count, MAX_POOLED_STORE_COUNT))
    wait_s = COHORT_DEADLINE_SHARE * min(inputs.age_s.min(), MAX_COHORT_CHECKOUT_COUNT / inputs.checkouts_per_s)
    pooled = Supply(
        noise_variance=supply.noise_variance * (COHORT_NOISE_DRAW_COUNT / pooled_count + STORE_NOISE_SHARE),
        single_noise_variance=supply.single_noise_variance * COHORT_NOISE_DRAW_COUNT,
        increment_count=supply.increment_count,
        segment_weight=supply.segment_weight * np.where(is_preferred, 1, OTHER_SEGMENT_WEIGHT),
        spread_weight=supply.spread_weight * is_single,
        wait_s=float(min(wait_s, MAX_COHORT_WAIT_S)),
    )
    return pooled, [CohortRule(1 if single else COHORT_SIZE, pooled.wait_s) for single in is_single]
