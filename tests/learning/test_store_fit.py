import numpy as np
import pytest
from scipy import stats

from fedbandit.learning.store_fit import compute_log_evidence, infer_factors

RNG = np.random.default_rng(0)
LOADINGS, PRECISION, OBSERVED = RNG.normal(0, 0.3, (3, 8)), RNG.uniform(1, 50, 8), RNG.normal(-3, 0.5, 8)


def test_factor_posterior_matches_the_closed_form():
    covariance = np.linalg.inv(np.eye(3) + (LOADINGS * PRECISION) @ LOADINGS.T)
    mean, variance, _ = infer_factors(LOADINGS, PRECISION, PRECISION * OBSERVED)
    assert mean == pytest.approx(LOADINGS.T @ covariance @ LOADINGS @ (PRECISION * OBSERVED))
    assert variance == pytest.approx(np.diag(LOADINGS.T @ covariance @ LOADINGS))


def test_log_evidence_differs_from_the_normal_density_by_a_constant():
    differences = []
    for mean, variance, rank in [(-3.0, 0.04, 3), (-2.0, 0.5, 1), (-3.5, 0.01, 2)]:
        means, variances, loadings = np.full(8, mean), np.full(8, variance), LOADINGS[:rank]
        density = stats.multivariate_normal(means, np.diag(variances + 1 / PRECISION) + loadings.T @ loadings)
        evidence = compute_log_evidence(PRECISION, PRECISION * OBSERVED, means, variances, loadings)
        differences.append(evidence - density.logpdf(OBSERVED))
    assert differences == pytest.approx([differences[0]] * 3)
