"""The result of `fit`, and the offers that index its arrays."""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.learning.components import MIN_LOG_RATE, Components
from fedbandit.learning.factors import Factors
from fedbandit.learning.shifts import Shifts
from fedbandit.learning.spread import Spread
from fedbandit.learning.traffic_effect import TrafficEffect


@dataclass(frozen=True, slots=True)
class OfferColumns:
    """The offers that have not ended, in ascending order of their numbers."""

    number: IntArray
    value: FloatArray
    start_s: FloatArray
    end_s: FloatArray
    outcome_window_s: FloatArray
    is_paused: BoolArray

    def compute_centred_log_values(self) -> FloatArray:
        log_value: FloatArray = np.log(self.value)
        return log_value - float(log_value.sum()) / max(len(log_value), 1)


@dataclass(frozen=True, slots=True)
class Fit:
    """Log rates and their error variances (see `Smoothed`). `log_path` is indexed by (offer, knot).

    Attributes:
        jump_odds: By offer, the odds of a jump that `log_path` does not show yet.
        jumps_per_day: The expected number of jumps of one offer.
        mixing_variance: See `segment_mixing`.
        row_count: The number of rows that were fitted.
    """

    offer_numbers: IntArray
    knot_s: FloatArray
    log_path: FloatArray
    segment_effect: FloatArray
    segment_level: FloatArray
    chain_variance: FloatArray
    knot_variance: FloatArray
    own_variance: FloatArray
    jump_odds: FloatArray
    jumps_per_day: float
    components: Components
    spread: Spread
    factors: Factors
    mixing_variance: FloatArray
    traffic_effect: TrafficEffect
    shifts: Shifts
    row_count: int = 0

    @property
    def shift_age_s(self) -> float:
        return self.shifts.compute_age_s(float(self.knot_s[-1]))

    @property
    def cell_variance(self) -> FloatArray:
        """The error variance of the log rates now, by (offer, segment)."""
        return self.knot_variance[:, :, -1]

    def compute_log_rates(self) -> FloatArray:
        """Return the log mean rates at every (offer, segment, knot)."""
        log_rates = self.log_path[:, None, :] + (self.segment_effect + self.segment_level)[:, :, None]
        return np.clip(log_rates, MIN_LOG_RATE, 0)
