"""The aggregator's noise, whose largest CPU cost is OpenDP's draws.

Invariant: the noise has the same exact distribution as a store's, from about half as many draws. The number of draws
varies, which a store avoids, but it is independent of the noise that is returned.
"""

import secrets

import numpy as np
from numpy.typing import NDArray

from fedbandit.privacy.noise import Draws, NoisePool, fold_draws

SERVER_BLOCK_SIZE = 20_480
"""The draws of a typical full batch: 2,000 increments of 5 offers."""


def sign_magnitudes(magnitudes: Draws, is_negative: NDArray[np.bool_]) -> Draws:
    """Turn geometric variables and fair signs into discrete Laplace variables with the same ratio.

    A negative zero is dropped, because zero would otherwise be counted twice. This is also the last step of OpenDP's
    `sample_discrete_laplace`. Whether a pair is dropped is independent of the other pairs.
    """
    noise: Draws = (magnitudes * (1 - 2 * is_negative))[~is_negative | (magnitudes > 0)]
    return noise


class ServerNoisePool(NoisePool):
    prefetch_fraction = 1.0
    """The aggregator then draws for the next batch while it waits for the coordinator."""

    def __init__(self) -> None:
        super().__init__(SERVER_BLOCK_SIZE)

    def _draw_noise(self, count: int, cost: int) -> Draws:
        noise = np.empty(0, np.int64)
        while missing_count := count - len(noise):
            is_negative = np.frombuffer(secrets.token_bytes(missing_count), np.int8) < 0
            magnitudes = fold_draws(self._take_draws(missing_count), cost)
            noise = np.concatenate([noise, sign_magnitudes(magnitudes, is_negative)])
        return noise
