"""The product's model, fitted to all decisions by expectation maximization. Each update makes one iteration.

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
    Paths,
    choose_epoch_starts_s,
    fit_level,
    fit_paths,
    move_to_epochs,
)
from fedbandit.learning.estimation.rows import Offers
from fedbandit.learning.estimation.smoother import linearize_counts
from fedbandit.learning.estimation.structure import Cells, fit_structure, shrink_variances
from fedbandit.learning.store.state import MAX_RATE
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.learners.centralized import posteriors
from fedbandit.simulation.learners.centralized.records import Records

REFIT_GROWTH = 0.1
"""The new evidence that makes a refit of the structure and the cycles due, as a share of the earlier evidence."""
REFIT_INTERVAL_S = 12 * HOUR_S
MIN_CELL_REDEMPTIONS = 0.02
OFFSET_STORE_COUNT = 20.0
OFFSET_STEP = 0.5
OWN_VARIANCE = 1
CYCLE_DAYS = 0
RESCALE = 1
WALK_NOISE = 1e-5
LEVEL_OFFER_VARIANCE = 0.01
"""Bounds one offer's weight in the change that is common to all."""


class RawFit:
    """Attributes:
    walks: Its paths give the changes over time. It also holds the structure and the cycles.
    means: Its paths have one epoch, and give the present rates of the stores without a zero.
    retention: By offer, the share of a random decision's information that says something about the mean.
    """

    def __init__(self, records: Records, offers: Offers, now_s: float, previous: "RawFit | None") -> None:
        bounds = np.append(0, np.bincount(records.segments).cumsum()).tolist()
        self._records, self._spans = records, list(itertools.starmap(slice, itertools.pairwise(bounds)))
        self.walks: Fit = start_fit(offers, len(self._spans), now_s, previous.walks if previous else None)
        self.means: Fit = start_fit(offers, len(self._spans), now_s, previous.means if previous else None)
        self.retention = np.ones(len(offers.numbers))
        self._tables = posteriors.allocate_tables(len(records.segments), len(offers.numbers))
        self._refit_time_s, self._refit_information = now_s, np.zeros(len(offers.numbers))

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

    def update_fit(self, reported_shares: FloatArray, now_s: float) -> None:
        """`reported_shares` is, by step, the share of its redemptions that is reported by `now_s`."""
        records, timeline, prior = self._records, self._records.timeline, self.walks.offers.prior
        offer_count = len(prior.log_rate)
        walks = move_to_epochs(self.walks.paths, choose_epoch_starts_s(timeline.span_s[0, 0], now_s), now_s)
        epochs = records.merge_buckets(walks.epoch_start_s)
        cycle = np.exp(
            self.walks.cycles.get_log_factors(*np.broadcast_arrays(timeline.time_s[:, None], np.arange(offer_count)))
        )
        first_steps = [bucket.first_step for bucket in records.buckets]
        reported = np.add.reduceat(timeline.decisions * cycle * reported_shares[:, None], first_steps)
        correction = (reported / (np.add.reduceat(timeline.exposure, first_steps) + 1e-9))[:, None]
        old_shape = np.exp(walks.log_rate - walks.log_rate[-1])
        mean_rate = np.minimum(np.exp(self.means.paths.log_rate[0]), MAX_RATE)

        counts = Counts(*np.zeros((2, *walks.segment.shape)))
        counts.observed[epochs] = [bucket.redeemed for bucket in records.buckets]
        counts.exposure[epochs] = correction * self._infer_stores(correction * old_shape[epochs], mean_rate) / mean_rate
        cells = self._tables[:, :, :offer_count]
        sums = np.array([self._tables[span].sum(axis=0) for span in self._spans])[:, :, :offer_count]
        information, score = sums[:, posteriors.INFORMATION], sums[:, posteriors.SCORE]
        offset = self._compute_factor_offset(sums[:, posteriors.RATE] / mean_rate, score)
        chain_rate = np.exp(self.means.paths.offer[0])
        records.weigh_new_steps(cells[:, posteriors.RATE], chain_rate)

        if RESCALE:
            scale = (
                (counts.exposure * mean_rate)[epochs].sum(axis=1)
                / chain_rate
                / (np.add.reduceat(timeline.effective_decisions * cycle * reported_shares[:, None], first_steps) + 1e-9)
            )
            timeline.effective_decisions *= np.repeat(scale, np.diff(first_steps, append=len(cycle)), axis=0)
        total = (reported * chain_rate).sum(axis=0) + 1
        growth = np.mean(np.log(total / (self._refit_information + 1)))
        is_refit_due = growth > REFIT_GROWTH or now_s - self._refit_time_s >= REFIT_INTERVAL_S
        if is_refit_due:
            self._refit_time_s, self._refit_information = now_s, total - 1
            self._refit_structure(mean_rate)

        walks = _fit_walks(walks, counts, self.walks, now_s, is_refit_due)
        # The stores' totals lie in the past, so a change of the walks' shape changes what they say about the present.
        exposure = counts.exposure + 1e-9
        change = (exposure * old_shape).sum(axis=0) / (exposure * np.exp(walks.log_rate - walks.log_rate[-1])).sum(
            axis=0
        )
        change *= np.exp(offset)
        common_change = np.average(np.log(change), axis=0, weights=information + 1e-9)
        means = self.means.paths
        means = replace(means, offer=means.offer + common_change)
        if len(self._spans) > 1:
            means = replace(means, segment=means.segment + np.log(change) - common_change)
        totals = Counts((information + score)[None], (information / mean_rate / change)[None])
        self.means = replace(self.means, paths=fit_paths(means, totals, prior, now_s, is_refit_due))
        self.walks = replace(self.walks, paths=walks)
        if is_refit_due and now_s - timeline.span_s[0, 0] > CYCLE_DAYS * DAY_S:
            self._refit_cycles(reported_shares, cycle, now_s)

    def _infer_stores(self, factors: FloatArray, mean_rate: FloatArray) -> FloatArray:
        """Return the exposure times the stores' posterior rates. It and `factors` are by bucket, segment and offer."""
        records, offer_count = self._records, mean_rate.shape[1]
        expected, factors = np.empty_like(factors), factors.astype(np.float32)
        self._tables[:, posteriors.REDEEMED, :offer_count] = records.redeemed
        for segment, whole_span in enumerate(self._spans):
            expected[:, segment] = 0
            for start in range(whole_span.start, whole_span.stop, 1000):
                span = slice(start, min(start + 1000, whole_span.stop))
                tables, exposures = self._tables[span], np.array([bucket.exposure[span] for bucket in records.buckets])
                tables[:, posteriors.EXPOSURE, :offer_count] = np.einsum("bsk,bk->sk", exposures, factors[:, segment])
                posteriors.infer_store_rates(tables, mean_rate[segment], self.walks.structure)
                rates = tables[:, posteriors.RATE, :offer_count].astype(np.float32)
                expected[:, segment] += np.einsum("bsk,sk->bk", exposures, rates)
        return expected

    def _compute_factor_offset(self, ratio_sums: FloatArray, score: FloatArray) -> FloatArray:
        """Return, by segment and offer, the effect of the mean of the stores' factors, which should be 0.

        Moving it into the means is parameter expansion (Liu, Rubin and Wu, 1998). Without it they hardly converge.
        """
        structure, store_counts = self.walks.structure, np.bincount(self._records.segments)[:, None]
        log_ratio = np.log(ratio_sums / store_counts / (1 - structure.zero_probability))
        log_ratio -= structure.store_variance * score / store_counts
        directions = np.vstack([np.ones(score.shape[1]), structure.loadings])
        offset = OFFSET_STEP * np.clip(log_ratio, -0.5, 0.5) @ np.linalg.pinv(directions) @ directions
        common = np.average(offset, axis=0, weights=store_counts[:, 0])
        return np.asarray(common + (offset - common) * store_counts / (store_counts + OFFSET_STORE_COUNT))

    def _refit_structure(self, mean_rate: FloatArray) -> None:
        structure, segments = self.walks.structure, self._records.segments
        expected = self._tables[:, posteriors.EXPOSURE, : mean_rate.shape[1]] * mean_rate[segments]
        self.retention = (1 / (1 + structure.store_variance * expected) ** 2).mean(axis=0)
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
        new = fit_structure(structure, data, np.zeros(mean_rate.shape[1]))
        if OWN_VARIANCE:
            score, information = (
                self._tables[:, row, : mean_rate.shape[1]] for row in (posteriors.SCORE, posteriors.INFORMATION)
            )
            weight = (information**2).sum(axis=0) + 1e-9
            estimate = (
                structure.spread
                + (score**2 - information - score * (1 - information * structure.store_variance)).sum(axis=0) / weight
                - (new.loadings**2).sum(axis=0)
            )
            new = replace(new, store_variance=shrink_variances(estimate, weight / 2))
        self.walks = replace(self.walks, structure=new)

    def _refit_cycles(self, reported_shares: FloatArray, cycle: FloatArray, now_s: float) -> None:
        timeline, paths, offer_count = self._records.timeline, self.walks.paths, cycle.shape[1]
        first_day = int(max(timeline.span_s[0, 0] // DAY_S, now_s // DAY_S - cycles.DAY_COUNT + 1))
        shape = (int(now_s // DAY_S) - first_day + 1, 24, offer_count)
        hours = (timeline.time_s // HOUR_S).astype(np.intp) - 24 * first_day
        cells: IndexArray = (hours[hours >= 0, None] * offer_count + np.arange(offer_count)).ravel()
        is_isolated = paths.steps.jump_probability * (paths.steps.jump_probability.mean(axis=1, keepdims=True) < 0.1)
        jumps = np.vstack([np.zeros(offer_count), (np.diff(paths.offer, axis=0) * is_isolated).cumsum(axis=0)])
        epochs = paths.find_epochs(timeline.time_s)
        log_rate = (paths.level[:, None] + paths.offer)[epochs] + np.log(cycle)
        expected = timeline.effective_decisions * reported_shares[:, None] * np.exp(log_rate)
        point = log_rate - (paths.offer[-1] + jumps - jumps[-1])[epochs]
        observed, weighted_point, expected = (
            sum_by_index(cells, each[hours >= 0].ravel(), *shape)
            for each in (timeline.redeemed, expected * point, expected)
        )
        point = weighted_point / (expected + 1e-12)
        information, score = linearize_counts(observed, expected * np.exp(-point), point)
        step_variance = np.full(
            (shape[0] - 1, offer_count), paths.dynamics.drift_per_day + constants.CELL_VARIANCE / 10
        )
        self.walks = replace(self.walks, cycles=cycles.fit_cycles(information, score, first_day, step_variance))


def _fit_walks(paths: Paths, counts: Counts, fit: Fit, now_s: float, is_refit: bool) -> Paths:
    rate = np.exp(paths.log_rate)
    weight = 1 / np.maximum(1 - rate, constants.STORE.min_dispersion)
    observed, expected = (each.sum(axis=1) for each in (weight * counts.observed, weight * counts.exposure * rate))
    weight = weight / (1 + WALK_NOISE * expected)[:, None]
    level_weight = 1 / (1 + LEVEL_OFFER_VARIANCE * expected)
    limit = constants.RESIDUAL_LIMIT * np.sqrt((expected + 1) / level_weight)
    observed = np.clip(observed, expected - limit, expected + limit)
    totals = (level_weight * observed).sum(axis=1), (level_weight * expected).sum(axis=1) * np.exp(-paths.level)
    paths = fit_level(paths, Counts(*totals), now_s, is_refit)
    return fit_paths(paths, Counts(*(weight * each for each in counts)), fit.offers.prior, now_s, is_refit)
