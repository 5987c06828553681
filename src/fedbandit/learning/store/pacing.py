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

from fedbandit.learning.arrays import FloatArray, IntArray, Number
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.cohorts import get_checkouts_per_s
from fedbandit.learning.store.posterior import Refresh
from fedbandit.learning.store.state import Table
from fedbandit.learning.view.delay import compute_relative_variance
from fedbandit.protocol.clock import HOUR_S

UNLIMITED = 1e18
"""The quota of an offer without that cap. Compiled code sees only finite floats."""
SHARED_SHARE = 0.2
"""Of a quota, for shared decisions in the first half of its period. Paced private decisions have not needed it yet."""
OPEN_SHARED_SHARE = 0.03
"""The same for an offer without an end, whose reserve is never released."""
MAX_EARLY_END_S, MAX_EARLY_END_SHARE = 12 * HOUR_S, 0.1
"""The schedule ends this early, because a store may be closed in an offer's last hours."""
SUMMARY_ROW_COUNT = 5
REPORTED, OPEN_EXPOSURE, MATURE_EXPOSURE, PRINT_DEMAND, REDEMPTION_DEMAND = range(SUMMARY_ROW_COUNT)
_MIN_SHARE = 1e-9


class PacingParameters(NamedTuple):
    """A tuple, because compiled code cannot see a changed global."""

    min_ratio: float = 0.4  # At which the pace reaches 0, so that an offer without rivals is spread over its time too.
    boost: float = 1.0  # What a store that is just short of its quota adds to the pace.
    demand_boost: float = 3.0  # What a store that is behind adds instead, if other stores would use its quota.
    full_boost_shortfall: float = 0.2  # Of the inverse ratio, from which it adds all of that.
    demand_exponent: float = 2.0  # An offer's share of the chain's prints follows this power of its expected value.
    count_margin: float = 1.0  # The redemptions that count as used for the chance in the open ones.
    added_report_count: float = 1.5  # With `rate_margin`, it makes the rate of open prints an upper confidence bound.
    rate_margin: float = 0.4  # In standard deviations of the number of reports.
    share_margin: float = 2.0  # The same for a low reported share, until the view has fitted the delays.
    posterior_weight: float = 0.25  # Of the posterior's counts in that rate, against 1 for the store's own.
    max_lead: float = 0.1  # The share of a print quota by which its use may be ahead of the schedule.
    lead_ramp: float = 0.02  # The last part of that lead, over which the pace falls to 0.


PACING = PacingParameters()


class Quota(NamedTuple):
    """A store's part of an offer's caps, as far as they are granted.

    Attributes:
        start_s, end_s: In campaign time. An offer without an end is not slowed before its quota is used.
        print_count: The store's prints so far.
        granted_share: The share of the caps that is granted. The quota is spent in that share of the period.
        earlier_redemption_count: The learner's redemptions that do not count against the quota. Negative if the
            learner has forgotten some that do.
    """

    prints: float = math.inf
    redemptions: float = math.inf
    start_s: float = 0.0
    end_s: float = math.inf
    print_count: int = 0
    granted_share: float = 1.0
    earlier_redemption_count: int = 0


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

    def compute_print_limits(self, now_s: float) -> IntArray:
        """Return the use from which `compute_print_pace` is 0 because of its lead."""
        shares = 1.0 - compute_time_share(self.end_s, self.duration_s, np.array(now_s)) + PACING.max_lead
        return np.asarray(np.ceil(self.prints * shares), np.int64)


def clip_negative(value: Number) -> Number:
    return 0.5 * (value + abs(value))


def clip_share(value: Number) -> Number:
    return 1.0 - clip_negative(1.0 - clip_negative(value))


def compute_time_share(end_s: Number, duration_s: Number, now_s: Number) -> Number:
    """Return the share of a `Schedule` that is left, from 0 to 1."""
    return clip_share((end_s - now_s) / duration_s)


def compute_pace(
    quota: Number, use: Number, demand: Number, time_share: Number, parameters: PacingParameters
) -> Number:
    """Return 1 for a store that is on its schedule, less for one that is ahead, and 0 once `use` has reached `quota`.

    A store that is behind gets more than 1, because it may underrate the offer, and quotas follow traffic and not
    preference. That fades with its delivery so far, and with `demand`: what an average store of its size would use
    during the schedule without a cap. So a quota far above both changes no decision.
    """
    ratio = clip_negative(quota - use) / (quota + _MIN_SHARE) / (time_share + _MIN_SHARE)
    root = clip_negative(1.0 - clip_negative(1.0 - ratio) / (1.0 - parameters.min_ratio))
    shortfall = clip_share((1.0 - 1.0 / (ratio + _MIN_SHARE)) / parameters.full_boost_shortfall)
    delivery = clip_share(use / (quota + _MIN_SHARE) / (1.0 - time_share + _MIN_SHARE))
    boost, demand_share = parameters.boost * delivery**3, clip_share(demand / (quota + _MIN_SHARE))
    boost = boost + clip_negative(parameters.demand_boost * demand_share * demand_share - boost)
    return root * root + shortfall * boost


def compute_print_pace(
    quota: Number, use: Number, demand: Number, time_share: Number, parameters: PacingParameters
) -> Number:
    """No price slows an offer that has no rival, so its lead is limited too. Late redemptions need a lead."""
    lead = use / (quota + _MIN_SHARE) - (1.0 - time_share)
    pace: Number = compute_pace(quota, use, demand, time_share, parameters)
    return pace * clip_share((parameters.max_lead - lead) / parameters.lead_ramp)


def estimate_redemptions(
    reported: Number,
    open_exposure: Number,
    mature_exposure: Number,
    new_count: Number,
    new_redeemed: Number,
    successes: Number,
    trials: Number,
    maturity: Number,
    parameters: PacingParameters,
) -> Number:
    """Return the use of a redemption quota: the reported redemptions, the expected open ones, and a margin.

    The first three arguments are results of `summarize_offers`, and the others are rows of the index table. The rate
    rests mostly on the store's own reports, because an error of the view is the same in all stores and would not
    average out. A store can print more after too few reports, but nothing undoes too many. The margins offset that.
    """
    reported, new_exposure, weight = reported + new_redeemed, maturity * new_count, parameters.posterior_weight
    report_bound = reported + parameters.added_report_count + parameters.rate_margin * abs(reported) ** 0.5
    rate = (report_bound + weight * successes) / (mature_exposure + new_exposure + weight * trials)
    expected = (open_exposure + new_count - new_exposure) * clip_share(rate)
    use: Number = reported + expected + parameters.count_margin * abs(expected / (1.0 + expected)) ** 0.5
    return use


def summarize_offers(
    evidence: Table,
    schedule: FloatArray,
    refresh: Refresh,
    values: Table,
    delay_sizes: Table,
    matched_shares: FloatArray | float,
) -> FloatArray:
    """Return what pacing needs of a refresh: the `SUMMARY_ROW_COUNT` rows, by store and offer.

    They are the reported redemptions, the exposure whose redemptions are not reported yet, the other exposure, and the
    prints and redemptions per second that an average store with this traffic would have without caps. That demand
    counts only checkouts without match levels, where a store prefers an offer for all of its customers or for none.
    """
    exposure, redeemed = (
        evidence[layout.get_cohort_rows(row)].sum(axis=0) for row in (layout.EXPOSURE, layout.REDEEMED)
    )
    shares = np.clip(refresh.reported_shares.astype(float), _MIN_SHARE, 1.0)
    margins = PACING.share_margin / delay_sizes**2  # The default delays have the size 1, and err alike in all stores.
    shares /= 1.0 + margins * (1.0 - shares) * np.sqrt(compute_relative_variance(shares, 1.0 + redeemed))
    open_exposure = exposure * (1.0 - shares)
    weights = (refresh.rates.astype(float) * values) ** PACING.demand_exponent
    checkouts_per_s = get_checkouts_per_s(schedule) * (1.0 - matched_shares)
    prints_per_s = checkouts_per_s[:, None] * weights / weights.sum(axis=1, keepdims=True)
    return np.array([redeemed, open_exposure, exposure - open_exposure, prints_per_s, prints_per_s * refresh.rates])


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
