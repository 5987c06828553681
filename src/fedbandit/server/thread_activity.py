"""Tells a worker's event loop when its other threads have finished the work that it has given them.

granian queues each response for its HTTPS thread, and reports neither that queue's length nor a write's end.
"""

import asyncio
import contextlib
import os
import threading
import time

POLL_INTERVAL_S = 0.001
SCAN_INTERVAL_S = 10.0
_TASKS_PATH = "/proc/self/task"
_MAX_STATE_OFFSET = 64


class ThreadActivity:
    def __init__(self) -> None:
        self._descriptors: list[int] = []
        self._next_scan_s = 0.0

    async def wait_until_idle(self, timeout_s: float) -> None:
        """Return once no other thread of this process runs or waits for a CPU. Without /proc, wait for `timeout_s`."""
        deadline_s = time.monotonic() + timeout_s
        await asyncio.sleep(POLL_INTERVAL_S)
        while time.monotonic() < deadline_s and not self.is_idle():
            await asyncio.sleep(POLL_INTERVAL_S)

    def is_idle(self) -> bool:
        try:
            if time.monotonic() >= self._next_scan_s:
                self._open_threads()
            return not any(b") R " in os.pread(each, _MAX_STATE_OFFSET, 0) for each in self._descriptors)
        except OSError:  # A thread has ended, or no descriptor is free.
            self._next_scan_s = 0.0
            return False

    def _open_threads(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.pop())
        for thread_id in set(os.listdir(_TASKS_PATH)) - {str(threading.get_native_id())}:
            with contextlib.suppress(FileNotFoundError):
                self._descriptors.append(os.open(f"{_TASKS_PATH}/{thread_id}/stat", os.O_RDONLY))
        self._next_scan_s = time.monotonic() + SCAN_INTERVAL_S
