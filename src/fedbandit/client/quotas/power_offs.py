"""The times of day at which a store's machine is switched off without closing its client.

A start cannot tell whether a leased print was made in the last moments, so each power-off forfeits every lease. Around
a closing time, a scarce quota therefore has none. All of these times are public.

Invariants:
- A closing time is a time of day with two power-offs in the last week. A single one counts only while the store has
  observed no other end of a day.
- A checkout in the downtime that a power-off predicts for a later day removes that power-off.
"""

import math
from typing import NamedTuple, Self

from fedbandit.protocol.clock import DAY_S, HOUR_S

MIN_DOWNTIME_S = 4 * HOUR_S
"""A shorter one follows a crash or a restart, which says nothing about the next day."""
MARGIN_S = 0.75 * HOUR_S
RECORD_DELAY_REAL_S = 2.0
"""Added to the margin. A record follows its checkout by a slot, and a lease ends a slot later."""
RETENTION_S = 7.5 * DAY_S
MAX_CLOSING_TIME_COUNT = 7


class PowerOffHistory(NamedTuple):
    """In campaign time. It observes only the checkouts during which a capped offer is active."""

    power_off_times_s: tuple[float, ...] = ()
    """The last checkout before each power-off."""
    last_checkout_s: float = -math.inf
    is_observing: bool = False
    """False if no record would follow a later checkout, as after `close`."""
    first_day_end_s: float = -math.inf
    """A single power-off before this time is a closing time. It is -inf after any other end of a day."""

    def record_start(self, time_s: float) -> Self:
        if time_s - self.last_checkout_s < MIN_DOWNTIME_S:
            return self._replace(is_observing=False)
        if not self.is_observing:
            return self._replace(first_day_end_s=-math.inf)
        return self._replace(
            power_off_times_s=(*self.power_off_times_s, self.last_checkout_s)[-MAX_CLOSING_TIME_COUNT:],
            is_observing=False,
            first_day_end_s=-math.inf if self.power_off_times_s else self.first_day_end_s,
        )

    def record_checkout(self, time_s: float, clock_scale: float) -> Self:
        if time_s - self.last_checkout_s >= RETENTION_S:
            return type(self)((), time_s, is_observing=True, first_day_end_s=time_s + DAY_S)
        margin_s = _compute_margin_s(clock_scale)
        times_s = tuple(
            each for each in self.power_off_times_s if not margin_s < (time_s - each) % DAY_S < MIN_DOWNTIME_S
        )
        return self._replace(power_off_times_s=times_s, last_checkout_s=time_s, is_observing=True)

    def find_next_closing_s(self, time_s: float, clock_scale: float) -> float:
        """Return when the next closing period begins. That is at most `time_s` during one."""
        margin_s = _compute_margin_s(clock_scale)
        times_s = [each for each in self.power_off_times_s if 0 < time_s - each < RETENTION_S]
        phases_s = (
            each - margin_s
            for each in times_s
            if each < self.first_day_end_s
            or sum(abs(math.remainder(each - other, DAY_S)) <= margin_s for other in times_s) > 1
        )
        starts_s = (time_s - (time_s - phase_s) % DAY_S for phase_s in phases_s)
        return min((each if time_s < each + 2 * margin_s else each + DAY_S for each in starts_s), default=math.inf)


def _compute_margin_s(clock_scale: float) -> float:
    return MARGIN_S + min(RECORD_DELAY_REAL_S * clock_scale, MIN_DOWNTIME_S)
