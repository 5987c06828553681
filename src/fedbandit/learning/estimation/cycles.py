"""Effects of the hour of the day and of the day of the week: a few profiles, each with one loading per offer.

Each offer's walk is integrated out at the resolution of days, so that drift and jumps are no evidence of a cycle.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.estimation.smoother import compute_log_evidence
from fedbandit.learning.view.prior import HOURS_PER_WEEK, MAX_CYCLE_COUNT
from fedbandit.protocol.clock import DAY_S, HOUR_S

DAY_COUNT = 35
MAX_FITTED_OFFER_COUNT = 600
"""The cycles are fitted to this many of the best measured offers. Each takes about 0.4 MB."""
_HOURS_PER_BLOCK = 6
_BLOCK_COUNT = HOURS_PER_WEEK // _HOURS_PER_BLOCK
_HOURS = np.arange(HOURS_PER_WEEK)
_FEATURES = np.hstack([np.eye(24)[_HOURS % 24], np.eye(_BLOCK_COUNT)[_HOURS // _HOURS_PER_BLOCK]])
_SCALES = np.array([0.7, 1.5])[:, None, None]


def _build_profiles() -> tuple[FloatArray, FloatArray]:
    """Return the candidate profiles and their log prior: a span of the day or of the week, or a wave, at any phase."""
    profiles, weights = [], []
    for first, period, spans in ((0, 24, {3: 1, 6: 1, 9: 1, 12: 1}), (24, _BLOCK_COUNT, {4: 1, 8: 3, 12: 1})):
        offsets = (np.arange(period) - np.arange(period)[:, None]) % period
        shapes = [(offsets < length) - length / period for length in spans] + [np.cos(2 * np.pi * offsets / period) / 2]
        profiles.append(np.pad(np.vstack(shapes), ((0, 0), (first, _FEATURES.shape[1] - first - period))))
        shape_weights = np.repeat([*spans.values(), 1], period)
        weights.append(shape_weights / shape_weights.sum() / 2)
    return np.vstack(profiles), np.log(np.concatenate(weights) / len(_SCALES))


_PROFILES, _LOG_PRIOR = _build_profiles()
_PROFILE_PRODUCTS = (_PROFILES[:, :, None] * _PROFILES[:, None]).reshape(len(_PROFILES), -1)


class Cycles(NamedTuple):
    """One row per cycle: the profile by hour of the week, and the loading by offer."""

    profile: FloatArray
    loadings: FloatArray

    def get_log_factors(self, times_s: FloatArray, offers: IndexArray) -> FloatArray:
        hours = (times_s * (1 / HOUR_S)).astype(np.intp) % HOURS_PER_WEEK if len(self.profile) else 0
        return np.asarray((self.profile.T @ self.loadings)[hours, offers])

    def compute_day_factors(self, spans_s: FloatArray, offers: IndexArray) -> FloatArray:
        """Return the mean factor of each offer in its span of up to a day, over that of the same hours on all days.

        The hours of the day cancel, because it is unknown how many checkouts each one has.
        """
        times_s = np.linspace(spans_s[:, 0], spans_s[:, 1], 2 * 24 + 1)[1::2] + DAY_S * np.arange(7)[:, None, None]
        factors = np.broadcast_to(np.exp(self.get_log_factors(times_s, offers)), times_s.shape).mean(axis=1)
        return np.asarray(factors[0] / factors.mean(axis=0))


def create_cycles(offer_count: int) -> Cycles:
    return Cycles(np.zeros((0, HOURS_PER_WEEK)), np.zeros((0, offer_count)))


def fit_cycles(precision: FloatArray, score: FloatArray, first_day: int, step_variance: FloatArray) -> Cycles:
    """`precision` and `score` are by day, hour and offer, and `step_variance` is by day after the first and offer."""
    retention = 1 / (1 + precision * constants.CELL_VARIANCE)
    precision, score = precision * retention, score * retention
    jump_variance = _find_daily_jumps(precision.sum(axis=1), score.sum(axis=1))
    step_variance = step_variance + jump_variance
    retention = _discount_jump_days(precision, jump_variance)
    precision, score = precision * retention, score * retention
    days = first_day + np.arange(len(precision))
    features = _FEATURES[(24 * days[:, None] + np.arange(24)) % HOURS_PER_WEEK]

    total = precision.sum(axis=2, keepdims=True)
    offer_mean = score.sum(axis=(0, 1)) / (precision.sum(axis=(0, 1)) + 1e-9)
    common_score = (score - precision * offer_mean).sum(axis=2, keepdims=True)
    profiles, loadings = [], []

    retention = 1 / (1 + total * constants.CELL_VARIANCE) / 2
    shock_variance = _find_common_shocks((total * retention).sum(axis=1), (common_score * retention).sum(axis=1))
    level_steps = constants.DRIFT_VARIANCE_PER_DAY + constants.CELL_VARIANCE + shock_variance
    retention *= _discount_jump_days(total * retention, shock_variance)
    if factor := _fit_factor(*_integrate_walks(total * retention, common_score * retention, features, level_steps)):
        profiles.append(factor[0] * factor[1])
        loadings.append(np.ones(precision.shape[2]))

    score = score - precision * common_score / (total + 1 / constants.CYCLE_SD**2)
    information, gradient = _integrate_walks(precision, score, features, step_variance)
    while len(profiles) < MAX_CYCLE_COUNT and (factor := _fit_factor(information, gradient)):
        profiles.append(factor[0])
        loadings.append(factor[1])

        gradient = gradient - factor[1][:, None] * (information @ factor[0])
    if not profiles:
        return create_cycles(precision.shape[2])
    return Cycles(np.array(profiles) @ _FEATURES.T, np.array(loadings))


def _find_daily_jumps(precision: FloatArray, score: FloatArray) -> FloatArray:
    """Return, by step between days and by offer, the variance of a change that is too large for a cycle."""
    offer_mean = score.sum(axis=0) / (precision.sum(axis=0) + 1e-9)
    variance = 1 / (precision + 1 / constants.STORE.jump_variance)
    steps = np.diff((score - precision * offer_mean) * variance, axis=0)
    steps -= np.median(steps, axis=1, keepdims=True) if len(steps) else 0.0
    typical = variance[1:] + variance[:-1] + np.median(steps**2, axis=1, keepdims=True) + constants.CYCLE_SD**2 / 4
    return np.asarray(np.maximum(steps**2 - constants.RESIDUAL_LIMIT**2 * typical, 0.0))


def _find_common_shocks(precision: FloatArray, score: FloatArray) -> FloatArray:
    """Return, by step between days, the variance of a change in all offers that no other week repeats on that day."""
    variance = 1 / (precision + 1 / constants.STORE.jump_variance)
    steps, noise = np.diff(score * variance, axis=0), variance[1:] + variance[:-1]
    distances = np.arange(len(steps))[:, None] - np.arange(len(steps))
    is_repeated = (distances % 7 == 0) & (distances != 0) & (np.abs(steps - steps.T) < np.abs(steps) / 2)
    excess = np.maximum(steps**2 - constants.RESIDUAL_LIMIT**2 * noise, 0.0)
    return np.asarray(excess * ~is_repeated.any(axis=1, keepdims=True))


def _discount_jump_days(precision: FloatArray, jump_variance: FloatArray) -> FloatArray:
    """Return the evidence's weight. The hour of a jump is unknown, so the days around it say little about a cycle."""
    nearby = np.pad(jump_variance, ((1, 0), (0, 0))) + np.pad(jump_variance, ((0, 1), (0, 0)))
    return np.asarray(1 / (1 + precision.sum(axis=1, keepdims=True) * nearby[:, None]))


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


def _fit_factor(information: FloatArray, gradient: FloatArray) -> tuple[FloatArray, FloatArray] | None:
    """Return the posterior means of a profile and of its standard normal loadings, or None if it is unlikely."""
    precision, score = information.reshape(len(gradient), -1) @ _PROFILE_PRODUCTS.T, gradient @ _PROFILES.T
    sd = constants.CYCLE_SD * _SCALES
    evidence = compute_log_evidence(precision, score, sd**2)
    # A cycle moves many offers, so the one with the most evidence is left out. It may have jumped.
    kept_count = len(gradient) - (len(gradient) > 1)
    if (
        np.logaddexp.reduce(np.sort(evidence, axis=1)[:, :kept_count].sum(axis=1) + _LOG_PRIOR, axis=None)
        < -constants.CYCLE_LOG_ODDS
    ):
        return None
    log_weight = evidence.sum(axis=1) + _LOG_PRIOR
    log_evidence = np.logaddexp.reduce(log_weight, axis=None)
    # A profile and its negative are the same cycle, so the candidates are aligned with the best.
    signs = np.sign(score[:, log_weight.max(axis=0).argmax()] @ score)
    profile = ((np.exp(log_weight - log_evidence) * sd[:, 0]).sum(axis=0) * signs) @ _PROFILES
    return profile, (gradient @ profile) / (1 + (information @ profile) @ profile)
