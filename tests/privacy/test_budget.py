from decimal import Decimal, localcontext
from fractions import Fraction

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit.privacy.budget import (
    MIN_NOISE_VARIANCE,
    NOISE_BOUND_ERROR_PROBABILITY,
    compute_noise_bound,
    compute_noise_variance,
    compute_share_cost,
    convert_to_epsilon,
    convert_to_nanoepsilon,
)

SUPPORT = np.arange(-2_000, 2_001)


def compute_pmf(cost):
    weights = np.exp(-convert_to_epsilon(cost) * np.abs(SUPPORT))
    return weights / weights.sum()


@settings(derandomize=True, deadline=None)
@given(epsilon=st.floats(1e-3, 1e6))
def test_cost_is_the_largest_within_epsilon_and_fits_the_wire_format(epsilon):
    cost = convert_to_nanoepsilon(epsilon)
    assert cost <= Fraction(repr(epsilon)) * 10**9 < cost + 1 <= 2**53
    assert convert_to_epsilon(cost) <= epsilon


@pytest.mark.parametrize("epsilon", [0, -1, float("nan"), float("inf")])
def test_invalid_epsilon_is_refused(epsilon):
    with pytest.raises(ValueError, match="must be positive and finite"):
        convert_to_nanoepsilon(epsilon)


@pytest.mark.parametrize("cost", [8e7, 9.2e8, 5e9])
def test_variance_equals_that_of_the_distribution(cost):
    assert compute_noise_variance(cost) == pytest.approx(compute_pmf(cost) @ SUPPORT**2)


def test_variance_is_accurate_and_positive_at_extreme_costs():
    costs = [1, 10**3, 10**10, 10**12, 2**53]
    with localcontext(prec=50):
        expected = [float(2 * q / (1 - q) ** 2) for cost in costs for q in [Decimal(-cost).scaleb(-9).exp()]]
    variances = compute_noise_variance(np.array(costs, dtype=np.float64))
    np.testing.assert_allclose(variances, np.maximum(expected, MIN_NOISE_VARIANCE), rtol=1e-12)


@pytest.mark.parametrize("cost", [1, 10**5, 10**9, 10**10])
def test_share_has_the_requested_part_of_the_variance(cost):
    assert compute_noise_variance(compute_share_cost(cost, 0.01)) == pytest.approx(0.01 * compute_noise_variance(cost))
    assert compute_share_cost(cost, 1.0) == pytest.approx(cost)


def test_share_of_the_largest_cost_is_finite():
    assert compute_share_cost(2**53, 0.01) - 2**53 == pytest.approx(1e9 * np.log(100))


@pytest.mark.parametrize("cost", [8e7, 9.2e8, 1e10])
@pytest.mark.parametrize(("draw_count", "share_count"), [(1, 0), (2, 1), (2, 40)])
def test_noise_bound_holds_for_the_exact_distribution_and_is_not_loose(cost, draw_count, share_count):
    pmf = (SUPPORT == 0).astype(np.float64)
    for draw_cost in [cost] * draw_count + [compute_share_cost(cost, 0.01)] * share_count:
        pmf = np.convolve(pmf, compute_pmf(draw_cost), "same")
    bound = compute_noise_bound(cost, draw_count + 0.01 * share_count)
    assert pmf[np.abs(SUPPORT) > bound].sum() < NOISE_BOUND_ERROR_PROBABILITY < pmf[np.abs(SUPPORT) > bound / 2].sum()
