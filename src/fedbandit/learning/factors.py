"""Which offers do well in the same stores: a low-rank fit to the covariances within increments of several offers."""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.observations import Observations, sum_by_index
from fedbandit.learning.prior import MAX_RANK
from fedbandit.learning.spread import TYPICAL_STORE_VARIANCE, Spread

MAX_FACTOR_OFFER_COUNT = 64  # Only the offers with the most evidence get loadings.
MAX_FACTOR_STORE_COUNT = 20_000  # Bounds the size of the store-by-offer matrices.
ITERATION_COUNT = 18  # Of the alternating least squares.
FACTOR_SHARES = (0.3, 0.7)  # The hypotheses: the share of the store-offer variance that factors explain.
TYPICAL_RANK = 3.0  # The number of factors that the priors and the demand assume.
PRIOR_FACTOR_PROBABILITY = 0.2  # Enters as the prior odds of factors at `TYPICAL_STORE_VARIANCE`.
MIN_FACTOR_PROBABILITY = 0.97  # Below it, the view has no factors.
OFFER_SPREAD_ERROR = 0.15  # The prior's relative standard deviation of one offer's store-offer variance.
FACTOR_SPREAD_ERROR = 0.3  # The same, if there are factors.
MIN_OFFER_SPREAD_RATIO = 0.4  # The smallest store-offer variance of one offer, over that of all offers.
LOADING_PRIOR_SCALE = 1.8  # A loading's prior variance, over the variance that one factor is expected to explain.
ASSUMED_SHARE = 2.5  # Times the unresolved variance, what is credited to the factors before the chain has resolved it.
MIN_LOADING = 0.05  # A factor without a larger loading is dropped.
MIN_OWN_SHARE = 0.16  # Of an offer's store-offer variance, the least that factors leave unexplained.


@dataclass(frozen=True, slots=True)
class Factors:
    """By offer, on the log scale: `loadings` of shape (rank, offer), and the store-offer variance that they leave.

    Attributes:
        probability: That the store-offer effects have factors at all.
        factor_variance: The variance that they would explain in a typical offer.
        unresolved_variance: By offer, the part of `factor_variance` whose loadings are still unknown.
    """

    loadings: FloatArray
    own_variance: FloatArray
    probability: float
    factor_variance: float
    unresolved_variance: FloatArray

    @property
    def total_variance(self) -> FloatArray:
        total: FloatArray = self.own_variance + (self.loadings**2).sum(axis=0)
        return total


@dataclass(frozen=True, slots=True)
class _Covariances:
    """Between each pair of `offers`, net of the store level: the estimate is `information / precision`."""

    offers: IndexArray
    precision: FloatArray
    information: FloatArray
    squared_score: FloatArray


def estimate_factors(
    rows: Observations, residual: FloatArray, sampling_variance: FloatArray, robust_weight: FloatArray, spread: Spread
) -> Factors:
    offer_count = len(rows.eligibility)
    weight = robust_weight / (sampling_variance + spread.total_variance * rows.spread_share) / rows.repeat_count
    covariances = _measure_covariances(rows, residual, weight)
    probability, factor_variance = _weigh_factor_hypotheses(covariances, spread.store_variance)
    pair_precision = sum_by_index(covariances.offers, covariances.precision.sum(axis=1), offer_count)
    unresolved_variance = factor_variance / (1 + (factor_variance / TYPICAL_RANK) ** 2 * pair_precision)
    loadings = np.zeros((MAX_RANK, offer_count))
    if probability > MIN_FACTOR_PROBABILITY and len(covariances.offers) > MAX_RANK:
        prior_variance = LOADING_PRIOR_SCALE * factor_variance / TYPICAL_RANK
        loadings[:, covariances.offers] = _factorize_covariances(covariances, prior_variance).T
    loadings = loadings[np.abs(loadings).max(axis=1, initial=0) > MIN_LOADING]
    shared_variance = (loadings**2).sum(axis=0)

    square_weight = weight**2 * rows.spread_share
    precision = sum_by_index(rows.offer, square_weight * rows.spread_share, offer_count) / 2 + 1e-9
    squares = sum_by_index(rows.offer, square_weight * (residual**2 - sampling_variance), offer_count) / 2
    share = precision / max(precision.sum(), 1e-9)
    expected = (shared_variance - share @ shared_variance) / 2
    relative_error = FACTOR_SPREAD_ERROR if len(loadings) else OFFER_SPREAD_ERROR
    shrinkage = precision / (precision + (relative_error * spread.store_variance) ** -2)
    deviation = expected + shrinkage * (squares / precision - share @ (squares / precision) - expected)
    total = np.maximum(spread.store_variance + deviation, MIN_OFFER_SPREAD_RATIO * spread.store_variance)
    assumed_variance = np.minimum(ASSUMED_SHARE * unresolved_variance, shared_variance)
    explained_share = np.minimum((shared_variance + assumed_variance) / total, 1 - MIN_OWN_SHARE)
    log_total = np.log1p(total)
    loadings *= np.sqrt(explained_share * log_total / (shared_variance + 1e-12))
    return Factors(loadings, (1 - explained_share) * log_total, probability, factor_variance, unresolved_variance)


def _measure_covariances(rows: Observations, residual: FloatArray, weight: FloatArray) -> _Covariances:
    offer_count = len(rows.eligibility)
    paired = np.flatnonzero(np.bincount(rows.group)[rows.group] > rows.repeat_count)
    offer_weight = sum_by_index(rows.offer[paired], weight[paired], offer_count)
    offers = np.argsort(-offer_weight)[: min(MAX_FACTOR_OFFER_COUNT, np.count_nonzero(offer_weight))]
    if not len(offers):
        return _Covariances(offers, *np.zeros((3, 0, 0)))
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
    return _Covariances(offers, precision, information, information**2 / (np.abs(square_sum) + 1e-6))


def _weigh_factor_hypotheses(covariances: _Covariances, store_variance: float) -> tuple[float, float]:
    """Return the probability of factors, and their variance. They would make the covariances scatter around 0."""
    factor_variance = store_variance * np.array(FACTOR_SHARES)
    signal = covariances.precision.ravel() * (factor_variance**2 / TYPICAL_RANK)[:, None]
    # The matrices hold each pair twice.
    log_ratio = (covariances.squared_score.ravel() * signal / (1 + signal) - np.log1p(signal)).sum(axis=1) / 4
    prior_odds = PRIOR_FACTOR_PROBABILITY * (store_variance / TYPICAL_STORE_VARIANCE) ** 2 / len(FACTOR_SHARES)
    odds = np.exp(log_ratio - log_ratio.max())
    total_odds = prior_odds * odds.sum() * np.exp(min(log_ratio.max(), 30))
    return float(total_odds / (1 + total_odds)), float(odds @ factor_variance / odds.sum())


def _factorize_covariances(covariances: _Covariances, prior_variance: float) -> FloatArray:
    """Variational alternating least squares, which shrinks the factors that the data do not support to zero."""
    precision, information = covariances.precision, covariances.information
    eigenvalues, eigenvectors = np.linalg.eigh(information / (precision + prior_variance**-2))
    loadings: FloatArray = eigenvectors[:, -MAX_RANK:] * np.sqrt(np.maximum(eigenvalues[-MAX_RANK:], 0))
    covariance: FloatArray = np.zeros((len(loadings), MAX_RANK, MAX_RANK))
    for _ in range(ITERATION_COUNT):
        moments = (loadings[:, :, None] * loadings[:, None, :] + covariance).reshape(len(loadings), -1)
        system = (precision @ moments).reshape(covariance.shape) + np.eye(MAX_RANK) / prior_variance
        covariance = np.asarray(np.linalg.inv(system), dtype=np.float64)
        loadings = (loadings + np.einsum("kab,kb->ka", covariance, information @ loadings)) / 2
    return loadings
