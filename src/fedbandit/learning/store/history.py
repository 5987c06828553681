"""The filter that brings a store's cohorts to the present.

    redemptions[cohort, offer] ~ Poisson(expected[cohort, offer] * level[cohort] * rate[cohort, offer])

`expected` is what the view predicts, so levels and rates are about 1. An offer has a usual rate, which drifts, and
episodes with another rate, such as a stock-out. The longer an episode has lasted, the longer it is expected to go on.
Each offer has an interacting multiple model filter (Blom and Bar-Shalom, 1988), with a Gamma posterior for each mode.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import BoolArray
from fedbandit.learning.store.level_filter import LevelFilter, Predictions
from fedbandit.learning.store.likelihood import TINY, compute_log_marginal, compute_odds, sum_offers
from fedbandit.learning.store.parameters import StoreParameters
from fedbandit.learning.store.state import COHORT_COUNT, Table
from fedbandit.protocol.clock import DAY_S

_MIN_ONSET_PROBABILITY = 1e-7
_INITIAL_EPISODE_RATE = 0.08
_MAX_DRIFT_SQUARE = 9.0  # A change of over three standard deviations is a jump.


class Dynamics(NamedTuple):
    """What is expected to change. The first four have one row for each cohort, and then one for the present.

    Attributes:
        interval_s: Since the previous cohort, by store.
        variance: Of an offer's drift in that interval.
        level_variance: Of the level's drift in that interval. The first row has the level's prior variance.
        is_open: Whether reports may still arrive.
        usual_variance: Of a usual rate before any evidence.
        zero_probability: That an offer is in an episode from the start, and for ever.
    """

    interval_s: Table
    variance: Table
    level_variance: Table
    is_open: BoolArray
    usual_variance: Table
    zero_probability: Table


class History(NamedTuple):
    """
    Attributes:
        redeemed, expected: The evidence about each offer's present usual rate.
        episode_rate, episode_size: The mean and the shape of the rate's posterior if the offer is in an episode.
        episode_odds: That it is.
        return_hazard_per_s: That this episode ends.
        episode_probabilities: By cohort.
        levels, jumps, jump_counts, held_shares: By cohort, as in `LevelFilter`.
        mean_level: Over the store's redemptions, to which an outage adds nothing.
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
    jump_counts: Table
    held_shares: Table
    mean_level: Table


def estimate_excess_drift(
    redeemed: Table, expected: Table, interval_s: Table, drift_per_s: Table, parameters: StoreParameters
) -> Table:
    """Return the variance per second of each store's log rates beyond `drift_per_s`, from successive cohorts."""
    scale_per_s, interval_s = parameters.excess_drift_per_day / DAY_S, interval_s[1:-1]
    total, share = redeemed[:-1] + redeemed[1:], expected[:-1] / (expected[:-1] + expected[1:] + TINY)
    precision = total * share * (1.0 - share)
    damping = 1.0 / (1.0 + precision * (interval_s * (drift_per_s + scale_per_s)))
    squares = (redeemed[:-1] - total * share) ** 2 / (precision + TINY) * damping
    weight = precision * damping * (interval_s * scale_per_s) * (squares < _MAX_DRIFT_SQUARE)
    weight *= squares.max(axis=2, keepdims=True) < _MAX_DRIFT_SQUARE * 4  # That jump may be the level's.
    score, information = (weight * (squares - 1.0 + weight)).sum(axis=(0, 2)), (weight**2).sum(axis=(0, 2))
    excess_per_s: Table = scale_per_s * np.maximum(score, 0.0) / (information + 1.0)
    return excess_per_s[:, None]


class _OfferFilter:
    """The first axis of the arrays by mode has the usual rate, and then the rate in an episode."""

    def __init__(self, dynamics: Dynamics, parameters: StoreParameters) -> None:
        self._dynamics, self._jump_size = dynamics, parameters.jump_size
        self._new_hazard_per_s = parameters.return_hazard_per_day / DAY_S
        onset_hazard_per_s = parameters.episode_hazard_per_day / DAY_S
        self._onset = _MIN_ONSET_PROBABILITY - np.expm1(dynamics.interval_s * -onset_hazard_per_s)
        self._prior = np.array([[1.0 / dynamics.usual_variance] * 2] * 2)
        """By mode, the redemptions and the expected redemptions that the prior stands for."""
        self._prior[1, 0], self._prior[1, 1] = self._jump_size, self._jump_size / parameters.episode_rate
        self.evidence = np.zeros_like(self._prior)
        self.evidence[1, 1] = self._jump_size / _INITIAL_EPISODE_RATE - self._prior[1, 1]
        self.probability = np.minimum(dynamics.zero_probability + parameters.initial_episode_probability, 1.0)
        self.hazard_per_s = self._new_hazard_per_s * (parameters.initial_episode_probability / self.probability) ** 2

    def predict_rates(self, cohort: int) -> Predictions:
        """Let the time since the previous cohort pass. Change is the only reason for which evidence loses weight."""
        onset, variance, evidence = self._onset[cohort], self._dynamics.variance[cohort], self.evidence
        survival = 1.0 / (1.0 + self.hazard_per_s * self._dynamics.interval_s[cohort])
        continued = self.probability * survival * (1.0 - onset)
        self.probability = probability = continued + onset
        share = continued / probability
        self.hazard_per_s = self._new_hazard_per_s + share * (self.hazard_per_s * survival - self._new_hazard_per_s)
        usual = self._prior[0] + evidence[0]
        evidence[0] /= 1.0 + variance * evidence[0, 1] * usual[0] / usual[1]
        variance = variance + (1.0 - share) / self._jump_size
        evidence[1] *= share / (1.0 + variance * np.maximum(evidence[1, 0], evidence[1, 1]))
        posterior = self._prior + evidence
        self.sizes, self.rates = posterior[:, 0], posterior[:, 0] / posterior[:, 1]
        is_episode = probability > 0.5
        return Predictions(
            np.where(is_episode, self.rates[1], self.rates[0]),
            np.where(is_episode, self.sizes[1], self.sizes[0]),
            self.rates[0],
            np.maximum(np.minimum(probability, 1.0 - probability), 0.0) + onset,
        )

    def add_evidence(self, evidence: Table) -> None:
        log_marginals = compute_log_marginal(evidence[0], evidence[1] * self.rates, self.sizes)
        odds = self.probability * compute_odds(log_marginals[1] - log_marginals[0])
        self.probability = odds / (odds + np.maximum(1.0 - self.probability, TINY))
        self.evidence[0] += (1.0 - self.probability) * evidence
        self.evidence[1] += evidence


def filter_cohorts(redeemed: Table, expected: Table, dynamics: Dynamics, parameters: StoreParameters) -> History:
    evidence, offers = np.stack([redeemed, expected], axis=1), _OfferFilter(dynamics, parameters)
    level = LevelFilter(evidence, dynamics.interval_s, dynamics.level_variance, dynamics.is_open, parameters)
    rows = []
    for cohort in range(COHORT_COUNT):
        weighted = evidence[cohort] * level.add_cohort(cohort, offers.predict_rates(cohort))
        weighted[1] *= level.level
        offers.add_evidence(weighted)
        rows.append((offers.probability, level.level, level.jump, level.jump_count, level.held_share))
    offers.predict_rates(COHORT_COUNT)
    odds = offers.probability / np.maximum(1.0 - offers.probability, TINY)
    present = *offers.evidence[0], offers.rates[1], offers.sizes[1], odds, offers.hazard_per_s
    probabilities, levels, jumps, jump_counts, held_shares = map(np.array, zip(*rows, strict=True))
    counts = sum_offers(redeemed)
    mean_level = ((counts * levels / held_shares).sum(axis=0) + 1.0) / (counts.sum(axis=0) + 1.0)
    return History._make([*present, probabilities, levels, jumps, jump_counts, held_shares, mean_level])
