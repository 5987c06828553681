"""Finds calls that stall, whatever the load on the machine.

A call's stall is its duration less the time for which the process's threads have waited for a core during it. So
sleeping, I/O and computing count, also behind a lock, and competition with other processes does not. Another thread's
wait can hide a stall that it did not cause, so the longest duration is kept too.
"""

import math
import time
from collections.abc import Callable
from typing import ParamSpec, TypeVar

from fedbandit.server.run_queue import read_core_waits_s

P = ParamSpec("P")
T = TypeVar("T")

MAX_STALL_S = 1.0
SAMPLE_INTERVAL_S = 0.01
"""Calls within it share one reading, so each thread's wait before a call adds at most this much."""


class StallMeter:
    """For one thread at a time. `max_duration_s` is the longest call, with nothing subtracted."""

    def __init__(self, report_stall: Callable[[float], None]) -> None:
        self._report_stall = report_stall
        self.max_duration_s = self.last_duration_s = 0.0
        self._sampled_s = -math.inf
        self._waits_s: dict[str, float] = {}

    def run_call(self, function: Callable[P, T], *arguments: P.args, **options: P.kwargs) -> T:
        """Pass the stall in real seconds to `report_stall` if it exceeds `MAX_STALL_S`."""
        if (start_s := time.monotonic()) - self._sampled_s > SAMPLE_INTERVAL_S:
            self._waits_s = read_core_waits_s()
            start_s = self._sampled_s = time.monotonic()
        result = function(*arguments, **options)
        duration_s = self.last_duration_s = time.monotonic() - start_s
        if duration_s > self.max_duration_s:
            self.max_duration_s = duration_s
        if duration_s > MAX_STALL_S:
            waited_s = sum(wait_s - self._waits_s.get(key, 0.0) for key, wait_s in read_core_waits_s().items())
            if duration_s - waited_s > MAX_STALL_S:
                self._report_stall(duration_s - waited_s)
        return result
