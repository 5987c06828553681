"""Finds calls that stall, whatever the load on the machine.

A call's stall is its duration less the time for which any thread of the process has waited for a core. So sleeping,
I/O and computing count, also behind a lock, and competition with other processes does not.
"""

import contextlib
import math
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")

MAX_STALL_S = 1.0
_TASK_DIRECTORY = Path("/proc/self/task")


def read_core_waits_s() -> dict[str, float]:
    """Return each thread's total time in the kernel's run queue, by its ID."""
    waits_s = {}
    for thread_id in os.listdir(_TASK_DIRECTORY):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            waits_s[thread_id] = int((_TASK_DIRECTORY / thread_id / "schedstat").read_bytes().split()[1]) / 1e9
    return waits_s


class StallMeter:
    """For one thread. The waits of up to `sample_interval_s` before a call are subtracted too, which saves reads."""

    def __init__(self, report_stall: Callable[[float], None], sample_interval_s: float) -> None:
        self._report_stall, self._sample_interval_s = report_stall, sample_interval_s
        self._sampled_s = -math.inf
        self._waits_s: dict[str, float] = {}

    def run_call(self, function: Callable[P, T], *arguments: P.args, **options: P.kwargs) -> T:
        """Pass the stall in real seconds to `report_stall` if it exceeds `MAX_STALL_S`."""
        if time.monotonic() - self._sampled_s > self._sample_interval_s:
            self._sampled_s, self._waits_s = time.monotonic(), read_core_waits_s()
        start_s = time.monotonic()
        result = function(*arguments, **options)
        if (duration_s := time.monotonic() - start_s) > MAX_STALL_S:
            waited_s = sum(wait_s - self._waits_s.get(key, 0.0) for key, wait_s in read_core_waits_s().items())
            if duration_s - waited_s > MAX_STALL_S:
                self._report_stall(duration_s - waited_s)
        return result
