"""The centralized learner's step: probe for the chain, decide in each store, record the outcomes, and refit."""

from dataclasses import replace

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.demand.value import compute_need, describe_market
from fedbandit.learning.estimation.fit import Fit
from fedbandit.learning.estimation.rows import select_offers
from fedbandit.learning.estimator import build_priors
from fedbandit.learning.view import delay
from fedbandit.learning.view.model import SegmentModel
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.simulation.coordinator_model import build_catalogue
from fedbandit.simulation.engine import Learner, Settings, Step
from fedbandit.simulation.learners.centralized.delays import estimate_reported_shares, interpolate_shares
from fedbandit.simulation.learners.centralized.fit import RawFit
from fedbandit.simulation.learners.centralized.records import Records
from fedbandit.simulation.population import Outcomes, StorePopulation
from fedbandit.simulation.redemption_queue import RedemptionQueue, Redemptions, draw_delays_s
from fedbandit.simulation.workload import Campaign

UPDATE_GROWTH = 0.05
"""The new checkouts that make an update due, as a share of those since the offers last changed."""
MAX_UPDATE_CHECKOUT_COUNT = 60.0
"""By store."""
PROBE_ROUND_COUNT = 2
"""A step stands for this many rounds of the product's demand, which a learner without links can repeat at once."""
PROBE_SCALE = 1.0
MONITORING_SCALE = 1.0
RUN_REDEMPTIONS = 1.0
PENDING_SCALE = 1.0


class CentralizedLearner(Learner):
    def __init__(self, campaign: Campaign, settings: Settings) -> None:
        self._campaign, self._settings = campaign, settings
        self._rng = np.random.default_rng([settings.seed, 2])
        self._population = StorePopulation(campaign, settings, records_outcomes=True)
        self._catalogue = build_catalogue(campaign, settings)
        _, segments, self._segment_store_counts = np.unique(campaign.segment, return_inverse=True, return_counts=True)
        order = np.argsort(segments, kind="stable")
        self._members, self._positions = np.split(order, self._segment_store_counts.cumsum()[:-1]), np.argsort(order)
        self._records = Records(segments[order])
        self._queue = RedemptionQueue()
        self._is_delayed = settings.outcome_delay_s + settings.redemption_delay_s > 0
        self._reported_shares = np.ones(delay.BIN_COUNT)
        self._columns = np.full(campaign.offer_count, -1)
        self.raw_fit: RawFit | None = None
        self._checkout_count = self._new_checkout_count = self._settled_checkout_count = self._probe_count = 0
        self._first_checkout_s = np.inf
        self._probe_shares = np.zeros(0)

    def run_step(self, step: Step) -> None:
        if not (checkout_count := int(step.decision_count.sum())):
            return
        self._first_checkout_s = min(self._first_checkout_s, step.start_s)
        self._checkout_count += checkout_count
        self._receive_reports(step.start_s)
        has_new_offers = not np.array_equal(step.active, self._columns >= 0)
        threshold = min(UPDATE_GROWTH * self._settled_checkout_count, MAX_UPDATE_CHECKOUT_COUNT * len(self._positions))
        if has_new_offers or self._new_checkout_count >= threshold:
            if self.raw_fit:
                self.raw_fit.update_fit(self._estimate_reported_shares(step.start_s), step.start_s)
            if self.raw_fit is None or has_new_offers:
                self.raw_fit, threshold = self._select_offers(step), 0
            self._publish_models(self.raw_fit, step, max(threshold, checkout_count))
            self._settled_checkout_count += self._new_checkout_count
            self._new_checkout_count = 0
        assert self.raw_fit
        self._new_checkout_count += checkout_count
        self._run_probes(step)
        outcomes = self._population.run_private_decisions(step)
        assert outcomes
        self._record_outcomes(step, outcomes, self.raw_fit.walks)

    def get_statistics(self) -> dict[str, float]:
        if self.raw_fit is None:
            return {}
        structure = self.raw_fit.walks.structure
        return {
            "shared_decision_percent": 100 * self._probe_count / self._checkout_count,
            "level_variance": structure.level_variance,
            "store_variance": float(np.median(structure.store_variance)),
            "factor_variance": float((structure.loadings**2).sum(axis=0).mean()),
            "drift_variance_per_day": self.raw_fit.walks.paths.dynamics.drift_per_day,
        }

    def _select_offers(self, step: Step) -> RawFit:
        self._records.select_offers(self._columns[step.active])
        self._columns = np.where(step.active, step.active.cumsum() - 1, -1)
        self._settled_checkout_count = self._new_checkout_count = 0
        catalogue = Catalogue(tuple(offer for offer in self._catalogue.offers if step.active[offer.number]))
        return RawFit(self._records, select_offers(catalogue, step.start_s), step.start_s, self.raw_fit)

    def _record_outcomes(self, step: Step, outcomes: Outcomes, fit: Fit) -> None:
        stores, columns = self._positions[outcomes.stores], self._columns[outcomes.offers]
        middle_s = np.array((step.start_s + step.end_s) / 2)
        cycle = np.exp(fit.cycles.get_log_factors(middle_s, np.arange(len(fit.offers.numbers))))
        self._records.add_decisions((step.start_s, step.end_s), stores, columns, outcomes.shown, cycle)
        if self._is_delayed:
            stores, offers = (np.repeat(each, outcomes.redeemed) for each in (stores, outcomes.offers))
            decision_s = self._rng.uniform(step.start_s, step.end_s, len(stores))
            report_s = decision_s + draw_delays_s(len(stores), self._settings, self._rng)
            self._queue.add_redemptions(Redemptions(stores, offers, decision_s, report_s))
        else:
            steps = np.full(len(stores), self._records.step_count - 1)
            self._records.add_redemptions(stores, columns, outcomes.redeemed, steps)

    def _receive_reports(self, now_s: float) -> None:
        if reports := self._queue.take_redemptions(now_s):
            timeline, columns = self._records.timeline, self._columns[reports.offers]
            steps = np.searchsorted(timeline.span_s[:, 0], reports.decision_s, "right") - 1
            np.add.at(timeline.report_counts, (steps, delay.get_delay_bins(reports.report_s - reports.decision_s)), 1.0)
            stores, columns, steps = (each[columns >= 0] for each in (reports.stores, columns, steps))
            self._records.add_redemptions(stores, columns, np.ones_like(stores), steps)

    def _estimate_reported_shares(self, now_s: float) -> FloatArray:
        """Return, by step, the share of its redemptions that has been reported."""
        timeline = self._records.timeline
        if not self._is_delayed:
            return np.ones(len(timeline.span_s))
        window_class = int(delay.get_window_classes(np.array(self._settings.outcome_window_s)))
        age_s = now_s - timeline.span_s
        self._reported_shares = estimate_reported_shares(timeline.report_counts, age_s[:, 1], window_class)
        fractions = np.linspace(0, 1, 33)[1::2]
        return np.asarray(interpolate_shares(self._reported_shares, age_s @ [fractions, 1 - fractions]).mean(axis=1))

    def _publish_models(self, raw_fit: RawFit, step: Step, interval_checkout_count: float) -> None:
        fit = raw_fit.combine_paths()
        resolved_share = self._plan_probes(raw_fit, fit, step, interval_checkout_count)
        for stores, prior in zip(self._members, build_priors(fit, resolved_share, step.start_s), strict=True):
            self._population.set_model(stores, SegmentModel(fit.offers.numbers, prior, (), 0.0))

    def _plan_probes(self, raw_fit: RawFit, fit: Fit, step: Step, interval_checkout_count: float) -> FloatArray:
        """Set each offer's share of the next checkouts. Return the share of its mean's error that they remove."""
        now_s, offers, store_counts = step.start_s, fit.offers, self._segment_store_counts
        # The rate of the first hours would overstate that of whole days.
        checkouts_per_s = self._checkout_count / (step.end_s - self._first_checkout_s)
        wait_s = float(np.interp(0.5, self._reported_shares, delay.BIN_END_S)) * self._is_delayed
        wait_s = min(wait_s, now_s - self._first_checkout_s)
        response_s = interval_checkout_count / checkouts_per_s + wait_s
        remaining_s = np.clip(
            np.minimum(offers.end_s, self._campaign.duration_s) - now_s - wait_s, 0, constants.STORE.max_horizon_s
        )
        columns = np.arange(len(remaining_s))
        log_rate = fit.paths.log_rate[-1] + fit.cycles.get_log_factors(np.array(now_s), columns)
        market = describe_market(
            fit, log_rate, np.ones(len(columns)), checkouts_per_s * store_counts / store_counts.sum()
        )
        self._rate = rate = np.minimum(np.average(np.exp(log_rate), axis=0, weights=store_counts), 1.0)
        information = rate / np.maximum(1 - rate, constants.STORE.min_dispersion)
        self_learning_s = (
            constants.SELF_LEARNING_COUNT
            * store_counts.sum()
            / (checkouts_per_s * float(rate.mean() * np.median(fit.structure.spread)))
        )

        probe_counts, resolved_share = np.zeros((2, len(columns)))
        for paths, per_decision in (
            (fit.paths, information * raw_fit.retention),
            (raw_fit.walks.paths, information),
        ):
            deficit, variance = np.zeros(len(columns)), paths.offer_variance
            for _ in range(PROBE_ROUND_COUNT):
                after = replace(fit, paths=replace(paths, offer_variance=variance / (1 + variance * deficit)))
                need = compute_need(
                    after,
                    market,
                    per_decision / PROBE_SCALE**-2,
                    remaining_s,
                    self_learning_s,
                    response_s,
                    now_s - np.maximum(offers.prior.start_s, self._first_checkout_s),
                )
                deficit = deficit + need.deficit
            probe_counts = np.maximum(probe_counts, deficit / per_decision)
            resolved_share = np.maximum(resolved_share, deficit * variance / (1 + deficit * variance))
        shares = probe_counts / (response_s * checkouts_per_s)
        served = self._records.timeline.decisions[-3:].sum(axis=0)
        private_shares = (
            np.maximum(served / (served.sum() + 1) - self._probe_shares, 0)
            if len(self._probe_shares) == len(served)
            else 0
        )
        shares += np.maximum(
            MONITORING_SCALE
            * (need.monitoring_rate + need.suspicion_rate)
            / PROBE_SCALE
            / information
            / checkouts_per_s
            - private_shares,
            0,
        )
        self._probe_shares = shares / max(shares.sum(), 1.0)
        return PENDING_SCALE * resolved_share / max(shares.sum(), 1.0)

    def _run_probes(self, step: Step) -> None:
        """Cut one run of checkouts from each store, in a random order, into one range per offer."""
        probe_counts = self._rng.poisson(self._probe_shares * step.decision_count.sum())
        run_length = max(RUN_REDEMPTIONS / self._rate.mean(), 2 * probe_counts.sum() / len(self._positions))
        stores, offers = self._rng.permutation(len(self._positions)), self._rng.permutation(len(probe_counts))
        store_ends = np.minimum(step.decision_count[stores], int(run_length) + 1).cumsum()
        offer_ends = probe_counts[offers].cumsum()
        if offer_ends[-1] > store_ends[-1]:
            offer_ends = offer_ends * store_ends[-1] // offer_ends[-1]
        ends: IntArray = np.union1d(store_ends[store_ends < offer_ends[-1]], offer_ends)
        ends = ends[ends > 0]
        numbers = np.flatnonzero(step.active)[offers[np.searchsorted(offer_ends, ends)]]
        shown, _ = self._population.run_shared_decisions(
            step, stores[np.searchsorted(store_ends, ends)], numbers, np.diff(ends, prepend=0)
        )
        self._probe_count += int(shown.sum())
