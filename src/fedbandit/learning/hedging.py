"""Widens the prior of a small chain, whose evidence cannot show how much its stores differ or its rates change."""

from dataclasses import replace

import numpy as np

from fedbandit.learning.prior import DEFAULT_DRIFT_VARIANCE_PER_DAY, Prior

HALF_DOUBT_STORE_COUNT = 1000.0
DOUBTED_STORE_VARIANCE = 0.1
PENDING_DOUBT = 1.0
DOUBTED_OUTLIER_PROBABILITY = 1e-3
DRIFT_DOUBT = 1.0


def hedge_prior(prior: Prior, store_count: float) -> Prior:
    """Return `prior`, moved towards the caution of a store without a view as `store_count` falls."""
    doubt = 1 / (1 + (store_count / HALF_DOUBT_STORE_COUNT) ** 3)
    return replace(
        prior,
        store_variance=prior.store_variance + doubt * DOUBTED_STORE_VARIANCE,
        drift_variance_per_day=np.maximum(prior.drift_variance_per_day, DRIFT_DOUBT * doubt * DEFAULT_DRIFT_VARIANCE_PER_DAY),
        outlier_probability=max(prior.outlier_probability, doubt * DOUBTED_OUTLIER_PROBABILITY),
        pending_variance=None if prior.pending_variance is None else (1 - PENDING_DOUBT * doubt) * prior.pending_variance,
    )
