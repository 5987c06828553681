"""Aliases for numpy array types, a grouped sum and a selection."""

import math
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

BoolArray = NDArray[np.bool_]
FloatArray = NDArray[np.float64]
IntArray = NDArray[np.int64]
IndexArray = NDArray[np.intp]

Number = TypeVar("Number", float, FloatArray)


def sum_by_index(indexes: IndexArray, values: FloatArray, *shape: int) -> FloatArray:
    """Return the sum of `values` for each flat index into an array of `shape`."""
    return np.bincount(indexes, values, math.prod(shape)).astype(float, copy=False).reshape(shape)


def find_largest(values: FloatArray, max_count: int) -> IndexArray:
    """Return the ascending indexes of at most `max_count` of the largest positive `values`."""
    indexes = np.argsort(-values, kind="stable")[:max_count]
    return np.sort(indexes[values[indexes] > 0])
