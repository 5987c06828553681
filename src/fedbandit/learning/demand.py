"""Turns the chain's requirements into the stores' demand: how often to start a plan, and which offers to put in it.

Arrays are as in `demand_inputs`. A `SMALL_` constant applies in proportion to `small_chain_weight`, and an
`EXPLORATION_` factor in proportion to `exploration_weight`. journal/sharing.md and journal/never-worse.md give what
the constants here and in the requirements gain.
"""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.check_requirement import add_check_requirement
from fedbandit.learning.cohorts import CohortRule
from fedbandit.learning.demand_inputs import DemandInputs
from fedbandit.learning.mean_requirement import compute_mean_requirement, compute_targets, count_checkouts_so_far
from fedbandit.learning.model import Demand
from fedbandit.learning.monitoring import add_monitoring
from fedbandit.learning.planner import MAX_PLAN_OFFER_COUNT
from fedbandit.learning.pooling import pool_supply
from fedbandit.learning.requirements import LOCAL_LEARNING_COUNT, Requirement, Supply
from fedbandit.learning.structure_requirement import add_factor_requirement, add_spread_requirement
from fedbandit.learning.survey_requirement import add_survey_requirement
from fedbandit.privacy.budget import compute_noise_variance
from fedbandit.protocol.clock import DAY_S

MAX_INCREMENT_COST = 1_500_000_000
"""At this cost the noise is far below the spread between stores, so a larger budget buys more increments."""
ROUND_BUDGET_SHARE = 0.3  # Of the budget left, what the plans in progress may spend at once.
SHIFT_ROUND_FACTOR = 0.3  # Multiplies `ROUND_BUDGET_SHARE` for a day after a shift, which may be false or recur.
SMALL_ROUND_FACTOR = 2.0  # Multiplies `ROUND_BUDGET_SHARE`.
PACE_EXPONENT = 5.5  # A round's budget is proportional to `round_pace` to this power.

SPEED = 1.05  # Multiplies the shared fraction that minimizes the modelled regret.
EXPLORATION_SPEED_FACTOR = 10.0  # Multiplies `SPEED`.
MAX_DEMANDED_FRACTION = 0.98  # Of the checkouts. Each store also applies `planner.MAX_SHARED_FRACTION` over time.
TRAFFIC_BUDGET_EXPONENT = 1.5  # The traffic of the stores with budget is about the budget left to this power.
MIN_BUDGET_LEFT_FRACTION = 0.1  # A lower bound on that base.
MIN_WASTE_GAP = 0.002  # Added to the gap of a wasted decision, so that the shared fraction stays finite.
MAX_OVERSHOOT = 3.3  # A large chain starts this many more plans than it needs, and keeps the fastest.
OVERSHOOT_PACE_EXPONENT = 3.0  # `MAX_OVERSHOOT` is proportional to the pace to this power.
OVERSHOOT_STORE_COUNT = 250.0  # The number of stores at which half of `MAX_OVERSHOOT` applies.
DEADLINE_PER_AGE = 0.07  # The time allowed for a run, per second of the offer's age, at a gap of 1.
MIN_DEADLINE_RUN_COUNT = 2.0  # The shortest deadline, in runs of a typical store. Otherwise no store might meet it.
SMALL_DEADLINE_FACTOR = 7.0  # Multiplies `DEADLINE_PER_AGE`.
MAX_PLAN_TIME_SHARE = 0.1  # Of the time left. It excludes stores with too few checkouts to gain from the result.
SMALL_PLAN_TIME_FACTOR = 0.3  # Multiplies `MAX_PLAN_TIME_SHARE`.
TYPICAL_PLAN_TIME_SHARE = 0.3  # Replaces that limit where it would exclude a typical store, as in a short campaign.

INCREMENT_PRICE = 10.0  # The value of one increment's budget, in checkouts at the best revenue.
PRICE_PACE_EXPONENT = 7.5  # The price is inversely proportional to `round_pace` to this power.
PRICE_STORE_COUNT = 12_000.0  # The chain size at which `INCREMENT_PRICE` holds. The price is inverse to the size.
MAX_TYPICAL_RUN_COUNT = 18.0  # The most runs per plan that the price alone can justify.
PLAN_EXTENSION = 1.35  # The offers that a plan names, over those that a typical store serves.
TRIGGER_SHARE = 0.7  # The runs at the trigger, over those that a typical store serves.
HOLD_SCALE = 0.4  # `hold_s`, over the time that a typical store needs for the runs after the first.
HOLD_PER_AGE = 2.5  # The largest `hold_s`, per second of the offers' age.
PLAN_LENGTH_PER_AGE = 0.15  # A plan's most decisions after its first run, per checkout of a typical store so far.
DENSE_LENGTH_PER_AGE = 2.8  # The same, for a plan that needs `min_offer_count` offers.
PENDING_STORE_COUNT = 250.0  # The number of stores at which half of the error is left to the chain.
PENDING_PACE_SCALE = 3.0  # Below a pace of 1 over this, the pending variance falls with the pace.


@dataclass(frozen=True, slots=True)
class ChainDemand:
    """One entry or column per segment, over all of the fit's offers.

    Attributes:
        pending_variance: The error variance that stores leave to the chain instead of exploring on account of it.
    """

    demands: list[Demand]
    cohort_rules: list[CohortRule]
    pending_variance: FloatArray


@dataclass(frozen=True, slots=True)
class _Plans:
    """As in `Demand`, by segment."""

    weight: FloatArray
    start_probability: FloatArray
    shared_fraction: FloatArray
    min_run_count: FloatArray
    hold_s: FloatArray


def create_empty_demand(offer_count: int, segment_count: int, budget_limit: int) -> ChainDemand:
    demand = Demand(0.0, _compute_increment_cost(budget_limit), 0.0, 1.0, 0.0, *np.zeros((3, offer_count)))
    return ChainDemand(
        [demand] * segment_count, [CohortRule(1, 0.0)] * segment_count, np.zeros((offer_count, segment_count))
    )


def compute_demand(inputs: DemandInputs) -> ChainDemand:
    chain = inputs.chain
    cost = _compute_increment_cost(chain.budget_limit)
    supply, cohort_rules = _compute_supply(inputs, cost), [CohortRule(1, 0.0)] * len(inputs.store_count)
    if chain.is_aggregated:
        supply, cohort_rules = pool_supply(inputs, supply)
    targets = compute_targets(inputs, supply)
    requirement = compute_mean_requirement(inputs, supply, targets)
    requirement = add_spread_requirement(requirement, inputs, supply, targets)
    requirement = add_factor_requirement(requirement, inputs, supply, targets)
    requirement = add_check_requirement(requirement, inputs, supply)
    requirement = add_survey_requirement(requirement, inputs, supply)
    plans = _compute_plans(inputs, requirement, supply)
    deadline_s = _compute_deadline_s(inputs, requirement, plans)
    columns = np.zeros((3, *inputs.fit.cell_variance.shape))
    columns[:, inputs.is_open] = np.array([plans.weight, requirement.run_length, deadline_s]) * requirement.is_useful
    scalars = np.column_stack([plans.start_probability, plans.shared_fraction, plans.min_run_count, plans.hold_s])
    # At a launch, busy stores keep up with a rising trigger, which saves budget. After a shift few of them are left.
    limits_trigger = bool(inputs.fit.shifts.confirmed)
    demands = [
        Demand(probability, cost, fraction, run_count, hold_s, weight, run_length, offer_deadline_s, limits_trigger)
        for (probability, fraction, run_count, hold_s), (weight, run_length, offer_deadline_s) in zip(
            scalars.tolist(), columns.transpose(2, 0, 1), strict=True
        )
    ]
    demands = add_monitoring(demands, inputs, supply)
    return ChainDemand(demands, cohort_rules, _compute_pending_variance(inputs, requirement, supply, deadline_s))


def _compute_increment_cost(budget_limit: int) -> int:
    """Split the budget evenly, so that no remainder is too small to use."""
    return max(2, budget_limit // (budget_limit // MAX_INCREMENT_COST + 1))


def _compute_supply(inputs: DemandInputs, cost: int) -> Supply:
    chain = inputs.chain
    round_share = ROUND_BUDGET_SHARE * SMALL_ROUND_FACTOR**inputs.small_chain_weight
    if inputs.fit.shift_age_s < DAY_S:
        round_share *= SHIFT_ROUND_FACTOR
    spendable = round_share * chain.budget_left_fraction * inputs.round_pace**PACE_EXPONENT * chain.budget_limit
    increment_count = inputs.store_count * spendable / cost + 1e-12
    variance, store_count = compute_noise_variance(cost), inputs.store_count
    return Supply(np.full(len(store_count), variance), variance, increment_count, store_count)


def _compute_plans(inputs: DemandInputs, requirement: Requirement, supply: Supply) -> _Plans:
    row_count = requirement.row_count.sum(axis=0) + 1e-12
    mix = requirement.row_count / row_count
    run_length = (mix * requirement.run_length).sum(axis=0) + 1
    # Each further run delays a round's evidence, and spreads its budget charge over one more row.
    store_count = inputs.store_count
    price = INCREMENT_PRICE * inputs.scarcity * PRICE_STORE_COUNT / store_count.sum()
    price /= inputs.round_pace**PRICE_PACE_EXPONENT
    delay_loss = requirement.relative_loss * store_count * run_length + 1e-12
    economic_count = np.minimum(np.sqrt(price * row_count / delay_loss), MAX_TYPICAL_RUN_COUNT)
    # Evidence that took longer than the offers have been known would be overtaken by the stores' own.
    age_s = (mix * inputs.age_s).sum(axis=0)
    elapsed_run_count = count_checkouts_so_far(inputs, age_s) / run_length
    length_limit = PLAN_LENGTH_PER_AGE * elapsed_run_count
    run_count = np.maximum.reduce(
        [
            np.minimum(economic_count, 1 + length_limit),
            np.minimum(row_count / supply.increment_count, 1 + inputs.scarcity * length_limit),
            np.minimum(requirement.min_offer_count, 1 + DENSE_LENGTH_PER_AGE * elapsed_run_count),
        ]
    ).clip(1, MAX_PLAN_OFFER_COUNT / PLAN_EXTENSION)
    weight = PLAN_EXTENSION * run_count * mix
    required_count = np.minimum(run_count, np.minimum(weight, 1).sum(axis=0)).clip(1)
    increment_count = np.minimum(row_count / required_count, supply.increment_count)
    weight = np.maximum(weight, requirement.spare_weight)
    run_count = np.minimum(run_count, np.minimum(weight, 1).sum(axis=0)).clip(1)
    length = run_count * run_length
    fraction = _compute_shared_fraction(inputs, requirement, supply, mix, increment_count, length)
    # Busy stores spend their budget first, so the traffic that can take part falls faster than the budget.
    traffic_share = max(inputs.chain.budget_left_fraction, MIN_BUDGET_LEFT_FRACTION) ** TRAFFIC_BUDGET_EXPONENT
    fraction = np.minimum(fraction / traffic_share, MAX_DEMANDED_FRACTION)
    return _Plans(
        weight=weight,
        start_probability=np.minimum(fraction / (1 - fraction) / length, 1),
        shared_fraction=fraction,
        # Under privacy noise, half a run holds a quarter of the information.
        min_run_count=np.maximum(np.rint(TRIGGER_SHARE * run_count), 1),
        hold_s=np.minimum(
            HOLD_SCALE * (run_count - 1) * run_length / inputs.checkouts_per_s,
            HOLD_PER_AGE * np.maximum(age_s - inputs.delay_s, 0),
        ),
    )


def _compute_shared_fraction(
    inputs: DemandInputs,
    requirement: Requirement,
    supply: Supply,
    mix: FloatArray,
    increment_count: FloatArray,
    plan_length: FloatArray,
) -> FloatArray:
    """Return the fraction f of the checkouts to share, by segment.

    n shared decisions per store take n / f checkouts, during which the missing rows cost regret. Another f * latency
    decisions are wasted on plans that the view overtakes. The best f balances the two.
    """
    comparison, store_count = inputs.comparison, inputs.store_count
    latency = plan_length + inputs.checkouts_per_s * (inputs.delay_s + supply.wait_s) + 1
    load = increment_count * plan_length / store_count / latency
    # A long plan also postpones what the store would have learned by itself.
    learned = plan_length / (plan_length + LOCAL_LEARNING_COUNT)
    gap = (mix * (comparison.gap + learned * (comparison.final_gap - comparison.gap))).sum(axis=0) + MIN_WASTE_GAP
    max_overshoot = MAX_OVERSHOOT * inputs.pace**OVERSHOOT_PACE_EXPONENT
    overshoot = 1 + max_overshoot * store_count.sum() / (store_count.sum() + OVERSHOOT_STORE_COUNT)
    speed = SPEED * EXPLORATION_SPEED_FACTOR**inputs.exploration_weight
    fraction: FloatArray = np.minimum(speed * np.sqrt(requirement.relative_loss / gap * load), overshoot * load)
    return fraction


def _compute_deadline_s(inputs: DemandInputs, requirement: Requirement, plans: _Plans) -> FloatArray:
    """Exclude stores whose runs would end too late to be useful, but not a typical store while time is left."""
    min_deadline_s = MIN_DEADLINE_RUN_COUNT * requirement.run_length / inputs.checkouts_per_s
    deadline_per_age = DEADLINE_PER_AGE * SMALL_DEADLINE_FACTOR**inputs.small_chain_weight
    remaining_per_run_s = inputs.remaining_s / plans.min_run_count
    limit_s = np.minimum(
        deadline_per_age * inputs.age_s / (inputs.comparison.gap**2 + 1e-6),
        MAX_PLAN_TIME_SHARE * SMALL_PLAN_TIME_FACTOR**inputs.small_chain_weight * remaining_per_run_s,
    )
    floor_s = np.minimum(min_deadline_s, TYPICAL_PLAN_TIME_SHARE * remaining_per_run_s)
    deadline_s: FloatArray = np.maximum(limit_s, floor_s)
    return deadline_s


def _compute_pending_variance(
    inputs: DemandInputs, requirement: Requirement, supply: Supply, deadline_s: FloatArray
) -> FloatArray:
    """A store need not explore an error that a large chain with budget and time left can measure more cheaply."""
    fit, store_count = inputs.fit, inputs.store_count
    row_supply = MAX_TYPICAL_RUN_COUNT * supply.increment_count.sum() / (requirement.row_count.sum() + 1e-12)
    chain_variance = np.minimum(fit.chain_variance[:, None], fit.cell_variance)
    variance = chain_variance * store_count.sum() / (store_count.sum() + PENDING_STORE_COUNT)
    variance += (fit.cell_variance - chain_variance) * store_count / (store_count + PENDING_STORE_COUNT)
    timely_share = np.zeros_like(variance)
    timely_share[inputs.is_open] = np.minimum(inputs.checkouts_per_s * deadline_s / requirement.run_length, 1)
    pending: FloatArray = min(1, row_supply, inputs.pace * PENDING_PACE_SCALE) * variance * timely_share
    return pending
