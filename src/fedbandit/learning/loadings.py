"""Fits the factors' loadings on the log scale, by the likelihood of whole increments.

    log(store's rate / segment mean) = store level + loadings[:, offer] @ store factors + store-offer effect - offset

The offset keeps the ratio's mean at 1. A row has too few redemptions for a logarithm, so expectation propagation
replaces it by a Gaussian term, linearized around what the store's other rows predict for it. The loadings then take a
scoring step, as in factor analysis with missing entries.
"""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.observations import sum_by_index
from fedbandit.learning.spread import Spread

ITERATION_COUNT = 5
DAMPING = 0.9  # The share of each update that is applied.
MAX_SCORE_SD = 5.0  # Bounds one row's influence, in standard deviations of its prediction.
RELEVANCE_PENALTY = 1.3  # Divides a factor's prior variance, so that a factor of noise shrinks to 0.
MIN_PRIOR_VARIANCE = 1e-4  # Of a loading.
MIN_OWN_SHARE = 0.16  # Of the store-offer variance, the least that factors leave unexplained.
MAX_LOADING = 2.0
MAX_LOG_RATIO = 3.0  # Bounds a row's predicted log ratio, and the variance of that prediction.


@dataclass(frozen=True, slots=True)
class Cells:
    """Parallel columns, with one entry per row of a store that measured several offers.

    Attributes:
        ratio: The row's rate over the segment's mean.
        noise_variance: The variance of `ratio` that is due to privacy noise.
        count_variance: Its binomial variance, at a true ratio of 1.
    """

    store: IndexArray
    offer: IndexArray
    ratio: FloatArray
    noise_variance: FloatArray
    count_variance: FloatArray
    weight: FloatArray

    def sum_by_cell(self, values: FloatArray) -> FloatArray:
        """Return a matrix of shape (store, offer)."""
        store_count, offer_count = self.store.max() + 1, self.offer.max() + 1
        sums = sum_by_index(self.store * offer_count + self.offer, values, store_count * offer_count)
        return sums.reshape(store_count, offer_count)


@dataclass(frozen=True, slots=True)
class Loadings:
    """`mean` has the shape (offer, rank).

    Attributes:
        error_variance: By offer, the variance between stores that the errors of `mean` leave unexplained.
        prior_variance: The same, for an offer without rows.
        own_variance: The variance of the store-offer effect.
    """

    mean: FloatArray
    error_variance: FloatArray
    prior_variance: float
    own_variance: float


def fit_loadings(cells: Cells, start: FloatArray, spread: Spread) -> Loadings:
    """Iterate from the loadings `start`. Column 0 of `design` is the store level's loading."""
    level_variance, store_variance = np.log1p([spread.level_variance, spread.store_variance])
    own_variance = store_variance / 2
    design = np.column_stack([np.full(len(start), np.sqrt(level_variance)), start])
    prior_variance = (start**2).mean(axis=0) + MIN_PRIOR_VARIANCE
    offset = -((design**2).sum(axis=1) + own_variance)[cells.offer] / 2
    precision, information = _linearize_rows(cells, offset, -2 * offset)
    for _ in range(ITERATION_COUNT):
        offset = -((design**2).sum(axis=1) + own_variance)[cells.offer] / 2
        row_precision = precision / (1 + precision * own_variance)
        row_score = (information - precision * offset) / (1 + precision * own_variance)
        cell_precision = cells.sum_by_cell(row_precision)
        design_products = _compute_outer_products(design)
        covariance = np.linalg.inv(np.eye(design.shape[1]) + np.tensordot(cell_precision, design_products, 1))
        factors = np.einsum("sab,sb->sa", covariance, cells.sum_by_cell(row_score) @ design)
        mean = (factors @ design.T)[cells.store, cells.offer]
        variance = np.tensordot(covariance, design_products, ((1, 2), (1, 2)))[cells.store, cells.offer]

        residual = row_score - row_precision * mean
        gradient = cells.sum_by_cell(residual).T @ factors
        gradient -= np.einsum("kab,kb->ka", np.tensordot(cell_precision.T, covariance, 1), design)
        hessian = np.tensordot(cell_precision.T, _compute_outer_products(factors[:, 1:]), 1)
        error = np.linalg.inv(hessian + np.diag(1 / prior_variance))
        design[:, 1:] += DAMPING * np.einsum("kab,kb->ka", error, gradient[:, 1:] - design[:, 1:] / prior_variance)
        design = design.clip(-MAX_LOADING, MAX_LOADING)
        measured_count = (1 - np.einsum("kaa->ka", error) / prior_variance).sum(axis=0) + 1
        prior_variance = (design[:, 1:] ** 2).sum(axis=0) / measured_count / RELEVANCE_PENALTY + MIN_PRIOR_VARIANCE

        other_share = 1 - row_precision * variance
        curvature = row_precision * other_share
        other_mean = offset + (mean - variance * row_score) / other_share
        new_precision, new_information = _linearize_rows(cells, other_mean, variance / other_share + own_variance)
        precision += DAMPING * (new_precision - precision)
        information += DAMPING * (new_information - information)
        excess = (residual**2 / cells.weight - curvature).sum() / (curvature**2 / cells.weight).sum()
        own_variance = float(np.clip(own_variance + DAMPING * excess, MIN_OWN_SHARE * store_variance, store_variance))
    return Loadings(design[:, 1:], np.einsum("kaa->k", error), float(prior_variance.sum()), own_variance)


def _compute_outer_products(vectors: FloatArray) -> FloatArray:
    return vectors[:, :, None] * vectors[:, None, :]


def _linearize_rows(cells: Cells, mean: FloatArray, variance: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the precision and the precision-weighted mean of each row's measurement of its log ratio.

    The regression of the ratio on its logarithm has exact moments if that has the given `mean` and `variance`.
    """
    variance = np.minimum(variance, MAX_LOG_RATIO)
    expected = np.exp(np.clip(mean + variance / 2, -MAX_LOG_RATIO, MAX_LOG_RATIO))
    noise = (cells.noise_variance / expected + cells.count_variance) / expected + np.expm1(variance) - variance
    limit = MAX_SCORE_SD * np.sqrt(noise + variance)
    precision = cells.weight / noise
    return precision, precision * (mean + np.clip(cells.ratio / expected - 1, -limit, limit))
