"""The odds of the index's two point masses: that an offer is the store's best after all, and that its rate is 0.

They stand for the posterior's tails, which an offer that is not served keeps however well it is otherwise known.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import BoolArray
from fedbandit.learning.constants import OUTLIER_PROBABILITY
from fedbandit.learning.store.history import History
from fedbandit.learning.store.likelihood import compute_odds, sum_offers
from fedbandit.learning.store.parameters import StoreParameters
from fedbandit.learning.store.state import LAST, Table, sum_suffixes
from fedbandit.learning.store.trust import UsualRates, ViewPrior
from fedbandit.learning.view.prior import compute_tail_probability

_MAX_DOUBTED_RATIO = 0.75  # A smaller fall between two cohorts is drift.
_MIN_ODDS = 1e-20
MIN_PLAUSIBLE_RATE = 1e-3
"""Unless the prior says otherwise, a lower rate is likely to be 0."""
UNREDEEMED_SHARE = 0.02
"""Of the decisions, for an offer that is never redeemed but would pay at that rate."""


class Posterior(NamedTuple):
    """
    Attributes:
        redeemed, expected: By cohort, as the filter has taken them.
        unit: The present redemption rate that a relative rate of 1 stands for.
        ratio: The relative rate of each offer's likelier mode.
        best_ratio: The relative rate at which an offer would earn as much as the store's best.
        rise_ratio: The relative rate of the point mass.
    """

    redeemed: Table
    expected: Table
    history: History
    usual: UsualRates
    unit: Table
    ratio: Table
    best_ratio: Table
    rise_ratio: Table


def compute_outlier_odds(
    posterior: Posterior, view: ViewPrior, tail_share: Table, has_view: BoolArray, parameters: StoreParameters
) -> Table:
    """Return the prior odds that an offer has been the best from the start, under the view's tails or without it."""
    usual, rise_ratio = posterior.usual, posterior.rise_ratio
    log_ratios = np.log(np.maximum(rise_ratio / np.array([usual.view_rate, usual.alone_rate]), 1.0))
    variances = np.array([view.variance, np.full_like(view.variance, parameters.alone_variance / 3)])
    view_tail, alone_tail = compute_tail_probability(log_ratios, variances)
    alone_probability = usual.alone_probability + parameters.min_alone_probability
    odds: Table = view.outlier_probability + tail_share * view_tail + has_view * alone_probability * alone_tail
    return odds


def compute_rise_odds(posterior: Posterior, prior_odds: Table) -> Table:
    """`prior_odds` are those of a rise before each cohort, and after the last."""
    ratio, rise_ratio = posterior.ratio, posterior.rise_ratio
    redeemed, expected = sum_suffixes(posterior.redeemed), sum_suffixes(posterior.expected * posterior.history.levels)
    scores = redeemed * np.log(rise_ratio / ratio) - expected * (rise_ratio - ratio)
    # Odds above 1 are the body's matter. Unbounded, they would outweigh the evidence of a later fall.
    max_scores = np.minimum.accumulate(scores[::-1])[::-1]
    odds: Table = np.minimum(
        compute_odds(np.minimum(np.log(prior_odds + _MIN_ODDS) + scores, max_scores)).sum(axis=0), 1.0
    )
    return odds


def compute_best_probability(posterior: Posterior) -> Table:
    """Return the probability that an offer's usual rate is the store's best, by a logistic distribution."""
    usual = posterior.usual
    odds = compute_odds(np.log(usual.rate / posterior.best_ratio) * np.sqrt(3.0 * usual.size))
    probability: Table = odds / (1.0 + odds)
    return probability


def compute_runner_up_odds(posterior: Posterior, pending: Table, parameters: StoreParameters) -> Table:
    """Return the odds that a fall of the level is the leader's alone, which makes the runner-up the best.

    The other offers' evidence since the fall decides that. Their `pending` decisions count as if they confirmed it, so
    that a test waits for its outcomes.
    """
    levels, ratio, size = posterior.history.levels, posterior.ratio, posterior.usual.size
    is_follower = (standing := ratio / posterior.best_ratio) < standing.max(axis=1, keepdims=True)
    standing *= is_follower
    second_standing, fall = standing.max(axis=1, keepdims=True), np.minimum(levels[LAST] / levels[:-1], 1.0)
    expected = sum_suffixes(posterior.expected)[1:-1] * ratio * levels[:-1]
    weight = is_follower * size / (size + expected * np.sqrt(fall))
    observed = sum_offers(weight * sum_suffixes(posterior.redeemed)[1:-1])
    predicted = sum_offers(weight * expected)
    awaited = parameters.probe_scale * sum_offers(is_follower * pending * ratio * posterior.unit)
    scores = -(observed + awaited * fall) * np.log(fall) - (predicted + awaited) * (1.0 - fall)
    steps = np.maximum(1.0 - levels[1:] / (_MAX_DOUBTED_RATIO * levels[:-1]), 0.0) * (fall < second_standing)
    steps *= np.maximum.accumulate(levels[:0:-1])[::-1] < _MAX_DOUBTED_RATIO * levels[:-1]  # It has not been undone.
    # A fall is less likely to be the leader's where reports are already held up, or where the level has jumped before.
    prior_odds = steps**2 * posterior.history.held_shares[:-1] / (1.0 + posterior.history.jump_counts[:-1]) ** 3
    odds = parameters.leader_fall_odds * (prior_odds * compute_odds(np.minimum(scores, 0.0))).sum(axis=0)
    runner_up_odds: Table = odds * (is_follower & (standing >= second_standing))
    return runner_up_odds


def compute_zero_odds(posterior: Posterior, prior_rate: Table, checkout_count: Table) -> Table:
    """Return the odds of the rate 0 against the lowest plausible rate, for an offer that was never redeemed.

    A Gamma posterior's mean falls only as 1 / exposure, so without them a high enough value takes every checkout.
    """
    levels = posterior.history.levels
    exposure = (posterior.expected * levels).sum(axis=0) / (
        prior_rate * np.minimum(posterior.history.mean_level, levels[LAST])
    )
    scores = np.minimum(prior_rate, MIN_PLAUSIBLE_RATE) * (exposure - UNREDEEMED_SHARE * checkout_count)
    odds: Table = OUTLIER_PROBABILITY * compute_odds(scores) * (posterior.redeemed.sum(axis=0) <= 0.0)
    return odds
