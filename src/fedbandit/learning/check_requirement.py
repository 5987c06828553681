"""The rows required to notice that an offer's rate has jumped, or that many have shifted."""

from dataclasses import replace

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.demand_inputs import DemandInputs
from fedbandit.learning.requirements import Requirement, Supply, compute_decision_cost
from fedbandit.protocol.clock import DAY_S

JUMP_LOSS = 0.008  # The expected regret of an unnoticed jump, as a fraction of the best revenue.
VIEW_REVENUE_EXPONENT = 3.0  # `JUMP_LOSS` is proportional to `view_revenue_ratio` to this power.
SMALL_LOSS_FACTOR = 0.1  # Multiplies `JUMP_LOSS` in a small chain.
RARE_JUMPS_PER_DAY = 5e-4  # Above this jump rate, `JUMP_LOSS` grows in proportion to the rate.
MAX_LOSS_FACTOR = 20.0  # Bounds that growth.
CHECK_SCALE = 2.6  # The redemptions that a check expects from a contender, in standard deviations of noise.
CHECK_ALARM_RANGE = (-3.0, 6.0)  # Of the log of a jump's odds over their threshold. Below it, no row is required.

MONITORING_SCALE = 5.0  # As `CHECK_SCALE`. A shift changes a leading offer less than a jump would.
MONITORING_SHARE = 0.006  # The share of the stores with budget that monitor at once, if a shift is certain.
MIN_MONITORING_WEIGHT = 0.1  # An offer with a lower weight is not monitored.
MAX_MONITORED_COUNT = 5.0  # The sum of the weights, and so the most runs that monitoring adds to a plan.
SHIFT_LOSS = 0.2  # The regret of an unnoticed shift, as a fraction of the best revenue.


def add_check_requirement(requirement: Requirement, inputs: DemandInputs, supply: Supply) -> Requirement:
    """Checks every T seconds cost `cost / T`, and leave a jump unnoticed for T / 2: the best T bounds its odds."""
    comparison, fit = inputs.comparison, inputs.fit
    length = _size_runs(inputs, supply, CHECK_SCALE)
    cost = (compute_decision_cost(inputs) * length).mean(axis=1, keepdims=True)
    jump_loss = JUMP_LOSS * SMALL_LOSS_FACTOR**inputs.small_chain_weight
    # A jump costs less, and a check more, where the stores' own best offers earn more than the view's.
    jump_loss *= comparison.view_revenue_ratio**VIEW_REVENUE_EXPONENT
    jump_loss *= np.clip(fit.jumps_per_day / RARE_JUMPS_PER_DAY, 1, MAX_LOSS_FACTOR)
    loss_per_s = jump_loss * inputs.checkouts_per_s * inputs.store_count @ comparison.best_revenue
    threshold = np.sqrt(2 * cost * fit.jumps_per_day / DAY_S / loss_per_s) + cost / (loss_per_s * inputs.remaining_s)
    odds = fit.jump_odds[inputs.is_open, None]
    alarm = np.clip(np.log(odds / threshold + 1e-12), *CHECK_ALARM_RANGE)
    is_due = alarm > CHECK_ALARM_RANGE[0]
    share = inputs.store_count / inputs.store_count.sum()
    return replace(
        requirement,
        row_count=np.maximum(requirement.row_count, np.logaddexp(0, 2 * alarm) / 2 * is_due * share),
        is_useful=requirement.is_useful | is_due,
        relative_loss=requirement.relative_loss + jump_loss * (np.minimum(odds, 1) * is_due).sum(),
        run_length=np.where(requirement.is_useful, requirement.run_length, length),
    )


def add_monitoring_requirement(requirement: Requirement, inputs: DemandInputs, supply: Supply) -> Requirement:
    """Rows of the leading offers reveal a shift soonest, and cost little regret. Every plan may take them along."""
    comparison, probability = inputs.comparison, inputs.fit.shifts.probability
    view_value = comparison.view_revenue_ratio**VIEW_REVENUE_EXPONENT
    relevance = (np.sqrt(comparison.density) * (1 - comparison.gap) ** 2).mean(axis=1, keepdims=True)
    weight = view_value * relevance / relevance.max()
    is_monitored = weight > MIN_MONITORING_WEIGHT
    weight *= is_monitored / max((weight * is_monitored).sum() / MAX_MONITORED_COUNT, 1)
    plan_count = MONITORING_SHARE * inputs.store_count * inputs.chain.budget_left_fraction * np.sqrt(probability)
    return replace(
        requirement,
        row_count=np.maximum(requirement.row_count, plan_count * weight),
        spare_weight=np.maximum(requirement.spare_weight, weight),
        is_useful=requirement.is_useful | is_monitored,
        relative_loss=requirement.relative_loss + SHIFT_LOSS * probability * view_value,
        run_length=np.where(
            requirement.is_useful, requirement.run_length, _size_runs(inputs, supply, MONITORING_SCALE)
        ),
    )


def _size_runs(inputs: DemandInputs, supply: Supply, noise_sd_count: float) -> FloatArray:
    """Return the run length at which a contender expects `noise_sd_count` standard deviations of noise."""
    redemptions = noise_sd_count * np.sqrt(supply.single_noise_variance)
    run_length: FloatArray = redemptions / inputs.comparison.contender_rate / inputs.eligibility
    return run_length
