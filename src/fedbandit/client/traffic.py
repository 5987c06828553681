"""The store's checkout volume, which is public. It counts every checkout, with or without an eligible offer."""

import math

import msgspec

from fedbandit.protocol.clock import DAY_S

MIN_OBSERVED_S = 60.0


class Traffic(msgspec.Struct, array_like=True):
    checkout_count: int = 0
    shared_decision_count: int = 0
    weighted_count: float = 0.0
    weighted_duration_s: float = 0.0
    updated_s: float = 0.0
    updated_count: int = 0

    def update_rate(self, now_s: float) -> None:
        """Advance an exponentially weighted rate with a time constant of one day."""
        duration_s = max(0.0, now_s - self.updated_s)
        decay = math.exp(-duration_s / DAY_S)
        self.weighted_count = self.weighted_count * decay + self.checkout_count - self.updated_count
        self.weighted_duration_s = self.weighted_duration_s * decay + min(duration_s, DAY_S)
        self.updated_s, self.updated_count = now_s, self.checkout_count

    @property
    def checkouts_per_day(self) -> int:
        return round(DAY_S * self.weighted_count / max(self.weighted_duration_s, MIN_OBSERVED_S))
