"""Which offers do well in the same stores: a low-rank fit to the covariances within increments of several offers."""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray
from fedbandit.learning.observations import Observations, sum_by_index
from fedbandit.learning.prior import MAX_RANK
from fedbandit.learning.spread import Spread

MAX_FACTOR_OFFER_COUNT = 64
MAX_FACTOR_STORE_COUNT = 20_000
ITERATION_COUNT = 12
MIN_SIGNIFICANCE_SD = 3.0
OFFER_SPREAD_ERROR = 0.15
FACTOR_SPREAD_ERROR = 0.5
MIN_LOADING = 0.05
MIN_OWN_SHARE = 0.2


@dataclass(frozen=True, slots=True)
class Factors:
    """By offer, on the log scale: `loadings` of shape (rank, offer), and the store-offer variance that they leave."""

    loadings: FloatArray
    own_variance: FloatArray

    @property
    def total_variance(self) -> FloatArray:
        total: FloatArray = self.own_variance + (self.loadings**2).sum(axis=0)
        return total


def estimate_factors(
    rows: Observations, residual: FloatArray, sampling_variance: FloatArray, trust: FloatArray, spread: Spread
) -> Factors:
    offer_count = len(rows.eligibility)
    weight = trust / (sampling_variance + spread.total_variance * rows.spread_share) / rows.repeat_count
    loadings = _estimate_loadings(rows, residual, weight, spread.store_variance)
    shared_variance = (loadings**2).sum(axis=0)

    square_weight = weight**2 * rows.spread_share
    precision = sum_by_index(rows.offer, square_weight * rows.spread_share, offer_count) / 2 + 1e-9
    squares = sum_by_index(rows.offer, square_weight * (residual**2 - sampling_variance), offer_count) / 2
    share = precision / max(precision.sum(), 1e-9)
    expected = (shared_variance - share @ shared_variance) / 2
    relative_error = FACTOR_SPREAD_ERROR if len(loadings) else OFFER_SPREAD_ERROR
    shrinkage = precision / (precision + (relative_error * spread.store_variance) ** -2)
    deviation = expected + shrinkage * (squares / precision - share @ (squares / precision) - expected)
    total = np.maximum(spread.store_variance + deviation, 0.4 * spread.store_variance)
    explained_share = np.minimum(shared_variance / total, 1 - MIN_OWN_SHARE)
    log_total = np.log1p(total)
    loadings *= np.sqrt(explained_share * log_total / (shared_variance + 1e-12))
    return Factors(loadings, (1 - explained_share) * log_total)


def _estimate_loadings(
    rows: Observations, residual: FloatArray, weight: FloatArray, store_variance: float
) -> FloatArray:
    """Return no factor unless the covariances differ significantly from the store level's constant one."""
    offer_count = len(rows.eligibility)
    paired = np.flatnonzero(np.bincount(rows.group)[rows.group] > rows.repeat_count)
    offer_weight = sum_by_index(rows.offer[paired], weight[paired], offer_count)
    offers = np.argsort(-offer_weight)[: min(MAX_FACTOR_OFFER_COUNT, np.count_nonzero(offer_weight))]
    if len(offers) <= MAX_RANK:
        return np.zeros((0, offer_count))
    column = np.full(offer_count, -1)
    column[offers] = np.arange(len(offers))
    paired = paired[column[rows.offer[paired]] >= 0]
    store = np.cumsum(np.bincount(rows.group[paired]) > 0)[rows.group[paired]] - 1
    paired, store = paired[store < MAX_FACTOR_STORE_COUNT], store[store < MAX_FACTOR_STORE_COUNT]
    cell, size = store * len(offers) + column[rows.offer[paired]], (store.max() + 1) * len(offers)

    def sum_products(values: FloatArray) -> FloatArray:
        matrix = sum_by_index(cell, values[paired], size).astype(np.float32).reshape(-1, len(offers))
        products: FloatArray = (matrix.T @ matrix).astype(np.float64)
        np.fill_diagonal(products, 0)
        return products

    precision, information = sum_products(weight), sum_products(weight * residual)
    level = information.sum() / (precision.sum() + 1e-9)
    information -= precision * level
    square_sum = sum_products((weight * residual) ** 2) - 2 * level * sum_products(weight**2 * residual)
    square_sum += level**2 * sum_products(weight**2)
    # The sum of squared standard scores, weighted by how much each pair could show.
    gain = precision / (precision + 4 / store_variance**2)
    excess = (gain * (information**2 / (np.abs(square_sum) + 1e-6) - 1)).sum() / 2
    if excess <= MIN_SIGNIFICANCE_SD * np.sqrt((gain**2).sum()):
        return np.zeros((0, offer_count))
    loadings = np.zeros((MAX_RANK, offer_count))
    loadings[:, offers] = _factorize_covariances(precision, information, store_variance / MAX_RANK).T
    is_kept: BoolArray = np.abs(loadings).max(axis=1) > MIN_LOADING
    return loadings[is_kept]


def _factorize_covariances(precision: FloatArray, information: FloatArray, prior_variance: float) -> FloatArray:
    """Variational alternating least squares, which shrinks the factors that the data do not support to zero."""
    eigenvalues, eigenvectors = np.linalg.eigh(information / (precision + prior_variance**-2))
    loadings: FloatArray = eigenvectors[:, -MAX_RANK:] * np.sqrt(np.maximum(eigenvalues[-MAX_RANK:], 0))
    covariance: FloatArray = np.zeros((len(loadings), MAX_RANK, MAX_RANK))
    for _ in range(ITERATION_COUNT):
        moments = (loadings[:, :, None] * loadings[:, None, :] + covariance).reshape(len(loadings), -1)
        system = (precision @ moments).reshape(covariance.shape) + np.eye(MAX_RANK) / prior_variance
        covariance = np.asarray(np.linalg.inv(system), dtype=np.float64)
        loadings = (loadings + np.einsum("kab,kb->ka", covariance, information @ loadings)) / 2
    return loadings
