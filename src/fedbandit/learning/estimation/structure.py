"""How stores differ: their level, factors that couple offers, each offer's spread, and its zeros and outliers.

One call makes one step of Fisher scoring from the previous fit, on each store's totals by offer.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray, sum_by_index
from fedbandit.learning.view.prior import MAX_FACTOR_COUNT

MAX_CELL_COUNT = 1_000_000
"""The factors are fitted to the best measured stores that fill a table of this size."""
_NODES, _NODE_WEIGHTS = np.polynomial.hermite_e.hermegauss(5)
_TAIL_PROBABILITIES = np.array([1e-3, 4e-3, 0.015, 0.05, 0.15, 0.3, 0.5])
_OUTLIER_RATIOS = np.array([0.7, 1.0, 1.5])
_ZERO_RATIO = 0.03


class Cells(NamedTuple):
    """One entry for each store and offer with evidence. `expected` is at the segment's mean rate, without zeros."""

    stores: IndexArray
    offers: IndexArray
    observed: FloatArray
    expected: FloatArray
    noise_variance: FloatArray
    dispersion: FloatArray
    weight: FloatArray
    best_ratio: FloatArray
    """The segment's best revenue over this offer's."""


@dataclass(frozen=True, slots=True)
class Structure:
    level_variance: float
    loadings: FloatArray
    store_variance: FloatArray
    zero_probability: FloatArray
    outlier_probability: FloatArray

    @property
    def spread(self) -> FloatArray:
        """Each offer's variance between the stores of a segment, without their level."""
        return np.asarray(self.store_variance + (self.loadings**2).sum(axis=0))


def create_structure(offer_count: int) -> Structure:
    ones = np.ones(offer_count)
    return Structure(
        constants.STORE_LEVEL_VARIANCE,
        np.zeros((0, offer_count)),
        constants.STORE_VARIANCE * ones,
        constants.ZERO_PROBABILITY * ones,
        constants.OUTLIER_PROBABILITY * ones,
    )


def fit_structure(previous: Structure, cells: Cells, error_variance: FloatArray) -> Structure:
    """`error_variance` is the part of each offer's residual variance that is the error of its mean."""
    offer_count, offers = len(previous.store_variance), cells.offers
    loadings = np.vstack([np.full(offer_count, np.sqrt(previous.level_variance)), previous.loadings])
    own_variance = previous.store_variance * (1 + previous.level_variance)
    residual = cells.observed / cells.expected - 1
    variance = (cells.dispersion + cells.noise_variance / cells.expected) / cells.expected + own_variance[offers]
    limit = constants.RESIDUAL_LIMIT * np.sqrt(variance + (loadings**2).sum(axis=0)[offers])
    residual = np.clip(residual, -limit, 1.5 * limit)

    level, level_variance = _predict_levels(
        cells, residual, variance + previous.spread[offers] - previous.store_variance[offers], previous.level_variance
    )
    structure, core_probability = _fit_tails(previous, cells, level, level_variance)
    precision = cells.weight * core_probability / variance

    store_information = np.bincount(cells.stores, precision)
    ranks = np.empty(len(store_information), np.intp)
    ranks[np.argsort(-store_information)] = np.arange(len(ranks))
    store_count = min(MAX_CELL_COUNT // offer_count, len(ranks))
    is_used = ranks[cells.stores] < store_count
    precisions, residuals = np.zeros((2, store_count, offer_count), np.float32)
    positions = ranks[cells.stores[is_used]], offers[is_used]
    precisions[positions], residuals[positions] = precision[is_used], residual[is_used]
    gradient, diagonal, level_step = _differentiate_likelihood(precisions, residuals, loadings.astype(np.float32))

    level_variance = _pool_variance(previous.level_variance, *level_step, constants.STORE_LEVEL_VARIANCE)
    new_loadings = _fit_loadings(previous.loadings, gradient, diagonal)
    information = (diagonal**2).sum(axis=0).astype(float) / 2
    estimate = own_variance + np.diag(gradient) / (2 * information + 1e-9) - error_variance
    estimate += (previous.loadings**2).sum(axis=0) - (new_loadings**2).sum(axis=0)
    store_variance = _shrink_variances(estimate / (1 + level_variance), information)
    return replace(structure, level_variance=level_variance, loadings=new_loadings, store_variance=store_variance)


def _predict_levels(
    cells: Cells, residual: FloatArray, variance: FloatArray, level_variance: float
) -> tuple[FloatArray, FloatArray]:
    """Return, for each cell, the store's level as a ratio and its variance, given the store's other cells."""
    precision = cells.weight / variance
    total = np.bincount(cells.stores, precision)[cells.stores] - precision + 1 / level_variance
    score = np.bincount(cells.stores, precision * residual)[cells.stores] - precision * residual
    return np.maximum(1 + score / total, 0.1), 1 / total


def _fit_tails(
    previous: Structure, cells: Cells, level: FloatArray, level_variance: FloatArray
) -> tuple[Structure, FloatArray]:
    """Return the probabilities of zeros and outliers by offer, and each cell's probability of being neither."""
    offers, expected = cells.offers, cells.expected * level
    # A Poisson count with a background of the noise's variance has the right variance and skew.
    background = cells.noise_variance / cells.dispersion**2 + 1e-3
    count = np.maximum(cells.observed / cells.dispersion + background, 0.0)
    sd = np.sqrt(previous.spread[offers] + level_variance)
    outlier_ratio = constants.STORE.rise_ratio * np.maximum(cells.best_ratio, np.exp(2 * sd))
    ratios = np.vstack(
        [
            np.exp(_NODES[:, None] * sd - sd**2 / 2),
            _OUTLIER_RATIOS[:, None] * outlier_ratio,
            np.full_like(sd, _ZERO_RATIO),
        ]
    )
    means = ratios * (expected / cells.dispersion) + background
    # Tempered where the count is more precise than the nodes are dense.
    log_likelihood = (count * np.log(means) - means) / (
        1 + 0.3 * sd**2 * expected**2 / (expected * cells.dispersion + cells.noise_variance)
    )
    likelihood = np.exp(log_likelihood - log_likelihood.max(axis=0)) + 1e-9
    core = _NODE_WEIGHTS @ likelihood[: len(_NODES)] / _NODE_WEIGHTS.sum()
    outlier, zero = likelihood[len(_NODES) : -1].mean(axis=0), likelihood[-1]
    zero_part, outlier_part = previous.zero_probability[offers], previous.outlier_probability[offers]
    zero_probability = _fit_tail_probability(
        cells, zero / ((1 - outlier_part) * core + outlier_part * outlier), len(previous.spread)
    )
    zero_part = zero_probability[offers]
    outlier_probability = _fit_tail_probability(
        cells, outlier / ((1 - zero_part) * core + zero_part * zero), len(previous.spread)
    )
    outlier_part = outlier_probability[offers]
    core = core * (1 - zero_part) * (1 - outlier_part)
    structure = replace(previous, zero_probability=zero_probability, outlier_probability=outlier_probability)
    return structure, core / (core + zero_part * zero + outlier_part * outlier)


def _fit_tail_probability(cells: Cells, likelihood_ratio: FloatArray, offer_count: int) -> FloatArray:
    """Return posterior means. Most offers have no such tail, and the share that has one is estimated too."""
    # Faulty stores can be anything, so no single cell proves a tail.
    likelihood_ratio = np.minimum(likelihood_ratio, 1 / constants.FAULTY_SHARE**1.5)
    log_likelihood = np.array(
        [
            sum_by_index(cells.offers, cells.weight * np.log1p(each * (likelihood_ratio - 1)), offer_count)
            for each in _TAIL_PROBABILITIES
        ]
    )
    slab = _TAIL_PROBABILITIES**-0.3 / (_TAIL_PROBABILITIES**-0.3).sum()
    shift = np.maximum(log_likelihood.max(axis=0), 0.0)
    weights, spike = slab[:, None] * np.exp(log_likelihood - shift), np.exp(-shift)
    share = constants.TAIL_OFFER_SHARE
    for _ in range(5):
        total = share * weights.sum(axis=0) + (1 - share) * spike
        share = (1 + (share * weights.sum(axis=0) / total).sum()) / (1 / constants.TAIL_OFFER_SHARE + offer_count)
    return np.asarray(
        share * (_TAIL_PROBABILITIES @ weights) / (share * weights.sum(axis=0) + (1 - share) * spike) + 1e-7
    )


def _differentiate_likelihood(
    precision: NDArray[np.float32], residual: NDArray[np.float32], loadings: NDArray[np.float32]
) -> tuple[FloatArray, NDArray[np.float32], tuple[float, float]]:
    """Return twice the gradient in the offers' covariance, each store's inverse covariance's diagonal, and the
    gradient and information of the level's variance."""
    rank, offer_count = loadings.shape
    products = (loadings[:, None] * loadings).reshape(-1, offer_count)
    factor_precision = (precision @ products.T).reshape(-1, rank, rank) + np.eye(rank, dtype=np.float32)
    root = np.linalg.inv(np.linalg.cholesky(factor_precision))
    whitened = (root.reshape(-1, rank) @ loadings).reshape(-1, rank, offer_count) * precision[:, None]
    scores = precision * residual - ((whitened @ residual[..., None]).transpose(0, 2, 1) @ whitened)[:, 0]
    flat = whitened.reshape(-1, offer_count)
    gradient = scores.T @ scores + flat.T @ flat - np.diag(precision.sum(axis=0))
    level_precision = precision.sum(axis=1) - (whitened.sum(axis=2) ** 2).sum(axis=1)
    level_step = float(gradient.sum()) / 2, float((level_precision**2).sum()) / 2
    return gradient.astype(float), precision - np.einsum("srk,srk->sk", whitened, whitened), level_step


def _fit_loadings(loadings: FloatArray, gradient: FloatArray, diagonal: NDArray[np.float32]) -> FloatArray:
    """Keep the eigenvectors of the covariance that stand out from its sampling noise, and shrink them.

    After scaling, the noise is a Wigner matrix, for which Shabalin and Nobel (2013) give the optimal shrinkage.
    """
    pair_information = (diagonal.T @ diagonal).astype(float)
    np.fill_diagonal(pair_information, 0.0)
    np.fill_diagonal(gradient := gradient.copy(), 0.0)
    totals = pair_information.sum(axis=1) + 1e-9
    weight = totals / np.sqrt(totals.sum())  # The information of a pair is about the product of these.
    scale = np.sqrt(weight)
    step = gradient / np.maximum(np.outer(weight, weight), pair_information)
    eigenvalues, vectors = np.linalg.eigh((loadings.T @ loadings + step) * np.outer(scale, scale))
    eigenvalues, vectors = eigenvalues[::-1][:MAX_FACTOR_COUNT], vectors[:, ::-1][:, :MAX_FACTOR_COUNT]
    dimension = np.count_nonzero(weight > 1e-3 * weight.max())
    is_signal = eigenvalues > 2.1 * np.sqrt(dimension) + 1.0
    eigenvalues, vectors = eigenvalues[is_signal], vectors[:, is_signal]
    strength = (eigenvalues + np.sqrt(eigenvalues**2 - 4 * dimension)) / 2
    estimate = (vectors * np.sqrt(strength - dimension / strength)).T / scale
    typical = (strength / weight.sum())[:, None]
    error = 1 / (strength[:, None] * weight)
    retention = typical / (typical + error)
    return np.asarray(np.clip(estimate * retention / np.average(retention, axis=1, weights=weight)[:, None], -1.0, 1.0))


def _pool_variance(variance: float, gradient: float, information: float, prior_variance: float) -> float:
    prior_information = 1 / prior_variance**2
    estimate = (information * variance + gradient + prior_information * prior_variance) / (
        information + prior_information
    )
    return float(np.clip(estimate, variance / 3, min(3 * variance, 1.0)))


def _shrink_variances(estimates: FloatArray, information: FloatArray) -> FloatArray:
    """Return each offer's posterior mean, under a lognormal prior whose median and spread are fitted on a grid."""
    grid = np.geomspace(1e-3, 1.0, 40)
    log_likelihood = -0.5 * information[:, None] * (estimates[:, None] - grid) ** 2
    likelihood = np.exp(np.maximum(log_likelihood - log_likelihood.max(axis=1, keepdims=True), -12.0))
    medians, spreads = (each.ravel() for each in np.meshgrid(np.log(grid), [0.2, 0.5, 1.0]))
    priors = np.exp(-0.5 * ((np.log(grid)[:, None] - medians) / spreads) ** 2)
    priors /= priors.sum(axis=0)
    evidence = likelihood @ priors
    log_weight = (
        np.log(evidence).sum(axis=0)
        - 0.5 * ((medians - np.log(constants.STORE_VARIANCE)) / (constants.VARIANCE_PRIOR_SD / 2)) ** 2
    )
    weight = np.exp(log_weight - log_weight.max())
    return np.asarray(((likelihood * grid) @ priors / evidence) @ weight / weight.sum())
