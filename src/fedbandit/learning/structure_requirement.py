"""The rows required to learn how stores differ: by how much, and along which factors. Both need dense plans."""

import numpy as np

from fedbandit.learning.demand_inputs import DemandInputs
from fedbandit.learning.factors import TYPICAL_RANK
from fedbandit.learning.mean_requirement import Targets
from fedbandit.learning.requirements import KEEP_FACTOR, Requirement, Supply, add_dense_rows, compute_settled_share
from fedbandit.learning.spread import MIN_RELEVANT_VARIANCE

SPREAD_SETTLED_EXPONENT = 8.0  # In a large chain, the spread's rows grow with this power of the settled share.
SPREAD_ERROR_SCALE = 1.3  # Proportional to the relative error that is accepted in the store-offer variance.
EXPLORATION_COUNT = 5000.0  # The decisions in which a store does most of its exploration.
SMALL_LATENESS_EXPONENT = 4.0  # How fast a small chain's target falls after `EXPLORATION_COUNT` checkouts.
SPREAD_ROW_SHARE = 0.3  # The most rows for the spread, per increment that the round's budget allows.
SPREAD_OFFER_COUNT = 5.0  # The offers per plan for measuring the spread.
SPREAD_RUN_SCALE = 0.4  # The redemptions that such a run expects, times the store-offer variance.
SPREAD_LOSS = 0.1  # The relative regret of an unknown spread, per unit of store-offer variance.
CONTENDER_DENSITY = 0.1  # Relative to the highest density.

FACTOR_VALUE_SCALE = 0.9  # The value of resolving factor variance, relative to the same error variance of a mean.
FACTOR_PROBABILITY_EXPONENT = 1.5  # That value is proportional to the probability of factors to this power.
FACTOR_LOSS_SCALE = 6.0  # Multiplies the modelled regret of unresolved factors, which sets the shared fraction.
FACTOR_OFFER_COUNT = 16.0  # The offers per plan for measuring the loadings.
MAX_FACTOR_GROWTH = 4.0  # The most precision that one round adds, over the present precision.


def add_spread_requirement(
    requirement: Requirement, inputs: DemandInputs, supply: Supply, targets: Targets
) -> Requirement:
    """Stores explore in proportion to the spread, so it must be known before they have done so."""
    comparison, ratio = inputs.comparison, _compute_spread_ratio(inputs)
    exponent = SPREAD_SETTLED_EXPONENT ** (1 - inputs.small_chain_weight)
    growth = float(np.clip(ratio - 1, 0, 1)) * compute_settled_share(inputs) ** exponent
    share = comparison.density * supply.spread_weight
    is_contender = (comparison.density > CONTENDER_DENSITY * comparison.density.max(axis=0)) & (
        supply.spread_weight > 0
    )
    row_count = SPREAD_ROW_SHARE * growth * supply.increment_count.sum() * is_contender * share / (share.sum() + 1e-12)
    is_useful = is_contender & (KEEP_FACTOR * ratio > 1)
    # A run measures a variance best where its sampling variance is about as large.
    spread = inputs.fit.spread
    redemptions = SPREAD_RUN_SCALE / (spread.store_variance + MIN_RELEVANT_VARIANCE)
    stretch = np.maximum(redemptions / targets.run_redemptions, 1)
    loss = SPREAD_LOSS * spread.store_variance * growth
    length = stretch * targets.run_length
    return add_dense_rows(requirement, row_count / stretch, is_useful, loss, length, SPREAD_OFFER_COUNT)


def add_factor_requirement(
    requirement: Requirement, inputs: DemandInputs, supply: Supply, targets: Targets
) -> Requirement:
    """Variance that unknown loadings leave unexplained costs as much as the same error variance of a mean."""
    factors = inputs.fit.factors
    variance = factors.unresolved_variance[inputs.is_open, None]
    # A row measures a loading only as well as the increment's other rows measure the store's factors.
    signal = factors.factor_variance / TYPICAL_RANK * FACTOR_OFFER_COUNT * targets.run_precision.min()
    efficiency = signal / (1 + signal) / TYPICAL_RANK
    confidence = factors.probability**FACTOR_PROBABILITY_EXPONENT
    ratio = targets.chain_precision * variance * np.sqrt(FACTOR_VALUE_SCALE * confidence * efficiency)
    growth = np.clip(ratio - 1, 0, MAX_FACTOR_GROWTH) * compute_settled_share(inputs)
    share = supply.spread_weight / (supply.spread_weight.sum() + 1e-12)
    row_count = growth / variance / efficiency / targets.run_precision.min() * share
    removed = factors.probability * variance * growth / (1 + growth)
    loss = FACTOR_LOSS_SCALE * (inputs.comparison.density * removed).sum(axis=0) / 2
    return add_dense_rows(
        requirement, row_count, (KEEP_FACTOR * ratio > 1) & (share > 0), loss, targets.run_length, FACTOR_OFFER_COUNT
    )


def _compute_spread_ratio(inputs: DemandInputs) -> float:
    """Return the target precision of the store-offer variance over its present one."""
    scaled_error = inputs.fit.spread.relative_error * inputs.comparison.contention / SPREAD_ERROR_SCALE
    # A small chain may not reach the target before its stores have explored, and the spread matters little after that.
    lateness = 1 + inputs.checkouts_per_s * inputs.age_s.min() / EXPLORATION_COUNT
    discount = lateness ** (SMALL_LATENESS_EXPONENT * inputs.small_chain_weight)
    return float(scaled_error**2 * np.sqrt(inputs.store_count.sum()) / discount)
