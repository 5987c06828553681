"""Each offer's usual rate, from a prior that mixes the view with no view.

With the probability w, an offer's rate in this store has nothing to do with the view. w is small, or moderate, or 1,
and the store learns which from the likelihood of all its offers. So the offers that it has tried decide how far it
believes the view about those that it has not.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.store.history import History
from fedbandit.learning.store.likelihood import (
    clip_values,
    compute_log_marginal,
    compute_odds,
    compute_softmax,
    sum_offers,
)
from fedbandit.learning.store.parameters import StoreParameters
from fedbandit.learning.store.state import Table

_MAX_LOG_RATIO = 8.0
_MAX_ALONE_SHARE = 0.99
_MIN_ALONE_WEIGHT = 0.02  # Of an offer without evidence, in the line that holds without the view.
_SLOPE_DAMPING = 0.02


class ViewPrior(NamedTuple):
    """
    Attributes:
        variance: Of an offer's log rate, given the factors.
        loadings: By store, factor and offer. The first factor is the store's level.
        outlier_probability: That an offer is the store's best, whatever its mean.
    """

    rate: Table
    variance: Table
    loadings: Table
    outlier_probability: Table


class UsualRates(NamedTuple):
    """Rates are over the view's.

    Attributes:
        rate, size: The mean and the shape of the posterior, as one Gamma distribution.
        view_rate: What the view predicts, given the store's other offers.
        alone_rate: The same without the view.
        alone_probability: The part of w that the store's other offers have shown.
    """

    rate: Table
    size: Table
    view_rate: Table
    alone_rate: Table
    alone_probability: Table


def infer_factors(loadings: Table, precision: Table, score: Table) -> tuple[Table, Table]:
    """Condition standard normal factors on observing `factors @ loadings[store]` as `score / precision`.

    Return that sum's posterior mean and variance, by store and offer.
    """
    # Precisions differ by more than a 32-bit float resolves.
    weighted = loadings * precision[:, None].astype(float)
    matrix = weighted @ loadings.swapaxes(1, 2) + np.eye(loadings.shape[1])
    gain = np.linalg.inv(matrix).astype(loadings.dtype) @ loadings
    mean = (loadings @ score[..., None]).swapaxes(1, 2) @ gain
    return mean[:, 0], np.maximum(np.einsum("sfk,sfk->sk", gain, loadings), 0.0)


def predict_rates(
    redeemed: Table, expected: Table, cavity: tuple[Table, Table], variance: Table, loadings: Table, weight: Table
) -> tuple[Table, Table]:
    """Return the mean and the variance of each rate given the other offers, by one step of expectation propagation.

    `cavity` is the previous step's result, and the likelihoods count with `weight`.
    """
    size = 1.0 / cavity[1] + redeemed
    rate = size / (1.0 / (cavity[0] * cavity[1]) + expected)
    mean_log_rate = -0.5 * (variance + np.einsum("sfk,sfk->sk", loadings, loadings))
    information = expected * rate
    residual = information * (np.log(rate) - 0.5 / size - mean_log_rate - 1.0) + redeemed
    weight = weight / (1.0 + information * variance)
    precision, score = information * weight, residual * weight
    shift, shift_variance = infer_factors(loadings, precision, score)
    inflation = 1.0 / np.maximum(1.0 - precision * shift_variance, 1e-3)  # Removes the offer's own evidence.
    variance = variance + shift_variance * inflation
    log_rate = mean_log_rate + (shift - shift_variance * score) * inflation + 0.5 * variance
    return np.exp(clip_values(log_rate, -_MAX_LOG_RATIO, _MAX_LOG_RATIO)), variance


def predict_alone(redeemed: Table, expected: Table, prior_rate: Table, values: Table, variance: float) -> Table:
    """Without the view, log rates scatter around a line in log value. Return the mean rates, over `prior_rate`."""
    log_rate = np.log((redeemed + 1 / variance) / (expected + 1 / variance) * prior_rate)
    weight = expected / (expected + 1 / variance) + _MIN_ALONE_WEIGHT
    weight /= sum_offers(weight)
    log_value = np.log(values) - sum_offers(weight * np.log(values))
    slope = sum_offers(weight * log_rate * log_value) / (sum_offers(weight * log_value**2) + _SLOPE_DAMPING)
    rates: Table = np.exp(sum_offers(weight * log_rate) + slope * log_value) / prior_rate
    return rates


def infer_alone_shares(
    ratio: Table, level_ratio: Table, base_share: Table, parameters: StoreParameters
) -> tuple[Table, Table]:
    """Return the three values of w and their probabilities, for each offer from the others.

    `ratio` is an offer's likelihood without the view over that with it, and `level_ratio` the same for the level.
    """
    moderate_share = np.maximum(base_share, parameters.partly_wrong_share)
    shares = np.array([base_share, moderate_share, np.full_like(ratio, _MAX_ALONE_SHARE)])
    log_terms = np.log(1.0 + shares * (ratio - 1.0))
    scores = sum_offers(log_terms) - log_terms
    scores[1:] += np.log(parameters.wrong_view_odds)
    scores[2] += np.log(level_ratio)
    return shares, compute_softmax(scores)


def fit_usual_rates(history: History, view: ViewPrior, values: Table, parameters: StoreParameters) -> UsualRates:
    redeemed, expected = history.redeemed, history.expected
    alone_rate = predict_alone(redeemed, expected, view.rate, values, parameters.alone_variance)
    alone_size, loadings = 1.0 / parameters.alone_variance, view.loadings
    alone_score = compute_log_marginal(redeemed, expected * alone_rate, alone_size)
    base_share = np.minimum(view.outlier_probability + parameters.misfit_probability, 0.5)

    # The first pass fits only the level, and the second all factors, without the offers that contradict the view.
    own_variance = view.variance + np.einsum("sfk,sfk->sk", loadings[:, 1:], loadings[:, 1:])
    weight = 1.0 / (1.0 + expected * own_variance)
    cavity = (sum_offers(weight * redeemed) + 1.0) / (sum_offers(weight * expected) + 1.0), own_variance
    cavity = predict_rates(redeemed, expected, cavity, own_variance, loadings[:, :1], np.ones_like(weight))
    ratio = compute_odds(alone_score - compute_log_marginal(redeemed, expected * cavity[0], 1.0 / cavity[1]))
    weight = 1.0 / (1.0 + base_share * ratio)
    view_rate, variance = predict_rates(redeemed, expected, cavity, view.variance, loadings, weight)

    view_size = 1.0 / variance
    ratio = compute_odds(alone_score - compute_log_marginal(redeemed, expected * view_rate, view_size))
    # A view whose best offers are not this store's shows as a level that is too low.
    level_variance = loadings[:, 0, :1] ** 2 + view.variance.mean(axis=1, keepdims=True)
    level_score = -0.5 * (np.log(np.minimum(history.mean_level, 1.0)) ** 2 / level_variance + np.log(level_variance))
    level_ratio = 1.0 / (compute_odds(level_score) + parameters.misfit_probability)
    shares, probabilities = infer_alone_shares(ratio, level_ratio, base_share, parameters)
    share = (probabilities * shares).sum(axis=0)
    probability = ratio * share / (ratio * share + 1.0 - share)
    view_mean = (view_size + redeemed) / (view_size / view_rate + expected)
    alone_mean = (alone_size + redeemed) / (alone_size / alone_rate + expected)
    # Probabilities are squared where they cause exploration, so that a prior of 1% causes none.
    share = probability**2 / (probability**2 + (1.0 - probability) ** 2)
    variance = (1.0 - share) / (view_size + expected * view_mean) + share / (alone_size + expected * alone_mean)
    variance += share * (1.0 - share) * np.minimum(np.log(alone_mean / view_mean) ** 2, 1.0)
    rate = view_mean + probability * (alone_mean - view_mean)
    return UsualRates(rate, 1.0 / variance, view_rate, alone_rate, (probabilities[1:] ** 2 * shares[1:]).sum(axis=0))
