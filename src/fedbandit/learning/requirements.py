"""The three reasons to ask for evidence: an imprecise mean, an imprecise spread between stores, and a possible jump.

Each is weighed against the regret of the shared decisions that it takes. Arrays are as in `demand_inputs`.
"""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray
from fedbandit.learning.demand_inputs import DemandInputs
from fedbandit.learning.factors import TYPICAL_RANK
from fedbandit.protocol.clock import DAY_S

MIN_GAP = 0.1  # Added to every gap, for the budget that a decision uses.
PACE_PRICE_EXPONENT = 1.4
KEEP_FACTOR = 1.6  # A row in progress is finished until the precision is this many times its target.

PACE_RUN_EXPONENT = 0.5
RUN_SCALE = 0.95
TRIGGER_STORE_COUNT = 800.0  # Over the chain's size, a row's precision relative to the view's at the trigger.
VALUE_SCALE = 0.85
OWN_VALUE_SCALE = 1.0
DRIFT_VALUE_SCALE = 0.5
LOCAL_HORIZON = 15.0  # The time that a store takes to overrule its prior, in multiples of the prior's weight.
UNEXPLORED_HORIZON_EXPONENT = 0.6
HORIZON_PER_AGE = 3.5
FIRST_ROUND_DECISION_COUNT = 400_000.0  # About what the whole chain needs to rank its offers once.
MAX_PRECISION_GROWTH = 7.0  # Per round, so that poor offers are dropped before the next one.

MIN_RELEVANT_VARIANCE = 0.005  # A smaller store-offer variance hardly changes a store's decisions.
SPREAD_ERROR_SCALE = 1.0
SPREAD_ROW_SHARE = 0.3
SPREAD_OFFER_COUNT = 6.0
SPREAD_LOSS = 0.002
CONTENDER_DENSITY = 0.1  # Relative to the highest density.
SETTLED_VARIANCE = 0.02

FACTOR_VALUE_SCALE = 0.3
FACTOR_OFFER_COUNT = 16.0
MAX_FACTOR_GROWTH = 1.0
LOCAL_LEARNING_COUNT = 1500.0  # The decisions in which a store alone gains half of what it can.
EXPLORATION_DISCOUNT = 0.8

JUMP_LOSS = 0.005  # The expected regret of an unnoticed jump, as a fraction of the best revenue.
CHECK_SCALE = 2.6  # The redemptions that a check expects from a contender, in standard deviations of noise.
CHECK_ALARM_RANGE = (-3.0, 6.0)


@dataclass(frozen=True, slots=True)
class Supply:
    """What rows cost and how many can be had.

    Attributes:
        noise_variance: By segment, the privacy noise in one store's row, or that row's part of a cohort's noise.
        single_noise_variance: The noise in a row that covers one store.
        increment_count: By segment, the increments that the budget allows for this round.
        segment_weight: The preference among the segments for evidence that any of them could give.
        spread_weight: The same for evidence on the spread, which must come from single stores.
        wait_s: The time that an increment waits for its cohort.
    """

    noise_variance: FloatArray
    single_noise_variance: float
    increment_count: FloatArray
    segment_weight: FloatArray
    spread_weight: FloatArray
    wait_s: float = 0.0


@dataclass(frozen=True, slots=True)
class Requirement:
    """The rows to gather in this round.

    Attributes:
        is_useful: Whether a row that is already being gathered is worth finishing.
        relative_loss: By segment, the regret per checkout that the rows remove, as a fraction of the best revenue.
        min_offer_count: The fewest offers per plan with which the rows serve their purpose.
    """

    row_count: FloatArray
    is_useful: BoolArray
    relative_loss: FloatArray
    run_length: FloatArray
    min_offer_count: FloatArray


@dataclass(frozen=True, slots=True)
class _FullRun:
    """A run that buys the most precision per decision."""

    length: FloatArray
    precision: float


def compute_mean_requirement(inputs: DemandInputs, supply: Supply) -> Requirement:
    """An error variance v costs about `stake * v`, and a unit of precision `price`: the target is sqrt(stake / price).

    There is one target for an offer's chain-wide error, which any segment's rows reduce, and one for each segment.
    """
    comparison, spread = inputs.comparison, inputs.fit.spread
    chain_variance, own_variance = comparison.chain_variance, comparison.own_variance
    # An increment's other rows cancel most of the store level.
    row_spread = spread.store_variance + spread.level_variance / 3

    def get_row_precision(redemptions: FloatArray) -> FloatArray:
        return np.asarray(1 / ((supply.noise_variance / redemptions + 1) / redemptions + row_spread))

    # A run buys the most precision per decision where privacy noise and the spread between stores are equal.
    full_redemptions = RUN_SCALE / inputs.pace**PACE_RUN_EXPONENT * np.sqrt(supply.noise_variance / row_spread)
    run_length = full_redemptions / comparison.design_rate / inputs.eligibility
    price = _get_decision_cost(inputs) * run_length / get_row_precision(full_redemptions)
    share = supply.segment_weight / price**2
    share /= share.sum(axis=1, keepdims=True)
    chain_target, own_target = _compute_target_precisions(inputs, price, (share * price).sum(axis=1, keepdims=True))

    chain_growth = np.clip(chain_target * chain_variance - 1, 0, MAX_PRECISION_GROWTH)
    own_growth = np.clip(own_target * own_variance - 1, 0, 1) * own_variance / (own_variance + chain_variance)
    precision = np.maximum(share * chain_growth / chain_variance, own_growth / own_variance)
    removed = chain_variance * chain_growth / (1 + chain_growth) + own_variance * own_growth / (1 + own_growth)

    # The trigger: a row is worth its budget when its precision is a set fraction of the view's.
    trigger_precision = np.maximum(
        TRIGGER_STORE_COUNT / inputs.store_count.sum() / chain_variance,
        precision.sum(axis=0) / supply.increment_count,
    )
    noise_share = np.maximum(1 - trigger_precision * row_spread, 0.01)
    redemptions = np.minimum(np.sqrt(supply.noise_variance * trigger_precision / noise_share), full_redemptions)
    mean_requirement = Requirement(
        row_count=precision / get_row_precision(redemptions),
        is_useful=KEEP_FACTOR * np.maximum(chain_target * chain_variance, own_target * own_variance) > 1,
        relative_loss=(comparison.density * removed).sum(axis=0) / 2,
        run_length=run_length * redemptions / full_redemptions,
        min_offer_count=np.ones_like(inputs.store_count),
    )
    full_run = _FullRun(np.broadcast_to(run_length, price.shape), float(get_row_precision(full_redemptions).min()))
    requirement = _add_spread_requirement(mean_requirement, inputs, supply, full_run)
    return _add_factor_requirement(requirement, inputs, supply, full_run, chain_target)


def _add_dense_rows(
    requirement: Requirement,
    row_count: FloatArray,
    is_useful: BoolArray,
    relative_loss: FloatArray | float,
    full_run: _FullRun,
    offer_count: float,
) -> Requirement:
    """Add a need for full runs in plans of `offer_count` offers. Such rows serve the other needs too."""
    total_count = np.maximum(requirement.row_count, row_count) + 1e-12
    dense_share = row_count.sum(axis=0) / total_count.sum(axis=0)
    return Requirement(
        row_count=total_count,
        is_useful=requirement.is_useful | is_useful,
        relative_loss=requirement.relative_loss + relative_loss,
        run_length=requirement.run_length + row_count / total_count * (full_run.length - requirement.run_length),
        min_offer_count=np.maximum(requirement.min_offer_count, 1 + (offer_count - 1) * dense_share),
    )


def _add_factor_requirement(
    requirement: Requirement, inputs: DemandInputs, supply: Supply, full_run: _FullRun, chain_target: FloatArray
) -> Requirement:
    """Variance that unknown loadings leave unexplained costs as much as the same error variance of a mean."""
    factors = inputs.fit.factors
    variance = factors.unresolved_variance[inputs.is_open, None]
    # A row measures a loading only as well as the increment's other rows measure the store's factors.
    signal = factors.factor_variance / TYPICAL_RANK * FACTOR_OFFER_COUNT * full_run.precision
    efficiency = signal / (1 + signal) / TYPICAL_RANK
    ratio = chain_target * variance * np.sqrt(FACTOR_VALUE_SCALE * factors.probability * efficiency)
    growth = np.clip(ratio - 1, 0, MAX_FACTOR_GROWTH) * _get_settled_share(inputs)
    share = supply.spread_weight / (supply.spread_weight.sum() + 1e-12)
    row_count = growth / variance / efficiency / full_run.precision * share
    removed = factors.probability * variance * growth / (1 + growth)
    loss = FACTOR_VALUE_SCALE * (inputs.comparison.density * removed).sum(axis=0) / 2
    return _add_dense_rows(
        requirement, row_count, (KEEP_FACTOR * ratio > 1) & (share > 0), loss, full_run, FACTOR_OFFER_COUNT
    )


def _add_spread_requirement(
    requirement: Requirement, inputs: DemandInputs, supply: Supply, full_run: _FullRun
) -> Requirement:
    """Stores explore in proportion to the spread, so it must be known before they have done so."""
    comparison, growth = inputs.comparison, compute_spread_growth(inputs)
    share = comparison.density * supply.spread_weight
    is_contender = (comparison.density > CONTENDER_DENSITY * comparison.density.max(axis=0)) & (
        supply.spread_weight > 0
    )
    row_count = SPREAD_ROW_SHARE * growth * supply.increment_count.sum() * is_contender * share / (share.sum() + 1e-12)
    is_useful = is_contender & (KEEP_FACTOR * _get_spread_ratio(inputs) > 1)
    return _add_dense_rows(requirement, row_count, is_useful, SPREAD_LOSS * growth, full_run, SPREAD_OFFER_COUNT)


def compute_spread_growth(inputs: DemandInputs) -> float:
    """Return how far the spread's precision is below its target, from 0 to 1."""
    return float(np.clip(_get_spread_ratio(inputs) - 1, 0, 1)) * _get_settled_share(inputs)


def _get_settled_share(inputs: DemandInputs) -> float:
    """Return about 1 once the contenders' means are known. Dense plans are slow, and would delay that."""
    comparison = inputs.comparison
    mean_variance = (comparison.density * comparison.chain_variance).sum() / comparison.density.sum()
    return float(np.exp(-mean_variance / SETTLED_VARIANCE))


def add_check_requirement(requirement: Requirement, inputs: DemandInputs, supply: Supply) -> Requirement:
    """Checks every T seconds cost `cost / T`, and leave a jump unnoticed for T / 2: the best T bounds its odds."""
    comparison, fit = inputs.comparison, inputs.fit
    length = CHECK_SCALE * np.sqrt(supply.single_noise_variance) / comparison.contender_rate / inputs.eligibility
    cost = (_get_decision_cost(inputs) * length).mean(axis=1, keepdims=True)
    loss_per_s = JUMP_LOSS * inputs.checkouts_per_s * inputs.store_count @ comparison.best_revenue
    threshold = np.sqrt(2 * cost * fit.jumps_per_day / DAY_S / loss_per_s) + cost / (loss_per_s * inputs.remaining_s)
    odds = fit.jump_odds[inputs.is_open, None]
    alarm = np.clip(np.log(odds / threshold + 1e-12), *CHECK_ALARM_RANGE)
    is_due = alarm > CHECK_ALARM_RANGE[0]
    share = supply.segment_weight / supply.segment_weight.sum(axis=1, keepdims=True)
    return Requirement(
        row_count=np.maximum(requirement.row_count, np.logaddexp(0, 2 * alarm) / 2 * is_due * share),
        is_useful=requirement.is_useful | is_due,
        relative_loss=requirement.relative_loss + JUMP_LOSS * (np.minimum(odds, 1) * is_due).sum(),
        run_length=np.where(requirement.is_useful, requirement.run_length, length),
        min_offer_count=requirement.min_offer_count,
    )


def _get_decision_cost(inputs: DemandInputs) -> FloatArray:
    """Return the regret of one shared decision, marked up while the budget runs ahead of its period."""
    comparison = inputs.comparison
    # Until a store has explored, its private decisions are no better than the view's best offer.
    unexplored = LOCAL_LEARNING_COUNT / (LOCAL_LEARNING_COUNT + inputs.checkouts_per_s * inputs.age_s)
    gap = comparison.final_gap - EXPLORATION_DISCOUNT * unexplored * (comparison.final_gap - comparison.gap)
    cost: FloatArray = (gap + MIN_GAP) * comparison.best_revenue / inputs.pace**PACE_PRICE_EXPONENT
    return cost


def _compute_target_precisions(
    inputs: DemandInputs, price: FloatArray, chain_price: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """An error matters until the store's own data overrule it, the offer ends, or drift supersedes it."""
    comparison = inputs.comparison
    variance = comparison.store_variance + comparison.chain_variance + comparison.own_variance
    local_horizon = LOCAL_HORIZON / comparison.contender_rate / variance
    # Stores explore an unlikely offer later or never, so an error in its mean lasts longer.
    local_horizon /= (np.sqrt(2 * np.pi * variance) * comparison.density + 1e-12) ** UNEXPLORED_HORIZON_EXPONENT
    # Evidence that pays off only much later can wait until the spread is known and plans are dense.
    age = inputs.checkouts_per_s * inputs.age_s + FIRST_ROUND_DECISION_COUNT / inputs.store_count.sum()
    remaining = np.minimum(inputs.checkouts_per_s * inputs.remaining_s, HORIZON_PER_AGE * age)
    horizon = 1 / (1 / local_horizon + 1 / remaining)
    stake_per_checkout = VALUE_SCALE * inputs.store_count * comparison.best_revenue * comparison.density / 2
    static_target = np.sqrt((stake_per_checkout * horizon).sum(axis=1, keepdims=True) / chain_price)
    # Holding a Kalman filter at variance v takes q / v^2 of precision per checkout.
    drift_per_checkout = inputs.fit.components.drift_variance_per_day / DAY_S / inputs.checkouts_per_s
    drift_stake = DRIFT_VALUE_SCALE * stake_per_checkout.sum(axis=1, keepdims=True)
    drift_target = np.cbrt(drift_stake / (2 * chain_price * drift_per_checkout))
    return np.minimum(static_target, drift_target), np.sqrt(OWN_VALUE_SCALE * stake_per_checkout * horizon / price)


def _get_spread_ratio(inputs: DemandInputs) -> float:
    """Return the target precision of the store-offer variance over its present one."""
    spread = inputs.fit.spread
    relative_error = spread.store_variance_error / (spread.store_variance + MIN_RELEVANT_VARIANCE)
    scaled_error = relative_error * inputs.comparison.contention / SPREAD_ERROR_SCALE
    return float(scaled_error**2 * np.sqrt(inputs.store_count.sum()))
