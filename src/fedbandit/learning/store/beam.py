"""One step of the filter of `history`: two hypotheses about the level's jumps, each with its own filters of the offers.

Each offer has an interacting multiple model filter (Blom and Bar-Shalom, 1988), with a Gamma posterior for its usual
rate and one for its rate in an episode.
"""

import numpy as np

from fedbandit.learning.arrays import IndexArray
from fedbandit.learning.store.dynamics import Dynamics
from fedbandit.learning.store.likelihood import (
    MAX_LOG_ODDS,
    TINY,
    clip_values,
    compute_log_marginal,
    dot_offers,
    sum_offers,
)
from fedbandit.learning.store.parameters import StoreParameters
from fedbandit.learning.store.state import Table
from fedbandit.protocol.clock import DAY_S

# Rows of `Beam.offers`. The first two are a usual rate's redemptions and expected ones, and the next two an episode's.
PROBABILITY = 4  # That the offer is in an episode.
HAZARD_PER_S = 5  # That this episode ends.
# Rows of `Beam.level`.
LEVEL, _VARIANCE, SCORE = range(3)  # The score is the log odds against the first hypothesis.
_FALL_COUNT = 3
_JUMP_SQUARE = 4  # Of the log of the jump into the last cohort.
_RISE = 5  # That log, if the jump is a rise.
_SPIKE_PENALTY = 12.0  # In log odds, of a rise by a factor of e that is undone in the next cohort.
_NEGLIGIBLE_SQUARE = 0.03  # Of a difference between two levels.
_LOG_JUMP_RANGE = -1.0, 2.0
_MIN_LEVEL = _MIN_VARIANCE = 1e-4


class Beam:
    """The axes of `offers` and `level` are (row, hypothesis, store, offer). The likelier hypothesis comes first.

    The level starts at 1, and only changes move it. If it also had to learn the store's constant factor, which is
    `typical_rate`, it would go on to take a part of the leader's lead, and pass that on to the other offers.
    """

    def __init__(self, expected: Table, typical_rate: Table, dynamics: Dynamics, parameters: StoreParameters) -> None:
        self._dynamics, self._parameters, shape = dynamics, parameters, dynamics.usual_variance.shape
        self._stores, size, initial = np.arange(shape[0]), parameters.jump_size, parameters.initial_episode_probability
        self._prior = np.empty((4, 1, *shape), np.float32)
        self._prior[0], self._prior[2] = 1.0 / dynamics.usual_variance, size
        self._prior[1], self._prior[3] = self._prior[0] / typical_rate, size / parameters.episode_rate / typical_rate
        self.offers = np.zeros((6, 2, *shape), np.float32)
        self.offers[3] = self._prior[3] * (parameters.episode_rate / parameters.initial_episode_rate - 1.0)
        self.offers[PROBABILITY] = probability = np.minimum(dynamics.zero_probability + initial, 1.0)
        self.offers[HAZARD_PER_S] = parameters.return_hazard_per_day / DAY_S * (initial / probability) ** 2
        self.level = np.zeros((6, 2, shape[0], 1), np.float32)
        self.level[LEVEL], self.level[SCORE, 1] = 1.0, -MAX_LOG_ODDS

        # A jump falls within a cohort, in which some offers were served before it and others after it.
        self._straddle_scales = parameters.straddle_scale * dynamics.straddle_shares
        self._step_scales = self._straddle_scales.min(axis=2, keepdims=True)
        is_short = (self._step_scales >= parameters.straddle_scale * 0.99) & (dynamics.open_shares[:-1] <= 0.0)
        self._spike_penalties = is_short * np.float32(_SPIKE_PENALTY)
        interval_days, is_served = dynamics.interval_s * (1 / DAY_S), sum_offers(expected) > 0.0
        self._onset = -np.expm1(interval_days * -parameters.episode_hazard_per_day)
        self._rise_odds = interval_days * parameters.level_rise_hazard_per_day + TINY
        # The longer reports have been missing, the less likely they are to be held up.
        late_hazard_per_day = dynamics.open_shares**3 * parameters.late_hazard_per_day
        self._fall_odds = (interval_days * (parameters.level_fall_hazard_per_day + late_hazard_per_day))[:-1] + TINY
        self._fall_odds += dynamics.discounts + (is_served & (is_served.cumsum(axis=0) == 1)) * np.float32(initial)

    def predict_rates(self, cohort: int) -> tuple[Table, Table]:
        """Let the time since the previous cohort pass, and return the rates' means and shapes by mode.

        Change is the only reason for which evidence loses weight.
        """
        offers, onset, variance = self.offers, self._onset[cohort], self._dynamics.variance[cohort]
        survival = 1.0 / (1.0 + offers[HAZARD_PER_S] * self._dynamics.interval_s[cohort])
        continued = np.maximum(offers[PROBABILITY] * survival * (1.0 - onset), TINY)
        share = continued / np.add(continued, onset, out=offers[PROBABILITY])
        new_hazard_per_s = self._parameters.return_hazard_per_day / DAY_S
        offers[HAZARD_PER_S] = new_hazard_per_s + share * (offers[HAZARD_PER_S] * survival - new_hazard_per_s)
        usual = self._prior[:2] + offers[:2]
        offers[:2] /= 1.0 + variance * offers[1] * usual[0] / usual[1]
        variance = variance + (1.0 - share) / self._parameters.jump_size
        offers[2:4] *= share / (1.0 + variance * np.maximum(offers[2], offers[3]))
        posterior = self._prior + offers[:4]
        return posterior[::2] / posterior[1::2], posterior[::2]

    def add_cohort(self, cohort: int, redeemed: Table, expected: Table) -> IndexArray:
        """Branch each hypothesis into a drift and a jump of the level, and keep two branches. Return their parents."""
        means, sizes = self.predict_rates(cohort)
        means, variances, probability = means * expected, 1.0 / sizes, self.offers[PROBABILITY]
        predicted = means[0] + probability * (means[1] - means[0])
        variance = variances[0] + probability * (variances[1] - variances[0])
        branches = self._branch_level(cohort, redeemed, predicted, variance)

        sizes = 1.0 / (variances[:, None] + branches[_JUMP_SQUARE] * self._straddle_scales[cohort])
        scores = compute_log_marginal(redeemed, means[:, None] * branches[LEVEL], sizes)
        max_score = np.maximum(scores[0], scores[1])
        weights = np.exp(np.maximum(scores - max_score, -MAX_LOG_ODDS))
        weights[1] *= probability
        total = weights[0] * np.maximum(1.0 - probability, TINY) + weights[1]
        branches[SCORE] += sum_offers(max_score + np.log(total))

        branches = branches.reshape(len(branches), 4, -1, 1)
        kept, stores = self._select_branches(branches[..., 0]), self._stores
        level, offers = self.level, self.offers = branches[:, kept, stores], self.offers[:, kept % 2, stores]
        level[SCORE] -= level[SCORE, 0]
        offers[PROBABILITY] = probability = (weights[1] / total).reshape(4, *redeemed.shape)[kept, stores]
        evidence = np.empty((2, *probability.shape), np.float32)
        evidence[0], evidence[1] = redeemed, expected * level[LEVEL]
        offers[:2] += (1.0 - probability) * evidence
        offers[2:4] += evidence
        return kept % 2

    def _branch_level(self, cohort: int, redeemed: Table, predicted: Table, offer_variance: Table) -> Table:
        """Return `level` with an axis for the branch after the first. Its score lacks the likelihood of `redeemed`."""
        level, variance, score, fall_count, jump_square, rise = self.level
        parameters, branches = self._parameters, np.zeros((6, 2, *level.shape), np.float32)
        mean, prior_variance = np.array([level, np.maximum(level, 1.0)]), branches[_VARIANCE]
        variance = variance + self._dynamics.level_variance[cohort] + jump_square * self._step_scales[cohort - 1]
        prior_variance[0], prior_variance[1] = np.maximum(variance, _MIN_VARIANCE), 1 / parameters.jump_size
        # An offer counts as far as its rate is known, and for a drift only if it is near the level's prior.
        predicted = predicted * mean
        ratio = (1.0 + prior_variance * sum_offers(redeemed)) / (1.0 + prior_variance * sum_offers(predicted))
        weight = 1.0 / (1.0 + ratio * predicted * offer_variance)
        residual_variance = predicted[0] * (1.0 + predicted[0] * (offer_variance + prior_variance[0])) + 1.0
        weight[0] /= 1.0 + ((redeemed - predicted[0]) ** 2 / (parameters.outlier_square * residual_variance)) ** 2
        gain = 1.0 + prior_variance * dot_offers(weight, redeemed)
        ratio = gain / (1.0 + prior_variance * dot_offers(weight, predicted))
        branches[LEVEL] = np.maximum(mean * ratio, _MIN_LEVEL)
        branches[SCORE] = score + (np.log(ratio) + 1.0 - ratio) / prior_variance - 0.5 * np.log(gain)
        prior_variance /= gain

        log_jump = np.log(branches[LEVEL, 1] / level)
        is_fall = log_jump < 0.0
        fall_odds = self._fall_odds[cohort] + np.minimum(jump_square, 1.0) ** 4  # A large jump may have a second step.
        branches[SCORE, 1] += np.log(np.where(is_fall, fall_odds, self._rise_odds[cohort]))
        branches[_FALL_COUNT, 0], branches[_FALL_COUNT, 1] = fall_count, fall_count + is_fall
        branches[_JUMP_SQUARE, 1] = clip_values(log_jump, *_LOG_JUMP_RANGE) ** 2
        # A spike in one short, closed cohort is rather an offer that is good and was served alone.
        undone = np.minimum(np.maximum(np.log(level / branches[LEVEL]), 0.0), rise)
        branches[SCORE] -= undone**2 * self._spike_penalties[cohort - 1]
        branches[_RISE, 1] = np.maximum(log_jump, 0.0)
        return branches

    def _select_branches(self, branches: Table) -> IndexArray:
        """Return the likeliest branch, and the rival whose loss would cost most.

        That one is likely, its evidence shows another level, and it has few falls: many branches differ only in the
        time of a fall, and would displace the one in which the leader alone has fallen.
        """
        (levels, variances, scores), stores, parameters = branches[: SCORE + 1], self._stores, self._parameters
        best = scores.argmax(axis=0)
        square = (1.0 - levels[best, stores] / levels) ** 2
        distinctness = square / (square + parameters.outlier_square * (variances + _NEGLIGIBLE_SQUARE)) + TINY
        priority = scores + parameters.rival_weight * (np.log(distinctness) - branches[_FALL_COUNT])
        priority[best, stores] = -np.inf
        return np.array([best, priority.argmax(axis=0)])
