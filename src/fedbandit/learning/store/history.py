"""The filter that brings a store's cohorts to the present.

    redemptions[cohort, offer] ~ Poisson(expected[cohort, offer] * level[cohort] * rate[cohort, offer])

`expected` is what the view predicts, so levels and rates are about 1. An offer has a usual rate, which drifts, and
episodes with another rate, such as a stock-out. The longer an episode has lasted, the longer it is expected to go on.

The level drifts, and it jumps: at a weekend, with a broken scanner, or while reports are held up. A store mostly serves
one offer, whose own episode looks the same until another offer is served. So the filter keeps a rival hypothesis.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.store.beam import HAZARD_PER_S, LEVEL, PROBABILITY, SCORE, Beam
from fedbandit.learning.store.dynamics import Dynamics
from fedbandit.learning.store.likelihood import TINY, compute_odds, dot_offers, sum_offers
from fedbandit.learning.store.parameters import StoreParameters
from fedbandit.learning.store.state import Table

_TYPICAL_RATE_COUNT = 50.0  # After this many redemptions, later cohorts count a quarter.


class History(NamedTuple):
    """The likeliest hypothesis.

    Attributes:
        redeemed, expected: The evidence about each offer's present usual rate.
        episode_rate, episode_size: The mean and the shape of the rate's posterior if the offer is in an episode.
        episode_odds: That it is.
        return_hazard_per_s: That this episode ends.
        episode_probabilities, levels: By cohort.
        jumps: The factor by which the level has changed into each cohort.
        held_shares: By cohort. While reports can arrive, a fall counts as reports that are held up. This share is not.
        mean_level: The store's rates over the view's, averaged over its redemptions, to which an outage adds nothing.
        rival_odds: That the rival is right, and that the offer is in an episode only under it.
        rival_ratio: The rate in that episode over the usual one.
    """

    redeemed: Table
    expected: Table
    episode_rate: Table
    episode_size: Table
    episode_odds: Table
    return_hazard_per_s: Table
    episode_probabilities: Table
    levels: Table
    jumps: Table
    held_shares: Table
    mean_level: Table
    rival_odds: Table
    rival_ratio: Table


def estimate_typical_rate(redeemed: Table, expected: Table, dynamics: Dynamics) -> Table:
    """Return the factor that is common to a store's offers at the level 1, so from their first evidence."""
    counts = sum_offers(redeemed)
    weight = 1.0 / (1.0 + (counts.cumsum(axis=0) - counts) * (1 / _TYPICAL_RATE_COUNT)) ** 2
    redeemed, expected = (weight * redeemed).sum(axis=0), (weight * expected).sum(axis=0)
    size = 1.0 / dynamics.store_variance
    pooled_rate = (sum_offers(redeemed) + size) / (sum_offers(expected) + size)
    weight = 1.0 / (1.0 + expected * pooled_rate * dynamics.usual_variance)
    return (dot_offers(weight, redeemed) + size) / (dot_offers(weight, expected) + size)


def filter_cohorts(redeemed: Table, expected: Table, dynamics: Dynamics, parameters: StoreParameters) -> History:
    typical_rate = estimate_typical_rate(redeemed, expected, dynamics)
    beam, stores, steps = Beam(expected, typical_rate, dynamics, parameters), np.arange(redeemed.shape[1]), []
    levels = np.ones((len(redeemed) + 1, len(stores), 1), np.float32)
    probabilities = np.repeat(beam.offers[PROBABILITY, :1], len(redeemed), axis=0)
    for cohort in range(dynamics.first_cohort, len(redeemed)):
        parents = beam.add_cohort(cohort, redeemed[cohort], expected[cohort])
        steps.append((cohort, parents, beam.level[LEVEL], beam.offers[PROBABILITY].copy()))
    hypotheses = np.zeros_like(stores)
    for cohort, parents, level, probability in reversed(steps):
        levels[cohort + 1], probabilities[cohort] = level[hypotheses, stores], probability[hypotheses, stores]
        hypotheses = parents[hypotheses, stores]

    levels, jumps, counts = levels[1:], levels[1:] / levels[:-1], sum_offers(redeemed)
    log_changes = (np.log(jumps) * (dynamics.open_shares[:-1] > 0.0)).cumsum(axis=0)
    held_shares = np.exp(log_changes - np.maximum.accumulate(np.maximum(log_changes, 0.0)))
    (rates, sizes), probability = beam.predict_rates(len(redeemed)), beam.offers[PROBABILITY]
    return History(
        redeemed=beam.offers[0, 0],
        expected=beam.offers[1, 0],
        episode_rate=rates[1, 0],
        episode_size=sizes[1, 0],
        episode_odds=probability[0] / np.maximum(1.0 - probability[0], TINY),
        return_hazard_per_s=beam.offers[HAZARD_PER_S, 0],
        episode_probabilities=probabilities,
        levels=levels,
        jumps=jumps,
        held_shares=held_shares,
        mean_level=typical_rate * ((counts * levels / held_shares).sum(axis=0) + 1.0) / (counts.sum(axis=0) + 1.0),
        rival_odds=compute_odds(beam.level[SCORE, 1]) * np.maximum(probability[1] - probability[0], 0.0),
        rival_ratio=rates[1, 1] / rates[0, 1],
    )
