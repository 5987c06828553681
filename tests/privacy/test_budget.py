import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from opendp.combinators import make_zCDP_to_approxDP

from fedbandit.privacy.budget import compute_noise_variance, convert_to_epsilon, convert_to_nanorho
from fedbandit.privacy.noise import create_measurement


def compute_opendp_epsilon(cost, delta):
    return make_zCDP_to_approxDP(create_measurement(cost)).map(1).epsilon(delta)


def test_default_budget():
    assert convert_to_nanorho(1.0, 1e-6) == 24_355_970


@settings(derandomize=True, deadline=None, max_examples=40)
@given(epsilon=st.floats(0.01, 1000), delta=st.sampled_from([1e-30, 1e-9, 1e-6, 1e-3]))
def test_cost_is_the_largest_that_opendp_accepts(epsilon, delta):
    cost = convert_to_nanorho(epsilon, delta)
    assert compute_opendp_epsilon(cost, delta) <= convert_to_epsilon(cost, delta) <= epsilon
    assert compute_opendp_epsilon(int(cost * (1 + 1e-8)) + 1, delta) > epsilon


@pytest.mark.parametrize("epsilon", [1e-3, 1e6])
@pytest.mark.parametrize("delta", [1e-30, 0.999])
def test_configuration_limits_fit_the_wire_format(epsilon, delta):
    cost = convert_to_nanorho(epsilon, delta)
    assert 1 <= cost <= 2**53
    assert convert_to_epsilon(cost, delta) <= epsilon


def test_zero_cost_has_zero_epsilon():
    assert convert_to_epsilon(0, 1e-6) == 0


def test_noise_variance():
    assert compute_noise_variance(10**9 // 8) == 4


@pytest.mark.parametrize(("epsilon", "delta"), [(0, 1e-6), (float("nan"), 1e-6), (1, 0), (1, 1)])
def test_invalid_parameters_are_refused(epsilon, delta):
    with pytest.raises(ValueError, match="must be"):
        convert_to_nanorho(epsilon, delta)
