"""The spread between stores without the store-offer pairs whose rate is 0, such as offers that are out of stock.

Zeros raise the variance, and a lognormal prior of that variance has a long right tail. Stores would then explore for
high rates that do not exist. The rows' likelihood tells a mass at 0 from a wide lognormal.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.observations import Observations, compute_poisson_density

MAX_ROW_COUNT = 1_500  # Only the rows that expect the most redemptions are used.
ZERO_SHARES = np.array([0, 0.05, 0.1, 0.2, 0.3, 0.45, 0.6])
ZERO_PRIOR_ODDS = 0.02  # Of each positive share, against a share of 0.
VARIANCES = np.geomspace(0.04, 1.0, 12)  # Of the log of the positive rates. Their prior is uniform.
LOG_RATIO_NODES = np.arange(-3.0, 2.6, 0.25)
OUTLIER_PROBABILITY = 1e-3  # That a row is unrelated to its mean.


def _build_node_weights() -> FloatArray:
    """Return, by (zero share, variance), the probability of each node and of a last node at a rate of 0."""
    share, variance = ZERO_SHARES[:, None, None], VARIANCES[:, None]
    weight = np.exp(-0.5 * (LOG_RATIO_NODES + np.log1p(-share) + variance / 2) ** 2 / variance)
    weight *= (1 - share) / weight.sum(axis=2, keepdims=True)
    weight = np.concatenate([weight, 1 - weight.sum(axis=2, keepdims=True)], axis=2)
    mixed_weight: FloatArray = weight + OUTLIER_PROBABILITY / weight.shape[2]
    return mixed_weight


_NODE_WEIGHTS = _build_node_weights()


def limit_store_variance(store_variance: float, rows: Observations, rate: FloatArray, weight: FloatArray) -> float:
    """Return the posterior mean of the log-scale `store_variance`, limited to that of the positive rates if some are 0.

    `rate` is each row's mean over the stores, zeros included.
    """
    kept = np.argsort(-weight * rate * rows.exposure)[:MAX_ROW_COUNT]
    exposure = rows.exposure[kept]
    expected = exposure * np.minimum(rate[kept] * np.append(np.exp(LOG_RATIO_NODES), 0)[:, None], 1)
    density = compute_poisson_density(rows.rate[kept] * exposure, expected, rows.noise_variance[kept] * exposure**2)
    log_likelihood = np.log(_NODE_WEIGHTS @ density + 1e-300) @ weight[kept]
    posterior = np.exp(log_likelihood - log_likelihood.max())
    posterior[1:] *= ZERO_PRIOR_ODDS
    excess = np.maximum(store_variance - VARIANCES, 0)
    return store_variance - float(posterior[1:].sum(axis=0) @ excess / posterior.sum())
