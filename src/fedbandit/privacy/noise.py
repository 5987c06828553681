"""OpenDP's exact discrete Laplace mechanism.

Invariant: OpenDP's own privacy map, at L1 sensitivity 1, is at most the cost that is charged. The noise comes from
the operating system's entropy through OpenSSL, cannot be seeded, and is never clipped.
"""

import functools
import math
from collections.abc import Callable, Sequence
from fractions import Fraction
from typing import Any

from opendp.domains import atom_domain, vector_domain
from opendp.measurements import make_laplace
from opendp.metrics import l1_distance
from opendp.mod import enable_features

from fedbandit.privacy.budget import NANOEPSILON_PER_EPSILON
from fedbandit.privacy.padding import pad_running_time

Sampler = Callable[[Sequence[int], int], list[int]]
"""Maps integers of L1 sensitivity 1, and a cost in nanoepsilon, to the noised integers."""

PADDING_S = 1e-3
PADDING_PER_VALUE_S = 6e-5
"""About three times the sampler's mean running time, which varies less the more values there are."""

enable_features("contrib")  # OpenDP puts make_laplace behind this flag.


def add_noise(values: Sequence[int], cost: int) -> list[int]:
    """Return `values` with independent discrete Laplace noise that costs at most `cost` nanoepsilon."""
    noised_values: list[int] = create_measurement(cost)(list(values))
    return noised_values


def add_noise_with_padding(values: Sequence[int], cost: int) -> list[int]:
    """`add_noise` for a server whose response time is observed. The sampler takes longer for larger noise."""
    create_measurement(cost)  # Slow at the first call, and independent of the noise.
    with pad_running_time(PADDING_S + PADDING_PER_VALUE_S * len(values)):
        return add_noise(values, cost)


@functools.lru_cache(maxsize=64)
def create_measurement(cost: int) -> Any:
    """Return the OpenDP measurement with the smallest scale whose privacy map does not exceed `cost` nanoepsilon."""
    scale = NANOEPSILON_PER_EPSILON / cost
    while True:
        measurement = make_laplace(vector_domain(atom_domain(T="i64")), l1_distance(T="i64"), scale=scale)
        if Fraction(measurement.map(1)) <= Fraction(cost, NANOEPSILON_PER_EPSILON):
            return measurement
        scale = math.nextafter(scale, math.inf)
