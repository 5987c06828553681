"""How stores differ, apart from zeros and outliers, by Fisher scoring around each store's posterior.

The product's estimator takes moments of a survey whose offers are drawn by lot. Private decisions concentrate on the
offers that suit a store, and only the likelihood of the whole model is not biased by that.
"""

from dataclasses import replace

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.estimation.structure import Structure, shrink_variances
from fedbandit.learning.view.prior import MAX_FACTOR_COUNT
from fedbandit.simulation.learners.centralized import posteriors

MAX_LOG_RATIO = 2.0


def fit_spread(previous: Structure, tables: FloatArray, prior_rate: FloatArray, step_size: float) -> Structure:
    """Make one step. `prior_rate` is by store and offer, and `tables` holds the posteriors under `previous`.

    `step_size` is below 1 if little evidence is new, because the approximation's bias adds up over the steps.
    """
    level_variance, loadings = _fit_factors(previous, tables, prior_rate, step_size)
    gradient, information = _differentiate_variances(tables, previous.store_variance)
    spread = previous.spread + gradient / information
    # The factors cannot explain more than all of an offer's spread.
    limit = np.maximum(spread + 1 / np.sqrt(information), previous.spread / 2)
    loadings *= np.sqrt(np.minimum(limit / ((loadings**2).sum(axis=0) + 1e-12), 1.0))
    variance, _ = shrink_variances(spread - (loadings**2).sum(axis=0), information)
    return replace(previous, level_variance=level_variance, loadings=loadings, store_variance=variance)


def _differentiate_variances(tables: FloatArray, variance: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the gradient and the information of the negative binomial likelihood in each offer's `variance`."""
    score, information = tables[:, posteriors.SCORE], tables[:, posteriors.INFORMATION]
    excess = np.maximum(score * variance, -0.99)
    gradient = (excess - np.log1p(excess)) / variance**2 - (information + score - information * excess) / 2
    return gradient.sum(axis=0), (information**2).sum(axis=0) / 2 + 1e-9


def _fit_factors(
    previous: Structure, tables: FloatArray, prior_rate: FloatArray, step_size: float
) -> tuple[float, FloatArray]:
    """Return the level's variance and the loadings, from a Gaussian approximation of each cell's likelihood."""
    rate, offer_count = tables[:, posteriors.RATE] + 1e-12, prior_rate.shape[1]
    information = tables[:, posteriors.EXPOSURE] * rate / np.maximum(1 - rate, constants.STORE.min_dispersion) + 1e-9
    precision = information / (1 + information * previous.store_variance)
    log_ratio = np.log(rate / prior_rate) + (previous.spread + previous.level_variance) / 2
    log_ratio -= tables[:, posteriors.LOG_VARIANCE] / 2
    residual = np.clip(log_ratio, -MAX_LOG_RATIO, MAX_LOG_RATIO) + tables[:, posteriors.SCORE] / information
    residual -= (precision * residual).sum(axis=0) / precision.sum(axis=0)

    loadings = np.vstack([np.full(offer_count, np.sqrt(previous.level_variance)), previous.loadings])
    rank = len(loadings)
    products = (loadings[:, None] * loadings).reshape(-1, offer_count)
    root = np.linalg.inv(np.linalg.cholesky((precision @ products.T).reshape(-1, rank, rank) + np.eye(rank)))
    whitened = (root.reshape(-1, rank) @ loadings).reshape(-1, rank, offer_count) * precision[:, None]
    scores = precision * residual - ((whitened @ residual[..., None]).transpose(0, 2, 1) @ whitened)[:, 0]
    flat = whitened.reshape(-1, offer_count)
    gradient = scores.T @ scores + flat.T @ flat - np.diag(precision.sum(axis=0))
    diagonal = precision - np.einsum("srk,srk->sk", whitened, whitened)

    level_information = ((precision.sum(axis=1) - (whitened.sum(axis=2) ** 2).sum(axis=1)) ** 2).sum()
    prior_information = 2 / constants.STORE_LEVEL_VARIANCE**2
    step = gradient.sum() + prior_information * (constants.STORE_LEVEL_VARIANCE - previous.level_variance)
    level_variance = previous.level_variance + step / (level_information + prior_information)
    level_variance = np.clip(level_variance, max(previous.level_variance / 3, constants.CELL_VARIANCE), 1.0)
    return float(level_variance), _update_loadings(previous.loadings, step_size * gradient, diagonal.T @ diagonal)


def _update_loadings(loadings: FloatArray, gradient: FloatArray, pair_information: FloatArray) -> FloatArray:
    """Keep the eigenvectors of the new covariance that stand out from its sampling noise, and shrink them.

    After scaling, the noise is a Wigner matrix, for which Shabalin and Nobel (2013) give the optimal shrinkage.
    """
    np.fill_diagonal(pair_information, 0.0)
    np.fill_diagonal(gradient, 0.0)
    totals = pair_information.sum(axis=1) + 1e-9
    weight = totals / np.sqrt(totals.sum())  # The information of a pair is about the product of these.
    covariance = loadings.T @ loadings + gradient / np.maximum(np.outer(weight, weight), pair_information)
    eigenvalues, vectors = np.linalg.eigh(covariance * np.sqrt(np.outer(weight, weight)))
    eigenvalues, vectors = eigenvalues[::-1][:MAX_FACTOR_COUNT], vectors[:, ::-1][:, :MAX_FACTOR_COUNT]
    dimension = np.count_nonzero(weight > 1e-3 * weight.max())
    is_signal = eigenvalues > 2 * np.sqrt(dimension) + 1.0
    strength = (eigenvalues[is_signal] + np.sqrt(eigenvalues[is_signal] ** 2 - 4 * dimension)) / 2
    estimate = (vectors[:, is_signal] * np.sqrt((strength - dimension / strength) / weight[:, None])).T
    retention = 1 / (1 + weight.sum() / (strength[:, None] ** 2 * weight))
    return np.asarray(np.clip(estimate * retention / np.average(retention, axis=1, weights=weight)[:, None], -1.0, 1.0))
