"""The product's model, fitted to all decisions by expectation maximization.

Stores serve what is good for them, so no plain average of their outcomes is a segment's mean. Given each store's
posterior, however, the choice of offers is ignorable. The walks are fitted to the redemptions that these posteriors
expect, which compares each store with itself. That leaves a walk's constant almost free, and says nothing of its
error, so the present means are fitted separately, to the stores' marginal likelihoods.
"""

import itertools
from dataclasses import replace

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray, sum_by_index
from fedbandit.learning.estimation import cycles
from fedbandit.learning.estimation.fit import Fit, start_fit
from fedbandit.learning.estimation.paths import (
    Counts,
    OfferPrior,
    Paths,
    choose_epoch_starts_s,
    fit_level,
    fit_paths,
    move_to_epochs,
)
from fedbandit.learning.estimation.rows import Offers
from fedbandit.learning.estimation.smoother import linearize_counts
from fedbandit.learning.estimation.structure import Cells, Structure, fit_structure
from fedbandit.learning.store.state import MAX_RATE
from fedbandit.learning.view.prior import MAX_EPOCH_COUNT
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.learners.centralized import posteriors
from fedbandit.simulation.learners.centralized.records import Records
from fedbandit.simulation.learners.centralized.spread import fit_spread

MIN_REDEMPTION_COUNT = 1.0
MIN_REFIT_REDEMPTION_COUNT = 10.0
"""By offer. With fewer, the Gaussian approximations take single redemptions for evidence of large variances."""
MAX_ITERATION_COUNT = 4
CONVERGED_CHANGE = 0.1
"""An update ends when an iteration changes no offer's log rate by more."""
REFIT_GROWTH = 0.1
"""The new decisions that make a refit of the structure and the cycles due, as a share of the earlier ones."""
REFIT_INTERVAL_S = 12 * HOUR_S
MIN_CELL_REDEMPTIONS = 0.02
"""A store's offer with fewer expected redemptions is left out of the structure's fit, to save time."""
OFFSET_STEP = 0.5
OFFSET_STORE_COUNT = 20.0
"""A segment of this size gets half of its stores' mean factors."""
WALK_NOISE = 1e-5
"""What the model misses in one offer's epoch."""
LEVEL_OFFER_VARIANCE = 0.01
"""Bounds one offer's weight in the change that is common to all."""
MIN_STORE_VARIANCE = 0.01
"""In the stores' posteriors. With less, the factors absorb what the model misses, and the iteration diverges."""
STORES_PER_BLOCK = 1000


class RawFit:
    """The fit for one set of active offers.

    Attributes:
        walks: Its paths give the changes over time. It also holds the structure and the cycles.
        means: Its paths have one epoch, and give the present rates of the stores without a zero.
        retention: By offer, the share of a random decision's information that concerns the mean.
        typical_share: By offer, the share of the latest decisions that the walks use.
    """

    def __init__(self, records: Records, offers: Offers, now_s: float, previous: "RawFit | None") -> None:
        self._records, self.store_counts = records, np.bincount(records.segments)
        self._spans = list(itertools.starmap(slice, itertools.pairwise([0, *self.store_counts.cumsum()])))
        self.walks: Fit = start_fit(offers, len(self._spans), now_s, previous.walks if previous else None)
        self.means: Fit = start_fit(offers, len(self._spans), now_s, previous.means if previous else None)
        self.retention, self.typical_share = np.ones((2, len(offers.numbers)))
        self._tables = posteriors.allocate_tables(len(records.segments), len(offers.numbers))
        self._refit_time_s, self._refit_decisions = now_s, np.zeros(len(offers.numbers))

    def combine_paths(self) -> Fit:
        """Return the walks, moved to end at the means. Like the product's, they include the stores with a zero."""
        walks, means = self.walks.paths, self.means.paths
        end = means.offer + np.log1p(-self.walks.structure.zero_probability) - walks.level[-1]
        paths = replace(
            walks,
            offer=walks.offer - walks.offer[-1] + end,
            segment=walks.segment - walks.segment[-1] + means.segment,
            offer_variance=np.maximum(walks.offer_variance, means.offer_variance),
            segment_variance=np.maximum(walks.segment_variance, means.segment_variance),
        )
        return replace(self.walks, paths=paths)

    def shift_level(self, log_ratio: float) -> None:
        """Move all rates, for a new estimate of the share of redemptions that has been reported."""
        if len(self.walks.paths.epoch_start_s) > 1:  # The rates are fitted, and no longer the prior.
            self.walks, self.means = (
                replace(fit, paths=replace(fit.paths, offer=fit.paths.offer + log_ratio))
                for fit in (self.walks, self.means)
            )

    def update_fit(self, reported_shares: FloatArray, now_s: float) -> None:
        """`reported_shares` is, by step, the share of its redemptions that is reported by `now_s`."""
        records, timeline, offer_count = self._records, self._records.timeline, len(self.retention)
        redemptions_per_offer = timeline.redeemed.sum() / offer_count
        if redemptions_per_offer < MIN_REDEMPTION_COUNT:
            return
        epoch_start_s = choose_epoch_starts_s(timeline.span_s[0, 0], now_s)
        epoch_start_s = _keep_jump_times_s(epoch_start_s, self.walks.paths)
        self.walks = replace(self.walks, paths=move_to_epochs(self.walks.paths, epoch_start_s, now_s))
        epochs = records.merge_buckets(epoch_start_s)
        log_cycle = self.walks.cycles.get_log_factors(
            *np.broadcast_arrays(timeline.time_s[:, None], np.arange(offer_count))
        )
        visibility = np.exp(log_cycle) * reported_shares[:, None]
        decisions = records.sum_by_bucket(timeline.decisions * visibility)
        correction = decisions / (records.sum_by_bucket(timeline.exposure) + 1e-9)
        decisions = decisions.sum(axis=0) + 1
        growth = np.log(decisions / (self._refit_decisions + 1)).mean()
        is_refit_due = growth > REFIT_GROWTH or now_s - self._refit_time_s >= REFIT_INTERVAL_S
        is_refit_due &= redemptions_per_offer >= MIN_REFIT_REDEMPTION_COUNT

        for _ in range(MAX_ITERATION_COUNT):
            means = self.means.paths
            expected = self._run_iteration(epochs, correction[:, None], now_s, is_refit_due)
            if np.abs(self.means.paths.offer - means.offer).max() < CONVERGED_CHANGE:
                break
        records.weigh_steps(self._tables[:, posteriors.RATE], np.exp(means.offer[0]), visibility, expected)
        if is_refit_due:
            self._refit_time_s, self._refit_decisions = now_s, decisions
            self._refit_structure(
                np.minimum(np.exp(means.log_rate[0]), MAX_RATE), float(np.clip(growth / REFIT_GROWTH, 0, 1))
            )
            self._refit_cycles(visibility, log_cycle, now_s)

    def _run_iteration(self, epochs: IndexArray, correction: FloatArray, now_s: float, is_refit: bool) -> FloatArray:
        """Return, by bucket and offer, the redemptions that the stores' present rates would give."""
        walks, means, prior = self.walks.paths, self.means.paths, self.walks.offers.prior
        old_shape = np.exp(walks.log_rate - walks.log_rate[-1])
        mean_rate = np.minimum(np.exp(means.log_rate[0]), MAX_RATE)
        factors = correction * old_shape[epochs]
        expected = correction * self._infer_stores(factors, mean_rate)
        outlier_redeemed, outlier_expected, outlier_exposure = self._sum_outliers(mean_rate)
        self.typical_share = 1 - outlier_exposure / (self._records.buckets[-1].exposure.sum(axis=0) + 1e-9)
        counts = Counts(*np.zeros((2, *old_shape.shape)))
        counts.observed[epochs] = [bucket.redeemed for bucket in self._records.buckets] - outlier_redeemed
        counts.exposure[epochs] = np.maximum(expected - correction * outlier_expected, 0.0) / mean_rate
        walks = _fit_walks(walks, counts, prior, now_s, is_refit)

        sums = np.array([self._tables[span].sum(axis=0) for span in self._spans])[:, :, : len(self.retention)]
        information, score = sums[:, posteriors.INFORMATION], sums[:, posteriors.SCORE]
        # The stores' totals lie in the past, so a change of the walks' shape changes what they say about the present.
        old_total, new_total = (
            ((counts.exposure + 1e-9) * shape).sum(axis=0)
            for shape in (old_shape, np.exp(walks.log_rate - walks.log_rate[-1]))
        )
        shift = np.log(old_total / new_total) + self._compute_factor_offset(sums[:, posteriors.RATE] / mean_rate, score)
        common_shift = np.average(shift, axis=0, weights=information + 1e-9)
        means = replace(means, offer=means.offer + common_shift, segment=means.segment + shift - common_shift)
        totals = Counts((information + score)[None], (information / mean_rate * np.exp(-shift))[None])
        self.means = replace(self.means, paths=fit_paths(means, totals, prior, now_s, is_refit))
        self.walks = replace(self.walks, paths=walks)
        return np.asarray(expected.sum(axis=1))

    def _sum_outliers(self, mean_rate: FloatArray) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Sum the cells in which a store's rate is far above its segment's, which the walks must leave out.

        The stores that notice a chain-wide rise first look like that. Their posteriors absorb the rise, so their many
        decisions would seem to prove that nothing has changed.

        Returns:
            The redemptions and the exposure times the posterior rates, by bucket, segment and offer, and the last
            bucket's exposure by offer.
        """
        records, structure = self._records, self._widen_structure()
        rates = self._tables[:, posteriors.RATE, : mean_rate.shape[1]]
        limit = mean_rate * np.exp(constants.RESIDUAL_LIMIT * np.sqrt(structure.spread + structure.level_variance))
        cells = stores, offers = np.nonzero(rates > limit[records.segments])
        indices = records.segments[stores] * mean_rate.shape[1] + offers
        counts = [each.store_redeemed[cells].astype(float) for each in records.buckets]
        redeemed = [sum_by_index(indices, each, *mean_rate.shape) for each in counts]
        exposures = [each.exposure[cells].astype(float) for each in records.buckets]
        expected = [sum_by_index(indices, each * rates[cells], *mean_rate.shape) for each in exposures]
        return np.array(redeemed), np.array(expected), sum_by_index(offers, exposures[-1], mean_rate.shape[1])

    def _widen_structure(self) -> Structure:
        structure = self.walks.structure
        return replace(structure, store_variance=np.maximum(structure.store_variance, MIN_STORE_VARIANCE))

    def _infer_stores(self, factors: FloatArray, mean_rate: FloatArray) -> FloatArray:
        """Return the exposure times the stores' posterior rates. It and `factors` are by bucket, segment and offer."""
        records, offer_count = self._records, mean_rate.shape[1]
        structure = self._widen_structure()
        expected, factors = np.zeros_like(factors), factors.astype(np.float32)
        self._tables[:, posteriors.REDEEMED, :offer_count] = records.redeemed
        for segment, span in enumerate(self._spans):
            for start in range(span.start, span.stop, STORES_PER_BLOCK):
                block = slice(start, min(start + STORES_PER_BLOCK, span.stop))
                tables, exposures = self._tables[block], np.array([each.exposure[block] for each in records.buckets])
                tables[:, posteriors.EXPOSURE, :offer_count] = np.einsum("bsk,bk->sk", exposures, factors[:, segment])
                posteriors.infer_store_rates(tables, mean_rate[segment], structure)
                rates = tables[:, posteriors.RATE, :offer_count].astype(np.float32)
                expected[:, segment] += np.einsum("bsk,sk->bk", exposures, rates)
        return expected

    def _compute_factor_offset(self, ratio_sums: FloatArray, score: FloatArray) -> FloatArray:
        """Return, by segment and offer, a step towards the effect of the stores' mean factors, which should be 0.

        Moving it into the means is parameter expansion (Liu, Rubin and Wu, 1998). Without it they drift away.
        """
        structure, store_counts = self._widen_structure(), self.store_counts[:, None]
        log_ratio = np.log(ratio_sums / store_counts / (1 - structure.zero_probability))
        log_ratio -= structure.store_variance * score / store_counts
        directions = np.vstack([np.ones(score.shape[1]), structure.loadings])
        offset = OFFSET_STEP * np.clip(log_ratio, -0.5, 0.5) @ np.linalg.pinv(directions) @ directions
        common = np.average(offset, axis=0, weights=self.store_counts)
        return np.asarray(common + (offset - common) * store_counts / (store_counts + OFFSET_STORE_COUNT))

    def _refit_structure(self, mean_rate: FloatArray, step_size: float) -> None:
        previous, segments = self.walks.structure, self._records.segments
        tables = self._tables[:, :, : mean_rate.shape[1]]
        expected = tables[:, posteriors.EXPOSURE] * mean_rate[segments]
        self.retention = (1 / (1 + previous.store_variance * expected) ** 2).mean(axis=0)
        cells = stores, offers = np.nonzero(expected > MIN_CELL_REDEMPTIONS)
        if not len(stores):
            return
        revenue = mean_rate * self.walks.offers.values
        data = Cells(
            stores=stores,
            offers=offers,
            observed=self._records.redeemed[cells],
            expected=expected[cells],
            noise_variance=np.zeros(len(stores)),
            dispersion=np.maximum(1 - mean_rate, constants.STORE.min_dispersion)[segments[stores], offers],
            weight=np.ones(len(stores)),
            best_ratio=(revenue.max(axis=1, keepdims=True) / revenue)[segments[stores], offers],
        )
        spread = fit_spread(self._widen_structure(), tables, mean_rate[segments], step_size)
        structure = replace(
            fit_structure(previous, data, may_be_faulty=False),
            level_variance=spread.level_variance,
            loadings=spread.loadings,
            store_variance=spread.store_variance,
        )
        self.walks = replace(self.walks, structure=structure)

    def _refit_cycles(self, visibility: FloatArray, log_cycle: FloatArray, now_s: float) -> None:
        timeline, paths, offer_count = self._records.timeline, self.walks.paths, log_cycle.shape[1]
        first_day = int(max(timeline.span_s[0, 0] // DAY_S, now_s // DAY_S - cycles.DAY_COUNT + 1))
        shape = (int(now_s // DAY_S) - first_day + 1, 24, offer_count)
        hours = (timeline.time_s // HOUR_S).astype(np.intp) - 24 * first_day
        cells = (hours[hours >= 0, None] * offer_count + np.arange(offer_count)).ravel()
        is_isolated = paths.steps.jump_probability * (paths.steps.jump_probability.mean(axis=1, keepdims=True) < 0.1)
        jumps = np.vstack([np.zeros(offer_count), (np.diff(paths.offer, axis=0) * is_isolated).cumsum(axis=0)])
        epochs = paths.find_epochs(timeline.time_s)
        log_rate = (paths.level[:, None] + paths.offer)[epochs]
        expected = timeline.effective_decisions * visibility * np.exp(log_rate)
        point = log_rate + log_cycle - (paths.offer[-1] + jumps - jumps[-1])[epochs]
        # The epochs do not resolve the time of a jump, so those around it say nothing about cycles.
        is_near_jump = np.pad(np.minimum(is_isolated, 1), ((1, 1), (0, 0)))
        weight = ((1 - is_near_jump[:-1]) * (1 - is_near_jump[1:]))[epochs] ** 2
        observed, weighted_point, expected = (
            sum_by_index(cells, (weight * each)[hours >= 0].ravel(), *shape)
            for each in (timeline.redeemed, expected * point, expected)
        )
        point = weighted_point / (expected + 1e-12)
        precision, score = linearize_counts(observed, expected * np.exp(-point), point)
        step_variance = np.full(
            (shape[0] - 1, offer_count), paths.dynamics.drift_per_day + constants.CELL_VARIANCE / 10
        )
        self.walks = replace(self.walks, cycles=cycles.fit_cycles(precision, score, first_day, step_variance))


def _keep_jump_times_s(epoch_start_s: FloatArray, paths: Paths) -> FloatArray:
    """Stores leave a fallen offer at different times, so an epoch that spans its jump would look like a spread."""
    jump_times_s = np.setdiff1d(paths.epoch_start_s[1:][paths.steps.jump_probability.max(axis=1) > 0.9], epoch_start_s)
    return np.union1d(epoch_start_s, jump_times_s[::-1][: MAX_EPOCH_COUNT - len(epoch_start_s)])


def _fit_walks(paths: Paths, counts: Counts, prior: OfferPrior, now_s: float, is_refit: bool) -> Paths:
    rate = np.exp(paths.log_rate)
    weight = 1 / np.maximum(1 - rate, constants.STORE.min_dispersion)
    observed, expected = (each.sum(axis=1) for each in (weight * counts.observed, weight * counts.exposure * rate))
    weight = weight / (1 + WALK_NOISE * expected)[:, None]
    level_weight = 1 / (1 + LEVEL_OFFER_VARIANCE * expected)
    limit = constants.RESIDUAL_LIMIT * np.sqrt((expected + 1) / level_weight)
    observed = np.clip(observed, expected - limit, expected + limit)
    totals = (level_weight * observed).sum(axis=1), (level_weight * expected).sum(axis=1) * np.exp(-paths.level)
    paths = fit_level(paths, Counts(*totals), now_s, is_refit)
    return fit_paths(paths, Counts(*(weight * each for each in counts)), prior, now_s, is_refit)
