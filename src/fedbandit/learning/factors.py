"""Which offers do well in the same stores: a test of the covariances within increments, and then `loadings`."""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.loadings import Cells, fit_loadings
from fedbandit.learning.observations import Observations, renumber_indexes, sum_by_index
from fedbandit.learning.prior import MAX_RANK
from fedbandit.learning.spread import TYPICAL_STORE_VARIANCE, Spread
from fedbandit.learning.zero_rates import limit_store_variance

MAX_FACTOR_OFFER_COUNT = 64  # Only the offers with the most evidence get loadings.
MAX_FACTOR_STORE_COUNT = 20_000  # Bounds the size of the store-by-offer matrices.
FACTOR_SHARES = (0.3, 0.7)  # The hypotheses: the share of the store-offer variance that factors explain.
TYPICAL_RANK = 3.0  # The number of factors that the priors and the demand assume.
PRIOR_FACTOR_PROBABILITY = 0.2  # Enters as the prior odds of factors at `TYPICAL_STORE_VARIANCE`.
MIN_FACTOR_PROBABILITY = 0.97  # Below it, the view has no factors.
OFFER_SPREAD_ERROR = 0.15  # The prior's relative standard deviation of one offer's store-offer variance.
MIN_OFFER_SPREAD_RATIO = 0.4  # The smallest store-offer variance of one offer, over that of all offers.
START_SHRINKAGE = 0.2  # Scales the prior precision of the covariances from which the loadings' fit starts.
MIN_LOADING = 0.05  # A factor without a larger loading is dropped.


@dataclass(frozen=True, slots=True)
class Factors:
    """By offer, on the log scale: `loadings` of shape (rank, offer), and the store-offer variance that they leave.

    Attributes:
        unexplained_variance: What `own_variance` would be in a typical offer if the loadings were exact.
        probability: That the store-offer effects have factors at all.
        factor_variance: The variance that they would explain in a typical offer.
        unresolved_variance: By offer, the part of `factor_variance` whose loadings are still unknown.
    """

    loadings: FloatArray
    own_variance: FloatArray
    unexplained_variance: float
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

    precision: FloatArray
    information: FloatArray
    squared_score: FloatArray


def create_empty_factors(offer_count: int) -> Factors:
    return Factors(np.zeros((0, offer_count)), np.zeros(offer_count), 0.0, 0.0, 0.0, np.zeros(offer_count))


def estimate_factors(
    rows: Observations,
    residual: FloatArray,
    sampling_variance: FloatArray,
    robust_weight: FloatArray,
    spread: Spread,
    rate: FloatArray,
) -> Factors:
    """`residual` and `sampling_variance` are relative to `rate`."""
    offer_count, row_weight = len(rows.eligibility), robust_weight / rows.repeat_count
    weight = row_weight / (sampling_variance + spread.total_variance * rows.spread_share)
    offers, paired, store, column = _select_paired_rows(rows, weight)
    noise_variance = (rows.noise_variance / rate**2)[paired]
    count_variance = sampling_variance[paired] - noise_variance
    cells = Cells(store, column, 1 + residual[paired], noise_variance, count_variance, row_weight[paired])
    covariances = _measure_covariances(cells, weight[paired])
    probability, factor_variance = _weigh_factor_hypotheses(covariances, spread.store_variance)
    pair_precision = sum_by_index(offers, covariances.precision.sum(axis=1), offer_count)
    unresolved_variance = factor_variance / (1 + (factor_variance / TYPICAL_RANK) ** 2 * pair_precision)

    loadings, unexplained_variance = np.zeros((MAX_RANK, offer_count)), float(np.log1p(spread.store_variance))
    if probability > MIN_FACTOR_PROBABILITY and len(offers) > MAX_RANK:
        start = _factorize_covariances(covariances, factor_variance / TYPICAL_RANK)
        fitted = fit_loadings(cells, start, spread)
        loadings[:, offers], unexplained_variance = fitted.mean.T, fitted.own_variance
        own_variance = np.full(offer_count, unexplained_variance + fitted.prior_variance)
        own_variance[offers] = unexplained_variance + fitted.error_variance
    else:
        own_variance = _estimate_offer_spreads(rows, residual**2 - sampling_variance, weight, spread.store_variance)
    positive_share = limit_store_variance(unexplained_variance, rows, rate, row_weight) / unexplained_variance
    return Factors(
        loadings=loadings[np.abs(loadings).max(axis=1, initial=0) > MIN_LOADING],
        own_variance=positive_share * own_variance,
        unexplained_variance=positive_share * unexplained_variance,
        probability=probability,
        factor_variance=factor_variance,
        unresolved_variance=unresolved_variance,
    )


def _estimate_offer_spreads(
    rows: Observations, excess_square: FloatArray, weight: FloatArray, store_variance: float
) -> FloatArray:
    """Return each offer's store-offer variance on the log scale, shrunk towards `store_variance`."""
    offer_count, square_weight = len(rows.eligibility), weight**2 * rows.spread_share
    precision = sum_by_index(rows.offer, square_weight * rows.spread_share, offer_count) / 2 + 1e-9
    variance = sum_by_index(rows.offer, square_weight * excess_square, offer_count) / 2 / precision
    shrinkage = precision / (precision + (OFFER_SPREAD_ERROR * store_variance) ** -2)
    deviation = shrinkage * (variance - precision @ variance / max(precision.sum(), 1e-9))
    log_variance: FloatArray = np.log1p(np.maximum(store_variance + deviation, MIN_OFFER_SPREAD_RATIO * store_variance))
    return log_variance


def _select_paired_rows(
    rows: Observations, weight: FloatArray
) -> tuple[IndexArray, IndexArray, IndexArray, IndexArray]:
    """Return the offers with the most evidence, their rows from stores with several offers, and those rows' store and
    offer as consecutive indexes.
    """
    offer_count = len(rows.eligibility)
    paired = np.flatnonzero((np.bincount(rows.group)[rows.group] > rows.repeat_count) & (weight > 0))
    store = renumber_indexes(rows.group[paired])
    paired, store = paired[store < MAX_FACTOR_STORE_COUNT], store[store < MAX_FACTOR_STORE_COUNT]
    offer_weight = sum_by_index(rows.offer[paired], weight[paired], offer_count)
    offers = np.argsort(-offer_weight)[: min(MAX_FACTOR_OFFER_COUNT, np.count_nonzero(offer_weight))]
    column = np.full(offer_count, -1)
    column[offers] = np.arange(len(offers))
    is_kept = column[rows.offer[paired]] >= 0
    return offers, paired[is_kept], store[is_kept], column[rows.offer[paired[is_kept]]]


def _measure_covariances(cells: Cells, weight: FloatArray) -> _Covariances:
    if not len(weight):
        return _Covariances(*np.zeros((3, 0, 0)))

    def sum_products(values: FloatArray) -> FloatArray:
        matrix = cells.sum_by_cell(values).astype(np.float32)
        products: FloatArray = (matrix.T @ matrix).astype(np.float64)
        np.fill_diagonal(products, 0)
        return products

    residual = cells.ratio - 1
    precision, information = sum_products(weight), sum_products(weight * residual)
    level = information.sum() / (precision.sum() + 1e-9)
    information -= precision * level
    square_sum = sum_products((weight * residual) ** 2) - 2 * level * sum_products(weight**2 * residual)
    square_sum += level**2 * sum_products(weight**2)
    return _Covariances(precision, information, information**2 / (np.abs(square_sum) + 1e-6))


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
    """Return the leading eigenvectors of the covariances, each shrunk by its precision, as (offer, rank) loadings."""
    eigenvalues, eigenvectors = np.linalg.eigh(
        covariances.information / (covariances.precision + START_SHRINKAGE * prior_variance**-2)
    )
    loadings: FloatArray = eigenvectors[:, -MAX_RANK:] * np.sqrt(np.maximum(eigenvalues[-MAX_RANK:], 0))
    return loadings
