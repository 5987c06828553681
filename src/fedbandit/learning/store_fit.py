"""The Gaussian posterior of a store's log rates, under a prior that the store's own evidence can overrule."""

import numpy as np

from fedbandit.learning import store_state as layout
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.index import Tuning

MAX_NEWTON_STEPS = 4  # A store runs all of them. The next refresh continues an unfinished fit.
NEWTON_TOLERANCE = 0.05  # In log rate.
MIN_DISPERSION = 0.1  # A lower bound on the binomial variance's factor 1 - rate.
MAX_FITTED_RATE = 2.0  # Above 1, so that a true rate of 1 is not at the boundary.
OUTLIER_VARIANCE = 1.0  # The prior variance added to an offer that is an outlier.
MIN_OUTLIER_PROBABILITY = 0.003  # For discounting an outlier that was seen; it causes no search.
LOOSE_VARIANCE = 0.12  # The prior variance added to every offer if the store is further from the view than it says.
UNRELATED_VARIANCE = 0.35  # The same, around a flat mean, if the store is unrelated to the view.
MISFIT_LEVEL_VARIANCE = 0.2  # Added to the store level's variance under both hypotheses.


def fit_log_rates(table: FloatArray, prior: FloatArray, tuning: Tuning) -> tuple[FloatArray, FloatArray]:
    """Update the posterior by Newton's method from the previous fit.

    Return each offer's log rate as predicted without its own evidence, and its odds of being an outlier.
    """
    log_rate, rate = 1.0 * table[layout.LOG_RATE], 1.0 * table[layout.RATE]  # Copies.
    loadings = prior[layout.PRIOR_LOADINGS :].copy()
    view_mean = prior[layout.PRIOR_LOG_MEAN] - 0.5 * prior[layout.PRIOR_STORE_VARIANCE]
    for factor in range(len(loadings)):
        view_mean -= 0.5 * loadings[factor] ** 2
    view_variance = table[layout.VIEW_VARIANCE] + prior[layout.PRIOR_STORE_VARIANCE]

    information, weighted_log_rate = linearize_likelihood(
        table[layout.REDEEMED], table[layout.EXPOSURE], log_rate, rate
    )
    flat_mean = view_mean.mean()
    loose, unrelated = weigh_hypotheses(
        information,
        weighted_log_rate,
        view_mean,
        flat_mean,
        view_variance + table[layout.OUTLIER_VARIANCE],
        loadings,
        prior[layout.PRIOR_MISFIT_PROBABILITY, 0],
    )
    prior_mean = view_mean + unrelated * (flat_mean - view_mean)
    misfit_variance = loose * LOOSE_VARIANCE + unrelated * (
        UNRELATED_VARIANCE + (1.0 - unrelated) * (flat_mean - view_mean) ** 2
    )
    prior_variance = view_variance + misfit_variance + table[layout.OUTLIER_VARIANCE]
    loadings[0] = np.sqrt(loadings[0] ** 2 + (loose + unrelated) * MISFIT_LEVEL_VARIANCE)

    for _ in range(MAX_NEWTON_STEPS):
        prior_weight = 1.0 / (1.0 + information * prior_variance)
        precision = information * prior_weight
        score = (weighted_log_rate - information * prior_mean) * prior_weight
        factor_mean, factor_variance, _ = infer_factors(loadings, precision, score)
        step = prior_mean + prior_weight * factor_mean + prior_variance * score - log_rate
        next_log_rate = clamp_log_rate(log_rate + np.minimum(np.maximum(step, -1.0), 1.0))
        variance = np.minimum(prior_weight * (prior_variance + prior_weight * factor_variance), layout.MAX_VARIANCE)
        next_rate = np.minimum(np.exp(next_log_rate + 0.5 * variance), MAX_FITTED_RATE)
        table[layout.LOG_RATE], table[layout.LOG_VARIANCE], table[layout.RATE] = next_log_rate, variance, next_rate
        if np.abs(step).max() >= NEWTON_TOLERANCE:
            log_rate, rate = next_log_rate, next_rate
        elif not tuning.is_constant_time:  # The remaining iterations would repeat this one.
            break
        information, weighted_log_rate = linearize_likelihood(
            table[layout.REDEEMED], table[layout.EXPOSURE], log_rate, rate
        )

    ratio = compute_outlier_ratio(
        score - precision * factor_mean,
        precision * np.maximum(1.0 - precision * factor_variance, 1e-6),
        table[layout.OUTLIER_VARIANCE],
    )
    odds = ratio * np.maximum(prior[layout.PRIOR_OUTLIER_PROBABILITY], MIN_OUTLIER_PROBABILITY)
    table[layout.OUTLIER_VARIANCE] = OUTLIER_VARIANCE * (odds / (1.0 + odds)) ** 2
    table[layout.MISFIT_VARIANCE] = misfit_variance
    return clamp_log_rate(prior_mean + factor_mean), ratio * prior[layout.PRIOR_OUTLIER_PROBABILITY]


def compute_outlier_ratio(score: FloatArray, curvature: FloatArray, added_variance: FloatArray) -> FloatArray:
    """Return each offer's likelihood with `OUTLIER_VARIANCE` more prior variance, over that with none.

    `score` and `curvature` are the marginal likelihood's derivatives in the offer's prior mean, at `added_variance`.
    """
    rescale = 1.0 / np.maximum(1.0 - curvature * added_variance, 1e-6)
    widening = 1.0 + curvature * rescale * OUTLIER_VARIANCE
    log_ratio = np.minimum(0.5 * OUTLIER_VARIANCE * (score * rescale) ** 2 / widening, 30.0)
    ratio: FloatArray = np.exp(log_ratio) / np.sqrt(widening)
    return ratio


def clamp_log_rate(log_rate: FloatArray) -> FloatArray:
    clamped: FloatArray = np.minimum(np.maximum(log_rate, np.log(layout.MIN_RATE)), np.log(MAX_FITTED_RATE))
    return clamped


def linearize_likelihood(
    redeemed: FloatArray, exposure: FloatArray, log_rate: FloatArray, rate: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the precision and the precision-weighted mean of the binomial likelihood's Gaussian approximation."""
    dispersion = np.maximum(1.0 - rate, MIN_DISPERSION)
    information = exposure * rate / dispersion
    return information, information * (log_rate - 1.0) + redeemed / dispersion


def weigh_hypotheses(
    information: FloatArray,
    weighted_log_rate: FloatArray,
    view_mean: FloatArray,
    flat_mean: float,
    variance: FloatArray,
    loadings: FloatArray,
    misfit_probability: float,
) -> tuple[float, float]:
    """Return the weights of "this store is further from the view than it says" and "it is unrelated to the view".

    The weights shrink the posterior probabilities, so that an unlikely hypothesis causes no exploration.
    """
    wide_level = loadings[:1].copy()
    wide_level[0] = np.sqrt(wide_level[0] ** 2 + MISFIT_LEVEL_VARIANCE)
    base = compute_log_evidence(information, weighted_log_rate, view_mean, variance, loadings)
    loose = compute_log_evidence(information, weighted_log_rate, view_mean, variance + LOOSE_VARIANCE, wide_level)
    unrelated = compute_log_evidence(
        information, weighted_log_rate, flat_mean, variance + UNRELATED_VARIANCE, wide_level
    )
    largest = max(base, loose, unrelated)
    loose_odds = 0.5 * misfit_probability * np.exp(loose - largest)
    unrelated_odds = 0.5 * misfit_probability * np.exp(unrelated - largest)
    total = (1.0 - misfit_probability) * np.exp(base - largest) + loose_odds + unrelated_odds + 1e-100
    shrinkage = (loose_odds + unrelated_odds) / total
    return shrinkage * loose_odds / total, shrinkage * unrelated_odds / total


def compute_log_evidence(
    information: FloatArray,
    weighted_log_rate: FloatArray,
    mean: FloatArray | float,
    variance: FloatArray,
    loadings: FloatArray,
) -> float:
    """Return the log marginal likelihood of a Gaussian prior, up to a term that does not depend on that prior."""
    prior_weight = 1.0 / (1.0 + information * variance)
    residual = weighted_log_rate - information * mean
    score = residual * prior_weight
    factor_term = infer_factors(loadings, information * prior_weight, score)[2]
    terms = mean * (weighted_log_rate + residual) + variance * residual * score + np.log(prior_weight)
    return float(0.5 * terms.sum() + factor_term)


def infer_factors(
    loadings: FloatArray, precision: FloatArray, score: FloatArray
) -> tuple[FloatArray, FloatArray, float]:
    """Condition standard normal factors on observing `factors @ loadings[:, k]` as `score[k] / precision[k]`.

    Return that sum's posterior mean and variance per offer, and the factors' term of the log marginal likelihood.
    `whitened` is `loadings` times the inverse Cholesky factor of the factors' posterior precision.
    """
    whitened = loadings.copy()
    mean, variance, log_evidence = 0.0 * score, 0.0 * score, 0.0
    for factor in range(len(loadings)):
        row = whitened[factor]
        weighted = precision * row
        pivot = 1.0 + (weighted * row).sum()
        for earlier in range(factor):
            overlap = (weighted * whitened[earlier]).sum()
            row -= overlap * whitened[earlier]
            pivot -= overlap * overlap
        pivot = max(pivot, 1.0)
        whitened[factor] = row = row / np.sqrt(pivot)
        projection = (row * score).sum()
        mean += row * projection
        variance += row * row
        log_evidence += 0.5 * (projection * projection - np.log(pivot))
    return mean, variance, log_evidence
