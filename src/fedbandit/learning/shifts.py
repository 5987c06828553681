"""Shifts: moments at which the rates of many offers change together, such as a weekend or a price change.

The confirmed shifts divide time into epochs. After a shift the rates either take a step from those just before it, or
return to those at the end of an earlier epoch. The knots of a path therefore form a tree, in which each has a parent.
`shift_detection` finds the shifts, and journal/shifts.md gives what they gain.
"""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.components import update_variance
from fedbandit.learning.evidence import ShiftHistory

MAX_SHIFT_COUNT = 16  # Older shifts are left to the drift and the jumps.
STEP_VARIANCE = 0.2  # The prior variance of an offer's step in a shift.
RETURN_VARIANCE = 0.005  # The same, from the rates of the epoch to which a shift returns.
VARIANCE_PRIOR_WEIGHT = 3.0  # In offers whose step is measured exactly.
AGE_OFFSET_S = 300.0  # Added to the time since a shift was confirmed.


@dataclass(frozen=True, slots=True)
class Shift:
    """One confirmed shift.

    Attributes:
        time_s: Just before the first evidence that shows the shift.
        source_s: The rates continue from those just before this time: `time_s`, or in a return an earlier shift's.
        variance: Of an offer's step from those rates.
        confirmed_s: The time of the fit that confirmed the shift.
    """

    time_s: float
    source_s: float
    variance: float
    confirmed_s: float

    @property
    def is_return(self) -> bool:
        return self.source_s < self.time_s


@dataclass(frozen=True, slots=True)
class Shifts:
    """The confirmed shifts in order of time, and the odds of a later one.

    Attributes:
        overdue_s: The time without evidence in which the odds would grow from 0 to `odds`.
    """

    confirmed: tuple[Shift, ...] = ()
    odds: float = 0.0
    overdue_s: float = 0.0

    @classmethod
    def from_history(cls, history: ShiftHistory) -> Self:
        return cls(tuple(Shift(time_s, source_s, STEP_VARIANCE, time_s) for time_s, source_s in history))

    @property
    def history(self) -> ShiftHistory:
        return tuple((shift.time_s, shift.source_s) for shift in self.confirmed[-MAX_SHIFT_COUNT:])

    @property
    def probability(self) -> float:
        return self.odds / (1 + self.odds)

    @property
    def time_s(self) -> FloatArray:
        return np.array([shift.time_s for shift in self.confirmed])

    def compute_age_s(self, now_s: float) -> float:
        """Return the time since the last shift to unknown rates was confirmed, or infinity."""
        ages_s = (max(now_s - shift.confirmed_s, 0) + AGE_OFFSET_S for shift in self.confirmed if not shift.is_return)
        return min(ages_s, default=np.inf)

    def add_shift(self, shift: Shift) -> Self:
        """Append `shift`. If it precedes the last shift's `confirmed_s`, it only corrects that shift's `time_s`."""
        if not self.confirmed or self.confirmed[-1].confirmed_s < shift.time_s:
            return type(self)((*self.confirmed, shift))
        *earlier, last = self.confirmed
        source_s = last.source_s if last.is_return else shift.time_s
        return type(self)((*earlier, replace(last, time_s=shift.time_s, source_s=source_s)))

    def list_return_sources_s(self) -> list[float]:
        """Return the ends of the past epochs that no later epoch continues."""
        continued_s = {shift.source_s for shift in self.confirmed if shift.is_return}
        return [shift.time_s for shift in self.confirmed if shift.time_s not in continued_s]

    def find_epochs(self, time_s: FloatArray) -> IndexArray:
        return np.searchsorted(self.time_s, time_s, "right")

    def select_observed(self, time_s: FloatArray) -> Self:
        """Keep the newest shifts, so that every epoch has some of the rows at `time_s`, and so a knot."""
        observed_epochs = np.flatnonzero(np.bincount(self.find_epochs(time_s)))[1:][-MAX_SHIFT_COUNT:]
        kept = [self.confirmed[epoch - 1] for epoch in observed_epochs]
        kept_s = {shift.time_s for shift in kept}
        confirmed = (
            shift if shift.source_s in kept_s else replace(shift, source_s=shift.time_s, variance=STEP_VARIANCE)
            for shift in kept
        )
        return replace(self, confirmed=tuple(confirmed))

    def find_intervals(self, knot_s: FloatArray) -> IndexArray:
        """Return each shift's interval. Interval i leads to knot i + 1."""
        return np.searchsorted(knot_s, self.time_s) - 1

    def find_parents(self, knot_s: FloatArray) -> IndexArray:
        """Return, by interval, the knot from which it starts."""
        parent = np.arange(len(knot_s) - 1)
        parent[self.find_intervals(knot_s)] = np.searchsorted(knot_s, [each.source_s for each in self.confirmed]) - 1
        return parent

    def compute_step_variance(self, knot_s: FloatArray, start_s: FloatArray) -> FloatArray:
        """Return the variance that the shifts add, by (offer, interval), for offers that start at `start_s`."""
        variance = np.zeros((len(start_s), len(knot_s) - 1))
        for shift, interval in zip(self.confirmed, self.find_intervals(knot_s), strict=True):
            # An offer that is newer than the source has no rate to return to.
            newer_variance = STEP_VARIANCE * (start_s < shift.time_s)
            variance[:, interval] = np.where(start_s < shift.source_s, shift.variance, newer_variance)
        return variance

    def apply_return(self, knot_s: FloatArray, log_path: FloatArray) -> FloatArray:
        """Continue the paths from the last shift's source. Starting a fit elsewhere would count as jumps."""
        if not self.confirmed or not (last := self.confirmed[-1]).is_return:
            return log_path
        return np.where(knot_s < last.time_s, log_path, log_path[:, np.searchsorted(knot_s, [last.source_s]) - 1])

    def compute_last_step(self, knot_s: FloatArray, log_path: FloatArray) -> tuple[float, FloatArray]:
        """Return the time of the last shift, or 0, and the change of each offer's `log_path` since just before it."""
        if not self.confirmed:
            return 0.0, np.zeros(len(log_path))
        return self.confirmed[-1].time_s, log_path[:, -1] - log_path[:, self.find_intervals(knot_s)[-1]]

    def update_variances(self, knot_s: FloatArray, square: FloatArray, information: FloatArray) -> Self:
        """`square` and `information` are as in `update_components`, but by interval and summed over the offers."""
        confirmed = []
        for shift, interval in zip(self.confirmed, self.find_intervals(knot_s), strict=True):
            prior_variance = RETURN_VARIANCE if shift.is_return else STEP_VARIANCE
            variance = update_variance(
                shift.variance * float(square[interval]),
                float(information[interval]),
                prior_variance,
                VARIANCE_PRIOR_WEIGHT,
            )
            confirmed.append(replace(shift, variance=variance))
        return replace(self, confirmed=tuple(confirmed))
