"""How often an offer does several times better in one store than its segment predicts.

A store cannot notice such an offer without showing it, and trying every offer is costly. So stores search only when
the chain has significant evidence, from many offers, that outliers occur.
"""

import numpy as np

from fedbandit.learning.observations import IndexArray, Observations, sum_by_index
from fedbandit.learning.prior import DEFAULT_OUTLIER_PROBABILITY, FloatArray

OUTLIER_LOG_RATIO = 1.5
OUTLIER_LOG_VARIANCE = 0.3
CANDIDATE_PROBABILITIES = (1e-3, 3e-3, 1e-2, 3e-2)
MIN_LOG_RATIO = 3.5
LINEAR_RATIO_LIMIT = 3.0
MAX_ROW_COUNT = 30_000
FAULT_DENSITY = 1e-5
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


def estimate_row_outlier_probability(rows: Observations, rate: FloatArray, between_variance: FloatArray) -> float:
    """Estimate the probability from single stores' noised rows, whose fitted means are `rate`."""
    kept = np.flatnonzero(rows.spread_share == 1)[:MAX_ROW_COUNT]
    observed, rate, log_variance = rows.rate[kept], rate[kept], np.log1p(between_variance[kept])
    noise_variance, exposure = rows.noise_variance[kept], rows.exposure[kept]

    def compute_density(log_mean: FloatArray, log_sd: FloatArray) -> FloatArray:
        """Integrate over a lognormal true rate. Each node is widened to fill the gap to the next."""
        true_rate = np.exp(np.minimum(log_mean + log_sd * NODES[:, None], 0))
        variance = noise_variance + true_rate / exposure + (0.4 * log_sd * true_rate) ** 2
        density: FloatArray = NODE_WEIGHTS @ (np.exp(-0.5 * (observed - true_rate) ** 2 / variance) / np.sqrt(variance))
        return density + FAULT_DENSITY

    log_mean = np.log(rate) - 0.5 * log_variance
    outlier_density = compute_density(log_mean + OUTLIER_LOG_RATIO, np.sqrt(log_variance + OUTLIER_LOG_VARIANCE))
    ratio = outlier_density / compute_density(log_mean, np.sqrt(log_variance))
    return estimate_outlier_probability(rows.offer[kept], ratio ** (1 / rows.repeat_count[kept]))
