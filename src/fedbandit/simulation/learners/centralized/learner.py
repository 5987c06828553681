"""The centralized learner's step: explore for the chain, decide per store, track drift, refit the prior."""

import functools
import itertools
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning import store_state as layout
from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.learning.index import DEFAULT_TUNING, compute_index
from fedbandit.learning.prior import DEFAULT_STORE_DRIFT_VARIANCE_PER_DAY, Prior
from fedbandit.learning.store_fit import linearize_likelihood
from fedbandit.learning.traffic_effect import compute_traffic_offset
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.compilation import compile_kernel
from fedbandit.simulation.engine import Learner, Settings, Step
from fedbandit.simulation.learners.centralized.drift import DriftFilter
from fedbandit.simulation.learners.centralized.hierarchy import Evidence, Hierarchy
from fedbandit.simulation.parallel import run_store_ranges
from fedbandit.simulation.population import Outcomes, StorePopulation
from fedbandit.simulation.workload import Campaign

REFIT_GROWTH = 0.15  # The new outcomes that make a refit due, as a share of those since the last new offer or alarm.
MAX_REFIT_INTERVAL_S = 4 * HOUR_S
CONTENDER_REACH = 0.5  # In standard deviations between stores, added to an offer's upper bound.
TARGET_ERROR_SHARE = 0.5  # The target error variance of a segment mean, over the variance between stores.
MIN_TARGET_VARIANCE = 0.01
PROBE_INFORMATION_GROWTH = 0.5  # The probes of one step, over the posterior's size.
MAX_TRIALS_PER_HORIZON = 0.01  # No offer is probed whose posterior's size exceeds this share of the decisions left.
MODEL_ERROR_VARIANCE = 2e-4  # Added to the error variance of a segment mean when drift is measured.
COMMON_SHIFT_RESIDUAL_VARIANCE = 0.01  # Bounds one offer's weight in the change that is common to all.
SETTLING_S = 1800.0  # An offer's outcomes measure drift only this long after its first ones.
MONITORING_SCALE = 0.005  # Each offer's share of the checkouts, times the square root of the chain's checkouts per day.
MONITORING_SCALE_AFTER_ALARM = 0.06  # One large jump makes further ones likely.
MAX_MONITORING_DEVIANCE = 9.2  # Bounds the factor by which a suspected rise multiplies that share, to 100.
MAX_MONITORING_SHARE = 0.001
TRACKING_LAG_DAYS = 0.2  # The chain-wide drift of this long is assumed to be missing from the shifted evidence.
ALARM_DRIFT_VARIANCE = 0.2  # The drift that an alarm counts as, which freezes the active offers' store variances.
EVIDENCE_ROWS = (
    layout.REDEEMED,
    layout.EXPOSURE,
    layout.LOG_RATE,
    layout.RATE,
    layout.OUTLIER_VARIANCE,
    layout.MISFIT_VARIANCE,
    layout.PENDING,
)


class CentralizedLearner(Learner):
    def __init__(self, campaign: Campaign, settings: Settings) -> None:
        self._campaign, self._settings = campaign, settings
        self._rng = np.random.default_rng([settings.seed, 2])
        self._population = StorePopulation(campaign, settings, records_outcomes=True)
        # `_track_drift` moves the evidence. If a refit moved it too, the next refit would move the mean again.
        self._population.tuning = self._population.tuning._replace(carry_over=0.0)
        labels, self._segment = np.unique(campaign.segment, return_inverse=True)
        self._members = [np.flatnonzero(campaign.segment == label) for label in labels]
        self._sorted_stores = np.concatenate(self._members)
        bounds = itertools.accumulate(map(len, self._members), initial=0)
        self._spans = list(itertools.starmap(slice, itertools.pairwise(bounds)))
        self._hierarchy = Hierarchy(self._spans, campaign.offer_value, self._rng)
        self._shape = shape = len(labels), campaign.offer_count
        # Change that is common to all offers, to one offer in all segments, and to one offer in one segment.
        self._offer_filter = DriftFilter((1, shape[1]))
        self._drift_filters = {(0, 1): DriftFilter((1, 1)), (0,): self._offer_filter, (): DriftFilter(shape)}
        self._pending_probes = np.zeros(shape)
        self._decision_count = np.zeros(campaign.store_count)
        self._active = np.zeros(campaign.offer_count, bool)
        self._outcomes_since_change = self._outcomes_since_refit = 0
        self._refit_time_s, self._alarm_time_s = 0.0, -np.inf
        self._drift_variance, self._store_drift_variance = np.zeros((2, campaign.offer_count))
        self._store_drift_per_day = DEFAULT_STORE_DRIFT_VARIANCE_PER_DAY

    def run_step(self, step: Step) -> None:
        if not step.decision_count.any():
            self._track_drift([], step)
            return
        if (step.active & ~self._active).any():
            self._outcomes_since_change = 0
        self._active = step.active
        self._decision_count += step.decision_count
        demand = self._compute_demand(step)
        self._publish_priors(step, demand > 0)
        self._run_probes(step, demand)
        outcomes = self._population.run_private_decisions(step)
        self._track_drift(outcomes, step)

        outcome_count = sum(int(batch.shown.sum()) for batch in outcomes)
        self._outcomes_since_change += outcome_count
        self._outcomes_since_refit += outcome_count
        has_grown = self._outcomes_since_refit > REFIT_GROWTH * self._outcomes_since_change
        if has_grown or step.end_s - self._refit_time_s >= MAX_REFIT_INTERVAL_S:
            self._refit_time_s, self._outcomes_since_refit = step.end_s, 0
            self._refit_hierarchy()

    def get_statistics(self) -> dict[str, float]:
        hierarchy = self._hierarchy
        return {
            "store_variance": float(np.median(hierarchy.store_variance)),
            "outlier_probability": hierarchy.outlier_probability,
            "level_variance": float(hierarchy.loadings[0, 0] ** 2),
            "factor_variance": float((hierarchy.loadings[1:] ** 2).sum(axis=0).mean()),
            "traffic_slope_variance": float((hierarchy.traffic_slope**2).mean()),
            "store_drift_variance_per_day": self._store_drift_per_day,
            "drift_variance_per_day": self._offer_filter.drift_variance_per_day,
        }

    def _get_mean_variance(self) -> FloatArray:
        filters = self._drift_filters
        variance: FloatArray = self._hierarchy.mean_variance + filters[(0,)].variance + filters[()].variance
        return variance

    def _get_spread(self) -> FloatArray:
        """Return each offer's variance between the stores of a segment, without the store level."""
        spread: FloatArray = self._hierarchy.store_variance + (self._hierarchy.loadings[1:] ** 2).sum(axis=0)
        return spread

    def _measure_traffic(self, now_s: float) -> tuple[FloatArray, float]:
        """Return each store's checkouts per day so far, and their geometric mean."""
        checkouts_per_day = (self._decision_count + 0.5) * DAY_S / now_s
        return checkouts_per_day, float(np.exp(np.log(checkouts_per_day).mean()))

    def _compute_demand(self, step: Step) -> FloatArray:
        """Return, per segment and offer, the probes that are worth their regret to the whole segment."""
        campaign, variance, spread = self._campaign, self._get_mean_variance(), self._get_spread()
        rate = np.minimum(np.exp(self._hierarchy.log_mean), layout.MAX_RATE)
        remaining_s = np.maximum(campaign.offer_end_s - self._settings.outcome_delay_s - step.start_s, 0.0)
        horizon = np.outer(np.bincount(self._segment, self._decision_count) / step.end_s, remaining_s)
        trials = 1 / (variance * rate)
        bound = compute_index(rate * trials, trials, self._pending_probes, horizon, DEFAULT_TUNING)
        best_value = (rate * campaign.offer_value)[:, step.active].max(axis=1, keepdims=True)
        is_contender = campaign.offer_value * bound * np.exp(CONTENDER_REACH * np.sqrt(spread)) > best_value
        target_variance = np.maximum(TARGET_ERROR_SHARE * spread, MIN_TARGET_VARIANCE)
        is_imprecise = (trials + self._pending_probes) * rate * target_variance < 1
        is_affordable = trials < MAX_TRIALS_PER_HORIZON * horizon
        return np.where(is_contender & is_imprecise & is_affordable & step.active, PROBE_INFORMATION_GROWTH * trials, 0)

    def _publish_priors(self, step: Step, is_probed: BoolArray) -> None:
        hierarchy, variance = self._hierarchy, self._get_mean_variance()
        level_variance = float(hierarchy.loadings[0, 0] ** 2)
        mean_rate = np.exp(hierarchy.log_mean + 0.5 * (self._get_spread() + level_variance))
        checkouts_per_day, reference_checkouts_per_day = self._measure_traffic(step.end_s)
        for segment, stores in enumerate(self._members):
            prior = Prior(
                time_s=step.start_s,
                mean_rate=mean_rate[segment],
                mean_variance=variance[segment],
                store_variance=hierarchy.store_variance + self._store_drift_variance,
                drift_variance_per_day=np.full(self._shape[1], self._offer_filter.drift_variance_per_day),
                loadings=hierarchy.loadings[1:],
                level_variance=level_variance,
                store_drift_variance_per_day=self._store_drift_per_day,
                outlier_probability=hierarchy.outlier_probability,
                pending_variance=variance[segment] * is_probed[segment],
                traffic_slope=hierarchy.traffic_slope if hierarchy.traffic_slope.any() else None,
                reference_checkouts_per_day=reference_checkouts_per_day,
            )
            self._population.set_traffic_priors(stores, prior, checkouts_per_day[stores])

    def _run_probes(self, step: Step, demand: FloatArray) -> None:
        """Spread `demand` over random checkouts, and add a few probes of every offer to detect sudden change."""
        decisions_per_day = self._decision_count.sum() * DAY_S / step.end_s
        scale = MONITORING_SCALE_AFTER_ALARM if np.isfinite(self._alarm_time_s) else MONITORING_SCALE
        # In proportion to the likelihood ratio of a rise: a real one is confirmed soon, and a false one costs little.
        likelihood_ratio = np.exp(np.minimum(self._offer_filter.rise_deviance[0], MAX_MONITORING_DEVIANCE) / 2)
        monitoring_share = np.minimum(scale * likelihood_ratio / np.sqrt(decisions_per_day), MAX_MONITORING_SHARE)
        probes = []
        for segment, stores in enumerate(self._members):
            cumulative = np.cumsum(step.decision_count[stores])
            expected = demand[segment] + step.active * monitoring_share * cumulative[-1]
            offers = self._rng.permutation(np.repeat(np.arange(len(expected)), self._rng.poisson(expected)))
            checkouts = self._rng.choice(cumulative[-1], min(len(offers), cumulative[-1]), replace=False)
            probes.append([stores[np.searchsorted(cumulative, checkouts, "right")], offers[: len(checkouts)]])
        stores, offers = np.hstack(probes)
        self._population.run_shared_decisions(step, stores, offers, np.ones_like(stores))

    def _track_drift(self, outcomes: list[Outcomes], step: Step) -> None:
        """Estimate shared change from new outcomes, and move the means and all stores' evidence by it."""
        tables, hierarchy = self._population.state.tables, self._hierarchy
        score, information, prior_information = np.zeros((3, *self._shape))
        for stores, offers, shown, redeemed in outcomes:
            columns = self._population.columns[offers]
            variance = tables[stores, layout.LOG_VARIANCE, columns]
            expected = shown * tables[stores, layout.RATE, columns]
            weight = 1 / (1 + expected * variance)
            cells = self._segment[stores], offers
            prior_share = variance / (hierarchy.store_variance[offers] + hierarchy.mean_variance[cells])
            np.add.at(score, cells, weight * (redeemed - expected))
            np.add.at(information, cells, weight * expected)
            np.add.at(prior_information, cells, weight * expected * np.minimum(prior_share, 1))
        # An error of the segment mean looks like drift to the extent that predictions rest on that mean.
        mean_error = len(self._members) * (hierarchy.mean_variance + MODEL_ERROR_VARIANCE)
        is_settled = step.start_s >= self._campaign.offer_start_s.clip(0) + self._settings.outcome_delay_s + SETTLING_S
        discount = is_settled / (1 + mean_error * prior_information**2 / (information + 1e-9))
        score, information = score * discount, information * discount
        total_shift = np.zeros(self._shape)
        for axes, drift_filter in self._drift_filters.items():
            # No single offer may decide the change that is common to all.
            weight = 1 / (1 + COMMON_SHIFT_RESIDUAL_VARIANCE * information.sum(axis=0)) if 1 in axes else 1.0
            shift = drift_filter.estimate_shift(
                (weight * score).sum(axis=axes, keepdims=True),
                (weight * information).sum(axis=axes, keepdims=True),
                (step.end_s - step.start_s) * is_settled.any(),
            )
            score, information = score - information * np.expm1(shift), information * np.exp(shift)
            total_shift += shift * (is_settled & step.active)
        hierarchy.log_mean += total_shift
        days = step.active * (step.end_s - step.start_s) / DAY_S
        self._drift_variance += days * (self._offer_filter.drift_variance_per_day + self._store_drift_per_day)
        self._store_drift_variance += days * self._store_drift_per_day
        if any(drift_filter.has_alarm for drift_filter in self._drift_filters.values()):
            self._alarm_time_s, self._outcomes_since_change = step.end_s, 0
            self._drift_variance += step.active * ALARM_DRIFT_VARIANCE
        if total_shift.any():
            self._population.shift_evidence(total_shift, self._segment)

    def _refit_hierarchy(self) -> None:
        offers, tables = self._population.offers, self._population.state.tables

        rows: NDArray[Any] = np.empty((len(EVIDENCE_ROWS), len(tables), len(offers)), np.float32)
        run_store_ranges(functools.partial(_gather_rows, tables, self._sorted_stores, rows), len(tables))
        redeemed, exposure, log_rate, rate, outlier_variance, misfit_variance, pending_count = rows
        likelihood = linearize_likelihood(redeemed, exposure, log_rate, rate)
        lag_variance = TRACKING_LAG_DAYS * self._offer_filter.drift_variance_per_day
        evidence = Evidence(
            redeemed,
            exposure,
            *likelihood,
            outlier_variance=outlier_variance,
            misfit_variance=misfit_variance,
            had_alarm=self._population.state.vectors[self._sorted_stores, layout.ALARM_COUNT] > 0,
            traffic_offset=compute_traffic_offset(*self._measure_traffic(self._refit_time_s))[self._sorted_stores],
            drift_variance=self._drift_variance[offers],
            untracked_variance=self._store_drift_variance[offers] + lag_variance,
            spans_jump=bool((self._campaign.offer_start_s[offers] < self._alarm_time_s).any()),
        )
        self._hierarchy.refit(evidence, offers)
        self._pending_probes[:, offers] = [pending_count[span].sum(axis=0) for span in self._spans]
        self._store_drift_per_day = DAY_S * measure_store_drift(self._population.state.vectors)


@compile_kernel
def _gather_rows(tables: FloatArray, stores: IntArray, rows: NDArray[np.float32], first: int, end: int) -> None:
    """Copy the `EVIDENCE_ROWS` of `stores[first:end]` to `rows`, with the new outcomes added to the first two."""
    for position in range(first, end):
        table = tables[stores[position]]
        for index, row in enumerate(EVIDENCE_ROWS):
            for column in range(rows.shape[2]):
                rows[index, position, column] = table[row, column]
        for column in range(rows.shape[2]):
            rows[0, position, column] += table[layout.NEW_REDEEMED, column]
            rows[1, position, column] += table[layout.NEW_EXPOSURE, column]


def measure_store_drift(vectors: FloatArray) -> float:
    """Pool the stores' own drift measurements, which exclude the change that `shift_evidence` has removed."""
    variation, weight = vectors[:, layout.BLOCK_VARIATION_PER_S].sum(), vectors[:, layout.BLOCK_WEIGHT].sum()
    return max(float(variation + DEFAULT_STORE_DRIFT_VARIANCE_PER_DAY / DAY_S) / float(weight + 1), 0.0)
