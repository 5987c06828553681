"""The refresh: from a store's evidence and the view to the arguments of its index. docs/learning.md states the model.

Invariant: which operations a refresh executes, and on how many values, depends on no outcome.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.store import censoring, cohorts, point_masses
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.dynamics import Dynamics, estimate_excess_drift
from fedbandit.learning.store.history import History, filter_cohorts
from fedbandit.learning.store.likelihood import TINY, clip_values, compute_odds, dot_offers, pool_cohorts, sum_offers
from fedbandit.learning.store.parameters import StoreParameters
from fedbandit.learning.store.priors import Offers, StorePriors, compute_unknown_shares
from fedbandit.learning.store.state import LAST, Table, get_cohort_rows, to_column
from fedbandit.learning.store.trust import ViewPrior, fit_usual_rates
from fedbandit.protocol.clock import DAY_S, HOUR_S

PENDING_LIFETIME_S = HOUR_S
"""The time constant with which a stale view's pending variance returns."""
_MIN_VARIANCE = 1e-5
_MIN_EXPOSURE_PER_REDEMPTION = 0.1  # A redemption's decision may have been counted in another cohort.
_MAX_DRIFT_OPEN_SHARE = 0.03
_PRESENT_LEVEL_EXPONENT = 8
_OUTLIER_SQUARE = 10.0
_MEASURED_PENDING_SHARE = 0.05
_MAX_PAUSED_COUNT = 60.0  # Keeps odds within the range of 32-bit floats.
_MIN_DELAY_MEMORY_S = 12 * HOUR_S
_OPEN_MEAN_DELAY_COUNT = 4.0  # Reports may also arrive after a window that is too short.


class Refresh(NamedTuple):
    """
    Attributes:
        index_table: With the rows of `compute_index`.
        rates: The posterior means, without the cycles.
        merge, report_retention: What to do to the evidence of offers that were not refreshed.
        reported_shares: The share of an offer's exposure whose redemptions have been reported.
        elapsed_s: Since the previous refresh.
        values: Those of `Offers`.
        unmatched_shares: Those of `point_masses.Posterior`.
    """

    index_table: Table
    rates: Table
    merge: cohorts.Merge
    report_retention: Table
    reported_shares: Table
    elapsed_s: FloatArray
    values: Table
    unmatched_shares: Table


def refresh_posterior(
    evidence: Table,
    schedule: FloatArray,
    priors: StorePriors,
    slots: IntArray,
    offers: Offers,
    now_s: FloatArray,
    parameters: StoreParameters,
    top_lifts: point_masses.TopLifts = point_masses.NO_LIFTS,
) -> Refresh:
    """Bring `evidence` and `schedule` to `now_s`. Each store has the prior in its entry of `slots`."""
    refresher = _Refresher(evidence, schedule, priors, slots, offers, now_s, parameters)
    redeemed, expected = refresher.weigh_cohorts()
    history = filter_cohorts(redeemed, expected, refresher.describe_dynamics(redeemed, expected), parameters)
    posterior = refresher.infer_rates(redeemed, expected, history, top_lifts)
    index_table, rates = refresher.create_index_table(posterior)
    shares, merge = refresher.compute_reported_shares(history), refresher.merge_cohorts(history)
    retention, elapsed_s = refresher.report_retention, refresher.elapsed_s
    return Refresh(index_table, rates, merge, retention, shares, elapsed_s, offers.values, posterior.unmatched_shares)


class _Refresher:
    """The steps of one refresh, in their order, and what they share."""

    def __init__(
        self,
        evidence: Table,
        schedule: FloatArray,
        priors: StorePriors,
        slots: IntArray,
        offers: Offers,
        now_s: FloatArray,
        parameters: StoreParameters,
    ) -> None:
        self._evidence, self._schedule, self._priors, self._slots = evidence, schedule, priors, slots
        self._offers, self._now_s, self._parameters = offers, now_s, parameters
        self.elapsed_s = cohorts.end_cohort(schedule, now_s)
        self._checkouts_per_s = cohorts.get_checkouts_per_s(schedule)
        self._times_s = np.vstack([schedule[get_cohort_rows(layout.TIME_S)], now_s])
        self._interval_s = to_column(np.maximum(np.diff(self._times_s, axis=0, prepend=self._times_s[:1]), 0.0))
        self._path, self._prior_rate = priors.get_path_factors(slots, self._times_s), priors.rate[slots]
        self._path[-1] = 1.0
        evidence[layout.EXPOSURE + LAST] *= priors.compute_cycle_factors(slots, self._times_s[LAST])
        self._mean_delay_s = censoring.compute_mean_delay_s(evidence[layout.REPORT_COUNT :])
        self._memory_s = _MIN_DELAY_MEMORY_S + parameters.delay_memory_factor * self._mean_delay_s
        self.report_retention = compute_odds(to_column(-self.elapsed_s / self._memory_s))
        evidence[layout.REPORT_COUNT :] = (evidence[layout.REPORT_COUNT :] + TINY) * self.report_retention
        open_s = np.maximum(offers.window_s.max(), _OPEN_MEAN_DELAY_COUNT * self._mean_delay_s)
        self._open_shares = to_column(np.maximum(1.0 - (now_s - self._times_s) / open_s, 0.0))

    def weigh_cohorts(self) -> tuple[Table, Table]:
        """Return each cohort's redemptions and those that the view expects by now, scaled to Poisson variance."""
        evidence, priors, slots, parameters = self._evidence, self._priors, self._slots, self._parameters
        redeemed = evidence[get_cohort_rows(layout.REDEEMED)]
        self._exposure = np.maximum(evidence[get_cohort_rows(layout.EXPOSURE)], _MIN_EXPOSURE_PER_REDEMPTION * redeemed)
        expected = self._exposure * self._path[:-1] * self._prior_rate
        self._ages = cohorts.compute_ages(self._schedule, self._now_s)
        prior = censoring.DelayPrior(priors.delay_density[slots], priors.delay_size[slots], self._offers.classes)
        self._delays = censoring.fit_delays(evidence, expected, self._ages, prior, self._memory_s, parameters)
        expected *= self._delays.shares
        pooled = pool_cohorts(redeemed, expected)
        batch_size = censoring.record_arrivals(self._schedule, self.elapsed_s, self.report_retention[:, 0])
        weights = censoring.compute_weights(redeemed, expected * pooled, batch_size, self._delays, parameters)
        self._counted_shares = self._delays.shares * weights
        rate = (redeemed.sum(axis=0) + self._prior_rate) / (expected.sum(axis=0) / self._prior_rate + 1.0)
        weights /= np.maximum(1.0 - rate, constants.STORE.min_dispersion)
        return redeemed * weights, expected * weights

    def describe_dynamics(self, redeemed: Table, expected: Table) -> Dynamics:
        priors, slots, parameters, interval_s = self._priors, self._slots, self._parameters, self._interval_s
        # An error of the reported shares is no drift.
        drift_per_s, shares = priors.drift_per_s[slots], self._delays.shares
        shares = np.maximum(1.0 - (1.0 - shares) / _MAX_DRIFT_OPEN_SHARE, 0.0)
        excess_per_s = estimate_excess_drift(redeemed * shares, expected * shares, interval_s, drift_per_s, parameters)
        self._drift_per_s = drift_per_s + excess_per_s
        view_age_s = np.maximum(self._now_s[:, None] - priors.time_s[slots], 0.0).astype(np.float32)
        pending_variance = priors.pending_variance[slots] * compute_odds(view_age_s * (-1 / PENDING_LIFETIME_S))
        variance = np.maximum(priors.variance[slots] - pending_variance, _MIN_VARIANCE) + self._drift_per_s * view_age_s
        self._unknown_shares, _ = compute_unknown_shares(np.log(self._prior_rate), priors.mean_variance[slots])
        # Little evidence rules out a rate far above the others', so a chain that measures at all will show one.
        pending_shares = pending_variance / (priors.mean_variance[slots] + TINY)
        self._unknown_shares *= self._unknown_shares * compute_odds(pending_shares / -_MEASURED_PENDING_SHARE)
        loadings = priors.loadings[slots, : priors.factor_count[slots].max()]
        self._view = ViewPrior(self._prior_rate, variance, loadings, priors.outlier_probability[slots])

        # Where the path moves, some stores move further and others not at all.
        log_path = np.log(self._path)
        step = np.diff(log_path, axis=0, prepend=log_path[:1])
        level_step = step.mean(axis=2, keepdims=True)
        step_share, reported = constants.STORE.path_step_share, sum_offers(self._exposure * self._delays.shares)
        interval_counts = np.maximum(
            self._ages.half_span_s[..., None] * (2 / HOUR_S / cohorts.MAX_REFRESH_HOUR_COUNT), 1.0
        )
        outlier_variance = _OUTLIER_SQUARE * self._view.outlier_probability  # It keeps an outlier out of the level.
        return Dynamics(
            interval_s=interval_s,
            variance=self._drift_per_s * interval_s + step_share * (step - level_step) ** 2,
            level_variance=priors.level_drift_per_s[slots] * interval_s + step_share * level_step**2,
            open_shares=self._open_shares,
            discounts=np.maximum(reported - dot_offers(self._exposure, self._counted_shares), 0.0) / (reported + TINY),
            straddle_shares=np.minimum(
                (sum_offers(self._exposure) / interval_counts + 1.0) / (self._exposure + 1.0), 1.0
            ),
            usual_variance=np.maximum(variance, parameters.filter_variance) + outlier_variance,
            store_variance=loadings[:, 0, :1] ** 2,
            zero_probability=priors.zero_probability[slots] * compute_odds(-redeemed.sum(axis=0)),
            first_cohort=cohorts.count_unused_cohorts(self._schedule),
        )

    def infer_rates(
        self, redeemed: Table, expected: Table, history: History, top_lifts: point_masses.TopLifts
    ) -> point_masses.Posterior:
        values, lifts = self._offers.values, top_lifts.lifts
        unmatched_shares = top_lifts.unmatched_shares * self._unknown_shares
        usual = fit_usual_rates(history, self._view, values, self._parameters)
        # A cohort's level is the present one as far as its reports have arrived, because a batch looks like a rise.
        shares = dot_offers(self._exposure, self._counted_shares) / (sum_offers(self._exposure) + TINY)
        retained = np.cumprod(1.0 - shares[:0:-1] ** _PRESENT_LEVEL_EXPONENT, axis=0)[::-1]
        levels = history.levels / history.held_shares
        unit = self._prior_rate * (
            (np.diff(retained, axis=0, prepend=0.0, append=1.0) * levels).sum(axis=0).astype(np.float32)
        )
        rate = np.where(history.episode_odds > 1.0, history.episode_rate, usual.rate) * unit
        rate = clip_values(rate, layout.MIN_RATE, layout.MAX_RATE)
        best_rate = (rate * values * lifts).max(axis=1, keepdims=True) / (values * lifts)
        rise_rate = np.maximum(np.minimum(constants.STORE.rise_ratio * best_rate, np.maximum(1.0 / lifts, 1.0)), rate)
        return point_masses.Posterior(
            redeemed, expected, history, usual, unit, rate / unit, best_rate / unit, rise_rate / unit, unmatched_shares
        )

    def create_index_table(self, posterior: point_masses.Posterior) -> tuple[Table, Table]:
        parameters, history, delays = self._parameters, posterior.history, self._delays
        rate, rise_rate = posterior.ratio * posterior.unit, posterior.rise_ratio * posterior.unit
        is_episode, cycle_factor = (
            history.episode_odds > 1.0,
            self._priors.compute_cycle_factors(self._slots, self._now_s),
        )
        size = np.where(is_episode, history.episode_size, posterior.usual.size)
        remaining_s = self._offers.end_s - self._now_s[:, None] - delays.mean_s
        remaining_s = clip_values(remaining_s, 0.0, constants.STORE.max_horizon_s).astype(np.float32)
        horizon = to_column(self._checkouts_per_s) * remaining_s
        pending = (self._exposure * (1.0 - self._counted_shares * history.held_shares)).sum(axis=0)

        table = np.zeros((layout.INDEX_ROW_COUNT, *rate.shape), np.float32)
        table[layout.SUCCESSES] = successes = np.maximum(1.0 - rate, constants.STORE.min_dispersion) * size
        table[layout.TRIALS] = successes / np.minimum(rate * cycle_factor, layout.MAX_RATE)
        table[layout.PENDING] = pending
        # What is learned is of use until the offer ends, or until drift has added about as much variance again.
        decay = remaining_s * self._drift_per_s * size / parameters.drift_horizon_scale
        table[layout.HORIZON] = horizon / (1.0 + decay)
        table[layout.MATURITY] = delays.new_share * history.held_shares[LAST]
        rise_odds = self._compute_rise_odds(posterior, remaining_s)
        table[layout.RISE_ODDS] = rise_odds * parameters.test_scale * horizon * rise_rate
        table[layout.RISE_RATE] = rise_rate * cycle_factor
        table[layout.RISE_LOG_RATIO] = np.log(rise_rate / rate)
        hourly_odds = parameters.episode_hazard_per_day * HOUR_S / DAY_S
        fall_odds = np.where(is_episode, 0.0, history.episode_odds) + hourly_odds
        checkout_count = to_column(self._schedule[get_cohort_rows(layout.COHORT_CHECKOUT_COUNT)].sum(axis=0))
        zero_odds = point_masses.compute_zero_odds(posterior, self._prior_rate, checkout_count)
        redemptions_per_s = to_column(self._checkouts_per_s) * rate * cycle_factor * delays.new_share
        # A fall can begin between any two redemptions.
        table[layout.MAX_FALL_DEFICIT] = np.log(fall_odds / hourly_odds * (1.0 + redemptions_per_s * HOUR_S))
        # Reports that arrive in batches pause for twice their mean delay, which is no evidence of a fall.
        fall_odds *= np.exp(-np.minimum(2.0 * redemptions_per_s * delays.new_mean_s, _MAX_PAUSED_COUNT))
        table[layout.FALL_ODDS] = fall_odds / (1.0 + parameters.test_scale * horizon * rate) + zero_odds
        return table, rate

    def _compute_rise_odds(self, posterior: point_masses.Posterior, remaining_s: Table) -> Table:
        """An offer may be the best from the start, since a cohort, after an episode, or after the leader's fall."""
        priors, slots, parameters, history = self._priors, self._slots, self._parameters, posterior.history
        redemptions_per_s = to_column(self._checkouts_per_s) * posterior.rise_ratio * posterior.unit

        def count_tests(hazard_per_s: Table) -> Table:
            """A test of what can happen at any time gains only the time until the next test."""
            test_counts: Table = 1.0 + np.sqrt(hazard_per_s * redemptions_per_s) * remaining_s
            return test_counts

        hazard_per_s, is_stale = priors.rise_hazard_per_s[slots], self._times_s[..., None] >= priors.stale_s[slots]
        prior_odds = hazard_per_s * self._interval_s / count_tests(hazard_per_s)
        prior_odds[1:] += (is_stale[1:] & ~is_stale[:-1]) * (parameters.outage_rise_s / (remaining_s + DAY_S))
        prior_odds[0] = point_masses.compute_outlier_odds(
            posterior, self._view, priors.tail_share[slots], np.isfinite(priors.stale_s[slots]), parameters
        )
        prior_odds[0] += point_masses.compute_unmatched_odds(posterior, parameters)
        prior_odds[1:] += point_masses.compute_recovery_odds(posterior, self._view) * parameters.return_scale
        odds = point_masses.compute_rise_odds(posterior, prior_odds)
        best_probability = point_masses.compute_best_probability(
            posterior.usual.rate, posterior.usual.size, posterior.best_ratio
        )
        best_probability *= history.episode_odds > 1.0
        test_counts = count_tests(history.return_hazard_per_s * best_probability)
        odds += parameters.return_scale * best_probability / (np.maximum(history.episode_odds, 1.0) * test_counts)
        # Pending decisions count against a rise, so that a test waits for its outcomes. A long tail does not.
        pending = (self._exposure * (1.0 - self._counted_shares * history.held_shares) ** 2).sum(axis=0)
        odds *= compute_odds(pending * (posterior.ratio - posterior.rise_ratio) * posterior.unit)
        awaited = (self._exposure * (1.0 - self._counted_shares) * (1.0 - history.held_shares)).sum(axis=0)
        return odds + point_masses.compute_rival_odds(posterior, awaited, parameters) * (1.0 - self._delays.new_share)

    def compute_reported_shares(self, history: History) -> Table:
        reported = (self._exposure * self._delays.shares * history.held_shares).sum(axis=0)
        shares: Table = reported / (self._exposure.sum(axis=0) + TINY)
        return shares

    def merge_cohorts(self, history: History) -> cohorts.Merge:
        """A merged cohort has one level and one rate for each offer, so a change between two keeps them apart."""
        served_shares = self._exposure / (sum_offers(self._exposure) + TINY)
        changes = np.abs(np.diff(history.episode_probabilities, axis=0)) * (served_shares[1:] + served_shares[:-1])
        changes = np.minimum(np.abs(np.log(history.jumps[1:])) + sum_offers(changes), 1.0)[..., 0]
        min_age_s, penalties = (
            0.5 * self._mean_delay_s + self._ages.new_s,
            1.0 + self._parameters.change_penalty * changes,
        )
        merge, times_s = cohorts.merge_times(self._schedule, self._now_s, min_age_s, penalties)
        # A jump into an open cohort may be undone by late reports, so it must leave no trace.
        newer = merge.cohorts + 1, np.arange(len(self._slots))
        jump = np.where(self._open_shares[newer] > 0.0, 1.0, history.jumps[newer])
        # The pair gets the level of its larger member. A level between the two would be one more jump to explain.
        counts = sum_offers(self._evidence[layout.REDEEMED + merge.cohorts + np.arange(2)[:, None], newer[1]])
        factors = np.array([np.ones_like(jump), jump]) / np.where(counts[1] > counts[0], jump, 1.0)
        path = self._priors.get_path_factors(self._slots, times_s)
        cohorts.merge_evidence(self._evidence, merge._replace(factors=factors * path[:2] / path[2]))
        return merge._replace(factors=factors)
