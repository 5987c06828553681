"""Exact discrete Laplace noise, from draws that OpenDP made in advance.

Invariants:
- The noise for a cost has exactly the distribution of OpenDP's `make_laplace` at that cost and L1 sensitivity 1.
- OpenDP takes longer for a larger draw, so it runs only on whole blocks, before their use is known. Turning draws into
  noise takes the same operations whatever their values are.
- No draw is used twice, so a forked process cannot use its parent's pool.
- Draws come from the operating system's entropy through OpenSSL, and cannot be seeded.
"""

import functools
import os
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Any

import numpy as np
from numpy.typing import NDArray
from opendp.domains import atom_domain, vector_domain
from opendp.measurements import make_laplace
from opendp.metrics import l1_distance
from opendp.mod import enable_features

from fedbandit.privacy.budget import NANOEPSILON_PER_EPSILON
from fedbandit.protocol.worker import start_call

Draws = NDArray[np.int64]
Sampler = Callable[[Sequence[int], int], list[int]]
"""Maps integers of L1 sensitivity 1, and a cost in nanoepsilon, to the noised integers."""

STORE_BLOCK_SIZE = 1_024
"""The largest increment, of 64 offers, takes a quarter of it, so no seal waits. A block takes about 10 ms."""

enable_features("contrib")  # OpenDP puts make_laplace behind this flag.


@functools.cache
def create_unit_measurement() -> Any:
    """Return OpenDP's discrete Laplace mechanism at a cost of 1 nanoepsilon."""
    return make_laplace(vector_domain(atom_domain(T="i64")), l1_distance(T="i64"), scale=float(NANOEPSILON_PER_EPSILON))


def draw_unit_noise(count: int) -> Draws:
    return np.array(create_unit_measurement()(np.zeros(count, np.int64)), dtype=np.int64)


def fold_draws(draws: Draws, factor: int | Draws) -> Draws:
    """Turn discrete Laplace draws with the ratio q into geometric variables with the ratio q ** factor, exactly.

    Mapping a negative draw x to -x - 1 gives a geometric variable with the ratio q. Its integer quotient by `factor` is
    geometric with the ratio q ** factor.
    """
    quotients: Draws = np.floor_divide(np.maximum(draws, ~draws), factor)
    return quotients


def rescale_noise(first_draws: Draws, second_draws: Draws, factor: int | Draws) -> Draws:
    """Return discrete Laplace noise with the ratio q ** factor, as a difference of independent geometric variables."""
    return fold_draws(first_draws, factor) - fold_draws(second_draws, factor)


class NoisePool:
    """Thread-safe. It draws one block when it is created, and the next in another thread before it runs out."""

    prefetch_fraction = 0.5
    """The next block starts when this fraction of a block is left."""

    def __init__(
        self, block_size: int = STORE_BLOCK_SIZE, draw_block: Callable[[int], Draws] = draw_unit_noise
    ) -> None:
        self._block_size = block_size
        self._draw_block = draw_block
        self._process_id = os.getpid()
        self._lock = threading.Lock()
        self._draws = draw_block(block_size)
        self._next_block: Future[Draws] | None = None

    def add_noise(self, values: Sequence[int], cost: int) -> list[int]:
        """Return `values` with independent discrete Laplace noise that costs `cost` nanoepsilon."""
        if cost < 1:
            raise ValueError(f"cost must be at least 1 nanoepsilon, not {cost}")
        if os.getpid() != self._process_id:
            raise RuntimeError(f"process {os.getpid()} cannot use the noise that process {self._process_id} drew")
        noised_values: list[int] = (np.array(values, np.int64) + self._draw_noise(len(values), cost)).tolist()
        return noised_values

    def _draw_noise(self, count: int, cost: int) -> Draws:
        first_draws, second_draws = np.split(self._take_draws(2 * count), 2)
        return rescale_noise(first_draws, second_draws, cost)

    def _take_draws(self, count: int) -> Draws:
        with self._lock:
            # The reserve keeps the choice below wide.
            while len(self._draws) < count + self._block_size // 4:
                block, self._next_block = self._next_block or self._start_block(), None
                self._draws = np.concatenate([self._draws, block.result()])
            # Chosen with fresh entropy, so that two copies of a virtual machine's memory do not add equal noise.
            indexes = np.random.default_rng().choice(len(self._draws), count, replace=False)
            draws, self._draws = self._draws[indexes], np.delete(self._draws, indexes)
            if self._next_block is None and len(self._draws) <= self.prefetch_fraction * self._block_size:
                self._next_block = self._start_block()
            return draws

    def _start_block(self) -> Future[Draws]:
        return start_call("fedbandit-noise", functools.partial(self._draw_block, self._block_size), is_daemon=False)
