"""Arrays whose last axis has one column per active offer."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import IndexArray


def move_columns(values: NDArray[Any], sources: IndexArray) -> NDArray[Any]:
    """Fill each column from its entry in `sources`, or with zeros if that is -1."""
    return np.ascontiguousarray(np.pad(values, [(0, 0)] * (values.ndim - 1) + [(0, 1)])[..., sources])
