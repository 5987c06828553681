"""Effects of the hour of the day and of the day of the week: a few profiles, each with one loading per offer.

Each offer's walk is integrated out at the resolution of days, so that drift and jumps are no evidence of a cycle.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.view.prior import HOURS_PER_WEEK, MAX_CYCLE_COUNT
from fedbandit.protocol.clock import HOUR_S

DAY_COUNT = 35
_HOURS_PER_BLOCK = 6
_BLOCK_COUNT = HOURS_PER_WEEK // _HOURS_PER_BLOCK
_EM_STEP_COUNT = 12
_MIN_LOG_EVIDENCE = 3.0
_HOURS = np.arange(HOURS_PER_WEEK)
_FEATURES = np.hstack([np.eye(24)[_HOURS % 24], np.eye(_BLOCK_COUNT)[_HOURS // _HOURS_PER_BLOCK]])


class Cycles(NamedTuple):
    """One row per cycle: the profile by hour of the week, and the loading by offer."""

    profile: FloatArray
    loadings: FloatArray

    def get_log_factors(self, times_s: FloatArray, offers: IndexArray) -> FloatArray:
        hours = (times_s * (1 / HOUR_S)).astype(np.intp) % HOURS_PER_WEEK if len(self.profile) else 0
        return np.asarray((self.profile.T @ self.loadings)[hours, offers])


def create_cycles(offer_count: int) -> Cycles:
    return Cycles(np.zeros((0, HOURS_PER_WEEK)), np.zeros((0, offer_count)))


def fit_cycles(precision: FloatArray, score: FloatArray, first_day: int, step_variance: FloatArray) -> Cycles:
    """`precision` and `score` are by day, hour and offer, and `step_variance` is by day after the first and offer."""
    retention = 1 / (1 + precision * constants.CELL_VARIANCE)
    precision, score = precision * retention, score * retention
    days = first_day + np.arange(len(precision))
    features = _FEATURES[(24 * days[:, None] + np.arange(24)) % HOURS_PER_WEEK]
    prior = _build_prior_covariance()
    total = precision.sum(axis=2, keepdims=True)
    offer_mean = score.sum(axis=(0, 1)) / (precision.sum(axis=(0, 1)) + 1e-9)
    common_score = (score - precision * offer_mean).sum(axis=2, keepdims=True)
    profiles, loadings = [], []

    level_steps = np.full((len(step_variance), 1), constants.LEVEL_DRIFT_VARIANCE_PER_DAY)
    retention = 1 / (1 + total * constants.CELL_VARIANCE) / 2
    (information,), (gradient,) = _integrate_walks(total * retention, common_score * retention, features, level_steps)
    profile, log_evidence = _solve_profile(information, gradient, prior)
    if log_evidence > _MIN_LOG_EVIDENCE:
        profiles.append(profile)
        loadings.append(np.ones(precision.shape[2]))

    score = score - precision * common_score / (total + 1 / constants.CYCLE_SD**2)
    information, gradient = _integrate_walks(precision, score, features, step_variance)
    while len(profiles) < MAX_CYCLE_COUNT and (factor := _fit_factor(information, gradient, prior)):
        profiles.append(factor[0])
        loadings.append(factor[1])
        gradient = gradient - factor[1][:, None] * (information @ factor[0])
    if not profiles:
        return create_cycles(precision.shape[2])
    return Cycles(np.array(profiles) @ _FEATURES.T, np.array(loadings))


def _build_prior_covariance() -> FloatArray:
    covariance = np.zeros((_FEATURES.shape[1],) * 2)
    for first, count in ((0, 24), (24, _BLOCK_COUNT)):
        distance = np.abs(np.arange(count) - np.arange(count)[:, None])
        weights = constants.CYCLE_CORRELATION**distance + constants.CYCLE_CORRELATION ** (count - distance)
        covariance[first : first + count, first : first + count] = constants.CYCLE_SD**2 * weights
    return covariance


def _integrate_walks(
    precision: FloatArray, score: FloatArray, features: FloatArray, step_variance: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return, by offer, the information matrix and the gradient of the features' coefficients."""
    day_count, flat_features = len(precision), features.reshape(-1, features.shape[2])
    differences = np.diff(np.eye(day_count), axis=0)
    walk = (differences.T / step_variance.T[:, None]) @ differences
    walk += (precision.sum(axis=1).T + 1e-3)[:, None] * np.eye(day_count)
    cross = np.einsum("dhk,dhf->kdf", precision, features, optimize=True)
    solved = np.linalg.solve(walk, np.concatenate([cross, score.sum(axis=1).T[..., None]], axis=2))
    explained = cross.transpose(0, 2, 1) @ solved
    information = (flat_features.T * precision.reshape(len(flat_features), -1).T[:, None]) @ flat_features
    gradient = score.reshape(len(flat_features), -1).T @ flat_features
    return information - explained[..., :-1], gradient - explained[..., -1]


def _solve_profile(information: FloatArray, gradient: FloatArray, prior: FloatArray) -> tuple[FloatArray, float]:
    """Return a profile's posterior mean, and the log evidence for it. The daily and the weekly part may each be 0."""
    is_daily = np.arange(len(prior)) < 24
    results: list[tuple[FloatArray, float]] = []
    for mask in (is_daily, ~is_daily, is_daily | ~is_daily):
        widening = np.eye(len(prior)) + (prior * mask) @ information
        profile = np.linalg.solve(widening, (prior * mask) @ gradient).astype(float)
        results.append((profile, 0.5 * float(profile @ gradient - np.linalg.slogdet(widening)[1])))
    return max(results, key=lambda result: result[1])


def _fit_factor(
    information: FloatArray, gradient: FloatArray, prior: FloatArray
) -> tuple[FloatArray, FloatArray] | None:
    """Fit a profile with standard normal loadings by expectation maximization, or return None without evidence."""
    whitening = np.linalg.inv(np.linalg.inv(prior) + information.mean(axis=0))
    excess = gradient.T @ gradient - information.sum(axis=0)
    root = np.linalg.cholesky((whitening + whitening.T) / 2)
    profile = root @ np.linalg.eigh(root.T @ excess @ root)[1][:, -1]
    for _ in range(_EM_STEP_COUNT):
        variance = 1 / (1 + (information @ profile) @ profile)
        loadings = variance * (gradient @ profile)
        moments = loadings**2 + variance
        total_information, total_gradient = np.tensordot(moments, information, 1), loadings @ gradient
        profile, log_evidence = _solve_profile(total_information, total_gradient, prior)
        profile *= np.sqrt(moments.mean())
    # The variational bound: the profile's evidence, less the loadings' divergence from their prior.
    log_evidence -= 0.5 * float((moments - 1 - np.log(variance)).sum())
    if log_evidence < _MIN_LOG_EVIDENCE:
        return None
    return profile, (gradient @ profile) / (1 + (information @ profile) @ profile)
