"""The lifts of all stores of a `StorePopulation`, for a workload with contexts."""

import numpy as np

from fedbandit.learning.arrays import IntArray
from fedbandit.learning.store.matching import parameters
from fedbandit.learning.store.matching import state as layout
from fedbandit.learning.store.matching.refresh import create_initial_lifts, end_offers, refresh_lifts
from fedbandit.learning.store.matching.state import MatchState
from fedbandit.learning.store.posterior import Refresh
from fedbandit.learning.store.priors import StorePriors
from fedbandit.learning.store.state import Table
from fedbandit.simulation.engine import Customers
from fedbandit.simulation.matching_kernels import ContextArrays
from fedbandit.simulation.outcomes import create_streams
from fedbandit.simulation.workload import Contexts

END_CELL_COUNT = 100_000
"""The stores times the offers that end in one call, which bounds its memory."""


class PopulationLifts:
    """Every checkout passes its levels. Levels above the workload's highest are left out, which changes no estimate."""

    def __init__(
        self,
        contexts: Contexts,
        store_count: int,
        chain_store_count: int,
        level_lifts: tuple[float, ...],
        rng: np.random.Generator,
    ) -> None:
        self._contexts = Contexts._make(each[np.argsort(-contexts.context_has_key, kind="stable")] for each in contexts)
        self.level_count = int(contexts.context_match.max()) + 1
        self.state = MatchState.create(store_count, self.level_count, np.float32)
        self._initial_lifts = create_initial_lifts(level_lifts, self.level_count, parameters.MATCHING)
        self._streams = create_streams(chain_store_count, 1, rng)[:, 0].copy()
        self._checkout_counts = np.zeros(store_count, np.int64)

    def set_offers(self, offers: IntArray, sources: IntArray) -> None:
        """`sources` has the previous column of each of `offers`, or -1. The other columns' offers have ended."""
        cells, ended_forms, totals = self.state
        if len(ended := np.setdiff1d(np.arange(cells.shape[-1]), sources)):
            chunk_size = max(1, END_CELL_COUNT // len(ended))
            for start in range(0, cells.shape[1], chunk_size):
                chunk = slice(start, start + chunk_size)
                end_offers(MatchState(cells[:, chunk], ended_forms[:, chunk], totals), ended, parameters.MATCHING)
        self.state, self._offers = self.state.select_columns(sources), offers
        self._checkout_counts *= (sources >= 0).all()
        self._factors = self.state.cells[layout.LIFT].copy()
        self._redeemed = np.zeros(self._factors.shape, np.int32)
        self._arrays: ContextArrays | None = None

    def get_arrays(self, customers: Customers) -> ContextArrays:
        if self._arrays is None or self._base_rates is not customers.base_rates:
            contexts, offers = self._contexts, self._offers
            self._base_rates: Table = customers.base_rates
            self._arrays = ContextArrays(
                contexts.context_match.take(offers, axis=1).astype(np.uint8),
                contexts.context_multiplier.take(offers, axis=1),
                int(contexts.context_has_key.sum()),
                customers.base_rates.take(offers, axis=1),
                self._streams,
                self._checkout_counts,
                self.state.cells,
                self._factors,
                self._redeemed,
            )
        return self._arrays

    def copy_state(self, stores: IntArray) -> MatchState:
        state = MatchState._make(each.take(stores, axis=1) for each in self.state)
        state.totals[: layout.SLOPE_PRECISION] = 1.0
        return state

    def refresh_stores(
        self,
        stores: IntArray,
        state: MatchState,
        evidence: Table,
        refresh: Refresh,
        priors: StorePriors,
        slots: IntArray,
    ) -> None:
        """`state` is from `copy_state`."""
        self._factors[stores] = refresh_lifts(
            state, evidence, refresh, priors, slots, self._initial_lifts, parameters.MATCHING
        )
        self.state.cells[:, stores], self.state.ended_forms[:, stores], self.state.totals[:, stores] = state

    def take_redeemed_levels(self, stores: IntArray, columns: IntArray) -> IntArray:
        """Return the level of each of the step's late redemptions, in the order of these distinct cells."""
        counts = self._redeemed[stores, :, columns]
        self._redeemed[stores, :, columns] = 0
        return np.repeat(np.arange(counts.size) % self.level_count, counts.ravel())

    def add_redemptions(self, stores: IntArray, levels: IntArray, columns: IntArray) -> None:
        np.add.at(self.state.cells[layout.REDEEMED], (stores, levels, columns), np.float32(1))
