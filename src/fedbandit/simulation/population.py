"""The store-side learners of a whole chain, as arrays."""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.learning.store import cohorts, parameters
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.active_offers import compute_relative_values
from fedbandit.learning.store.index import compute_index
from fedbandit.learning.store.matching.exploration import find_top_lifts
from fedbandit.learning.store.matching.ranking import BATCH_GROWTH
from fedbandit.learning.store.pacing import summarize_offers
from fedbandit.learning.store.point_masses import NO_LIFTS
from fedbandit.learning.store.posterior import refresh_posterior
from fedbandit.learning.store.priors import Offers, StorePriors
from fedbandit.learning.view import delay
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.simulation.engine import Settings, Step
from fedbandit.simulation.matching import PopulationLifts
from fedbandit.simulation.matching_kernels import serve_matched_customers, serve_matched_runs
from fedbandit.simulation.redemption_queue import RedemptionQueue, Redemptions, draw_delays_s
from fedbandit.simulation.store_kernels import PaceArrays, StepArrays, serve_customers
from fedbandit.simulation.store_quotas import PopulationQuotas
from fedbandit.simulation.workload import MATCH_LEVEL_COUNT, Campaign

NO_COLUMN = NO_MEMBER = -1
REFRESH_CELL_COUNT = 8000
"""The stores times the offers of one refresh, at which its arrays stay in the processor's cache."""


class Outcomes(NamedTuple):
    """Sparse counts: decisions, and redemptions whenever they will be reported."""

    stores: IntArray
    offers: IntArray
    shown: IntArray
    redeemed: IntArray


class StorePopulation:
    """One `StoreLearner` per store, each with its own model. All start without one.

    In every step, call `run_shared_decisions` any number of times and then `run_private_decisions` once.
    With `Settings.store_weights`, only the sampled stores have a learner. The tables and the private methods index
    these members, and the public methods the chain's stores.
    """

    def __init__(
        self, campaign: Campaign, settings: Settings, batch_growth: float = BATCH_GROWTH, records_outcomes: bool = False
    ) -> None:
        self._is_delayed = settings.outcome_delay_s + settings.redemption_delay_s > 0
        self._records_outcomes = records_outcomes or self._is_delayed
        self._campaign, self._settings, self._batch_growth = campaign, settings, batch_growth
        self._rng = np.random.default_rng([settings.seed, 1])
        self._weights = np.ones(campaign.store_count) if settings.store_weights is None else settings.store_weights
        self._stores, self._members = np.flatnonzero(self._weights), np.full(campaign.store_count, NO_MEMBER)
        store_count = len(self._stores)
        self._members[self._stores] = np.arange(store_count)
        self.evidence, self.schedule = layout.create_evidence(store_count, 0), layout.create_schedule(store_count, 0.0)
        self.index_table = np.zeros((layout.INDEX_ROW_COUNT, store_count, 0), np.float32)
        self.offers = np.zeros(0, np.int64)
        """The active offers, in the order of the tables' columns."""
        self.columns = np.full(campaign.offer_count, NO_COLUMN)
        self.slots = np.zeros(store_count, np.int64)
        self._models: dict[int, SegmentModel | None] = {0: None}
        self._packed_slots: set[int] = set()
        self._free_slots: list[int] = []
        self._slot_count = 1
        self._has_new_prior = np.ones(store_count, bool)
        self._queue = RedemptionQueue()
        """Its entries have the offer times `MATCH_LEVEL_COUNT`, plus the match level, for an offer."""
        self.lifts: PopulationLifts | None = None
        self.quotas = None if campaign.caps is None else PopulationQuotas(campaign, settings, self._weights, self._rng)
        self._step_s = -1.0

    def set_model(self, stores: IntArray, model: SegmentModel) -> None:
        """Give `stores` the prior in `model`, whose offer numbers are the campaign's offer indexes."""
        if self.quotas is not None:
            self.quotas.view_rates[model.offer_numbers] = np.exp(model.prior.log_path[-1])
        stores = self._members[stores]
        if not len(stores := stores[stores != NO_MEMBER]):
            return
        if not self._free_slots:
            self._reclaim_slots()
        slot = self._free_slots.pop()
        self._models[slot], self.slots[stores], self._has_new_prior[stores] = model, slot, True
        self._packed_slots.discard(slot)

    def run_shared_decisions(
        self,
        step: Step,
        stores: IntArray,
        offers: IntArray,
        counts: IntArray,
        rate_factors: FloatArray | float = 1.0,
        keyless_shares: FloatArray | None = None,
        levels: IntArray | int = -1,
    ) -> tuple[IntArray, IntArray]:
        """Make `counts[i]` shared decisions for `offers[i]` at `stores[i]`, out of `step.decision_count`.

        Return the counts of eligible customers and of their redemptions, whenever those will be reported.
        The other customers stay in `step.decision_count`, to be served privately, like those past a reserve.
        `keyless_shares` select the customers' contexts. By default, they are those of all checkouts.
        A run with an entry of `levels` that is not negative treats the customers with other levels as ineligible.
        """
        self._start_step(step)
        if not len(self.offers):
            return np.zeros_like(counts), np.zeros_like(counts)
        counts = np.minimum(counts, self.get_shared_limits(step, stores, offers)).astype(np.int64)
        members = self._members[stores]
        is_member = members != NO_MEMBER
        is_active = is_member & (self.columns[offers] != NO_COLUMN)
        if self.lifts is None:
            shown, redeemed = step.serve_offers(stores, offers, counts, rate_factors)
        else:
            shown, redeemed = serve_matched_runs(
                self.index_table,
                self._create_step_arrays(step),
                self.lifts.get_arrays(step.customers),
                stores,
                members,
                self.columns[offers],
                counts,
                np.full(len(stores), rate_factors),
                np.full(len(stores), 1.0 - self._settings.keyed_share if keyless_shares is None else keyless_shares),
                np.full(len(stores), levels),
            )
            np.subtract.at(step.decision_count, stores, shown)
        if self.quotas is not None:
            self.quotas.add_shared_decisions(stores, offers, counts, shown)
        np.add.at(self.schedule[layout.NEW_CHECKOUT_COUNT], members[is_member], shown[is_member])
        self.schedule[layout.LAST_CHECKOUT_S, members[is_member]] = step.start_s
        self._has_stale_indexes[members[is_member]] = True
        if self.lifts is None and is_active.any():
            cells = members[is_active], self.columns[offers[is_active]]
            np.add.at(self.index_table[layout.NEW_COUNT], cells, shown[is_active])
            np.add.at(self._shown, cells, shown[is_active])
            np.add.at(self._redeemed, cells, redeemed[is_active])
            if not self._is_delayed:
                np.add.at(self.index_table[layout.NEW_REDEEMED], cells, redeemed[is_active])
        return shown, redeemed

    def run_private_decisions(self, step: Step) -> Outcomes | None:
        """Serve the rest of the step. With `records_outcomes`, return all of its decisions, shared ones too."""
        self._start_step(step)
        if not len(self.offers):
            return Outcomes._make(np.zeros((4, 0), np.int64)) if self._records_outcomes else None
        if step.decision_count.any():
            self._report_redemptions(step.start_s)
            customers, previous_regret = step.customers, step.customers.regret.copy()
            self._serve_stores(step)
            extrapolated_regret = (self._weights - 1) * (customers.regret - previous_regret)
            customers.regret += extrapolated_regret
            customers.extrapolated_regret += extrapolated_regret
        step.decision_count[:] = 0
        if not self._records_outcomes:
            return None
        cells = stores, columns = np.divmod(np.flatnonzero(self._shown != 0), len(self.offers))
        outcomes = Outcomes(self._stores[stores], self.offers[columns], self._shown[cells], self._redeemed[cells])
        self._shown[cells] = self._redeemed[cells] = 0
        if self._is_delayed:
            stores, offers = (np.repeat(each, outcomes.redeemed) for each in (stores, outcomes.offers))
            labels = offers * MATCH_LEVEL_COUNT
            if self.lifts is not None:
                labels += self.lifts.take_redeemed_levels(*cells)
            decision_s = self._rng.uniform(step.start_s, step.end_s, len(stores))
            report_s = decision_s + draw_delays_s(len(stores), self._settings, self._rng)
            self._queue.add_redemptions(Redemptions(stores, labels, decision_s, report_s))
        return outcomes

    def _start_step(self, step: Step) -> None:
        contexts, settings = step.customers.contexts, self._settings
        if self.lifts is None and contexts is not None and settings.uses_match_levels:
            self.lifts = PopulationLifts(
                contexts, len(self._stores), len(self._members), settings.level_lifts, self._rng
            )
        self._assign_columns(step.active, step.start_s)
        if self.quotas is not None and self._step_s != step.start_s:
            self._step_s = step.start_s
            self.quotas.advance_time(step)

    def get_shared_limits(self, step: Step, stores: IntArray, offers: IntArray) -> FloatArray:
        """Return the shared decisions that the stores' reserves have left of `offers`. The arguments broadcast."""
        self._start_step(step)
        if self.quotas is None:
            return np.full(np.broadcast_shapes(stores.shape, offers.shape), np.inf)
        return self.quotas.get_shared_limits(stores, offers)

    def _create_step_arrays(self, step: Step) -> StepArrays:
        customers, quotas = step.customers, PaceArrays.create_unlimited(len(self.offers))
        if self.quotas is not None:
            quotas = self.quotas.create_arrays(self.offers, (step.start_s + step.end_s) / 2)
        return StepArrays(
            self._is_delayed,
            self._batch_growth,
            self._stores,
            self.offers,
            np.ascontiguousarray((customers.can_serve * self._campaign.offer_value)[:, self.offers]),
            customers.rates,
            customers.best_value,
            customers.streams,
            customers.regret,
            self._shown,
            self._redeemed,
            quotas,
        )

    def _serve_stores(self, step: Step) -> None:
        """In each round, every store refreshes if that is due, and then serves until its next refresh."""
        arrays, stores = self._create_step_arrays(step), np.flatnonzero(step.decision_count[self._stores])
        if not len(stores):
            return
        self._pack_priors(stores)
        served, is_due = np.zeros(len(stores), np.int64), self._has_changed_prior(stores)
        while len(stores):
            total = step.decision_count[self._stores[stores]]
            now_s = step.start_s + (step.end_s - step.start_s) * served / total
            is_due |= cohorts.is_refresh_due(
                self.schedule[:, stores], now_s, self.priors.has_cycles[self.slots[stores]]
            )
            self._refresh_stores(stores[is_due], now_s[is_due])
            if len(stale := stores[self._has_stale_indexes[stores]]):
                self._indexes[stale] = compute_index(*self.index_table[:, stale].astype(float), parameters.STORE)  # type: ignore[call-arg]
                self._has_stale_indexes[stale] = False
            schedule = self.schedule[: layout.OBSERVED_S, stores]
            counts = np.minimum(total - served, cohorts.count_checkouts_until_refresh(schedule))
            tables = self.index_table, self._indexes, arrays
            if self.lifts is None:
                serve_customers(*tables, stores, counts, schedule.sum(axis=0).astype(np.int64), parameters.STORE)
            else:
                contexts = self.lifts.get_arrays(step.customers)
                serve_matched_customers(*tables, contexts, stores, counts, parameters.STORE)
            self.schedule[layout.NEW_CHECKOUT_COUNT, stores] += counts
            self.schedule[layout.LAST_CHECKOUT_S, stores] = (
                step.start_s + (step.end_s - step.start_s) * (served + counts - 1) / total
            )
            is_left = served + counts < total
            stores, served, is_due = stores[is_left], (served + counts)[is_left], np.zeros(is_left.sum(), bool)

    def _refresh_stores(self, due_stores: IntArray, due_s: FloatArray) -> None:
        chunk_count = -(-len(due_stores) * len(self.offers) // REFRESH_CELL_COUNT)
        for chunk in np.array_split(np.arange(len(due_stores)), chunk_count) if chunk_count else ():
            stores, slots = due_stores[chunk], self.slots[due_stores[chunk]]
            evidence, schedule = self.evidence.take(stores, axis=1), self.schedule.take(stores, axis=1)
            new_count, new_redeemed = self.index_table[: layout.SUCCESSES, stores]
            evidence[layout.EXPOSURE + layout.LAST] = new_count
            evidence[layout.REDEEMED + layout.LAST] += new_redeemed
            if not self._is_delayed:
                evidence[layout.REPORT_COUNT] += new_redeemed
                schedule[layout.NEW_REPORT_COUNT] = new_redeemed.sum(axis=1)
            lifts = None if self.lifts is None else self.lifts.copy_state(stores)
            top_lifts = NO_LIFTS if lifts is None else find_top_lifts(lifts)
            refresh = refresh_posterior(
                evidence, schedule, self.priors, slots, self._offer_facts, due_s[chunk], parameters.STORE, top_lifts
            )
            if self.lifts is not None and lifts is not None:
                self.lifts.refresh_stores(stores, lifts, evidence, refresh, self.priors, slots)
            if self.quotas is not None:
                matched_share = float(self.lifts is not None)
                summary = summarize_offers(
                    evidence, schedule, refresh, self._offer_facts.values, self.priors.delay_size[slots], matched_share
                )
                self.quotas.record_refresh(stores, self.offers, summary)
            self.evidence[:, stores], self.schedule[:, stores] = evidence, schedule
            self.index_table[:, stores], self._has_stale_indexes[stores] = refresh.index_table, True
            self._applied_priors[:, stores] = self.priors.rate[slots], self.priors.variance[slots]

    def _has_changed_prior(self, stores: IntArray) -> BoolArray:
        """Return whether a new prior differs enough from the last one to be applied before the next regular refresh."""
        has_changed: BoolArray = self._has_new_prior[stores]
        self._has_new_prior[stores], members = False, stores[has_changed]
        rate, variance = self.priors.rate[self.slots[members]], self.priors.variance[self.slots[members]]
        applied_rate, applied_variance = self._applied_priors[:, members]
        change = (applied_rate / rate - 1.0) ** 2 + 0.1 * np.abs(variance - applied_variance)
        has_changed[has_changed] = (change >= 4 * self._batch_growth * variance).any(axis=1) | (applied_rate[:, 0] == 0)
        return has_changed

    def _report_redemptions(self, now_s: float) -> None:
        if redemptions := self._queue.take_redemptions(now_s):
            is_active = self.columns[redemptions.offers // MATCH_LEVEL_COUNT] != NO_COLUMN
            stores, labels, decision_s, report_s = (field[is_active] for field in redemptions)
            offers, levels = np.divmod(labels, MATCH_LEVEL_COUNT)
            if self.lifts is not None:
                self.lifts.add_redemptions(stores, levels, self.columns[offers])
            delay_bins, columns = layout.DELAY_BINS[delay.get_delay_bins(report_s - decision_s)], self.columns[offers]
            np.add.at(self.evidence, (layout.REPORT_COUNT + delay_bins, stores, columns), np.float32(1))
            np.add.at(self.schedule[layout.NEW_REPORT_COUNT], stores, 1.0)
            cohort = layout.find_cohorts(self.schedule, stores, decision_s)
            old, new = cohort < layout.LAST, cohort == layout.LAST
            np.add.at(self.evidence, (layout.REDEEMED + cohort[old], stores[old], columns[old]), np.float32(1))
            np.add.at(self.index_table[layout.NEW_REDEEMED], (stores[new], columns[new]), np.float32(1))
            self._has_stale_indexes[stores[new]] = True

    def _reclaim_slots(self) -> None:
        """Free the slots that no store uses, and double their number if fewer than half are free."""
        self._models = {slot: self._models[slot] for slot in np.flatnonzero(np.bincount(self.slots)).tolist()}
        if 2 * len(self._models) > self._slot_count:
            self._slot_count *= 2
            self._packed_slots.clear()
        self._free_slots = [slot for slot in range(self._slot_count) if slot not in self._models]

    def _pack_priors(self, stores: IntArray) -> None:
        for slot in set(np.flatnonzero(np.bincount(self.slots[stores])).tolist()) - self._packed_slots:
            model = self._models[slot]
            prior = self._default_prior if model is None else model.get_prior(self.offers, self._default_prior)
            packed = StorePriors.pack(prior, self._offer_facts)
            if not self._packed_slots:
                self.priors: StorePriors = StorePriors._make(each.repeat(self._slot_count, axis=0) for each in packed)
            for name in StorePriors._fields:
                getattr(self.priors, name)[slot] = getattr(packed, name)[0]
            self._packed_slots.add(slot)

    def _assign_columns(self, active: BoolArray, now_s: float) -> None:
        """Give each active offer a column. An offer is active only once, so the evidence on the others is dropped."""
        offers, campaign = np.flatnonzero(active), self._campaign
        if np.array_equal(offers, self.offers):
            return
        if self.lifts is not None:
            self.lifts.set_offers(offers, self.columns[offers])
        # `NO_COLUMN` selects the zeros that are appended.
        self.evidence, self.index_table = (
            np.pad(table, ((0, 0), (0, 0), (0, 1))).take(self.columns[offers], axis=2)
            for table in (self.evidence, self.index_table)
        )
        self.offers, self.columns = offers, np.where(active, np.cumsum(active) - 1, NO_COLUMN)
        shape = len(self._stores), len(offers)
        self._shown, self._redeemed = np.zeros((2, *shape), np.int64)
        self._indexes, self._has_stale_indexes = np.zeros(shape), np.ones(shape[0], bool)
        self._applied_priors, self._has_new_prior[:] = np.zeros((2, *shape), np.float32), True
        self._packed_slots.clear()
        if len(offers):
            values = compute_relative_values(campaign.offer_value[offers])
            windows_s = np.full(len(offers), self._settings.outcome_window_s)
            self._offer_facts = Offers.create(values, campaign.offer_end_s[offers], windows_s)
            self._default_prior = create_default_prior(values, np.full(len(offers), np.nan), now_s)
