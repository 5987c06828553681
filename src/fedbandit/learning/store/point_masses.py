"""The odds of the index's two point masses: that an offer is the store's best after all, and that its rate is 0.

They stand for the posterior's tails, which an offer that is not served keeps however well it is otherwise known.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import BoolArray
from fedbandit.learning.constants import OUTLIER_PROBABILITY
from fedbandit.learning.store.history import History
from fedbandit.learning.store.likelihood import TINY, compute_odds, dot_offers, sum_offers
from fedbandit.learning.store.parameters import StoreParameters
from fedbandit.learning.store.state import LAST, Table, sum_suffixes
from fedbandit.learning.store.trust import UsualRates, ViewPrior
from fedbandit.learning.view.prior import compute_tail_probability

_FOLLOWER_EXPONENT = 6
_MIN_ODDS = 1e-20
MIN_PLAUSIBLE_RATE = 1e-3
"""Unless the prior says otherwise, a lower rate is likely to be 0."""
UNREDEEMED_SHARE = 0.02
"""Of the decisions, for an offer that is never redeemed but would pay at that rate."""


class TopLifts(NamedTuple):
    """Where each offer competes best if checkouts have match levels.

    Attributes:
        lifts: The highest lift that the offer has at more than a few checkouts.
        unmatched_shares: From 0 to 1, how far it lacks the levels at which other offers win.
    """

    lifts: Table
    unmatched_shares: Table


NO_LIFTS = TopLifts(np.ones((1, 1), np.float32), np.zeros((1, 1), np.float32))


class Posterior(NamedTuple):
    """
    Attributes:
        redeemed, expected: By cohort, as the filter has taken them.
        unit: The present redemption rate that a relative rate of 1 stands for.
        ratio: The relative rate of each offer's likelier mode.
        best_ratio: The relative rate at which an offer would earn as much as the store's best, each at its top lift.
        rise_ratio: The relative rate of the point mass.
        unmatched_shares: Those of `TopLifts`, as far as the chain neither knows the mean nor is measuring it.
    """

    redeemed: Table
    expected: Table
    history: History
    usual: UsualRates
    unit: Table
    ratio: Table
    best_ratio: Table
    rise_ratio: Table
    unmatched_shares: Table


def compute_outlier_odds(
    posterior: Posterior, view: ViewPrior, tail_share: Table, has_view: BoolArray, parameters: StoreParameters
) -> Table:
    """Return the prior odds that an offer has been the best from the start, under the view's tails or without it."""
    usual, rise_ratio = posterior.usual, posterior.rise_ratio
    log_ratios = np.log(np.maximum(rise_ratio / np.array([usual.view_rate, usual.alone_rate]), 1.0))
    variances = np.array([view.variance, np.full_like(view.variance, parameters.alone_variance / 3)])
    view_tail, alone_tail = compute_tail_probability(log_ratios, variances)
    alone_probability = usual.alone_probability + parameters.missed_best_probability / rise_ratio.shape[1]
    odds: Table = view.outlier_probability + tail_share * view_tail + has_view * alone_probability * alone_tail
    return odds


def compute_unmatched_odds(posterior: Posterior, parameters: StoreParameters) -> Table:
    """Return the prior odds that an offer is the best although few customers match it, as a coupon for any basket is.

    Levels do not describe such an offer, so nothing but a test or the view's evidence shows its rate.
    """
    shares = posterior.unmatched_shares
    odds: Table = parameters.unmatched_odds * shares / (1.0 + sum_offers(shares) / parameters.unmatched_offer_count)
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


def compute_best_probability(rate: Table, size: Table, best_ratio: Table) -> Table:
    """Return the probability that a rate with this mean and shape exceeds `best_ratio`, by a logistic distribution."""
    odds = compute_odds(np.log(rate / best_ratio) * np.sqrt(3.0 * size))
    probability: Table = odds / (1.0 + odds)
    return probability


def compute_recovery_odds(posterior: Posterior, view: ViewPrior) -> Table:
    """Return, by cohort, the odds that an uncertain episode ends after it, and that the offer is then the best.

    The filter has given most of such an episode's evidence to the usual rate, so only the prior can show that.
    """
    history = posterior.history
    before = history.episode_probabilities
    after = np.concatenate([before[1:], [history.episode_odds / (1.0 + history.episode_odds)]])
    best_probability = compute_best_probability(posterior.usual.view_rate, 1.0 / view.variance, posterior.best_ratio)
    odds: Table = np.maximum(before - after, 0.0) * (1.0 - before) * (before * best_probability) ** 2
    return odds


def compute_rival_odds(posterior: Posterior, pending: Table, parameters: StoreParameters) -> Table:
    """Return the odds that a fall of the level is the leader's alone, for the followers that are best in that case.

    They fall with the followers' `pending` decisions, so that a test awaits its outcomes. A deep fall needs few.
    """
    history, standing = posterior.history, posterior.ratio / posterior.best_ratio
    is_leader = (standing >= standing.max(axis=1, keepdims=True)).astype(np.float32)
    standing, fall = standing * (1.0 - is_leader), np.minimum(dot_offers(is_leader, history.rival_ratio), 1.0)
    awaited = dot_offers(pending * (1.0 - is_leader), posterior.best_ratio * posterior.unit)
    scores = awaited * (np.log(np.minimum(fall, history.held_shares[LAST]) + TINY) - 1.0) * parameters.probe_scale
    odds = parameters.rival_scale * dot_offers(is_leader, history.rival_odds) * compute_odds(scores)
    odds *= 1.0 - history.held_shares[LAST]
    shares = (standing / (standing.max(axis=1, keepdims=True) + TINY)) ** _FOLLOWER_EXPONENT
    rival_odds: Table = odds * shares * np.maximum(standing - fall, 0.0) / (standing + TINY)
    return rival_odds


def compute_zero_odds(posterior: Posterior, prior_rate: Table, checkout_count: Table) -> Table:
    """Return the odds of the rate 0 against the lowest plausible rate, for an offer that was never redeemed.

    A Gamma posterior's mean falls only as 1 / exposure, so without them a high enough value takes every checkout.
    """
    levels = posterior.history.levels
    exposure = (posterior.expected * levels).sum(axis=0) / (prior_rate * np.minimum(levels[LAST], 1.0))
    scores = np.minimum(prior_rate, MIN_PLAUSIBLE_RATE) * (exposure - UNREDEEMED_SHARE * checkout_count)
    odds: Table = OUTLIER_PROBABILITY * compute_odds(scores) * (posterior.redeemed.sum(axis=0) <= 0.0)
    return odds
