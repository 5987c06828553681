"""The competition between the offers for one checkout: its best revenue, each offer's regret, and its margin.

Offers are independent. Each is present with its eligible share, and its log revenue in a store is logistic. So an
offer of middling revenue matters if few customers are eligible for the better ones.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.estimation.fit import Fit

_LOGISTIC_SCALE = 0.55  # At which a logistic distribution has the variance 1.
_LEVEL_COUNT = 32
MAX_PART_CELL_COUNT = 20_000
"""Of segments times offers. With all 256 segments and 10,000 offers at once, the arrays by level would take 4 GB."""
MATCHED_SHARE = 0.7
"""Of the variance between customers. Levels cut off its tails, which a logistic distribution has."""
_EXPLOITED_SPREAD_SHARE = 1 / 3


class RevenueSummary(NamedTuple):
    """The first two are by segment, and the others by segment and offer.

    Attributes:
        best_revenue: That of a store's private decision.
        regret: That of a shared decision. An ineligible customer is served privately, and costs nothing.
        margin_density: The density at which the offer ties with the best other one, relative to `best_revenue`.
    """

    checkouts_per_s: FloatArray
    best_revenue: FloatArray
    revenue: FloatArray
    regret: FloatArray
    margin_density: FloatArray

    @property
    def loss_rates(self) -> FloatArray:
        return self.checkouts_per_s * self.best_revenue * self.margin_density

    def average_segments(self, values: FloatArray) -> FloatArray:
        return np.asarray(np.average(values, axis=0, weights=self.checkouts_per_s[:, 0]))


def summarize_revenue(
    fit: Fit, log_rate: FloatArray, served_shares: FloatArray, checkouts_per_s: FloatArray
) -> RevenueSummary:
    # With match levels, an offer's revenue also differs between customers, and private decisions use that.
    matched_variance = MATCHED_SHARE * fit.levels.customer_variance if fit.levels else 0.0
    revenue, eligible_shares = np.exp(log_rate) * fit.offers.values, fit.eligibility.shares
    log_revenue = np.log(revenue) - matched_variance / 2
    presence = served_shares * eligible_shares
    spread, error = fit.structure.spread, fit.paths.offer_variance + fit.paths.segment_variance
    scale = _LOGISTIC_SCALE * np.sqrt(spread + error + matched_variance + constants.CELL_VARIANCE)
    levels = _create_levels(log_revenue, presence, float(scale.max(where=presence > 0, initial=0.01)))
    # Stores cannot use the chain's errors, and they find only a part of their own differences.
    own_scale = _LOGISTIC_SCALE * np.sqrt(_EXPLOITED_SPREAD_SHARE * spread + matched_variance + constants.CELL_VARIANCE)
    arrays = np.broadcast_arrays(revenue, log_revenue, presence, scale, own_scale)
    step = max(1, MAX_PART_CELL_COUNT // revenue.shape[1])
    parts = (
        _integrate_levels(levels[:, start : start + step], *(each[start : start + step] for each in arrays))
        for start in range(0, len(revenue), step)
    )
    best_revenue, shortfall, density = map(np.concatenate, zip(*parts, strict=True))
    regret = eligible_shares * (shortfall + constants.MIN_COST_SHARE * best_revenue)
    density /= best_revenue * (1 + matched_variance)  # A store then learns more offers' means by itself.
    return RevenueSummary(checkouts_per_s[:, None], best_revenue, revenue, regret, density)


def _integrate_levels(
    levels: FloatArray,
    revenue: FloatArray,
    log_revenue: FloatArray,
    presence: FloatArray,
    scale: FloatArray,
    own_scale: FloatArray,
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the best revenue, each offer's shortfall and its density of ties, for some segments."""
    lowest, steps = np.exp(levels[0]), np.exp(levels) * (levels[1] - levels[0])
    above, none_above = _compare_offers(levels, log_revenue, scale, presence)
    hazards = presence * above * (1 - above) / (scale * (1 - presence * above))
    other_hazards = np.maximum(hazards.sum(axis=2, keepdims=True) - hazards, 0.0)
    density = (hazards * other_hazards * none_above * steps).sum(axis=0)

    above, none_above = _compare_offers(levels, log_revenue, own_scale, presence)
    best_revenue = ((1 - none_above) * steps).sum(axis=0) + lowest * (1 - none_above[0]) + 1e-30
    shortfall = ((1 - none_above / (1 - presence * above)) * (1 - above) * steps).sum(axis=0)
    shortfall += np.maximum(lowest - revenue, 0.0) * (1 - none_above[0])
    return best_revenue, shortfall, density


def _create_levels(log_revenue: FloatArray, presence: FloatArray, scale: float) -> FloatArray:
    """Return log revenues by level and segment. They start below about three offers of a checkout."""
    order = np.argsort(-np.where(presence > 0, log_revenue, -np.inf), axis=1)
    ranked, counts = np.take_along_axis(log_revenue, order, 1), np.take_along_axis(presence, order, 1).cumsum(axis=1)
    lowest = np.take_along_axis(ranked, (counts < np.minimum(2.99, counts[:, -1:])).sum(axis=1, keepdims=True), 1)
    highest = ranked[:, :1]
    return np.linspace(np.maximum(lowest - 2 * scale, highest - 3), highest + 5 * scale, _LEVEL_COUNT)


def _compare_offers(
    levels: FloatArray, log_revenue: FloatArray, scale: FloatArray, presence: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the probabilities that each offer exceeds each level, and that no present offer does."""
    above = np.minimum(0.5 + 0.5 * np.tanh((log_revenue - levels) / scale / 2), 1 - 1e-9)
    return above, (1 - presence * above).prod(axis=2, keepdims=True)
