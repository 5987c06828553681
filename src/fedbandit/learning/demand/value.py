"""The one rule for evidence: ask for it while the regret that it saves exceeds the regret of its shared decisions.

It saves regret in three ways. An error of variance V in an offer's mean costs each checkout V times the density of
stores for which the offer is on the margin of being the best. An undetected jump costs each checkout a share of the
best revenue, and an undetected niche costs that in a few stores. Information is measured in expected redemptions of a
Poisson count.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.demand.revenue import RevenueSummary
from fedbandit.learning.estimation.fit import Fit
from fedbandit.learning.view.prior import MAX_TIME_BIN_COUNT
from fedbandit.protocol.clock import DAY_S


class Stakes(NamedTuple):
    """What is at stake, by offer. Money is in the unit of the offers' values.

    Attributes:
        decision_cost: The regret of a shared decision, plus the price of its customer.
        loss_rate: The chain's loss per second and unit of variance of the mean.
        jump_loss_rate: Its loss per second while a jump is unnoticed.
        age_s: The time for which the stores have learned about the offer by themselves.
        remaining_s: The time for which they can use evidence.
        lifetime_s: The time in which drift outdates what the chain knows.
        self_learning_s: After a time t, a store relies on the chain's precision by (1 + t / this) ** -2.
    """

    decision_cost: FloatArray
    loss_rate: FloatArray
    jump_loss_rate: FloatArray
    age_s: FloatArray
    remaining_s: FloatArray
    lifetime_s: FloatArray
    self_learning_s: FloatArray

    def select_offers(self, offer_indexes: IndexArray) -> "Stakes":
        return Stakes._make(column[offer_indexes] for column in self)

    def compute_horizon_s(self, latency_s: FloatArray | float) -> FloatArray:
        """Return the time for which the stores rely on evidence that arrives after `latency_s`."""
        start = 1 + (np.minimum(self.age_s, self.lifetime_s) + latency_s) / self.self_learning_s
        end = start + np.clip(self.remaining_s - latency_s, 0, self.lifetime_s) / self.self_learning_s
        return np.asarray(self.self_learning_s * (1 / start - 1 / end))

    def compute_target(self, cost: FloatArray, latency_s: FloatArray | float) -> FloatArray:
        """Return the information at which one more unit just pays its `cost`."""
        return np.asarray(np.sqrt(self.loss_rate * self.compute_horizon_s(latency_s) / cost))

    def compute_deficit(self, cost: FloatArray, variance: FloatArray, latency_s: FloatArray | float) -> FloatArray:
        """Return the information for one round. It shows which offers still compete, but the stores wait for it."""
        information = 1 / (variance + 1e-9)
        limit = constants.INFORMATION_GROWTH * information
        limit = limit + np.sqrt(constants.ROUND_VALUE * self.loss_rate / cost * latency_s)
        return np.asarray(np.clip(self.compute_target(cost, latency_s) - information, 0, limit))


def compute_chain_weight(store_count: int) -> float:
    """Return how far a chain acts on its model, from 0 to 1. A few stores cannot check the model, and learn alone."""
    return 1 / (1 + (constants.SMALL_CHAIN_SIZE / store_count) ** 3)


def compute_falls(fit: Fit) -> FloatArray:
    """Return how far each offer's log rate is below its peak."""
    return np.asarray(fit.paths.offer.max(axis=0) - fit.paths.offer[-1])


def compute_stakes(
    fit: Fit, summary: RevenueSummary, age_s: FloatArray, remaining_s: FloatArray, redemptions_per_s: float
) -> Stakes:
    """`redemptions_per_s` is that of a typical store."""
    spread = float(np.median(fit.structure.spread)) + constants.STORE_VARIANCE / 2
    paths = fit.paths
    # An offer far below the best must jump further to matter, but one that has fallen can return.
    gap = np.maximum(np.log(summary.best_revenue / summary.revenue) - compute_falls(fit), 0.0)
    jump_loss_rates = (
        summary.checkouts_per_s
        * fit.eligibility.shares
        * summary.best_revenue
        / (1 + gap**2 / (2 * constants.STORE.jump_variance)) ** 2
    )
    return Stakes(
        summary.average_segments(summary.regret),
        summary.loss_rates.sum(axis=0),
        jump_loss_rates.sum(axis=0),
        age_s,
        remaining_s,
        paths.offer_variance * DAY_S / paths.dynamics.drift_per_day,
        _add_delays_s(fit, constants.SELF_LEARNING_COUNT / (spread * redemptions_per_s)),
    )


def _add_delays_s(fit: Fit, duration_s: float) -> FloatArray:
    """Return, by offer, the time in which a store gets the reports that `duration_s` would give without any delay."""
    times_s = duration_s * np.geomspace(1, 1000, 31)[:, None]
    shares = fit.delays.predict_shares(times_s / 2)
    return np.asarray(times_s[:, 0][(times_s * shares < 0.9 * duration_s)[:-1].sum(axis=0)])


def compute_mean_deficit(
    fit: Fit, summary: RevenueSummary, stakes: Stakes, cost: FloatArray, latency_s: float, pending: FloatArray
) -> FloatArray:
    """Return the information that this round asks for about each offer's mean, in the chain and in its segments.

    `pending` is the information in flight.
    """
    paths = fit.paths
    deficit = stakes.compute_deficit(cost, 1 / (1 / paths.offer_variance + pending), latency_s)
    if len(summary.revenue) == 1:
        return deficit
    lifetime_s = paths.segment_variance * DAY_S / paths.dynamics.segment_drift_per_day
    by_segment = stakes._replace(loss_rate=summary.loss_rates, lifetime_s=lifetime_s)
    total = by_segment.compute_deficit(cost, paths.segment_variance, latency_s).sum(axis=0) - pending
    return np.asarray(np.maximum(deficit, np.minimum(total, constants.INFORMATION_GROWTH / paths.offer_variance)))


def compute_check_deficit(loss: FloatArray) -> FloatArray:
    """`loss` is expected, in units of information. Each check divides the odds by about e, while one pays."""
    return np.asarray(constants.CHECK_INFORMATION * np.log(np.maximum(loss / constants.CHECK_INFORMATION, 1.0)))


def compute_niche_deficit(fit: Fit, loss: FloatArray) -> FloatArray:
    """`loss` is that of a rise in all stores."""
    known_share = 1 / (1 + fit.paths.offer_variance / (fit.structure.spread + constants.STORE_VARIANCE))
    return known_share * compute_check_deficit(fit.structure.niche_uncertainty * constants.FAULTY_ROW_SHARE * loss)


def compute_structure_deficit(fit: Fit, mean_value: FloatArray) -> FloatArray:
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


def compute_check_rates(
    fit: Fit, loss_rate: FloatArray, remaining_s: FloatArray, response_s: float
) -> tuple[FloatArray, FloatArray]:
    """The time until a jump is noticed is inverse to the rate of checks, so the best rate is a square root."""
    monitoring_rate = np.sqrt(loss_rate * fit.paths.dynamics.jump_hazard_per_day / DAY_S)
    # A check pays only if enough time is left to use its result.
    monitoring_rate *= np.clip(monitoring_rate * remaining_s / constants.CHECK_INFORMATION, 0, 1) ** 2
    probability = fit.paths.steps.jump_probability
    suspicion = (probability * (1 - np.minimum(probability.sum(axis=0), 1)))[-MAX_TIME_BIN_COUNT // 2 :].sum(axis=0)
    suspicion_rate = suspicion * np.sqrt(constants.ROUND_VALUE * loss_rate / response_s)
    suspicion_rate *= np.minimum(loss_rate * remaining_s / constants.CHECK_INFORMATION, 1.0) ** 2
    return monitoring_rate, np.minimum(suspicion_rate, constants.CHECK_INFORMATION / response_s)
