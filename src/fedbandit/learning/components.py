"""What the offers have in common, learned by maximizing the marginal likelihood."""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray, Number
from fedbandit.learning.prior import DEFAULT_MEAN_RATE, DEFAULT_MEAN_VARIANCE
from fedbandit.learning.smoother import Smoothed

MIN_LOG_RATE = -11.0
MAX_COMPONENT_VARIANCE = 4.0
PRIOR_INTERCEPT_PRECISION = 2.0  # Of the offers' mean log rate.
PRIOR_VALUE_SLOPE = -0.2  # Of the log rate in the log value.
PRIOR_VALUE_SLOPE_PRECISION = 6.0
OFFER_VARIANCE_NODES = np.geomspace(0.005, MAX_COMPONENT_VARIANCE, 150)
# The offer variance's prior is a mixture of two lognormals: the offers' means differ, or they hardly do.
OFFER_VARIANCE_MEDIANS = np.array([DEFAULT_MEAN_VARIANCE, 0.015])
OFFER_VARIANCE_LOG_SDS = np.array([0.65, 1.0])
EQUAL_MEANS_PROBABILITY = 0.3
PRIOR_SEGMENT_VARIANCE = 0.02
PRIOR_SEGMENT_WEIGHT = 3.0  # Each weight counts exactly measured parameters, as in `update_variance`.
PRIOR_DRIFT_VARIANCE_PER_DAY = 3.5e-4
PRIOR_DRIFT_WEIGHT = 0.6
MIN_DRIFT_VARIANCE_PER_DAY = 2e-5


@dataclass(frozen=True, slots=True)
class Components:
    """The regression of offers' log rates on their log values, and the variances around it."""

    intercept: float = float(np.log(DEFAULT_MEAN_RATE))
    intercept_variance: float = 1 / PRIOR_INTERCEPT_PRECISION
    value_slope: float = PRIOR_VALUE_SLOPE
    offer_variance: float = DEFAULT_MEAN_VARIANCE
    segment_variance: float = PRIOR_SEGMENT_VARIANCE
    drift_variance_per_day: float = PRIOR_DRIFT_VARIANCE_PER_DAY

    def predict_log_rates(self, centred_log_value: FloatArray) -> FloatArray:
        return self.intercept + self.value_slope * centred_log_value


def update_variance(square_sum: Number, information: Number, prior_variance: float, prior_weight: float) -> Number:
    """MacKay's fixed point: the sum of squared posterior means over the effective number of measured parameters."""
    return (square_sum + prior_weight * prior_variance) / (information + prior_weight)


def estimate_offer_variance(variance: float, square: FloatArray, information: FloatArray) -> float:
    """Return the posterior mean, given each offer's `square` and `information` under the prior variance `variance`.

    A prior without mass near 0 would pass a small chain's noise on to its stores as differences between the offers.
    """
    change = OFFER_VARIANCE_NODES[:, None] / variance - 1
    widening = 1 + information * change
    log_likelihood = (square * change / widening - np.log(widening)).sum(axis=1) / 2
    score = np.log(OFFER_VARIANCE_NODES[:, None] / OFFER_VARIANCE_MEDIANS) / OFFER_VARIANCE_LOG_SDS
    prior = np.exp(-0.5 * score**2) / OFFER_VARIANCE_LOG_SDS @ [1 - EQUAL_MEANS_PROBABILITY, EQUAL_MEANS_PROBABILITY]
    posterior = prior * np.exp(log_likelihood - log_likelihood.max())
    return float(posterior @ OFFER_VARIANCE_NODES / posterior.sum())


def update_components(
    components: Components, smoothed: Smoothed, square: FloatArray, information: FloatArray, log_value: FloatArray
) -> Components:
    """Take one step. For each path step, `square` is its squared mean and `information` its variance reduction, both
    relative to its prior variance.
    """
    design = np.array([np.ones_like(log_value), log_value])
    prior_precision = np.array([PRIOR_INTERCEPT_PRECISION, PRIOR_VALUE_SLOPE_PRECISION])
    coefficients = np.array([components.intercept, components.value_slope])
    covariance = np.linalg.inv(
        (design * information[:, 0]) @ design.T / components.offer_variance + np.diag(prior_precision)
    )
    coefficients += covariance @ (
        design @ smoothed.step[:, 0] / components.offer_variance
        + prior_precision * ([Components().intercept, PRIOR_VALUE_SLOPE] - coefficients)
    )
    segment_variance = update_variance(
        float((smoothed.effect**2).sum()),
        float((1 - smoothed.effect_variance / components.segment_variance).sum()),
        PRIOR_SEGMENT_VARIANCE,
        PRIOR_SEGMENT_WEIGHT,
    )
    drift_variance = update_variance(
        components.drift_variance_per_day * float(square[:, 1:].sum()),
        float(information[:, 1:].sum()),
        PRIOR_DRIFT_VARIANCE_PER_DAY,
        PRIOR_DRIFT_WEIGHT,
    )
    return Components(
        intercept=float(np.clip(coefficients[0], MIN_LOG_RATE, 0)),
        intercept_variance=float(covariance[0, 0]),
        value_slope=float(np.clip(coefficients[1], -2, 2)),
        offer_variance=estimate_offer_variance(components.offer_variance, square[:, 0], information[:, 0]),
        segment_variance=min(segment_variance, MAX_COMPONENT_VARIANCE),
        drift_variance_per_day=float(np.clip(drift_variance, MIN_DRIFT_VARIANCE_PER_DAY, MAX_COMPONENT_VARIANCE)),
    )
