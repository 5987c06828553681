import math

import numpy as np
import pytest
from scipy.stats import chisquare, dlaplace

from fedbandit.privacy.keyed_noise import DIGIT_COUNT, compute_digit_limits, derive_noise


@pytest.mark.parametrize("value", [0, 1, 12_345, 10**9, 2**33 - 1, 30 * 10**9])
def test_digits_give_the_probability_of_a_geometric_variable(value):
    limits = [(int(high) << 64) + int(low) for high, low in compute_digit_limits().T]
    assert len(limits) == DIGIT_COUNT
    probability = math.prod(
        (limit if value >> index & 1 else 2**128 - limit) / 2**128 for index, limit in enumerate(limits)
    )
    assert probability == pytest.approx(-math.expm1(-1e-9) * math.exp(-1e-9 * value), rel=1e-12, abs=0)


def test_each_column_is_independent_discrete_laplace_noise_of_its_cost():
    noise = np.concatenate([derive_noise(index.to_bytes(32), 5, (80_000_000, 920_000_000)) for index in range(4_000)])
    for column, epsilon in zip(noise.T, (0.08, 0.92), strict=True):
        edges = np.concatenate([[-np.inf], np.arange(-4, 5) * math.ceil(0.9 / epsilon) + 0.5, [np.inf]])
        expected_counts = len(column) * np.diff(dlaplace.cdf(edges, epsilon))
        assert chisquare(np.histogram(column, edges)[0], expected_counts).pvalue > 1e-4
    correlations = np.corrcoef(noise.reshape(4_000, 10).T) - np.eye(10)
    assert np.abs(correlations).max() < 5 / math.sqrt(4_000)


def test_only_the_same_seed_gives_the_same_noise():
    first, repeated, other = (derive_noise(seed, 3, (1, 1)) for seed in (b"a", b"a", b"b"))
    assert (first == repeated).all()
    assert len({*first.flat, *other.flat}) == 12
