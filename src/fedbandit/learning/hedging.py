"""Widens the prior of a small chain, whose evidence cannot show how much its stores differ or its rates change."""

from dataclasses import replace

import numpy as np

from fedbandit.learning.prior import DEFAULT_DRIFT_VARIANCE_PER_DAY, DEFAULT_MEAN_VARIANCE, DEFAULT_VALUE_SLOPE_SD, FloatArray, Prior

HALF_DOUBT_STORE_COUNT = 1000.0
WIDE_STORE_VARIANCE = 0.12
WIDE_OUTLIER_PROBABILITY = 0.002
DOUBTED_VARIANCE = 0.2
DOUBTED_MISFIT_PROBABILITY = 0.6
DOUBTED_OUTLIER_PROBABILITY = 0.0
DRIFT_DOUBT = 1.0


def compute_doubt(store_count: float) -> float:
    """Return about 1 for a chain of 500 stores or fewer, and about 0 from 3,000."""
    return 1 / (1 + (store_count / HALF_DOUBT_STORE_COUNT) ** 3)


def hedge_prior(prior: Prior, centred_log_value: FloatArray, store_count: float) -> Prior:
    """Return `prior`, moved towards the caution of a store without a view as `store_count` falls."""
    doubt = compute_doubt(store_count)
    is_wide = float(np.median(prior.store_variance) > WIDE_STORE_VARIANCE and (prior.loadings**2).sum(axis=0).mean() < 0.05 * WIDE_STORE_VARIANCE)
    if doubt > 0.5:
        # Measured factors would be noise. The slope in log value is as unknown as without a view, for unmeasured offers.
        unmeasured_share = np.minimum(prior.mean_variance / DEFAULT_MEAN_VARIANCE, 1) ** 2
        slope = DEFAULT_VALUE_SLOPE_SD * centred_log_value * unmeasured_share
        store_variance = prior.store_variance + (prior.loadings**2).sum(axis=0)
        prior = replace(prior, mean_rate=prior.mean_rate * np.exp(slope**2 / 2), store_variance=store_variance, loadings=slope[None])
    return replace(
        prior,
        store_variance=np.maximum(prior.store_variance, doubt * DOUBTED_VARIANCE - prior.mean_variance),
        drift_variance_per_day=np.maximum(prior.drift_variance_per_day, DRIFT_DOUBT * doubt * DEFAULT_DRIFT_VARIANCE_PER_DAY),
        outlier_probability=max(prior.outlier_probability, doubt * DOUBTED_OUTLIER_PROBABILITY, is_wide * WIDE_OUTLIER_PROBABILITY),
        misfit_probability=max(prior.misfit_probability, doubt * DOUBTED_MISFIT_PROBABILITY),
        pending_variance=None if prior.pending_variance is None else (1 - doubt) * prior.pending_variance,
    )
