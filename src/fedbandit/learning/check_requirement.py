"""The rows required to notice that an offer's rate has jumped."""

from dataclasses import replace

import numpy as np

from fedbandit.learning.demand_inputs import DemandInputs
from fedbandit.learning.requirements import (
    Requirement,
    Supply,
    compute_decision_cost,
    compute_run_length,
    compute_view_value,
)
from fedbandit.protocol.clock import DAY_S

JUMP_LOSS = 0.008  # The expected regret of an unnoticed jump, as a fraction of the best revenue.
SMALL_LOSS_FACTOR = 0.1  # Multiplies `JUMP_LOSS` in a small chain.
RARE_JUMPS_PER_DAY = 5e-4  # Above this jump rate, `JUMP_LOSS` grows in proportion to the rate.
MAX_LOSS_FACTOR = 20.0  # Bounds that growth.
CHECK_SCALE = 2.6  # The redemptions that a check expects from a contender, in standard deviations of noise.
CHECK_ALARM_RANGE = (-3.0, 6.0)  # Of the log of a jump's odds over their threshold. Below it, no row is required.


def add_check_requirement(requirement: Requirement, inputs: DemandInputs, supply: Supply) -> Requirement:
    """Checks every T seconds cost `cost / T`, and leave a jump unnoticed for T / 2: the best T bounds its odds."""
    comparison, fit = inputs.comparison, inputs.fit
    length = compute_run_length(inputs, supply, CHECK_SCALE)
    cost = (compute_decision_cost(inputs) * length).mean(axis=1, keepdims=True)
    jump_loss = JUMP_LOSS * SMALL_LOSS_FACTOR**inputs.small_chain_weight * compute_view_value(inputs)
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
