"""How long this process's threads wait for a CPU, from Linux's scheduler statistics."""

import contextlib
import os
import time

SAMPLE_INTERVAL_S = 0.1
_TASK_DIRECTORY = "/proc/self/task"


def read_core_waits_s() -> dict[str, float]:
    """Return each thread's total time in the kernel's run queue, by its ID."""
    waits_s = {}
    for thread_id in os.listdir(_TASK_DIRECTORY):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            descriptor = os.open(f"{_TASK_DIRECTORY}/{thread_id}/schedstat", os.O_RDONLY)
            try:
                waits_s[thread_id] = int(os.read(descriptor, 128).split()[1]) / 1e9
            finally:
                os.close(descriptor)
    return waits_s


class RunQueueMeter:
    """A saturated process uses little CPU time if other processes take most of its CPUs."""

    def __init__(self) -> None:
        self._fraction, self._sample_s = 0.0, 0.0
        self._waits_s: dict[str, float] = {}

    def measure_wait_fraction(self) -> float:
        """Return the threads' recent waits for each second. It is 0 on other systems."""
        if (elapsed_s := time.monotonic() - self._sample_s) >= SAMPLE_INTERVAL_S:
            with contextlib.suppress(OSError):  # Also without a free descriptor.
                waits_s = read_core_waits_s()
                self._fraction = sum(each - self._waits_s.get(key, each) for key, each in waits_s.items()) / elapsed_s
                self._waits_s, self._sample_s = waits_s, time.monotonic()
        return self._fraction
