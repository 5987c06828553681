import multiprocessing
import random
from fractions import Fraction

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit.privacy.noise import add_noise, create_measurement


@settings(derandomize=True, deadline=None)
@given(cost=st.integers(1, 2**53))
def test_privacy_map_equals_the_cost_rounded_down(cost):
    rho = Fraction(cost, 10**9)
    assert rho * Fraction(1 - 1e-12) <= Fraction(create_measurement(cost).map(1)) <= rho


def test_noise_has_the_stated_moments_and_is_not_clipped():
    """The sampler cannot be seeded, so each tolerance is more than 7 standard errors."""
    noise = np.array(add_noise([0] * 10_000, 10**9 // 200))
    assert abs(noise.mean()) < 0.75
    assert 89 < noise.var() < 111
    assert noise.min() < -25 and noise.max() > 25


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
