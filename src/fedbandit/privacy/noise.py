"""OpenDP's exact discrete Gaussian mechanism.

Invariant: OpenDP's own privacy map, at L2 sensitivity 1, is at most the cost that is charged. The noise comes from
the operating system's entropy through OpenSSL, cannot be seeded, and is never clipped.
"""

import functools
import math
from collections.abc import Callable, Sequence
from fractions import Fraction
from typing import Any

from opendp.domains import atom_domain, vector_domain
from opendp.measurements import make_gaussian
from opendp.metrics import l2_distance
from opendp.mod import enable_features

from fedbandit.privacy.budget import NANORHO_PER_RHO, compute_noise_variance

Sampler = Callable[[Sequence[int], int], list[int]]
"""Maps integers of L2 sensitivity 1, and a cost in nanorho, to the noised integers."""

enable_features("contrib")  # OpenDP puts make_gaussian behind this flag.


def add_noise(values: Sequence[int], cost: int) -> list[int]:
    """Return `values` with independent discrete Gaussian noise that costs at most `cost` nanorho."""
    noised_values: list[int] = create_measurement(cost)(list(values))
    return noised_values


@functools.lru_cache(maxsize=64)
def create_measurement(cost: int) -> Any:
    """Return the OpenDP measurement with the smallest scale whose privacy map does not exceed `cost` nanorho."""
    scale = math.sqrt(compute_noise_variance(cost))
    while True:
        measurement = make_gaussian(vector_domain(atom_domain(T="i64")), l2_distance(T="i64"), scale=scale)
        if Fraction(measurement.map(1)) <= Fraction(cost, NANORHO_PER_RHO):
            return measurement
        scale = math.nextafter(scale, math.inf)
