"""The rows required to learn whether stores have outliers: long runs of offers that stores would not explore."""

import numpy as np

from fedbandit.learning.chain_size import SMALL_STORE_COUNT
from fedbandit.learning.demand_inputs import DemandInputs
from fedbandit.learning.outliers import CANDIDATE_PROBABILITIES, MAX_RELATIVE_RATE, compute_decisive_count
from fedbandit.learning.requirements import Requirement, Supply, add_dense_rows, compute_settled_share

STOP_PROBABILITIES = (0.004, 0.98)  # The survey runs while `presence_probability` is between these.
ROUND_ROW_COUNT = 700.0  # The most rows that one round requires.
FULL_HORIZON = 100_000.0  # In a store's checkouts. Below it, a missed outlier costs less and a search gains less.
SURVEY_LOSS = 0.005  # The regret of unnoticed outliers, as a fraction of the best revenue.
SURVEY_OFFER_COUNT = 12.0  # The offers per plan.
MIN_SETTLED_SHARE = 0.6  # The survey waits until `compute_settled_share` reaches this.


def add_survey_requirement(requirement: Requirement, inputs: DemandInputs, supply: Supply) -> Requirement:
    """A sequential test: it asks for the rows that would rule out the rarest outliers, unless it has found some."""
    comparison, outliers = inputs.comparison, inputs.outliers
    if inputs.store_count.sum() < SMALL_STORE_COUNT or outliers.presence_probability > STOP_PROBABILITIES[1]:
        return requirement
    horizon_weight = min(inputs.checkouts_per_s * inputs.remaining_s.max() / FULL_HORIZON, 1) ** 2
    risk = outliers.presence_probability * horizon_weight
    missing_count = min(
        np.log(risk / STOP_PROBABILITIES[0] + 1e-12) / CANDIDATE_PROBABILITIES[1],
        outliers.remaining_row_count,
        ROUND_ROW_COUNT,
    )
    settled_share = compute_settled_share(inputs)
    share = (comparison.gap > 1 - MAX_RELATIVE_RATE) * supply.spread_weight
    if missing_count < 1 or settled_share < MIN_SETTLED_SHARE or not share.any():
        return requirement
    row_count = settled_share * missing_count * share / share.sum()
    length = compute_decisive_count(supply.single_noise_variance) / comparison.contender_rate / inputs.eligibility
    # The loss sets only the speed. A survey that slowed as `risk` fell would find its outliers days late.
    loss = SURVEY_LOSS * horizon_weight * settled_share
    return add_dense_rows(requirement, row_count, share > 0, loss, length, SURVEY_OFFER_COUNT)
