"""The rows that imprecise or old estimates of the mean rates require."""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.demand_inputs import DemandInputs
from fedbandit.learning.requirements import KEEP_FACTOR, Requirement, Supply, compute_decision_cost
from fedbandit.protocol.clock import DAY_S

PACE_RUN_EXPONENT = 0.8  # A run's length is inversely proportional to `round_pace` to this power.
RUN_SCALE = 0.7  # Multiplies the run length at which privacy noise equals the spread between stores.
ROW_OVERHEAD_VARIANCE = 8.0  # A row's share of a budget lengthens its run as this much more noise would.
SMALL_RUN_FACTOR = 0.42  # Multiplies `RUN_SCALE` in a small chain.
EXPLORATION_RUN_FACTOR = 0.33  # A further factor. It shortens a run to about the trial that a store makes anyway.
TRIGGER_STORE_COUNT = 1300.0  # Over the chain's size, a row's precision relative to the view's at the trigger.
MAX_OWN_TRIGGER_SHARE = 0.4  # The trigger's largest precision, relative to that of a segment's own effect.
MIN_RUN_LENGTH = 16.0  # In decisions. The trigger shortens no run below it.
VALUE_SCALE = 0.85  # Multiplies the modelled regret of an error in a mean.
OWN_VALUE_SCALE = 2.3  # A further factor, for a segment's own error.
DRIFT_VALUE_SCALE = 0.5  # A further factor, for the error that drift adds.
LOCAL_HORIZON = 15.0  # The time that a store takes to overrule its prior, in multiples of the prior's weight.
SMALL_LEARNED_EXPONENT = 2.0  # How fast a small chain's horizon shrinks as its stores learn by themselves.
UNEXPLORED_HORIZON_EXPONENT = 0.6  # How fast the horizon grows as an offer becomes less likely to be the best.
HORIZON_PER_AGE = 20.0  # The longest horizon, in multiples of a typical store's checkouts so far.
FIRST_ROUND_DECISION_COUNT = 400_000.0  # About what the whole chain needs to rank its offers once.
MAX_PRECISION_GROWTH = 24.0  # Per round, so that poor offers are dropped before the next one.

SPARE_TARGET_SCALE = 0.35  # The target precision for rows that cost no budget, over the regular one, at a pace of 1.
SPARE_PACE_EXPONENT = 0.7  # That ratio is inversely proportional to the pace to this power.


@dataclass(frozen=True, slots=True)
class Targets:
    """The precisions that are worth buying, and the run that buys the most precision per decision.

    Attributes:
        chain_precision: For an offer's chain-wide error, which any segment's rows reduce.
        own_precision: For the error that only the segment's own rows reduce.
        segment_share: Each segment's share of the rows for the chain-wide error.
        row_spread: The variance of a row that no run length removes.
        run_redemptions: By segment, the redemptions that the run expects.
        run_precision: By segment, the precision of its row.
    """

    chain_precision: FloatArray
    own_precision: FloatArray
    segment_share: FloatArray
    row_spread: float
    run_length: FloatArray
    run_redemptions: FloatArray
    run_precision: FloatArray


def compute_targets(inputs: DemandInputs, supply: Supply) -> Targets:
    """An error variance v costs about `loss * v`, and a unit of precision `price`: a target is sqrt(loss / price)."""
    spread = inputs.fit.spread
    # An increment's other rows cancel most of the store level.
    row_spread = spread.store_variance + spread.level_variance / 3
    # A run buys the most precision per decision where privacy noise and the spread between stores are equal.
    run_scale = RUN_SCALE * SMALL_RUN_FACTOR**inputs.small_chain_weight
    run_scale *= EXPLORATION_RUN_FACTOR**inputs.exploration_weight
    redemptions = (
        run_scale
        / inputs.round_pace**PACE_RUN_EXPONENT
        * np.sqrt((supply.noise_variance + ROW_OVERHEAD_VARIANCE) / row_spread)
    )
    run_length = redemptions / inputs.comparison.design_rate / inputs.eligibility
    run_precision = _compute_row_precision(redemptions, supply, row_spread)
    price = compute_decision_cost(inputs) * run_length / run_precision
    share = inputs.store_count / price**2
    share /= share.sum(axis=1, keepdims=True)
    precisions = _compute_target_precisions(inputs, price, (share * price).sum(axis=1, keepdims=True))
    return Targets(*precisions, share, row_spread, run_length, redemptions, run_precision)


def compute_mean_requirement(inputs: DemandInputs, supply: Supply, targets: Targets) -> Requirement:
    comparison = inputs.comparison
    chain_variance, own_variance = comparison.chain_variance, comparison.own_variance
    chain_ratio, own_ratio = targets.chain_precision * chain_variance, targets.own_precision * own_variance
    chain_growth = np.clip(chain_ratio - 1, 0, MAX_PRECISION_GROWTH)
    own_growth = np.clip(own_ratio - 1, 0, 1) * own_variance / (own_variance + chain_variance)
    precision = np.maximum(targets.segment_share * chain_growth / chain_variance, own_growth / own_variance)
    removed = chain_variance * chain_growth / (1 + chain_growth) + own_variance * own_growth / (1 + own_growth)

    # The trigger: a row is worth its budget when its precision is a set fraction of the view's.
    trigger_precision = np.maximum(
        TRIGGER_STORE_COUNT / inputs.store_count.sum() / chain_variance,
        precision.sum(axis=0) / supply.increment_count,
    )
    # Few rows cover one segment and offer. Short runs let a poor offer be dropped before it has cost a long one.
    trigger_precision = np.minimum(trigger_precision, MAX_OWN_TRIGGER_SHARE / own_variance)
    noise_share = np.maximum(1 - trigger_precision * targets.row_spread, 0.01)
    redemptions = np.minimum(np.sqrt(supply.noise_variance * trigger_precision / noise_share), targets.run_redemptions)
    shortest_share = np.minimum(MIN_RUN_LENGTH / targets.run_length, 1)
    redemptions = np.maximum(redemptions, shortest_share * targets.run_redemptions)
    # The targets are lower while the budget is short, but a further row in a plan uses none of it.
    ratio = np.maximum(chain_ratio, own_ratio)
    spare_ratio = ratio * SPARE_TARGET_SCALE / inputs.pace**SPARE_PACE_EXPONENT
    return Requirement(
        row_count=precision / _compute_row_precision(redemptions, supply, targets.row_spread),
        spare_weight=np.clip(2 * (spare_ratio - 1), 0, 1),
        is_useful=KEEP_FACTOR * np.maximum(ratio, spare_ratio) > 1,
        relative_loss=(comparison.density * removed).sum(axis=0) / 2,
        run_length=targets.run_length * redemptions / targets.run_redemptions,
        min_offer_count=np.ones_like(inputs.store_count),
    )


def count_checkouts_so_far(inputs: DemandInputs, age_s: FloatArray) -> FloatArray:
    """Return a typical store's checkouts in `age_s`, plus its share of those that the chain's first round takes."""
    checkout_count: FloatArray = inputs.checkouts_per_s * age_s + FIRST_ROUND_DECISION_COUNT / inputs.store_count.sum()
    return checkout_count


def _compute_row_precision(redemptions: FloatArray, supply: Supply, row_spread: float) -> FloatArray:
    precision: FloatArray = 1 / ((supply.noise_variance / redemptions + 1) / redemptions + row_spread)
    return precision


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
    age = count_checkouts_so_far(inputs, inputs.age_s)
    remaining = np.minimum(inputs.checkouts_per_s * inputs.remaining_s, HORIZON_PER_AGE * age)
    horizon = 1 / (1 / local_horizon + 1 / remaining)
    # By now, a small chain's stores may have learned the same by themselves.
    learned_ratio = inputs.checkouts_per_s * inputs.age_s / local_horizon
    horizon /= (1 + learned_ratio) ** (SMALL_LEARNED_EXPONENT * inputs.small_chain_weight)
    loss_per_checkout = VALUE_SCALE * inputs.store_count * comparison.best_revenue * comparison.density / 2
    static_target = np.sqrt((loss_per_checkout * horizon).sum(axis=1, keepdims=True) / chain_price)
    # Holding a Kalman filter at variance v takes q / v^2 of precision per checkout.
    drift_per_checkout = inputs.fit.components.drift_variance_per_day / DAY_S / inputs.checkouts_per_s
    drift_loss = DRIFT_VALUE_SCALE * loss_per_checkout.sum(axis=1, keepdims=True)
    drift_target = np.cbrt(drift_loss / (2 * chain_price * drift_per_checkout))
    return np.minimum(static_target, drift_target), np.sqrt(OWN_VALUE_SCALE * loss_per_checkout * horizon / price)
