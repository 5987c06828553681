"""The variance that mislabelled stores add where an offer does much better in other segments than in theirs.

Such a store's best offer may be one that its label's view calls poor. The rows show this as squared residuals that grow
with the offer's deficit against the other segments.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.observations import Observations
from fedbandit.learning.spread import Spread

MIN_SLOPE_SD = 3.0  # In standard errors. A smaller slope counts as 0.
MAX_SLOPE = 0.5  # Of the variance in the squared deficit.
MIN_VARIANCE_SHARE = 0.5  # The least share of its store-offer variance that an offer keeps.


def estimate_mixing_variance(
    rows: Observations,
    residual: FloatArray,
    sampling_variance: FloatArray,
    robust_weight: FloatArray,
    spread: Spread,
    segment_effect: FloatArray,
) -> FloatArray:
    """Return, by (offer, segment), the change to the store-offer variance. Its mean over the rows is 0."""
    if not len(residual):
        return np.zeros_like(segment_effect)
    high_effect = segment_effect.mean(axis=1, keepdims=True) + segment_effect.std(axis=1, keepdims=True)
    square_deficit: FloatArray = np.maximum(high_effect - segment_effect, 0) ** 2
    variance = sampling_variance + spread.total_variance
    weight, regressor = robust_weight / variance**2 / rows.repeat_count, square_deficit[rows.offer, rows.segment]
    mean = float(weight @ regressor / (weight.sum() + 1e-12))
    regressor -= mean
    scores = weight * regressor * (residual**2 - variance)
    score, noise = float(scores.sum()), MIN_SLOPE_SD**2 * float(scores @ scores)
    if score <= np.sqrt(noise):
        return np.zeros_like(square_deficit)
    slope = (score - noise / score) / float(weight @ regressor**2)
    return min(slope, MAX_SLOPE) * (square_deficit - mean)


def add_mixing_variance(store_variance: FloatArray, mixing_variance: FloatArray) -> FloatArray:
    """Return one segment's store-offer variance. `store_variance` has a last entry for an offer that the fit lacks."""
    variance: FloatArray = np.maximum(
        store_variance + np.append(mixing_variance, 0), MIN_VARIANCE_SHARE * store_variance
    )
    return variance
