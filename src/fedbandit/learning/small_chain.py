"""What changes for a chain too small to settle its uncertainty before its stores have explored.

A large chain can wait for more rows. A small one gets few more, so its prior uses upper bounds: too narrow a prior
costs far more than too wide. journal/wrong-views.md gives what each adjustment gains.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.chain_size import compute_small_chain_weight
from fedbandit.learning.fit_result import Fit
from fedbandit.learning.prior import DEFAULT_MEAN_VARIANCE, DEFAULT_STORE_VARIANCE
from fedbandit.learning.spread import Spread

STORE_VARIANCE_MARGIN_SD = 6.0  # The most that is added to the store-offer variance, in its standard errors.


def compute_spread_margin(spread: Spread, store_count: float) -> float:
    """Return the distance from the estimated store-offer variance to its upper bound."""
    return STORE_VARIANCE_MARGIN_SD * compute_small_chain_weight(store_count) * spread.store_variance_error


def bound_store_variance(fit: Fit, store_count: float) -> FloatArray:
    """Return the prior's store-offer variance by offer, with a last entry for an offer that the fit lacks.

    A store alone assumes that its offers differ by a default variance. The part of it that the segment means do not
    explain stays the store's own, until the rows rule that out.
    """
    spread, components = fit.spread, fit.components
    estimate = np.log1p(spread.store_variance)
    explained = components.offer_variance + components.segment_variance + estimate
    margin = compute_spread_margin(spread, store_count)
    excess = np.clip(DEFAULT_MEAN_VARIANCE + DEFAULT_STORE_VARIANCE - explained, 0, margin)
    variance: FloatArray = np.append(fit.factors.own_variance, estimate) + excess
    return variance
