"""The times of day at which a store's machine is switched off without closing its client.

A start cannot tell whether a leased print was made in the last moments, so each power-off forfeits every lease. Around
the closing times of the last week, a scarce quota therefore has none. All of these times are public.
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
    """In campaign time."""

    closing_times_s: tuple[float, ...] = ()
    """The last checkout before each power-off."""
    last_checkout_s: float | None = None
    """None if no record would follow a later checkout, as after `close`."""

    def record_start(self, time_s: float) -> Self:
        times_s = self.closing_times_s
        if self.last_checkout_s is not None and time_s - self.last_checkout_s >= MIN_DOWNTIME_S:
            times_s = (*times_s, self.last_checkout_s)[-MAX_CLOSING_TIME_COUNT:]
        return type(self)(times_s)

    def find_next_closing_s(self, time_s: float, clock_scale: float) -> float:
        """Return when the next closing period begins. That is at most `time_s` during one."""
        margin_s = MARGIN_S + min(RECORD_DELAY_REAL_S * clock_scale, MIN_DOWNTIME_S)
        phases_s = (each - margin_s for each in self.closing_times_s if 0 < time_s - each < RETENTION_S)
        starts_s = (time_s - (time_s - phase_s) % DAY_S for phase_s in phases_s)
        return min((each if time_s < each + 2 * margin_s else each + DAY_S for each in starts_s), default=math.inf)
