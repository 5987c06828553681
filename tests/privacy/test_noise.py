import itertools
import math
import multiprocessing
import random
import threading

import numpy as np
import pytest
from scipy.stats import chisquare, dlaplace

from fedbandit.learning.view.demand import MAX_RUN_COUNT
from fedbandit.privacy.noise import STORE_BLOCK_SIZE, NoisePool, create_unit_measurement, draw_unit_noise, rescale_noise
from fedbandit.privacy.server_noise import SERVER_BLOCK_SIZE, ServerNoisePool
from fedbandit.protocol.increment import pack_values, unpack_values

INHERITED_POOL = NoisePool()


def test_opendp_charges_one_nanoepsilon_for_a_draw():
    assert create_unit_measurement().map(1) == 1e-9


@pytest.mark.parametrize("factor", [1, 2, 7, 40])
def test_rescaled_noise_is_exactly_discrete_laplace(factor):
    """Sums the probabilities of all pairs of draws, at a unit of 0.1 epsilon."""
    first, second = (each.ravel() for each in np.meshgrid(*[np.arange(-600, 601)] * 2))
    noise, probabilities = rescale_noise(first, second, factor), dlaplace.pmf(first, 0.1) * dlaplace.pmf(second, 0.1)
    for value in range(-5, 6):
        assert probabilities[noise == value].sum() == pytest.approx(dlaplace.pmf(value, 0.1 * factor), rel=1e-9, abs=0)


@pytest.mark.parametrize("pool_class", [NoisePool, ServerNoisePool])
@pytest.mark.parametrize("epsilon", [0.08, 0.92])
def test_pool_adds_discrete_laplace_noise_of_the_cost_across_blocks(epsilon, pool_class):
    """The sampler cannot be seeded, so the test fails wrongly with a probability of about 1e-8."""
    noise = np.array(pool_class().add_noise([5] * (SERVER_BLOCK_SIZE + 1), round(epsilon * 1e9))) - 5
    edges = np.concatenate([[-np.inf], np.arange(-4, 5) * math.ceil(0.9 / epsilon) + 0.5, [np.inf]])
    expected_counts = len(noise) * np.diff(dlaplace.cdf(edges, epsilon))
    assert chisquare(np.histogram(noise, edges)[0], expected_counts).pvalue > 1e-8


def test_largest_cost_adds_no_noise():
    assert NoisePool().add_noise([3, -4], 2**53) == [3, -4]


@pytest.mark.parametrize("cost", [0, -1])
def test_cost_below_the_unit_is_refused(cost):
    with pytest.raises(ValueError, match="at least 1 nanoepsilon"):
        NoisePool().add_noise([0], cost)


def test_noise_of_the_smallest_cost_fits_an_increment():
    noise = NoisePool().add_noise([0] * 1_000, 1)
    assert max(noise) >= 2**31
    wrapped_noise = [count for count, _ in unpack_values(pack_values(zip(noise, noise, strict=True)))]
    assert wrapped_noise == np.array(noise).astype(np.int32).tolist()


def test_no_draw_is_used_twice():
    """Each draw is another power of two, so a noise value identifies both of its draws."""
    exponents = itertools.count()
    pool = NoisePool(8, lambda count: 2 ** np.array(list(itertools.islice(exponents, count))))
    noise = [abs(value) for size in (1, 2, 9, 1, 1, 5) for value in pool.add_noise([0] * size, 1)]
    draws = [draw for value in noise for draw in (value & -value, value + (value & -value))]
    assert len(set(draws)) == 2 * 19
    assert all(draw.bit_count() == 1 for draw in draws)


def test_noise_does_not_wait_for_the_next_block():
    is_started, may_finish, calling_threads = threading.Event(), threading.Event(), []

    def draw_block(count):
        calling_threads.append(threading.current_thread())
        if len(calling_threads) > 1:
            is_started.set()
            may_finish.wait()
        return np.zeros(count, np.int64)

    pool = NoisePool(draw_block=draw_block)
    try:
        assert pool.add_noise([1] * (STORE_BLOCK_SIZE // 4), 1) == [1] * (STORE_BLOCK_SIZE // 4)
        assert is_started.wait(60)
        assert pool.add_noise([2] * 24, 1) == [2] * 24
    finally:
        may_finish.set()
    calling_threads[1].join()


def test_largest_seal_waits_for_no_block_that_it_started():
    """The first seal leaves the fewest draws that do not start a block. A seal noises two vectors."""
    may_finish, started_counts = threading.Event(), itertools.count()

    def draw_block(count):
        if next(started_counts):
            assert may_finish.wait(5), "the seal waits for this block"
        return np.zeros(count, np.int64)

    pool = NoisePool(draw_block=draw_block)
    try:
        for value_count in (STORE_BLOCK_SIZE // 4 - 1, MAX_RUN_COUNT, MAX_RUN_COUNT):
            assert pool.add_noise([1] * value_count, 1) == [1] * value_count
    finally:
        may_finish.set()


def draw_block_after_seeding():
    """Not through a pool, whose random subsets of two equal blocks would differ too."""
    random.seed(0)
    np.random.seed(0)
    return draw_unit_noise(32).tolist()


def add_inherited_noise():
    return INHERITED_POOL.add_noise([0], 1)


def test_draws_ignore_global_seeds():
    assert draw_block_after_seeding() != draw_block_after_seeding()


def test_forked_processes_draw_different_blocks():
    draw_block_after_seeding()  # Initializes this thread's generator before the forks.
    with multiprocessing.get_context("fork").Pool(2, maxtasksperchild=1) as pool:
        blocks = [pool.apply(draw_block_after_seeding) for _ in range(2)]
    first, second, parent = *blocks, draw_block_after_seeding()
    assert first != second and parent not in blocks


def test_forked_process_cannot_use_an_inherited_pool():
    with multiprocessing.get_context("fork").Pool(1) as pool, pytest.raises(RuntimeError, match="cannot use the noise"):
        pool.apply(add_inherited_noise)
