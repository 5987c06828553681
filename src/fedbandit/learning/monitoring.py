"""Short plans on the leading offers, which reveal a shift soonest at little regret, and on suspected jumps.

They are exempt from the pace: a chain that is short of budget would otherwise gather its rows in plans that take hours,
and notice a shift that much later. Their rate is a share of the budget left, so they never exhaust it.
"""

from dataclasses import replace

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.demand_inputs import DemandInputs
from fedbandit.learning.model import Demand
from fedbandit.learning.requirements import Supply, compute_run_length, compute_view_value
from fedbandit.protocol.clock import DAY_S, HOUR_S

# A share is the part of the budget left that monitoring would spend in the time left, if it kept its present rate.
ROUTINE_SHARE = 0.25  # At an `overdue_s` of one hour,
OVERDUE_EXPONENT = 0.8  # and proportional to `overdue_s` to this power.
MAX_ROUTINE_SHARE = 8.0  # Its upper bound.
SMALL_ROUTINE_FACTOR = 0.025  # Multiplies that bound, because a small chain's checks are always overdue.
SHIFT_SHARE = 12.0  # Per probability of an unconfirmed shift.
SMALL_SHIFT_SHARE = 84.0  # Added in a small chain, which needs as many rows to confirm a shift as a large one,
SMALL_FULL_PROBABILITY = 0.2  # in full from this probability on.
JUMP_SHARE = 8.0  # For an offer that has almost certainly jumped.
HALF_SHARE_JUMP_ODDS = 0.25  # The odds of a jump at which half of that applies.
SUSPECTED_JUMP_RATIO = 5.0  # Up to this multiple of the median odds, a jump is left to the regular checks.
MIN_TIME_LEFT_S = 7 * DAY_S  # A shorter time left raises the rate no further.

RUN_SCALE = 4.0  # As `check_requirement.CHECK_SCALE`. A shift changes a leading offer less than a jump would.
TRIGGER_RUN_COUNT = 1.5  # The `min_run_count` of a monitoring plan.
DEADLINE_S = 2 * HOUR_S  # For a run of an offer that only monitoring asks for.
MIN_WEIGHT = 0.1  # A leading offer with a lower weight is not monitored.
MAX_WEIGHT_SUM = 4.0  # The most runs that monitoring adds to a plan.
BROAD_ODDS = 0.3  # At these odds of a shift, half of the weight goes to all offers in place of the leading ones,
BROAD_REVENUE_EXPONENT = 3.0  # in proportion to their revenue to this power.
MIN_BROAD_SHARE = 0.05  # A smaller part of the weight stays with the leading offers.


def add_monitoring(demands: list[Demand], inputs: DemandInputs, supply: Supply) -> list[Demand]:
    """Mix monitoring plans into each segment's demand, so that the other offers get as many rows as before."""
    shift_weight, jump_odds = _weigh_offers(inputs), inputs.fit.jump_odds[inputs.is_open, None]
    shift_share = _compute_shift_share(inputs) * np.minimum(shift_weight.sum(axis=0), 1)
    excess_odds = np.maximum(jump_odds - SUSPECTED_JUMP_RATIO * np.median(jump_odds), 0)
    jump_share = JUMP_SHARE * compute_view_value(inputs) * excess_odds / (excess_odds + HALF_SHARE_JUMP_ODDS)
    share = shift_share + jump_share.sum() + 1e-30
    weight, run_length = np.zeros((2, len(inputs.is_open), len(demands)))
    weight[inputs.is_open] = np.minimum((shift_share * shift_weight + TRIGGER_RUN_COUNT * jump_share) / share, 1)
    run_length[inputs.is_open] = compute_run_length(inputs, supply, RUN_SCALE)
    start_probability = share / (inputs.checkouts_per_s * max(float(inputs.remaining_s.max()), MIN_TIME_LEFT_S))
    return list(map(_mix_plans, demands, start_probability.tolist(), weight.T, run_length.T))


def _compute_shift_share(inputs: DemandInputs) -> float:
    shifts, small_weight = inputs.fit.shifts, inputs.small_chain_weight
    routine_share = ROUTINE_SHARE * (shifts.overdue_s / HOUR_S) ** OVERDUE_EXPONENT
    max_routine_share = MAX_ROUTINE_SHARE * SMALL_ROUTINE_FACTOR**small_weight
    small_share = SMALL_SHIFT_SHARE * small_weight * min(shifts.probability / SMALL_FULL_PROBABILITY, 1) ** 2
    return float(min(routine_share, max_routine_share) + (SHIFT_SHARE + small_share) * shifts.probability)


def _weigh_offers(inputs: DemandInputs) -> FloatArray:
    """Favour the offers that compete in many stores and cost little. Only further offers can confirm a shift."""
    comparison, components, view_value = inputs.comparison, inputs.fit.components, compute_view_value(inputs)
    relevance = np.sqrt(comparison.density) * (1 - comparison.gap) ** 2
    # Common leaders reveal a shift sooner, but are costly to show where the segments have little in common.
    common_share = components.offer_variance / (components.offer_variance + components.segment_variance)
    relevance += common_share * (relevance.mean(axis=1, keepdims=True) - relevance)
    weight: FloatArray = view_value * relevance / relevance.max(axis=0)
    weight[weight < MIN_WEIGHT] = 0
    weight /= np.maximum(weight.sum(axis=0) / MAX_WEIGHT_SUM, 1)
    odds = inputs.fit.shifts.odds
    if (broad_share := odds / (odds + BROAD_ODDS)) > MIN_BROAD_SHARE:
        revenue = (1 - comparison.gap) ** BROAD_REVENUE_EXPONENT
        weight += broad_share * (view_value * np.minimum(MAX_WEIGHT_SUM * revenue / revenue.sum(axis=0), 1) - weight)
    return weight


def _mix_plans(demand: Demand, start_probability: float, weight: FloatArray, run_length: FloatArray) -> Demand:
    """The demand's other plans also name the monitored offers, which costs no further budget."""
    if not weight.any():
        return demand
    share = start_probability / (start_probability + demand.start_probability)
    is_monitored, is_demanded = weight > 0, demand.run_length > 0
    run_share = np.where(is_demanded, share * np.minimum(weight / MIN_WEIGHT, 1), is_monitored)
    mixed_length = demand.run_length + run_share * (run_length - demand.run_length)
    run_count = min(TRIGGER_RUN_COUNT, max(float(weight.sum()), 1))
    plan_length = run_count * float(weight @ run_length / weight.sum())
    return replace(
        demand,
        start_probability=min(demand.start_probability + start_probability, 1),
        shared_fraction=min(demand.shared_fraction + start_probability * plan_length, 1),
        min_run_count=demand.min_run_count + share * (run_count - demand.min_run_count),
        hold_s=(1 - share) * demand.hold_s,
        weight=np.maximum((1 - share) * demand.weight, weight),
        run_length=mixed_length,
        deadline_s=np.where(is_monitored & ~is_demanded, DEADLINE_S, demand.deadline_s),
    )
