"""The store's checkout volume, which is public. It counts every checkout, with or without an eligible offer."""

import math

import msgspec

from fedbandit.learning.constants import MIN_UNSPENT_SHARE
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.quotas import ReportedHolder, classify_rate

MIN_OBSERVED_S = 1.0
RATE_STEPS_PER_DOUBLING = 2
RECENT_CHECKOUT_COUNT = 1_000
MIN_RECENT_CHECKOUT_COUNT = 100
MIN_REPORTED_CHECKOUT_COUNT = 30
SETTLED_DURATION_S = -math.expm1(-1) * DAY_S
"""The `weighted_duration_s` after a day."""
QUOTA_RATE_MEMORY_S = 7 * DAY_S
CLOSED_DAY_S = (DAY_S / 2, 2 * DAY_S)
"""This part of a time without checkouts does not count in the rate for quotas, which are for the days ahead."""


class Traffic(msgspec.Struct, array_like=True):
    checkout_count: int = 0
    shared_decision_count: int = 0
    weighted_count: float = 0.0
    weighted_duration_s: float = 0.0
    updated_s: float = 0.0
    updated_count: int = 0
    keyed_checkout_count: int = 0
    keyless_shared_decision_count: int = 0
    last_keyed_checkout_number: int = 0
    recent_count: float = 0.0
    """Checkouts, with weights that decay so that their sum is at most `RECENT_CHECKOUT_COUNT`."""
    recent_unspent_count: float = 0.0
    """Those that are not private, and have a key whose own charges do not exclude it from the next increment."""
    weekly_count: float = 0.0
    weekly_duration_s: float = 0.0
    last_checkout_s: float = 0.0

    @property
    def has_recent_keys(self) -> bool:
        keyless_run_length = self.checkout_count - self.last_keyed_checkout_number
        return self.keyed_checkout_count > 0 and keyless_run_length < RECENT_CHECKOUT_COUNT

    @property
    def lacks_unspent_keys(self) -> bool:
        """The planner then starts no plan without keyless budget."""
        has_enough_checkouts = self.recent_count >= MIN_RECENT_CHECKOUT_COUNT
        return has_enough_checkouts and self.recent_unspent_count < MIN_UNSPENT_SHARE * self.recent_count

    def describe_holder(self, holder_id: bytes, generation: int = 0) -> ReportedHolder:
        if self.updated_count < MIN_REPORTED_CHECKOUT_COUNT:
            return ReportedHolder(holder_id, generation=generation)
        is_settled = self.weighted_duration_s >= SETTLED_DURATION_S
        rate = DAY_S * self.weekly_count / max(self.weekly_duration_s, MIN_OBSERVED_S)
        return ReportedHolder(holder_id, classify_rate(rate), is_settled, generation)

    def update_rate(self, now_s: float) -> None:
        """Advance the exponentially weighted rates, with time constants of one day and of `QUOTA_RATE_MEMORY_S`.

        The time before the first checkout does not count, because a store is set up long before its campaign starts.
        """
        count = self.checkout_count - self.updated_count
        duration_s = max(0.0, now_s - self.updated_s) if self.checkout_count else 0.0
        if not self.weekly_count:  # Release 0.4.0 kept only the daily rate.
            self.weekly_count, self.weekly_duration_s = self.weighted_count, self.weighted_duration_s
            self.last_checkout_s = self.updated_s
        closed_start_s, closed_end_s = (self.last_checkout_s + each for each in CLOSED_DAY_S)
        closed_s = 0.0 if count else max(0.0, min(now_s, closed_end_s) - max(self.updated_s, closed_start_s))
        self.weighted_count, self.weighted_duration_s = _add_checkouts(
            self.weighted_count, self.weighted_duration_s, count, duration_s, DAY_S
        )
        self.weekly_count, self.weekly_duration_s = _add_checkouts(
            self.weekly_count, self.weekly_duration_s, count, max(0.0, duration_s - closed_s), QUOTA_RATE_MEMORY_S
        )
        self.last_checkout_s = now_s if count else self.last_checkout_s
        self.recent_count += self.checkout_count - self.updated_count
        weight = RECENT_CHECKOUT_COUNT / max(RECENT_CHECKOUT_COUNT, self.recent_count)
        self.recent_count, self.recent_unspent_count = weight * self.recent_count, weight * self.recent_unspent_count
        self.updated_s, self.updated_count = now_s, self.checkout_count

    @property
    def checkouts_per_day(self) -> int:
        """Rounded to a power of the square root of 2, so that successive reports do not count single visits."""
        rate = DAY_S * self.weighted_count / max(self.weighted_duration_s, MIN_OBSERVED_S)
        if rate == 0:
            return 0
        return round(math.exp2(round(RATE_STEPS_PER_DOUBLING * math.log2(rate)) / RATE_STEPS_PER_DOUBLING))


def _add_checkouts(
    weighted_count: float, weighted_duration_s: float, count: int, duration_s: float, memory_s: float
) -> tuple[float, float]:
    age = duration_s / memory_s
    decay, mean_weight = math.exp(-age), -math.expm1(-age) / age if age else 1.0
    return weighted_count * decay + mean_weight * count, weighted_duration_s * decay + mean_weight * duration_s
