"""How a store spends its quota of a capped offer. docs/caps.md states the rule.

The offer's score is multiplied by a pace, which is one minus its price as a share of the score. The pace follows the
share of the quota that is left over the share of the time that is left. That ratio stays constant exactly when the
rest is spent evenly, so every price at which use keeps up with time ends at the quota.

Invariant: the use of a quota is private, and the limits of shared decisions do not depend on it.

Only operators appear in the pace, so that floats, arrays and compiled code share it.
"""

import math
from typing import NamedTuple, Self

import numpy as np

from fedbandit.learning.arrays import FloatArray, Number
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.state import Table
from fedbandit.protocol.clock import HOUR_S

UNLIMITED = 1e18
"""The quota of an offer without that cap. Compiled code sees only finite floats."""
SHARED_SHARE = 0.2
"""Of a quota, for shared decisions in the first half of its period. Paced private decisions have not needed it yet."""
OPEN_SHARED_SHARE = 0.03
"""The same for an offer without an end, whose reserve is never released."""
MAX_EARLY_END_S, MAX_EARLY_END_SHARE = 12 * HOUR_S, 0.1
"""The schedule ends this early, because a store may be closed in an offer's last hours."""
_MIN_SHARE = 1e-9


class PacingParameters(NamedTuple):
    """A tuple, because compiled code cannot see a changed global."""

    min_ratio: float = 0.4  # At which the pace reaches 0, so that an offer without rivals is spread over its time too.
    boost: float = 0.5  # What a store that is just short of its quota adds to the pace.
    full_boost_shortfall: float = 0.2  # Of the inverse ratio, from which it adds all of that.
    count_margin: float = 1.15  # The redemptions that count as used for the chance in the open ones.
    rate_margin: float = 1.5  # The standard deviations by which their rate is raised while no report confirms it.


PACING = PacingParameters()


class Quota(NamedTuple):
    """A store's part of an offer's caps, as far as they are granted.

    Attributes:
        start_s, end_s: In campaign time. An offer without an end is not slowed before its quota is used.
        print_count: The store's prints so far.
        granted_share: The share of the caps that is granted. The quota is spent in that share of the period.
    """

    prints: float = math.inf
    redemptions: float = math.inf
    start_s: float = 0.0
    end_s: float = math.inf
    print_count: int = 0
    granted_share: float = 1.0


class Schedule(NamedTuple):
    """The quotas of some offers, as finite floats. Use is even until `end_s`, over `duration_s`."""

    prints: FloatArray
    redemptions: FloatArray
    end_s: FloatArray
    duration_s: FloatArray

    @classmethod
    def create(
        cls,
        prints: FloatArray,
        redemptions: FloatArray,
        start_s: FloatArray,
        end_s: FloatArray,
        granted_shares: FloatArray,
    ) -> Self:
        duration_s = np.where(np.isfinite(end_s), np.maximum(end_s - start_s, 0.0), 0.0)
        duration_s -= np.minimum(MAX_EARLY_END_SHARE * duration_s, MAX_EARLY_END_S)
        duration_s = duration_s * granted_shares
        end_s = np.where(duration_s > 0, start_s + duration_s, -UNLIMITED)
        return cls(
            np.minimum(prints, UNLIMITED), np.minimum(redemptions, UNLIMITED), end_s, np.maximum(duration_s, 1.0)
        )


def clip_negative(value: Number) -> Number:
    return 0.5 * (value + abs(value))


def clip_share(value: Number) -> Number:
    return 1.0 - clip_negative(1.0 - clip_negative(value))


def compute_time_share(end_s: Number, duration_s: Number, now_s: Number) -> Number:
    """Return the share of a `Schedule` that is left, from 0 to 1."""
    return clip_share((end_s - now_s) / duration_s)


def compute_pace(quota: Number, use: Number, time_share: Number, parameters: PacingParameters) -> Number:
    """Return 1 for a store that is on its schedule, less for one that is ahead, and 0 once `use` has reached `quota`.

    A store that is behind may underrate the offer, so it gets more than 1. That fades with its delivery so far, so a
    quota far above the demand changes no decision.
    """
    ratio = clip_negative(quota - use) / (quota + _MIN_SHARE) / (time_share + _MIN_SHARE)
    root = clip_negative(1.0 - clip_negative(1.0 - ratio) / (1.0 - parameters.min_ratio))
    shortfall = clip_share((1.0 - 1.0 / (ratio + _MIN_SHARE)) / parameters.full_boost_shortfall)
    delivery = clip_share(use / (quota + _MIN_SHARE) / (1.0 - time_share + _MIN_SHARE))
    return root * root + parameters.boost * shortfall * delivery * delivery


def estimate_redemptions(
    reported: Number,
    open_exposure: Number,
    new_count: Number,
    new_redeemed: Number,
    successes: Number,
    trials: Number,
    maturity: Number,
    parameters: PacingParameters,
) -> Number:
    """Return the use of a redemption quota: the reported redemptions, the expected open ones, and a margin.

    The first two arguments are the results of `count_redemptions`, and the others are rows of the index table. A store
    can print more after too few reports, but nothing undoes too many. The margins offset that bias.
    """
    size = successes + new_redeemed
    rate = size / (trials + maturity * new_count)
    expected, reported = (open_exposure + (1.0 - maturity) * new_count) * rate, reported + new_redeemed
    open_share = expected / (expected + reported + _MIN_SHARE)
    margin = parameters.count_margin * abs(expected / (1.0 + expected)) ** 0.5
    use: Number = reported + expected * (1.0 + parameters.rate_margin * open_share / size**0.5) + margin
    return use


def count_redemptions(evidence: Table, reported_shares: Table) -> tuple[Table, Table]:
    """Return the reported redemptions after a refresh, and the exposure whose redemptions are not reported yet."""
    exposure, redeemed = (
        evidence[layout.get_cohort_rows(row)].sum(axis=0) for row in (layout.EXPOSURE, layout.REDEEMED)
    )
    return redeemed, exposure * np.maximum(1.0 - reported_shares, 0.0)


def compute_shared_share(start_s: Number, end_s: Number, now_s: float) -> FloatArray:
    """Return the share of a quota that shared decisions may use in all. Private decisions get what they leave."""
    return np.where(np.isfinite(end_s), SHARED_SHARE * (now_s < (start_s + end_s) / 2), OPEN_SHARED_SHARE)


def compute_shared_limit(quota: Quota, view_rate: float, now_s: float) -> int:
    """Return how many shared decisions the store may plan for the offer in all. `view_rate` is public."""
    share = compute_shared_share(quota.start_s, quota.end_s, now_s)
    return int(count_shared_decisions(quota.prints, quota.redemptions, view_rate, share))


def count_shared_decisions(prints: Number, redemptions: Number, view_rate: Number, share: FloatArray) -> FloatArray:
    decision_count = np.minimum(np.minimum(prints, UNLIMITED), redemptions / np.maximum(view_rate, layout.MIN_RATE))
    return np.asarray(np.floor(share * decision_count))
