"""How the demand uses secure aggregation, under which the stores of a cohort share its noise."""

import numpy as np

from fedbandit.learning.cohorts import COHORT_NOISE_DRAW_COUNT, STORE_NOISE_SHARE, CohortRule
from fedbandit.learning.demand_inputs import DemandInputs
from fedbandit.learning.requirements import Supply, compute_settled_share
from fedbandit.protocol.clock import HOUR_S

COHORT_SIZE = 500  # The increments at which a pooled cohort closes before its deadline.
MAX_POOLED_STORE_COUNT = 8.0  # The most stores that the demand assumes to share one row's noise.
MAX_POOLED_SETTLED_SHARE = 0.3  # Up to this `compute_settled_share`, every segment pools its stores.
MAX_SINGLE_NOISE_VARIANCE = 12.0  # After that, no segment does if a single store's row has less noise than this.
SINGLE_SEGMENT_PERIOD = 4  # Above that noise, one segment in this many has cohorts of one store.
SEGMENT_TURN_COUNT = 16  # The times that this role passes to the next segment, per budget.
COHORT_DEADLINE_SHARE = 0.25  # Of the newest offer's age, or of the time for the checkouts below.
MAX_COHORT_CHECKOUT_COUNT = 1200.0
MAX_COHORT_WAIT_S = 3 * HOUR_S


def pool_supply(inputs: DemandInputs, supply: Supply) -> tuple[Supply, list[CohortRule]]:
    """Return the supply under secure aggregation, and each segment's cohort rule.

    A sum over stores hides how they differ. Cohorts therefore pool stores only while noise is most of a row's
    variance: for the short runs of a launch, and at a small epsilon.
    """
    single_variance = supply.single_noise_variance * (COHORT_NOISE_DRAW_COUNT + STORE_NOISE_SHARE)
    turn = int(inputs.chain.budget_left_fraction * SEGMENT_TURN_COUNT)
    is_single = (np.arange(len(inputs.store_count)) + turn) % SINGLE_SEGMENT_PERIOD == 0
    is_single |= single_variance < MAX_SINGLE_NOISE_VARIANCE
    is_single &= compute_settled_share(inputs) > MAX_POOLED_SETTLED_SHARE
    wait_s = COHORT_DEADLINE_SHARE * min(inputs.age_s.min(), MAX_COHORT_CHECKOUT_COUNT / inputs.checkouts_per_s)
    wait_s = 0.0 if is_single.all() else float(min(wait_s, MAX_COHORT_WAIT_S))
    pooled_count = np.where(is_single, 1, np.minimum(inputs.pooled_store_count, MAX_POOLED_STORE_COUNT))
    pooled = Supply(
        noise_variance=single_variance / pooled_count,
        single_noise_variance=single_variance,
        increment_count=supply.increment_count,
        spread_weight=supply.spread_weight * is_single,
        wait_s=wait_s,
    )
    return pooled, [CohortRule(1 if single else COHORT_SIZE, wait_s) for single in is_single]
