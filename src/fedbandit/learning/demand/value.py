"""The one rule for evidence: ask for it while the regret that it saves exceeds the regret of its shared decisions.

It saves regret in three ways. An error of variance V in an offer's mean costs each checkout V times the density of
stores for which the offer is on the margin of being the best. An undetected jump costs each checkout a share of the
best revenue, and an undetected niche costs that in a few stores. Information is measured in expected redemptions of a
Poisson count.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.estimation.fit import Fit
from fedbandit.learning.view.prior import MAX_EPOCH_COUNT
from fedbandit.protocol.clock import DAY_S

_LOGISTIC_SCALE = 0.55  # At which a logistic distribution has the variance 1.


class RevenueSummary(NamedTuple):
    """By segment: the checkouts per second, and a typical store's best revenue. By segment and offer: the rest."""

    checkouts_per_s: FloatArray
    best_revenue: FloatArray
    revenue: FloatArray
    margin_density: FloatArray


class Need(NamedTuple):
    """By offer: information that is missing now, and information per second."""

    deficit: FloatArray
    """Of the mean."""
    structure_deficit: FloatArray
    """Of the loadings."""
    monitoring_rate: FloatArray
    """To notice a jump."""
    suspicion_rate: FloatArray
    """To confirm or rule out one that the evidence suggests, or a niche."""


def compute_chain_weight(store_count: int) -> float:
    """Return how far a chain acts on its model, from 0 to 1. A few stores cannot check the model, and learn alone."""
    return 1 / (1 + (constants.SMALL_CHAIN_SIZE / store_count) ** 3)


def compute_search_share(store_count: int) -> float:
    """Return how far the search for niches is the chain's, from 0 to 1. A small chain leaves it to its stores."""
    return store_count / (store_count + constants.LAUNCH_PANEL_SIZE)


def summarize_revenue(
    fit: Fit, log_rate: FloatArray, is_active: FloatArray, checkouts_per_s: FloatArray
) -> RevenueSummary:
    """Find the revenue that exactly one offer is expected to exceed in a store, and each offer's density there."""
    log_revenue = log_rate + np.log(fit.offers.values)
    variance = fit.structure.spread + fit.paths.offer_variance + fit.paths.segment_variance
    scale = _LOGISTIC_SCALE * np.sqrt(variance + constants.CELL_VARIANCE)
    threshold = np.where(is_active, log_revenue, -50.0).max(axis=1, keepdims=True)
    best_mean = threshold.copy()
    for _ in range(8):
        share = is_active * (0.5 + 0.5 * np.tanh((log_revenue - threshold) / scale / 2))
        density = share * (1 - share) / scale
        total = share.sum(axis=1, keepdims=True) + 1e-9
        step = np.log(total) * total / (density.sum(axis=1, keepdims=True) + 1e-9)
        threshold = np.maximum(threshold + np.clip(step, -0.3, 0.3), best_mean - 0.3)
    known_share = float(np.median(fit.structure.spread / variance))
    best_revenue = np.exp(best_mean + known_share * np.maximum(threshold - best_mean, 0.0) / 2)
    return RevenueSummary(checkouts_per_s[:, None], best_revenue, np.exp(log_revenue), density)


def compute_need(
    fit: Fit,
    summary: RevenueSummary,
    information_per_decision: FloatArray,
    remaining_s: FloatArray,
    self_learning_s: float,
    response_s: float,
    age_s: FloatArray | float = 0.0,
    search_share: float = 0.0,
) -> Need:
    """After a time t with an offer, a store relies on the chain's precision by (1 + t / `self_learning_s`) ** -2."""
    paths, dynamics = fit.paths, fit.paths.dynamics
    shares = summary.checkouts_per_s / summary.checkouts_per_s.sum()
    regret = np.maximum(summary.best_revenue - summary.revenue, 0) + constants.MIN_COST_SHARE * summary.best_revenue
    cost = (shares * regret).sum(axis=0) / information_per_decision
    revenue_rate = summary.checkouts_per_s * summary.best_revenue / cost
    loss_rate = revenue_rate * summary.margin_density

    def compute_value(loss_rate: FloatArray, lifetime_s: FloatArray | float) -> FloatArray:
        """Return the square of the information at which a unit more, which lasts `lifetime_s`, just pays."""
        start = 1 + np.minimum(age_s, lifetime_s) / self_learning_s
        end = start + np.minimum(remaining_s, lifetime_s) / self_learning_s
        return np.asarray(constants.PRECISION_VALUE * loss_rate * self_learning_s * (1 / start - 1 / end))

    def compute_deficit(loss_rate: FloatArray, variance: FloatArray, drift_per_day: float) -> FloatArray:
        target, information = np.sqrt(compute_value(loss_rate, variance * DAY_S / drift_per_day)), 1 / (variance + 1e-9)
        # Each round shows which offers still compete, but a slow round keeps the stores waiting.
        limit = constants.INFORMATION_GROWTH * information + np.sqrt(constants.ROUND_VALUE * loss_rate * response_s)
        return np.asarray(np.clip(target - information, 0, limit))

    deficit = compute_deficit(loss_rate.sum(axis=0), paths.offer_variance, dynamics.drift_per_day)
    if len(shares) > 1:
        by_segment = compute_deficit(loss_rate, paths.segment_variance, dynamics.segment_drift_per_day).sum(axis=0)
        deficit = np.maximum(deficit, np.minimum(by_segment, constants.INFORMATION_GROWTH / paths.offer_variance))
    # An offer far below the best must jump further to matter, but one that has fallen can return.
    fall = paths.offer.max(axis=0) - paths.offer[-1]
    gap = np.maximum(np.log(summary.best_revenue / summary.revenue) - fall, 0.0)
    jump_loss_rate = (revenue_rate / (1 + gap**2 / (2 * constants.STORE.jump_variance)) ** 2).sum(axis=0)
    monitoring_rate, suspicion_rate = _compute_check_rates(fit, jump_loss_rate, remaining_s, response_s)
    return Need(
        deficit,
        _compute_structure_deficit(fit, compute_value(loss_rate.sum(axis=0), np.inf)),
        monitoring_rate,
        suspicion_rate + _compute_niche_deficit(fit, search_share**2 * jump_loss_rate * remaining_s) / response_s,
    )


def _compute_niche_deficit(fit: Fit, loss: FloatArray) -> FloatArray:
    """`loss` is that of a rise in all stores. Each check divides the uncertainty by about e, while one pays."""
    value = fit.structure.niche_uncertainty * constants.FAULTY_ROW_SHARE * loss
    check_count = np.log(np.maximum(value / constants.CHECK_INFORMATION, 1.0))
    known_share = 1 / (1 + fit.paths.offer_variance / (fit.structure.spread + constants.STORE_VARIANCE))
    return np.asarray(constants.CHECK_INFORMATION * check_count * known_share)


def _compute_structure_deficit(fit: Fit, mean_value: FloatArray) -> FloatArray:
    """The errors of an offer's loadings add up to an error of its rate in each store, of at most half its spread."""
    structure, rank = fit.structure, constants.FACTOR_COUNT
    information = structure.information + 2 * rank / structure.spread
    # Factors matter as far as they are found or could be hidden, and once the means show which offers compete.
    possible_variance = structure.spread - structure.store_variance + 2 * rank / information
    relevance = np.minimum(2 * possible_variance / structure.spread, 1.0) / (
        1 + fit.paths.offer_variance / structure.spread
    )
    value = rank * mean_value * relevance**2
    # A store's factors show only in offers that it measures together, so the deficit is spread over many.
    breadth = (value / (value.max() + 1e-300)) ** 0.25
    return np.asarray(np.maximum(np.sqrt(value) - information, 0.0).sum() * breadth / (breadth.sum() + 1e-9))


def _compute_check_rates(
    fit: Fit, loss_rate: FloatArray, remaining_s: FloatArray, response_s: float
) -> tuple[FloatArray, FloatArray]:
    """The time until a jump is noticed is inverse to the rate of checks, so the best rate is a square root."""
    monitoring_rate = np.sqrt(constants.MONITORING_VALUE * loss_rate * fit.paths.dynamics.jump_hazard_per_day / DAY_S)
    # A check pays only if enough time is left to use its result.
    monitoring_rate *= np.clip(monitoring_rate * remaining_s / constants.CHECK_INFORMATION, 0, 1) ** 2
    probability = fit.paths.steps.jump_probability
    suspicion = (probability * (1 - np.minimum(probability.sum(axis=0), 1)))[-MAX_EPOCH_COUNT // 2 :].sum(axis=0)
    suspicion_rate = suspicion * np.sqrt(constants.ROUND_VALUE * loss_rate / response_s)
    return monitoring_rate, np.minimum(suspicion_rate, constants.CHECK_INFORMATION / response_s)
