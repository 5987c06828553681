"""The store-side learners of a whole chain, as arrays."""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.learning.store import state as layout
from fedbandit.learning.view import delay
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.simulation import simd
from fedbandit.simulation.engine import Settings, Step
from fedbandit.simulation.parallel import run_store_ranges
from fedbandit.simulation.redemption_queue import RedemptionQueue, Redemptions, draw_delays_s
from fedbandit.simulation.store_kernels import StepArrays, StoreArrays, compile_decision_loop, move_columns
from fedbandit.simulation.workload import Campaign

BATCH_GROWTH = 0.02
NO_COLUMN = -1


class Outcomes(NamedTuple):
    """Sparse counts: decisions, and redemptions whenever they will be reported."""

    stores: IntArray
    offers: IntArray
    shown: IntArray
    redeemed: IntArray


class StorePopulation:
    """One `StoreLearner` per store, each with its own model. All start without one.

    In every step, call `run_shared_decisions` any number of times and then `run_private_decisions` once.
    """

    def __init__(
        self, campaign: Campaign, settings: Settings, batch_growth: float = BATCH_GROWTH, records_outcomes: bool = False
    ) -> None:
        self._is_delayed = settings.outcome_delay_s + settings.redemption_delay_s > 0
        self._records_outcomes = records_outcomes or self._is_delayed
        self._campaign, self._settings, self._batch_growth = campaign, settings, batch_growth
        self._rng = np.random.default_rng([settings.seed, 1])
        store_count, start_s, end_s = campaign.store_count, campaign.offer_start_s, campaign.offer_end_s
        max_active_count = np.max(np.count_nonzero((start_s <= start_s[:, None]) & (start_s[:, None] < end_s), axis=1))
        self._width = width = simd.choose_width(max_active_count)
        self._run_decisions = compile_decision_loop(width if width <= simd.MAX_WIDTH else 0)
        self.state = StoreArrays(
            tables=simd.allocate_aligned(store_count, layout.OFFER_ROW_COUNT, width),
            vectors=np.tile(layout.create_store_vector(0.0), (store_count, 1)),
            priors=np.zeros((1, layout.PRIOR_ROW_COUNT, width)),
            scalars=np.zeros((1, layout.PRIOR_ENTRY_COUNT)),
            prior_slot=np.zeros(store_count, np.int64),
            applied_priors=simd.allocate_aligned(store_count, 2, width),
            has_new_prior=np.ones(store_count, bool),
            shown=np.zeros((store_count, width), np.int64),
            redeemed=np.zeros((store_count, width), np.int64),
        )
        self.offers = np.zeros(0, np.int64)
        """The active offers, in the order of the tables' columns."""
        self.columns = np.full(campaign.offer_count, NO_COLUMN)
        self._models: dict[int, SegmentModel | None] = {0: None}
        self._free_slots: list[int] = []
        self._default_prior = create_default_prior(np.zeros(0), np.zeros(0), 0.0)
        self._queue = RedemptionQueue()

    def set_model(self, stores: IntArray, model: SegmentModel) -> None:
        """Give `stores` the prior in `model`, whose offer numbers are the campaign's offer indexes."""
        if not self._free_slots:
            self._reclaim_slots()
        slot = self._free_slots.pop()
        self._models[slot] = model
        self._pack_prior(slot)
        self.state.prior_slot[stores] = slot
        self.state.has_new_prior[stores] = True

    def run_shared_decisions(
        self, step: Step, stores: IntArray, offers: IntArray, counts: IntArray, rate_factors: FloatArray | float = 1.0
    ) -> tuple[IntArray, IntArray]:
        """Make `counts[i]` shared decisions for `offers[i]` at `stores[i]`, out of `step.decision_count`.

        Return the counts of eligible customers and of their redemptions, whenever those will be reported.
        The other customers stay in `step.decision_count`, to be served privately.
        """
        self._assign_columns(step.active, step.start_s)
        shown, redeemed = step.serve_offers(stores, offers, counts, rate_factors)
        is_active, state = self.columns[offers] != NO_COLUMN, self.state
        cells = stores[is_active], self.columns[offers[is_active]]
        np.add.at(state.vectors[:, layout.NEW_CHECKOUT_COUNT], stores, shown)
        np.add.at(state.tables[:, layout.NEW_COUNT], cells, shown[is_active])
        if self._records_outcomes:
            np.add.at(state.shown, cells, shown[is_active])
            np.add.at(state.redeemed, cells, redeemed[is_active])
        if not self._is_delayed:
            for row in (layout.NEW_REDEEMED, layout.REPORT_COUNT):
                np.add.at(state.tables[:, row], cells, redeemed[is_active])
        return shown, redeemed

    def run_private_decisions(self, step: Step) -> Outcomes | None:
        """Serve the rest of the step. With `records_outcomes`, return all of its decisions, shared ones too."""
        self._assign_columns(step.active, step.start_s)
        state, customers, campaign = self.state, step.customers, self._campaign
        if step.decision_count.any():
            if self._is_delayed:
                self._report_redemptions(step.start_s)
            arrays = StepArrays(
                start_s=step.start_s,
                end_s=step.end_s,
                is_delayed=self._is_delayed,
                records_outcomes=self._records_outcomes,
                batch_growth=self._batch_growth,
                offers=self.offers,
                offer_rows=self._select_columns(np.array([campaign.offer_value, campaign.offer_end_s])),
                class_values=self._select_columns(customers.can_serve * campaign.offer_value),
                decision_count=step.decision_count,
                rates=customers.rates,
                best_value=customers.best_value,
                streams=customers.streams,
                regret=customers.regret,
            )
            run_store_ranges(
                lambda first, end: self._run_decisions(state, arrays, first, end, constants.STORE), len(state.tables)
            )
        step.decision_count[:] = 0
        if not self._records_outcomes:
            return None
        cells = stores, columns = np.divmod(np.flatnonzero(state.shown != 0), self._width)
        outcomes = Outcomes(stores, self.offers[columns], state.shown[cells], state.redeemed[cells])
        state.shown[cells] = state.redeemed[cells] = 0
        if self._is_delayed:
            stores, offers = (np.repeat(each, outcomes.redeemed) for each in outcomes[:2])
            decision_s = self._rng.uniform(step.start_s, step.end_s, len(stores))
            report_s = decision_s + draw_delays_s(len(stores), self._settings, self._rng)
            self._queue.add_redemptions(Redemptions(stores, offers, decision_s, report_s))
        return outcomes

    def _report_redemptions(self, now_s: float) -> None:
        tables, vectors = self.state.tables, self.state.vectors
        if redemptions := self._queue.take_redemptions(now_s):
            is_active = self.columns[redemptions.offers] != NO_COLUMN
            stores, offers, decision_s, report_s = (field[is_active] for field in redemptions)
            rows, columns = layout.REPORT_COUNT + delay.get_delay_bins(report_s - decision_s), self.columns[offers]
            np.add.at(tables, (stores, rows, columns), 1.0)
            layout.add_redemptions(tables, vectors, stores, columns, decision_s)

    def _reclaim_slots(self) -> None:
        """Free the slots that no store uses, and double their number if fewer than half are free."""
        state, slot_count = self.state, len(self.state.priors)
        self._models = {slot: self._models[slot] for slot in np.flatnonzero(np.bincount(state.prior_slot)).tolist()}
        if 2 * len(self._models) > slot_count:
            priors = simd.allocate_aligned(2 * slot_count, layout.PRIOR_ROW_COUNT, self._width)
            priors[:slot_count] = state.priors
            self.state = state._replace(priors=priors, scalars=np.tile(state.scalars, (2, 1)))
        self._free_slots = [slot for slot in range(len(self.state.priors)) if slot not in self._models]

    def _pack_prior(self, slot: int) -> None:
        if len(self.offers):
            model = self._models[slot]
            prior = self._default_prior if model is None else model.get_prior(self.offers, self._default_prior)
            table, self.state.scalars[slot] = layout.pack_prior(prior, self._campaign.offer_value[self.offers])
            self.state.priors[slot, :, : len(self.offers)] = table

    def _assign_columns(self, active: BoolArray, now_s: float) -> None:
        """Give each active offer a column. An offer is active only once, so the evidence on the others is dropped."""
        offers, state = np.flatnonzero(active), self.state
        if np.array_equal(offers, self.offers):
            return
        move_columns(state.tables, self.columns[offers], layout.create_offer_table(1)[:, 0])
        self.offers, self.columns = offers, np.where(active, np.cumsum(active) - 1, NO_COLUMN)
        self._default_prior = create_default_prior(
            self._campaign.offer_value[offers], np.full(len(offers), np.nan), now_s
        )
        for slot in self._models:
            self._pack_prior(slot)
        state.applied_priors[:], state.has_new_prior[:] = 0.0, True
        layout.set_windows(state.tables, np.arange(len(offers)), np.full(len(offers), self._settings.outcome_window_s))

    def _select_columns(self, rows: FloatArray) -> FloatArray:
        selected = np.ones((len(rows), self._width))
        selected[:, : len(self.offers)] = rows[:, self.offers]
        return selected
