"""The store-side learners of a whole chain, as arrays."""

from collections import deque
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numba
import numpy as np

from fedbandit.learning import store_state as layout
from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.index import DEFAULT_TUNING
from fedbandit.learning.prior import MAX_RANK, Prior, create_default_prior
from fedbandit.simulation.engine import Campaign, Settings, Step
from fedbandit.simulation.store_kernels import StepArrays, StoreArrays, run_decisions, shift_tables

BATCH_GROWTH = 0.02
STORES_PER_TASK = 250

_executor = ThreadPoolExecutor(numba.config.NUMBA_NUM_THREADS)


class Outcomes(NamedTuple):
    """Sparse outcome counts: one row per store and offer."""

    stores: IntArray
    offers: IntArray
    shown: IntArray
    redeemed: IntArray


class StorePopulation:
    """One `StoreLearner` per store, each with its own prior. All start with the default prior.

    In every step, call `run_shared_decisions` any number of times and then `run_private_decisions` once.
    """

    def __init__(self, campaign: Campaign, settings: Settings, batch_growth: float = BATCH_GROWTH) -> None:
        self._campaign, self._settings, self._batch_growth = campaign, settings, batch_growth
        self._rng = np.random.default_rng([settings.seed, 1])
        store_count, offer_count = shape = campaign.store_count, campaign.offer_count
        self.state = StoreArrays(
            tables=np.tile(layout.create_offer_table(offer_count), (store_count, 1, 1)),
            vectors=np.tile(layout.create_store_vector(0.0), (store_count, 1)),
            priors=np.zeros((1, layout.PRIOR_LOADINGS + 1 + MAX_RANK, offer_count)),
            prior_row_count=np.zeros(1, np.int64),
            prior_slot=np.zeros(store_count, np.int64),
            has_new_prior=np.ones(store_count, bool),
            has_new_offers=np.ones(store_count, bool),
            learning_end_s=campaign.offer_end_s - settings.outcome_delay_s,
            shown=np.zeros(shape, np.int64),
            redeemed=np.zeros(shape, np.int64),
        )
        self._active = np.zeros(offer_count, bool)
        self._delayed: deque[tuple[float, Outcomes]] = deque()
        self.set_prior(np.arange(store_count), create_default_prior(campaign.offer_value, 0.0))

    def set_prior(self, stores: IntArray, prior: Prior) -> None:
        """Give `prior`, which covers all of the campaign's offers, to `stores`."""
        self.state.prior_slot[stores] = len(self.state.priors)
        slot = int(np.argmin(np.bincount(self.state.prior_slot, minlength=len(self.state.priors) + 2)))
        if slot >= len(self.state.priors):
            slot = len(self.state.priors)
            self.state = self.state._replace(
                priors=np.tile(self.state.priors, (2, 1, 1)), prior_row_count=np.tile(self.state.prior_row_count, 2)
            )
        packed = layout.pack_prior(prior)
        self.state.priors[slot, : len(packed)] = packed
        self.state.prior_row_count[slot] = len(packed)
        self.state.prior_slot[stores] = slot
        self.state.has_new_prior[stores] = True

    def shift_evidence(self, log_shift: FloatArray, segment: IntArray) -> None:
        """Tell each store that its log rates have changed by `log_shift[segment[store]]`."""
        shift_tables(self.state.tables, log_shift, segment)

    def run_shared_decisions(
        self, step: Step, stores: IntArray, offers: IntArray, counts: IntArray
    ) -> tuple[IntArray, IntArray]:
        """Make `counts[i]` shared decisions for `offers[i]` at `stores[i]`, out of `step.decision_count`.

        Return the counts of eligible first-time customers and of their redemptions, before any outcome delay.
        The other customers stay in `step.decision_count`, to be served privately.
        """
        first_time_counts = self._rng.binomial(counts, 1.0 - self._settings.repeat_probability)
        shown, redeemed = step.serve_offers(stores, offers, first_time_counts)
        np.add.at(self.state.vectors[:, layout.NEW_DECISION_COUNT], stores, shown)
        np.add.at(self.state.shown, (stores, offers), shown)
        np.add.at(self.state.redeemed, (stores, offers), redeemed)
        np.add.at(self.state.tables[:, layout.PENDING], (stores, offers), shown)
        if not self._is_delayed(step):
            self._resolve_outcomes(Outcomes(stores, offers, shown, redeemed))
        return shown, redeemed

    def run_private_decisions(self, step: Step) -> list[Outcomes]:
        """Serve the rest of the step. Return the outcomes, shared ones too, that the stores know by its end."""
        state, customers, is_delayed = self.state, step.customers, self._is_delayed(step)
        if not np.array_equal(step.active, self._active):
            self._active = step.active
            state.has_new_offers[:] = True
        arrays = StepArrays(
            start_s=step.start_s,
            end_s=step.end_s,
            is_delayed=is_delayed,
            batch_growth=self._batch_growth,
            active_offers=np.flatnonzero(step.active),
            decision_count=step.decision_count,
            offer_value=self._campaign.offer_value,
            can_serve=customers.can_serve,
            rates=customers.rates,
            best_value=customers.best_value,
            streams=customers.streams,
            regret=customers.regret,
        )
        store_count = self._campaign.store_count

        def run_task(first_store: int) -> None:
            run_decisions(state, arrays, first_store, min(first_store + STORES_PER_TASK, store_count), DEFAULT_TUNING)

        list(_executor.map(run_task, range(0, store_count, STORES_PER_TASK)))
        step.decision_count[:] = 0

        stores, offers = np.divmod(np.flatnonzero(state.shown != 0), self._campaign.offer_count)
        outcomes = Outcomes(stores, offers, state.shown[stores, offers], state.redeemed[stores, offers])
        state.shown[stores, offers] = state.redeemed[stores, offers] = 0
        arrived = []
        if is_delayed:
            self._delayed.append((step.start_s + self._settings.outcome_delay_s, outcomes))
        while self._delayed and self._delayed[0][0] <= step.end_s:
            arrived.append(self._delayed.popleft()[1])
            self._resolve_outcomes(arrived[-1])
        return arrived if is_delayed else [*arrived, outcomes]

    def _is_delayed(self, step: Step) -> bool:
        """A delay below a quarter of the step is closer to none than to the end of the step."""
        return self._settings.outcome_delay_s > 0.25 * (step.end_s - step.start_s)

    def _resolve_outcomes(self, outcomes: Outcomes) -> None:
        cells, tables = (outcomes.stores, outcomes.offers), self.state.tables
        np.subtract.at(tables[:, layout.PENDING], cells, outcomes.shown)
        np.add.at(tables[:, layout.NEW_EXPOSURE], cells, outcomes.shown)
        np.add.at(tables[:, layout.NEW_REDEEMED], cells, outcomes.redeemed)
