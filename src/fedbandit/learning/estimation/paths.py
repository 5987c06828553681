"""The mean log rate by time bin, segment and offer: a common level, each offer's walk, and each segment's around it."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray
from fedbandit.learning.estimation import smoother
from fedbandit.learning.estimation.offer_groups import predict_from_groups
from fedbandit.learning.estimation.smoother import Steps, filter_backward, linearize_counts, smooth_forward
from fedbandit.learning.view.prior import MAX_TIME_BIN_COUNT
from fedbandit.protocol.clock import DAY_S, HOUR_S

_MIN_TYPICAL_RATIO = 0.08
USUAL_OFFER_COUNT = 60
MIN_TIME_BIN_S = HOUR_S / 8
_VARIANCE_GRID = np.exp(np.linspace(-1.8, 1.8, 5))


class Counts(NamedTuple):
    """Weighted sums that behave like Poisson counts: `observed` has the mean `exposure` times the rate."""

    observed: FloatArray
    exposure: FloatArray


class OfferPrior(NamedTuple):
    """Before any evidence, by offer: the log rate, the centred log value, and when the offer starts and ends.

    `groups` has a row of categories and one of brands.
    """

    log_rate: FloatArray
    log_value: FloatArray
    start_s: FloatArray
    end_s: FloatArray
    groups: IndexArray


@dataclass(frozen=True, slots=True)
class Dynamics:
    segment_variance: float
    drift_per_day: float
    segment_drift_per_day: float
    offer_variance: float
    jump_hazard_per_day: float
    level_drift_per_day: float


@dataclass(frozen=True, slots=True)
class Paths:
    """The axes are time bin, segment and offer, in that order. Variances are those of the last time bin's errors."""

    bin_start_s: FloatArray
    level: FloatArray
    offer: FloatArray
    segment: FloatArray
    offer_variance: FloatArray
    segment_variance: FloatArray
    level_variance: float
    steps: Steps
    dynamics: Dynamics

    @property
    def log_rate(self) -> FloatArray:
        return self.level[:, None, None] + self.offer[:, None] + self.segment

    def find_time_bins(self, times_s: FloatArray) -> IndexArray:
        return np.searchsorted(self.bin_start_s[1:], times_s, "right")


def choose_bin_starts_s(first_s: float, now_s: float) -> FloatArray:
    """Return the last two multiples of each power of two times `MIN_TIME_BIN_S`. Time bins thus only merge."""
    lengths_s = MIN_TIME_BIN_S * 2.0 ** np.arange(MAX_TIME_BIN_COUNT // 2)[:, None]
    starts_s = np.unique((now_s // lengths_s - [0, 1]) * lengths_s)
    return np.append(np.floor(first_s), starts_s[starts_s > first_s][1 - MAX_TIME_BIN_COUNT :])


def get_prior_hazard(offer_count: int) -> float:
    """Return an offer's jumps per day. A large catalogue has no more events than a usual one."""
    return constants.JUMP_HAZARD_PER_DAY * min(1.0, USUAL_OFFER_COUNT / offer_count)


def create_paths(prior: OfferPrior, segment_count: int, now_s: float) -> Paths:
    offer_count = len(prior.log_rate)
    return Paths(
        bin_start_s=np.array([now_s]),
        level=np.zeros(1),
        offer=prior.log_rate[None],
        segment=np.zeros((1, segment_count, offer_count)),
        offer_variance=np.full(offer_count, constants.OFFER_VARIANCE),
        segment_variance=np.zeros((segment_count, offer_count)),
        level_variance=constants.UNKNOWN_LEVEL_VARIANCE,
        steps=Steps(*np.zeros((3, 0, offer_count))),
        dynamics=Dynamics(
            constants.SEGMENT_VARIANCE,
            constants.DRIFT_VARIANCE_PER_DAY,
            constants.STORE_DRIFT_VARIANCE_PER_DAY,
            constants.OFFER_VARIANCE,
            get_prior_hazard(offer_count),
            constants.DRIFT_VARIANCE_PER_DAY,
        ),
    )


def move_to_time_bins(paths: Paths, bin_start_s: FloatArray, now_s: float) -> Paths:
    """Return `paths` on other time bins, as the starting point of a fit."""
    sources = paths.find_time_bins((bin_start_s + np.append(bin_start_s[1:], now_s)) / 2)
    totals = (np.concatenate([np.zeros((1, each.shape[1])), each.cumsum(axis=0)]) for each in paths.steps)
    return replace(
        paths,
        bin_start_s=bin_start_s,
        level=paths.level[sources],
        offer=paths.offer[sources],
        segment=paths.segment[sources],
        steps=Steps(*(np.maximum(np.diff(each[sources], axis=0), 0.0) for each in totals)),
    )


def fit_level(paths: Paths, counts: Counts, now_s: float, refits_dynamics: bool = True) -> Paths:
    """Fit the change that is common to all offers. The exposure in `counts` includes the other parts' rates."""
    days = get_step_days(paths, now_s)
    shocks, (precision, score) = paths.steps.shock_variance.mean(axis=1), linearize_counts(*counts, paths.level)
    retention = 1 / (1 + constants.CELL_VARIANCE / 10 * precision)  # Which stores answer depends on the time of day.
    precision, score = retention * precision, retention * score
    if refits_dynamics:
        drift_per_day = _refit_variance(
            lambda value: smoother.compute_walk_evidence(
                precision, score, value * days + shocks, constants.UNKNOWN_LEVEL_VARIANCE
            ),
            paths.dynamics.level_drift_per_day,
            constants.DRIFT_VARIANCE_PER_DAY,
        )
        paths = replace(paths, dynamics=replace(paths.dynamics, level_drift_per_day=drift_per_day))
    step_variance = paths.dynamics.level_drift_per_day * days + shocks
    later = filter_backward(precision, score, step_variance)
    level, error = smooth_forward(later, step_variance, 0.0, constants.UNKNOWN_LEVEL_VARIANCE)
    return replace(paths, level=level - level[0], offer=paths.offer + level[0], level_variance=float(error))


def fit_paths(
    paths: Paths, counts: Counts, prior: OfferPrior, return_bins: IndexArray, now_s: float, refits_dynamics: bool
) -> Paths:
    """Make one pass over the offers' walks and the segments', and with `refits_dynamics` over their variances.

    An offer's rate changes more in the step into its entry of `return_bins`.
    """
    dynamics, days = paths.dynamics, get_step_days(paths, now_s)[:, None]
    exposure = counts.exposure * np.exp(paths.level)[:, None, None]
    pooled = Counts(counts.observed.sum(axis=1), (exposure * np.exp(paths.segment)).sum(axis=1))
    # `start_s` is that of the latest run. The walk of an offer that has returned begins with its first rows.
    has_started = (paths.bin_start_s[1:, None] > prior.start_s) | (pooled.exposure.cumsum(axis=0)[:-1] > 0)
    offer_days = days * has_started * (paths.bin_start_s[1:, None] < prior.end_s)
    offer, steps = paths.offer, paths.steps
    is_return = np.arange(1, len(offer))[:, None] == return_bins
    return_variance = constants.RETURN_VARIANCE * is_return
    drift = dynamics.drift_per_day * offer_days + return_variance
    odds = dynamics.jump_hazard_per_day * offer_days + constants.RETURN_JUMP_ODDS * is_return
    for _ in range(2):
        precision, score = linearize_counts(*pooled, offer)
        later = filter_backward(precision, score, drift + sum(steps[:2]))
        weight = _weigh_typical_offers(offer[0] - prior.log_rate, later[0][0])
        mean, variance = _fit_offer_prior(later[0][0], later[1][0], prior, dynamics.offer_variance, weight)
        shift, offer_variance = predict_from_groups(
            weight * later[0][0], weight * (later[1][0] - later[0][0] * mean), prior.groups, variance
        )
        mean, offer_variance = mean + shift, offer_variance + (1 - weight) * np.log(_MIN_TYPICAL_RATIO) ** 2
        steps = smoother.infer_steps(
            precision, score, drift, odds, constants.SHOCK_HAZARD_PER_DAY * days, steps, mean, offer_variance
        )
        step_variance = drift + sum(steps[:2])
        fitted, error = smooth_forward(
            filter_backward(precision, score, step_variance), step_variance, mean, offer_variance
        )
        # Near 0, a row's weight falls with the rate, so full steps would alternate between 0 and the prior.
        offer = np.clip(offer + (fitted - offer) / (1 + (1 - weight) * (1 + np.abs(fitted - offer)) * 3), -12.0, 1.0)
    dynamics = replace(dynamics, offer_variance=variance)
    if refits_dynamics:
        centred, tails = score - precision * mean, steps.shock_variance + steps.jump_variance + return_variance
        drift_per_day = _refit_variance(
            lambda value: smoother.compute_walk_evidence(
                precision, centred, value * offer_days + tails, offer_variance
            ),
            dynamics.drift_per_day,
            constants.DRIFT_VARIANCE_PER_DAY,
        )
        jump_count = (steps.jump_probability[~is_return] ** 2).sum()
        hazard = (1 + jump_count) / (1 / get_prior_hazard(offer.shape[1]) + offer_days.sum())
        dynamics = replace(dynamics, drift_per_day=drift_per_day, jump_hazard_per_day=float(hazard))
    paths = replace(paths, offer=offer, offer_variance=error, steps=steps, dynamics=dynamics)
    if exposure.shape[1] == 1:
        return paths
    return _fit_segments(paths, Counts(counts.observed, exposure * np.exp(offer)[:, None]), offer_days, refits_dynamics)


def _fit_segments(paths: Paths, counts: Counts, offer_days: FloatArray, refits_dynamics: bool) -> Paths:
    """Where an offer's walk jumps, the segments may have moved by different amounts."""
    dynamics, days = paths.dynamics, offer_days[:, None]
    # A single segment with evidence says nothing about how segments differ.
    refits_dynamics &= bool(np.count_nonzero(counts.exposure.sum(axis=(0, 2))) > 1)
    totals = [each.sum(axis=(0, 2), keepdims=True) + 1 / constants.SEGMENT_VARIANCE for each in counts]
    # Faulty stores can be the majority of a small segment, so its level stays near the chain's.
    shares = totals[1] / totals[1].sum()
    limit = np.sqrt(constants.STORE_LEVEL_VARIANCE) * (1 + shares / constants.FAULTY_ROW_SHARE)
    level = np.clip(np.log(np.maximum(totals[0] / totals[1], 1e-3)), -limit, limit)
    precision, score = linearize_counts(counts.observed, counts.exposure * np.exp(level), paths.segment - level)
    tails = (constants.STORE.path_step_share * np.diff(paths.offer, axis=0) ** 2)[:, None]
    if refits_dynamics:
        is_used = _find_typical_segments(precision.sum(axis=0), score.sum(axis=0), shares.ravel())
        drift_per_day = _refit_variance(
            lambda value: smoother.compute_walk_evidence(
                precision[:, is_used], score[:, is_used], value * days + tails, dynamics.segment_variance
            ),
            dynamics.segment_drift_per_day,
            constants.STORE_DRIFT_VARIANCE_PER_DAY + dynamics.drift_per_day * constants.STORE.path_step_share,
        )
        dynamics = replace(dynamics, segment_drift_per_day=drift_per_day)
    step_variance = dynamics.segment_drift_per_day * days + tails
    later = filter_backward(precision, score, step_variance)
    if refits_dynamics:
        variance = _refit_variance(
            lambda value: float(smoother.compute_log_evidence(later[0][0], later[1][0], value)[is_used].sum()),
            dynamics.segment_variance,
            constants.SEGMENT_VARIANCE,
        )
        dynamics = replace(dynamics, segment_variance=variance)
    segment, error = smooth_forward(later, step_variance, 0.0, dynamics.segment_variance)
    return replace(paths, segment=np.clip(segment + level, -6.0, 6.0), segment_variance=error, dynamics=dynamics)


def center_segments(paths: Paths, information: FloatArray) -> Paths:
    """Move the segments' mean effect into the offers' walks. `information` is by segment and offer.

    Evidence fixes only their sum. Repeated passes would shift it into the segments, and so move one without evidence.
    """
    reliability = information / (information + 1 / constants.SEGMENT_VARIANCE)
    weight = information / (information.sum(axis=0) + 1e-12)
    mean = (weight * paths.segment).sum(axis=1)
    shift = mean[:, None] * reliability / ((weight * reliability).sum(axis=0) + 1e-12)
    return replace(paths, offer=paths.offer + mean, segment=paths.segment - shift)


def _find_typical_segments(precision: FloatArray, score: FloatArray, shares: FloatArray) -> BoolArray:
    """Leave out the most deviant segments, up to the share of the evidence that faulty stores could dominate."""
    excess = ((score**2 - precision) / (precision + 1 / constants.STORE_VARIANCE)).sum(axis=1)
    order = np.argsort(-excess / shares)
    return np.asarray(shares[order].cumsum() > 3 * constants.FAULTY_ROW_SHARE)[order.argsort()]


def _weigh_typical_offers(log_ratios: FloatArray, precision: FloatArray) -> FloatArray:
    """Return weights near 0 for offers that are hardly ever redeemed. They are not like the others."""
    ratios = np.exp(log_ratios)
    mean = np.average(ratios, weights=1 - 1 / (1.001 + precision))
    return np.asarray(1 / (1 + (_MIN_TYPICAL_RATIO * mean / ratios) ** 4))


def _fit_offer_prior(
    precision: FloatArray,
    score: FloatArray,
    prior: OfferPrior,
    variance: float,
    weight: FloatArray,
) -> tuple[FloatArray, float]:
    """Regress the offers' first log rates on their log values. Return the fit and the variance around it.

    The evidence counts by `weight`.
    """
    design = np.array(
        [np.sqrt(constants.UNKNOWN_LEVEL_VARIANCE) + 0 * prior.log_value, constants.VALUE_SLOPE_SD * prior.log_value]
    )
    retention = weight / (1 + precision * variance)
    normal_matrix = np.eye(2) + (design * retention * precision) @ design.T
    mean = (
        prior.log_rate
        + np.linalg.solve(normal_matrix, design @ (retention * (score - precision * prior.log_rate))) @ design
    )
    candidates = constants.OFFER_VARIANCE * np.exp(np.linspace(-5, 3, 17))
    log_evidence = smoother.compute_log_evidence(precision, score - precision * mean, candidates[:, None]) @ weight
    # A variance that is too small ends the probes which would correct it, so its prior is narrower than the others'.
    log_evidence -= 0.5 * (np.log(candidates / (2 * constants.OFFER_VARIANCE)) / constants.VARIANCE_PRIOR_SD) ** 2
    return mean, smoother.average_variance(log_evidence, candidates, constants.OFFER_VARIANCE)


def _refit_variance(compute_evidence: Callable[[float], float], variance: float, prior_variance: float) -> float:
    """Evaluate a coarse grid around `variance`, and average over a parabola through the best three points."""
    log_candidates = np.log(variance * _VARIANCE_GRID)
    log_evidence = np.array([compute_evidence(value) for value in np.exp(log_candidates)])
    best = int(np.clip(log_evidence.argmax(), 1, len(log_evidence) - 2))
    fine = np.linspace(log_candidates[0], log_candidates[-1], 25)
    parabola = np.polyval(np.polyfit(log_candidates[best - 1 : best + 2], log_evidence[best - 1 : best + 2], 2), fine)
    curve = np.where(
        np.abs(fine - log_candidates[best]) <= 0.9, parabola, np.interp(fine, log_candidates, log_evidence)
    )
    return min(smoother.average_variance(curve, np.exp(fine), prior_variance), 1.0)


def get_step_days(paths: Paths, now_s: float) -> FloatArray:
    return np.asarray(np.diff(paths.bin_start_s + np.append(paths.bin_start_s[1:], now_s)) / 2 / DAY_S)
