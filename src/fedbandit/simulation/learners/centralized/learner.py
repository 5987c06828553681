"""The centralized learner's step, in rounds: refit, plan probes and tests, decide in each store, and track change."""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.engine import Learner, Settings, Step
from fedbandit.simulation.learners.centralized import cells, switches
from fedbandit.simulation.learners.centralized.columns import move_columns
from fedbandit.simulation.learners.centralized.delays import Cohorts, Delays
from fedbandit.simulation.learners.centralized.hierarchy import MAX_FACTOR_COUNT, Hierarchy
from fedbandit.simulation.learners.centralized.lifts import Lifts
from fedbandit.simulation.learners.centralized.paths import Paths
from fedbandit.simulation.learners.centralized.prices import Prices
from fedbandit.simulation.learners.centralized.probes import Supply, forecast_reports, plan_probe_shares
from fedbandit.simulation.learners.centralized.switches import Switches
from fedbandit.simulation.redemption_queue import RedemptionQueue, Redemptions, draw_delays_s
from fedbandit.simulation.workload import MATCH_LEVEL_COUNT, Campaign

FIRST_ROUND_CHECKOUTS = 30.0
"""By store. A busy step starts with a round of this size, and its rounds stay small while the estimates change."""
MIN_ROUND_CHECKOUTS_PER_OFFER = 50.0
ROUND_GROWTH = 0.4
SURPRISING_SHIFT = 0.03
REFIT_GROWTH = 0.2
"""The new checkouts that make a refit due, as a share of those since the offers last changed."""
REFIT_INFORMATION_GROWTH = 0.3
MAX_REFIT_INTERVAL_S = 6 * HOUR_S
MIN_VARIANCE_REDEMPTIONS = 10.0
"""By offer. With fewer, single redemptions look like evidence of large variances."""
MAX_HORIZON_S = 28 * DAY_S
LATE_HORIZON_DELAYS = 2.0
CONTEXT_HORIZON_SHARE = 0.05
"""With contexts, an offer is a candidate at only a part of the checkouts."""
CHAIN_DRIFT_SHARE = 0.6
"""Of the chain's drift, the share that shortens the stores' horizon."""
NICHE_SEARCH_REDEMPTIONS = 100.0
"""By store: the search for niches is spread over this many."""
MODEL_ERROR_VARIANCE = 0.008
SETTLING_S = 1800.0
"""An offer's outcomes measure change only this long after its first ones."""

PRIOR_REDEMPTIONS = 3.0
"""The weight of the model's rate in the estimate of a capped offer's open redemptions."""


class _Classes(NamedTuple):
    """The fields of `cells.Checkouts` that describe the classes of customers."""

    values: FloatArray
    probe_shares: FloatArray
    levels: IntArray
    lifts: FloatArray
    multipliers: FloatArray


class CentralizedLearner(Learner):
    """Its arrays have the stores in the order of their segments, and one column per active offer."""

    def __init__(self, campaign: Campaign, settings: Settings) -> None:
        self._campaign, self._settings = campaign, settings
        self._rng = np.random.default_rng([settings.seed, 2])
        _, segments, store_counts = np.unique(campaign.segment, return_inverse=True, return_counts=True)
        self._order, store_count = np.argsort(segments, kind="stable"), campaign.store_count
        self._stores = cells.Stores(
            np.zeros((store_count, cells.ROW_COUNT, 0)),
            np.zeros((store_count, 1 + MAX_FACTOR_COUNT)),
            segments[self._order],
            np.zeros((2, store_count)),
        )
        self._segment_starts, self._segment_shares = store_counts.cumsum() - store_counts, store_counts / store_count
        self.offers = np.zeros(0, np.int64)
        self.hierarchy = Hierarchy(store_counts, campaign.offer_value)
        self.paths, self._switches = Paths(len(store_counts)), Switches(len(store_counts))
        self._is_delayed = settings.outcome_delay_s + settings.redemption_delay_s > 0
        self._delays, self._cohorts = Delays(settings.outcome_window_s), Cohorts(store_count)
        self._queue, self._exposure = RedemptionQueue(), np.zeros((store_count, 0))
        self._lifts, self._level_sums = Lifts(), np.zeros((2, MATCH_LEVEL_COUNT, 0))
        self._prior = self.hierarchy.build_prior(self.offers)
        self._path_change = self._new_information = np.zeros((len(store_counts), 0))
        self._first_checkout_s, self._time_s, self._refit_time_s = np.inf, 0.0, 0.0
        self._settled_count = self._new_count = self._probe_count = self._redemption_count = 0.0
        self._best_value, self._checkouts_per_s = 0.0, np.zeros(store_count)
        self._prices, self._totals = Prices(campaign), np.zeros((2, campaign.offer_count))
        """By offer, the reported redemptions and all exposure."""

    def get_log_rates(self) -> FloatArray:
        """Return the present estimate by segment and active offer."""
        factor_variance = self.hierarchy.level_variance + (self.hierarchy.loadings[:, self.offers] ** 2).sum(axis=0)
        return np.asarray(self.hierarchy.log_mean[:, self.offers] + self._get_log_path() + factor_variance / 2)

    def get_statistics(self) -> dict[str, float]:
        hierarchy, states = self.hierarchy, self._stores.tables[:, cells.STATE]
        return {
            "shared_decision_percent": 100 * self._probe_count / max(self._stores.checkout_counts[0].sum(), 1),
            "level_variance": hierarchy.level_variance,
            "segment_variance": hierarchy.segment_variance,
            "store_variance": hierarchy.common_store_variance,
            "factor_variance": float((hierarchy.loadings**2).sum() / max(len(self.offers), 1)),
            "drift_variance_per_day": self.paths.offer.drift_per_day,
            "cell_drift_variance_per_day": self.paths.store_drift_per_day,
            "zero_share": float(hierarchy.zero_share.max()),
            "high_cell_count": float(np.count_nonzero(states == cells.HIGH)),
            "low_cell_count": float(np.count_nonzero(states == cells.LOW)),
        }

    def run_step(self, step: Step) -> None:
        if not step.decision_count.any():
            return
        if self._first_checkout_s == np.inf:
            self._first_checkout_s = self._time_s = step.start_s
        checkout_counts = self._stores.checkout_counts[0] + step.decision_count[self._order]
        self._checkouts_per_s = checkout_counts / self._get_observed_s(step)
        remaining = step.decision_count[self._order]
        step.decision_count[:] = 0
        if self._is_delayed and len(self.offers):
            self._receive_reports(step)
        if not np.array_equal(offers := np.flatnonzero(step.active), self.offers):
            self._select_offers(offers, step)
        if self._is_delayed:
            self._run_round(step, remaining)
            self._queue_redemptions(step)
            return
        size = FIRST_ROUND_CHECKOUTS * len(remaining)
        while left := int(remaining.sum()):
            smallest = MIN_ROUND_CHECKOUTS_PER_OFFER * len(self.offers)
            size = min(size, max(ROUND_GROWTH * (self._settled_count + self._new_count), smallest))
            counts = self._rng.binomial(remaining, size / left) if 3 * size < left else remaining
            is_unsettled = self._run_round(step, counts)
            remaining, size = remaining - counts, 3 * size if is_unsettled else np.inf

    def _select_offers(self, offers: IntArray, step: Step) -> None:
        sources = np.where(np.isin(offers, self.offers), np.searchsorted(self.offers, offers), -1)
        tables = np.empty((*self._stores.tables.shape[:2], len(offers)))
        tables[:] = cells.INITIAL_COLUMN[:, None]
        tables[:, :, sources >= 0] = self._stores.tables[:, :, sources[sources >= 0]]
        self._stores, self.offers = self._stores._replace(tables=tables), offers
        for each in (self.paths, self._switches, self._cohorts, self._lifts):
            each.select_columns(sources)
        self._exposure, self._path_change, self._new_information = (
            move_columns(each, sources) for each in (self._exposure, self._path_change, self._new_information)
        )
        self._refit(step)
        if (sources < 0).any():
            self._settled_count = 0.0

    def _get_log_path(self) -> FloatArray:
        return self.paths.log_path + self.hierarchy.get_mean_correction(self.offers)

    def _start_round(self, step: Step, elapsed_s: float) -> cells.Round:
        """Age the cells by `elapsed_s`."""
        offers, shape = self.offers, self.paths.log_path.shape
        self._switches.forget(elapsed_s / DAY_S)
        drift_per_day = min(self.paths.offer.drift_per_day + self.paths.segment.drift_per_day * (shape[0] > 1), 0.01)
        store_drift_per_s = self.paths.store_drift_per_day / DAY_S
        wait_s = LATE_HORIZON_DELAYS * self._delays.median_s * self._is_delayed
        round_ = cells.Round(
            values=self._campaign.offer_value[offers],
            path=np.exp(self._get_log_path()),
            path_variance=self.paths.segment.variance * (not self._is_delayed),
            path_change=self._path_change,
            switch_odds=self._switches.estimate_odds(),
            relaxation=float(-np.expm1(-elapsed_s / DAY_S / switches.RELAXATION_DAYS)),
            store_drift=store_drift_per_s * elapsed_s,
            drift_per_s=store_drift_per_s + CHAIN_DRIFT_SHARE * drift_per_day / DAY_S,
            remaining_s=np.clip(self._campaign.offer_end_s[offers] - step.start_s - wait_s, 0.0, MAX_HORIZON_S),
            checkouts_per_s=self._checkouts_per_s * (1.0 if step.customers.contexts is None else CONTEXT_HORIZON_SHARE),
            is_delayed=self._is_delayed,
            sums=np.zeros((cells.SUM_COUNT, *shape)),
            switch_counts=self._switches.counts,
            tested_mass=self._switches.tested_mass,
        )
        cells.age_cells(self._stores, round_)
        self._path_change = np.zeros(shape)
        return round_

    def _get_observed_s(self, step: Step) -> float:
        """Stores trade for about half of the day, which the first hours do not show."""
        observed_s = step.end_s - self._first_checkout_s
        return max(observed_s, min(2 * observed_s, DAY_S))

    def _run_round(self, step: Step, counts: IntArray) -> bool:
        """Serve `counts`. Return whether the estimates are changing so fast that the next round should be small."""
        total, customers = int(counts.sum()), step.customers
        elapsed_s = 0.0 if self._is_delayed else step.end_s - self._time_s
        if not self._is_delayed:
            self._time_s = step.end_s
        round_ = self._start_round(step, elapsed_s)
        self._order_tests(counts, round_)
        classes, is_limited = self._describe_customers(step, round_.values, total)
        self._level_sums = np.zeros((2, MATCH_LEVEL_COUNT, len(self.offers)))
        prices, rates = self._prices, self._estimate_served_rates()[0]
        checkouts = cells.Checkouts(
            counts=counts,
            phases=self._rng.random(len(counts)),
            class_values=np.ascontiguousarray(classes.values * prices.redemption_shares[self.offers]),
            cumulative_probe_shares=classes.probe_shares.cumsum(axis=1),
            print_prices=prices.print_prices[self.offers],
            budgets=prices.get_budgets(self.offers, rates),
            stores=self._order,
            offers=self.offers,
            levels=np.ascontiguousarray(classes.levels),
            lifts=np.ascontiguousarray(classes.lifts),
            level_sums=self._level_sums,
            multipliers=np.ascontiguousarray(classes.multipliers),
            rates=customers.rates,
            best_value=customers.best_value,
            streams=customers.streams,
            regret=customers.regret,
        )
        cells.serve_checkouts(self._stores, self._prior, round_, checkouts, cells.TUNING)
        self._best_value = round_.sums[cells.BEST_VALUE].sum() / max(total, 1)
        self._probe_count += total * classes.probe_shares.sum(axis=1).mean()
        self._new_count += total
        if self._campaign.caps is not None and total:
            self._update_prices(step, total, rates)
        if customers.contexts is not None:
            self._lifts.add_decisions(self._level_sums[0])
        if self._is_delayed:
            return False
        self._lifts.redeemed += self._level_sums[1]
        return self._update_estimates(step, round_, elapsed_s + (step.end_s - step.start_s) * 1e-3) or is_limited

    def _estimate_served_rates(self) -> tuple[FloatArray, FloatArray]:
        """Return each offer's redemptions per exposure where it has been served, and its open exposure."""
        if self._campaign.caps is None:
            return np.ones(len(self.offers)), np.zeros(len(self.offers))
        reported, exposure = self._totals[:, self.offers]
        matured = np.minimum(self._exposure.sum(axis=0), exposure) if self._is_delayed else exposure
        prior_rates = self._segment_shares @ np.exp(self.get_log_rates())
        return (reported + PRIOR_REDEMPTIONS) / (matured + PRIOR_REDEMPTIONS / prior_rates), exposure - matured

    def _update_prices(self, step: Step, total: int, rates: FloatArray) -> None:
        exposure = self._stores.tables[:, cells.NEW_COUNT].sum(axis=0)
        self._totals[:, self.offers] += self._level_sums[1].sum(axis=0) * (not self._is_delayed), exposure
        redemptions = self._totals[0, self.offers] + np.prod(self._estimate_served_rates(), axis=0)
        added = np.array([self._level_sums[0].sum(axis=0), exposure * rates])
        round_s = total / self._checkouts_per_s.sum()
        self._prices.update_prices(self.offers, added, redemptions, step.start_s, round_s, self._best_value)

    def _update_estimates(self, step: Step, round_: cells.Round, elapsed_s: float) -> bool:
        """Update the paths, and the hierarchy if that is due. Return whether a path has moved much."""
        hierarchy, offers = self.hierarchy, self.offers
        score, information, _, _, prior_information = sums = round_.sums[: cells.BEST_VALUE]
        chain_variance, own_variance = hierarchy.chain_variance[offers], hierarchy.own_variance[:, offers]
        settling_s = SETTLING_S + self._is_delayed * self._delays.median_s / 2
        age_s = step.start_s - np.maximum(self._campaign.offer_start_s[offers], self._first_checkout_s)
        shift = self.paths.update(
            sums * (age_s >= settling_s),
            chain_variance + MODEL_ERROR_VARIANCE,
            own_variance + MODEL_ERROR_VARIANCE,
            elapsed_s / DAY_S,
        )
        lag_product, lag_information = round_.sums[cells.LAG_PRODUCT :].sum(axis=(1, 2))
        self.paths.update_store_drift(lag_product, lag_information, elapsed_s / DAY_S)
        # This also takes the correction from the mode to the mean out of the round's exposure.
        self._path_change = np.exp(self.paths.log_path) - round_.path
        self._redemption_count += float((information + score).sum())
        self._new_information += prior_information
        if (
            (self._new_information.sum(axis=0) * chain_variance).max() > REFIT_INFORMATION_GROWTH
            or self._new_count > REFIT_GROWTH * self._settled_count
            or step.end_s - self._refit_time_s >= MAX_REFIT_INTERVAL_S
        ):
            self._refit(step)
        return bool(np.abs(shift - shift.mean()).max() > SURPRISING_SHIFT)

    def _refit(self, step: Step) -> None:
        self._start_round(step, 0.0)
        stores, offers, hierarchy = self._stores, self.offers, self.hierarchy
        hierarchy.refit(stores, offers, self._redemption_count > MIN_VARIANCE_REDEMPTIONS * len(offers))
        pending = np.add.reduceat(stores.tables[:, cells.PENDING], self._segment_starts) if self._is_delayed else 0.0
        self._prior = hierarchy.build_prior(offers, pending * np.exp(self.get_log_rates()))
        cells.infer_stores(
            stores,
            self._prior,
            np.empty((1, cells.RESIDUAL_ROW_COUNT, len(offers))),
            np.empty((1, *self._prior.loadings.shape)),
        )
        self._settled_count, self._new_count = self._settled_count + self._new_count, 0.0
        self._refit_time_s, self._new_information[:] = step.end_s, 0.0

    def _describe_customers(self, step: Step, values: FloatArray, total: int) -> tuple[_Classes, bool]:
        """Return whether more probes will be needed too. With contexts, optimistic lifts explore in their place."""
        can_serve, contexts = step.customers.can_serve[:, self.offers], step.customers.contexts
        if contexts is None:
            supply = Supply(
                can_serve=can_serve,
                rates=np.minimum(self._segment_shares @ np.exp(self.get_log_rates()), cells.MAX_RATE),
                values=values,
                store_count=len(self._order),
                round_checkout_count=total,
                checkouts_per_s=self._checkouts_per_s.sum(),
                remaining_s=self._campaign.offer_end_s[self.offers] - step.start_s,
            )
            forecast = forecast_reports(self._delays, self._cohorts, step.start_s, supply) if self._is_delayed else None
            shares, is_limited = plan_probe_shares(self.hierarchy, self.paths, self.offers, supply, forecast)
            ones = np.ones((1, len(values)))
            return _Classes(can_serve * values, shares, np.zeros(ones.shape, np.int64), ones, ones), is_limited
        levels, exposure = contexts.context_match[:, self.offers], self._lifts.counts
        if self._is_delayed and exposure.any():
            exposure = self._lifts.cohorts.compute_exposure(self._delays, step.start_s, step.start_s)[0]
        lifts, optimistic_lifts = self._lifts.estimate_lifts(exposure, levels, self._rng)
        class_values = (optimistic_lifts[:, None] * can_serve * values).reshape(-1, len(values))
        multipliers = contexts.context_multiplier[:, self.offers].astype(float)
        return _Classes(class_values, np.zeros(class_values.shape), levels, lifts, multipliers), False

    def _order_tests(self, counts: IntArray, round_: cells.Round) -> None:
        if not (total := counts.sum()):
            return
        rate = self._best_value / np.median(round_.values)
        checkouts_per_day = self._checkouts_per_s.sum() * DAY_S
        spread = float(self.hierarchy.get_spread(self.offers).mean()) + self.hierarchy.segment_variance
        progress = min(1.0, rate * self._settled_count / len(counts) / NICHE_SEARCH_REDEMPTIONS)
        days = total / checkouts_per_day
        test_counts = self._switches.plan_tests(
            rate * checkouts_per_day, round_.remaining_s / DAY_S, spread, progress, days
        )
        columns = np.repeat(np.arange(len(test_counts)), self._rng.poisson(np.minimum(test_counts, len(counts) / 4)))
        stores = np.searchsorted(counts.cumsum(), self._rng.integers(total, size=len(columns)), "right")
        self._stores.tables[stores, cells.TEST_RATIO, columns] = 1.0

    def _queue_redemptions(self, step: Step) -> None:
        """The queue stands for the customers. The policy sees only what leaves it, labelled by offer and level."""
        counts, redeemed = self._stores.tables[:, cells.NEW_COUNT], self._stores.tables[:, cells.NEW_REDEEMED]
        self._cohorts.add_decisions(step.start_s, step.end_s, counts)
        self._delays.add_decisions(step.start_s, step.end_s, int(counts.sum()))
        stores, columns = (np.repeat(each, redeemed[redeemed > 0].astype(int)) for each in np.nonzero(redeemed))
        decision_s = self._rng.uniform(step.start_s, step.end_s, len(stores))
        report_s = decision_s + draw_delays_s(len(stores), self._settings, self._rng)
        levels = np.zeros(len(stores), np.int64)
        if step.customers.contexts is not None:
            self._lifts.cohorts.add_decisions(step.start_s, step.end_s, self._level_sums[0])
            level_counts = self._level_sums[1].T.astype(int)
            order = np.lexsort([self._rng.random(len(stores)), columns])
            levels[order] = np.repeat(np.arange(level_counts.size) % MATCH_LEVEL_COUNT, level_counts.ravel())
        labels = self.offers[columns] * MATCH_LEVEL_COUNT + levels
        self._queue.add_redemptions(Redemptions(stores, labels, decision_s, report_s))

    def _receive_reports(self, step: Step) -> None:
        """Observe the reports since the last step, against the decisions that were expected to be reported in it."""
        previous_s, self._time_s = self._time_s, step.start_s
        round_, tables = self._start_round(step, step.start_s - previous_s), self._stores.tables
        if reports := self._queue.take_redemptions(step.start_s):
            self._delays.add_reports(reports.decision_s, reports.report_s)
            offers, levels = np.divmod(reports.offers, MATCH_LEVEL_COUNT)
            is_active = np.isin(offers, self.offers)
            columns = np.searchsorted(self.offers, offers[is_active])
            np.add.at(self._totals[0], offers, 1.0)
            np.add.at(self._lifts.redeemed, (levels[is_active], columns), 1.0)
            np.add.at(tables[:, cells.NEW_REDEEMED], (reports.stores[is_active], columns), 1.0)
        self._delays.fit_shares(step.start_s)
        previous, growth = self._cohorts.compute_exposure(self._delays, previous_s, step.start_s)
        # A new estimate of the delays rescales the earlier exposure, and so the rates.
        tables[:, cells.EXPOSURE] *= (previous + 1e-6) / (self._exposure + 1e-6)
        ratio = (previous.sum(dtype=float) + 100) / (self._exposure.sum() + 100)
        self.hierarchy.log_mean -= np.log(ratio)
        tables[:, cells.PRIOR_RATE] /= ratio
        self._exposure = previous.astype(float) + growth
        tables[:, cells.NEW_COUNT] = growth
        tables[:, cells.PENDING] = np.maximum(self._cohorts.totals - self._exposure, 0)
        cells.observe_late_outcomes(self._stores, round_, cells.TUNING)
        self._update_estimates(step, round_, step.start_s - previous_s)
