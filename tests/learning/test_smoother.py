"""The recursions against dense Gaussian algebra."""

import numpy as np
import pytest
from scipy import stats

from fedbandit.learning.estimation import smoother
from fedbandit.learning.store.trust import infer_factors

SEEDS = range(5)


def draw_walk_problem(seed, epoch_count=12):
    """Return the precisions, scores and step variances of one walk, its first variance, and its prior covariance."""
    rng = np.random.default_rng(seed)
    precision, step_variance = rng.lognormal(2, 2, epoch_count), rng.lognormal(-4, 2, epoch_count - 1)
    epochs = np.arange(epoch_count)
    covariance = np.append(0.3, step_variance).cumsum()[np.minimum.outer(epochs, epochs)]
    return precision, precision * rng.normal(size=epoch_count), step_variance, 0.3, covariance


@pytest.mark.parametrize("seed", SEEDS)
def test_smoother_equals_the_dense_posterior(seed):
    precision, score, step_variance, first_variance, covariance = draw_walk_problem(seed)
    precision[3] = score[3] = 0.0
    prior_precision, prior_mean = np.linalg.inv(covariance), np.full(len(score), 0.7)
    expected_covariance = np.linalg.inv(prior_precision + np.diag(precision))
    later = smoother.filter_backward(precision, score, step_variance)
    means, last_variance = smoother.smooth_forward(later, step_variance, 0.7, first_variance)
    assert means == pytest.approx(expected_covariance @ (score + prior_precision @ prior_mean))
    assert last_variance == pytest.approx(expected_covariance[-1, -1])


@pytest.mark.parametrize("seed", SEEDS)
def test_walk_evidence_equals_the_dense_likelihood_ratio(seed):
    precision, score, step_variance, first_variance, covariance = draw_walk_problem(seed)
    noise, observed = np.diag(1 / precision), score / precision
    expected = stats.multivariate_normal(cov=covariance + noise).logpdf(observed)
    expected -= stats.multivariate_normal(cov=noise).logpdf(observed)
    assert smoother.compute_walk_evidence(precision, score, step_variance, first_variance) == pytest.approx(expected)


@pytest.mark.parametrize("seed", SEEDS)
def test_store_factors_equal_the_dense_posterior(seed):
    rng = np.random.default_rng(seed)
    loadings, precision, score = rng.normal(0, 0.3, (5, 20)), rng.lognormal(1, 2, 20), rng.normal(size=20)
    covariance = loadings.T @ np.linalg.inv(np.eye(5) + (loadings * precision) @ loadings.T) @ loadings
    mean, variance = infer_factors(loadings[None], precision[None], score[None])
    assert mean[0] == pytest.approx(covariance @ score)
    assert variance[0] == pytest.approx(covariance.diagonal())
