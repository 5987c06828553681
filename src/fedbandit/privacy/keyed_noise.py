"""Discrete Laplace noise as a pseudorandom function of a secret seed, so that a repeated batch has the same noise.

The binary digits of a geometric variable with the ratio q are independent, and digit j is 1 with the probability
1 / (1 + q ** -(2 ** j)). Each digit compares 128 bits of SHAKE-256 with that probability, so a value's distribution is
within 2 ** -120 of the exact one in total variation, and every value takes the same operations.
"""

import decimal
import functools
import hashlib
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedbandit.privacy.budget import NANOEPSILON_PER_EPSILON
from fedbandit.privacy.noise import Draws, rescale_noise

DIGIT_COUNT = 37
"""At a cost of 1 nanoepsilon, all higher digits together have a probability below 2 ** -198."""
_WORD_BITS = 64
_BYTES_PER_DRAW = 2 * DIGIT_COUNT * _WORD_BITS // 8


def derive_noise(seed: bytes, value_count: int, costs: Sequence[int]) -> Draws:
    """Return `value_count` rows, with one column for each of `costs`, which are in nanoepsilon.

    `seed` must be secret, and must never be used for other values.
    """
    stream = hashlib.shake_256(b"fedbandit noise 1" + seed).digest(2 * value_count * len(costs) * _BYTES_PER_DRAW)
    high_words, low_words = np.frombuffer(stream, "<u8").reshape(2, 2, value_count, len(costs), DIGIT_COUNT)
    high_limits, low_limits = compute_digit_limits()
    digits = (high_words < high_limits) | ((high_words == high_limits) & (low_words < low_limits))
    first_draws, second_draws = digits @ (1 << np.arange(DIGIT_COUNT, dtype=np.int64))
    return rescale_noise(first_draws, second_draws, np.array(costs, np.int64))


@functools.cache
def compute_digit_limits() -> NDArray[np.uint64]:
    """Return the high and the low words of each digit's probability at a cost of 1 nanoepsilon, times 2 ** 128."""
    with decimal.localcontext(prec=60):
        exponents = (decimal.Decimal(2**index) / NANOEPSILON_PER_EPSILON for index in range(DIGIT_COUNT))
        limits = [int(2 ** (2 * _WORD_BITS) / (1 + exponent.exp())) for exponent in exponents]
    return np.array([divmod(limit, 2**_WORD_BITS) for limit in limits], np.uint64).T
