import multiprocessing
import random
from fractions import Fraction

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit.privacy.budget import compute_noise_variance
from fedbandit.privacy.noise import add_noise, create_measurement
from fedbandit.protocol.increment import pack_values, unpack_values


@settings(derandomize=True, deadline=None)
@given(cost=st.integers(1, 2**53))
def test_privacy_map_equals_the_cost_rounded_down(cost):
    epsilon = Fraction(cost, 10**9)
    assert epsilon * Fraction(1 - 1e-12) <= Fraction(create_measurement(cost).map(1)) <= epsilon


def test_noise_has_the_stated_moments_and_is_not_clipped():
    """The sampler cannot be seeded, so each tolerance is more than 7 standard errors."""
    noise = np.array(add_noise([0] * 20_000, 10**9 // 7))
    assert abs(noise.mean()) < 0.5
    assert noise.var() == pytest.approx(compute_noise_variance(10**9 // 7), rel=0.12)
    assert np.abs(noise).mean() == pytest.approx(1 / np.sinh(1 / 7), rel=0.05)
    assert noise.min() < -40 and noise.max() > 40


def test_noise_of_the_smallest_cost_fits_an_increment():
    noise = add_noise([0] * 1_000, 1)
    assert max(noise) >= 2**31
    wrapped_noise = [value for pair in unpack_values(pack_values(zip(noise, noise, strict=True))) for value in pair]
    assert wrapped_noise[::2] == np.array(noise).astype(np.int32).tolist()


def draw_noise_after_seeding():
    random.seed(0)
    np.random.seed(0)
    return add_noise([0] * 32, 10**6)


def test_noise_ignores_global_seeds():
    assert draw_noise_after_seeding() != draw_noise_after_seeding()


def test_forked_processes_draw_different_noise():
    draw_noise_after_seeding()
    with multiprocessing.get_context("fork").Pool(2, maxtasksperchild=1) as pool:
        assert pool.apply(draw_noise_after_seeding) != pool.apply(draw_noise_after_seeding)
