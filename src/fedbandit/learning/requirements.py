"""What the reasons to ask for evidence have in common: the supply of rows, their cost, and the rows required.

Each reason weighs its gain against the regret of the shared decisions that it takes. Arrays are as in `demand_inputs`.
"""

from dataclasses import dataclass, replace

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray
from fedbandit.learning.demand_inputs import DemandInputs

MIN_GAP = 0.12  # Added to every gap, for the budget that a decision uses.
PACE_PRICE_EXPONENT = 1.2  # A decision's cost is inversely proportional to the pace to this power.
LOCAL_LEARNING_COUNT = 1500.0  # The decisions in which a store alone gains half of what it can.
EXPLORATION_DISCOUNT = 0.8  # The part of `final_gap - gap` that is not charged before a store has explored.
KEEP_FACTOR = 1.15  # A row in progress is finished until the precision is this many times its target.
SETTLED_VARIANCE = 0.06  # The contenders' mean error variance at which the settled share is 1 / e.
VIEW_REVENUE_EXPONENT = 3.0  # The regret of an unnoticed change is proportional to `view_revenue_ratio` to this power.


@dataclass(frozen=True, slots=True)
class Supply:
    """What rows cost and how many can be had.

    Attributes:
        noise_variance: By segment, the privacy noise in one store's row, or that row's part of a cohort's noise.
        single_noise_variance: The noise in a row that covers one store.
        increment_count: By segment, the increments that the budget allows for this round.
        spread_weight: The preference among the segments for evidence on the spread, which comes from single stores.
        wait_s: The time that an increment waits for its cohort.
    """

    noise_variance: FloatArray
    single_noise_variance: float
    increment_count: FloatArray
    spread_weight: FloatArray
    wait_s: float = 0.0


@dataclass(frozen=True, slots=True)
class Requirement:
    """The rows to gather in this round.

    Attributes:
        spare_weight: The probability of adding the offer to a plan that is made anyway, which costs no budget.
        is_useful: Whether a row that is already being gathered is worth finishing.
        relative_loss: By segment, the regret per checkout that the rows remove, as a fraction of the best revenue.
        min_offer_count: The fewest offers per plan with which the rows serve their purpose.
    """

    row_count: FloatArray
    spare_weight: FloatArray
    is_useful: BoolArray
    relative_loss: FloatArray
    run_length: FloatArray
    min_offer_count: FloatArray


def compute_decision_cost(inputs: DemandInputs) -> FloatArray:
    """Return the regret of one shared decision, marked up while the budget runs ahead of its period."""
    comparison = inputs.comparison
    # Until a store has explored, its private decisions are no better than the view's best offer.
    unexplored = LOCAL_LEARNING_COUNT / (LOCAL_LEARNING_COUNT + inputs.checkouts_per_s * inputs.age_s)
    gap = comparison.final_gap - EXPLORATION_DISCOUNT * unexplored * (comparison.final_gap - comparison.gap)
    cost: FloatArray = (gap + MIN_GAP) * comparison.best_revenue / inputs.pace**PACE_PRICE_EXPONENT
    return cost


def add_dense_rows(
    requirement: Requirement,
    row_count: FloatArray,
    is_useful: BoolArray,
    relative_loss: FloatArray | float,
    run_length: FloatArray,
    offer_count: float,
) -> Requirement:
    """Add a need for runs of `run_length` in plans of `offer_count` offers. Such rows serve the other needs too."""
    total_count = np.maximum(requirement.row_count, row_count) + 1e-12
    dense_share = row_count.sum(axis=0) / total_count.sum(axis=0)
    return replace(
        requirement,
        row_count=total_count,
        is_useful=requirement.is_useful | is_useful,
        relative_loss=requirement.relative_loss + relative_loss,
        run_length=requirement.run_length + row_count / total_count * (run_length - requirement.run_length),
        min_offer_count=np.maximum(requirement.min_offer_count, 1 + (offer_count - 1) * dense_share),
    )


def compute_settled_share(inputs: DemandInputs) -> float:
    """Return about 1 once the contenders' means are known. Dense plans are slow, and would delay that."""
    comparison = inputs.comparison
    mean_variance = (comparison.density * comparison.chain_variance).sum() / comparison.density.sum()
    return float(np.exp(-mean_variance / SETTLED_VARIANCE))


def compute_view_value(inputs: DemandInputs) -> float:
    """A change costs less, and a check more, where the stores' own best offers earn more than the view's."""
    return float(inputs.comparison.view_revenue_ratio**VIEW_REVENUE_EXPONENT)


def compute_run_length(inputs: DemandInputs, supply: Supply, noise_sd_count: float) -> FloatArray:
    """Return the run length at which a contender expects `noise_sd_count` standard deviations of noise."""
    redemptions = noise_sd_count * np.sqrt(supply.single_noise_variance)
    run_length: FloatArray = redemptions / inputs.comparison.contender_rate / inputs.eligibility
    return run_length
