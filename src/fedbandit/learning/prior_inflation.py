"""Widens the prior of a small chain, whose evidence cannot show how much its stores differ or its rates change.

journal/wrong-views.md gives what each adjustment gains and costs.
"""

from dataclasses import replace

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.prior import (
    DEFAULT_DRIFT_VARIANCE_PER_DAY,
    DEFAULT_MEAN_VARIANCE,
    DEFAULT_VALUE_SLOPE_SD,
    Prior,
)

HALF_WEIGHT_STORE_COUNT = 1000.0
INFLATED_VARIANCE = 0.2
INFLATED_MISFIT_PROBABILITY = 0.6
INFLATED_OUTLIER_PROBABILITY = 1e-3


def compute_inflation_weight(store_count: float) -> float:
    """Return about 1 for a chain of 500 stores or fewer, and about 0 from 3,000."""
    return 1 / (1 + (store_count / HALF_WEIGHT_STORE_COUNT) ** 3)


def inflate_prior(prior: Prior, centred_log_value: FloatArray, store_count: float) -> Prior:
    """Move `prior` towards that of a store without a view as `store_count` falls.

    With one noised increment per store, a small chain mistakes the spread between stores for one between offers.
    """
    weight = compute_inflation_weight(store_count)
    if weight > 0.5:
        prior = _replace_factors(prior, centred_log_value)
    return replace(
        prior,
        store_variance=np.maximum(prior.store_variance, weight * INFLATED_VARIANCE - prior.mean_variance),
        drift_variance_per_day=np.maximum(prior.drift_variance_per_day, weight * DEFAULT_DRIFT_VARIANCE_PER_DAY),
        outlier_probability=max(prior.outlier_probability, weight**2 * INFLATED_OUTLIER_PROBABILITY),
        misfit_probability=max(prior.misfit_probability, weight * INFLATED_MISFIT_PROBABILITY),
        pending_variance=None if prior.pending_variance is None else (1 - weight) * prior.pending_variance,
    )


def _replace_factors(prior: Prior, centred_log_value: FloatArray) -> Prior:
    """Replace the measured factors by the default prior's slope in log value, for the offers that lack evidence."""
    unmeasured_share = np.minimum(prior.mean_variance / DEFAULT_MEAN_VARIANCE, 1) ** 2
    slope = DEFAULT_VALUE_SLOPE_SD * centred_log_value * unmeasured_share
    return replace(
        prior,
        mean_rate=prior.mean_rate * np.exp(slope**2 / 2),
        store_variance=prior.store_variance + (prior.loadings**2).sum(axis=0),
        loadings=slope[None],
    )
