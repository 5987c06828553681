"""The level, which multiplies the rates of all of a store's offers. It drifts, and it jumps.

A jump may be a weekend, a broken scanner, or reports that are held up. A store mostly serves one offer, whose own
change looks the same. So the evidence from a cohort on says whether something has jumped there, and the next evidence
of the other offers says whether they have too. The filter takes the likelier answer.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import BoolArray
from fedbandit.learning.store.likelihood import (
    MAX_LOG_ODDS,
    TINY,
    clip_values,
    compute_log_marginal,
    compute_odds,
    pool_cohorts,
    sum_offers,
)
from fedbandit.learning.store.parameters import StoreParameters
from fedbandit.learning.store.state import COHORT_COUNT, Table
from fedbandit.protocol.clock import DAY_S

_MIN_LEVEL, _MAX_LEVEL = 1e-4, 1e3


class Predictions(NamedTuple):
    """Each offer's rate before a cohort's evidence.

    Attributes:
        rate, size: The mean and the shape of the likelier mode.
        change_odds: That the offer is not in that mode.
    """

    rate: Table
    size: Table
    usual_rate: Table
    change_odds: Table


def look_ahead(evidence: Table, information: Table, count: float) -> Table:
    """Add to each cohort's `evidence` as much of the later evidence as brings its `information` to `count`."""
    sums, total, missing = evidence.copy(), information[-1], np.maximum(count - information, TINY)
    for cohort in range(COHORT_COUNT - 2, -1, -1):
        share = missing[cohort] / np.maximum(total, missing[cohort])
        sums[cohort] += share * sums[cohort + 1]
        total = information[cohort] + share * total
    return sums


class LevelFilter:
    """Call `add_cohort` for each cohort, oldest first.

    Attributes:
        held_share: While reports can arrive, a fall counts as reports that are held up. This share of them is not.
        jump: The factor by which the level has jumped into the last cohort.
        jump_count: The jumps so far. Those below a factor of e count in part.
    """

    def __init__(
        self,
        evidence: Table,
        interval_s: Table,
        drift_variance: Table,
        is_open: BoolArray,
        parameters: StoreParameters,
    ) -> None:
        """`evidence` has each cohort's redemptions and expected redemptions on its second axis."""
        self._evidence, self._drift_variance, self._is_open = evidence, drift_variance, is_open
        self._parameters = parameters
        redeemed, expected = evidence[:, 0], evidence[:, 1]
        information = np.maximum(redeemed, expected * pool_cohorts(redeemed, expected))
        self._near = near = look_ahead(evidence, sum_offers(information), parameters.lookahead_count)
        minor_shares = 1.0 - near[:, 1] / (sum_offers(near[:, 1]) + TINY)
        self._far = np.zeros_like(evidence)
        self._far[:-1] = look_ahead(evidence, information, parameters.lookahead_count)[1:] * (minor_shares[:-1, None])
        # An offer that was served in the cohort of a rise may have been served only before it.
        self._straddle_odds = parameters.straddle_odds * expected / (near[:, 1] + TINY) * minor_shares
        interval_days = interval_s * (1 / DAY_S) + TINY
        late_odds = interval_days * parameters.late_hazard_per_day * is_open
        self._rise_odds = interval_days * parameters.level_rise_hazard_per_day
        self._fall_odds = interval_days * parameters.level_fall_hazard_per_day + late_odds
        self._rise_odds[0] = self._fall_odds[0] = parameters.initial_episode_probability
        # A level that has jumped is expected to jump again as often.
        self._repeat_odds = interval_days / (interval_days.cumsum(axis=0) + 1.0)
        self.jump_count = np.zeros_like(interval_s[0])
        self.level = self.held_share = self.jump = np.ones_like(interval_s[0])
        self._variance = np.zeros_like(self.level)

    def add_cohort(self, cohort: int, offers: Predictions) -> Table:
        """Update the level. Return the weight of the cohort's evidence about each offer's own rate."""
        old_level, redeemed, expected = self.level, self._evidence[cohort, 0], self._evidence[cohort, 1]
        new_level, information = self._propose_jump(cohort, offers)
        is_jump, outlier_odds, straddle_odds = self._test_jump(cohort, offers, new_level, information)
        level = np.where(is_jump, new_level, old_level)
        # The share that is held up differs between cohorts.
        variance = self._variance + self._drift_variance[cohort] + (1.0 - self.held_share) ** 2
        variance = np.where(is_jump, 1.0 / information, variance)

        # The drift, from the offers that have not changed by themselves.
        predicted = expected * offers.rate * level
        ratio = (1.0 + variance * sum_offers(redeemed)) / (1.0 + variance * sum_offers(predicted))
        weight = offers.size / ((offers.size + ratio * predicted) * (1.0 + outlier_odds))
        information = 1.0 + variance * sum_offers(weight * redeemed)
        step = information / (1.0 + variance * sum_offers(weight * predicted))
        self.level, self._variance = clip_values(level * step, _MIN_LEVEL, _MAX_LEVEL), variance / information
        self.jump = level / old_level
        self.jump_count = self.jump_count + is_jump * (cohort > 0) * np.minimum(np.log(self.jump) ** 4, 1.0)
        is_held = self._is_open[cohort] & (is_jump | (self.held_share < 1.0))
        self.held_share = np.where(is_held, np.minimum(self.held_share * self.level / old_level, 1.0), self.held_share)

        # The share that is not held up is as uncertain as any reported share.
        held_variance = (1.0 / self.held_share - 1.0) * step / self._parameters.reported_share_size
        weights: Table = 1.0 / ((1.0 + predicted * held_variance) * (1.0 + np.maximum(straddle_odds - 1.0, 0.0)))
        return weights

    def _propose_jump(self, cohort: int, offers: Predictions) -> tuple[Table, Table]:
        """Return the posterior mean and shape of the level after a jump. Its prior's mean is at least 1."""
        size, redeemed, predicted = (
            self._parameters.jump_size,
            self._near[cohort, 0],
            self._near[cohort, 1] * offers.rate,
        )
        prior_expected = size / np.maximum(self.level, 1.0)
        ratio = (sum_offers(redeemed) + size) / (sum_offers(predicted) + prior_expected)
        weight = offers.size / (offers.size + ratio * predicted)
        information = sum_offers(weight * redeemed) + size
        return information / (sum_offers(weight * predicted) + prior_expected), information

    def _test_jump(
        self, cohort: int, offers: Predictions, new_level: Table, information: Table
    ) -> tuple[BoolArray, Table, Table]:
        """Return whether a jump is likelier than none.

        Given that, return each offer's odds of not following the level, and the part of them that is a straddle.
        """
        size, level = self._parameters.jump_size, self.level
        redeemed, expected = self._near[cohort, 0], self._near[cohort, 1] * np.array([level, new_level])
        unchanged = compute_log_marginal(redeemed, expected * offers.rate, offers.size)
        changed = compute_log_marginal(redeemed, expected * offers.usual_rate, size)
        log_odds = changed - unchanged + np.log(offers.change_odds)
        odds = compute_odds(log_odds)
        prior_straddle_odds = (new_level > level) * self._straddle_odds[cohort]
        straddle_odds = prior_straddle_odds * compute_odds(unchanged[0] - unchanged[1])
        odds[1] += straddle_odds
        common_scores, scores = sum_offers(unchanged), np.log(1.0 + odds) + np.maximum(log_odds - MAX_LOG_ODDS, 0.0)
        scores[1] -= np.log(1.0 + prior_straddle_odds)
        scores = common_scores + sum_offers(scores)

        # The level may change again before the other offers' next evidence, which bounds what that can show.
        redeemed, predicted = self._far[cohort, 0], self._far[cohort, 1] * offers.rate
        weight = offers.size / (offers.size + predicted * np.sqrt(level * new_level))
        far_score = sum_offers(weight * (redeemed * np.log(new_level / level) - predicted * (new_level - level)))
        max_score = self._parameters.max_far_score / (1.0 + self.jump_count) ** 2
        far_score = np.minimum(np.maximum(far_score, -max_score), max_score)
        score = np.minimum(scores[1] - scores[0] + far_score, common_scores[1] - common_scores[0])
        ratio = new_level / np.maximum(level, 1.0)
        score += size * (np.log(ratio) + 1.0 - ratio) + 0.5 * np.log(size / information)
        prior_odds = np.where(new_level > level, self._rise_odds[cohort], self._fall_odds[cohort])
        is_jump = score + np.log(prior_odds + self.jump_count * self._repeat_odds[cohort]) > 0.0
        return is_jump, np.where(is_jump, odds[1], odds[0]), is_jump * straddle_odds
