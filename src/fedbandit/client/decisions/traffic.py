"""The store's checkout volume, which is public. It counts every checkout, with or without an eligible offer."""

import math

import msgspec

from fedbandit.learning.constants import MIN_UNSPENT_SHARE
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.quotas import QuotaHolder, classify_rate

MIN_OBSERVED_S = 1.0
RATE_STEPS_PER_DOUBLING = 2
RECENT_CHECKOUT_COUNT = 1_000
MIN_RECENT_CHECKOUT_COUNT = 100
MIN_REPORTED_CHECKOUT_COUNT = 30
SETTLED_DURATION_S = -math.expm1(-1) * DAY_S
"""The `weighted_duration_s` after a day."""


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

    @property
    def has_recent_keys(self) -> bool:
        keyless_run_length = self.checkout_count - self.last_keyed_checkout_number
        return self.keyed_checkout_count > 0 and keyless_run_length < RECENT_CHECKOUT_COUNT

    @property
    def lacks_unspent_keys(self) -> bool:
        """The planner then starts no plan without keyless budget."""
        has_enough_checkouts = self.recent_count >= MIN_RECENT_CHECKOUT_COUNT
        return has_enough_checkouts and self.recent_unspent_count < MIN_UNSPENT_SHARE * self.recent_count

    def describe_holder(self, holder_id: bytes) -> QuotaHolder:
        if self.updated_count < MIN_REPORTED_CHECKOUT_COUNT:
            return QuotaHolder(holder_id)
        is_settled = self.weighted_duration_s >= SETTLED_DURATION_S
        return QuotaHolder(holder_id, classify_rate(self.checkouts_per_day), is_settled)

    def update_rate(self, now_s: float) -> None:
        """Advance an exponentially weighted rate with a time constant of one day.

        The time before the first checkout does not count, because a store is set up long before its campaign starts.
        """
        age = max(0.0, now_s - self.updated_s) / DAY_S if self.checkout_count else 0.0
        decay, mean_weight = math.exp(-age), -math.expm1(-age) / age if age else 1.0
        self.weighted_count = self.weighted_count * decay + mean_weight * (self.checkout_count - self.updated_count)
        self.weighted_duration_s = self.weighted_duration_s * decay + mean_weight * age * DAY_S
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
