"""The store-side learners of a whole chain, as arrays."""

from collections import deque
from typing import NamedTuple

import numpy as np

from fedbandit.learning import store_state as layout
from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.learning.index import DEFAULT_TUNING
from fedbandit.learning.prior import MAX_RANK, Prior, create_default_prior
from fedbandit.simulation import simd
from fedbandit.simulation.engine import Settings, Step
from fedbandit.simulation.parallel import run_store_ranges
from fedbandit.simulation.store_kernels import (
    StepArrays,
    StoreArrays,
    compile_decision_loop,
    move_columns,
    shift_tables,
)
from fedbandit.simulation.workload import Campaign

BATCH_GROWTH = 0.02
PRIOR_ROW_COUNT = layout.PRIOR_LOADINGS + 1 + MAX_RANK
NO_COLUMN = -1
LOG_TRAFFIC_STEP = 0.3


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

    def __init__(
        self, campaign: Campaign, settings: Settings, batch_growth: float = BATCH_GROWTH, records_outcomes: bool = False
    ) -> None:
        self._records_outcomes = records_outcomes or settings.outcome_delay_s > 0
        self._campaign, self._settings, self._batch_growth = campaign, settings, batch_growth
        self.tuning = DEFAULT_TUNING
        self._rng = np.random.default_rng([settings.seed, 1])
        store_count, offer_count = campaign.store_count, campaign.offer_count
        start_s, end_s = campaign.offer_start_s, campaign.offer_end_s
        max_active_count = np.max(np.count_nonzero((start_s <= start_s[:, None]) & (start_s[:, None] < end_s), axis=1))
        self._width = width = simd.choose_width(max_active_count)
        self._run_decisions = compile_decision_loop(width if width <= simd.MAX_WIDTH else 0)
        self.state = StoreArrays(
            tables=simd.allocate_aligned(store_count, layout.OFFER_ROW_COUNT, width),
            vectors=np.tile(layout.create_store_vector(0.0), (store_count, 1)),
            priors=np.zeros((1, PRIOR_ROW_COUNT, width)),
            prior_row_count=np.zeros(1, np.int64),
            prior_slot=np.zeros(store_count, np.int64),
            has_new_prior=np.ones(store_count, bool),
            has_new_offers=np.ones(store_count, bool),
            shown=np.zeros((store_count, width), np.int64),
            redeemed=np.zeros((store_count, width), np.int64),
        )
        self.offers = np.zeros(0, np.int64)
        """The active offers, in the order of the tables' columns."""
        self.columns = np.full(offer_count, NO_COLUMN)
        self._campaign_priors = np.zeros((1, PRIOR_ROW_COUNT, offer_count))
        self._delayed: deque[tuple[float, Outcomes]] = deque()
        self.set_prior(np.arange(store_count), create_default_prior(campaign.offer_value, 0.0))

    def set_prior(self, stores: IntArray, prior: Prior) -> None:
        """Give `prior`, which covers all of the campaign's offers, to `stores`."""
        slot_count = len(self.state.priors)
        self.state.prior_slot[stores] = slot_count
        slot = int(np.argmin(np.bincount(self.state.prior_slot, minlength=slot_count + 2)))
        if slot >= slot_count:
            slot = slot_count
            priors = simd.allocate_aligned(2 * slot_count, PRIOR_ROW_COUNT, self._width)
            priors[:slot_count] = self.state.priors
            self.state = self.state._replace(priors=priors, prior_row_count=np.tile(self.state.prior_row_count, 2))
            self._campaign_priors = np.tile(self._campaign_priors, (2, 1, 1))
        packed = layout.pack_prior(prior)
        self._campaign_priors[slot, : len(packed)] = packed
        self.state.priors[slot, : len(packed), : len(self.offers)] = packed[:, self.offers]
        self.state.prior_row_count[slot] = len(packed)
        self.state.prior_slot[stores] = slot
        self.state.has_new_prior[stores] = True

    def set_traffic_priors(self, stores: IntArray, prior: Prior, checkouts_per_day: FloatArray) -> None:
        """Give `stores` the `prior` at their `checkouts_per_day`. Stores of about equal traffic share one."""
        if prior.traffic_slope is None:
            self.set_prior(stores, prior)
            return
        level = np.rint(np.log1p(checkouts_per_day) / LOG_TRAFFIC_STEP)
        for value in np.unique(level):
            self.set_prior(stores[level == value], prior.adjust_to_traffic(np.expm1(value * LOG_TRAFFIC_STEP)))

    def shift_evidence(self, log_shift: FloatArray, segment: IntArray) -> None:
        """Tell each store that its log rates have changed by `log_shift[segment[store]]`, which covers all offers."""
        tables, log_shift = self.state.tables, log_shift.take(self.offers, axis=1)
        run_store_ranges(lambda first, end: shift_tables(tables[first:end], log_shift, segment[first:end]), len(tables))

    def run_shared_decisions(
        self, step: Step, stores: IntArray, offers: IntArray, counts: IntArray
    ) -> tuple[IntArray, IntArray]:
        """Make `counts[i]` shared decisions for `offers[i]` at `stores[i]`, out of `step.decision_count`.

        Return the counts of eligible first-time customers and of their redemptions, before any outcome delay.
        The other customers stay in `step.decision_count`, to be served privately.
        """
        self._assign_columns(step.active)
        first_time_counts = self._rng.binomial(counts, 1.0 - self._settings.repeat_probability)
        shown, redeemed = step.serve_offers(stores, offers, first_time_counts)
        served = self._select_active(Outcomes(stores, offers, shown, redeemed))
        cells = served.stores, self.columns[served.offers]
        np.add.at(self.state.vectors[:, layout.NEW_DECISION_COUNT], stores, shown)
        if self._records_outcomes:
            np.add.at(self.state.shown, cells, served.shown)
            np.add.at(self.state.redeemed, cells, served.redeemed)
        np.add.at(self.state.tables[:, layout.PENDING], cells, served.shown)
        if not self._is_delayed(step):
            self._resolve_outcomes(served)
        return shown, redeemed

    def run_private_decisions(self, step: Step) -> list[Outcomes]:
        """Serve the rest of the step.

        With `records_outcomes`, return the outcomes on active offers, shared ones too, that the stores know by its end.
        """
        self._assign_columns(step.active)
        state, customers, is_delayed = self.state, step.customers, self._is_delayed(step)
        arrays = StepArrays(
            start_s=step.start_s,
            end_s=step.end_s,
            is_delayed=is_delayed,
            records_outcomes=self._records_outcomes,
            batch_growth=self._batch_growth,
            offers=self.offers,
            learning_end_s=self._select_columns(self._campaign.offer_end_s[None] - self._settings.outcome_delay_s),
            class_values=self._select_columns(customers.can_serve * self._campaign.offer_value),
            decision_count=step.decision_count,
            rates=customers.rates,
            best_value=customers.best_value,
            streams=customers.streams,
            regret=customers.regret,
        )
        if step.decision_count.any():
            run_store_ranges(
                lambda first, end: self._run_decisions(state, arrays, first, end, self.tuning), len(state.tables)
            )
        step.decision_count[:] = 0
        if not self._records_outcomes:
            return []

        cells = stores, columns = np.divmod(np.flatnonzero(state.shown != 0), self._width)
        outcomes = Outcomes(stores, self.offers[columns], state.shown[cells], state.redeemed[cells])
        state.shown[cells] = state.redeemed[cells] = 0
        arrived = []
        if is_delayed:
            self._delayed.append((step.start_s + self._settings.outcome_delay_s, outcomes))
        while self._delayed and self._delayed[0][0] <= step.end_s:
            arrived.append(self._select_active(self._delayed.popleft()[1]))
            self._resolve_outcomes(arrived[-1])
        return arrived if is_delayed else [*arrived, outcomes]

    def _assign_columns(self, active: BoolArray) -> None:
        """Give each active offer a column. An offer is active only once, so the evidence on the others is dropped."""
        offers, state = np.flatnonzero(active), self.state
        if np.array_equal(offers, self.offers):
            return
        move_columns(state.tables, self.columns[offers], layout.create_offer_table(1)[:, 0])
        state.priors[..., : len(offers)] = self._campaign_priors[..., offers]
        state.has_new_offers[:] = True
        self.offers, self.columns = offers, np.where(active, np.cumsum(active) - 1, NO_COLUMN)

    def _select_columns(self, rows: FloatArray) -> FloatArray:
        selected = np.zeros((len(rows), self._width))
        selected[:, : len(self.offers)] = rows[:, self.offers]
        return selected

    def _select_active(self, outcomes: Outcomes) -> Outcomes:
        is_active = self.columns[outcomes.offers] != NO_COLUMN
        return Outcomes(*(field[is_active] for field in outcomes))

    def _is_delayed(self, step: Step) -> bool:
        """A delay below a quarter of the step is closer to none than to the end of the step."""
        return self._settings.outcome_delay_s > 0.25 * (step.end_s - step.start_s)

    def _resolve_outcomes(self, outcomes: Outcomes) -> None:
        cells, tables = (outcomes.stores, self.columns[outcomes.offers]), self.state.tables
        np.subtract.at(tables[:, layout.PENDING], cells, outcomes.shown)
        np.add.at(tables[:, layout.NEW_EXPOSURE], cells, outcomes.shown)
        np.add.at(tables[:, layout.NEW_REDEEMED], cells, outcomes.redeemed)
