"""Campaign time, which runs faster than real time in demos and tests."""

import functools
import sys
import time
from dataclasses import dataclass

HOUR_S = 3_600.0
DAY_S = 24 * HOUR_S

read_uptime_s = (
    functools.partial(time.clock_gettime, time.CLOCK_BOOTTIME) if sys.platform == "linux" else time.monotonic
)
"""Returns a monotonic real time. On Linux it continues during a suspend, unlike `time.monotonic`."""


@dataclass(frozen=True, slots=True)
class Clock:
    """Campaign time equals Unix time at `origin_s`, and advances `scale` seconds per real second.

    Processes that are given the same `origin_s` and `scale` agree on it. Tests subclass it to inject jumps.
    """

    scale: float = 1.0
    origin_s: float = 0.0

    def get_time_s(self) -> float:
        """Return the campaign's wall time, which can jump in either direction."""
        return self.origin_s + (time.time() - self.origin_s) * self.scale

    def get_monotonic_s(self) -> float:
        """Return a time for measuring campaign durations within one boot."""
        return read_uptime_s() * self.scale

    def to_real_s(self, duration_s: float) -> float:
        return duration_s / self.scale
