"""How often an offer does several times better in one store than its segment predicts.

A store cannot notice such an offer without showing it, and trying every offer is costly. So stores search only when
the chain has significant evidence, from many offers, that outliers occur.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.observations import IndexArray, Observations, sum_by_index
from fedbandit.learning.prior import DEFAULT_OUTLIER_PROBABILITY
from fedbandit.learning.spread import Spread

OUTLIER_LOG_RATIO = 1.5
OUTLIER_LOG_VARIANCE = 0.3
CANDIDATE_PROBABILITIES = (1e-3, 3e-3, 1e-2, 3e-2)
MIN_LOG_RATIO = 2.0
LINEAR_RATIO_LIMIT = 3.0
MAX_ROW_COUNT = 30_000

WIDE_STORE_VARIANCE = 0.1
VERY_WIDE_STORE_VARIANCE = 0.28
ZERO_SHARE = 0.08
MIN_LOWER_TAIL_LOG_RATIO = 8.0
ASSUMED_PROBABILITY = 0.002

MIN_DENSITY = 1e-5
NODE_VARIANCE = 0.16
NODES = np.arange(-3.0, 5.0)
NODE_WEIGHTS = np.exp(-0.5 * NODES**2) / np.sqrt(2 * np.pi)


def estimate_outlier_probability(offer: IndexArray, likelihood_ratio: FloatArray) -> float:
    """Return the most likely probability, given each observation's likelihood as an outlier over that as none.

    The offer with the most support is left out of the test, so that its chain-wide change does not count.
    """
    is_large = likelihood_ratio > LINEAR_RATIO_LIMIT
    large_offer, large_excess = offer[is_large], likelihood_ratio[is_large] - 1
    small_excess = sum_by_index(offer, np.where(is_large, 0, likelihood_ratio - 1))
    log_ratio = np.array(
        [
            probability * small_excess
            + sum_by_index(large_offer, np.log1p(probability * large_excess), len(small_excess))
            for probability in (DEFAULT_OUTLIER_PROBABILITY, *CANDIDATE_PROBABILITIES)
        ]
    )
    log_ratio = log_ratio[1:] - log_ratio[0]
    if (log_ratio.sum(axis=1) - log_ratio.max(axis=1, initial=0)).max() < MIN_LOG_RATIO:
        return DEFAULT_OUTLIER_PROBABILITY
    return CANDIDATE_PROBABILITIES[int(np.argmax(log_ratio.sum(axis=1)))]


def estimate_row_outlier_probability(
    rows: Observations, rate: FloatArray, between_variance: FloatArray, spread: Spread
) -> float:
    """Estimate the probability from single stores' noised rows, whose fitted means are `rate`.

    A wide spread hides outliers from the test. They are then assumed if the spread is not lognormal in its lower
    tail, or is so wide that the search costs little more than the stores explore anyway.
    """
    kept = np.flatnonzero(rows.spread_share == 1)[:MAX_ROW_COUNT]
    observed, rate, log_variance = rows.rate[kept], rate[kept], np.log1p(between_variance[kept])
    noise_variance, exposure, weight = rows.noise_variance[kept], rows.exposure[kept], 1 / rows.repeat_count[kept]

    def compute_density(mean: FloatArray, log_variance: FloatArray) -> FloatArray:
        """Integrate over a lognormal true rate. Each node is widened to fill the gap to the next."""
        true_rate = np.minimum(mean * np.exp(np.sqrt(log_variance) * NODES[:, None] - log_variance / 2), 1)
        variance = noise_variance + true_rate / exposure + NODE_VARIANCE * log_variance * true_rate**2
        densities = np.exp(-0.5 * (observed - true_rate) ** 2 / variance) / np.sqrt(variance)
        density: FloatArray = NODE_WEIGHTS @ densities + MIN_DENSITY
        return density

    density = compute_density(rate, log_variance)
    outlier_mean = rate * np.exp(OUTLIER_LOG_RATIO + OUTLIER_LOG_VARIANCE / 2)
    ratio = compute_density(outlier_mean, log_variance + OUTLIER_LOG_VARIANCE) / density
    probability = estimate_outlier_probability(rows.offer[kept], ratio**weight)
    lowest_variance = spread.store_variance - 2 * spread.store_variance_error
    if lowest_variance < WIDE_STORE_VARIANCE:
        return probability
    mixture = ZERO_SHARE * compute_density(0 * rate, log_variance) + (1 - ZERO_SHARE) * compute_density(
        rate / (1 - ZERO_SHARE), np.maximum(log_variance + np.log1p(-ZERO_SHARE), 0)
    )
    has_heavy_tail = weight @ np.log(mixture / density) > MIN_LOWER_TAIL_LOG_RATIO
    is_assumed = has_heavy_tail or lowest_variance > VERY_WIDE_STORE_VARIANCE
    return max(probability, ASSUMED_PROBABILITY) if is_assumed else probability
