"""Smoothing of many independent random walks whose steps are heavy-tailed.

The first axis of every array runs over time bins. A bin's evidence is Gaussian, with `precision` and `score`, which
is the precision times the observed value.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray

_SHOCK_VARIANCES = np.array([0.0, 0.005, 0.02, 0.06, 0.2])[:, None]


class Steps(NamedTuple):
    """By step between time bins: the variance of a change in all walks, and each walk's jump."""

    shock_variance: FloatArray
    jump_variance: FloatArray
    jump_probability: FloatArray


def linearize_counts(observed: FloatArray, exposure: FloatArray, log_rate: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the precision and score of Poisson counts. Blending in the observed count bounds Newton's step."""
    expected = exposure * np.exp(log_rate)
    precision = (2 * expected + np.maximum(observed, 0.0)) / 3
    return precision, precision * log_rate + observed - expected


def filter_backward(
    precision: FloatArray, score: FloatArray, step_variance: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the precision and score of each time bin's value, given its own and all later evidence."""
    precision, score = precision.copy(), score.copy()
    for time_bin in range(len(precision) - 2, -1, -1):
        retention = 1 / (1 + precision[time_bin + 1] * step_variance[time_bin])
        precision[time_bin] += retention * precision[time_bin + 1]
        score[time_bin] += retention * score[time_bin + 1]
    return precision, score


def smooth_forward(
    later: tuple[FloatArray, FloatArray],
    step_variance: FloatArray,
    mean: FloatArray | float,
    variance: FloatArray | float,
) -> tuple[FloatArray, FloatArray]:
    """Return all posterior means and the last posterior variance. `mean` and `variance` are the first bin's prior."""
    precision, score = later
    means, error = np.empty_like(score), np.zeros_like(score[0])
    for time_bin in range(len(score)):
        variance = step_variance[time_bin - 1] if time_bin else variance
        retention = 1 / (1 + precision[time_bin] * variance)
        mean = means[time_bin] = retention * (mean + variance * score[time_bin])
        error = retention * (retention * error + variance)
    return means, error


def compute_log_evidence(precision: FloatArray, score: FloatArray, variance: FloatArray | float) -> FloatArray:
    """Return the log likelihood of a zero-mean prior with `variance`, over that with the variance 0."""
    widening = 1 + precision * variance
    return np.asarray(0.5 * (score**2 * variance / widening - np.log(widening)))


def compute_walk_evidence(
    precision: FloatArray, score: FloatArray, step_variance: FloatArray, variance: FloatArray | float
) -> float:
    """Return the log likelihood of walks that start at 0 with `variance`, up to a term that depends on neither."""
    precision, score = filter_backward(precision, score, step_variance)
    steps = compute_log_evidence(precision[1:], score[1:], step_variance)
    return float(steps.sum() + compute_log_evidence(precision[0], score[0], variance).sum())


def infer_steps(
    precision: FloatArray,
    score: FloatArray,
    drift_variance: FloatArray,
    jump_odds: FloatArray,
    shock_odds: FloatArray,
    previous: Steps,
    mean: FloatArray,
    variance: FloatArray | float,
) -> Steps:
    """Make one forward sweep of expectation propagation. Each step is judged by the evidence before and after it."""
    steps = Steps(*(each.copy() for each in previous))
    later_precision, later_score = filter_backward(precision, score, drift_variance + sum(steps[:2]))
    tail_variance = constants.STORE.jump_variance
    for time_bin in range(len(drift_variance)):
        retention = 1 / (1 + precision[time_bin] * variance)
        mean, variance = (
            retention * (mean + variance * score[time_bin]),
            retention * variance + drift_variance[time_bin],
        )
        retention = 1 / (1 + later_precision[time_bin + 1] * variance)
        step_precision = retention * later_precision[time_bin + 1]
        step_score = retention * (later_score[time_bin + 1] - later_precision[time_bin + 1] * mean)
        narrow = compute_log_evidence(step_precision, step_score, _SHOCK_VARIANCES)
        wide = compute_log_evidence(step_precision, step_score, tail_variance) + np.log(jump_odds[time_bin] + 1e-300)
        log_weight = np.logaddexp(narrow, wide).sum(axis=1)
        log_weight[1:] += np.log(shock_odds[time_bin] / (len(log_weight) - 1) + 1e-300)
        weight = np.exp(log_weight - log_weight.max())
        weight /= weight.sum()
        probability = weight @ (0.5 + 0.5 * np.tanh((wide - narrow) / 2))
        # A change without any evidence is left out: it is too rare to be worth a share of every estimate's variance.
        steps.shock_variance[time_bin] = np.maximum(weight - shock_odds[time_bin], 0.0) @ _SHOCK_VARIANCES
        steps.jump_probability[time_bin] = probability
        probability = np.maximum(probability - jump_odds[time_bin], 0.0)
        # At this variance a Gaussian step has the mixture's posterior mean.
        steps.jump_variance[time_bin] = (
            probability * tail_variance / (1 + (1 - probability) * step_precision * tail_variance)
        )
        variance = variance + steps.shock_variance[time_bin] + steps.jump_variance[time_bin]
    return steps


def average_variance(log_evidence: FloatArray, candidates: FloatArray, prior_variance: float) -> float:
    """Return the posterior's geometric mean over `candidates`, under a lognormal prior around `prior_variance`."""
    log_weight = log_evidence - 0.5 * (np.log(candidates / prior_variance) / constants.VARIANCE_PRIOR_SD) ** 2
    return float(np.exp(np.average(np.log(candidates), weights=np.exp(log_weight - log_weight.max()))))
