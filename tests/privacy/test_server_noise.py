from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy.stats import dlaplace

from fedbandit.privacy.noise import fold_draws
from fedbandit.privacy.server_noise import ServerNoisePool, sign_magnitudes


@pytest.mark.parametrize("factor", [1, 2, 7, 40])
def test_signed_magnitudes_are_exactly_discrete_laplace(factor):
    """Sums the probabilities of all pairs of a draw and a sign, at a unit of 0.1 epsilon."""
    probabilities = dict.fromkeys(range(-600, 601), 0.0)
    for draw, probability in zip(probabilities.copy(), dlaplace.pmf(np.arange(-600, 601), 0.1), strict=True):
        for noise in sign_magnitudes(fold_draws(np.array([draw, draw]), factor), np.array([False, True])):
            probabilities[noise] += probability / 2
    kept_probability = sum(probabilities.values())
    for value in range(-5, 6):
        expected_probability = dlaplace.pmf(value, 0.1 * factor)
        assert probabilities[value] / kept_probability == pytest.approx(expected_probability, rel=1e-9, abs=0)


def test_largest_cost_adds_no_noise_although_half_of_the_draws_are_dropped():
    assert ServerNoisePool().add_noise(range(100), 2**53) == list(range(100))


def test_concurrent_calls_use_no_draw_twice():
    """At a cost of 1, a magnitude is its folded draw. About 0.4 pairs of these 40,000 are equal by chance."""
    pool = ServerNoisePool()
    with ThreadPoolExecutor(4) as executor:
        magnitudes = np.abs(list(executor.map(pool.add_noise, [[0] * 1_000] * 40, [1] * 40)))
    assert magnitudes.size - len(np.unique(magnitudes)) < 10
