"""Compiled rows give the same results as numpy, whatever their unused lanes hold."""

import numba
import numpy as np
import pytest

from fedbandit.simulation.compilation import register_callee
from fedbandit.simulation.simd import CACHE_LINE_BYTES, allocate_aligned, choose_width, view_table

ROW_COUNT = 12


@register_callee
def apply_operations(table):
    signed, positive = table[0], table[1]
    is_higher = signed > positive
    table[2] = np.exp(signed)
    table[3] = np.log(positive)
    table[4] = positive**0.03125 + positive**0.5 + signed**2
    table[5] = np.where(is_higher | (signed <= -1), -signed, 2.0) / np.sqrt(positive)
    table[6] = np.minimum(np.maximum(signed, -3), np.abs(signed) - 1) * (~is_higher & (positive >= 1))
    copied = table[:2].copy()
    copied[1] += 1.0
    table[7] = copied[1] - table[1] * 0.5
    table[8:10] = 3.0
    table[10] = table[0, 0]
    reductions = signed.sum(), signed.mean(), signed.max(), signed.min(), float(signed.argmax()), float(len(signed))
    return reductions, (is_higher.any(), is_higher.all(), (positive > 0).all(), (positive < 0).any())


@pytest.fixture(scope="module", params=[64, 128])
def kernel(request):
    width = request.param
    return width, numba.njit(lambda array, column_count: apply_operations(view_table(array, column_count, width)))


@pytest.mark.parametrize("padding", [0.0, 1e300, np.nan])
@pytest.mark.parametrize("unused_count", [0, 5, 63])
def test_operations_match_numpy(kernel, unused_count, padding):
    width, run_compiled = kernel
    column_count, rng = width - unused_count, np.random.default_rng(unused_count)
    array = np.full((ROW_COUNT, width), padding)
    array[:, :column_count] = rng.normal(0, 1, (ROW_COUNT, column_count)) * rng.choice([1e-6, 1, 100], column_count)
    array[1, :column_count] = np.exp(array[1, :column_count])
    expected = array[:, :column_count].copy()
    expected_reductions, expected_tests = apply_operations(expected)
    reductions, tests = run_compiled(array, column_count)
    np.testing.assert_allclose(array[:, :column_count], expected, rtol=1e-12)
    assert reductions == pytest.approx(expected_reductions, rel=1e-12)
    assert tests == expected_tests


def test_argmax_returns_the_first_of_equal_values(kernel):
    width, run_compiled = kernel
    array = np.ones((ROW_COUNT, width))
    array[0, [width - 9, width - 2]] = 2.0
    assert run_compiled(array, width)[0][4] == width - 9


def test_tables_are_padded_and_aligned():
    assert [choose_width(count) for count in (0, 1, 64, 65, 200)] == [64, 64, 64, 128, 256]
    assert all(allocate_aligned(count, 64).ctypes.data % CACHE_LINE_BYTES == 0 for count in (1, 3, 5000))
